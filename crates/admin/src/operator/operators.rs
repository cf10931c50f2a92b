//! Adding and listing operators, and revoking their keys or a node's.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use lanternpost_replica::{Admin, NodeId, NodeInfo, NodeState};
use lanternpost_server::audit::{
    self, AuditLog, Entry, OPERATORS_VERSION, Refusal, Revocation, Revoked, STANDING_PART,
    fingerprint,
};
use lanternpost_server::control::AuditStatus;
use lanternpost_server::files;
use lanternpost_server::pki::{Credentials, Keys, OperatorName, ensure_no_keys};
use serde::Serialize;

use super::line::Refused;
use super::{ClusterStatus, NodeStatus, Operator, REPORT_TIMEOUT, ROSTER, to_remove};

/// What a new operator's folder gets from the present one. The keys to buckets are not among them.
const SHARED_FILES: [&str; 5] =
    ["invitation.key", "cluster.json", "link.txt", "front.key", "closures.json"];
/// A new folder's credentials, until all else is written.
const UNFINISHED: &str = "operator.unfinished";
/// How long the nodes and the ledger have to save a revocation.
pub(super) const SAVING: Duration = Duration::from_secs(30);

/// One operator's key.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub struct OperatorInfo {
    /// The name in its certificate.
    pub name: String,
    /// The key's fingerprint.
    pub key: String,
    /// Who has revoked it.
    pub revoked_by: Option<String>,
    /// Whether it is this folder's.
    pub is_own: bool,
    /// Whether a follower runs under this name.
    pub has_follower: bool,
}

/// How far a revocation has come, once most nodes have saved it.
#[derive(Clone, Debug, Serialize)]
pub struct Spread {
    /// The nodes that have yet to hear of it.
    pub silent_nodes: Vec<String>,
    /// Whether the ledger has it, so that it outlasts the nodes' disks.
    pub is_in_ledger: bool,
    /// Whether it has cut a follower off.
    pub has_stopped_follower: bool,
}

impl NodeStatus {
    pub(super) fn audit(&self) -> Option<&AuditStatus> {
        self.report.as_ref()?.audit.as_ref()
    }

    pub(super) fn refuses_this_folder(&self) -> bool {
        self.error.as_ref().is_some_and(|it| it.starts_with(Refusal::PREFIX))
    }
}

impl ClusterStatus {
    pub(super) fn ensure_has_operators(&self) -> Result<()> {
        ensure!(
            self.active_version >= Some(OPERATORS_VERSION),
            "this needs a founded cluster of protocol version {OPERATORS_VERSION}; run `cluster upgrade`"
        );
        Ok(())
    }

    /// How many shards, or the map, would have no majority without this node and the `revoked`.
    /// It goes by where their replicas belong, since a shard that is down already may need the node to return.
    fn shards_that_need(&self, node: &NodeInfo, revoked: &[NodeId]) -> usize {
        let maps = self.nodes.iter().filter_map(|it| it.report.as_ref()?.map.as_ref());
        let map = maps.max_by_key(|map| map.version);
        let is_left = |id: &&NodeId| {
            let answers = self.nodes.iter().any(|it| it.info.id == **id && it.report.is_some());
            answers && **id != node.id && !revoked.contains(id)
        };
        let needs_it = |homes: &&Vec<NodeId>| {
            homes.contains(&node.id) && 2 * homes.iter().filter(is_left).count() <= homes.len()
        };
        let placed = map.map_or(0, |map| {
            map.placement.iter().filter(needs_it).count().max(needs_it(&&map.keepers).into())
        });
        // A shard that is moving may still need a node that it is leaving.
        let risk = self.risks.iter().find(|it| it.losing == format!("node {}", node.name));
        placed.max(risk.map_or(0, |it| it.shards))
    }

    fn has_follower_of(&self, name: &OperatorName) -> bool {
        let mut followers =
            self.nodes.iter().flat_map(NodeStatus::audit).flat_map(|it| &it.followers);
        followers.any(|it| *it == name.to_string())
    }
}

impl Operator {
    /// The name in this folder's certificate.
    pub fn name(&self) -> Result<OperatorName> {
        self.keys.credentials().operator().context("this folder's certificate is no operator's")
    }

    /// Who has revoked this folder, as far as it has heard.
    pub(super) fn revoked_by(&self) -> Result<Option<OperatorName>> {
        let own = self.keys.credentials().public_key()?.to_string();
        Ok(self.standing().operators.remove(&own).and_then(|it| it.revoked_by))
    }

    /// Every operator under the present authority, by name.
    pub fn operators(&self) -> Result<Vec<OperatorInfo>> {
        let (status, own) = (self.status()?, self.keys.credentials().public_key()?);
        status.ensure_has_operators()?;
        let info = |(key, it): (String, audit::Listed)| OperatorInfo {
            name: it.name.to_string(),
            key: fingerprint(&key),
            is_own: it.key == own,
            has_follower: it.revoked_by.is_none() && status.has_follower_of(&it.name),
            revoked_by: it.revoked_by.map(|it| it.to_string()),
        };
        let mut all = Vec::from_iter(self.standing().operators.into_iter().map(info));
        all.sort();
        Ok(all)
    }

