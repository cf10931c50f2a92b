//! What comes of a command or a query.

use bytes::Bytes;
use std::sync::Arc;

use lanternpost_crypto::{Hash, PublicKey, Seal};
use lanternpost_identity::{AccountId, DeviceId, EpochId};
use lanternpost_replica::{HistoryError, ShardId};
use lanternpost_wire::{
    Answer, ChatId, Denial, EncodedFacts, Entry, Head, Hint, LogHash, MissingCut, Role, Run,
    Stored, hints_for,
};
use serde::{Deserialize, Serialize};

use crate::{Bar, Command, HeldStanding, Leap, Quota, ShardCursor, Verdict};

/// A shard's answer to a gateway.
pub type Reply = Result<Outcome, Denial>;

/// A successful [`Reply`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    /// Ready for the device.
    Answer(Answer),
    /// A page of an account's facts.
    Facts(EncodedFacts),
    /// How many of the facts that were named come before the first that the account lacks.
    HeldFacts(usize),
    /// What a key may do.
    Session(Session),
    /// An account's standing, bars and latest runs, to be set at the shard that it has just registered.
    Standing(Standing, Vec<Bar>, Vec<(crate::Caller, u64)>),
    /// These accounts have no standing at the shard.
    Unregistered(Vec<AccountId>),
    /// The shards that may hold an account's conversations, in rising order.
    Shards(Vec<ShardId>),
    /// The account's side of its removals.
    Progress(Progress),
    /// Missing cuts at one shard: all of them, or as many as make a round of work.
    Cuts(Vec<MissingCut>),
    /// An account's conversations at one shard that have grown.
    Moved {
        /// Least recently changed first.
        heads: Vec<Head>,
        /// For the next question.
        cursor: ShardCursor,
        /// Whether `heads` was cut short.
        more: bool,
        /// As in [`Moved`](lanternpost_wire::Moved).
        backlog: Vec<Stored>,
        /// The same.
        muted: Vec<Head>,
    },
    /// The shard no longer has all that a cursor covers.
    Forked,
    /// What accounts have used and may use.
    Quotas(Vec<(AccountId, Quota)>),
    /// Accounts, in rising order, each with the index of its standing.
    Standings(Vec<(AccountId, HeldStanding)>),
    /// How far the shard has leapt.
    Leap(Leap),
    /// No one has the claim, but the shard [may have lost it](Leap::is_in_doubt). Nothing was changed.
    InDoubt,
    /// An operator has changed the account since the asker looked. Nothing was changed.
    Overtaken,
    /// An account, for an operator.
    Profile {
        /// Its name.
        name: String,
        /// Its recovery key.
        recovery: Option<PublicKey>,
        /// The invitation that it was made with, or nothing.
        invitation: Bytes,
        /// How many devices it has.
        devices: u32,
        /// What it has used and may use.
        quota: Box<Quota>,
    },
    /// What comes of a group request, and the name of the account if it has no room.
    Verdict(Verdict, String),
    /// Whether an account has accepted a conversation or written in it.
    IsAnswered(bool),
    /// The stance that is now in force, and the groups that the other account has added this one to.
    Stance(lanternpost_wire::Taken, Vec<ChatId>),
}

/// A key's place in its account.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Session {
    /// What it may do.
    pub role: Role,
    /// The shard's index at the account's last fact or change of bars: the voucher for this device's entries.
    pub index: u64,
    /// How many facts the account has.
    pub facts: u64,
    /// The account's sending epoch, if it has one and the key is a member device.
    pub epoch: Option<EpochId>,
    /// The root commitment of their reduction.
    pub root: lanternpost_crypto::Hash,
    /// How many proposals wait.
    pub proposals: u32,
    /// Whether a removal is not yet confirmed.
    pub removing: bool,
    /// The key's latest run.
    pub run: Run,
    /// As [`Outcome::Shards`].
    pub shards: Vec<ShardId>,
    /// What the account has used and may use.
    pub quota: Box<Quota>,
}

/// How far an account's own shard has taken its removals.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    /// As [`Session::index`].
    pub index: u64,
    /// How many facts the account has.
    pub facts: u64,
    /// A digest of the keys that they put out.
    pub out: Hash,
    /// Whether a removal is not yet recorded as confirmed.
    pub removing: bool,
    /// Whether the account has no sending epoch.
    pub unsettled: bool,
    /// How many shards have not acknowledged its last standing. During a removal, one more stands for
    /// any whose registration [may have been lost](Leap::is_in_doubt).
    pub untold: u32,
    /// As [`Outcome::Shards`].
    pub shards: Vec<ShardId>,
}

/// What conversations need to know of an account (S3).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Standing {
    /// As [`Session::index`]. Only a higher one applies.
    pub index: u64,
    /// The published epoch.
    pub epoch: EpochId,
    /// The members at that index.
    pub devices: Vec<DeviceId>,
}

impl Standing {
    /// Whether a device that was a member at index `voucher` is known to be out.
    pub fn bars(&self, device: &DeviceId, voucher: u64) -> bool {
        voucher <= self.index && !self.devices.contains(device)
    }
}

/// Standings that one shard owes another.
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
pub enum Work {
    /// The reply.
    Ready(Reply),
    /// To be run off the core thread. It changes nothing, so it may be dropped.
    Job(ReadJob),
}

/// Reads history that the caller has been found entitled to.
pub struct ReadJob(Box<dyn FnOnce() -> Result<Reply, HistoryError> + Send>);

impl ReadJob {
    pub(crate) fn new(read: impl FnOnce() -> Result<Reply, HistoryError> + Send + 'static) -> Self {
        Self(Box::new(read))
    }

    /// Does the reading. After an error, another replica can answer.
    pub fn run(self) -> Result<Reply, HistoryError> {
        (self.0)()
    }
}

impl std::fmt::Debug for ReadJob {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("ReadJob")
    }
}

impl Work {
    /// The reply, reading on this thread if need be.
    pub fn finish(self) -> Result<Reply, HistoryError> {
        match self {
            Self::Ready(reply) => Ok(reply),
            Self::Job(job) => job.run(),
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
    },
    /// An account's facts or proposals changed.
    Account(AccountChange),
    /// A further shard may now hold conversations of the account, or one is muted no longer.
    Registered(AccountId),
    /// An operator has changed what the account may do.
    Restricted(AccountId, Box<Quota>),
    /// This shard has been told these standings, which a gateway may not have heard from their accounts.
    Standings(Vec<(AccountId, Standing)>),
}

/// A saved entry, with what travels beside it for all its readers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SavedEntry {
    /// Its place in the log.
    pub seq: u64,
    /// The place of its author's previous entry, or 0.
    pub prev_seq: u64,
    /// When the store took it.
    pub at_ms: u64,
    /// The log's running hash with it.
    pub hash: LogHash,
    /// The entry.
    pub entry: Arc<Entry>,
    /// Every hint.
    pub hints: Vec<Hint>,
    /// Every seal.
    pub seals: Vec<(AccountId, Seal)>,
    /// Its readers' devices that must not be given it.
    pub bars: Vec<Bar>,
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
        }
    }
}

/// A change to an account's facts or proposals.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AccountChange {
    /// The account.
    pub account: AccountId,
    /// The shard's index at its last fact or change of bars, not counting one that this vote makes.
    pub index: u64,
    /// How many facts it has now.
    pub facts: u64,
    /// Devices and recovery keys that have just gone out.
    pub out: Vec<PublicKey>,
    /// Devices that have just been barred, each with the device that did it, or whose bar has ended.
    pub bars: Vec<(DeviceId, Option<DeviceId>)>,
}
