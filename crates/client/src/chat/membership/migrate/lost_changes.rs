//! Making a group's changes again, once the store has lost some from before its facts.
//!
//! Those have no receipts, and the later facts rest on a first fact that the store no longer agrees
//! with. So a device keeps what they came to, and signs the difference as far as its account may.
//! Such a *repeat* has no date. It overrides no dated fact, and among repeats a departure wins,
//! unless a [return](super::returns) is known to have followed it.
//!
//! A difference alone shows no loss, since the device may only know less than the store. Nothing is
//! repeated unless the log has forked below the last change that the device knew.

use std::collections::{BTreeMap, BTreeSet};

use lanternpost_crypto::Hash;
use lanternpost_group::{Change, Fact, FactId, State};
use lanternpost_identity::AccountId;
use lanternpost_wire::cbor::Tagged;
use lanternpost_wire::{ERA_SHIFT, Position, SignedLeaving};
use minicbor::{Decode, Encode};

use crate::Ctx;
use crate::chat::chains::Chains;
use crate::chat::common::tables::Table;
use crate::chat::common::timing::{Alarm, Retry};
use crate::chat::membership::{MemberState, Warrant};
use crate::storage::Db;

/// An account that is to be added may be lost too, or may not welcome the one who adds it.
const MAX_RETRY_MS: u64 = 10 * 60 * 1000;
/// The first pause is about a second.
const FIRST_DOUBLINGS: u32 = 7;
const READ_POLL_MS: u64 = 500;
/// Stands for the place of the last old change once the group's import is known.
const IMPORTED: u64 = u64::MAX;

/// A group as this device knew it before it read the log again.
#[derive(Encode, Decode)]
struct Known {
    /// Its first fact, or the one that it would have got.
    #[n(0)]
    root: FactId,
    /// The place of the last change before that.
    #[n(1)]
    seq: u64,
    /// Longest-standing first.
    #[n(2)]
    members: Vec<AccountId>,
    #[n(3)]
    admins: Vec<AccountId>,
    /// Those who were seen to lose a seat, and those who were seen to lose a post.
    #[n(4)]
    gone: BTreeSet<AccountId>,
    #[n(5)]
    demoted: BTreeSet<AccountId>,
    #[n(6)]
    title: Option<Hash>,
    /// The members whom a thief may have brought in. Adding them again would vouch for them.
    #[n(7)]
    doubted: BTreeSet<AccountId>,
    /// Whether the log has forked below `seq`. Version 0.4.0 did not note that.
    #[n(8)]
    has_forked: Option<bool>,
    /// Whether this account had gone, and a repeat of its addition has seated it again.
    #[n(9)]
    is_reseated: Option<bool>,
    /// For those who had gone by an old change: the place of the last record that seated them.
    #[n(10)]
    last_seated: Option<BTreeMap<AccountId, u64>>,
    /// The place of the last change that it covers, if that is not `seq`.
    #[n(11)]
    as_of: Option<u64>,
    /// Whether this account had gone, and so missed whatever followed.
    #[n(12)]
    was_out: Option<bool>,
}

/// What an old key record or leaving does to the members.
pub(super) struct OldChange {
    pub seq: u64,
    /// Where it was first made, which is earlier if it repeats a lost change.
    pub first_seq: u64,
    pub came: Vec<AccountId>,
    pub went: Vec<AccountId>,
}

/// What a device does about a lost change.
#[derive(Clone, PartialEq, Eq)]
pub enum Repeat {
    Change(Change),
    /// Gives back another account's leaving, as version 0.3.0 signed it.
    Leaving(Box<SignedLeaving>),
}

/// When to look for changes to make again.
#[derive(Default)]
pub struct Repeating {
    retry: Option<Retry>,
    /// The places of the store's last fact and last old leaving, at the last look.
    seen: (u64, Option<u64>),
    /// Whether this process has looked for returns that an earlier version saw lost.
    has_looked: bool,
}

/// What the store's facts say.
pub(super) struct Present {
    pub state: State,
    pub facts: Vec<Fact>,
    repeats: BTreeMap<FactId, u64>,
    /// Whether this account was out at the import.
    was_out: bool,
}

impl Present {
    /// The lost place as of which a repeat speaks, if this device has read its entry.
    pub fn as_of(&self, fact: &Fact) -> Option<u64> {
        self.repeats.get(&fact.id()).copied()
    }

