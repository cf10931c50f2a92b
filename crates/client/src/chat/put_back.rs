//! After a restore, brings each group into line with its [`Ledger`], as far as this account has the
//! right to. Until whoever it saw go is out again, the device sends nothing there.

use std::collections::{BTreeMap, BTreeSet};

use lanternpost_identity::AccountId;
use lanternpost_identity::sabotage::{Rule, broken};
use lanternpost_wire::{Body, ChatId, Denial, ERA_SHIFT, Members, Origin};
use rand::RngExt;
use serde::{Deserialize, Serialize};

use super::compose::{Parts, Stop};
use super::held::Waiter;
use super::job::Task;
use super::ledger::{Claim, Ledger, Line, Stamp};
use super::outbox::Outbox;
use super::rekey::Plan;
use super::tables::Table;
use super::timing::Retry;
use super::{Chats, facts};
use crate::storage::Db;
use crate::{Ctx, Error, Event, Warning};

/// How long one step may hold up the messages behind it, and a sync.
const STEP_MS: u64 = 3_000;
const MAX_READ_RETRY_MS: u64 = 1_000;
/// The pause after steps have failed, as for an account that the restore lost. It doubles.
const FIRST_REST_MS: u64 = 1_000;
const MAX_REST_MS: u64 = 10 * 60 * 1000;
/// The most accounts that a refusal names.
const MAX_NAMES: usize = 5;

/// One entry, which repeats changes of one date, or asks or answers about one.
#[derive(Clone, PartialEq, Eq)]
pub(super) struct Step {
    date: u64,
    act: Act,
    accounts: Vec<AccountId>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Act {
    Found(Origin),
    Remove,
    Add,
    Leave,
    Ask { seat: u16 },
    Answer { seat: u16 },
}

/// A group that may differ from its ledger.
#[derive(Default, Serialize, Deserialize)]
struct Doubt {
    chat: ChatId,
    /// Why nothing may be sent, as the user was last told.
    obstacle: Option<String>,
    #[serde(skip)]
    progress: Progress,
}

#[derive(Default)]
struct Progress {
    /// Whether the obstacle is that of the present members, and no step is under way.
    is_examined: bool,
    reading: Retry,
    tried: Option<Step>,
    /// The store does not say which newcomer it objects to, so a failed step is halved.
    most_accounts: Option<usize>,
    failed: BTreeSet<AccountId>,
    rests: u32,
    again_ms: Option<u64>,
}

pub(super) struct Doubts(BTreeMap<ChatId, Doubt>);

impl Doubts {
    pub fn load(db: &Db) -> Self {
        Self(Table::Doubts.all::<Doubt>(db).into_iter().map(|it| (it.chat, it)).collect())
    }

    /// The members of `chat` have changed. That matters only if it has been through a restore.
    pub fn raise(&mut self, db: &mut Db, chat: ChatId) {
        if let Some(doubt) = self.0.get_mut(&chat) {
            doubt.progress.is_examined = false;
        } else if last_members(db, chat).is_some_and(|it| it.origin != Origin::Direct) {
            let doubt = Doubt { chat, ..Doubt::default() };
            db.put(Table::Doubts.of(chat), &doubt);
            self.0.insert(chat, doubt);
        }
    }

    /// Has every step that failed tried again at once.
    pub fn hurry(&mut self) {
        self.0.values_mut().flat_map(|it| &mut it.progress.again_ms).for_each(|at_ms| *at_ms = 0);
    }

