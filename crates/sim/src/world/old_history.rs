//! Old history that moves to the bucket, and a bucket that syncs it late.

use std::collections::BTreeMap;

use lanternpost_backup::MemoryStore;
use lanternpost_node::{Inquiry, ShardOldHistory};
use lanternpost_replica::{Fetched, ShardId, Writes};
use lanternpost_store::{
    HistoryPolicy, HistoryStep, OldSegment, OldSegments, Reply, Work, old_object_name,
};

use super::{BUCKET, World};

const OLD: &str = "backup/old/";

impl World {
    /// Does what `cluster history` does, once the nodes back up to the bucket.
    pub fn move_history(&mut self, is_durable: bool, wait_ms: u64) {
        let policy = HistoryPolicy { place: BUCKET.into(), is_durable, wait_ms };
        for _ in 0..20 {
            let told = self.old_history();
            let is_told = |shard: &u16| {
                told.get(shard).is_some_and(|it| it.state.policy.as_ref() == Some(&policy))
            };
            let rest = Vec::from_iter((0..self.setup.shards).filter(|it| !is_told(it)));
            if rest.is_empty() {
                return;
            }
            rest.into_iter()
                .for_each(|it| self.history_step(it, HistoryStep::Policy(policy.clone())));
            self.run_for(500);
        }
        panic!("not every shard takes the policy");
    }

    /// Offers a step to a shard, through any node that runs.
    pub fn history_step(&mut self, shard: ShardId, step: HistoryStep) {
        if let Some(via) = self.node_ids().into_iter().find(|it| self.node(*it).is_some()) {
            self.operate(via, move |node| node.inquire(Inquiry::OldHistory(shard, step), drop));
        }
    }

    /// How far each shard has come that has a leader and a policy.
    pub fn old_history(&mut self) -> BTreeMap<ShardId, ShardOldHistory> {
        let running = self.nodes.values_mut().filter_map(|slot| slot.process.as_mut());
        let lanes = running.filter(|it| it.frozen.is_none()).flat_map(|it| &mut it.lanes);
        lanes.flat_map(|it| it.old_history().shards).collect()
    }

    /// How many lanes report that a read of old history has failed.
    pub fn old_history_troubles(&mut self) -> usize {
        let lanes =
            self.nodes.values_mut().flat_map(|it| &mut it.process).flat_map(|it| &mut it.lanes);
        let reports = lanes.map(|it| it.old_history());
        reports.filter(|it| it.trouble.is_some() || !it.damaged.is_empty()).count()
    }

    /// All the segments of a shard, as its leader has them.
    pub fn old_segments(&mut self, shard: ShardId) -> Vec<OldSegment> {
        let process = self.leader(shard).and_then(|it| self.slot(it).process.as_mut());
        let read =
            process.and_then(|it| it.read(shard, |_, kv| OldSegment::page(0, usize::MAX, kv)));
        read.unwrap_or_default()
    }

    /// The names of the bucket's objects of old history.
    pub fn old_objects(&mut self) -> Vec<String> {
        self.ledger_store(BUCKET).0.keys().filter(|it| it.starts_with(OLD)).cloned().collect()
    }

    /// Cuts the bucket's power in `ms`. It loses the old history that it is given until then.
    pub fn lose_unsynced_history_after(&mut self, ms: u64) {
        let synced = self.old_objects();
        self.after(ms, move |world| {
            world.note(format_args!("the bucket loses the old history that it has not synced"));
            let objects = &mut world.ledger_store(BUCKET).0;
            objects.retain(|name, _| !name.starts_with(OLD) || synced.contains(name));
        });
    }

    /// The reply to a query, with whatever it needs of the bucket.
    pub(super) fn finish_work(&mut self, shard: ShardId, work: Work) -> Option<Reply> {
        let Work::Job(job) = work else { return work.finish().ok() };
        let mut fetched = Fetched::default();
        loop {
            let reply = fetched.lend(|| job.run());
            if fetched.wanted.is_empty() {
                return reply.ok();
            }
            for run in &fetched.wanted {
                let object =
                    self.ledger_store(BUCKET).0.get(&old_object_name(shard, &run.object))?;
                let bytes = object.get(run.offset as usize..)?.get(..run.bytes as usize)?;
                fetched.runs.insert(*run, run.open(&object.slice_ref(bytes))?);
            }
        }
    }
}

/// `state` with the records that its rows say have moved to `store`, unless that lacks some.
pub fn with_old_history(shard: ShardId, state: Writes, store: &MemoryStore) -> Option<Writes> {
    let mut segments = OldSegments::default();
    state.keys.iter().for_each(|(key, value)| segments.see_row(key, value.as_deref()));
    let read = |it: &OldSegment| Writes::decode(store.0.get(&it.name(shard))?).ok();
    let old =
        segments.dropped().map(read).try_fold(Writes::default(), |all, it| Some(all.then(it?)));
    Some(old?.then(state))
}
