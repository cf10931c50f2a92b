//! A node's settings: `node.toml` in its folder.

use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use lanternpost_node::AccountLimits;
use lanternpost_replica::{MAX_LANES, MAX_NODE_ID, NodeId, NodeInfo, Tuning};
use serde::{Deserialize, Serialize};

use crate::files;

const MAX_SHARDS: u16 = 4096;

/// What a cluster is founded with.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Plan {
    /// How many shards it has, for good.
    pub shards: u16,
    /// How many replicas each shard has.
    pub replicas: u8,
    /// Whether signing up takes an invitation.
    pub invitations: bool,
}

impl Plan {
    /// Fails unless a cluster can have these numbers.
    pub fn check(self) -> Result<()> {
        ensure!(
            (1..=MAX_SHARDS).contains(&self.shards),
            "a cluster has from 1 to {MAX_SHARDS} shards"
        );
        ensure!([1, 3, 5].contains(&self.replicas), "a shard has 1, 3 or 5 replicas");
        Ok(())
    }
}

const FILE: &str = "node.toml";
pub(crate) const VERSION: u32 = 1;

/// All that a node needs besides its credentials and its data.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Settings {
    /// The version of this format.
    pub version: u32,
    /// The one port for devices, nodes and operators.
    pub listen: SocketAddr,
    /// The address that the node had when `listen` was derived from it.
    pub joined_at: Option<String>,
    /// Where to serve metrics and health checks, over plain HTTP.
    pub http: Option<SocketAddr>,
    /// The folder of stored state.
    pub data: PathBuf,
    /// Among how many lanes it divides its shards. All nodes should have the same. Without it, a founder
    /// goes by its CPUs and memory, and any other node has one.
    pub lanes: Option<u8>,
    // Pinning lets a measurement give a node known CPUs. Whether it makes a node faster was not
    // measured. It is off because a pinned node can't use idle CPUs. Set it to measure, or to share
    // a machine. See journal/decisions/overload.md for a use.
    /// The CPUs to run on, or empty for any. Linux only.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub cpus: Vec<usize>,
    // It lets tests cut links without privileges, which has no figure. It is off because whoever
    // writes the file can cut the node off. Only local clusters should set it. See
    // journal/bugs/chaos.md.
    /// A file of faults to act out. Refused unless the node listens on loopback.
    pub faults: Option<PathBuf>,
    /// Whether its cluster was founded to take no sign-up before its first backup is whole.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub awaits_backup: bool,
    /// Who this node is, and where others reach it.
    pub node: NodeInfo,
    /// What the cluster was founded with.
    pub cluster: Plan,
    /// The cluster's founders, if the node is among them. Otherwise the nodes that it first asks.
    pub seeds: Vec<NodeInfo>,
    /// Bounds on connections and memory.
    #[serde(default)]
    pub limits: Limits,
    /// Bounds on calls.
    #[serde(default)]
    pub load: lanternpost_node::Limits,
    /// The limits of an account that has none of its own. Give every node the same.
    #[serde(default)]
    pub accounts: AccountLimits,
    /// Where files are kept, and how much of them.
    #[serde(default, skip_serializing_if = "crate::pieces::FileSettings::is_default")]
    pub files: crate::pieces::FileSettings,
    /// The push services through which devices are woken.
    #[serde(default)]
    pub wakeups: lanternpost_node::PushServices,
    /// Replication's timings and bounds.
    #[serde(default)]
    pub tuning: Tuning,
}

