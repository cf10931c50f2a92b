//! Who has been in a conversation, as far as its key records and facts have been verified (D1, S5).

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use lanternpost_crypto::Hash;
use lanternpost_identity::{AccountId, DeviceId};
use lanternpost_wire::cbor::Tagged;
use lanternpost_wire::{
    ChatId, KeyRecord, Member, Members, Origin, Position, RosterEntry, SignedLeaving,
};
use serde::{Deserialize, Serialize};

use super::view::{GroupView, Listing};
use crate::chat::common::facts::Author;
use crate::chat::common::tables::Table;
use crate::chat::common::tracked::Tracked;
use crate::chat::keys::cipher::Channel;
use crate::chat::keys::generation::Generation;
use crate::storage::{Db, Key};

/// The fields about leavings, unratified changes and spans serve only records that name no facts.
#[derive(Default, Serialize, Deserialize)]
pub struct Roster {
    /// The latest verified generation, or 0.
    pub generation: u64,
    /// The `seq` of its key record.
    pub seq: u64,
    /// `None` until a record has been verified.
    pub origin: Option<Origin>,
    pub seats: Vec<RosterEntry>,
    pub title: Option<String>,
    /// The generation at which the seated accounts last changed.
    pub cohort: u64,
    /// Leavings since that record, by `seq`.
    pub leavings: BTreeMap<u64, Leaving>,
    /// Changes of members that no other device has built on yet.
    pub unratified: Vec<UnratifiedChange>,
    /// The `seq`s at which this account joined and left, or `u64::MAX` if no record says so yet.
    spans: Vec<(u64, u64)>,
    /// The first generation that this account saw.
    pub first: u64,
    /// The generation from which a seated account has been seated, if later than `first`.
    since: BTreeMap<AccountId, u64>,
    /// Past stays, as first and last generations.
    former: BTreeMap<AccountId, Vec<(u64, u64)>>,
    /// For each of the `leavings` that says so, the latest generation that it counts against.
    pub leaves_by: BTreeMap<u64, u64>,
    /// The generations of the `unratified` changes that were verified while their authors were in.
    pub witnessed: BTreeSet<u64>,
    /// The latest generation up to whose record the log has been read with nothing held back, and
    /// those who had left since that record.
    closed: (u64, BTreeSet<AccountId>),
    /// Each of the `leavings` as it was signed, unless version 0.2.0 wrote it.
    pub signed: BTreeMap<u64, SignedLeaving>,
    /// The generation and `seq` of the latest record that added anyone.
    pub last_joining: (u64, u64),
    /// The generation of this account's latest return, or 0.
    rejoined: u64,
    /// The seated accounts, in order.
    #[serde(skip)]
    pub accounts: Arc<[AccountId]>,
    /// What follows from a group's facts. Stored apart.
    #[serde(skip)]
    pub(super) view: Option<Box<GroupView>>,
    /// That of the generations before `first`, if their records were left to the backfill. Stored apart.
    #[serde(skip)]
    pub(super) older: Option<Box<Self>>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Leaving {
    /// That of the entry, which may give back another account's leaving.
    pub author: Author,
    pub n: u64,
    pub hash: Hash,
    /// Whether its author's chain has accepted it.
    pub chained: bool,
    /// Whether its author has passed D1.
    pub checked: bool,
}

/// An account's latest joining or leaving. Earlier releases added further fields.
#[derive(Serialize, Deserialize)]
pub struct Latest {
    pub seq: u64,
    pub is_out: bool,
    _rank: usize,
    pub account: AccountId,
}

impl Latest {
    pub fn load(db: &Db, chat: ChatId, account: &AccountId) -> Option<Self> {
        db.get(&Table::Ledger.of(chat).bytes(&account.0))
    }

