//! The one reading of a ledger, by which `verify` and `restore` say whether it is whole.

use anyhow::{Context, Result, bail};
use lanternpost_backup::{Chain, Halt, Intent, LedgerId, Place, Reading, Recovery, Sealed};
use lanternpost_bucket::side_by_side;
use lanternpost_server::audit::objects::Folder;
use lanternpost_server::audit::{AuditLog, objects};
use lanternpost_store::ledger::check_record;

use crate::ledger_store::LedgerStore;

/// How many records each thread holds in memory while it checks them.
const BATCH: usize = 32;

impl LedgerStore {
    /// What a restore would take from `ledger`, with every record read. It writes nothing. An error that
    /// is a [`Halt`](lanternpost_backup::Halt) is the ledger's own, and any other leaves its state unknown.
    pub fn inspect(&self, ledger: LedgerId, shards: u16) -> Result<Sealed> {
        let intent = Intent { shards, ..Intent::default() };
        let sealed = self.recover(Recovery::new(ledger, &intent).only_reading())?;
        self.check_records(records(&sealed, |_| None)).map(|()| sealed)
    }

    /// Runs it to its end.
    pub fn recover(&self, mut recovery: Recovery) -> Result<Sealed> {
        while let round @ [_, ..] = &recovery.ops()[..] {
            let replies = self.run_all(round.iter().map(|(_, op)| op.clone()))?;
            round
                .iter()
                .zip(replies)
                .for_each(|((shard, _), reply)| recovery.handle(*shard, reply));
        }
        Ok(recovery.outcome().context("the recovery has not ended")??)
    }

    /// Fails unless each chain still has all that comes before its place.
    pub fn check_reaches(&self, places: impl Iterator<Item = (Chain, Place)>) -> Result<()> {
        let mut readings = Vec::from_iter(places.map(|(chain, it)| Reading::new(chain, Some(it))));
        while !readings.is_empty() {
            let replies = self.run_all(readings.iter().map(Reading::op))?;
            for (mut reading, reply) in std::mem::take(&mut readings).into_iter().zip(replies) {
                if reading.handle(reply)?.is_none() {
                    readings.push(reading);
                }
            }
        }
        Ok(())
    }

    /// Fails unless all of these are as they were written, and can be replayed.
    pub fn check_records(
        &self,
        mut records: impl Iterator<Item = (Chain, Place)> + Send,
    ) -> Result<()> {
        let batch =
            || Some(Vec::from_iter(records.by_ref().take(BATCH))).filter(|it| !it.is_empty());
        let check = |batch: Vec<(Chain, Place)>| {
            let replies = self.run_all(batch.iter().map(|(chain, place)| place.get(*chain)))?;
            for ((chain, place), reply) in batch.iter().zip(replies) {
                check_record(&place.content(*chain, reply)?).map_err(|_| Halt::Damaged)?;
            }
            Ok(())
        };
        side_by_side(self, std::iter::from_fn(batch), check).map(drop)
    }
}

/// Each shard's records, from the `first` that is wanted of it.
pub(crate) fn records(
    sealed: &Sealed,
    first: impl Fn(u16) -> Option<Place>,
) -> impl Iterator<Item = (Chain, Place)> {
    (0..).zip(&sealed.histories).flat_map(move |(shard, history)| {
        history.places(first(shard)).map(move |it| (Chain { ledger: sealed.ledger, shard }, it))
    })
}

/// Adds the lines that a ledger's store has. A damaged one might be a revocation, so it is an error.
pub(crate) fn read_store(store: &LedgerStore, log: &mut AuditLog) -> Result<()> {
    let mut damaged = Vec::new();
    for folder in [Folder::Standing, Folder::Log] {
        let mut ids = objects::ids_in(&store.run(folder.list())?);
        log.lines().for_each(|(id, _)| _ = ids.remove(id));
        let replies = store.run_all(ids.iter().map(|id| folder.get(*id)))?;
        for (id, reply) in ids.into_iter().zip(replies) {
            match objects::line_in(id, reply) {
                Some(line) => drop(log.add([line])),
                None => damaged.push((id, folder)),
            }
        }
    }
    // The other folder may have had it.
    match damaged.into_iter().find(|(id, _)| log.lines().all(|it| it.0 != id)) {
        None => Ok(()),
        Some((id, folder)) => bail!(
            "the object {} is damaged; delete it, and afterwards check `cluster operator list`",
            folder.name(id)
        ),
    }
}
