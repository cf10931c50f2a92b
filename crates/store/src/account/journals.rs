//! Opening accounts' journals from a shard's store.

use lanternpost_identity::{AccountId, Journal};
use lanternpost_replica::Kv;

use crate::keys::Space;

/// A shorter journal opens with one read, so it is not worth keeping.
const LONG_FACTS: usize = 64;
/// The most journals that stay open.
const MAX_OPEN: usize = 32;
/// The most facts in them, unless one alone has more.
const MAX_OPEN_FACTS: usize = 200_000;

/// The long journals that were used last, then the one in use. A journal saves its own changes.
#[derive(Default)]
pub(super) struct Journals(Vec<Journal>);

impl Journals {
    /// Empty if there is no such account. So is one that can't be read, but then the host discards
    /// the replica and all that was computed from it.
    pub fn open(&mut self, account: &AccountId, kv: &Kv) -> &mut Journal {
        let journal = match self.0.iter().rposition(|journal| journal.account() == *account) {
            Some(at) => self.0.remove(at),
            None => {
                Journal::load(&Reading(kv), *account).unwrap_or_else(|_| Journal::new(*account))
            }
        };
        self.0.pop_if(|last| last.len() < LONG_FACTS);
        let mut facts: usize = self.0.iter().map(Journal::len).sum();
        while self.0.len() >= MAX_OPEN || (facts > MAX_OPEN_FACTS && self.0.len() > 1) {
            facts -= self.0.remove(0).len();
        }
        self.0.push_mut(journal)
    }
}

/// The journals' part of a shard's store, for queries.
pub(super) struct Reading<'a>(pub &'a Kv);

/// The same, for commands.
pub(super) struct Writing<'a>(pub &'a mut Kv);

impl lanternpost_identity::Kv for Reading<'_> {
    fn get(&self, key: &[u8]) -> Option<Vec<u8>> {
        self.0.get(Space::Journal.of(key).bytes()).map(Vec::from)
    }

    fn put(&mut self, _: &[u8], _: Vec<u8>) {
        unreachable!("it is only ever lent by shared reference")
    }
}

impl lanternpost_identity::Kv for Writing<'_> {
    fn get(&self, key: &[u8]) -> Option<Vec<u8>> {
        Reading(self.0).get(key)
    }

    fn put(&mut self, key: &[u8], value: Vec<u8>) {
        self.0.put(Space::Journal.of(key).bytes(), value);
    }
}
