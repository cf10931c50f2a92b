//! Lending keys to a damaged peer replica, whose next command can't read its own.
//!
//! A copy is pieced together only from replicas that have applied the same commands. One that is
//! stuck at a command asks the others what that command reads. A peer replica that has gone further works
//! that out again from what it has flushed, and from its log. One that has flushed past the command
//! lends only what it knows to be [unchanged](super::rewrites).

use raft::Storage;
use raft::eraftpb::EntryType;

use super::Group;
use super::rewrites::{self, Rewrites};
use crate::backup::commands;
use crate::context::Context;
use crate::disk::{Keys, LogOp, Slot};
use crate::frame::Item;
use crate::kv::{KeyRead, Lent, PARTIAL_LOANS_VERSION, Read};
use crate::stored::{MAP_GROUP, Position, node_of};
use crate::{Kv, Machine};

/// How long a replica flushes nothing once a peer replica may need its earlier state.
const HOLD_MS: u64 = 5_000;
/// A flush outdates the loans under way, so a borrower waits this long, which is well within that hold.
const FLUSH_AFTER_MS: u64 = 250;
const ASK_EVERY_MS: u64 = 250;
/// A replica is set aside again if its shard has served for this long, and no one has lent it the key.
const BORROW_MS: u64 = 2_000;

#[derive(Default)]
pub(super) struct Loans {
    borrowing: Option<Borrowing>,
    /// The machine was opened on reads that met damage, and must be opened again before it is used.
    pub must_reopen: bool,
    /// The next entry goes by keys that a peer replica has lent.
    has_borrowed: bool,
    /// When a flush is due, since such an entry has been applied, and could not be again once that peer
    /// replica has flushed.
    flush_due_ms: Option<u64>,
    /// Until when a peer replica that has asked may ask again, and one that is set aside may come back.
    lends_until_ms: u64,
    awaits_until_ms: u64,
    rewrites: Rewrites,
    /// The note of the flush under way. It joins the write that trims the log, so no flush waits for it.
    pub note: Option<LogOp>,
}

/// A second instance of the shard, which follows a peer replica from one loan to the next.
pub(super) struct Replay<M> {
    kv: Kv,
    machine: M,
    index: u64,
    commands: u64,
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

    pub(super) fn note_applied(&mut self, now_ms: u64) {
        if std::mem::take(&mut self.has_borrowed) {
            self.flush_due_ms.get_or_insert(now_ms + FLUSH_AFTER_MS);
        }
    }

    /// Whether the replica may flush now, after which it can't lend from its earlier state.
    pub(super) fn take_flush_turn(&mut self, now_ms: u64) -> bool {
        now_ms >= self.lends_until_ms
            && (self.flush_due_ms.take().is_some() || now_ms >= self.awaits_until_ms)
    }
}

impl<M: Machine> Group<M> {
    pub(crate) fn owes_flush(&self, now_ms: u64) -> bool {
        let Loans { flush_due_ms, lends_until_ms, .. } = self.backlog.loans;
        flush_due_ms.is_some_and(|due_ms| now_ms >= due_ms.max(lends_until_ms))
    }

    /// Keeps a replica whose machine has met damage as it opened, so that it can borrow those keys.
    pub(super) fn put_off_opening(&mut self, cx: &Context<M>) {
        if self.kv.is_lost() && self.machine.is_some() {
            self.kv = Kv::new(&cx.shared.disk, self.kv.slot());
            self.backlog.loans.must_reopen = true;
        }
    }

