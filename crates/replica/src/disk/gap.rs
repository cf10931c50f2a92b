//! The stretch of a slot's keys that a salvage could not read.
//!
//! A lost key must never pass for an absent one, so every read that reaches the gap fails, as it did
//! on the bad block. The keys on both sides can still go into a copy that fellows piece together.

use std::ops::{Bound, RangeBounds};

use serde::{Deserialize, Serialize};

use super::index::{GAP, KEY, key};
use super::tree::{Change, Keys, Version};
use super::{DiskError, Pairs, Slot};
use crate::stored;

/// Both ends are keys of the tree.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Gap {
    pub from: Vec<u8>,
    /// The first key that is sound again.
    pub until: Vec<u8>,
}

impl Gap {
    /// Reads a slot's keys from each end, as far as the damage.
    pub(super) fn find(tree: &Version, slot: Slot) -> Result<Self, DiskError> {
        let (start, end) = (key(slot, KEY, &[]), key(slot, KEY + 1, &[]));
        let keys = || tree.range((Bound::Included(start.clone()), Bound::Excluded(end.clone())));
        let (before, after) = (last_sound(Box::new(keys()))?, last_sound(Box::new(keys().rev()))?);
        let from = before.map_or(start, |key| [key, vec![0]].concat());
        Ok(Self { until: after.unwrap_or(end).max(from.clone()), from })
    }

    pub(super) fn load(tree: &Version, slot: Slot) -> Result<Option<Self>, DiskError> {
        tree.get(&key(slot, GAP, &[]))?.map(|bytes| stored::decode(&bytes)).transpose()
    }

    pub(super) fn put(&self, slot: Slot) -> (Vec<u8>, Change) {
        (key(slot, GAP, &[]), Change::Put(stored::encode(self).into()))
    }

    pub(super) fn check(&self, key: &[u8]) -> Result<(), DiskError> {
        if (&self.from[..]..&self.until[..]).contains(&key) { Err(lost()) } else { Ok(()) }
    }

    /// Has `pairs`, which are those within `keys`, fail where they reach a gap.
    pub(super) fn guard(gap: Option<&Self>, keys: &Keys, pairs: Pairs) -> Pairs {
        let is_reached = |gap: &&Self| match &keys.0 {
            Bound::Included(first) | Bound::Excluded(first) if gap.check(first).is_err() => true,
            _ => keys.contains(&gap.from),
        };
        let Some(from) = gap.filter(is_reached).map(|gap| gap.from.clone()) else { return pairs };
        let before = pairs.take_while(move |pair| !pair.as_ref().is_ok_and(|it| it.0 >= from));
        Box::new(before.chain([Err(lost())]))
    }
}

fn lost() -> DiskError {
    DiskError::Damaged("these keys were lost with a bad block".into())
}

fn last_sound(pairs: Pairs) -> Result<Option<Vec<u8>>, DiskError> {
    let mut last = None;
    for pair in pairs {
        match pair {
            Err(DiskError::Damaged(_)) => break,
            pair => last = Some(pair?.0),
        }
    }
    Ok(last.map(Vec::from))
}