    /// Takes a verified joining or leaving, unless a later one is known.
    pub fn note(db: &mut Db, Position { chat, seq }: Position, account: AccountId, is_out: bool) {
        if Self::load(db, chat, &account).is_none_or(|it| it.seq < seq) {
            let latest = Self { seq, is_out, _rank: 0, account };
            db.put(Table::Ledger.of(chat).bytes(&account.0), &latest);
        }
    }
}

/// One device's latest change of members.
#[derive(Clone, Serialize, Deserialize)]
pub struct UnratifiedChange {
    pub generation: u64,
    pub device: DeviceId,
    /// Those whom it brought in, who therefore can't vouch for it.
    pub added: BTreeSet<AccountId>,
}

impl Roster {
    pub fn load(db: &Db, chat: ChatId) -> Tracked<Self> {
        let stored = db.get::<Self>(&Table::Rosters.of(chat));
        let whole = |roster: Self| {
            let may_have_facts = roster.origin != Some(Origin::Direct);
            let view = may_have_facts.then(|| db.get(&Table::GroupViews.of(chat))).flatten();
            let view = view.map(|Tagged(view)| Box::<GroupView>::new(view));
            let has_older = view.as_ref().is_some_and(|view| view.deferred_to > 0);
            let older = has_older.then(|| db.get::<Self>(&Table::OlderRosters.of(chat))).flatten();
            let older =
                older.map(|it| Box::new(Self { accounts: sorted_accounts(&it.seats), ..it }));
            Self { accounts: sorted_accounts(&roster.seats), view, older, ..roster }
        };
        Tracked::new(stored.map(whole), Self::default)
    }

    /// Forgets every key record.
    pub fn rewind(&mut self) {
        *self = Self { title: self.title.take(), view: self.view.take(), ..Self::default() };
        self.view.iter_mut().for_each(|view| view.deferred_to = 0);
    }

    /// Goes on with the records above `seq`, unless the roster rests on records that name no facts.
    pub(super) fn begin_after(&mut self, seq: u64) {
        if self.older.is_none() && self.spans.is_empty() {
            let (title, mut view) = (self.title.take(), self.view.take());
            view.iter_mut().for_each(|view| view.deferred_to = seq);
            let older = std::mem::replace(self, Self { seq, title, view, ..Self::default() });
            self.older = Some(Box::new(older));
        }
    }

    /// The key records up to this `seq` are left to the backfill.
    pub fn deferred_to(&self) -> u64 {
        self.view.as_ref().map_or(0, |view| view.deferred_to)
    }

    /// Notes that a record has come, and says whether it is yet to be verified.
    pub fn expect(&mut self, generation: u64, seq: u64) -> bool {
        match &self.older {
            Some(older) if seq <= self.deferred_to() => {
                return generation > older.generation && !(1..=generation).contains(&self.first);
            }
            Some(older) if generation <= older.generation => return false,
            Some(_) if self.generation == 0 && !(1..=generation).contains(&self.first) => {
                self.first = generation
            }
            _ => {}
        }
        generation > self.generation
    }

    /// The generation that the next record follows. `None` until one has come that is not deferred.
    pub(super) fn verified_to(&self) -> Option<u64> {
        if self.generation == 0 && self.older.is_some() {
            self.first.checked_sub(1)
        } else {
            Some(self.generation)
        }
    }

    /// The roster that covers `generation`.
    pub fn of(&self, generation: u64) -> &Self {
        self.older.as_deref().filter(|_| generation < self.first).unwrap_or(self)
    }

    /// What follows from the group's facts, if any is held.
    pub fn facts(&self) -> Option<&GroupView> {
        self.view.as_deref().filter(|view| view.root.is_some())
    }

    fn listing(&self) -> Option<&Listing> {
        self.view.as_ref().map(|view| &view.listing).filter(|listing| listing.first_seq > 0)
    }

    /// The `seq` of the last fact that the store has listed, or 0.
    pub fn listed_to(&self) -> u64 {
        self.listing().map_or(0, |listing| listing.last_seq)
    }

    /// The verified generation that was current at a position.
    pub fn generation_at(&self, db: &Db, Position { chat, seq }: Position) -> u64 {
        let is_before = |&generation: &u64| {
            Generation::load(db, Channel { chat, generation }).is_some_and(|row| row.seq < seq)
        };
        let all = [Some(self), self.older.as_deref()].into_iter().flatten();
        all.flat_map(|it| (it.first..=it.generation).rev()).find(is_before).unwrap_or(0)
    }

