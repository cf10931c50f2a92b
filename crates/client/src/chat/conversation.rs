//! One conversation: all that the device knows of it, and all that it has to do there.

use lanternpost_wire::{Answer, ChatId, Checkpoint, ERA_SHIFT, Entry, Head};

use crate::api::chat::{ChatEvent, Held};
use crate::chat::calls;
use crate::chat::chains::Chains;
use crate::chat::checkpoints::{Scope, Verdict};
use crate::chat::common::facts;
use crate::chat::common::tables::Table;
use crate::chat::common::timing::Alarm;
use crate::chat::common::tracked::Tracked;
use crate::chat::common::watchers::Topic;
use crate::chat::keys::Keys;
use crate::chat::log::Log;
use crate::chat::membership::MemberState;

use crate::calls::{Lane, Purpose};
use crate::chat::history_checkpoints;
use crate::chat::receiving::check::Check;
use crate::chat::receiving::fetch::Fetch;
use crate::chat::receiving::holds::Holds;
use crate::chat::receiving::{Others, Receiver};
use crate::chat::repair::Repair;
use crate::chat::repair::keys::{KeyChore, Route};
use crate::chat::sending::additions::{Additions, Owed};
use crate::chat::sending::job::Task;
use crate::chat::sending::outbox::Outbox;
use crate::chat::sending::own_ids::IdSearch;
use crate::chat::sending::settle::Unsettled;
use crate::chat::sending::unwritten::Unwritten;
use crate::chat::sending::{GroupRequest, SavedJob, Sender};
use crate::chat::shared::{Mail, Shared};
use crate::chat::wait::Waiter;
use crate::storage::Db;
use crate::{Ctx, Event, Lost};

/// The tables in which a conversation leaves unfinished work for the next run.
pub const UNFINISHED_WORK: [Table; 13] = [
    Table::HeldBars,
    Table::NoticesDue,
    Table::UnwrittenDepartures,
    Table::OwedRecords,
    Table::Upsets,
    Table::LostChanges,
    Table::OwedSince,
    Table::Held,
    Table::Unsettled,
    Table::Requests,
    Table::MissingKeys,
    Table::Replays,
    Table::Unreturned,
];

pub struct Conversation {
    pub chat: ChatId,
    pub log: Tracked<Log>,
    pub members: MemberState,
    pub keys: Keys,
    pub chains: Chains,

    pub fetch: Fetch,
    pub holds: Holds,
    /// What the user was last told is held back.
    pub reported: Vec<Held>,
    /// Where the log ended when that was last found to be so.
    reported_to: u64,
    pub check: Check,

    /// Present only while there is something to send.
    pub outbox: Option<Box<Outbox>>,
    pub additions: Additions,
    pub unsettled: Unsettled,
    pub unwritten: Unwritten,
    id_search: Option<Box<IdSearch>>,

    pub repair: Repair,
    /// When it next has to take a [`step`](Self::step), if nothing else happens.
    pub alarm: Alarm,
}

/// What a conversation may use of the rest of the device during its turn.
pub struct Surroundings<'a> {
    pub shared: &'a mut Shared,
    pub others: &'a mut dyn Others,
}

/// What the device's knowledge of the store as a whole means for each conversation.
#[derive(Clone, Copy)]
pub struct Baseline {
    /// Where history ends in a conversation that is new to this device, once that is known.
    pub boundary: Option<u64>,
    /// Those that version 0.2.0 counted, for all conversations at once.
    pub rollbacks: u64,
}

impl Conversation {
    pub fn load(db: &Db, chat: ChatId, baseline: Baseline) -> Self {
        let log = Log::load(db, chat, baseline.boundary);
        Self {
            chat,
            log,
            members: MemberState::load(db, chat),
            keys: Keys::new(chat),
            chains: Chains::new(chat),
            fetch: Fetch::default(),
            holds: Holds::default(),
            reported: Vec::new(),
            reported_to: 0,
            check: Check::default(),
            outbox: None,
            additions: Additions::default(),
            unsettled: Unsettled::default(),
            unwritten: Unwritten::default(),
            id_search: None,
            repair: Repair::load(db, chat),
            alarm: Alarm::default(),
        }
    }

