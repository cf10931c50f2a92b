//! Making a group's changes again, once the store has lost some from before its facts.
//!
//! Those have no receipts, and the later facts rest on a first fact that the store no longer agrees
//! with. So a device keeps what they came to, and signs the difference as far as its account may.
//! Such a *repeat* has no date. It overrides no dated fact, and among repeats a departure wins.

use std::collections::BTreeSet;

use lanternpost_crypto::Hash;
use lanternpost_group::{Change, Fact, FactId, State};
use lanternpost_identity::AccountId;
use lanternpost_wire::SignedLeaving;
use lanternpost_wire::cbor::Tagged;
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
}

/// What the store's facts say.
struct Present {
    state: State,
    facts: Vec<Fact>,
}

impl Present {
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
    /// Those whom the store lists although they have gone.
    fn gone(&self, present: &Present) -> Vec<AccountId> {
        let is_gone = |it: &AccountId| {
            (self.gone.contains(it) || present.is_imported(it) && !self.members.contains(it))
                && !present.has_dated(|change| change.joiners().contains(it))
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
    /// Notes what is known of a group that is older than facts, before its log is read again.
    pub(in crate::chat::membership) fn keep_known(&mut self, cx: &mut Ctx, chains: &mut Chains) {
        if self.known(&cx.db).is_none()
            && let Some(mut known) = self.describe_known(&cx.db)
        {
            if let Some(doubt) = self.doubt(cx, chains, Warrant::OwnSight) {
                known.doubted =
                    doubt.accounts.unwrap_or_else(|| known.members.iter().copied().collect());
            }
            cx.db.put(Table::LostChanges.of(self.chat), &Tagged(known));
        }
        self.resume_repeating(&cx.db);
    }

    pub(in crate::chat::membership) fn resume_repeating(&mut self, db: &Db) {
        self.repeating.retry = self.known(db).map(|_| Retry::default());
    }

    /// The store has an old change at `seq`. If that is later than all that was known, none is lost.
    pub(super) fn see_old_change(&self, db: &mut Db, seq: u64) {
        if self.known(db).is_some_and(|known| seq > known.seq) {
            db.delete(Table::LostChanges.of(self.chat));
        }
    }

    /// Another member has given back a leaving of `account`. If this device had missed that, it must
    /// not take the account's absence for a loss.
    pub(super) fn see_given_back(&self, db: &mut Db, account: AccountId) {
        let Some(mut known) = self.known(db) else { return };
        if self.signed_leaving(db, &account).is_none() {
            known.members.retain(|it| *it != account);
            known.admins.retain(|it| *it != account);
            let heir = known.members.first().filter(|_| known.admins.is_empty()).copied();
            known.admins.extend(heir);
            known.gone.insert(account);
            db.put(Table::LostChanges.of(self.chat), &Tagged(known));
        }
    }

    /// Those whom the store lists, although this device saw them go in what the store has lost.
    pub(in crate::chat::membership) fn known_to_be_gone(&mut self, db: &Db) -> Vec<AccountId> {
        self.loss(db).map(|(known, present)| known.gone(&present)).unwrap_or_default()
    }

    /// What this account should make again, and may.
    pub fn repeats(&mut self, db: &Db, me: &AccountId) -> Vec<Repeat> {
        let Some((known, present)) = self.loss(db) else { return Vec::new() };
        let mut changes = known.differences(&present, me);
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
        if known.zip(present).is_some_and(|(known, it)| known.root == it.facts[0].id()) {
            cx.db.delete(Table::LostChanges.of(self.chat));
        }
        let changes = self.repeats(&cx.db, &cx.me().account);
        retry.tries = retry.tries.max(FIRST_DOUBLINGS);
        retry.back_off(cx, 0, MAX_RETRY_MS);
        match changes.is_empty() {
            true => retry.due_ms = u64::MAX,
            false => alarm.set(retry.due_ms),
        }
        self.repeating.retry = self.known(&cx.db).map(|_| retry);
        changes
    }

    fn known(&self, db: &Db) -> Option<Known> {
        db.get(&Table::LostChanges.of(self.chat)).map(|Tagged(known)| known)
    }

    fn loss(&mut self, db: &Db) -> Option<(Known, Present)> {
        self.repeating.retry?;
        let (known, present) = (self.known(db)?, self.present(db)?);
        (known.root != present.facts[0].id()).then_some((known, present))
    }

    fn present(&mut self, db: &Db) -> Option<Present> {
        let (state, import) = self.store_state(db)?;
        let facts = match import {
            Some(import) => vec![import],
            None => self.held(db)?.0.group.facts().cloned().collect(),
        };
        Some(Present { state, facts })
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
                (root.id(), u64::MAX)
            }
        };
        gone.retain(|it| !members.contains(it));
        Some(Known { root, seq, members, admins, gone, demoted, title, doubted: BTreeSet::new() })
    }
}
