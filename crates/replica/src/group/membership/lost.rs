//! Voters that are lost, and going on without them before the log says so.

use std::collections::BTreeSet;

use raft::eraftpb::ConfChange;

use super::Membership;
use crate::context::Context;
use crate::disk::LogOp;
use crate::group::replica::Replica;
use crate::stored::{self, Members, ReplicaId, WENT_ALONE_KEY, machines, node_of};
use crate::{Machine, NodeId};

impl Membership {
    /// Whether so many voters have lost their replicas that no majority can ever form.
    pub(crate) fn has_lost_majority(&self, replica: &Replica) -> bool {
        !self.lost_if(replica, |_| false).is_empty()
    }

    /// Has whichever replica comes to lead remove a voter, as if its disk were empty.
    pub(crate) fn note_overruled(&mut self, replica: &Replica, id: ReplicaId) {
        self.overruled.insert(id);
        self.note_missing(replica, id);
    }

    pub(crate) fn overruled_voters(&self) -> &BTreeSet<ReplicaId> {
        &self.overruled
    }

    /// Whether it goes on without voters whose removal is not yet in its log.
    pub(crate) fn has_struck_out(&self) -> bool {
        !self.struck_out.is_empty()
    }

    /// Removes a lost voter, or promotes this replica, ahead of the log.
    pub(crate) fn strike_out(&mut self, replica: &mut Replica, node_id: ReplicaId) {
        let change_type = replica.salvaging_change(node_id);
        let change = ConfChange { change_type, node_id, ..ConfChange::default() };
        self.apply_change(replica, &change, replica.applied.members.date);
        self.struck_out.push(node_id);
    }

    /// The members as the log has them. A copy carries these, since a receiver that came to lead
    /// would otherwise never put the rest into the log.
    pub(crate) fn logged_members(&self, replica: &Replica) -> Members {
        let mut members = replica.applied.members.clone();
        for &id in &self.struck_out {
            members.voters.retain(|voter| *voter != id);
            let list =
                if id == replica.record.id { &mut members.learners } else { &mut members.voters };
            list.push(id);
            list.sort_unstable();
        }
        members
    }

    /// Whether it has its shard's only copy, and so does nothing but make a second.
    pub(crate) fn awaits_peer_replica(&self, replica: &Replica) -> bool {
        self.went_alone && machines(&replica.applied.members.voters) == 1
    }

    pub(crate) fn has_gone_alone(&self) -> bool {
        self.went_alone
    }

    pub(crate) fn set_went_alone<M: Machine>(
        &mut self,
        cx: &mut Context<M>,
        replica: &Replica,
        went_alone: bool,
    ) {
        self.went_alone = went_alone;
        cx.shared.log.ops.push(LogOp::Put(
            replica.slot(),
            WENT_ALONE_KEY,
            stored::encode(&went_alone),
        ));
    }

    pub(crate) fn lost_voters<M: Machine>(
        &self,
        cx: &Context<M>,
        replica: &Replica,
    ) -> Vec<ReplicaId> {
        self.lost_if(replica, |node| cx.control.is_given_up(node))
    }

    /// The voters that are missing or gone, if the others are no majority.
    fn lost_if(&self, replica: &Replica, is_gone: impl Fn(NodeId) -> bool) -> Vec<ReplicaId> {
        let members = &replica.applied.members;
        let is_lost = |id: &ReplicaId| self.missing.contains(id) || is_gone(node_of(*id));
        let lost: Vec<_> = members.voters.iter().copied().filter(is_lost).collect();
        if members.is_quorum(|id| !lost.contains(&id)) { Vec::new() } else { lost }
    }
}