    /// Whether `account` has been added by a decision from after the lost place `seq`.
    fn is_added_after(&self, account: &AccountId, seq: u64) -> bool {
        let mut additions = self.facts.iter().filter(|it| it.change().joiners().contains(account));
        additions.any(|it| it.at_ms() > 0 || self.as_of(it) > Some(seq))
    }

    fn root(&self) -> FactId {
        self.facts[0].id()
    }

    fn has_dated(&self, is_meant: impl Fn(&Change) -> bool) -> bool {
        self.facts.iter().any(|fact| fact.at_ms() > 0 && is_meant(fact.change()))
    }

    fn has_unseated(&self, account: &AccountId) -> bool {
        self.facts.iter().any(|it| it.change().is_departure() && it.losers().contains(account))
    }

    fn is_imported(&self, account: &AccountId) -> bool {
        self.facts[0].change().targets().contains(account)
    }
}

impl Known {
    fn as_of(&self) -> u64 {
        self.as_of.unwrap_or(self.seq)
    }

    /// Whether the store's first fact, `root`, shows that changes are lost. Two imports differ only
    /// after a loss, whereas members that were never imported may just be out of date.
    fn is_lost_in(&self, root: FactId) -> bool {
        self.root != root && (self.seq == IMPORTED || self.has_forked == Some(true))
    }

    /// Whether a departure may be lost although the first fact is the same. Its addition is then lost
    /// too, and a device that saw only that will repeat it.
    fn may_hide_departure(&self) -> bool {
        self.has_forked == Some(true) && !self.gone.is_empty()
    }

    fn unseat(&mut self, account: AccountId) {
        self.members.retain(|it| *it != account);
        self.admins.retain(|it| *it != account);
        let heir = self.members.first().filter(|_| self.admins.is_empty()).copied();
        self.admins.extend(heir);
        self.gone.insert(account);
    }

    fn seat(&mut self, account: AccountId) {
        self.gone.remove(&account);
        if !self.members.contains(&account) {
            self.members.push(account);
        }
    }

    /// Those whom the store lists although they have gone.
    fn gone(&self, present: &Present) -> Vec<AccountId> {
        // It takes the admin's word for all whom it did not see go.
        let is_joiner = self.was_out == Some(true) && present.was_out;
        let is_gone = |it: &AccountId| {
            let has_gone = match present.is_imported(it) && !is_joiner {
                true => self.is_lost_in(present.root()) && !self.members.contains(it),
                false => self.gone.contains(it),
            };
            has_gone && !present.is_added_after(it, self.as_of())
        };
        present.state.members().filter(is_gone).collect()
    }

    /// All that differs, in the order in which `me` is to make it. Its own going comes last.
    fn differences(&self, present: &Present, me: &AccountId) -> Vec<Change> {
        let (state, mut gone) = (&present.state, self.gone(present));
        let leaves = gone.contains(me).then_some(Change::Leave);
        gone.retain(|it| it != me && state.check(me, &Change::Remove(vec![*it])).is_ok());
        let added = self.members.iter().filter(|it| {
            !state.is_member(it) && !present.has_unseated(it) && !self.doubted.contains(it)
        });
        let appointed = self.admins.iter().filter(|it| {
            !state.is_admin(it) && !present.facts.iter().any(|fact| fact.losers().contains(it))
        });
        let was_admin = |it: &AccountId| {
            self.demoted.contains(it)
                || matches!(present.facts[0].change(), Change::Import { admin, .. } if admin == it)
        };
        let mut demoted = state.admins();
        demoted.retain(|it| {
            was_admin(it)
                && self.members.contains(it)
                && !self.admins.contains(it)
                && !present.has_dated(|change| *change == Change::Appoint(*it))
        });
        demoted.sort_by_key(|it| it == me);
        let title = self.title.filter(|_| state.title().is_none());
        let removal = (!gone.is_empty()).then_some(Change::Remove(gone));
        (removal.into_iter())
            .chain(added.map(|it| Change::Add(vec![*it])))
            .chain(title.map(Change::Rename))
            .chain(appointed.copied().map(Change::Appoint))
            .chain(demoted.into_iter().map(Change::Demote))
            .chain(leaves)
            .collect()
    }
}

