//! Who leads: claims, elections and hand-overs.

use raft::eraftpb::{Message, MessageType};
use raft::{ProgressState, StateRole};
use rand::RngExt;

use super::membership::Membership;
use super::recovery::Recovery;
use super::replica::Replica;
use crate::context::Context;
use crate::control::NodeControl;
use crate::frame::Claim;
use crate::links::Peer;
use crate::log_writer::STALL_MS;
use crate::stored::{MAP_GROUP, Position, ReplicaId, node_of};
use crate::{Event, Machine, NodeId};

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
    /// As [`Membership::awaits_peer_replica`] at the last review.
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

    /// Leaves elections to a peer replica that is back by then.
    pub(super) fn await_peer_replica(&mut self, back_ms: u64) {
        self.stands_from_ms = back_ms + SETTLE_MS;
    }

    pub(super) fn begin_hand_over(&mut self, until_ms: u64) {
        self.hand_over_ms = until_ms;
    }

    /// Whether its time to stand has come, and it has yet to.
    pub(super) fn is_due(&self, replica: &Replica, now_ms: u64) -> bool {
        self.campaign_at_ms.is_some_and(|at_ms| at_ms <= now_ms)
            && replica.raft.raft.state == StateRole::Follower
    }

    pub(crate) fn is_handing_over(&self, now_ms: u64) -> bool {
        now_ms < self.hand_over_ms
    }

    /// Takes a term as given, rather than as the sign of an election under way.
    pub(super) fn note_term(&mut self, term: u64) {
        self.term = term;
    }

    pub(crate) fn is_serving(&self, replica: &Replica) -> bool {
        replica.is_leader()
            && self.claim.is_some_and(|claim| claim.serving && claim.term == replica.term())
    }

    pub(super) fn are_disks_full(&self) -> bool {
        self.claim.is_some_and(|claim| claim.disks_full)
    }

    /// The node that claims to lead in this replica's term or a later one.
    fn claimant<M: Machine>(
        &self,
        cx: &Context<M>,
        replica: &Replica,
        membership: &Membership,
        recovery: &Recovery,
    ) -> Option<NodeId> {
        let other = cx
            .control
            .directory
            .get(&replica.shard())
            .filter(|(node, claim)| *node != cx.control.me() && claim.term >= replica.term())
            .filter(|(node, _)| !is_deposed(cx, replica, membership, recovery, *node));
        self.claim.map(|_| cx.control.me()).or(other.map(|(node, _)| *node))
    }

    /// Returns whether it hears a majority.
    pub(super) fn update_claim<M: Machine>(
        &mut self,
        cx: &mut Context<M>,
        replica: &Replica,
        membership: &Membership,
    ) -> bool {
        let (has_majority, term, awaits_peer_replica) = (
            membership.hears_quorum(cx, replica, true, |_| true),
            replica.term(),
            membership.awaits_peer_replica(replica),
        );
        if std::mem::replace(&mut self.awaited_peer_replica, awaits_peer_replica)
            != awaits_peer_replica
        {
            cx.shared.report(replica.shard(), Event::Reset { shard: replica.shard() });
        }
        let claim = (replica.is_leader() && has_majority).then(|| {
            let disks_full = !membership
                .hears_quorum(cx, replica, !cx.control.disk_full, |peer| !peer.heartbeat.disk_full);
            // Full disks may never take its first entry. It takes no commands then anyway.
            let is_current = replica.is_in_charge()
                || disks_full && has_applied_its_past(cx, replica, membership);
            Claim {
                shard: replica.shard(),
                term,
                serving: is_current && !awaits_peer_replica,
                whole: membership.is_whole(cx, replica),
                disks_full,
            }
        });
        cx.shared.news |= std::mem::replace(&mut self.claim, claim) != claim;
        if replica.is_leader() {
            cx.shared.elections_won +=
                u64::from(std::mem::replace(&mut self.won_term, term) != term);
        }
        has_majority
    }

    pub(super) fn stand_if_due<M: Machine>(
        &mut self,
        cx: &mut Context<M>,
        replica: &mut Replica,
        membership: &Membership,
        recovery: &Recovery,
        has_majority: bool,
    ) {
        let term = replica.term();
        // Followers notice a silence at different moments. The first needn't ask twice.
        if self.claimant(cx, replica, membership, recovery).is_none()
            && let Some((message, stale_ms)) = self.early.take()
            && cx.now_ms < stale_ms
            && self.admits_vote(cx, replica, membership, recovery, &message)
        {
            replica.raft.step(*message).ok();
        }
        let term_is_new = std::mem::replace(&mut self.term, term) < term;
        if term_is_new || self.claimant(cx, replica, membership, recovery).is_some() {
            self.stood_ms = None;
        }
        // A leader that is deposed at once shows that voters still stand too soon.
        let most_ms = cx.control.silence_ms().max(32 * cx.control.config.tuning.heartbeat_ms);
        let led_since_ms = self.led_since_ms.take().unwrap_or(cx.now_ms);
        if cx.now_ms >= led_since_ms + most_ms {
            self.fruitless_terms = 0;
        }
        if self.claimant(cx, replica, membership, recovery).is_some() {
            self.led_since_ms = Some(led_since_ms);
            self.campaign_at_ms = None;
            // An idle leader sends nothing that would end a pre-vote, and only a follower takes over.
            if replica.raft.raft.state == StateRole::PreCandidate {
                replica.raft.raft.become_follower(term, raft::INVALID_ID);
            }
        } else if replica.is_leader()
            || !has_majority
            || !recovery.is_cleared()
            || !replica.raft.raft.promotable()
        {
            self.campaign_at_ms = None;
        } else if term_is_new {
            // Someone is standing. Votes wait for disks, so give each new term longer than the last.
            let wait_ms = (2 * turn_ms(cx.control)) << self.fruitless_terms.min(4);
            let wait_ms = wait_ms.min(most_ms).max(voting_ms(cx, replica, membership));
            self.fruitless_terms += 1;
            self.campaign_at_ms =
                Some(cx.now_ms + cx.shared.rng.random_range(wait_ms..=2 * wait_ms));
        } else {
            self.campaign_if_due(cx, replica, membership);
        }
    }

    fn campaign_if_due<M: Machine>(
        &mut self,
        cx: &mut Context<M>,
        replica: &mut Replica,
        membership: &Membership,
    ) {
        let turn_ms = turn_ms(cx.control);
        let due_ms = self.campaign_at_ms.unwrap_or_else(|| {
            // Voters stand in the map's order, so that they don't split the vote.
            let is_ahead = |node: &&NodeId| {
                let mut voters = replica.applied.members.voters.iter();
                voters.any(|id| {
                    node_of(*id) == **node
                        && membership
                            .peer_replica(replica, cx.control, *id)
                            .is_some_and(|peer| !peer.heartbeat.unfit)
                        && !cx.control.speeds.is_slow(**node)
                })
            };
            let ahead = cx
                .control
                .homes(replica.shard())
                .iter()
                .take_while(|node| **node != cx.control.me())
                .filter(is_ahead)
                .count();
            cx.now_ms + turn_ms * (ahead as u64 + if cx.control.should_not_lead() { 3 } else { 0 })
        });
        self.campaign_at_ms = Some(due_ms);
        if due_ms.max(self.stands_from_ms) <= cx.now_ms
            && replica.is_synced()
            && replica.raft.raft.raft_log.persisted == replica.last().index
        {
            self.campaign_at_ms = Some(cx.now_ms + cx.shared.rng.random_range(1..=turn_ms.max(1)));
            self.stood_ms.get_or_insert(cx.now_ms);
            replica.raft.campaign().ok();
        }
    }

    /// Whether an equal rival's pre-vote has crossed this replica's own, and should give way. If
    /// both were granted, the vote would split. It holds only briefly, in case this one can't win.
    fn goes_before<M: Machine>(&self, cx: &Context<M>, replica: &Replica, rival: NodeId) -> bool {
        let first = cx
            .control
            .homes(replica.shard())
            .iter()
            .find(|node| [cx.control.me(), rival].contains(node));
        let lately = |stood_ms| cx.now_ms < stood_ms + cx.control.silence_ms();
        replica.raft.raft.state == StateRole::PreCandidate
            && first == Some(&cx.control.me())
            && !cx.control.should_not_lead()
            && self.stood_ms.is_some_and(lately)
    }

    /// Whether Raft may see a message, if it bears on an election.
    pub(super) fn admits_vote<M: Machine>(
        &mut self,
        cx: &Context<M>,
        replica: &Replica,
        membership: &Membership,
        recovery: &Recovery,
        message: &Message,
    ) -> bool {
        let candidate = Position { term: message.log_term, index: message.index };
        match message.msg_type {
            MessageType::MsgRequestPreVote => {
                if self
                    .claimant(cx, replica, membership, recovery)
                    .is_some_and(|leader| leader != node_of(message.from))
                {
                    self.early = Some((
                        Box::new(message.clone()),
                        cx.now_ms + cx.control.config.tuning.silence_ms,
                    ));
                    return false;
                }
                if candidate == replica.last()
                    && message.term == replica.term() + 1
                    && self.goes_before(cx, replica, node_of(message.from))
                {
                    return false;
                }
                if candidate < replica.last()
                    && replica.raft.raft.state == StateRole::Follower
                    && self.fruitless_terms == 0
                {
                    // It can't win this vote, so don't wait for its turn to end.
                    self.campaign_at_ms = Some(cx.now_ms);
                }
                recovery.admits(candidate)
            }
            MessageType::MsgRequestVote => recovery.admits(candidate),
            MessageType::MsgTimeoutNow => recovery.is_cleared(),
            // A deposed leader's entries would end a pre-vote, or put a voter ahead of its candidate.
            MessageType::MsgAppend | MessageType::MsgHeartbeat => {
                self.campaign_at_ms.is_none()
                    || message.term > replica.term()
                    || !is_deposed(cx, replica, membership, recovery, node_of(message.from))
            }
            _ => true,
        }
    }

    /// Gives up a hand-over that is overdue. Returns whether the log is as it was at the last tick.
    pub(super) fn tick_election(&mut self, replica: &mut Replica, now_ms: u64) -> bool {
        if replica.raft.raft.lead_transferee.is_some() && now_ms >= self.hand_over_ms {
            replica.raft.raft.abort_leader_transfer();
            self.hand_over_ms = now_ms + SETTLE_MS;
        }
        let last = replica.last().index;
        std::mem::replace(&mut self.ticked_at, last) == last
    }

    /// A better node to lead, if leadership may pass to it now.
    pub(super) fn heir<M: Machine>(
        &self,
        cx: &Context<M>,
        replica: &Replica,
        membership: &Membership,
    ) -> Option<ReplicaId> {
        let homes = cx.control.homes(replica.shard());
        if !self.is_serving(replica)
            || !replica.is_in_charge()
            || membership.has_struck_out()
            || cx.now_ms < self.hand_over_ms
            || homes.first() == Some(&cx.control.me()) && !cx.control.should_not_lead()
        {
            return None;
        }
        // An election needs a majority that can write down its votes. Only a move is worth relying
        // on a full disk's reserve for that.
        let is_leaving = !homes.contains(&cx.control.me());
        let is_stuck = |is_full, is_spent| if is_leaving { is_spent } else { is_full };
        let writers = membership.voters_heard(cx, replica, |peer| {
            !is_stuck(peer.heartbeat.disk_full, peer.heartbeat.reserve_spent)
        });
        if writers - usize::from(is_stuck(cx.control.disk_full, cx.shared.reserve_spent))
            < replica.applied.members.majority()
        {
            return None;
        }
        let rank = |node| homes.iter().position(|home| *home == node).unwrap_or(homes.len());
        let is_due = |node| {
            cx.control.links.up(node).is_some_and(|peer| peer.has_caught_up)
                && !cx.control.speeds.is_too_soon(node, replica.shard())
        };
        let is_better = |id: &ReplicaId| {
            let keeps_up = replica.raft.raft.prs().get(*id).is_some_and(|progress| {
                progress.state == ProgressState::Replicate
                    && progress.next_idx > replica.applied.at.index
                    && !progress.is_paused()
            });
            let is_fitter = |peer: &Peer| {
                !peer.heartbeat.unfit
                    || peer.heartbeat.is_only_cut && cx.control.unfit && !cx.control.is_only_cut
            };
            let Some(peer) = membership
                .peer_replica(replica, cx.control, *id)
                .filter(|peer| keeps_up && is_fitter(peer))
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
        let voters = replica.applied.members.voters.iter().copied();
        let order = |id: &ReplicaId| {
            let is_cut = membership
                .peer_replica(replica, cx.control, *id)
                .is_some_and(|peer| peer.heartbeat.unfit);
            (
                is_cut,
                cx.control.speeds.is_slow(node_of(*id)),
                !is_due(node_of(*id)),
                rank(node_of(*id)),
            )
        };
        voters.filter(is_better).min_by_key(order)
    }
}

