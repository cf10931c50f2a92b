//! What can go wrong, grouped by whose fault it is.

use serde::{Deserialize, Serialize};

use crate::MAX_MEMBERS;

/// Why a fact or proposal is not acceptable.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[allow(missing_docs, reason = "each message documents its variant")]
pub enum Invalid {
    #[error("the change is malformed")]
    Malformed,
    #[error("the change belongs to another account")]
    WrongAccount,
    #[error("the change was made by a newer version of Lanternpost; upgrade")]
    UnknownVersion,
    #[error("the change builds on facts that are not here yet; sync and try again")]
    MissingParent,
    #[error("a signature on the change is wrong")]
    BadSignature,
    #[error("a key is not fit for use")]
    WeakKey,
    #[error("a policy needs 1 <= revoke <= grant <= {MAX_MEMBERS}")]
    BadPolicy,
    #[error("a signer is not a device of this account")]
    NotAHolder,
    #[error("the change has {have} of the {need} signatures it needs")]
    BelowThreshold { have: u8, need: u8 },
    #[error("only the recovery key can replace the recovery key")]
    NeedsRecoveryKey,
    #[error("the account already has {MAX_MEMBERS} devices; remove one first")]
    Full,
    #[error("this key has joined the account before; link the device again with new keys")]
    KeyReused,
    #[error("a device to be removed is not a member")]
    NotAMember,
    #[error("a device that approved the change has since been removed; propose it again")]
    Void,
    #[error("the seals, links or note do not match the change, or are too large")]
    BadSecrets,
    #[error("a name is 1 to 64 of a-z, 0-9, '.', '_' and '-', and starts with a letter or digit")]
    BadName,
}

/// Why the store did not admit a batch of facts. None of the batch was admitted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    /// A fact is invalid on its own past (J2), and always will be.
    #[error(transparent)]
    Invalid(Invalid),
    /// A fact was valid when proposed, but today's account does not allow it (S1).
    #[error("the account has changed: {0}")]
    Outdated(Invalid),
    /// The batch must leave one head (S2). Fetch what was missed, and resubmit it followed by
    /// [`Keyring::merge_after`](crate::Keyring::merge_after).
    #[error("the account has changes that this device has not seen; sync and try again")]
    Behind,
    /// A self-removal below the threshold must be on today's heads (S1). Sync and sign a new one.
    #[error("a device can remove itself only when it is up to date; sync and try again")]
    StaleSelfRemoval,
    /// More of the batch's facts fork or merge than a journal of this length allows at once.
    #[error("too many of these facts fork or merge; submit them a few at a time")]
    TooTangled,
    /// Too many changes would stand side by side (S2). One on today's heads never does this.
    #[error("too many of the account's changes were made side by side; sync and try again")]
    TooWide,
    /// It would leave the account with no device, and the recovery key did not sign it.
    #[error("this is the account's only device; link another before you remove it")]
    LastDevice,
    /// A recovery was to leave one device in the account, and that has been removed since.
    #[error(
        "this device has been removed meanwhile, and the account would be left with none; use the shares on a new device, or in a new home"
    )]
    KeeperOut,
    /// One device alone would undo an approval or a policy with a removal (S7).
    #[error(
        "the removal would also undo a later change that the device approved; sync and try again"
    )]
    Voids,
    /// It would override a policy that it did not know of, and that may have been called done (S1).
    #[error(
        "another change of policy crossed this one; check the policy, and set it again if need be"
    )]
    CrossesPolicy,
    /// Lost facts that come back together must leave the holders and the policy as they are (S8).
    #[error("together these lost facts would change the account; give them back one at a time")]
    NotNeutral,
    /// It takes a second device, the shares or a wait (S7).
    #[error("the change waits for another device to sign")]
    Pending,
    /// Its author's own removal is pending (S7).
    #[error("this device is barred while its removal is pending")]
    Barred,
    /// The recovery key is fetching the account's facts (K6).
    #[error("the account is being recovered with its shares; try again in an hour")]
    Recovering,
    /// A restore may have lost its author's removal (S10).
    #[error(
        "the cluster has been restored, and may have lost the removal of one of this account's devices; connect or remove its other devices, or recover with your shares, and try again; this wait ends three days after the restore"
    )]
    InQuarantine,
    /// A restore may have lost another replacement of the same shares (S10).
    #[error(
        "the cluster has been restored, and may have lost an earlier replacement of these shares; they stay in force until the devices that the account had before have connected; this wait ends three days after the restore"
    )]
    SharesInQuarantine,
    /// Its author would leave, and so drop its votes and lift its bars (S7).
    #[error(
        "this device's removal of another is still pending, and leaving would drop it and lift its bars; first see it confirmed, or else decline it"
    )]
    LiftsBars,
}

/// What the [`Kv`](crate::Kv) holds for an account is damaged, or is from a newer version.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the stored journal is damaged, or was written by a newer version")]
pub struct Corrupt;
