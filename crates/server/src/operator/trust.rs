//! An operator's word that the disks which are left will do.

use std::time::Duration;

use anyhow::{Result, bail};
use lanternpost_replica::Liveness;

use super::{ClusterStatus, NodeStatus, ORDER_TIMEOUT, Operator};
use crate::control::Order;

/// How long the shards then have to elect their leaders.
const ELECTIONS: Duration = Duration::from_secs(30);

impl ClusterStatus {
    /// The nodes that neither the operator nor any node that answers can reach.
    fn gone(&self) -> impl Iterator<Item = &NodeStatus> {
        let is_heard = |id| {
            let mut reports = self.nodes.iter().flat_map(|node| &node.report);
            reports.any(|report| report.status.peers.contains(&(id, Liveness::Up)))
        };
        let silent = self.nodes.iter().filter(|it| it.report.is_none() && !it.is_other_version);
        silent.filter(move |node| !is_heard(node.info.id))
    }

    /// What an operator should know before trusting the disks, a line at a time.
    pub fn evidence(&self) -> Vec<String> {
        let waits = self.nodes.iter().flat_map(|node| {
            let waiting = node.report.iter().flat_map(|report| &report.status.waiting);
            waiting.map(|why| format!("{}: {why}", node.info.name))
        });
        let gone = self.gone().filter(|node| node.is_in_cluster()).map(|node| {
            format!("{}: out of reach; what it alone has saved will be lost", node.info.name)
        });
        [self.summary()].into_iter().chain(waits).chain(gone).collect()
    }
}

impl Operator {
    /// Has every shard that waits go on from the best replica that answered in `status`, and waits
    /// until all serve, and would after a restart. Whatever only other disks had is lost.
    pub fn trust_disks(&self, status: &ClusterStatus) -> Result<()> {
        let mut answering = status.nodes.iter().filter(|node| node.report.is_some());
        answering.try_for_each(|node| self.trust_disk(status, &node.info.name))?;
        self.wait(ELECTIONS, |status| {
            let hint = "Shards with no replica left need a restore";
            if status.unavailable > 0 {
                return Some(format!("{}. {hint}", status.summary()));
            }
            let is_busy = |node: &&NodeStatus| node.report.iter().any(|it| it.acting_on_trust);
            let busy = status.nodes.iter().find(is_busy)?;
            Some(format!("{} has yet to save the change; repeat the command", busy.info.name))
        })?;
        // A node answers after a write to its log. The last may have begun too early to hold it all.
        self.status().map(drop)
    }

    /// The same for one node's replicas alone, without the wait.
    pub fn trust_disk(&self, status: &ClusterStatus, name: &str) -> Result<()> {
        if let Some(node) = status.nodes.iter().find(|node| node.is_other_version) {
            bail!(
                "{} runs another version, and may be saving messages, so nothing was changed. \
                 Upgrade it, or stop it to give it up",
                node.info.name
            );
        }
        let order = Order::TrustDisk(status.gone().map(|node| node.info.id).collect());
        self.call(&status.node(name)?.info.addr, ORDER_TIMEOUT)?.ask(&order).map(drop)
    }
}
