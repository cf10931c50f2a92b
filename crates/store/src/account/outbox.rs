//! Device sets that other shards have yet to acknowledge (S3).
//!
//! It is one value, kept in memory and saved at each flush. It holds an account once, however often
//! that changes, and is empty whenever the other shards are well.

use std::collections::{BTreeMap, BTreeSet};

use lanternpost_identity::AccountId;
use lanternpost_replica::{Kv, ShardId};
use serde::{Deserialize, Serialize};

use crate::keys::Space;
use crate::{Bar, Caller, Command, DeviceSet, Telling, sender_sessions};

pub(crate) struct Outbox {
    owed: BTreeMap<AccountId, Owed>,
    dirty: bool,
    /// What each change that may be undone has replaced, and whether it was dirty then.
    earlier: Vec<(AccountId, Option<Owed>, bool)>,
}

#[derive(Clone, Serialize, Deserialize)]
struct Owed {
    device_set: DeviceSet,
    to: BTreeSet<ShardId>,
    /// They are stored with the account.
    #[serde(skip)]
    bars: Vec<Bar>,
    /// So are these. A shard that has just registered may hear from here first, and needs them (D9).
    #[serde(skip)]
    sender_sessions: Vec<(Caller, u64)>,
}

impl Owed {
    fn new(account: AccountId, device_set: DeviceSet, to: BTreeSet<ShardId>, kv: &Kv) -> Self {
        let bars = super::bars(&account, &device_set, kv);
        let sender_sessions = sender_sessions::numbers(account, &device_set.devices, kv);
        Self { device_set, to, bars, sender_sessions }
    }
}

impl Outbox {
    pub(super) fn open(kv: &Kv) -> Self {
        let stored: BTreeMap<_, Owed> = Space::Outbox.key().get(kv).unwrap_or_default();
        let owed = stored.into_iter().map(|(id, it)| (id, Owed::new(id, it.device_set, it.to, kv)));
        Self { owed: owed.collect(), dirty: false, earlier: Vec::new() }
    }

    pub(crate) fn flush(&mut self, kv: &mut Kv) {
        if std::mem::take(&mut self.dirty) {
            Space::Outbox.key().put(kv, &self.owed);
        }
    }

    pub(super) fn keep(&mut self) {
        self.earlier.clear();
    }

    /// How many changes may be undone.
    pub(super) fn changes(&self) -> usize {
        self.earlier.len()
    }

    /// Takes back all but the first `kept` of those.
    pub(super) fn undo(&mut self, kept: usize) {
        for (account, owed, dirty) in self.earlier.split_off(kept).into_iter().rev() {
            self.owed.remove(&account);
            self.owed.extend(owed.map(|owed| (account, owed)));
            self.dirty = dirty;
        }
    }

    /// Supersedes any earlier device set of the account.
    pub(super) fn publish(
        &mut self,
        account: AccountId,
        device_set: DeviceSet,
        to: &[ShardId],
        kv: &Kv,
    ) {
        if !to.is_empty() {
            let owed = Owed::new(account, device_set, to.iter().copied().collect(), kv);
            let earlier = self.owed.insert(account, owed);
            self.earlier.push((account, earlier, self.dirty));
            self.dirty = true;
        }
    }

    /// One of the account's devices may have begun a sender session.
    pub(super) fn renew_sender_sessions(&mut self, account: AccountId, kv: &Kv) {
        if let Some(owed) = self.owed.get_mut(&account) {
            self.earlier.push((account, Some(owed.clone()), self.dirty));
            owed.sender_sessions = sender_sessions::numbers(account, &owed.device_set.devices, kv);
        }
    }

    /// An acknowledgement of an earlier device set clears nothing.
    pub(super) fn told(&mut self, at: ShardId, account: &AccountId, index: u64) {
        if let Some(owed) = self.owed.get_mut(account).filter(|owed| owed.device_set.index <= index)
        {
            self.earlier.push((*account, Some(owed.clone()), self.dirty));
            self.dirty |= owed.to.remove(&at);
            if owed.to.is_empty() {
                self.owed.remove(account);
            }
        }
    }

    pub(super) fn untold(&self, account: &AccountId) -> u32 {
        self.owed.get(account).map_or(0, |owed| owed.to.len() as u32)
    }

    /// The limit is for each destination, so that one that is down holds back no other.
    pub(crate) fn pending(&self, from: ShardId, limit: usize) -> Vec<Telling> {
        let mut batches: BTreeMap<ShardId, Vec<_>> = BTreeMap::new();
        for (account, owed) in &self.owed {
            for at in &owed.to {
                let batch = batches.entry(*at).or_default();
                if batch.len() < limit {
                    batch.push((*account, owed.device_set.clone()));
                }
            }
        }
        let telling = |(at, device_sets): (ShardId, Vec<(AccountId, DeviceSet)>)| {
            let accounts =
                device_sets.iter().map(|(id, device_set)| (*id, device_set.index)).collect();
            let told = Command::Told { shard: from, at, accounts };
            let bars =
                device_sets.iter().flat_map(|(id, _)| &self.owed[id].bars).copied().collect();
            let sender_sessions = device_sets
                .iter()
                .flat_map(|(id, _)| &self.owed[id].sender_sessions)
                .copied()
                .collect();
            Telling {
                at,
                tell: Command::SetDeviceSets { sender_sessions, shard: at, device_sets, bars },
                told,
            }
        };
        batches.into_iter().map(telling).collect()
    }
}
