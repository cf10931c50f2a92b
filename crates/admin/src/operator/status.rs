//! The whole cluster's state, gathered from its nodes.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use anyhow::{Context, Result};
use lanternpost_files::FileStatus;
use lanternpost_replica::{
    ClusterMap, Liveness, NodeId, NodeInfo, NodeState, Role, ShardId, ShardStatus, Slow,
};
use lanternpost_server::control::Report;
use serde::Serialize;

/// What the nodes within reach say.
#[derive(Clone, Debug, Serialize)]
pub struct ClusterStatus {
    /// How many shards there are.
    pub shards: usize,
    /// Shards that refuse sends: no leader hears a majority whose disks take writes, or it waits for the ledger.
    pub unavailable: usize,
    /// The shards that serve, and most of whose voters have answered.
    #[serde(skip)]
    pub serving: Vec<ShardId>,
    /// Shards that serve, with fewer healthy replicas than the cluster was founded with.
    pub degraded: usize,
    /// Shards that serve, and are not yet on the nodes that the map names.
    pub moving: usize,
    /// Of the degraded shards, those that have all the replicas that so few nodes can hold.
    pub too_few_nodes: usize,
    /// Each node and zone that some serving shard can't do without.
    pub risks: Vec<Risk>,
    /// Grows with every restore from a backup.
    pub era: u64,
    /// The newest version of the protocol that is in use. `cluster upgrade` raises it.
    pub active_version: Option<lanternpost_wire::Version>,
    /// The backup that follows the cluster, if one ever has.
    pub backup: Option<super::BackupStatus>,
    /// The backup that the nodes write to a bucket, if they do.
    pub bucket_backup: Option<super::BucketBackupStatus>,
    /// The old history in a bucket, if the cluster keeps it there.
    pub old_history: Option<super::OldHistoryStatus>,
    /// The followers that shards wait for after a reboot.
    pub followers: Vec<super::FollowerStatus>,
    /// The ledger, or that there is none.
    pub ledger: super::LedgerSummary,
    /// Every node that has a token or has joined, in order of number.
    pub nodes: Vec<NodeStatus>,
}

/// What one more loss would cost.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Risk {
    /// `node NAME` or `zone NAME`.
    pub losing: String,
    /// How many shards would then refuse sends.
    pub shards: usize,
}

/// One node.
#[derive(Clone, Debug, Serialize)]
pub struct NodeStatus {
    /// Who it is.
    #[serde(flatten)]
    pub info: NodeInfo,
    /// What the map says of it, if it has joined.
    pub state: Option<NodeState>,
    /// How many shards it votes in, by the word of their leaders.
    pub replicas: usize,
    /// How many shards it leads.
    pub leads: usize,
    /// Why it is demoted, if most of its peers find it slow.
    pub slow: Option<Slow>,
    /// What it says, if it answers.
    pub report: Option<Report>,
    /// Why it doesn't answer.
    pub error: Option<String>,
    /// Whether it has answered, but as another version.
    #[serde(skip)]
    pub(super) is_other_version: bool,
}

impl NodeStatus {
    pub(crate) fn is_in_cluster(&self) -> bool {
        self.state.is_some_and(|state| state != NodeState::Removed)
    }

    fn has_full_disk(&self) -> bool {
        self.report.as_ref().is_some_and(|report| report.status.disk_full)
    }

    fn has_hung_disk(&self) -> bool {
        self.report.as_ref().is_some_and(|report| report.status.disk_hung)
    }

    /// Whether it answers, stays, and takes writes.
    fn can_vote(&self) -> bool {
        self.report.as_ref().is_some_and(|report| !report.stopping)
            && !self.has_full_disk()
            && !self.has_hung_disk()
    }

    /// The shards that it votes in, by its own word.
    fn votes(&self) -> impl Iterator<Item = (NodeId, ShardId)> {
        let shards =
            self.report.iter().filter(|_| self.can_vote()).flat_map(|report| &report.status.shards);
        let voting = shards.filter(|shard| matches!(shard.role, Role::Leader | Role::Follower));
        voting.map(|shard| (self.info.id, shard.shard))
    }

