//! Fetches other accounts' names and facts.

use std::collections::BTreeSet;
use std::sync::Arc;

use lanternpost_crypto::Hash;
use lanternpost_identity::{AccountId, Fact, Journal};
use lanternpost_wire::{Answer, Denial, Facts, Failure, Request};

use super::{Tag, backoff_ms};
use crate::contacts::{Known, Lookup, canonical_name};
use crate::signal::Signal;
use crate::storage::{Key, Table};
use crate::{ChatEvent, Ctx, Error, Event, JournalPool, Lost};

/// Fetches that bring nothing slow the next one only while they follow each other this closely.
const STREAK_GAP_MS: u64 = 1_000;

/// What a page of facts did.
pub(crate) struct Taken {
    pub(crate) grew: bool,
    /// False if the page left out facts that it claimed to cover. They will be asked for again.
    pub(crate) whole: bool,
}

impl Ctx {
    /// An account's journal, if it is [loaded](Self::load_journal) and has its first fact.
    pub(crate) fn journal(&self, account: &AccountId) -> Option<&Journal> {
        self.contacts.journal(account)
    }

    /// Opens an account's journal from its checkpoint in the cache.
    pub(crate) fn load_journal(&mut self, account: &AccountId) {
        if self.contacts.known.contains_key(account) {
            return;
        }
        let journal = Journal::load(&self.db, *account).unwrap_or_else(|cause| {
            self.db.fail(self.db.damaged(cause));
            Journal::new(*account)
        });
        let cursor = self.db.get(&cursor_key(*account)).unwrap_or_default();
        let known = Known {
            journal: Arc::new(journal),
            cursor,
            alias: None,
            fruitless: 0,
            rest_until_ms: 0,
            refused: BTreeSet::new(),
        };
        self.contacts.known.insert(*account, known);
        self.pin(*account);
    }

    /// What to call an account whose journal is loaded.
    pub(crate) fn name_of(&self, account: &AccountId) -> Option<&str> {
        let alias = self.contacts.known.get(account)?.alias.as_deref();
        alias.or(self.journal(account).map(Journal::name))
    }

    /// Fetches an account's new facts, and then signals [`Signal::Journal`].
    pub(crate) fn want_facts(&mut self, account: AccountId) {
        let at_ms = self.contacts.known.get(&account).map_or(0, |known| known.rest_until_ms);
        if self.is_own(account) && at_ms <= self.now_ms {
            // This round counts as fruitless until it brings a fact.
            self.rest(account, false);
            return self.signals.push_back(Signal::WantOwnFacts);
        }
        self.contacts.ask(at_ms, Lookup::Facts(account));
    }

    fn is_own(&self, account: AccountId) -> bool {
        self.member().is_some_and(|me| me.account == account)
    }

    /// The account that `name` is pinned to. If there is none yet, [`Signal::Name`] follows.
    pub(crate) fn resolve(&mut self, name: &str) -> Option<AccountId> {
        match canonical_name(name) {
            Ok(canonical) if canonical == self.me().name => return Some(self.me().account),
            Ok(canonical) => match self.pinned(&canonical) {
                Some(account) => return Some(account),
                None => self.contacts.ask(0, Lookup::Name(name.to_owned())),
            },
            Err(error) => self.signals.push_back(Signal::Name(name.to_owned(), Err(error))),
        }
        None
    }

    /// How many of a loaded account's facts have been fetched in this era.
    pub(crate) fn fact_cursor(&self, account: AccountId) -> u64 {
        let cursor = self.contacts.known.get(&account).map(|known| known.cursor);
        cursor.filter(|(era, _)| *era == self.era()).map_or(0, |(_, next)| next)
    }

    /// Makes the next fetch of an account's facts start from the first.
    pub(crate) fn rewind_facts(&mut self, account: AccountId) {
        self.db.delete(cursor_key(account));
        self.contacts.known.entry(account).and_modify(|known| known.cursor = (0, 0));
    }

    /// Keeps only `facts` of an account.
    pub(crate) fn replace_journal(&mut self, account: AccountId, facts: Vec<Fact>) {
        let mut journal = Journal::new(account);
        journal.insert(&mut self.db, facts);
        self.contacts.known.entry(account).and_modify(|known| known.journal = Arc::new(journal));
    }