impl MemberState {
    /// Notes what is known of a group that is older than facts, before its log is read again. The log is
    /// the same up to `common`. A fork may be found only after it has begun to be read again.
    pub(in crate::chat::membership) fn keep_known(
        &mut self,
        cx: &mut Ctx,
        chains: &mut Chains,
        common: u64,
    ) {
        let now = self.describe_known(&cx.db).map(|mut known| {
            self.note_dated_facts(&mut cx.db);
            known.was_out = Some(!known.members.contains(&cx.me().account));
            if let Some(doubt) = self.doubt(cx, chains, Warrant::OwnSight) {
                known.doubted =
                    doubt.accounts.unwrap_or_else(|| known.members.iter().copied().collect());
            }
            known
        });
        let known = match (self.known(&cx.db), now) {
            (Some(earlier), Some(now)) => Some(self.update_known(&cx.db, earlier, now)),
            (earlier, now) => earlier.or(now),
        };
        if let Some(mut known) = known {
            if common < known.seq {
                known.has_forked = Some(true);
            }
            self.put_known(&mut cx.db, known);
        }
        self.resume_repeating(cx);
    }

    /// Adds what is known `now` to what was known at an `earlier` reading of the log.
    fn update_known(&mut self, db: &Db, mut earlier: Known, mut now: Known) -> Known {
        let Some(present) = self.present(db) else { return earlier };
        if now.root == earlier.root && now.seq >= earlier.seq {
            now.gone.extend(earlier.gone.iter().filter(|it| !now.members.contains(it)));
            earlier.gone(&present).into_iter().for_each(|it| now.unseat(it));
            return Known { has_forked: earlier.has_forked, ..now };
        }
        if now.gone.iter().any(|it| present.has_unseated(it)) {
            earlier.as_of = Some(earlier.as_of().max(now.as_of()));
        }
        let gone = now.gone.into_iter().filter(|it| present.has_unseated(it));
        gone.for_each(|it| earlier.unseat(it));
        earlier
    }

    pub(in crate::chat::membership) fn resume_repeating(&mut self, cx: &mut Ctx) {
        if let Some(known) = self.known(&cx.db).filter(|it| it.has_forked.is_none()) {
            // Version 0.4.0 kept it even if the second reading brought the last change again.
            match self.roster.has_old_change(&cx.db, Position { chat: self.chat, seq: known.seq }) {
                true => cx.db.delete(Table::LostChanges.of(self.chat)),
                false => self.put_known(&mut cx.db, Known { has_forked: Some(true), ..known }),
            }
        }
        self.repeating.retry = self.known(&cx.db).map(|_| Retry::default());
        self.repeating.has_looked = false;
    }

    /// Takes an old change that the store has. If it is the last that was known, or follows that with
    /// no restore between, none is lost. One from after a restore adds to what was known, unless it
    /// begins or ends a time in which this account saw no changes.
    pub(super) fn see_old_change(&self, cx: &mut Ctx, change: OldChange) {
        self.note_latest(&mut cx.db, &change);
        let OldChange { seq, first_seq, came, mut went } = change;
        let Some(mut known) = self.known(&cx.db) else { return };
        if seq < known.seq {
            // The end of that stay is not lost, so whoever repeats an addition repeats a return.
            let last_seated = |it: &_| known.last_seated.as_ref()?.get(it).copied();
            went.retain(|it| last_seated(it).is_some_and(|last| last < seq));
            if !went.is_empty() && first_seq >= seq {
                known.gone.retain(|it| !went.contains(it));
                self.put_known(&mut cx.db, known);
            }
            return;
        }
        let me = cx.me().account;
        if came.contains(&me) && first_seq < known.seq && known.gone.contains(&me) {
            return self.put_known(&mut cx.db, Known { is_reseated: Some(true), ..known });
        }
        let is_own = came.contains(&me) || went.contains(&me);
        if is_own || seq >> ERA_SHIFT == known.seq >> ERA_SHIFT {
            return cx.db.delete(Table::LostChanges.of(self.chat));
        }
        // What was known covers every earlier change, and may have undone it.
        went.retain(|it| first_seq > known.seq || !known.members.contains(it));
        went.into_iter().for_each(|it| known.unseat(it));
        if first_seq > known.seq {
            came.into_iter().for_each(|it| known.seat(it));
        }
        self.put_known(&mut cx.db, known);
    }

