//! Fetches what a held sender lacks, once ordinary reading has passed it by.

use lanternpost_wire::{Answer, Filter, Read, Request};

use super::Receiver;
use super::fetch::newest;
use super::holds::{Attempt, Hold};
use crate::calls::{ChainId, Lane, ProofStep, Purpose};
use crate::chat::calls;
use crate::chat::common::facts::Author;
use crate::chat::wait::{Wait, Waiter};
use crate::{Ctx, Lost};

/// About ten seconds' worth, so that a store which goes on withholding causes no tight loop.
const TRIES_BEFORE_REREADING: u32 = 8;

impl Receiver<'_> {
    /// Asks for what is due, in at most `room` calls.
    pub fn probe(&mut self, cx: &mut Ctx, mut room: usize) {
        self.holds.wants_probe = false;
        for waiter in self.holds.due_probes(cx, self.alarm) {
            if room == 0 {
                self.holds.wants_probe = true;
                return;
            }
            match self.attempt(cx, waiter) {
                Attempt::Asked => {
                    self.holds.begin_probe(waiter);
                    room -= 1;
                }
                Attempt::Done => self.holds.end_probe(cx, waiter, true),
                Attempt::NotYet => {}
            }
        }
    }

    fn attempt(&mut self, cx: &mut Ctx, waiter: Waiter) -> Attempt {
        let Some(hold @ &Hold { wait, n, seq, answers, .. }) = self.holds.get(waiter) else {
            return Attempt::NotYet;
        };
        match (wait, waiter) {
            (Wait::Gap { until }, Waiter::Chain(id)) if self.log.has_read(until.min(seq)) => {
                // What is missing may lie before the chain's start, and a chain only moves forward.
                if answers >= TRIES_BEFORE_REREADING
                    && self.chains.get(&cx.db, id.device, id.lane).is_unproved
                {
                    self.log.wants_rewind = true;
                    self.alarm.set(cx.now_ms);
                }
                self.probe_chain(cx, id, until.min(seq));
            }
            (Wait::ChainEnd { of, by_proof }, Waiter::Chain(id))
                if self.log.is_read(id.lane) && self.log.is_read(Lane::Live) =>
            {
                match by_proof {
                    true if self.follows_from_later_proof(cx, &of) => return Attempt::NotYet,
                    true => self.ask_proof(cx, id, &of, n),
                    false if self.is_behind_a_hint(cx, of) => return Attempt::Done,
                    // A log that has lost the chain end may still have it on the side.
                    false if answers % 2 == 1 => self.ask_proof(cx, id, &of, n),
                    false => self.probe_chain_end(cx, id, &of, seq),
                }
            }
            (Wait::Record, _) => match self.read_of_skipped_record(cx, waiter, n) {
                Some(read) => self.ask(cx, waiter, read),
                None => return self.probe_records(),
            },
            (Wait::Succession, _) => {
                let first = self.members.begin_succession(cx);
                self.ask(cx, waiter, first);
            }
            // A store that lied may have made the entry up.
            (Wait::Update, _) if self.log.stop == Some(seq) && !hold.is_answered() => {
                self.ask(
                    cx,
                    waiter,
                    Read { after: seq.saturating_sub(1), ..newest(self.chat, seq) },
                );
            }
            (Wait::Key { .. } | Wait::Update, _) => return Attempt::Done,
            (Wait::Departure { account, device, at }, _) => {
                calls::prove(
                    cx,
                    self.log,
                    Some(waiter),
                    ProofStep::first(self.chat, account, device, at),
                );
            }
            (Wait::Hint { target, .. }, Waiter::Chain(id)) => {
                return self.probe_hint(cx, id, target, seq);
            }
            _ => return Attempt::NotYet,
        }
        Attempt::Asked
    }

    /// The read that brings the key record of a chain's message `n`, if the roster has skipped it.
    fn read_of_skipped_record(&self, cx: &Ctx, waiter: Waiter, n: u64) -> Option<Read> {
        let Waiter::Chain(id) = waiter else { return None };
        let stored = id.parked(&cx.db, n, 1).pop()?.stored;
        let (generation, _) = stored.entry.body.as_message(cx.config.version())?;
        let (roster, channel) = (&self.members.roster, self.keys.channel(generation));
        roster
            .has_skipped(&cx.db, &cx.me().account, channel, stored.seq)
            .then(|| Read { filter: Filter::Control, ..newest(self.chat, stored.seq) })
    }

    fn probe_records(&mut self) -> Attempt {
        if !self.log.is_read(Lane::Live) || self.fetch.is_reading_control() {
            return Attempt::NotYet;
        }
        let roster = Waiter::Roster(self.chat);
        // If the records wait for a fact, more of them would not help.
        if !self.holds.get(roster).is_some_and(|hold| matches!(hold.wait, Wait::Facts(_))) {
            self.fetch.want_control(self.members.records_wanted_after(self.log));
            self.members.recheck();
        }
        Attempt::Done
    }

    fn probe_chain(&mut self, cx: &mut Ctx, id: ChainId, until: u64) {
        let after = self.chains.get(&cx.db, id.device, id.lane).seq;
        self.ask(cx, Waiter::Chain(id), Read { after, ..newest(self.chat, until.max(after)) });
    }

    /// Whether the chain end of `author` is here, and counts as soon as a message ahead of it has had its
    /// turn. Asking for it would bring nothing, and take the room of the calls that do.
    fn is_behind_a_hint(&mut self, cx: &mut Ctx, mut author: Author) -> bool {
        let mut seq = 0;
        while let Some(cut) = self.chains.cut(&cx.db, author.account, author.device)
            && cut.seq > seq
            && !cut.counts(cx)
        {
            let lane = self.log.lane_of(cut.seq);
            let id = ChainId { chat: self.chat, device: cut.by.device, lane };
            match self.holds.get(Waiter::Chain(id)).map(|hold| hold.wait) {
                Some(Wait::ChainEnd { .. }) => (author, seq) = (cut.by, cut.seq),
                wait => return matches!(wait, Some(Wait::Hint { .. } | Wait::Turn)),
            }
        }
        false
    }

    fn probe_chain_end(&mut self, cx: &mut Ctx, id: ChainId, author: &Author, after: u64) {
        if let Some(cut) = self.chains.counting_chain_end(cx, author) {
            self.probe_chain(cx, id, cut.seq);
        } else {
            let control = Read { after, filter: Filter::Control, ..newest(self.chat, u64::MAX) };
            self.ask(cx, Waiter::Chain(id), control);
        }
    }

    fn ask(&self, cx: &mut Ctx, waiter: Waiter, read: Read) {
        calls::call(cx, self.log, Purpose::Probe(waiter, Box::new(read)), Request::Read(read));
    }

    pub fn on_probe(
        &mut self,
        cx: &mut Ctx,
        waiter: Waiter,
        asked: Read,
        answer: Result<Answer, Lost>,
    ) {
        let Ok(Answer::Page(page)) = answer else {
            return self.holds.end_probe(cx, waiter, calls::denial(&answer).is_some());
        };
        let next = if asked.filter == Filter::Succession {
            self.members.take_succession(cx, asked, page)
        } else {
            // A hole on the way to a chain end may be anywhere in the range.
            let goes_on =
                self.holds.get(waiter).is_some_and(|it| matches!(it.wait, Wait::ChainEnd { .. }))
                    && asked.after < page.after
                    && page.after < asked.until;
            match asked.filter {
                Filter::Control => self.take_control(cx, page.entries),
                _ => self.take_in(cx, page.entries),
            }
            self.raise_head(page.head);
            goes_on.then_some(Read { until: page.after, ..asked })
        };
        match next {
            Some(next) => self.ask(cx, waiter, next),
            None => self.holds.end_probe(cx, waiter, true),
        }
    }
}
