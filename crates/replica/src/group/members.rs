//! A leader moves its group's members toward the map, one change at a time.

use std::collections::BTreeSet;

use protobuf::Message as _;
use raft::eraftpb::{ConfChange, ConfChangeType, Entry, EntryType};
use raft::{Progress, ProgressState};

use super::Group;
use crate::context::Context;
use crate::control::NodeControl;
use crate::links::Peer;
use crate::stored::{Members, ORIGIN, Position, ReplicaId, Swap, node_of, replica_id};
use crate::{Machine, NodeId};

impl<M: Machine> Group<M> {
    pub(crate) fn note_missing(&mut self, id: ReplicaId) {
        if self.applied.members.all().any(|member| member == id) {
            self.missing.insert(id);
        }
    }

    /// A node has a replica, whichever it is.
    pub(crate) fn note_present(&mut self, node: NodeId) {
        self.missing.retain(|id| node_of(*id) != node);
    }

    /// Followers don't speak to each other, so one that missed a peer replica's return goes by the word of
    /// both that node and the leader.
    pub(super) fn note_returns(&mut self, cx: &Context<M>) {
        let shard = self.shard();
        if cx
            .control
            .directory
            .get(&shard)
            .is_some_and(|(_, it)| it.whole && it.term == self.term())
        {
            let is_back = |node| {
                let has_one = |peer: &Peer| peer.heartbeat.lacking.binary_search(&shard).is_err();
                cx.control.homes(shard).contains(&node)
                    && cx.control.links.up(node).is_some_and(has_one)
            };
            self.missing.retain(|id| self.overruled.contains(id) || !is_back(node_of(*id)));
        }
    }

    /// Gives up a damaged replica, once all the others are there to rebuild it from.
    pub(crate) fn stop_voting_damaged(&self, cx: &Context<M>) {
        let voters = self.applied.members.voters.len();
        let leader = cx.control.directory.get(&self.shard()).filter(|(_, claim)| claim.serving);
        let Some(&(leader, _)) = leader.filter(|_| self.voting_damaged) else { return };
        // One that has just come back replays its log, and may still count on a voter that is gone.
        if !self.proposed_members().is_empty() {
            return;
        }
        // If several are damaged, they go one at a time, in the order of their nodes. A leader goes
        // last, and only if it has no one to hand over to.
        let turn = |node| (node == leader, node);
        let is_ahead = |id: &ReplicaId| {
            let votes_damaged =
                |peer: &Peer| peer.heartbeat.voting_damaged.binary_search(&self.shard()).is_ok();
            turn(node_of(*id)) < turn(cx.control.me())
                && self.peer_replica(cx.control, *id).is_some_and(votes_damaged)
        };
        let is_next = !self.applied.members.voters.iter().any(is_ahead)
            && (leader != cx.control.me()
                || self.voters_heard(cx, |peer| !peer.heartbeat.unfit) == 1);
        // Only the leader can tell that a voter lacks much.
        let is_behind = |id: &ReplicaId| {
            cx.control
                .links
                .up(leader)
                .is_some_and(|peer| peer.heartbeat.behind.contains(&node_of(*id)))
        };
        let mut others = self.applied.members.voters.iter().filter(|id| **id != self.record.id);
        if is_next
            && !others.any(is_behind)
            && voters > 2
            && self.healthy_voters(cx.control) == voters
        {
            self.kv.mark_lost();
        }
    }

    /// How many voters are within reach, stay, and may store a command. A wiped node says what it lacks
    /// before any probe has found that out, but only of the shards that the map gives it. So a voter
    /// that is being moved away counts once it has answered this leader.
    ///
    /// Two voters that don't reach each other count as one, since they can't go on together without
    /// this node. They do still help it to a majority.
    pub(crate) fn healthy_voters(&self, control: &NodeControl) -> usize {
        let is_known = |id| {
            control.homes(self.shard()).contains(&node_of(id))
                || self.raft.raft.prs().get(id).is_some_and(|progress| progress.matched > 0)
        };
        let can_store = |Peer { heartbeat, .. }: &Peer| {
            !heartbeat.stopping
                && !heartbeat.disk_full
                && !heartbeat.disk_hung
                && heartbeat.lacking.binary_search(&self.shard()).is_err()
        };
        let is_healthy = |id| match id == self.record.id {
            true => {
                !control.stopping
                    && !control.disk_full
                    && !control.disk_hung
                    && !self.awaits_peer_replica()
            }
            false => {
                is_known(id)
                    && !self.is_far_behind(id)
                    && self.peer_replica(control, id).is_some_and(can_store)
            }
        };
        let voters = self.applied.members.voters.iter().filter(|id| is_healthy(**id));
        let nodes = Vec::from_iter(voters.map(|id| node_of(*id)));
        let misses =
            |a, b| control.links.up(a).is_some_and(|peer| peer.heartbeat.unreached.contains(&b));
        let is_cut =
            |a: &&NodeId| nodes.iter().any(|b| b < *a && (misses(**a, *b) || misses(*b, **a)));
        let linked = nodes.len() - nodes.iter().filter(is_cut).count();
        linked.max(nodes.len().min(self.applied.members.majority()))
    }

