//! Whether this home knows every message that its device has sent (D9).
//!
//! A process begins a *sender session* at the account's shard before its first message, and names the sender session
//! before it. A home that lacks the shard's latest sender session is an old copy, or one of two. A copy of a
//! home that was running has that sender session, so only a clean stop says that a home knows how its sender session ended.
//!
//! Any other home first has every shard end the earlier sender sessions, since another copy may still be in one.

use lanternpost_identity::sabotage::{Rule, broken};
use lanternpost_wire::{Answer, Failure, Request, SenderSession};
use rand::RngExt;
use serde::{Deserialize, Serialize};

use super::{Tag, backoff_ms};
use crate::ctx::Kept;
use crate::signal::Signal;
use crate::storage::{Db, Key, Table};
use crate::{Ctx, Error, Lost};

/// The most runs kept that were asked for without an answer. Past it, a false alarm is possible.
const MAX_UNANSWERED: usize = 64;

#[derive(Default, Serialize, Deserialize)]
struct Row {
    /// The store's latest sender session, as last heard.
    latest: SenderSession,
    /// The highest number that the store has had. It is higher than that of `latest` after a loss.
    highest: u64,
    /// Runs that this home has asked for since, and that may yet begin.
    unanswered: Vec<SenderSession>,
    /// Whether the home was at rest, and knew all that it had sent.
    is_complete: bool,
}

/// Holds the id of a process that is not at rest, but knows all that the device has sent.
fn knowing_key() -> Key {
    Table::SenderSessions.key().bytes(&[0])
}

/// Holds the sender sessions that the store has lost, and that a later restore may bring back.
fn lost_key() -> Key {
    Table::SenderSessions.key().bytes(&[1])
}

#[derive(Default)]
pub(crate) struct SenderSessions {
    row: Row,
    /// What is under [`knowing_key`].
    knowing: Option<u64>,
    /// This process's sender session, once it has one.
    run: Option<SenderSession>,
    has_begun: bool,
    is_asking: bool,
    /// Whether the device may have sent messages that this home knows nothing of.
    may_have_forgotten: bool,
    /// Whether another copy of the home may be in an earlier sender session, which the shards have yet to end.
    may_have_a_rival: bool,
    /// The number in the open call, if that is `EndSenderSessions`.
    ending: Option<u64>,
    /// The number of the last sender session in which this process knew all that the device had sent.
    sending: u64,
    /// How often another copy has ended this process's sender session since it last had a message saved.
    evictions: u32,
    /// How often it has forgotten since it was opened.
    pub(crate) losses: u64,
    has_found_a_copy: bool,
    failures: u32,
    retry_ms: u64,
    /// Why the last attempt to begin failed.
    obstacle: Option<Failure>,
}

impl SenderSessions {
    pub(crate) fn may_have_forgotten(&self) -> bool {
        self.may_have_forgotten
    }

    /// Whether messages may be sealed.
    pub(crate) fn allow_sending(&self) -> bool {
        self.has_begun && (!self.may_have_forgotten || broken(Rule::D9))
    }

    /// Whether this process has learned that another copy of the home has sent messages.
    pub(crate) fn has_found_a_copy(&self) -> bool {
        self.has_found_a_copy
    }

    /// The device no longer knows its latest message everywhere.
    pub(crate) fn forget(&mut self, db: &mut Db) {
        (self.may_have_forgotten, self.losses) = (true, self.losses + 1);
        self.set_complete(db, false);
    }

    /// The device has found its latest message in every conversation.
    pub(crate) fn found_all(&mut self) {
        self.may_have_forgotten = false;
    }

    /// Messages are sealed in the present run from now on.
    pub(crate) fn begin_sending(&mut self) {
        self.sending = self.row.latest.number;
    }

    /// The sender session that a message names if its hints are chosen now.
    pub(crate) fn sending(&self) -> u64 {
        self.sending
    }

    pub(crate) fn on_saved(&mut self) {
        self.evictions = 0;
    }

    /// Something says that another copy may be sending, so the store is asked before the next message.
    pub(crate) fn doubt(&mut self) {
        self.has_begun = false;
    }

    /// A node's refusal is no reason to wait before asking the next one.
    pub(crate) fn on_link_changed(&mut self) {
        if self.failures > 0 {
            self.retry_ms = 0;
        }
    }

    /// When to ask again, if that is later than `now_ms`.
    pub(crate) fn next_wake_ms(&self, now_ms: u64) -> Option<u64> {
        Some(self.retry_ms).filter(|retry_ms| *retry_ms > now_ms)
    }

    /// What to tell a caller whose message the sender session has held up.
    pub(crate) fn obstacle(&self) -> Error {
        match &self.obstacle {
            _ if self.has_begun => Error::refused(
                "this device must find its earlier messages before it sends, and part of the cluster does not answer",
            ),
            Some(failure) => Error::refused(failure),
            None => Error::Unreachable,
        }
    }

