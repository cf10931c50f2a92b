//! A group's facts at the store (S5).
//!
//! They are kept beside the group's log, in the order in which entries brought them. What they reduce
//! to is kept too, so a change costs the same however many came before. A message reads neither.

pub(super) mod admission;
mod amendments;
mod change;
mod expelled;
mod ledger;
mod lost_chain_ends;
mod marker;
mod newcomers;
mod repeated_chain_ends;
mod resignations;
mod turns;

use std::collections::BTreeMap;

use bytes::Bytes;
use lanternpost_group::{Fact, FactId, Group, Signer, State};
use lanternpost_identity::{AccountId, Fact as AccountFact};
use lanternpost_replica::{History, HistoryError, Kv};
use lanternpost_wire::cbor::{self, Tagged};
use lanternpost_wire::limits::{MAX_CLOSING_FACTS, PAGE_BYTES};
use lanternpost_wire::{ChatId, FactCursor, GroupFacts, HeldFact, Member, Members};
use minicbor::{Decode, Encode};

pub use crate::command::NewFacts;
pub(super) use amendments::{missed_amendments, note_amendment};
pub(super) use expelled::audience;
pub(crate) use lost_chain_ends::keep_lost_chain_end;
pub(super) use lost_chain_ends::lost_chain_end;
pub(crate) use marker::{LostSigners, Occasion};
pub use newcomers::NEEDS_SECOND_DEVICE;
pub(super) use newcomers::Newcomers;
pub(super) use repeated_chain_ends::{cuts_to_repeat, fact_to_repeat, note_chain_end};
pub use resignations::RESIGNATIONS_VERSION;
pub(crate) use resignations::withdraw_resignation;
pub(super) use turns::take_turn;

use super::device_set::last_fact_key;
use super::shelf::Shelf;
use super::state::{Log, MemberList, sorted};
use crate::closure::{AgedFact, Closure};
use crate::keys::{Key, Space, decode};

/// What a group's facts come to. The default is that of no facts.
#[derive(Clone, Default, Encode, Decode)]
struct Summary {
    #[n(0)]
    state: State,
    #[n(1)]
    end: FactCursor,
    #[n(2)]
    bytes: u64,
    /// When each admin last changed the members or admins, if that was lately (G9).
    #[n(3)]
    acted_ms: Option<BTreeMap<AccountId, u64>>,
}

/// A fact in [`Shelf::facts`], where its position is the `count` of `end`.
#[derive(Encode, Decode)]
struct Record {
    #[cbor(n(0), with = "cbor::bytes")]
    fact: Bytes,
    #[n(1)]
    seq: u64,
    #[n(2)]
    end: FactCursor,
    #[n(3)]
    credentials: Vec<AccountFact>,
    #[n(4)]
    admitted_ms: Option<u64>,
}

/// So many of the facts that a device has signed as a group's admin are remembered, latest first.
const LAST_FACTS: usize = 32;

/// Facts that one entry is about to bring, and the group as it will then be.
#[derive(Clone)]
pub(super) struct Step {
    chat: ChatId,
    facts: Vec<Fact>,
    /// For those of their signers whom the cluster has lost.
    credentials: BTreeMap<Signer, Vec<AccountFact>>,
    after: Summary,
    title_before: Option<lanternpost_crypto::Hash>,
    admins_before: Vec<AccountId>,
    /// As [`HeldFact::admitted_ms`].
    admitted_ms: Option<u64>,
}

/// A group's `members`, among whom its facts say who the admins are.
pub(super) fn with_admins(chat: &ChatId, members: &Members, kv: &Kv) -> Vec<Member> {
    let admins = Summary::load(chat, kv).state.admins();
    let rank = |it: &Member| Member { admin: it.admin || admins.contains(&it.account), ..*it };
    members.list.iter().map(rank).collect()
}

impl Summary {
    fn load(chat: &ChatId, kv: &Kv) -> Self {
        Space::Group.of(chat).get(kv).map(|Tagged(it)| it).unwrap_or_default()
    }
}

impl Step {
    /// One that brings no facts yet.
    fn new(chat: ChatId, kv: &Kv) -> Self {
        let after = Summary::load(&chat, kv);
        let (facts, credentials, admitted_ms) = Default::default();
        let (title_before, admins_before) = (after.state.title(), after.state.admins());
        Self { chat, facts, credentials, title_before, admins_before, admitted_ms, after }
    }

    /// The members after it. The facts say who is an admin, so none is marked.
    pub fn members(&self) -> Option<Members> {
        let list = self.after.state.members().map(|account| Member { account, admin: false });
        Some(Members { origin: self.after.state.origin()?, list: list.collect() })
    }

    /// Whether a key that fits the group `before` it must be replaced. A key record holds the title.
    pub fn outdates_key(&self, before: Option<&MemberList>) -> bool {
        self.title_before != self.after.state.title()
            || before.is_none_or(|it| it.sorted != sorted(self.after.state.members()))
    }

    /// Whether someone goes, and no one comes. That can't be repeated, so no limit refuses it.
    pub fn only_shrinks(&self, before: Option<&MemberList>) -> bool {
        before.is_some_and(|it| self.after.state.members().len() < it.sorted.len())
            && self.facts.iter().all(|fact| fact.change().is_root() || fact.change().is_departure())
    }

