//! Checking the facts that the store has listed, and adding them to those held (D1, D7).

use std::collections::BTreeSet;

use lanternpost_group::{Change, Effect, Event, Fact, Group, Invalid, Kind, Signer, State};
use lanternpost_identity::AccountId;
use lanternpost_wire::HeldFact;

use super::exchange::Incoming;
use super::held::{HeldFacts, Turnover, is_line};
use super::view::{GroupView, Listing};
use super::{Evidence, MemberState, credentials, pages};
use crate::Ctx;
use crate::chat::common::facts::{self, Author, AuthorStatus};
use crate::chat::log::Log;
use crate::chat::wait::Wait;

/// Why a list is not taken.
pub(super) enum Objection {
    NotYet(Wait),
    Never(Invalid),
}

impl From<Wait> for Objection {
    fn from(wait: Wait) -> Self {
        Self::NotYet(wait)
    }
}

impl From<Invalid> for Objection {
    fn from(invalid: Invalid) -> Self {
        Self::Never(invalid)
    }
}

impl MemberState {
    /// Takes the list that has been fetched, if there is one. Stops while facts are yet to come.
    pub(super) fn admit(&mut self, cx: &mut Ctx, evidence: &Evidence<'_>) -> Result<(), Wait> {
        if let Some(incoming) = self.exchange.incoming.take_if(|it| it.is_complete) {
            match self.check_list(cx, evidence, &incoming) {
                Ok(grown) => {
                    if incoming.is_long {
                        pages::forget(&mut cx.db, self.chat);
                    }
                    let has_grown = !incoming.facts.is_empty();
                    self.take_list(cx, evidence.log, incoming, grown);
                    self.end_fetch(cx, has_grown);
                }
                Err(Objection::Never(invalid)) => self.reject_list(cx, invalid),
                Err(Objection::NotYet(wait)) => {
                    self.exchange.incoming = Some(incoming);
                    self.view_mut().is_behind = true;
                    return Err(wait);
                }
            }
        }
        if self.is_behind() { Err(Wait::GroupFacts) } else { Ok(()) }
    }

    /// The union of what is held and `incoming`, unless that only continues the facts held, with
    /// signers who are known. That is usual, and must not cost more as the facts grow.
    fn check_list(
        &mut self,
        cx: &mut Ctx,
        evidence: &Evidence<'_>,
        incoming: &Incoming,
    ) -> Result<Option<Group>, Objection> {
        let Some((first, HeldFact { seq, .. })) = incoming.facts.first() else { return Ok(None) };
        let is_other_root =
            incoming.from_start && self.roster.facts().is_none_or(|it| it.root != Some(first.id()));
        let (other, unlisted) = (self.chat, Listing::default());
        let other = is_other_root.then(|| HeldFacts::load(&cx.db, other, first.id(), &unlisted));
        let (held, listing) = match &other {
            Some(other) => (other, None),
            None => {
                let (held, view) = self.held(&cx.db).ok_or(Invalid::Missing)?;
                (&*held, Some(&view.listing).filter(|_| !incoming.from_start))
            }
        };
        check_order(incoming, held, listing)?;
        let mut state = held.group.state().clone();
        let mut is_known =
            |it| matches!(Author::from(it).status(cx), AuthorStatus::Member | AuthorStatus::Out);
        let continues = |(fact, _): &(Fact, _)| {
            fact.signer().is_some_and(&mut is_known) && state.push(fact).is_ok()
        };
        if incoming.facts.iter().all(continues) {
            return Ok(None);
        }
        let mut group = held.group.clone();
        group.extend(incoming.facts.iter().map(|(fact, ..)| fact.clone()))?;
        check_signers(cx, &group, &held.group, &credentials::shown(&incoming.facts))?;
        if is_other_root {
            self.check_root(cx, evidence.log, first, *seq)?;
        }
        Ok(Some(group))
    }

