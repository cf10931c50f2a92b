//! The keys of fronts and buckets, as the log's settings have them. A node that lacks one asks its peers.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use lanternpost_wire::FrontKey;
use tokio::sync::watch;
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use super::{Audit, COMPARE_EVERY, State, peers};
use crate::audit::{Keyring, SettingName, Standing};
use crate::front_key;
use crate::ledger::Access;
use crate::runtime::Shared;

const ASK_EVERY: Duration = Duration::from_millis(300);

impl Audit {
    /// `None` while the node lacks the key that counts. It then takes no front.
    pub fn front_key(&self) -> watch::Receiver<Option<FrontKey>> {
        self.front_key.subscribe()
    }

    pub(super) fn review_front_key(&self, state: &State, standing: &Standing) {
        let key = match standing.settings.get(&SettingName::FrontKey) {
            Some(setting) => setting.open(&state.keyring).and_then(|it| front_key::parse(&it)),
            None => Some(self.unrecorded_front_key.clone()),
        };
        let bytes = |key: &Option<FrontKey>| key.as_ref().map(|it| it.0);
        self.front_key.send_if_modified(|held| bytes(&std::mem::replace(held, key)) != bytes(held));
    }

    pub(super) fn lacking_keys(&self, state: &State) -> Vec<SettingName> {
        let standing = self.standing();
        let lacking = standing.settings.values().filter(|it| it.open(&state.keyring).is_none());
        lacking.map(|it| it.name.clone()).collect()
    }

    /// What a peer gets.
    pub fn present_keys(&self) -> Keyring {
        self.present_among(self.state().keyring.clone())
    }

    fn present_among(&self, mut keys: Keyring) -> Keyring {
        let standing = self.standing();
        keys.0.retain(|key| standing.settings.values().any(|it| it.has_key(key)));
        keys
    }

    /// They count even if the disk fails to take them.
    pub async fn take_keys(self: &Arc<Self>, keys: Keyring) -> Result<()> {
        {
            let mut state = self.state();
            if state.keyring.add(keys) {
                self.review(&state);
            }
        }
        let (turn, own) = (self.writing.clone().lock_owned().await, self.clone());
        spawn_blocking(move || {
            let (_turn, keyring) = (turn, own.state().keyring.clone());
            keyring.save(&own.dir)
        })
        .await?
    }

    /// The keys in the node's other files. It waits for the disk.
    fn digests_in_folder(&self) -> Vec<(SettingName, String)> {
        let front = front_key::is_replaced(&self.dir)
            .then(|| front_key::setting(&self.unrecorded_front_key));
        let buckets = Access::load_all(&self.dir).unwrap_or_default();
        let all = buckets.iter().filter_map(Access::setting).chain(front);
        all.map(|(name, text)| (name.clone(), name.digest_of(&text))).collect()
    }
}

/// Has the node use each bucket's present key, for good.
pub(super) async fn keep(shared: Arc<Shared>) -> Result<()> {
    let (audit, mut in_use) = (&shared.audit, BTreeMap::new());
    let mut changes = audit.watch();
    loop {
        // The borrow must end before the state is locked, since a review takes them in the other order.
        let standing = changes.borrow_and_update().clone();
        let keyring = audit.present_keys();
        for (name, setting) in &standing.settings {
            if let (SettingName::BucketKey(_), Some(text)) = (name, setting.open(&keyring))
                && in_use.insert(name.clone(), text.clone()).as_ref() != Some(&text)
                && let Ok(access) = serde_json::from_str(&text)
            {
                shared.ledger.add(&access);
            }
        }
        let own = audit.clone();
        let in_folder = spawn_blocking(move || own.digests_in_folder()).await?;
        audit.state().keys_in_folder = in_folder;
        let lacks_any = !audit.lacking_keys(&audit.state()).is_empty();
        if lacks_any {
            tokio::spawn(fetch(shared.clone()));
        }
        timeout(if lacks_any { ASK_EVERY } else { COMPARE_EVERY }, changes.changed()).await.ok();
    }
}

async fn fetch(shared: Arc<Shared>) -> Result<()> {
    let keys = shared.audit.present_among(peers::fetch_keys(&shared).await?);
    if keys == shared.audit.present_keys() { Ok(()) } else { shared.audit.take_keys(keys).await }
}
