//! Who has been in a conversation, as far as its signed changes have been verified (D1, S5).

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use lanternpost_crypto::Hash;
use lanternpost_identity::{AccountId, DeviceId};
use lanternpost_wire::{ChatId, KeyRecord, Member, Members, Origin, Seat};
use serde::{Deserialize, Serialize};

use super::facts::Author;
use super::tables::Table;
use crate::storage::Db;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Roster {
    /// The latest verified generation, or 0.
    pub generation: u64,
    /// The place of its key record.
    pub seq: u64,
    /// `None` until a record has been verified.
    pub origin: Option<Origin>,
    pub seats: Vec<Seat>,
    pub title: Option<String>,
    /// The generation at which the seated accounts last changed.
    pub cohort: u64,
    /// Leavings since that record, by place.
    pub leavings: BTreeMap<u64, Leaving>,
    /// Changes of members that no other device has built on yet.
    pub unratified: Vec<Change>,
    /// The places at which this account joined and left, or `u64::MAX` if no record says so yet.
    spans: Vec<(u64, u64)>,
    /// The first generation that this account saw.
    pub first: u64,
    /// The generation from which a seated account has been seated, if later than `first`.
    since: BTreeMap<AccountId, u64>,
    /// Past stays, as first and last generations.
    former: BTreeMap<AccountId, Vec<(u64, u64)>>,
    /// The seated accounts, in order.
    #[serde(skip)]
    pub accounts: Arc<[AccountId]>,
    /// If the latest generation has passed D3 on other accounts' facts as they are now: how many
    /// facts this account had then.
    #[serde(skip)]
    pub cleared: Option<usize>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Leaving {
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
pub(super) struct Change {
    pub generation: u64,
    pub device: DeviceId,
    /// Those whom it brought in, who therefore can't vouch for it.
    pub added: BTreeSet<AccountId>,
}

impl Roster {
    pub fn is_group(&self) -> bool {
        matches!(self.origin, Some(Origin::Group { .. }))
    }

    pub fn is_seated(&self, account: &AccountId) -> bool {
        self.accounts.binary_search(account).is_ok()
    }

    /// Whether `account` is in the roster of `generation`, which has been verified.
    pub fn held(&self, account: &AccountId, generation: u64) -> bool {
        let since = self.since.get(account).unwrap_or(&self.first);
        let mut stays = self.former.get(account).into_iter().flatten();
        self.is_seated(account) && generation >= *since
            || stays.any(|&(first, last)| (first..=last).contains(&generation))
    }

    /// The accounts in the roster of `generation`, in order.
    pub fn readers(&self, generation: u64) -> Arc<[AccountId]> {
        if generation >= self.cohort {
            return self.accounts.clone();
        }
        let ever: BTreeSet<_> = self.everyone().collect();
        ever.into_iter().filter(|account| self.held(account, generation)).copied().collect()
    }

    /// Every account that has been seated: the present ones in their order, then the others.
    pub fn everyone(&self) -> impl Iterator<Item = &AccountId> {
        let gone = self.former.keys().filter(|account| !self.is_seated(account));
        self.seats.iter().map(|seat| &seat.account).chain(gone)
    }

    /// The members just before the place `before`: the seats, less those who had left by then.
    pub fn members(&self, before: u64) -> Option<Members> {
        let member = |seat: &Seat| Member { account: seat.account, admin: seat.admin };
        let seated =
            Members { origin: self.origin?, list: self.seats.iter().map(member).collect() };
        let left = self.leavings.range(..before).filter(|(_, leaving)| leaving.checked);
        Some(left.fold(seated, |members, (_, leaving)| {
            members.after_leave(&leaving.author.account).unwrap_or(members)
        }))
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

    /// The place at which `account` first left, since the latest record.
    pub fn left_at(&self, account: &AccountId) -> Option<u64> {
        let mut leavings = self.leavings.iter();
        let (&seq, _) = leavings.find(|(_, it)| it.checked && it.author.account == *account)?;
        Some(seq)
    }

    pub fn is_member(&self, account: &AccountId) -> bool {
        self.is_seated(account) && self.left_at(account).is_none()
    }

    pub fn are_members(&self, accounts: [AccountId; 2]) -> bool {
        accounts.iter().all(|account| self.is_member(account))
    }

    /// Whether this account, `me`, was a member at the place `seq`.
    pub fn could_read(&self, me: &AccountId, seq: u64) -> bool {
        let open_end = self.left_at(me).unwrap_or(u64::MAX);
        let end = |left| if left == u64::MAX { open_end } else { left };
        self.spans.iter().any(|&(joined, left)| (joined..=end(left)).contains(&seq))
    }

    /// The place of this account's last joining at or before `seq`.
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

    /// Moves on to `record`, at the place `seq`, which has been verified.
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
        self.leavings.retain(|&left_at, _| left_at > seq);
        (self.generation, self.seq, self.origin) = (generation, seq, Some(record.origin));
        self.seats.clone_from(&record.roster);
        self.cleared = None;
    }
}

fn sorted_accounts(seats: &[Seat]) -> Arc<[AccountId]> {
    let mut accounts: Vec<_> = seats.iter().map(|seat| seat.account).collect();
    accounts.sort_unstable();
    accounts.into()
}

/// The rosters that have been needed since the device was opened.
#[derive(Default)]
pub(super) struct Rosters {
    loaded: BTreeMap<ChatId, Box<Roster>>,
    dirty: BTreeSet<ChatId>,
    /// For each account, the conversations that have been cleared with it in a seat.
    cleared_with: BTreeMap<AccountId, BTreeSet<ChatId>>,
}

impl Rosters {
    /// Changes made through this are not saved.
    pub fn get(&mut self, db: &Db, chat: ChatId) -> &mut Roster {
        self.loaded.entry(chat).or_insert_with(|| {
            let mut roster: Roster = db.get(&Table::Rosters.of(chat)).unwrap_or_default();
            roster.accounts = sorted_accounts(&roster.seats);
            Box::new(roster)
        })
    }

    /// The roster, which will be saved with this batch.
    pub fn edit(&mut self, db: &Db, chat: ChatId) -> &mut Roster {
        self.dirty.insert(chat);
        self.get(db, chat)
    }

    /// The current generation is safe to send under, going by this many of the account's own facts.
    pub fn clear(&mut self, db: &Db, chat: ChatId, own_facts: usize) {
        let roster = self.get(db, chat);
        roster.cleared = Some(own_facts);
        let accounts: Vec<_> = roster.seats.iter().map(|seat| seat.account).collect();
        for account in accounts {
            self.cleared_with.entry(account).or_default().insert(chat);
        }
    }

    /// New facts of `account` may have made a generation unsafe.
    pub fn doubt(&mut self, account: &AccountId) {
        for chat in self.cleared_with.remove(account).unwrap_or_default() {
            self.loaded.entry(chat).and_modify(|roster| roster.cleared = None);
        }
    }

    pub fn save(&mut self, db: &mut Db) {
        while let Some(chat) = self.dirty.pop_first() {
            db.put(Table::Rosters.of(chat), &self.loaded[&chat]);
        }
    }
}
