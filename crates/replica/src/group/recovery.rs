//! The safe return of a replica whose disk may be an old one.
//!
//! An old disk looks like any restart, but it has forgotten votes and entries that others rely on.
//! So in a new incarnation a replica takes no part until it has asked its peer replicas where they stand.
//! It then votes in no term that they have seen, and for no log shorter than the best of theirs.

use std::collections::{BTreeMap, BTreeSet};

use raft::StateRole;

use super::Group;
use crate::context::Context;
use crate::control::NodeControl;
use crate::disk::LogOp;
use crate::frame::{Answer, Item, ReplicaStatus};
use crate::incarnation::Incarnation;
use crate::stored::{
    self, FORKED_KEY, Members, Position, ReplicaId, UNVOUCHED_KEY, WHOLE_IN_KEY, node_of,
};
use crate::{Event, Machine, NodeId};

#[derive(Clone)]
pub(crate) struct Recovery {
    state: State,
    /// Each node's latest answer in this round of questions.
    pub(super) answers: BTreeMap<NodeId, Answer>,
    /// The incarnation in which the replica was created, or last cleared.
    whole_in: Incarnation,
    /// Whether a backup has shown that the shard has lost entries.
    pub is_forked: bool,
    /// The latest term after which the shard went on with too few to vouch for its disks, or zero.
    pub unvouched_term: u64,
}

#[derive(Clone)]
enum State {
    Waiting,
    /// It takes entries, but whatever it forgot may reach this far.
    CatchingUp(Position),
    Cleared,
}

impl Recovery {
    pub(super) fn new(whole_in: Incarnation, is_cleared: bool) -> Self {
        let state = if is_cleared { State::Cleared } else { State::Waiting };
        Self { state, answers: BTreeMap::new(), whole_in, is_forked: false, unvouched_term: 0 }
    }

    pub(crate) fn is_waiting(&self) -> bool {
        matches!(self.state, State::Waiting)
    }

    pub(crate) fn is_cleared(&self) -> bool {
        matches!(self.state, State::Cleared)
    }

    pub(crate) fn forget_answers(&mut self) {
        self.answers.clear();
    }

    /// Whether a candidate whose log ends here may have this replica's vote.
    pub(super) fn admits(&self, candidate: Position) -> bool {
        match self.state {
            State::Waiting => false,
            State::CatchingUp(floor) => candidate >= floor,
            State::Cleared => true,
        }
    }
}

impl<M: Machine> Group<M> {
    pub(crate) fn may_answer(&self) -> bool {
        self.recovery.is_cleared()
            && !self.kv.is_lost()
            && !self.backlog.loans.must_reopen
            && (!self.voting_damaged || self.is_leader())
            && !self.awaits_peer_replica()
    }

    /// Whether it is known to have forgotten something, and has yet to catch up.
    pub(crate) fn is_old(&self, control: &NodeControl) -> bool {
        self.recovery.is_forked || self.recovery.whole_in.number < control.incarnations.old_before
    }

    /// Where it stands, for a node that has applied up to `applied`. `None` until it knows.
    pub(crate) fn replica_status(
        &mut self,
        cx: &Context<M>,
        asker: NodeId,
        applied: Position,
    ) -> Option<ReplicaStatus> {
        self.note_present(asker);
        // With no leader, this may be the only way for it to learn that it has become a voter.
        if !self.is_leader() && applied.index <= self.last().index {
            self.raft.raft.raft_log.maybe_commit(applied.index, applied.term);
        }
        // A damaged one must meet the commands that need a loan while this one can still make it.
        let votes_damaged = cx
            .control
            .links
            .up(asker)
            .is_some_and(|it| it.heartbeat.voting_damaged.contains(&self.shard()));
        if votes_damaged && applied.index < self.applied.at.index {
            self.raft.ping();
        }
        (self.applied.at.index >= self.record.commit).then(|| ReplicaStatus {
            id: self.record.id,
            term: self.term(),
            last: self.last(),
            members: self.applied.members.clone(),
            proposed: self.proposed_members(),
            trusted: self.recovery.is_cleared(),
            is_old: self.is_old(cx.control),
            unvouched_term: Some(self.recovery.unvouched_term),
        })
    }

