//! What other threads ask of a lane.

use std::io;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};

use anyhow::Result;
use futures_util::future::try_join_all;
use lanternpost_node::{NodeLane, ReadDone};
use lanternpost_replica::{Admin, AdminError, Done, NodeId, ShardId, lane_of};
use mio::Poll;
use tokio::sync::oneshot;

use super::Shared;
use super::link::Link;
use super::mailbox::Mailbox;
use super::pace::Writes;

/// Runs between two turns of a lane, whose clock then shows a time from after it was sent.
pub(super) type Visit = Box<dyn FnOnce(&mut NodeLane) + Send>;

pub(super) enum Input {
    Link(NodeId, Box<Link>),
    DialEnded(NodeId),
    JobDone(Done),
    ReadDone(ReadDone),
    Visit(Visit),
    Change(Admin, Option<Vec<u8>>, oneshot::Sender<Result<(), AdminError>>),
    /// Close every link, since some may be of an authority that no longer counts.
    Relink,
    Faults,
    Stop,
}

/// Runs `look` on the first lane, which has what concerns the whole node.
pub(super) async fn visit<R: Send + 'static>(
    shared: &Shared,
    look: impl FnOnce(&mut NodeLane) -> R + Send + 'static,
) -> Result<R> {
    Ok(start_visit(shared, 0, look).await?)
}

/// Runs `look` on every lane, as for anything that concerns shards.
pub(super) async fn visit_lanes<R: Send + 'static>(
    shared: &Shared,
    look: impl FnOnce(&mut NodeLane) -> R + Clone + Send + 'static,
) -> Result<Vec<R>> {
    let visits = (0..shared.lanes.len() as u8).map(|lane| start_visit(shared, lane, look.clone()));
    Ok(try_join_all(visits).await?)
}

/// Runs `look` on one lane after another, from that of `shard`, until one has an answer. Only during
/// a change of lanes can another have the replica.
pub(super) async fn visit_shard<R: Send + 'static>(
    shared: &Shared,
    shard: ShardId,
    look: impl FnOnce(&mut NodeLane) -> Option<R> + Clone + Send + 'static,
) -> Result<Option<R>> {
    let (own, all) = (lane_of(shard, shared.lane_count), shared.lanes.len() as u8);
    for lane in (own..all).chain(0..own) {
        if let Some(answer) = start_visit(shared, lane, look.clone()).await? {
            return Ok(Some(answer));
        }
    }
    Ok(None)
}

fn start_visit<R: Send + 'static>(
    shared: &Shared,
    lane: u8,
    look: impl FnOnce(&mut NodeLane) -> R + Send + 'static,
) -> oneshot::Receiver<R> {
    let (answer, answered) = oneshot::channel();
    shared.lane(lane).send(Input::Visit(Box::new(|node| drop(answer.send(look(node))))));
    answered
}

/// Where a lane is reached, and what it tells the first of itself.
pub(super) struct LaneDesk {
    pub mailbox: Mailbox<Input>,
    /// How long it has worked since that was last taken.
    pub worked_us: AtomicU64,
    pub writes: Writes,
    /// While the node stops: how many groups it leads, and whether anything is left to wait for.
    pub leading: AtomicUsize,
    pub has_handed_over: AtomicBool,
}

impl LaneDesk {
    /// Also returns the poll on which the lane waits.
    pub fn new() -> io::Result<(Self, Poll)> {
        let (mailbox, poll) = Mailbox::new()?;
        let (worked_us, writes, leading, has_handed_over) = Default::default();
        Ok((Self { mailbox, worked_us, writes, leading, has_handed_over }, poll))
    }
}

impl Shared {
    pub fn lane(&self, lane: u8) -> &Mailbox<Input> {
        &self.lanes[usize::from(lane)].mailbox
    }

    pub fn tell_lanes(&self, input: fn() -> Input) {
        self.lanes.iter().for_each(|lane| lane.mailbox.send(input()));
    }
}