    /// The store knows of a sender session that is not this home's, so this process needs a new one.
    fn give_way(&mut self, db: &mut Db) {
        (self.run, self.has_begun, self.may_have_a_rival) = (None, false, true);
        self.forget(db);
    }

    fn set_complete(&mut self, db: &mut Db, is_complete: bool) {
        if std::mem::replace(&mut self.row.is_complete, is_complete) != is_complete {
            db.put(Table::SenderSessions.key(), &self.row);
        }
    }
}

impl Ctx {
    /// A member's home that has no row is from version 0.2.0, and may have been stopped in any way.
    /// The process that makes a device's keys is in its first sender session, which needs no beginning.
    pub(crate) fn load_sender_sessions(&mut self) {
        let row = self.db.get::<Row>(&Table::SenderSessions.key());
        let is_first = row.is_none() && self.member().is_none();
        let (mut row, knowing) = (row.unwrap_or_default(), self.db.get(&knowing_key()));
        // Another process's id says nothing, and is left alone, so that a full disk fails no read for it.
        let ended = self.config.lineage.as_mut().and_then(|it| it.ended.take());
        let knowing = knowing
            .filter(|it| [ended, self.config.lineage.map(|it| it.this)].contains(&Some(*it)));
        row.is_complete |= ended.is_some() && ended == knowing;
        if is_first {
            self.db.put(Table::SenderSessions.key(), &row);
        }
        let may_have_forgotten = !is_first && !row.is_complete;
        self.sender_sessions = SenderSessions {
            row,
            knowing,
            has_begun: is_first,
            may_have_forgotten,
            may_have_a_rival: may_have_forgotten,
            ..SenderSessions::default()
        };
    }

    /// To be called before each commit. If this process is seen to end after it, that is as good as a clean stop.
    pub(crate) fn note_knowing_process(&mut self) {
        let SenderSessions { row, knowing, may_have_forgotten, .. } = &mut self.sender_sessions;
        let now = self
            .config
            .lineage
            .filter(|_| !row.is_complete && !*may_have_forgotten)
            .map(|it| it.this);
        if std::mem::replace(knowing, now) != now {
            self.db.put(Table::SenderSessions.key(), row);
            match now {
                Some(process) => self.db.put(knowing_key(), &process),
                None => self.db.delete(knowing_key()),
            }
        }
    }

    /// Whether this process's sender session has begun. If not, it is on its way.
    pub(crate) fn begin_sender_session(&mut self) -> bool {
        let sender_sessions = &mut self.sender_sessions;
        if sender_sessions.has_begun {
            sender_sessions.set_complete(&mut self.db, false);
        } else if !sender_sessions.is_asking
            && sender_sessions.retry_ms <= self.now_ms
            && self.session_state.online
        {
            let run = *sender_sessions.run.get_or_insert_with(|| {
                let last = sender_sessions
                    .row
                    .unanswered
                    .iter()
                    .fold(sender_sessions.row.highest, |last, run| last.max(run.number));
                let run = SenderSession { number: last.saturating_add(1), tag: self.rng.random() };
                sender_sessions.row.unanswered.push(run);
                sender_sessions
                    .row
                    .unanswered
                    .drain(..sender_sessions.row.unanswered.len().saturating_sub(MAX_UNANSWERED));
                // A copy that is taken from now on holds the sender session, but not what is sent in it.
                sender_sessions.row.is_complete = false;
                self.db.put(Table::SenderSessions.key(), &sender_sessions.row);
                run
            });
            sender_sessions.is_asking = true;
            let request = Request::BeginSenderSession { after: sender_sessions.row.latest, run };
            self.session.call(self.now_ms, Tag::SenderSession, request);
        }
        sender_sessions.has_begun
    }

    pub(crate) fn on_sender_session_answer(&mut self, answer: Result<Answer, Lost>) {
        self.sender_sessions.is_asking = false;
        if let Some(before) = self.sender_sessions.ending.take() {
            return self.on_sender_sessions_ended(before, answer);
        }
        if let Ok(Answer::SenderSession(latest)) = answer {
            self.on_latest_sender_session(latest);
            self.sender_sessions.has_begun = self.sender_sessions.run == Some(latest);
        }
        let sender_sessions = &mut self.sender_sessions;
        if sender_sessions.has_begun {
            (sender_sessions.failures, sender_sessions.obstacle) = (0, None);
            return;
        }
        // One answer may name a sender session that this home had not heard the end of.
        match sender_sessions.failures > 0 || answer.is_err() {
            true => self.pause_sender_sessions(&answer),
            false => sender_sessions.failures = 1,
        }
        if let Err(Lost::Failed(failure @ (Failure::Unavailable { .. } | Failure::Denied(_)))) =
            answer
        {
            self.sender_sessions.obstacle = Some(failure);
        }
    }

