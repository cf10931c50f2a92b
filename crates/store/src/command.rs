//! What a gateway proposes to a shard, and what it asks of one replica.

use bytes::Bytes;
use lanternpost_crypto::{Hash, PublicKey};
use lanternpost_identity::{AccountId, DeviceId, EpochId, Fact, FactSecrets, Proposal, ProposalId};
use lanternpost_replica::ShardId;
use lanternpost_wire::{Append, ChatId, Denial, OfferId, Read, to_bytes};
use serde::{Deserialize, Serialize};

use crate::{Claim, Placed, Standing};

/// The first byte of every command in a shard's log.
const COMMAND_VERSION: u8 = 1;

/// A change to one shard. Unless stated, it is answered `Answer::Done`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "each variant describes its fields")]
pub enum Command {
    /// Adds an entry whose signature on `hash`, sizes and epoch the gateway has checked. `voucher`
    /// is the [`Session::index`](crate::Session::index) at which its author was seen to be a
    /// member. Answered `Saved` or `Stale`.
    Append { append: Append, hash: Hash, voucher: u64, at_ms: u64 },
    /// Raises a device's attempt number. Answered `Chat`, even if the conversation has no entry.
    Fence { chat: ChatId, caller: Caller, voucher: u64, attempt: u32 },
    /// Gives `claim` to `account`, unless another has it. Safe to repeat.
    Claim { claim: Claim, account: AccountId },
    /// Creates the account that `fact` founds. Safe to repeat.
    Create { account: AccountId, fact: Box<Fact>, secrets: Box<FactSecrets> },
    /// Adds facts, all or none. Answered `Done` or `Missed`.
    Submit { account: AccountId, facts: Vec<(Fact, FactSecrets)> },
    /// Stores or merges a proposal, if `by` is a holder. Answered `Proposals`.
    Propose { account: AccountId, by: PublicKey, proposal: Box<Proposal> },
    /// Forgets a proposal, if `by` is a holder.
    Withdraw { account: AccountId, by: PublicKey, proposal: ProposalId },
    /// Keeps a link offer. The first one under an id stays until it is evicted.
    PutOffer { id: OfferId, ciphertext: Bytes },
    /// Has `account` tell shard `at` of every later standing. One registration serves all of the
    /// account's conversations there. Answered [`Outcome::Standing`](crate::Outcome::Standing).
    Register { account: AccountId, at: ShardId },
    /// Applies each standing that is newer than the one held. Each must come from a `Register` for
    /// this shard or from an outbox. Answered `Published`, with the epochs now held.
    SetStandings { shard: ShardId, standings: Vec<(AccountId, Standing)> },
    /// Clears the outbox of `shard`: `at` has each account's standing of that index.
    Told { shard: ShardId, at: ShardId, accounts: Vec<(AccountId, u64)> },
    /// Records that every removal up to [`Progress::index`](crate::Progress::index) is confirmed.
    Confirmed { account: AccountId, index: u64 },
    /// Makes sure that `account` is never created. Denied `NameTaken` if it has been.
    Abandon { account: AccountId },
    /// Frees `claim` if `account`, which must have been abandoned, has it.
    Release { claim: Claim, account: AccountId },
    /// Shields the offer under `id` from eviction, in place of the last that `by` reserved here.
    ReserveOffer { id: OfferId, by: AccountId },
}

