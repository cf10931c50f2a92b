//! What a gateway proposes to a shard, and what it asks of one replica.

use bytes::Bytes;
use lanternpost_crypto::{Hash, PublicKey};
use lanternpost_identity::{
    AccountId, DeviceId, EpochId, Fact, FactId, FactSecrets, Proposal, ProposalId,
};
use lanternpost_replica::ShardId;
use lanternpost_wire::Taken;
use lanternpost_wire::limits::REMOVAL_WAIT_MS;
use lanternpost_wire::{
    Append, ChainPlace, ChatId, Checkpoint, Denial, OfferId, Read, Run, Vote, to_bytes,
};
use serde::{Deserialize, Serialize};

use crate::keys::or_default;
use crate::{
    AccountLimits, Asker, Bar, Claim, Consent, GroupRequest, HeldStanding, Placed, Restriction,
    ShardCursor, Standing, Usage,
};

/// The first byte of every command that is proposed.
///
/// A log may still hold commands of version 1, which another replica applied before an upgrade.
/// They must give the same state here, so a rule that came with version 2 does not apply to them.
const COMMAND_VERSION: u8 = 3;
/// The tag of [`Command::Append`], whose entry named no key record in version 1, and no run in version 2.
const APPEND: u8 = 0;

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
    /// Gives `claim` to `account`, unless another has it. Safe to repeat. A free name may be answered
    /// [`Outcome::InDoubt`](crate::Outcome::InDoubt).
    Claim { claim: Claim, account: AccountId },
    /// Creates the account that `fact` founds. Safe to repeat.
    Create { account: AccountId, fact: Box<Fact>, secrets: Box<FactSecrets> },
    /// As `Admit`, under the rules of version 0.2.0. It is found only in logs written then.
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
    /// Applies each standing that is newer than the one held, with its account's `bars`. Each must come from a `Register` for
    /// this shard or from an outbox. Answered `Published`, with the epochs now held.
    SetStandings {
        shard: ShardId,
        standings: Vec<(AccountId, Standing)>,
        #[serde(deserialize_with = "or_default")]
        bars: Vec<Bar>,
        /// Each device's latest run, which ends its earlier ones here.
        #[serde(deserialize_with = "or_default")]
        runs: Vec<(Caller, u64)>,
    },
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
    /// Makes `run` the device's latest, if `after` is. Answered `Run`.
    BeginRun { caller: Caller, after: Run, run: Run },
    /// Adds facts, all or none. Answered `Done`, `Missed` or `Pending`.
    Admit { account: AccountId, facts: Vec<(Fact, FactSecrets)>, times: Times, origin: Origin },
    /// Signs the removal of `devices`, or takes a signature back. Answered `Pending`.
    Vote { caller: Caller, devices: Vec<DeviceId>, vote: Vote, times: Times },
    /// Counts what accounts of `shard` have used at one gateway, whose default limits these are.
    /// Answered [`Outcome::Quotas`](crate::Outcome::Quotas).
    Charge { shard: ShardId, usage: Vec<(AccountId, Usage)>, defaults: AccountLimits, at_ms: u64 },
    /// An operator's change to an account.
    /// It is `Overtaken` if another has come since the quota's index was `seen`, so one that is held
    /// up can't undo a later one.
    Restrict { account: AccountId, restriction: Restriction, seen: u64 },
    /// Lets an account be added to a group, given that it has `answered` these conversations. Safe
    /// to repeat.
    GroupRequest { request: GroupRequest, answered: Vec<ChatId> },
    /// Sets what `account` thinks of another, unless it has a later turn's stance on that one.
    /// Answered [`Outcome::Stance`](crate::Outcome::Stance).
    SetStance { account: AccountId, taken: Taken },
    /// Takes an account's wish about a conversation. `is_direct` if the gateway has derived `chat`
    /// as one of that account's one-to-one conversations.
    Consent { chat: ChatId, is_direct: bool, account: AccountId, consent: Consent },
    /// As `Register`, for a restore. If the account is lost, it takes effect once that is given back.
    Reregister { account: AccountId, at: ShardId },
    /// Undoes `Abandon`, for an account that a receipt shows to have been created and lost.
    Revive { account: AccountId },
    /// Has `shard` [leap](crate::Leap), since it or another may have lost the end of its log.
    /// `word` stands for the operator's `trust-disk`, and is higher for a later one.
    Leap { shard: ShardId, word: u64 },
    /// Shard `at` holds this standing of the account, and is to be told of all later ones.
    Reconcile { account: AccountId, at: ShardId, held: HeldStanding },
    /// The standings at `shard` have been reconciled since it leapt `by` so much.
    Reconciled { shard: ShardId, by: u64 },
    /// Keeps the invitation that `account` is about to be made with, for its devices' receipts.
    Invited { account: AccountId, code: Bytes },
    /// Changes nothing. Answered `Turn`, with its own index.
    StanceTurn { account: AccountId },
    /// As `Withdraw`, which version 0.2.0 logged, and a signature that is on its way is refused.
    /// A proposal that has another `mark` stays.
    Decline { account: AccountId, by: PublicKey, proposal: ProposalId, mark: Hash },
    /// As `Claim`, for an account that has had it before. It is never in doubt.
    Reclaim { claim: Claim, account: AccountId },
    /// Every shard has been reconciled since `shard` leapt `by` so much.
    Assured { shard: ShardId, by: u64 },
    /// Tells `shard` the time, which its [`Watch`](crate::Watch) asks for.
    Tick { shard: ShardId, times: Times },
    /// Has `shard` refuse the device's messages of runs with numbers below `before`.
    EndRuns { shard: ShardId, caller: Caller, before: u64 },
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
    /// Answered [`Outcome::HeldFacts`](crate::Outcome::HeldFacts).
    HeldFacts { account: AccountId, ids: Vec<FactId> },
    /// Answered `Account`, or [`Outcome::InDoubt`](crate::Outcome::InDoubt).
    Find(Claim),
    /// Answered `Offer`.
    GetOffer { id: OfferId },
    /// Answered [`Outcome::Facts`](crate::Outcome::Facts). Unless `own`, they end at the last settled state.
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
    /// The account's conversations here that have grown since `cursor`. Answered
    /// [`Outcome::Moved`](crate::Outcome::Moved) or [`Outcome::Forked`](crate::Outcome::Forked).
    Moved {
        shard: ShardId,
        account: AccountId,
        asker: Asker,
        cursor: ShardCursor,
        backlog_after_ms: Option<u64>,
    },
    /// Answered `Checked`.
    Check { account: AccountId, asker: Asker, chat: ChatId, checkpoints: Vec<Checkpoint> },
    /// Answered `Chat`.
    Open { chat: ChatId, caller: Caller, asker: Asker },
    /// Answered `Page`.
    Read { account: AccountId, asker: Asker, read: Read },
    /// Answered `Proof`.
    Proof {
        account: AccountId,
        asker: Asker,
        chat: ChatId,
        device: DeviceId,
        after_n: u64,
        until: Option<ChainPlace>,
    },
    /// Answered `Pending`.
    Pending { caller: Caller, times: Times },
    /// The next few accounts of `shard`. Answered [`Outcome::Quotas`](crate::Outcome::Quotas).
    Quotas { shard: ShardId, after: Option<AccountId> },
    /// The next few standings that `shard` holds. Answered [`Outcome::Standings`](crate::Outcome::Standings).
    Standings { shard: ShardId, after: Option<AccountId> },
    /// Which of these standings, held at `at`, need a `Reconcile`. Answered likewise.
    Astray { shard: ShardId, at: ShardId, held: Vec<(AccountId, HeldStanding)> },
    /// Answered [`Outcome::Profile`](crate::Outcome::Profile).
    Profile { account: AccountId },
    /// Answered [`Outcome::Verdict`](crate::Outcome::Verdict).
    GroupRequest(GroupRequest),
    /// Answered [`Outcome::IsAnswered`](crate::Outcome::IsAnswered).
    IsAnswered { chat: ChatId, account: AccountId },
    /// Answered `Accounts`.
    Acquaintances { account: AccountId, after: Option<AccountId> },
    /// Answered [`Outcome::Leap`](crate::Outcome::Leap).
    Leap { shard: ShardId },
    /// Answered `Done` if `shard` has applied `index` commands, and lets the session read.
    MayRead { shard: ShardId, account: AccountId, asker: Asker, index: u64 },
}

