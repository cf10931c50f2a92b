//! Which conversations have work, of what kind, and what it adds up to.
//!
//! Each conversation is filed again after every turn that it takes. So nothing here, and no
//! question put to it, has to go through them all.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use lanternpost_wire::ChatId;

use crate::Ctx;
use crate::calls::Lane;
use crate::chat::conversation::Conversation;

/// What there is to read, the most urgent first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Priority {
    Live,
    /// The history of the account's own conversation. Settings are kept there, and what is read
    /// elsewhere can't be shown until they are known.
    Settings,
    History,
}

/// At each priority, those whose reads have failed least go first, and of those the more recent.
type Rank = (Priority, u32, Reverse<u64>, ChatId);

/// Entries that are at hand, and wait to be taken in.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Intake {
    /// Parked ones that are worth another look. They go first, or a page would be parked behind them.
    Parked,
    Page,
}

/// Counts of conversations and of their calls.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Load {
    /// Those that a sync waits for.
    pub unfinished: usize,
    /// Those that hold back a message or a change of members.
    pub holding: usize,
    /// Those that may have entries of this device's that it has not accepted.
    pub behind: usize,
    /// Those whose facts have yet to be compared with the store's, or given back.
    pub exchanging: usize,
    /// Those with anything to read.
    pub reading: usize,
    /// Reads that are unanswered or undigested, and how many of them are long.
    pub reads: usize,
    pub long_reads: usize,
    pub probes: usize,
    /// Those with anything to send, with a message to send, and with a caller who waits for a send.
    pub outboxes: usize,
    pub messages: usize,
    pub callers: usize,
    /// Those with a send whose outcome is not known.
    pub unsettled: usize,
}

/// The work of one conversation.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Work {
    pub load: Load,
    /// How many entries it has yet to read.
    pub backlog: u64,
    intake: Option<(Priority, Intake, Rank)>,
    /// Whether its next read is long, and that read's rank.
    read: Option<(bool, Rank)>,
    wants_probe: bool,
    wake_ms: Option<u64>,
}

#[derive(Default)]
pub struct Agenda {
    active: BTreeMap<ChatId, Work>,
    load: Load,
    /// Those to which something has happened since their last step.
    due: BTreeSet<ChatId>,
    timers: BTreeSet<(u64, ChatId)>,
    intakes: BTreeSet<(Priority, Intake, Rank)>,
    /// Those that want to start a short read, and those that want a long one.
    readers: [BTreeSet<Rank>; 2],
    probers: BTreeSet<ChatId>,
}

impl Load {
    fn combine(self, other: Self, with: fn(usize, usize) -> usize) -> Self {
        Self {
            unfinished: with(self.unfinished, other.unfinished),
            holding: with(self.holding, other.holding),
            behind: with(self.behind, other.behind),
            exchanging: with(self.exchanging, other.exchanging),
            reading: with(self.reading, other.reading),
            reads: with(self.reads, other.reads),
            long_reads: with(self.long_reads, other.long_reads),
            probes: with(self.probes, other.probes),
            outboxes: with(self.outboxes, other.outboxes),
            messages: with(self.messages, other.messages),
            callers: with(self.callers, other.callers),
            unsettled: with(self.unsettled, other.unsettled),
        }
    }
}

impl Work {
    /// `None` if the conversation is idle.
    pub fn of(cx: &Ctx, conversation: &Conversation) -> Option<Self> {
        let Conversation { chat, log, fetch, holds, unsettled, repair, members, .. } = conversation;
        let outbox = conversation.outbox.as_deref().filter(|outbox| !outbox.jobs.is_empty());
        let is_reading = fetch.is_reading(log) || !log.checkpoints.are_sure();
        let is_idle = !is_reading && holds.is_empty() && outbox.is_none();
        if is_idle
            && unsettled.is_empty()
            && conversation.unwritten.due_ms.is_none()
            && conversation.additions.is_empty()
            && repair.is_idle()
            && members.exchange.is_idle()
            && !members.has_warning()
        {
            return None;
        }
        let (reads, long_reads) = fetch.open_reads();
        let is_mending = outbox.is_some_and(|it| it.is_repairing());
        let holds_own = cx.member().is_some_and(|me| holds.contains_device(*chat, me.device));
        let has_caller = !conversation.additions.is_empty()
            || outbox.is_some_and(|it| it.jobs.iter().any(|job| !job.commands.is_empty()));
        let load = Load {
            unfinished: (is_reading
                || !holds.are_reported()
                || !unsettled.is_empty()
                || members.has_warning()
                || !repair.notices.is_idle()
                || is_mending)
                .into(),
            holding: holds.hide_something().into(),
            behind: (!log.is_caught_up() || holds_own || log.checkpoints.are_doubted()).into(),
            exchanging: members.is_behind().into(),
            reading: is_reading.into(),
            reads,
            long_reads,
            probes: holds.open_probes(),
            outboxes: outbox.is_some().into(),
            messages: outbox.is_some_and(|it| it.has_messages()).into(),
            callers: has_caller.into(),
            unsettled: (!unsettled.is_empty()).into(),
        };
        let is_own =
            || cx.member().is_some_and(|me| *chat == ChatId::direct(&me.account, &me.account));
        let rank = |lane| {
            let priority = match lane {
                Lane::Live => Priority::Live,
                Lane::Backfill if is_own() => Priority::Settings,
                Lane::Backfill => Priority::History,
            };
            let is_first = log.backlog() > 0 && is_own();
            let at_ms = if is_first { u64::MAX } else { log.at_ms };
            (priority, fetch.failures(), Reverse(at_ms), *chat)
        };
        let intake = Lane::BOTH.into_iter().find_map(|lane| {
            let parked = holds.first_ready(lane).map(|_| Intake::Parked);
            let intake = parked.or(fetch.has_page(lane).then_some(Intake::Page))?;
            let rank = rank(lane);
            Some((rank.0, intake, rank))
        });
        let read = fetch.next_read(log, cx.now_ms).map(|read| (read.is_long(), rank(read.lane())));
        let (wants_probe, wake_ms) = (holds.wants_probe, conversation.alarm.0);
        Some(Self { load, backlog: log.backlog(), intake, read, wants_probe, wake_ms })
    }
}

