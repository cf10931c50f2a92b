//! Sending a shard to a replica that can't catch up from the log.
//!
//! The leader offers a copy, and then answers each [`Summary`] with the [`Part`] that the receiver
//! lacks. One is in flight at a time, so memory is bounded whatever the shard's size. A copy that is
//! broken off is simply offered again, since the receiver keeps what it has. If the offer is of the
//! same state, the receiver need not even compare that again.
//!
//! Another sender has another state, so all would be compared again. A sender therefore finishes a copy
//! although it no longer leads, and the new leader waits for that.
//!
//! A sender that meets damage sends what comes before it. If its peer replicas are damaged too, the shard
//! holds still, and each sender goes on from where the last one stopped.
//!
//! A part never ends within a value. One that is long for that reason travels in several frames.

use std::collections::{BTreeMap, BTreeSet};

use rand::RngExt;

use super::RaftHost;
use crate::context::Context;
use crate::control::NodeControl;
use crate::frame::{Chunk, ChunkAnswer, ChunkBody, Copying, Item};
use crate::group::Group;
use crate::job::Work;
use crate::kv::Pinned;
use crate::stored::{Checkpoint, ReplicaId, node_of};
use crate::transfer::{CHUNK_BYTES, Part, Summary};
use crate::{DiskError, Machine, NodeId, ShardId, Slow};

const MAX_SENDING: usize = 4;
/// The most of a part that goes in one frame.
const FRAME_BYTES: usize = 2 * CHUNK_BYTES;
/// A copy that makes no progress for this long is broken off.
const PATIENCE_MS: u64 = 30_000;

#[derive(Default)]
pub(super) struct Copies {
    sending: BTreeMap<u64, Sending>,
    /// For each shard, the state that a copy has been made of lately.
    resumable: BTreeMap<ShardId, Resumable>,
    /// Former leaders' copies that this node waits for.
    awaited: BTreeMap<ShardId, Copying>,
    /// When each shard's last offer was refused, if it was.
    refused_ms: BTreeMap<ShardId, u64>,
    /// What may still be sent under the rate limit.
    allowance_bytes: i64,
    pub sent_bytes: u64,
    /// The shards whose replicas here met damage while they were being sent.
    pub failed: BTreeSet<ShardId>,
}

struct Resumable {
    to: ReplicaId,
    term: u64,
    state: (Checkpoint, Pinned),
    until_ms: u64,
}

struct Sending {
    shard: ShardId,
    to: ReplicaId,
    term: u64,
    /// The count of commands that the offer named, if it named one.
    offered: Option<u64>,
    /// What is being sent, once the receiver is ready for it.
    state: Option<(Checkpoint, Pinned)>,
    /// The summary that is to be answered next.
    asked: Option<Summary>,
    /// What is yet to be sent of the last answer.
    unsent: Option<Part>,
    active_ms: u64,
}

impl Sending {
    /// What a replica has applied stays true under later leaders, unless an operator gives it up.
    fn is_valid(&self, group: &Group<impl Machine>) -> bool {
        let stays = |(it, _): &(Checkpoint, _)| !it.at.may_be_given_up_by(group.replica.term());
        group.replica.applied.members.all().any(|id| id == self.to)
            && (self.is_leaders(group)
                || self.state.as_ref().is_some_and(stays)
                    && !group.voting_damaged
                    && group.recovery.is_cleared())
    }

    fn is_leaders(&self, group: &Group<impl Machine>) -> bool {
        group.replica.is_leader() && group.replica.term() == self.term
    }
}

fn others_copies(control: &NodeControl) -> impl Iterator<Item = Copying> {
    let up = control.links.peers.keys().filter_map(|node| control.links.up(*node));
    up.flat_map(|peer| peer.heartbeat.copying.iter().copied())
}

impl Copies {
    pub(super) fn under_way(&self) -> impl Iterator<Item = Copying> {
        self.sending.values().filter_map(|Sending { shard, to, state, .. }| {
            Some(Copying { shard: *shard, to: *to, index: state.as_ref()?.0.at.index })
        })
    }

    pub(super) fn is_active(&self) -> bool {
        !self.sending.is_empty()
    }

    pub(super) fn is_sending(&self, shard: ShardId) -> bool {
        self.sending.values().any(|copy| copy.shard == shard)
    }

