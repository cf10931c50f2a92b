//! What a gateway proposes to a shard.
//!
//! A command is two CBOR values: the version whose rules apply to it, and the command. One replica may
//! replay a command that another applied before an upgrade, so a version's rules never change.

use bytes::Bytes;
use lanternpost_cbor as cbor;
use lanternpost_crypto::{Hash, PublicKey};
use lanternpost_identity::{AccountId, DeviceId, Fact, FactSecrets, Proposal, ProposalId};
use lanternpost_replica::ShardId;
use lanternpost_wire::{
    Append, Cast, ChatId, HeldBallot, Limit, OfferId, SenderSession, Taken, Version, Vote,
    encode_as, next,
};
use minicbor::{Decode, Decoder, Encode};
use serde::{Deserialize, Serialize};

use crate::caller::{Caller, Origin, Times};
use crate::ledger::{LEDGER_VERSION, LedgerStep};
use crate::{
    AccountLimits, Bar, Claim, Closure, DeviceSet, GroupRequest, HeldDeviceSet, Placed,
    Restriction, Usage,
};

/// From this version on, a roll call follows each restore.
pub const ROLL_CALL_VERSION: Version = 5;

/// A change to one shard. Unless stated, it is answered `Answer::Done`.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[expect(missing_docs, reason = "each variant describes its fields")]
pub enum Command {
    /// The command of the [made-up next version](next). It changes nothing, and is answered `Turn(number)`.
    #[n(60000)]
    Echo {
        #[n(0)]
        account: AccountId,
        #[n(1)]
        number: u64,
    },
    /// Adds an entry whose signature on `hash`, sizes and epoch the gateway has checked. `membership_index`
    /// is the [`Session::index`](crate::Session::index) at which its author was seen to be a
    /// member. Answered `Saved` or `Stale`.
    #[n(0)]
    Append {
        #[n(0)]
        append: Append,
        #[n(1)]
        hash: Hash,
        #[n(2)]
        membership_index: u64,
        #[n(3)]
        at_ms: u64,
        #[n(4)]
        uptime: Option<lanternpost_wire::Uptime>,
    },
    /// Raises a device's attempt number. Answered `Chat`, even if the conversation has no entry.
    #[n(1)]
    CancelAttempts {
        #[n(0)]
        chat: ChatId,
        #[n(1)]
        caller: Caller,
        #[n(2)]
        membership_index: u64,
        #[n(3)]
        attempt: u32,
    },
    /// Gives `claim` to `account`, unless another has it. Safe to repeat. A free name may be answered
    /// [`Outcome::InDoubt`](crate::Outcome::InDoubt).
    #[n(2)]
    Claim {
        #[n(0)]
        claim: Claim,
        #[n(1)]
        account: AccountId,
    },
    /// Creates the account that `fact` founds. Safe to repeat.
    #[n(3)]
    Create {
        #[n(0)]
        account: AccountId,
        #[n(1)]
        fact: Box<Fact>,
        #[n(2)]
        secrets: Box<FactSecrets>,
    },
    /// As `Admit`, under the rules of version 0.2.0. It is found only in logs written then.
    #[n(4)]
    Submit {
        #[n(0)]
        account: AccountId,
        #[n(1)]
        facts: Vec<(Fact, FactSecrets)>,
    },
    /// Stores or merges a proposal, if `by` is a holder. Only earlier versions logged it.
    #[n(5)]
    Propose {
        #[n(0)]
        account: AccountId,
        #[n(1)]
        by: PublicKey,
        #[n(2)]
        proposal: Box<Proposal>,
    },
    /// Forgets a proposal, if `by` is a holder. Only version 0.2.0 logged it.
    #[n(6)]
    Withdraw {
        #[n(0)]
        account: AccountId,
        #[n(1)]
        by: PublicKey,
        #[n(2)]
        proposal: ProposalId,
    },
    /// Keeps a link offer. The first one under an id stays until it is evicted.
    #[n(7)]
    PutOffer {
        #[n(0)]
        id: OfferId,
        #[cbor(n(1), with = "cbor::bytes")]
        ciphertext: Bytes,
    },
    /// Has `account` tell shard `at` of every later device set. One registration serves all of the
    /// account's conversations there. Answered [`Outcome::DeviceSet`](crate::Outcome::DeviceSet).
    #[n(8)]
    Register {
        #[n(0)]
        account: AccountId,
        #[n(1)]
        at: ShardId,
    },
    /// Applies each device set that is newer than the one held, with its account's `bars`. Each must come from a `Register` for
    /// this shard or from an outbox. Answered `Published`, with the epochs now held.
    #[n(9)]
    SetDeviceSets {
        #[n(0)]
        shard: ShardId,
        #[n(1)]
        device_sets: Vec<(AccountId, DeviceSet)>,
        #[n(2)]
        bars: Vec<Bar>,
        /// Each device's latest sender session, which ends its earlier ones here.
        #[n(3)]
        sender_sessions: Vec<(Caller, u64)>,
    },
    /// Clears the outbox of `shard`: `at` has each account's device set of that index.
    #[n(10)]
    Told {
        #[n(0)]
        shard: ShardId,
        #[n(1)]
        at: ShardId,
        #[n(2)]
        accounts: Vec<(AccountId, u64)>,
    },
    /// Records that every removal up to [`Progress::index`](crate::Progress::index) is confirmed.
    #[n(11)]
    Confirmed {
        #[n(0)]
        account: AccountId,
        #[n(1)]
        index: u64,
    },
    /// Makes sure that `account` is never created. Denied `NameTaken` if it has been.
    #[n(12)]
    Abandon {
        #[n(0)]
        account: AccountId,
    },
    /// Frees `claim` if `account`, which must have been abandoned, has it.
    #[n(13)]
    Release {
        #[n(0)]
        claim: Claim,
        #[n(1)]
        account: AccountId,
    },
    /// Shields the offer under `id` from eviction, in place of the last that `by` reserved here.
    #[n(14)]
    ReserveOffer {
        #[n(0)]
        id: OfferId,
        #[n(1)]
        by: AccountId,
    },
    /// Makes `run` the device's latest, if `after` is. Answered `SenderSession`.
    #[n(15)]
    BeginSenderSession {
        #[n(0)]
        caller: Caller,
        #[n(1)]
        after: SenderSession,
        #[n(2)]
        run: SenderSession,
    },
    /// Adds facts, all or none. Answered `Done`, `Missed` or `Pending`.
    #[n(16)]
    Admit {
        #[n(0)]
        account: AccountId,
        #[n(1)]
        facts: Vec<(Fact, FactSecrets)>,
        #[n(2)]
        times: Times,
        #[n(3)]
        origin: Origin,
    },
    /// Signs the removal of `devices`, or takes a signature back. Only version 0.3.0 logged it.
    #[n(17)]
    Vote {
        #[n(0)]
        caller: Caller,
        #[n(1)]
        devices: Vec<DeviceId>,
        #[n(2)]
        vote: Vote,
        #[n(3)]
        times: Times,
    },
    /// Counts what accounts of `shard` have used at one gateway, whose default limits these are.
    /// Answered [`Outcome::Quotas`](crate::Outcome::Quotas).
    #[n(18)]
    Charge {
        #[n(0)]
        shard: ShardId,
        #[n(1)]
        usage: Vec<(AccountId, Usage)>,
        #[n(2)]
        defaults: AccountLimits,
        #[n(3)]
        at_ms: u64,
    },
    /// An operator's change to an account.
    /// It is `Overtaken` if another has come since the quota's index was `seen`, so one that is held
    /// up can't undo a later one.
    #[n(19)]
    Restrict {
        #[n(0)]
        account: AccountId,
        #[n(1)]
        restriction: Restriction,
        #[n(2)]
        seen: u64,
    },
    /// Lets an account be added to a group, given that it has `answered` these conversations. Safe
    /// to repeat.
    #[n(20)]
    GroupRequest {
        #[n(0)]
        request: GroupRequest,
        #[n(1)]
        answered: Vec<ChatId>,
    },
    /// Sets what `account` thinks of another, unless it has a later turn's stance on that one.
    /// Answered [`Outcome::Stance`](crate::Outcome::Stance).
    #[n(21)]
    SetStance {
        #[n(0)]
        account: AccountId,
        #[n(1)]
        taken: Taken,
        #[n(2)]
        by: Option<DeviceId>,
    },
    /// Takes an account's wish about a conversation. `is_direct` if the gateway has derived `chat`
    /// as one of that account's one-to-one conversations.
    #[n(22)]
    Consent {
        #[n(0)]
        chat: ChatId,
        #[n(1)]
        is_direct: bool,
        #[n(2)]
        account: AccountId,
        #[n(3)]
        consent: Consent,
    },
    /// As `Register`, for a restore. If the account is lost, it takes effect once that is given back.
    #[n(23)]
    Reregister {
        #[n(0)]
        account: AccountId,
        #[n(1)]
        at: ShardId,
    },
    /// Undoes `Abandon`, for an account that a receipt shows to have been created and lost.
    #[n(24)]
    Revive {
        #[n(0)]
        account: AccountId,
    },
    /// Has `shard` [jump](crate::IndexJump), since it or another may have lost the end of its log.
    /// `word` stands for the operator's `trust-disk`, and is higher for a later one.
    #[n(25)]
    IndexJump {
        #[n(0)]
        shard: ShardId,
        #[n(1)]
        recovery_id: u64,
        /// `Some(true)` if the shard had a majority just before, and so needed no trust.
        #[n(2)]
        was_serving: Option<bool>,
    },
    /// Has the logs of `shard` skip places, since it went on after `term` from disks that no one could
    /// vouch for. Safe to repeat.
    #[n(67)]
    Skip {
        #[n(0)]
        shard: ShardId,
        #[n(1)]
        term: u64,
        #[n(2)]
        at_ms: u64,
    },
    /// Records what is `left` of a renewal, if that is given. Answered [`Outcome::Renewal`](crate::Outcome::Renewal).
    #[n(170)]
    Renew {
        #[n(0)]
        shard: ShardId,
        #[cbor(n(1), with = "cbor::option")]
        left: Option<crate::Renewal>,
    },
    /// Shard `at` holds this device set of the account, and is to be told of all later ones.
    #[n(26)]
    Reconcile {
        #[n(0)]
        account: AccountId,
        #[n(1)]
        at: ShardId,
        #[n(2)]
        held: HeldDeviceSet,
    },
    /// The device sets at `shard` have been reconciled since it jumped `by` so much.
    #[n(27)]
    Reconciled {
        #[n(0)]
        shard: ShardId,
        #[n(1)]
        by: u64,
    },
    /// Keeps the invitation that `account` is about to be made with, for its devices' receipts.
    #[n(28)]
    Invited {
        #[n(0)]
        account: AccountId,
        #[cbor(n(1), with = "cbor::bytes")]
        code: Bytes,
    },
    /// Changes nothing. Answered `Turn`, with its own index.
    #[n(29)]
    StanceTurn {
        #[n(0)]
        account: AccountId,
    },
    /// As `Withdraw`, in version 0.3.0: a signature that is on its way is refused.
    /// A proposal that has another `mark` stays.
    #[n(30)]
    Decline {
        #[n(0)]
        account: AccountId,
        #[n(1)]
        by: PublicKey,
        #[n(2)]
        proposal: ProposalId,
        #[n(3)]
        mark: Hash,
    },
    /// As `Claim`, for an account that has had it before. It is never in doubt.
    #[n(31)]
    Reclaim {
        #[n(0)]
        claim: Claim,
        #[n(1)]
        account: AccountId,
    },
    /// Every shard has been reconciled since `shard` jumped `by` so much.
    #[n(32)]
    Assured {
        #[n(0)]
        shard: ShardId,
        #[n(1)]
        by: u64,
    },
    /// Tells `shard` the time, which its [`Watch`](crate::Watch) asks for.
    #[n(33)]
    Tick {
        #[n(0)]
        shard: ShardId,
        #[n(1)]
        times: Times,
    },
    /// Has `shard` refuse the device's messages of runs with numbers below `before`.
    #[n(34)]
    EndSenderSessions {
        #[n(0)]
        shard: ShardId,
        #[n(1)]
        caller: Caller,
        #[n(2)]
        before: u64,
    },
    /// Takes a device's next ballot, which the gateway has checked. Answered `Pending`.
    #[n(40)]
    Cast {
        #[n(0)]
        cast: Box<Cast>,
        #[n(1)]
        times: Times,
    },
    /// Takes back lost ballots, whose receipts the gateway has checked too. Answered `Pending`.
    #[n(41)]
    ReturnBallots {
        #[n(0)]
        caller: Caller,
        #[n(1)]
        ballots: Vec<HeldBallot>,
        #[n(2)]
        times: Times,
    },
    /// Has the account refuse that key. Answered `Account` if it has been added already.
    #[n(42)]
    GiveUpLink(#[n(0)] lanternpost_wire::GiveUpLink),
    /// Stops the account's devices from adding facts, if `caller` is its recovery key.
    #[n(43)]
    HoldFacts {
        #[n(0)]
        caller: Caller,
        #[n(1)]
        times: Times,
    },
    /// Begins the roll call that follows the restore of `era`.
    #[n(140)]
    BeginRollCall {
        #[n(0)]
        shard: ShardId,
        #[n(1)]
        era: u64,
        #[n(2)]
        may_lack_changes: bool,
    },
    /// Checks a device in at `shard`. One that `is_silent` is of 0.4.0, and is given time.
    #[n(141)]
    CheckIn {
        #[n(0)]
        shard: ShardId,
        #[n(1)]
        caller: Caller,
        #[n(2)]
        subject: lanternpost_wire::CheckIn,
        #[n(3)]
        is_silent: bool,
    },
    /// Notes that a new member has signed in.
    #[n(160)]
    Connected(#[n(0)] Caller),
    /// Changes how a device is woken.
    #[n(120)]
    Wakeups(#[n(0)] Caller, #[n(1)] crate::WakeupChange),
    /// As `Append`, for an entry that brings `new` facts into a group.
    #[n(80)]
    ChangeGroup {
        #[n(0)]
        append: Append,
        #[n(1)]
        hash: Hash,
        #[n(2)]
        membership_index: u64,
        #[n(3)]
        at_ms: u64,
        #[n(4)]
        new: NewFacts,
    },
    /// Takes back lost facts of a group, whose receipts and signers the gateway has checked.
    #[n(81)]
    ReturnFacts {
        #[n(0)]
        chat: ChatId,
        #[cbor(n(1), with = "cbor::bytes")]
        facts: Vec<Bytes>,
        #[n(2)]
        era: u64,
        #[n(3)]
        at_ms: u64,
        /// The leavings among them whose signers the cluster has lost, and that have no credentials.
        #[n(4)]
        unproven: Vec<lanternpost_group::FactId>,
        /// For the other signers that it has lost.
        #[n(5)]
        credentials: Vec<(lanternpost_group::Signer, Vec<Fact>)>,
        /// Cuts that name its facts, whose signatures the gateway has checked.
        #[n(6)]
        cuts: Vec<lanternpost_wire::Entry>,
        /// Set if the facts are a [`HeldBar`](lanternpost_wire::HeldBar)'s, which the store has never held.
        #[n(7)]
        seats: Option<Vec<lanternpost_group::FactId>>,
    },
    /// A change to files.
    #[n(100)]
    File(#[n(0)] crate::FileCommand),
    /// Closes and opens accounts at `shard`, oldest decision first. Safe to repeat.
    #[n(82)]
    Close {
        #[n(0)]
        shard: ShardId,
        #[n(1)]
        closures: Vec<Closure>,
        #[n(2)]
        era: u64,
    },
    /// Goes ahead of each closing and reopening of `account`, so that the time between counts towards no wait.
    #[n(83)]
    ReviewWaits {
        #[n(0)]
        account: AccountId,
        #[n(1)]
        times: Times,
    },
    /// Forgets the requests for the resignation of the caller's account. Safe to repeat.
    #[n(44)]
    WithdrawResignation {
        #[n(0)]
        chat: ChatId,
        #[n(1)]
        caller: Caller,
        #[n(2)]
        membership_index: u64,
    },
    /// A step that the leader of `shard` takes with the ledger. Safe to repeat.
    #[n(200)]
    Ledger {
        #[n(0)]
        shard: ShardId,
        #[n(1)]
        step: LedgerStep,
    },
    /// A step that the leader of `shard` takes in opening it. Safe to repeat.
    #[n(220)]
    Gate {
        #[n(0)]
        shard: ShardId,
        #[n(1)]
        step: crate::ledger::GateStep,
    },
    /// A step by which history moves to a bucket. Answered `Done`, or `Overtaken` if it does not fit.
    #[n(230)]
    OldHistory {
        #[n(0)]
        shard: ShardId,
        #[n(1)]
        step: crate::HistoryStep,
    },
}

impl Command {
    /// The account to which an encoded command adds facts that the cluster has never held, their
    /// author if all have the same, and when.
    pub fn new_change(bytes: &Bytes) -> Option<(AccountId, Option<DeviceId>, Times)> {
        match Self::decode(bytes).ok()?.1 {
            Self::Admit { account, facts, times, origin } if !origin.has_receipts() => {
                let mut authors = facts.iter().map(|(fact, _)| fact.author());
                Some((
                    account,
                    authors.next().filter(|first| authors.all(|it| it == *first)),
                    times,
                ))
            }
            _ => None,
        }
    }

    /// The device that brings facts into a group with it, and its membership index.
    pub(crate) fn group_author(&self) -> Option<(Caller, u64)> {
        let Self::ChangeGroup { append: Append { entry, .. }, membership_index, .. } = self else {
            return None;
        };
        Some((Caller { account: entry.account, device: entry.device }, *membership_index))
    }

    /// The bytes to propose.
    pub fn encode(&self) -> Bytes {
        encode_as(self.since(), self)
    }

    /// The version that must be active before it is proposed.
    fn since(&self) -> Version {
        match self {
            Self::Echo { .. } => next::VERSION,
            Self::BeginRollCall { .. } | Self::CheckIn { .. } => ROLL_CALL_VERSION,
            Self::Ledger { .. } | Self::Gate { .. } => LEDGER_VERSION,
            Self::Skip { .. } | Self::Connected(_) => 5,
            Self::Renew { .. } => 6,
            Self::OldHistory { step: crate::HistoryStep::CopiedBy(..), .. } => {
                crate::COPIER_VERSION
            }
            Self::ReturnFacts { seats: Some(_), .. } | Self::ReviewWaits { .. } => {
                lanternpost_wire::BARS_VERSION
            }
            Self::OldHistory { .. } => crate::OLD_HISTORY_VERSION,
            Self::Consent { consent: Consent::Unaccept, .. } => {
                lanternpost_wire::Request::UNACCEPT_VERSION
            }
            Self::WithdrawResignation { .. } => {
                lanternpost_wire::Request::WITHDRAW_RESIGNATION_VERSION
            }
            _ => 4,
        }
    }

    /// The version of an encoded command.
    pub(crate) fn version(bytes: &[u8]) -> Version {
        Decoder::new(bytes).u16().unwrap_or(0)
    }
}

impl Placed for Command {
    fn shard(&self, shards: u16) -> ShardId {
        match self {
            Self::Append { append, .. } | Self::ChangeGroup { append, .. } => {
                append.entry.chat.shard(shards)
            }
            Self::CancelAttempts { chat, .. } | Self::WithdrawResignation { chat, .. } => {
                chat.shard(shards)
            }
            Self::File(command) => command.shard(shards),
            Self::Cast { cast, .. } => cast.signed.ballot.account.shard(shards),
            Self::BeginSenderSession { caller, .. }
            | Self::Wakeups(caller, _)
            | Self::ReturnBallots { caller, .. }
            | Self::HoldFacts { caller, .. } => caller.account.shard(shards),
            Self::GiveUpLink(withdrawal) => withdrawal.account.shard(shards),
            Self::EndSenderSessions { shard, .. } | Self::Close { shard, .. } => *shard,
            Self::Consent { chat, .. } | Self::ReturnFacts { chat, .. } => chat.shard(shards),
            Self::Charge { shard, .. }
            | Self::IndexJump { shard, .. }
            | Self::Skip { shard, .. }
            | Self::Renew { shard, .. }
            | Self::Reconciled { shard, .. }
            | Self::Assured { shard, .. }
            | Self::BeginRollCall { shard, .. }
            | Self::CheckIn { shard, .. }
            | Self::Ledger { shard, .. }
            | Self::Gate { shard, .. }
            | Self::OldHistory { shard, .. }
            | Self::Tick { shard, .. } => *shard,
            Self::GroupRequest { request, .. } => request.account.shard(shards),
            Self::Restrict { account, .. }
            | Self::Echo { account, .. }
            | Self::ReviewWaits { account, .. }
            | Self::SetStance { account, .. }
            | Self::StanceTurn { account } => account.shard(shards),
            Self::Claim { claim, .. }
            | Self::Reclaim { claim, .. }
            | Self::Release { claim, .. } => claim.shard(shards),
            Self::PutOffer { id, .. } | Self::ReserveOffer { id, .. } => id.shard(shards),
            Self::SetDeviceSets { shard, .. } | Self::Told { shard, .. } => *shard,
            Self::Create { account, .. }
            | Self::Submit { account, .. }
            | Self::Admit { account, .. }
            | Self::Vote { caller: Caller { account, .. }, .. }
            | Self::Connected(Caller { account, .. })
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

/// What an account says of one conversation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub enum Consent {
    /// It wants the conversation.
    #[n(0)]
    Accept,
    /// It has taken this stance. A block mutes a group only if the blocked account founded it and
    /// added this one, and no one has answered.
    #[n(1)]
    Stance(#[n(0)] Taken),
    /// It takes back its acceptance. The conversation still counts as answered for its other members.
    #[n(2)]
    Unaccept,
}

/// The facts of a change to a group, whose signatures the gateway has checked.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct NewFacts {
    /// Each builds on the one before.
    #[cbor(n(0), with = "cbor::bytes")]
    pub facts: Vec<Bytes>,
    /// The cluster's era. A fact that named a later one would win over all that are yet to come.
    #[n(1)]
    pub era: u64,
    /// A limit that the author has reached. It may still leave, and remove members.
    #[cbor(n(2), with = "cbor::option")]
    pub limit: Option<Limit>,
    /// What a resignation is judged by (G9). Without it, one that has to wait is refused and not noted.
    #[n(3)]
    pub resigner: Option<crate::Resigner>,
}

/// The most closures in one command.
const BATCH: usize = 32;

impl Closure {
    /// What makes `all` hold in a cluster, even one that has lost the accounts. Each is safe to repeat.
    pub fn commands(all: &[Self], shards: u16, era: u64) -> impl Iterator<Item = Command> {
        let names = all.iter().filter(|it| !it.name.is_empty()).map(|it| Command::Reclaim {
            claim: Claim::Name(it.name.clone()),
            account: it.account,
        });
        let tell = move |some: &[Self], shard| Command::Close { shard, closures: some.into(), era };
        let batches = all.chunks(BATCH);
        batches.flat_map(move |some| (0..shards).map(move |shard| tell(some, shard))).chain(names)
    }
}
