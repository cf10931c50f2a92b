//! Where the authority's key is, and replacing it while the cluster serves.

use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use lanternpost_server::audit::Revoked;
use lanternpost_server::control::{Order, Reply};
use lanternpost_server::pki::Authority;
use lanternpost_wire::Certified;

use super::{ClusterStatus, NodeStatus, ORDER_TIMEOUT, Operator, lock};

impl ClusterStatus {
    pub(super) fn unfinished_rotation(&self) -> Option<&'static str> {
        let mut logs = self.nodes.iter().filter_map(NodeStatus::audit);
        logs.any(|it| it.is_between_authorities)
            .then_some("the old authority still counts; repeat `cluster authority rotate`")
    }
}

impl Operator {
    /// Has it look for the authority's key in this file, and not in its folder.
    pub fn with_authority_key(self, path: &Path) -> Self {
        Self { authority_key: path.into(), ..self }
    }

    /// The authority whose key is at hand, which may be earlier or later than this folder's.
    pub(super) fn any_authority(&self) -> Result<Authority> {
        ensure!(
            self.authority_key.exists(),
            "this needs the authority's key, and there is no {}; name its file with --authority",
            self.authority_key.display()
        );
        Authority::load(&self.authority_key, &self.credentials.authority)
    }

    /// The authority that has issued this folder's certificate.
    pub(super) fn authority(&self) -> Result<Authority> {
        self.reload()?;
        let authority = self.any_authority()?;
        ensure!(
            !self.keys.is_between_authorities(),
            "the authority is being replaced; repeat `cluster authority rotate` first"
        );
        ensure!(
            self.keys.credentials().are_issued_by(&authority)?,
            "the authority has been replaced between {} and this folder; use the newest of both",
            self.authority_key.display()
        );
        Ok(authority)
    }

    /// Replaces the authority's key, this operator's and every node's. All else that the old authority
    /// has signed stops counting, but for closings. If it is interrupted, repeating it finishes it.
    pub fn rotate_authority(&self) -> Result<()> {
        let status = self.status()?;
        status.ensure_has_operators()?;
        let members = self.members_to_rotate(&status)?;
        let authority = self.begin_rotation()?;
        // What the old key has signed is about to stop counting.
        let revoked = self.standing().revoked_in(status.era).into_iter();
        self.learn(self.sign_revocations(revoked.map(|id| Revoked::Node(status.era, id)))?)?;
        for node in &members {
            self.give_key(&authority, node, status.era)
                .with_context(|| unfinished(&node.info.name))?;
        }
        // One that has joined meanwhile has a key of the old authority.
        let now = self.status()?;
        let is_done = |node: &&NodeStatus| members.iter().any(|it| it.info.id == node.info.id);
        if let Some(node) = self.members_to_rotate(&now)?.into_iter().find(|it| !is_done(it)) {
            bail!(unfinished(&node.info.name));
        }
        for node in &members {
            let line = self.call(&node.info.addr, ORDER_TIMEOUT);
            line.and_then(|mut it| it.ask(&Order::DropOutgoingAuthority))
                .with_context(|| unfinished(&node.info.name))?;
            // That has closed its links. A fault that outlasts this is no reason to keep the old key.
            let is_as_before = |it: &ClusterStatus| {
                it.unavailable <= status.unavailable && it.degraded <= status.degraded
            };
            self.wait(ORDER_TIMEOUT, |it| (!is_as_before(it)).then(|| it.summary())).ok();
        }
        self.keys.drop_outgoing(&self.dir)
    }

    /// Every node that stays. One that missed its new key would be shut out.
    fn members_to_rotate<'a>(&self, status: &'a ClusterStatus) -> Result<Vec<&'a NodeStatus>> {
        let revoked = self.standing().revoked_in(status.era);
        let members = status.nodes.iter().filter(|it| it.is_in_cluster());
        let members = Vec::from_iter(members.filter(|it| !revoked.contains(&it.info.id)));
        if let Some(node) = members.iter().find(|it| it.audit().is_none()) {
            bail!(
                "{} does not answer, and would be shut out. Bring it back or `cluster remove` it, \
                 and repeat this",
                node.info.name
            );
        }
        Ok(members)
    }

    /// Writes the new authority's key and then the operator's, unless an earlier run has.
    fn begin_rotation(&self) -> Result<Authority> {
        let _lock = lock(&self.dir)?;
        self.reload()?;
        let (mut authority, held) = (self.any_authority()?, self.keys.credentials());
        if held.are_issued_by(&authority)? && !self.keys.is_between_authorities() {
            authority = authority.create_successor(&self.authority_key)?;
        }
        if !held.are_issued_by(&authority)? {
            let outdated = format!("{} is out of date", self.authority_key.display());
            let new = authority.issue_operator(&self.name()?)?;
            ensure!(new.chain()?.len() > held.chain()?.len(), outdated);
            self.keys.renew(&self.dir, &new).context(outdated)?;
        }
        Ok(authority)
    }

    /// The node draws its own key, since the old one may be in a token beside the leaked authority.
    fn give_key(&self, authority: &Authority, node: &NodeStatus, era: u64) -> Result<()> {
        let (mut line, id) = (self.call(&node.info.addr, ORDER_TIMEOUT)?, node.info.id);
        ensure!(line.node().is_some_and(|it| it.id == id), "another node is at its address");
        let Reply::PublicKey(key) = line.ask(&Order::DrawKey)? else {
            bail!("the node's answer does not fit the question");
        };
        let chain = authority.certify_node(Certified { id, era: Some(era) }, &key)?;
        line.ask(&Order::UseKey(chain)).map(drop)
    }
}

fn unfinished(node: &str) -> String {
    format!("the old authority still counts at {node}; repeat `cluster authority rotate`")
}
