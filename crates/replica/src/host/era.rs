//! The era that an operator begins by accepting a loss. It outranks all that was given up.

use std::collections::BTreeSet;

use super::Host;
use crate::context::Trust;
use crate::disk::LogOp;
use crate::group::date_of_word;
use crate::stored::{self, ERA_KEY, MAP_GROUP, NODE_SLOT};
use crate::{DiskError, Machine, NodeId};

/// How long an operator's word waits for the answers of the nodes that are there.
const TRUST_MS: u64 = 5_000;

impl<M: Machine> Host<M> {
    /// The present era: that of the latest [`Host::trust_disk`] on any node, or else the map's.
    pub fn era(&self) -> u64 {
        self.cx.map().filter(|_| self.cx.era == 0).map_or(self.cx.era, |map| map.era)
    }

    /// An operator's word that the disks within reach have all that matters, and that the nodes
    /// `gone` won't be back with theirs. If that is wrong, saved commands are lost.
    ///
    /// Replicas that wait go on from the best log among those that are left, and shards that have
    /// lost their majority go on without it. Both kinds drop their voters on the nodes that are gone.
    /// Give every node the same word. Both halves of `era` must be above those of every earlier era.
    pub fn trust_disk(&mut self, gone: &[NodeId], era: u64) {
        self.learn_era(era);
        let date = date_of_word(self.cx.era);
        let gone: BTreeSet<_> = gone.iter().copied().filter(|node| !self.cx.is_up(*node)).collect();
        let overruled: Vec<_> = (self.groups.iter())
            .flat_map(|(shard, group)| {
                group.overruled_with(&gone).into_iter().map(|id| (*shard, id))
            })
            .collect();
        // Should they come back after all, they must neither serve nor be a majority of their own.
        for node in &gone {
            let known = self.cx.incarnations.others.get(node).copied().unwrap_or_default();
            self.learn(*node, known.given_up(date));
        }
        for (shard, id) in overruled {
            self.with_group(shard, |group, _| group.note_overruled(id));
        }
        self.cx.trust = Some(Trust { gone, until_ms: self.cx.now_ms + TRUST_MS });
        self.vouch_for_disk(date);
    }

    /// Whether a restart could still undo some of what [`Host::trust_disk`] has begun. After that,
    /// the rest is in the next write to the log.
    pub fn is_acting_on_trust(&self) -> bool {
        // A map that has no voter left never changes.
        let keeper = self.groups.get(&MAP_GROUP);
        let keeper = keeper.filter(|it| it.applied.members.voters.contains(&it.record.id));
        keeper.zip(self.cx.map()).is_some_and(|(it, map)| map.version < it.least_map_version())
            || self.groups.values().any(|group| group.has_struck_out())
    }

    pub(super) fn load_era(&mut self) -> Result<(), DiskError> {
        let era = self.cx.disk.log.get(NODE_SLOT, ERA_KEY).map(|bytes| stored::decode(&bytes));
        self.cx.era = era.transpose()?.unwrap_or(0);
        Ok(())
    }

    pub(super) fn learn_era(&mut self, era: u64) {
        if date_of_word(era) > date_of_word(self.cx.era) {
            (self.cx.era, self.cx.news) = (era, true);
            self.cx.ops.push(LogOp::Put(NODE_SLOT, ERA_KEY, stored::encode(&era)));
        }
    }
}