    /// Stops unless a message may be sent in the conversation of `outbox`.
    pub fn check(&self, outbox: &mut Outbox) -> Result<(), Stop> {
        let Some(doubt) = self.0.get(&outbox.chat) else { return Ok(()) };
        if let Some(why) = &doubt.obstacle {
            outbox.obstacle = Error::refused(why);
        }
        if doubt.progress.is_examined && doubt.obstacle.is_none() {
            Ok(())
        } else {
            Err(Stop::Wait)
        }
    }
}

impl Step {
    fn stamp(&self) -> Stamp {
        let (claim, seat) = match self.act {
            Act::Ask { seat } => (Claim::Question, seat),
            Act::Answer { seat } => (Claim::Answer, seat),
            _ => (Claim::Repeat, 0),
        };
        Stamp { claim, seat, date: self.date }
    }
}

impl Progress {
    /// Says whether there may be something else to try.
    fn fail(&mut self, step: &Step) -> bool {
        self.most_accounts = Some(step.accounts.len() / 2).filter(|half| *half > 0);
        if self.most_accounts.is_none() {
            self.failed.extend(&step.accounts);
        }
        matches!(step.act, Act::Add | Act::Found(_)) && !step.accounts.is_empty()
    }
}

/// The members of `chat` before the latest restore that found this device knowing them.
pub(super) fn last_members(db: &Db, chat: ChatId) -> Option<Members> {
    db.get(&Table::LastMembers.of(chat))
}

impl Chats {
    /// Keeps what must be known of `chat` while its log is read afresh.
    pub(super) fn remember_members(&mut self, cx: &mut Ctx, chat: ChatId) {
        let is_unvouched = self.members_await_cut(cx, chat);
        if self.rosters.get(&cx.db, chat).is_group() && last_members(&cx.db, chat).is_none() {
            // Nothing has been lost yet. Someone who left, and dated that back, must not be added again.
            let ledger = self.ledger(cx, chat);
            for Line { account, date, .. } in self.lost_changes(cx, chat) {
                ledger.count_going(&mut cx.db, account, date);
            }
        }
        let roster = self.rosters.get(&cx.db, chat);
        if let Some(members) = roster.members(u64::MAX) {
            cx.db.put(Table::LastMembers.of(chat), &members);
        }
        if roster.is_group() && is_unvouched {
            // Whoever a thief may have brought in is not brought in again.
            let added: Vec<_> = roster.unratified.iter().flat_map(|it| it.added.clone()).collect();
            let (ledger, me) = (self.ledger(cx, chat), cx.me().account);
            added.into_iter().filter(|it| *it != me).for_each(|it| ledger.disown(&mut cx.db, it));
        } else if roster.is_group() {
            self.ledger(cx, chat);
        }
        self.doubts.raise(&mut cx.db, chat);
    }

    pub(super) fn ledger(&mut self, cx: &mut Ctx, chat: ChatId) -> Ledger {
        let roster = self.rosters.get(&cx.db, chat);
        Ledger::open(cx, chat, roster, self.sync.relapses)
    }

    /// The user has removed accounts that are not in the group. If they have yet to be put back,
    /// they now never are.
    pub(super) fn keep_out(&mut self, cx: &mut Ctx, chat: ChatId, accounts: &[AccountId]) {
        if last_members(&cx.db, chat).is_some() {
            let ledger = self.ledger(cx, chat);
            let date = self.logs.edit(chat).head.max(cx.restores() << ERA_SHIFT);
            accounts.iter().for_each(|&account| ledger.count_going(&mut cx.db, account, date));
        }
    }

    /// Examines each group that is due, and queues its next step.
    pub(super) fn put_back(&mut self, cx: &mut Ctx) {
        for (chat, mut doubt) in std::mem::take(&mut self.doubts.0) {
            let progress = &mut doubt.progress;
            if progress.again_ms.take_if(|at_ms| self.alarm.is_due(cx, *at_ms)).is_some() {
                progress.is_examined = false;
                progress.failed.clear();
            }
            if !progress.is_examined && self.is_examinable(cx, chat, progress) {
                self.examine(cx, &mut doubt);
            }
            let Progress { is_examined, again_ms, .. } = doubt.progress;
            if is_examined && again_ms.is_none() && doubt.obstacle.is_none() {
                cx.db.delete(Table::Doubts.of(chat));
            } else {
                self.doubts.0.insert(chat, doubt);
            }
        }
    }

