//! The operator's folder, and what can be done to a cluster with it. Every method blocks.

mod accounts;
mod backup;
mod backup_status;
mod invitations;
mod line;
mod status;
mod trust;

use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use lanternpost_replica::{Admin, NodeId, NodeInfo, NodeState};
use lanternpost_wire::{CLUSTER_FILE_VERSION, ClusterFile, ERA_SHIFT, NodeAddress};
use rustls::ClientConfig;
use serde::{Deserialize, Serialize};

pub use self::accounts::AccountInfo;
pub use self::backup::BackupEvent;
pub use self::backup_status::{BackupState, BackupStatus};
pub use self::invitations::{InvitationStatus, Issued};
use self::line::Line;
pub use self::status::{ClusterStatus, NodeStatus, Risk};
use crate::archive::Backup;
use crate::control::{Order, Reply, Report};
use crate::files;
use crate::pki::{Authority, CONTROL_PROTOCOL, Credentials, Holder};
use crate::token::{InvitationKey, Restore, Token};

const ROSTER: &str = "roster.json";
const ROSTER_VERSION: u32 = 1;
const DEFAULT_PORT: u16 = 7400;
const MAX_SHARDS: u16 = 4096;
const REPORT_TIMEOUT: Duration = Duration::from_secs(2);
const ORDER_TIMEOUT: Duration = Duration::from_secs(30);
const POLL: Duration = Duration::from_millis(200);

/// What a cluster is founded with.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Plan {
    /// How many shards it has, for good.
    pub shards: u16,
    /// How many replicas each shard has.
    pub replicas: u8,
    /// Whether signing up takes an invitation.
    pub invitations: bool,
}

/// Where a node is to run. Written `NAME=HOST[:PORT][/ZONE]`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Site {
    /// The node's name.
    pub name: String,
    /// `host:port`, as devices and other nodes reach it.
    pub addr: String,
    /// Its failure domain, or empty.
    pub zone: String,
}

impl FromStr for Site {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let (name, place) =
            text.trim().split_once('=').context("write a node as NAME=HOST[:PORT][/ZONE]")?;
        ensure!(!place.contains("://"), "give the host without a scheme, as in n1=10.0.0.1:7400");
        let (addr, zone) = place.split_once('/').unwrap_or((place, ""));
        let plain = |word: &str| {
            word.len() <= 63 && word.chars().all(|c| c.is_ascii_alphanumeric() || "-_".contains(c))
        };
        ensure!(
            !name.is_empty() && plain(name) && plain(zone),
            "names and zones take up to 63 letters, digits, `-` and `_`"
        );
        let (host, port) = match addr.rsplit_once(':').filter(|_| !addr.ends_with(']')) {
            Some((host, port)) => (
                host,
                port.parse()
                    .ok()
                    .filter(|&port| port > 0)
                    .context("the port must be from 1 to 65535")?,
            ),
            None => (addr, DEFAULT_PORT),
        };
        let addr = format!("{host}:{port}");
        match addr.parse::<std::net::SocketAddr>() {
            Ok(ip) => ensure!(
                !ip.ip().is_unspecified(),
                "give the address at which others reach the node, not {host}"
            ),
            Err(_) => ensure!(
                host.split('.').all(|label| !label.is_empty() && plain(label)),
                "{host:?} is not a host name or address; an IPv6 address goes in [brackets]"
            ),
        }
        Ok(Self { name: name.into(), addr, zone: zone.into() })
    }
}

/// Every node that was ever given a token.
#[derive(Serialize, Deserialize)]
struct Roster {
    version: u32,
    plan: Plan,
    /// The nodes that founded the cluster, or founded it anew from a backup.
    founders: Vec<NodeInfo>,
    /// Raised by each restore.
    era: u64,
    nodes: Vec<NodeInfo>,
    removed: Vec<NodeId>,
}

impl Roster {
    fn current(&self) -> impl Iterator<Item = &NodeInfo> {
        self.nodes.iter().filter(|node| !self.removed.contains(&node.id))
    }

