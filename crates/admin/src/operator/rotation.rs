//! Where the authority's key is, and replacing it while the cluster serves.

use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use lanternpost_server::audit::{Entry, Revoked, SettingName, Standing};
use lanternpost_server::control::{Order, Reply};
use lanternpost_server::files;
use lanternpost_server::pki::{Authority, Credentials, Keys};
use lanternpost_wire::Certified;

use super::operators::SAVING;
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

    /// Fails if these credentials, which the key at hand has issued, are of an earlier authority than this folder's.
    pub(super) fn ensure_is_not_before_folder(&self, issued: &Credentials) -> Result<()> {
        ensure!(
            issued.generation()? >= self.keys.credentials().generation()?,
            "the authority has been replaced since {} was written; use the newest key",
            self.authority_key.display()
        );
        Ok(())
    }

    /// The authority that has issued this folder's certificate.
    pub(super) fn authority(&self) -> Result<Authority> {
        self.reload()?;
        let authority = self.any_authority()?;
        ensure!(
            !self.keys.is_between_authorities(),
            "the authority is being replaced; repeat `cluster authority rotate` first, after `cluster \
             revoke-node` for any node that is lost. If all are, `cluster operator add` makes a folder \
             with which to restore"
        );
        ensure!(
            self.keys.credentials().are_issued_by(&authority)?,
            "the authority has been replaced between {} and this folder; use the newest key. With that, \
             `cluster operator add` makes a new folder, and `cluster authority rotate` finishes a \
             replacement that was interrupted",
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
        let authority = self.begin_rotation(&status)?;
        let own = self.keys.credentials().public_key()?;
        let mut others = self.standing().operators;
        others.retain(|_, it| it.key != own && it.generation >= authority.generation());
        let mut lines = self.sign_revocations(others.into_keys().map(Revoked::Operator))?;
        lines.extend(self.sign_again()?);
        self.tell_most(&status, lines)?;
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
        // Other operators have counted until now.
        let mut lines = self.sign_again()?;
        if now.has_settings() {
            let (end, _) = self.sign_setting((SettingName::Succession, String::new()))?;
            lines.push(Entry::Setting(end).line());
        }
        self.tell_most(&now, lines)?;
        self.keys.drop_outgoing(&self.dir)
    }

    /// Signs the revocations and settings that this folder's own authority inherits, and under which
    /// they would not count.
    pub(super) fn sign_again(&self) -> Result<Vec<String>> {
        let (earlier, credentials) = (self.inherited_standing()?, self.keys.credentials());
        let own = credentials.public_key()?.to_string();
        let keys = Keys::new(credentials.clone())?;
        let later = Standing::of(&self.known(), &keys);
        let nodes = earlier.revoked_nodes.difference(&later.revoked_nodes);
        let is_back = |key: &&String| {
            **key != own && later.refusal(key).is_none() && earlier.refusal(key).is_some()
        };
        let operators = earlier.operators.keys().filter(is_back).cloned().map(Revoked::Operator);
        let mut lines =
            self.sign_revocations(nodes.map(|it| Revoked::Node(it.0, it.1)).chain(operators))?;
        for (name, setting) in earlier.settings {
            if later.settings.get(&name).is_none_or(|it| setting.is_after(it)) {
                lines.push(Entry::Setting(setting.signed_by(&credentials)?).line());
            }
        }
        if !lines.is_empty() {
            lines.push(Entry::operator(&credentials.chain()?).line());
        }
        Ok(lines)
    }

    /// Every node that stays. One that missed its new key would be shut out.
    fn members_to_rotate<'a>(&self, status: &'a ClusterStatus) -> Result<Vec<&'a NodeStatus>> {
        let revoked = self.inherited_standing()?.revoked_in(status.era);
        let members = status.nodes.iter().filter(|it| it.is_in_cluster());
        let members = Vec::from_iter(members.filter(|it| !revoked.contains(&it.info.id)));
        if let Some(node) = members.iter().find(|it| it.audit().is_none()) {
            ensure!(
                !node.refuses_this_folder(),
                "at {}, {}",
                node.info.name,
                node.error.as_deref().unwrap_or_default()
            );
            bail!(
                "{0} does not answer, and would be shut out. Bring it back, or give it up with `cluster \
                 revoke-node {0}`, and repeat this",
                node.info.name
            );
        }
        Ok(members)
    }

    /// Has the nodes list this operator's next key, which records the intent. Then it writes the
    /// authority's key and hers, unless an earlier run in this folder has.
    ///
    /// It goes on with no authority that another folder has made, since that one has a key under it.
    fn begin_rotation(&self, status: &ClusterStatus) -> Result<Authority> {
        self.reload()?;
        let (mut authority, held) = (self.any_authority()?, self.keys.credentials());
        let is_own = held.are_issued_by(&authority)?;
        if is_own && self.keys.is_between_authorities() {
            return Ok(authority);
        }
        let outdated = format!("{} is out of date", self.authority_key.display());
        ensure!(is_own || authority.generation() > held.generation()?, outdated);
        let text = files::read_text(&Authority::file_at(&self.authority_key)?)?;
        if is_own || authority.can_be_replaced() {
            authority = authority.successor()?;
        }
        let new = authority.issue_operator(&self.name()?)?;
        ensure!(self.keys.trusts(&new.chain()?), outdated);
        self.tell_most(status, vec![Entry::operator(&new.chain()?).line()])?;
        let _lock = lock(&self.dir)?;
        ensure!(
            files::read_text(&self.authority_key)? == text,
            "another command is replacing the authority; let it end, and then read `cluster status`"
        );
        authority.save(&self.authority_key)?;
        self.keys.renew(&self.dir, &new).map(|()| authority)
    }

    fn tell_most(&self, status: &ClusterStatus, lines: Vec<String>) -> Result<()> {
        self.spread(status, lines, SAVING)?.map(drop).with_context(|| unfinished("most nodes"))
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
