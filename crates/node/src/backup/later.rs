//! The end of every restore, whatever kind of backup its shards were loaded from.

use std::collections::BTreeMap;

use bytes::Bytes;
use lanternpost_replica::{DiskError, Restore, ShardId};
use lanternpost_store::{Closure, Command, Placed, ROLL_CALL_VERSION, Shard};

use super::ledger_replay::{self, LedgerReplay};

/// What a backup has beyond each shard's messages, so that the shards fit together.
#[derive(Default)]
pub struct Later {
    /// Rows of accounts and names, as the records of a ledger.
    pub records: BTreeMap<ShardId, Vec<Bytes>>,
    /// Commands that were lost with a shard which was left behind.
    pub causes: Vec<(ShardId, Bytes)>,
    /// See [`ConsistentCut::is_followed`](super::ConsistentCut::is_followed).
    pub(super) spares_quarantine: bool,
}

impl Later {
    /// Adds this, the `ledger`, the operator's `closures`, and a roll call unless the ledger is whole,
    /// in the new `era`.
    pub fn finish(
        self,
        mut restore: Restore<Shard>,
        (closures, era): (&[Closure], u64),
        mut ledger: Option<LedgerReplay>,
    ) -> Result<(), DiskError> {
        let shards = restore.shard_count();
        let is_whole = ledger.as_ref().is_some_and(|it| it.sealed.is_whole);
        for shard in 0..shards {
            let records = self.records.get(&shard).filter(|_| !is_whole).map_or(&[][..], |it| it);
            ledger_replay::replay(&mut restore, (shard, era), records, ledger.as_mut())?;
        }
        // A whole ledger has every claim, and shards renew their registrations as they open.
        let mut causes = self.causes.into_iter().filter(|_| !is_whole);
        causes.try_for_each(|(shard, cause)| restore.apply_new(shard, cause))?;
        let mut closing = Closure::commands(closures, shards, era);
        closing.try_for_each(|it| restore.apply_new(it.shard(shards), it.encode()))?;
        restore.activate(ROLL_CALL_VERSION);
        let may_lack_changes = !self.spares_quarantine;
        for shard in (0..shards).filter(|_| !is_whole) {
            let begin = Command::BeginRollCall { shard, era, may_lack_changes };
            restore.apply_new(shard, begin.encode())?;
        }
        restore.finish()
    }
}
