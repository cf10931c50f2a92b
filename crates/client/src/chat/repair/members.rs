//! After a restore or a rollback, replays the changes of members that the store lost, as far as this account has
//! the right to (D7). Until whoever it saw depart is out again, the device sends nothing there.

use std::collections::BTreeSet;

use lanternpost_identity::AccountId;
use lanternpost_wire::{ChatId, ERA_SHIFT, Members, Origin, SignedLeaving};
use serde::{Deserialize, Serialize};

use crate::chat::common::facts;
use crate::chat::common::tables::Table;
use crate::chat::common::timing::{Alarm, Retry};
use crate::chat::log::Log;
use crate::chat::membership::MemberState;
use crate::chat::membership::ledger::{Change, EVERYONE, Stamp, StampKind, Tag, short_name};
use crate::storage::Db;
use crate::{Ctx, Event, Warning};

const MAX_READ_RETRY_MS: u64 = 1_000;
/// The pause after steps have failed, as for an account that the restore lost. It doubles.
const FIRST_REST_MS: u64 = 1_000;
const MAX_REST_MS: u64 = 10 * 60 * 1000;
/// The most accounts that a refusal names.
const MAX_NAMES: usize = 5;
/// More joinings than this are handed on together. The store takes only a few such records at once.
const MAX_HANDED_ON: usize = 4;
/// No admin may be left who knows what was lost, or whom this device believes.
const LAST_RESORT: &str = "; the group has changed admins, so if that does not help, start another";

/// One entry, which repeats changes of one date, or asks or answers about one.
#[derive(Clone, PartialEq, Eq)]
pub struct ReplayStep {
    /// The date, and the tag of a repeat.
    when: (u64, Tag),
    pub act: Act,
    pub accounts: Vec<AccountId>,
}

#[derive(Clone, PartialEq, Eq)]
pub enum Act {
    Found(Origin),
    Remove,
    Add,
    Leave,
    GiveBack(Box<SignedLeaving>),
    Ask { seat: u16 },
    Answer { seat: u16 },
    HandOn { seat: u16 },
}

/// Brings a group into line with its ledger.
pub struct Replay {
    chat: ChatId,
    /// Present while the two may differ.
    progress: Option<Box<Progress>>,
}

/// What is stored of a replay.
#[derive(Serialize, Deserialize)]
struct Row {
    chat: ChatId,
    obstacle: Option<String>,
}

#[derive(Default)]
struct Progress {
    /// Why nothing may be sent, as the user was last told.
    obstacle: Option<String>,
    /// Whether the obstacle is that of the present members, and no step is under way.
    is_examined: bool,
    /// Whether this account's own joining is among the lost changes.
    is_place_lost: bool,
    /// Whether the user has asked to leave since a step failed.
    is_leaving: bool,
    /// Whether the last try to hand a joining on has failed.
    is_unhanded: bool,
    reading: Retry,
    tried: Option<ReplayStep>,
    /// The store does not say which newcomer it objects to, so a failed step is halved.
    most_accounts: Option<usize>,
    failed: BTreeSet<AccountId>,
    rests: u32,
    again_ms: Option<u64>,
}

impl ReplayStep {
    pub fn stamp(&self) -> Stamp {
        let (kind, seat) = match self.act {
            Act::Ask { seat } => (StampKind::Question, seat),
            Act::Answer { seat } => (StampKind::Answer, seat),
            Act::HandOn { seat } => (StampKind::HandOn, seat),
            _ => (StampKind::Repeat, 0),
        };
        Stamp { kind, seat, date: self.when.0, tag: self.when.1 }
    }
}

impl Replay {
    pub fn new(chat: ChatId) -> Self {
        Self { chat, progress: None }
    }

    pub fn resume(&mut self, db: &Db) {
        let resumed =
            |row: Row| Box::new(Progress { obstacle: row.obstacle, ..Progress::default() });
        self.progress = db.get(&Table::Replays.of(self.chat)).map(resumed);
    }

    pub fn is_idle(&self) -> bool {
        self.progress.is_none()
    }

    /// The members or the ledger have changed. That matters only in a group that has lost entries.
    /// A device that joined later knows of no loss, but may have to answer those who do.
    pub fn reconsider(&mut self, db: &mut Db, members: &MemberState) {
        if let Some(progress) = &mut self.progress {
            progress.is_examined = false;
        } else if knows_of_loss(db, members) || members.ledger().has_question(db) {
            db.put(Table::Replays.of(self.chat), &Row { chat: self.chat, obstacle: None });
            self.progress = Some(Box::default());
        }
    }

    /// Has every step that failed tried again at once.
    pub fn hurry(&mut self) {
        self.progress.iter_mut().flat_map(|it| &mut it.again_ms).for_each(|at_ms| *at_ms = 0);
    }

