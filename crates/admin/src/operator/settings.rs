//! Recording what all nodes must share, above all the keys of fronts and buckets.

use anyhow::{Context, Result, ensure};
use lanternpost_backup::Mark;
use lanternpost_server::audit::{
    Entry, Keyring, SETTINGS_VERSION, STANDING_PART, Setting, SettingName,
};
use lanternpost_server::control::{AuditStatus, Order};
use lanternpost_server::front_key;
use lanternpost_server::ledger::Access;

use super::line::Line;
use super::operators::SAVING;
use super::{ClusterStatus, NodeStatus, ORDER_TIMEOUT, Operator};

impl ClusterStatus {
    pub(super) fn has_settings(&self) -> bool {
        self.active_version >= Some(SETTINGS_VERSION)
    }

    fn logs(&self) -> impl Iterator<Item = (&NodeStatus, &AuditStatus)> {
        self.nodes.iter().filter(|it| it.is_in_cluster()).filter_map(|it| Some((it, it.audit()?)))
    }

    /// The digest of each node's key of this name, if it has one that no setting records.
    fn unrecorded<'a>(&'a self, name: &'a SettingName) -> impl Iterator<Item = Option<&'a String>> {
        self.logs()
            .map(|(_, it)| it.unrecorded_keys.iter().find(|it| it.0 == *name).map(|it| &it.1))
    }

    /// Says so if the nodes differ in the keys of fronts or buckets.
    pub fn key_trouble(&self) -> Option<String> {
        let mut lacking =
            self.logs().filter_map(|(node, it)| Some((node, it.lacking_keys.first()?)));
        if let Some((node, name)) = lacking.next() {
            return Some(format!(
                "{} lacks {name}. It gets that from any node that has it, or from `cluster status` with --authority.",
                node.info.name
            ));
        }
        let fronts = Vec::from_iter(self.unrecorded(&SettingName::FrontKey));
        if !self.has_settings() || fronts.iter().all(Option::is_none) {
            return None;
        }
        Some(match fronts.windows(2).any(|it| it[0] != it[1]) {
            true => "The nodes differ in the fronts' key; run `cluster front URL --new-key`.".into(),
            false => "The fronts' key is not recorded, so a restore would bring the first one back; \
                      run `cluster status` with the folder that replaced it, or `cluster front URL --new-key`."
                .into(),
        })
    }
}

impl Operator {
    /// A setting's value, unless it is secret, and neither this folder nor the authority at hand has its key.
    pub(super) fn open_setting(&self, setting: &Setting) -> Option<String> {
        setting
            .open(&Keyring::load(&self.dir))
            .or_else(|| setting.open(&Keyring(vec![setting.unseal(&self.any_authority().ok()?)?])))
    }

    /// The keys of the secret settings that count. It needs the authority's key.
    pub(super) fn unseal_keys(&self) -> Result<Keyring> {
        let authority = self.any_authority()?;
        Ok(Keyring(
            self.standing().settings.values().flat_map(|it| it.unseal(&authority)).collect(),
        ))
    }

    /// Gives a node the keys that it lacks, in case no other node has them.
    pub(super) fn give_lacking_keys(&self, line: &mut Line, status: &AuditStatus) -> Result<()> {
        if !status.lacking_keys.is_empty() {
            line.ask(&Order::GiveKeys(self.unseal_keys()?))?;
        }
        Ok(())
    }

    /// Its number is the time, if that is higher, so it also outranks a failed command's that no one has seen.
    pub(super) fn sign_setting(
        &self,
        (name, text): (SettingName, String),
    ) -> Result<(Setting, Keyring)> {
        let last = self.standing().settings.get(&name).map_or(0, |it| it.number);
        let number = last.saturating_add(1).max(std::time::UNIX_EPOCH.elapsed()?.as_secs());
        let (setting, key) = Setting::new(name, number, &text, &self.keys.credentials())?;
        Ok((setting, Keyring(Vec::from_iter(key))))
    }

    /// Signs a value. If it is secret, the folder and the nodes within reach get its key first.
    fn prepare(&self, status: &ClusterStatus, value: (SettingName, String)) -> Result<Setting> {
        let (setting, key) = self.sign_setting(value)?;
        let mut keyring = Keyring::load(&self.dir);
        if keyring.add(key.clone()) {
            keyring.save(&self.dir)?;
            let give = |(node, _): (&NodeStatus, _)| {
                self.call(&node.info.addr, ORDER_TIMEOUT)?.ask(&Order::GiveKeys(key.clone()))
            };
            // The others get it from any that has it.
            let given = status.logs().map(give).reduce(Result::or);
            given.context("no node answers")??;
        }
        Ok(setting)
    }

