//! Makes shards agree again after some may have lost the ends of their logs.
//!
//! An account's changes are told apart by their shard's index, which such a loss takes back. So the
//! shard *leaps* into the era that the operator has begun: from then on the index that it gives
//! accounts, and the places that it gives entries, are of that era, as after a restore. Then it
//! has each standing that it holds checked at the account's shard, since either may have lost a
//! registration or a change that the other has. Until every shard has done so, this one is *in
//! doubt*: it may lack a claim or a registration, and says nothing that rests on having them all.

use bytes::Bytes;
use lanternpost_crypto::Hash;
use lanternpost_identity::AccountId;
use lanternpost_replica::{INDEX_ERA_SHIFT, Kv};
use lanternpost_wire::{ERA_SHIFT, restored_ms};
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use crate::directory::find;
use crate::keys::{Space, Suffix, decode};
use crate::{Claim, Standing, Times};

/// More commands than a shard can have lost.
const LEAP: u64 = 1 << 32;
/// Leaps stop here, so that an index never reaches the next restore's.
const MOST: u64 = 1 << (INDEX_ERA_SHIFT - 1);
/// Marks a word that names an era. Those of version 0.3.0 are times, and name none.
const NAMES_ERA: u64 = 1 << 63;
const PAGE: usize = 1024;

/// How far a shard has leapt.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct Leap {
    /// What it adds to its index.
    #[n(0)]
    pub by: u64,
    /// Whether its standings have yet to be checked since.
    #[n(1)]
    pub is_unreconciled: bool,
    /// Whether another shard may have yet to bring a claim or a registration that this one has lost.
    #[n(2)]
    pub is_in_doubt: bool,
    /// The latest word of the operator's that it has leapt for.
    #[n(3)]
    pub word: u64,
}

impl Leap {
    pub(crate) fn load(kv: &Kv) -> Self {
        Space::Leap.key().get(kv).unwrap_or_default()
    }

    /// The word that begins `era`. Later eras have higher words.
    pub fn word_of(era: u64) -> u64 {
        NAMES_ERA | u64::from(era as u32) << u8::BITS | era >> ERA_SHIFT
    }

    /// The era that `word` begins, if it begins one.
    pub fn era_of(word: u64) -> Option<u64> {
        let (count, time_s) = (word as u8, (word >> u8::BITS) as u32);
        (word >= NAMES_ERA).then_some(u64::from(count) << ERA_SHIFT | u64::from(time_s))
    }

    /// The era that it has leapt into, unless the shard's `index` shows a restore since.
    fn era(&self, index: u64) -> Option<u64> {
        Self::era_of(self.word).filter(|era| era >> ERA_SHIFT > index >> INDEX_ERA_SHIFT)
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

    /// Leaps, unless it has just done so for the same `word`.
    pub(crate) fn obey(&mut self, word: u64, kv: &mut Kv) {
        if word != self.word {
            self.word = self.word.max(word);
            self.further(0, kv);
        }
    }

    /// Leaps, and also past `ahead`, by which a standing is known to be ahead of the shard's index.
    pub(crate) fn further(&mut self, ahead: u64, kv: &mut Kv) {
        let by = self.by.max(ahead).saturating_add(LEAP).min(MOST);
        *self = Self { by, is_unreconciled: true, is_in_doubt: true, word: self.word };
        Space::Leap.key().put(kv, self);
    }

    /// Whether `claim` is free here, and yet an account may have it.
    pub(crate) fn doubts(&self, claim: &Claim, kv: &Kv) -> bool {
        self.is_in_doubt && !matches!(claim, Claim::Invitation(_)) && find(claim, kv).is_err()
    }

    pub(crate) fn assured(&mut self, by: u64, kv: &mut Kv) {
        self.is_in_doubt &= self.by != by;
        Space::Leap.key().put(kv, self);
    }

    pub(crate) fn reconciled(&mut self, by: u64, kv: &mut Kv) {
        self.is_unreconciled &= self.by != by;
        Space::Leap.key().put(kv, self);
    }
}

/// A standing in brief, as a shard of the account's conversations holds it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct HeldStanding {
    /// Its index, or 0 if a cut is missing, which the shard may have lost. The removal is then
    /// finished again.
    #[n(0)]
    pub index: u64,
    /// A digest of its epoch and members.
    #[n(1)]
    pub digest: Hash,
}

pub(crate) fn digest(standing: &Standing) -> Hash {
    let content = lanternpost_wire::to_bytes(&(standing.epoch, &standing.devices));
    Hash::of("lanternpost 1 standing digest", &[&content])
}

/// The next few accounts that have a standing at this shard.
pub(crate) fn standings(after: Option<&AccountId>, kv: &Kv) -> Vec<(AccountId, HeldStanding)> {
    let page = Space::Standing.key().page(kv, after.map(|it| &it.0[..]), PAGE).into_iter();
    let held = |(mut key, value): (Suffix, Bytes)| {
        let account = AccountId(key.take());
        let is_cut = Space::Uncut.of(account).page(kv, None, 1).is_empty();
        let standing: Standing = decode(&value);
        let index = if is_cut { standing.index } else { 0 };
        (account, HeldStanding { index, digest: digest(&standing) })
    };
    page.map(held).collect()
}
