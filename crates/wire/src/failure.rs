//! The ways in which a call can fail, grouped by what the caller may conclude.

use serde::{Deserialize, Serialize};
use thiserror::Error;

use crate::Limit;

/// A call that did not succeed.
#[derive(Clone, Debug, PartialEq, Eq, Error, Serialize, Deserialize)]
pub enum Failure {
    /// It had no effect and never will. The same call would fail again.
    #[error(transparent)]
    Denied(#[from] Denial),
    /// It was not proposed, so it has no effect and never will. A later call may succeed.
    #[error("{why}")]
    Unavailable {
        /// The cause.
        why: Outage,
        /// How long to wait.
        retry_ms: u32,
    },
    /// It may have been proposed, and may yet take effect.
    #[error("the store lost its leader or its majority before it could answer")]
    Unknown,
}

/// Why the store can't take a call now.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Error, Serialize, Deserialize)]
pub enum Outage {
    /// The shard has no leader that can hear a majority.
    #[error("a majority of the store's replicas is out of reach")]
    NoMajority,
    /// A node is past its capacity.
    #[error("the store is overloaded")]
    Overloaded,
    /// The account or connection is past its rate.
    #[error("this account is sending faster than the store allows")]
    RateLimited,
    /// A node's disk is full.
    #[error("the store's disk is full")]
    DiskFull,
    /// The account has as many connections to this node as it may.
    #[error("this account has too many connections")]
    TooManyConnections,
    /// The account is past a limit, and may soon be within it.
    #[error("{0}")]
    Limit(Limit),
    /// After `trust-disk`, the shards have yet to tell each other what they may have lost.
    #[error("the store may have lost this name, and can't tell until all its shards are in reach")]
    InDoubt,
}

/// Why the store will not do what was asked.
#[derive(Clone, Debug, PartialEq, Eq, Error, Serialize, Deserialize)]
pub enum Denial {
    /// The frame or entry is of a version that the node doesn't speak.
    #[error("version {0} of the protocol is not spoken here; upgrade the older side")]
    Version(u8),
    /// The frame does not parse, or its parts contradict each other.
    #[error("malformed request: {0}")]
    Malformed(String),
    /// Something is past a stated limit.
    #[error("{what} is past the limit of {limit}")]
    TooLarge {
        /// What is too large.
        what: String,
        /// The limit.
        limit: u64,
    },
    /// A signature does not verify.
    #[error("the signature does not verify")]
    BadSignature,
    /// The call needs a sign-in, or one with another role.
    #[error("sign in with a member device first")]
    NotSignedIn,
    /// The account has never held this key.
    #[error("this device is not a member of the account")]
    NotAMember,
    /// The device is out.
    #[error("this device has been removed from its account")]
    Removed,
    /// The entry names an epoch that contacts can't fetch, or at which its author is no member.
    #[error("this device is not a member at the epoch that it names")]
    WrongEpoch,
    /// No account has this id, name or recovery key.
    #[error("there is no such account")]
    NoSuchAccount,
    /// Another account has this name.
    #[error("that name is taken")]
    NameTaken,
    /// Sign-up needs an invitation that is valid and unused.
    #[error(
        "this cluster needs a valid, unused invitation to sign up; ask its operator for one, and give it with --invitation"
    )]
    Invitation,
    /// The offer was never made, or has been evicted.
    #[error("no device is waiting with that code")]
    NoSuchOffer,
    /// A fact or proposal is not admitted.
    #[error("the change was not admitted: {0}")]
    Fact(String),
    /// The conversation has no entry.
    #[error("there is no such conversation")]
    NoSuchChat,
    /// The account is not in the conversation.
    #[error("this account is not in the conversation")]
    NotInChat,
    /// Only an admin of a group changes its members.
    #[error("only an admin of a group can change its members")]
    NotAdmin,
    /// Only a group can be left.
    #[error("only a group can be left")]
    NotAGroup,
    /// The group would have too many accounts.
    #[error("a group holds at most {} accounts", crate::limits::MAX_GROUP_ACCOUNTS)]
    GroupFull,
    /// The roster or its seals don't follow from the members and the stated change.
    #[error("the roster does not follow from the conversation's members")]
    BadRoster,
    /// The device's removal is pending.
    #[error("this device is barred while its removal is pending")]
    Barred,
    /// The account or the conversation is past a limit, and will be for a while.
    #[error("{0}")]
    Limit(Limit),
    /// Someone can't be added to a group by the caller.
    #[error("@{name} can't be added to the group: {limit}")]
    Unwelcome {
        /// Who.
        name: String,
        /// Why.
        limit: Limit,
    },
    /// The invitation is genuine, but its terms rule this sign-up out.
    #[error("the invitation {0}; ask the cluster's operator for a new one")]
    InvitationTerms(String),
    /// This first fact can never make an account. Its name may be free for a new one.
    #[error("another sign-up has taken the place of this unfinished one")]
    Abandoned,
    /// Someone has left the group, and blocks the caller.
    #[error(
        "someone whom you are adding has left this group, and takes no invitation back from you"
    )]
    StaysOut,
}

impl Denial {
    /// Refuses `what` if its `size` is past `limit`.
    pub fn check_limit(what: &str, size: usize, limit: usize) -> Result<(), Self> {
        if size <= limit {
            return Ok(());
        }
        Err(Self::TooLarge { what: what.to_owned(), limit: limit as u64 })
    }
}