    pub fn is_group(&self) -> bool {
        matches!(self.origin, Some(Origin::Group { .. })) || self.facts().is_some()
    }

    pub fn is_seated(&self, account: &AccountId) -> bool {
        self.accounts.binary_search(account).is_ok()
    }

    /// Every account that a verified record has seated.
    pub(super) fn ever_seated(&self) -> impl Iterator<Item = AccountId> {
        self.accounts.iter().chain(self.former.keys()).copied()
    }

    /// Whether `account` is in the roster of `generation`, which has been verified.
    pub fn had_seat(&self, account: &AccountId, generation: u64) -> bool {
        let it = self.of(generation);
        let since = it.since.get(account).unwrap_or(&it.first);
        let mut stays = it.former.get(account).into_iter().flatten();
        it.is_seated(account) && (*since..=it.generation).contains(&generation)
            || stays.any(|&(first, last)| (first..=last).contains(&generation))
    }

    /// Whether the roster has gone past a generation without its record, although that was in use at
    /// `seq`, while this account, `me`, was a member. A stay begins with the first record that comes,
    /// so this happens if the store withholds the true first.
    pub fn has_skipped(&self, db: &Db, me: &AccountId, channel: Channel, seq: u64) -> bool {
        channel.generation < self.of(channel.generation).generation
            && self.could_read(me, seq)
            && Generation::load(db, channel).is_none()
    }

    /// The `seq` of the entry that ended the stay in which `account` had a seat in `generation`, and
    /// whether all that came before that entry has been read.
    pub fn departure(
        &self,
        db: &Db,
        Channel { chat, generation }: Channel,
        account: &AccountId,
    ) -> Option<(u64, bool)> {
        let (closed, leavers) = &self.closed;
        let has_left = generation <= *closed && leavers.contains(account);
        let mut stays = self.former.get(account).into_iter().flatten();
        match stays.find(|(first, last)| (first..=last).contains(&&generation)) {
            Some(&(_, last)) => {
                Some((Generation::after(db, chat, last)?.1.seq, has_left || last < *closed))
            }
            None => Some((self.left_at(account)?, has_left)),
        }
    }

    /// What [`close`](Self::close) is to note, if that is news, once the log is read up to `read`.
    pub fn closing(&self, read: u64) -> Option<(u64, BTreeSet<AccountId>)> {
        let leavers: BTreeSet<_> = self.leavers(read.saturating_add(1)).map(|it| it.1).collect();
        let is_news = leavers != self.closed.1 || self.closed.0 < self.cohort;
        (is_news && self.is_group() && read >= self.seq).then_some((self.generation, leavers))
    }

    pub fn close(&mut self, closed: (u64, BTreeSet<AccountId>)) {
        self.closed = closed;
    }

    /// The accounts in the roster of `generation`, in order.
    pub fn readers(&self, generation: u64) -> Arc<[AccountId]> {
        if let Some(older) = self.older.as_ref().filter(|_| generation < self.first) {
            return older.readers(generation);
        }
        if generation >= self.cohort {
            return self.accounts.clone();
        }
        let ever: BTreeSet<_> = self.accounts.iter().chain(self.former.keys()).collect();
        ever.into_iter().filter(|account| self.had_seat(account, generation)).copied().collect()
    }

