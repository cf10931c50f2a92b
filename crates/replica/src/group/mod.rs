//! One replica: a Raft node, its machine, and the requests that wait on it.
//!
//! Raft's own timers never run. Liveness is tracked per pair of nodes, and the host starts
//! elections and heartbeats from that, so an idle group costs nothing and every run repeats.

mod doubt;
mod election;
mod log;
mod members;
mod requests;

use std::cell::Cell;
use std::collections::{BTreeSet, VecDeque};

use bytes::Bytes;
use raft::eraftpb::{Entry, EntryType, HardState, Message, MessageType};
use raft::{RaftState, RawNode, StateRole, Storage};

pub(crate) use self::doubt::{Doubt, Evidence};
use self::election::Election;
use self::log::Log;
use self::requests::Requests;
use crate::context::Context;
use crate::disk::{LogOp, Slot, StateWrite, View};
use crate::frame::{Item, RaftMessage};
use crate::stored::{
    self, Checkpoint, MAP_GROUP, ORIGIN, Position, REPLICA_KEY, ReplicaId, ReplicaRecord, node_of,
};
use crate::{DiskError, Event, Kv, Machine, ShardId};

/// The map group's only key.
const MAP_KEY: &[u8] = b"map";

pub(crate) struct Group<M> {
    raft: RawNode<Log>,
    pub record: ReplicaRecord,
    /// `None` in the map group.
    pub machine: Option<M>,
    pub kv: Kv,
    pub applied: Checkpoint,
    /// What the store holds, and what it will hold once the flush under way ends.
    flushed: Position,
    sealed: Option<Position>,
    pub doubt: Doubt,
    pub election: Election,
    requests: Requests,
    /// Raft's rounds that wait for a write to the log.
    unsynced: VecDeque<Unsynced>,
    /// Every replica has the log up to here.
    shared: u64,
    /// Members whose nodes say that they have no such replica.
    missing: BTreeSet<ReplicaId>,
    /// Lost voters that an operator has struck out here, and that the log has yet to remove.
    struck_out: Vec<ReplicaId>,
    /// It is known to be damaged somewhere, and is kept only for its vote.
    pub limping: bool,
    /// It is no longer a member.
    pub removed: bool,
    /// It is on the host's list of groups to advance.
    pub queued: bool,
}

struct Unsynced {
    write: u64,
    round: u64,
    messages: Vec<Message>,
}

impl<M: Machine> Group<M> {
    /// Loads a replica, or creates it from its record's base.
    pub(crate) fn open(
        cx: &mut Context<M>,
        slot: Slot,
        mut record: ReplicaRecord,
    ) -> Result<Self, DiskError> {
        let flushed = match cx.disk.state.checkpoint(slot)? {
            Some(bytes) => Some(stored::decode::<Checkpoint>(&bytes)?),
            None if record.base.at == ORIGIN && record.base.commands == 0 => None,
            None => return Err(DiskError::Damaged("a shard's state is missing".into())),
        };
        let flushed = flushed
            .filter(|flushed| flushed.at > record.base.at)
            .unwrap_or_else(|| record.base.clone());
        let end = cx.disk.log.span(slot).map_or(record.trimmed.index + 1, |span| span.end);
        if flushed.at.index < record.trimmed.index {
            return Err(DiskError::Damaged("a shard's state is older than its log".into()));
        }
        let mut entries = Vec::new();
        if end > flushed.at.index + 1 {
            entries = cx.disk.log.entries(slot, flushed.at.index + 1..end, usize::MAX)?;
        }
        if end <= flushed.at.index
            || entries.first().is_some_and(|entry| entry.term < flushed.at.term)
        {
            // The log is older than the state, which is whole and committed. Start again from there.
            cx.ops.push(LogOp::Remove(slot));
            entries.clear();
            record.trimmed = flushed.at;
            record.doubted = true;
        }
        let last = entries.last().map_or(flushed.at.index, |entry| entry.index);
        let hard_state = HardState {
            term: record.term.max(flushed.at.term),
            vote: if record.term < flushed.at.term { record.id } else { record.vote },
            commit: record.commit.clamp(flushed.at.index, last),
            ..HardState::default()
        };
        let mut log = Log {
            initial: RaftState::new(hard_state, flushed.members.conf_state()),
            store: cx.disk.log.clone(),
            slot,
            read_budget_bytes: cx.read_budget_bytes.clone(),
            trimmed: record.trimmed,
            before: flushed.at,
            cache: VecDeque::new(),
            cache_bytes: 0,
            starved: Cell::new(false),
            stranded: Cell::new(None),
        };
        log.append(&entries);
        let config = raft::Config {
            applied: flushed.at.index,
            pre_vote: true,
            skip_bcast_commit: true,
            max_size_per_msg: 128 << 10,
            max_inflight_msgs: 64,
            max_committed_size_per_ready: 16 << 10,
            ..raft::Config::new(record.id)
        };
        let raft = RawNode::new(&config, log, &slog::Logger::root(slog::Discard, slog::o!()));
        let kv = Kv::new(cx.disk.state.clone(), slot);
        let machine = (record.shard != MAP_GROUP)
            .then(|| M::open(&cx.machines, record.shard, flushed.commands, &kv));
        if machine.is_none()
            && let Some(map) = kv.get(MAP_KEY)
        {
            cx.applied_map = Some(stored::decode(&map)?);
        }
        let mut group = Self {
            raft: raft.map_err(|error| DiskError::Damaged(error.to_string()))?,
            doubt: Doubt::new(!record.doubted),
            record,
            machine,
            kv,
            flushed: flushed.at,
            applied: flushed,
            sealed: None,
            election: Election::default(),
            requests: Requests::default(),
            unsynced: VecDeque::from([Unsynced {
                write: cx.next_write,
                round: 0,
                messages: Vec::new(),
            }]),
            shared: 0,
            missing: BTreeSet::new(),
            struck_out: Vec::new(),
            limping: false,
            removed: false,
            queued: false,
        };
        group.save(cx);
        Ok(group)
    }

