//! One share of a node's shards, as a thread other than the hub's runs it.
//!
//! It talks only to the hub, by one ordered queue each way, as a core does.

use std::collections::{BTreeMap, VecDeque};
use std::mem::take;
use std::sync::{Arc, Mutex, MutexGuard};

use lanternpost_replica::{ShardId, Share, Terms};
use lanternpost_store::Shard;
use lanternpost_wire::NodeId;

use super::{Context, Shards};
use crate::{
    Host, Output, ReadDone,
    errand::Errand,
    links::{Frames, Links},
    locks::{append, lock},
    message::{PeerMessage, Work},
    time::RunningTime,
};

pub(super) enum Mail {
    /// With the node that asks, and its ticket.
    Ask((NodeId, u64), ShardId, Work),
    ReadDone(ReadDone),
    ReadIndexBatch(NodeId, u64),
    Act(Act),
}

type Act = Box<dyn FnOnce(&mut Shards, &mut Context) + Send>;

impl Mail {
    pub fn give(self, shards: &mut Shards, cx: &mut Context) {
        match self {
            Self::Ask(asker, shard, work) => shards.ask(cx, asker, shard, work),
            Self::ReadDone(done) => shards.server.read_done(done, cx),
            Self::ReadIndexBatch(from, read_index_batch) => {
                _ = shards.read_index_batches.insert(from, read_index_batch)
            }
            Self::Act(act) => act(shards, cx),
        }
    }
}

pub(super) enum Report {
    /// For this node.
    Message(PeerMessage),
    /// For a peer.
    Frames(Frames),
    Output(Output),
    Errand(Errand),
    /// The share's part of the answers to these nodes' ReadIndex batches.
    Terms {
        share: usize,
        read_index_batches: BTreeMap<NodeId, u64>,
        terms: Terms,
    },
}

pub(super) struct Desk {
    /// It is locked only by whoever has the share's groups, so no one waits for it.
    state: Mutex<State>,
    pub inbox: Mutex<Inbox>,
}

pub(super) struct State {
    pub shards: Shards,
    pub links: Links,
}

#[derive(Default)]
pub(super) struct Inbox {
    pub mail: Vec<Mail>,
    /// When the first of it came, by the host's clock for shares.
    pub since_ms: u64,
    /// The times of the hub's last turn.
    pub now_ms: u64,
    pub unix_ms: u64,
    pub running: RunningTime,
}

impl Desk {
    pub fn new(me: NodeId, shards: Shards) -> Self {
        Self { state: State { shards, links: Links::new(me) }.into(), inbox: Mutex::default() }
    }

    pub fn state(&self) -> MutexGuard<'_, State> {
        lock(&self.state)
    }
}

/// Some of a node's shards. While the node is [spread](crate::Node::set_spread), any thread can do
/// their routine work.
pub struct ShardShare {
    groups: Share<Shard>,
    desk: Arc<Desk>,
    reports: Arc<Mutex<Vec<Report>>>,
}

/// How a [`ShardShare::turn`] has ended.
#[derive(Clone, Copy, Debug, Default)]
pub struct Turn {
    /// The hub should advance.
    pub wakes_hub: bool,
    /// The share needs another turn, and won't be woken for it.
    pub has_work_left: bool,
}

impl ShardShare {
    pub(super) fn new(
        groups: Share<Shard>,
        desk: Arc<Desk>,
        reports: Arc<Mutex<Vec<Report>>>,
    ) -> Self {
        Self { groups, desk, reports }
    }

    /// To be called after an [`Output::WakeShare`]. The hub may have to wait for it to end.
    pub fn turn(&self) -> Turn {
        self.groups.turn(|host| self.work(host)).unwrap_or_default()
    }

    fn work(&self, host: &mut Host) -> Turn {
        let (mail, now_ms, unix_ms, running) = {
            let mut inbox = lock(&self.desk.inbox);
            (take(&mut inbox.mail), inbox.now_ms, inbox.unix_ms, inbox.running)
        };
        let (State { shards, links }, mut outputs) = (&mut *self.desk.state(), VecDeque::new());
        let cx =
            &mut Context { now_ms, unix_ms, running: &running, host, links, outputs: &mut outputs };
        mail.into_iter().for_each(|mail| mail.give(shards, cx));
        shards.server.start_barriers();
        cx.host.advance(now_ms);
        while let Some(event) = cx.host.next_event() {
            shards.handle(cx, event);
        }
        let mut reports = Vec::from_iter(shards.take_errands(cx).into_iter().map(Report::Errand));
        let terms = self.answer_read_index_batches(shards, cx);
        reports.extend(std::iter::from_fn(|| links.next_own()).map(Report::Message));
        reports.extend(links.take_frames().map(Report::Frames));
        reports.extend(outputs.into_iter().map(Report::Output).chain(terms));
        append(&self.reports, &mut reports);
        Turn { wakes_hub: true, has_work_left: host.has_work_left() }
    }

    fn answer_read_index_batches(&self, shards: &mut Shards, cx: &mut Context) -> Option<Report> {
        let read_index_batches = Some(take(&mut shards.read_index_batches))
            .filter(|read_index_batches| !read_index_batches.is_empty())?;
        read_index_batches
            .keys()
            .for_each(|node| shards.feed.summarise_for(*node, cx.host, cx.links));
        Some(Report::Terms { share: shards.share.0, read_index_batches, terms: cx.host.terms() })
    }
}
