//! Which accounts are online at each node.

use std::collections::BTreeMap;
use std::sync::{PoisonError, RwLock, RwLockReadGuard, RwLockWriteGuard};

use foldhash::HashSet;
use lanternpost_wire::NodeId;

/// The prefixes of the accounts with active sessions at each node. One table for all would take
/// several times the memory, and hold up the node each time that it grew or a peer was lost.
pub(super) type Online = BTreeMap<NodeId, HashSet<[u8; 8]>>;

#[derive(Debug, Default)]
pub(crate) struct Presence(RwLock<Online>);

impl Presence {
    pub(super) fn read(&self) -> RwLockReadGuard<'_, Online> {
        self.0.read().unwrap_or_else(PoisonError::into_inner)
    }

    fn write(&self) -> RwLockWriteGuard<'_, Online> {
        self.0.write().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn set(&self, node: NodeId, prefix: [u8; 8], online: bool) {
        let mut all = self.write();
        let accounts = all.entry(node).or_default();
        if online {
            accounts.insert(prefix);
        } else {
            accounts.remove(&prefix);
        }
    }

    pub fn forget(&self, node: NodeId) {
        self.write().remove(&node);
    }
}