impl Agenda {
    /// Replaces what is known of the work of `chat`.
    pub fn file(&mut self, chat: ChatId, work: Option<Work>) {
        let old = match work {
            Some(work) => self.active.insert(chat, work),
            None => self.active.remove(&chat),
        };
        if old != work {
            old.into_iter().for_each(|old| self.enter(chat, old, false));
            work.into_iter().for_each(|work| self.enter(chat, work, true));
        }
    }

    /// Adds `work` to every list that it belongs in, or takes it out of them.
    fn enter(&mut self, chat: ChatId, work: Work, adds: bool) {
        fn toggle<T: Ord>(list: &mut BTreeSet<T>, item: Option<T>, adds: bool) {
            item.into_iter()
                .for_each(|it| _ = if adds { list.insert(it) } else { list.remove(&it) });
        }
        self.load = self.load.combine(work.load, if adds { |a, b| a + b } else { |a, b| a - b });
        toggle(&mut self.timers, work.wake_ms.map(|at_ms| (at_ms, chat)), adds);
        toggle(&mut self.intakes, work.intake, adds);
        toggle(&mut self.probers, work.wants_probe.then_some(chat), adds);
        if let Some((is_long, rank)) = work.read {
            toggle(&mut self.readers[usize::from(is_long)], Some(rank), adds);
        }
    }

    pub fn load(&self) -> Load {
        self.load
    }

    pub fn is_active(&self, chat: ChatId) -> bool {
        self.active.contains_key(&chat)
    }

    pub fn active(&self) -> impl Iterator<Item = (ChatId, &Work)> {
        self.active.iter().map(|(&chat, work)| (chat, work))
    }

    pub fn mark_due(&mut self, chat: ChatId) {
        self.due.insert(chat);
    }

    pub fn has_due(&self) -> bool {
        !self.due.is_empty()
    }

    /// Those to which something has happened, and those whose time has come.
    pub fn take_due(&mut self, now_ms: u64) -> BTreeSet<ChatId> {
        let mut due = std::mem::take(&mut self.due);
        let history_checkpoint = self.timers.iter().take_while(|(at_ms, _)| *at_ms <= now_ms);
        due.extend(history_checkpoint.map(|(_, chat)| *chat));
        due
    }

    pub fn next_timer_ms(&self) -> Option<u64> {
        self.timers.first().map(|(at_ms, _)| *at_ms)
    }

    /// What is to be taken in next, of the priorities up to `last`.
    pub fn next_intake(&self, last: Priority) -> Option<(ChatId, Lane, Intake)> {
        let &(priority, intake, (.., chat)) = self.intakes.first()?;
        let lane = if priority == Priority::Live { Lane::Live } else { Lane::Backfill };
        (priority <= last).then_some((chat, lane, intake))
    }

    /// Who is to start a read next, of the priorities up to `last`.
    pub fn next_reader(&self, last: Priority, allows_long: bool) -> Option<ChatId> {
        let lists = &self.readers[..if allows_long { 2 } else { 1 }];
        let &(priority, .., chat) = lists.iter().filter_map(BTreeSet::first).min()?;
        (priority <= last).then_some(chat)
    }

    pub fn next_prober(&self) -> Option<ChatId> {
        self.probers.first().copied()
    }
}
