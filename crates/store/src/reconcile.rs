//! Makes shards agree again after some may have lost the ends of their logs.
//!
//! An account's changes are told apart by their shard's index, which such a loss takes back. So the
//! shard *jumps* into the era that the operator has begun: from then on the index that it gives
//! accounts, and the places that it gives entries, are of that era, as after a restore. Then it
//! has each device set that it holds checked at the account's shard, since either may have lost a
//! registration or a change that the other has. Until every shard has done so, this one is *in
//! doubt*: it may lack a claim or a registration, and says nothing that rests on having them all.

use bytes::Bytes;
use lanternpost_crypto::Hash;
use lanternpost_identity::AccountId;
use lanternpost_replica::{INDEX_ERA_SHIFT, Kv, ShardId};
use lanternpost_wire::{ERA_SHIFT, restored_ms, spread};
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use crate::directory::find;
use crate::keys::{Space, Suffix, decode};
use crate::{Claim, DeviceSet, Times};

/// More commands than a shard can have lost.
const INDEX_JUMP: u64 = 1 << 32;
/// Jumps stop here, so that an index never reaches the next restore's.
const MOST: u64 = 1 << (INDEX_ERA_SHIFT - 1);
/// Marks a word that names an era. Those of version 0.3.0 are times, and name none.
const NAMES_ERA: u64 = 1 << 63;
/// The most device sets in one answer.
pub const DEVICE_SETS_PAGE: usize = 1024;

/// How far a shard has jumped.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct IndexJump {
    /// What it adds to its index.
    #[n(0)]
    pub by: u64,
    /// Whether its device sets have yet to be checked since.
    #[n(1)]
    pub is_unreconciled: bool,
    /// Whether another shard may have yet to bring a claim or a registration that this one has lost.
    #[n(2)]
    pub is_in_doubt: bool,
    /// The latest word of the operator's that it has jumped for.
    #[n(3)]
    pub recovery_id: u64,
}

impl IndexJump {
    pub(crate) fn load(kv: &Kv) -> Self {
        Space::IndexJump.key().get(kv).unwrap_or_default()
    }

    /// The word that begins `era`. Later eras have higher words.
    pub fn recovery_id_of(era: u64) -> u64 {
        NAMES_ERA | u64::from(era as u32) << u8::BITS | era >> ERA_SHIFT
    }

    /// The era that `word` begins, if it begins one.
    pub fn era_of(recovery_id: u64) -> Option<u64> {
        let (count, time_s) = (recovery_id as u8, (recovery_id >> u8::BITS) as u32);
        (recovery_id >= NAMES_ERA).then_some(u64::from(count) << ERA_SHIFT | u64::from(time_s))
    }

    /// The era that it has jumped into, unless the shard's `index` shows a restore since.
    fn era(&self, index: u64) -> Option<u64> {
        Self::era_of(self.recovery_id).filter(|era| era >> ERA_SHIFT > index >> INDEX_ERA_SHIFT)
    }

    /// The shard's `index` as accounts know it. Its high bits count the eras.
    pub(crate) fn raise(&self, index: u64) -> u64 {
        let counted = index >> INDEX_ERA_SHIFT;
        let eras = self.era(index).map_or(0, |era| (era >> ERA_SHIFT) - counted);
        index + (eras << INDEX_ERA_SHIFT) + self.by
    }

    /// Whether `times` were read before its era began. A wait that began at them would end at once.
    pub(crate) fn outdates(&self, times: Times, index: u64) -> bool {
        self.era(index).is_some_and(|era| times.restored_ms < restored_ms(era))
    }

    /// Jumps, unless it has just done so for the same `word`.
    pub(crate) fn obey(&mut self, recovery_id: u64, kv: &mut Kv) {
        if recovery_id != self.recovery_id {
            self.recovery_id = self.recovery_id.max(recovery_id);
            self.further(0, kv);
        }
    }

    /// Jumps, and also past `ahead`, by which a device set is known to be ahead of the shard's index.
    pub(crate) fn further(&mut self, ahead: u64, kv: &mut Kv) {
        *self = Self { by: self.by.max(ahead), is_unreconciled: true, is_in_doubt: true, ..*self };
        self.pass_lost_indexes(kv);
    }

    /// From now on a device set outranks any that the shard has made and lost.
    pub(crate) fn pass_lost_indexes(&mut self, kv: &mut Kv) {
        self.by = self.by.saturating_add(INDEX_JUMP).min(MOST);
        Space::IndexJump.key().put(kv, self);
    }

    /// Whether `claim` is free here, and yet an account may have it.
    pub(crate) fn doubts(&self, claim: &Claim, kv: &Kv) -> bool {
        self.is_in_doubt && !matches!(claim, Claim::Invitation(_)) && find(claim, kv).is_err()
    }

    pub(crate) fn assured(&mut self, by: u64, kv: &mut Kv) {
        self.is_in_doubt &= self.by != by;
        Space::IndexJump.key().put(kv, self);
    }

    pub(crate) fn reconciled(&mut self, by: u64, kv: &mut Kv) {
        self.is_unreconciled &= self.by != by;
        Space::IndexJump.key().put(kv, self);
    }
}

/// A device set in brief, as a shard of the account's conversations holds it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct HeldDeviceSet {
    /// Its index, or 0 if a chain end is missing, which the shard may have lost. The removal is then
    /// finished again.
    #[n(0)]
    pub index: u64,
    /// A digest of its epoch and members.
    #[n(1)]
    pub digest: Hash,
}

pub(crate) fn digest(device_set: &DeviceSet) -> Hash {
    let content = lanternpost_wire::to_bytes(&(device_set.epoch, &device_set.devices));
    Hash::of("lanternpost 1 standing digest", &[&content])
}

/// The next few accounts that have a device set at this shard, as far as they are `of` one shard.
pub(crate) fn device_sets(
    after: Option<&AccountId>,
    of: Option<(ShardId, u16)>,
    kv: &Kv,
) -> Vec<(AccountId, HeldDeviceSet)> {
    let is_wanted =
        |(key, _): &(Suffix, Bytes)| of.is_none_or(|(home, shards)| spread(&key.0, shards) == home);
    // Most shards have few, and each is asked about every other, so a scan begins short.
    let scan = |limit| {
        let mut page = Space::DeviceSet.key().page(kv, after.map(|it| &it.0[..]), limit);
        page.retain(is_wanted);
        (page.len() < limit || limit == DEVICE_SETS_PAGE).then_some(page)
    };
    let page = [4, 64, DEVICE_SETS_PAGE].into_iter().find_map(scan).into_iter().flatten();
    let held = |(mut key, value): (Suffix, Bytes)| {
        let account = AccountId(key.take());
        let is_cut = Space::Uncut.of(account).page(kv, None, 1).is_empty();
        let device_set: DeviceSet = decode(&value);
        let index = if is_cut { device_set.index } else { 0 };
        (account, HeldDeviceSet { index, digest: digest(&device_set) })
    };
    page.map(held).collect()
}