    /// Whether it answers the operator, and says that it doesn't hear `other`.
    fn misses(&self, other: &Self) -> bool {
        let mut peers = self.report.iter().flat_map(|report| &report.status.peers);
        peers.any(|it| it.0 == other.info.id && it.1 != Liveness::Up)
    }

    fn is_catching_up(&self) -> bool {
        self.report.as_ref().is_some_and(|report| report.status.catching_up)
    }

    fn damaged_histories(&self) -> &[ShardId] {
        self.report.as_ref().map_or(&[], |report| &report.status.damaged_histories)
    }

    fn files(&self) -> Option<&FileStatus> {
        self.report.as_ref().map(|report| &report.files)
    }

    /// Whether its replica votes, but is no whole copy.
    fn lacks_part_of(&self, shard: ShardId) -> bool {
        self.damaged_histories().contains(&shard)
            || self.files().is_some_and(|it| it.short.contains(&shard))
    }

    /// Whether it answers, but can't say where the shard's file log ends.
    fn is_unsure_of(&self, shard: ShardId) -> bool {
        let ends = self.files().and_then(|it| it.log_ends.as_ref());
        ends.is_some_and(|ends| !ends.contains_key(&shard))
    }

    fn is_handing_over(&self) -> bool {
        self.files().is_some_and(|it| it.handing_over > 0)
    }

    fn hand_over_error(&self) -> String {
        let error = self.files().and_then(|it| it.hand_over_error.as_ref());
        error.map_or(String::new(), |error| format!(", but its disk fails ({error})"))
    }

    fn file_problems(&self) -> impl Iterator<Item = String> {
        let FileStatus { short, handing_over, lost, unreadable, is_full, .. } =
            self.files().cloned().unwrap_or_default();
        let all = [
            (short.len(), format!("it is fetching the files of {} shards", short.len())),
            (
                handing_over,
                format!(
                    "it is handing over the files of {handing_over} shards{}",
                    self.hand_over_error()
                ),
            ),
            (
                is_full.into(),
                "it takes no files, since its disk is down to the reserve; make room or add nodes"
                    .into(),
            ),
            (
                self.bucket_error().is_some().into(),
                format!("its bucket fails: {}", self.bucket_error().unwrap_or_default()),
            ),
            (lost, format!("no node has {lost} pieces of its files")),
            (
                unreadable,
                format!(
                    "the bucket lists and fails to read {unreadable} pieces of its files; check the store"
                ),
            ),
        ];
        all.into_iter().filter(|(count, _)| *count > 0).map(|(_, text)| text)
    }

    fn bucket_error(&self) -> Option<&str> {
        self.files()?.bucket_error.as_deref()
    }

    fn problems(&self) -> Vec<String> {
        let Some(report) = &self.report else { return self.error.iter().cloned().collect() };
        report
            .unready
            .iter()
            .chain(&report.status.waiting)
            .cloned()
            .chain(self.file_problems())
            .collect()
    }
}

pub(super) fn unasked_node(info: &NodeInfo) -> NodeStatus {
    NodeStatus {
        info: info.clone(),
        state: None,
        replicas: 0,
        leads: 0,
        slow: None,
        report: None,
        error: None,
        is_other_version: false,
    }
}

/// Each shard's leader of the highest term, and what it says.
pub(super) fn leaders<'a>(
    nodes: impl Iterator<Item = &'a NodeStatus>,
) -> BTreeMap<ShardId, (NodeId, ShardStatus)> {
    let mut claims: Vec<_> = nodes
        .filter_map(|node| node.report.as_ref())
        .flat_map(|report| {
            report.status.shards.iter().map(|shard| (report.status.node, shard.clone()))
        })
        .filter(|(_, shard)| shard.role == Role::Leader)
        .collect();
    claims.sort_by_key(|(_, shard)| shard.term);
    claims.into_iter().map(|claim| (claim.1.shard, claim)).collect()
}

/// The shards whose leaders answer their peers but not the operator, as a peer replica replica sees them.
fn out_of_reach(nodes: &BTreeMap<NodeId, NodeStatus>) -> Vec<(ShardId, (NodeId, ShardStatus))> {
    let statuses = nodes.values().filter_map(|node| Some(&node.report.as_ref()?.status));
    let replicas =
        statuses.flat_map(|status| status.shards.iter().map(move |shard| (status, shard)));
    replicas
        .filter_map(|(status, shard)| {
            let leader = (*status.leaders.get(usize::from(shard.shard))?)?;
            nodes.get(&leader)?.report.is_none().then(|| (shard.shard, (leader, shard.clone())))
        })
        .collect()
}

