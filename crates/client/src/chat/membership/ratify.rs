//! Additions and appointments that rest on the word of a device that is out (D2).
//!
//! A thief may have seated an accomplice. So nothing is sealed to such a member until the change
//! leads to the device's chain end, by its entry or by the fact that the chain end names, or an earlier member has
//! built on it. A device that took the fact
//! before it heard of the removal need not wait for the chain end. A store that lies could have had it
//! build on the change then, so waiting would protect nothing.

use std::collections::BTreeSet;

use lanternpost_group::{Change, Fact, FactId, Signer};
use lanternpost_identity::sabotage::{Rule, broken};
use lanternpost_identity::{AccountId, DeviceId};
use lanternpost_wire::cbor::Tagged;
use lanternpost_wire::limits::MAX_NEW_GROUP_FACTS;
use lanternpost_wire::{ChatId, Tip};
use minicbor::{Decode, Encode};

use super::MemberState;
use super::held::HeldFacts;
use super::view::GroupView;
use crate::Ctx;
use crate::chat::chains::signed::Signed;
use crate::chat::chains::{Chains, proof};
use crate::chat::common::facts::{self, Author, AuthorStatus};
use crate::chat::common::tables::Table;
use crate::storage::{Db, Key};

/// The authors of so many latest key records are remembered.
const MAX_WITNESSES: usize = 8;

/// A device's entry that names heads. It may be the one that brought them into the log.
#[derive(Encode, Decode)]
struct Carrier {
    #[n(0)]
    by: Signer,
    #[n(1)]
    tip: Tip,
    #[n(2)]
    head: FactId,
    /// Whether its author's chain has accepted it.
    #[n(3)]
    is_chained: bool,
}

/// Members whom a thief may have brought in.
pub struct Doubt {
    /// `None` if it may be any of them.
    pub accounts: Option<BTreeSet<AccountId>>,
    /// An entry that would lessen the doubt if it led to its author's chain end.
    pub entry: Option<(Author, Tip)>,
}

/// What a device takes for enough to build on an out device's change.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Warrant {
    /// Only a chain end, or another member.
    Proof,
    /// Also that it took the change while its author was in, until there is a chain end to judge by.
    OwnSight,
}

fn carrier_key(chat: ChatId, seq: u64) -> Key {
    Table::Carriers.of(chat).u64(seq)
}

fn carrier_at(db: &Db, chat: ChatId, seq: u64) -> Option<Carrier> {
    db.get(&carrier_key(chat, seq)).map(|Tagged(carrier)| carrier)
}

impl MemberState {
    pub fn note_carrier(&self, db: &mut Db, signed: &Signed, is_chained: bool) {
        let (entry, seq, tip) = (&signed.stored.entry, signed.stored.seq, signed.tip());
        if let &[head] = entry.body.heads()
            && (is_chained || carrier_at(db, self.chat, seq).is_none_or(|it| it.tip != tip))
        {
            let carrier = Carrier { by: Author::of(entry).signer(), tip, head, is_chained };
            db.put(carrier_key(self.chat, seq), &Tagged(carrier));
        }
    }

    /// Whether a device wrote the entry at `seq`, which brought facts and has been read.
    pub(super) fn has_carrier(&self, db: &Db, seq: u64) -> bool {
        carrier_at(db, self.chat, seq).is_some()
    }

