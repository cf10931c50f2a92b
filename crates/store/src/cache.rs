//! Decoded values in bounded memory, written back only when flushed or evicted.

use std::borrow::Cow;
use std::hash::Hash;

use indexmap::IndexMap;
use lanternpost_replica::Kv;
use serde::Serialize;

use crate::keys::Key;
use crate::legacy::v1_rows::Row;

/// What a slot takes in the map's index, which is never full, with its hash.
const INDEX_BYTES: usize = 32;

/// A stored value that is worth keeping decoded.
pub(crate) trait Cached: Clone + Serialize + Row {
    type Id: Copy + Eq + Hash;

    fn key(id: &Self::Id) -> Key;

    /// What it holds beyond its own size.
    fn heap_bytes(&self) -> usize {
        0
    }
}

pub(crate) struct Cache<T: Cached> {
    /// Side by side. A hash table of values this large is a quarter to seven eighths full, so it
    /// would take up to four times the budget. See `journal/decisions/memory-budget.md`.
    slots: IndexMap<T::Id, Slot<T>, foldhash::fast::RandomState>,
    /// Counts uses, to tell which slots were used least recently.
    clock: u64,
    /// Growth of a value in place is counted once it is kept.
    held_bytes: usize,
    pub budget_bytes: usize,
    /// The slots that have been lent since changes were last kept or undone.
    lent: Vec<T::Id>,
    /// Those whose kept changes are not written back, and perhaps some that have been evicted.
    dirty: Vec<T::Id>,
}

pub(crate) struct Slot<T> {
    value: T,
    dirty: bool,
    used: u64,
    /// Its part of [`Cache::held_bytes`].
    counted_bytes: u32,
    /// Set while it has a change that may be undone.
    earlier: Option<Box<Earlier<T>>>,
}

enum Earlier<T> {
    Absent,
    Held { value: T, dirty: bool },
}

impl<T: Cached> Slot<T> {
    /// The value, to be written back.
    pub(crate) fn edit(&mut self) -> &mut T {
        let Self { value, dirty, earlier, .. } = self;
        earlier
            .get_or_insert_with(|| Box::new(Earlier::Held { value: value.clone(), dirty: *dirty }));
        self.dirty = true;
        &mut self.value
    }

    fn recount(&mut self, held_bytes: &mut usize) {
        let bytes = size_of::<(T::Id, Self)>() * 9 / 8 + INDEX_BYTES + self.value.heap_bytes();
        *held_bytes = *held_bytes + bytes - self.counted_bytes as usize;
        self.counted_bytes = bytes as u32;
    }

    fn write_back(&mut self, id: &T::Id, kv: &mut Kv) {
        if std::mem::take(&mut self.dirty) {
            T::key(id).put(kv, &self.value);
        }
    }
}

impl<T> std::ops::Deref for Slot<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.value
    }
}

impl<T: Cached> Cache<T> {
    pub(crate) fn new() -> Self {
        Self {
            slots: IndexMap::default(),
            clock: 0,
            held_bytes: 0,
            budget_bytes: 0,
            lent: Vec::new(),
            dirty: Vec::new(),
        }
    }