/// What a node fails together with. Zones that differ only in case are one.
fn failure_domains(node: &NodeInfo) -> impl Iterator<Item = String> {
    let zone = (!node.zone.is_empty()).then(|| format!("zone {}", node.zone.to_lowercase()));
    [format!("node {}", node.name)].into_iter().chain(zone)
}

/// How many of `nodes` can work together. Two that don't reach each other count as one.
fn linked(nodes: &[&NodeStatus]) -> usize {
    let is_cut =
        |at: usize| nodes[..at].iter().any(|it| it.misses(nodes[at]) || nodes[at].misses(it));
    (0..nodes.len()).filter(|at| !is_cut(*at)).count()
}

/// What a shard can't do without, if it has `voters`, the `held` answer, and so many are `healthy`.
fn needed(held: &[&NodeStatus], healthy: usize, voters: usize) -> BTreeSet<String> {
    // A leader doesn't say which voters it has left out, so links are blamed only if nothing else can be.
    let lacks_only_links = healthy == linked(held) && !held.iter().any(|it| it.is_catching_up());
    let is_needed = |domain: &String| {
        let mut rest = held.to_vec();
        rest.retain(|node| failure_domains(&node.info).all(|it| it != *domain));
        let left = match lacks_only_links {
            true => linked(&rest),
            false => healthy.saturating_sub(held.len() - rest.len()),
        };
        left * 2 <= voters
    };
    held.iter().flat_map(|node| failure_domains(&node.info)).filter(is_needed).collect()
}

impl ClusterStatus {
    pub(super) fn of(
        shards: usize,
        map: Option<&ClusterMap>,
        mut nodes: BTreeMap<NodeId, NodeStatus>,
    ) -> Self {
        let (mut leaders, mut risks) = (leaders(nodes.values()), BTreeMap::new());
        let with_ledger = Vec::from_iter((0..shards as ShardId).map(|shard| {
            nodes.get(&leaders.get(&shard)?.0)?.report.as_ref()?.ledger.shards.get(&shard)
        }));
        let closed = Vec::from_iter(with_ledger.iter().map(|it| it.is_some_and(|it| !it.serves)));
        let mut status = Self {
            ledger: super::LedgerSummary::of(
                nodes.values().flat_map(|it| &it.report),
                &with_ledger,
            ),
            shards,
            unavailable: shards,
            serving: Vec::new(),
            degraded: 0,
            moving: 0,
            too_few_nodes: 0,
            risks: Vec::new(),
            era: map.map_or(0, |map| map.era),
            active_version: (nodes.values().filter(|it| it.is_in_cluster()))
                .filter_map(|it| Some(it.report.as_ref()?.status.active_version))
                .max(),
            bucket_backup: super::BucketBackupStatus::of(
                shards,
                nodes.values().flat_map(|it| &it.report),
            ),
            old_history: super::OldHistoryStatus::of(
                shards,
                nodes.values().flat_map(|it| &it.report),
            ),
            followers: super::FollowerStatus::of(nodes.values().flat_map(|it| &it.report)),
            backup: super::BackupStatus::of(nodes.values().flat_map(|it| &it.report)),
            nodes: Vec::new(),
        };
        // A slow node may be the last to hear of it.
        let reports = nodes.values().filter_map(|node| node.report.as_ref());
        for slow in reports.flat_map(|report| report.status.slow.clone()).collect::<Vec<_>>() {
            nodes.entry(slow.node).and_modify(|node| node.slow = Some(slow));
        }
        let votes: BTreeSet<_> = nodes.values().flat_map(NodeStatus::votes).collect();
        for (shard, claim) in out_of_reach(&nodes) {
            leaders.entry(shard).or_insert(claim);
        }
        for (leader, shard) in leaders.into_values() {
            nodes.entry(leader).and_modify(|node| node.leads += 1);
            for &voter in &shard.voters {
                nodes.entry(voter).and_modify(|node| node.replicas += 1);
            }
            let voters = || shard.voters.iter().filter_map(|voter| nodes.get(voter));
            let stuck =
                voters().filter(|node| node.has_full_disk() || node.has_hung_disk()).count();
            let writing = shard.healthy_voters.min(shard.voters.len() - stuck);
            let is_majority = |count: usize| count * 2 > shard.voters.len();
            if !is_majority(writing) || closed.get(usize::from(shard.shard)) == Some(&true) {
                continue;
            }
            status.unavailable = status.unavailable.saturating_sub(1);
            // A leader's count is as old as the heartbeats behind it, so each voter must answer too.
            let held = || voters().filter(|node| votes.contains(&(node.info.id, shard.shard)));
            let healthy = writing.min(held().count());
            status.serving.extend(is_majority(healthy).then_some(shard.shard));
            let homes = map.and_then(|map| map.placement.get(usize::from(shard.shard)));
            let possible = homes.map_or(0, Vec::len).max(shard.voters.len());
            let is_home = |node: &NodeStatus| homes.is_some_and(|it| it.contains(&node.info.id));
            let is_damaged = voters().any(|node| {
                node.lacks_part_of(shard.shard) || is_home(node) && node.is_unsure_of(shard.shard)
            });
            if is_damaged || healthy < possible.max(map.map_or(0, |map| map.replicas.into())) {
                status.degraded += 1;
                status.too_few_nodes += usize::from(healthy == possible && !is_damaged);
            }
            status.moving += usize::from(!shard.in_place);
            for domain in needed(&Vec::from_iter(held()), healthy, shard.voters.len()) {
                *risks.entry(domain).or_default() += 1;
            }
        }
        status.risks = risks.into_iter().map(|(losing, shards)| Risk { losing, shards }).collect();
        status.nodes = nodes.into_values().collect();
        status
    }

