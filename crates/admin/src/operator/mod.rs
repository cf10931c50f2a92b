//! The operator's folder, and what can be done to a cluster with it. Every method blocks.

mod accounts;
mod audit;
mod backup;
mod backup_event;
mod backup_pieces;
mod backup_status;
mod bucket_backup;
mod bucket_status;
mod closures;
mod contact;
mod declarations;
mod first_backup;
mod follower_status;
mod followers;
mod front;
mod headway;
mod history_status;
mod holdings;
mod init;
mod invitations;
mod lanes;
mod ledger;
mod ledger_leaving;
mod ledger_links;
mod ledger_search;
mod ledger_status;
mod ledger_witness;
mod line;
mod lineage;
mod old_copies;
mod old_history;
mod operators;
mod restore;
mod roster;
mod rotation;
mod sealing;
mod settings;
mod states;
mod status;
mod suspensions;
mod trust;
mod upgrade;
mod wait;
mod whereabouts;

use std::fs::File;
use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use lanternpost_replica::{Admin, AdminError, NodeId, NodeInfo, NodeState};
use lanternpost_wire::{CLUSTER_FILE_VERSION, Certified, ClusterFile, NodeAddress};
use rustls::ClientConfig;

pub use self::accounts::AccountInfo;
pub use self::backup_event::BackupEvent;
pub(crate) use self::backup_status::AWAITS_BACKUP;
pub use self::backup_status::{BackupState, BackupStatus};
pub use self::bucket_status::BucketBackupStatus;
pub use self::follower_status::FollowerStatus;
pub use self::history_status::{OldHistoryState, OldHistoryStatus};
pub use self::invitations::{InvitationStatus, Issued};
pub use self::ledger_search::LedgerHint;
pub use self::ledger_status::{LedgerState, LedgerSummary};
use self::line::Line;
pub use self::operators::{OperatorInfo, Spread};
pub use self::restore::{RestoreOptions, Restoring};
use self::roster::{ROSTER, Roster};
pub use self::status::{ClusterStatus, NodeStatus, Risk};
use lanternpost_server::audit::{AuditLog, STANDING_PART, change_digest};
use lanternpost_server::control::{Order, Reply, Report};
use lanternpost_server::files;
use lanternpost_server::pki::{AUTHORITY_KEY, CONTROL_PROTOCOL, Credentials, Keys};
use lanternpost_server::settings::Plan;
use lanternpost_server::token::{InvitationKey, Token};

const DEFAULT_PORT: u16 = 7400;
const REPORT_TIMEOUT: Duration = Duration::from_secs(2);
const ORDER_TIMEOUT: Duration = Duration::from_secs(30);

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

/// The right to operate one cluster.
#[derive(Clone)]
pub struct Operator {
    dir: PathBuf,
    /// As they were when it was opened. Their first authority never changes.
    credentials: Credentials,
    keys: Arc<Keys>,
    authority_key: PathBuf,
    /// The part of the audit log that decides who counts.
    log: Arc<Mutex<AuditLog>>,
    tls: Arc<ClientConfig>,
}

impl Operator {
    /// Opens a folder that [`Operator::init`] made.
    pub fn open(dir: &Path) -> Result<Self> {
        ensure!(
            dir.join(ROSTER).exists(),
            "{} holds no operator's credentials; name the folder that `lanternpost cluster init` made with --operator",
            dir.display()
        );
        Self::with_keys_in(dir)
    }

    fn with_keys_in(dir: &Path) -> Result<Self> {
        let operator = Self::with_keys(dir, Keys::load(dir)?)?;
        operator.reload().map(|()| operator)
    }

    fn with_keys(dir: &Path, keys: Arc<Keys>) -> Result<Self> {
        Ok(Self {
            dir: dir.into(),
            credentials: keys.credentials(),
            tls: keys.client_config(CONTROL_PROTOCOL)?,
            keys,
            authority_key: dir.join(AUTHORITY_KEY),
            log: Arc::default(),
        })
    }

    fn roster(&self) -> Result<Roster> {
        Roster::load(&self.dir)
    }

    /// Needs the folder's [`lock`].
    fn save(&self, roster: &Roster) -> Result<()> {
        roster.save(&self.dir)?;
        self.publish(roster)
    }

