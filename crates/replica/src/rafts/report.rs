//! The host's account of itself.

use std::collections::BTreeSet;

use super::RaftHost;
use crate::control::NodeControl;
use crate::frame::Capacity;
use crate::group::Group;
use crate::shared::Shared;
use crate::stored::{MAP_GROUP, machines, node_of};
use crate::{
    Machine, NodeId, Role, ShardId, ShardStatus, Slow, Status, lane_of_host, node_of_host,
};

impl<M: Machine> RaftHost<M> {
    pub fn status(&self, control: &NodeControl, shared: &Shared<M>) -> Status {
        let shards =
            control.map().map_or(control.config.shards, |map| map.placement.len() as ShardId);
        let leader =
            |shard| control.leader(shard).filter(|_| control.lane.has(shard)).map(node_of_host);
        Status {
            node: control.node(),
            lanes: control.lane.count,
            version: control.config.version,
            active_version: control.active_version,
            peers: control
                .peers()
                .iter()
                .filter(|peer| lane_of_host(peer.id) == control.lane.index)
                .map(|peer| (node_of_host(peer.id), control.own_link(peer.id)))
                .collect(),
            shards: self
                .groups
                .range(..MAP_GROUP)
                .map(|(_, group)| self.shard_status(control, group))
                .collect(),
            leaderless: control.leaderless(),
            leaders: (0..shards).map(leader).collect(),
            degraded: self.degraded(control).filter(|shard| *shard != MAP_GROUP).count(),
            any_degraded: self.knows_of_degraded(control)
                || control
                    .peers()
                    .iter()
                    .flat_map(|peer| control.links.up(peer.id))
                    .any(|peer| peer.heartbeat.degraded),
            map_voters: control.homes(MAP_GROUP).to_vec(),
            map_is_whole: self
                .groups
                .get(&MAP_GROUP)
                .map_or(!control.homes(MAP_GROUP).contains(&control.me()), |group| {
                    group.is_in_place(control)
                }),
            keeps_map: self.groups.contains_key(&MAP_GROUP),
            disk_full: control.disk_full,
            disk_hung: control.disk_hung,
            slow: control
                .slow_nodes()
                .map(|it| Slow { node: node_of_host(it.node), ..it })
                .collect(),
            catching_up: self.lacking(control, ).next().is_some()
                || control.is_called_behind(control.me())
                // A repair that may never end must not keep devices from all that is sound.
                || self.damaged_histories().next().is_some() && self.repairs.stuck() == 0
                || self.groups.values()
                    .any(|group| matches!(self.role(group), Role::Waiting | Role::Learner)),
            forked: self.forked().collect(),
            waiting: self.troubles(control, shared),
            elections_won: shared.elections_won,
            log_writes: shared.log.mark.writes - shared.log.found.writes,
            log_bytes: self.storage.log_bytes,
            copied_bytes: self.copies.sent_bytes,
            repairs: self.repairs.count,
            differences: self.comparisons.differences,
            reads: shared.reads,
            damaged_histories: self.damaged_histories().collect(),
            awaits_repair: self.groups.values().filter(|it| it.kv.damage().is_some()).count(),
        }
    }

    /// The groups led here that have fewer healthy voters than they should.
    fn degraded(&self, control: &NodeControl) -> impl Iterator<Item = ShardId> {
        let replicas = control.map().map_or(0, |map| usize::from(map.replicas));
        let is_short = move |group: &&Group<M>| {
            // A node's second voter is no further copy, so it is wanted besides the others.
            let voters = &group.replica.applied.members.voters;
            let wanted = voters.len() + replicas.saturating_sub(machines(voters));
            group.replica.is_leader() && group.healthy_voters(control) < wanted
        };
        self.groups.values().map(Box::as_ref).filter(is_short).map(|it| it.replica.shard())
    }

    pub fn capacity(&self) -> Option<Capacity> {
        self.storage.capacity
    }

    fn forked(&self) -> impl Iterator<Item = ShardId> {
        self.groups
            .values()
            .filter(|group| group.recovery.is_forked)
            .map(|group| group.replica.shard())
    }

    pub fn knows_of_degraded(&self, control: &NodeControl) -> bool {
        self.degraded(control).chain(self.damaged_histories()).next().is_some()
    }

    pub fn laggards(&self) -> BTreeSet<NodeId> {
        let voters = self.groups.values().flat_map(|group| {
            group
                .replica
                .applied
                .members
                .voters
                .iter()
                .filter(|id| group.replica.is_far_behind(**id))
        });
        voters.map(|id| node_of(*id)).collect()
    }

    fn role(&self, group: &Group<M>) -> Role {
        match () {
            () if !group.recovery.is_cleared() => Role::Waiting,
            () if group.replica.is_leader() => Role::Leader,
            () if group.replica.applied.members.voters.contains(&group.replica.record.id) => {
                Role::Follower
            }
            () => Role::Learner,
        }
    }

    fn shard_status(&self, control: &NodeControl, group: &Group<M>) -> ShardStatus {
        let voters = &group.replica.applied.members.voters;
        ShardStatus {
            shard: group.replica.shard(),
            role: self.role(group),
            term: group.replica.short_term(),
            applied: group.replica.applied.commands,
            voters: voters.iter().map(|id| node_of_host(node_of(*id))).collect(),
            healthy_voters: group.healthy_voters(control),
            in_place: group.is_in_place(control),
        }
    }

