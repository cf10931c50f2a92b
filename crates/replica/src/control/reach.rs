//! Finds out that a node is cut off from another which the rest still reach.
//!
//! Nothing is forwarded through a third node, so what such a node leads is down for the other.

use std::collections::BTreeSet;

use super::{Context, NodeControl};
use crate::{Machine, NodeId};

/// How long a cut must last. Links open and peers notice a death at slightly different moments.
const CUT_MS: u64 = 3_000;

impl NodeControl {
    /// The cluster's nodes that this one has no working link to.
    pub(super) fn unreached(&self) -> BTreeSet<NodeId> {
        self.others().filter(|node| !self.is_up(*node)).collect()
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
        cx.shared.news |= self.beat.unreached != unreached;
        let version = self.map().map(|map| map.version);
        let beats: Vec<_> = self.others().filter_map(|node| self.links.up(node)).collect();
        let is_cut = unreached.iter().any(|node| {
            let beats_with = beats.iter().filter(|peer| {
                // A peer with another map may not know that node, which is no news either way.
                (Some(peer.beat.map_version) == version || self.cut_since_ms.is_some())
                    && !peer.beat.unreached.contains(node)
            });
            2 * beats_with.count() >= beats.len().max(1)
        });
        self.cut_since_ms = is_cut.then(|| self.cut_since_ms.unwrap_or(now_ms));
        self.cut_since_ms.is_some_and(|since_ms| now_ms >= since_ms + CUT_MS)
    }
}