    /// The newest node of this name.
    pub fn node(&self, name: &str) -> Result<&NodeStatus> {
        let mut named = self.nodes.iter().filter(|node| node.info.name == name);
        named.next_back().with_context(|| {
            format!("no node is named {name:?}; `lanternpost cluster status` lists them")
        })
    }

    /// The address of the node that is fittest to act for the whole cluster.
    pub(super) fn best_addr(&self) -> Result<&str> {
        let via = self.nodes.iter().filter_map(|node| Some((node, node.report.as_ref()?)));
        let (node, _) = via
            .min_by_key(|(node, report)| {
                let is_active = node.state == Some(NodeState::Active);
                (report.unready.len(), report.status.leaderless, !is_active)
            })
            .context("no node answers")?;
        Ok(&node.info.addr)
    }

    /// Whether every shard serves with all its replicas, and the map has all of its own.
    pub fn is_healthy(&self) -> bool {
        self.unavailable == 0
            && self.degraded == 0
            && self.map_trouble().or_else(|| self.map_shortage()).is_none()
    }

    /// Whether a node has found that no one has some piece of a file.
    pub fn has_lost_files(&self) -> bool {
        self.nodes.iter().filter_map(NodeStatus::files).any(|files| files.lost > 0)
    }

    /// Whether a node has found a piece that its bucket lists and fails to read.
    pub fn has_unreadable_files(&self) -> bool {
        self.nodes.iter().filter_map(NodeStatus::files).any(|files| files.unreadable > 0)
    }

    /// Whether a node can't use its bucket.
    pub fn has_failing_bucket(&self) -> bool {
        self.nodes.iter().any(|it| it.bucket_error().is_some())
    }

    /// Names the nodes that answer the operator, and that `node` doesn't hear.
    fn missing_links(&self, node: &NodeStatus) -> Option<String> {
        let missed = self.nodes.iter().filter(|it| it.report.is_some() && node.misses(it));
        let names = Vec::from_iter(missed.map(|it| it.info.name.as_str()));
        (!names.is_empty()).then(|| format!("it has no link to {}", names.join(", ")))
    }

    fn map_shortage(&self) -> Option<String> {
        let maps = self.nodes.iter().filter_map(|node| node.report.as_ref()?.map.as_ref());
        let keepers =
            &maps.max_by_key(|map| (lanternpost_wire::era_rank(map.era), map.version))?.keepers;
        let node =
            self.nodes.iter().find(|node| keepers.contains(&node.info.id) && !node.can_vote())?;
        Some(format!("the map is short of its replica on {}", node.info.name))
    }