    fn publish(&self, roster: &Roster) -> Result<()> {
        let address = |node: &NodeInfo| NodeAddress { id: node.id, addr: node.addr.clone() };
        let nodes = roster.published().into_iter().map(address).collect();
        let file = ClusterFile {
            version: CLUSTER_FILE_VERSION,
            ca: self.credentials.authority.clone(),
            nodes,
        };
        files::publish(&self.cluster_file(), &file.to_json())
    }

    /// The path of the file that devices need. It is kept up to date as nodes come and go.
    pub fn cluster_file(&self) -> PathBuf {
        self.dir.join("cluster.json")
    }

    /// A token for a further node. Asked again for the same site, it gives one for the same node.
    ///
    /// No such token founds a cluster: its node only asks the others.
    pub fn token(&self, site: &Site) -> Result<Token> {
        self.authority()?;
        let _lock = lock(&self.dir)?;
        self.note(format!("makes a token for the node {} at {}", site.name, site.addr))?;
        let mut roster = self.roster()?;
        // Another copy of this folder may have added nodes or restored, so the cluster has the last
        // word. A node that the folder knows gets its token even while none answers.
        let contact = match self.contact(&mut roster) {
            Err(error) if error.is::<line::Refused>() => return Err(error),
            contact => contact,
        };
        self.save(&roster)?;
        let lanes = contact.as_ref().ok().and_then(|it| it.status(&roster).usual_lanes());
        if roster.awaits_restore() || roster.at(site)?.is_none() {
            let founded = contact.and_then(|contact| {
                ensure!(contact.map.is_some(), "the cluster's founders have not met yet");
                Ok(contact.status(&roster))
            });
            let status = match founded {
                Err(error) if roster.awaits_restore() => bail!(
                    "a restore is waiting for its nodes, and only `cluster restore` makes their \
                     tokens; if one is lost, stop the others and run that again ({error:#})"
                ),
                status => status?,
            };
            if roster.at(site)?.is_none() {
                let node = roster.add(site, &self.standing().revoked_in(roster.era))?;
                self.change(&status, Admin::Reserve(node))?;
                self.save(&roster)?;
            }
        }
        let node = roster.at(site)?.context("the node has been removed")?;
        let mut token = self.issue(&roster, node, roster.era, roster.others(node.id))?;
        let standing = self.standing();
        ensure!(
            !standing.revoked_nodes.contains(&(roster.era, node.id)),
            "the key of {0} is revoked, with its number; give the machine a token under a new name, \
             or `cluster remove {0}` first",
            node.name
        );
        if !standing.revoked_nodes.is_empty()
            || !standing.settings.is_empty()
            || standing.current().count() < standing.operators.len()
        {
            token.ledger.audit = self.known().lines_in(&[STANDING_PART]);
        }
        Ok(Token { lanes: lanes.filter(|lanes| *lanes > 1), ..token })
    }

    /// Whether this folder has ever found its cluster founded.
    pub(crate) fn has_met_cluster(&self) -> Result<bool> {
        Ok(self.roster()?.is_met)
    }

    /// Whether a node has been removed or revoked, as far as this folder has heard.
    pub fn has_removed(&self, node: NodeId) -> Result<bool> {
        let roster = self.roster()?;
        Ok(roster.removed.contains(&node) || self.standing().revoked_in(roster.era).contains(&node))
    }

    fn issue(
        &self,
        roster: &Roster,
        node: &NodeInfo,
        era: u64,
        seeds: Vec<NodeInfo>,
    ) -> Result<Token> {
        let certified = Certified { id: node.id, era: Some(era) };
        Ok(Token {
            node: node.clone(),
            plan: roster.plan,
            lanes: None,
            // A restored cluster has its accounts already.
            awaits_backup: roster.awaits_backup && era == 0,
            seeds,
            credentials: self.authority()?.issue_node(certified)?,
            invitation_key: InvitationKey::load(&self.dir)?,
            restore: None,
            keyring: self.unseal_keys()?,
            ledger: self.ledger_for_token(roster)?,
        })
    }

