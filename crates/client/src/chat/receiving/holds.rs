//! What a conversation is holding back, and why. Each sender device waits by itself (P9).

use std::collections::{BTreeMap, BTreeSet};

use lanternpost_identity::{AccountId, DeviceId};
use lanternpost_wire::{ChatId, Stored, Target, Tip};

use crate::Ctx;
use crate::api::chat::{Held, HeldFor};
use crate::calls::{ChainId, Lane};
use crate::chat::chains::proof::ProofCache;
use crate::chat::common::facts::{self, Author};
use crate::chat::common::tables::Table;
use crate::chat::common::timing::{Alarm, Retry};
use crate::chat::wait::{Wait, Waiter};
use crate::storage::{Db, Key};

/// What is missing usually arrives by itself within this time.
const PATIENCE_MS: u64 = 20;
const MAX_RETRY_MS: u64 = 8_000;
/// After this many answers without what is missing, a sync stops waiting for it. The device is
/// then not current, and goes on asking.
const FAIR_TRIES: u32 = 2;
/// A shorter hold, as during an ordinary removal, is waited out and not reported.
const REPORT_AFTER_MS: u64 = 500;
/// Facts whose shard does not answer at all are reported after this long.
const REPORT_UNANSWERED_AFTER_MS: u64 = 2_000;

pub struct Hold {
    pub wait: Wait,
    /// The `n` and the `seq` of the first entry that waits.
    pub n: u64,
    pub seq: u64,
    /// That entry's account.
    author: Option<AccountId>,
    /// False if all that waits is known to show nothing.
    pub hides_something: bool,
    /// Since when it has waited for its present reason, and whether that has been reported.
    pub since_ms: u64,
    is_reported: bool,
    /// Since when its first entry has waited for any reason, and the last report on that entry.
    pub began_ms: u64,
    report: Option<Held>,
    refetch: Refetch,
    retry: Retry,
    /// How often the store has answered without what is missing.
    pub answers: u32,
    /// The end of the unbroken run of waiting entries, as far as it has been followed.
    pub linked: Option<Tip>,
    /// Waiting entries up to this `n` lead to a chain end.
    pub proved: u64,
    /// Whether it has given up its turn. That lasts, so that no sender holds others up again and again.
    is_overtaken: bool,
}

/// Whether facts have been fetched for the sake of a proof that named an unknown epoch.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Refetch {
    No,
    Asked,
    Done,
}

/// What came of trying to ask for what a hold lacks.
pub enum Attempt {
    /// A call is open.
    Asked,
    /// What could be done needs no call of its own.
    Done,
    /// Reading that is under way may bring it, and its end brings another attempt.
    NotYet,
}

#[derive(Default)]
pub struct Holds {
    all: BTreeMap<Waiter, Hold>,
    /// For each lane, those worth another look, by the `seq` of their first entry, so that a
    /// backlog is shown in the conversation's order.
    ready: [BTreeSet<(u64, Waiter)>; 2],
    /// The live chains that keep their turns, by the `seq` of their first entry.
    turns: BTreeSet<(u64, Waiter)>,
    /// No chain keeps its turn up to this `seq`, since one has waited for something in vain.
    pub unordered_to: u64,
    /// Those for which a call to the store is open.
    probing: BTreeSet<Waiter>,
    /// Whether another call is due, and waits for the device to have room.
    pub wants_probe: bool,
    /// Kept only while something waits.
    pub proofs: ProofCache,
}

impl Hold {
    fn new(wait: Wait) -> Self {
        Self {
            wait,
            n: 0,
            seq: 0,
            author: None,
            hides_something: true,
            since_ms: 0,
            is_reported: false,
            began_ms: 0,
            report: None,
            refetch: Refetch::No,
            retry: Retry::default(),
            answers: 0,
            linked: None,
            proved: 0,
            is_overtaken: false,
        }
    }

    /// Whether later messages of a backlog wait behind it.
    pub fn keeps_turn(&self) -> bool {
        !self.is_overtaken || self.wait == Wait::Turn
    }

