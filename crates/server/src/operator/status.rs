//! The whole cluster's state, gathered from its nodes.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use anyhow::{Context, Result, bail};
use lanternpost_replica::{ClusterMap, NodeId, NodeInfo, NodeState, Role, ShardId, ShardStatus};
use serde::Serialize;

use super::Operator;
use crate::control::Report;

/// What the nodes within reach say.
#[derive(Clone, Debug, Serialize)]
pub struct ClusterStatus {
    /// How many shards there are.
    pub shards: usize,
    /// Shards that refuse sends: no leader hears a majority that has room on its disks.
    pub unavailable: usize,
    /// Shards that serve, with fewer healthy replicas than they should have.
    pub degraded: usize,
    /// Shards that serve, and are not yet on the nodes that the map names.
    pub moving: usize,
    /// Grows with every restore from a backup.
    pub era: u64,
    /// Every node that has a token or has joined, in order of number.
    pub nodes: Vec<NodeStatus>,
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
    /// What it says, if it answers.
    pub report: Option<Report>,
    /// Why it doesn't answer.
    pub error: Option<String>,
}

impl NodeStatus {
    pub(crate) fn is_in_cluster(&self) -> bool {
        self.state.is_some_and(|state| state != NodeState::Removed)
    }

    fn has_full_disk(&self) -> bool {
        self.report.as_ref().is_some_and(|report| report.status.disk_full)
    }

    /// The shards that it votes in, by its own word.
    fn votes(&self) -> impl Iterator<Item = (NodeId, ShardId)> {
        let shards = self.report.iter().flat_map(|report| &report.status.shards);
        let voting = shards.filter(|shard| matches!(shard.role, Role::Leader | Role::Follower));
        voting.map(|shard| (self.info.id, shard.shard))
    }

    fn problems(&self) -> Vec<String> {
        let Some(report) = &self.report else { return self.error.iter().cloned().collect() };
        report.unready.iter().chain(&report.status.waiting).cloned().collect()
    }
}

impl Operator {
    /// Asks every node about itself, all at once. Fails only if none answers.
    pub fn status(&self) -> Result<ClusterStatus> {
        let roster = self.roster()?;
        let mut nodes: BTreeMap<NodeId, NodeStatus> = self.ask_all(roster.current()).collect();
        let maps = nodes.values().filter_map(|node| node.report.as_ref()?.map.as_ref());
        let map = maps.max_by_key(|map| (map.era, map.version)).cloned();
        let members = || map.iter().flat_map(|map| map.nodes.values());
        let unasked: Vec<&NodeInfo> = members()
            .filter(|member| member.state != NodeState::Removed)
            .map(|member| &member.info)
            .filter(|info| nodes.get(&info.id).is_none_or(|node| node.info.addr != info.addr))
            .collect();
        nodes.extend(self.ask_all(unasked.into_iter()));
        if nodes.values().all(|node| node.report.is_none()) {
            let errors: Vec<_> = nodes
                .values()
                .map(|node| format!("{}: {}", node.info.addr, node.problems().concat()))
                .collect();
            bail!("no node answers ({})", errors.join("; "));
        }
        for member in members() {
            nodes.entry(member.info.id).or_insert_with(|| unasked_node(&member.info)).state =
                Some(member.state);
        }
        Ok(ClusterStatus::of(usize::from(roster.plan.shards), map.as_ref(), nodes))
    }

    fn ask_all<'a>(
        &self,
        nodes: impl Iterator<Item = &'a NodeInfo>,
    ) -> std::vec::IntoIter<(NodeId, NodeStatus)> {
        let ask = |info: &NodeInfo| match self.report(&info.addr) {
            Ok(report) if report.status.node == info.id => {
                NodeStatus { report: Some(report), ..unasked_node(info) }
            }
            Ok(_) => NodeStatus {
                error: Some("another node is at its address".into()),
                ..unasked_node(info)
            },
            Err(error) => NodeStatus { error: Some(format!("{error:#}")), ..unasked_node(info) },
        };
        std::thread::scope(|scope| {
            let asking: Vec<_> =
                nodes.map(|info| scope.spawn(move || (info.id, ask(info)))).collect();
            asking
                .into_iter()
                .filter_map(|thread| thread.join().ok())
                .collect::<Vec<_>>()
                .into_iter()
        })
    }
}

fn unasked_node(info: &NodeInfo) -> NodeStatus {
    NodeStatus { info: info.clone(), state: None, replicas: 0, leads: 0, report: None, error: None }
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

impl ClusterStatus {
    fn of(
        shards: usize,
        map: Option<&ClusterMap>,
        mut nodes: BTreeMap<NodeId, NodeStatus>,
    ) -> Self {
        let era = map.map_or(0, |map| map.era);
        let mut status =
            Self { shards, unavailable: shards, degraded: 0, moving: 0, era, nodes: Vec::new() };
        let votes: BTreeSet<_> = nodes.values().flat_map(NodeStatus::votes).collect();
        for (leader, shard) in leaders(nodes.values()).into_values() {
            nodes.entry(leader).and_modify(|node| node.leads += 1);
            for &voter in &shard.voters {
                nodes.entry(voter).and_modify(|node| node.replicas += 1);
            }
            let wanted =
                map.and_then(|map| map.placement.get(usize::from(shard.shard))).map_or(0, Vec::len);
            let is_full = |voter: &&NodeId| nodes.get(voter).is_some_and(NodeStatus::has_full_disk);
            let full = shard.voters.iter().filter(is_full).count();
            let writing = shard.healthy_voters.min(shard.voters.len() - full);
            if writing * 2 <= shard.voters.len() {
                continue;
            }
            status.unavailable = status.unavailable.saturating_sub(1);
            // A leader's count is as old as the heartbeats behind it, so each voter must answer too.
            let held = shard.voters.iter().filter(|&&voter| votes.contains(&(voter, shard.shard)));
            let healthy = writing.min(held.count());
            status.degraded += usize::from(healthy < wanted.max(shard.voters.len()));
            status.moving += usize::from(!shard.in_place);
        }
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

    /// Whether every shard serves with all its replicas, and the map has all of its own.
    pub fn is_healthy(&self) -> bool {
        self.unavailable == 0 && self.degraded == 0 && self.map_trouble().is_none()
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
        let busy =
            self.unavailable + self.moving + if leaving.is_empty() { self.degraded } else { 0 };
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
        (busy > 0).then(|| self.summary())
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
                (Some(NodeState::Draining), _) => {
                    if node.replicas == 0 {
                        "drained"
                    } else {
                        "draining"
                    }
                }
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
        self.map_trouble().iter().try_for_each(|trouble| write!(f, "\n{trouble}"))?;
        for node in shown() {
            node.problems()
                .iter()
                .try_for_each(|problem| write!(f, "\n{}: {problem}", node.info.name))?;
        }
        Ok(())
    }
}
