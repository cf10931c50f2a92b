//! Whether this home knows every message that its device has sent (D9).
//!
//! A process begins a *run* at the account's shard before its first message, and names the run
//! before it. A home that lacks the shard's latest run is an old copy, or one of two. A copy of a
//! home that was running has that run, so only a clean stop says that a home knows how its run ended.
//!
//! Any other home first has every shard end the earlier runs, since another copy may still be in one.

use lanternpost_identity::sabotage::{Rule, broken};
use lanternpost_wire::{Answer, Failure, Request, Run};
use rand::RngExt;
use serde::{Deserialize, Serialize};

use super::{Tag, backoff_ms};
use crate::signal::Signal;
use crate::storage::{Db, Table};
use crate::{Ctx, Error, Event, Lost, Warning};

/// The most runs kept that were asked for without an answer. Past it, a false alarm is possible.
const MAX_UNANSWERED: usize = 64;

#[derive(Default, Serialize, Deserialize)]
struct Row {
    /// The store's latest run, as last heard.
    latest: Run,
    /// The highest number that the store has had. It is higher than that of `latest` after a loss.
    highest: u64,
    /// Runs that this home has asked for since, and that may yet begin.
    unanswered: Vec<Run>,
    /// Whether the home was at rest, and knew all that it had sent.
    is_complete: bool,
}

#[derive(Default)]
pub(crate) struct Runs {
    row: Row,
    /// This process's run, once it has one.
    run: Option<Run>,
    has_begun: bool,
    is_asking: bool,
    /// Whether the device may have sent messages that this home knows nothing of.
    may_have_forgotten: bool,
    /// Whether another copy of the home may be in an earlier run, which the shards have yet to end.
    may_have_a_rival: bool,
    /// The number in the open call, if that is `EndRuns`.
    ending: Option<u64>,
    /// The number of the last run in which this process knew all that the device had sent.
    sending: u64,
    /// How often another copy has ended this process's run since it last had a message saved.
    evictions: u32,
    /// How often it has forgotten since it was opened.
    pub(crate) losses: u64,
    has_found_a_copy: bool,
    failures: u32,
    retry_ms: u64,
    /// Why the last attempt to begin failed.
    obstacle: Option<Failure>,
}

impl Runs {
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

    /// The run that a message names if its hints are chosen now.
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

    /// What to tell a caller whose message the run has held up.
    pub(crate) fn obstacle(&self) -> Error {
        match &self.obstacle {
            _ if self.has_begun => Error::refused(
                "this device must find its earlier messages before it sends, and part of the cluster does not answer",
            ),
            Some(failure) => Error::refused(failure),
            None => Error::Unreachable,
        }
    }

    /// The store knows of a run that is not this home's, so this process needs a new one.
    fn give_way(&mut self, db: &mut Db) {
        (self.run, self.has_begun, self.may_have_a_rival) = (None, false, true);
        self.forget(db);
    }

    fn set_complete(&mut self, db: &mut Db, is_complete: bool) {
        if std::mem::replace(&mut self.row.is_complete, is_complete) != is_complete {
            db.put(Table::Runs.key(), &self.row);
        }
    }
}

impl Ctx {
    /// A member's home that has no row is from version 0.2.0, and may have been stopped in any way.
    /// The process that makes a device's keys is in its first run, which needs no beginning.
    pub(crate) fn load_runs(&mut self) {
        let row = self.db.get::<Row>(&Table::Runs.key());
        let is_first = row.is_none() && self.member().is_none();
        let row = row.unwrap_or_default();
        if is_first {
            self.db.put(Table::Runs.key(), &row);
        }
        let may_have_forgotten = !is_first && !row.is_complete;
        self.runs = Runs {
            row,
            has_begun: is_first,
            may_have_forgotten,
            may_have_a_rival: may_have_forgotten,
            ..Runs::default()
        };
    }

    /// Whether this process's run has begun. If not, it is on its way.
    pub(crate) fn begin_run(&mut self) -> bool {
        let runs = &mut self.runs;
        if runs.has_begun {
            runs.set_complete(&mut self.db, false);
        } else if !runs.is_asking && runs.retry_ms <= self.now_ms && self.standing.online {
            let run = *runs.run.get_or_insert_with(|| {
                let last = runs
                    .row
                    .unanswered
                    .iter()
                    .fold(runs.row.highest, |last, run| last.max(run.number));
                let run = Run { number: last.saturating_add(1), tag: self.rng.random() };
                runs.row.unanswered.push(run);
                runs.row
                    .unanswered
                    .drain(..runs.row.unanswered.len().saturating_sub(MAX_UNANSWERED));
                // A copy that is taken from now on holds the run, but not what is sent in it.
                runs.row.is_complete = false;
                self.db.put(Table::Runs.key(), &runs.row);
                run
            });
            runs.is_asking = true;
            let request = Request::BeginRun { after: runs.row.latest, run };
            self.session.call(self.now_ms, Tag::Run, request);
        }
        runs.has_begun
    }

