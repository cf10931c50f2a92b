//! The steps by which a replica returns from an old or damaged disk, as its [`Recovery`] allows.

use raft::StateRole;

use super::Group;
use super::recovery::{Recovery, State};
use super::term_bump::ELECTION_BITS;
use crate::context::Context;
use crate::era::date_of_recovery;
use crate::frame::{Item, ReplicaStatus};
use crate::links::Peer;
use crate::stored::{self, Position, ReplicaId, node_of};
use crate::{Event, Machine, NodeId};

impl<M: Machine> Group<M> {
    pub(crate) fn may_answer(&self) -> bool {
        self.recovery.is_cleared()
            && !self.kv.is_lost()
            && !self.backlog.loans.must_reopen
            && (!self.voting_damaged || self.replica.is_leader())
            && !self.membership.awaits_peer_replica(&self.replica)
    }

    /// Where it stands, for a node that has applied up to `applied`. `None` until it knows.
    pub(crate) fn replica_status(
        &mut self,
        cx: &Context<M>,
        asker: NodeId,
        applied: Position,
    ) -> Option<ReplicaStatus> {
        self.membership.note_present(asker);
        // With no leader, this may be the only way for it to learn that it has become a voter.
        if !self.replica.is_leader() && applied.index <= self.replica.last().index {
            self.replica.raft.raft.raft_log.maybe_commit(applied.index, applied.term);
        }
        // A damaged one must meet the commands that need a loan while this one can still make it.
        let votes_damaged = cx
            .control
            .links
            .up(asker)
            .is_some_and(|it| it.heartbeat.voting_damaged.contains(&self.replica.shard()));
        if votes_damaged && applied.index < self.replica.applied.at.index {
            self.replica.raft.ping();
        }
        (self.replica.applied.at.index >= self.replica.record.commit).then(|| ReplicaStatus {
            id: self.replica.record.id,
            term: self.replica.term(),
            last: self.replica.last(),
            members: self.replica.applied.members.clone(),
            proposed: self.replica.proposed_members(),
            trusted: self.recovery.is_cleared(),
            is_old: self.recovery.is_old(cx.control),
            unvouched_term: Some(self.recovery.unvouched_term),
        })
    }

    /// Asks every node that may hold the shard, if the replica is recovering, may have been removed, or
    /// may have to go on without a majority.
    pub(crate) fn ask(&mut self, cx: &mut Context<M>) {
        let is_home = cx.control.homes(self.replica.shard()).contains(&cx.control.me());
        // The question also tells its peer replicas that a damaged replica is back.
        let is_learner = self.replica.applied.members.learners.contains(&self.replica.record.id);
        let may_go_on = !self.membership.lost_voters(cx, &self.replica).is_empty()
            || is_learner && cx.control.trust.is_some();
        let may_be_out = !is_home || self.replica.has_missed_term_bump(cx);
        if self.recovery.is_cleared() && !may_be_out && !self.voting_damaged && !may_go_on {
            return self.recovery.forget_answers();
        }
        let mut nodes = self.recovery.everyone(cx, &self.replica);
        nodes.extend(cx.control.directory.get(&self.replica.shard()).map(|(leader, _)| *leader));
        let question = Item::Ask(self.replica.shard(), cx.control.round, self.replica.applied.at);
        for node in nodes {
            // Whoever answers has then heard which voters an operator has given up.
            for id in self.membership.overruled_voters() {
                if cx.control.is_given_up(node_of(*id)) {
                    cx.send(node, &Item::Missing(self.replica.shard(), *id));
                }
            }
            cx.send(node, &question);
        }
    }

