//! Where a follower asks a node whose address has changed.
//!
//! The map may name an address that the node has left, since the map can't change while its keepers
//! wait for this very follower. So both addresses are tried in turn, until one answers.

use std::collections::BTreeMap;

use lanternpost_replica::NodeId;

#[derive(Default)]
pub(super) struct Whereabouts {
    asked: BTreeMap<NodeId, String>,
    before: BTreeMap<NodeId, String>,
}

impl Whereabouts {
    pub fn ask(&mut self, node: NodeId, addr: &str) {
        if let Some(last) = self.asked.insert(node, addr.into()).filter(|last| last != addr) {
            self.before.insert(node, last);
        }
    }

    pub fn answered(&mut self, node: NodeId) {
        self.before.remove(&node);
    }

    /// The address to try next, if that is another.
    pub fn unanswered(&mut self, node: NodeId) -> Option<String> {
        self.before.remove(&node)
    }
}