    /// The comings and goings that this account saw before the group had facts, in order: the `seq`,
    /// the account, and who added it. A leaving moves to the next record, with no message in between.
    /// Whoever is not among the `imported` had gone before the first fact.
    pub fn old_changes(
        &self,
        db: &Db,
        chat: ChatId,
        me: &AccountId,
        imported: &[AccountId],
    ) -> Vec<(u64, AccountId, Option<AccountId>)> {
        if self.spans.is_empty() {
            return Vec::new();
        }
        let present =
            self.accounts.iter().map(|it| (it, *self.since.get(it).unwrap_or(&self.first), None));
        let past = self.former.iter().flat_map(|(account, stays)| {
            stays.iter().map(move |&(first, last)| (account, first, Some(last)))
        });
        let mut changes = Vec::new();
        for (&account, first, last) in present.chain(past) {
            // The record that let this account in does not say who added the others.
            let was_seen = |row: &Generation| {
                account == *me || first > self.first && self.joined_by(row.seq) != Some(row.seq)
            };
            let came = Generation::load(db, Channel { chat, generation: first });
            let came_seq = came.as_ref().map_or(0, |row| row.seq);
            let import = self.listing().map(|it| it.first_seq);
            let gone_by = import.filter(|seq| {
                came.as_ref().is_some_and(|row| row.seq < *seq) && !imported.contains(&account)
            });
            let came = came.filter(|row| was_seen(row) && row.author.account != account);
            changes.extend(came.map(|row| (row.seq, account, Some(row.author.account))));
            let went = match last {
                Some(last) => Generation::after(db, chat, last).map(|(_, row)| row.seq),
                None => self.left_at(&account),
            };
            // The store may have skipped the places before the first fact.
            let left = || Latest::load(db, chat, &account).filter(|it| it.is_out).map(|it| it.seq);
            let gone_at = gone_by.map(|by| {
                let is_last_stay = last.is_none() || went == Some(by);
                left().filter(|seq| is_last_stay && (came_seq..by).contains(seq)).unwrap_or(by - 1)
            });
            let went = went.into_iter().chain(gone_at).min();
            changes.extend(went.map(|seq| (seq, account, None)));
        }
        changes.retain(|(seq, ..)| self.listing().is_none_or(|it| *seq < it.first_seq));
        changes.sort_by_key(|&(seq, account, by)| (seq, by, account));
        changes
    }

    /// Who began the latest stay of this account, `me`.
    pub fn added_by(&self, db: &Db, chat: ChatId, me: &AccountId) -> Option<AccountId> {
        let by_fact = self.facts().and_then(|view| view.added_by);
        if by_fact.is_some() || self.spans.is_empty() {
            return by_fact;
        }
        let generation = match self.is_seated(me) {
            true => *self.since.get(me).unwrap_or(&self.first),
            false => self.former.get(me)?.last()?.0,
        };
        // An account that leaves and returns sees no roster without itself.
        let generation = generation.max(self.rejoined);
        Some(Generation::load(db, Channel { chat, generation })?.author.account)
    }

    /// The members by all that has been verified.
    pub fn members(&self) -> Option<Members> {
        self.facts().map_or_else(|| self.seated(u64::MAX), GroupView::members)
    }

    pub fn member_count(&self) -> usize {
        let seated = self.seats.len().saturating_sub(self.leavings.len());
        self.facts().map_or(seated, |view| view.state.members().len())
    }

    /// The members just before the entry `before`, where there are no facts: the seats, less those
    /// who had left by then.
    pub fn seated(&self, before: u64) -> Option<Members> {
        let member = |seat: &RosterEntry| Member { account: seat.account, admin: seat.admin };
        let seated =
            Members { origin: self.origin?, list: self.seats.iter().map(member).collect() };
        Some(
            self.old_leavers(before).fold(seated, |members, (_, leaver)| {
                members.after_leave(&leaver).unwrap_or(members)
            }),
        )
    }

    /// Who has left since the latest record and before the entry `before`, each with the `seq`.
    fn leavers(&self, before: u64) -> impl Iterator<Item = (u64, AccountId)> {
        let departures = self.listing().into_iter().flat_map(|it| &it.departures).copied();
        self.old_leavers(before).chain(departures.take_while(move |(seq, _)| *seq < before))
    }

    fn old_leavers(&self, before: u64) -> impl Iterator<Item = (u64, AccountId)> {
        let left = self.leavings.range(..before).filter(|(_, leaving)| leaving.checked);
        left.map(|(seq, it)| {
            (*seq, self.signed.get(seq).map_or(it.author.account, |it| it.account))
        })
    }