    /// Asks every node that may hold the shard, if the replica is recovering, may have been removed, or
    /// may have to go on without a majority.
    pub(crate) fn ask(&mut self, cx: &mut Context<M>) {
        let is_home = cx.control.homes(self.shard()).contains(&cx.control.me());
        // The question also tells its peer replicas that a damaged replica is back.
        let is_learner = self.applied.members.learners.contains(&self.record.id);
        let may_go_on =
            !self.lost_voters(cx).is_empty() || is_learner && cx.control.trust.is_some();
        let may_be_out = !is_home || self.has_missed_term_bump(cx);
        if self.recovery.is_cleared() && !may_be_out && !self.voting_damaged && !may_go_on {
            return self.recovery.forget_answers();
        }
        let mut nodes = self.everyone(cx);
        nodes.extend(cx.control.directory.get(&self.shard()).map(|(leader, _)| *leader));
        let question = Item::Ask(self.shard(), cx.control.round, self.applied.at);
        for node in nodes {
            // Whoever answers has then heard which voters an operator has given up.
            for id in &self.overruled {
                if cx.control.is_given_up(node_of(*id)) {
                    cx.send(node, &Item::Missing(self.shard(), *id));
                }
            }
            cx.send(node, &question);
        }
    }

    pub(crate) fn take_answer(&mut self, from: NodeId, answer: Answer) {
        match answer.replica_status() {
            Some(replica_status) => {
                self.hear_members(&replica_status.members);
                // Until a term bump, a date is the index of an applied change. Any entry there that
                // has the term of the peer's last one is that change.
                let (index, last) = (replica_status.members.date, replica_status.last);
                if self.removed && index <= last.index && index < super::term_bump::EARLIEST {
                    self.removal.get_or_insert(Position { index, ..last });
                }
            }
            None => self
                .missing
                .extend(self.applied.members.voters.iter().filter(|id| node_of(**id) == from)),
        }
        self.recovery.answers.insert(from, answer);
    }

    /// The other nodes that hold the shard, or should. An operator's word needs all that could: this
    /// replica may have been replaced long ago, by one of which neither it nor the map knows.
    pub(super) fn everyone(&self, cx: &Context<M>) -> BTreeSet<NodeId> {
        let lists = self.possible_members();
        let members = lists.iter().flat_map(Members::all).map(node_of);
        let all = cx
            .control
            .map()
            .filter(|_| cx.control.trust.is_some())
            .into_iter()
            .flat_map(|map| &map.nodes);
        let all = all.filter(|(_, it)| it.state.is_in_cluster()).map(|(node, _)| *node);
        let nodes = members.chain(cx.control.homes(self.shard()).to_vec()).chain(all);
        nodes.filter(|node| *node != cx.control.me()).collect()
    }

    /// Whether all of them have answered, but for those that an operator has given up.
    pub(super) fn has_heard_everyone(&self, cx: &Context<M>) -> bool {
        let is_heard =
            |node| self.recovery.answers.contains_key(&node) || cx.control.is_given_up(node);
        self.everyone(cx).into_iter().all(is_heard)
    }

    /// The voters' nodes that it has yet to hear from.
    pub(crate) fn unanswered(&self) -> Vec<NodeId> {
        let voters = self.possible_members().into_iter().flat_map(|members| members.voters);
        let others = voters.map(node_of).filter(|node| *node != node_of(self.record.id));
        others.filter(|node| !self.recovery.answers.contains_key(node)).collect()
    }

    pub(super) fn answers(&self) -> impl Iterator<Item = &ReplicaStatus> {
        self.recovery.answers.values().filter_map(Answer::replica_status)
    }

    pub(super) fn answer_of(&self, id: ReplicaId) -> Option<&ReplicaStatus> {
        self.recovery.answers.get(&node_of(id))?.replica_status().filter(|answer| answer.id == id)
    }

