//! Who is in a conversation, as far as signatures show it (D1, D2, D7).
//!
//! A group's members follow from its facts. `exchange` fetches those and gives lost ones back
//! with their signers' `credentials`, `admit` checks them, `held` keeps them, and `view` is what follows from them. Key records say who
//! has been given each key: `verify` checks those against the facts and moves the `roster` on.
//! `pages` keeps a long list while it comes. `older` defers the records of a long history, `ratify` deals with
//! the changes of stolen devices, and `legacy` with groups that are older than facts.

mod admit;
mod bars;
mod credentials;
mod events;
mod evidence;
mod exchange;
mod held;
mod legacy;
mod older;
mod pages;
mod ratify;
pub mod roster;
mod title;
mod undoing;
mod verify;
mod view;

use std::collections::BTreeSet;

use lanternpost_group::{Event, Fact, FactId, State};
use lanternpost_identity::AccountId;
use lanternpost_identity::sabotage::{Rule, broken};
use lanternpost_wire::cbor::Tagged;
use lanternpost_wire::{ChatId, Members};

pub use self::evidence::Evidence;
use self::exchange::Exchange;
use self::held::HeldFacts;
use self::legacy::Succession;
pub use self::ratify::Warrant;
use self::roster::Roster;
use self::view::{GroupView, Listing};
use crate::Ctx;
use crate::chat::chains::Chains;
use crate::chat::common::tables::Table;
use crate::chat::common::tracked::Tracked;
use crate::chat::keys::cipher::Channel;
use crate::chat::keys::generation::Generation;
use crate::chat::log::Log;
use crate::storage::Db;

/// A conversation's verified members, and the state of verifying more.
pub struct MemberState {
    chat: ChatId,
    pub roster: Tracked<Roster>,
    /// If the latest generation has passed D3 on other accounts' facts as they are now: how many
    /// facts this account had then.
    pub safe_with_own_facts: Option<usize>,
    pub exchange: Exchange,
    pub news: News,
    /// Loaded when they are first needed.
    held: Option<Box<HeldFacts>>,
    /// The line of admins, while a joiner reads it.
    succession: Option<Box<Succession>>,
    /// The `seq` of an import that waits for that line.
    import_seq: Option<u64>,
}

/// What has happened to a group that others have yet to hear of.
#[derive(Default)]
pub struct News {
    pub has_changed: bool,
    pub is_retitled: bool,
    /// The store does not take back facts that it has lost.
    is_refused: bool,
    /// Changes that are void, or a past admin's.
    upsets: Vec<Event>,
    /// Until when those wait for the names of the people concerned.
    names_due_ms: Option<u64>,
}

impl MemberState {
    pub fn load(db: &Db, chat: ChatId) -> Self {
        Self {
            chat,
            roster: Roster::load(db, chat),
            safe_with_own_facts: None,
            exchange: Exchange::default(),
            news: News::default(),
            held: None,
            succession: None,
            import_seq: None,
        }
    }

    /// Takes up the work that an earlier sender session left.
    pub fn resume(&mut self, cx: &mut Ctx) {
        self.resume_upsets(&mut cx.db);
        self.resume_exchange(cx);
        self.take_over_losses(&mut cx.db);
    }

    pub fn save(&mut self, db: &mut Db) {
        if let Some(view) = self.roster.view.as_deref().filter(|_| self.roster.is_changed()) {
            db.put(Table::GroupViews.of(self.chat), &Tagged(view));
            if let Some(older) = &self.roster.older {
                db.put(Table::OlderRosters.of(self.chat), older);
            }
        }
        self.roster.save(db, || Table::Rosters.of(self.chat));
    }

    /// Forgets all that was read of the log, which is the same up to `common`. The facts stay.
    pub fn rewind(&mut self, cx: &mut Ctx, chains: &mut Chains, common: u64) {
        self.keep_verdicts(cx, chains);
        if self.roster.facts().is_none()
            && let Some(members) = self.roster.members()
        {
            self.keep_acquaintances(&mut cx.db, common);
            cx.db.put(Table::LastMembers.of(self.chat), &members);
        }
        if broken(Rule::D7) {
            (self.roster.view, self.held) = (None, None);
            Table::GroupFacts.clear_of(&mut cx.db, self.chat);
        }
        self.roster.rewind();
        Table::Carriers.clear_of(&mut cx.db, self.chat);
        (self.exchange, self.succession, self.import_seq) = Default::default();
        self.restart_listing();
        self.suspect_loss(0);
        self.exchange.wants_key = self.is_behind();
    }

