//! What gateways and shards say to each other, on one node or between two.

use bytes::Bytes;
use lanternpost_cbor as cbor;
use lanternpost_identity::AccountId;
use lanternpost_replica::{Fate, LeadChange, Refusal, ShardId, Terms};
use lanternpost_store::{AccountChange, DeviceSet, Moment, Query, Quota, Reply, SavedEntry};
use lanternpost_wire::{LogHash, NodeId, Signal, spread};
use minicbor::{Decode, Encode};

use crate::{backup::BackupMessage, summary::Update};

/// Names one stretch of following a shard, so that what an earlier one left in flight is ignored.
pub(crate) type FollowId = u32;

#[derive(Debug, Encode, Decode)]
pub(crate) enum PeerMessage {
    #[n(0)]
    Ask {
        #[n(0)]
        ticket: u64,
        #[n(1)]
        shard: ShardId,
        #[n(2)]
        work: Work,
    },
    #[n(1)]
    Answer {
        #[n(0)]
        ticket: u64,
        #[n(1)]
        ended: Ended,
    },
    /// The sender has, or no longer has, an active session of an account with this prefix.
    #[n(2)]
    Presence {
        #[cbor(n(0), with = "cbor::bytes")]
        prefix: [u8; 8],
        #[n(1)]
        online: bool,
        /// Whether a worker speaks of its standbys, which it counts apart.
        #[cbor(skip)]
        is_standby: bool,
    },
    /// Asks for the shard's changes after `since`, or from now on.
    #[n(3)]
    Follow {
        #[n(0)]
        shard: ShardId,
        #[n(1)]
        id: FollowId,
        #[n(2)]
        since: Option<u64>,
        /// How far the shard had jumped in the history that `since` is from.
        #[n(3)]
        index_jump: u64,
        /// The log's running hash at `since`.
        #[n(5)]
        hash: Option<LogHash>,
    },
    #[n(4)]
    Unfollow {
        #[n(0)]
        shard: ShardId,
    },
    #[n(5)]
    Feed {
        #[n(0)]
        shard: ShardId,
        #[n(1)]
        id: FollowId,
        #[n(2)]
        news: News,
    },
    #[n(6)]
    Clock(#[n(0)] Reading),
    #[n(8)]
    Backup(#[n(0)] BackupMessage),
    /// Begins a ReadIndex batch. Answering it answers all earlier ones.
    #[n(9)]
    AskTerms {
        #[n(0)]
        read_index_batch: u64,
        #[n(1)]
        urgency: Urgency,
    },
    /// It follows all that the sender's feeds had to say by then.
    #[n(10)]
    Terms {
        #[n(0)]
        read_index_batch: u64,
        #[n(1)]
        urgency: Urgency,
        #[n(2)]
        terms: Terms,
    },
    /// It is sent as a link opens, and now and then.
    #[n(11)]
    RunningTime(#[n(0)] Count),
    #[n(120)]
    Wakeup(#[n(0)] crate::wakeup::WakeupMessage),
    /// For those of these accounts' devices that watch its conversation.
    #[n(130)]
    Signal(#[n(0)] Box<Relayed>, #[n(1)] Urgency),
    /// For a replica of the shard to remember.
    #[n(131)]
    Receipt(#[n(0)] ShardId, #[n(1)] KeptReceipt),
    #[n(135)]
    RelayedLink(#[n(0)] RelayedLinkPacket),
    /// These accounts' changes are outrunning a sender, and are to leave lulls for a while.
    #[n(141)]
    ChangeThrottle(#[n(0)] Vec<AccountId>),
    /// The sender's latest word on the cluster's ledger.
    #[n(150)]
    Ledger(#[n(0)] lanternpost_backup::Choice),
    /// These nodes have been removed, although the sender's map may lack that.
    #[n(151)]
    Removed(#[n(0)] Vec<NodeId>),
    /// Whether the sender has just reached the ledger. If not, it asks the same of the receiver.
    #[n(152)]
    LedgerReach(#[n(0)] bool),
    /// Presence for whole shards of accounts. It also asks for the two messages below.
    #[n(170)]
    Homes(#[n(0)] HomeShards),
    #[n(171)]
    Progress(#[n(0)] Progress),
    /// As [`Self::Terms`], but it says only how they differ from the last on this link.
    #[n(172)]
    TermsChanged {
        #[n(0)]
        read_index_batch: u64,
        #[n(1)]
        urgency: Urgency,
        #[n(2)]
        changes: Vec<LeadChange>,
    },
}

/// The accounts whose home a node is.
#[derive(Clone, Debug, Encode, Decode)]
pub(crate) struct HomeShards {
    /// It rises with each change.
    #[n(0)]
    pub version: u64,
    /// For each shard, how soon the node needs its accounts' entries, if it does.
    #[n(1)]
    pub urgencies: Vec<Option<Urgency>>,
}

impl HomeShards {
    pub fn urgency(&self, prefix: [u8; 8]) -> Option<Urgency> {
        *self.urgencies.get(usize::from(spread(&prefix, self.urgencies.len() as u16)))?
    }
}

/// How far a source's feeds to one follower have come.
#[derive(Debug, Encode, Decode)]
pub(crate) struct Progress {
    /// The version of the follower's [`HomeShards`] by which they go on.
    #[n(0)]
    pub homes: u64,
    #[n(1)]
    pub shards: Vec<ShardProgress>,
}

/// Nothing else up to this moment concerns the follower, whose cursor is of the same history.
#[derive(Clone, Copy, Debug, Encode, Decode)]
pub(crate) struct ShardProgress {
    #[n(0)]
    pub shard: ShardId,
    #[n(1)]
    pub id: FollowId,
    #[n(2)]
    pub at: Moment,
    #[n(3)]
    pub ends_period: bool,
}

/// What travels between two nodes by way of a third.
#[derive(Debug, Encode, Decode)]
pub(crate) struct RelayedLinkPacket {
    #[n(0)]
    pub from: NodeId,
    #[n(1)]
    pub to: NodeId,
    #[n(2)]
    pub id: u64,
    #[n(3)]
    pub body: RelayedLinkBody,
}

#[derive(Debug, Encode, Decode)]
pub(crate) enum RelayedLinkBody {
    #[n(0)]
    Offer,
    #[n(1)]
    Accept,
    #[n(2)]
    Frame {
        #[n(0)]
        number: u64,
        #[n(1)]
        is_for_replicas: bool,
        #[cbor(n(2), with = "cbor::bytes")]
        frame: Bytes,
    },
    #[n(3)]
    Close,
}

/// A signal on its way to one gateway.
#[derive(Debug, Encode, Decode)]
pub(crate) struct Relayed {
    #[n(0)]
    pub signal: Signal,
    #[n(1)]
    pub readers: Vec<AccountId>,
    #[n(2)]
    pub bars: Vec<lanternpost_store::Bar>,
}

#[derive(Clone, Debug, Encode, Decode)]
pub(crate) struct KeptReceipt {
    #[n(0)]
    pub signal: Signal,
    /// When its gateway took it.
    #[n(1)]
    pub at_ms: u64,
    /// Where its conversation's log ended then. No one who joins later is given it.
    #[n(2)]
    pub seq: u64,
}

/// Whether a message is worth a packet of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
pub(crate) enum Urgency {
    #[n(0)]
    Lazy,
    #[n(1)]
    Urgent,
}

impl PeerMessage {
    pub fn urgency(&self) -> Urgency {
        match self {
            Self::AskTerms { urgency, .. }
            | Self::Terms { urgency, .. }
            | Self::TermsChanged { urgency, .. } => *urgency,
            Self::Ask { work, .. } => work.urgency(),
            Self::Signal(_, urgency) => *urgency,
            Self::Wakeup(crate::wakeup::WakeupMessage::Watch(..)) => Urgency::Urgent,
            // These matter only to what follows them on the link, or can wait.
            Self::Presence { .. }
            | Self::Clock(_)
            | Self::RunningTime(_)
            | Self::Backup(_)
            | Self::Wakeup(_)
            | Self::Receipt(..)
            | Self::Progress(_)
            | Self::Feed { news: News::Change { is_lazy: true, .. }, .. }
            | Self::Feed { news: News::Progress(_) | News::Summary(_), .. } => Urgency::Lazy,
            _ => Urgency::Urgent,
        }
    }
}

#[derive(Debug, Encode, Decode)]
pub(crate) enum News {
    /// What the follower's accounts should get of the command at `index`.
    #[n(0)]
    Change {
        #[n(0)]
        index: u64,
        #[n(1)]
        delivery: Delivery,
        /// The log's running hash there.
        #[n(2)]
        hash: Option<LogHash>,
        #[cbor(skip)]
        is_lazy: bool,
    },
    /// Nothing else up to this index concerns the follower. Only until version 6.
    #[n(1)]
    Progress(#[n(0)] u64),
    /// The feed starts after `index`, which is not where it was asked to.
    #[n(2)]
    Gap {
        #[n(0)]
        index: u64,
        #[n(1)]
        index_jump: u64,
        #[n(2)]
        hash: Option<LogHash>,
    },
    /// The sender has no replica to feed from.
    #[n(3)]
    Ended,
    /// Only until version 6.
    #[n(4)]
    Summary(#[n(0)] Update),
}

/// Something for a shard to do.
#[derive(Clone, Debug, Encode, Decode)]
pub(crate) enum Work {
    #[n(0)]
    Command(#[cbor(n(0), with = "cbor::bytes")] Bytes),
    #[n(1)]
    Query(#[n(0)] Query, #[n(1)] Barrier),
    /// Answered with the finished frame for `call`.
    #[n(2)]
    Page {
        #[n(0)]
        query: Query,
        #[n(1)]
        call: u64,
        #[n(2)]
        barrier: Barrier,
    },
    /// A command that holds these times. Its leader refuses it if they are out of date.
    #[n(50)]
    Dated(#[cbor(n(0), with = "cbor::bytes")] Bytes, #[n(1)] lanternpost_store::Times),
}

impl Work {
    /// For the question, and for its answer.
    pub fn urgency(&self) -> Urgency {
        match self {
            Self::Query(_, Barrier::Passed(_, urgency)) => *urgency,
            _ => Urgency::Urgent,
        }
    }

    /// Whether it reads history that no live message is waiting for.
    pub fn is_bulk(&self) -> bool {
        matches!(self, Self::Page { query: Query::Read { read, .. }, .. } if !read.is_short())
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub(crate) enum Barrier {
    /// Only a leader answers, once it has heard from a majority.
    #[n(0)]
    With,
    /// Any replica answers.
    #[n(1)]
    Without,
    /// A ReadIndex batch has stood in for it. A replica answers if it has applied this index.
    #[n(2)]
    Passed(#[n(0)] u64, #[n(1)] Urgency),
}

#[derive(Debug, Encode, Decode)]
pub(crate) enum Ended {
    #[n(0)]
    Reply(#[n(0)] Reply),
    #[n(1)]
    Frame(#[cbor(n(0), with = "cbor::bytes")] Bytes),
    #[n(2)]
    Refused(#[n(0)] Refusal),
    #[n(3)]
    Failed(#[n(0)] Fate),
}

/// One change, cut down to what one node's devices need.
#[derive(Debug, Encode, Decode)]
pub(crate) enum Delivery {
    #[n(0)]
    Entry {
        #[n(0)]
        saved: SavedEntry,
        #[n(1)]
        readers: Vec<AccountId>,
        /// The author sent it through this node, which has been answered.
        #[n(2)]
        answered: bool,
    },
    #[n(1)]
    Account(#[n(0)] AccountChange),
    /// The account has a conversation in a shard that is new to it.
    #[n(2)]
    Registered(#[n(0)] AccountId),
    #[n(3)]
    Restricted(#[n(0)] AccountId, #[n(1)] Box<Quota>),
    #[n(4)]
    DeviceSets(#[n(0)] Vec<(AccountId, DeviceSet)>),
    #[n(80)]
    Closed(#[n(0)] AccountId),
    #[n(81)]
    Several(#[n(0)] Vec<Delivery>),
}

impl Delivery {
    /// Visits each account whose sessions it concerns.
    pub fn for_each_account(&self, visit: &mut impl FnMut(&AccountId)) {
        match self {
            Self::Entry { saved, readers, .. } => {
                readers.iter().chain(saved.bars.iter().map(|bar| &bar.account)).for_each(visit)
            }
            Self::Account(AccountChange { account, .. })
            | Self::Registered(account)
            | Self::Restricted(account, _)
            | Self::Closed(account) => visit(account),
            Self::DeviceSets(all) => all.iter().for_each(|(account, _)| visit(account)),
            Self::Several(all) => all.iter().for_each(|it| it.for_each_account(visit)),
        }
    }
}

/// What one node tells another of the time.
#[derive(Clone, Copy, Debug, Encode, Decode)]
pub(crate) struct Reading {
    #[n(0)]
    pub unix_ms: u64,
    /// The sender's steady time, for the receiver to give back.
    #[n(1)]
    pub stamp_ms: u64,
    /// The receiver's last stamp, and how long the sender has had it. That proves the reading's age.
    #[n(2)]
    pub echo_ms: Option<(u64, u64)>,
    /// The time as most nodes have it.
    #[n(3)]
    pub voted_ms: Option<u64>,
    #[n(4)]
    pub uptime: Option<lanternpost_wire::Uptime>,
}

impl Reading {
    /// Whether its sender has yet to hear the receiver on this link.
    pub fn is_first(&self) -> bool {
        self.echo_ms.is_none()
    }
}

/// One node's count of the running time.
#[derive(Clone, Copy, Debug, Default, Encode, Decode)]
pub(crate) struct Count {
    /// The word of the `trust-disk` since which it counts, or 0. A count of a later generation
    /// replaces any other, so that those of nodes which return shorten no wait.
    #[n(0)]
    pub generation: u64,
    #[n(1)]
    pub ms: u64,
    /// Whether it has caught up since the node's start or last outage. Only then does it run, or
    /// get used: a wait that began at a count which is behind would end early.
    #[n(2)]
    pub is_current: bool,
}

/// Who waits for an outcome. A peer that restarts reuses tickets, but never a link.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Asker {
    pub node: NodeId,
    pub link: u64,
    pub ticket: u64,
    pub is_bulk: bool,
    pub urgency: Urgency,
}
