//! Lets the devices of one process share their contacts' journals.

use std::collections::HashMap;
use std::fmt;
use std::sync::{Arc, PoisonError, RwLock};

use lanternpost_crypto::Hash;
use lanternpost_identity::{Fact, Journal, MemoryKv};

/// Past this many remembered results, they are forgotten and worked out again as needed.
const MAX_RESULTS: usize = 200_000;

/// Remembers what each page of facts did to each journal, for load generators.
///
/// Thousands of devices in one process would each verify and keep the same contacts' facts. With a
/// pool each still fetches them from the cluster, but the same page is verified and held once.
/// Contacts' journals then stay out of a device's storage; its own account's never enters the pool.
#[derive(Clone, Default)]
pub struct JournalPool(Arc<RwLock<Shared>>);

#[derive(Default)]
struct Shared {
    results: HashMap<Hash, Arc<Journal>>,
    facts: HashMap<Vec<u8>, Vec<u8>>,
}

impl JournalPool {
    /// `journal` with `facts` inserted.
    pub(crate) fn insert(&self, journal: &Journal, facts: Vec<Fact>) -> Arc<Journal> {
        let inputs =
            [&journal.account().0[..], &journal.root().0, &lanternpost_wire::to_bytes(&facts)];
        let key = Hash::of("lanternpost journal pool", &inputs);
        if let Some(result) =
            self.0.read().unwrap_or_else(PoisonError::into_inner).results.get(&key)
        {
            return result.clone();
        }
        let (mut result, mut written) = (journal.clone(), MemoryKv::new());
        let added = result.insert(&mut written, facts).added;
        // Facts are stored under their ids, so they are the same for everyone. Checkpoints are not.
        written.retain(|key, _| added.iter().any(|id| key.ends_with(&id.0)));
        let mut shared = self.0.write().unwrap_or_else(PoisonError::into_inner);
        shared.facts.extend(written);
        if shared.results.len() >= MAX_RESULTS {
            shared.results.clear();
        }
        shared.results.entry(key).or_insert(Arc::new(result)).clone()
    }

    /// A fact, by the key that a journal stored it under.
    pub(crate) fn fact(&self, key: &[u8]) -> Option<Vec<u8>> {
        self.0.read().unwrap_or_else(PoisonError::into_inner).facts.get(key).cloned()
    }
}

impl fmt::Debug for JournalPool {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("JournalPool")
    }
}
