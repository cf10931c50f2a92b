//! Lending keys to a damaged fellow, whose next command can't read its own.
//!
//! A copy is pieced together only from replicas that have applied the same commands. One that is
//! stuck at a command asks the others what that command reads. A fellow that has gone further works
//! that out again from what it has flushed, and from its log.

use raft::Storage;
use raft::eraftpb::EntryType;

use super::Group;
use crate::backup::commands;
use crate::context::Context;
use crate::frame::Item;
use crate::kv::{KeyRead, Lent, Read};
use crate::stored::{MAP_GROUP, Position, node_of};
use crate::{Kv, Machine};

/// How long a replica flushes nothing once a fellow may need its earlier state.
const HOLD_MS: u64 = 5_000;
const ASK_EVERY_MS: u64 = 250;
/// A replica is set aside again if its shard has served for this long, and no one has lent it the key.
const BORROW_MS: u64 = 2_000;

#[derive(Default)]
pub(super) struct Loans {
    borrowing: Option<Borrowing>,
    /// The next entry goes by keys that a fellow has lent.
    has_borrowed: bool,
    /// Such an entry has been applied, and could not be again once that fellow has flushed.
    owes_flush: bool,
    /// Until when a fellow that has asked may ask again, and one that is set aside may come back.
    lends_until_ms: u64,
    awaits_until_ms: u64,
}

/// A read that the next entry waits for, and that has met damage.
struct Borrowing {
    read: Read,
    since_ms: u64,
    ask_at_ms: u64,
}

impl Loans {
    pub(super) fn begin(&mut self, read: Read, now_ms: u64) {
        self.borrowing.get_or_insert(Borrowing { read, since_ms: now_ms, ask_at_ms: now_ms });
    }

    pub(super) fn is_borrowing(&self) -> bool {
        self.borrowing.is_some()
    }

    pub(super) fn note_applied(&mut self) {
        self.owes_flush |= std::mem::take(&mut self.has_borrowed);
    }

    /// Whether the replica may flush now, after which it can't lend from its earlier state.
    pub(super) fn take_flush_turn(&mut self, now_ms: u64) -> bool {
        now_ms >= self.lends_until_ms
            && (std::mem::take(&mut self.owes_flush) || now_ms >= self.awaits_until_ms)
    }
}

impl<M: Machine> Group<M> {
    pub(crate) fn owes_flush(&self, now_ms: u64) -> bool {
        self.backlog.loans.owes_flush && now_ms >= self.backlog.loans.lends_until_ms
    }

    pub(crate) fn tick_loans(&mut self, cx: &mut Context<M>) {
        if self.missing.is_empty() && !self.backlog.loans.is_borrowing() {
            return;
        }
        let (shard, is_leader) = (self.shard(), self.is_leader());
        let serves =
            self.is_serving() || cx.control.directory.get(&shard).is_some_and(|it| it.1.serving);
        if !serves {
            self.backlog.loans.awaits_until_ms = cx.now_ms + HOLD_MS;
        }
        let Some(borrowing) = &mut self.backlog.loans.borrowing else { return };
        // It could not serve, but its vote may be all that lets the lender do so.
        self.election.stand_back(cx.now_ms + ASK_EVERY_MS);
        if !serves && !is_leader {
            borrowing.since_ms = cx.now_ms;
        }
        if cx.now_ms >= borrowing.since_ms + BORROW_MS {
            self.kv.mark_lost();
        } else if cx.now_ms >= borrowing.ask_at_ms
            && let Some(read) = KeyRead::of(&borrowing.read)
        {
            borrowing.ask_at_ms = cx.now_ms + ASK_EVERY_MS;
            let question = Item::AskKeys(shard, self.applied.at, read);
            for id in self.applied.members.all().filter(|id| *id != self.record.id) {
                cx.send(node_of(id), &question);
            }
        }
    }

    /// Takes the answer to an [`Item::AskKeys`].
    pub(crate) fn take_lent(&mut self, at: Position, lent: Lent) {
        let backlog = &mut self.backlog;
        if at == self.applied.at && backlog.loans.is_borrowing() {
            let read = self.kv.borrow(lent, &mut backlog.loaded);
            backlog.loans.borrowing.take_if(|it| it.read == read);
            backlog.loans.has_borrowed = true;
        }
    }

    /// What `read` found once the log was applied up to `at`, if this replica can still tell.
    ///
    /// This waits for the disk, and applies up to one flush of commands again. Only a replica that
    /// its shard can't do without ever asks.
    pub(crate) fn lend(&mut self, cx: &Context<M>, at: Position, read: &KeyRead) -> Option<Lent> {
        if !self.doubt.is_cleared()
            || self.shard() == MAP_GROUP
            || self.sealed.is_some()
            || !(self.flushed.index..=self.durable.min(self.applied.at.index)).contains(&at.index)
            || self.raft.store().term(at.index) != Ok(at.term)
        {
            return None;
        }
        let (mut kv, mut count) =
            (Kv::new(cx.shared.disk.state.clone(), self.kv.slot()), self.flushed_commands);
        let indexes = self.flushed.index + 1..at.index + 1;
        let entries = match indexes.is_empty() {
            true => Vec::new(),
            false => cx.shared.disk.log.entries(self.kv.slot(), indexes, usize::MAX).ok()?,
        };
        let mut machine = M::open(&cx.shared.machines, self.shard(), count, &kv);
        let batches = entries.iter().filter(|entry| entry.entry_type == EntryType::EntryNormal);
        for command in batches.flat_map(|entry| commands(&entry.data)) {
            if kv.is_lost() {
                return None;
            }
            count += 1;
            kv.change(|kv| machine.apply(count, &command, kv));
            machine.keep(&mut kv);
        }
        kv.change(|kv| machine.flush(kv));
        let lent = kv.lend(read)?;
        self.backlog.loans.lends_until_ms = cx.now_ms + HOLD_MS;
        Some(lent)
    }
}