    /// Makes a folder for a further operator. It needs only the authority's key, so it is also the way
    /// back in when this folder no longer counts. If it is interrupted, repeating it finishes the folder.
    pub fn add_operator(&self, name: &OperatorName, dir: &Path) -> Result<()> {
        ensure!(*name != OperatorName::founder(), "only `cluster init` gives the name {name}");
        let (authority, unfinished) = (self.any_authority()?, dir.join(UNFINISHED));
        let begun = files::read_json(&unfinished).ok().filter(|it: &Credentials| {
            it.operator().as_ref() == Some(name) && it.are_issued_by(&authority).unwrap_or(false)
        });
        let credentials = begun.map_or_else(|| authority.issue_operator(name), Ok)?;
        let key = credentials.public_key()?;
        ensure_no_keys(dir, Some(&credentials))?;
        let counts = match self.status() {
            Ok(status) => {
                status.ensure_has_operators()?;
                !status.nodes.iter().any(NodeStatus::refuses_this_folder)
            }
            // No node need answer, since a restore may be what the new folder is for.
            Err(_) => false,
        };
        if counts {
            self.authority()?;
            ensure!(
                self.standing().current().all(|it| it.name != *name || it.key == key),
                "there is already an operator named {name}; choose another name, or revoke that one"
            );
        }
        self.ensure_is_not_before_folder(&credentials)?;
        // A folder that can't be written must not use up the name.
        files::write_json(&unfinished, &credentials)?;
        if counts {
            self.note_now(format!("adds the operator {name}"))?;
        }
        let (new, roster) =
            (Self::with_keys(&self.dir, Keys::new(credentials.clone())?)?, self.roster()?);
        let reports = Vec::from_iter(roster.listed().map(|node| new.report(&node.addr)));
        if !reports.iter().any(Result::is_ok)
            && let Some(refusal) =
                reports.into_iter().filter_map(Result::err).find(|it| it.is::<Refused>())
        {
            std::fs::remove_file(unfinished)?;
            return Err(refusal);
        }
        // So that her key can always be revoked. If no node has answered, this folder's next command lists it.
        self.learn(vec![Entry::operator(&credentials.chain()?).line()])?;
        for file in SHARED_FILES.into_iter().filter(|it| self.dir.join(it).exists()) {
            files::write(&dir.join(file), &files::read_text(&self.dir.join(file))?)?;
        }
        credentials.save(dir)?;
        audit::append(dir, &AuditLog::load(&self.dir)?.lines_in(&[STANDING_PART]))?;
        files::write_json(&dir.join(ROSTER), &roster)?;
        Ok(std::fs::remove_file(unfinished)?)
    }

    /// Ends every key of that name, with its open connections and its unused invitations. Safe to repeat.
    pub fn revoke_operator(&self, name: &OperatorName) -> Result<Spread> {
        ensure!(
            *name != self.name()?,
            "this folder is {name}'s, and no one can revoke herself; do it from another operator's folder"
        );
        let status = self.status()?;
        status.ensure_has_operators()?;
        let mut keys = self.standing().operators;
        keys.retain(|_, it| it.name == *name);
        ensure!(!keys.is_empty(), "no operator is named {name}; see `cluster operator list`");
        keys.retain(|_, it| it.revoked_by.is_none());
        let has_stopped_follower = !keys.is_empty() && status.has_follower_of(name);
        let spread = self.revoke(&status, keys.into_keys().map(Revoked::Operator))?;
        self.end_revoked_link(&status)?;
        Ok(Spread { has_stopped_follower, ..spread })
    }

    /// Has nodes, devices and operators refuse a node's key at once and for good, whatever it holds.
    /// Its replicas are then rebuilt elsewhere, if enough nodes are left. Returns whether they are.
    pub fn revoke_node(&self, name: &str, may_stop_shards: bool) -> Result<(Spread, bool)> {
        let (status, roster) = (self.status()?, self.roster()?);
        status.ensure_has_operators()?;
        let nodes = to_remove(&status, &roster, name)?;
        let mut others = status.nodes.iter().filter(|it| it.info.name != name);
        ensure!(others.any(|it| it.audit().is_some()), "no node but {name} answers");
        let revoked = self.standing().revoked_in(status.era);
        let new = nodes.iter().map(|(node, _)| *node).filter(|it| !revoked.contains(&it.id));
        let stopping: usize = new.clone().map(|it| status.shards_that_need(it, &revoked)).sum();
        ensure!(
            stopping == 0 || may_stop_shards,
            "{stopping} shards would stop without {name}. Bring their other replicas back first, or \
             empty it with `cluster remove`, or repeat this with --stop-shards"
        );
        let spread = self.revoke(&status, new.map(|it| Revoked::Node(status.era, it.id)))?;
        let status = self.status_between_hand_overs()?;
        let drain = |(node, state): &(&NodeInfo, _)| match state {
            None => self.change(&status, Admin::Reserve((*node).clone())),
            Some(_) => self.set(&status, node.id, NodeState::Draining),
        };
        Ok((spread, status.unavailable == 0 && nodes.iter().try_for_each(drain).is_ok()))
    }

