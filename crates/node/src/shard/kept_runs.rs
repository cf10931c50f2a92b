//! Keeps the old history that a refused read had or had asked for, until its device asks again.
//!
//! So each attempt gets further than the last, whatever the cache has room for, and however slow the bucket is.

use std::collections::BTreeMap;

use lanternpost_replica::{Fetched, Run, RunRecords};

/// Longer than the slowest request and a device's longest pause together.
const KEEP_MS: u64 = 60_000;
const MOST_BYTES: u64 = crate::old_history::MOST_KEPT_BYTES as u64;

#[derive(Debug, Default)]
pub(super) struct KeptRuns {
    runs: BTreeMap<Run, Kept>,
    bytes: u64,
}

#[derive(Debug)]
struct Kept {
    /// `None` until they have come.
    records: Option<RunRecords>,
    until_ms: u64,
    /// A read has had it since, and was not refused, so it may make room.
    is_used: bool,
}

impl KeptRuns {
    /// Keeps all or nothing, since reads that each had a part could hold each other up for good.
    pub fn keep(&mut self, Fetched { wanted, runs, .. }: Fetched, now_ms: u64) {
        let had = runs.into_iter().map(|(run, records)| (run, Some(records)));
        let all = Vec::from_iter(had.chain(wanted.into_iter().map(|run| (run, None))));
        let fits = |this: &Self| {
            let new = all.iter().filter(|(run, _)| !this.runs.contains_key(run));
            this.bytes + new.map(|(run, _)| u64::from(run.bytes)).sum::<u64>() <= MOST_BYTES
        };
        if !fits(self) {
            self.forget(|it| it.is_used || it.until_ms <= now_ms);
            if !fits(self) {
                return;
            }
        }
        for (run, records) in all {
            let old = self.runs.remove(&run);
            self.bytes += if old.is_none() { run.bytes.into() } else { 0 };
            let records = records.or(old.and_then(|it| it.records));
            self.runs.insert(run, Kept { records, until_ms: now_ms + KEEP_MS, is_used: false });
        }
    }

    pub fn get(&mut self, run: &Run) -> Option<RunRecords> {
        let kept = self.runs.get_mut(run).filter(|it| it.records.is_some())?;
        kept.is_used = true;
        kept.records.clone()
    }

    pub fn fetched(&mut self, run: &Run, records: &RunRecords) {
        if let Some(kept) = self.runs.get_mut(run) {
            kept.records = Some(records.clone());
        }
    }

    pub fn sweep(&mut self, now_ms: u64) {
        self.forget(|it| it.until_ms <= now_ms);
    }

    fn forget(&mut self, is_due: impl Fn(&Kept) -> bool) {
        let gone = self.runs.extract_if(.., |_, it| is_due(it));
        self.bytes -= gone.map(|(run, _)| u64::from(run.bytes)).sum::<u64>();
    }
}
