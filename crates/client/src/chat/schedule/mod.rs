//! Gives each conversation its turn when it has work, so that cost follows what has changed.
//!
//! Every change to a conversation goes through [`Scheduler::update`], which files it in the
//! `agenda` afterwards. What is scarce is shared out from there: the entries of one commit, reads,
//! and calls for what is held back.

pub mod agenda;
mod directory;
mod legacy;
pub mod namesakes;
pub mod titles;

use std::collections::{BTreeMap, BTreeSet};

use lanternpost_wire::ChatId;

use self::agenda::{Agenda, Intake, Load, Priority, Work};
use self::directory::Directory;
use crate::Ctx;
use crate::calls::Lane;
use crate::chat::common::tables::Table;
use crate::chat::common::watchers::Topic;
use crate::chat::conversation::{Baseline, Conversation, Surroundings, UNFINISHED_WORK};
use crate::chat::log::Log;
use crate::chat::repair::keys::{KeyNews, KeyRequest};
use crate::chat::sending::job::Task;
use crate::chat::sending::outbox::Founding;
use crate::chat::shared::{Mail, Shared};
use crate::chat::wait::Waiter;
use crate::storage::Db;

/// The most entries of a backlog that one commit takes, so that live traffic gets its turn.
const BATCH_ENTRIES: usize = 4096;
/// The same while a send is under way, each of whose round trips waits for a commit.
const HURRIED_BATCH_ENTRIES: usize = 512;
/// The most reads that are unanswered or undigested.
const MAX_READS: usize = 12;
/// The most of those that are long. Short ones are live traffic, and must not queue behind them.
const MAX_LONG_READS: usize = 8;
/// The most open calls for what is held back.
const MAX_PROBES: usize = 4;

pub struct Scheduler {
    pub shared: Shared,
    /// Those that may have more than the `ChangesSince` cursor covers.
    pub unlisted: BTreeSet<ChatId>,
    directory: Directory,
    agenda: Agenda,
    /// Groups by each title that they have had, in lower case. Built when a title is first looked for.
    titles: Option<BTreeMap<String, BTreeSet<ChatId>>>,
}

impl Scheduler {
    /// Loads the conversations that have a backlog or other unfinished work.
    pub fn open(cx: &mut Ctx, baseline: Baseline) -> Self {
        let mut scheduler = Self {
            shared: Shared::load(cx, baseline.rollbacks),
            unlisted: BTreeSet::new(),
            directory: Directory::new(baseline),
            agenda: Agenda::default(),
            titles: None,
        };
        let logs = Table::Logs.all::<Log>(&cx.db);
        scheduler.convert_groups(cx, &logs);
        scheduler.unlisted.extend(logs.iter().filter(|it| it.is_unlisted()).map(|it| it.chat));
        for log in logs.iter().filter(|log| !log.is_caught_up() || !log.checkpoints.are_sure()) {
            scheduler.update(cx, log.chat, |_, _, _| ());
        }
        let unfinished = UNFINISHED_WORK.iter().flat_map(|table| table.chats(&cx.db));
        for chat in unfinished.collect::<BTreeSet<_>>() {
            scheduler.update(cx, chat, |cx, conversation, _| conversation.resume(cx));
        }
        for (chat, places) in crate::chat::history::skipped::take_due(cx) {
            scheduler
                .update(cx, chat, |cx, it, around| it.receiver(around).open_skipped(cx, &places));
            scheduler.save(&mut cx.db);
        }
        scheduler
    }

    pub fn baseline(&mut self) -> &mut Baseline {
        &mut self.directory.baseline
    }

    pub fn load(&self) -> Load {
        self.agenda.load()
    }

    /// Every conversation that the device knows. This reads a whole table.
    pub fn all(&self, db: &Db) -> BTreeSet<ChatId> {
        self.directory.all(db)
    }

    /// Those that are not idle, each with its work.
    pub fn active(&self) -> impl Iterator<Item = (&Conversation, &Work)> {
        self.agenda
            .active()
            .filter_map(|(chat, work)| Some((self.directory.if_loaded(chat)?, work)))
    }

    /// Those that have entries to read or to take in, each with about how many.
    pub fn backlogs(&self) -> impl Iterator<Item = (ChatId, u64)> {
        let all = self.active().map(|(Conversation { chat, log, holds, .. }, work)| {
            let parked = |lane| Some(log.unread(lane).0.saturating_sub(holds.first_ready(lane)?));
            (
                *chat,
                Lane::BOTH.into_iter().filter_map(parked).fold(work.backlog, u64::saturating_add),
            )
        });
        all.filter(|(_, entries)| *entries > 0)
    }