    /// The members who are in doubt, if any are.
    pub fn doubt(&mut self, cx: &mut Ctx, chains: &mut Chains, warrant: Warrant) -> Option<Doubt> {
        if broken(Rule::D2) {
            return None;
        }
        if let Some(row) = self.doubtful_old_change(cx, chains, warrant) {
            return Some(Doubt { accounts: None, entry: Some((row.author, row.tip())) });
        }
        if !self.has_out_granter(cx) {
            return None;
        }
        let (me, chat) = (cx.me().account, self.chat);
        let (held, view) = self.held(&cx.db)?;
        let sound = view.witnesses.iter().filter(|(by, _)| is_in(cx, *by));
        let witnesses: Vec<_> = sound.map(|(by, heads)| (by.account, &heads[..])).collect();
        let judge = Judge { chat, held, view };
        let is_sound = |fact: &Fact| judge.is_sound(cx, chains, fact, warrant);
        let doubtful = held.group.doubtful(&me, is_sound, &witnesses);
        if doubtful.is_empty() {
            // A joiner takes all that came before on the word of whoever added it.
            let adds_me = |it: &&Fact| matches!(it.change(), Change::Add(all) if all.contains(&me));
            let joining = held.group.facts().find(adds_me).filter(|_| witnesses.is_empty())?;
            let entry = judge.carrier(&cx.db, joining).map(|it| (it.by.into(), it.tip));
            let entry = entry.or_else(|| judge.unproved_chain_end(&cx.db, joining));
            return (!judge.is_sound(cx, chains, joining, warrant))
                .then_some(Doubt { accounts: None, entry });
        }
        // The latest vouches for those before it.
        let carriers = doubtful.iter().filter_map(|(_, fact)| judge.carrier(&cx.db, fact));
        let carrier = carriers.max_by_key(|it| it.tip.n);
        let carrier = carrier.or_else(|| judge.unproved_departure(cx, chains, warrant));
        let entry = carrier.map(|it| (it.by.into(), it.tip));
        let entry =
            entry.or_else(|| doubtful.iter().find_map(|it| judge.unproved_chain_end(&cx.db, it.1)));
        Some(Doubt { accounts: Some(doubtful.iter().map(|(it, _)| *it).collect()), entry })
    }

    /// The facts that an entry of `author` has brought may have come before those of its account.
    pub(super) fn witness_last_facts(&mut self, cx: &mut Ctx, author: Author) {
        let Some((held, _)) = self.held(&cx.db) else { return };
        let is_new =
            |it: &&Fact| it.signer() == Some(author.signer()) && !held.is_witnessed(&it.id());
        for fact in Vec::from_iter(held.group.facts().rev().take_while(is_new).map(Fact::id)) {
            let is_witnessed = is_in(cx, author.signer());
            held.set_witnessed(&mut cx.db, &fact, is_witnessed);
        }
    }

    /// Keeps what cuts have shown of out devices' facts, before the chain ends are forgotten.
    pub(super) fn keep_verdicts(&mut self, cx: &mut Ctx, chains: &mut Chains) {
        let chat = self.chat;
        self.keep_own_chain_ends(cx, chains);
        if self.has_out_granter(cx)
            && let Some((held, view)) = self.held(&cx.db)
        {
            let judge = Judge { chat, held, view };
            let verdict = |it: &Fact| (it.id(), judge.is_sound(cx, chains, it, Warrant::OwnSight));
            for (fact, is_sound) in held.group.facts().map(verdict).collect::<Vec<_>>() {
                held.set_witnessed(&mut cx.db, &fact, is_sound);
            }
        }
    }

    /// The fact that the chain end of one of this account's devices is to name. The store `lists` one, but may
    /// have lost later ones, which this device took while their signer was in.
    pub fn fact_to_name(
        &mut self,
        cx: &Ctx,
        device: DeviceId,
        lists: Option<FactId>,
    ) -> Option<FactId> {
        let me = cx.me().account;
        let Some((held, _)) = self.held(&cx.db) else { return lists };
        let is_seen = |it: &&Fact| {
            it.signer().is_some_and(|by| (by.account, by.device) == (me, device))
                && held.is_witnessed(&it.id())
        };
        let seen = held.group.facts().rev().find(is_seen).map(Fact::id);
        seen.filter(|seen| lists.is_none_or(|it| held.group.includes(seen, &it))).or(lists)
    }

    /// A lost chain end may have been by a device that is now out itself. So every device notes the last
    /// fact that it has seen proved for each of its account's out devices, and can name that again.
    fn keep_own_chain_ends(&mut self, cx: &mut Ctx, chains: &mut Chains) {
        let (me, chat) = (cx.me().account, self.chat);
        let Some((held, view)) = self.held(&cx.db) else { return };
        let judge = Judge { chat, held, view };
        for fact in held.group.facts().rev().filter(|it| it.acting_admin() == Some(me)) {
            let Some(by) = fact.signer().filter(|it| !is_in(cx, *it)) else { continue };
            let key = Table::ChainEndFacts.of(chat).bytes(&by.device.0);
            if cx.db.get::<()>(&key).is_none() && judge.is_sound(cx, chains, fact, Warrant::Proof) {
                cx.db.put(key, &(by.device, fact.id()));
            }
        }
    }