    /// Whether a follower lacks what this leader has flushed, and so can't stand in for another at once.
    pub(crate) fn is_far_behind(&self, id: ReplicaId) -> bool {
        let progress = self.raft.raft.prs().get(id).filter(|_| self.is_leader());
        progress.is_some_and(|progress| progress.matched.max(ORIGIN.index) < self.flushed.index)
    }

    /// The members after each change that is in the log, and not yet applied.
    pub(super) fn proposed_members(&self) -> Vec<Members> {
        let unapplied = self.raft.store().cache.iter().filter(|entry| {
            entry.index > self.applied.at.index && entry.entry_type != EntryType::EntryNormal
        });
        let mut members = self.applied.members.clone();
        let after = |entry: &Entry| {
            let change = ConfChange::parse_from_bytes(&entry.data).ok()?;
            members.date = members.next_date(Position { term: entry.term, index: entry.index });
            members.swap = Swap::begun_by(&change);
            members.voters.retain(|id| *id != change.node_id);
            members.learners.retain(|id| *id != change.node_id);
            match change.change_type {
                ConfChangeType::AddNode => members.voters.push(change.node_id),
                ConfChangeType::AddLearnerNode => members.learners.push(change.node_id),
                ConfChangeType::RemoveNode => {}
            }
            Some(members.clone())
        };
        unapplied.filter_map(after).collect()
    }

    /// Whether a change is under way behind which no command may be proposed.
    ///
    /// Either of two voters may have to go on alone, so no command may be committed behind the change
    /// by a majority that one of them is not in. And a third or fifth voter makes majorities with a
    /// minority of the earlier ones, so it must not get a command before it knows that it votes.
    pub(super) fn must_pause(&self) -> bool {
        let voters = &self.applied.members.voters;
        let present = voters.iter().filter(|id| !self.missing.contains(id));
        let pauses = |list: &Members| match list.voters.len() {
            2 => BTreeSet::from_iter(&list.voters) != present.clone().collect(),
            count => count % 2 == 1 && count > voters.len(),
        };
        self.raft.raft.has_pending_conf() && self.proposed_members().iter().any(pauses)
    }

    /// Whether it knows a change of members to be committed, and its record does not say so.
    pub(super) fn has_unsaved_change(&self) -> bool {
        let known = self.record.commit.max(self.applied.at.index);
        (known + 1..=self.raft.raft.raft_log.committed).any(|index| {
            let entry = self.raft.store().cached(index);
            entry.is_some_and(|entry| entry.entry_type != EntryType::EntryNormal)
        })
    }

    /// A member that can't catch up from the log. A new leader may need it to commit anything.
    pub(crate) fn needs_copy(&self, cx: &Context<M>) -> Option<ReplicaId> {
        let new = self.applied.members.learners.iter().filter(|id| self.missing.contains(id));
        let mut needy = new.copied().chain(self.raft.store().stranded.take());
        let to = needy
            .find(|id| self.election.claim.is_some() && cx.control.takes_copies(node_of(*id)))?;
        // The next sender may be unable to commit anything, so it must learn of this state first.
        // A voter that needs a copy itself never will, and what this leader has added since taking
        // charge may need that voter to be committed.
        let log = &self.raft.raft.raft_log;
        let due = if self.is_in_charge() { log.committed } else { log.last_index() };
        let has_it = |id: &ReplicaId| {
            let progress = self.raft.raft.prs().get(*id);
            progress.is_some_and(|it| {
                it.committed_index >= due || it.next_idx <= self.record.trimmed.index
            })
        };
        let voters = self.applied.members.voters.iter();
        let mut others =
            voters.filter(|id| **id != to && self.peer_replica(cx.control, **id).is_some());
        (!self.holds_still(cx) || others.all(has_it)).then_some(to)
    }