    /// Verifies and keeps a page of an account's facts, in `pool` if one is given.
    pub(crate) fn take_facts(
        &mut self,
        account: AccountId,
        page: Facts,
        pool: Option<JournalPool>,
    ) -> Taken {
        self.load_journal(&account);
        if pool.is_none() {
            page.receipts
                .iter()
                .for_each(|(fact, receipt)| self.keep_receipt(*fact, receipt.clone()));
        }
        let (era, fetched) = (self.era(), self.fact_cursor(account));
        let known = self.contacts.known.get_mut(&account).expect("just loaded");
        let held = known.journal.len();
        let shows_none_later =
            page.current && !page.more && page.facts.iter().all(|fact| fact.change().is_some());
        match &pool {
            _ if page.facts.is_empty() => {}
            Some(pool) => known.journal = pool.insert(&known.journal, page.facts),
            None => {
                let new = page.facts.iter().filter(|fact| !known.journal.contains(fact.id()));
                Fact::check_together(&new.collect::<Vec<_>>(), &mut self.rng);
                Arc::make_mut(&mut known.journal).insert(&mut self.db, page.facts);
            }
        }
        let grew = known.journal.len() > held;
        if grew || known.cursor.0 != era {
            known.refused.clear();
        }
        let whole = known.journal.len() as u64 >= page.next && !known.journal.is_waiting();
        if whole && shows_none_later && known.journal.needs_upgrade() && pool.is_none() {
            Arc::make_mut(&mut known.journal).forget_later_facts(&mut self.db);
        }
        if whole && page.next > fetched {
            known.cursor = (era, page.next);
            if pool.is_none() {
                self.db.put(cursor_key(account), &known.cursor);
            }
        }
        // A gap, or a count that has shrunk, may mean that the store's order is another now.
        if (!whole || (page.current && page.next < fetched)) && !known.journal.needs_upgrade() {
            self.rewind_facts(account);
        }
        if held == 0 {
            self.pin(account);
        }
        if grew {
            for chat in self.contacts.unnamed_in.remove(&account).unwrap_or_default() {
                self.emit(Event::Chat(ChatEvent::Changed(chat)));
            }
            self.rest(account, true);
        }
        Taken { grew, whole }
    }

    /// Sends the lookups that are due.
    pub(crate) fn send_lookups(&mut self) {
        self.contacts.wake_ms = None;
        while let Some(&(at_ms, _)) = self.contacts.queue.first().filter(|_| self.online()) {
            if at_ms > self.now_ms {
                self.contacts.wake_ms = Some(at_ms);
                return;
            }
            let Some((_, lookup)) = self.contacts.queue.pop_first() else { return };
            let request = match &lookup {
                &Lookup::Facts(account) if self.is_own(account) => {
                    self.contacts.open.remove(&lookup);
                    self.want_facts(account);
                    continue;
                }
                Lookup::Facts(account) => {
                    self.load_journal(account);
                    Request::Facts { account: *account, after: self.fact_cursor(*account) }
                }
                Lookup::GiveBack(account, fact) => {
                    self.give_back(*account, *fact).unwrap_or(Request::Ping)
                }
                Lookup::Name(name) => Request::FindName(canonical_name(name).unwrap_or_default()),
            };
            self.session.call(self.now_ms, Tag::Contact(lookup), request);
        }
    }