    /// Whether `record` only reseats the present members. Most do, and this is quick to check.
    pub fn keeps_members(&self, record: &KeyRecord) -> bool {
        let member = |seat: &RosterEntry| (seat.account, seat.admin);
        self.origin == Some(record.origin)
            && self.leavings.is_empty()
            && record.added.is_empty()
            && record.removed.is_empty()
            && self.seats.iter().map(member).eq(record.roster.iter().map(member))
    }

    /// Whether the members or the title have changed since the latest record.
    pub fn is_outdated(&self) -> bool {
        !self.leavings.is_empty() || self.listing().is_some_and(|it| it.changed_seq > self.seq)
    }

    /// The `seq` of the leaving of `account` that is among the `leavings`.
    pub fn old_leaving(&self, account: &AccountId) -> Option<u64> {
        self.old_leavers(u64::MAX).find(|(_, leaver)| leaver == account).map(|(seq, _)| seq)
    }

    /// Whether this account, `me`, is out by its own act.
    pub fn has_quit(&self, me: &AccountId) -> bool {
        self.facts().map_or_else(|| self.old_leaving(me).is_some(), |view| view.has_quit)
    }

    /// The `seq` at which `account` first left, since the latest record.
    pub fn left_at(&self, account: &AccountId) -> Option<u64> {
        self.leavers(u64::MAX).find(|(_, leaver)| leaver == account).map(|(seq, _)| seq)
    }

    /// Whether `account` has a seat, and is not known to have gone since.
    pub fn is_member(&self, account: &AccountId) -> bool {
        !self.is_absent_before(account, u64::MAX)
            && self.facts().is_none_or(|view| view.is_listed() || view.state.is_member(account))
    }

    /// Whether `account` has no seat, or has left it before the entry at `seq`.
    pub fn is_absent_before(&self, account: &AccountId, seq: u64) -> bool {
        !self.is_seated(account) || self.leavers(seq).any(|(_, leaver)| leaver == *account)
    }

    /// Whether this account, `me`, is a member that no key record has seated since it joined.
    pub fn awaits_seat(&self, me: &AccountId) -> bool {
        self.listing().is_some_and(Listing::is_in)
            && self.is_absent_before(me, u64::MAX)
            && self.facts().is_some_and(|view| view.state.is_member(me))
    }

    pub fn are_members(&self, accounts: [AccountId; 2]) -> bool {
        accounts.iter().all(|account| self.is_member(account))
    }

    /// Whether this account, `me`, was a member at `seq`.
    pub fn could_read(&self, me: &AccountId, seq: u64) -> bool {
        let open_end =
            self.old_leaving(me).filter(|_| self.listing().is_none()).unwrap_or(u64::MAX);
        self.stays().any(|(joined, left)| (joined..=left.min(open_end)).contains(&seq))
    }

    /// Whether `seq` is in a stay that a fact has ended. While that fact waited for the cluster's ledger,
    /// the store gave this account no entries.
    pub fn may_have_been_barred(&self, seq: u64) -> bool {
        let mut stays = self.listing().into_iter().flat_map(|it| &it.stays);
        stays.any(|&(joined, left)| left != u64::MAX && (joined..left).contains(&seq))
    }

    /// Whether the store may have kept the entry at `seq` from this account, `me`.
    pub fn may_have_missed(&self, me: &AccountId, seq: u64) -> bool {
        !self.could_read(me, seq) || self.may_have_been_barred(seq)
    }

    /// The `seq` of this account's last joining at or before `seq`.
    pub fn joined_by(&self, seq: u64) -> Option<u64> {
        self.stays().map(|stay| stay.0).filter(|&joined| joined <= seq).last()
    }

    /// The `seq` of this account's first joining after `seq`.
    pub fn joined_after(&self, seq: u64) -> Option<u64> {
        self.stays().map(|stay| stay.0).find(|&joined| joined > seq)
    }

    /// Whether some entries after this account's first joining are hidden from it.
    pub fn has_ever_left(&self, me: &AccountId) -> bool {
        self.stays().count() > 1 || self.generation > 0 && !self.is_member(me)
    }

