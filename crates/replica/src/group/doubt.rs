//! The safe return of a replica whose disk may be an old one.
//!
//! An old disk looks like any restart, but it has forgotten votes and entries that others rely on.
//! So a replica takes no part after a start until it has asked its fellows where they stand. It
//! then votes in no term that they have seen, and for no log shorter than the best of theirs.

use std::collections::{BTreeMap, BTreeSet};

use super::Group;
use crate::context::Context;
use crate::frame::{Item, Standing};
use crate::stored::{Position, node_of};
use crate::{Event, Machine, NodeId};

#[derive(Clone)]
pub(crate) struct Doubt {
    state: State,
    /// Each node's latest answer since the doubt began.
    answers: BTreeMap<NodeId, Option<Standing>>,
    /// The last run ended with the replica cleared, so a witness to its end can clear it again.
    was_cleared: bool,
    /// It was on the disk when that turned out to be an old one. A later copy was not.
    is_old: bool,
}

#[derive(Clone)]
enum State {
    Waiting,
    /// It takes entries, but whatever it forgot may reach this far.
    CatchingUp(Position),
    Cleared,
}

/// What the node has learnt about its disk since it started.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Evidence {
    None,
    /// A peer watched the last run stop, and the disk has all that the peer saw.
    Witnessed,
    /// A peer saw the log further on than it is now.
    RolledBack,
}

impl Doubt {
    pub(crate) fn new(was_cleared: bool) -> Self {
        Self { state: State::Waiting, answers: BTreeMap::new(), was_cleared, is_old: false }
    }

    pub(crate) fn is_waiting(&self) -> bool {
        matches!(self.state, State::Waiting)
    }

    pub(crate) fn is_cleared(&self) -> bool {
        matches!(self.state, State::Cleared)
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
        self.doubt.is_cleared() && !self.kv.is_lost() && (!self.limping || self.is_leader())
    }

    /// Where it stands, for a node that has applied up to `applied`. `None` until it knows.
    pub(crate) fn standing(&mut self, asker: NodeId, applied: Position) -> Option<Standing> {
        self.note_present(asker);
        // With no leader, this may be the only way for it to learn that it has become a voter.
        if !self.is_leader() {
            self.raft.raft.raft_log.maybe_commit(applied.index, applied.term);
        }
        (self.applied.at.index >= self.record.commit).then(|| Standing {
            id: self.record.id,
            term: self.term(),
            last: self.last(),
            members: self.applied.members.clone(),
            trusted: self.doubt.is_cleared(),
        })
    }

    /// Asks every node that may hold the shard, if the replica is in doubt or may have been removed.
    pub(crate) fn ask(&self, cx: &mut Context<M>, run: u32) {
        let homes = cx.homes(self.shard());
        if self.doubt.is_cleared() && homes.contains(&cx.me()) {
            return;
        }
        let mut nodes: BTreeSet<_> = self.newest_voters().chain(homes.iter().copied()).collect();
        nodes.extend(cx.directory.get(&self.shard()).map(|(leader, _)| *leader));
        nodes
            .into_iter()
            .for_each(|node| cx.links.send(node, &Item::Ask(self.shard(), run, self.applied.at)));
    }

    pub(crate) fn take_answer(&mut self, from: NodeId, answer: Option<Standing>) {
        if answer.is_none() {
            self.missing
                .extend(self.applied.members.voters.iter().filter(|id| node_of(**id) == from));
        }
        if let Some(Standing { members, .. }) = &answer {
            self.removed |= members.have_removed(self.record.id);
        }
        if !self.doubt.is_cleared() {
            self.doubt.answers.insert(from, answer);
        }
    }

    /// The nodes that it has yet to hear from.
    pub(crate) fn unanswered(&self) -> Vec<NodeId> {
        let answers = &self.doubt.answers;
        self.newest_voters()
            .filter(|node| *node != node_of(self.record.id) && !answers.contains_key(node))
            .collect()
    }

    fn answers(&self) -> impl Iterator<Item = &Standing> {
        self.doubt.answers.values().flatten()
    }