    /// Returns once most nodes have saved this value of a setting, unless that is known to count already.
    pub(super) fn record(
        &self,
        status: &ClusterStatus,
        (name, text): (SettingName, String),
    ) -> Result<()> {
        let present = || self.open_setting(self.standing().settings.get(&name)?);
        let mut lines = Vec::new();
        if present().as_ref() != Some(&text) {
            lines.push(Entry::Setting(self.prepare(status, (name.clone(), text.clone()))?).line());
        }
        self.spread(status, lines, SAVING)?.with_context(|| {
            format!("most nodes have not saved {name}; repeat the command until it succeeds")
        })?;
        ensure!(present() == Some(text), "another operator has just changed {name}");
        Ok(())
    }

    /// Has every node use this key to its bucket, also one that is away or joins later.
    pub(super) fn record_bucket_key(&self, status: &ClusterStatus, access: &Access) -> Result<()> {
        let value = access.setting().filter(|_| status.has_settings());
        value.into_iter().try_for_each(|it| self.record(status, it))
    }

    /// Fails if another folder has replaced this key, so that no old copy brings a leaked one back.
    pub(super) fn ensure_key_is_not_replaced(&self, access: &Access) -> Result<()> {
        let Some((name, text)) = access.setting() else { return Ok(()) };
        let Some(present) = self.standing().settings.remove(&name) else { return Ok(()) };
        let is_this_key =
            |it: &Setting| it.name == name && self.open_setting(it).as_ref() == Some(&text);
        let lines = self.known().lines_in(&[STANDING_PART]);
        let mut entries = lines.iter().filter_map(|it| Entry::parse(it));
        ensure!(
            present.open(&Keyring::load(&self.dir)).is_some()
                || is_this_key(&present)
                || !entries.any(|it| matches!(it, Entry::Setting(it) if is_this_key(&it))),
            "nothing was changed, since {name} has been replaced from another folder; give the \
             present key, or a new one, with --credentials"
        );
        Ok(())
    }

    /// Records the link that this folder named, and the keys that it gave the nodes, before version 7.
    /// Returns whether there were any.
    pub(super) fn record_earlier_keys(&self, status: &ClusterStatus) -> bool {
        let link = self.unrecorded_link().map(|it| (SettingName::Link, it.to_string()));
        let has_keys = status.logs().any(|(_, it)| !it.unrecorded_keys.is_empty());
        if !status.has_settings() || !has_keys && link.is_none() {
            return false;
        }
        let front = front_key::load(&self.dir).ok().map(|it| front_key::setting(&it));
        let buckets = Access::load_all(&self.dir).unwrap_or_default();
        let is_in_use = |(name, text): &(SettingName, String)| {
            let (own, mut theirs) =
                (name.digest_of(text), status.unrecorded(name).flatten().peekable());
            theirs.peek().is_some()
                && theirs.all(|it| *it == own)
                && !self.standing().settings.contains_key(name)
        };
        let due =
            buckets.iter().filter_map(Access::setting).chain(front).filter(is_in_use).chain(link);
        let lines = Vec::from_iter(
            due.flat_map(|it| self.prepare(status, it)).map(|it| Entry::Setting(it).line()),
        );
        let has_any = !lines.is_empty();
        self.offer(lines);
        has_any
    }

    /// For a restore: a line for each of these keys whose bucket no longer takes the recorded one.
    pub(super) fn replace_dead_keys(&self, keys: &[Access]) -> Result<Vec<String>> {
        let works =
            |access: &Access| self.open_ledger(access).and_then(|it| it.run(Mark::list())).is_ok();
        let (standing, mut lines) = (self.standing(), std::collections::BTreeMap::new());
        for (access, (name, text)) in keys.iter().filter_map(|it| Some((it, it.setting()?))) {
            let Some(recorded) = standing.settings.get(&name) else { continue };
            let recorded =
                self.open_setting(recorded).and_then(|it| serde_json::from_str(&it).ok());
            if recorded.is_none_or(|it| it != *access && !works(&it)) && works(access) {
                lines.insert(
                    name.clone(),
                    Entry::Setting(self.sign_setting((name, text))?.0).line(),
                );
            }
        }
        Ok(lines.into_values().collect())
    }
}
