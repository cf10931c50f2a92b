//! Opening accounts' journals from a shard's store.

use bytes::Bytes;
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
pub(super) struct Journals {
    open: Vec<Journal>,
    /// The accounts whose journals have changes that may be undone.
    pub edited: Vec<AccountId>,
    /// Stands in for one that may have missed a read, which must not stay open.
    doubtful: Option<Journal>,
}

impl Journals {
    /// Empty if there is no such account. So is one that can't be read, but then the host discards
    /// the replica and all that was computed from it.
    pub fn open(&mut self, account: &AccountId, kv: &Kv) -> &mut Journal {
        let journal = match self.open.iter().rposition(|journal| journal.account() == *account) {
            Some(at) => self.open.remove(at),
            None => {
                let journal = Journal::load(&Reading(kv), *account);
                let journal = journal.unwrap_or_else(|_| Journal::new(*account));
                if kv.has_missed() {
                    return self.doubtful.insert(journal);
                }
                journal
            }
        };
        self.open.pop_if(|last| last.len() < LONG_FACTS);
        let mut facts: usize = self.open.iter().map(Journal::len).sum();
        while self.open.len() >= MAX_OPEN || (facts > MAX_OPEN_FACTS && self.open.len() > 1) {
            facts -= self.open.remove(0).len();
        }
        self.open.push_mut(journal)
    }

    /// Has the account's journal read from the store again, whose rows have changed under it.
    pub fn close(&mut self, account: &AccountId) {
        self.open.retain(|journal| journal.account() != *account);
        self.edited.push(*account);
    }

    /// Closes the journals that were edited, so that they are read from the store again.
    pub fn undo(&mut self) {
        self.open.retain(|journal| !self.edited.contains(&journal.account()));
        self.edited.clear();
    }
}

/// The journals' part of a shard's store, for queries.
pub(super) struct Reading<'a>(pub &'a Kv);

/// The same, for commands.
pub(super) struct Writing<'a>(pub &'a mut Kv);

impl Reading<'_> {
    pub fn share(&self, key: &[u8]) -> Option<Bytes> {
        self.0.get(Space::Journal.of(key).bytes())
    }
}

impl lanternpost_identity::Kv for Reading<'_> {
    fn get(&self, key: &[u8]) -> Option<Vec<u8>> {
        self.share(key).map(Vec::from)
    }

    fn view(&self, key: &[u8], look: &mut dyn FnMut(&[u8])) {
        self.share(key).inspect(|value| look(value));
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
