//! What a node is configured with, and what it asks of its runtime.

use bytes::Bytes;
use lanternpost_crypto::Secret;
use lanternpost_replica::{AdminError, DiskError, Job, Priority, Token};
use lanternpost_wire::NodeId;
use serde::{Deserialize, Serialize};

use crate::ReadJob;

/// The replication host that a node is built around.
pub type Host = lanternpost_replica::Host<lanternpost_store::Shard>;

/// A device's connection. The runtime chooses the number, and never reuses it.
pub type ConnId = u64;

/// A node's settings.
#[derive(Clone, Debug)]
pub struct Config {
    /// This node.
    pub me: NodeId,
    /// If set, sign-up needs an invitation that passes these keys.
    pub invitation_key: Option<crate::InvitationKeys>,
    /// Whether sign-ups begin only once the cluster has had a continuous backup with a whole ledger.
    pub awaits_backup: bool,
    /// The key of receipts for facts. It is the same on every node, and outlasts a restore.
    pub receipt_key: Secret,
    /// Whether following backups copy files.
    pub are_files_backed_up: bool,
    /// What the closing of an account must be signed with.
    pub operator_key: lanternpost_crypto::OperatorKey,
    /// How devices are woken.
    pub wakeups: crate::WakeupConfig,
    /// Bounds on load.
    pub limits: Limits,
    /// Whether an admin's resignation waits (G9). Only the simulator turns it off, for stories that are
    /// about what follows a resignation. See `journal/decisions/resignations-wait.md`.
    pub holds_resignations: bool,
}

/// Bounds on load. A call past one is refused with a time to retry.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Limits {
    /// Calls a second from one account, on one node. Removal and recovery are not counted.
    pub account_calls_per_s: u32,
    /// Signatures a second on one account's facts and proposals, on one node. A long journal adds to
    /// their cost. Each key has an eighth besides, which no other can use up.
    pub account_signatures_per_s: u32,
    /// Calls a second from one connection that is not signed in.
    pub guest_calls_per_s: u32,
    /// How many seconds' worth of calls may come at once.
    pub burst_s: u32,
    /// Connections of one key to one node. A further one closes the oldest.
    pub connections_per_key: usize,
    /// The most calls that a node works on at once. Four times as many may queue.
    pub open_calls: usize,
    /// The bytes of all the appends that a node works on at once.
    pub open_bytes: usize,
    /// Pages that a node reads at once, or has queued.
    pub open_reads: usize,
    /// Pieces of files that a node puts and gets at once.
    pub open_pieces: usize,
    /// Devices a second that a stopping node sends elsewhere, and that each worker of a returning node takes back.
    pub moves_per_s: u32,
    /// What the files of an account may take, unless it has a limit of its own.
    #[serde(skip)]
    pub account_file_bytes: u64,
    /// The bytes of the frames that crowds of devices share, while they wait to be written.
    #[serde(skip)]
    pub shared_frame_bytes: usize,
    /// The bytes of the entries that are kept for standbys.
    #[serde(skip)]
    pub moment_bytes: usize,
    /// The bytes of recent changes that a node keeps for peers that change source.
    pub ring_bytes: usize,
    /// How much memory keeps the old history that was last read from the bucket.
    pub old_history_bytes: usize,
    /// The bytes of memory in which a node keeps what it has been fed for the accounts whose home it is.
    /// A device that has missed more than that, and than the inboxes' files hold, is answered by the shards.
    #[serde(rename = "summary_bytes")]
    pub inbox_bytes: usize,
    /// How often a shard names a moment from which its homes can answer.
    #[serde(rename = "summary_period_ms")]
    pub period_ms: u64,
    /// The bytes in which it remembers delivery and read receipts.
    pub receipt_bytes: usize,
    /// While each returning device could ask every peer within so many questions a second, each has a round
    /// at once. Past so many devices a second, rounds wait to share packets with other traffic.
    pub round_questions_per_s: u32,
}

impl Limits {
    /// What one lane in `lanes` may have asked of a bucket, or keep for reads that it has refused.
    pub fn old_history_queue_bytes(self, lanes: usize) -> usize {
        crate::old_history::most_asked_bytes(self.for_lane(lanes).old_history_bytes)
            + crate::old_history::MOST_KEPT_BYTES
    }

    /// Those of one lane in `lanes`.
    pub(crate) fn for_lane(self, lanes: usize) -> Self {
        Self {
            open_reads: self.open_reads.div_ceil(lanes),
            ring_bytes: self.ring_bytes / lanes,
            old_history_bytes: self.old_history_bytes / lanes,
            receipt_bytes: self.receipt_bytes / lanes,
            ..self
        }
    }
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            account_calls_per_s: 10_000,
            account_signatures_per_s: 200,
            guest_calls_per_s: 20,
            burst_s: 5,
            connections_per_key: 8,
            open_calls: 20_000,
            open_bytes: 128 << 20,
            open_reads: 4096,
            open_pieces: 64,
            moves_per_s: 500,
            account_file_bytes: 20 << 30,
            shared_frame_bytes: 256 << 20,
            moment_bytes: usize::MAX,
            ring_bytes: 32 << 20,
            old_history_bytes: 64 << 20,
            inbox_bytes: 256 << 20,
            period_ms: 4_000,
            receipt_bytes: 1 << 30,
            round_questions_per_s: 500,
        }
    }
}

