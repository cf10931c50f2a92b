//! A replica's Raft node and log, and how far it has stored, applied and flushed that log.

use std::collections::VecDeque;

use protobuf::Message as _;
use raft::eraftpb::{ConfChange, ConfChangeType, Entry, EntryType, Message};
use raft::{ProgressState, RawNode, StateRole};

use super::log::{Keep, Log};
use crate::context::Context;
use crate::disk::Slot;
use crate::frame::{Item, RaftMessage};
use crate::old_entries::OldEntries;
use crate::stored::{
    Checkpoint, Members, ORIGIN, Position, ReplicaId, ReplicaRecord, Swap, node_of,
};
use crate::{Event, Fate, Machine, ShardId, Token};

/// Raft repeats a probe for each heartbeat that is answered, so it must not carry a whole backlog.
const PROBE_BYTES: u64 = 1 << 10;

pub(crate) struct Replica {
    pub(super) raft: RawNode<Log>,
    pub record: ReplicaRecord,
    pub applied: Checkpoint,
    /// What the store holds, and what it will hold once the flush under way ends.
    pub(super) flushed: Position,
    pub(super) sealed: Option<(Position, u64)>,
    pub(super) flushed_commands: u64,
    /// Raft's rounds that wait for a write to the log.
    pub(super) unsynced: VecDeque<Unsynced>,
    /// This node's disk has the log up to here. What is applied may be further.
    pub(super) durable: u64,
    /// The writes to come, and how far each takes that.
    pub(super) appends: VecDeque<(u64, u64)>,
    /// Every replica has the log up to here.
    pub(super) shared: u64,
    /// A backup has the log up to here, and waits for the rest.
    pub keep_after: u64,
}

/// One of Raft's rounds, with the messages that wait for its write.
pub(super) struct Unsynced {
    pub write: u64,
    pub round: u64,
    pub messages: Vec<Message>,
}

impl Replica {
    pub(crate) fn shard(&self) -> ShardId {
        self.record.shard
    }

    pub(super) fn slot(&self) -> Slot {
        self.raft.store().slot
    }

    pub(crate) fn term(&self) -> u64 {
        self.raft.raft.term
    }

    pub(crate) fn is_leader(&self) -> bool {
        self.raft.raft.state == StateRole::Leader
    }

    pub(crate) fn last(&self) -> Position {
        let log = &self.raft.raft.raft_log;
        Position { term: log.last_term(), index: log.last_index() }
    }

    /// Whether a copy of the state at `at` would tell it nothing new.
    pub(crate) fn holds(&self, at: Position) -> bool {
        let log = &self.raft.raft.raft_log;
        at.index <= log.committed || log.match_term(at.index, at.term)
    }

    /// Whether a follower waits for old entries.
    pub(crate) fn is_starved(&self) -> bool {
        self.raft.store().wanted.get().is_some()
    }

    /// The read that gets them.
    pub(crate) fn take_wanted(&self) -> Option<OldEntries> {
        self.raft.store().take_wanted()
    }

    /// Sends old entries to the followers that wait for them, and notes what is wanted next.
    pub(crate) fn feed_laggards(&mut self, old: OldEntries) {
        self.raft.store().wanted.take();
        self.raft.mut_store().old = (old.slot == self.slot()).then_some(old);
        let cached = self.raft.store().before.index;
        // The second pass finds what they lack after that.
        for _ in 0..2 {
            for id in self.applied.members.all().filter(|id| *id != self.record.id) {
                if self.raft.raft.state == StateRole::Leader
                    && self.raft.raft.prs().get(id).is_some_and(|it| it.next_idx <= cached)
                {
                    self.raft.raft.send_append(id);
                }
            }
        }
        self.raft.mut_store().old = None;
    }

    /// Whether it leads a follower that is within reach, and has yet to get flushed entries.
    pub(crate) fn feeds_laggard<M: Machine>(&self, cx: &Context<M>) -> bool {
        let mut followers = self.raft.raft.prs().iter().filter(|(id, _)| {
            cx.control.links.up(node_of(**id)).is_some_and(|peer| !peer.heartbeat.disk_full)
        });
        self.is_leader() && followers.any(|(_, progress)| progress.matched < self.flushed.index)
    }

    /// Whether it would take a while to apply what it knows to be committed.
    pub(crate) fn is_behind(&self) -> bool {
        self.raft.raft.raft_log.committed > self.applied.at.index + 64
    }

    /// Whether it keeps much flushed log for a replica that is behind.
    pub(crate) fn holds_log(&self) -> bool {
        self.flushed.index > self.record.trimmed.index + 256
    }

    pub(crate) fn is_synced(&self) -> bool {
        self.unsynced.is_empty()
    }

    /// Lets a leader apply what its followers have committed without it. Raft would wait for its own
    /// disk as well. Calling committed entries persisted adds to no majority that they lacked.
    pub(super) fn pass_own_disk(&mut self) {
        let committed = self.raft.raft.raft_log.committed;
        if self.is_leader()
            && committed > self.raft.raft.raft_log.persisted
            && !self.raft.raft.has_pending_conf()
            && let Ok(term) = self.raft.raft.raft_log.term(committed)
        {
            self.raft.raft.on_persist_entries(committed, term);
        }
    }