    /// The groups of which the map gives this node a replica that it doesn't have, and those whose
    /// replicas are set aside as damaged.
    pub(super) fn lacking(&self, control: &NodeControl) -> impl Iterator<Item = ShardId> {
        let shards = control.map().map_or(0, |map| map.placement.len() as ShardId);
        (0..shards).chain([MAP_GROUP]).filter(|shard| {
            control.homes(*shard).contains(&control.me()) && !self.groups.contains_key(shard)
                || self.is_set_aside(*shard)
        })
    }

    fn troubles(&self, control: &NodeControl, shared: &Shared<M>) -> Vec<String> {
        let mut troubles = Vec::new();
        if control.cluster.is_none() && control.lane.index != 0 {
            return troubles;
        } else if control.cluster.is_none() && shared.disk.was_damaged {
            troubles.push(
                "its data was damaged and is set aside; it waits for the other nodes to rebuild it"
                    .into(),
            );
        } else if control.cluster.is_none() && control.has_past(shared) {
            troubles.push("its data folder is empty, though it has been in a cluster; it waits for a node that has data. If every folder is like this, mount the disks and restart, or restore a backup".into());
        } else if control.founding_disk(shared).is_some() {
            troubles.push("the founders have met, and wait for `cluster wait` to found their cluster. An operator's folder does that only once, so if the cluster has run before, start its other nodes or restore a backup".into());
        } else if control.cluster.is_none() {
            troubles.push("it has not met its cluster yet; a new cluster needs all its founders up at once, with empty disks or the same backup".into());
        }
        let forked = self.forked().count();
        if forked > 0 {
            troubles.push(format!(
                "{forked} replicas lack entries that the backup has, and have stopped"
            ));
        }
        let recovering =
            self.groups.values().filter(|it| !it.recovery.is_cleared()).count() - forked;
        if recovering > 0 {
            let disk = if self.groups.values().any(|group| group.recovery.is_old(control)) {
                "is"
            } else {
                "may be"
            };
            let silent: BTreeSet<_> = self
                .groups
                .values()
                .filter(|group| group.recovery.is_waiting())
                .flat_map(|group| group.unanswered())
                .map(node_of_host)
                .collect();
            let is_waiting = self.groups.values().any(|group| group.recovery.is_waiting());
            let awaited = Vec::from_iter(shared.witness.awaited().map(|it| &it.path));
            let until = if silent.is_empty() && is_waiting && !awaited.is_empty() {
                format!(
                    "the followers of {awaited:?} answer, or `cluster retire-backup` gives them up"
                )
            } else if silent.is_empty() && is_waiting {
                "enough fellows prove whole. If none will, restore a backup that is newer than these disks, or go on from them with `cluster trust-disk`".into()
            } else if silent.is_empty() {
                "they have caught up from whole fellows".into()
            } else {
                format!("nodes {silent:?} answer")
            };
            troubles.push(format!(
                "its disk {disk} an old one, so {recovering} replicas don't vote until {until}"
            ));
        }
        let lost = self.groups.values().filter(|group| group.has_lost_majority()).count();
        if lost > 0 {
            troubles.push(format!("{lost} shards have lost most of their disks; restore a backup, or go on from what is left with `cluster trust-disk`"));
        }
        let alone = self.groups.values().filter(|group| group.awaits_peer_replica()).count();
        if alone > 0 {
            troubles.push(format!("{alone} shards have only this copy, and serve once a second is made; if their other nodes are gone for good, `cluster trust-disk` goes on with one"));
        }
        let set_aside = self.retired.keys().filter(|shard| self.is_set_aside(**shard)).count();
        let damaged = set_aside + self.groups.values().filter(|group| group.voting_damaged).count();
        if damaged > 0 {
            troubles.push(format!("{damaged} replicas are damaged, and wait for a copy"));
        }
        let histories = self.damaged_histories().count();
        if histories > 0 {
            troubles.push(format!("it has found damaged history, and has {histories} replicas left to check and repair"));
        }
        let undecided = self.groups.iter().filter(|(_, group)| group.comparison.is_undecided);
        for (shard, _) in undecided {
            troubles.push(format!("the replicas of shard {shard} differ, and no majority agrees; restore a backup, or give the node that you doubt an empty disk"));
        }
        let stuck = self.repairs.stuck();
        if stuck > 0 {
            troubles.push(format!("{stuck} replicas lack history that no other replica has made good; if no node that is down has it, put the files back or restore a backup"));
        }
        let lacking = self.lacking(control).filter(|shard| !self.is_set_aside(*shard)).count();
        if lacking > 0 {
            troubles.push(format!("{lacking} of its replicas are yet to be copied to it"));
        }
        let cramped =
            self.cramped().filter(|it| control.homes(*it).contains(&control.me())).count();
        if cramped > 0 {
            troubles.push(format!(
                "its disk has no room for {cramped} replicas; free space, or add a node"
            ));
        }
        if self.has_strays(&control.lane) {
            troubles.push("some of its replicas are yet to move to their lanes".into());
        }
        troubles.extend(control.held_replacements());
        if control.disk_full {
            troubles.push("its disk is full, so it takes no writes".into());
        }
        for (node, _) in control.links.peers.iter().filter(|(_, peer)| peer.foreign) {
            let node = node_of_host(*node);
            troubles.push(format!(
                "node {node} belongs to another cluster, or sends what this node can't read"
            ));
        }
        troubles
    }
}
