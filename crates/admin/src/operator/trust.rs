//! An operator's word that the disks which are left will do. It begins an era.

use std::time::Duration;

use anyhow::{Result, bail, ensure};
use lanternpost_replica::{Admin, Liveness, NodeInfo, NodeState};
use lanternpost_server::control::Order;

use super::{ClusterStatus, NodeStatus, ORDER_TIMEOUT, Operator, declarations, lock};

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

    pub(super) fn present_era(&self) -> u64 {
        let eras = self.nodes.iter().flat_map(|node| &node.report).map(|report| report.era);
        eras.max_by_key(|era| lanternpost_wire::era_rank(*era)).unwrap_or(0)
    }

    /// Whether trusting the disks would doubt every shard, although all serve.
    fn doubts_all(&self) -> bool {
        let trusted_era = Some(self.present_era()).filter(|era| *era != self.era);
        let unix_ms = std::time::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
        lanternpost_node::Briefing::doubts_all(self.unavailable > 0, trusted_era, unix_ms)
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
        let advice = self.backup.map(|backup| match backup.forked_shards {
            0 => "A backup has followed this cluster. If it kept up until the fault, \
                  `cluster restore` loses at most 2 s of messages, and this command may lose more"
                .into(),
            _ => backup.to_string(),
        });
        let doubt = self.doubts_all().then(|| {
            "No shard waits, so go on only if disks were put back: every shard will be taken to \
             have lost data"
                .into()
        });
        let first = [self.summary(), self.ledger.to_string()];
        first.into_iter().chain(waits).chain(gone).chain(advice).chain(doubt).collect()
    }
}

impl Operator {
    /// Fails if enough nodes are out of reach to be most of a shard's, unless all of them are named as `off`.
    pub fn ensure_gone_are_off(&self, status: &ClusterStatus, off: &[String]) -> Result<()> {
        let gone = || status.gone().filter(|node| node.is_in_cluster()).map(|node| &node.info);
        let nodes = status.nodes.iter().filter(|node| node.is_in_cluster()).count();
        if 2 * gone().count() <= nodes.min(self.roster()?.plan.replicas.into()) {
            return Ok(());
        }
        declarations::ensure_off(gone().map(|it| it.name.as_str()), off)
    }

    /// Has every shard that waits go on from the best replica that answered in `status`, and waits
    /// until all serve, and would after a restart. Whatever only other disks had is lost.
    pub fn trust_disks(&self, status: &ClusterStatus) -> Result<()> {
        self.begin_era(status, status.nodes.iter().filter(|node| node.report.is_some()))?;
        self.wait(ELECTIONS, |status| {
            let hint = "Shards with no replica left need a restore";
            if status.unavailable > 0 {
                let ledger = status.ledger.has_failed().then(|| status.ledger.to_string());
                return Some(format!("{}. {}", status.summary(), ledger.unwrap_or(hint.into())));
            }
            let is_busy = |node: &&NodeStatus| node.report.iter().any(|it| it.acting_on_trust);
            let busy = status.nodes.iter().find(is_busy)?;
            Some(format!("{} has yet to save the change; repeat the command", busy.info.name))
        })?;
        self.repeat_closures()?;
        self.repeat_removals()?;
        // A node answers after a write to its log. The last may have begun too early to hold it all.
        self.status().map(drop)
    }

    /// The same for one node's replicas alone. It waits only if closings or removals have to be repeated.
    pub fn trust_disk(&self, status: &ClusterStatus, name: &str) -> Result<()> {
        self.begin_era(status, [status.node(name)?])?;
        if !self.closures()?.is_empty() || !self.readmitted(status)?.is_empty() {
            let hint = "Closed accounts may be back until this command has succeeded";
            self.wait(ELECTIONS, |status| {
                (status.unavailable > 0).then(|| format!("{}. {hint}", status.summary()))
            })?;
        }
        self.repeat_closures()?;
        self.repeat_removals()
    }

