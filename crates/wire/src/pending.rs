//! Removals that one device has asked for alone, and that wait (S7).

use lanternpost_crypto::{Signature, SigningKey};
use lanternpost_identity::{AccountId, DeviceId, Fact, FactId, FactSecrets};
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use crate::ballot::Receipt;

/// What waits at an account because one device has acted alone, or the cluster was restored.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct Pending {
    /// In ascending order of device.
    #[n(0)]
    pub removals: Vec<PendingRemoval>,
    /// Set while adding a device takes two signatures however few members are left. That lasts
    /// this long, and then until no device is barred.
    #[n(1)]
    pub grants_wait_ms: Option<u64>,
    /// The devices whose signatures count meanwhile. Empty if there is no dispute, when all do.
    #[n(2)]
    pub voters: Vec<DeviceId>,
    /// The latest ballot of each device. One that votes against someone may still wait for the ledger.
    #[n(3)]
    pub ballots: Vec<crate::HeldBallot>,
    /// The devices with a listed vote from before a loss of data, which they have not renewed.
    #[n(4)]
    pub in_doubt: Vec<DeviceId>,
    /// The links that a ballot approves, and that have been given up.
    #[n(5)]
    pub given_up: Vec<crate::GiveUpLink>,
    /// The devices whose links wait for the ledger. A vote against one bars it.
    #[n(6)]
    pub joiners: Option<Vec<DeviceId>>,
    /// Set if the account's shard has gone on from disks that nothing could vouch for, so that facts
    /// which it has lost unnoticed may yet come back.
    #[n(7)]
    pub may_lack_facts: Option<bool>,
}

/// A member whose removal has been asked for. No key has changed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct PendingRemoval {
    /// The member.
    #[n(0)]
    pub device: DeviceId,
    /// Who has asked, ascending.
    #[n(1)]
    pub signed_by: Vec<DeviceId>,
    /// Whether the cluster keeps it from reading and sending meanwhile.
    #[n(2)]
    pub is_barred: bool,
    /// Whether that will be so once the last shard has heard of it.
    #[n(3)]
    pub is_being_barred: bool,
    /// How long until a signer may write the fact. `None` if only signatures or the shares will do.
    #[n(4)]
    pub wait_ms: Option<u64>,
}

/// What a device of version 0.3.0 did about pending removals. It is found only in logs written then.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub enum Vote {
    /// Signs them. This is for a device that is out, and so can write no fact.
    #[n(0)]
    Sign,
    /// Takes its signature back.
    #[n(1)]
    Withdraw {
        /// How often it had voted. If it has voted since, its signature stays.
        #[n(0)]
        turn: u64,
        /// Its facts that ask for these removals. They no longer count, however late they come.
        #[n(1)]
        facts: Vec<FactId>,
    },
}

/// A fact that the cluster has lost.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct LostFact {
    /// The fact.
    #[n(0)]
    pub fact: Fact,
    /// All its seals, its links and its note.
    #[n(1)]
    pub secrets: FactSecrets,
    /// From before it was lost.
    #[n(2)]
    pub receipt: Receipt,
}

/// A key's word that it no longer wants to join an account.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct GiveUpLink {
    /// The account.
    #[n(0)]
    pub account: AccountId,
    /// The key.
    #[n(1)]
    pub device: DeviceId,
    /// On the account.
    #[n(2)]
    pub signature: Signature,
}

const GIVE_UP_CONTEXT: &str = "lanternpost 1 link given up";

impl GiveUpLink {
    /// Gives up the link of `key` to `account`.
    pub fn new(account: AccountId, key: &SigningKey) -> Self {
        let signature = key.sign(GIVE_UP_CONTEXT, &account.0);
        Self { account, device: DeviceId(key.public().0), signature }
    }

    /// Whether that key has signed it.
    pub fn is_signed(&self) -> bool {
        self.device.key().verify(GIVE_UP_CONTEXT, &self.account.0, &self.signature)
    }
}