    fn voters_answers(&self) -> impl Iterator<Item = &Standing> {
        self.answers().filter(|answer| self.newest_members().voters.contains(&answer.id))
    }

    /// An old disk has an old list of members too, so go by the newest that anyone knows.
    fn newest_members(&self) -> &crate::stored::Members {
        let lists = self.answers().map(|answer| &answer.members);
        lists.fold(
            &self.applied.members,
            |newest, list| if list.index > newest.index { list } else { newest },
        )
    }

    fn newest_voters(&self) -> impl Iterator<Item = NodeId> {
        self.newest_members().voters.iter().map(|id| node_of(*id))
    }

    /// Moves on as far as the answers and the evidence allow.
    pub(crate) fn weigh_doubt(&mut self, cx: &mut Context<M>, evidence: Evidence) {
        if self.doubt.is_cleared() {
            return;
        }
        if self.has_enough_answers() {
            // A learner's entries count toward no majority, and it couldn't be elected to hand them out.
            let floor = self.voters_answers().map(|answer| answer.last).max().unwrap_or_default();
            match &mut self.doubt.state {
                // Any one set of answers is enough, and whoever had the longest log may have lost it.
                State::CatchingUp(earlier) => *earlier = floor.min(*earlier),
                _ => self.start_catching_up(cx, floor),
            }
        }
        let log = &self.raft.raft.raft_log;
        let saved = Position { term: log.term(log.persisted).unwrap_or(0), index: log.persisted };
        if self.doubt.admits(saved) || evidence == Evidence::Witnessed && self.doubt.was_cleared {
            self.trust(cx);
        }
    }

    fn start_catching_up(&mut self, cx: &mut Context<M>, floor: Position) {
        let term = self.answers().map(|answer| answer.term).fold(self.term(), u64::max);
        self.raft.raft.become_follower(term, raft::INVALID_ID);
        if self.raft.raft.vote == raft::INVALID_ID {
            self.raft.raft.vote = self.record.id;
        }
        self.set_doubt(cx, State::CatchingUp(floor));
    }

    fn has_enough_answers(&self) -> bool {
        let members = self.newest_members();

        if self.doubt.is_old {
            // A fellow that has lost its replica may have had the only other copy of what this forgot.
            return members.voters.iter().all(|id| {
                *id == self.record.id || self.voters_answers().any(|answer| answer.id == *id)
            });
        }
        // This many share a voter with every majority that the replica can have been part of.
        let enough = members.voters.len() - members.majority() + 1;
        let has_company =
            self.voters_answers().next().is_some() || members.voters == [self.record.id];
        self.unanswered().is_empty() && has_company
            || self.voters_answers().filter(|answer| answer.trusted).count() >= enough
    }

    pub(crate) fn trust(&mut self, cx: &mut Context<M>) {
        self.set_doubt(cx, State::Cleared);
        self.save_without_promises(cx);
    }

    /// Its term and vote.
    pub(crate) fn promises(&self) -> (u64, u64) {
        (self.term(), self.raft.raft.vote)
    }

    /// Takes over the doubt of the same replica's earlier state.
    pub(crate) fn inherit(&mut self, cx: &mut Context<M>, doubt: Doubt) {
        self.doubt = doubt;
        self.save_without_promises(cx);
    }

    /// Goes back to waiting: the disk has turned out to be an old one.
    pub(crate) fn distrust(&mut self, cx: &mut Context<M>) {
        self.raft.raft.become_follower(self.term(), raft::INVALID_ID);
        (self.doubt.was_cleared, self.doubt.is_old) = (false, true);
        self.set_doubt(cx, State::Waiting);
        self.save_without_promises(cx);
    }

    fn set_doubt(&mut self, cx: &mut Context<M>, state: State) {
        let was_cleared = self.doubt.is_cleared();
        if !matches!(state, State::CatchingUp(_)) {
            self.doubt.answers.clear();
        }
        self.doubt.state = state;
        if was_cleared != self.doubt.is_cleared() {
            cx.report(self.shard(), Event::Reset { shard: self.shard() });
        }
        self.election.note_term(self.term());
        cx.news = true;
    }
}