    /// When it is to be reported, if it is ripe for that.
    fn report_ms(&self, cx: &Ctx) -> Option<u64> {
        if self.wait == Wait::Turn {
            return None;
        }
        let is_unanswered = matches!(self.wait, Wait::Facts(_))
            || self.refetch == Refetch::Asked
            || self.retry.tries > self.answers;
        match self.answers >= FAIR_TRIES {
            true => Some(self.since_ms + REPORT_AFTER_MS),
            false => {
                (is_unanswered && cx.online()).then_some(self.since_ms + REPORT_UNANSWERED_AFTER_MS)
            }
        }
    }

    /// Whether the store has had a fair chance to supply what is missing.
    pub fn is_answered(&self) -> bool {
        self.answers >= FAIR_TRIES
    }

    fn describe(&self, cx: &mut Ctx, chat: ChatId) -> Held {
        let (waits_for, account) = match self.wait {
            Wait::Update => (HeldFor::Update, None),
            Wait::Facts(account) => (HeldFor::Facts, Some(account)),
            Wait::ChainEnd { of: Author { account, .. }, .. } | Wait::Departure { account, .. } => {
                match self.refetch {
                    Refetch::Asked if self.answers < FAIR_TRIES => (HeldFor::Facts, Some(account)),
                    _ => (HeldFor::Removal, Some(account)),
                }
            }
            Wait::Record | Wait::GroupFacts | Wait::Succession => (HeldFor::Members, None),
            Wait::Key { .. } => (HeldFor::Key, None),
            Wait::Gap { .. } | Wait::Hint { .. } | Wait::Turn => {
                (HeldFor::EarlierMessage, self.author)
            }
        };
        let name = account.map(|account| facts::name(cx, account)).unwrap_or_default();
        Held { chat, waits_for, account, name }
    }
}

impl Holds {
    /// The reasons are not stored. They are found again by another look at each.
    pub fn resume(&mut self, db: &Db, chat: ChatId) {
        for waiter in Table::Held.all_of::<Waiter>(db, chat) {
            self.all.insert(waiter, Hold::new(Wait::Record));
            self.retry_from(waiter, (0, 0));
        }
    }

    pub fn rewind(&mut self, db: &mut Db, chat: ChatId) {
        *self = Self::default();
        Table::Held.clear_of(db, chat);
        Table::Parked.clear_of(db, chat);
    }

    pub fn is_empty(&self) -> bool {
        self.all.is_empty()
    }

    pub fn get(&self, waiter: Waiter) -> Option<&Hold> {
        self.all.get(&waiter)
    }

    pub fn get_mut(&mut self, waiter: Waiter) -> Option<&mut Hold> {
        self.all.get_mut(&waiter)
    }

    pub fn contains(&self, waiter: Waiter) -> bool {
        self.all.contains_key(&waiter)
    }

    /// Whether any entry of `device` waits.
    pub fn contains_device(&self, chat: ChatId, device: DeviceId) -> bool {
        let waiter = |lane| Waiter::Chain(ChainId { chat, device, lane });
        Lane::BOTH.into_iter().any(|lane| self.contains(waiter(lane)))
    }

    /// Holds a chain at its entry `first`, or with `None` the roster.
    pub fn hold(
        &mut self,
        cx: &mut Ctx,
        waiter: Waiter,
        wait: Wait,
        first: Option<&Stored>,
        hides_something: bool,
    ) {
        let (n, seq) = first.map_or((0, 0), |first| (first.entry.n, first.seq));
        let is_new = !self.contains(waiter);
        if is_new {
            cx.db.put(key(waiter), &waiter);
        }
        let hold = self.all.entry(waiter).or_insert_with(|| Hold::new(wait));
        if is_new || (hold.wait, hold.n) != (wait, n) {
            let never_comes_unasked = matches!(wait, Wait::Succession | Wait::Departure { .. });
            let patience_ms =
                if never_comes_unasked { 0 } else { cx.session.patience_ms(PATIENCE_MS) };
            hold.retry = Retry { tries: 2, due_ms: cx.now_ms + patience_ms };
            (hold.answers, hold.refetch) = (0, Refetch::No);
            (hold.since_ms, hold.is_reported) = (cx.now_ms, false);
        }
        if is_new || hold.n != n {
            (hold.began_ms, hold.report) = (cx.now_ms, None);
        }
        self.change(waiter, |hold| {
            (hold.wait, hold.n, hold.seq, hold.hides_something) = (wait, n, seq, hides_something);
            hold.author = first.map(|first| first.entry.account);
        });
    }