    pub fn allows_sending(&self) -> bool {
        self.progress.as_ref().is_none_or(|it| it.is_examined && it.obstacle.is_none())
    }

    /// A leaving waits for the lost changes that only this account could put back, and for its own
    /// lost joining, which would undo it. A joining that can't be put back is handed on first.
    pub fn allows_leaving(&self) -> bool {
        self.progress.as_ref().is_none_or(|it| {
            let has_handed_on = it.failed.is_empty() || it.is_leaving && !it.is_unhanded;
            it.is_examined && !it.is_place_lost && has_handed_on
        })
    }

    /// Why a leaving waits, if that is not the [`Replay::obstacle`].
    pub fn obstacle_to_leaving(&self) -> Option<&'static str> {
        let is_handing_on = |step: &ReplayStep| matches!(step.act, Act::HandOn { .. });
        let waits = |it: &&Progress| it.is_unhanded || it.tried.as_ref().is_some_and(is_handing_on);
        self.progress.as_deref().filter(waits).map(|_| {
            "a restore of the cluster lost members of this group, and they would stay out if you left now; \
             that ends once the other members have connected, or you have removed those who don't"
        })
    }

    /// Has the joinings that have failed handed on, if the user `is_leaving`.
    pub fn expect_leaving(&mut self, is_leaving: impl FnOnce() -> bool) {
        if let Some(progress) = self.progress.as_mut().filter(|it| !it.failed.is_empty()) {
            let was_leaving = std::mem::replace(&mut progress.is_leaving, is_leaving());
            progress.is_examined &= was_leaving || !progress.is_leaving;
        }
    }

    /// Why no message may be sent, once that is known.
    pub fn obstacle(&self) -> Option<&str> {
        self.progress.as_ref()?.obstacle.as_deref()
    }

    /// Whether the group is to be examined as soon as all the store's changes are verified.
    pub fn is_due(&mut self, cx: &Ctx, alarm: &mut Alarm) -> bool {
        let Some(progress) = &mut self.progress else { return false };
        if progress.again_ms.take_if(|at_ms| alarm.is_due(cx, *at_ms)).is_some() {
            progress.is_examined = false;
            progress.failed.clear();
        }
        !progress.is_examined
    }

    /// Whether it is time to ask the store for those changes again.
    pub fn may_read(&mut self, cx: &mut Ctx, alarm: &mut Alarm) -> bool {
        let due = self.progress.as_mut().filter(|it| alarm.is_due(cx, it.reading.due_ms));
        due.map(|progress| progress.reading.back_off(cx, 2, MAX_READ_RETRY_MS)).is_some()
    }

    /// Compares the group with its ledger, and returns the next entry to write. If there is none,
    /// decides whether messages may be sent.
    pub fn examine(
        &mut self,
        cx: &mut Ctx,
        members: &MemberState,
        log: &Log,
    ) -> Option<ReplayStep> {
        let (chat, progress) = (self.chat, self.progress.as_mut()?);
        let mut lost = to_replay(cx, members);
        let me = cx.me().account;
        progress.is_place_lost = lost.iter().any(|it| it.account == me && !it.is_out);
        if !progress.is_place_lost && !members.roster.is_member(&me) && log.head > 0 {
            // An account that has gone is shown no later change, so it would wait for ever.
            lost.clear();
        }
        let mut step = progress.next_step(cx, members, log, &lost);
        let mut is_stuck = false;
        progress.is_unhanded &= step.is_some();
        if let Some(failed) = progress.tried.take().filter(|tried| step.as_ref() == Some(tried)) {
            progress.is_unhanded = matches!(failed.act, Act::HandOn { .. });
            is_stuck = !progress.fail(&failed);
            step = progress.next_step(cx, members, log, &lost).filter(|_| !is_stuck);
        }
        if step.is_some() {
            progress.tried.clone_from(&step);
            return step;
        }
        progress.is_examined = true;
        progress.reading = Retry::default();
        // The user is to be told by name who is back.
        for Change { account, .. } in lost.iter().filter(|change| change.is_out).take(MAX_NAMES) {
            if facts::name(cx, *account).is_empty() {
                cx.want_facts(*account);
                is_stuck = true;
            }
        }
        if is_stuck || lost.iter().any(|change| progress.failed.contains(&change.account)) {
            let rest_ms = (FIRST_REST_MS << progress.rests.min(20)).min(MAX_REST_MS);
            (progress.rests, progress.again_ms) = (progress.rests + 1, Some(cx.now_ms + rest_ms));
        }
        let obstacle = obstacle(cx, &lost, progress.is_place_lost)
            .map(|why| if has_changed_admins(&cx.db, members) { why + LAST_RESORT } else { why });
        if obstacle != progress.obstacle {
            if let Some(why) = obstacle.clone() {
                let title = members.roster.title.clone().unwrap_or_default();
                cx.emit(Event::Warning(Warning::GroupUndone { chat, title, why }));
            }
            progress.obstacle.clone_from(&obstacle);
            cx.db.put(Table::Replays.of(chat), &Row { chat, obstacle });
        }
        if progress.again_ms.is_none() && progress.obstacle.is_none() {
            cx.db.delete(Table::Replays.of(chat));
            self.progress = None;
        }
        None
    }

    /// Whether `step` is still what the group needs next.
    pub fn is_next(&self, cx: &Ctx, members: &MemberState, log: &Log, step: &ReplayStep) -> bool {
        self.progress.as_ref().is_some_and(|progress| {
            progress.next_step(cx, members, log, &to_replay(cx, members)).as_ref() == Some(step)
        })
    }
}

