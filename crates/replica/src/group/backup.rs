//! One replica's log, as a backup reads it.

use std::collections::BTreeSet;

use bytes::Bytes;
use raft::GetEntriesContext;

use super::Group;
use super::replica::Replica;
use crate::backup::commands_of;
use crate::stored::node_of;
use crate::{Commit, LogRead, Machine, Position, Tapped};

impl<M: Machine> Group<M> {
    pub(crate) fn commit<H>(&self, hash: impl Fn(&M, &[Bytes]) -> H) -> Commit<H> {
        let voters = &self.replica.applied.members.voters;
        let leads = self.replica.is_leader() && self.replica.applied.at.term == self.replica.term();
        let machine = self.machine.as_ref().filter(|_| leads || !self.replica.is_behind());
        let nodes = voters.iter().map(|id| crate::node_of_host(node_of(*id)));
        Commit {
            shard: self.replica.shard(),
            term: self.replica.term(),
            index: self.replica.raft.raft.raft_log.committed,
            votes: self.recovery.is_cleared() && voters.contains(&self.replica.record.id),
            leads: leads.then(|| nodes.collect::<BTreeSet<_>>().into_iter().collect()),
            hash: machine.and_then(|machine| Some(hash(machine, &self.replica.unapplied()?))),
        }
    }

    /// `None` if the replica can't be trusted now.
    pub(crate) fn take_writes(&mut self) -> Option<Tapped> {
        let (is_sound, applied) = (self.may_answer(), &self.replica.applied);
        let machine = self.machine.as_mut().filter(|_| is_sound)?;
        let term = Some(applied.at.term)
            .filter(|it| self.replica.is_leader() && *it == self.replica.term());
        if term.is_some() {
            machine.flush(&mut self.kv);
        }
        let mut writes = self.kv.take_writes(self.replica.flushed_commands, applied.commands);
        writes.term = term;
        (!self.kv.is_lost()).then_some(writes)
    }
}

impl Replica {
    /// The commands that are committed and yet to be applied. All of them are in memory.
    pub(crate) fn unapplied(&self) -> Option<Vec<Bytes>> {
        let (log, context) = (&self.raft.raft.raft_log, GetEntriesContext::empty(false));
        let entries = log.slice(self.applied.at.index + 1, log.committed + 1, None, context);
        Some(commands_of(&entries.ok()?))
    }

    /// It reads no disk itself.
    pub(crate) fn read_log(&self, after: Position, until: u64) -> Option<LogRead> {
        let (raft_log, log) = (&self.raft.raft.raft_log, self.raft.store());
        if after.index < log.trimmed.index || until <= after.index || until > raft_log.committed {
            return None;
        }
        let first_recent = log.before.index.clamp(after.index, until) + 1;
        let mut recent = Vec::new();
        if first_recent <= until {
            let context = GetEntriesContext::empty(false);
            recent = raft_log.slice(first_recent, until + 1, None, context).ok()?;
        }
        let stored = after.index + 1..first_recent;
        Some(LogRead { after, store: log.store.clone(), slot: log.slot, stored, recent })
    }
}
