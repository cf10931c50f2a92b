//! Tells the shards whose changes this node is to be fed.
//!
//! An account's *homes* are the first two replicas of its shard. They are fed whether or not it is online,
//! so that its devices come and go with no word to anyone. Only a *visitor* to another node is announced.

use std::collections::BTreeMap;
use std::sync::Arc;

use lanternpost_replica::{Liveness, ShardId, host_id, node_of_host};
use lanternpost_wire::{NodeId, Version};

use crate::{
    links::Links,
    message::{Haste, HomeShards, PeerMessage},
    view::ClusterView,
};

/// The first version whose nodes have homes.
const HOMES_VERSION: Version = 6;

/// For each shard of accounts, the version of the [`HomeShards`] since which this node has been their home.
pub(super) type HomeSince = Arc<[Option<u64>]>;

#[derive(Default)]
pub(super) struct Announcer {
    /// How many accounts with each prefix have an active session.
    present: BTreeMap<[u8; 8], u32>,
    homes: Option<HomeShards>,
    since: HomeSince,
}

impl Announcer {
    /// An account has gained its first active session here, or lost its last.
    pub fn announce(&mut self, prefix: [u8; 8], online: bool, links: &mut Links) {
        let count = self.present.entry(prefix).or_default();
        *count = if online { *count + 1 } else { *count - 1 };
        if *count == u32::from(online) && is_visitor(self.homes.as_ref(), prefix) {
            links.broadcast(PeerMessage::Presence { prefix, online });
        }
        if *count == 0 {
            self.present.remove(&prefix);
        }
    }

    /// Tells the peer everyone who is here, before anything is followed there.
    pub fn link_up(&self, peer: NodeId, links: &mut Links) {
        self.homes.iter().for_each(|homes| links.send(peer, PeerMessage::Homes(homes.clone())));
        for &prefix in self.present.keys().filter(|it| is_visitor(self.homes.as_ref(), **it)) {
            links.send(peer, PeerMessage::Presence { prefix, online: true });
        }
    }

    /// Follows the map, and the health of first homes. Returns what the node is a home of, if that is news.
    pub fn review(&mut self, cluster: ClusterView, links: &mut Links) -> Option<HomeSince> {
        let shards = cluster.shards().ok().filter(|_| cluster.active_version() >= HOMES_VERSION)?;
        let hastes =
            Vec::from_iter((0..shards).map(|shard| haste(shard, node_of_host(links.me), cluster)));
        if self.homes.as_ref().is_some_and(|homes| homes.hastes == hastes) {
            return None;
        }
        let version = self.homes.as_ref().map_or(1, |homes| homes.version + 1);
        let since = |(at, haste): (usize, &Option<_>)| {
            haste.map(|_| self.since.get(at).copied().flatten().unwrap_or(version))
        };
        self.since = hastes.iter().enumerate().map(since).collect();
        let homes = HomeShards { version, hastes };
        // First, so that there is no moment in which they are not fed.
        for &prefix in self.present.keys() {
            if is_visitor(Some(&homes), prefix) && !is_visitor(self.homes.as_ref(), prefix) {
                links.broadcast(PeerMessage::Presence { prefix, online: true });
            }
        }
        links.broadcast(PeerMessage::Homes(self.homes.insert(homes).clone()));
        Some(self.since.clone())
    }
}

/// Whether the shards have to be told that the account is online.
fn is_visitor(homes: Option<&HomeShards>, prefix: [u8; 8]) -> bool {
    homes.and_then(|homes| homes.haste(prefix)) != Some(Haste::Urgent)
}

/// A second home has no devices while the first is well, so its entries can wait for other packets.
fn haste(shard: ShardId, me: NodeId, cluster: ClusterView) -> Option<Haste> {
    let is_well = |node| {
        cluster.liveness(host_id(node, cluster.lane().index)) == Liveness::Up
            && cluster.slow_nodes().all(|it| node_of_host(it.node) != node)
    };
    match **cluster.map()?.placement.get(usize::from(shard))? {
        [first, ..] if first == me => Some(Haste::Urgent),
        [first, second, ..] if second == me => {
            Some(if is_well(first) { Haste::Lazy } else { Haste::Urgent })
        }
        _ => None,
    }
}