    /// An old disk has an old list of members too. The first of these is the newest that anyone has
    /// applied. The others are in a log after that, and the replica may have known them to be committed.
    fn possible_members(&self) -> Vec<Members> {
        let newest = self
            .answers()
            .map(|answer| &answer.members)
            .fold(&self.applied.members, |a, b| if b.date > a.date { b } else { a });
        let theirs = self.answers().flat_map(|answer| answer.proposed.iter().cloned());
        let later = theirs.chain(self.proposed_members()).filter(|list| list.date > newest.date);
        [newest.clone()].into_iter().chain(later).collect()
    }

    /// Moves on as far as the answers allow.
    pub(crate) fn weigh_recovery(&mut self, cx: &mut Context<M>) {
        self.term_bump(cx);
        if self.recovery.is_cleared() {
            return self.salvage(cx);
        }
        let lists = self.possible_members();
        // A learner couldn't be elected to hand its entries out, and nor could one that does not
        // know of its promotion. No majority has needed such a log: see `must_pause`.
        let voters = lists[0].voters.iter().filter_map(|id| self.answer_of(*id));
        let best = voters.map(|answer| answer.last).max().unwrap_or_default();
        let unvouched = Vec::from_iter(lists.iter().filter(|it| !self.is_vouched_for(it)));
        let has_enough = unvouched.is_empty()
            || unvouched.iter().all(|members| self.seems_whole(cx, members))
                && (cx.control.trust.is_some()
                    || self.satisfies_witness(cx, best.max(self.last())));
        if has_enough || cx.control.trust.is_some() && self.has_heard_everyone(cx) {
            // A replica that others vouch for may lead before any of them does.
            let heard = self.answers().filter_map(|answer| answer.unvouched_term);
            let is_unvouched = !unvouched.is_empty() && cx.control.trust.is_none();
            let has_served = self.recovery.is_waiting() && self.last() > stored::ORIGIN;
            let own = (is_unvouched && has_served).then(|| self.latest_term());
            self.recovery.unvouched_term =
                heard.chain(own).fold(self.recovery.unvouched_term, u64::max);
            // Where no majority is left, the best learner makes itself a voter.
            let outsider = self.best_outsider(cx).filter(|_| !has_enough).map(|(_, last)| last);
            let floor = best.max(outsider.unwrap_or_default());
            match &mut self.recovery.state {
                // Any one set of answers is enough, and whoever had the longest log may have lost it.
                State::CatchingUp(earlier) => *earlier = floor.min(*earlier),
                _ => self.start_catching_up(cx, floor),
            }
        }
        let log = &self.raft.raft.raft_log;
        let saved = Position { term: log.term(log.persisted).unwrap_or(0), index: log.persisted };
        if self.recovery.admits(saved) {
            (self.recovery.whole_in, self.recovery.is_forked) =
                (cx.control.incarnations.own, false);
            self.set_recovery(cx, State::Cleared);
            self.save_recovery(cx);
        }
    }

    pub(super) fn latest_term(&self) -> u64 {
        self.answers().map(|answer| answer.term).fold(self.term(), u64::max)
    }

    fn start_catching_up(&mut self, cx: &mut Context<M>, floor: Position) {
        self.raft.raft.become_follower(self.latest_term(), raft::INVALID_ID);
        // Whatever vote the disk shows for this term, another incarnation may have given another.
        self.raft.raft.vote = self.record.id;
        self.set_recovery(cx, State::CatchingUp(floor));
    }

    fn answers_of_peer_replicas(&self, members: &Members) -> Vec<Option<&ReplicaStatus>> {
        let peer_replicas = members.voters.iter().filter(|id| **id != self.record.id);
        peer_replicas.map(|id| self.answer_of(*id)).collect()
    }

    fn is_vouched_for(&self, members: &Members) -> bool {
        // Those that vouch share a voter with every quorum that the replica can have been part of.
        !members.is_quorum(|id| !self.answer_of(id).is_some_and(|it| it.trusted))
    }

