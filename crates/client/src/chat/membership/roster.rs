//! Who has been in a conversation, as far as its signed changes have been verified (D1, S5).

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use lanternpost_crypto::Hash;
use lanternpost_identity::{AccountId, DeviceId};
use lanternpost_wire::{
    ChatId, KeyRecord, Member, Members, Origin, Position, Seat, SignedLeaving, or_default,
};
use serde::{Deserialize, Serialize};

use crate::chat::common::facts::Author;
use crate::chat::common::tables::Table;
use crate::chat::common::tracked::Tracked;
use crate::chat::keys::cipher::Channel;
use crate::chat::keys::generation::Generation;
use crate::storage::Db;

#[derive(Default, Serialize, Deserialize)]
pub struct Roster {
    /// The latest verified generation, or 0.
    pub generation: u64,
    /// The `seq` of its key record.
    pub seq: u64,
    /// `None` until a record has been verified.
    pub origin: Option<Origin>,
    pub seats: Vec<Seat>,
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
    #[serde(deserialize_with = "or_default")]
    pub leaves_by: BTreeMap<u64, u64>,
    /// The generations of the `unratified` changes that were verified while their authors were in.
    #[serde(deserialize_with = "or_default")]
    pub witnessed: BTreeSet<u64>,
    /// The latest generation up to whose record the log has been read with nothing held back, and
    /// those who had left since that record.
    #[serde(deserialize_with = "or_default")]
    closed: (u64, BTreeSet<AccountId>),
    /// Each of the `leavings` as it was signed, unless version 0.2.0 wrote it.
    #[serde(deserialize_with = "or_default")]
    pub signed: BTreeMap<u64, SignedLeaving>,
    /// The generation and `seq` of the latest record that added anyone.
    #[serde(deserialize_with = "or_default")]
    pub last_joining: (u64, u64),
    /// The generation of this account's latest return, or 0.
    #[serde(deserialize_with = "or_default")]
    rejoined: u64,
    /// The seated accounts, in order.
    #[serde(skip)]
    pub accounts: Arc<[AccountId]>,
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
        let sorted = |roster: Self| Self { accounts: sorted_accounts(&roster.seats), ..roster };
        Tracked::new(stored.map(sorted), Self::default)
    }

    /// A roster of which only the title is known.
    pub fn titled(title: Option<String>) -> Self {
        Self { title, ..Self::default() }
    }

    /// The verified generation that was current at a position.
    pub fn generation_at(&self, db: &Db, Position { chat, seq }: Position) -> u64 {
        let is_before = |&generation: &u64| {
            Generation::load(db, Channel { chat, generation }).is_some_and(|row| row.seq < seq)
        };
        (self.first..=self.generation).rev().find(is_before).unwrap_or(0)
    }

    pub fn is_group(&self) -> bool {
        matches!(self.origin, Some(Origin::Group { .. }))
    }

    pub fn is_seated(&self, account: &AccountId) -> bool {
        self.accounts.binary_search(account).is_ok()
    }

    /// Whether `account` is in the roster of `generation`, which has been verified.
    pub fn had_seat(&self, account: &AccountId, generation: u64) -> bool {
        let since = self.since.get(account).unwrap_or(&self.first);
        let mut stays = self.former.get(account).into_iter().flatten();
        self.is_seated(account) && generation >= *since
            || stays.any(|&(first, last)| (first..=last).contains(&generation))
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
        if generation >= self.cohort {
            return self.accounts.clone();
        }
        let ever: BTreeSet<_> = self.accounts.iter().chain(self.former.keys()).collect();
        ever.into_iter().filter(|account| self.had_seat(account, generation)).copied().collect()
    }

    /// The comings and goings that this account has seen, in order: the `seq`, the account, and
    /// who added it. A leaving moves to the next record, with no message in between.
    pub fn changes(
        &self,
        db: &Db,
        chat: ChatId,
        me: &AccountId,
    ) -> Vec<(u64, AccountId, Option<AccountId>)> {
        let present =
            self.accounts.iter().map(|it| (it, *self.since.get(it).unwrap_or(&self.first), None));
        let past = self.former.iter().flat_map(|(account, stays)| {
            stays.iter().map(move |&(first, last)| (account, first, Some(last)))
        });
        let mut changes = Vec::new();
        for (&account, first, last) in present.chain(past) {
            let was_seen = first > self.first || account == *me;
            let came = Generation::load(db, Channel { chat, generation: first });
            let came = came.filter(|row| was_seen && row.author.account != account);
            changes.extend(came.map(|row| (row.seq, account, Some(row.author.account))));
            let went = match last {
                Some(last) => Generation::after(db, chat, last).map(|(_, row)| row.seq),
                None => self.left_at(&account),
            };
            changes.extend(went.map(|seq| (seq, account, None)));
        }
        changes.sort_by_key(|&(seq, account, by)| (seq, by, account));
        changes
    }

    /// The author of the record that began the latest stay of this account, `me`.
    pub fn added_by(&self, db: &Db, chat: ChatId, me: &AccountId) -> Option<AccountId> {
        let generation = match self.is_seated(me) {
            true => *self.since.get(me).unwrap_or(&self.first),
            false => self.former.get(me)?.last()?.0,
        };
        // An account that leaves and returns sees no roster without itself.
        let generation = generation.max(self.rejoined);
        Some(Generation::load(db, Channel { chat, generation })?.author.account)
    }

    /// The members just before the entry `before`: the seats, less those who had left by then.
    pub fn members(&self, before: u64) -> Option<Members> {
        let member = |seat: &Seat| Member { account: seat.account, admin: seat.admin };
        let seated =
            Members { origin: self.origin?, list: self.seats.iter().map(member).collect() };
        Some(
            self.leavers(before).fold(seated, |members, (_, leaver)| {
                members.after_leave(&leaver).unwrap_or(members)
            }),
        )
    }

    /// Who has left since the latest record and before the entry `before`, each with the `seq`.
    fn leavers(&self, before: u64) -> impl Iterator<Item = (u64, AccountId)> {
        let left = self.leavings.range(..before).filter(|(_, leaving)| leaving.checked);
        left.map(|(seq, it)| {
            (*seq, self.signed.get(seq).map_or(it.author.account, |it| it.account))
        })
    }

    /// Whether `record` only reseats the present members. Most do, and this is quick to check.
    pub fn keeps_members(&self, record: &KeyRecord) -> bool {
        let member = |seat: &Seat| (seat.account, seat.admin);
        self.origin == Some(record.origin)
            && self.leavings.is_empty()
            && record.added.is_empty()
            && record.removed.is_empty()
            && self.seats.iter().map(member).eq(record.roster.iter().map(member))
    }

    /// The `seq` at which `account` first left, since the latest record.
    pub fn left_at(&self, account: &AccountId) -> Option<u64> {
        self.leavers(u64::MAX).find(|(_, leaver)| leaver == account).map(|(seq, _)| seq)
    }

    pub fn is_member(&self, account: &AccountId) -> bool {
        self.is_seated(account) && self.left_at(account).is_none()
    }

    pub fn are_members(&self, accounts: [AccountId; 2]) -> bool {
        accounts.iter().all(|account| self.is_member(account))
    }

    /// Whether this account, `me`, was a member at `seq`.
    pub fn could_read(&self, me: &AccountId, seq: u64) -> bool {
        let open_end = self.left_at(me).unwrap_or(u64::MAX);
        let end = |left| if left == u64::MAX { open_end } else { left };
        self.spans.iter().any(|&(joined, left)| (joined..=end(left)).contains(&seq))
    }

    /// The `seq` of this account's last joining at or before `seq`.
    pub fn joined_by(&self, seq: u64) -> Option<u64> {
        self.spans.iter().rev().map(|span| span.0).find(|&joined| joined <= seq)
    }

    /// Whether some entries after this account's first joining are hidden from it.
    pub fn has_ever_left(&self, me: &AccountId) -> bool {
        self.has_rejoined() || self.generation > 0 && !self.is_member(me)
    }

    pub fn has_rejoined(&self) -> bool {
        self.spans.len() > 1
    }

    /// Moves on to `record`, at `seq`, which has been verified.
    pub fn advance(&mut self, me: &AccountId, seq: u64, record: &KeyRecord) {
        let generation = record.generation;
        let left_at = self.left_at(me).filter(|&left_at| left_at < seq);
        let accounts = if self.keeps_members(record) {
            self.accounts.clone()
        } else {
            sorted_accounts(&record.roster)
        };
        let stays = accounts.binary_search(me).is_ok();
        if let Some((_, left @ u64::MAX)) = self.spans.last_mut() {
            *left = left_at.unwrap_or(if stays { u64::MAX } else { seq });
        }
        if stays && self.spans.last().is_none_or(|span| span.1 != u64::MAX) {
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
    }
}

fn sorted_accounts(seats: &[Seat]) -> Arc<[AccountId]> {
    let mut accounts: Vec<_> = seats.iter().map(|seat| seat.account).collect();
    accounts.sort_unstable();
    accounts.into()
}
