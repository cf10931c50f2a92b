//! Telling a follower's folder where its ledger has moved, when the nodes can't. It would otherwise
//! pass for whole in a restore.

use std::path::Path;

use anyhow::{Context, Result};
use lanternpost_backup::{Choice, LedgerId, Mark, probe};
use lanternpost_server::ledger::Place;

use super::LedgerSummary;
use crate::archive::LedgerFolder;
use crate::ledger_store::LedgerStore;

/// The folder of a ledger that is about to move, and that the nodes don't reach.
pub(super) struct LeftFolder {
    ledger: LedgerId,
    store: LedgerStore,
}

/// The ledger's own folder at `place`, and no copy of it.
pub(super) fn open_original(place: &Place) -> Result<LedgerStore> {
    let folder = LedgerFolder::original(Path::new(place.name()))?;
    folder.filter(|it| Some(it.identity) == place.identity()).context("it is not here")?.open()
}

impl LeftFolder {
    /// `None` if the ledger is in no such folder. Fails if this machine can't write there either.
    pub fn open(ledger: &LedgerSummary) -> Result<Option<Self>> {
        let place = ledger.live().filter(|it| it.identity().is_some() && ledger.cause.is_some());
        let (Some(place), Some(word)) = (place, &ledger.choice) else { return Ok(None) };
        let store = open_original(&place).and_then(|it| it.run(probe(0)).map(|_| it));
        let store = store.with_context(|| {
            format!(
                "nothing was changed, since the ledger in {place} must be told where it moves. Start its \
                 follower, or run this where that folder is. If it is gone for good, first run `cluster \
                 retire-backup {:?}`",
                place.name()
            )
        })?;
        Ok(Some(Self { ledger: word.id, store }))
    }

    /// Call it once the nodes have taken `word`, since they would take an earlier mark for damage.
    pub fn point_to(self, word: &Choice) -> Result<()> {
        if word.id > self.ledger {
            let mark = Mark::Next(word.id).put_with(self.ledger, word.place.as_bytes());
            self.store.run(mark).context(
                "the ledger has moved, but its last folder does not say so; never restore from that",
            )?;
        }
        Ok(())
    }
}