/// A question for one replica. How current the answer is depends on the caller's read barrier.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "each variant describes its fields")]
pub enum Query {
    /// Answered [`Outcome::Session`](crate::Outcome::Session).
    SignIn { account: AccountId, key: PublicKey },
    /// Answered `Done` if the device is a member at that epoch and contacts can fetch it, and else
    /// denied `WrongEpoch`.
    MemberAt { account: AccountId, device: DeviceId, epoch: EpochId },
    /// Answered `Account`.
    Find(Claim),
    /// Answered `Offer`.
    GetOffer { id: OfferId },
    /// Answered `Facts`, with `current` set. Unless `own`, they end at the last settled state.
    Facts { account: AccountId, after: u64, own: bool },
    /// Answered `Secrets`, if `key` is a holder.
    Secrets { account: AccountId, key: PublicKey, epochs: Vec<EpochId> },
    /// Answered `Proposals`.
    Proposals { account: AccountId },
    /// Answered [`Outcome::Shards`](crate::Outcome::Shards).
    Shards { account: AccountId },
    /// Answered [`Outcome::Progress`](crate::Outcome::Progress).
    Progress { account: AccountId },
    /// Answered `Published` if `shard` holds a standing of each account, and else
    /// [`Outcome::Unregistered`](crate::Outcome::Unregistered). It needs no barrier.
    Published { shard: ShardId, accounts: Vec<AccountId> },
    /// Answered [`Outcome::Cuts`](crate::Outcome::Cuts). Ask only after `Progress` has answered.
    MissingCuts { shard: ShardId, caller: Caller },
    /// The account's conversations here that grew after the shard's index `since`. Answered
    /// [`Outcome::Moved`](crate::Outcome::Moved).
    Moved { shard: ShardId, account: AccountId, since: u64 },
    /// Answered `Chat`.
    Open { chat: ChatId, caller: Caller },
    /// Answered `Page`.
    Read { account: AccountId, read: Read },
    /// Answered `Proof`.
    Proof { account: AccountId, chat: ChatId, device: DeviceId, after_n: u64 },
}

/// A signed-in member device.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Caller {
    /// Its account.
    pub account: AccountId,
    /// The device.
    pub device: DeviceId,
}

impl Command {
    /// The bytes to propose.
    pub fn encode(&self) -> Bytes {
        to_bytes(&(COMMAND_VERSION, self)).into()
    }

    pub(crate) fn decode(bytes: &[u8]) -> Result<Self, Denial> {
        match bytes {
            [COMMAND_VERSION, rest @ ..] => {
                postcard::from_bytes(rest).map_err(|error| Denial::Malformed(error.to_string()))
            }
            // Skipping it would leave this replica different from those that understand it.
            [version, ..] => panic!("a committed command has version {version}: upgrade this node"),
            [] => Err(Denial::Malformed("the command is empty".into())),
        }
    }
}

impl Placed for Command {
    fn shard(&self, shards: u16) -> ShardId {
        match self {
            Self::Append { append, .. } => append.entry.chat.shard(shards),
            Self::Fence { chat, .. } => chat.shard(shards),
            Self::Claim { claim, .. } | Self::Release { claim, .. } => claim.shard(shards),
            Self::PutOffer { id, .. } | Self::ReserveOffer { id, .. } => id.shard(shards),
            Self::SetStandings { shard, .. } | Self::Told { shard, .. } => *shard,
            Self::Create { account, .. }
            | Self::Submit { account, .. }
            | Self::Propose { account, .. }
            | Self::Withdraw { account, .. }
            | Self::Register { account, .. }
            | Self::Abandon { account }
            | Self::Confirmed { account, .. } => account.shard(shards),
        }
    }
}

impl Placed for Query {
    fn shard(&self, shards: u16) -> ShardId {
        match self {
            Self::Find(claim) => claim.shard(shards),
            Self::GetOffer { id } => id.shard(shards),
            Self::Published { shard, .. }
            | Self::MissingCuts { shard, .. }
            | Self::Moved { shard, .. } => *shard,
            Self::Open { chat, .. } | Self::Proof { chat, .. } => chat.shard(shards),
            Self::Read { read, .. } => read.chat.shard(shards),
            Self::SignIn { account, .. }
            | Self::MemberAt { account, .. }
            | Self::Facts { account, .. }
            | Self::Secrets { account, .. }
            | Self::Proposals { account }
            | Self::Shards { account }
            | Self::Progress { account } => account.shard(shards),
        }
    }
}