/// A signed-in member device.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Caller {
    /// Its account.
    pub account: AccountId,
    /// The device.
    pub device: DeviceId,
}

/// The gateway's reading of the cluster's running time. A shard has no clock of its own.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Times {
    /// The present.
    pub now_ms: u64,
    /// Where the count began at the last restore from a backup, or 0. No two restores share one.
    pub restored_ms: u64,
}

/// Where facts come from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Origin {
    /// Nothing shows that the cluster has held them before.
    New,
    /// The gateway has checked a receipt for each.
    Lost,
    /// As `Lost`, and they come from this device of the account.
    Vouched(DeviceId),
    /// This holder says that the cluster has held them, and has no receipts.
    Claimed(DeviceId),
}

impl Origin {
    pub(crate) fn has_receipts(self) -> bool {
        matches!(self, Self::Lost | Self::Vouched(_))
    }
}

impl Times {
    /// Whether devices still have time to give back what the last restore lost.
    pub fn is_soon_after_restore(self) -> bool {
        self.restored_ms != 0 && self.now_ms < self.restored_ms + REMOVAL_WAIT_MS
    }
}

impl Command {
    /// The bytes to propose.
    pub fn encode(&self) -> Bytes {
        to_bytes(&(COMMAND_VERSION, self)).into()
    }

    /// The version of an encoded command.
    pub(crate) fn version(bytes: &[u8]) -> u8 {
        bytes.first().copied().unwrap_or(0)
    }