    /// Wakes a chain, whose first waiting entry now has this `n` and `seq`.
    pub fn retry_from(&mut self, waiter: Waiter, (n, seq): (u64, u64)) {
        self.change(waiter, |hold| {
            // A push had come ahead of the backlog, and what held that is no concern of this entry.
            hold.is_overtaken &= n >= hold.n;
            (hold.n, hold.seq) = (n, seq);
        });
        self.wake(waiter);
    }

    pub fn give_up_turn(&mut self, waiter: Waiter) {
        self.change(waiter, |hold| hold.is_overtaken = true);
    }

    /// Whether another chain than `waiter` keeps a turn before `seq`.
    pub fn is_preceded(&self, waiter: Waiter, seq: u64) -> bool {
        self.turns.iter().find(|(_, other)| *other != waiter).is_some_and(|(first, _)| *first < seq)
    }

    /// The chains that keep their turns while they wait for something of their own, and are not about to
    /// have another look.
    pub fn keeping_others(&self) -> Vec<Waiter> {
        let waiting = self.turns.difference(&self.ready[Lane::Live as usize]).map(|(_, it)| *it);
        waiting.filter(|it| !self.awaits_turn(*it)).collect()
    }

    fn awaits_turn(&self, waiter: Waiter) -> bool {
        self.get(waiter).is_some_and(|hold| hold.wait == Wait::Turn)
    }

    /// Changes a hold in a way that may concern its turn.
    fn change(&mut self, waiter: Waiter, change: impl FnOnce(&mut Hold)) {
        let Some(hold) = self.all.get_mut(&waiter) else { return };
        self.turns.remove(&(hold.seq, waiter));
        change(hold);
        if hold.keeps_turn() && matches!(waiter, Waiter::Chain(ChainId { lane: Lane::Live, .. })) {
            self.turns.insert((hold.seq, waiter));
        }
        self.wake_next_in_turn();
    }

    fn wake_next_in_turn(&mut self) {
        if let Some(&(_, next)) = self.turns.first().filter(|(_, it)| self.awaits_turn(*it)) {
            self.wake(next);
        }
    }

    pub fn release(&mut self, db: &mut Db, waiter: Waiter) {
        if let Some(hold) = self.all.remove(&waiter) {
            self.turns.remove(&(hold.seq, waiter));
            self.wake_next_in_turn();
            db.delete(key(waiter));
            self.probing.remove(&waiter);
            if self.all.is_empty() {
                *self = Self::default();
            }
        }
    }

    pub fn wake(&mut self, waiter: Waiter) {
        if let Some(hold) = self.all.get(&waiter) {
            self.ready[lane_of(waiter) as usize].insert((hold.seq, waiter));
        }
    }

    /// Wakes the chains, but for those that wait on another conversation, account or chain.
    pub fn wake_chains(&mut self) {
        self.wake_if(|waiter, hold| {
            matches!(waiter, Waiter::Chain(_))
                && !matches!(hold.wait, Wait::Facts(_) | Wait::Hint { .. } | Wait::Turn)
        });
    }

    /// Wakes those that wait for a message in any other conversation.
    pub fn wake_hinted(&mut self) {
        self.wake_if(|_, hold| matches!(hold.wait, Wait::Hint { .. }));
    }

