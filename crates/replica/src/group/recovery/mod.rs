//! The safe return of a replica whose disk may be an old one.
//!
//! An old disk looks like any restart, but it has forgotten votes and entries that others rely on.
//! So in a new incarnation a replica takes no part until it has asked its peer replicas where they stand.
//! It then votes in no term that they have seen, and for no log shorter than the best of theirs.

mod salvage;

use std::collections::{BTreeMap, BTreeSet};

use super::membership::Membership;
use super::replica::Replica;
use super::term_bump::EARLIEST;
use crate::context::Context;
use crate::control::NodeControl;
use crate::disk::LogOp;
use crate::frame::{Answer, ReplicaStatus};
use crate::incarnation::Incarnation;
use crate::stored::{
    self, FORKED_KEY, Members, Position, ReplicaId, UNVOUCHED_KEY, WHOLE_IN_KEY, node_of,
};
use crate::{Machine, NodeId};

#[derive(Clone)]
pub(crate) struct Recovery {
    state: State,
    /// Each node's latest answer in this round of questions.
    answers: BTreeMap<NodeId, Answer>,
    /// The incarnation in which the replica was created, or last cleared.
    whole_in: Incarnation,
    /// Whether a backup has shown that the shard has lost entries.
    pub is_forked: bool,
    /// Until when no answer counts.
    pub deaf_until_ms: u64,
    /// The latest term after which the shard went on with too few to vouch for its disks, or zero.
    pub unvouched_term: u64,
}

#[derive(Clone)]
pub(super) enum State {
    Waiting,
    /// It takes entries, but whatever it forgot may reach this far.
    CatchingUp(Position),
    Cleared,
}