    /// The members `before` it that are none after it.
    pub fn going(&self, before: Option<&MemberList>) -> Vec<AccountId> {
        let all = before.iter().flat_map(|it| it.sorted.iter().copied());
        all.filter(|it| !self.after.state.is_member(it)).collect()
    }

    /// Stores its facts, which the last entry of `log` has brought.
    pub fn save(mut self, log: &Log, kv: &mut Kv) {
        for fact in &self.facts {
            let end = self.after.end.after(fact.id(), log.seq);
            let credentials = fact.signer().and_then(|it| self.credentials.remove(&it));
            let credentials = credentials.unwrap_or_default();
            let (seq, admitted_ms) = (log.seq, self.admitted_ms);
            let record = Record { fact: fact.bytes().clone(), seq, end, credentials, admitted_ms };
            kv.append(
                log.shelf.facts(),
                end.count,
                cbor::to_vec(&record).into_boxed_slice().into(),
            );
            fact_key(&self.chat, &fact.id()).put(kv, &true);
            if let Some(by) = fact.acting_admin().and(fact.signer()) {
                let key = last_fact_key(&by.account, &self.chat, &by.device);
                let earlier: Vec<FactId> = key.get(kv).unwrap_or_default();
                let latest = [fact.id()].into_iter().chain(earlier).take(LAST_FACTS);
                key.put(kv, &Vec::from_iter(latest));
            }
            self.after.end = end;
            self.after.bytes += fact.bytes().len() as u64;
        }
        if !self.facts.is_empty() {
            Space::Group.of(self.chat).put(kv, &Tagged(self.after));
        }
    }
}

/// What the group's facts come to.
pub(crate) fn group_state(chat: &ChatId, kv: &Kv) -> State {
    Summary::load(chat, kv).state
}

/// Whether facts, and no longer key records, say who is in `chat`.
pub(super) fn has_facts(chat: &ChatId, kv: &Kv) -> bool {
    kv.get(Space::Group.of(chat).bytes()).is_some()
}

/// Those of `facts` that the group does not hold.
pub(crate) fn lacking(chat: &ChatId, facts: &[FactId], kv: &Kv) -> Vec<FactId> {
    facts.iter().copied().filter(|fact| fact_key(chat, fact).get(kv) != Some(true)).collect()
}

/// What the closing of `account` is to name, of all its devices and groups here, with their groups' places.
pub(crate) fn last_facts(account: &AccountId, kv: &Kv) -> Vec<(AgedFact, u64)> {
    let rows = Space::LastFact.of(account).page(kv, None, MAX_CLOSING_FACTS);
    Closure::choose(rows.iter().flat_map(|(key, row)| {
        let place = lanternpost_wire::Closing::place(&ChatId(std::array::from_fn(|at| key.0[at])));
        (0..).zip(decode::<Vec<FactId>>(row)).map(move |fact| (fact, place))
    }))
}

/// Whether `root` may be the first fact of a conversation that has these members so far.
fn may_begin(root: &Fact, member_list: Option<&MemberList>) -> bool {
    member_list.is_none_or(|old| Fact::import(&old.members).as_ref() == Some(root))
}

fn fact_key(chat: &ChatId, fact: &FactId) -> Key {
    Space::GroupFact.of(chat).and(fact)
}

fn parse(record: &[u8]) -> Record {
    cbor::from_slice(record).expect("a stored fact parses")
}

/// Every fact. Only facts that cross need this. `None` if the history can't be read now.
fn load_group(chat: ChatId, shelf: Shelf, end: FactCursor, kv: &Kv) -> Option<Group> {
    let records = kv.records(shelf.facts(), 1..end.count + 1, usize::MAX);
    let facts = records.iter().filter_map(|(_, it)| Fact::from_trusted(parse(it).fact).ok());
    let mut group = Group::new(chat);
    group.extend(facts).ok()?;
    (group.len() as u64 == end.count).then_some(group)
}

/// The facts `after` a cursor that entries up to `last_seq` have brought, without their receipts.
pub(super) fn page(
    history: &History,
    shelf: Shelf,
    (after, bytes): (FactCursor, Option<u32>),
    last_seq: u64,
) -> Result<GroupFacts, HistoryError> {
    let most_bytes = bytes.map_or(PAGE_BYTES, |bytes| (bytes as usize).clamp(1, PAGE_BYTES));
    let at_cursor =
        history.records(shelf.facts(), after.count..after.count.saturating_add(1), 0)?;
    let mut at_cursor = at_cursor.iter().map(|(_, record)| parse(record));
    let from_start = !at_cursor.any(|it| it.end == after && it.seq <= last_seq);
    let next = if from_start { FactCursor::default() } else { after };
    let records = history.records(shelf.facts(), next.count + 1..u64::MAX, most_bytes)?;
    let more = records.iter().map(|(_, record)| record.len()).sum::<usize>() >= most_bytes;
    let mut page = GroupFacts { from_start, facts: Vec::new(), next, more, bars: None };
    for Record { fact: bytes, seq, end, credentials, admitted_ms } in
        records.iter().map(|(_, record)| parse(record))
    {
        if seq > last_seq {
            return Ok(GroupFacts { more: false, ..page });
        }
        let receipt = Default::default();
        page.facts.push(HeldFact { bytes, receipt, seq, credentials, admitted_ms });
        page.next = end;
    }
    Ok(page)
}