/// Where a worker keeps the older part of its inbox. It may lose any of that at any time, and never waits.
pub trait InboxFile: Send {
    /// Takes the next chunk, which begins `at` that place in a row of bytes that only grows.
    fn write(&mut self, at: u64, chunk: Bytes);

    /// Fills `into` from that place in the row, if it can at once.
    fn read(&self, at: u64, into: &mut [u8]) -> bool;
}

/// What an inbox has answered in place of a shard, for tests to compare.
#[derive(Debug)]
pub struct InboxAnswer {
    /// What the shard would have been asked.
    pub query: lanternpost_store::Query,
    /// The answer.
    pub outcome: lanternpost_store::Outcome,
    /// It holds for the shard at this index, or at that of its cursor if that is later.
    pub index: u64,
}

/// Which part of a node a peer's frame is for. Both share one link.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Channel {
    /// Replication.
    Replica,
    /// Forwarded calls, presence and pushes.
    Gateway,
}

/// Something for the runtime to do, in order.
#[derive(Debug)]
pub enum Output {
    /// Send a frame to a device. If it can't be queued, close the connection.
    ToDevice {
        /// The connection.
        conn: ConnId,
        /// An encoded `FromNode`.
        frame: Bytes,
    },
    /// The same for a frame that a crowd gets alike. It is written once no other device waits.
    ToCrowd {
        /// The connection.
        conn: ConnId,
        /// An encoded `FromNode`.
        frame: crate::SharedFrame,
    },
    /// Close a connection once its frames are sent. The node has already forgotten it.
    Close(ConnId),
    /// Send a frame to a peer. A link that drops one must be reported down.
    ToPeer {
        /// The peer.
        to: NodeId,
        /// Passed to [`crate::NodeLane::peer_frame`] with the frame.
        channel: Channel,
        /// The frame.
        frame: Bytes,
        /// How soon, and whether later frames may pass it.
        priority: Priority,
    },
    /// Run this on its queue, then call [`crate::NodeLane::job_done`].
    Job(Job),
    /// Run this on any thread, then call [`crate::NodeLane::read_done`].
    Read(ReadJob),
    /// Have the file service run this, then call [`crate::Worker::file_done`] with the ticket.
    File(u64, lanternpost_files::Task),
    /// Tell the file service that this shard's file log now ends here.
    FileLogEnd(lanternpost_replica::ShardId, u64),
    /// Call [`crate::Worker::wake`] on the worker with this number, and have it advance.
    WakeWorker(usize),
    /// Have the lane with this number advance.
    WakeLane(u8),
    /// The host's map changed, and perhaps its peers.
    MapChanged,
    /// An operator's request to the host ended.
    AdminDone {
        /// The request.
        token: Token,
        /// How.
        result: Result<(), AdminError>,
    },
    /// Post this to a push service, then call [`crate::NodeLane::wakeup_done`].
    Wakeup(Box<crate::WakeupJob>),
    /// Run this, then call [`crate::NodeLane::ledger_done`].
    Ledger(Box<crate::LedgerRequest>),
    /// Keep this outside the data folder, and give it to [`crate::NodeLane::learn_ledger`] at each start.
    NoteLedger(lanternpost_backup::Choice),
    /// The process must exit.
    Fatal(DiskError),
}

/// Counters since the start, and present sizes, for metrics.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, derive_more::Add)]
pub struct Stats {
    /// Open device connections.
    pub connections: u64,
    /// Accounts with an active session here.
    pub accounts_online: u64,
    /// Calls being worked on.
    pub open_calls: u64,
    /// Returning devices that wait for their turn to catch up.
    pub in_line: u64,
    /// Devices that are soon to move to a node that has returned.
    #[serde(default)]
    pub away_from_home: u64,
    /// Calls taken.
    pub calls: u64,
    /// Appends answered as saved.
    pub saved: u64,
    /// Appends answered as stale.
    pub stale: u64,
    /// Calls denied.
    pub denied: u64,
    /// Calls refused for load or for want of a majority.
    pub unavailable: u64,
    /// Calls refused because their account is past a limit or suspended.
    pub limited: u64,
    /// Calls whose outcome is unknown.
    pub unknown: u64,
    /// Entries pushed to devices.
    pub pushes: u64,
    /// Times that devices were told that pushes may have been missed.
    pub resyncs: u64,
    /// Shards that were asked what had moved for a device.
    pub shards_asked: u64,
    /// Shards that were not, since the inbox had all their news.
    pub shards_passed_over: u64,
    /// Receipts and words of typing that were passed on.
    pub signals: u64,
    /// Those that were not, for load or for want of a leader.
    pub signals_shed: u64,
}

/// The present moment.
#[derive(Clone, Copy, Debug, Default)]
pub struct Time {
    /// On a clock that never goes back, and that the host was opened with.
    pub steady_ms: u64,
    /// Unix time. It only labels entries, and only while most peers do not disagree.
    pub unix_ms: u64,
}
