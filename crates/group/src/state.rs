//! A group's members and admins at some heads, what each may do (G1, G2), and one fact's effect.

use lanternpost_crypto::Hash;
use lanternpost_identity::AccountId;
use lanternpost_wire::limits::MAX_GROUP_ACCOUNTS;
use lanternpost_wire::{ChatId, Origin, RosterEntry, cbor};
use minicbor::{Decode, Encode};

use crate::{Change, Effect, Event, Fact, FactId, Invalid, Kind};

/// What a set of facts reduces to. The default is that of no facts.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct State {
    #[cbor(n(0), with = "cbor::option")]
    origin: Option<Origin>,
    #[n(1)]
    pub(crate) heads: Vec<FactId>,
    /// Longest-standing first.
    #[n(2)]
    pub(crate) seats: Vec<Grant>,
    /// The admins, most senior first. An heir is among them once it has acted.
    #[n(3)]
    pub(crate) posts: Vec<Grant>,
    /// Those whom succession passes over (G6), in rising order.
    #[n(4)]
    pub(crate) skipped: Vec<AccountId>,
    #[n(5)]
    title: Option<Hash>,
}

/// An account's seat or post, with the fact that gave it and that fact's author.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub(crate) struct Grant {
    #[n(0)]
    pub account: AccountId,
    #[n(1)]
    pub fact: FactId,
    #[n(2)]
    by: Option<AccountId>,
}

/// What the facts that cross a fact do to it. The default is nothing.
#[derive(Default)]
pub(crate) struct Crossing {
    /// Whether its author's right is gone (G4).
    pub is_overtaken: bool,
    /// The accounts whose addition or appointment has lost to a departure (G5).
    pub beaten: Vec<AccountId>,
}

pub(crate) fn find<'a>(grants: &'a [Grant], account: &AccountId) -> Option<&'a Grant> {
    grants.iter().find(|grant| grant.account == *account)
}

impl State {
    /// The facts on which no other builds, in rising order.
    pub fn heads(&self) -> &[FactId] {
        &self.heads
    }

    /// What the group's id is derived from.
    pub fn origin(&self) -> Option<Origin> {
        self.origin
    }

    /// The commitment to the title, once a fact has given one.
    pub fn title(&self) -> Option<Hash> {
        self.title
    }

    /// Longest-standing first.
    pub fn members(&self) -> impl ExactSizeIterator<Item = AccountId> + Clone {
        self.seats.iter().map(|seat| seat.account)
    }

    /// Most senior first. There is one for as long as there are members.
    pub fn admins(&self) -> Vec<AccountId> {
        self.posts.iter().map(|post| post.account).chain(self.heir()).collect()
    }

    /// Who would be the senior admin if `account` left. `None` unless that is its own post now.
    pub fn successor_of(&self, account: &AccountId) -> Option<AccountId> {
        let mut without = (self.admins().first() == Some(account)).then(|| self.clone())?;
        take(&mut without.posts, account);
        take(&mut without.seats, account);
        without.admins().first().copied()
    }

    /// Whether `account` is a member.
    pub fn is_member(&self, account: &AccountId) -> bool {
        find(&self.seats, account).is_some()
    }

    /// Whether `account` is an admin.
    pub fn is_admin(&self, account: &AccountId) -> bool {
        find(&self.posts, account).is_some() || self.heir() == Some(*account)
    }

    /// The fact that gave a member its present seat.
    pub fn seated_by(&self, account: &AccountId) -> Option<FactId> {
        Some(find(&self.seats, account)?.fact)
    }

    /// Who added a member, unless the first fact did.
    pub fn added_by(&self, account: &AccountId) -> Option<AccountId> {
        find(&self.seats, account)?.by
    }

    /// Whether `by` may sign `change` on these heads.
    pub fn check(&self, by: &AccountId, change: &Change) -> Result<(), Invalid> {
        require(self.is_member(by), Invalid::NotMember)?;
        if *change == Change::Leave {
            return Ok(());
        }
        let admins = self.admins();
        let rank = admins.iter().position(|admin| admin == by).ok_or(Invalid::NotAdmin)?;
        let spares_seniors = || !admins[..rank].iter().any(|it| change.targets().contains(it));
        require(change.targets().len() <= MAX_GROUP_ACCOUNTS, Invalid::Full)?;
        match change {
            Change::Add(accounts) => {
                require(!self.is_caretaker(by), Invalid::Caretaker)?;
                let joiners = accounts.iter().filter(|it| !self.is_member(it)).count();
                require(self.seats.len() + joiners <= MAX_GROUP_ACCOUNTS, Invalid::Full)
            }
            Change::Remove(accounts) if accounts.contains(by) => Err(Invalid::RemovesSelf),
            Change::Appoint(it) | Change::Demote(it) if !self.is_member(it) => {
                Err(Invalid::NoSuchMember)
            }
            Change::Appoint(it) => require(it != by || !self.is_caretaker(by), Invalid::Caretaker),
            Change::Demote(it) if it == by => require(admins.len() > 1, Invalid::LastAdmin),
            Change::Remove(_) | Change::Demote(_) => require(spares_seniors(), Invalid::Outranked),
            Change::Rename(_) | Change::Leave => Ok(()),
            Change::Create { .. } | Change::Import { .. } | Change::Close(_) => {
                Err(Invalid::Malformed)
            }
        }
    }

    /// Whether `author` may seal a key to `roster`. A roster lists members in their order, and leaves
    /// out those whose accounts the store has lost.
    pub fn may_seal(&self, author: &AccountId, roster: &[RosterEntry]) -> bool {
        let mut members = self.members();
        roster.iter().all(|seat| members.any(|it| it == seat.account))
            && roster.iter().any(|seat| seat.account == *author)
    }

