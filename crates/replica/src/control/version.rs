//! The cluster's active version. Nothing newer is proposed, so no log or state holds anything newer.
//!
//! It only rises. Every frame carries it, and a node stores it no later than what that frame brought.
//! So a program that speaks a disk's active version can read all of the disk. See `journal/decisions/active-version.md`.

use super::{Context, NodeControl};
use crate::disk::LogOp;
use crate::legacy::v2_map;
use crate::stored::{self, ACTIVE_VERSION_KEY, NODE_SLOT};
use crate::{DiskError, Machine, NodeId, Version};

/// A disk or backup with an earlier active version, or none, activates this one as it is opened.
/// Every peer must speak it, and one that does not stops at the first frame.
pub const OLDEST_VERSION: Version = 5;

impl NodeControl {
    pub fn active_version(&self) -> Version {
        self.active_version
    }

    pub fn activate(
        &mut self,
        cx: &mut Context<impl Machine>,
        version: Version,
    ) -> Result<(), NodeId> {
        let members = self.map().ok_or(self.me())?.nodes.values();
        let mut members = members.filter(|it| it.state.is_in_cluster()).map(|it| it.info.id);
        members.find(|node| self.version_with(*node) < Some(version)).map_or(Ok(()), Err)?;
        self.learn_version(cx, version);
        Ok(())
    }

    /// The newest version that both this node and `node` speak, if that one is up.
    pub fn version_with(&self, node: NodeId) -> Option<Version> {
        match node == self.me() {
            true => Some(self.config.version),
            false => self.links.up(node)?.version,
        }
    }

    pub(super) fn load_version(&mut self, cx: &mut Context<impl Machine>) -> Result<(), DiskError> {
        let record = cx.shared.disk.log.get(NODE_SLOT, ACTIVE_VERSION_KEY);
        self.active_version =
            record.map_or(Ok(v2_map::ACTIVE_VERSION), |bytes| stored::decode(&bytes))?;
        self.config.check_version(self.active_version)?;
        self.hear_lanes_version(cx);
        self.learn_version(cx, OLDEST_VERSION.min(self.config.version));
        Ok(())
    }

    /// Stops the node if its program is too old.
    pub fn learn_version(&mut self, cx: &mut Context<impl Machine>, active: Version) {
        if let Err(error) = self.config.check_version(active) {
            cx.shared.fail(error);
        } else if active > self.active_version {
            if self.lane.index == 0 {
                tracing::info!("protocol version {active} is active");
            }
            (self.active_version, cx.shared.news) = (active, true);
            self.lane.active_version.fetch_max(active, std::sync::atomic::Ordering::SeqCst);
            cx.shared.log.ops.push(LogOp::Put(
                NODE_SLOT,
                ACTIVE_VERSION_KEY,
                stored::encode(&active),
            ));
        }
    }
}
