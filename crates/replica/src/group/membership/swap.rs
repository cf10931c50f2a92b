//! Replacing one voter with another by Raft's joint consensus.
//!
//! While both vote, a quorum is a majority without the one that is also a majority without the other.
//! So the voters that stay can go on if the two are lost together, as in one zone. Every plain majority
//! of all the voters is such a quorum too. See `journal/bugs/bug-0.4-lost-zone-stops-moving-shards.md`.

use protobuf::Message as _;
use raft::Changer;
use raft::eraftpb::{
    ConfChange, ConfChangeSingle, ConfChangeTransition, ConfChangeType, ConfChangeV2, ConfState,
    Entry, EntryType,
};

use super::{Membership, sibling_of};
use crate::Machine;
use crate::context::Context;
use crate::group::replica::Replica;
use crate::stored::{ReplicaId, Swap, node_of};

impl Swap {
    /// A promotion begins a swap if its `id`, which Raft leaves to its user, names the leaver.
    pub(crate) fn begun_by(change: &ConfChange) -> Option<Self> {
        (change.id != 0).then_some(Self { leaver: change.id, joiner: change.node_id })
    }
}

impl Membership {
    /// The voter whose place a learner takes, if any: that of its own node, or else of its own zone.
    pub(crate) fn leaver_for<M: Machine>(
        &self,
        cx: &Context<M>,
        replica: &Replica,
        joiner: ReplicaId,
    ) -> Option<ReplicaId> {
        let (map, voters) = (cx.control.map()?, &replica.applied.members.voters);
        if let Some(sibling) = sibling_of(voters, joiner) {
            return Some(sibling).filter(|_| voters.len() > 1);
        }
        // With other counts, the quorums would be the plain majorities.
        let gains = voters.len() >= 3 && voters.len() % 2 == 1;
        let zone = |id| map.nodes.get(&node_of(id)).map(|it| &it.info.zone);
        let leavers = voters.iter().copied().filter(|id| !replica.is_home(cx, *id));
        leavers
            .max_by_key(|id| (zone(*id) == zone(joiner), self.is_down(cx, replica, *id)))
            .filter(|_| gains)
    }

    /// The change to make in place of `wanted`. Any change ends a swap, and the quorums that follow
    /// must meet the swap's. So it removes one of the two, or else just keeps them both.
    pub(crate) fn end_of_swap<M: Machine>(
        &self,
        cx: &Context<M>,
        replica: &Replica,
        swap: Swap,
        wanted: ConfChange,
    ) -> Option<ConfChange> {
        let (pair, members) = ([swap.leaver, swap.joiner], &replica.applied.members);
        let change =
            |change_type, node_id| ConfChange { change_type, node_id, ..ConfChange::default() };
        if wanted.change_type == ConfChangeType::RemoveNode && pair.contains(&wanted.node_id) {
            return Some(wanted);
        }
        if let Some(id) = pair.into_iter().find(|id| self.may_leave(cx, replica, *id)) {
            return Some(change(ConfChangeType::RemoveNode, id));
        }
        // Two lanes of one node fail together, so they never stay as plain voters.
        if sibling_of(&members.voters, swap.joiner) == Some(swap.leaver) {
            let down = pair.into_iter().find(|id| self.is_down(cx, replica, *id));
            return down.map(|id| change(ConfChangeType::RemoveNode, id));
        }
        let is_about_to_end = pair.iter().any(|id| !replica.is_home(cx, *id))
            && members.voters.iter().all(|id| self.keeps_up(cx, replica, *id, 0));
        let working = members.voters.iter().filter(|id| !self.is_down(cx, replica, **id));
        if is_about_to_end {
            None
        } else if working.count() >= members.majority() {
            Some(change(ConfChangeType::AddNode, swap.leaver))
        } else {
            Some(change(ConfChangeType::RemoveNode, swap.leaver))
        }
    }
}

impl Replica {
    pub(crate) fn propose_change(&mut self, change: ConfChange) {
        if self.applied.members.swap.is_none() {
            self.raft.propose_conf_change(Vec::new(), change).ok();
            return;
        }
        // Raft would take only an empty change here, which could not say who stays.
        let data = change.write_to_bytes().expect("numbers always serialise").into();
        let entry = Entry { entry_type: EntryType::EntryConfChange, data, ..Entry::default() };
        let raft = &mut self.raft.raft;
        if raft.append_entry(&mut [entry]) {
            raft.pending_conf_index = raft.raft_log.last_index();
            raft.bcast_append();
        }
    }

    /// Gives Raft a committed change.
    pub(crate) fn reconfigure(&mut self, change: &ConfChange) -> raft::Result<ConfState> {
        let step =
            |change_type, node_id| ConfChangeSingle { change_type, node_id, ..Default::default() };
        if let Some(swap) = self.applied.members.swap.take() {
            // These go straight to the tracker, so that nothing is committed by a list on the way.
            let (last, tracker) = (self.last().index, self.raft.raft.mut_prs());
            let (left, changes) = Changer::new(tracker).leave_joint()?;
            tracker.apply_conf(left, changes, last);
            let keep = [step(ConfChangeType::AddNode, swap.leaver)];
            let (all, changes) = Changer::new(tracker).simple(&keep)?;
            tracker.apply_conf(all, changes, last);
        }
        let Some(swap) = Swap::begun_by(change) else { return self.raft.apply_conf_change(change) };
        let changes = vec![
            step(ConfChangeType::AddNode, swap.joiner),
            step(ConfChangeType::AddLearnerNode, swap.leaver),
        ];
        self.raft.apply_conf_change(&ConfChangeV2 {
            transition: ConfChangeTransition::Explicit,
            changes: changes.into(),
            ..ConfChangeV2::default()
        })
    }
}
