//! Keeps the files of history that a copy or a backup still reads.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use super::Slot;

/// Keeps files for the snapshots that name them.
#[derive(Default)]
pub(super) struct Pins(Mutex<BTreeMap<Slot, SlotPins>>);

#[derive(Default)]
struct SlotPins {
    current: Arc<()>,
    /// Generations that have gone, in order, each with the pin of the last snapshots to name it.
    gone: VecDeque<(u64, Arc<()>)>,
    /// Whether what a crash may have left has been looked for.
    is_swept: bool,
}

impl Pins {
    /// It must be taken before the version of the tree that it is for.
    pub(super) fn pin(&self, slot: Slot) -> Arc<()> {
        self.lock().entry(slot).or_default().current.clone()
    }

    pub(super) fn forget(&self, slot: Slot) {
        self.lock().remove(&slot);
    }

    /// The tree's published version no longer names `generation`.
    pub(super) fn retire(&self, slot: Slot, generation: u64) {
        let mut slots = self.lock();
        let pins = slots.entry(slot).or_default();
        pins.gone.push_back((generation, std::mem::take(&mut pins.current)));
    }

    /// If there may be files to delete: the generations that must stay all the same.
    pub(super) fn release(&self, slot: Slot) -> Option<Vec<u64>> {
        let mut slots = self.lock();
        let pins = slots.entry(slot).or_default();
        let mut has_news = !std::mem::replace(&mut pins.is_swept, true);
        while pins.gone.pop_front_if(|(_, pin)| Arc::strong_count(pin) == 1).is_some() {
            has_news = true;
        }
        has_news.then(|| pins.gone.iter().map(|(generation, _)| *generation).collect())
    }

    fn lock(&self) -> MutexGuard<'_, BTreeMap<Slot, SlotPins>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