/// Whether a leader has had its time to hand over, and a majority can do without it.
fn is_deposed<M: Machine>(
    cx: &Context<M>,
    replica: &Replica,
    membership: &Membership,
    recovery: &Recovery,
    leader: NodeId,
) -> bool {
    let is_quick = |id: &&ReplicaId| {
        let is_fit = match **id == replica.record.id {
            true => !cx.control.unfit && recovery.is_cleared(),
            false => membership
                .peer_replica(replica, cx.control, **id)
                .is_some_and(|peer| !peer.heartbeat.unfit),
        };
        is_fit && !cx.control.speeds.is_slow(node_of(**id))
    };
    let members = &replica.applied.members;
    cx.control.speeds.is_overdue(leader, DEPOSE_MS)
        && members.voters.iter().filter(is_quick).count() >= members.majority()
}

/// Whether it has applied all that earlier terms can have committed, although its own first entry
/// is not: that entry is the only one left, and a leader's log holds every committed entry.
///
/// A peer replica that is up without its replica must see no one serve, or it would not bring that back.
fn has_applied_its_past<M: Machine>(
    cx: &Context<M>,
    replica: &Replica,
    membership: &Membership,
) -> bool {
    let (last, voters) = (replica.last(), &replica.applied.members.voters);
    let mut peer_replicas = voters.iter().filter(|id| **id != replica.record.id).peekable();
    (last.term, last.index) == (replica.term(), replica.applied.at.index + 1)
        && replica.applied.at.term < replica.term()
        && replica.shard() != MAP_GROUP
        && peer_replicas.peek().is_some()
        && peer_replicas.all(|id| {
            membership.peer_replica(replica, cx.control, *id).is_some()
                || !cx.control.is_up(node_of(*id))
        })
}

/// How long the quickest majority can take over a vote. The candidate and then each voter must
/// store it, behind a write that may have just begun. The vote and then word of the win must travel.
fn voting_ms<M: Machine>(cx: &Context<M>, replica: &Replica, membership: &Membership) -> u64 {
    let members = &replica.applied.members;
    let is_heard =
        |id| id == replica.record.id || membership.peer_replica(replica, cx.control, id).is_some();
    let heard = members.voters.iter().filter(|id| is_heard(**id));
    let speeds = &cx.control.speeds;
    let takes_ms =
        |node| 4 * speeds.write_ms(node).min(STALL_MS) + 2 * speeds.trip_ms(node).min(STALL_MS);
    let mut votes_ms = Vec::from_iter(heard.map(|id| takes_ms(node_of(*id))));
    votes_ms.sort_unstable();
    votes_ms.get(members.majority() - 1).copied().unwrap_or(0)
}
