//! A chain's latest entries, so that a repeated id can be found among them.

use std::sync::Arc;

use arrayvec::ArrayVec;
use lanternpost_wire::limits::PIPELINE_WINDOW;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// So many of the newest are held in place.
const NEWER: usize = 4;

/// For each entry, oldest first: a fingerprint of its id, and the distance back to the entry before.
///
/// Every send copies it on each replica, in case the send is undone. So a short one needs no
/// allocation, and the copies of a long one share most of it.
#[derive(Clone, Default)]
pub(super) struct Window {
    older: Option<Arc<Older>>,
    prints: ArrayVec<[u8; 2], NEWER>,
    backs: [u64; NEWER],
}

/// They are stored as pairs, but held apart. Every send looks through all the fingerprints,
/// seldom in the processor's cache, and only a match needs the distances.
struct Older {
    prints: Box<[u16]>,
    backs: Box<[u64]>,
}

impl Window {
    pub fn push(&mut self, print: [u8; 2], back: u64) {
        if self.prints.is_full() {
            let (prints, backs) = self.older();
            let gone = (prints.len() + NEWER).saturating_sub(PIPELINE_WINDOW);
            let newer: [_; NEWER] = std::array::from_fn(|at| u16::from_le_bytes(self.prints[at]));
            let prints = [&prints[gone..], &newer].concat().into();
            let backs = [&backs[gone..], &self.backs].concat().into();
            self.older = Some(Arc::new(Older { prints, backs }));
            self.prints.clear();
        }
        self.backs[self.prints.len()] = back;
        self.prints.push(print);
    }

    /// The entries' places, newest first, given that of the `last`.
    pub fn places(&self, last: u64) -> impl Iterator<Item = u64> {
        self.pairs().rev().scan(last, |seq, (_, back)| Some(std::mem::replace(seq, *seq - back)))
    }

    /// Those of [`Window::places`] with this fingerprint.
    pub fn matches(&self, last: u64, print: [u8; 2]) -> impl Iterator<Item = u64> {
        let is_there =
            self.prints.contains(&print) || self.older().0.contains(&u16::from_le_bytes(print));
        let pairs = self.pairs().rev().zip(self.places(last));
        let pairs = pairs.take(if is_there { PIPELINE_WINDOW } else { 0 });
        pairs.filter(move |((it, _), _)| *it == print).map(|(_, seq)| seq)
    }

    pub fn heap_bytes(&self) -> usize {
        let (prints, backs) = self.older();
        let own = self.older.as_ref().map_or(0, |_| size_of::<(Older, [usize; 2])>());
        own + size_of_val(prints) + size_of_val(backs)
    }

    /// The older ones that are still in the window.
    fn older(&self) -> (&[u16], &[u64]) {
        let Some(Older { prints, backs }) = self.older.as_deref() else { return (&[], &[]) };
        let gone = (prints.len() + self.prints.len()).saturating_sub(PIPELINE_WINDOW);
        (&prints[gone..], &backs[gone..])
    }

    fn pairs(&self) -> impl DoubleEndedIterator<Item = ([u8; 2], u64)> {
        let (prints, backs) = self.older();
        let older = prints.iter().map(|it| it.to_le_bytes()).zip(backs.iter().copied());
        older.chain(self.prints.iter().copied().zip(self.backs))
    }
}

impl Serialize for Window {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        to.collect_seq(self.pairs())
    }
}

impl<'de> Deserialize<'de> for Window {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let (pairs, mut window) = (Vec::<([u8; 2], u64)>::deserialize(from)?, Self::default());
        if pairs.len() <= NEWER {
            pairs.into_iter().for_each(|(print, back)| window.push(print, back));
        } else {
            let prints = pairs.iter().map(|it| u16::from_le_bytes(it.0)).collect();
            let backs = pairs.iter().map(|it| it.1).collect();
            window.older = Some(Arc::new(Older { prints, backs }));
        }
        Ok(window)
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

    #[test]
    fn it_has_just_the_latest_entries_however_often_it_was_stored() {
        for stored_every in [1, 7, 1_000] {
            let (mut window, mut model) = (Window::default(), Vec::new());
            for n in 1..600_u16 {
                window.push(n.to_le_bytes(), 2);
                model.push((n.to_le_bytes(), 2_u64));
                assert_eq!(encode(&window), encode(&&model[model.len().saturating_sub(256)..]));
                let found = |n: u16| window.matches(2_000, n.to_le_bytes()).collect::<Vec<_>>();
                assert_eq!(found(n), [2_000]);
                if n > 256 {
                    assert_eq!((found(n - 255), found(n - 256)), (vec![2_000 - 510], vec![]));
                }
                if n % stored_every == 0 {
                    window = decode(&encode(&window));
                }
            }
        }
    }
}
