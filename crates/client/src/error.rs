//! Why a command failed, grouped by whose fault it is.

use std::fmt;
use std::fmt::Display;

use lanternpost_identity::DeviceId;
use lanternpost_wire::{Denial, Limit, Outage};
use serde::{Deserialize, Serialize};

/// A failed command. The message names the cause and the next step.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Error {
    /// The caller's input is wrong. Nothing was changed.
    #[error("{0}")]
    Invalid(String),
    /// The device belongs to no account yet.
    #[error("this device has no account yet; sign up, link it, or recover an account")]
    NoAccount,
    /// The device has asked to join an account, and has not been added yet.
    #[error(
        "this device has not been approved yet, or a restore has lost the approval; approve its code on a device of the account, or sync the one that did"
    )]
    NotApproved,
    /// The device already belongs to an account.
    #[error("this device already belongs to an account; use another home for a second one")]
    HasAccount,
    /// Another account has that name.
    #[error("the name {0} is taken; choose another")]
    NameTaken(String),
    /// No account has that name.
    #[error("no account is named {0}; check the spelling")]
    NoSuchName(String),
    /// The conversation, device, code or proposal does not exist.
    #[error("{0}")]
    NotFound(String),
    /// This device is out of its account.
    #[error(
        "this device was removed from its account; link or recover from a new home, and if you did not remove it, see `status`"
    )]
    Removed {
        /// Who signed the removal.
        by: Vec<Signer>,
    },
    /// This device's removal is pending.
    #[error(
        "device {by:.8} has asked to remove this one, which can't read or send until that is settled; if you did not ask for it, remove {by:.8} here and on your other devices, or recover with your shares"
    )]
    Barred {
        /// The device that asked.
        by: DeviceId,
    },
    /// A restore has lost the account, and this device can't bring it back.
    #[error("the cluster has lost this account in a restore, and does not take it back: {0}")]
    AccountLost(String),
    /// The account's rules or the cluster forbid it. Nothing was changed.
    #[error("{0}")]
    Refused(String),
    /// The cluster can't take it for now. Nothing was changed.
    #[error("{0}")]
    Unavailable(String),
    /// The cluster did not answer in time. Nothing was changed.
    #[error(
        "the cluster did not answer in time and nothing was changed; check the network and try again. If its nodes have all moved, run `device use-cluster` with a new cluster.json"
    )]
    Unreachable,
    /// The device could not catch up in time.
    #[error(
        "could not catch up with the cluster in time; check the network and try again. If its nodes have all moved, run `device use-cluster` with a new cluster.json"
    )]
    NotCurrent,
    /// The device has caught up, but for what [`Client::held`](crate::Client::held) lists.
    #[error("some messages are held back, and will show once what they wait for has come")]
    Held,
    /// The change was sent, and no answer came.
    #[error(
        "the change was sent but not confirmed, and may still take effect; check the status once the cluster is back"
    )]
    Unconfirmed,
    /// A newer version wrote something that this one must not skip, or the cluster runs another version.
    #[error(
        "another version of Lanternpost wrote or sent data that this one cannot read; upgrade this program, or the cluster's nodes if they are older"
    )]
    Upgrade,
    /// The device's own storage failed. Nothing was reset.
    #[error(
        "the disk holding {path} failed: {cause}; nothing was reset, so free or repair the disk and try again"
    )]
    Disk {
        /// The file or folder.
        path: String,
        /// What went wrong.
        cause: String,
    },
    /// Another process has the home open.
    #[error("{0} is open in another process; wait for it or stop it")]
    HomeInUse(String),
    /// The client was closed before the command ended.
    #[error("the device was closed before the command ended")]
    Closed,
    /// A sign-up under this name may have made an account, whose shares are only on this device.
    #[error(
        "the sign-up of {0} is unfinished, and only this home has its recovery shares; repeat that sign-up, or use another home"
    )]
    SignUpUnfinished(String),
    /// The account is suspended, or at a limit that only its operator can lift. Nothing was changed.
    #[error("{0}")]
    Restricted(Limit),
    /// The cluster no longer speaks this program's version of the protocol.
    #[error(
        "this version of Lanternpost is too old for its cluster; update the program, which keeps your keys and messages"
    )]
    TooOld,
    /// The account gets no new messages until its quarantine has ended. Nothing was changed.
    #[error("{}", Outage::AccountInQuarantine)]
    Quarantined,
    /// The send's key belongs to a message with other content. Nothing was changed.
    #[error(
        "this key has been used for another text in this conversation{}; give each text its own key",
        if *is_saved { ", which is saved under this id" } else { "" }
    )]
    KeyUsed {
        /// Whether that message is known to be saved.
        is_saved: bool,
    },
    /// The change waits for the cluster's ledger, and may still take effect.
    #[error("{}", if *has_barred {
        "barred, not yet confirmed: those whom this removes get no new messages, and the removal waits for the cluster's ledger. This device finishes it once that is back, so keep it connected or sync later, and tell the cluster's operator"
    } else {
        "the change waits for the cluster's ledger, and may take effect once that is back; messages still work. Check again later, or tell the cluster's operator"
    })]
    Unwritten {
        /// Whether it removes devices or members, and all of them are barred meanwhile.
        has_barred: bool,
    },
    /// This device's signature for a removal waits for the cluster's ledger, where no other device sees it.
    #[error(
        "signed, but no one is barred yet: this removal needs more signatures, and your other devices can't see this one while the cluster's ledger is down. Ask for the same removal on another device now"
    )]
    UnwrittenSignature,
    /// An admin's resignation has been noted, and has to be repeated. Nothing was changed.
    #[error("{}", Denial::ResignsLater { wait_ms: *wait_ms })]
    ResignsLater {
        /// How long until this device can do so alone.
        wait_ms: u64,
    },
}