    fn take_list(&mut self, cx: &mut Ctx, log: &Log, incoming: Incoming, grown: Option<Group>) {
        if incoming.from_start {
            self.restart_listing();
        }
        if incoming.facts.is_empty() {
            return;
        }
        let group = grown.as_ref().or_else(|| Some(&self.held(&cx.db)?.0.group));
        let root = group.and_then(|it| it.facts().next()).expect("a fact was listed").clone();
        if self.view_mut().root != Some(root.id()) {
            // Two first facts differ only if the store has lost what came before them.
            let common = self.view_mut().root.map_or(u64::MAX, |_| 0);
            self.keep_acquaintances(&mut cx.db, common);
            (self.view_mut().root, self.held) = (Some(root.id()), None);
        }
        self.held(&cx.db);
        let (me, view) = (cx.me().account, self.roster.view.get_or_insert_default());
        let held = self.held.as_mut().expect("it has just been loaded");
        let known = held.group.len();
        let before = grown.map(|group| std::mem::replace(&mut held.group, group));
        held.group
            .extend(incoming.facts.iter().map(|(fact, ..)| fact.clone()))
            .expect("they have been checked");
        let is_listed_anew = held.group.len() < known + incoming.facts.len();
        let shown = credentials::shown(&incoming.facts);
        for mut listed in incoming.facts {
            let signer = listed.0.signer();
            if signer.is_none_or(|it| !shown.contains(&it)) {
                listed.1.credentials.clear();
            }
            // Credentials are all that there is to know of a lost account.
            let is_in = signer.filter(|_| is_grant(&listed.0)).is_some_and(|it| {
                Author::from(it).status(cx) == AuthorStatus::Member
                    || shown.contains(&it) && facts::journal(cx, it.account).is_none()
            });
            held.list(&mut cx.db, listed, &view.listing, is_in);
        }
        let mut changes = Vec::new();
        while let Some(turnover) = held.next_turnover() {
            view.listing.note(turnover, (&me, &root));
            changes.push(view.listing.changed_seq);
        }
        changes.dedup();
        view.listing.cursor = incoming.next;
        view.listing.heads = held.listed_state().heads().to_vec();
        let new = held.group.facts().skip(known);
        let crossed = before.filter(|it| known > 0 && !is_line(it.state().heads(), new));
        if held.group.state() != &view.state {
            view.follow(&held.group, known, &me);
            self.news.has_changed = true;
        }
        if let Some(before) = crossed {
            view.recall_granters(&held.group, before.state());
            self.news.upsets.extend(upsets(&before, &held.group));
        }
        if is_listed_anew {
            self.plan_chain_ends(&cx.db);
        }
        self.defer_older(log, &changes);
        self.roster.forget_early_departures();
        self.drop_needless_acquaintances(&mut cx.db);
        self.safe_with_own_facts = None;
    }

    /// Forgets where the store's log has the facts.
    pub(super) fn restart_listing(&mut self) {
        self.roster.view.iter_mut().for_each(|view| view.listing.restart());
        self.held.iter_mut().for_each(|held| held.unlist());
        self.safe_with_own_facts = None;
    }
}

impl GroupView {
    /// Facts that cross can seat someone by an earlier one that seated no one `before`.
    fn recall_granters(&mut self, group: &Group, before: &State) {
        let revived = &group.support(group.state()) - &group.support(before);
        let signers = revived.iter().filter_map(|id| group.get(id)?.signer());
        self.granters = Vec::from_iter(BTreeSet::from_iter(signers.chain(self.granters.drain(..))));
    }

    /// Moves on to `group`, all but the first `known` of whose facts are new.
    fn follow(&mut self, group: &Group, known: usize, me: &AccountId) {
        let before = std::mem::replace(&mut self.state, group.state().clone());
        for fact in group.facts().skip(known) {
            match fact.change() {
                Change::Add(accounts) if accounts.contains(me) => {
                    (self.added_by, self.has_quit) = (fact.author(), false);
                    self.was_demoted.take_if(|_| !before.is_member(me));
                }
                Change::Demote(_) if fact.losers().contains(me) => self.was_demoted = Some(true),
                Change::Leave => self.has_quit |= fact.author() == Some(*me),
                _ => {}
            }
            let granter = fact.signer().filter(|it| is_grant(fact) && !self.granters.contains(it));
            self.granters.extend(granter);
        }
        if self.state.is_member(me) {
            (self.added_by, self.has_quit) = (self.state.added_by(me), false);
        }
    }
}