    /// Moves on as far as the answers allow.
    pub(crate) fn weigh_recovery(&mut self, cx: &mut Context<M>) {
        self.term_bump(cx);
        if self.recovery.is_cleared() {
            return self.recovery.salvage(
                cx,
                &mut self.replica,
                &mut self.membership,
                self.voting_damaged,
            );
        }
        if cx.now_ms < self.recovery.deaf_until_ms && cx.control.trust.is_none() {
            return;
        }
        let lists = self.recovery.possible_members(&self.replica);
        // A learner couldn't be elected to hand its entries out, and nor could one that does not
        // know of its promotion. No majority has needed such a log: see `must_pause`.
        let voters = lists[0].voters.iter().filter_map(|id| self.recovery.answer_of(*id));
        let best = voters.map(|answer| answer.last).max().unwrap_or_default();
        let unvouched = Vec::from_iter(lists.iter().filter(|it| !self.recovery.is_vouched_for(it)));
        let has_enough = unvouched.is_empty()
            || unvouched
                .iter()
                .all(|members| self.recovery.seems_whole(cx, &self.replica, members))
                && (cx.control.trust.is_some()
                    || self.satisfies_witness(cx, best.max(self.replica.last())));
        if has_enough
            || cx.control.trust.is_some() && self.recovery.has_heard_everyone(cx, &self.replica)
        {
            // A replica that others vouch for may lead before any of them does.
            let heard = self.recovery.answers().filter_map(|answer| answer.unvouched_term);
            let is_unvouched = !unvouched.is_empty() && cx.control.trust.is_none();
            let has_served = self.recovery.is_waiting() && self.replica.last() > stored::ORIGIN;
            let own =
                (is_unvouched && has_served).then(|| self.recovery.latest_term(&self.replica));
            self.recovery.unvouched_term =
                heard.chain(own).fold(self.recovery.unvouched_term, u64::max);
            // Where no majority is left, the best learner makes itself a voter.
            let outsider = self
                .recovery
                .best_outsider(cx, &self.replica)
                .filter(|_| !has_enough)
                .map(|(_, last)| last);
            let floor = best.max(outsider.unwrap_or_default());
            if !self.recovery.lower_floor(floor) {
                self.start_catching_up(cx, floor);
            }
        } else if cx.control.trust.is_none() {
            self.explain_wait(cx, best.max(self.replica.last()));
        }
        let log = &self.replica.raft.raft.raft_log;
        let saved = Position { term: log.term(log.persisted).unwrap_or(0), index: log.persisted };
        if self.recovery.admits(saved) {
            self.recovery.note_whole_in(cx.control.incarnations.own);
            self.recovery.is_forked = false;
            self.set_recovery(cx, State::Cleared);
            self.save_recovery(cx);
        }
    }

    fn start_catching_up(&mut self, cx: &mut Context<M>, floor: Position) {
        self.replica
            .raft
            .raft
            .become_follower(self.recovery.latest_term(&self.replica), raft::INVALID_ID);
        // Whatever vote the disk shows for this term, another incarnation may have given another.
        self.replica.raft.raft.vote = self.replica.record.id;
        self.set_recovery(cx, State::CatchingUp(floor));
    }

    /// Takes over the doubt of the same replica's earlier state.
    pub(crate) fn inherit(&mut self, cx: &mut Context<M>, recovery: Recovery) {
        self.recovery = recovery;
        self.save_recovery(cx);
    }

    /// Goes on into an incarnation that follows the last with nothing forgotten.
    pub(crate) fn carry_over(&mut self, cx: &mut Context<M>) {
        if self.recovery.is_cleared() {
            self.recovery.note_whole_in(cx.control.incarnations.own);
            self.save_recovery(cx);
        }
    }

    pub(super) fn save_recovery(&mut self, cx: &mut Context<M>) {
        self.recovery.queue_recovery(cx, &self.replica);
        self.save_without_promises(cx);
    }

    /// Goes back to waiting, in a new incarnation. What the last one had yet to say stays unsaid.
    pub(crate) fn distrust(&mut self, cx: &mut Context<M>) {
        self.replica.raft.raft.become_follower(self.replica.term(), raft::INVALID_ID);
        self.replica.raft.raft.msgs.clear();
        self.replica.unsynced.iter_mut().for_each(|round| round.messages.clear());
        self.abandon(cx);
        self.set_recovery(cx, State::Waiting);
    }

    /// Leaves a removed replica recovering, so that a restart gives it no vote.
    pub(crate) fn shelve(&mut self, cx: &mut Context<M>) {
        self.recovery.set_state(State::Waiting);
        self.save_recovery(cx);
    }

    /// Stops counting the votes and acknowledgements of a node's earlier incarnations.
    pub(crate) fn fence(&mut self, cx: &mut Context<M>, node: NodeId) {
        if !self.replica.applied.members.all().any(|id| node_of(id) == node) {
            return;
        }
        if self.replica.raft.raft.state == StateRole::Candidate {
            self.replica.raft.raft.become_follower(self.replica.term(), raft::INVALID_ID);
        }
        self.membership.reprobe(&mut self.replica, node, true);
        self.requests.fail_barriers(cx, &self.replica);
    }