    /// Takes up the [`UNFINISHED_WORK`] of an earlier sender session.
    pub fn resume(&mut self, cx: &mut Ctx) {
        self.holds.resume(&cx.db, self.chat);
        self.unsettled.resume(&cx.db, self.chat);
        self.unwritten.resume(&cx.db, self.chat);
        self.repair.keys.resume(cx);
        self.repair.notices.resume(cx, self.chat);
        self.members.resume(cx);
        if self.members.exchange.wants_key {
            self.log.checkpoints.doubt();
        }
    }

    /// Writes what this batch has changed.
    pub fn save(&mut self, db: &mut Db) {
        self.log.save(db, || Table::Logs.of(self.chat));
        self.members.save(db);
        self.keys.save(db);
        self.chains.save(db);
    }

    pub fn receiver<'a>(&'a mut self, around: &'a mut Surroundings<'_>) -> Receiver<'a> {
        Receiver {
            chat: self.chat,
            log: &mut self.log,
            members: &mut self.members,
            keys: &mut self.keys,
            chains: &mut self.chains,
            fetch: &mut self.fetch,
            holds: &mut self.holds,
            repair: &mut self.repair,
            shared: around.shared,
            others: around.others,
            alarm: &mut self.alarm,
        }
    }

    pub fn sender<'a>(&'a mut self, around: &'a mut Surroundings<'_>) -> Sender<'a> {
        Sender {
            chat: self.chat,
            outbox: self.outbox.get_or_insert_default(),
            additions: &mut self.additions,
            unsettled: &mut self.unsettled,
            unwritten: &mut self.unwritten,
            id_search: &mut self.id_search,
            log: &mut self.log,
            members: &mut self.members,
            keys: &mut self.keys,
            chains: &mut self.chains,
            fetch: &mut self.fetch,
            holds: &self.holds,
            checked: self.check.passed,
            repair: &self.repair,
            shared: around.shared,
            alarm: &mut self.alarm,
        }
    }

    /// Does all that is due, but for taking in entries and starting reads, which the device shares
    /// out. `probe_room` is how many calls it may make for what it holds back.
    pub fn step(&mut self, cx: &mut Ctx, around: &mut Surroundings<'_>, probe_room: usize) {
        self.alarm = Alarm::default();
        if cx.online() {
            self.repair_keys(cx, around);
            self.mend_group(cx, around);
        }
        self.pass_on_missed(cx, around);
        self.send(cx, around);
        self.finish_additions(cx, around);
        if self.log.wants_rewind {
            self.read_again(cx, around.shared);
        }
        self.receiver(around).await_group_facts(cx);
        if cx.online() {
            self.receiver(around).review_turns(cx);
            self.receiver(around).probe(cx, probe_room);
            self.members.exchange_facts(cx, &self.log, &mut self.alarm);
            self.repair.notices.step(cx, &self.members.roster, &self.log, &mut self.alarm);
            self.fetch.step(cx, &self.log, &mut self.alarm);
            let is_stuck = self.log.is_read(Lane::Live) || self.fetch.has_loose_page();
            self.check.step(
                cx,
                &mut self.log,
                is_stuck,
                around.shared.next_serial(),
                &mut self.alarm,
            );
        }
        if self.holds.is_empty()
            && let Some(closed) = self.members.roster.closing(self.log.unread(Lane::Live).0)
        {
            self.members.roster.close(closed);
        }
        self.members.warn(cx, &mut self.alarm);
        self.report_held(cx);
    }

    /// An empty report says that all which was held has been shown. So it waits for the messages
    /// behind the one that was reported, which may each have a wait of their own, and for a rewind.
    fn report_held(&mut self, cx: &mut Ctx) {
        let (held, to) = (self.holds.report(cx, self.chat, &mut self.alarm), self.reported_to);
        if !held.is_empty() {
            self.reported_to = self.log.head;
        } else if self.reported.is_empty()
            || self.holds.hide_something_up_to(to)
            || !self.log.checkpoints.are_sure()
            || !self.log.has_read(to.min(self.log.head))
        {
            return;
        }
        if held != self.reported {
            self.reported.clone_from(&held);
            cx.emit(Event::Chat(ChatEvent::Held { chat: self.chat, held }));
        }
    }

    pub fn on_answer(
        &mut self,
        cx: &mut Ctx,
        around: &mut Surroundings<'_>,
        (purpose, rewinds): (Purpose, u64),
        mut answer: Result<Answer, Lost>,
    ) {
        if rewinds != self.log.rewinds {
            match purpose {
                // These were asked by a part that has been rewound.
                Purpose::Page { .. }
                | Purpose::Control { .. }
                | Purpose::Probe(..)
                | Purpose::HistoryCheckpoints(_)
                | Purpose::GroupFacts
                | Purpose::ReturnFacts(_)
                | Purpose::ReturnBar
                | Purpose::OwnIds { .. } => {
                    return;
                }
                Purpose::Check { .. }
                | Purpose::OwnText
                | Purpose::Notices
                | Purpose::Proof(..)
                | Purpose::HintedHead { .. }
                | Purpose::HintedEntry { .. } => {
                    answer = Err(Lost::NotSent);
                }
                Purpose::Open { .. }
                | Purpose::Register
                | Purpose::Append(_)
                | Purpose::CancelAttempts => {}
            }
        } else if let Purpose::Open { head, tip_n, .. } = purpose {
            self.compare(&answer, head, tip_n);
        }
        if !self.see(&purpose, &answer) {
            self.check.is_awaited = true;
            answer = Err(Lost::NotSent);
        }
        match purpose {
            Purpose::Page { lane, after } => {
                self.fetch.on_page(cx, &self.log, (lane, after), answer)
            }
            Purpose::Control { after } => self.receiver(around).on_control(cx, after, answer),
            Purpose::Probe(waiter, read) => {
                self.receiver(around).on_probe(cx, waiter, *read, answer)
            }
            Purpose::Proof(waiter, step) => {
                if self.receiver(around).on_proof(cx, waiter, *step, answer) && waiter.is_none() {
                    self.outbox.iter_mut().for_each(|outbox| outbox.asking = false);
                }
            }
            Purpose::HintedHead { waiter, target, reach } => {
                let answered = self.receiver(around).on_hinted_head(waiter, target, reach, answer);
                around.shared.mail.push_back(Mail::HintProbed { waiter, answered });
            }
            Purpose::HintedEntry { waiter, target } => {
                let answered =
                    self.receiver(around).on_hinted_entry(cx, waiter.device, target, answer);
                around.shared.mail.push_back(Mail::HintProbed { waiter, answered });
            }
            Purpose::Open { for_outbox, .. } => self.sender(around).on_open(cx, for_outbox, answer),
            Purpose::Check { question, serial } => {
                if self.check.scope == Scope::Loose {
                    // They would pass for linked once their ends have been merged.
                    self.fetch.forget_loose_pages();
                }
                if let Some((verdict, head)) =
                    self.check.on_answer(cx, &mut self.log, (&question, serial), answer)
                {
                    self.on_verdict(cx, around, verdict, head);
                    if question.iter().all(|it| it.seq < self.members.roster.listed_to()) {
                        self.members.recheck();
                    }
                }
            }
            Purpose::HistoryCheckpoints(end) => {
                if let Ok(Answer::HistoryCheckpoints(_, found)) = answer {
                    history_checkpoints::keep(&mut cx.db, self.chat, end, found);
                }
            }
            Purpose::GroupFacts => self.receiver(around).on_group_facts(cx, answer),
            Purpose::ReturnBar => self.members.on_bar_returned(cx, answer),
            Purpose::ReturnFacts(count) => self.members.on_returned(cx, count, answer),
            Purpose::Notices => self.receiver(around).on_notices(cx, answer),
            Purpose::Register => self.sender(around).on_register(answer),
            Purpose::Append(copy) => {
                if let Some(SavedJob { job, entry }) =
                    self.sender(around).on_append(cx, copy, answer)
                {
                    entry.into_iter().for_each(|entry| self.receiver(around).on_own(cx, entry));
                    self.sender(around).finish_saved(cx, job);
                }
            }
            Purpose::OwnText => self.sender(around).on_own_text(cx, answer),
            Purpose::CancelAttempts => self.sender(around).on_cancelled(cx, answer),
            Purpose::OwnIds { until } => self.sender(around).on_own_ids(cx, until, answer),
        }
    }

    /// Something that it was watching has happened. It takes a step afterwards in any case.
    pub fn on_topic(&mut self, cx: &mut Ctx, around: &mut Surroundings<'_>, topic: Topic) {
        match topic {
            Topic::Facts(account) => {
                let is_own = account == cx.me().account;
                self.members.safe_with_own_facts = None;
                if self.holds.on_facts(account, is_own) {
                    around.shared.progress_ms = cx.now_ms;
                }
                self.outbox.iter_mut().for_each(|outbox| _ = outbox.awaited.remove(&account));
                if is_own {
                    self.repair.keys.may_open = true;
                    self.receiver(around).read_title(cx);
                }
            }
            Topic::Advanced(other) => self.receiver(around).wake_met_hints(cx, other),
            Topic::AllRead | Topic::MaySend => {}
        }
    }

    /// The device has connected, so a waiting send is tried at once.
    pub fn on_online(&mut self, cx: &mut Ctx) {
        let Some(outbox) = &mut self.outbox else { return };
        outbox.retry.due_ms = 0;
        // If the account has a new epoch, the send will probably need new key records too.
        let (me, epoch, roster) = (cx.me().account, facts::own_epoch(cx), &self.members.roster);
        if roster.seats.iter().any(|seat| seat.account == me && Some(seat.epoch) != epoch) {
            self.fetch.want_control(roster.seq);
        }
    }

    /// Pushes may have been missed. All that is missing or has failed is worth another try now, and
    /// the store may have lost what is held, which must not then be shown after later messages.
    pub fn on_interruption(&mut self, cx: &Ctx) {
        if self.holds.hide_something() {
            self.log.checkpoints.doubt();
        }
        self.holds.renew(cx.now_ms);
        if self.members.is_behind() || !self.members.exchange.is_idle() {
            self.members.recheck();
        }
    }

    /// Takes the head that `ChangesSince` has listed. The log was known to reach `seen` when that was asked.
    pub fn on_listed(&mut self, cx: &mut Ctx, shared: &mut Shared, head: &Head, seen: u64) {
        // The device that linked this one said where history ends, and the store has lost that.
        // No checkpoint would show it, unless this device has seen the log reach that far.
        let reach = self.log.checkpoints.reach().max(head.seq);
        if self.log.rewinds == 0 && self.log.boundary > Some(reach) {
            self.rewind(cx, shared, (0, head.seq), self.log.boundary, false);
        }
        self.log.date_boundary(head.at_ms, cx.restores());
        if head.seq < seen.max(self.log.listed) {
            self.log.checkpoints.doubt();
        }
        self.log.listed = head.seq;
        if self.see_head(head.end()) && head.seq > self.log.head {
            self.log.reach(head.seq, head.at_ms);
        }
    }

    /// Whether the log may have forked, and the store may yet say.
    pub fn awaits_check(&self) -> bool {
        !self.log.checkpoints.are_sure() && !self.check.has_failed
    }

    /// Whether this process may have sent an entry of its device's.
    pub fn has_sent(&self, entry: &Entry) -> bool {
        let mut jobs = self.outbox.iter().flat_map(|outbox| &outbox.jobs);
        entry.n <= self.log.tip.n
            || self.unsettled.contains(entry.id)
            || jobs.any(|job| job.id == entry.id)
    }

    /// The store has lost data, and this log's checkpoints may not cover all of the group's facts.
    pub fn on_new_era(&mut self) {
        self.members.suspect_loss(self.log.checkpoints.reach());
    }

    /// Notes what an answer shows of the log, and says whether it may be used (D10).
    fn see(&mut self, purpose: &Purpose, answer: &Result<Answer, Lost>) -> bool {
        let is_read = matches!(purpose, Purpose::Page { .. } | Purpose::Control { .. });
        let reach = self.log.checkpoints.reach();
        match answer {
            Ok(Answer::Chat(state)) => self.see_head(state.end()),
            Ok(Answer::Page(page)) => {
                let seen = &mut self.log.checkpoints;
                // It may only be from a replica that is behind.
                if is_read && page.head < reach && page.entries.is_empty() {
                    seen.doubt();
                }
                let can_wait = matches!(purpose, Purpose::Page { .. });
                let is_taken_in =
                    matches!(purpose, Purpose::Probe(..) | Purpose::HintedEntry { .. });
                seen.see_page(page)
                    || seen.is_loose(page.end())
                        && (can_wait
                            || seen.allow(page.head) && !(is_taken_in && seen.overlap(page)))
            }
            _ if is_read && calls::is_absent(answer) && reach > 0 => {
                self.log.checkpoints.doubt();
                true
            }
            _ => true,
        }
    }

    /// Says whether there was room to note it.
    fn see_head(&mut self, head: Checkpoint) -> bool {
        self.log.checkpoints.see_head(head) || self.log.checkpoints.is_loose(head)
    }

    /// Takes the answer to an `Open` that was asked when the log and this device's chain were known
    /// to reach `head` and `tip_n`.
    fn compare(&mut self, answer: &Result<Answer, Lost>, head: u64, tip_n: u64) {
        let (its_head, its_tip) = match answer {
            Ok(Answer::Chat(state)) => (state.head, state.tip),
            _ if calls::is_absent(answer) => Default::default(),
            _ => return,
        };
        if its_head < head || its_tip.n < tip_n {
            self.log.checkpoints.doubt();
            // No checkpoint covers a chain end that this device wrote after its account had left.
            self.log.tip = its_tip;
        }
    }

    fn on_verdict(
        &mut self,
        cx: &mut Ctx,
        around: &mut Surroundings<'_>,
        verdict: Verdict,
        head: Checkpoint,
    ) {
        if let Verdict::Forked { common, lost, is_skipped } = verdict {
            self.rewind(cx, around.shared, (common, head.seq), Some(lost), is_skipped);
            self.log.checkpoints.see_head(head);
            // The rewind has dropped any push that came after that head was read.
            self.log.checkpoints.doubt();
            around.shared.has_forked = true;
        }
        self.log.reach(head.seq, 0);
        self.holds.wake_chains();
        self.receiver(around).announce_advance();
    }

    /// Begins to read the log from its start, although nothing is lost.
    pub fn read_again(&mut self, cx: &mut Ctx, shared: &mut Shared) {
        self.rewind(cx, shared, (u64::MAX, 0), None, false);
    }

    /// Reads the log again from its start. It is the same up to `common` and reaches `head`, and the
    /// store has lost it up to `lost`, which place may be skipped. Messages that are held stay, and their
    /// ids keep them from showing twice.
    fn rewind(
        &mut self,
        cx: &mut Ctx,
        shared: &mut Shared,
        (common, head): (u64, u64),
        lost: Option<u64>,
        is_skipped: bool,
    ) {
        let was_split = !self.log.is_read(Lane::Backfill);
        let restores = lost.unwrap_or(self.log.head) >> ERA_SHIFT;
        let is_rollback = lost.is_some() && restores >= cx.restores();
        let reuses_places = is_rollback && !is_skipped;
        let skipped_to = lost.filter(|_| is_rollback && is_skipped);
        self.log.skipped_to = self.log.skipped_to.max(skipped_to.unwrap_or(0));
        self.save(&mut cx.db);
        let is_line_lost = self.log.boundary > Some(common);
        let ends_at_history_checkpoint =
            history_checkpoints::on_fork(&mut cx.db, self.chat, common) && is_line_lost;
        self.repair.overtaken.keep(
            &mut cx.db,
            self.chat,
            (restores, skipped_to),
            is_rollback,
            ends_at_history_checkpoint,
        );
        self.members.read_title(cx, &mut self.keys);
        self.members.rewind(cx, &mut self.chains, common);
        self.repair.keys.rewind(&mut cx.db);
        self.keys.rewind(&mut cx.db);
        self.chains.rewind(&mut cx.db);
        self.holds.rewind(&mut cx.db, self.chat);
        let checkpoints = std::mem::take(&mut self.log.checkpoints);
        self.log.rewind(&mut cx.db, reuses_places);
        // A restore can hide a rollback. A device that first heard of the log after the restore
        // keeps its split all the same, since nearly every restore hides none.
        let has_time = self.log.boundary_ms > 0 && self.log.boundary_restores < cx.restores();
        if lost.is_none() {
            // Only they can show a fork that the store has yet to tell of.
            self.log.checkpoints = checkpoints;
            self.log.checkpoints.doubt();
        } else if ends_at_history_checkpoint || reuses_places && is_line_lost {
            self.log.reset_boundary(&mut cx.db, Some(common));
        } else if is_rollback || has_time || !was_split {
            self.log.doubt_history(&mut cx.db, common);
        }
        if was_split {
            self.log.split_history(head);
        }
        (self.fetch, self.id_search) = (Fetch::default(), None);
        self.outbox.iter_mut().for_each(|outbox| outbox.rewind());
        self.unsettled.rewind();
        shared.rewind(cx, self.chat);
    }

    fn send(&mut self, cx: &mut Ctx, around: &mut Surroundings<'_>) {
        if self.outbox.is_some() || !self.unsettled.is_empty() {
            self.sender(around).step(cx);
            self.outbox.take_if(|outbox| outbox.jobs.is_empty());
        } else if self.log.is_caught_up() && self.holds.is_empty() {
            self.id_search = None;
        }
    }

    /// Queues what is due once facts that a group had lost are back, and its log has been read.
    fn mend_group(&mut self, cx: &mut Ctx, around: &mut Surroundings<'_>) {
        let is_read = !self.members.is_behind()
            && !self.holds.contains(Waiter::Roster(self.chat))
            && self.log.has_control(self.log.head.max(self.members.roster.listed_to()));
        if !is_read || self.members.roster.facts().is_none() {
            return;
        }
        let (me, over) = (cx.me().account, self.members.roster.generation);
        if std::mem::take(&mut self.members.exchange.wants_chain_ends) {
            self.sender(around).repeat_chain_ends(cx);
        }
        if self.unwritten.due_ms.is_some_and(|due_ms| self.alarm.is_due(cx, due_ms)) {
            self.sender(around).repeat_departure(cx);
        }
        if self.members.must_leave_again(&cx.db, &self.log) {
            self.sender(around).add_chore(cx, Task::Change(GroupRequest::Leave));
        } else if self.members.takes_up_key(&me) {
            let roster = &self.members.roster;
            if roster.is_member(&me) && roster.is_outdated() {
                self.sender(around).add_chore(cx, Task::Renew { over });
            } else if roster.awaits_seat(&me) {
                self.sender(around).add_chore(cx, Task::Rekey { over });
            } else {
                cx.db.delete(Table::OwedRecords.of(self.chat));
            }
        }
        if self.members.roster.is_member(&me) && self.members.must_supply_title(cx, &mut self.keys)
        {
            self.sender(around).add_chore(cx, Task::Rekey { over });
        }
    }

    /// Uses the keys that have been repaired, asks for those still missing, and answers others.
    fn repair_keys(&mut self, cx: &mut Ctx, around: &mut Surroundings<'_>) {
        for (channel, key) in self.repair.keys.take_repaired(cx, &mut self.keys) {
            self.receiver(around).unlock(cx, channel, &key);
        }
        if self.log.is_read(Lane::Live) {
            for (route, channel) in self.repair.keys.ask(cx, &self.members.roster, &mut self.alarm)
            {
                self.add_key_chore(cx, around, route, KeyChore::Ask(channel));
                // No one can be sent to under a key that this device lacks.
                let over = self.members.roster.generation;
                if matches!(route, Route::Here) && channel.generation == over {
                    self.sender(around).add_chore(cx, Task::Rekey { over });
                }
            }
        }
        // Another's answer may be further on, in this log or in the one-to-one conversation.
        let is_verified = !self.holds.contains(Waiter::Roster(self.chat));
        if !(around.shared.listing.is_complete() && self.log.is_caught_up() && is_verified) {
            return;
        }
        for request in self.repair.keys.due_requests(cx, &mut self.alarm) {
            let direct = ChatId::direct(&cx.me().account, &request.account);
            let log =
                if direct == self.chat { &self.log } else { around.others.look_at(cx, direct).log };
            if !log.is_caught_up() {
                around.shared.watchers.watch(self.chat, Topic::Advanced(direct));
                continue;
            }
            let (has_direct, holder) = (log.head > 0, (&*self.members.roster, &mut self.keys));
            if let Some((route, chore)) =
                self.repair.keys.answer(cx, holder, request, has_direct, &mut self.alarm)
            {
                self.add_key_chore(cx, around, route, chore);
            }
        }
    }

    fn pass_on_missed(&mut self, cx: &mut Ctx, around: &mut Surroundings<'_>) {
        // The answer to an addition has told this log's head, whatever other shards do.
        let knows_head = around.shared.listing.is_complete() || !self.additions.is_empty();
        let has_read_all = cx.online() && knows_head && self.log.is_caught_up();
        let known = (&mut self.members, &*self.log);
        let progress = (has_read_all, !cx.catch_up.has_ever_caught_up());
        for envelope in self.repair.missed.due(cx, known, progress, &mut self.alarm) {
            self.sender(around).add_chore(cx, Task::disclosure(envelope));
        }
    }

    fn finish_additions(&mut self, cx: &mut Ctx, around: &mut Surroundings<'_>) {
        if self.additions.is_empty() {
            return;
        }
        // One may have been saved in this very step.
        self.pass_on_missed(cx, around);
        self.send(cx, around);
        let is_read = self.log.is_caught_up()
            && !self.members.is_behind()
            && !self.holds.contains(Waiter::Roster(self.chat))
            && self.holds.hinted_chains().is_empty()
            && self.holds.unhinted().all(|is_reported| is_reported);
        let owed = match (self.repair.missed.is_idle(), is_read) {
            (true, true) => Owed::Nothing,
            (true, false) => Owed::Unknown,
            (false, _) => Owed::Something,
        };
        self.additions.answer(cx, self.chat, owed, &mut self.alarm);
    }

    fn add_key_chore(
        &mut self,
        cx: &mut Ctx,
        around: &mut Surroundings<'_>,
        route: Route,
        chore: KeyChore,
    ) {
        match route {
            Route::Here => self.sender(around).add_chore(cx, Task::KeyRepair(chore)),
            Route::Direct(account) => around.shared.mail.push_back(Mail::KeyChore(account, chore)),
        }
    }
}