    /// As after a power cut, too few can vouch for themselves. If all are there, any one of them
    /// may have forgotten without harm, provided that no other is known to have.
    fn seems_whole(&self, cx: &Context<M>, members: &Members) -> bool {
        let answers = self.answers_of_peer_replicas(members);
        let all_seem_whole = answers.iter().all(|answer| answer.is_some_and(|it| !it.is_old));
        // A sole voter may have forgotten that it has had peer replicas since.
        all_seem_whole
            && !self.is_old(cx.control)
            && (!answers.is_empty() || self.has_heard_everyone(cx))
    }

    /// Its term and vote.
    pub(crate) fn promises(&self) -> (u64, u64) {
        (self.term(), self.raft.raft.vote)
    }

    /// Takes over the doubt of the same replica's earlier state.
    pub(crate) fn inherit(&mut self, cx: &mut Context<M>, recovery: Recovery) {
        self.recovery = recovery;
        self.save_recovery(cx);
    }

    /// Goes on into an incarnation that follows the last with nothing forgotten.
    pub(crate) fn carry_over(&mut self, cx: &mut Context<M>) {
        if self.recovery.is_cleared() {
            self.recovery.whole_in = cx.control.incarnations.own;
            self.save_recovery(cx);
        }
    }

    pub(super) fn save_recovery(&mut self, cx: &mut Context<M>) {
        cx.shared.log.ops.push(LogOp::Put(
            self.kv.slot(),
            WHOLE_IN_KEY,
            stored::encode(&self.recovery.whole_in),
        ));
        cx.shared.log.ops.push(LogOp::Put(
            self.kv.slot(),
            FORKED_KEY,
            stored::encode(&self.recovery.is_forked),
        ));
        if self.recovery.unvouched_term > 0 {
            let term = stored::encode(&self.recovery.unvouched_term);
            cx.shared.log.ops.push(LogOp::Put(self.kv.slot(), UNVOUCHED_KEY, term));
        }
        self.save_without_promises(cx);
    }

    /// Goes back to waiting, in a new incarnation. What the last one had yet to say stays unsaid.
    pub(crate) fn distrust(&mut self, cx: &mut Context<M>) {
        self.raft.raft.become_follower(self.term(), raft::INVALID_ID);
        self.raft.raft.msgs.clear();
        self.unsynced.iter_mut().for_each(|round| round.messages.clear());
        self.abandon(cx);
        self.set_recovery(cx, State::Waiting);
    }

    /// Leaves a removed replica recovering, so that a restart gives it no vote.
    pub(crate) fn shelve(&mut self, cx: &mut Context<M>) {
        self.recovery.state = State::Waiting;
        self.save_recovery(cx);
    }

    /// Stops counting the votes and acknowledgements of a node's earlier incarnations.
    pub(crate) fn fence(&mut self, cx: &mut Context<M>, node: NodeId) {
        if !self.applied.members.all().any(|id| node_of(id) == node) {
            return;
        }
        if self.raft.raft.state == StateRole::Candidate {
            self.raft.raft.become_follower(self.term(), raft::INVALID_ID);
        }
        self.reprobe(node, true);
        self.fail_barriers(cx);
    }

    fn set_recovery(&mut self, cx: &mut Context<M>, state: State) {
        let was_cleared = self.recovery.is_cleared();
        self.recovery.state = state;
        if was_cleared != self.recovery.is_cleared() {
            cx.shared.report(self.shard(), Event::Reset { shard: self.shard() });
        }
        self.election.note_term(self.term());
        cx.shared.news = true;
    }
}

#[cfg(test)]
impl<M: Machine> Group<M> {
    /// Leaves it with a vote for `candidate`, and with answers that wait for Raft and for the disk.
    pub(crate) fn owe_vote(&mut self, candidate: ReplicaId) {
        self.raft.raft.vote = candidate;
        self.raft.raft.msgs.push(Default::default());
        let messages = vec![Default::default()];
        self.unsynced.push_back(super::Unsynced { write: u64::MAX, round: 0, messages });
    }

    pub(crate) fn owes_messages(&self) -> bool {
        !self.raft.raft.msgs.is_empty() || self.unsynced.iter().any(|it| !it.messages.is_empty())
    }
}

#[cfg(test)]
impl Recovery {
    pub(crate) fn has_answers(&self) -> bool {
        !self.answers.is_empty()
    }
}
