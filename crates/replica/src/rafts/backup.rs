//! What a host gives a backup, and what it learns from one.

use bytes::Bytes;

use super::RaftHost;
use crate::context::Context;
use crate::control::NodeControl;
use crate::stored::{MAP_GROUP, Position};
use crate::{Commit, Export, LogRead, Machine, NodeId, ShardId, Tapped};

impl<M: Machine> RaftHost<M> {
    pub fn export(&mut self, shard: ShardId) -> Option<Export> {
        let group = self.groups.get_mut(&shard).filter(|group| group.may_answer())?;
        let (checkpoint, state) = group.pin();
        Some(Export::new(&checkpoint, state, group.kv.moved_bytes()))
    }

    pub fn take_writes(&mut self, shard: ShardId) -> Option<Tapped> {
        self.groups.get_mut(&shard)?.take_writes()
    }

    pub fn end_taps(&mut self) {
        self.groups.values_mut().for_each(|group| group.kv.end_tap());
    }

    pub fn hears_majority(&self, control: &NodeControl, shard: ShardId) -> bool {
        self.groups.get(&shard).is_some_and(|group| {
            2 * group.healthy_voters(control) > group.replica.applied.members.voters.len()
        })
    }

    pub fn leads(&self, shard: ShardId) -> bool {
        self.groups.get(&shard).is_some_and(|group| group.replica.is_leader())
    }

    pub fn unapplied(&self, shard: ShardId) -> u64 {
        let commands = self.groups.get(&shard).and_then(|group| group.replica.unapplied());
        commands.map_or(0, |it| it.len() as u64)
    }

    pub fn commits<H>(&self, hash: impl Fn(&M, &[Bytes]) -> H) -> Vec<Commit<H>> {
        let groups = self.groups.range(..MAP_GROUP).map(|(_, group)| group);
        groups.filter(|group| group.may_answer()).map(|group| group.commit(&hash)).collect()
    }

    pub fn read_log(&self, shard: ShardId, after: Position, until: u64) -> Option<LogRead> {
        self.groups.get(&shard).filter(|group| group.may_answer())?.replica.read_log(after, until)
    }

    pub fn keep_logs(&mut self, after: impl Fn(ShardId) -> Option<u64>) {
        for (shard, group) in self.groups.range_mut(..MAP_GROUP) {
            group.replica.keep_after = after(*shard).unwrap_or(u64::MAX);
        }
    }

    pub fn hear_of_fork(&mut self, cx: &mut Context<M>, shard: ShardId, leader: NodeId, term: u64) {
        self.with_group(cx, shard, |group, cx| group.hear_of_fork(cx, leader, term));
        cx.shared.must_review = true;
    }
}