    fn has_out_granter(&self, cx: &mut Ctx) -> bool {
        self.roster.facts().is_some_and(|view| view.granters.iter().any(|it| !is_in(cx, *it)))
    }
}

impl GroupView {
    /// Notes that `author` has written a key record on `heads`.
    pub(super) fn witness(&mut self, cx: &Ctx, author: Author, heads: &[FactId]) {
        self.witnesses.retain(|(by, _)| by.device != author.device);
        self.witnesses.truncate(MAX_WITNESSES - 1);
        self.witnesses.insert(0, (author.signer(), heads.to_vec()));
        // This device builds on a change only after it has seen that the change counts.
        if author.device == cx.me().device && heads == self.state.heads() {
            self.granters.clear();
        }
    }
}

fn is_in(cx: &mut Ctx, signer: Signer) -> bool {
    facts::signer_status(cx, signer) == AuthorStatus::Member
}

struct Judge<'a> {
    chat: ChatId,
    held: &'a HeldFacts,
    view: &'a GroupView,
}

impl Judge<'_> {
    /// Whether a thief is ruled out as the signer, or the device is in.
    fn is_sound(&self, cx: &mut Ctx, chains: &mut Chains, fact: &Fact, warrant: Warrant) -> bool {
        let Some(author) = fact.signer().filter(|it| !is_in(cx, *it)).map(Author::from) else {
            return true;
        };
        let last = proof::last_fact(&cx.db, self.chat, &author).flatten();
        if last.is_some_and(|last| self.held.group.includes(&last, &fact.id())) {
            return true;
        }
        let is_seen = warrant == Warrant::OwnSight && self.held.is_witnessed(&fact.id());
        let Some(carrier) = self.carrier(&cx.db, fact) else { return is_seen };
        carrier.is_chained && chains.has_reached_chain_end(cx, &author)
            || proof::is_proved(&cx.db, self.chat, &carrier.tip.hash)
            || is_seen && chains.counting_chain_end(cx, &author).is_none()
    }

    /// The chain end of a fact's signer, unless it is known what that says. It serves where the fact's own
    /// entry is lost, or is from a time when this account was out.
    fn unproved_chain_end(&self, db: &Db, fact: &Fact) -> Option<(Author, Tip)> {
        let by = Author::from(fact.signer()?);
        proof::last_fact(db, self.chat, &by).is_none().then_some((by, proof::THE_CHAIN_END))
    }

    /// The latest entry that took this account out and is not known to be sound. Someone who is back
    /// can't read the entries of its absence, but needs none of them once this one is proved.
    fn unproved_departure(
        &self,
        cx: &mut Ctx,
        chains: &mut Chains,
        warrant: Warrant,
    ) -> Option<Carrier> {
        let me = cx.me().account;
        let takes_me_out = |it: &&Fact| it.change().is_departure() && it.losers().contains(&me);
        self.held.group.facts().rev().filter(takes_me_out).find_map(|it| {
            self.carrier(&cx.db, it).filter(|_| !self.is_sound(cx, chains, it, warrant))
        })
    }

    /// The entry with which a fact's own signer brought it into this log.
    fn carrier(&self, db: &Db, fact: &Fact) -> Option<Carrier> {
        let (group, seq) = (&self.held.group, self.held.seq_of(&fact.id(), &self.view.listing)?);
        let carrier = carrier_at(db, self.chat, seq).filter(|it| Some(it.by) == fact.signer())?;
        let line =
            std::iter::successors(group.get(&carrier.head), |it| group.get(it.parents().first()?));
        line.take(MAX_NEW_GROUP_FACTS).any(|it| it.id() == fact.id()).then_some(carrier)
    }
}
