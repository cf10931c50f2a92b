//! Which members a group has, and which of them answer. A leader moves them toward the map, one
//! change at a time.

mod lost;
mod swap;

use std::collections::BTreeSet;

use protobuf::Message as _;
use raft::ProgressState;
use raft::eraftpb::{ConfChange, ConfChangeType, Entry};

use super::replica::Replica;
use super::term_bump::term_bump_of;
use crate::context::Context;
use crate::control::NodeControl;
use crate::links::Peer;
use crate::stored::{Members, Position, ReplicaId, Swap, node_of, replica_id};
use crate::{Machine, NodeId, node_of_host};

#[derive(Default)]
pub(crate) struct Membership {
    /// The index of the last change of members that it has applied, or a later one.
    changed_at: u64,
    /// Members whose nodes say that they have no such replica.
    missing: BTreeSet<ReplicaId>,
    /// Lost voters that are struck out here, and that the log has yet to remove. A learner that has
    /// made itself a voter comes first, until the log has promoted it.
    struck_out: Vec<ReplicaId>,
    /// Voters that an operator has given up.
    overruled: BTreeSet<ReplicaId>,
    /// It has struck out its only peer replica, and no operator has said that one disk will do.
    went_alone: bool,
    /// It is no longer a member.
    pub removed: bool,
    /// The entry that removed it, if it knows that to be committed.
    pub removal: Option<Position>,
}

/// The voter in another lane of the same node as `id`, if there is one.
fn sibling_of(voters: &[ReplicaId], id: ReplicaId) -> Option<ReplicaId> {
    let node = |id| node_of_host(node_of(id));
    voters.iter().copied().find(|other| node_of(*other) != node_of(id) && node(*other) == node(id))
}

fn has_siblings(voters: &[ReplicaId]) -> bool {
    voters.iter().any(|id| sibling_of(voters, *id).is_some())
}

impl Membership {
    pub(super) fn new(changed_at: u64) -> Self {
        Self { changed_at, ..Self::default() }
    }

    pub(crate) fn note_missing(&mut self, replica: &Replica, id: ReplicaId) {
        if replica.applied.members.all().any(|member| member == id) {
            self.missing.insert(id);
        }
    }

    /// A message has come from this member.
    pub(super) fn note_heard(&mut self, id: ReplicaId) {
        self.missing.remove(&id);
    }

    /// A node has answered that it has no replica.
    pub(super) fn note_absent(&mut self, replica: &Replica, node: NodeId) {
        self.missing
            .extend(replica.applied.members.voters.iter().filter(|id| node_of(**id) == node));
    }

    pub(super) fn is_missing(&self, id: ReplicaId) -> bool {
        self.missing.contains(&id)
    }

    pub(super) fn has_missing(&self) -> bool {
        !self.missing.is_empty()
    }

    /// A node has a replica, whichever it is.
    pub(super) fn note_present(&mut self, node: NodeId) {
        self.missing.retain(|id| node_of(*id) != node);
    }

    /// Followers don't speak to each other, so one that missed a peer replica's return goes by the word of
    /// both that node and the leader.
    pub(super) fn note_returns<M: Machine>(&mut self, cx: &Context<M>, replica: &Replica) {
        let shard = replica.shard();
        if cx
            .control
            .directory
            .get(&shard)
            .is_some_and(|(_, it)| it.whole && it.term == replica.term())
        {
            let is_back = |node| {
                let has_one = |peer: &Peer| peer.heartbeat.lacking.binary_search(&shard).is_err();
                cx.control.homes(shard).contains(&node)
                    && cx.control.links.up(node).is_some_and(has_one)
            };
            self.missing.retain(|id| self.overruled.contains(id) || !is_back(node_of(*id)));
        }
    }

    /// Takes in another replica's list. One from before a term bump that this replica's log has made says
    /// nothing, since it may be of a history that was given up.
    pub(crate) fn hear_members(&mut self, replica: &Replica, members: &Members) {
        self.removed |= members.have_removed(replica.record.id)
            && members.date >= term_bump_of(replica.last().term);
    }