    /// Whether it leads with damage that has already cut a copy short. It can then send only a part
    /// of the next, so the state must stay as it is until a peer replica has sent the rest.
    pub(crate) fn holds_still(&self, cx: &Context<M>) -> bool {
        let needs_copy = |(id, progress): (&ReplicaId, &Progress)| {
            progress.matched < self.record.trimmed.index && cx.control.takes_copies(node_of(*id))
        };
        self.voting_damaged
            && self.has_failed_a_copy
            && self.applied.members.voters.len() > 1
            && self.raft.raft.prs().iter().any(needs_copy)
    }

    /// Whether its log goes on from `index`.
    pub(crate) fn can_feed_after(&self, index: u64) -> bool {
        (self.record.trimmed.index..=self.last().index).contains(&index)
    }

    /// A member now has the state up to `index`.
    pub(crate) fn copied(&mut self, id: ReplicaId, index: u64) {
        self.missing.remove(&id);
        self.raft.store().stranded.take();
        self.restart_progress(id, index);
    }

    /// Whether the voters are just the nodes that the map names.
    pub(crate) fn is_in_place(&self, control: &NodeControl) -> bool {
        let (homes, members) = (control.homes(self.shard()), &self.applied.members);
        self.missing.is_empty()
            && self.struck_out.is_empty()
            && members.learners.is_empty()
            && members.voters.len() == homes.len()
            && members.voters.iter().all(|id| homes.contains(&node_of(*id)))
    }

    pub(crate) fn reconcile(&mut self, cx: &mut Context<M>) {
        if self.election.claim.is_none()
            || !self.is_in_charge()
            || self.is_in_place(cx.control)
            || self.raft.raft.has_pending_conf()
            || cx.shared.reserve_spent
        {
            return;
        }
        // Commands that have been taken go ahead of the change.
        self.submit_batch(cx);
        let change = self.next_change(cx).and_then(|wanted| match self.applied.members.swap {
            Some(swap) => self.end_of_swap(cx, swap, wanted),
            None => Some(wanted),
        });
        if let Some(change) = change {
            tracing::debug!(
                shard = self.shard(),
                node = node_of(change.node_id),
                ?change.change_type,
                "changing members"
            );
            self.propose_change(change);
        }
    }

    /// Whether a voter that is missing may be removed. It may yet come back with its data, and would
    /// then help to commit its own removal, so the others must be able to go on without it.
    fn can_do_without(&self, cx: &Context<M>, lost: ReplicaId) -> bool {
        let members = &self.applied.members;
        // Of five replicas, three voters would save a command on two disks.
        let least = cx.control.homes(self.shard()).len().div_ceil(2).min(members.majority());
        let majority_after = (members.voters.len() - 1) / 2 + 1;
        self.has_stand_ins(cx) && (majority_after >= least || self.overruled.contains(&lost))
    }

    /// Whether a majority has all that is committed, and can store more.
    fn has_stand_ins(&self, cx: &Context<M>) -> bool {
        let members = &self.applied.members;
        let committed = self.raft.raft.raft_log.committed;
        let stands_in = |id| {
            let can_store =
                |peer: &Peer| !peer.heartbeat.reserve_spent && !peer.heartbeat.disk_hung;
            id == self.record.id
                || self.peer_replica(cx.control, id).is_some_and(can_store)
                    && self.raft.raft.prs().get(id).is_some_and(|it| it.matched >= committed)
        };
        members.is_quorum(stands_in)
    }

    pub(super) fn is_home(&self, cx: &Context<M>, id: ReplicaId) -> bool {
        cx.control.homes(self.shard()).contains(&node_of(id))
    }

    /// Whether a member is at most a little behind, and has the log up to `least`.
    pub(super) fn keeps_up(&self, cx: &Context<M>, id: ReplicaId, least: u64) -> bool {
        let progress = self.raft.raft.prs().get(id);
        id == self.record.id
            || self.peer_replica(cx.control, id).and(progress).is_some_and(|progress| {
                progress.state == ProgressState::Replicate
                    && progress.matched + 64 >= self.applied.at.index
                    && progress.matched >= least
            })
    }

    pub(super) fn is_down(&self, cx: &Context<M>, id: ReplicaId) -> bool {
        let is_stuck = |Peer { heartbeat, .. }: &Peer| {
            heartbeat.disk_hung || heartbeat.disk_full && !self.keeps_up(cx, id, self.changed_at)
        };
        id != self.record.id && self.peer_replica(cx.control, id).is_none_or(is_stuck)
    }

