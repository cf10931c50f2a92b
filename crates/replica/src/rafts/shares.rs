//! Dividing the groups into shares, and putting them together again.

use std::mem::take;

use super::RaftHost;
use crate::context::Context;
use crate::stored::MAP_GROUP;
use crate::{Machine, ShardId, share_of};

impl<M: Machine> RaftHost<M> {
    /// Gives up all groups but the map's, unless work is due that no share could do.
    pub fn split(&mut self, count: usize) -> Option<Vec<Self>> {
        let is_shared = |shards: &[ShardId]| !shards.contains(&MAP_GROUP);
        let can_seal = self.storage.unsealed().is_none_or(|it| !it.is_empty() && is_shared(it));
        let is_map_idle = is_shared(&self.queue)
            && is_shared(&self.batching)
            && !self.unsynced.contains(&MAP_GROUP);
        if !can_seal || !is_map_idle {
            return None;
        }
        let part = |index| {
            let owns = |shard: &ShardId| *shard != MAP_GROUP && share_of(*shard, count) == index;
            let starved;
            (starved, self.starved) = take(&mut self.starved).into_iter().partition(owns);
            Self {
                queue: self.queue.extract_if(.., |it| owns(it)).collect(),
                batching: self.batching.extract_if(.., |it| owns(it)).collect(),
                unsynced: self.unsynced.extract_if(.., owns).collect(),
                starved,
                storage: self.storage.split(owns),
                ended: Some(Vec::new()),
                ..Self::empty()
            }
        };
        let mut parts = Vec::from_iter((0..count).map(part));
        self.deal_groups(&mut Vec::from_iter(&mut parts));
        Some(parts)
    }

    fn deal_groups(&mut self, parts: &mut [&mut Self]) {
        let kept = self.groups.split_off(&MAP_GROUP);
        for (shard, group) in std::mem::replace(&mut self.groups, kept) {
            parts[share_of(shard, parts.len())].groups.insert(shard, group);
        }
    }

    /// Takes a share back. Returns the groups that have ended there, which must now be closed.
    pub fn absorb(&mut self, part: Self) -> Vec<ShardId> {
        self.groups.extend(part.groups);
        self.queue.extend(part.queue);
        self.batching.extend(part.batching);
        self.unsynced.extend(part.unsynced);
        self.starved.extend(part.starved);
        self.storage.absorb(part.storage);
        let ended = part.ended.unwrap_or_default();
        let shards = ended.iter().map(|(shard, _)| *shard).collect();
        self.groups.extend(ended);
        shards
    }

    /// Has the groups of all `parts` for the time of `look`.
    pub fn look_with<R>(&mut self, mut parts: Vec<&mut Self>, look: impl FnOnce(&Self) -> R) -> R {
        parts.iter_mut().for_each(|part| self.groups.extend(take(&mut part.groups)));
        let seen = look(self);
        self.deal_groups(&mut parts);
        seen
    }

    /// A share's round. Returns whether the hub has to finish something.
    pub fn advance_share(&mut self, cx: &mut Context<M>) -> bool {
        self.advance_groups(cx);
        self.read_old_log(cx);
        let has_sealed_all = self.storage.is_sealing() && !self.seal_next(cx);
        has_sealed_all || self.ended.as_ref().is_some_and(|ended| !ended.is_empty())
    }

    pub fn awaits_write(&self) -> bool {
        !self.unsynced.is_empty()
    }

    /// A share learns which write takes its operations only as it hands them over.
    pub fn number_write(&mut self, write: u64) {
        for shard in &self.unsynced {
            self.groups
                .get_mut(shard)
                .into_iter()
                .for_each(|group| group.replica.number_write(write));
        }
    }
}
