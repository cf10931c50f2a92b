//! What is being held back, and why. Each sender device waits by itself (P9).

use std::collections::{BTreeMap, BTreeSet};

use lanternpost_identity::{AccountId, DeviceId};
use lanternpost_wire::{ChatId, Position, Tip};
use serde::{Deserialize, Serialize};

use super::Chats;
use super::chain::{ChainId, Signed};
use super::cut::Leads;
use super::facts::Author;
use super::log::Lane;
use super::tables::Table;
use super::timing::Retry;
use crate::Ctx;
use crate::storage::{Db, Key};

/// What is missing usually arrives by itself within this time.
const PATIENCE_MS: u64 = 20;
const MAX_RETRY_MS: u64 = 8_000;
/// After this many answers without what is missing, the device is as current as it can get.
const FAIR_TRIES: u32 = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Waiter {
    Roster(ChatId),
    Chain(ChainId),
}

/// What is missing. It decides what the store is asked, and the tries start afresh when it changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Wait {
    /// An earlier entry of the same device, at or before this place.
    Gap { until: u64 },
    /// A fact of this account.
    Facts(AccountId),
    /// A key record or a leaving.
    Record,
    /// The line of admins before a joiner's record.
    Succession,
    /// A repair of its key, until this time.
    Key { until_ms: u64 },
    /// This out device's cut, or an entry on the way to it. Those may lie where this account
    /// can't read, if it has ever left, and the store is then asked for a proof instead.
    Cut { of: Author, by_proof: bool },
    /// A message of this device in another conversation.
    Hint { device: DeviceId, target: Position },
}

pub(super) struct Hold {
    pub wait: Wait,
    /// The `n` and the place of the first entry that waits.
    pub n: u64,
    pub seq: u64,
    pub retry: Retry,
    pub probing: bool,
    /// How often the store has answered without what is missing.
    pub answers: u32,
    /// The end of the unbroken run of waiting entries, as far as it has been followed.
    pub linked: Option<Tip>,
    /// Waiting entries up to this `n` lead to a cut.
    pub proved: u64,
}

#[derive(Default)]
pub(super) struct Held {
    pub all: BTreeMap<Waiter, Hold>,
    /// Those worth another look, by the place of their first entry, so that a backlog is shown in
    /// the conversation's order.
    ready: BTreeSet<(u64, Waiter)>,
    /// The same, for old history that stands aside.
    deferred: BTreeSet<(u64, Waiter)>,
    /// Whether a hint may have been met.
    pub chains_moved: bool,
    /// Kept only while something waits.
    pub leads: Leads,
}

impl Waiter {
    pub(super) fn chat(&self) -> ChatId {
        match self {
            Self::Roster(chat) => *chat,
            Self::Chain(id) => id.chat,
        }
    }

    fn key(&self) -> Key {
        match self {
            Self::Roster(chat) => Table::Held.of(*chat),
            Self::Chain(id) => id.key(Table::Held),
        }
    }
}

impl Hold {
    fn new(wait: Wait) -> Self {
        let retry = Retry::default();
        Self { wait, n: 0, seq: 0, retry, probing: false, answers: 0, linked: None, proved: 0 }
    }
}

impl Held {
    pub fn load(db: &Db) -> Self {
        let waiters = Table::Held.all::<Waiter>(db);
        let ready = waiters.iter().map(|&waiter| (0, waiter)).collect();
        let all = waiters.into_iter().map(|waiter| (waiter, Hold::new(Wait::Record))).collect();
        Self { all, ready, ..Self::default() }
    }

    pub fn get(&mut self, waiter: Waiter) -> Option<&mut Hold> {
        self.all.get_mut(&waiter)
    }

    pub fn holds(&self, waiter: Waiter) -> bool {
        self.all.contains_key(&waiter)
    }

    pub fn hold(&mut self, cx: &mut Ctx, waiter: Waiter, wait: Wait, n: u64, seq: u64) {
        let is_new = !self.holds(waiter);
        if is_new {
            cx.db.put(waiter.key(), &waiter);
        }
        let hold = self.all.entry(waiter).or_insert_with(|| Hold::new(wait));
        if is_new || (hold.wait, hold.n) != (wait, n) {
            // A line of admins never comes unasked.
            let patience_ms = if wait == Wait::Succession { 0 } else { PATIENCE_MS };
            hold.retry = Retry { tries: 2, due_ms: cx.now_ms + patience_ms };
            hold.answers = 0;
        }
        (hold.wait, hold.n, hold.seq) = (wait, n, seq);
        if let Wait::Facts(account) = wait {
            cx.want_facts(account);
        }
    }

    pub fn release(&mut self, db: &mut Db, waiter: Waiter) {
        if self.all.remove(&waiter).is_some() {
            db.delete(waiter.key());
        }
        if self.all.is_empty() {
            self.leads = Leads::default();
        }
    }

    pub fn wake_chain(&mut self, id: ChainId) {
        self.wake(Waiter::Chain(id));
    }

    pub fn wake(&mut self, waiter: Waiter) {
        self.ready.extend(self.all.get(&waiter).map(|hold| (hold.seq, waiter)));
    }

    /// Wakes the chains of `chat`, but for those that wait on another conversation or account.
    pub fn wake_chains(&mut self, chat: ChatId) {
        let first = Waiter::Chain(ChainId { chat, device: DeviceId::default(), lane: Lane::Live });
        let chains = self.all.range(first..).take_while(|(waiter, _)| waiter.chat() == chat);
        let local =
            chains.filter(|(_, hold)| !matches!(hold.wait, Wait::Facts(_) | Wait::Hint { .. }));
        self.ready.extend(local.map(|(&waiter, hold)| (hold.seq, waiter)));
    }

