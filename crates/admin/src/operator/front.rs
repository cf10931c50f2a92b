//! The cluster's public address, and the links that lead to it.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use lanternpost_server::audit::{SETTINGS_VERSION, SettingName};
use lanternpost_server::{files, front_key};
use lanternpost_wire::{AuthorityKey, ClusterFile, FrontKey, JoinLink, WebAddress};

use super::line::Refused;
use super::{ClusterStatus, Operator};

const LINK: &str = "link.txt";
/// Recorded in place of a link that is no longer trusted.
const ENDED: &str = "";

impl Operator {
    /// Records where devices find the cluster's fronts and its web app, and writes the fronts' key if
    /// this folder [has it](Operator::has_front_key).
    pub fn set_front(&self, front: WebAddress, app: WebAddress) -> Result<JoinLink> {
        let link =
            JoinLink { app, front, key: self.authority_key()?, invitation: None, name: None };
        let (status, value) = (self.status(), (SettingName::Link, link.to_string()));
        let recorded = self.recorded_link();
        match status {
            _ if recorded.as_ref() == Some(&value.1) => {}
            Ok(status) if status.has_settings() => self.record(&status, value)?,
            Err(error) if recorded.is_some() || error.is::<Refused>() => return Err(error),
            // A cluster can get its front before it runs.
            _ => {}
        }
        self.front_key()?.iter().try_for_each(|key| front_key::save(&self.dir, key))?;
        files::publish(&self.dir.join(LINK), &format!("{link}\n"))?;
        Ok(link)
    }

    /// The path of the key that fronts need.
    pub fn front_key_file(&self) -> PathBuf {
        front_key::path(&self.dir)
    }

    /// False if another folder has replaced that key, and the authority's is not at hand.
    pub fn has_front_key(&self) -> Result<bool> {
        Ok(self.front_key()?.is_some())
    }

    fn front_key(&self) -> Result<Option<FrontKey>> {
        match self.standing().settings.get(&SettingName::FrontKey) {
            Some(setting) => Ok(self.open_setting(setting).and_then(|it| front_key::parse(&it))),
            None => front_key::load(&self.dir).map(Some),
        }
    }

    /// Has the nodes take a new key for the fronts, and no earlier one. No earlier secret tells anything about it.
    pub fn replace_front_key(&self) -> Result<()> {
        let (status, key) = (self.status()?, FrontKey(rand::random()));
        ensure!(
            status.has_settings(),
            "this needs a founded cluster of protocol version {SETTINGS_VERSION}; run `cluster upgrade`"
        );
        self.record(&status, front_key::setting(&key))?;
        front_key::save(&self.dir, &key)
    }

    /// Whoever serves the web app gets people's keys, so no one is sent there on a revoked operator's word.
    pub(super) fn end_revoked_link(&self, status: &ClusterStatus) -> Result<()> {
        let standing = self.standing();
        match standing.settings.get(&SettingName::Link).and_then(|it| standing.refusal(&it.by)) {
            Some(_) => self.record(status, (SettingName::Link, ENDED.into())),
            None => Ok(()),
        }
    }

    fn recorded_link(&self) -> Option<String> {
        self.open_setting(self.standing().settings.get(&SettingName::Link)?)
    }

    /// The link with which devices join, once the cluster has a front.
    pub fn link(&self) -> Result<Option<JoinLink>> {
        // Another operator may have moved the front.
        self.survey().ok();
        if let Some(link) = self.recorded_link() {
            ensure!(
                link != ENDED,
                "the operator who named the link has been revoked; name it anew with `cluster front \
                 URL`, and with --app if the web app is elsewhere"
            );
            return Ok(Some(link.parse()?));
        }
        self.link_in_folder()
    }

    /// This folder's link, if the cluster has recorded none.
    pub(super) fn unrecorded_link(&self) -> Option<JoinLink> {
        self.link_in_folder().ok()?.filter(|_| self.recorded_link().is_none())
    }

    fn link_in_folder(&self) -> Result<Option<JoinLink>> {
        let path = self.dir.join(LINK);
        let read = || Ok(files::read_text(&path)?.parse()?);
        let link: Result<_> = path.exists().then(read).transpose();
        link.with_context(|| format!("can't use {}; run `cluster front` again", path.display()))
    }

    fn authority_key(&self) -> Result<AuthorityKey> {
        let file = ClusterFile::parse(&files::read_text(&self.cluster_file())?)?;
        file.authority().context("the cluster file's certificate is damaged")
    }
}