    pub(crate) fn tick_loans(&mut self, cx: &mut Context<M>) {
        if cx.now_ms >= self.backlog.loans.lends_until_ms {
            self.replay = None;
        }
        if !self.membership.has_missing() && !self.backlog.loans.is_borrowing() {
            return;
        }
        let (shard, is_leader) = (self.replica.shard(), self.replica.is_leader());
        let serves = self.election.is_serving(&self.replica)
            || cx.control.directory.get(&shard).is_some_and(|it| it.1.serving);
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
        }
        self.ask_for_loan(cx);
    }

    pub(super) fn ask_for_loan(&mut self, cx: &mut Context<M>) {
        let shard = self.replica.shard();
        if let Some(borrowing) = &mut self.backlog.loans.borrowing
            && cx.now_ms >= borrowing.ask_at_ms
            && !self.kv.is_lost()
        {
            borrowing.ask_at_ms = cx.now_ms + ASK_EVERY_MS;
            let question =
                Item::AskKeys(shard, self.replica.applied.at, KeyRead::of(&borrowing.read));
            for id in self.replica.applied.members.all().filter(|id| *id != self.replica.record.id)
            {
                cx.send(node_of(id), &question);
            }
        }
    }

    /// Takes the answer to an [`Item::AskKeys`].
    pub(crate) fn take_lent(&mut self, at: Position, lent: Lent) {
        let backlog = &mut self.backlog;
        if at == self.replica.applied.at
            && backlog.loans.is_borrowing()
            && let Some(read) = self.kv.borrow(lent, &mut backlog.loaded)
        {
            backlog.loans.borrowing.take_if(|it| it.read == read);
            backlog.loans.has_borrowed = true;
        }
    }

    /// What a snapshot of its disk shows now, if that counts.
    pub(crate) fn on_disk(&self) -> Option<(Slot, Position)> {
        (self.recovery.is_cleared() && self.replica.sealed.is_none())
            .then(|| (self.kv.slot(), self.replica.flushed))
    }

    /// Notes the `keys` of a flush that begins.
    pub(super) fn note_flush(&mut self, cx: &Context<M>, keys: &Keys) {
        let (log, span) = (&*cx.shared.disk.log, self.replica.flushed..self.replica.applied.at);
        let note = self.backlog.loans.rewrites.note(log, self.kv.slot(), span, keys);
        (self.backlog.loans.note, self.replay) = (Some(note), None);
    }

    /// What `read` found once the log was applied up to `at`, if this replica can still tell.
    ///
    /// This waits for the disk, and the loans to one peer replica apply up to one flush of commands again
    /// between them. Only a replica that its shard can't do without ever asks.
    pub(crate) fn lend(&mut self, cx: &Context<M>, at: Position, read: &KeyRead) -> Option<Lent> {
        if !self.recovery.is_cleared()
            || self.replica.shard() == MAP_GROUP
            || self.replica.sealed.is_some()
            || at.index > self.replica.durable.min(self.replica.applied.at.index)
            || self.replica.raft.store().term(at.index).is_ok_and(|term| term != at.term)
        {
            return None;
        }
        let (disk, slot) = (&cx.shared.disk, self.kv.slot());
        let lent = match at.index < self.replica.flushed.index {
            true => {
                let lent = Kv::new(disk, slot).lend(read)?;
                let changed = rewrites::changed(&*disk.log, slot, at..self.replica.flushed, &lent)?;
                let is_heeded = cx.control.active_version >= PARTIAL_LOANS_VERSION;
                (is_heeded || changed.is_empty()).then(|| lent.without(changed))??
            }
            false => {
                let replay = self.replay_to(cx, at)?;
                let lent = replay.kv.lend(read)?;
                self.replay = Some(replay);
                lent
            }
        };
        self.backlog.loans.lends_until_ms = cx.now_ms + HOLD_MS;
        Some(lent)
    }

    fn replay_to(&mut self, cx: &Context<M>, at: Position) -> Option<Box<Replay<M>>> {
        if self.replica.raft.store().term(at.index) != Ok(at.term) {
            return None;
        }
        let (disk, slot) = (&cx.shared.disk, self.kv.slot());
        let mut replay =
            self.replay.take().filter(|it| it.index <= at.index).unwrap_or_else(|| {
                let (kv, commands) = (Kv::new(disk, slot), self.replica.flushed_commands);
                let machine = M::open(&cx.shared.machines, self.replica.shard(), commands, &kv);
                Box::new(Replay { kv, machine, index: self.replica.flushed.index, commands })
            });
        let Replay { kv, machine, index, commands: count } = &mut *replay;
        let indexes = std::mem::replace(index, at.index) + 1..at.index + 1;
        let entries = match indexes.is_empty() {
            true => Vec::new(),
            false => disk.log.entries(slot, indexes, usize::MAX).ok()?,
        };
        let batches = entries.iter().filter(|entry| entry.entry_type == EntryType::EntryNormal);
        for command in batches.flat_map(|entry| commands(&entry.data)) {
            if kv.is_lost() {
                return None;
            }
            *count += 1;
            kv.change(|kv| machine.apply(*count, &command, kv));
            machine.keep(kv);
        }
        kv.change(|kv| machine.flush(kv));
        Some(replay)
    }
}
