//! What comes of a command or a query.

use bytes::Bytes;
use lanternpost_cbor as cbor;
use minicbor::{Decode, Encode};
use std::ops::Range;
use std::sync::Arc;

use lanternpost_crypto::{Hash, PublicKey, Seal};
use lanternpost_identity::{AccountId, EpochId};
use lanternpost_replica::{HistoryError, ShardId};
use lanternpost_wire::{
    Answer, ChatId, Denial, EncodedFacts, Entry, Head, Hint, LogHash, MissingChainEnd, Role,
    SenderSession, Stored, hints_for,
};
use serde::{Deserialize, Serialize};

use crate::device_set::{AccountChange, DeviceSet};
use crate::{Bar, Closure, Command, HeldDeviceSet, IndexJump, Quota, ShardCursor, Verdict};

/// A shard's answer to a gateway.
pub type Reply = Result<Outcome, Denial>;

/// A successful [`Reply`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub enum Outcome {
    /// Ready for the device.
    #[n(0)]
    Answer(#[n(0)] Answer),
    /// A page of an account's facts.
    #[n(1)]
    Facts(#[n(0)] EncodedFacts),
    /// How many of the facts that were named come before the first that the account lacks.
    #[n(2)]
    HeldFacts(#[n(0)] usize),
    /// What a key may do.
    #[n(3)]
    Session(#[n(0)] Session),
    /// An account's device set, bars and latest sender sessions, to be set at the shard that it has just registered.
    #[n(4)]
    DeviceSet(#[n(0)] DeviceSet, #[n(1)] Vec<Bar>, #[n(2)] Vec<(crate::Caller, u64)>),
    /// These accounts have no device set at the shard.
    #[n(5)]
    Unregistered(#[n(0)] Vec<AccountId>),
    /// The shards that may hold an account's conversations, in rising order.
    #[n(6)]
    Shards(#[n(0)] Vec<ShardId>),
    /// The account's side of its removals.
    #[n(7)]
    Progress(#[n(0)] Progress),
    /// Missing cuts at one shard: all of them, or as many as make a round of work.
    #[n(8)]
    ChainEnds(#[n(0)] Vec<MissingChainEnd>),
    /// An account's conversations at one shard that have grown.
    #[n(9)]
    ChangesSince {
        /// Least recently changed first.
        #[n(0)]
        heads: Vec<Head>,
        /// For the next question.
        #[n(1)]
        cursor: ShardCursor,
        /// Whether `heads` was cut short.
        #[n(2)]
        more: bool,
        /// As in [`ChangesSince`](lanternpost_wire::ChangesSince).
        #[n(3)]
        backlog: lanternpost_wire::EncodedBacklog,
        /// The same.
        #[n(4)]
        muted: Vec<Head>,
    },
    /// The shard no longer has all that a cursor covers.
    #[n(10)]
    Forked,
    /// What accounts have used and may use.
    #[n(11)]
    Quotas(#[n(0)] Vec<(AccountId, Quota)>),
    /// Accounts, in rising order, each with the index of its device set.
    #[n(12)]
    DeviceSets(#[n(0)] Vec<(AccountId, HeldDeviceSet)>),
    /// How far the shard has jumped.
    #[n(13)]
    IndexJump(#[n(0)] IndexJump),
    /// What the shard has yet to renew.
    #[n(170)]
    Renewal(#[n(0)] crate::Renewal),
    /// The shard [may have lost](IndexJump::is_in_doubt) a claim, or has yet to [renew](crate::Renewal) what
    /// the answer rests on. Nothing was changed.
    #[n(14)]
    InDoubt,
    /// An operator has changed the account since the asker looked. Nothing was changed.
    #[n(15)]
    Overtaken,
    /// An account, for an operator.
    #[n(16)]
    Profile {
        /// Its name.
        #[n(0)]
        name: String,
        /// Its recovery key.
        #[n(1)]
        recovery: Option<PublicKey>,
        /// The invitation that it was made with, or nothing.
        #[cbor(n(2), with = "cbor::bytes")]
        invitation: Bytes,
        /// How many devices it has.
        #[n(3)]
        devices: u32,
        /// What it has used and may use.
        #[n(4)]
        quota: Box<Quota>,
        /// The operator's latest closing or opening of it.
        #[n(5)]
        closure: Option<Box<Closure>>,
        /// What its files take.
        #[n(6)]
        files: Box<crate::FileQuota>,
    },
    /// What comes of a group request, and the name of the account if it has no room.
    #[n(17)]
    Verdict(#[n(0)] Verdict, #[n(1)] String),
    /// Whether an account has accepted a conversation or written in it.
    #[n(18)]
    IsAnswered(#[n(0)] bool),
    /// The stance that is now in force, and the groups that the other account has added this one to.
    #[n(19)]
    Stance(#[n(0)] lanternpost_wire::Taken, #[n(1)] Vec<ChatId>),
    /// Whom to wake.
    #[n(120)]
    Wakeups(#[n(0)] Vec<crate::WakeupList>),
    /// Who added an account to a group that it has not answered.
    #[n(121)]
    AddedBy(#[n(0)] Option<lanternpost_identity::AccountId>),
    /// An entry has the id of one that has moved to the bucket. The shard itself goes on to read that.
    #[n(230)]
    MovedCopy(#[n(0)] Box<MovedCopy>),
    /// The answer needs old history, which can't be read now.
    #[n(231)]
    OutOfReach,
    /// Facts of a group.
    #[n(80)]
    GroupFactIds(#[n(0)] Vec<lanternpost_wire::GroupFactId>),
    /// The account has changed so often that its next change has to wait a moment.
    #[n(81)]
    Throttled,
    /// A quarantine withholds what was asked for, or keeps the entry out.
    #[n(140)]
    Quarantined(#[n(0)] lanternpost_wire::Outage),
    /// What an account's closing is to name, of one shard's groups, and the place of each one's group.
    #[n(89)]
    LastFacts(#[n(0)] Vec<crate::closure::AgedFact>, #[n(1)] Option<Vec<u64>>),
    /// A file's upload, and how far that has come.
    #[n(100)]
    File(#[n(0)] crate::Upload, #[n(1)] crate::FileStage, #[n(2)] Option<Box<crate::Clearance>>),
    /// A page of the file log.
    #[n(101)]
    FileLog(#[n(0)] crate::FileLog),
    /// An upload has expired, and its account's shard is to take this back.
    #[n(102)]
    Refund(#[n(0)] crate::FileCharge),
    /// With whom an account exchanges signals.
    #[n(130)]
    Listeners(#[n(0)] crate::Listeners),
    /// The ledger is down, so the change was not taken.
    #[n(200)]
    LedgerDown,
    /// The change, or one that it follows, is prepared, and takes effect once the ledger has it.
    #[n(201)]
    Unwritten(#[n(0)] lanternpost_wire::Barred),
    /// What a device's word is worth in a resignation.
    #[n(171)]
    Say(#[n(0)] crate::Say),
}

/// Those with whom one account exchanges signals. For a stranger there are none.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct Listeners {
    /// The other members, but for those whose block has muted the conversation.
    #[n(0)]
    pub accounts: Vec<AccountId>,
    /// Their devices that must be given nothing.
    #[n(1)]
    pub bars: Vec<Bar>,
    /// For an author, the end of the log. For a reader, the place at which it joined.
    #[n(2)]
    pub seq: u64,
}

/// A key's place in its account.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct Session {
    /// What it may do.
    #[n(0)]
    pub role: Role,
    /// The shard's index at the account's last fact or change of bars: the membership index for this device's entries.
    #[n(1)]
    pub index: u64,
    /// How many facts the account has.
    #[n(2)]
    pub facts: u64,
    /// The account's sending epoch, if it has one and the key is a member device.
    #[n(3)]
    pub epoch: Option<EpochId>,
    /// The root commitment of their reduction.
    #[n(4)]
    pub root: lanternpost_crypto::Hash,
    /// How many proposals wait.
    #[n(5)]
    pub proposals: u32,
    /// Whether a removal is not yet confirmed.
    #[n(6)]
    pub removing: bool,
    /// The key's latest sender session.
    #[n(7)]
    pub run: SenderSession,
    /// As [`Outcome::Shards`].
    #[n(8)]
    pub shards: Vec<ShardId>,
    /// What the account has used and may use.
    #[n(9)]
    pub quota: Box<Quota>,
    /// The digest of the account's ballots.
    #[n(10)]
    pub ballots: Option<Hash>,
    /// Set while a roll call lasts.
    #[n(11)]
    pub attendance: Option<Box<lanternpost_wire::Attendance>>,
    /// Set if the shard waits for [`Command::Connected`](crate::Command::Connected).
    #[n(12)]
    pub is_first: Option<bool>,
    /// As [`Welcome::bare`](lanternpost_wire::Welcome::bare).
    #[n(13)]
    #[serde(skip)]
    pub bare: Option<Box<Vec<EpochId>>>,
    /// Set if [`Query::Shards`](crate::Query::Shards) would add nothing to `shards`.
    #[n(14)]
    #[serde(skip)]
    pub has_all_shards: Option<bool>,
}

/// How far an account's own shard has taken its removals.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct Progress {
    /// As [`Session::index`].
    #[n(0)]
    pub index: u64,
    /// How many facts the account has.
    #[n(1)]
    pub facts: u64,
    /// A digest of the keys that they put out.
    #[n(2)]
    pub out: Hash,
    /// Whether a removal is not yet recorded as confirmed.
    #[n(3)]
    pub removing: bool,
    /// Whether the account has no sending epoch.
    #[n(4)]
    pub unsettled: bool,
    /// How many shards have not acknowledged its last device set. During a removal, one more stands for
    /// any whose registration [may have been lost](IndexJump::is_in_doubt).
    #[n(5)]
    pub untold: u32,
    /// As [`Outcome::Shards`].
    #[n(6)]
    pub shards: Vec<ShardId>,
}

/// Device sets that one shard owes another.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Telling {
    /// The shard to be told.
    pub at: ShardId,
    /// For that shard. Safe to repeat.
    pub tell: Command,
    /// For the shard that owes it, once `tell` has been applied.
    pub told: Command,
}

/// A reply, or the reading that will produce it.
#[derive(Debug)]
#[allow(clippy::large_enum_variant, reason = "a box would cost every command an allocation")]
pub enum Work {
    /// The reply.
    Ready(Reply),
    /// To be run off a lane's thread. It changes nothing, so it may be dropped.
    Job(ReadJob),
    /// The reply rests on a prepared change, so no one may have it before that is [`Written`].
    Held(Held),
}

/// A reply that waits for the ledger.
#[derive(Debug)]
pub struct Held {
    /// The count of the prepared change that it waits for.
    pub change: u64,
    /// Whether this command has prepared that.
    pub is_new: bool,
    /// What to answer then, unless [`Written::replies`] has another.
    pub reply: Reply,
}

/// The prepared changes that a command has applied.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Written {
    /// Their counts.
    pub changes: Range<u64>,
    /// The replies to those that had none until now.
    pub replies: Vec<(u64, Reply)>,
}

/// Where the earlier copy of an entry may be.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct MovedCopy {
    #[n(0)]
    pub(crate) chat: ChatId,
    #[n(1)]
    pub(crate) account: AccountId,
    #[n(2)]
    pub(crate) id: lanternpost_wire::MessageId,
    #[n(3)]
    pub(crate) places: Vec<u64>,
}

/// Reads history that the caller has been found entitled to.
#[derive(Clone)]
pub struct ReadJob(Arc<dyn Fn() -> Result<Reply, HistoryError> + Send + Sync>);

impl ReadJob {
    pub(crate) fn new(
        read: impl FnOnce() -> Result<Reply, HistoryError> + Clone + Send + Sync + 'static,
    ) -> Self {
        Self(Arc::new(move || read.clone()()))
    }

    /// Does the reading. After an error, another replica can answer. It begins anew each time, so it can be
    /// repeated once the runs that it wants have been [fetched](lanternpost_replica::Fetched).
    pub fn run(&self) -> Result<Reply, HistoryError> {
        (self.0)()
    }
}

impl std::fmt::Debug for ReadJob {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("ReadJob")
    }
}

impl Work {
    /// The reply to a command that reads no history, and is not held.
    pub(crate) fn into_reply(self) -> Reply {
        match self {
            Self::Ready(reply) => reply,
            Self::Job(_) | Self::Held(_) => unreachable!("such a command is answered at once"),
        }
    }

    /// The reply, reading on this thread if need be.
    pub fn finish(self) -> Result<Reply, HistoryError> {
        match self {
            Self::Ready(reply) => Ok(reply),
            Self::Job(job) => job.run(),
            Self::Held(_) => Ok(Ok(Outcome::Unwritten(Default::default()))),
        }
    }
}

/// What applying a command yields, on every replica.
#[derive(Debug)]
pub struct Applied {
    /// For the gateway that proposed it.
    pub work: Work,
    /// For the devices that are online.
    pub change: Option<Change>,
    /// For the gateways whose replies are [held](Work::Held).
    pub written: Option<Written>,
    /// The [running hash](crate::hash_command) with it, by which a gateway knows the shard's history.
    pub hash: LogHash,
}

/// Something that devices are told unasked.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Change {
    /// An entry was saved.
    Entry {
        /// The entry.
        saved: SavedEntry,
        /// The accounts that may read it, in rising order. Those that it removes are among them.
        audience: Arc<[AccountId]>,
        /// Set for a message that may wake their devices.
        cause: Option<crate::Cause>,
    },
    /// An account's facts or proposals changed.
    Account(AccountChange),
    /// A further shard may now hold conversations of the account, or one has been muted or needs a look.
    Registered(AccountId),
    /// An operator has changed what the account may do.
    Restricted(AccountId, Box<Quota>),
    /// This shard has been told these device sets, which a gateway may not have heard from their accounts.
    DeviceSets(Vec<(AccountId, DeviceSet)>),
    /// How the account's devices are woken has changed. No device is told.
    Subscribers(AccountId),
    /// An operator has closed the account.
    Closed(AccountId),
    /// One command has done all of these.
    Several(Vec<Self>),
}

impl Change {
    /// All of `changes` as one.
    pub(crate) fn all(mut changes: Vec<Self>) -> Option<Self> {
        if changes.len() > 1 { Some(Self::Several(changes)) } else { changes.pop() }
    }

    /// Whether it changes an account, which may then owe other shards its device set.
    pub fn is_of_account(&self) -> bool {
        match self {
            Self::Several(all) => all.iter().any(Self::is_of_account),
            change => matches!(change, Self::Account(_) | Self::Restricted(..)),
        }
    }
}

/// A saved entry, with what travels beside it for all its readers.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct SavedEntry {
    /// Its place in the log.
    #[n(0)]
    pub seq: u64,
    /// The place of its author's previous entry, or 0.
    #[n(1)]
    pub prev_seq: u64,
    /// When the store took it.
    #[n(2)]
    pub at_ms: u64,
    /// The log's running hash with it.
    #[n(3)]
    pub hash: LogHash,
    /// The entry.
    #[cbor(n(4), with = "cbor::arc")]
    pub entry: Arc<Entry>,
    /// Every hint.
    #[n(5)]
    pub hints: Vec<Hint>,
    /// Every seal.
    #[n(6)]
    pub seals: Vec<(AccountId, Seal)>,
    /// Its readers' devices that must not be given it.
    #[n(7)]
    pub bars: Vec<Bar>,
    /// See [`Stored::uptime`].
    #[n(8)]
    pub uptime: Option<lanternpost_wire::Uptime>,
}

impl SavedEntry {
    /// The entry as `reader` gets it.
    pub fn for_reader(&self, reader: &AccountId) -> Stored {
        let seal = self.seals.iter().find(|(account, _)| account == reader);
        Stored {
            seq: self.seq,
            prev_seq: self.prev_seq,
            at_ms: self.at_ms,
            hash: self.hash,
            entry: self.entry.clone(),
            hints: hints_for(&self.hints, &self.entry.account, reader),
            seal: seal.map(|(_, seal)| seal.clone()),
            uptime: self.uptime,
        }
    }
}
