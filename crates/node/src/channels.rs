//! How a node's lanes and workers talk: ordered queues, and published views.
//!
//! Workers never talk to each other or to peers. So within a lane, whatever is sent because of something
//! else comes after it everywhere, as if the node had one thread. Nothing may rest on the order of two
//! lanes' mail, which is as loose as that of two peers' frames.

use std::sync::atomic::AtomicU64;
use std::sync::{Arc, Mutex};

use lanternpost_identity::AccountId;
use lanternpost_replica::ShardId;
use lanternpost_wire::NodeId;

pub(crate) use crate::locks::{append, lock};
use crate::{
    Stats,
    gateway::{Context, Gateway, Leaders, Load, Wanted},
    links::Frames,
    message::{Delivery, Ended, PeerMessage, Relayed},
    shard::SavedMessage,
    shard_task::ShardTaskId,
    time::Moment,
    view::Snapshot,
};

pub(crate) type Act = Box<dyn FnOnce(&mut Gateway, &mut Context) + Send>;

pub(crate) enum ToWorker {
    Answer {
        from: NodeId,
        ticket: u64,
        ended: Ended,
    },
    /// With its shard, and its index there.
    Delivery((ShardId, u64), Arc<Delivery>),
    Signal(AccountId, Arc<Relayed>),
    /// One lane's answer to the [`ToLane::ReadIndexBatch`] of this group.
    ReadIndexBatch(u64, Leaders),
    /// Housekeeping is due. A worker has no timer for that, so that an idle one never wakes by itself.
    Sweep,
    ReportUsage,
    Act(Act),
}

pub(crate) enum ToLane {
    /// For this lane.
    Message(PeerMessage),
    /// For a peer.
    Frames(Frames),
    /// A group of calls waits for a ReadIndex batch that begins after this.
    ReadIndexBatch { worker: usize, group: u64, wanted: Wanted },
    /// With whether it succeeded.
    ShardTaskEnded(ShardTaskId, bool),
    /// What another lane has heard, and which concerns the whole node.
    Passed(PeerMessage),
    /// What another lane has saved, for wake-ups.
    Saved(Arc<[SavedMessage]>),
}

/// A lane writes this before it posts mail, and a worker reads it after taking its own. So a worker's
/// view is never older than what it has been told.
#[derive(Clone)]
pub(crate) struct LaneView {
    pub snapshot: Arc<Snapshot>,
    pub are_read_index_batches_busy: bool,
    /// When it was written, by the steady clock and by [`Channels::sweeps`].
    pub at_ms: u64,
    pub sweeps: u64,
}

/// What holds for the whole node. The first lane writes it with its own published view.
#[derive(Clone, Copy, Default)]
pub(crate) struct NodeView {
    pub moment: Option<Moment>,
    pub has_headroom: bool,
    /// The sum over all workers, which they keep themselves.
    pub load: Load,
}

/// How a worker stood at the end of its last turn.
#[derive(Clone, Copy, Default)]
pub(crate) struct Progress {
    pub stats: Stats,
    pub sweeps: u64,
    /// How many [`ToWorker::ReportUsage`] it has finished.
    pub usage_reports: u64,
}

/// Aligned, so that no two workers share a line of the processor's cache.
#[derive(Default)]
#[repr(align(128))]
pub(crate) struct WorkerChannel {
    pub mail: Mutex<Vec<ToWorker>>,
    pub progress: Mutex<Progress>,
}

#[repr(align(128))]
pub(crate) struct LaneChannel {
    pub mail: Mutex<Vec<ToLane>>,
    pub published_view: Mutex<LaneView>,
}

pub(crate) struct Channels {
    pub published_view: Mutex<NodeView>,
    /// How many sweeps the workers have been asked for.
    pub sweeps: AtomicU64,
    /// All that run. Workers use only the first `lane_count`.
    pub lanes: Vec<LaneChannel>,
    pub lane_count: u8,
    pub workers: Vec<WorkerChannel>,
}

impl Channels {
    pub fn new(workers: usize, lane_count: u8, snapshots: &[Arc<Snapshot>]) -> Self {
        let desk = |snapshot: &Arc<Snapshot>| {
            let snapshot = snapshot.clone();
            let published_view =
                LaneView { snapshot, are_read_index_batches_busy: false, at_ms: 0, sweeps: 0 };
            LaneChannel { mail: Mutex::default(), published_view: published_view.into() }
        };
        Self {
            published_view: Mutex::default(),
            sweeps: 0.into(),
            lanes: snapshots.iter().map(desk).collect(),
            lane_count,
            workers: (0..workers).map(|_| WorkerChannel::default()).collect(),
        }
    }

    /// The lanes through which workers reach shards.
    pub fn routing_lanes(&self) -> &[LaneChannel] {
        &self.lanes[..self.lane_count.into()]
    }

    /// Posts to all lanes but `except`, and wakes none. Each has a turn at every tick of its host.
    pub fn tell_lanes(&self, except: Option<u8>, mail: impl Fn() -> ToLane) {
        let lanes = (0..).zip(&self.lanes).filter(|(lane, _)| Some(*lane) != except);
        lanes.for_each(|(_, desk)| lock(&desk.mail).push(mail()));
    }

    pub fn worker_of(&self, account: &AccountId) -> usize {
        crate::gateway::worker_of(account, self.workers.len())
    }

    pub fn progress(&self) -> impl Iterator<Item = Progress> {
        self.workers.iter().map(|worker| *lock(&worker.progress))
    }
}

/// A lane's mail to the workers, until it is posted.
pub(crate) struct Outgoing(pub Vec<Vec<ToWorker>>);

impl Outgoing {
    pub fn send_all(&mut self, mail: impl Fn() -> ToWorker) {
        self.0.iter_mut().for_each(|worker| worker.push(mail()));
    }

    /// The first worker does the little that no device has asked for.
    pub fn tell_first(&mut self, act: impl FnOnce(&mut Gateway, &mut Context) + Send + 'static) {
        self.0[0].push(ToWorker::Act(Box::new(act)));
    }

    pub fn tell_all(
        &mut self,
        act: impl FnOnce(&mut Gateway, &mut Context) + Clone + Send + 'static,
    ) {
        self.send_all(|| ToWorker::Act(Box::new(act.clone())));
    }

    /// Hands a signal to the worker of each of its readers.
    pub fn relay(&mut self, channels: &Channels, relayed: Arc<Relayed>) {
        for reader in &relayed.readers {
            self.0[channels.worker_of(reader)].push(ToWorker::Signal(*reader, relayed.clone()));
        }
    }

    /// Hands a change to the workers of the accounts that it concerns.
    pub fn deliver(&mut self, channels: &Channels, at: (ShardId, u64), delivery: Delivery) {
        let delivery = Arc::new(delivery);
        delivery.for_each_account(&mut |account| {
            let mail = &mut self.0[channels.worker_of(account)];
            if !matches!(mail.last(), Some(ToWorker::Delivery(_, it)) if Arc::ptr_eq(it, &delivery))
            {
                mail.push(ToWorker::Delivery(at, delivery.clone()));
            }
        });
    }
}