    /// The log's writes up to this one are durable.
    pub(crate) fn synced<M: Machine>(&mut self, cx: &mut Context<M>, write: u64) {
        while let Some((_, last)) = self.appends.pop_front_if(|(after, _)| *after <= write) {
            self.durable = last;
        }
        while let Some(done) = self.unsynced.pop_front_if(|round| round.write <= write) {
            self.raft.on_persist_ready(done.round);
            self.send(cx, done.messages);
        }
    }

    pub(super) fn send<M: Machine>(
        &self,
        cx: &mut Context<M>,
        messages: impl IntoIterator<Item = Message>,
    ) {
        let shared = if self.is_leader() { self.shared } else { 0 };
        for mut message in messages {
            let is_probed =
                |to| self.raft.raft.prs().get(to).map(|it| it.state) == Some(ProgressState::Probe);
            if message.entries.len() > 1 && is_probed(message.to) {
                let mut entries = message.take_entries().into_vec();
                raft::util::limit_size(&mut entries, Some(PROBE_BYTES));
                message.entries = entries.into();
            }
            if let Some(message) = RaftMessage::pack(message, shared) {
                cx.send(node_of(message.to), &Item::Raft(self.shard(), message));
            }
        }
    }

    pub(super) fn needed_after(&self, keep: Keep) -> u64 {
        match keep {
            Keep::ForAll => self.shared.min(self.keep_after),
            Keep::ForReplicas => self.shared,
            Keep::Nothing => u64::MAX,
        }
    }

    /// The size of the flushed entries that it keeps for those that are behind.
    pub(crate) fn kept_bytes(&self, keep: Keep) -> u64 {
        let after = self.needed_after(keep).max(self.record.trimmed.index);
        self.raft.store().bytes_between(after, self.flushed.index)
    }

    /// Whether it leads, has applied all earlier terms, and is not handing over.
    pub(super) fn is_in_charge(&self) -> bool {
        self.is_leader()
            && self.applied.at.term == self.term()
            && self.raft.raft.lead_transferee.is_none()
    }

    /// Forgets what a follower had, and probes its log at `index`.
    pub(super) fn restart_progress(&mut self, id: ReplicaId, index: u64) {
        if let Some(progress) = self.raft.raft.mut_prs().get_mut(id) {
            progress.become_probe();
            (progress.matched, progress.committed_index, progress.next_idx) = (0, 0, index + 1);
        }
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

    /// Whether it knows a change of members to be committed, and its record does not say so.
    pub(super) fn has_unsaved_change(&self) -> bool {
        let known = self.record.commit.max(self.applied.at.index);
        (known + 1..=self.raft.raft.raft_log.committed).any(|index| {
            let entry = self.raft.store().cached(index);
            entry.is_some_and(|entry| entry.entry_type != EntryType::EntryNormal)
        })
    }

    /// Whether its log goes on from `index`.
    pub(crate) fn can_feed_after(&self, index: u64) -> bool {
        (self.record.trimmed.index..=self.last().index).contains(&index)
    }

    /// Its term and vote.
    pub(crate) fn promises(&self) -> (u64, u64) {
        (self.term(), self.raft.raft.vote)
    }

    pub(crate) fn has_applied_all(&self) -> bool {
        self.applied.at.index >= self.raft.raft.raft_log.committed
    }

    pub(super) fn is_home<M: Machine>(&self, cx: &Context<M>, id: ReplicaId) -> bool {
        cx.control.homes(self.shard()).contains(&node_of(id))
    }

    pub(super) fn is_own_removal(&self, entry: &Entry) -> bool {
        let removes_it = |it: ConfChange| {
            (it.change_type, it.node_id) == (ConfChangeType::RemoveNode, self.record.id)
        };
        entry.entry_type != EntryType::EntryNormal
            && ConfChange::parse_from_bytes(&entry.data).is_ok_and(removes_it)
    }

    /// A replica strikes out others, and promotes only itself.
    pub(super) fn salvaging_change(&self, id: ReplicaId) -> ConfChangeType {
        if id == self.record.id { ConfChangeType::AddNode } else { ConfChangeType::RemoveNode }
    }

    /// Starts the round of heartbeats called `name`.
    pub(super) fn confirm_leader(&mut self, name: Vec<u8>) {
        let raft = &mut self.raft.raft;
        if raft.commit_to_current_term() {
            return self.raft.read_index(name);
        }
        // Raft would drop the request, for fear that its commit index is behind. It serves only
        // because that is not so, and the round is Raft's own.
        let entries = vec![Entry { data: name.into(), ..Entry::default() }].into();
        let (index, id) = (raft.raft_log.committed, raft.id);
        raft.read_only.add_request(index, Message { entries, ..Message::default() }, id);
        raft.bcast_heartbeat();
    }

    pub(super) fn fail<M: Machine>(
        &self,
        cx: &mut Context<M>,
        tokens: impl IntoIterator<Item = Token>,
        fate: Fate,
    ) {
        let shard = self.shard();
        tokens
            .into_iter()
            .for_each(|token| cx.shared.report(shard, Event::Failed { shard, token, fate }));
    }
}