    /// A fetch of `account`'s facts has ended. Says whether it was the first for anything that waits.
    pub fn on_facts(&mut self, account: AccountId, is_own: bool) -> bool {
        let mut is_first = false;
        self.wake_if(|_, hold| {
            is_first |= hold.wait == Wait::Facts(account) && hold.answers == 0;
            hold.answers += u32::from(hold.wait == Wait::Facts(account));
            match hold.wait {
                Wait::Update | Wait::Turn => false,
                Wait::Facts(of) => of == account,
                Wait::ChainEnd { of: Author { account: of, .. }, .. }
                | Wait::Departure { account: of, .. } => {
                    if of == account && hold.refetch == Refetch::Asked {
                        (hold.refetch, hold.retry.due_ms) = (Refetch::Done, 0);
                    }
                    of == account
                }
                Wait::Key { .. } | Wait::Record => is_own,
                Wait::Gap { .. } | Wait::GroupFacts | Wait::Succession | Wait::Hint { .. } => false,
            }
        });
        is_first
    }

    /// Makes everything that is missing worth asking for again.
    pub fn renew(&mut self, now_ms: u64) {
        self.wake_if(|_, hold| {
            (hold.answers, hold.refetch) = (hold.answers.min(FAIR_TRIES - 1), Refetch::No);
            hold.retry.due_ms = hold.retry.due_ms.min(now_ms);
            true
        });
    }

    fn wake_if(&mut self, mut is_concerned: impl FnMut(Waiter, &mut Hold) -> bool) {
        for (&waiter, hold) in &mut self.all {
            if is_concerned(waiter, hold) {
                self.ready[lane_of(waiter) as usize].insert((hold.seq, waiter));
            }
        }
    }

    /// The devices whose new messages wait, each with the `seq` of the first, if that is known.
    pub fn held_devices(&self) -> impl Iterator<Item = (DeviceId, Option<u64>)> {
        self.all.iter().filter_map(|(waiter, hold)| match waiter {
            Waiter::Chain(ChainId { lane: Lane::Live, device, .. }) if hold.hides_something => {
                let is_first =
                    matches!(hold.wait, Wait::Hint { .. } | Wait::Key { .. } | Wait::Turn);
                Some((*device, is_first.then_some(hold.seq)))
            }
            _ => None,
        })
    }

    /// The `seq` of the first entry of `lane` that is worth another look.
    pub fn first_ready(&self, lane: Lane) -> Option<u64> {
        self.ready[lane as usize].first().map(|(seq, _)| *seq)
    }

    pub fn pop_ready(&mut self, lane: Lane) -> Option<Waiter> {
        self.ready[lane as usize].pop_first().map(|(_, waiter)| waiter)
    }

    /// Those that wait for a message in the conversation `chat`, each with its sender.
    pub fn hinted_to(&self, chat: ChatId) -> Vec<(Waiter, DeviceId, Target)> {
        let hinted = self.all.iter().filter_map(|(&waiter, hold)| match hold.wait {
            Wait::Hint { device, target } if target.chat == chat => Some((waiter, device, target)),
            _ => None,
        });
        hinted.collect()
    }

    /// The chains that wait for a hint, each with the `n` of its first entry that does.
    pub fn hinted_chains(&self) -> Vec<(ChainId, u64)> {
        let hinted = self.all.iter().filter_map(|(waiter, hold)| match (waiter, hold.wait) {
            (Waiter::Chain(id), Wait::Hint { .. }) => Some((*id, hold.n)),
            _ => None,
        });
        hinted.collect()
    }

    /// Those that hide something for another reason than a hint, as whether each has been reported.
    pub fn unhinted(&self) -> impl Iterator<Item = bool> {
        let hiding = self.all.values().filter(|hold| hold.hides_something);
        hiding.filter(|hold| !matches!(hold.wait, Wait::Hint { .. })).map(|hold| hold.is_reported)
    }

    /// What those and the roster wait for, and whether the store has had a fair chance to supply it.
    pub fn causes(&self) -> impl Iterator<Item = (Wait, bool)> {
        let matters = |(waiter, hold): &(&Waiter, &Hold)| {
            (hold.hides_something || matches!(waiter, Waiter::Roster(_)))
                && !matches!(hold.wait, Wait::Hint { .. })
        };
        self.all.iter().filter(matters).map(|(_, hold)| (hold.wait, hold.answers >= FAIR_TRIES))
    }

