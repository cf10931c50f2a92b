//! The ways in which a call can fail, grouped by what the caller may conclude.

use lanternpost_identity::AccountId;
use minicbor::{Decode, Decoder, Encode};
use serde::{Deserialize, Serialize};
use thiserror::Error;

use crate::cbor::open::known;
use crate::{Limit, Version};

/// A call that did not succeed.
#[derive(Clone, Debug, PartialEq, Eq, Error, Serialize, Deserialize, Encode, Decode)]
pub enum Failure {
    /// It had no effect and never will. The same call would fail again.
    #[error(transparent)]
    #[n(0)]
    Denied(
        #[from]
        #[cbor(n(0), with = "worded")]
        Denial,
    ),
    /// It was not proposed, so it has no effect and never will. A later call may succeed.
    #[error("{why}")]
    #[n(1)]
    Unavailable {
        /// The cause.
        #[cbor(n(0), decode_with = "outage")]
        why: Outage,
        /// How long to wait.
        #[n(1)]
        retry_ms: u32,
    },
    /// It may have been proposed, and may yet take effect.
    #[error("the store lost its leader or its majority before it could answer")]
    #[n(2)]
    Unknown,
    /// It, or a change that it follows, waits for the cluster's ledger, and may yet take effect. Earlier
    /// versions read this as `Unknown`.
    #[error(
        "the change waits for the cluster's ledger, and may take effect once that is back; check again later, or tell its operator"
    )]
    #[n(200)]
    Unwritten(#[n(0)] Barred),
}

/// Who already gets no new message, while a change waits for the ledger.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct Barred {
    /// Devices of the account, in all its conversations.
    #[n(0)]
    pub devices: Vec<lanternpost_identity::DeviceId>,
    /// Members of the group.
    #[n(1)]
    pub members: Vec<lanternpost_identity::AccountId>,
}

impl Failure {
    /// Whether the call may have taken effect, or yet may.
    pub fn is_uncertain(&self) -> bool {
        matches!(self, Self::Unknown | Self::Unwritten(_))
    }
}

/// Why the store can't take a call now.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Error, Serialize, Deserialize, Encode, Decode)]
pub enum Outage {
    /// The shard has no leader that can hear a majority.
    #[error("too many of the cluster's machines are out of reach")]
    #[n(0)]
    NoMajority,
    /// A node is past its capacity.
    #[error("the store is overloaded")]
    #[n(1)]
    Overloaded,
    /// The account or connection is past its rate.
    #[error("this account is sending faster than the store allows")]
    #[n(2)]
    RateLimited,
    /// A node's disk is full.
    #[error("the store's disk is full")]
    #[n(3)]
    DiskFull,
    /// The account has as many connections to this node as it may.
    #[error("this account has too many connections")]
    #[n(4)]
    TooManyConnections,
    /// The account is past a limit, and may soon be within it.
    #[error("{0}")]
    #[n(5)]
    Limit(#[n(0)] Limit),
    /// After `trust-disk`, the shards have yet to tell each other what they may have lost.
    #[error("the store may have lost this name, and can't tell until all its shards are in reach")]
    #[n(6)]
    InDoubt,
    /// A cause of a newer version.
    #[error("the store can't take this now")]
    #[n(7)]
    Other,
    /// The bucket in which the cluster keeps files has failed.
    #[error("the cluster's store of files is out of reach")]
    #[n(70)]
    Bucket,
    /// It refuses a piece for its size.
    #[error(
        "the cluster's store of files refuses pieces of 1 MiB as too large; ask its operator to raise that size limit"
    )]
    #[n(72)]
    BucketSizeLimit,
    /// A file is whole, but may be sent only once the following backup has it.
    #[error("the cluster's backup has yet to copy the file; try again, or tell its operator")]
    #[n(71)]
    BackupBehind,
    /// The caller's account is in [quarantine](crate::Quarantine).
    #[error(
        "the cluster has been restored, and may have lost the removal of one of this account's devices; new messages wait until each of its devices has connected or been removed, or you have recovered with your shares, and for three days at most"
    )]
    #[n(65)]
    AccountInQuarantine,
    /// So is the group.
    #[error(
        "the cluster has been restored, and may have lost the removal of one of this group's members; new messages wait until its admins have connected with all their devices, and for three days at most"
    )]
    #[n(66)]
    GroupInQuarantine,
    /// The cluster can't write to its ledger, so it takes no change to an account or a group.
    #[error(
        "the cluster can't reach its ledger, so accounts and groups can't be changed for now; messages still work. Try again later, or tell its operator"
    )]
    #[n(200)]
    LedgerDown,
    /// The bucket that has the cluster's old history is down, slow or damaged.
    #[error(
        "older messages are out of reach for now; try again later, or tell the cluster's operator"
    )]
    #[n(230)]
    OldHistory,
}