impl Recovery {
    pub(super) fn new(whole_in: Incarnation, is_cleared: bool) -> Self {
        let state = if is_cleared { State::Cleared } else { State::Waiting };
        Self {
            state,
            answers: BTreeMap::new(),
            whole_in,
            is_forked: false,
            deaf_until_ms: 0,
            unvouched_term: 0,
        }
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

    pub(super) fn set_state(&mut self, state: State) {
        self.state = state;
    }

    pub(super) fn note_whole_in(&mut self, incarnation: Incarnation) {
        self.whole_in = incarnation;
    }

    /// Any one set of answers is enough, and whoever had the longest log may have lost it. False
    /// unless it is catching up.
    pub(super) fn lower_floor(&mut self, floor: Position) -> bool {
        let State::CatchingUp(earlier) = &mut self.state else { return false };
        *earlier = floor.min(*earlier);
        true
    }

    /// Whether a candidate whose log ends here may have this replica's vote.
    pub(super) fn admits(&self, candidate: Position) -> bool {
        match self.state {
            State::Waiting => false,
            State::CatchingUp(floor) => candidate >= floor,
            State::Cleared => true,
        }
    }

    /// Whether it is known to have forgotten something, and has yet to catch up.
    pub(crate) fn is_old(&self, control: &NodeControl) -> bool {
        self.is_forked || self.whole_in.number < control.incarnations.old_before
    }

    pub(crate) fn take_answer(
        &mut self,
        replica: &Replica,
        membership: &mut Membership,
        from: NodeId,
        answer: Answer,
    ) {
        match answer.replica_status() {
            Some(replica_status) => {
                membership.hear_members(replica, &replica_status.members);
                // Until a term bump, a date is the index of an applied change. Any entry there that
                // has the term of the peer's last one is that change.
                let (index, last) = (replica_status.members.date, replica_status.last);
                if membership.removed && index <= last.index && index < EARLIEST {
                    membership.removal.get_or_insert(Position { index, ..last });
                }
            }
            None => membership.note_absent(replica, from),
        }
        self.answers.insert(from, answer);
    }

    /// The other nodes that hold the shard, or should. An operator's word needs all that could: this
    /// replica may have been replaced long ago, by one of which neither it nor the map knows.
    pub(super) fn everyone<M: Machine>(
        &self,
        cx: &Context<M>,
        replica: &Replica,
    ) -> BTreeSet<NodeId> {
        let lists = self.possible_members(replica);
        let members = lists.iter().flat_map(Members::all).map(node_of);
        let all = cx
            .control
            .map()
            .filter(|_| cx.control.trust.is_some())
            .into_iter()
            .flat_map(|map| &map.nodes);
        let all = all.filter(|(_, it)| it.state.is_in_cluster()).map(|(node, _)| *node);
        let nodes = members.chain(cx.control.homes(replica.shard()).to_vec()).chain(all);
        nodes.filter(|node| *node != cx.control.me()).collect()
    }

    /// Whether all of them have answered, but for those that an operator has given up.
    pub(super) fn has_heard_everyone<M: Machine>(
        &self,
        cx: &Context<M>,
        replica: &Replica,
    ) -> bool {
        let is_heard = |node| self.answers.contains_key(&node) || cx.control.is_given_up(node);
        self.everyone(cx, replica).into_iter().all(is_heard)
    }

    /// The voters' nodes that it has yet to hear from.
    pub(crate) fn unanswered(&self, replica: &Replica) -> Vec<NodeId> {
        let voters = self.possible_members(replica).into_iter().flat_map(|members| members.voters);
        let others = voters.map(node_of).filter(|node| *node != node_of(replica.record.id));
        others.filter(|node| !self.answers.contains_key(node)).collect()
    }

    pub(super) fn answers(&self) -> impl Iterator<Item = &ReplicaStatus> {
        self.answers.values().filter_map(Answer::replica_status)
    }

    pub(super) fn answer_of(&self, id: ReplicaId) -> Option<&ReplicaStatus> {
        self.answers.get(&node_of(id))?.replica_status().filter(|answer| answer.id == id)
    }

    /// An old disk has an old list of members too. The first of these is the newest that anyone has
    /// applied. The others are in a log after that, and the replica may have known them to be committed.
    pub(super) fn possible_members(&self, replica: &Replica) -> Vec<Members> {
        let newest = self
            .answers()
            .map(|answer| &answer.members)
            .fold(&replica.applied.members, |a, b| if b.date > a.date { b } else { a });
        let theirs = self.answers().flat_map(|answer| answer.proposed.iter().cloned());
        let later = theirs.chain(replica.proposed_members()).filter(|list| list.date > newest.date);
        [newest.clone()].into_iter().chain(later).collect()
    }

    pub(super) fn latest_term(&self, replica: &Replica) -> u64 {
        self.answers().map(|answer| answer.term).fold(replica.term(), u64::max)
    }

    fn answers_of_peer_replicas(
        &self,
        replica: &Replica,
        members: &Members,
    ) -> Vec<Option<&ReplicaStatus>> {
        let peer_replicas = members.voters.iter().filter(|id| **id != replica.record.id);
        peer_replicas.map(|id| self.answer_of(*id)).collect()
    }

    pub(super) fn is_vouched_for(&self, members: &Members) -> bool {
        // Those that vouch share a voter with every quorum that the replica can have been part of.
        !members.is_quorum(|id| !self.answer_of(id).is_some_and(|it| it.trusted))
    }

    /// As after a power cut, too few can vouch for themselves. If all are there, any one of them
    /// may have forgotten without harm, provided that no other is known to have.
    pub(super) fn seems_whole<M: Machine>(
        &self,
        cx: &Context<M>,
        replica: &Replica,
        members: &Members,
    ) -> bool {
        let answers = self.answers_of_peer_replicas(replica, members);
        let all_seem_whole = answers.iter().all(|answer| answer.is_some_and(|it| !it.is_old));
        // A sole voter may have forgotten that it has had peer replicas since.
        all_seem_whole
            && !self.is_old(cx.control)
            && (!answers.is_empty() || self.has_heard_everyone(cx, replica))
    }

    /// Queues what a restart must know for the next write to the log.
    pub(super) fn queue_recovery<M: Machine>(&self, cx: &mut Context<M>, replica: &Replica) {
        cx.shared.log.ops.push(LogOp::Put(
            replica.slot(),
            WHOLE_IN_KEY,
            stored::encode(&self.whole_in),
        ));
        cx.shared.log.ops.push(LogOp::Put(
            replica.slot(),
            FORKED_KEY,
            stored::encode(&self.is_forked),
        ));
        if self.unvouched_term > 0 {
            let term = stored::encode(&self.unvouched_term);
            cx.shared.log.ops.push(LogOp::Put(replica.slot(), UNVOUCHED_KEY, term));
        }
    }
}

#[cfg(test)]
impl Recovery {
    pub(crate) fn has_answers(&self) -> bool {
        !self.answers.is_empty()
    }
}
