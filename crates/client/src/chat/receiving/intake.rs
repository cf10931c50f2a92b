//! The way in for entries, from any source and in any order.
//!
//! Each is looked at twice. Key records, changes of groups, cuts and repairs first take effect by
//! themselves, so that a gap in their author's chain holds back no one else (P9). Then every entry
//! is offered to its author's chain, where it is accepted or parked.

use lanternpost_wire::{Answer, Body, Stored};

use super::Receiver;
use crate::api::chat::ChatEvent;
use crate::calls::{ChainId, Lane};
use crate::chat::calls;
use crate::chat::chains::signed::{Signed, vouched};
use crate::chat::common::watchers::Topic;
use crate::chat::membership::Evidence;
use crate::chat::repair::keys::KeyNews;
use crate::chat::shared::Mail;
use crate::chat::wait::{Wait, Waiter};
use crate::{Ctx, Event, Lost};

/// How long a push that was overtaken has to arrive by itself.
const GAP_PATIENCE_MS: u64 = 20;

impl Receiver<'_> {
    pub fn on_push(&mut self, cx: &mut Ctx, stored: Stored) {
        if self.arrive(cx, &stored) {
            self.take_in(cx, vec![stored]);
        }
    }

    /// Takes entries that came with the head, as far as they follow on from what has been read. They
    /// only save a read, which fetches whatever they leave out.
    pub fn on_backlog(&mut self, cx: &mut Ctx, mut entries: Vec<Stored>) {
        entries.retain(|stored| {
            let (read, _) = self.log.unread(Lane::Live);
            let is_next = self.log.boundary.is_some() && stored.seq.checked_sub(1) == Some(read);
            is_next && self.log.checkpoints.is_next(stored) && self.arrive(cx, stored)
        });
        self.take_in(cx, entries);
    }

    /// Takes an entry of this device's that the store has saved. No push comes for it.
    pub fn on_own(&mut self, cx: &mut Ctx, signed: Signed) {
        if let Body::ChainEnd { .. } = signed.stored.entry.body {
            // It may lie beyond what the account can read, so it can be no checkpoint, and its loss
            // would go unnoticed. It counts once it has been read back, or has come in a proof.
            return calls::open(cx, self.log, false);
        }
        if self.arrive(cx, &signed.stored) {
            self.members.cue(&signed.stored);
            self.take_signed(cx, &[signed]);
        }
    }

    /// Takes a page of the group's facts.
    pub fn on_group_facts(&mut self, cx: &mut Ctx, answer: Result<Answer, Lost>) {
        let is_answered = answer.is_ok();
        self.members.on_facts(cx, answer);
        self.verify(cx);
        if is_answered && self.members.exchange.fault.is_some() {
            self.holds.end_probe(cx, Waiter::Roster(self.chat), true);
        }
    }

    pub fn on_control(&mut self, cx: &mut Ctx, after: u64, answer: Result<Answer, Lost>) {
        if let Some(page) = self.fetch.on_control(cx, self.log, after, answer) {
            self.take_control(cx, page.entries);
            self.holds.wake(Waiter::Roster(self.chat));
            self.raise_head(page.head);
        }
    }

    /// Takes in the next page of `lane`, if it has come.
    pub fn digest_page(&mut self, cx: &mut Ctx, lane: Lane, budget: &mut usize) {
        let Some((page, covered)) = self.fetch.take_page(lane) else { return };
        *budget = budget.saturating_sub(page.entries.len());
        self.note_progress(cx, lane, self.log.unread(lane).0.saturating_add(1));
        self.log.read_to(lane, covered);
        self.take_in(cx, page.entries);
        self.raise_head(page.head);
        self.holds.wake(Waiter::Roster(self.chat));
        self.holds.wake_chains();
        self.announce_advance();
    }

    /// Takes another look at all that was woken in `lane`, for at most `budget` entries.
    pub fn release_ready(&mut self, cx: &mut Ctx, lane: Lane, budget: &mut usize) {
        while *budget > 0
            && let Some(waiter) = self.holds.pop_ready(lane)
        {
            *budget -= 1;
            match waiter {
                Waiter::Roster(_) => self.verify(cx),
                Waiter::Chain(id) => self.release_chain(cx, id, budget),
            }
        }
    }

    pub fn raise_head(&mut self, head: u64) {
        if head > self.log.head {
            self.log.reach(head, 0);
        }
    }

    /// Takes news of a request for one of this conversation's keys, from wherever it was written.
    pub fn on_key_news(&mut self, cx: &mut Ctx, news: KeyNews) {
        self.repair.keys.take(cx, &self.members.roster, news);
        self.read_title(cx);
        self.holds.wake_chains();
    }

    /// Opens the title, or arranges to try again once more of the account's secrets have come.
    pub fn read_title(&mut self, cx: &mut Ctx) {
        self.members.read_title(cx, self.keys);
        if self.members.lacks_title() {
            self.shared.watchers.watch(self.chat, Topic::Facts(cx.me().account));
        }
    }

    /// Takes entries that came in rising order.
    pub(super) fn take_in(&mut self, cx: &mut Ctx, mut entries: Vec<Stored>) {
        self.take_cues(cx, &entries);
        if self.log.boundary.is_some() {
            entries.retain(|stored| {
                let lane = self.log.lane_of(stored.seq);
                stored.entry.n > self.chains.get(&cx.db, stored.entry.device, lane).tip.n
                    || is_control(stored)
            });
        }
        let entries = vouched(cx, self.chat, entries);
        self.take_signed(cx, &entries);
    }

    /// Takes key records and the like ahead of the messages around them. Their authors' chains
    /// meet them again later.
    pub(super) fn take_control(&mut self, cx: &mut Ctx, entries: Vec<Stored>) {
        self.take_cues(cx, &entries);
        let entries = vouched(cx, self.chat, entries);
        self.note_all(cx, &entries);
    }

    /// An entry that names other heads has the group's facts fetched, and a stale key has the store
    /// asked before a send. Neither needs a signature, and the store's markers have none.
    fn take_cues(&mut self, cx: &mut Ctx, entries: &[Stored]) {
        for stored in entries {
            self.members.cue(stored);
            if stored.entry.is_marker() && stored.entry.body.heads().is_empty() {
                self.log.stale_seq = self.log.stale_seq.max(stored.seq);
            }
        }
        self.await_group_facts(cx);
    }

    /// Holds the roster while the device is behind on the group's facts.
    pub fn await_group_facts(&mut self, cx: &mut Ctx) {
        if self.members.is_behind() && !self.holds.contains(Waiter::Roster(self.chat)) {
            self.hold(cx, Waiter::Roster(self.chat), Wait::GroupFacts, None);
        }
    }

    pub(super) fn note_chain_end(&mut self, cx: &mut Ctx, signed: &Signed, chained: bool) {
        let is_better = self.chains.note_chain_end(cx, signed, chained);
        // A repeat says nothing new, but may be the only one that serves after a loss.
        if is_better || chained {
            self.members.keep_chain_end(&mut cx.db, &signed.stored.entry);
        }
        if is_better && let Body::ChainEnd { device, .. } = signed.stored.entry.body {
            self.retry_edits(cx, device);
            for lane in Lane::BOTH {
                self.holds.wake(Waiter::Chain(ChainId { chat: self.chat, device, lane }));
            }
        }
    }

    /// Wakes the conversations whose hints may now be met.
    pub fn announce_advance(&mut self) {
        self.shared.watchers.notify(Topic::Advanced(self.chat));
    }

    /// Notes an entry that came by itself, and says whether it may be taken in.
    fn arrive(&mut self, cx: &Ctx, stored: &Stored) -> bool {
        if !self.log.checkpoints.see_entry(stored) {
            if self.log.checkpoints.is_loose(stored.checkpoint()) {
                self.raise_head(stored.seq);
            }
            return false;
        }
        if self.log.head > 0 && !self.fetch.is_reading(self.log) {
            self.fetch.start_at(cx.now_ms + cx.session.patience_ms(GAP_PATIENCE_MS));
        }
        self.log.reach(stored.seq, stored.at_ms);
        if self.log.boundary.is_some() {
            self.log.saw(stored.seq);
        }
        self.announce_advance();
        true
    }

    fn take_signed(&mut self, cx: &mut Ctx, entries: &[Signed]) {
        self.note_all(cx, entries);
        if self.log.boundary.is_some() {
            entries.iter().for_each(|signed| self.offer(cx, signed));
        }
    }

    pub(super) fn note_all(&mut self, cx: &mut Ctx, entries: &[Signed]) {
        let mut control = entries.iter().filter(|signed| is_control(&signed.stored)).peekable();
        if control.peek().is_some() {
            for signed in control {
                if !self.defer(cx, signed) {
                    self.note(cx, signed);
                }
            }
            self.verify(cx);
            self.repair.keys.may_open = true;
            self.holds.wake_chains();
        }
    }

    fn note(&mut self, cx: &mut Ctx, signed: &Signed) {
        let (me, stored) = (cx.me().account, &signed.stored);
        self.members.note_carrier(&mut cx.db, signed, false);

        match &stored.entry.body {
            Body::Key(record) if self.members.roster.expect(record.generation, stored.seq) => {
                self.keys.add_record(cx, signed, record)
            }
            Body::Key(record) if self.holds.causes().any(|(wait, _)| wait == Wait::Record) => {
                // The roster only moves forward, so it has to start over for a record that it skipped.
                let channel = self.keys.channel(record.generation);
                if self.members.roster.has_skipped(&cx.db, &me, channel, stored.seq) {
                    self.log.wants_rewind = true;
                }
            }
            body if body.leaves_by().is_some() => self.members.add_leaving(cx, self.chains, signed),
            Body::ChainEnd { .. } => self.note_chain_end(cx, signed, false),
            _ => match KeyNews::of(stored, me) {
                Some(news) if news.chat() == self.chat => {
                    self.repair.keys.take(cx, &self.members.roster, news)
                }
                news => self.shared.mail.extend(news.map(Mail::KeyNews)),
            },
        }
    }

    /// Moves the roster on as far as the records at hand allow.
    fn verify(&mut self, cx: &mut Ctx) {
        let state = |receiver: &Self| {
            let roster = &receiver.members.roster;
            let leavings = roster.leavings.values().filter(|it| it.checked).count();
            (
                [roster.generation, roster.of(0).generation],
                roster.cohort,
                leavings,
                roster.listed_to(),
            )
        };
        let before @ (_, cohort, leavings, listed_to) = state(self);
        let mut evidence = Evidence { log: self.log, keys: self.keys, chains: self.chains };
        let verdict = self.members.verify(cx, &mut evidence);
        let older = self.members.verify_older(cx, &mut evidence);
        let deferred_to = self.members.roster.deferred_to();
        if deferred_to > self.log.control_cursor {
            self.fetch.skip_control(self.log, deferred_to);
        }
        // The backfill brings the older records that are missing, but not their authors' facts.
        match verdict.and(if matches!(older, Err(Wait::Facts(_))) { older } else { Ok(()) }) {
            Ok(()) => self.holds.release(&mut cx.db, Waiter::Roster(self.chat)),
            Err(wait) => self.hold(cx, Waiter::Roster(self.chat), wait, None),
        }
        self.read_title(cx);

        let after = state(self);
        if after.3 != listed_to && after.3 > self.log.checkpoints.reach() {
            // No checkpoint would show the loss of these facts.
            self.log.checkpoints.doubt();
        }
        if std::mem::take(&mut self.members.news.has_changed)
            || after.1 != cohort
            || after.2 > leavings
        {
            cx.emit(Event::Chat(ChatEvent::Changed(self.chat)));
        }
        if after != before {
            self.holds.wake_chains();
        }
        self.announce_advance();
    }

    /// Gives an entry to its chain: accepts it if it can, and parks it if it must wait.
    fn offer(&mut self, cx: &mut Ctx, signed: &Signed) {
        let (n, seq) = (signed.stored.entry.n, signed.stored.seq);
        let (device, lane) = (signed.stored.entry.device, self.log.lane_of(seq));
        let id = ChainId { chat: self.chat, device, lane };
        let waiter = Waiter::Chain(id);
        let Some(hold) = self.holds.get_mut(waiter) else {
            if let Err(wait) = self.accept(cx, id, signed) {
                cx.db.put(id.parked_key(n), signed);
                self.hold(cx, waiter, wait, Some(&signed.stored));
            }
            return;
        };
        if n <= self.chains.get(&cx.db, device, lane).tip.n {
            return;
        }
        if hold.linked.is_some_and(|linked| n <= linked.n)
            && cx.db.get::<Signed>(&id.parked_key(n)).is_none_or(|old| old.hash != signed.hash)
        {
            (hold.linked, hold.proved) = (None, 0);
        }
        cx.db.put(id.parked_key(n), signed);
        if n <= hold.n || matches!(hold.wait, Wait::ChainEnd { .. }) {
            let first = (hold.n.min(n), hold.seq.min(seq));
            self.holds.retry_from(waiter, first);
        }
    }

    /// Accepts a chain's parked entries until one must wait, or another chain's come first.
    fn release_chain(&mut self, cx: &mut Ctx, id: ChainId, budget: &mut usize) {
        let waiter = Waiter::Chain(id);
        let Some(mut from) = self.holds.get(waiter).map(|hold| hold.n) else { return };
        for taken in 0.. {
            let next = cx.db.get(&id.parked_key(from)).or_else(|| id.parked(&cx.db, from, 1).pop());
            let Some(signed) = next else { break };
            let (n, seq) = (signed.stored.entry.n, signed.stored.seq);
            if taken > 0 {
                if *budget == 0 || self.holds.first_ready(id.lane).is_some_and(|it| it < seq) {
                    return self.holds.retry_from(waiter, (n, seq));
                }
                *budget -= 1;
            }
            if let Err(wait) = self.accept(cx, id, &signed) {
                return self.hold(cx, waiter, wait, Some(&signed.stored));
            }
            cx.db.delete(id.parked_key(n));
            from = n.saturating_add(1);
        }
        self.holds.release(&mut cx.db, waiter);
    }

    /// Holds a chain at its entry `first`, or the roster, and arranges for it to be woken.
    fn hold(&mut self, cx: &mut Ctx, waiter: Waiter, wait: Wait, first: Option<&Stored>) {
        // An out device's key records and the like have had their effect without their chain.
        let hides_something = match (wait, waiter, first) {
            (Wait::ChainEnd { .. }, Waiter::Chain(id), Some(first)) if is_control(first) => {
                id.any_parked(&cx.db, first.entry.n, |signed| !is_control(&signed.stored))
            }
            _ => true,
        };
        self.holds.hold(cx, waiter, wait, first, hides_something);
        let topic = match wait {
            Wait::Facts(account) => {
                cx.want_facts(account);
                Topic::Facts(account)
            }
            Wait::Update => return,
            Wait::ChainEnd { of, .. } => Topic::Facts(of.account),
            Wait::Departure { account, .. } => Topic::Facts(account),
            Wait::Hint { target, .. } => Topic::Advanced(target.chat),
            Wait::Gap { .. }
            | Wait::Record
            | Wait::GroupFacts
            | Wait::Succession
            | Wait::Turn
            | Wait::Key { .. } => return,
        };
        self.shared.watchers.watch(self.chat, topic);
    }
}

fn is_control(stored: &Stored) -> bool {
    !matches!(stored.entry.body, Body::Message { .. } | Body::Unknown { skippable: true, .. })
}
