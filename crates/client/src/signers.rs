//! What a device keeps to make entries' signatures cheaper to check. None of it is stored.

use std::collections::VecDeque;
use std::sync::Arc;

use lanternpost_crypto::{Hash, Verifier};
use lanternpost_wire::{ENTRY_CONTEXT, Entry};

/// How many authors' keys stay decompressed.
const RECENT_AUTHORS: usize = 8;

/// An entry and its hash.
pub(crate) type Hashed = (Arc<Entry>, Hash);

#[derive(Default)]
pub(crate) struct Signers {
    /// Newest first.
    recent: VecDeque<Verifier>,
    /// Pushed entries that were found to be signed, and that the device has yet to be handed.
    pub(crate) foreseen: Vec<Hashed>,
}

impl Signers {
    /// Whether each entry's device signed its hash.
    pub(crate) fn all_signed(&mut self, entries: &[Hashed]) -> bool {
        for (entry, _) in entries {
            if self.author_of(entry).is_none() {
                self.recent.push_front(Verifier::new(entry.device.key()));
            }
        }
        let batch = entries.iter().map(|(entry, hash)| {
            (self.author_of(entry).expect("it was just added"), &hash.0[..], &entry.signature)
        });
        let verdicts = Verifier::verdicts(ENTRY_CONTEXT, &batch.collect::<Vec<_>>());
        self.recent.truncate(RECENT_AUTHORS);
        self.recent.shrink_to(2 * RECENT_AUTHORS);
        !verdicts.contains(&false)
    }

    /// The hash of this very `entry`, not of one like it, if it was foreseen.
    pub(crate) fn take_foreseen(&mut self, entry: &Arc<Entry>) -> Option<Hash> {
        let at = self.foreseen.iter().position(|(known, _)| Arc::ptr_eq(known, entry))?;
        Some(self.foreseen.swap_remove(at).1)
    }

    fn author_of(&self, entry: &Entry) -> Option<&Verifier> {
        self.recent.iter().find(|author| author.key() == entry.device.key())
    }
}
