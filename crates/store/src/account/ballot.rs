//! Puts one device's votes and withdrawals in order, since either can arrive late (S7).

use lanternpost_identity::{AccountId, DeviceId, FactId};
use lanternpost_replica::Kv;
use lanternpost_wire::limits::MAX_WITHDRAWN_FACTS;
use serde::{Deserialize, Serialize};

use crate::keys::{Key, Space};

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Ballot {
    /// How often the device has voted. A withdrawal that names fewer is older than a vote.
    pub turn: u64,
    /// The latest of its facts that it has taken back. They are no votes, however late they come.
    pub withdrawn: Vec<FactId>,
}

impl Ballot {
    fn key(account: &AccountId, device: DeviceId) -> Key {
        Space::Dispute.of(account).and(device.0)
    }

    pub fn load(account: &AccountId, device: DeviceId, kv: &Kv) -> Self {
        Self::key(account, device).get(kv).unwrap_or_default()
    }

    pub fn count_vote(account: &AccountId, device: DeviceId, kv: &mut Kv) {
        let mut ballot = Self::load(account, device, kv);
        ballot.turn += 1;
        Self::key(account, device).put(kv, &ballot);
    }

    pub fn withdraw(account: &AccountId, device: DeviceId, facts: &[FactId], kv: &mut Kv) {
        let mut ballot = Self::load(account, device, kv);
        ballot.withdrawn.retain(|fact| !facts.contains(fact));
        ballot.withdrawn.extend(facts);
        ballot.withdrawn.drain(..ballot.withdrawn.len().saturating_sub(MAX_WITHDRAWN_FACTS));
        Self::key(account, device).put(kv, &ballot);
    }
}
