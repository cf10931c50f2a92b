//! A ledger for a [`World`], written as each shard's leader would write it.

use bytes::Bytes;
use lanternpost_backup::Claim;
use lanternpost_replica::ShardId;
use lanternpost_store::ledger::{LedgerStep, OpeningDate, Record};
use lanternpost_store::{Command, Reply};

use crate::world::{SHARDS, World};

#[derive(Clone, Default)]
pub struct Ledger {
    pub claim: Option<Claim>,
    /// Each shard's, under all claims.
    pub records: [Vec<Bytes>; SHARDS as usize],
    /// While it is, nothing is written.
    pub is_paused: bool,
}

impl World {
    /// Has every shard record under a new claim, and copy its earlier rows.
    pub fn open_ledger(&mut self) {
        let claim = *self.ledger.claim.insert(Claim::above(self.ledger.claim, 0, 0, 0));
        let date = OpeningDate { era: 0, at_ms: self.now_ms };
        for shard in 0..SHARDS {
            let step = LedgerStep::Open { claim, copies: true, date, is_whole: true };
            self.apply(Command::Ledger { shard, step }).unwrap();
        }
    }

    /// Writes and applies all of a shard's records, and returns the replies that came only with that.
    pub fn write_records(&mut self, shard: ShardId) -> Vec<(u64, Reply)> {
        std::iter::from_fn(|| self.write_record(shard)).flatten().collect()
    }

    /// The same for its next record, if it has one.
    pub fn write_record(&mut self, shard: ShardId) -> Option<Vec<(u64, Reply)>> {
        let (replica, kv) = self.replica(shard);
        let Record { claim, number, bytes } = replica.unwritten(kv)?;
        let (logged, change) = (self.logged.clone(), self.change.take());
        self.ledger.records[usize::from(shard)].push(bytes);
        let step = LedgerStep::Written { claim, number };
        self.apply_alone(Command::Ledger { shard, step }).0.unwrap();
        (self.logged, self.change) = (logged, self.change.take().or(change));
        Some(self.written.take().unwrap().replies)
    }
}