    /// Takes a fact whose parents are these heads. Any other is `Missing` something.
    pub fn push(&mut self, fact: &Fact) -> Result<(), Invalid> {
        require(fact.parents() == self.heads, Invalid::Missing)?;
        if let Some(Origin::Group { creator, nonce }) = self.origin {
            require(fact.chat() == ChatId::group(&creator, &nonce), Invalid::OtherGroup)?;
        }
        match (fact.author(), fact.change()) {
            (Some(author), change) => self.check(&author, change)?,
            (_, Change::Close(it)) => require(self.is_member(&it.account), Invalid::NotMember)?,
            _ => {}
        }
        if self.is_accession(fact) {
            self.accede(fact);
        }
        self.apply(fact, &Crossing::default(), &mut |_| {});
        self.heads = vec![fact.id()];
        Ok(())
    }

    /// Whether `fact` is an heir's first act, by which it takes the post for good.
    pub(crate) fn is_accession(&self, fact: &Fact) -> bool {
        self.posts.is_empty() && fact.acting_admin().is_some_and(|it| !self.is_caretaker(&it))
    }

    pub(crate) fn accede(&mut self, fact: &Fact) {
        if let Some(account) = fact.author().filter(|it| self.is_member(it)) {
            give(&mut self.posts, Grant { account, fact: fact.id(), by: None });
        }
    }

    /// Applies a valid fact, and tells `log` what comes of it.
    pub(crate) fn apply(&mut self, fact: &Fact, crossing: &Crossing, log: &mut impl FnMut(Event)) {
        let (id, at_ms, by, heir) = (fact.id(), fact.at_ms(), fact.author(), self.heir());
        let grant = |account| Grant { account, fact: id, by };
        let event = |account, kind, effect| Event { fact: id, at_ms, by, account, kind, effect };
        let is_void = |account| crossing.is_overtaken || crossing.beaten.contains(&account);
        match *fact.change() {
            Change::Create { creator, nonce } => {
                self.origin = Some(Origin::Group { creator, nonce });
                (self.seats, self.posts) = (vec![grant(creator)], vec![grant(creator)]);
                log(Event { by: Some(creator), ..event(creator, Kind::Created, Effect::Counts) });
            }
            Change::Import { creator, nonce, ref members, admin } => {
                self.origin = Some(Origin::Group { creator, nonce });
                self.seats = members.iter().copied().map(grant).collect();
                self.posts = vec![grant(admin)];
                members.iter().for_each(|&it| log(event(it, Kind::Imported, Effect::Counts)));
            }
            Change::Add(ref accounts) => {
                for &account in accounts {
                    let has_room =
                        self.seats.len() < MAX_GROUP_ACCOUNTS || self.is_member(&account);
                    if is_void(account) || !has_room {
                        log(event(account, Kind::Added, Effect::Void));
                    } else if give(&mut self.seats, grant(account)) {
                        log(event(account, Kind::Added, Effect::Counts));
                    }
                }
            }
            Change::Appoint(account) => {
                if is_void(account) || !self.is_member(&account) {
                    log(event(account, Kind::Appointed, Effect::Void));
                } else if give(&mut self.posts, grant(account)) {
                    log(event(account, Kind::Appointed, Effect::Counts));
                }
            }
            Change::Rename(_) if crossing.is_overtaken => {
                log(event(by.unwrap_or_default(), Kind::Renamed, Effect::Void));
            }
            Change::Rename(title) => {
                self.title = Some(title);
                log(event(by.unwrap_or_default(), Kind::Renamed, Effect::Counts));
            }
            Change::Remove(_) | Change::Leave | Change::Demote(_) | Change::Close(_) => {
                let kind = match fact.change() {
                    Change::Remove(_) => Kind::Removed,
                    Change::Leave => Kind::Left,
                    Change::Demote(_) => Kind::Demoted,
                    _ => Kind::Closed,
                };
                let effect =
                    if crossing.is_overtaken { Effect::ByPastAdmin } else { Effect::Counts };
                for account in fact.losers() {
                    let had_post = take(&mut self.posts, account);
                    if kind != Kind::Demoted && take(&mut self.seats, account) || had_post {
                        log(event(*account, kind, effect));
                    }
                }
            }
        }
        if let Some(next) = self.heir().filter(|next| heir != Some(*next)) {
            log(Event { by: None, ..event(next, Kind::Succeeded, Effect::Counts) });
        }
    }

    /// The admin, if no one holds the post by a fact.
    fn heir(&self) -> Option<AccountId> {
        let mut members = self.posts.is_empty().then(|| self.members())?;
        members.clone().find(|it| self.skipped.binary_search(it).is_err()).or(members.next())
    }

    /// Whether an admin has the post only because every member is skipped. It may be a past admin
    /// who has put the others out with back-dated facts, so it adds no one.
    fn is_caretaker(&self, admin: &AccountId) -> bool {
        self.posts.is_empty() && self.skipped.binary_search(admin).is_ok()
    }
}

/// Adds `grant` unless its account has one, and says whether it did.
fn give(grants: &mut Vec<Grant>, grant: Grant) -> bool {
    let is_new = find(grants, &grant.account).is_none();
    grants.extend(is_new.then_some(grant));
    is_new
}

/// Takes the account's grant away, and says whether it had one.
fn take(grants: &mut Vec<Grant>, account: &AccountId) -> bool {
    let place = grants.iter().position(|grant| grant.account == *account);
    place.map(|place| grants.remove(place)).is_some()
}

pub(crate) fn require(holds: bool, otherwise: Invalid) -> Result<(), Invalid> {
    if holds { Ok(()) } else { Err(otherwise) }
}
