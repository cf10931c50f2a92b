//! The ids that each device's messages have had, so that none is shown twice (D4).
//!
//! Ids are kept in sorted blocks that do not overlap. Most devices choose rising ids, so a whole
//! page of messages costs one look-up and one row for each sender.

use std::collections::BTreeMap;

use lanternpost_identity::DeviceId;
use lanternpost_wire::{ChatId, MessageId};

use crate::chat::common::tables::Table;
use crate::storage::{Db, Key};

const BLOCK_IDS: usize = 256;

/// A block that is still growing.
struct Open {
    ids: Vec<MessageId>,
    /// The first id of the next stored block.
    below: Option<MessageId>,
}

#[derive(Default)]
pub struct Ids(BTreeMap<(ChatId, DeviceId), Open>);

impl Ids {
    /// Says whether `id` is new.
    pub fn insert(&mut self, db: &mut Db, chat: ChatId, device: DeviceId, id: MessageId) -> bool {
        if let Some(open) = self.0.get_mut(&(chat, device))
            && open.ids.len() < BLOCK_IDS
            && open.ids.last().is_some_and(|&last| last < id)
            && open.below.is_none_or(|below| id < below)
        {
            open.ids.push(id);
            return true;
        }
        let prefix = prefix(chat, device);
        if let Some(open) = self.0.remove(&(chat, device)) {
            put(db, &prefix, &open.ids);
        }
        let mut block = block_from(db, &prefix, id);
        match block.binary_search(&id) {
            Ok(_) => return false,
            Err(0) => drop(
                self.0
                    .insert((chat, device), Open { ids: vec![id], below: block.first().copied() }),
            ),
            Err(at) => {
                block.insert(at, id);
                block.chunks(BLOCK_IDS / 2).for_each(|ids| put(db, &prefix, ids));
            }
        }
        true
    }

    pub fn contains(&self, db: &Db, chat: ChatId, device: DeviceId, id: MessageId) -> bool {
        self.0.get(&(chat, device)).is_some_and(|open| open.ids.binary_search(&id).is_ok())
            || block_from(db, &prefix(chat, device), id).binary_search(&id).is_ok()
    }

    pub fn save(&mut self, db: &mut Db) {
        for ((chat, device), open) in std::mem::take(&mut self.0) {
            put(db, &prefix(chat, device), &open.ids);
        }
    }
}

fn prefix(chat: ChatId, device: DeviceId) -> Key {
    Table::Ids.of(chat).bytes(&device.0)
}

/// The first block that ends at or after `id`. It is empty if there is none.
fn block_from(db: &Db, prefix: &Key, id: MessageId) -> Vec<MessageId> {
    db.scan(prefix, &id.0, 1).pop().map(|(_, ids)| ids).unwrap_or_default()
}

fn put(db: &mut Db, prefix: &Key, ids: &[MessageId]) {
    if let Some(last) = ids.last() {
        db.put(prefix.clone().bytes(&last.0), ids);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::{RngExt, SeedableRng};

    use super::*;
    use crate::MemoryStorage;

    #[test]
    fn agrees_with_a_set_for_rising_falling_and_random_ids() {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let mut db = Db::new(Box::new(MemoryStorage::default()), 0);
        let (mut ids, mut model) = (Ids::default(), BTreeSet::new());
        let (chat, device, mut number) = (ChatId::default(), DeviceId::default(), 0u128);
        for _ in 0..20_000 {
            number = match rng.random_range(0..400) {
                0 => rng.random_range(0..30_000),
                1..10 => number.saturating_sub(7),
                _ => number + rng.random_range(1..4),
            };
            let id = MessageId(number.to_be_bytes());
            assert_eq!(ids.contains(&db, chat, device, id), model.contains(&id));
            assert_eq!(ids.insert(&mut db, chat, device, id), model.insert(id));
            if rng.random_range(0..500) == 0 {
                ids.save(&mut db);
                db.commit().expect("memory does not fail");
            }
        }
    }
}