    /// The `seq`s at which this account joined and left: by old records, and from then on by facts.
    fn stays(&self) -> impl Iterator<Item = (u64, u64)> {
        let (first_seq, new) =
            self.listing().map_or((u64::MAX, &[][..]), |it| (it.first_seq, &it.stays));
        let (end, new) = match new {
            [(0, end), rest @ ..] => (*end, rest),
            _ => (first_seq, new),
        };
        self.spans
            .iter()
            .map(move |&(joined, left)| (joined, left.min(end)))
            .chain(new.iter().copied())
    }

    /// The latest record covers those who had gone by then.
    pub(super) fn forget_early_departures(&mut self) {
        if let Some(GroupView { listing: Listing { departures, .. }, .. }) =
            self.view.as_deref_mut()
        {
            departures.drain(..departures.partition_point(|(seq, _)| *seq <= self.seq));
        }
    }

    /// Moves on to `record`, at `seq`, which has been verified.
    pub fn advance(&mut self, me: &AccountId, seq: u64, record: &KeyRecord) {
        let generation = record.generation;
        let left_at = self.old_leaving(me).filter(|&left_at| left_at < seq);
        let accounts = if self.keeps_members(record) {
            self.accounts.clone()
        } else {
            sorted_accounts(&record.roster)
        };
        let stays = accounts.binary_search(me).is_ok();
        let is_old = record.heads.is_empty();
        if let Some((_, left @ u64::MAX)) = self.spans.last_mut() {
            *left = left_at.unwrap_or(if stays || !is_old { u64::MAX } else { seq });
        }
        if stays && is_old && self.spans.last().is_none_or(|span| span.1 != u64::MAX) {
            self.rejoined = if self.spans.is_empty() { 0 } else { generation };
            // A founder sees every chain from its start, wherever the store says the record is.
            self.spans.push((if generation == 1 { 1 } else { seq }, u64::MAX));
        }
        if self.generation == 0 {
            self.first = generation;
        }
        if accounts != self.accounts {
            for gone in self.accounts.iter().filter(|old| accounts.binary_search(old).is_err()) {
                let since = self.since.remove(gone).unwrap_or(self.first);
                self.former.entry(*gone).or_default().push((since, self.generation));
            }
            if self.generation > 0 {
                let new = accounts.iter().filter(|new| self.accounts.binary_search(new).is_err());
                self.since.extend(new.map(|&account| (account, generation)));
            }
            (self.accounts, self.cohort) = (accounts, generation);
        }
        // One that names an earlier generation is an old one, offered under a new `seq`.
        self.leavings.retain(|left_at, _| {
            *left_at > seq && self.leaves_by.get(left_at).is_none_or(|by| *by >= generation)
        });
        self.leaves_by.retain(|left_at, _| self.leavings.contains_key(left_at));
        self.signed.retain(|left_at, _| self.leavings.contains_key(left_at));
        if !record.added.is_empty() {
            self.last_joining = (generation, seq);
        }
        (self.generation, self.seq, self.origin) = (generation, seq, Some(record.origin));
        self.seats.clone_from(&record.roster);
        self.forget_early_departures();
    }
}

fn sorted_accounts(seats: &[RosterEntry]) -> Arc<[AccountId]> {
    let mut accounts: Vec<_> = seats.iter().map(|seat| seat.account).collect();
    accounts.sort_unstable();
    accounts.into()
}

/// Notes that the store gives these members nothing more of a generation, for now.
pub fn note_bars(db: &mut Db, channel: Channel, accounts: &[AccountId]) {
    let mut all = barred(db, channel);
    all.extend(accounts);
    db.put(bars_key(channel), &all);
}

pub fn barred(db: &Db, channel: Channel) -> BTreeSet<AccountId> {
    db.get(&bars_key(channel)).unwrap_or_default()
}

fn bars_key(Channel { chat, generation }: Channel) -> Key {
    Table::BarredMembers.of(chat).u64(generation)
}
