//! Going on when so many voters are lost that no majority can ever form.

use std::collections::BTreeSet;

use super::Recovery;
use crate::context::Context;
use crate::frame::Answer;
use crate::group::membership::Membership;
use crate::group::replica::Replica;
use crate::stored::{Position, ReplicaId, node_of};
use crate::{Machine, NodeId, node_of_host};

impl Recovery {
    /// The voters on nodes that are `gone`, if the replica is recovering. Going on without their answers
    /// may lose entries that they have applied, and Raft has no way to take those back.
    pub(crate) fn overruled_with(
        &self,
        replica: &Replica,
        gone: &BTreeSet<NodeId>,
    ) -> BTreeSet<ReplicaId> {
        let lists = self.answers().map(|answer| &answer.members).chain([&replica.applied.members]);
        let voters = lists.flat_map(|members| members.voters.iter().copied());
        voters.filter(|id| !self.is_cleared() && gone.contains(&node_of(*id))).collect()
    }

    /// Strikes out the lost voters without a majority's consent, if nothing can be lost by that or
    /// an operator takes the risk. On that word, a learner with the best log makes itself a voter.
    pub(crate) fn salvage<M: Machine>(
        &self,
        cx: &mut Context<M>,
        replica: &mut Replica,
        membership: &mut Membership,
        voting_damaged: bool,
    ) {
        let mut others =
            cx.control.homes(replica.shard()).iter().filter(|node| **node != cx.control.me());
        if membership.has_gone_alone()
            && cx.control.trust.is_some()
            && others.all(|node| cx.control.is_given_up(*node))
        {
            membership.set_went_alone(cx, replica, false);
        }
        let (lost, members) = (membership.lost_voters(cx, replica), &replica.applied.members);
        let (id, best) = (replica.record.id, self.best_outsider(cx, replica));
        let goes_on = match best {
            Some((best, _)) => best == id && !cx.control.directory.contains_key(&replica.shard()),
            None => !lost.is_empty() && members.voters.contains(&id),
        };
        if !goes_on
            || !self.has_heard_everyone(cx, replica)
            // A voter with a newer list is the one to go on.
            || self.answers().any(|it| {
                it.members.date > members.date && it.members.voters.contains(&it.id)
            })
            || cx.control.trust.is_none()
                && (voting_damaged || !self.was_in_every_majority(cx, replica, &lost))
        {
            return;
        }
        tracing::warn!(
            shard = replica.shard(),
            node = cx.control.me(),
            "going on without a lost majority"
        );
        membership.set_went_alone(
            cx,
            replica,
            cx.control.trust.is_none() && cx.control.homes(replica.shard()).len() > 1,
        );
        for node_id in best.map(|_| id).into_iter().chain(lost) {
            membership.strike_out(replica, node_id);
        }
    }

    /// On an operator's word: the member that has a better log than any voter that is left, such as
    /// a learner, and where that log ends. It may be this replica.
    pub(crate) fn best_outsider<M: Machine>(
        &self,
        cx: &Context<M>,
        replica: &Replica,
    ) -> Option<(ReplicaId, Position)> {
        cx.control.trust.as_ref()?;
        let members = &replica.applied.members;
        let others = self.answers().filter(|it| !it.members.have_removed(it.id));
        let logs = others.map(|it| (it.id, it.last)).chain([(replica.record.id, replica.last())]);
        logs.filter(|(id, _)| !members.have_removed(*id))
            .max_by_key(|(id, last)| (*last, members.voters.contains(id), *id))
            .filter(|(id, _)| !members.voters.contains(id))
    }

    /// Of two voters, each has all that was committed. Its peer replica's data must be gone for good, and
    /// a third node must have answered, which can't answer for a twin of each.
    fn was_in_every_majority<M: Machine>(
        &self,
        cx: &Context<M>,
        replica: &Replica,
        lost: &[ReplicaId],
    ) -> bool {
        let (voters, answers) = (&replica.applied.members.voters, &self.answers);
        let is_absent = |id| matches!(answers.get(&node_of(id)), Some(Answer::Absent));
        // A third voter may have been added, and have made majorities with the lost one.
        let has_no_more =
            |id| self.answer_of(id).is_some_and(|it| it.trusted && it.last <= replica.last());
        let may_have_missed = replica.proposed_members().iter().any(|list| {
            !list.voters.contains(&replica.record.id)
                || list.voters.iter().any(|id| !voters.contains(id) && !has_no_more(*id))
        });
        let is_third = |host: &NodeId| {
            voters.iter().all(|id| node_of_host(node_of(*id)) != node_of_host(*host))
        };
        voters.len() == 2
            && lost.iter().all(|id| is_absent(*id))
            && self.everyone(cx, replica).iter().any(is_third)
            && !may_have_missed
    }
}