/// Bounds on what one node takes on.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Limits {
    /// The memory for caches, buffers and queues. Each connection takes its own besides.
    pub memory_mib: u64,
    /// How many devices may be connected. The limit on open files may lower it.
    pub connections: usize,
    /// How many connections may be in their handshakes at once.
    pub handshakes: usize,
    /// How many of those one address, or one IPv6 /64, may have. Its others wait their turn.
    pub handshakes_per_address: usize,
    /// How long a handshake may take.
    pub handshake_timeout_ms: u64,
    /// How much may wait for one device that isn't reading before it is disconnected.
    pub device_queue_bytes: usize,
    /// How many threads may serve sockets, each as one of the node's workers, or 0 to follow the number of CPUs.
    pub socket_threads: usize,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            memory_mib: 1024,
            connections: 250_000,
            handshakes: 32_768,
            handshakes_per_address: 1024,
            handshake_timeout_ms: 10_000,
            device_queue_bytes: 16 << 20,
            socket_threads: 0,
        }
    }
}

impl Limits {
    /// One `parts`-th of the memory, in bytes.
    pub(crate) fn memory_share(&self, parts: usize) -> usize {
        usize::try_from(self.memory_mib.saturating_mul(1 << 20)).unwrap_or(usize::MAX) / parts
    }
}

/// Where a node that is reached at `addr` listens by default: on all interfaces, unless that is loopback.
pub(crate) fn listen_for(addr: &str) -> SocketAddr {
    let port = addr.rsplit(':').next().and_then(|port| port.parse().ok()).unwrap_or_default();
    match addr.parse::<SocketAddr>() {
        Ok(addr) if addr.ip().is_loopback() => addr,
        Ok(SocketAddr::V6(_)) => (Ipv6Addr::UNSPECIFIED, port).into(),
        _ => (Ipv4Addr::UNSPECIFIED, port).into(),
    }
}

impl Settings {
    /// Reads and checks the settings in a node's folder.
    pub fn load(dir: &Path) -> Result<Self> {
        let path = dir.join(FILE);
        ensure!(
            path.exists(),
            "{} holds no node; set one up with `lanternpost node join`",
            dir.display()
        );
        let parse = |text: &str| -> Result<Self> {
            let settings: Self = toml::from_str(text)?;
            settings.check()?;
            Ok(settings)
        };
        let mut settings = parse(&files::read_text(&path)?)
            .with_context(|| format!("can't use {}", path.display()))?;
        settings.data = dir.join(&settings.data);
        settings.files.s3.iter_mut().for_each(|s3| s3.credentials = dir.join(&s3.credentials));
        settings.faults = settings.faults.map(|faults| dir.join(faults));
        Ok(settings)
    }

    /// Where to listen as well, if the node's address has changed and `listen` is still as it was derived.
    pub(crate) fn moved_to(&self) -> Option<SocketAddr> {
        // Settings of 0.2.0 have no `joined_at`, but a founder is among its own seeds.
        let seed = self.seeds.iter().find(|seed| seed.id == self.node.id);
        let first = self.joined_at.as_ref().or(seed.map(|seed| &seed.addr))?;
        let now = listen_for(&self.node.addr);
        (self.listen == listen_for(first) && self.listen != now).then_some(now)
    }

    /// The lowest number that was in use when the node's token was made.
    pub(crate) fn first_number(&self) -> NodeId {
        self.seeds.iter().map(|seed| seed.id).fold(self.node.id, NodeId::min)
    }

