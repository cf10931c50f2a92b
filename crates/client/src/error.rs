//! Why a command failed, grouped by whose fault it is.

use std::fmt::Display;

use serde::{Deserialize, Serialize};

use crate::Signer;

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
    #[error("this device has not been approved yet; approve its code on a device of the account")]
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
    #[error("this device was removed from its account; link or recover from a new home")]
    Removed {
        /// Who signed the removal.
        by: Vec<Signer>,
    },
    /// The account's rules or the cluster forbid it. Nothing was changed.
    #[error("{0}")]
    Refused(String),
    /// The cluster did not answer in time. Nothing was changed.
    #[error(
        "the cluster did not answer in time and nothing was changed; check the network and try again"
    )]
    Unreachable,
    /// The device could not catch up in time.
    #[error("could not catch up with the cluster in time; check the network and try again")]
    NotCurrent,
    /// The change was sent, and no answer came.
    #[error(
        "the change was sent but not confirmed, and may still take effect; check the status once the cluster is back"
    )]
    Unconfirmed,
    /// A newer version wrote something that this one must not skip.
    #[error("a newer version of Lanternpost wrote data that this one cannot read; upgrade it")]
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
}

impl Error {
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