    fn set_recovery(&mut self, cx: &mut Context<M>, state: State) {
        let was_cleared = self.recovery.is_cleared();
        self.recovery.set_state(state);
        if was_cleared != self.recovery.is_cleared() {
            cx.shared.report(self.replica.shard(), Event::Reset { shard: self.replica.shard() });
        }
        self.election.note_term(self.replica.term());
        cx.shared.news = true;
    }

    /// Comes back for its vote. If it has failed to send a copy, a peer replica should have the next try.
    /// One that is set aside takes `return_ms` to come back, and both must then agree on one state.
    pub(crate) fn start_voting_damaged(&mut self, cx: &Context<M>, return_ms: u64) {
        self.voting_damaged = true;
        self.put_off_opening(cx);
        if self.has_failed_a_copy {
            self.election.await_peer_replica(cx.now_ms + return_ms);
        }
    }

    /// Gives up a damaged replica, once all the others are there to rebuild it from.
    pub(crate) fn stop_voting_damaged(&self, cx: &Context<M>) {
        let voters = self.replica.applied.members.voters.len();
        let leader =
            cx.control.directory.get(&self.replica.shard()).filter(|(_, claim)| claim.serving);
        let Some(&(leader, _)) = leader.filter(|_| self.voting_damaged) else { return };
        // One that has just come back replays its log, and may still count on a voter that is gone.
        if !self.replica.proposed_members().is_empty() {
            return;
        }
        // If several are damaged, they go one at a time, in the order of their nodes. A leader goes
        // last, and only if it has no one to hand over to.
        let turn = |node| (node == leader, node);
        let is_ahead = |id: &ReplicaId| {
            let votes_damaged = |peer: &Peer| {
                peer.heartbeat.voting_damaged.binary_search(&self.replica.shard()).is_ok()
            };
            turn(node_of(*id)) < turn(cx.control.me())
                && self
                    .membership
                    .peer_replica(&self.replica, cx.control, *id)
                    .is_some_and(votes_damaged)
        };
        let is_next = !self.replica.applied.members.voters.iter().any(is_ahead)
            && (leader != cx.control.me()
                || self.membership.voters_heard(cx, &self.replica, |peer| !peer.heartbeat.unfit)
                    == 1);
        // Only the leader can tell that a voter lacks much.
        let is_behind = |id: &ReplicaId| {
            cx.control
                .links
                .up(leader)
                .is_some_and(|peer| peer.heartbeat.behind.contains(&node_of(*id)))
        };
        let mut others =
            self.replica.applied.members.voters.iter().filter(|id| **id != self.replica.record.id);
        if is_next
            && !others.any(is_behind)
            && voters > 2
            && self.membership.healthy_voters(&self.replica, cx.control) == voters
        {
            self.kv.mark_lost();
        }
    }

    /// Moves on to the era's first term, if an operator has just given the word. Raft allows any later term.
    pub(super) fn term_bump(&mut self, cx: &mut Context<M>) {
        let term = date_of_recovery(cx.control.era) << ELECTION_BITS;
        if cx.control.trust.is_some() && term > self.replica.term() {
            self.replica.raft.raft.become_follower(term, raft::INVALID_ID);
            self.election.note_term(term);
            self.abandon(cx);
            cx.shared.news = true;
        }
    }
}

#[cfg(test)]
impl<M: Machine> Group<M> {
    /// Leaves it with a vote for `candidate`, and with answers that wait for Raft and for the disk.
    pub(crate) fn owe_vote(&mut self, candidate: ReplicaId) {
        self.replica.raft.raft.vote = candidate;
        self.replica.raft.raft.msgs.push(Default::default());
        let messages = vec![Default::default()];
        self.replica.unsynced.push_back(super::replica::Unsynced {
            write: u64::MAX,
            round: 0,
            messages,
        });
    }

    pub(crate) fn owes_messages(&self) -> bool {
        !self.replica.raft.raft.msgs.is_empty()
            || self.replica.unsynced.iter().any(|it| !it.messages.is_empty())
    }
}