impl Progress {
    /// Says whether there may be something else to try.
    fn fail(&mut self, step: &ReplayStep) -> bool {
        self.most_accounts = Some(step.accounts.len() / 2).filter(|half| *half > 0);
        if self.most_accounts.is_none() {
            self.failed.extend(&step.accounts);
        }
        matches!(step.act, Act::Add | Act::Found(_) | Act::GiveBack(_)) && !step.accounts.is_empty()
    }

    /// Removals come first, so that a newcomer's key is safe, and this account's own departure last.
    fn next_step(
        &self,
        cx: &Ctx,
        members: &MemberState,
        log: &Log,
        lost: &[Change],
    ) -> Option<ReplayStep> {
        let me = cx.me().account;
        let (ledger, now) = (members.ledger(), cx.restores() << ERA_SHIFT);
        // After a rollback, a departure's own date can't say which joinings it follows, so it takes its new place.
        let when_of = |change: &Change| match change.is_out && ledger.may_be_reused(change, now) {
            true => (u64::MAX, change.tag),
            false => (change.date, change.tag),
        };
        let own = lost.iter().find(|change| change.account == me);
        let alone =
            |act| own.map(|own| ReplayStep { when: when_of(own), act, accounts: Vec::new() });
        let of_others = |act: Act| {
            let changes = lost.iter().filter(|change| {
                change.account != me
                    && change.is_out == (act == Act::Remove)
                    && (change.is_out || !self.failed.contains(&change.account))
            });
            let when = when_of(changes.clone().next()?);
            let accounts = changes.take_while(|it| when_of(it) == when).map(|it| it.account);
            let most = self.most_accounts.unwrap_or(usize::MAX);
            let accounts = accounts.take(most).collect();
            Some(ReplayStep { when, act, accounts })
        };
        let Some(present) = members.roster.members(u64::MAX) else {
            let origin = members.last_members(&cx.db)?.origin;
            let is_creator = matches!(origin, Origin::Group { creator, .. } if creator == me);
            let found = of_others(Act::Found(origin)).or_else(|| alone(Act::Found(origin)));
            return found.filter(|_| is_creator && log.head == 0);
        };
        let is_admin = present.get(&me)?.admin;
        let change = of_others(Act::Remove).or(of_others(Act::Add)).filter(|_| is_admin);
        let handed_on = || {
            let is_leaving = self.is_leaving || own.is_some();
            let seat = present.list.iter().position(|it| it.account == me)? as u16;
            // Every member has to be shown it, and only an entry of this era counts.
            let since = now.max(members.roster.last_joining.1);
            let mut due = lost.iter().filter(|it| !it.is_out && !ledger.is_logged_since(it, since));
            let first = short_name(&due.next().filter(|_| is_admin && is_leaving)?.account);
            // Whoever missed a lost departure would take "everyone" to include that account.
            let is_lost_departure = |it: &Change| it.is_out && !ledger.is_logged_since(it, 0);
            let needs_names = due.count() < MAX_HANDED_ON
                || ledger
                    .changes(&cx.db)
                    .iter()
                    .any(|it| it.account != me && is_lost_departure(it));
            let when = (if needs_names { first } else { EVERYONE }, None);
            Some(ReplayStep { when, act: Act::HandOn { seat }, accounts: Vec::new() })
        };
        let given_back = || self.give_back(cx, members, &present, lost);
        let leaving = || alone(Act::Leave).or_else(|| self.succeed(cx, members, &present));
        change.or_else(handed_on).or_else(given_back).or_else(leaving).or_else(|| {
            let changes = ledger.changes(&cx.db);
            // The admin answers for the others, and its successor for the admin. The admin answers
            // for itself too, to those whom it has added.
            let is_witness = |change: &Change| {
                let is_of_admin = present.get(&change.account).is_some_and(|it| it.admin);
                let witness = present.list.iter().find(|it| it.admin != is_of_admin);
                is_admin || witness.is_some_and(|it| it.account == me)
            };
            let mut due = changes.iter().filter(|change| match change.is_out {
                false => ledger.is_asked(change) && is_witness(change),
                true => !is_admin && !ledger.is_asked(change) && lost.contains(change),
            });
            due.find_map(|change| {
                let seat = present.list.iter().position(|it| it.account == change.account)? as u16;
                let act = if change.is_out { Act::Ask { seat } } else { Act::Answer { seat } };
                Some(ReplayStep { when: (change.date_to_tell(), None), act, accounts: Vec::new() })
            })
        })
    }