    /// A fetch of `account`'s facts has ended.
    pub fn on_journal(&mut self, account: AccountId, is_own: bool) {
        for (&waiter, hold) in &mut self.all {
            let concerned = match hold.wait {
                Wait::Facts(of) => of == account,
                Wait::Cut { of, .. } => of.account == account,
                Wait::Key { .. } | Wait::Record => is_own,
                Wait::Gap { .. } | Wait::Succession | Wait::Hint { .. } => false,
            };
            hold.answers += u32::from(hold.wait == Wait::Facts(account));
            self.ready.extend(concerned.then_some((hold.seq, waiter)));
        }
    }

    /// An attempt to fetch what `waiter` lacks has ended.
    pub fn probed(&mut self, cx: &mut Ctx, waiter: Waiter, answered: bool) {
        if let Some(hold) = self.get(waiter) {
            hold.probing = false;
            hold.answers += u32::from(answered);
            hold.retry.back_off(cx, 0, MAX_RETRY_MS);
            if let Wait::Key { until_ms } = hold.wait {
                hold.retry.due_ms = hold.retry.due_ms.min(until_ms);
            }
            self.wake(waiter);
        }
    }

    pub fn has_ready(&self) -> bool {
        !self.ready.is_empty()
    }

    /// Whether the store has been given a fair chance to supply all that is missing.
    pub fn is_quiet(&self) -> bool {
        self.ready.is_empty()
            && self.deferred.is_empty()
            && self.all.values().all(|hold| hold.answers >= FAIR_TRIES)
    }

    /// Makes everything that is missing worth asking for again.
    pub fn renew(&mut self, now_ms: u64) {
        for (&waiter, hold) in &mut self.all {
            hold.answers = hold.answers.min(FAIR_TRIES - 1);
            hold.retry.due_ms = hold.retry.due_ms.min(now_ms);
            self.ready.insert((hold.seq, waiter));
        }
    }
}

impl Chats {
    /// Gives an entry to its chain: accepts it if it can, and parks it if it must wait.
    pub(super) fn offer(&mut self, cx: &mut Ctx, id: ChainId, signed: &Signed) {
        let (n, waiter) = (signed.stored.entry.n, Waiter::Chain(id));
        let Some(hold) = self.held.get(waiter) else {
            if let Err(wait) = self.accept(cx, id, signed) {
                cx.db.put(id.parked_key(n), signed);
                self.held.hold(cx, waiter, wait, n, signed.stored.seq);
            }
            return;
        };
        if n <= self.chains.get(&cx.db, id).tip.n {
            return;
        }
        if hold.linked.is_some_and(|linked| n <= linked.n)
            && cx.db.get::<Signed>(&id.parked_key(n)).is_none_or(|old| old.hash != signed.hash)
        {
            (hold.linked, hold.proved) = (None, 0);
        }
        cx.db.put(id.parked_key(n), signed);
        if n <= hold.n || matches!(hold.wait, Wait::Cut { .. }) {
            (hold.n, hold.seq) = (hold.n.min(n), hold.seq.min(signed.stored.seq));
            self.held.wake(waiter);
        }
    }

    /// Takes another look at all that was woken, for at most `budget` entries.
    pub(super) fn release_ready(&mut self, cx: &mut Ctx, budget: &mut usize) {
        let backfill_yields = self.backfill_yields(cx);
        if !backfill_yields {
            self.held.ready.append(&mut self.held.deferred);
        }
        loop {
            if self.held.ready.is_empty() && std::mem::take(&mut self.held.chains_moved) {
                self.wake_met_hints(cx);
            }
            if *budget == 0 && !self.held.ready.is_empty() {
                return self.alarm.set(cx.now_ms);
            }
            match self.held.ready.pop_first() {
                Some((_, Waiter::Roster(chat))) => self.verify(cx, chat),
                Some(old @ (_, Waiter::Chain(id)))
                    if backfill_yields && id.lane == Lane::Backfill =>
                {
                    self.held.deferred.insert(old);
                }
                Some((_, Waiter::Chain(id))) => self.release_chain(cx, id, budget),
                None => return,
            }
        }
    }

    fn wake_met_hints(&mut self, cx: &Ctx) {
        let hinted = self.held.all.iter().filter_map(|(&waiter, hold)| match hold.wait {
            Wait::Hint { device, target } => Some((waiter, device, target)),
            _ => None,
        });
        for (waiter, device, target) in hinted.collect::<Vec<_>>() {
            if self.is_met(cx, device, target) {
                self.held.wake(waiter);
            }
        }
    }

    /// Accepts a chain's waiting entries until one must wait, or another chain's come first.
    fn release_chain(&mut self, cx: &mut Ctx, id: ChainId, budget: &mut usize) {
        let waiter = Waiter::Chain(id);
        let Some(mut from) = self.held.get(waiter).map(|hold| hold.n) else { return };
        for taken in 0.. {
            let next = cx.db.get(&id.parked_key(from)).or_else(|| id.parked(&cx.db, from, 1).pop());
            let Some(signed) = next else { break };
            let (n, seq) = (signed.stored.entry.n, signed.stored.seq);
            let is_overtaken = self.held.ready.first().is_some_and(|&(other, _)| other < seq);
            if taken > 0 && (*budget == 0 || is_overtaken) {
                self.held.get(waiter).into_iter().for_each(|hold| (hold.n, hold.seq) = (n, seq));
                return self.held.wake(waiter);
            }
            if let Err(wait) = self.accept(cx, id, &signed) {
                return self.held.hold(cx, waiter, wait, n, seq);
            }
            cx.db.delete(id.parked_key(n));
            *budget = budget.saturating_sub(1);
            from = n.saturating_add(1);
        }
        self.held.release(&mut cx.db, waiter);
    }
}
