//! A slot's checkpoint, which the tree holds twice.

use bytes::Bytes;

use super::index::{CHECKPOINT, SPARE_CHECKPOINT, key};
use super::tree::{Change, Version};
use super::{DiskError, Slot};

pub(super) fn load(tree: &Version, slot: Slot) -> Result<Option<Bytes>, DiskError> {
    match tree.get(&key(slot, CHECKPOINT, &[])) {
        // A slot that version 0.3.0 last wrote has no spare.
        Err(damage @ DiskError::Damaged(_)) => {
            tree.get(&key(slot, SPARE_CHECKPOINT, &[]))?.map(Some).ok_or(damage)
        }
        outcome => outcome,
    }
}

/// Sets or deletes it. Both changes must go into one write.
pub(super) fn set(slot: Slot, checkpoint: Option<&Bytes>) -> [(Vec<u8>, Change); 2] {
    let change = || checkpoint.cloned().map_or(Change::Delete, Change::Put);
    [CHECKPOINT, SPARE_CHECKPOINT].map(|space| (key(slot, space, &[]), change()))
}