    /// What one more loss would cost, in sentences.
    pub(crate) fn cost_of_a_loss(&self) -> Vec<String> {
        let mut lines: Vec<_> = (self.risks.iter())
            .map(|Risk { losing, shards }| format!("Losing {losing} would stop {shards} shards."))
            .collect();
        if self.too_few_nodes > 0 {
            lines
                .push("There are fewer nodes than a shard should have replicas; add nodes.".into());
        } else if lines.is_empty() && self.is_healthy() {
            lines.push("Every shard would go on without any one node.".into());
        }
        lines
    }

    fn map_trouble(&self) -> Option<String> {
        let node =
            self.nodes.iter().filter(|node| node.is_in_cluster()).find(|node| {
                node.report.as_ref().is_some_and(|report| !report.status.map_is_whole)
            })?;
        Some(format!("the map is moving to or from {}", node.info.name))
    }

    /// What has yet to happen before the cluster is at rest, with the `leaving` nodes gone.
    pub(crate) fn unsettled(&self, leaving: &[NodeId]) -> Option<String> {
        for node in &self.nodes {
            let name = &node.info.name;
            if leaving.contains(&node.info.id) {
                if node.replicas > 0 {
                    return Some(format!("{name} still holds {} replicas", node.replicas));
                }
            } else if node.report.is_some() && node.state.is_none() {
                return Some(format!("{name} has not joined"));
            }
        }
        if let Some(trouble) = self.map_trouble() {
            return Some(trouble);
        }
        // No wait gives a shard more replicas than there are nodes.
        let mending = if leaving.is_empty() { self.degraded - self.too_few_nodes } else { 0 };
        let busy = self.unavailable + self.moving + mending;
        let mut maps = self
            .nodes
            .iter()
            .filter(|node| node.is_in_cluster())
            .filter_map(|node| node.report.as_ref());
        let version = |report: &Report| report.map.as_ref().map(|map| map.version);
        let first = maps.next().and_then(version);
        if maps.any(|report| version(report) != first) {
            return Some("the newest map has not reached every node".into());
        }
        (busy > 0)
            .then(|| self.progress())
            .or_else(|| self.map_shortage().filter(|_| leaving.is_empty()))
            .or_else(|| self.files_to_hand_over(leaving))
    }

    pub(super) fn files_to_hand_over(&self, leaving: &[NodeId]) -> Option<String> {
        let is_awaited = |node: &&NodeStatus| match leaving {
            [] => !node.has_hung_disk(),
            _ => leaving.contains(&node.info.id) && node.can_hand_over(),
        };
        let mut nodes = self.nodes.iter().filter(is_awaited);
        let node = nodes.find(|node| node.is_in_cluster() && node.is_handing_over())?;
        Some(format!("{} is still handing over files{}", node.info.name, node.hand_over_error()))
    }

    /// The summary, why each node that should have answered has not, and how repairs stand.
    pub(crate) fn progress(&self) -> String {
        let nodes = self.nodes.iter().filter(|node| node.is_in_cluster());
        let silent =
            nodes.filter_map(|node| Some(format!("{}: {}", node.info.name, node.error.as_ref()?)));
        let damaged = self.nodes.iter().filter(|node| !node.damaged_histories().is_empty());
        let repairs =
            damaged.map(|node| format!("{}: {}", node.info.name, node.problems().join("; ")));
        let repairs = repairs.chain(self.stranded_files(&[]).filter(|_| self.unavailable == 0));
        let ledger =
            (self.unavailable > 0 && self.ledger.has_failed()).then(|| self.ledger.to_string());
        let all = [self.summary()].into_iter().chain(ledger).chain(silent).chain(repairs);
        Vec::from_iter(all).join("; ")
    }

    pub(crate) fn summary(&self) -> String {
        let Self { shards, unavailable, degraded, moving, .. } = self;
        format!(
            "{shards} shards: {unavailable} unavailable, {degraded} short of a replica, {moving} moving"
        )
    }
}