    /// Whether every change that the store has is verified, and no step is under way.
    fn is_examinable(&mut self, cx: &mut Ctx, chat: ChatId, progress: &mut Progress) -> bool {
        if !self.sync.is_done() || self.outboxes.get(&chat).is_some_and(|it| it.is_putting_back()) {
            return false;
        }
        if self.has_all_changes(chat) {
            return true;
        }
        if !self.is_reading_control(chat) && self.alarm.is_due(cx, progress.reading.due_ms) {
            progress.reading.back_off(cx, 2, MAX_READ_RETRY_MS);
            self.want_control(cx, chat);
        }
        false
    }

    fn has_all_changes(&self, chat: ChatId) -> bool {
        self.logs.get(chat).is_none_or(|log| log.has_control(log.head))
            && !self.held.holds(Waiter::Roster(chat))
    }

    fn examine(&mut self, cx: &mut Ctx, doubt: &mut Doubt) {
        let (chat, progress) = (doubt.chat, &mut doubt.progress);
        let lost = self.lost_changes(cx, chat);
        let mut step = self.next_step(cx, chat, &lost, progress);
        let mut is_stuck = false;
        if let Some(failed) = progress.tried.take().filter(|tried| step.as_ref() == Some(tried)) {
            is_stuck = !progress.fail(&failed);
            step = self.next_step(cx, chat, &lost, progress).filter(|_| !is_stuck);
        }
        if let Some(step) = step {
            let id = step.stamp().id(cx.rng.random());
            let job = self.job(cx, id, Task::PutBack(step.clone()), None, cx.now_ms + STEP_MS);
            progress.tried = Some(step);
            self.outbox(chat).push_front(job);
            return self.alarm.set(cx.now_ms);
        }
        progress.is_examined = true;
        progress.reading = Retry::default();
        // The user is to be told by name who is back.
        let goings = lost.iter().filter(|line| line.is_out).take(MAX_NAMES);
        for Line { account, .. } in goings {
            if facts::name(cx, *account).is_empty() {
                cx.want_facts(*account);
                is_stuck = true;
            }
        }
        if is_stuck || lost.iter().any(|line| progress.failed.contains(&line.account)) {
            let rest_ms = (FIRST_REST_MS << progress.rests.min(20)).min(MAX_REST_MS);
            (progress.rests, progress.again_ms) = (progress.rests + 1, Some(cx.now_ms + rest_ms));
        }
        let obstacle = obstacle(cx, &lost);
        if obstacle != doubt.obstacle {
            if let Some(why) = obstacle.clone() {
                let title = self.rosters.get(&cx.db, chat).title.clone().unwrap_or_default();
                cx.emit(Event::Warning(Warning::GroupUndone { chat, title, why }));
            }
            doubt.obstacle = obstacle;
            cx.db.put(Table::Doubts.of(chat), doubt);
        }
        // Messages may have waited for this.
        self.alarm.set(cx.now_ms);
    }

    /// The lines that the store's log contradicts, oldest first.
    fn lost_changes(&mut self, cx: &mut Ctx, chat: ChatId) -> Vec<Line> {
        let mut lines = self.ledger(cx, chat).lines(&cx.db);
        let roster = self.rosters.get(&cx.db, chat);
        lines.retain(|line| line.is_out == roster.is_member(&line.account) && !broken(Rule::D7));
        lines
    }

