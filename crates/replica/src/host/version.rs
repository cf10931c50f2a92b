//! The cluster's active version. Nothing newer is proposed, so no log or state holds anything newer.
//!
//! It only rises. Every frame carries it, and a node stores it no later than what that frame brought.
//! So a program that speaks a disk's active version can read all of the disk. See `journal/active-version.md`.

use super::Host;
use crate::disk::LogOp;
use crate::migrate::v2_map;
use crate::stored::{self, ACTIVE_VERSION_KEY, NODE_SLOT};
use crate::{Config, DiskError, Machine, NodeId, Version};

impl Config {
    pub(crate) fn check_version(&self, needed: Version) -> Result<(), DiskError> {
        let own = self.version;
        if needed <= own { Ok(()) } else { Err(DiskError::Newer { needed, own }) }
    }
}

impl<M: Machine> Host<M> {
    /// The cluster's active version, as far as this node has heard.
    pub fn active_version(&self) -> Version {
        self.cx.active_version
    }

    /// Raises the active version for good, unless some node is not up and known to speak it. The error
    /// names that node.
    pub fn activate(&mut self, version: Version) -> Result<(), NodeId> {
        let members = self.cx.map().ok_or(self.cx.me())?.nodes.values();
        let mut members = members.filter(|it| it.state.is_in_cluster()).map(|it| it.info.id);
        members.find(|node| self.version_with(*node) < Some(version)).map_or(Ok(()), Err)?;
        self.learn_version(version);
        Ok(())
    }

    /// The newest version that both this node and `node` speak, if that one is up.
    pub(super) fn version_with(&self, node: NodeId) -> Option<Version> {
        match node == self.cx.me() {
            true => Some(self.cx.config.version),
            false => self.cx.links.up(node)?.version,
        }
    }

    pub(super) fn load_version(&mut self) -> Result<(), DiskError> {
        let record = self.cx.disk.log.get(NODE_SLOT, ACTIVE_VERSION_KEY);
        self.cx.active_version =
            record.map_or(Ok(v2_map::ACTIVE_VERSION), |bytes| stored::decode(&bytes))?;
        self.cx.config.check_version(self.cx.active_version)
    }

    /// Stops the node if its program is too old.
    pub(super) fn learn_version(&mut self, active: Version) {
        if let Err(error) = self.cx.config.check_version(active) {
            self.fail(error);
        } else if active > self.cx.active_version {
            tracing::info!("protocol version {active} is active");
            (self.cx.active_version, self.cx.news) = (active, true);
            self.cx.ops.push(LogOp::Put(NODE_SLOT, ACTIVE_VERSION_KEY, stored::encode(&active)));
        }
    }
}

#[cfg(test)]
mod tests;