    pub(crate) fn shard(&self) -> ShardId {
        self.record.shard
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

    pub(crate) fn receive(&mut self, cx: &mut Context<M>, message: RaftMessage) {
        let shared = message.shared;
        let Some(mut message) = message.unpack() else { return };
        if self.doubt.is_waiting() || !self.admits_vote(cx, &message) {
            return;
        }
        match message.msg_type {
            MessageType::MsgAppend
                if !message.entries.is_empty() && (cx.disk_full || cx.is_backed_up(8)) =>
            {
                return;
            }
            MessageType::MsgHeartbeat => message.commit = message.commit.min(self.last().index),
            _ => {}
        }
        self.shared = self.shared.max(shared);
        self.missing.remove(&message.from);
        // Raft refuses only answers from replicas that it has since removed.
        self.raft.step(message).ok();
    }

    pub(crate) fn has_work(&self) -> bool {
        self.raft.has_ready()
    }

    /// Whether a follower was refused old entries since the last call.
    pub(crate) fn take_starved(&self) -> bool {
        self.raft.store().starved.take()
    }

    /// Sends more old entries to the followers that are behind.
    pub(crate) fn feed_laggards(&mut self) {
        let cached = self.raft.store().before.index;
        for id in self.applied.members.all().filter(|id| *id != self.record.id) {
            if self.raft.raft.state == StateRole::Leader
                && self.raft.raft.prs().get(id).is_some_and(|progress| progress.next_idx <= cached)
            {
                self.raft.raft.send_append(id);
            }
        }
    }

    /// Whether it leads a follower that is within reach, and has yet to get flushed entries.
    pub(crate) fn feeds_laggard(&self, cx: &Context<M>) -> bool {
        let mut followers =
            self.raft.raft.prs().iter().filter(|(id, _)| {
                cx.links.up(node_of(**id)).is_some_and(|peer| !peer.beat.disk_full)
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

    /// Carries out one round of what Raft wants: send, write, apply.
    pub(crate) fn advance(&mut self, cx: &mut Context<M>) {
        self.submit_barriers(cx);
        if !self.raft.has_ready() {
            return;
        }
        let mut ready = self.raft.ready();
        if self.is_leader() {
            let matched = self.raft.raft.prs().iter().map(|(_, progress)| progress.matched);
            self.shared = matched.min().unwrap_or(0).min(self.raft.raft.raft_log.committed);
        }
        self.send(cx, ready.take_messages());
        let entries = ready.take_entries();
        // The commit index is saved with a change of members, so that a restart can't fall two
        // changes behind the log. Otherwise it is learnt again.
        let must_save = (self.term(), self.raft.raft.vote) != (self.record.term, self.record.vote)
            || entries.iter().any(|entry| entry.entry_type != EntryType::EntryNormal);
        if !entries.is_empty() {
            self.raft.mut_store().append(&entries);
            cx.ops.push(LogOp::Append(self.kv.slot(), entries));
        }
        if must_save {
            self.save(cx);
        }
        // An answer to a heartbeat promises nothing, so reads go on over a slow or full disk.
        let mut messages = ready.take_persisted_messages();
        self.send(
            cx,
            messages
                .extract_if(.., |message| message.msg_type == MessageType::MsgHeartbeatResponse),
        );
        let write = if ready.must_sync() {
            cx.next_write
        } else {
            self.unsynced.back().map_or(0, |last| last.write)
        };
        self.unsynced.push_back(Unsynced { write, round: ready.number(), messages });
        let (committed, read_states) = (ready.take_committed_entries(), ready.take_read_states());
        let role_changed = ready.ss().is_some();
        self.raft.advance_append_async(ready);
        self.synced(cx, 0);

        for entry in committed {
            self.apply(cx, entry);
        }
        if self.kv.is_lost() {
            return;
        }
        self.raft.advance_apply_to(self.applied.at.index);
        let needed = if self.is_leader() { self.shared } else { u64::MAX };
        self.raft.mut_store().evict(self.applied.at.index, needed);
        self.settle_barriers(cx, read_states);
        if role_changed || must_save || self.election.claim.is_some_and(|claim| !claim.serving) {
            self.review(cx);
        }
    }

    /// The log's writes up to this one are durable.
    pub(crate) fn synced(&mut self, cx: &mut Context<M>, write: u64) {
        while let Some(done) = self.unsynced.pop_front_if(|round| round.write <= write) {
            self.raft.on_persist_ready(done.round);
            self.send(cx, done.messages);
        }
    }

    fn send(&self, cx: &mut Context<M>, messages: impl IntoIterator<Item = Message>) {
        let shared = if self.is_leader() { self.shared } else { 0 };
        for message in messages.into_iter().filter_map(|message| RaftMessage::pack(message, shared))
        {
            cx.links.send(node_of(message.to), &Item::Raft(self.shard(), message));
        }
    }

    fn apply(&mut self, cx: &mut Context<M>, entry: Entry) {
        if self.kv.is_lost() {
            return;
        }
        let at = Position { term: entry.term, index: entry.index };
        let mut tokens = self.take_proposers(cx, at).into_iter();
        cx.unflushed_bytes += entry.data.len() as u64;
        if entry.entry_type != EntryType::EntryNormal {
            self.change_members(&entry);
            self.record.commit = self.record.commit.max(entry.index);
            self.save_without_promises(cx);
        } else {
            let mut rest = &entry.data[..];
            while let Ok((command, after)) = postcard::take_from_bytes::<&[u8]>(rest) {
                rest = after;
                let Some(output) = self.execute(cx, entry.data.slice_ref(command)) else {
                    continue;
                };
                if self.kv.is_lost() {
                    return self.fail(cx, tokens, crate::Fate::Unknown);
                }
                let (shard, index) = (self.shard(), self.applied.commands);
                cx.events.push_back(Event::Applied { shard, index, output, token: tokens.next() });
            }
        }
        self.applied.at = at;
    }

    fn execute(&mut self, cx: &mut Context<M>, command: Bytes) -> Option<M::Output> {
        self.applied.commands += 1;
        if let Some(machine) = &mut self.machine {
            return Some(machine.apply(self.applied.commands, &command, &mut self.kv));
        }
        cx.applied_map = stored::decode(&command).ok();
        self.kv.put(MAP_KEY, command);
        None
    }

    /// Queues its record for the next write to the log.
    fn save(&mut self, cx: &mut Context<M>) {
        let raft = &self.raft.raft;
        (self.record.term, self.record.vote) = (raft.term, raft.vote);
        self.record.commit = raft.raft_log.committed;
        self.save_without_promises(cx);
    }

    /// Freezes what was applied since the last flush, if anything was.
    pub(crate) fn seal(&mut self) -> Option<StateWrite> {
        if self.applied.at == self.flushed {
            return None;
        }
        if let Some(machine) = &mut self.machine {
            machine.flush(&mut self.kv);
        }
        let (keys, records) = self.kv.seal();
        self.sealed = Some(self.applied.at);
        let checkpoint = Some(stored::encode(&self.applied).into());
        (!self.kv.is_lost()).then(|| StateWrite { slot: self.kv.slot(), checkpoint, keys, records })
    }

    /// The state as it is now, to be read on another thread.
    pub(crate) fn pin(&mut self) -> (Checkpoint, View) {
        if let Some(machine) = &mut self.machine {
            machine.flush(&mut self.kv);
        }
        (self.applied.clone(), self.kv.view())
    }

    pub(crate) fn flush_done(&mut self) {
        if let Some(sealed) = self.sealed.take() {
            self.flushed = sealed;
            self.kv.release();
        }
    }

    /// Drops the entries that are flushed and, unless `forced`, that every replica has.
    pub(crate) fn trim(&mut self, cx: &mut Context<M>, forced: bool) {
        let index = self.flushed.index.min(if forced { u64::MAX } else { self.shared });
        if index > self.record.trimmed.index
            && let Ok(term) = self.raft.store().term(index)
        {
            self.record.trimmed = Position { term, index };
            let log = self.raft.mut_store();
            log.evict(index, index);
            log.trimmed = self.record.trimmed;
            cx.ops.push(LogOp::Trim(self.kv.slot(), index));
            self.save_without_promises(cx);
        }
    }

    /// As [`Group::save`], outside a Raft round: nothing newer is taken from Raft, since the
    /// entries that go with newer ones may not be queued yet.
    fn save_without_promises(&mut self, cx: &mut Context<M>) {
        self.record.doubted = !self.doubt.is_cleared();
        cx.ops.push(LogOp::Put(self.kv.slot(), REPLICA_KEY, stored::encode(&self.record)));
    }
}
