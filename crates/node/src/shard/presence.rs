//! Which accounts' changes each node is to be fed: those whose home it is, and those that visit it.

use std::collections::BTreeMap;
use std::sync::{PoisonError, RwLock, RwLockReadGuard, RwLockWriteGuard};

use foldhash::HashSet;
use lanternpost_identity::AccountId;
use lanternpost_wire::{NodeId, account_prefix};

use crate::message::{HomeShards, Urgency};

/// One table for all nodes would take several times the memory, and hold up the node each time that it
/// grew or a peer was lost.
pub(super) type Online = BTreeMap<NodeId, Readers>;

/// One node's accounts.
#[derive(Debug, Default)]
pub(super) struct Readers {
    /// `None` until version 6 is active there.
    pub homes: Option<HomeShards>,
    /// The prefixes of those with active sessions that it has announced.
    visitors: HashSet<[u8; 8]>,
}

impl Readers {
    /// How soon the node needs what concerns `account`, if it does.
    pub fn urgency(&self, account: &AccountId) -> Option<Urgency> {
        let prefix = account_prefix(account);
        match self.homes.as_ref().and_then(|homes| homes.urgency(prefix)) {
            Some(Urgency::Urgent) => Some(Urgency::Urgent),
            _ if self.visitors.contains(&prefix) => Some(Urgency::Urgent),
            urgency => urgency,
        }
    }
}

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
        let accounts = &mut all.entry(node).or_default().visitors;
        if online {
            accounts.insert(prefix);
        } else {
            accounts.remove(&prefix);
        }
    }

    /// The node announces no one whom it is fed urgently anyway.
    pub(super) fn set_homes(&self, node: NodeId, homes: HomeShards) {
        let mut all = self.write();
        let readers = all.entry(node).or_default();
        readers.visitors.retain(|prefix| homes.urgency(*prefix) != Some(Urgency::Urgent));
        readers.homes = Some(homes);
    }

    pub fn forget(&self, node: NodeId) {
        self.write().remove(&node);
    }
}