impl Error {
    /// Whether waiting may cure it.
    pub fn is_passing(&self) -> bool {
        use Error::*;
        matches!(
            self,
            Unavailable(_)
                | Quarantined
                | Unreachable
                | NotCurrent
                | Unconfirmed
                | Unwritten { .. }
                | UnwrittenSignature
                | HomeInUse(_)
                | Disk { .. }
        )
    }

    /// Whether waiting may cure it, or someone else may: an operator who lifts a restriction, or a
    /// device that declines this one's removal.
    pub fn may_end(&self) -> bool {
        self.is_passing() || matches!(self, Self::Restricted(_) | Self::Barred { .. })
    }

    /// Whether a change may have taken effect, or yet may.
    pub fn is_unconfirmed(&self) -> bool {
        matches!(self, Self::Unconfirmed | Self::Unwritten { .. } | Self::UnwrittenSignature)
    }

    pub(crate) fn disk(path: impl Display, cause: impl Display) -> Self {
        Self::Disk { path: path.to_string(), cause: cause.to_string() }
    }

    pub(crate) fn invalid(cause: impl Display) -> Self {
        Self::Invalid(cause.to_string())
    }

    pub(crate) fn refused(cause: impl Display) -> Self {
        Self::Refused(cause.to_string())
    }
}

/// Who signed a change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Signer {
    /// A device.
    Device(DeviceId),
    /// The recovery shares.
    Recovery,
}

impl fmt::Display for Signer {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Device(device) => device.fmt(f),
            Self::Recovery => f.write_str("recovery"),
        }
    }
}

pub fn refusal(denial: &Denial) -> Error {
    match denial {
        Denial::Removed => Error::Removed { by: Vec::new() },
        Denial::NoSuchChat | Denial::NoSuchAccount => Error::NotFound(denial.to_string()),
        Denial::Limit(limit) | Denial::Unwelcome { limit, .. } if limit.retry_ms().is_some() => {
            Error::Unavailable(denial.to_string())
        }
        Denial::NoSuchFile => {
            Error::Unavailable("the cluster does not have all of the file; send it again".into())
        }
        Denial::Limit(limit) => Error::Restricted(*limit),
        &Denial::ResignsLater { wait_ms } => Error::ResignsLater { wait_ms },
        _ => Error::refused(denial),
    }
}
