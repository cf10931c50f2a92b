//! Who leads: claims, elections, hand-overs, and the heartbeats that repair lost messages.

use raft::eraftpb::{Message, MessageType};
use raft::{ProgressState, StateRole};
use rand::RngExt;

use super::Group;
use crate::context::Context;
use crate::control::NodeControl;
use crate::frame::Claim;
use crate::links::Peer;
use crate::log_writer::STALL_MS;
use crate::stored::{MAP_GROUP, Position, ReplicaId, node_of};
use crate::{Event, Machine, NodeId, Refusal};

/// How long a node must have been up before leadership returns to it.
const SETTLE_MS: u64 = 1_000;

/// How long a slow leader has to hand over, before its followers elect another without it.
const DEPOSE_MS: u64 = 200;

/// How long one step of an election may take. Busy nodes need longer, or each attempt would end the last.
fn turn_ms(control: &NodeControl) -> u64 {
    control.config.tuning.heartbeat_ms * control.patience()
}

#[derive(Default)]
pub(crate) struct Election {
    pub claim: Option<Claim>,
    /// As [`Group::awaits_peer_replica`] at the last review.
    awaited_peer_replica: bool,
    campaign_at_ms: Option<u64>,
    /// Until then it leaves elections to its peer replicas.
    stands_from_ms: u64,
    /// When it first stood since there was a leader or a new term.
    stood_ms: Option<u64>,
    /// A pre-vote that came while the leader was still heard here, and when it goes stale.
    early: Option<(Box<Message>, u64)>,
    /// The term last seen, and how many terms have begun since a leader lasted.
    term: u64,
    fruitless_terms: u32,
    /// Since when there has been a leader.
    led_since_ms: Option<u64>,
    won_term: u64,
    /// When the hand-over under way is given up, or the next one may start.
    hand_over_ms: u64,
    /// The last index at the last tick.
    ticked_at: u64,
}

impl Election {
    /// Leaves elections to its peer replicas until then.
    pub(super) fn stand_back(&mut self, until_ms: u64) {
        self.stands_from_ms = self.stands_from_ms.max(until_ms);
    }

    pub(crate) fn is_handing_over(&self, now_ms: u64) -> bool {
        now_ms < self.hand_over_ms
    }

    /// Takes a term as given, rather than as the sign of an election under way.
    pub(super) fn note_term(&mut self, term: u64) {
        self.term = term;
    }
}

impl<M: Machine> Group<M> {
    pub(crate) fn is_serving(&self) -> bool {
        self.is_leader()
            && self.election.claim.is_some_and(|claim| claim.serving && claim.term == self.term())
    }

    /// Comes back for its vote. If it has failed to send a copy, a peer replica should have the next try.
    /// One that is set aside takes `return_ms` to come back, and both must then agree on one state.
    pub(crate) fn start_voting_damaged(&mut self, cx: &Context<M>, return_ms: u64) {
        self.voting_damaged = true;
        self.put_off_opening(cx);
        if self.has_failed_a_copy {
            self.election.stands_from_ms = cx.now_ms + return_ms + SETTLE_MS;
        }
    }

    /// Whether it leads, has applied all earlier terms, and is not handing over.
    pub(super) fn is_in_charge(&self) -> bool {
        self.is_leader()
            && self.applied.at.term == self.term()
            && self.raft.raft.lead_transferee.is_none()
    }

    /// Whether it has applied all that earlier terms can have committed, although its own first entry
    /// is not: that entry is the only one left, and a leader's log holds every committed entry.
    ///
    /// A peer replica that is up without its replica must see no one serve, or it would not bring that back.
    fn has_applied_its_past(&self, cx: &Context<M>) -> bool {
        let (last, voters) = (self.last(), &self.applied.members.voters);
        let mut peer_replicas = voters.iter().filter(|id| **id != self.record.id).peekable();
        (last.term, last.index) == (self.term(), self.applied.at.index + 1)
            && self.applied.at.term < self.term()
            && self.shard() != MAP_GROUP
            && peer_replicas.peek().is_some()
            && peer_replicas.all(|id| {
                self.peer_replica(cx.control, *id).is_some() || !cx.control.is_up(node_of(*id))
            })
    }

