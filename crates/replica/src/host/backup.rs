//! What a host gives a backup, and what it learns from one.

use bytes::Bytes;

use super::Host;
use crate::disk::LogOp;
use crate::stored::{self, FOLLOWED_KEY, MAP_GROUP, NODE_SLOT};
use crate::{Commit, Export, LogRead, Machine, NodeId, Position, ShardId};

impl<M: Machine> Host<M> {
    /// Pins the local replica as it is now, if [`Host::read`] would answer.
    pub fn export(&mut self, shard: ShardId) -> Option<Export> {
        let (checkpoint, view) =
            self.groups.get_mut(&shard).filter(|group| group.may_answer())?.pin();
        Some(Export::new(&checkpoint, view))
    }

    /// Where each replica stands for which [`Host::read`] would answer. `hash` is given a machine,
    /// and the committed commands that it has yet to apply.
    pub fn commits<H>(&self, hash: impl Fn(&M, &[Bytes]) -> H) -> Vec<Commit<H>> {
        let groups = self.groups.range(..MAP_GROUP).map(|(_, group)| group);
        groups.filter(|group| group.may_answer()).map(|group| group.commit(&hash)).collect()
    }

    /// The committed entries behind `after`, up to the index `until`, if the local log has them.
    /// Whether it is the log that `after` came from is for the caller to check, by its hash.
    pub fn read_log(&self, shard: ShardId, after: Position, until: u64) -> Option<LogRead> {
        self.groups.get(&shard).filter(|group| group.may_answer())?.read_log(after, until)
    }

    /// Keeps each shard's entries behind the index that `after` gives, as for a replica that is
    /// behind: up to [`Tuning::retain_log_bytes`](crate::Tuning::retain_log_bytes).
    pub fn keep_logs(&mut self, after: impl Fn(ShardId) -> Option<u64>) {
        for (shard, group) in self.groups.range_mut(..MAP_GROUP) {
            group.keep_after = after(*shard).unwrap_or(u64::MAX);
        }
    }

    /// Has replicas that no fellow can vouch for wait up to `patience_ms` for [`Host::hear_backup`].
    pub fn expect_backup(&mut self, patience_ms: u64) {
        self.cx.witness.patience_ms = patience_ms;
    }

    /// Takes the last entry of each shard that a following backup has in its `folder`. Where a
    /// shard's voters are in doubt, and none has that entry, they wait for an operator.
    pub fn hear_backup(&mut self, folder: u64, saved: &[Position]) {
        if !saved.is_empty() && self.cx.witness.folders.insert(folder) {
            for (shard, at) in (0..).zip(saved) {
                let known = self.cx.witness.saved.entry(shard).or_default();
                *known = *at.max(known);
            }
            self.ask_anew();
        }
    }

    /// Takes a following backup's word that a shard's `leader` of `term` lacks saved entries. The
    /// replicas that follow it stop, and wait for an operator.
    pub fn hear_of_fork(&mut self, shard: ShardId, leader: NodeId, term: u64) {
        self.with_group(shard, |group, cx| group.hear_of_fork(cx, leader, term));
        self.must_review = true;
    }

    /// Records that a backup follows the cluster. It is on disk before any later entry is.
    pub fn note_followed(&mut self) {
        self.cx.ops.push(LogOp::Put(NODE_SLOT, FOLLOWED_KEY, stored::encode(&())));
    }

    /// Whether the disk has that record.
    pub fn was_followed(&self) -> bool {
        self.cx.disk.log.get(NODE_SLOT, FOLLOWED_KEY).is_some()
    }
}