    /// Whether a copy will need the shard's log from where it began.
    pub(super) fn needs_log(&self, shard: ShardId) -> bool {
        self.is_sending(shard)
            || self.resumable.contains_key(&shard)
            || self.awaited.contains_key(&shard)
    }
}

impl<M: Machine> RaftHost<M> {
    pub fn tick_copies(&mut self, cx: &mut Context<M>) {
        let mut sending = std::mem::take(&mut self.copies.sending);
        // Over a delayed link, finishing would take longer than starting again.
        let is_delayed = |it: Slow| it.node == cx.control.me() && it.is_far_behind();
        let is_fit = !cx.control.unfit && !cx.control.slow_nodes().any(is_delayed);
        sending.retain(|_, copy| {
            let group = self.groups.get(&copy.shard);
            group.is_some_and(|group| copy.is_valid(group) && (is_fit || copy.is_leaders(group)))
                && self.is_copy_alive(cx.control, node_of(copy.to), copy.active_ms)
        });
        self.end_waits(cx);
        let copies = &mut self.copies;
        copies.sending = sending;
        cx.shared.news |= copies.under_way().ne(cx.control.heartbeat.copying.iter().copied());
        copies.resumable.retain(|shard, it| {
            let leader = self.groups.get(shard).filter(|group| group.replica.is_leader());
            cx.now_ms < it.until_ms && leader.is_some_and(|group| group.replica.term() == it.term)
        });
        let is_copying = !copies.sending.is_empty();
        let rate = cx.control.lane.share_of(cx.control.config.tuning.copy_bytes_per_s, is_copying);
        let refill_bytes = rate.saturating_mul(cx.control.tick_ms()) / 1_000;
        let refill_bytes = refill_bytes.max(1) as i64;
        copies.allowance_bytes =
            (copies.allowance_bytes + refill_bytes).min(refill_bytes.max(CHUNK_BYTES as i64));
        // A node may refuse a shard for as long as it has no room, which must not hold up the others.
        let mut groups = Vec::from_iter(&self.groups);
        groups.sort_by_key(|(shard, _)| copies.refused_ms.get(shard));
        for (&shard, group) in groups {
            if copies.sending.len() < MAX_SENDING
                && let Some(to) = group.needs_copy(cx)
                && !copies.is_sending(shard)
                && group.kv.damage().is_none()
            {
                let will_do = |it: &Copying| {
                    (it.shard, it.to) == (shard, to) && group.replica.can_feed_after(it.index)
                };
                if let Some(begun) = others_copies(cx.control).find(will_do) {
                    copies.awaited.insert(shard, begun);
                    continue;
                }
                let (copy, term, active_ms) =
                    (cx.shared.rng.random(), group.replica.term(), cx.now_ms);
                let earlier =
                    copies.resumable.get(&shard).filter(|it| it.to == to && !group.voting_damaged);
                let (state, asked, unsent) = (earlier.map(|it| it.state.clone()), None, None);
                let still = group.holds_still(cx).then_some(group.replica.applied.commands);
                let offered = earlier.map(|it| it.state.0.commands).or(still);
                let sending = Sending { shard, to, term, offered, state, asked, unsent, active_ms };
                copies.sending.insert(copy, sending);
                let body = offered.map_or(ChunkBody::Offer, ChunkBody::OfferOf);
                let offer = Chunk { shard, to, copy, body };
                cx.send(node_of(to), &Item::Chunk(Box::new(offer)));
            }
        }
    }

    /// Tries the log on the receivers of former leaders' copies. If one of those failed, that shows it.
    fn end_waits(&mut self, cx: &mut Context<M>) {
        let has_ended = |_: &_, it: &mut _| others_copies(cx.control).all(|other| other != *it);
        for (shard, copy) in Vec::from_iter(self.copies.awaited.extract_if(.., has_ended)) {
            self.with_group(cx, shard, |group, _| {
                if group.replica.is_leader() && group.replica.can_feed_after(copy.index) {
                    group.copied(copy.to, copy.index);
                }
            });
        }
    }

    /// A link that has broken since a copy's last step may have lost it.
    pub(super) fn is_copy_alive(
        &self,
        control: &NodeControl,
        node: NodeId,
        active_ms: u64,
    ) -> bool {
        control.links.up(node).is_some_and(|peer| peer.since_ms <= active_ms)
            && control.now_ms < active_ms + PATIENCE_MS
    }