    /// Replaces all nodes. The new ones get new numbers, so that no old node takes one for its peer.
    fn found(&mut self, sites: &[Site]) -> Result<()> {
        ensure!(!sites.is_empty(), "a cluster needs at least one node");
        self.removed = self.nodes.iter().map(|node| node.id).collect();
        self.founders = sites.iter().map(|site| self.add(site)).collect::<Result<_>>()?;
        Ok(())
    }

    fn add(&mut self, site: &Site) -> Result<NodeInfo> {
        let last = self.nodes.iter().map(|node| node.id).max().unwrap_or(0);
        let id = last.checked_add(1).context("the cluster has used up its node numbers")?;
        if let Some(other) =
            self.current().find(|node| node.name == site.name || node.addr == site.addr)
        {
            bail!("node {} at {} already has that name or address", other.name, other.addr);
        }
        // `A` and `a` are one zone, by the spelling that came first.
        let zone = self
            .current()
            .map(|node| &node.zone)
            .find(|zone| zone.eq_ignore_ascii_case(&site.zone));
        let node = NodeInfo {
            id,
            name: site.name.clone(),
            addr: site.addr.clone(),
            zone: zone.unwrap_or(&site.zone).clone(),
        };
        self.nodes.push(node.clone());
        Ok(node)
    }
}

/// The right to operate one cluster.
pub struct Operator {
    dir: PathBuf,
    credentials: Credentials,
    tls: Arc<ClientConfig>,
}

impl Operator {
    /// Creates a cluster's authority in `dir`, and returns a token for each founding node.
    pub fn init(dir: &Path, plan: Plan, sites: &[Site]) -> Result<(Self, Vec<Token>)> {
        ensure!(
            !dir.join(ROSTER).exists(),
            "{} already holds a cluster; choose another folder",
            dir.display()
        );

        ensure!(
            (1..=MAX_SHARDS).contains(&plan.shards),
            "a cluster has from 1 to {MAX_SHARDS} shards"
        );
        ensure!([1, 3, 5].contains(&plan.replicas), "a shard has 1, 3 or 5 replicas");
        let mut roster = Roster {
            version: ROSTER_VERSION,
            plan,
            founders: Vec::new(),
            era: 0,
            nodes: Vec::new(),
            removed: Vec::new(),
        };
        roster.found(sites)?;
        Authority::create(dir)?.issue(Holder::Operator)?.save(dir)?;
        InvitationKey(rand::random()).save(dir)?;
        files::write_json(&dir.join(ROSTER), &roster)?;
        let operator = Self::open(dir)?;
        operator.save(&roster)?;
        let tokens =
            roster.nodes.iter().map(|node| operator.issue(&roster, node)).collect::<Result<_>>()?;
        Ok((operator, tokens))
    }

    /// Opens a folder that [`Operator::init`] made.
    pub fn open(dir: &Path) -> Result<Self> {
        ensure!(
            dir.join(ROSTER).exists(),
            "{} holds no operator's credentials; name the folder that `lanternpost cluster init` made with --operator",
            dir.display()
        );
        let credentials = Credentials::load(dir)?;
        Ok(Self { dir: dir.into(), tls: credentials.client_config(CONTROL_PROTOCOL)?, credentials })
    }

    fn roster(&self) -> Result<Roster> {
        let roster: Roster = files::read_json(&self.dir.join(ROSTER))?;
        ensure!(
            roster.version == ROSTER_VERSION,
            "{ROSTER} is of version {}; upgrade Lanternpost",
            roster.version
        );
        Ok(roster)
    }

    fn save(&self, roster: &Roster) -> Result<()> {
        files::write_json(&self.dir.join(ROSTER), roster)?;
        let nodes = roster
            .current()
            .map(|node| NodeAddress { id: node.id, addr: node.addr.clone() })
            .collect();
        let file = ClusterFile {
            version: CLUSTER_FILE_VERSION,
            ca: self.credentials.authority.clone(),
            nodes,
        };
        files::write(&self.cluster_file(), &file.to_json())?;
        let public = std::os::unix::fs::PermissionsExt::from_mode(0o644);
        Ok(std::fs::set_permissions(self.cluster_file(), public)?)
    }

