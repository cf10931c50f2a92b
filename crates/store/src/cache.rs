//! Decoded values in bounded memory, written back only when flushed or evicted.

use std::borrow::Cow;
use std::collections::hash_map::Entry;
use std::hash::Hash;

use foldhash::HashMap;
use lanternpost_replica::Kv;
use serde::Serialize;

use crate::keys::Key;
use crate::migrate::v1_rows::Row;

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
    slots: HashMap<T::Id, Slot<T>>,
    /// Counts uses, to tell which slots were used least recently.
    clock: u64,
    /// Growth of a value in place is counted at the next flush.
    held_bytes: usize,
    pub budget_bytes: usize,
    /// The slots that have been lent since changes were last kept or undone.
    lent: Vec<T::Id>,
}

pub(crate) struct Slot<T> {
    value: T,
    dirty: bool,
    used: u64,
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

    fn bytes(&self) -> usize {
        size_of::<(T::Id, Self)>() + self.value.heap_bytes()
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
            slots: HashMap::default(),
            clock: 0,
            held_bytes: 0,
            budget_bytes: 0,
            lent: Vec::new(),
        }
    }

    /// Reads without displacing anything, so that catching up doesn't evict live conversations.
    pub(crate) fn peek(&self, id: &T::Id, kv: &Kv) -> Option<Cow<'_, T>> {
        match self.slots.get(id) {
            Some(slot) => Some(Cow::Borrowed(&slot.value)),
            None => T::key(id).get(kv).map(Cow::Owned),
        }
    }

    pub(crate) fn load(&mut self, id: &T::Id, kv: &Kv) -> Option<&mut Slot<T>> {
        self.clock += 1;
        let slot = match self.slots.entry(*id) {
            Entry::Occupied(slot) => slot.into_mut(),
            Entry::Vacant(vacant) => {
                let value = T::key(id).get(kv)?;
                let slot = vacant.insert(Slot { value, dirty: false, used: 0, earlier: None });
                self.held_bytes += slot.bytes();
                slot
            }
        };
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
        let slot = Slot { value, dirty: true, used: self.clock, earlier: Some(earlier) };
        self.held_bytes += slot.bytes();
        self.slots.entry(id).insert_entry(slot).into_mut()
    }

    pub(crate) fn flush(&mut self, kv: &mut Kv) {
        self.slots.iter_mut().for_each(|(id, slot)| slot.write_back(id, kv));
        self.held_bytes = self.slots.values().map(Slot::bytes).sum();
    }

    /// Takes back the changes since the last [`Cache::keep`]. What was only loaded stays.
    pub(crate) fn undo(&mut self) {
        while let Some(id) = self.lent.pop() {
            let Some(slot) = self.slots.get_mut(&id) else { continue };
            match slot.earlier.take().map(|earlier| *earlier) {
                Some(Earlier::Held { value, dirty }) => (slot.value, slot.dirty) = (value, dirty),
                Some(Earlier::Absent) => drop(self.remove(&id)),
                None => {}
            }
        }
    }

    /// Makes the changes final. Past the budget, it then evicts the least recently used quarter.
    pub(crate) fn keep(&mut self, kv: &mut Kv) {
        for id in self.lent.drain(..) {
            self.slots.entry(id).and_modify(|slot| slot.earlier = None);
        }
        while self.held_bytes > self.budget_bytes && !self.slots.is_empty() {
            let mut uses: Vec<_> = self.slots.values().map(|slot| slot.used).collect();
            let (_, &mut oldest, _) = uses.select_nth_unstable(self.slots.len() / 4);
            for (id, mut slot) in self.slots.extract_if(|_, slot| slot.used <= oldest) {
                slot.write_back(&id, kv);
            }
            self.held_bytes = self.slots.values().map(Slot::bytes).sum();
        }
    }

    fn remove(&mut self, id: &T::Id) -> Option<Slot<T>> {
        let slot = self.slots.remove(id)?;
        self.held_bytes = self.held_bytes.saturating_sub(slot.bytes());
        Some(slot)
    }
}
