//! Carries what the shards that this node leads owe to other shards (S3).

use std::collections::BTreeSet;

use lanternpost_replica::ShardId;
use lanternpost_store::Telling;
use lanternpost_wire::NodeId;

use crate::{
    Host,
    shard_task::{Debt, ShardTask},
};

/// How many device sets are taken from a shard at once.
const BATCH: usize = 4096;

#[derive(Debug, Default)]
pub(crate) struct Outbox {
    /// Shards to look at on the next turn.
    due: BTreeSet<ShardId>,
    /// Shards to look at after a pause.
    failed: BTreeSet<ShardId>,
    carrying: BTreeSet<Debt>,
}

impl Outbox {
    pub fn may_owe(&mut self, shard: ShardId) {
        self.due.insert(shard);
    }

    pub fn retry_failed(&mut self) {
        self.due.append(&mut self.failed);
    }

    /// What to carry now.
    pub fn take(&mut self, me: NodeId, host: &mut Host) -> Vec<ShardTask> {
        let mut shard_tasks = Vec::new();
        for shard in std::mem::take(&mut self.due) {
            if host.leader(shard) != Some(me) {
                continue;
            }
            let owed = host.read(shard, |machine, _| machine.pending(BATCH));
            for Telling { at, tell, told } in owed.unwrap_or_default() {
                if self.carrying.insert((shard, at)) {
                    let (tell, told) = (tell.into(), told.into());
                    shard_tasks.push(ShardTask::Carry { debt: (shard, at), tell, told });
                }
            }
        }
        shard_tasks
    }

    pub fn ended(&mut self, debt: Debt, paid: bool) {
        self.carrying.remove(&debt);
        if paid { &mut self.due } else { &mut self.failed }.insert(debt.0);
    }
}