    fn check(&self) -> Result<()> {
        ensure!(
            self.version == VERSION,
            "its format is version {}; upgrade Lanternpost",
            self.version
        );
        ensure!(
            self.faults.is_none()
                || self.moved_to().iter().chain([&self.listen]).all(|addr| addr.ip().is_loopback()),
            "`faults` is only for nodes that listen on loopback; delete that line"
        );
        let is_local = |stub| {
            [stub, self.listen].iter().chain(&self.moved_to()).all(|it| it.ip().is_loopback())
        };
        ensure!(
            self.wakeups.stub.is_none_or(is_local),
            "`wakeups.stub` and the node must both be on loopback; delete that line"
        );
        let is_address = |it: &String| it.starts_with("mailto:") || it.starts_with("https://");
        ensure!(
            self.wakeups.contact.as_ref().is_none_or(is_address),
            "`wakeups.contact` must begin with mailto: or https://"
        );
        self.cluster.check()?;
        ensure!(self.node.id <= MAX_NODE_ID, "a node's number must be at most {MAX_NODE_ID}");
        ensure!(
            self.lanes.is_none_or(|lanes| (1..=MAX_LANES).contains(&lanes)),
            "`lanes` must be from 1 to {MAX_LANES}"
        );
        ensure!(self.limits.memory_mib >= 64, "`limits.memory_mib` must be at least 64");
        let AccountLimits { total_bytes, bytes_per_s, burst_bytes, chats_per_hour, burst_chats } =
            self.accounts;
        ensure!(
            ![total_bytes, bytes_per_s, burst_bytes, chats_per_hour, burst_chats].contains(&0),
            "each limit under `[accounts]` must be at least 1"
        );
        ensure!(self.limits.handshakes > 0, "`limits.handshakes` must be at least 1");
        ensure!(
            (1..=u32::MAX as usize).contains(&self.limits.handshakes_per_address),
            "`limits.handshakes_per_address` must be from 1 to {}",
            u32::MAX
        );
        check_tuning(&self.tuning)
    }

    /// Writes the settings to a node's folder. Bounds and timings that have their default value are
    /// left out, so that they follow the defaults of later versions.
    pub fn save(&self, dir: &Path) -> Result<()> {
        let mut table = toml::Table::try_from(self)?;
        let defaults = [
            ("limits", toml::Table::try_from(Limits::default())?),
            ("load", toml::Table::try_from(lanternpost_node::Limits::default())?),
            ("accounts", toml::Table::try_from(AccountLimits::default())?),
            ("wakeups", toml::Table::try_from(lanternpost_node::PushServices::default())?),
            ("tuning", toml::Table::try_from(Tuning::default())?),
        ];
        for (section, defaults) in defaults {
            if let Some(toml::Value::Table(values)) = table.get_mut(section) {
                values.retain(|key, value| defaults.get(key) != Some(value));
            }
        }
        files::write(&dir.join(FILE), &toml::to_string(&table)?)
    }

    /// Whether a folder has a node's settings.
    pub fn exist_in(dir: &Path) -> bool {
        dir.join(FILE).exists()
    }
}

/// Refuses values with which no shard could serve or be rebuilt. Most come from a mistaken unit.
fn check_tuning(tuning: &Tuning) -> Result<()> {
    for (name, value, least, unit) in [
        ("silence_ms", tuning.silence_ms, 10, "milliseconds"),
        ("copy_bytes_per_s", tuning.copy_bytes_per_s, 10_000, "bytes a second"),
        ("max_command_bytes", tuning.max_command_bytes as u64, 1 << 10, "bytes"),
    ] {
        ensure!(value >= least, "`tuning.{name}` is in {unit}, and must be at least {least}");
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn tuning_that_would_stop_shards_or_rebuilds_is_refused_by_name() {
        let dir = tempfile::tempdir().unwrap();
        let load = |line: &str| {
            let text = format!(
                "version = {VERSION}\nlisten = '127.0.0.1:7400'\nhttp = '127.0.0.1:7401'\n\
                 data = 'data'\nseeds = []\n\
                 node = {{ id = 1, name = 'a', addr = '127.0.0.1:7400', zone = '' }}\n\
                 cluster = {{ shards = 4, replicas = 3, invitations = false }}\n[tuning]\n{line}"
            );
            std::fs::write(dir.path().join(FILE), text).unwrap();
            Settings::load(dir.path())
        };
        load("silence_ms = 10\ncopy_bytes_per_s = 10000").unwrap();
        for (name, value) in [("silence_ms", 3), ("copy_bytes_per_s", 64), ("max_command_bytes", 0)]
        {
            let error = format!("{:#}", load(&format!("{name} = {value}")).unwrap_err());
            assert!(error.contains(&format!("`tuning.{name}` is in")), "{error}");
        }
    }
}
