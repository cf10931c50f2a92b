//! The limits that keep one account from filling the disks or crowding another.

use std::fmt;
use std::time::Duration;

use bytesize::ByteSize;
use lanternpost_identity::AccountId;
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use crate::limits::{MAX_GROUP_REQUESTS, STRANGERS_GROUPS_PER_DAY, UNANSWERED_BYTES_PER_DAY};

/// What an account has told the store about another.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub enum Stance {
    /// Its conversations are requests, and limited as such.
    #[default]
    #[n(0)]
    Stranger,
    /// Its conversations are welcome.
    #[n(1)]
    Known,
    /// Its conversations are muted, and limited as a stranger's are.
    #[n(2)]
    Blocked,
}

/// A stance with its place in the order of the account's stances.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct Taken {
    /// Whom it is about.
    #[n(0)]
    pub other: AccountId,
    /// Which it is.
    #[n(1)]
    pub stance: Stance,
    /// An index of the account's shard. The stance with the highest wins.
    #[n(2)]
    pub turn: u64,
}

/// The stance that is in force on one account.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct Acquaintance {
    /// The stance.
    #[n(0)]
    pub taken: Taken,
    /// The device that told the store of it. Versions up to 0.3.0 did not record that.
    #[n(1)]
    pub by: Option<lanternpost_identity::DeviceId>,
}

/// The limit that a call is past. Its text names the limit, and says when to try again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[expect(missing_docs, reason = "each variant describes its fields")]
pub enum Limit {
    /// The account sends more than `per_s` bytes a second.
    #[n(0)]
    Bytes {
        #[n(0)]
        per_s: u64,
        #[n(1)]
        retry_ms: u64,
    },
    /// It starts more than `per_hour` conversations an hour.
    #[n(1)]
    Chats {
        #[n(0)]
        per_hour: u64,
        #[n(1)]
        retry_ms: u64,
    },
    /// It has stored as many `bytes` as it may.
    #[n(2)]
    Total {
        #[n(0)]
        bytes: u64,
    },
    /// It has written too much where no one has answered.
    #[n(3)]
    Unanswered {
        #[n(0)]
        retry_ms: u64,
    },
    /// The person whom it adds to a group has too many of its requests open.
    #[n(4)]
    Requests,
    /// Strangers have added that person to too many groups.
    #[n(5)]
    Strangers {
        #[n(0)]
        retry_ms: u64,
    },
    /// An operator has suspended it.
    #[n(6)]
    Suspended,
    /// Its files would take more than these `bytes`.
    #[n(70)]
    Files {
        #[n(0)]
        bytes: u64,
    },
}

impl Limit {
    /// How long until the call would pass, if waiting is enough.
    pub fn retry_ms(self) -> Option<u64> {
        match self {
            Self::Bytes { retry_ms, .. }
            | Self::Chats { retry_ms, .. }
            | Self::Unanswered { retry_ms }
            | Self::Strangers { retry_ms } => Some(retry_ms),
            Self::Total { .. } | Self::Files { .. } | Self::Requests | Self::Suspended => None,
        }
    }
}

impl fmt::Display for Limit {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            Self::Bytes { per_s, .. } => {
                write!(f, "this account is past its limit of {} a second", ByteSize(per_s))
            }
            Self::Chats { per_hour, .. } => {
                write!(f, "this account is past its limit of {per_hour} new conversations an hour")
            }
            Self::Total { bytes } => write!(
                f,
                "this account is at its storage limit of {}; try again once the cluster's operator has raised it",
                ByteSize(bytes)
            ),
            Self::Files { bytes } => write!(
                f,
                "this account's files would pass their limit of {}; try again once the cluster's operator has raised it",
                ByteSize(bytes)
            ),
            Self::Unanswered { .. } => write!(
                f,
                "this conversation has a limit of {} a day until someone else accepts it or writes in it",
                ByteSize(UNANSWERED_BYTES_PER_DAY)
            ),
            Self::Requests => write!(
                f,
                "no more group requests are taken from this account (the limit is {MAX_GROUP_REQUESTS} unanswered); try again once they accept one or add you as a contact"
            ),
            Self::Strangers { .. } => write!(
                f,
                "the limit of {STRANGERS_GROUPS_PER_DAY} group requests a day from strangers is reached"
            ),
            Self::Suspended => write!(
                f,
                "this account is suspended; try again once the cluster's operator has resumed it"
            ),
        }?;
        let Some(retry_ms) = self.retry_ms() else { return Ok(()) };
        let wait = Duration::from_secs(retry_ms.div_ceil(1000).max(1));
        write!(f, "; try again in {}", humantime::format_duration(wait))
    }
}