    /// The nodes whose removal the cluster's map lacks, each with its state there.
    fn readmitted(&self, status: &ClusterStatus) -> Result<Vec<(NodeInfo, Option<NodeState>)>> {
        let state = |id| status.nodes.iter().find(|node| node.info.id == id)?.state;
        let roster = self.roster()?;
        let retired = roster.retired().map(|node| (node.clone(), state(node.id)));
        Ok(retired.filter(|(_, state)| *state != Some(NodeState::Removed)).collect())
    }

    fn repeat_removals(&self) -> Result<()> {
        let status = self.status()?;
        let remove = |node: &NodeInfo, state: Option<NodeState>| {
            if state.is_none() {
                self.change(&status, Admin::Reserve(node.clone()))?;
            } else if status.gone().all(|gone| gone.info.id != node.id) {
                bail!("it runs, and may hold replicas");
            }
            self.set(&status, node.id, NodeState::Removed)
        };
        let left = Vec::from_iter(self.readmitted(&status)?.iter().filter_map(|(node, state)| {
            Some(format!("{} ({:#})", node.name, remove(node, *state).err()?))
        }));
        ensure!(
            left.is_empty(),
            "the disks are trusted, but had missed the removal of {}. Its key is refused, but it is \
             still listed. Finish with `cluster remove`",
            left.join(", ")
        );
        Ok(())
    }

    /// The folder spends the era first, so that no loss of disks can have it given out again.
    fn begin_era<'a>(
        &self,
        status: &ClusterStatus,
        nodes: impl IntoIterator<Item = &'a NodeStatus>,
    ) -> Result<()> {
        if let Some(node) = status.nodes.iter().find(|node| node.is_other_version) {
            bail!(
                "{} runs another version, and may be saving messages, so nothing was changed. \
                 Upgrade it, or stop it to give it up",
                node.info.name
            );
        }
        let is_founded = status.nodes.iter().any(NodeStatus::is_in_cluster);
        ensure!(is_founded, "no node that answers has any data, so there is no disk to trust");
        let is_gone = |node: &NodeStatus| status.gone().any(|it| it.info.id == node.info.id);
        if let Some(node) = status.nodes.iter().find(|it| it.report.is_none() && !is_gone(it)) {
            ensure!(
                self.closures()?.is_empty(),
                "{} runs, but does not answer this machine, so it could serve closed accounts. \
                 Nothing was changed. Reach it or stop it, and repeat this",
                node.info.name
            );
        }
        let claimed_era = self.ensure_ledger_answers(status)?;
        // The operator may have taken long over the evidence.
        let spares_none = status.serving.is_empty() || status.doubts_all();
        let mut serving = if spares_none { Vec::new() } else { self.status()?.serving };
        serving.retain(|shard| status.serving.contains(shard));
        // The briefing cuts a removed node off, unless its disk is all that there is.
        let retired = self.roster()?.retired;
        let (removed, members): (Vec<_>, Vec<_>) =
            nodes.into_iter().partition(|node| retired.contains(&node.info.id));
        let nodes = if members.is_empty() { removed } else { members };
        let lines = nodes.into_iter().map(|node| self.call(&node.info.addr, ORDER_TIMEOUT));
        let lines: Vec<_> = lines.collect::<Result<_>>()?;
        let _lock = lock(&self.dir)?;
        let mut roster = self.roster()?;
        roster.see_era(status.present_era());
        // Another copy of the folder may have begun eras that only the ledger knows of.
        roster.spend(claimed_era);
        let era = roster.begin_era(std::time::UNIX_EPOCH.elapsed()?.as_secs())?;
        self.save(&roster)?;
        self.brief(status, era, &serving)?;
        let gone = status.nodes.iter().filter(|it| is_gone(it) || retired.contains(&it.info.id));
        let order = Order::TrustDisk(gone.map(|node| node.info.id).collect(), era);
        lines.into_iter().try_for_each(|mut line| line.ask(&order).map(drop))
    }
}
