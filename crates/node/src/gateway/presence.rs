//! Tells the shards whose changes this node is to be fed.
//!
//! An account's *homes* are the first two replicas of its shard. They are fed whether or not it is online,
//! so that its devices come and go with no word to anyone. Only a *visitor* to another node is announced.
//! So is a device on its second home, whose entries could otherwise wait, unless it only stands by.

use std::collections::BTreeMap;
use std::sync::Arc;

use lanternpost_replica::{Liveness, ShardId, host_id, node_of_host};
use lanternpost_wire::{NodeId, Version};

use crate::{
    links::Links,
    message::{HomeShards, PeerMessage, Urgency},
    view::ClusterView,
};

/// The first version whose nodes have homes.
const HOMES_VERSION: Version = 6;

/// For each shard of accounts, the version of the [`HomeShards`] since which this node has been their home.
pub(super) type HomeSince = Arc<[Option<u64>]>;

/// How many accounts with one prefix have an active session that is not standing by, and one that is.
type Counts = [u32; 2];

#[derive(Default)]
pub(super) struct Announcer {
    present: BTreeMap<[u8; 8], Counts>,
    homes: Option<HomeShards>,
    since: HomeSince,
}

impl Announcer {
    /// An account has gained its first active session of one kind here, or lost its last.
    pub fn announce(&mut self, prefix: [u8; 8], online: bool, is_standby: bool, links: &mut Links) {
        let counts = self.present.entry(prefix).or_default();
        let was_visitor = is_visitor(self.homes.as_ref(), prefix, *counts);
        let count = &mut counts[usize::from(is_standby)];
        *count = if online { *count + 1 } else { *count - 1 };
        if is_visitor(self.homes.as_ref(), prefix, *counts) != was_visitor {
            links.broadcast(presence(prefix, online));
        }
        if *counts == Counts::default() {
            self.present.remove(&prefix);
        }
    }

    /// Tells the peer everyone who is here, before anything is followed there.
    pub fn link_up(&self, peer: NodeId, links: &mut Links) {
        self.homes.iter().for_each(|homes| links.send(peer, PeerMessage::Homes(homes.clone())));
        let visitors =
            self.present.iter().filter(|it| is_visitor(self.homes.as_ref(), *it.0, *it.1));
        visitors.for_each(|(prefix, _)| links.send(peer, presence(*prefix, true)));
    }

    /// Follows the map, and the health of first homes. Returns what the node is a home of, if that is news.
    pub fn review(&mut self, cluster: ClusterView, links: &mut Links) -> Option<HomeSince> {
        let shards = cluster.shards().ok().filter(|_| cluster.active_version() >= HOMES_VERSION)?;
        let urgencies = Vec::from_iter(
            (0..shards).map(|shard| urgency(shard, node_of_host(links.me), cluster)),
        );
        if self.homes.as_ref().is_some_and(|homes| homes.urgencies == urgencies) {
            return None;
        }
        let version = self.homes.as_ref().map_or(1, |homes| homes.version + 1);
        let since = |(at, urgency): (usize, &Option<_>)| {
            urgency.map(|_| self.since.get(at).copied().flatten().unwrap_or(version))
        };
        self.since = urgencies.iter().enumerate().map(since).collect();
        let homes = HomeShards { version, urgencies };
        // Arrivals first, so that there is no moment in which they are not fed.
        let mut gone = Vec::new();
        for (&prefix, &counts) in &self.present {
            match [self.homes.as_ref(), Some(&homes)].map(|it| is_visitor(it, prefix, counts)) {
                [false, true] => links.broadcast(presence(prefix, true)),
                [true, false] if homes.urgency(prefix) == Some(Urgency::Lazy) => gone.push(prefix),
                _ => {}
            }
        }
        links.broadcast(PeerMessage::Homes(self.homes.insert(homes).clone()));
        gone.into_iter().for_each(|prefix| links.broadcast(presence(prefix, false)));
        Some(self.since.clone())
    }
}

fn presence(prefix: [u8; 8], online: bool) -> PeerMessage {
    PeerMessage::Presence { prefix, online, is_standby: false }
}

/// Whether the shards have to be told that the account is online.
fn is_visitor(homes: Option<&HomeShards>, prefix: [u8; 8], [served, standing_by]: Counts) -> bool {
    match homes.and_then(|homes| homes.urgency(prefix)) {
        Some(Urgency::Urgent) => false,
        Some(Urgency::Lazy) => served > 0,
        None => served + standing_by > 0,
    }
}

/// A second home has no devices while the first is well, so its entries can wait for other packets.
fn urgency(shard: ShardId, me: NodeId, cluster: ClusterView) -> Option<Urgency> {
    match **cluster.map()?.placement.get(usize::from(shard))? {
        [first, ..] if first == me => Some(Urgency::Urgent),
        [first, second, ..] if second == me => {
            Some(if is_well(first, cluster) { Urgency::Lazy } else { Urgency::Urgent })
        }
        _ => None,
    }
}

/// The node that a shard's devices should prefer: its leader, unless that is no home and the second home is up.
pub(super) fn first_choice(shard: ShardId, cluster: ClusterView) -> Option<NodeId> {
    let leader = cluster.leading_node(shard)?;
    let stands_in = |first, second| {
        cluster.active_version() >= HOMES_VERSION && leader != first && is_well(second, cluster)
    };
    match **cluster.map()?.placement.get(usize::from(shard))? {
        [first, second, ..] if stands_in(first, second) => Some(second),
        _ => Some(leader),
    }
}

/// Whether a node is up, and not demoted.
pub(super) fn is_well(node: NodeId, cluster: ClusterView) -> bool {
    cluster.liveness(host_id(node, cluster.lane().index)) == Liveness::Up
        && cluster.slow_nodes().all(|it| node_of_host(it.node) != node)
}
