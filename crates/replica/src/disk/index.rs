//! The keys of the tree, and the index of history among them.

use std::ops::Bound;

use super::cached::Keys;
use super::segments::Extent;
use super::tree::Change;
use super::{DiskError, Slot};

// A key in the tree is its slot, one of these, and then its own bytes.
pub(super) const CHECKPOINT: u8 = 0;
pub(super) const KEY: u8 = 1;
/// The extents of generation 0, by log and last position.
const FIRST_EXTENTS: u8 = 2;
pub(super) const LAYOUT: u8 = 3;
/// Other runs, by generation, log and last position.
const EXTENTS: u8 = 4;
/// It sorts after the keys and runs, so that it is the last to be erased.
pub(super) const GAP: u8 = 5;
/// The checkpoint again. With one at each end of the slot, a bad block that takes both leaves no key
/// that can be trusted either.
pub(super) const SPARE_CHECKPOINT: u8 = 6;
pub(super) const PREFIX_BYTES: usize = 5;

pub(super) fn key(slot: Slot, space: u8, rest: &[u8]) -> Vec<u8> {
    [&slot.to_be_bytes()[..], &[space], rest].concat()
}

/// The index of one generation. No key in it is used again, so a scan of another generation never
/// has to step over its deleted ones.
pub(super) struct Index {
    prefix: Vec<u8>,
}

impl Index {
    pub(super) fn of(slot: Slot, generation: u64) -> Self {
        let prefix = match generation {
            0 => key(slot, FIRST_EXTENTS, &[]),
            _ => with_numbers(key(slot, EXTENTS, &[]), &[generation]),
        };
        Self { prefix }
    }

    /// The extents that end within these bounds, each a log and a position.
    pub(super) fn between(&self, from: (u64, u64), until: (u64, u64)) -> Keys {
        (Bound::Included(self.key(from)), Bound::Included(self.key(until)))
    }

    pub(super) fn put(&self, extent: &Extent) -> (Vec<u8>, Change) {
        let span = extent.first.map(|first| extent.last - first);
        let value = postcard::to_stdvec(&(extent.segment, extent.offset, extent.length, span));
        let value = value.expect("numbers always serialise");
        (self.key((extent.log, extent.last)), Change::Put(value.into()))
    }

    pub(super) fn delete(&self, extent: &Extent) -> (Vec<u8>, Change) {
        (self.key((extent.log, extent.last)), Change::Retract)
    }

    pub(super) fn parse(&self, key: &[u8], value: &[u8]) -> Result<Extent, DiskError> {
        let parse = || {
            let (log, rest) = take_number(key.strip_prefix(&self.prefix[..])?)?;
            let (last, _) = take_number(rest)?;
            let ((segment, offset, length), rest) = postcard::take_from_bytes(value).ok()?;
            let span = crate::legacy::v1_extents::span(rest).ok()?;
            let first = span.and_then(|span| last.checked_sub(span));
            Some(Extent { log, first, last, segment, offset, length })
        };
        parse().ok_or_else(|| DiskError::Damaged("a bad index entry".into()))
    }

    fn key(&self, (log, last): (u64, u64)) -> Vec<u8> {
        with_numbers(self.prefix.clone(), &[log, last])
    }
}

/// Each number is its length and then its significant bytes, which is short and sorts rightly.
fn with_numbers(mut key: Vec<u8>, numbers: &[u64]) -> Vec<u8> {
    key.reserve(9 * numbers.len());
    for number in numbers {
        let zeros = number.leading_zeros() as usize / 8;
        key.push(8 - zeros as u8);
        key.extend_from_slice(&number.to_be_bytes()[zeros..]);
    }
    key
}

fn take_number(bytes: &[u8]) -> Option<(u64, &[u8])> {
    let (length, rest) = bytes.split_first()?;
    let (digits, rest) = rest.split_at_checked(usize::from(*length))?;
    Some((digits.iter().fold(0, |number, digit| number << 8 | u64::from(*digit)), rest))
}
