//! How a node's hub and its cores talk: one ordered queue each way, and a bulletin.
//!
//! Cores never talk to each other or to peers. So whatever is sent because of something else comes
//! after it everywhere, as if the node had one thread.

use std::sync::{Arc, Mutex};

use lanternpost_identity::AccountId;
use lanternpost_replica::ShardId;
use lanternpost_wire::NodeId;

pub(crate) use crate::locks::{append, lock};
use crate::{
    Stats,
    errand::ErrandId,
    gateway::{Context, Gateway, Leaders, Load},
    links::Frames,
    message::{Delivery, Ended, PeerMessage, Relayed},
    time::Moment,
    view::Snapshot,
};

pub(crate) type Act = Box<dyn FnOnce(&mut Gateway, &mut Context) + Send>;

pub(crate) enum ToCore {
    Answer {
        from: NodeId,
        ticket: u64,
        ended: Ended,
    },
    /// With its shard, and its index there.
    Delivery((ShardId, u64), Arc<Delivery>),
    Signal(AccountId, Arc<Relayed>),
    /// Answers the core's oldest [`ToHub::Round`].
    ReadIndexBatch(Leaders),
    /// Housekeeping is due. A core has no timer for that, so that an idle one never wakes by itself.
    Sweep,
    ReportUsage,
    Act(Act),
}

pub(crate) enum ToHub {
    /// For this node.
    Message(PeerMessage),
    /// For a peer.
    Frames(Frames),
    /// So many calls wait for a ReadIndex batch that begins after this.
    ReadIndexBatch { core: usize, calls: usize },
    /// With whether it succeeded.
    ErrandEnded(ErrandId, bool),
}

/// The hub writes this before it posts mail, and a core reads it after taking its own. So a core's
/// view is never older than what it has been told.
#[derive(Clone)]
pub(crate) struct Bulletin {
    pub snapshot: Arc<Snapshot>,
    pub moment: Moment,
    pub are_read_index_batches_busy: bool,
    pub has_headroom: bool,
    /// The sum over all cores, which they keep themselves.
    pub load: Load,
}

/// How a core stood at the end of its last turn.
#[derive(Clone, Copy, Default)]
pub(crate) struct Progress {
    pub stats: Stats,
    pub sweeps: u64,
    /// How many [`ToCore::ReportUsage`] it has finished.
    pub usage_reports: u64,
}

/// Aligned, so that no two cores share a line of the processor's cache.
#[derive(Default)]
#[repr(align(128))]
pub(crate) struct Pigeonhole {
    pub mail: Mutex<Vec<ToCore>>,
    pub progress: Mutex<Progress>,
}

pub(crate) struct Post {
    pub bulletin: Mutex<Bulletin>,
    pub hub: Mutex<Vec<ToHub>>,
    pub cores: Vec<Pigeonhole>,
}

impl Post {
    pub fn new(cores: usize, snapshot: Arc<Snapshot>) -> Self {
        let (moment, load) = Default::default();
        Self {
            bulletin: Bulletin {
                snapshot,
                moment,
                are_read_index_batches_busy: false,
                has_headroom: false,
                load,
            }
            .into(),
            hub: Mutex::default(),
            cores: (0..cores).map(|_| Pigeonhole::default()).collect(),
        }
    }

    /// The core that has all of an account's connections to this node, and so its limits.
    pub fn core_of(&self, account: &AccountId) -> usize {
        let [.., a, b] = account.0;
        usize::from(u16::from_le_bytes([a, b])) % self.cores.len()
    }

    pub fn progress(&self) -> impl Iterator<Item = Progress> {
        self.cores.iter().map(|core| *lock(&core.progress))
    }
}

/// The hub's mail to its cores, until it is posted.
pub(crate) struct Outgoing(pub Vec<Vec<ToCore>>);

impl Outgoing {
    pub fn send_all(&mut self, mail: impl Fn() -> ToCore) {
        self.0.iter_mut().for_each(|core| core.push(mail()));
    }

    /// The first core does the little that no device has asked for.
    pub fn tell_first(&mut self, act: impl FnOnce(&mut Gateway, &mut Context) + Send + 'static) {
        self.0[0].push(ToCore::Act(Box::new(act)));
    }

    pub fn tell_all(
        &mut self,
        act: impl FnOnce(&mut Gateway, &mut Context) + Clone + Send + 'static,
    ) {
        self.send_all(|| ToCore::Act(Box::new(act.clone())));
    }

    /// Hands a signal to the core of each of its readers.
    pub fn relay(&mut self, post: &Post, relayed: Arc<Relayed>) {
        for reader in &relayed.readers {
            self.0[post.core_of(reader)].push(ToCore::Signal(*reader, relayed.clone()));
        }
    }

    /// Hands a change to the cores of the accounts that it concerns.
    pub fn deliver(&mut self, post: &Post, at: (ShardId, u64), delivery: Delivery) {
        let delivery = Arc::new(delivery);
        delivery.for_each_account(&mut |account| {
            let mail = &mut self.0[post.core_of(account)];
            if !matches!(mail.last(), Some(ToCore::Delivery(_, it)) if Arc::ptr_eq(it, &delivery)) {
                mail.push(ToCore::Delivery(at, delivery.clone()));
            }
        });
    }
}