    /// Asks the node at `addr` about itself.
    pub fn report(&self, addr: &str) -> Result<Report> {
        let mut line = self.call(addr, REPORT_TIMEOUT)?;
        match line.ask(&Order::Report)? {
            Reply::Report(report) => {
                self.compare_standing(&mut line, &report);
                Ok(*report)
            }
            other => bail!("unexpected answer: {other:?}"),
        }
    }

    /// Starts moving all replicas off a node, which stays in the cluster.
    pub fn drain(&self, name: &str) -> Result<()> {
        let status = self.status()?;
        self.set(&status, joined(&status, name)?, NodeState::Draining)
    }

    /// Ends a drain.
    pub fn resume(&self, name: &str) -> Result<()> {
        let status = self.status()?;
        let node = joined(&status, name)?;
        ensure!(
            !self.standing().revoked_in(status.era).contains(&node),
            "the key of {name} is revoked, so it can't come back"
        );
        self.set(&status, node, NodeState::Active)
    }

    /// Moves all replicas off these nodes, retires them for good, and waits for that.
    pub fn remove(
        &self,
        names: &[String],
        timeout: Duration,
        progress: &mut dyn FnMut(&ClusterStatus),
    ) -> Result<()> {
        self.retire(names, false, timeout, progress)
    }

    /// With `gives_up_files`, it does not wait for files that only a silent node may have.
    pub(crate) fn retire(
        &self,
        names: &[String],
        gives_up_files: bool,
        timeout: Duration,
        progress: &mut dyn FnMut(&ClusterStatus),
    ) -> Result<()> {
        let status = self.status()?;
        let roster = self.roster()?;
        let mut ids = Vec::new();
        for name in names {
            for (node, state) in to_remove(&status, &roster, name)? {
                if state.is_none() {
                    // The map must have a number to refuse it.
                    self.change(&status, Admin::Reserve(node.clone()))?;
                }
                ids.push(node.id);
            }
        }
        ensure_enough_stay(&status, &ids, roster.plan.replicas.into())?;
        // A removed node's certificate stops counting, so it must hold nothing by then.
        let was_active = |id| {
            status.nodes.iter().any(|it| it.info.id == id && it.state == Some(NodeState::Active))
        };
        states::drain_all(&ids, was_active, |id, state| self.set(&status, id, state))?;
        self.wait(timeout, |status| {
            progress(status);
            status
                .unsettled(&ids)
                .or_else(|| status.stranded_files(&ids).filter(|_| !gives_up_files))
        })?;
        let status = self.status()?;
        ids.iter().try_for_each(|id| self.set(&status, *id, NodeState::Removed))?;
        {
            let _lock = lock(&self.dir)?;
            let mut roster = self.roster()?;
            roster.retired.extend(&ids);
            roster.removed.extend(&ids);
            self.save(&roster)?;
        }
        // Nodes go on trying to tell a ledger that is down, and this folder has the removal meanwhile.
        self.wait(timeout.max(ORDER_TIMEOUT), |status| {
            let mut reports = status.nodes.iter().flat_map(|node| &node.report);
            let is_marked =
                reports.any(|it| ids.iter().all(|id| it.ledger.removed_nodes.contains(id)));
            (status.ledger.live().is_some() && !status.ledger.has_failed() && !is_marked)
                .then(|| "the nodes are removed, but the ledger does not say so yet".into())
        })
    }

    fn change(&self, status: &ClusterStatus, change: Admin) -> Result<()> {
        self.change_at(status.best_addr()?, |_| change)
    }

    /// `change` is given the version of that node's map.
    fn change_at(&self, addr: &str, change: impl FnOnce(u64) -> Admin) -> Result<()> {
        let Report { map, audit, .. } = self.report(addr)?;
        let map = map.context("the node has not joined the cluster yet")?;
        let change = change(map.version);
        let signature =
            self.keys.credentials().sign(&change_digest(&change.signed_bytes(map.era)))?;
        let order = match audit {
            Some(_) => Order::SignedChange(change, signature),
            None => Order::Change(change),
        };
        self.call(addr, ORDER_TIMEOUT)?.ask(&order).map(drop)
    }

    fn call(&self, addr: &str, timeout: Duration) -> Result<Line> {
        let line = Line::open(self.tls.clone(), addr, timeout)?;
        Ok(line.with_authority(&self.authority_key, &self.credentials.authority))
    }
}