    /// Whether the store, whose first fact is `root`, has lost changes that this device saw, in a stay
    /// that had not ended.
    pub(super) fn has_lost_old_changes(&self, db: &Db, root: FactId) -> bool {
        self.known(db).is_some_and(|known| known.is_lost_in(root) && known.was_out != Some(true))
    }

    /// Another member has given back a leaving of `account`. If this device had missed that, it must
    /// not take the account's absence for a loss.
    pub(super) fn see_given_back(&self, db: &mut Db, account: AccountId) {
        let Some(mut known) = self.known(db) else { return };
        if self.signed_leaving(db, &account).is_none() {
            known.unseat(account);
            self.put_known(db, known);
        }
    }

    /// Those whom the store lists, although this device saw them go in what the store has lost.
    pub(in crate::chat::membership) fn known_to_be_gone(&mut self, db: &Db) -> Vec<AccountId> {
        self.loss(db).map(|(known, present)| known.gone(&present)).unwrap_or_default()
    }

    /// What this account should make again, and may.
    pub fn repeats(&mut self, db: &Db, me: &AccountId) -> Vec<Repeat> {
        let mut repeats = self.known_repeats(db, me);
        let Some(present) = self.repeating.retry.and_then(|_| self.present(db)) else {
            return repeats;
        };
        let known = self.known(db);
        let is_in = |it: &AccountId| {
            known.iter().all(|known| known.members.contains(it) && !known.doubted.contains(it))
        };
        // After a leaving that is given back, and before this account gives up its post.
        let at = usize::from(matches!(repeats.first(), Some(Repeat::Leaving(_))));
        for (account, is_out) in self.overruled(db, &present) {
            let change = match (is_out, account == *me) {
                (false, false) if is_in(&account) => Change::Add(vec![account]),
                // What was known has its own rules for departures.
                (true, false) if known.is_none() => Change::Remove(vec![account]),
                (true, true) if known.is_none() => Change::Leave,
                _ => continue,
            };
            if present.state.check(me, &change).is_ok() {
                repeats.retain(|it| *it != Repeat::Change(change.clone()));
                let at = if change == Change::Leave { repeats.len() } else { at };
                repeats.insert(at, Repeat::Change(change));
            }
        }
        self.order_additions(db, &mut repeats);
        repeats
    }

    fn known_repeats(&mut self, db: &Db, me: &AccountId) -> Vec<Repeat> {
        let Some((known, present)) = self.loss(db) else { return Vec::new() };
        let mut changes = known.differences(&present, me);
        let was_out = known.is_reseated == Some(true) || !present.is_imported(me);
        if known.seq != IMPORTED && !known.members.contains(me) && was_out {
            // Anyone may have come or gone between this account's leaving and the import.
            changes.retain(|change| *change == Change::Leave);
        }
        changes.retain(|change| known.root != present.root() || change.is_departure());
        changes.retain(|change| present.state.check(me, change).is_ok());
        // It comes first, since the store takes none once the group has a fact.
        let leaving = self.admins_leaving(db, &known, &present, me).map(Box::new);
        leaving
            .map(Repeat::Leaving)
            .into_iter()
            .chain(changes.into_iter().map(Repeat::Change))
            .collect()
    }

    /// The lost leaving of the store's admin, unless the post would then end with someone who has gone.
    fn admins_leaving(
        &self,
        db: &Db,
        known: &Known,
        present: &Present,
        me: &AccountId,
    ) -> Option<SignedLeaving> {
        let (state, gone) = (&present.state, known.gone(present));
        if self.roster.listed_to() > 0 || gone.contains(me) || !state.is_member(me) {
            return None;
        }
        let line = state.admins().into_iter().chain(state.members());
        let signed = |account| {
            let (_, leaving) = self.signed_leaving(db, &account)?;
            leaving.follows(self.roster.last_joining).then_some(leaving)
        };
        let leavings: Option<Vec<_>> =
            line.take_while(|it| gone.contains(it)).map(signed).collect();
        leavings?.first().copied()
    }