    /// Removals come first, so that a newcomer's key is safe, and this account's own going last.
    fn next_step(
        &mut self,
        cx: &mut Ctx,
        chat: ChatId,
        lost: &[Line],
        progress: &Progress,
    ) -> Option<Step> {
        let me = cx.me().account;
        let (ledger, now) = (self.ledger(cx, chat), cx.restores() << ERA_SHIFT);
        let is_due = |line: &&Line| line.is_out || !ledger.may_be_reused(line, now);
        let own = lost.iter().filter(is_due).find(|line| line.account == me);
        let alone = |act| own.map(|line| Step { date: line.date, act, accounts: Vec::new() });
        let of_others = |act| {
            let lines = lost.iter().filter(is_due).filter(|line| {
                line.account != me
                    && line.is_out == (act == Act::Remove)
                    && (line.is_out || !progress.failed.contains(&line.account))
            });
            let date = lines.clone().next()?.date;
            let accounts = lines.take_while(|line| line.date == date).map(|line| line.account);
            let most = progress.most_accounts.unwrap_or(usize::MAX);
            Some(Step { date, act, accounts: accounts.take(most).collect() })
        };
        let Some(members) = self.rosters.get(&cx.db, chat).members(u64::MAX) else {
            let origin = last_members(&cx.db, chat)?.origin;
            let is_creator = matches!(origin, Origin::Group { creator, .. } if creator == me);
            let found = of_others(Act::Found(origin)).or_else(|| alone(Act::Found(origin)));
            return found
                .filter(|_| is_creator && self.logs.get(chat).is_none_or(|it| it.head == 0));
        };
        let is_admin = members.get(&me)?.admin;
        let change = of_others(Act::Remove).or(of_others(Act::Add)).filter(|_| is_admin);
        change.or_else(|| alone(Act::Leave)).or_else(|| {
            let lines = ledger.lines(&cx.db);
            let mut due = lines.iter().filter(|line| match is_admin {
                true => !line.is_out && ledger.is_asked(line),
                false => line.is_out && !ledger.is_asked(line) && lost.contains(line),
            });
            due.find_map(|line| {
                let seat = members.list.iter().position(|it| it.account == line.account)? as u16;
                let act = if is_admin { Act::Answer { seat } } else { Act::Ask { seat } };
                Some(Step { date: line.date, act, accounts: Vec::new() })
            })
        })
    }

    /// The entry for `step`, unless the group has changed so that it is no longer the next.
    pub(super) fn repeat(
        &mut self,
        cx: &mut Ctx,
        outbox: &mut Outbox,
        step: Step,
    ) -> Result<Parts, Stop> {
        let (chat, me) = (outbox.chat, cx.me().account);
        let lost = self.lost_changes(cx, chat);
        let doubt = self.doubts.0.remove(&chat).ok_or(Stop::Needless)?;
        let next = self.next_step(cx, chat, &lost, &doubt.progress);
        self.doubts.0.insert(chat, doubt);
        if next.as_ref() != Some(&step) {
            return Err(Stop::Needless);
        }
        match step.act {
            Act::Found(_) if outbox.store_generation > 0 => {
                self.check_members(cx, outbox).and(Err(Denial::BadRoster.into()))
            }
            Act::Found(origin) => {
                let added = [vec![me], step.accounts].concat();
                let members = Members::founded(origin, &me, &added)?;
                self.record(cx, outbox, Plan { members, added, removed: Vec::new() })
            }
            Act::Remove => self.change(cx, outbox, Vec::new(), step.accounts),
            Act::Add => self.change(cx, outbox, step.accounts, Vec::new()),
            Act::Ask { .. } | Act::Answer { .. } => {
                self.check_members(cx, outbox)?;
                self.reseat(cx, outbox)
            }
            Act::Leave => self.check_members(cx, outbox).map(|()| (Body::Leave, Vec::new())),
        }
    }
}

/// Why this device may not send while these changes are lost.
fn obstacle(cx: &mut Ctx, lost: &[Line]) -> Option<String> {
    const REMEDY: &str = "that ends once a device of the group's admin connects";
    if lost.iter().any(|line| line.account == cx.me().account && !line.is_out) {
        return Some(format!(
            "a restore of the cluster lost your place in this group; {REMEDY}, or adds you again"
        ));
    }
    let back = lost.iter().filter(|line| line.is_out).take(MAX_NAMES);
    let name = |line: &Line| match facts::name(cx, line.account) {
        name if name.is_empty() => line.account.to_string(),
        name => format!("@{name}"),
    };
    let names = back.map(name).collect::<Vec<_>>().join(", ");
    (!names.is_empty()).then(|| {
        format!(
            "a restore of the cluster let {names} back into this group; {REMEDY}, or removes them again"
        )
    })
}