    /// Why a serving leader can't take a write now, if it can't.
    pub(crate) fn write_refusal(&self, cx: &Context<M>) -> Option<Refusal> {
        // The map is how full disks get more nodes.
        let is_full = match self.shard() {
            MAP_GROUP => cx.shared.reserve_spent,
            _ => cx.control.disk_full || self.are_disks_full(),
        };
        if is_full {
            return Some(Refusal::DiskFull);
        }
        let is_overloaded =
            cx.is_backed_up(4) || cx.shared.proposed_bytes > 32 << 20 || self.has_full_backlog();
        (is_overloaded || self.must_pause() || self.holds_still(cx)).then_some(Refusal::Busy)
    }

    fn are_disks_full(&self) -> bool {
        self.election.claim.is_some_and(|claim| claim.disks_full)
    }

    /// Another member's node, if that member can be expected to answer.
    pub(super) fn peer_replica<'a>(
        &self,
        control: &'a NodeControl,
        id: ReplicaId,
    ) -> Option<&'a Peer> {
        let peer = control.links.up(node_of(id)).filter(|_| !self.missing.contains(&id))?;
        (peer.heartbeat.map_version > 0
            && peer.heartbeat.waiting.binary_search(&self.shard()).is_err())
        .then_some(peer)
    }

    /// How many voters are this replica, or answer and pass `test`.
    pub(crate) fn voters_heard(&self, cx: &Context<M>, test: impl Fn(&Peer) -> bool) -> usize {
        let voters = self.applied.members.voters.iter();
        voters
            .filter(|id| {
                **id == self.record.id || self.peer_replica(cx.control, **id).is_some_and(&test)
            })
            .count()
    }

    /// Whether a quorum answers and passes `test`. This replica is in it if it `counts`.
    fn hears_quorum(&self, cx: &Context<M>, counts: bool, test: impl Fn(&Peer) -> bool) -> bool {
        self.applied.members.is_quorum(|id| match id == self.record.id {
            true => counts,
            false => self.peer_replica(cx.control, id).is_some_and(&test),
        })
    }

    /// Whether a leader has had its time to hand over, and a majority can do without it.
    fn is_deposed(&self, cx: &Context<M>, leader: NodeId) -> bool {
        let is_quick = |id: &&ReplicaId| {
            let is_fit = match **id == self.record.id {
                true => !cx.control.unfit && self.recovery.is_cleared(),
                false => {
                    self.peer_replica(cx.control, **id).is_some_and(|peer| !peer.heartbeat.unfit)
                }
            };
            is_fit && !cx.control.speeds.is_slow(node_of(**id))
        };
        let members = &self.applied.members;
        cx.control.speeds.is_overdue(leader, DEPOSE_MS)
            && members.voters.iter().filter(is_quick).count() >= members.majority()
    }

    /// The node that claims to lead in this replica's term or a later one.
    fn claimant(&self, cx: &Context<M>) -> Option<NodeId> {
        let other = cx
            .control
            .directory
            .get(&self.shard())
            .filter(|(node, claim)| *node != cx.control.me() && claim.term >= self.term())
            .filter(|(node, _)| !self.is_deposed(cx, *node));
        self.election.claim.map(|_| cx.control.me()).or(other.map(|(node, _)| *node))
    }

    /// Brings its claim up to date, and stands for election if that is due.
    pub(crate) fn review(&mut self, cx: &mut Context<M>) {
        let (has_majority, term, awaits_peer_replica) =
            (self.hears_quorum(cx, true, |_| true), self.term(), self.awaits_peer_replica());
        if std::mem::replace(&mut self.election.awaited_peer_replica, awaits_peer_replica)
            != awaits_peer_replica
        {
            cx.shared.report(self.shard(), Event::Reset { shard: self.shard() });
        }
        let claim = (self.is_leader() && has_majority).then(|| {
            let disks_full =
                !self.hears_quorum(cx, !cx.control.disk_full, |peer| !peer.heartbeat.disk_full);
            // Full disks may never take its first entry. It takes no commands then anyway.
            let is_current = self.is_in_charge() || disks_full && self.has_applied_its_past(cx);
            Claim {
                shard: self.shard(),
                term,
                serving: is_current && !awaits_peer_replica,
                whole: self.voters_heard(cx, |_| true) >= cx.control.homes(self.shard()).len(),
                disks_full,
            }
        });
        cx.shared.news |= std::mem::replace(&mut self.election.claim, claim) != claim;
        if self.is_leader() {
            cx.shared.elections_won +=
                u64::from(std::mem::replace(&mut self.election.won_term, term) != term);
            if !has_majority {
                self.abandon(cx);
            }
        }
        // Followers notice a silence at different moments. The first needn't ask twice.
        if self.claimant(cx).is_none()
            && let Some((message, stale_ms)) = self.election.early.take()
            && cx.now_ms < stale_ms
            && self.admits_vote(cx, &message)
        {
            self.raft.step(*message).ok();
        }
        let term_is_new = std::mem::replace(&mut self.election.term, term) < term;
        if term_is_new || self.claimant(cx).is_some() {
            self.election.stood_ms = None;
        }
        // A leader that is deposed at once shows that voters still stand too soon.
        let most_ms = cx.control.silence_ms().max(32 * cx.control.config.tuning.heartbeat_ms);
        let led_since_ms = self.election.led_since_ms.take().unwrap_or(cx.now_ms);
        if cx.now_ms >= led_since_ms + most_ms {
            self.election.fruitless_terms = 0;
        }
        if self.claimant(cx).is_some() {
            self.election.led_since_ms = Some(led_since_ms);
            self.election.campaign_at_ms = None;
            // An idle leader sends nothing that would end a pre-vote, and only a follower takes over.
            if self.raft.raft.state == StateRole::PreCandidate {
                self.raft.raft.become_follower(term, raft::INVALID_ID);
            }
        } else if self.is_leader()
            || !has_majority
            || !self.recovery.is_cleared()
            || !self.raft.raft.promotable()
        {
            self.election.campaign_at_ms = None;
        } else if term_is_new {
            // Someone is standing. Votes wait for disks, so give each new term longer than the last.
            let wait_ms = (2 * turn_ms(cx.control)) << self.election.fruitless_terms.min(4);
            let wait_ms = wait_ms.min(most_ms).max(self.voting_ms(cx));
            self.election.fruitless_terms += 1;
            self.election.campaign_at_ms =
                Some(cx.now_ms + cx.shared.rng.random_range(wait_ms..=2 * wait_ms));
        } else {
            self.campaign_if_due(cx);
        }
    }

    /// How long the disks of the quickest majority can take over a vote. The candidate and then
    /// each voter must store it, behind a write that may have just begun.
    fn voting_ms(&self, cx: &Context<M>) -> u64 {
        let members = &self.applied.members;
        let is_heard = |id| id == self.record.id || self.peer_replica(cx.control, id).is_some();
        let heard = members.voters.iter().filter(|id| is_heard(**id));
        let mut writes_ms =
            Vec::from_iter(heard.map(|id| cx.control.speeds.write_ms(node_of(*id))));
        writes_ms.sort_unstable();
        4 * writes_ms.get(members.majority() - 1).map_or(0, |ms| STALL_MS.min(*ms))
    }

    fn campaign_if_due(&mut self, cx: &mut Context<M>) {
        let turn_ms = turn_ms(cx.control);
        let due_ms = self.election.campaign_at_ms.unwrap_or_else(|| {
            // Voters stand in the map's order, so that they don't split the vote.
            let is_ahead = |node: &&NodeId| {
                let mut voters = self.applied.members.voters.iter();
                voters.any(|id| {
                    node_of(*id) == **node
                        && self
                            .peer_replica(cx.control, *id)
                            .is_some_and(|peer| !peer.heartbeat.unfit)
                        && !cx.control.speeds.is_slow(**node)
                })
            };
            let ahead = cx
                .control
                .homes(self.shard())
                .iter()
                .take_while(|node| **node != cx.control.me())
                .filter(is_ahead)
                .count();
            cx.now_ms + turn_ms * (ahead as u64 + if cx.control.should_not_lead() { 3 } else { 0 })
        });
        self.election.campaign_at_ms = Some(due_ms);
        if due_ms.max(self.election.stands_from_ms) <= cx.now_ms
            && self.is_synced()
            && self.raft.raft.raft_log.persisted == self.last().index
        {
            self.election.campaign_at_ms =
                Some(cx.now_ms + cx.shared.rng.random_range(1..=turn_ms.max(1)));
            self.election.stood_ms.get_or_insert(cx.now_ms);
            self.raft.campaign().ok();
        }
    }

    /// Whether an equal rival's pre-vote has crossed this replica's own, and should give way. If
    /// both were granted, the vote would split. It holds only briefly, in case this one can't win.
    fn goes_before(&self, cx: &Context<M>, rival: NodeId) -> bool {
        let first = cx
            .control
            .homes(self.shard())
            .iter()
            .find(|node| [cx.control.me(), rival].contains(node));
        let lately = |stood_ms| cx.now_ms < stood_ms + cx.control.config.tuning.silence_ms;
        self.raft.raft.state == StateRole::PreCandidate
            && first == Some(&cx.control.me())
            && !cx.control.should_not_lead()
            && self.election.stood_ms.is_some_and(lately)
    }

    /// Whether Raft may see a message, if it bears on an election.
    pub(super) fn admits_vote(&mut self, cx: &Context<M>, message: &Message) -> bool {
        let candidate = Position { term: message.log_term, index: message.index };
        match message.msg_type {
            MessageType::MsgRequestPreVote => {
                if self.claimant(cx).is_some_and(|leader| leader != node_of(message.from)) {
                    self.election.early = Some((
                        Box::new(message.clone()),
                        cx.now_ms + cx.control.config.tuning.silence_ms,
                    ));
                    return false;
                }
                if candidate == self.last()
                    && message.term == self.term() + 1
                    && self.goes_before(cx, node_of(message.from))
                {
                    return false;
                }
                if candidate < self.last()
                    && self.raft.raft.state == StateRole::Follower
                    && self.election.fruitless_terms == 0
                {
                    // It can't win this vote, so don't wait for its turn to end.
                    self.election.campaign_at_ms = Some(cx.now_ms);
                }
                self.recovery.admits(candidate)
            }
            MessageType::MsgRequestVote => self.recovery.admits(candidate),
            MessageType::MsgTimeoutNow => self.recovery.is_cleared(),
            // A deposed leader's entries would end a pre-vote, or put a voter ahead of its candidate.
            MessageType::MsgAppend | MessageType::MsgHeartbeat => {
                self.election.campaign_at_ms.is_none()
                    || message.term > self.term()
                    || !self.is_deposed(cx, node_of(message.from))
            }
            _ => true,
        }
    }

    /// Timer work. Routine heartbeats are made only when the node's own are about to leave.
    pub(crate) fn tick(&mut self, cx: &mut Context<M>, is_round: bool) {
        self.expire(cx, cx.now_ms);
        if self.raft.raft.lead_transferee.is_some() && cx.now_ms >= self.election.hand_over_ms {
            self.raft.raft.abort_leader_transfer();
            self.election.hand_over_ms = cx.now_ms + SETTLE_MS;
        }
        let last = self.last().index;
        let was_idle = std::mem::replace(&mut self.election.ticked_at, last) == last;
        if !self.is_leader() {
            return self.note_returns(cx);
        }
        // Raft ends a probe only when it gains entries, which in an idle group it never does.
        for (_, progress) in self.raft.raft.mut_prs().iter_mut() {
            if progress.state == ProgressState::Probe && progress.matched == last {
                progress.become_replicate();
            }
        }
        // Appends carry the commit index and reveal losses, so a busy group needs no heartbeats.
        let committed = self.raft.raft.raft_log.committed;
        let needs_heartbeat = self.raft.raft.prs().iter().any(|(id, progress)| {
            let stuck = progress.state != ProgressState::Replicate
                || progress.is_paused()
                || progress.next_idx <= last;
            let behind = progress.matched < last || progress.committed_index < committed;
            (stuck || was_idle && behind)
                && self.peer_replica(cx.control, *id).is_some_and(|peer| {
                    !peer.heartbeat.disk_full
                        || self.are_disks_full() && !peer.heartbeat.reserve_spent
                        || progress.committed_index < progress.matched.min(committed)
                })
        });
        if is_round && needs_heartbeat || self.requests.awaits_heartbeats() {
            self.raft.ping();
        }
    }

    /// Starts passing leadership to a better node, if there is one.
    pub(crate) fn hand_over(&mut self, cx: &mut Context<M>) -> bool {
        let homes = cx.control.homes(self.shard());
        if !self.is_serving()
            || !self.is_in_charge()
            || self.has_struck_out()
            || cx.now_ms < self.election.hand_over_ms
            || homes.first() == Some(&cx.control.me()) && !cx.control.should_not_lead()
        {
            return false;
        }
        // An election needs a majority that can write down its votes. Only a move is worth relying
        // on a full disk's reserve for that.
        let is_leaving = !homes.contains(&cx.control.me());
        let is_stuck = |is_full, is_spent| if is_leaving { is_spent } else { is_full };
        let writers = self.voters_heard(cx, |peer| {
            !is_stuck(peer.heartbeat.disk_full, peer.heartbeat.reserve_spent)
        });
        if writers - usize::from(is_stuck(cx.control.disk_full, cx.shared.reserve_spent))
            < self.applied.members.majority()
        {
            return false;
        }
        let rank = |node| homes.iter().position(|home| *home == node).unwrap_or(homes.len());
        let is_due = |node| {
            cx.control.links.up(node).is_some_and(|peer| peer.has_caught_up)
                && !cx.control.speeds.is_too_soon(node, self.shard())
        };
        let is_better = |id: &ReplicaId| {
            let keeps_up = self.raft.raft.prs().get(*id).is_some_and(|progress| {
                progress.state == ProgressState::Replicate
                    && progress.next_idx > self.applied.at.index
                    && !progress.is_paused()
            });
            let is_fitter = |peer: &Peer| {
                !peer.heartbeat.unfit
                    || peer.heartbeat.is_only_cut && cx.control.unfit && !cx.control.is_only_cut
            };
            let Some(peer) =
                self.peer_replica(cx.control, *id).filter(|peer| keeps_up && is_fitter(peer))
            else {
                return false;
            };
            let is_calm = peer
                .is_steady(cx.control.config.tuning.silence_ms, cx.control.silence_ms())
                && cx.now_ms >= peer.since_ms + SETTLE_MS;
            let node = node_of(*id);
            let is_wanted = if cx.control.speeds.is_slow(node) {
                !homes.contains(&cx.control.me()) && homes.contains(&node) && is_calm
            } else if cx.control.speeds.is_slow(cx.control.me()) {
                homes.contains(&node)
            } else {
                rank(node) < rank(cx.control.me()) && is_calm && (is_due(node) || is_leaving)
            };
            cx.control.unfit || is_wanted
        };
        let voters = self.applied.members.voters.iter().copied();
        let order = |id: &ReplicaId| {
            let is_cut =
                self.peer_replica(cx.control, *id).is_some_and(|peer| peer.heartbeat.unfit);
            (
                is_cut,
                cx.control.speeds.is_slow(node_of(*id)),
                !is_due(node_of(*id)),
                rank(node_of(*id)),
            )
        };
        let Some(heir) = voters.filter(is_better).min_by_key(order) else {
            return false;
        };
        self.submit_batch(cx);
        self.raft.transfer_leader(heir);
        self.election.hand_over_ms = cx.now_ms + cx.control.silence_ms();
        self.review(cx);
        true
    }

    /// Messages to or from a node may have been lost. If it `restarted`, so may its promises.
    pub(crate) fn reprobe(&mut self, node: NodeId, restarted: bool) {
        if restarted {
            self.note_present(node);
        }
        let Some(id) =
            self.applied.members.all().find(|id| node_of(*id) == node && self.is_leader())
        else {
            return;
        };
        if restarted {
            self.restart_progress(id, self.last().index);
        } else {
            self.raft.report_unreachable(id);
        }
    }

    /// Forgets what a follower had, and probes its log at `index`.
    pub(crate) fn restart_progress(&mut self, id: ReplicaId, index: u64) {
        if let Some(progress) = self.raft.raft.mut_prs().get_mut(id) {
            progress.become_probe();
            (progress.matched, progress.committed_index, progress.next_idx) = (0, 0, index + 1);
        }
    }
}