    /// A lost leaving to give back, if the admin is among those who left and so may never connect.
    /// The admin may have made other lost changes first. So its own leaving waits for those, unless
    /// this device would then be the admin and can repeat them.
    fn give_back(
        &self,
        cx: &Ctx,
        members: &MemberState,
        present: &Members,
        lost: &[Change],
    ) -> Option<ReplayStep> {
        let (me, ledger) = (cx.me().account, members.ledger());
        let step = |change: &Change| {
            let leaving = ledger.signed_leaving(&cx.db, change).filter(|it| {
                it.account != me
                    && !self.failed.contains(&it.account)
                    && it.follows(members.roster.last_joining)
            })?;
            let act = Act::GiveBack(Box::new(leaving));
            Some(ReplayStep { when: (change.date, None), act, accounts: vec![change.account] })
        };
        let admin = present.list.iter().find(|member| member.admin)?.account;
        let of_admin = step(lost.iter().find(|change| change.account == admin)?)?;
        // Whoever the admin added will take no record from a successor whom they have seen go.
        let mut earlier = lost.iter().take_while(|change| change.account != admin);
        let is_stranger = ledger.has_departed(&cx.db, &me) && earlier.any(|it| !it.is_out);
        if !is_stranger && present.after_leave(&admin).ok()?.get(&me)?.admin {
            return Some(of_admin);
        }
        step(lost.first()?)
    }

    /// The admin's leaving to give back, if its return was lost too, so that only the post is wrong.
    /// That falls to the rightful admin alone, who can then repeat the return at once.
    fn succeed(&self, cx: &Ctx, members: &MemberState, present: &Members) -> Option<ReplayStep> {
        let (me, ledger) = (cx.me().account, members.ledger());
        let admin = present.list.iter().find(|member| member.admin)?.account;
        if self.failed.contains(&admin) || !present.after_leave(&admin).ok()?.get(&me)?.admin {
            return None;
        }
        let mut stays = ledger.changes(&cx.db).into_iter().filter(|change| !change.is_out);
        stays.next().filter(|longest| longest.account == me)?;
        let back = stays.find(|change| change.account == admin)?;
        let (date, leaving) = ledger.leaving_before(&cx.db, &back)?;
        let is_lost = leaving.follows(members.roster.last_joining)
            && !ledger.may_be_reused(&back, cx.restores() << ERA_SHIFT);
        let act = Act::GiveBack(Box::new(leaving));
        is_lost.then(|| ReplayStep { when: (date, None), act, accounts: vec![admin] })
    }
}

fn knows_of_loss(db: &Db, members: &MemberState) -> bool {
    members.last_members(db).is_some_and(|it| it.origin != Origin::Direct)
        || members.ledger().is_defied(db)
}

/// If nothing was lost, only a leaving that is dated back makes the ledger differ from the log.
fn to_replay(cx: &Ctx, members: &MemberState) -> Vec<Change> {
    if knows_of_loss(&cx.db, members) { members.lost_changes(cx) } else { Vec::new() }
}

/// Whether anyone but the group's creator is its admin, or was before the loss.
fn has_changed_admins(db: &Db, members: &MemberState) -> bool {
    let known = members.last_members(db).into_iter().chain(members.roster.members(u64::MAX));
    known.into_iter().any(|Members { origin, list }| {
        matches!(origin, Origin::Group { creator, .. }
            if list.iter().any(|it| it.admin && it.account != creator))
    })
}

/// Why this device may not send while these changes are lost.
fn obstacle(cx: &mut Ctx, lost: &[Change], is_place_lost: bool) -> Option<String> {
    const REMEDY: &str = "that ends once a device of the group's admin connects";
    if is_place_lost {
        return Some(format!(
            "a restore of the cluster lost your place in this group; {REMEDY}, or adds you again"
        ));
    }
    let back = lost.iter().filter(|change| change.is_out).take(MAX_NAMES);
    let name = |change: &Change| match facts::name(cx, change.account) {
        name if name.is_empty() => change.account.to_string(),
        name => format!("@{name}"),
    };
    let names = back.map(name).collect::<Vec<_>>().join(", ");
    (!names.is_empty()).then(|| {
        format!(
            "a restore of the cluster let {names} back into this group; {REMEDY}, or removes them again"
        )
    })
}