    /// Whether no earlier sender session can have a message saved any more. If one can, its end is on its way.
    /// This process's sender session must have begun.
    pub(crate) fn end_earlier_sender_sessions(&mut self) -> bool {
        let sender_sessions = &mut self.sender_sessions;
        if sender_sessions.may_have_a_rival
            && !sender_sessions.is_asking
            && sender_sessions.retry_ms <= self.now_ms
        {
            let before = sender_sessions.row.latest.number;
            (sender_sessions.is_asking, sender_sessions.ending) = (true, Some(before));
            self.session.call(
                self.now_ms,
                Tag::SenderSession,
                Request::EndSenderSessions { before },
            );
        }
        !sender_sessions.may_have_a_rival
    }

    fn on_sender_sessions_ended(&mut self, before: u64, answer: Result<Answer, Lost>) {
        let sender_sessions = &mut self.sender_sessions;
        if !matches!(answer, Ok(Answer::Done)) {
            return self.pause_sender_sessions(&answer);
        }
        if sender_sessions.run.is_some_and(|run| run.number == before) {
            (sender_sessions.may_have_a_rival, sender_sessions.failures) = (false, 0);
            // What was heard before may lack their last messages.
            sender_sessions.forget(&mut self.db);
            self.signals.push_back(Signal::Refresh);
        }
    }

    /// A shard takes no message of a sender session below `least`. It may know of a sender session that a restore has
    /// taken from the account's shard, so the next one is numbered above it in any case.
    pub(crate) fn on_sender_session_refused(&mut self, least: u64) {
        let sender_sessions = &mut self.sender_sessions;
        let number = sender_sessions.run.map_or(sender_sessions.sending, |run| run.number);
        if number < least && (sender_sessions.run.is_some() || sender_sessions.has_begun) {
            sender_sessions.row.highest = sender_sessions.row.highest.max(least);
            sender_sessions.give_way(&mut self.db);
            // Two copies that took turns at once would each end the other's before it had sent.
            sender_sessions.evictions += 1;
            sender_sessions.retry_ms =
                self.now_ms + backoff_ms(sender_sessions.evictions.min(6), &mut self.rng);
        }
    }

    fn pause_sender_sessions(&mut self, answer: &Result<Answer, Lost>) {
        let at_least_ms = answer.as_ref().err().map_or(0, Lost::retry_ms);
        let pause_ms =
            backoff_ms(self.sender_sessions.failures.min(4), &mut self.rng).max(at_least_ms);
        (self.sender_sessions.retry_ms, self.sender_sessions.failures) =
            (self.now_ms + pause_ms, self.sender_sessions.failures + 1);
    }

    /// Takes a majority's word on the device's latest sender session.
    pub(crate) fn on_latest_sender_session(&mut self, latest: SenderSession) {
        let sender_sessions = &mut self.sender_sessions;
        if latest == sender_sessions.row.latest {
            return;
        }
        let is_own = sender_sessions.row.unanswered.contains(&latest);
        // A lower number means that the store has lost sender sessions, which is no news about the home.
        let is_loss = latest.number < sender_sessions.row.highest;
        let mut lost = self.db.get::<Vec<SenderSession>>(&lost_key()).unwrap_or_default();
        let is_copy = !is_own && !is_loss && !lost.contains(&latest);
        if !is_own {
            lost.push(sender_sessions.row.latest);
            lost.extend(&sender_sessions.row.unanswered);
            lost.retain(|it| it.number >= sender_sessions.row.highest.max(latest.number));
            lost.drain(..lost.len().saturating_sub(MAX_UNANSWERED));
            self.db.put(lost_key(), &lost);
        }
        // The others followed an earlier sender session, so they can never begin.
        sender_sessions.row.unanswered =
            sender_sessions.run.filter(|run| is_own && *run != latest).into_iter().collect();
        (sender_sessions.row.latest, sender_sessions.row.highest) =
            (latest, sender_sessions.row.highest.max(latest.number));
        if !is_own {
            sender_sessions.give_way(&mut self.db);
            self.signals.push_back(Signal::Refresh);
        }
        self.db.put(Table::SenderSessions.key(), &sender_sessions.row);
        if is_copy {
            sender_sessions.has_found_a_copy = true;
            self.warn(Kept::HomeCopied);
        }
    }

    /// The process is about to end, and what it has sent is all in this batch or an earlier one.
    pub(crate) fn end_sender_session(&mut self) {
        let is_complete = !self.sender_sessions.may_have_forgotten;
        self.sender_sessions.set_complete(&mut self.db, is_complete);
        (self.sender_sessions.run, self.sender_sessions.has_begun) = (None, false);
    }
}