    /// The command's version, and the command.
    pub(crate) fn decode(bytes: &[u8]) -> Result<(u8, Self), Denial> {
        let malformed = |error: postcard::Error| Denial::Malformed(error.to_string());
        match bytes {
            [1, APPEND, rest @ ..] => {
                let ((attempt, entry, seals, hints), hash, voucher, at_ms) =
                    postcard::from_bytes(rest).map_err(malformed)?;
                let append = Append {
                    run: None,
                    attempt,
                    entry,
                    seals,
                    hints,
                    key_record: Default::default(),
                };
                Ok((1, Self::Append { append, hash, voucher, at_ms }))
            }
            [2, APPEND, rest @ ..] => {
                let ((attempt, entry, seals, hints, key_record), hash, voucher, at_ms) =
                    postcard::from_bytes(rest).map_err(malformed)?;
                let append = Append { attempt, entry, seals, hints, key_record, run: None };
                Ok((2, Self::Append { append, hash, voucher, at_ms }))
            }
            [1..=COMMAND_VERSION, ..] => postcard::from_bytes(bytes).map_err(malformed),
            // Skipping it would leave this replica different from those that understand it.
            [version, ..] => panic!("a committed command has version {version}: upgrade this node"),
            [] => Err(Denial::Malformed("the command is empty".into())),
        }
    }
}

impl Query {
    /// For whom it reads a conversation, if it does.
    pub(crate) fn asker(&self) -> Option<(&AccountId, Asker)> {
        match self {
            Self::Moved { account, asker, .. }
            | Self::MayRead { account, asker, .. }
            | Self::Check { account, asker, .. }
            | Self::Open { caller: Caller { account, .. }, asker, .. }
            | Self::Read { account, asker, .. }
            | Self::Proof { account, asker, .. } => Some((account, *asker)),
            _ => None,
        }
    }
}

impl Placed for Command {
    fn shard(&self, shards: u16) -> ShardId {
        match self {
            Self::Append { append, .. } => append.entry.chat.shard(shards),
            Self::Fence { chat, .. } => chat.shard(shards),
            Self::BeginRun { caller, .. } => caller.account.shard(shards),
            Self::EndRuns { shard, .. } => *shard,
            Self::Consent { chat, .. } => chat.shard(shards),
            Self::Charge { shard, .. }
            | Self::Leap { shard, .. }
            | Self::Reconciled { shard, .. }
            | Self::Assured { shard, .. }
            | Self::Tick { shard, .. } => *shard,
            Self::GroupRequest { request, .. } => request.account.shard(shards),
            Self::Restrict { account, .. }
            | Self::SetStance { account, .. }
            | Self::StanceTurn { account } => account.shard(shards),
            Self::Claim { claim, .. }
            | Self::Reclaim { claim, .. }
            | Self::Release { claim, .. } => claim.shard(shards),
            Self::PutOffer { id, .. } | Self::ReserveOffer { id, .. } => id.shard(shards),
            Self::SetStandings { shard, .. } | Self::Told { shard, .. } => *shard,
            Self::Create { account, .. }
            | Self::Submit { account, .. }
            | Self::Admit { account, .. }
            | Self::Vote { caller: Caller { account, .. }, .. }
            | Self::Propose { account, .. }
            | Self::Withdraw { account, .. }
            | Self::Decline { account, .. }
            | Self::Register { account, .. }
            | Self::Reregister { account, .. }
            | Self::Abandon { account }
            | Self::Revive { account }
            | Self::Invited { account, .. }
            | Self::Reconcile { account, .. }
            | Self::Confirmed { account, .. } => account.shard(shards),
        }
    }
}

impl Placed for Query {
    fn shard(&self, shards: u16) -> ShardId {
        match self {
            Self::Find(claim) => claim.shard(shards),
            Self::Quotas { shard, .. }
            | Self::Leap { shard }
            | Self::Standings { shard, .. }
            | Self::Astray { shard, .. } => *shard,
            Self::Profile { account } => account.shard(shards),
            Self::GroupRequest(request) => request.account.shard(shards),
            Self::IsAnswered { chat, .. } => chat.shard(shards),
            Self::GetOffer { id } => id.shard(shards),
            Self::Published { shard, .. }
            | Self::MissingCuts { shard, .. }
            | Self::MayRead { shard, .. }
            | Self::Moved { shard, .. } => *shard,
            Self::Open { chat, .. } | Self::Proof { chat, .. } | Self::Check { chat, .. } => {
                chat.shard(shards)
            }
            Self::Read { read, .. } => read.chat.shard(shards),
            Self::SignIn { account, .. }
            | Self::MemberAt { account, .. }
            | Self::HeldFacts { account, .. }
            | Self::Facts { account, .. }
            | Self::Secrets { account, .. }
            | Self::Pending { caller: Caller { account, .. }, .. }
            | Self::Proposals { account }
            | Self::Acquaintances { account, .. }
            | Self::Shards { account }
            | Self::Progress { account } => account.shard(shards),
        }
    }
}