    /// Any conversation that has work is loaded.
    pub fn if_loaded(&self, chat: ChatId) -> Option<&Conversation> {
        self.directory.if_loaded(chat)
    }

    pub fn get(&mut self, db: &Db, chat: ChatId) -> &Conversation {
        self.directory.get(db, chat)
    }

    /// The `seq` of this device's last entry that `chat` has accepted.
    pub fn own_chain_end(&mut self, cx: &Ctx, chat: ChatId) -> u64 {
        self.directory.get(&cx.db, chat).chains.end_of(&cx.db, cx.me().device)
    }

    /// Changes a conversation, which then takes a step before the batch ends.
    pub fn update<T>(
        &mut self,
        cx: &mut Ctx,
        chat: ChatId,
        change: impl FnOnce(&mut Ctx, &mut Conversation, &mut Surroundings<'_>) -> T,
    ) -> T {
        self.agenda.mark_due(chat);
        self.turn(cx, chat, change)
    }

    /// As [`update`](Self::update), for each conversation that is not idle.
    pub fn update_active(
        &mut self,
        cx: &mut Ctx,
        mut change: impl FnMut(&mut Ctx, &mut Conversation, &mut Surroundings<'_>),
    ) {
        for chat in self.agenda.active().map(|(chat, _)| chat).collect::<Vec<_>>() {
            self.update(cx, chat, &mut change);
        }
    }

    /// Tells those that watch `topic`.
    pub fn notify(&mut self, cx: &mut Ctx, topic: Topic) {
        if topic == Topic::Facts(cx.me().account) {
            // Nearly any wait may end with the account's own facts, so none has to ask for this.
            self.agenda.active().for_each(|(chat, _)| self.shared.watchers.watch(chat, topic));
        }
        self.shared.watchers.notify(topic);
        self.wake_watchers(cx);
    }

    /// The groups that have this title or have had it, in any case.
    pub fn ever_titled(&mut self, cx: &mut Ctx, title: &str) -> BTreeSet<ChatId> {
        if self.titles.is_none() {
            self.titles = Some(BTreeMap::new());
            for chat in self.all(&cx.db) {
                self.read_title(cx, chat);
            }
        }
        let found = self.titles.as_ref().and_then(|all| all.get(&title.to_lowercase()));
        found.cloned().unwrap_or_default()
    }

    /// Those of them that have it now.
    pub fn titled(&mut self, cx: &mut Ctx, title: &str) -> BTreeSet<ChatId> {
        let (mut found, title) = (self.ever_titled(cx, title), title.to_lowercase());
        found.retain(|chat| {
            self.get(&cx.db, *chat)
                .members
                .roster
                .title
                .as_ref()
                .is_some_and(|it| it.to_lowercase() == title)
        });
        found
    }

    pub fn read_title(&mut self, cx: &mut Ctx, chat: ChatId) {
        let conversation = self.directory.get(&cx.db, chat);
        if conversation.members.lacks_title() {
            self.turn(cx, chat, |cx, it, around| it.receiver(around).read_title(cx));
        } else {
            index_title(&cx.db, &mut self.titles, conversation);
        }
    }

    /// Takes in the entries that are at hand, up to the priority `last`, as many as suit one commit.
    pub fn receive(&mut self, cx: &mut Ctx, last: Priority) {
        let mut budget =
            if self.load().outboxes == 0 { BATCH_ENTRIES } else { HURRIED_BATCH_ENTRIES };
        loop {
            // Hints are looked at again once for many entries, but before a page is parked for them.
            if !matches!(self.agenda.next_intake(last), Some((_, _, Intake::Parked))) {
                self.wake_watchers(cx);
            }
            let Some((chat, lane, intake)) = self.agenda.next_intake(last).filter(|_| budget > 0)
            else {
                return;
            };
            self.update(cx, chat, |cx, conversation, around| match intake {
                Intake::Parked => {
                    conversation.receiver(around).release_ready(cx, lane, &mut budget)
                }
                Intake::Page => conversation.receiver(around).digest_page(cx, lane, &mut budget),
            });
        }
    }

    /// Has each conversation take a step if something has happened to it, or its time has come.
    pub fn step_due(&mut self, cx: &mut Ctx, may_probe: bool) {
        let most_probes = if may_probe { MAX_PROBES } else { 0 };
        if self.load().reading == 0 {
            self.notify(cx, Topic::AllRead);
        }
        for chat in self.agenda.take_due(cx.now_ms) {
            self.step(cx, chat, most_probes);
        }
        while cx.online()
            && self.load().probes < most_probes
            && let Some(chat) = self.agenda.next_prober()
        {
            self.step(cx, chat, most_probes);
        }
    }

    /// Starts as many reads as there is room for, up to the priority `last`.
    pub fn start_reads(&mut self, cx: &mut Ctx, last: Priority, allows_long: bool) {
        while let Load { reads: ..MAX_READS, long_reads, .. } = self.load()
            && let Some(chat) =
                self.agenda.next_reader(last, allows_long && long_reads < MAX_LONG_READS)
        {
            self.turn(cx, chat, |cx, it, _| it.fetch.start_read(cx, &it.log));
        }
    }

    /// When there is work again, if only the priorities up to `last` are taken in.
    pub fn next_wake_ms(&self, now_ms: u64, last: Priority) -> Option<u64> {
        let has_work = self.agenda.has_due()
            || self.shared.watchers.has_woken()
            || self.agenda.next_intake(last).is_some();
        if has_work { Some(now_ms) } else { self.agenda.next_timer_ms() }
    }

    /// Writes what the batch has changed.
    pub fn save(&mut self, db: &mut Db) {
        self.directory.save(db, |chat| self.agenda.is_active(chat));
        self.shared.history.save(db);
    }

    fn step(&mut self, cx: &mut Ctx, chat: ChatId, most_probes: usize) {
        let probe_room = most_probes.saturating_sub(self.load().probes);
        self.turn(cx, chat, |cx, it, around| it.step(cx, around, probe_room));
    }

    /// Lets `work` loose on one conversation, and files that again.
    fn turn<T>(
        &mut self,
        cx: &mut Ctx,
        chat: ChatId,
        work: impl FnOnce(&mut Ctx, &mut Conversation, &mut Surroundings<'_>) -> T,
    ) -> T {
        let mut conversation = self.directory.lend(&cx.db, chat, self.load().reading > 0);

        let mut around = Surroundings { shared: &mut self.shared, others: &mut self.directory };
        let result = work(cx, &mut conversation, &mut around);
        if std::mem::take(&mut conversation.members.news.is_retitled) {
            index_title(&cx.db, &mut self.titles, &conversation);
        }
        if conversation.log.is_unlisted() {
            self.unlisted.insert(chat);
        }
        self.agenda.file(chat, Work::of(cx, &conversation));
        self.directory.give_back(conversation);
        self.deliver_mail(cx);
        result
    }

    fn wake_watchers(&mut self, cx: &mut Ctx) {
        while let Some((chat, topic)) = self.shared.watchers.pop_woken() {
            self.update(cx, chat, |cx, conversation, around| {
                conversation.on_topic(cx, around, topic)
            });
        }
    }

    fn deliver_mail(&mut self, cx: &mut Ctx) {
        for mail in std::mem::take(&mut self.shared.mail) {
            match mail {
                // Anyone can ask for any key. A log has no more keys than entries.
                Mail::KeyNews(KeyNews::Asked(KeyRequest { channel, .. }))
                    if !(1..=self.get(&cx.db, channel.chat).log.head)
                        .contains(&channel.generation) => {}
                Mail::KeyNews(news) => self.update(cx, news.chat(), |cx, conversation, around| {
                    conversation.receiver(around).on_key_news(cx, news)
                }),
                Mail::KeyChore(other, chore) => {
                    let me = cx.me().account;
                    self.update(cx, ChatId::direct(&me, &other), |cx, conversation, around| {
                        let mut sender = conversation.sender(around);
                        sender.outbox.founding = Some(Founding::direct([me, other]));
                        sender.add_chore(cx, Task::KeyRepair(chore));
                    });
                }
                Mail::Confirmed { chat, other, reach } => self.update(cx, chat, |_, it, _| {
                    let confirmed = it.log.confirmed.entry(other).or_default();
                    *confirmed = reach.max(*confirmed);
                    it.holds.wake_hinted();
                }),
                Mail::HintProbed { waiter, answered } => {
                    self.update(cx, waiter.chat, |cx, conversation, _| {
                        conversation.holds.end_probe(cx, Waiter::Chain(waiter), answered)
                    })
                }
            }
        }
    }
}

fn index_title(
    db: &Db,
    titles: &mut Option<BTreeMap<String, BTreeSet<ChatId>>>,
    conversation: &Conversation,
) {
    if let Some((titles, title)) = titles.as_mut().zip(conversation.members.roster.title.as_ref()) {
        for title in conversation.members.former_titles(db).iter().chain([title]) {
            titles.entry(title.to_lowercase()).or_default().insert(conversation.chat);
        }
    }
}
