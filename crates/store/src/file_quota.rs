//! What an account's files take. They have a limit of their own, so they never use up that for texts.

use lanternpost_identity::AccountId;
use lanternpost_replica::Kv;
use lanternpost_wire::{Denial, FileId, Limit};
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use crate::keys::{Key, Space};
use crate::quota::ceiling_bytes;
use crate::{Quota, Restriction};

/// A file's entry in its account's bill.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct FileCharge {
    /// The account that stores it.
    #[n(0)]
    pub account: AccountId,
    /// The file.
    #[n(1)]
    pub file: FileId,
    /// When it was last asked for, in Unix time.
    #[n(2)]
    pub at_ms: u64,
}

impl FileCharge {
    fn key(&self) -> Key {
        Space::FileCharge.of(self.file)
    }
}

/// One account's use of its allowance for files.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct FileQuota {
    /// What its files take, those that are yet to be sent included.
    #[n(0)]
    pub stored_bytes: u64,
    /// The limit that an operator has set for it.
    #[n(1)]
    pub limit_bytes: Option<u64>,
    #[n(2)]
    stored_at_removal: u64,
    /// The [`Quota::removal_index`] that this is for.
    #[n(3)]
    removal_index: u64,
}

impl FileQuota {
    pub(crate) fn load(account: &AccountId, kv: &Kv) -> Self {
        let quota: Self = Space::FileQuota.of(account).get(kv).unwrap_or_default();
        match Quota::load(account, kv).removal_index {
            same if same == quota.removal_index => quota,
            removal_index => Self { removal_index, stored_at_removal: quota.stored_bytes, ..quota },
        }
    }
}

pub(crate) fn charge(
    charge: FileCharge,
    bytes: u64,
    default_limit_bytes: u64,
    kv: &mut Kv,
) -> Result<(), Denial> {
    let earlier: Option<(u64, u64)> = charge.key().get(kv);
    if earlier.is_none() {
        let mut quota = FileQuota::load(&charge.account, kv);
        let limit_bytes = quota.limit_bytes.unwrap_or(default_limit_bytes);
        quota.stored_bytes += bytes;
        if quota.stored_bytes > ceiling_bytes(limit_bytes, quota.stored_at_removal) {
            return Err(Denial::Limit(Limit::Files { bytes: limit_bytes }));
        }
        Space::FileQuota.of(charge.account).put(kv, &quota);
    }
    charge.key().put(kv, &(bytes, earlier.map_or(0, |(_, at_ms)| at_ms).max(charge.at_ms)));
    Ok(())
}

pub(crate) fn refund(charge: FileCharge, kv: &mut Kv) {
    if let Some((bytes, at_ms)) = charge.key().get::<(u64, u64)>(kv)
        && at_ms <= charge.at_ms
    {
        let mut quota = FileQuota::load(&charge.account, kv);
        quota.stored_bytes = quota.stored_bytes.saturating_sub(bytes);
        Space::FileQuota.of(charge.account).put(kv, &quota);
        charge.key().delete(kv);
    }
}

pub(crate) fn restrict(account: &AccountId, restriction: Restriction, kv: &mut Kv) {
    let quota = FileQuota::load(account, kv);
    let quota = match restriction {
        Restriction::FileBytes(bytes) => {
            FileQuota { limit_bytes: Some(bytes), stored_at_removal: 0, ..quota }
        }
        Restriction::DefaultLimits if quota.limit_bytes.is_some() => {
            FileQuota { limit_bytes: None, ..quota }
        }
        _ => return,
    };
    Space::FileQuota.of(account).put(kv, &quota);
}