    pub(crate) fn on_run_answer(&mut self, answer: Result<Answer, Lost>) {
        self.runs.is_asking = false;
        if let Some(before) = self.runs.ending.take() {
            return self.on_runs_ended(before, answer);
        }
        if let Ok(Answer::Run(latest)) = answer {
            self.on_latest_run(latest);
            self.runs.has_begun = self.runs.run == Some(latest);
        }
        let runs = &mut self.runs;
        if runs.has_begun {
            (runs.failures, runs.obstacle) = (0, None);
            return;
        }
        // One answer may name a run that this home had not heard the end of.
        match runs.failures > 0 || answer.is_err() {
            true => self.pause_runs(&answer),
            false => runs.failures = 1,
        }
        if let Err(Lost::Failed(failure @ (Failure::Unavailable { .. } | Failure::Denied(_)))) =
            answer
        {
            self.runs.obstacle = Some(failure);
        }
    }

    /// Whether no earlier run can have a message saved any more. If one can, its end is on its way.
    /// This process's run must have begun.
    pub(crate) fn end_earlier_runs(&mut self) -> bool {
        let runs = &mut self.runs;
        if runs.may_have_a_rival && !runs.is_asking && runs.retry_ms <= self.now_ms {
            let before = runs.row.latest.number;
            (runs.is_asking, runs.ending) = (true, Some(before));
            self.session.call(self.now_ms, Tag::Run, Request::EndRuns { before });
        }
        !runs.may_have_a_rival
    }

    fn on_runs_ended(&mut self, before: u64, answer: Result<Answer, Lost>) {
        let runs = &mut self.runs;
        if !matches!(answer, Ok(Answer::Done)) {
            return self.pause_runs(&answer);
        }
        if runs.run.is_some_and(|run| run.number == before) {
            (runs.may_have_a_rival, runs.failures) = (false, 0);
            // What was heard before may lack their last messages.
            runs.forget(&mut self.db);
            self.signals.push_back(Signal::Refresh);
        }
    }

    /// A shard takes no message of a run below `least`. It may know of a run that a restore has
    /// taken from the account's shard, so the next one is numbered above it in any case.
    pub(crate) fn on_run_refused(&mut self, least: u64) {
        let runs = &mut self.runs;
        let number = runs.run.map_or(runs.sending, |run| run.number);
        if number < least && (runs.run.is_some() || runs.has_begun) {
            runs.row.highest = runs.row.highest.max(least);
            runs.give_way(&mut self.db);
            // Two copies that took turns at once would each end the other's before it had sent.
            runs.evictions += 1;
            runs.retry_ms = self.now_ms + backoff_ms(runs.evictions.min(6), &mut self.rng);
        }
    }

    fn pause_runs(&mut self, answer: &Result<Answer, Lost>) {
        let at_least_ms = answer.as_ref().err().map_or(0, Lost::retry_ms);
        let pause_ms = backoff_ms(self.runs.failures.min(4), &mut self.rng).max(at_least_ms);
        (self.runs.retry_ms, self.runs.failures) = (self.now_ms + pause_ms, self.runs.failures + 1);
    }

    /// Takes a majority's word on the device's latest run.
    pub(crate) fn on_latest_run(&mut self, latest: Run) {
        let runs = &mut self.runs;
        if latest == runs.row.latest {
            return;
        }
        let is_own = runs.row.unanswered.contains(&latest);
        // A lower number means that the store has lost runs, which is no news about the home.
        let is_copy = !is_own && latest.number >= runs.row.highest;
        // The others followed an earlier run, so they can never begin.
        runs.row.unanswered = runs.run.filter(|run| is_own && *run != latest).into_iter().collect();
        (runs.row.latest, runs.row.highest) = (latest, runs.row.highest.max(latest.number));
        if !is_own {
            runs.give_way(&mut self.db);
            self.signals.push_back(Signal::Refresh);
        }
        self.db.put(Table::Runs.key(), &runs.row);
        if is_copy {
            runs.has_found_a_copy = true;
            self.emit(Event::Warning(Warning::HomeCopied));
        }
    }

    /// The process is about to end, and what it has sent is all in this batch or an earlier one.
    pub(crate) fn end_run(&mut self) {
        let is_complete = !self.runs.may_have_forgotten;
        self.runs.set_complete(&mut self.db, is_complete);
        (self.runs.run, self.runs.has_begun) = (None, false);
    }
}