    /// Those for which it is time to ask the store. Facts are fetched by rules of their own.
    pub fn due_probes(&self, cx: &Ctx, alarm: &mut Alarm) -> Vec<Waiter> {
        let due = self.all.iter().filter(|(waiter, hold)| {
            !self.probing.contains(waiter)
                && !matches!(hold.wait, Wait::Facts(_) | Wait::GroupFacts | Wait::Turn)
                && alarm.is_due(cx, hold.retry.due_ms)
        });
        due.map(|(&waiter, _)| waiter).collect()
    }

    pub fn open_probes(&self) -> usize {
        self.probing.len()
    }

    pub fn begin_probe(&mut self, waiter: Waiter) {
        self.probing.insert(waiter);
    }

    /// An attempt to fetch what `waiter` lacks has ended.
    pub fn end_probe(&mut self, cx: &mut Ctx, waiter: Waiter, answered: bool) {
        self.probing.remove(&waiter);
        if let Some(hold) = self.get_mut(waiter) {
            hold.answers += u32::from(answered);
            hold.retry.back_off(cx, 0, MAX_RETRY_MS);
            if let Wait::Key { until_ms } = hold.wait {
                hold.retry.due_ms = hold.retry.due_ms.min(until_ms);
            }
            self.wake(waiter);
        }
    }

    /// A proof for `waiter` has named an epoch whose fact is missing. That is no answer until the
    /// facts have been fetched, and the proof has been asked for again.
    pub fn end_probe_for_facts(&mut self, cx: &mut Ctx, waiter: Waiter) {
        let Some(hold) = self.get_mut(waiter) else { return };
        let answered = hold.refetch == Refetch::Done;
        if !answered {
            (hold.answers, hold.refetch) = (0, Refetch::Asked);
        }
        self.end_probe(cx, waiter, answered);
    }

    /// What has been held for long enough that the user should know.
    pub fn report(&mut self, cx: &mut Ctx, chat: ChatId, alarm: &mut Alarm) -> Vec<Held> {
        let mut held = BTreeSet::new();
        for hold in self.all.values_mut().filter(|hold| hold.hides_something) {
            hold.is_reported =
                hold.is_reported || hold.report_ms(cx).is_some_and(|at_ms| alarm.is_due(cx, at_ms));
            // Each new connection has the log checked, and a hint then counts as a record for a moment.
            let is_overdue = matches!(hold.wait, Wait::Hint { .. })
                && cx.online()
                && alarm.is_due(cx, hold.began_ms + REPORT_UNANSWERED_AFTER_MS);
            if hold.is_reported || is_overdue {
                hold.report = Some(hold.describe(cx, chat));
            }
            held.extend(hold.report.clone());
        }
        held.into_iter().collect()
    }

    /// Whether a message or a change of members may be among what waits.
    pub fn hide_something(&self) -> bool {
        self.hide_something_up_to(u64::MAX)
    }

    /// The same for what has waited since `seq` or earlier.
    pub fn hide_something_up_to(&self, seq: u64) -> bool {
        self.all.values().any(|hold| hold.hides_something && hold.seq <= seq)
    }

    /// Whether waiting longer is no use for now, and all that waits has been reported.
    pub fn are_reported(&self) -> bool {
        self.is_quiet() && self.all.values().all(|hold| hold.is_reported || !hold.hides_something)
    }

    /// Whether the store has been given a fair chance to supply all that is missing.
    pub fn is_quiet(&self) -> bool {
        self.ready.iter().all(BTreeSet::is_empty)
            && self.all.values().all(|hold| hold.answers >= FAIR_TRIES)
    }
}

fn lane_of(waiter: Waiter) -> Lane {
    match waiter {
        Waiter::Roster(_) => Lane::Live,
        Waiter::Chain(id) => id.lane,
    }
}

fn key(waiter: Waiter) -> Key {
    match waiter {
        Waiter::Roster(chat) => Table::Held.of(chat),
        Waiter::Chain(id) => id.key(Table::Held),
    }
}
