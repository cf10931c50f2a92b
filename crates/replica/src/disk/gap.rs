//! The stretch of a slot's keys that a salvage could not read, and whether its history went too.
//!
//! A lost key must never pass for an absent one, so every read that reaches the gap fails, as it did
//! on the bad block. The keys on both sides can still go into a copy that peer replicas piece together.

use std::ops::{Bound, RangeBounds};

use serde::{Deserialize, Serialize};

use super::cached::Keys;
use super::index::{GAP, KEY, key};
use super::tree::{Change, Version};
use super::{DiskError, Pairs, Slot};
use crate::stored;

/// Both ends are keys of the tree.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Gap {
    pub from: Vec<u8>,
    /// The first key that is sound again.
    pub until: Vec<u8>,
    /// Nothing says any more where the slot's records are.
    pub lacks_history: bool,
}

impl Gap {
    /// One that takes no key, as it lies after them all.
    pub(super) fn after_keys(slot: Slot) -> Self {
        let end = key(slot, KEY + 1, &[]);
        Self { from: end.clone(), until: end, lacks_history: true }
    }

    /// Both, and all that lies between them.
    pub(super) fn join(self, other: Self) -> Self {
        let (from, until) = (self.from.min(other.from), self.until.max(other.until));
        Self { from, until, lacks_history: self.lacks_history || other.lacks_history }
    }

    /// Reads a slot's keys from each end, as far as the damage.
    pub(super) fn find(tree: &Version, slot: Slot) -> Result<Self, DiskError> {
        let (start, end) = (key(slot, KEY, &[]), key(slot, KEY + 1, &[]));
        let keys = || tree.range((Bound::Included(start.clone()), Bound::Excluded(end.clone())));
        let (before, after) = (last_sound(Box::new(keys()))?, last_sound(Box::new(keys().rev()))?);
        let from = before.map_or(start, |key| [key, vec![0]].concat());
        Ok(Self { until: after.unwrap_or(end).max(from.clone()), from, lacks_history: false })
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

    pub(super) fn check_history(&self) -> Result<(), DiskError> {
        if self.lacks_history { Err(lost()) } else { Ok(()) }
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
    DiskError::Damaged("this was lost with a bad block".into())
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
