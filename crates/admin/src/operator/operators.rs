//! Adding and listing operators, and revoking their keys or a node's.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use lanternpost_replica::{Admin, NodeInfo, NodeState};
use lanternpost_server::audit::{
    self, AuditLog, Entry, OPERATORS_VERSION, Revocation, Revoked, STANDING_PART, fingerprint,
};
use lanternpost_server::control::AuditStatus;
use lanternpost_server::files;
use lanternpost_server::pki::{Keys, OperatorName, ensure_no_keys};
use serde::Serialize;

use super::line::Refused;
use super::{ClusterStatus, NodeStatus, Operator, ROSTER, to_remove};

/// What a new operator's folder gets from the present one. The keys to buckets are not among them.
const SHARED_FILES: [&str; 5] =
    ["invitation.key", "cluster.json", "link.txt", "front.key", "closures.json"];
/// How long the nodes and the ledger have to save a revocation.
const SAVING: Duration = Duration::from_secs(30);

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
}

impl ClusterStatus {
    pub(super) fn ensure_has_operators(&self) -> Result<()> {
        ensure!(
            self.active_version >= Some(OPERATORS_VERSION),
            "this needs a founded cluster of protocol version {OPERATORS_VERSION}; run `cluster upgrade`"
        );
        Ok(())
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
    /// back in when this folder no longer counts.
    pub fn add_operator(&self, name: &OperatorName, dir: &Path) -> Result<()> {
        ensure!(*name != OperatorName::founder(), "only `cluster init` gives the name {name}");
        let credentials = self.any_authority()?.issue_operator(name)?;
        ensure_no_keys(dir, None)?;
        let counts = match self.status() {
            // Then no node need answer, since a restore may be what the new folder is for.
            Err(error) if error.is::<Refused>() || self.revoked_by()?.is_some() => false,
            status => status?.ensure_has_operators().map(|()| true)?,
        };
        if counts {
            self.authority()?;
            ensure!(
                self.standing().current().all(|it| it.name != *name),
                "there is already an operator named {name}; choose another name, or revoke that one"
            );
        }
        // A folder that can't be written must not use up the name.
        let roster = self.roster()?;
        files::write_json(&dir.join(ROSTER), &roster)?;
        if counts {
            self.note_now(format!("adds the operator {name}"))?;
        }
        // The nodes list her before her key is on any disk, so that it can always be revoked.
        let new = Self::with_keys(&self.dir, Keys::new(credentials.clone())?)?;
        let reports = Vec::from_iter(roster.listed().map(|node| new.report(&node.addr)));
        let is_refused = |it: &Result<_>| it.as_ref().is_err_and(|it| it.is::<Refused>());
        if !reports.iter().any(Result::is_ok) && (counts || reports.iter().any(is_refused)) {
            return reports.into_iter().max_by_key(is_refused).transpose().map(drop);
        }
        for file in SHARED_FILES.into_iter().filter(|it| self.dir.join(it).exists()) {
            files::write(&dir.join(file), &files::read_text(&self.dir.join(file))?)?;
        }
        credentials.save(dir)?;
        audit::append(dir, &AuditLog::load(&self.dir)?.lines_in(&[STANDING_PART]))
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
        let spread = self.revoke(keys.into_keys().map(Revoked::Operator), SAVING)?;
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
        if let Some(risk) = status.risks.iter().find(|it| it.losing == format!("node {name}")) {
            ensure!(
                may_stop_shards,
                "{} shards would stop without {name}. Bring their other replicas back first, or \
                 empty it with `cluster remove`, or repeat this with --stop-shards",
                risk.shards
            );
        }
        let mut ids = Vec::from_iter(nodes.iter().map(|(node, _)| node.id));
        ids.retain(|id| !self.standing().revoked_in(status.era).contains(id));
        let spread =
            self.revoke(ids.into_iter().map(|id| Revoked::Node(status.era, id)), SAVING)?;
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

    fn revoke(&self, keys: impl Iterator<Item = Revoked>, patience: Duration) -> Result<Spread> {
        self.offer(self.sign_revocations(keys)?);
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
            spread = (saved.len() >= silent.len().max(1)).then_some(Spread {
                silent_nodes,
                is_in_ledger,
                has_stopped_follower: false,
            });
            (!is_settled || awaits_ledger && !is_in_ledger && spread.is_some()).then_some(lack)
        });
        match (spread, waited) {
            (Some(spread), _) => Ok(spread),
            (None, Err(error)) if error.is::<Refused>() => Err(error),
            (None, _) => bail!(
                "most nodes have not saved the revocation, and may still accept that key; repeat \
                 the command until it succeeds"
            ),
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
        assert!(operator.revoke([key].into_iter(), Duration::ZERO).is_err());
        assert_eq!(operator.known().lines_in(&[STANDING_PART]).len(), before.len() + 1);
        assert_eq!(lines()?, before);
        Ok(())
    }
}