    pub(crate) fn on_lookup(&mut self, lookup: Lookup, answer: Result<Answer, Lost>) {
        let failures = self.contacts.open.remove(&lookup).unwrap_or(0);
        match (lookup, answer) {
            (Lookup::Facts(account), Ok(Answer::Facts(page))) => self.on_facts(account, page),
            (Lookup::Name(name), Ok(Answer::Account(account))) => {
                self.contacts.unproven.entry(account).or_default().push(name);
                self.contacts.ask(0, Lookup::Facts(account));
            }
            // Such a denial is about this device, and says nothing of the name.
            (Lookup::Name(name), Err(Lost::Failed(Failure::Denied(why))))
                if why != Denial::NoSuchAccount =>
            {
                self.signals.push_back(Signal::Name(name, Err(self.cause_of(&why))));
            }
            (Lookup::Facts(account), Err(Lost::Failed(Failure::Denied(why))))
                if why != Denial::NoSuchAccount =>
            {
                for name in self.contacts.unproven.remove(&account).unwrap_or_default() {
                    self.signals.push_back(Signal::Name(name, Err(self.cause_of(&why))));
                }
                self.end_fetch(account, false);
            }
            (Lookup::Facts(account), Ok(_) | Err(Lost::Failed(Failure::Denied(_)))) => {
                self.end_fetch(account, false);
            }
            (Lookup::Name(name), Ok(_) | Err(Lost::Failed(Failure::Denied(_)))) => {
                self.signals.push_back(Signal::Name(name.clone(), Err(Error::NoSuchName(name))));
            }
            (Lookup::GiveBack(account, fact), Err(Lost::Failed(Failure::Denied(_)))) => {
                self.contacts.known.entry(account).and_modify(|it| _ = it.refused.insert(fact));
                self.contacts.ask(0, Lookup::Facts(account));
            }
            (Lookup::GiveBack(account, fact), Ok(_)) => {
                self.receipt(fact).into_iter().for_each(|it| self.keep_receipt(fact, it));
                self.contacts.ask(0, Lookup::Facts(account));
            }
            (lookup, Err(lost)) => {
                let pause_ms = backoff_ms(failures, &mut self.rng).max(lost.retry_ms());
                self.contacts.open.insert(lookup.clone(), failures + 1);
                self.contacts.queue.insert((self.now_ms + pause_ms, lookup));
            }
        }
    }

    fn cause_of(&self, denial: &Denial) -> Error {
        self.shut_out().unwrap_or_else(|| match denial {
            Denial::NotSignedIn => Error::Unreachable,
            denial => crate::error::refusal(denial),
        })
    }

    fn on_facts(&mut self, account: AccountId, page: Facts) {
        let more = page.more && !page.facts.is_empty();
        let Taken { grew, whole } =
            self.take_facts(account, page, self.config.journal_pool.clone());
        if more && whole {
            self.contacts.ask(0, Lookup::Facts(account));
        } else {
            if let Some(fact) = self.next_lost_fact(account).filter(|_| whole) {
                self.contacts.ask(0, Lookup::GiveBack(account, fact));
            }
            self.end_fetch(account, grew);
        }
    }

    fn end_fetch(&mut self, account: AccountId, grew: bool) {
        self.load_journal(&account);
        self.rest(account, grew);
        // What is wanted may be among the facts already counted, if the store has lost some.
        if self.contacts.known.get(&account).is_some_and(|known| known.fruitless == 2) {
            self.rewind_facts(account);
        }
        for name in self.contacts.unproven.remove(&account).unwrap_or_default() {
            let pinned = canonical_name(&name).map(|canonical| self.pinned(&canonical));
            let found =
                pinned.and_then(|pinned| pinned.ok_or_else(|| Error::NoSuchName(name.clone())));
            self.signals.push_back(Signal::Name(name, found));
        }
        self.signals.push_back(Signal::Journal(account));
    }

    /// Puts the next fetch off, by more the longer that fetches have brought nothing.
    fn rest(&mut self, account: AccountId, grew: bool) {
        if let Some(known) = self.contacts.known.get_mut(&account) {
            let lapsed = self.now_ms > known.rest_until_ms + STREAK_GAP_MS;
            known.fruitless = if grew {
                0
            } else if lapsed {
                1
            } else {
                known.fruitless + 1
            };
            // A replica that was a moment behind is asked again at once.
            let pause_ms = known
                .fruitless
                .checked_sub(2)
                .map_or(0, |failures| backoff_ms(failures, &mut self.rng));
            known.rest_until_ms = self.now_ms + pause_ms;
        }
    }

    fn pinned(&self, name: &str) -> Option<AccountId> {
        self.db.get(&pin_key(name))
    }

    fn pin(&mut self, account: AccountId) {
        let Some(name) = self.journal(&account).map(|journal| journal.name().to_owned()) else {
            return;
        };
        match self.pinned(&name) {
            None => self.db.put(pin_key(&name), &account),
            Some(pinned) if pinned == account => {}
            Some(_) => {
                let alias = format!("{name}#{account:.16}");
                self.contacts.known.entry(account).and_modify(|known| known.alias = Some(alias));
            }
        }
    }
}

fn pin_key(name: &str) -> Key {
    Table::Pins.key().bytes(&Hash::of("lanternpost pinned name", &[name.as_bytes()]).0)
}

fn cursor_key(account: AccountId) -> Key {
    Table::FactCursor.key().bytes(&account.0)
}
