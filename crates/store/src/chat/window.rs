//! A chain's latest entries, so that a repeated id can be found among them.

use std::collections::VecDeque;

use lanternpost_wire::limits::PIPELINE_WINDOW;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// For each entry, oldest first: a fingerprint of its id, and the distance back to the entry before.
///
/// They are stored as pairs, but held apart. Every send looks through all the fingerprints on each
/// replica, seldom in the processor's cache, and only a match needs the distances.
#[derive(Clone, Default)]
pub(super) struct Window {
    prints: VecDeque<u16>,
    backs: VecDeque<u64>,
}

impl Window {
    pub fn push(&mut self, print: [u8; 2], back: u64) {
        if self.prints.len() == PIPELINE_WINDOW {
            self.prints.pop_front();
            self.backs.pop_front();
        }
        self.prints.push_back(u16::from_le_bytes(print));
        self.backs.push_back(back);
    }

    /// The entries' places, newest first, given that of the `last`.
    pub fn places(&self, last: u64) -> impl Iterator<Item = u64> {
        self.backs.iter().rev().scan(last, |seq, back| Some(std::mem::replace(seq, *seq - back)))
    }

    /// Those of [`Window::places`] with this fingerprint.
    pub fn matches(&self, last: u64, print: [u8; 2]) -> impl Iterator<Item = u64> {
        let wanted = u16::from_le_bytes(print);
        let looked_at = if self.prints.contains(&wanted) { self.prints.len() } else { 0 };
        let pairs = self.prints.iter().rev().zip(self.places(last)).take(looked_at);
        pairs.filter(move |(print, _)| **print == wanted).map(|(_, seq)| seq)
    }

    pub fn heap_bytes(&self) -> usize {
        self.prints.capacity() * size_of::<u16>() + self.backs.capacity() * size_of::<u64>()
    }
}

impl Serialize for Window {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        to.collect_seq(self.prints.iter().map(|print| print.to_le_bytes()).zip(&self.backs))
    }
}

impl<'de> Deserialize<'de> for Window {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let pairs = Vec::<([u8; 2], u64)>::deserialize(from)?.into_iter();
        let (prints, backs) = pairs.map(|(print, back)| (u16::from_le_bytes(print), back)).unzip();
        Ok(Self { prints, backs })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::keys::{decode, encode};

    #[test]
    fn it_is_stored_as_pairs() {
        let stored = encode(&vec![([1u8, 2], 5u64), ([3, 4], 1 << 33), ([1, 2], 2)]);
        let window: Window = decode(&stored);
        assert_eq!(encode(&window), stored);
        let last = (1 << 33) + 7;
        assert_eq!(window.matches(last, [1, 2]).collect::<Vec<_>>(), [last, 5]);
        assert_eq!(window.matches(last, [2, 1]).count(), 0);
    }
}