    /// What is kept of the key record of `generation`.
    pub fn record(&self, db: &Db, generation: u64) -> Option<Generation> {
        Generation::load(db, Channel { chat: self.chat, generation })
    }

    /// The members of a conversation with no facts, before the latest rewind that found them known.
    pub fn last_members(&self, db: &Db) -> Option<Members> {
        db.get(&Table::LastMembers.of(self.chat))
    }

    /// What the store's facts reduce to. If it has none, that is the import that must come first.
    pub fn store_state(&mut self, db: &Db) -> Option<(State, Option<Fact>)> {
        match self.roster.facts().filter(|view| view.listing.first_seq > 0) {
            Some(view) if view.is_listed() => Some((view.state.clone(), None)),
            Some(_) => Some((self.held(db)?.0.listed_state().clone(), None)),
            None => {
                let (mut state, import) =
                    (State::default(), Fact::import(&self.roster.seated(u64::MAX)?)?);
                state.push(&import).ok()?;
                Some((state, Some(import)))
            }
        }
    }

    /// Those of `accounts` who are no members by all that this device knows, whatever the store has lost.
    pub fn outsiders(
        &mut self,
        db: &Db,
        accounts: impl Iterator<Item = AccountId>,
    ) -> Vec<AccountId> {
        let acquaintances = self.acquaintances(db);
        let members = self.roster.facts().map(|view| view.state.members().collect::<BTreeSet<_>>());
        let sets = [acquaintances, members];
        let is_unknown = |it: &AccountId| sets.iter().flatten().any(|set| !set.contains(it));
        accounts.filter(is_unknown).collect()
    }

    /// Whether `fact` is no earlier than the joining by which this account reads the entry at `seq`.
    /// The store chooses the places, but can't list a fact before its parents.
    pub fn is_in_stay(&mut self, db: &Db, fact: &FactId, seq: u64) -> bool {
        let joined = self.roster.joined_by(seq);
        let place = self.held(db).and_then(|(held, view)| held.seq_of(fact, &view.listing));
        place.zip(joined).is_some_and(|(place, joined)| place >= joined)
    }

    /// The last fact that the entries up to `seq` have brought.
    pub fn last_fact_by(&mut self, db: &Db, seq: u64) -> Option<FactId> {
        match &self.roster.facts()?.listing {
            Listing { heads, last_seq, .. } if heads.len() == 1 && *last_seq <= seq => {
                Some(heads[0])
            }
            _ => self.held(db)?.0.last_listed_by(seq),
        }
    }

    /// The members at `seq` by the group's facts, if that is before this account first joined.
    pub fn before_joining(&mut self, db: &Db, seq: u64) -> Option<Vec<AccountId>> {
        if self.roster.joined_by(seq).is_some() {
            return None;
        }
        let fact = self.last_fact_by(db, seq)?;
        Some(self.held(db)?.0.group.state_at(&[fact])?.members().collect())
    }

    pub fn holds_any(&mut self, db: &Db, facts: &[FactId]) -> bool {
        !facts.is_empty()
            && self.held(db).is_some_and(|(held, _)| facts.iter().any(|it| held.group.contains(it)))
    }

    /// The user has repeated a leaving, and an account that is out can sign nothing. A rollback may
    /// have lost a joining in between, so the device leaves again if that is given back.
    pub fn stay_out(&mut self, log: &Log) {
        self.view_mut().stays_out_since = Some(log.head);
    }

    /// Whether that has now happened. It says so once.
    pub fn must_leave_again(&mut self, db: &Db, log: &Log) -> bool {
        let Some(since) = self.roster.facts().and_then(|view| view.stays_out_since) else {
            return false;
        };
        let joined =
            self.roster.joined_by(u64::MAX).filter(|it| *it > since && log.has_control(*it));
        joined.is_some_and(|seq| {
            self.view_mut().stays_out_since = None;
            !self.has_carrier(db, seq)
        })
    }

    fn view_mut(&mut self) -> &mut GroupView {
        self.roster.view.get_or_insert_default()
    }

    fn held(&mut self, db: &Db) -> Option<(&mut HeldFacts, &GroupView)> {
        let view = self.roster.view.as_deref()?;
        let root = view.root?;
        let load = || Box::new(HeldFacts::load(db, self.chat, root, &view.listing));
        Some((self.held.get_or_insert_with(load), view))
    }
}
