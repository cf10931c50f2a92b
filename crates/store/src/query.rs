//! What a gateway asks of one replica.

use lanternpost_cbor as cbor;
use lanternpost_crypto::PublicKey;
use lanternpost_identity::{AccountId, DeviceId, EpochId, FactId};
use lanternpost_replica::ShardId;
use lanternpost_wire::{ChainPlace, ChatId, Checkpoint, FactCursor, GroupFactId, OfferId, Read};
use minicbor::{Decode, Encode};

use crate::{Asker, Caller, Claim, GroupRequest, HeldDeviceSet, Placed, ShardCursor, Times};

/// A question for one replica. How current the answer is depends on the caller's read barrier.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[expect(missing_docs, reason = "each variant describes its fields")]
pub enum Query {
    /// Answered [`Outcome::Session`](crate::Outcome::Session).
    #[n(0)]
    SignIn {
        #[n(0)]
        account: AccountId,
        #[n(1)]
        key: PublicKey,
        /// No welcome follows, so [`Session::bare`](crate::Session::bare) is left out, which is most of the reading.
        #[n(2)]
        is_check: Option<bool>,
    },
    /// Answered `Done` if the device is a member at that epoch and contacts can fetch it, and else
    /// denied `WrongEpoch`.
    #[n(1)]
    MemberAt {
        #[n(0)]
        account: AccountId,
        #[n(1)]
        device: DeviceId,
        #[n(2)]
        epoch: EpochId,
    },
    /// Whether the device has ever joined the account. If not, it is denied `NotAMember`.
    #[n(89)]
    EverMember {
        #[n(0)]
        account: AccountId,
        #[n(1)]
        device: DeviceId,
    },
    /// Answered [`Outcome::Say`](crate::Outcome::Say).
    #[n(171)]
    Say {
        #[n(0)]
        caller: Caller,
        #[n(1)]
        times: Times,
    },
    /// Answered [`Outcome::HeldFacts`](crate::Outcome::HeldFacts).
    #[n(2)]
    HeldFacts {
        #[n(0)]
        account: AccountId,
        #[n(1)]
        ids: Vec<FactId>,
    },
    /// Answered `Account`, or [`Outcome::InDoubt`](crate::Outcome::InDoubt).
    #[n(3)]
    Find(#[n(0)] Claim),
    /// Answered `Offer`.
    #[n(4)]
    GetOffer {
        #[n(0)]
        id: OfferId,
    },
    /// Answered [`Outcome::Facts`](crate::Outcome::Facts). Unless `own`, they end at the last settled state.
    #[n(5)]
    Facts {
        #[n(0)]
        account: AccountId,
        #[n(1)]
        after: u64,
        #[n(2)]
        own: bool,
    },
    /// Answered `Secrets`, if `key` is a holder.
    #[n(6)]
    Secrets {
        #[n(0)]
        account: AccountId,
        #[n(1)]
        key: PublicKey,
        #[n(2)]
        epochs: Vec<EpochId>,
    },
    /// Answered `Proposals`.
    #[n(7)]
    Proposals {
        #[n(0)]
        account: AccountId,
    },
    /// Answered [`Outcome::Shards`](crate::Outcome::Shards).
    #[n(8)]
    Shards {
        #[n(0)]
        account: AccountId,
    },
    /// Answered [`Outcome::Progress`](crate::Outcome::Progress).
    #[n(9)]
    Progress {
        #[n(0)]
        account: AccountId,
    },
    /// Answered `Published` if `shard` holds a device set of each account, and else
    /// [`Outcome::Unregistered`](crate::Outcome::Unregistered). It needs no barrier.
    #[n(10)]
    Published {
        #[n(0)]
        shard: ShardId,
        #[n(1)]
        accounts: Vec<AccountId>,
    },
    /// Answered [`Outcome::ChainEnds`](crate::Outcome::ChainEnds). Ask only after `Progress` has answered.
    #[n(11)]
    MissingChainEnds {
        #[n(0)]
        shard: ShardId,
        #[n(1)]
        caller: Caller,
    },
    /// The account's conversations here that have grown since `cursor`. Answered
    /// [`Outcome::ChangesSince`](crate::Outcome::ChangesSince) or [`Outcome::Forked`](crate::Outcome::Forked).
    #[n(12)]
    ChangesSince {
        #[n(0)]
        shard: ShardId,
        #[n(1)]
        account: AccountId,
        #[n(2)]
        asker: Asker,
        #[n(3)]
        cursor: ShardCursor,
        #[n(4)]
        backlog: Option<lanternpost_wire::WantedBacklog>,
    },
    /// Answered `Checked`.
    #[n(13)]
    Check {
        #[n(0)]
        account: AccountId,
        #[n(1)]
        asker: Asker,
        #[n(2)]
        chat: ChatId,
        #[n(3)]
        checkpoints: Vec<Checkpoint>,
    },
    /// Answered `Chat`.
    #[n(14)]
    Open {
        #[n(0)]
        chat: ChatId,
        #[n(1)]
        caller: Caller,
        #[n(2)]
        asker: Asker,
    },
    /// The caller's entries before one of its own. Answered `Chat`, with only `recent` set.
    #[n(82)]
    EarlierEntries {
        #[n(0)]
        before: lanternpost_wire::Position,
        #[n(1)]
        caller: Caller,
    },
    /// Answered `Page`.
    #[n(15)]
    Read {
        #[n(0)]
        account: AccountId,
        #[n(1)]
        asker: Asker,
        #[n(2)]
        read: Read,
    },
    /// Answered `Proof`.
    #[n(16)]
    Proof {
        #[n(0)]
        account: AccountId,
        #[n(1)]
        asker: Asker,
        #[n(2)]
        chat: ChatId,
        #[n(3)]
        device: DeviceId,
        #[n(4)]
        after_n: u64,
        #[cbor(n(5), with = "cbor::option")]
        until: Option<ChainPlace>,
    },
    /// Answered `Pending`.
    #[n(17)]
    Pending {
        #[n(0)]
        caller: Caller,
        #[n(1)]
        times: Times,
    },
    /// The next few accounts of `shard`. Answered [`Outcome::Quotas`](crate::Outcome::Quotas).
    #[n(18)]
    Quotas {
        #[n(0)]
        shard: ShardId,
        #[n(1)]
        after: Option<AccountId>,
    },
    /// The next few device sets that `shard` holds. Answered [`Outcome::DeviceSets`](crate::Outcome::DeviceSets).
    #[n(19)]
    DeviceSets {
        #[n(0)]
        shard: ShardId,
        #[n(1)]
        after: Option<AccountId>,
        /// A shard, and how many there are. The list may end with that one's accounts.
        #[n(2)]
        of: Option<(ShardId, u16)>,
    },
    /// Which of these device sets, held at `at`, need a `Reconcile`. Answered likewise.
    #[n(20)]
    Astray {
        #[n(0)]
        shard: ShardId,
        #[n(1)]
        at: ShardId,
        #[n(2)]
        held: Vec<(AccountId, HeldDeviceSet)>,
    },
    /// Answered [`Outcome::Profile`](crate::Outcome::Profile).
    #[n(21)]
    Profile {
        #[n(0)]
        account: AccountId,
    },
    /// Answered [`Outcome::Verdict`](crate::Outcome::Verdict).
    #[n(22)]
    GroupRequest(#[n(0)] GroupRequest),
    /// Answered [`Outcome::IsAnswered`](crate::Outcome::IsAnswered).
    #[n(23)]
    IsAnswered {
        #[n(0)]
        chat: ChatId,
        #[n(1)]
        account: AccountId,
    },
    /// Answered `Accounts`.
    #[n(24)]
    Acquaintances {
        #[n(0)]
        account: AccountId,
        #[n(1)]
        after: Option<AccountId>,
    },
    /// Answered [`Outcome::IndexJump`](crate::Outcome::IndexJump).
    #[n(25)]
    IndexJump {
        #[n(0)]
        shard: ShardId,
    },
    /// Whether a ledger has every change that `shard` has applied. Answered `BackedUp`. From version 6.
    #[n(220)]
    IsInLedger {
        #[n(0)]
        shard: ShardId,
    },
    /// Answered `Done` if `shard` has applied `index` commands, and lets the session read.
    #[n(26)]
    MayRead {
        #[n(0)]
        shard: ShardId,
        #[n(1)]
        account: AccountId,
        #[n(2)]
        asker: Asker,
        #[n(3)]
        index: u64,
    },
    /// Answered `LinkAges`.
    #[n(174)]
    LinkAges {
        #[n(0)]
        account: AccountId,
        #[n(1)]
        times: Times,
    },
    /// Answered `Resignations`.
    #[n(173)]
    Resignations {
        #[n(0)]
        account: AccountId,
        #[n(1)]
        asker: Asker,
        #[n(2)]
        chat: ChatId,
        #[n(3)]
        times: Times,
    },
    /// Answered `Amendments`.
    #[n(172)]
    Amendments {
        #[n(0)]
        account: AccountId,
        #[n(1)]
        asker: Asker,
        #[n(2)]
        chat: ChatId,
        #[n(3)]
        after: Option<(u64, AccountId)>,
    },
    /// Answered `GroupFacts`, with no receipts.
    #[n(80)]
    GroupFacts {
        #[n(0)]
        account: AccountId,
        #[n(1)]
        asker: Asker,
        #[n(2)]
        chat: ChatId,
        #[n(3)]
        after: FactCursor,
        #[n(4)]
        bytes: Option<u32>,
    },
    /// Answered [`Outcome::Wakeups`](crate::Outcome::Wakeups).
    #[n(120)]
    Wakeups(#[n(0)] crate::WakeupQuery),
    /// Answered [`Outcome::AddedBy`](crate::Outcome::AddedBy). Since version 5.
    #[n(121)]
    AddedBy {
        #[n(0)]
        chat: ChatId,
        #[n(1)]
        account: AccountId,
    },
    /// Which of these facts a group lacks. Answered [`Outcome::GroupFactIds`](crate::Outcome::GroupFactIds).
    #[n(81)]
    LacksFacts {
        #[n(0)]
        chat: ChatId,
        #[n(1)]
        ids: Vec<GroupFactId>,
    },
    /// A file that the account is storing. Answered [`Outcome::File`](crate::Outcome::File).
    #[n(100)]
    OwnFile {
        #[n(0)]
        account: AccountId,
        #[n(1)]
        asker: Asker,
        #[n(2)]
        chat: ChatId,
        #[n(3)]
        file: lanternpost_wire::FileId,
    },
    /// The file of a message that the account may read. Answered likewise.
    #[n(101)]
    SentFile {
        #[n(0)]
        account: AccountId,
        #[n(1)]
        asker: Asker,
        #[n(2)]
        chat: ChatId,
        #[n(3)]
        file: lanternpost_wire::FileId,
    },
    /// Answered [`Outcome::FileLog`](crate::Outcome::FileLog).
    #[n(102)]
    FileLog {
        #[n(0)]
        shard: ShardId,
        #[n(1)]
        after: u64,
    },
    /// The last facts that an account's devices have signed as admins of groups at `shard`. Answered
    /// [`Outcome::GroupFactIds`](crate::Outcome::GroupFactIds).
    #[n(180)]
    LastFacts {
        #[n(0)]
        shard: ShardId,
        #[n(1)]
        account: AccountId,
    },
    /// Who is to get a signal that a gateway took at `at_ms`. Answered
    /// [`Outcome::Listeners`](crate::Outcome::Listeners).
    #[n(130)]
    Signal {
        #[n(0)]
        signal: lanternpost_wire::Signal,
        #[n(1)]
        membership_index: u64,
        #[n(2)]
        at_ms: u64,
    },
    /// Whose receipts the account may have. Answered likewise.
    #[n(131)]
    Receipts {
        #[n(0)]
        account: AccountId,
        #[n(1)]
        asker: Asker,
        #[n(2)]
        chat: ChatId,
    },
}

impl Query {
    /// For whom it reads a conversation, if it does.
    pub(crate) fn asker(&self) -> Option<(&AccountId, Asker)> {
        match self {
            Self::Signal { signal, membership_index, .. } => {
                Some((&signal.account, Asker::new(signal.device, *membership_index)))
            }
            Self::ChangesSince { account, asker, .. }
            | Self::Receipts { account, asker, .. }
            | Self::MayRead { account, asker, .. }
            | Self::Check { account, asker, .. }
            | Self::Open { caller: Caller { account, .. }, asker, .. }
            | Self::GroupFacts { account, asker, .. }
            | Self::Resignations { account, asker, .. }
            | Self::Amendments { account, asker, .. }
            | Self::OwnFile { account, asker, .. }
            | Self::SentFile { account, asker, .. }
            | Self::Read { account, asker, .. }
            | Self::Proof { account, asker, .. } => Some((account, *asker)),
            _ => None,
        }
    }
}

impl Placed for Query {
    fn shard(&self, shards: u16) -> ShardId {
        match self {
            Self::Find(claim) => claim.shard(shards),
            Self::Wakeups(query) => query.shard,
            Self::Quotas { shard, .. }
            | Self::IndexJump { shard }
            | Self::IsInLedger { shard }
            | Self::LastFacts { shard, .. }
            | Self::DeviceSets { shard, .. }
            | Self::Astray { shard, .. } => *shard,
            Self::Profile { account } => account.shard(shards),
            Self::GroupRequest(request) => request.account.shard(shards),
            Self::IsAnswered { chat, .. }
            | Self::AddedBy { chat, .. }
            | Self::GroupFacts { chat, .. }
            | Self::Resignations { chat, .. }
            | Self::Amendments { chat, .. }
            | Self::LacksFacts { chat, .. } => chat.shard(shards),
            Self::OwnFile { chat, .. } | Self::SentFile { chat, .. } => chat.shard(shards),
            Self::Signal { signal, .. } => signal.chat.shard(shards),
            Self::Receipts { chat, .. } => chat.shard(shards),
            Self::FileLog { shard, .. } => *shard,
            Self::GetOffer { id } => id.shard(shards),
            Self::Published { shard, .. }
            | Self::MissingChainEnds { shard, .. }
            | Self::MayRead { shard, .. }
            | Self::ChangesSince { shard, .. } => *shard,
            Self::Open { chat, .. } | Self::Proof { chat, .. } | Self::Check { chat, .. } => {
                chat.shard(shards)
            }
            Self::EarlierEntries { before, .. } => before.chat.shard(shards),
            Self::Read { read, .. } => read.chat.shard(shards),
            Self::SignIn { account, .. }
            | Self::MemberAt { account, .. }
            | Self::EverMember { account, .. }
            | Self::HeldFacts { account, .. }
            | Self::Facts { account, .. }
            | Self::Secrets { account, .. }
            | Self::Pending { caller: Caller { account, .. }, .. }
            | Self::Say { caller: Caller { account, .. }, .. }
            | Self::LinkAges { account, .. }
            | Self::Proposals { account }
            | Self::Acquaintances { account, .. }
            | Self::Shards { account }
            | Self::Progress { account } => account.shard(shards),
        }
    }
}