impl fmt::Display for ClusterStatus {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let header = [
            "NODE",
            "NUMBER",
            "ADDRESS",
            "ZONE",
            "STATE",
            "REPLICAS",
            "LEADS",
            "DEVICES",
            "MEMORY",
            "DISK FREE",
            "VERSION",
            "PROTOCOL",
        ];
        let mut rows = vec![header.map(String::from)];
        let shown = || {
            self.nodes
                .iter()
                .filter(|node| node.state != Some(NodeState::Removed) || node.replicas > 0)
        };
        for node in shown() {
            let state = match (node.state, &node.report) {
                (None, _) => "not joined",
                (Some(NodeState::Dead), None) => "dead",
                (Some(NodeState::Removed), _) => "leaving",
                (_, None) => "unreachable",
                _ if node.has_full_disk() => "disk full",
                _ if node.has_hung_disk() => "disk hung",
                (Some(NodeState::Draining), _) => {
                    if node.replicas == 0 && !node.is_handing_over() {
                        "drained"
                    } else {
                        "draining"
                    }
                }
                (_, Some(report)) if node.slow.is_some() && report.unready.is_empty() => "slow",
                (_, Some(report)) => {
                    if report.unready.is_empty() {
                        "ready"
                    } else {
                        "not ready"
                    }
                }
            };
            let figure = |of: fn(&Report) -> String| node.report.as_ref().map_or("-".into(), of);
            rows.push([
                node.info.name.clone(),
                node.info.id.to_string(),
                node.info.addr.clone(),
                if node.info.zone.is_empty() { "-".into() } else { node.info.zone.clone() },
                state.into(),
                node.replicas.to_string(),
                node.leads.to_string(),
                figure(|report| report.connections.to_string()),
                figure(|report| format!("{} MiB", report.memory_bytes >> 20)),
                figure(|report| format!("{} GiB", report.disk_free_bytes >> 30)),
                figure(|report| report.release.clone()),
                figure(|report| report.status.version.to_string()),
            ]);
        }
        let width = |column: usize| rows.iter().map(|row| row[column].len()).max().unwrap_or(0);
        for row in &rows {
            let cells: Vec<_> = row
                .iter()
                .enumerate()
                .map(|(column, cell)| format!("{cell:0$}", width(column)))
                .collect();
            writeln!(f, "{}", cells.join("  ").trim_end())?;
        }
        write!(f, "\n{}", self.summary())?;
        write!(f, "\n{}", self.ledger)?;
        for cause in &self.ledger.cut_off {
            write!(f, "\na node can't reach the ledger, and leaves the lead to others ({cause})")?;
        }
        if self.ledger.awaits_backup {
            write!(f, "\n{}", super::AWAITS_BACKUP)?;
        }
        self.backup.iter().try_for_each(|backup| write!(f, "\n{backup}"))?;
        self.bucket_backup.iter().try_for_each(|backup| write!(f, "\n{backup}"))?;
        self.old_history.iter().try_for_each(|history| write!(f, "\n{history}"))?;
        self.followers.iter().try_for_each(|follower| write!(f, "\n{follower}"))?;
        self.upgrade_advice().iter().try_for_each(|advice| write!(f, "\n{advice}"))?;
        self.key_trouble().iter().try_for_each(|advice| write!(f, "\n{advice}"))?;
        self.unfinished_rotation().iter().try_for_each(|advice| write!(f, "\n{advice}"))?;
        self.unlike_lanes().iter().try_for_each(|advice| write!(f, "\n{advice}"))?;
        let troubles = self.map_trouble().or_else(|| self.map_shortage());
        self.cost_of_a_loss().iter().chain(&troubles).try_for_each(|line| write!(f, "\n{line}"))?;
        for node in shown() {
            let demoted = node.slow.map(|slow| format!("demoted, since {slow}"));
            node.problems()
                .iter()
                .chain(&demoted)
                .chain(&self.missing_links(node))
                .try_for_each(|problem| write!(f, "\n{}: {problem}", node.info.name))?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_command_goes_to_the_node_that_reaches_the_most_leaders() {
        let node = |(id, leaderless): (NodeId, usize)| {
            let (name, addr) = (format!("n{id}"), format!("n{id}:1"));
            let mut report = Report::default();
            report.status.leaderless = leaderless;
            let unasked = unasked_node(&NodeInfo { id, name, addr, zone: String::new() });
            (id, NodeStatus { state: Some(NodeState::Active), report: Some(report), ..unasked })
        };
        let status = ClusterStatus::of(24, None, [(1, 8), (2, 8), (3, 0)].map(node).into());
        assert_eq!(status.best_addr().unwrap(), "n3:1");
    }

    /// What one shard can't do without, if node 3 leads it and counts `healthy_voters` of the three.
    fn risks(healthy_voters: usize, cut: &[NodeId], behind: NodeId) -> Vec<String> {
        let node = |id: NodeId| {
            let (name, addr) = (format!("n{id}"), format!("n{id}:1"));
            let (mut report, voters) = (Report::default(), vec![1, 2, 3]);
            let role = if id == 3 { Role::Leader } else { Role::Follower };
            let (shard, term, applied, in_place) = (0, 1, 0, true);
            let missed = cut.iter().filter(|other| cut.contains(&id) && **other != id);
            report.status.peers = missed.map(|other| (*other, Liveness::Down)).collect();
            report.status.shards =
                vec![ShardStatus { shard, role, term, applied, voters, healthy_voters, in_place }];
            (report.status.node, report.status.catching_up) = (id, id == behind);
            let unasked = unasked_node(&NodeInfo { id, name, addr, zone: String::new() });
            (id, NodeStatus { state: Some(NodeState::Active), report: Some(report), ..unasked })
        };
        let status = ClusterStatus::of(1, None, [1, 2, 3].map(node).into());
        status.risks.into_iter().map(|risk| risk.losing).collect()
    }

    #[test]
    fn beside_one_cut_link_only_the_node_that_reaches_both_ends_is_needed() {
        assert_eq!(risks(2, &[1, 2], 0), ["node n3"]);
        assert!(risks(3, &[], 0).is_empty());
        // A voter may be left out for another cause, and then the other end is needed too.
        for cut in [&[1, 2][..], &[]] {
            let risks = risks(2, cut, 2);
            assert!(["node n1", "node n3"].iter().all(|it| risks.iter().any(|risk| risk == it)));
        }
        assert_eq!(risks(2, &[], 0).len(), 3);
    }

    #[test]
    fn a_voter_with_damaged_history_holds_up_a_wait_but_no_removal() {
        let status = |damaged_histories: Vec<ShardId>| {
            let (mut report, voters) = (Report::default(), vec![1]);
            let (shard, role, term, applied, in_place) = (0, Role::Leader, 1, 0, true);
            let shards = vec![ShardStatus {
                shard,
                role,
                term,
                applied,
                voters,
                healthy_voters: 1,
                in_place,
            }];
            (report.status.node, report.status.shards) = (1, shards);
            (report.status.map_is_whole, report.status.waiting) = (true, vec!["damage".into()]);
            report.status.damaged_histories = damaged_histories;
            let info =
                NodeInfo { id: 1, name: "a".into(), addr: "a:1".into(), zone: String::new() };
            let (state, report) = (Some(NodeState::Active), Some(report));
            ClusterStatus::of(
                1,
                None,
                [(1, NodeStatus { state, report, ..unasked_node(&info) })].into(),
            )
        };
        let (sound, damaged) = (status(Vec::new()), status(vec![0]));
        assert!(sound.is_healthy() && sound.unsettled(&[]).is_none());
        assert!(!damaged.is_healthy() && damaged.unavailable == 0);
        assert!(damaged.unsettled(&[]).unwrap().ends_with("a: damage"));
        assert_eq!(damaged.unsettled(&[2]), None);
    }

    #[test]
    fn a_wait_says_why_a_node_has_not_answered() {
        let info = NodeInfo { id: 1, name: "a".into(), addr: "a:1".into(), zone: String::new() };
        let (state, error) = (Some(NodeState::Active), Some("upgrade it".into()));
        let node = NodeStatus { state, error, ..unasked_node(&info) };
        let why = ClusterStatus::of(1, None, [(1, node)].into()).unsettled(&[]).unwrap();
        assert!(why.ends_with("a: upgrade it"), "{why}");
    }
}
