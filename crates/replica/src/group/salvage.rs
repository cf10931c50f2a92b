//! Going on when so many voters are lost that no majority can ever form.

use std::collections::BTreeSet;

use raft::eraftpb::{ConfChange, ConfChangeType};

use super::Group;
use crate::context::Context;
use crate::disk::LogOp;
use crate::frame::Answer;
use crate::stored::{self, Members, Position, ReplicaId, WENT_ALONE_KEY, node_of};
use crate::{Machine, NodeId};

impl<M: Machine> Group<M> {
    /// Whether so many voters have lost their replicas that no majority can ever form.
    pub(crate) fn has_lost_majority(&self) -> bool {
        !self.lost_if(|_| false).is_empty()
    }

    /// The voters on nodes that are `gone`, if the replica is recovering. Going on without their answers
    /// may lose entries that they have applied, and Raft has no way to take those back.
    pub(crate) fn overruled_with(&self, gone: &BTreeSet<NodeId>) -> BTreeSet<ReplicaId> {
        let lists = self.answers().map(|answer| &answer.members).chain([&self.applied.members]);
        let voters = lists.flat_map(|members| members.voters.iter().copied());
        voters.filter(|id| !self.recovery.is_cleared() && gone.contains(&node_of(*id))).collect()
    }

    /// Has whichever replica comes to lead remove a voter, as if its disk were empty.
    pub(crate) fn note_overruled(&mut self, id: ReplicaId) {
        self.overruled.insert(id);
        self.note_missing(id);
    }

    /// Whether it goes on without voters whose removal is not yet in its log.
    pub(crate) fn has_struck_out(&self) -> bool {
        !self.struck_out.is_empty()
    }

    /// The members as the log has them. A copy carries these, since a receiver that came to lead
    /// would otherwise never put the rest into the log.
    pub(super) fn logged_members(&self) -> Members {
        let mut members = self.applied.members.clone();
        for &id in &self.struck_out {
            members.voters.retain(|voter| *voter != id);
            let list =
                if id == self.record.id { &mut members.learners } else { &mut members.voters };
            list.push(id);
            list.sort_unstable();
        }
        members
    }

    /// Whether it has its shard's only copy, and so does nothing but make a second.
    pub(crate) fn awaits_peer_replica(&self) -> bool {
        self.went_alone && self.applied.members.voters.len() == 1
    }

    pub(super) fn set_went_alone(&mut self, cx: &mut Context<M>, went_alone: bool) {
        self.went_alone = went_alone;
        cx.shared.log.ops.push(LogOp::Put(
            self.kv.slot(),
            WENT_ALONE_KEY,
            stored::encode(&went_alone),
        ));
    }

    pub(super) fn lost_voters(&self, cx: &Context<M>) -> Vec<ReplicaId> {
        self.lost_if(|node| cx.control.is_given_up(node))
    }

    /// The voters that are missing or gone, if the others are no majority.
    fn lost_if(&self, is_gone: impl Fn(NodeId) -> bool) -> Vec<ReplicaId> {
        let members = &self.applied.members;
        let is_lost = |id: &ReplicaId| self.missing.contains(id) || is_gone(node_of(*id));
        let lost: Vec<_> = members.voters.iter().copied().filter(is_lost).collect();
        if members.is_quorum(|id| !lost.contains(&id)) { Vec::new() } else { lost }
    }

    /// Strikes out the lost voters without a majority's consent, if nothing can be lost by that or
    /// an operator takes the risk. On that word, a learner with the best log makes itself a voter.
    pub(super) fn salvage(&mut self, cx: &mut Context<M>) {
        let mut others =
            cx.control.homes(self.shard()).iter().filter(|node| **node != cx.control.me());
        if self.went_alone
            && cx.control.trust.is_some()
            && others.all(|node| cx.control.is_given_up(*node))
        {
            self.set_went_alone(cx, false);
        }
        let (lost, members) = (self.lost_voters(cx), &self.applied.members);
        let (id, best) = (self.record.id, self.best_outsider(cx));
        let goes_on = match best {
            Some((best, _)) => best == id && !cx.control.directory.contains_key(&self.shard()),
            None => !lost.is_empty() && members.voters.contains(&id),
        };
        if !goes_on
            || !self.has_heard_everyone(cx)
            // A voter with a newer list is the one to go on.
            || self.answers().any(|it| {
                it.members.date > members.date && it.members.voters.contains(&it.id)
            })
            || cx.control.trust.is_none() && !self.was_in_every_majority(cx, &lost)
        {
            return;
        }
        tracing::warn!(
            shard = self.shard(),
            node = cx.control.me(),
            "going on without a lost majority"
        );
        self.set_went_alone(
            cx,
            cx.control.trust.is_none() && cx.control.homes(self.shard()).len() > 1,
        );
        for node_id in best.map(|_| id).into_iter().chain(lost) {
            let change_type = self.salvaging_change(node_id);
            let change = ConfChange { change_type, node_id, ..ConfChange::default() };
            self.apply_change(&change, self.applied.members.date);
            self.struck_out.push(node_id);
        }
    }

    /// A replica strikes out others, and promotes only itself.
    pub(super) fn salvaging_change(&self, id: ReplicaId) -> ConfChangeType {
        if id == self.record.id { ConfChangeType::AddNode } else { ConfChangeType::RemoveNode }
    }

    /// On an operator's word: the member that has a better log than any voter that is left, such as
    /// a learner, and where that log ends. It may be this replica.
    pub(super) fn best_outsider(&self, cx: &Context<M>) -> Option<(ReplicaId, Position)> {
        cx.control.trust.as_ref()?;
        let members = &self.applied.members;
        let others = self.answers().filter(|it| !it.members.have_removed(it.id));
        let logs = others.map(|it| (it.id, it.last)).chain([(self.record.id, self.last())]);
        logs.filter(|(id, _)| !members.have_removed(*id))
            .max_by_key(|(id, last)| (*last, members.voters.contains(id), *id))
            .filter(|(id, _)| !members.voters.contains(id))
    }

    /// Of two voters, each has all that was committed. Its peer replica's data must be gone for good, and
    /// a third node must have answered, which can't answer for a twin of each.
    fn was_in_every_majority(&self, cx: &Context<M>, lost: &[ReplicaId]) -> bool {
        let (voters, answers) = (&self.applied.members.voters, &self.recovery.answers);
        let is_absent = |id| matches!(answers.get(&node_of(id)), Some(Answer::Absent));
        // A third voter may have been added, and have made majorities with the lost one.
        let has_no_more =
            |id| self.answer_of(id).is_some_and(|it| it.trusted && it.last <= self.last());
        let may_have_missed = self.proposed_members().iter().any(|list| {
            !list.voters.contains(&self.record.id)
                || list.voters.iter().any(|id| !voters.contains(id) && !has_no_more(*id))
        });
        voters.len() == 2
            && lost.iter().all(|id| is_absent(*id))
            && self.everyone(cx).len() > 1
            && !may_have_missed
            && !self.voting_damaged
    }
}