    /// The next read of history: for another node's repair, for a copy in either direction, or else for the scrub.
    pub(super) fn next_read(&mut self, cx: &mut Context<M>) -> Option<Work> {
        let urgent = self.repairs.reads.pop_front().or_else(|| self.next_received(cx));
        let wanted = urgent.or_else(|| self.next_patch_step()).or_else(|| self.next_part());
        wanted.or_else(|| self.next_scrub(cx)).or_else(|| self.next_digest_step(cx.now_ms))
    }

    fn next_part(&mut self) -> Option<Work> {
        let may_send = self.copies.allowance_bytes > 0;
        let ready = self.copies.sending.iter_mut().filter(|(_, it)| may_send && it.asked.is_some());
        let (&copy, sending) = ready.min_by_key(|(_, sending)| sending.active_ms)?;
        let state = sending.state.as_ref()?.1.clone();
        Some(Work::Answer { copy, state, summary: sending.asked.take()? })
    }

    /// The replica has noted any damage itself.
    pub(super) fn part_read(
        &mut self,
        cx: &mut Context<M>,
        copy: u64,
        result: Result<Option<Part>, DiskError>,
    ) {
        let Some(sending) = self.copies.sending.remove(&copy) else { return };
        if self.groups.get(&sending.shard).is_none_or(|group| group.kv.is_lost()) {
            self.copies.failed.insert(sending.shard);
        }
        let Ok(part) = result else {
            // A repair would not show in that state.
            self.copies.resumable.remove(&sending.shard);
            return;
        };
        self.copies.allowance_bytes -= part.as_ref().map_or(0, |part| part.pieces.len() as i64);
        self.send_part(cx, copy, sending, part);
    }

    fn send_part(
        &mut self,
        cx: &mut Context<M>,
        copy: u64,
        mut sending: Sending,
        part: Option<Part>,
    ) {
        let Sending { shard, to, state: Some((checkpoint, _)), unsent, .. } = &mut sending else {
            return;
        };
        let body = part.map_or(ChunkBody::Diverged, |mut part| {
            self.copies.sent_bytes += part.pieces.len().min(FRAME_BYTES) as u64;
            if part.pieces.len() <= FRAME_BYTES {
                return ChunkBody::Part(part, checkpoint.clone().into());
            }
            let front = part.pieces.split_to(FRAME_BYTES);
            *unsent = Some(part);
            ChunkBody::Front(front)
        });
        let chunk = Chunk { shard: *shard, to: *to, copy, body };
        cx.send(node_of(*to), &Item::Chunk(Box::new(chunk)));
        self.copies.sending.insert(copy, sending);
    }

    pub(super) fn take_chunk_answer(
        &mut self,
        cx: &mut Context<M>,
        copy: u64,
        answer: ChunkAnswer,
    ) {
        let Some(mut sending) = self.copies.sending.remove(&copy) else { return };
        let group = self.groups.get_mut(&sending.shard);
        let Some(group) = group.filter(|group| sending.is_valid(group)) else { return };
        match (answer, &sending.state) {
            // The receiver may have left out what it has of the state that was offered.
            (_, None) if sending.offered.is_some_and(|it| it != group.replica.applied.commands) => {
            }
            (ChunkAnswer::Refused, _) => {
                _ = self.copies.refused_ms.insert(sending.shard, cx.now_ms)
            }
            (ChunkAnswer::Wants(summary), _) => {
                self.copies.refused_ms.remove(&sending.shard);
                self.copies.sent_bytes += summary.bytes();
                let state = sending.state.get_or_insert_with(|| group.pin()).clone();
                let (to, term, until_ms) = (sending.to, sending.term, cx.now_ms + PATIENCE_MS);
                self.copies
                    .resumable
                    .insert(sending.shard, Resumable { to, term, state, until_ms });
                (sending.asked, sending.active_ms) = (Some(summary), cx.now_ms);
                self.copies.sending.insert(copy, sending);
            }
            (ChunkAnswer::More, _) => {
                if let Some(part) = sending.unsent.take() {
                    self.send_part(
                        cx,
                        copy,
                        Sending { active_ms: cx.now_ms, ..sending },
                        Some(part),
                    );
                }
            }
            (ChunkAnswer::Whole, Some((checkpoint, _))) => {
                group.copied(sending.to, checkpoint.at.index);
                self.copies.resumable.remove(&sending.shard);
                self.enqueue(cx, sending.shard);
            }
            _ => {}
        }
    }
}
