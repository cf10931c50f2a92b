//! Raising the cluster's active version.

use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use lanternpost_server::control::{Order, Report};
use lanternpost_wire::Version;
use lanternpost_wire::next::version_from_env;

use super::{ClusterStatus, NodeStatus, ORDER_TIMEOUT, Operator};

/// How long the nodes have to answer, and then to hear of the new version.
const PATIENCE: Duration = Duration::from_secs(30);
/// Longer than nodes take to call a backup stopped.
const FORGETTING: Duration = Duration::from_secs(10);

impl ClusterStatus {
    fn members(&self) -> impl Iterator<Item = &NodeStatus> {
        self.nodes.iter().filter(|node| node.is_in_cluster())
    }

    fn reports(&self) -> impl Iterator<Item = &Report> {
        self.members().flat_map(|node| &node.report)
    }

    fn newest_version(&self) -> Option<Version> {
        self.reports().map(|report| report.status.version).max()
    }

    fn older_nodes(&self, version: Version) -> impl Iterator<Item = &NodeStatus> {
        let is_older = move |it: &&NodeStatus| {
            it.is_other_version || it.report.iter().any(|it| it.status.version < version)
        };
        self.members().filter(is_older)
    }

    /// The nodes and the backup, if they are known not to speak `version`.
    fn older_than(&self, version: Version) -> Option<String> {
        let nodes = self.older_nodes(version).map(|node| node.info.name.as_str());
        let backup = self.reports().flat_map(|report| report.backup_version).any(|it| it < version);
        let names = Vec::from_iter(nodes.chain(backup.then_some("the backup"))).join(", ");
        (!names.is_empty()).then(|| format!("these still run an older release: {names}"))
    }

    /// A node or backup whose version is not known.
    fn unheard(&self) -> Option<String> {
        let node = self.members().find(|node| node.report.is_none());
        let node =
            node.map(|it| format!("{} does not answer; start it or remove it", it.info.name));
        let is_silent =
            self.backup.is_some() && self.reports().all(|it| it.backup_version.is_none());
        node.or(is_silent.then(|| "the backup is not running; start it".into()))
    }

    /// How an upgrade stands, if one has begun.
    pub(super) fn upgrade_advice(&self) -> Option<String> {
        let (active, newest) = (self.active_version?, self.newest_version()?);
        let next = match self.older_than(newest) {
            None => format!("`cluster upgrade` would activate version {newest}"),
            Some(older) => format!("Version {newest} can't be activated yet, since {older}"),
        };
        let waiting = "so some of the newer release's fixes are off";
        (active < newest)
            .then(|| format!("Protocol version {active} is active, {waiting}. {next}."))
    }
}

/// Those that don't speak `version`. Nodes go on naming a backup for a while after it was replaced.
fn still_older(
    mut status: ClusterStatus,
    version: Version,
    mut look: impl FnMut() -> Result<ClusterStatus>,
) -> Result<Option<String>> {
    let started = Instant::now();
    while status.older_nodes(version).next().is_none()
        && status.older_than(version).is_some()
        && started.elapsed() < FORGETTING
    {
        std::thread::sleep(Duration::from_millis(200));
        status = look()?;
    }
    Ok(status.older_than(version))
}

impl Operator {
    /// Activates the newest version that this program or any node speaks, and waits until every node has
    /// stored that. Returns the active version before and after.
    pub fn upgrade(&self) -> Result<(Version, Version)> {
        let status = self.status()?;
        let (own, before) = (version_from_env(), status.active_version.unwrap_or(0));
        ensure!(before > 0, "the cluster has not been founded yet; see `cluster status`");
        ensure!(
            status.newest_version() <= Some(own),
            "nothing was changed, since this program is older than the nodes'; upgrade it first"
        );
        if let Some(older) = still_older(status, own, || self.status())? {
            bail!("nothing was changed, since {older}");
        }
        if before < own {
            let activate = |status: &ClusterStatus| {
                self.call(status.best_addr()?, ORDER_TIMEOUT)?.ask(&Order::Activate(own))
            };
            self.wait(PATIENCE, |status| {
                let obstacle = status.older_than(own).or_else(|| status.unheard());
                obstacle.or_else(|| activate(status).err().map(|error| format!("{error:#}")))
            })?;
        }
        self.wait(PATIENCE, |status| {
            let is_late =
                |it: &&NodeStatus| it.report.iter().any(|it| it.status.active_version < own);
            let late = status.members().find(is_late)?;
            Some(format!("{} has yet to hear of it; repeat the command", late.info.name))
        })?;
        // A node answers after a write to its log. The last may have begun too early to hold the version.
        self.status().map(|_| (before, own))
    }
}

#[cfg(test)]
mod tests {
    use lanternpost_replica::{NodeInfo, NodeState};

    use super::super::status::unasked_node;
    use super::*;

    #[test]
    fn a_node_whose_report_is_too_old_to_read_counts_as_older() {
        let info = NodeInfo { id: 1, name: "n1".into(), addr: String::new(), zone: String::new() };
        let node = NodeStatus {
            state: Some(NodeState::Active),
            is_other_version: true,
            ..unasked_node(&info)
        };
        assert!(
            ClusterStatus::of(1, None, [(1, node)].into()).older_than(4).unwrap().ends_with("n1")
        );
    }

    #[test]
    fn a_follower_that_has_just_been_replaced_is_not_called_old() {
        let status = |backup_version| {
            let info =
                NodeInfo { id: 1, name: "n1".into(), addr: String::new(), zone: String::new() };
            let mut report = Report { backup_version, ..Report::default() };
            report.status.version = 5;
            let (state, report) = (Some(NodeState::Active), Some(report));
            ClusterStatus::of(
                1,
                None,
                [(1, NodeStatus { state, report, ..unasked_node(&info) })].into(),
            )
        };
        assert!(status(Some(4)).older_than(5).is_some());
        assert_eq!(still_older(status(Some(4)), 5, || Ok(status(Some(5)))).unwrap(), None);
    }
}