/// Why the store will not do what was asked.
#[derive(Clone, Debug, PartialEq, Eq, Error, Serialize, Deserialize, Encode, Decode)]
pub enum Denial {
    /// The frame or entry is of a version that the node doesn't speak.
    #[error("version {0} of the protocol is not spoken here; upgrade the older side")]
    #[n(0)]
    Version(#[n(0)] Version),
    /// The frame does not parse, or its parts contradict each other.
    #[error("malformed request: {0}")]
    #[n(1)]
    Malformed(#[n(0)] String),
    /// Something is past a stated limit.
    #[error("{what} is past the limit of {limit}")]
    #[n(2)]
    TooLarge {
        /// What is too large.
        #[n(0)]
        what: String,
        /// The limit.
        #[n(1)]
        limit: u64,
    },
    /// A signature does not verify.
    #[error("the signature does not verify")]
    #[n(3)]
    BadSignature,
    /// The call needs a sign-in, or one with another role.
    #[error("sign in with a member device first")]
    #[n(4)]
    NotSignedIn,
    /// The account has never held this key.
    #[error("this device is not a member of the account")]
    #[n(5)]
    NotAMember,
    /// The device is out.
    #[error("this device has been removed from its account")]
    #[n(6)]
    Removed,
    /// The entry names an epoch that contacts can't fetch, or at which its author is no member.
    #[error("this device is not a member at the epoch that it names")]
    #[n(7)]
    WrongEpoch,
    /// No account has this id, name or recovery key.
    #[error("there is no such account")]
    #[n(8)]
    NoSuchAccount,
    /// Another account has this name.
    #[error("that name is taken")]
    #[n(9)]
    NameTaken,
    /// Sign-up needs an invitation that is valid and unused.
    #[error(
        "this cluster needs a valid, unused invitation to sign up; ask its operator for one, and give it with --invitation"
    )]
    #[n(10)]
    Invitation,
    /// The offer was never made, or has been evicted.
    #[error("no device is waiting with that code")]
    #[n(11)]
    NoSuchOffer,
    /// A fact or proposal is not admitted.
    #[error("the change was not admitted: {0}")]
    #[n(12)]
    Fact(#[n(0)] String),
    /// The conversation has no entry.
    #[error("there is no such conversation")]
    #[n(13)]
    NoSuchChat,
    /// The account is not in the conversation.
    #[error("this account is not in the conversation")]
    #[n(14)]
    NotInChat,
    /// Only an admin of a group changes its members.
    #[error("only an admin of a group can change its members, admins or name")]
    #[n(15)]
    NotAdmin,
    /// Only a group can be left.
    #[error("only a group can be left")]
    #[n(16)]
    NotAGroup,
    /// The group would have too many accounts.
    #[error("a group holds at most {} accounts", crate::limits::MAX_GROUP_ACCOUNTS)]
    #[n(17)]
    GroupFull,
    /// The roster or its seals don't follow from the members and the stated change.
    #[error("the roster does not follow from the conversation's members")]
    #[n(18)]
    BadRoster,
    /// The device's removal is pending.
    #[error("this device is barred while its removal is pending")]
    #[n(19)]
    Barred,
    /// The account or the conversation is past a limit, and will be for a while.
    #[error("{0}")]
    #[n(20)]
    Limit(#[n(0)] Limit),
    /// Someone can't be added to a group by the caller.
    #[error("@{name} can't be added to the group: {limit}")]
    #[n(21)]
    Unwelcome {
        /// Who.
        #[n(0)]
        name: String,
        /// Why.
        #[n(1)]
        limit: Limit,
    },
    /// The invitation is genuine, but its terms rule this sign-up out.
    #[error("the invitation {0}; ask the cluster's operator for a new one")]
    #[n(22)]
    InvitationTerms(#[n(0)] String),
    /// This first fact can never make an account. Its name may be free for a new one.
    #[error("another sign-up has taken the place of this unfinished one")]
    #[n(23)]
    Abandoned,
    /// Someone has left the group, and blocks the caller.
    #[error(
        "someone whom you are adding has left this group, and takes no invitation back from you"
    )]
    #[n(24)]
    StaysOut,
    /// The call, or the kind of entry, is not of the cluster's active version or an earlier one.
    #[error("the cluster does not support this yet; its operator has to upgrade it first")]
    #[n(25)]
    Unsupported,
    /// A denial of a newer version, in the node's words.
    #[error("{0}")]
    #[n(26)]
    Other(#[n(0)] String),
    /// A change breaks the rules of groups.
    #[error("{0}")]
    #[n(40)]
    Group(#[n(0)] String),
    /// The operator has closed the caller's account.
    #[error("the cluster's operator has closed this account")]
    #[n(41)]
    Closed,
    /// The operator has closed an account that is written to or added.
    #[error("the cluster's operator has closed that person's account")]
    #[n(42)]
    PeerClosed(#[n(0)] AccountId),
    /// The file was never stored, its upload has expired, or the caller may not have it.
    #[error("there is no such file in this conversation")]
    #[n(70)]
    NoSuchFile,
    /// Every node has answered, and none has a sound copy of the piece.
    #[error("the cluster has lost a part of this file")]
    #[n(71)]
    FileLost,
    /// A new cluster has yet to get its first continuous backup.
    #[error(
        "this cluster takes no sign-ups until it has a backup; ask its operator to start one with `lanternpost cluster backup DIR --follow`"
    )]
    #[n(200)]
    NoBackup,
    /// A subscription to wake-ups can't be used.
    #[error("the subscription is refused: {0}")]
    #[n(120)]
    Endpoint(#[n(0)] String),
    /// An admin's resignation has been noted, and has to be repeated (G9).
    #[error(
        "one device can't give up your post as this group's admin at once; repeat this in {} hours, or now on another of your devices if both were linked over three days ago, or with your recovery shares (update Lanternpost first if it is older than 0.6.0)",
        wait_ms.div_ceil(3_600_000)
    )]
    #[n(43)]
    ResignsLater {
        /// How long until one device is enough.
        #[n(0)]
        wait_ms: u64,
    },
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

pub(crate) fn outage<C>(
    from: &mut Decoder<'_>,
    cx: &mut C,
) -> Result<Outage, minicbor::decode::Error> {
    Ok(known(from, cx)?.unwrap_or(Outage::Other))
}

/// A denial travels with its text, which a device shows if it does not know the denial.
mod worded {
    use minicbor::decode::Error;
    use minicbor::encode::Write;
    use minicbor::{Decoder, Encoder};

    use super::{Denial, known};
    use crate::cbor::Written;

    pub fn encode<C, W: Write>(denial: &Denial, to: &mut Encoder<W>, _: &mut C) -> Written<W> {
        to.encode((denial, denial.to_string()))?.ok()
    }

    pub fn decode<C>(from: &mut Decoder<'_>, cx: &mut C) -> Result<Denial, Error> {
        if from.array()? != Some(2) {
            return Err(Error::message("expected a denial and its text"));
        }
        let (denial, text) = (known(from, cx)?, from.str()?);
        Ok(denial.unwrap_or_else(|_| Denial::Other(text.to_owned())))
    }
}