    /// The [`repeats`](Self::repeats), if it is time to try them and the store's log `is_read`.
    pub fn due_repeats(&mut self, cx: &mut Ctx, is_read: bool, alarm: &mut Alarm) -> Vec<Repeat> {
        if is_read
            && cx.restores() > 0
            && self.roster.is_group()
            && !std::mem::replace(&mut self.repeating.has_looked, true)
            && self.latest(&cx.db, &cx.me().account).is_some()
        {
            self.repeating.retry.get_or_insert_default();
        }
        let Some(mut retry) = self.repeating.retry else { return Vec::new() };
        if !is_read {
            // Taking in a page brings no step by itself.
            alarm.set(cx.now_ms + READ_POLL_MS);
            return Vec::new();
        }
        let seen = (self.roster.listed_to(), self.roster.leavings.keys().copied().max());
        if seen != std::mem::replace(&mut self.repeating.seen, seen) {
            retry = Retry::default();
        } else if retry.due_ms == u64::MAX || !alarm.is_due(cx, retry.due_ms) {
            return Vec::new();
        }
        let (known, present) = (self.known(&cx.db), self.present(&cx.db));
        if known
            .zip(present)
            .is_some_and(|(known, it)| known.root == it.root() && !known.may_hide_departure())
        {
            cx.db.delete(Table::LostChanges.of(self.chat));
        }
        let changes = self.repeats(&cx.db, &cx.me().account);
        retry.tries = retry.tries.max(FIRST_DOUBLINGS);
        retry.back_off(cx, 0, MAX_RETRY_MS);
        match changes.is_empty() {
            true => retry.due_ms = u64::MAX,
            false => alarm.set(retry.due_ms),
        }
        self.repeating.retry = Some(retry);
        changes
    }

    /// The lost place up to which this device knew the members.
    pub(super) fn known_as_of(&self, db: &Db) -> Option<u64> {
        self.known(db).map(|known| known.as_of())
    }

    pub(super) fn known_members(&self, db: &Db) -> Option<Vec<AccountId>> {
        self.known(db).map(|known| known.members)
    }

    fn known(&self, db: &Db) -> Option<Known> {
        db.get(&Table::LostChanges.of(self.chat)).map(|Tagged(known)| known)
    }

    fn put_known(&self, db: &mut Db, known: Known) {
        db.put(Table::LostChanges.of(self.chat), &Tagged(known));
    }

    fn loss(&mut self, db: &Db) -> Option<(Known, Present)> {
        self.repeating.retry?;
        let (known, present) = (self.known(db)?, self.present(db)?);
        (known.is_lost_in(present.root()) || known.may_hide_departure()).then_some((known, present))
    }

    fn present(&mut self, db: &Db) -> Option<Present> {
        let (state, import) = self.store_state(db)?;
        let facts = match import {
            Some(import) => vec![import],
            None => self.held(db)?.0.group.facts().cloned().collect(),
        };
        let place = |it: &Fact| Some((it.id(), self.place_of_repeat(db, it)?));
        let repeats = facts.iter().filter_map(place).collect();
        Some(Present { state, facts, repeats, was_out: self.was_out_at_import() })
    }

    fn describe_known(&mut self, db: &Db) -> Option<Known> {
        let now = self.roster.members()?;
        let members = Vec::from_iter(now.list.iter().map(|it| it.account));
        let admins = Vec::from_iter(now.list.iter().filter(|it| it.admin).map(|it| it.account));
        let mut gone = BTreeSet::from_iter(self.roster.ever_seated());
        let (mut demoted, mut title) = (BTreeSet::new(), None);
        let last_leaving = self.roster.leavings.keys().copied().max();
        let (root, seq) = match self.held(db) {
            None => (Fact::import(&now)?.id(), self.roster.seq.max(last_leaving.unwrap_or(0))),
            Some((held, view)) => {
                let root = held.group.facts().next()?;
                let Change::Import { .. } = root.change() else { return None };
                gone.extend(held.group.facts().flat_map(Fact::losers));
                demoted.extend(held.group.facts().flat_map(Fact::losers));
                title = view.state.title();
                (root.id(), IMPORTED)
            }
        };
        gone.retain(|it| !members.contains(it));
        let last_seated = (gone.difference(&demoted))
            .filter_map(|it| Some((*it, self.record(db, self.roster.last_seated(it)?)?.seq)));
        let last_seated = Some(last_seated.collect());
        let (doubted, has_forked) = (BTreeSet::new(), Some(false));
        Some(Known {
            root,
            seq,
            members,
            admins,
            gone,
            demoted,
            title,
            doubted,
            has_forked,
            is_reseated: None,
            last_seated,
            was_out: None,
            as_of: self.roster.facts().filter(|it| it.is_listed()).map(|it| it.listing.last_seq),
        })
    }
}