impl Listing {
    fn note(&mut self, turnover: Turnover, (me, root): (&AccountId, &Fact)) {
        let Turnover { seq, came, went, is_renamed } = turnover;
        let is_first = self.first_seq == 0;
        let imported = match root.change() {
            Change::Import { members, .. } if is_first => &members[..],
            _ => &[],
        };
        // An import comes with the first change, which may take some of its members out.
        let went =
            [went, imported.iter().filter(|it| !came.contains(it)).copied().collect()].concat();
        if imported.contains(me) {
            self.stays.push((0, u64::MAX));
        } else if came.contains(me) {
            // A founder sees every chain from its start, wherever the store says that the fact is.
            let is_founder = is_first && imported.is_empty();
            self.stays.push((if is_founder { 1 } else { seq }, u64::MAX));
        }
        if let Some(stay) = self.stays.last_mut().filter(|_| went.contains(me)) {
            stay.1 = seq;
        }
        if is_renamed || !came.is_empty() || !went.is_empty() {
            self.changed_seq = seq;
        }
        self.departures.extend(went.into_iter().map(|account| (seq, account)));
        (self.first_seq, self.last_seq) = (if is_first { seq } else { self.first_seq }, seq);
    }
}

/// Whether a fact gives someone a seat or a post.
fn is_grant(fact: &Fact) -> bool {
    matches!(fact.change(), Change::Add(_) | Change::Appoint(_))
}

/// Each fact must be listed once, after its parents, and at no earlier a place than the one before.
fn check_order(
    incoming: &Incoming,
    held: &HeldFacts,
    so_far: Option<&Listing>,
) -> Result<(), Invalid> {
    let (mut ids, mut last_seq) = (BTreeSet::new(), so_far.map_or(0, |it| it.last_seq));
    last_seq = last_seq.saturating_add(1);
    for (fact, HeldFact { seq, .. }) in &incoming.facts {
        let is_listed =
            |id: &_| ids.contains(id) || so_far.is_some_and(|it| held.seq_of(id, it).is_some());
        if *seq < last_seq || is_listed(&fact.id()) || !fact.parents().iter().all(is_listed) {
            return Err(Invalid::Missing);
        }
        ids.insert(fact.id());
        last_seq = *seq;
    }
    Ok(())
}

/// Each signer that is new since `known` must be, or have been, a device of its account. Those
/// who are `shown` to be by credentials are not waited for.
fn check_signers(
    cx: &mut Ctx,
    group: &Group,
    known: &Group,
    shown: &BTreeSet<Signer>,
) -> Result<(), Objection> {
    let mut unknown = None;
    let new = group.signers().into_iter().filter(|fact| !known.contains(&fact.id()));
    for signer in new.filter_map(Fact::signer) {
        if Author::from(signer).status(cx) == AuthorStatus::Unknown {
            cx.want_facts(signer.account);
        }
        match facts::signer_status(cx, signer) {
            AuthorStatus::Stranger => return Err(Invalid::BadSignature.into()),
            AuthorStatus::Unknown if shown.contains(&signer) => {}
            AuthorStatus::Unknown => unknown = Some(signer.account),
            AuthorStatus::Member | AuthorStatus::Out => {}
        }
    }
    unknown.map_or(Ok(()), |account| Err(Wait::Facts(account).into()))
}

/// The changes that new facts have voided, or shown to be a past admin's, and that still need mending.
fn upsets(before: &Group, after: &Group) -> Vec<Event> {
    let upset = |group: &Group| group.log().into_iter().filter(|it| it.effect != Effect::Counts);
    let told: BTreeSet<_> = upset(before).map(|it| (it.fact, it.account)).collect();
    let is_mended = |event: &Event| match event.kind {
        Kind::Appointed | Kind::Demoted => {
            after.state().is_admin(&event.account) || !after.state().is_member(&event.account)
        }
        Kind::Renamed => false,
        _ => after.state().is_member(&event.account),
    };
    upset(after).filter(|it| !told.contains(&(it.fact, it.account)) && !is_mended(it)).collect()
}