    /// A leader that must go hands over first. A working voter stays while another is down.
    pub(super) fn may_leave(&self, cx: &Context<M>, id: ReplicaId) -> bool {
        let voters = &self.applied.members.voters;
        let mut rest = voters.iter().filter(|it| **it != id);
        voters.len() > cx.control.homes(self.shard()).len()
            && !self.is_home(cx, id)
            && id != self.record.id
            && (self.is_down(cx, id) || rest.all(|it| self.keeps_up(cx, *it, self.changed_at)))
    }

    fn next_change(&self, cx: &Context<M>) -> Option<ConfChange> {
        let change =
            |change_type, node_id| ConfChange { change_type, node_id, ..ConfChange::default() };
        let (homes, members) = (cx.control.homes(self.shard()), &self.applied.members);
        let is_home = |id: &ReplicaId| self.is_home(cx, *id);
        // A voter that has lost its replica has lost its votes. It comes back under a new id.
        let is_lost = |id: &&ReplicaId| self.missing.contains(id) && self.can_do_without(cx, **id);
        let lost = members.voters.iter().find(is_lost).or(self.struck_out.first());
        if let Some(id) = lost.or(members.learners.iter().find(|id| !is_home(id))) {
            return Some(change(self.salvaging_change(*id), *id));
        }
        if let Some(id) =
            members.learners.iter().find(|id| self.keeps_up(cx, **id, self.changed_at))
        {
            let leaver = self.leaver_for(cx, *id).unwrap_or_default();
            return Some(ConfChange { id: leaver, ..change(ConfChangeType::AddNode, *id) });
        }
        if let Some(id) = members.voters.iter().find(|id| self.may_leave(cx, **id)) {
            return Some(change(ConfChangeType::RemoveNode, *id));
        }
        let mut new = homes.iter().filter(|node| !members.all().any(|id| node_of(id) == **node));
        let date = members.next_date(Position { term: self.term(), index: self.last().index + 1 });
        let add = |node: &NodeId| change(ConfChangeType::AddLearnerNode, replica_id(*node, date));
        if let Some(node) = new.clone().find(|node| cx.control.takes_copies(**node)) {
            return Some(add(node));
        }
        // A lost voter that could be rebuilt stays only to keep the majority as large as it is. A
        // replica that can't be built for now does that just as well, so it takes its place.
        let is_held_up = |id: &ReplicaId| {
            self.missing.contains(id) && is_home(id) && cx.control.takes_copies(node_of(*id))
        };
        if !members.voters.iter().any(is_held_up) || !self.has_stand_ins(cx) {
            return None;
        }
        match members.learners.first() {
            Some(id) => (!cx.control.takes_copies(node_of(*id)))
                .then(|| change(ConfChangeType::AddNode, *id)),
            None => new.next().map(add),
        }
    }

    pub(super) fn change_members(&mut self, entry: &Entry) {
        let Ok(mut change) = ConfChange::parse_from_bytes(&entry.data) else {
            return self.kv.mark_lost();
        };
        if self.has_struck_out() {
            // It has given up the majority that a swap would need, and perhaps the leaver.
            change.clear_id();
        }
        self.struck_out.retain(|id| *id != change.node_id);
        self.changed_at = entry.index;
        let at = Position { term: entry.term, index: entry.index };
        self.apply_change(&change, self.applied.members.next_date(at));
        if self.is_own_removal(entry) {
            self.removal = Some(at);
        }
    }

    fn is_own_removal(&self, entry: &Entry) -> bool {
        let removes_it = |it: ConfChange| {
            (it.change_type, it.node_id) == (ConfChangeType::RemoveNode, self.record.id)
        };
        entry.entry_type != EntryType::EntryNormal
            && ConfChange::parse_from_bytes(&entry.data).is_ok_and(removes_it)
    }

    pub(super) fn apply_change(&mut self, change: &ConfChange, date: u64) {
        let Ok(state) = self.reconfigure(change) else { return };
        self.applied.members = Members {
            date,
            voters: [state.voters, state.learners_next].concat(),
            learners: state.learners,
            swap: Swap::begun_by(change),
        };
        self.applied.members.voters.sort_unstable();
        self.applied.members.learners.sort_unstable();
        self.missing.remove(&change.node_id);
        self.removed |=
            change.change_type == ConfChangeType::RemoveNode && change.node_id == self.record.id;
    }
}