    /// Reads without displacing anything, so that catching up doesn't evict live conversations.
    pub(crate) fn peek(&self, id: &T::Id, kv: &Kv) -> Option<Cow<'_, T>> {
        match self.slots.get(id) {
            Some(slot) => Some(Cow::Borrowed(&slot.value)),
            None => T::key(id).get(kv).map(Cow::Owned),
        }
    }

    /// Those that it holds, some of which may not be stored yet.
    pub(crate) fn ids(&self) -> impl Iterator<Item = &T::Id> {
        self.slots.keys()
    }

    pub(crate) fn load(&mut self, id: &T::Id, kv: &Kv) -> Option<&mut Slot<T>> {
        self.clock += 1;
        let at = match self.slots.get_index_of(id) {
            Some(at) => at,
            None => {
                let value = T::key(id).get(kv)?;
                self.add(
                    *id,
                    Slot { value, dirty: false, used: 0, counted_bytes: 0, earlier: None },
                )
            }
        };
        let slot = &mut self.slots[at];
        slot.used = self.clock;
        self.lent.push(*id);
        Some(slot)
    }

    pub(crate) fn insert(&mut self, id: T::Id, value: T) -> &mut Slot<T> {
        self.clock += 1;
        self.lent.push(id);
        let earlier = match self.remove(&id) {
            Some(Slot { value, dirty, earlier, .. }) => {
                earlier.unwrap_or_else(|| Box::new(Earlier::Held { value, dirty }))
            }
            None => Box::new(Earlier::Absent),
        };
        let slot =
            Slot { value, dirty: true, used: self.clock, counted_bytes: 0, earlier: Some(earlier) };
        let at = self.add(id, slot);
        &mut self.slots[at]
    }

    fn add(&mut self, id: T::Id, mut slot: Slot<T>) -> usize {
        // Left alone, the map would double.
        if self.slots.len() == self.slots.capacity() {
            self.slots.reserve_exact(self.slots.len() / 8 + 1);
        }
        slot.recount(&mut self.held_bytes);
        self.slots.insert_full(id, slot).0
    }

    pub(crate) fn flush(&mut self, kv: &mut Kv) {
        self.write_back_from(0, kv);
    }

    /// Writes back `rows` values, if more than that have changed. Says whether it has.
    pub(crate) fn flush_part(&mut self, rows: usize, kv: &mut Kv) -> bool {
        let has_more = self.dirty.len() > rows;
        if has_more {
            // Those that changed first are the likeliest to change again, so they go last.
            self.write_back_from(self.dirty.len() - rows, kv);
        }
        has_more
    }

    fn write_back_from(&mut self, first: usize, kv: &mut Kv) {
        for id in self.dirty.drain(first..) {
            self.slots.get_mut(&id).into_iter().for_each(|slot| slot.write_back(&id, kv));
        }
    }

    /// Takes back the changes since the last [`Cache::keep`]. What was only loaded stays.
    pub(crate) fn undo(&mut self) {
        while let Some(id) = self.lent.pop() {
            let Some(slot) = self.slots.get_mut(&id) else { continue };
            match slot.earlier.take().map(|earlier| *earlier) {
                Some(Earlier::Held { value, dirty }) => {
                    (slot.value, slot.dirty) = (value, dirty);
                    slot.recount(&mut self.held_bytes);
                }
                Some(Earlier::Absent) => drop(self.remove(&id)),
                None => {}
            }
        }
    }

    /// Makes the changes final. Past the budget, it then evicts the least recently used quarter.
    pub(crate) fn keep(&mut self, kv: &mut Kv) {
        for id in self.lent.drain(..) {
            let Some(slot) = self.slots.get_mut(&id) else { continue };
            let Some(earlier) = slot.earlier.take() else { continue };
            slot.recount(&mut self.held_bytes);
            if !matches!(*earlier, Earlier::Held { dirty: true, .. }) {
                self.dirty.push(id);
            }
        }
        while self.held_bytes > self.budget_bytes && !self.slots.is_empty() {
            let mut uses: Vec<_> = self.slots.values().map(|slot| slot.used).collect();
            let (_, &mut oldest, _) = uses.select_nth_unstable(self.slots.len() / 4);
            let count = self.slots.len();
            self.slots.retain(|id, slot| {
                if slot.used <= oldest {
                    slot.write_back(id, kv);
                }
                slot.used > oldest
            });
            // The budget falls as the node takes on replicas.
            self.slots.shrink_to(count + count / 8 + 1);
            self.held_bytes = self.slots.values().map(|slot| slot.counted_bytes as usize).sum();
        }
    }

    fn remove(&mut self, id: &T::Id) -> Option<Slot<T>> {
        let slot = self.slots.swap_remove(id)?;
        self.held_bytes -= slot.counted_bytes as usize;
        Some(slot)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::keys::Space;
    use crate::legacy::v1_rows::Fields;

    #[derive(Clone, Serialize)]
    struct Value([u64; 20]);

    impl Row for Value {
        fn read(fields: &mut Fields) -> postcard::Result<Self> {
            fields.take().map(Self)
        }
    }

    impl Cached for Value {
        type Id = u32;

        fn key(id: &u32) -> Key {
            Space::Log
                .of(lanternpost_wire::ChatId(std::array::from_fn(|at| id.to_le_bytes()[at % 4])))
        }
    }

    #[test]
    fn a_flush_in_parts_stores_the_last_values_although_they_change_meanwhile() {
        let (mut cache, mut kv) = (Cache::new(), Kv::in_memory());
        cache.budget_bytes = usize::MAX;
        (0..10).for_each(|id| _ = cache.insert(id, Value([1; 20])));
        cache.keep(&mut kv);
        assert!(cache.flush_part(4, &mut kv));
        cache.load(&9, &kv).unwrap().edit().0[0] = 2;
        cache.keep(&mut kv);
        assert_eq!([(); 2].map(|()| cache.flush_part(4, &mut kv)), [true, false]);
        cache.flush(&mut kv);
        let stored = |id| Value::key(&id).get::<Value>(&kv).unwrap().0[0];
        assert_eq!(Vec::from_iter((0..10).map(stored)), [1, 1, 1, 1, 1, 1, 1, 1, 1, 2]);
    }

    #[test]
    fn the_room_for_slots_stays_within_the_budget_as_it_changes() {
        let (mut cache, mut kv, mut ids) = (Cache::new(), Kv::in_memory(), 0..);
        for budget_bytes in [100_000, 130_000, 170_000, 220_000, 50_000] {
            cache.budget_bytes = budget_bytes;
            for id in ids.by_ref().take(5_000) {
                cache.insert(id, Value([id.into(); 20]));
                cache.keep(&mut kv);
            }
            let bytes = cache.slots.capacity() * size_of::<(u32, Slot<Value>)>();
            assert!(
                (budget_bytes / 2..=budget_bytes).contains(&bytes),
                "{bytes} of {budget_bytes}"
            );
        }
        assert!((0..25_000).all(|id| cache.peek(&id, &kv).unwrap().0[0] == u64::from(id)));
    }
}
