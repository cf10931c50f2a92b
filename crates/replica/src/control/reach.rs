//! Finds out that a node is cut off from another which the rest still reach, or that their link is clogged.
//!
//! Both then hand over what they lead. Only if that leaves a shard out of reach do they go through a third node.

use std::collections::BTreeSet;

use super::{Context, NodeControl};
use crate::links::Peer;
use crate::stored::MAP_GROUP;
use crate::{Liveness, Machine, NodeId, ShardId};

/// How long a cut must last. Links open and peers notice a death at slightly different moments.
const CUT_MS: u64 = 3_000;
/// By then, whatever can be handed over has been.
const RELAYED_LINK_MS: u64 = 2 * CUT_MS;

impl NodeControl {
    /// The cluster's nodes that this one has no working link to.
    pub(super) fn unreached(&self) -> BTreeSet<NodeId> {
        self.others()
            .filter(|node| {
                self.links.up(*node).is_none_or(|it| it.is_relayed_link)
                    || self.speeds.is_clogged(*node)
            })
            .collect()
    }

    /// A peer's liveness, as it would be without any relayed link.
    pub fn own_link(&self, node: NodeId) -> Liveness {
        let is_relayed_link = self.links.peers.get(&node).is_some_and(|peer| peer.is_relayed_link);
        if is_relayed_link { Liveness::Down } else { self.liveness(node) }
    }

    /// The peers that are up on links of this node's own.
    fn neighbours(&self) -> impl Iterator<Item = (NodeId, &Peer)> {
        let up = self.others().filter_map(|node| Some((node, self.links.up(node)?)));
        up.filter(|(_, peer)| !peer.is_relayed_link)
    }

    pub fn needed_relayed_links(&self) -> Vec<(NodeId, NodeId)> {
        let has_lasted =
            self.bridged_since_ms.is_some_and(|it| self.now_ms >= it + RELAYED_LINK_MS);
        let Some(map) = self.map().filter(|_| has_lasted) else { return Vec::new() };
        let groups = (0..map.placement.len() as ShardId).chain([MAP_GROUP]);
        let hidden = groups.filter(|group| self.leader(*group).is_none());
        let homes = BTreeSet::from_iter(hidden.flat_map(|group| map.homes(group)).copied());
        let unreached = self.others().filter(|it| homes.contains(it) && !self.is_up(*it));
        unreached.filter_map(|node| Some((node, self.way_to(node)?))).collect()
    }

    pub fn way_to(&self, node: NodeId) -> Option<NodeId> {
        let version = self.map()?.version;
        let ways = self.neighbours().filter(|(via, Peer { heartbeat, .. })| {
            *via != node && heartbeat.map_version == version && !heartbeat.unreached.contains(&node)
        });
        let best = ways.map(|(via, _)| via).min_by_key(|via| self.speeds.is_slow(*via));
        best.filter(|_| self.others().any(|it| it == node))
    }

    fn others(&self) -> impl Iterator<Item = NodeId> {
        let members = self.map().into_iter().flat_map(|map| map.nodes.values());
        let nodes = members.filter(|it| it.state.is_in_cluster()).map(|it| it.info.id);
        nodes.filter(|node| *node != self.me())
    }

    /// Whether this node has long lacked a link that half or more of its peers have.
    ///
    /// A node that has lost most of its links thus finds the fault to be its own, and no other does.
    pub fn weigh_reach(&mut self, cx: &mut Context<impl Machine>) -> bool {
        let (unreached, now_ms) = (self.unreached(), self.now_ms);
        cx.shared.news |= self.heartbeat.unreached != unreached;
        let version = self.map().map(|map| map.version);
        let reaching = |node| {
            let neighbours = self.neighbours().filter(|(_, peer)| {
                // A peer with another map may not know that node, which is no news either way.
                (Some(peer.heartbeat.map_version) == version || self.cut_since_ms.is_some())
                    && !peer.heartbeat.unreached.contains(node)
            });
            neighbours.count()
        };
        let most_reaching = unreached.iter().map(reaching).max().unwrap_or(0);
        let is_cut = 2 * most_reaching >= self.neighbours().count().max(1);
        self.bridged_since_ms =
            (most_reaching > 0).then(|| self.bridged_since_ms.unwrap_or(now_ms));
        self.cut_since_ms = is_cut.then(|| self.cut_since_ms.unwrap_or(now_ms));
        self.cut_since_ms.is_some_and(|since_ms| now_ms >= since_ms + CUT_MS)
    }
}