/// Waits for the sole right to change the folder. Two commands would each undo the other's change.
fn lock(dir: &Path) -> Result<File> {
    let folder = File::open(dir).and_then(|folder| folder.lock().map(|()| folder));
    folder.with_context(|| format!("can't lock {}", dir.display()))
}

/// The newest node of this name, with its state. If that is gone, every other that the map has not
/// removed, since version 0.2.0 struck an unused token from the roster alone.
fn to_remove<'a>(
    status: &'a ClusterStatus,
    roster: &'a Roster,
    name: &str,
) -> Result<Vec<(&'a NodeInfo, Option<NodeState>)>> {
    let named = roster.named(name, status.nodes[0].info.id);
    match status.node(name) {
        Ok(node) if node.state != Some(NodeState::Removed) => {
            return Ok(vec![(&node.info, node.state)]);
        }
        Err(error) if named.is_empty() => return Err(error),
        _ => {}
    }
    let state = |id| status.nodes.iter().find(|node| node.info.id == id)?.state;
    let named = named.into_iter().map(|node| (node, state(node.id)));
    Ok(named.filter(|(_, state)| *state != Some(NodeState::Removed)).collect())
}

/// The map would refuse only the drain that is one too many, and leave those before it running.
fn ensure_enough_stay(status: &ClusterStatus, leaving: &[NodeId], replicas: usize) -> Result<()> {
    let active = status.nodes.iter().filter(|node| node.state == Some(NodeState::Active));
    let (go, stay): (Vec<_>, Vec<_>) = active.partition(|node| leaving.contains(&node.info.id));
    ensure!(leaving.len() < 2 || go.is_empty() || stay.len() >= replicas, AdminError::TooFewNodes);
    Ok(())
}

fn joined(status: &ClusterStatus, name: &str) -> Result<NodeId> {
    let node = status.node(name)?;
    ensure!(node.is_in_cluster(), "{name} is not in the cluster");
    Ok(node.info.id)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_removal_reaches_every_token_of_its_name_that_0_2_0_struck() {
        let plan = Plan { shards: 1, replicas: 1, invitations: false };
        let mut roster = Roster::new(plan, &["a=127.0.0.1:1".parse().unwrap()]).unwrap();
        let founder = roster.current().next().unwrap().clone();
        let [_, later] = [(); 2].map(|()| {
            let node = roster.add(&"b=127.0.0.1:2".parse().unwrap(), &[]).unwrap();
            roster.removed.insert(node.id);
            node
        });
        let (active, removed) = (Some(NodeState::Active), Some(NodeState::Removed));
        for (state, expected) in [(None, &[2, 3][..]), (removed, &[2]), (active, &[3])] {
            let shown =
                [(&founder, active), (&later, state)].into_iter().filter(|it| it.1.is_some());
            let nodes =
                shown.map(|(it, state)| (it.id, NodeStatus { state, ..status::unasked_node(it) }));
            let status = ClusterStatus::of(1, None, nodes.collect());
            let found = to_remove(&status, &roster, "b").unwrap();
            assert_eq!(Vec::from_iter(found.iter().map(|it| it.0.id)), expected);
            assert!(to_remove(&status, &roster, "c").is_err());
        }
    }

    #[test]
    fn a_removal_of_too_many_nodes_is_refused_before_any_is_drained() {
        let plan = Plan { shards: 1, replicas: 3, invitations: false };
        let sites = (1..=5).map(|n| format!("n{n}=127.0.0.1:{n}").parse().unwrap());
        let roster = Roster::new(plan, &Vec::from_iter(sites)).unwrap();
        let state = Some(NodeState::Active);
        let nodes =
            roster.current().map(|it| (it.id, NodeStatus { state, ..status::unasked_node(it) }));
        let status = ClusterStatus::of(1, None, nodes.collect());
        assert!(ensure_enough_stay(&status, &[1, 2, 9], 3).is_ok());
        let error = ensure_enough_stay(&status, &[1, 2, 3], 3).unwrap_err();
        assert_eq!(error.to_string(), AdminError::TooFewNodes.to_string());
        assert!(ensure_enough_stay(&status, &[9, 1], 5).is_err(), "node 9 would be left draining");
    }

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