    /// Records where nodes that have moved now are. A folder that can't be written stays as it is.
    fn note_moves<'a>(&self, members: impl Iterator<Item = &'a NodeInfo>) {
        let Ok(mut roster) = self.roster() else { return };
        let mut has_moved = false;
        for member in members {
            let nodes = roster.nodes.iter_mut().chain(&mut roster.founders);
            for node in nodes.filter(|node| node.id == member.id && node.addr != member.addr) {
                node.addr.clone_from(&member.addr);
                has_moved = true;
            }
        }
        if has_moved {
            self.save(&roster).ok();
        }
    }

    /// The path of the file that devices need. It is kept up to date as nodes come and go.
    pub fn cluster_file(&self) -> PathBuf {
        self.dir.join("cluster.json")
    }

    /// A token for a further node. Asked again for the same site, it gives one for the same node.
    pub fn token(&self, site: &Site) -> Result<Token> {
        let mut roster = self.roster()?;
        let known =
            roster.current().find(|node| node.name == site.name && node.addr == site.addr).cloned();
        let node = match known {
            Some(node) => node,
            None => {
                // Another copy of this folder may have added nodes, so the cluster has the last word.
                let joined = self.status()?.nodes.into_iter().map(|node| node.info);
                let strangers: Vec<_> = joined
                    .filter(|node| roster.nodes.iter().all(|own| own.id != node.id))
                    .collect();
                roster.nodes.extend(strangers);
                roster.add(site)?
            }
        };
        self.save(&roster)?;
        self.issue(&roster, &node)
    }

    /// Gives up all present nodes, and returns tokens for nodes that found the cluster anew from `backup`.
    pub fn restore(&self, backup: &Path, sites: &[Site]) -> Result<Vec<Token>> {
        let backup = Backup::open(backup)?;
        ensure!(
            backup.authority() == self.credentials.authority,
            "that is a backup of another cluster"
        );
        if let Ok(status) = self.status() {
            let running: Vec<_> = status
                .nodes
                .into_iter()
                .filter(|node| node.report.is_some())
                .map(|node| node.info.name)
                .collect();
            bail!("a restore replaces the whole cluster, so first stop {}", running.join(", "));
        }
        let mut roster = self.roster()?;
        backup.verify()?;
        roster.found(sites)?;
        // The time keeps it new even if this folder has come from a backup too.
        let now_s = std::time::UNIX_EPOCH.elapsed()?.as_secs();
        let restores = (roster.era.max(backup.era()) >> ERA_SHIFT) + 1;
        roster.era = restores << ERA_SHIFT | now_s;
        self.save(&roster)?;
        let restore = Some(Restore { backup: backup.id, era: roster.era });
        roster
            .founders
            .iter()
            .map(|node| Ok(Token { restore: restore.clone(), ..self.issue(&roster, node)? }))
            .collect()
    }

    fn issue(&self, roster: &Roster, node: &NodeInfo) -> Result<Token> {
        let seeds = if roster.founders.contains(node) {
            roster.founders.clone()
        } else {
            roster.current().filter(|other| other.id < node.id).cloned().collect()
        };
        Ok(Token {
            node: node.clone(),
            plan: roster.plan,
            seeds,
            credentials: Authority::load(&self.dir)?.issue(Holder::Node(node.id))?,
            invitation_key: InvitationKey::load(&self.dir)?,
            restore: None,
        })
    }

    /// Asks the node at `addr` about itself.
    pub fn report(&self, addr: &str) -> Result<Report> {
        match self.call(addr, REPORT_TIMEOUT)?.ask(&Order::Report)? {
            Reply::Report(report) => Ok(*report),
            other => bail!("unexpected answer: {other:?}"),
        }
    }

    /// Starts moving all replicas off a node, which stays in the cluster.
    pub fn drain(&self, name: &str) -> Result<()> {
        let status = self.status()?;
        self.change(&status, Admin::Drain(status.node(name)?.info.id))
    }

    /// Ends a drain.
    pub fn resume(&self, name: &str) -> Result<()> {
        let status = self.status()?;
        self.change(&status, Admin::Resume(status.node(name)?.info.id))
    }

    /// Moves all replicas off these nodes, retires them for good, and waits for that.
    pub fn remove(
        &self,
        names: &[String],
        timeout: Duration,
        progress: &mut dyn FnMut(&ClusterStatus),
    ) -> Result<()> {
        let status = self.status()?;
        let nodes = names.iter().map(|name| status.node(name)).collect::<Result<Vec<_>>>()?;
        let ids: Vec<NodeId> = nodes.iter().map(|node| node.info.id).collect();
        let joined = || nodes.iter().filter(|node| node.is_in_cluster()).map(|node| node.info.id);
        // A removed node's certificate stops counting, so it must hold nothing by then.
        joined().try_for_each(|id| self.change(&status, Admin::Drain(id)))?;
        self.wait(timeout, |status| {
            progress(status);
            status.unsettled(&ids)
        })?;
        let status = self.status()?;
        joined().try_for_each(|id| self.change(&status, Admin::Remove(id)))?;
        let mut roster = self.roster()?;
        roster.removed.extend(ids);
        self.save(&roster)
    }

    /// Waits until every shard is where the map wants it, with all its replicas voting.
    pub fn wait_settled(&self, timeout: Duration) -> Result<()> {
        self.wait(timeout, |status| status.unsettled(&[]))
    }

    /// Waits until `obstacle` names none.
    pub(crate) fn wait(
        &self,
        timeout: Duration,
        mut obstacle: impl FnMut(&ClusterStatus) -> Option<String>,
    ) -> Result<()> {
        let started = Instant::now();
        while let Some(why) = self
            .status()
            .map_or_else(|error| Some(format!("{error:#}")), |status| obstacle(&status))
        {
            ensure!(
                started.elapsed() < timeout,
                "gave up waiting after {} s: {why}",
                timeout.as_secs()
            );
            std::thread::sleep(POLL);
        }
        Ok(())
    }

    fn change(&self, status: &ClusterStatus, change: Admin) -> Result<()> {
        self.call(self.best_addr(status)?, ORDER_TIMEOUT)?.ask(&Order::Change(change)).map(drop)
    }

    /// The address of the node that is fittest to act for the whole cluster.
    fn best_addr<'a>(&self, status: &'a ClusterStatus) -> Result<&'a str> {
        let via = status.nodes.iter().filter_map(|node| Some((node, node.report.as_ref()?)));
        let (node, _) = via
            .min_by_key(|(node, report)| {
                (report.unready.len(), node.state != Some(NodeState::Active))
            })
            .context("no node answers")?;
        Ok(&node.info.addr)
    }

    fn call(&self, addr: &str, timeout: Duration) -> Result<Line> {
        Line::open(self.tls.clone(), addr, timeout)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sites_parse_or_name_their_fault() {
        let parsed = |text: &str| {
            text.parse::<Site>().map(|site| format!("{} {} {}", site.name, site.addr, site.zone))
        };
        assert_eq!(parsed("a=db.example.org").unwrap(), "a db.example.org:7400 ");
        assert_eq!(parsed(" a=10.0.0.1:81/eu-1 ").unwrap(), "a 10.0.0.1:81 eu-1");
        assert_eq!(parsed("a=[fd00::1]/z").unwrap(), "a [fd00::1]:7400 z");
        for (text, cause) in [
            ("10.0.0.1", "NAME="),
            ("a=fd00::1", "brackets"),
            ("a=h:0", "port"),
            ("a=h:70000", "port"),
            ("a=0.0.0.0", "others reach"),
            ("a=https://h", "scheme"),
            ("../a=h", "letters"),
            ("a=", "not a host"),
        ] {
            assert!(parsed(text).unwrap_err().to_string().contains(cause), "{text}");
        }
    }

    #[test]
    fn a_token_survives_wrapping_but_not_cutting() {
        let dir = tempfile::tempdir().unwrap();
        let plan = Plan { shards: 4, replicas: 3, invitations: true };
        let (_, tokens) = Operator::init(dir.path(), plan, &["a=h".parse().unwrap()]).unwrap();
        let text = tokens[0].to_string();
        let wrapped = format!("\u{feff} {}\r\n  {}\n", &text[..80], &text[80..]);
        assert_eq!(wrapped.parse::<Token>().unwrap().to_string(), text);
        for end in (8..text.len()).step_by(7) {
            assert!(
                text[..end]
                    .parse::<Token>()
                    .is_err_and(|error| error.to_string().contains("cut short"))
            );
        }
    }
}