    pub(super) fn sign_revocations(
        &self,
        keys: impl Iterator<Item = Revoked>,
    ) -> Result<Vec<String>> {
        let credentials = self.keys.credentials();
        let sign = |revoked| Ok(Entry::Revocation(Revocation::new(revoked, &credentials)?).line());
        keys.map(sign).collect()
    }

    fn revoke(
        &self,
        status: &ClusterStatus,
        keys: impl Iterator<Item = Revoked>,
    ) -> Result<Spread> {
        self.spread(status, self.sign_revocations(keys)?, SAVING)?.context(
            "most nodes have not saved the revocation, and may still accept that key; repeat the \
             command until it succeeds. A node that hears neither most nodes nor the ledger takes it \
             only with --authority",
        )
    }

    /// Gives the nodes these lines. Returns `None` unless more than half of them have saved them.
    pub(super) fn spread(
        &self,
        status: &ClusterStatus,
        lines: Vec<String>,
        patience: Duration,
    ) -> Result<Option<Spread>> {
        self.offer(lines);
        // All operators go to the same node first, which so decides between two who revoke each other.
        // It hangs up on the loser, and tells her why when she calls again.
        for node in status.nodes.iter().filter(|it| it.audit().is_some()).flat_map(|it| [it; 2]) {
            let line = self.call(&node.info.addr, REPORT_TIMEOUT);
            match line.and_then(|mut line| self.swap_standing(&mut line)) {
                Err(error) if !error.is::<Refused>() => {}
                ended => {
                    ended?;
                    break;
                }
            }
        }
        let mut spread = None;
        // Each look gives it to the nodes that lack it.
        let waited = self.wait(patience, |status| {
            let digest = self.known().digest(STANDING_PART);
            let gone = self.standing().revoked_in(status.era);
            let has = |node: &NodeStatus, test: fn(&AuditStatus) -> bool| {
                node.audit().is_some_and(|it| it.standing == digest && test(it))
            };
            let members = status.nodes.iter().filter(|it| it.is_in_cluster());
            let (saved, silent): (Vec<_>, Vec<_>) = members
                .filter(|it| !gone.contains(&it.info.id))
                .partition(|node| has(node, |it| it.is_saved));
            let is_in_ledger = saved.iter().any(|node| has(node, |it| it.is_in_ledger));
            let silent_nodes = Vec::from_iter(silent.iter().map(|it| it.info.name.clone()));
            let awaits_ledger = status.ledger.live().is_some() && !status.ledger.has_failed();
            let is_settled = silent.iter().all(|it| it.report.is_none());
            let lack = format!("{} have not saved it", silent_nodes.join(", "));
            spread = (saved.len() > silent.len()).then_some(Spread {
                silent_nodes,
                is_in_ledger,
                has_stopped_follower: false,
            });
            // Too few answer for any wait to help.
            let is_hopeless = silent.iter().filter(|it| it.report.is_none()).count() * 2
                >= saved.len() + silent.len();
            let awaits_ledger = awaits_ledger && !is_in_ledger && spread.is_some();
            (!is_settled && !is_hopeless || awaits_ledger).then_some(lack)
        });
        match waited {
            Err(error) if spread.is_none() && error.is::<Refused>() => Err(error),
            _ => Ok(spread),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;

    use super::super::Plan;
    use super::*;

    #[test]
    fn a_revocation_that_no_node_has_taken_does_not_stay_in_the_folder() -> Result<()> {
        let (dir, node) = (tempfile::tempdir()?, TcpListener::bind("127.0.0.1:0")?);
        let sites = [format!("a={}", node.local_addr()?).parse()?];
        std::thread::spawn(move || node.incoming().for_each(drop));
        let plan = Plan { shards: 1, replicas: 1, invitations: false };
        let (operator, _) = Operator::init(dir.path(), plan, &sites)?;
        let lines = || AuditLog::load(dir.path()).map(|it| it.lines_in(&[STANDING_PART]));
        let (before, key) = (lines()?, Revoked::Operator("another's key".into()));
        let (status, signed) =
            (ClusterStatus::of(1, None, [].into()), operator.sign_revocations([key].into_iter())?);
        assert!(operator.spread(&status, signed, Duration::ZERO)?.is_none());
        assert_eq!(operator.known().lines_in(&[STANDING_PART]).len(), before.len() + 1);
        assert_eq!(lines()?, before);
        Ok(())
    }
}