    /// Another member's node, if that member can be expected to answer.
    pub(super) fn peer_replica<'a>(
        &self,
        replica: &Replica,
        control: &'a NodeControl,
        id: ReplicaId,
    ) -> Option<&'a Peer> {
        let peer = control.links.up(node_of(id)).filter(|_| !self.missing.contains(&id))?;
        (peer.heartbeat.map_version > 0
            && peer.heartbeat.waiting.binary_search(&replica.shard()).is_err())
        .then_some(peer)
    }

    /// How many voters are this replica, or answer and pass `test`.
    pub(super) fn voters_heard<M: Machine>(
        &self,
        cx: &Context<M>,
        replica: &Replica,
        test: impl Fn(&Peer) -> bool,
    ) -> usize {
        let voters = replica.applied.members.voters.iter();
        voters
            .filter(|id| {
                **id == replica.record.id
                    || self.peer_replica(replica, cx.control, **id).is_some_and(&test)
            })
            .count()
    }

    /// Whether the voters that answer, with this replica, are on as many machines as the shard should be.
    pub(super) fn is_whole<M: Machine>(&self, cx: &Context<M>, replica: &Replica) -> bool {
        let voters = &replica.applied.members.voters;
        let is_heard = |id: ReplicaId| {
            id == replica.record.id || self.peer_replica(replica, cx.control, id).is_some()
        };
        let is_second = |id| sibling_of(voters, id).is_some_and(|it| it < id && is_heard(it));
        voters.iter().filter(|id| is_heard(**id) && !is_second(**id)).count()
            >= cx.control.homes(replica.shard()).len()
    }

    /// Whether a quorum answers and passes `test`. This replica is in it if it `counts`.
    pub(super) fn hears_quorum<M: Machine>(
        &self,
        cx: &Context<M>,
        replica: &Replica,
        counts: bool,
        test: impl Fn(&Peer) -> bool,
    ) -> bool {
        replica.applied.members.is_quorum(|id| match id == replica.record.id {
            true => counts,
            false => self.peer_replica(replica, cx.control, id).is_some_and(&test),
        })
    }

    /// How many voters are within reach, stay, and may store a command. A wiped node says what it lacks
    /// before any probe has found that out, but only of the shards that the map gives it. So a voter
    /// that is being moved away counts once it has answered this leader.
    ///
    /// Two voters that don't reach each other count as one, since they can't go on together without
    /// this node. They do still help it to a majority.
    pub(crate) fn healthy_voters(&self, replica: &Replica, control: &NodeControl) -> usize {
        let is_known = |id| {
            control.homes(replica.shard()).contains(&node_of(id))
                || replica.raft.raft.prs().get(id).is_some_and(|progress| progress.matched > 0)
        };
        let can_store = |Peer { heartbeat, .. }: &Peer| {
            !heartbeat.stopping
                && !heartbeat.disk_full
                && !heartbeat.disk_hung
                && heartbeat.lacking.binary_search(&replica.shard()).is_err()
        };
        let is_healthy = |id| match id == replica.record.id {
            true => {
                !control.stopping
                    && !control.disk_full
                    && !control.disk_hung
                    && !self.awaits_peer_replica(replica)
            }
            false => {
                is_known(id)
                    && !replica.is_far_behind(id)
                    && self.peer_replica(replica, control, id).is_some_and(can_store)
            }
        };
        let voters = replica.applied.members.voters.iter().filter(|id| is_healthy(**id));
        let nodes = Vec::from_iter(voters.map(|id| node_of(*id)));
        let misses =
            |a, b| control.links.up(a).is_some_and(|peer| peer.heartbeat.unreached.contains(&b));
        let is_cut =
            |a: &&NodeId| nodes.iter().any(|b| b < *a && (misses(**a, *b) || misses(*b, **a)));
        let linked = nodes.len() - nodes.iter().filter(is_cut).count();
        linked.max(nodes.len().min(replica.applied.members.majority()))
    }

    /// Whether a change is under way behind which no command may be proposed.
    ///
    /// Either of two voters may have to go on alone, so no command may be committed behind the change
    /// by a majority that one of them is not in. And a third or fifth voter makes majorities with a
    /// minority of the earlier ones, so it must not get a command before it knows that it votes.
    pub(super) fn must_pause(&self, replica: &Replica) -> bool {
        let voters = &replica.applied.members.voters;
        let present = voters.iter().filter(|id| !self.missing.contains(id));
        let pauses = |list: &Members| match list.voters.len() {
            2 => BTreeSet::from_iter(&list.voters) != present.clone().collect(),
            count => count % 2 == 1 && count > voters.len(),
        };
        replica.raft.raft.has_pending_conf() && replica.proposed_members().iter().any(pauses)
    }

    /// Whether the voters are just the nodes that the map names.
    pub(crate) fn is_in_place(&self, replica: &Replica, control: &NodeControl) -> bool {
        let (homes, members) = (control.homes(replica.shard()), &replica.applied.members);
        self.missing.is_empty()
            && self.struck_out.is_empty()
            && members.learners.is_empty()
            && members.voters.len() == homes.len()
            && members.voters.iter().all(|id| homes.contains(&node_of(*id)))
    }

    /// A member now has the state up to `index`.
    pub(crate) fn copied(&mut self, replica: &mut Replica, id: ReplicaId, index: u64) {
        self.missing.remove(&id);
        replica.raft.store().stranded.take();
        replica.restart_progress(id, index);
    }

    /// Messages to or from a node may have been lost. If it `restarted`, so may its promises.
    pub(crate) fn reprobe(&mut self, replica: &mut Replica, node: NodeId, restarted: bool) {
        if restarted {
            self.note_present(node);
        }
        let Some(id) =
            replica.applied.members.all().find(|id| node_of(*id) == node && replica.is_leader())
        else {
            return;
        };
        if restarted {
            replica.restart_progress(id, replica.last().index);
        } else {
            replica.raft.report_unreachable(id);
        }
    }

    /// Whether a voter that is missing may be removed. It may yet come back with its data, and would
    /// then help to commit its own removal, so the others must be able to go on without it.
    fn can_do_without<M: Machine>(
        &self,
        cx: &Context<M>,
        replica: &Replica,
        lost: ReplicaId,
    ) -> bool {
        let members = &replica.applied.members;
        // Of five replicas, three voters would save a command on two disks.
        let least = cx.control.homes(replica.shard()).len().div_ceil(2).min(members.majority());
        let majority_after = (members.voters.len() - 1) / 2 + 1;
        self.has_stand_ins(cx, replica)
            && (majority_after >= least || self.overruled.contains(&lost))
    }

    /// Whether a majority has all that is committed, and can store more.
    fn has_stand_ins<M: Machine>(&self, cx: &Context<M>, replica: &Replica) -> bool {
        let members = &replica.applied.members;
        let committed = replica.raft.raft.raft_log.committed;
        let stands_in = |id| {
            let can_store =
                |peer: &Peer| !peer.heartbeat.reserve_spent && !peer.heartbeat.disk_hung;
            id == replica.record.id
                || self.peer_replica(replica, cx.control, id).is_some_and(can_store)
                    && replica.raft.raft.prs().get(id).is_some_and(|it| it.matched >= committed)
        };
        members.is_quorum(stands_in)
    }

    /// Whether a member is at most a little behind, and has the log up to `least`.
    pub(super) fn keeps_up<M: Machine>(
        &self,
        cx: &Context<M>,
        replica: &Replica,
        id: ReplicaId,
        least: u64,
    ) -> bool {
        let progress = replica.raft.raft.prs().get(id);
        id == replica.record.id
            || self.peer_replica(replica, cx.control, id).and(progress).is_some_and(|progress| {
                progress.state == ProgressState::Replicate
                    && progress.matched + 64 >= replica.applied.at.index
                    && progress.matched >= least
            })
    }

    pub(super) fn is_down<M: Machine>(
        &self,
        cx: &Context<M>,
        replica: &Replica,
        id: ReplicaId,
    ) -> bool {
        let is_stuck = |Peer { heartbeat, .. }: &Peer| {
            heartbeat.disk_hung
                || heartbeat.disk_full && !self.keeps_up(cx, replica, id, self.changed_at)
        };
        id != replica.record.id && self.peer_replica(replica, cx.control, id).is_none_or(is_stuck)
    }

    /// A leader that must go hands over first. A working voter stays while another is down, unless its
    /// node has a second. Then only one of those two may go, or that node would be a majority alone.
    pub(super) fn may_leave<M: Machine>(
        &self,
        cx: &Context<M>,
        replica: &Replica,
        id: ReplicaId,
    ) -> bool {
        let voters = &replica.applied.members.voters;
        let mut rest = voters.iter().filter(|it| **it != id);
        let keeps_up = |id: &ReplicaId| self.keeps_up(cx, replica, *id, self.changed_at);
        let is_spare = match sibling_of(voters, id) {
            Some(sibling) => self.is_down(cx, replica, id) || keeps_up(&sibling),
            None => {
                voters.len() > cx.control.homes(replica.shard()).len()
                    && !has_siblings(voters)
                    && (self.is_down(cx, replica, id) || rest.all(keeps_up))
            }
        };
        is_spare && !replica.is_home(cx, id) && id != replica.record.id
    }

    pub(super) fn next_change<M: Machine>(
        &self,
        cx: &Context<M>,
        replica: &Replica,
    ) -> Option<ConfChange> {
        let change =
            |change_type, node_id| ConfChange { change_type, node_id, ..ConfChange::default() };
        let (homes, members) = (cx.control.homes(replica.shard()), &replica.applied.members);
        let is_home = |id: &ReplicaId| replica.is_home(cx, *id);
        // A voter that has lost its replica has lost its votes. It comes back under a new id.
        let is_lost =
            |id: &&ReplicaId| self.missing.contains(id) && self.can_do_without(cx, replica, **id);
        let lost = members.voters.iter().find(is_lost).or(self.struck_out.first());
        if let Some(id) = lost.or(members.learners.iter().find(|id| !is_home(id))) {
            return Some(change(replica.salvaging_change(*id), *id));
        }
        // Only one node at a time has two voters, and only within a swap. A shard's only copy stays
        // in its lane, since no other replica would know that it must not serve alone.
        let has_sibling = |id: &ReplicaId| sibling_of(&members.voters, *id).is_some();
        let must_wait = |id: &ReplicaId| {
            has_sibling(id) && (has_siblings(&members.voters) || self.awaits_peer_replica(replica))
        };
        let mut learners = members.learners.iter().filter(|id| !must_wait(id));
        if let Some(id) = learners.find(|id| self.keeps_up(cx, replica, **id, self.changed_at)) {
            let leaver = self.leaver_for(cx, replica, *id).unwrap_or_default();
            return Some(ConfChange { id: leaver, ..change(ConfChangeType::AddNode, *id) });
        }
        if let Some(id) = members.voters.iter().find(|id| self.may_leave(cx, replica, **id)) {
            return Some(change(ConfChangeType::RemoveNode, *id));
        }
        let mut new = homes.iter().filter(|node| !members.all().any(|id| node_of(id) == **node));
        let date =
            members.next_date(Position { term: replica.term(), index: replica.last().index + 1 });
        let add = |node: &NodeId| change(ConfChangeType::AddLearnerNode, replica_id(*node, date));
        if let Some(node) = new.clone().find(|node| cx.control.takes_copies(**node)) {
            return Some(add(node));
        }
        // A lost voter that could be rebuilt stays only to keep the majority as large as it is. A
        // replica that can't be built for now does that just as well, so it takes its place.
        let is_held_up = |id: &ReplicaId| {
            self.missing.contains(id) && is_home(id) && cx.control.takes_copies(node_of(*id))
        };
        if !members.voters.iter().any(is_held_up) || !self.has_stand_ins(cx, replica) {
            return None;
        }
        match members.learners.first() {
            Some(id) => (!cx.control.takes_copies(node_of(*id)) && !has_sibling(id))
                .then(|| change(ConfChangeType::AddNode, *id)),
            None => new.next().map(add),
        }
    }

    /// False if the entry can't be read.
    pub(super) fn change_members(&mut self, replica: &mut Replica, entry: &Entry) -> bool {
        let Ok(mut change) = ConfChange::parse_from_bytes(&entry.data) else {
            return false;
        };
        if self.has_struck_out() {
            // It has given up the majority that a swap would need, and perhaps the leaver.
            change.clear_id();
        }
        self.struck_out.retain(|id| *id != change.node_id);
        self.changed_at = entry.index;
        let at = Position { term: entry.term, index: entry.index };
        self.apply_change(replica, &change, replica.applied.members.next_date(at));
        if replica.is_own_removal(entry) {
            self.removal = Some(at);
        }
        true
    }

    pub(super) fn apply_change(&mut self, replica: &mut Replica, change: &ConfChange, date: u64) {
        let Ok(state) = replica.reconfigure(change) else { return };
        replica.applied.members = Members {
            date,
            voters: [state.voters, state.learners_next].concat(),
            learners: state.learners,
            swap: Swap::begun_by(change),
        };
        replica.applied.members.voters.sort_unstable();
        replica.applied.members.learners.sort_unstable();
        self.missing.remove(&change.node_id);
        self.removed |=
            change.change_type == ConfChangeType::RemoveNode && change.node_id == replica.record.id;
    }
}
