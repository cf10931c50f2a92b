//! An out device's entries count only on the chain that ends at its cut (D2).

use std::collections::BTreeMap;

use lanternpost_crypto::Hash;
use lanternpost_identity::sabotage::{Rule, broken};
use lanternpost_identity::{AccountId, DeviceId};
use lanternpost_wire::{Answer, Body, ChatId, Proof, Request, Tip, chain_hash};
use serde::{Deserialize, Serialize};

use super::chain::{ChainId, Signed};
use super::facts::{Author, Standing};
use super::held::{Wait, Waiter};
use super::intake::vouched;
use super::log::Lane;
use super::tables::Table;
use super::{Chats, Tag};
use crate::storage::{Db, Key};
use crate::{Ctx, Lost};

/// How many waiting entries are read at a time while following a chain to its cut.
const LINK_ROWS: usize = 256;
/// How many cuts, each by a device that is itself out, are followed for one proof.
const MAX_PROOF_DEPTH: u32 = 4096;
const MAX_LEADS: usize = 16_384;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Cut {
    pub tip: Tip,
    pub seq: u64,
    by: Author,
    /// Whether its author's own chain has accepted it.
    chained: bool,
}

/// The cuts looked up in this batch.
#[derive(Default)]
pub(super) struct Cuts(BTreeMap<(ChatId, AccountId, DeviceId), Option<Cut>>);

impl Cuts {
    fn get(&mut self, db: &Db, chat: ChatId, account: AccountId, device: DeviceId) -> Option<Cut> {
        let load = || db.get(&Table::Cuts.of(chat).bytes(&account.0).bytes(&device.0));
        *self.0.entry((chat, account, device)).or_insert_with(load)
    }

    fn put(&mut self, db: &mut Db, chat: ChatId, device: DeviceId, cut: Cut) {
        db.put(Table::Cuts.of(chat).bytes(&cut.by.account.0).bytes(&device.0), &cut);
        self.0.insert((chat, cut.by.account, device), Some(cut));
    }

    pub fn clear(&mut self) {
        self.0.clear();
    }
}

impl Cut {
    fn counts(&self, cx: &mut Ctx) -> bool {
        self.chained || self.by.standing(cx) == Standing::Member
    }
}

/// One step of proving that an entry leads to a cut, without reading the entries between them.
#[derive(Clone, Copy, Debug)]
pub(crate) struct ProofStep {
    chat: ChatId,
    /// The chain that waits, or `None` if an outbox waits for a change of members.
    chain: Option<ChainId>,
    /// The last entry of that chain that is held, or that change.
    held: Tip,
    account: AccountId,
    /// The entry to be shown to lead to its device's cut: `held`, or a cut by an out device.
    device: DeviceId,
    from: Tip,
    depth: u32,
}

/// The cut that an entry has been shown to lead to: who wrote it, and where in that device's chain.
#[derive(Clone, Copy)]
struct Lead {
    by: Author,
    at: Tip,
}

/// The steps that have been checked. The proofs of an account's past devices all run through the
/// same later cuts, and would otherwise each fetch them again.
#[derive(Default)]
pub(super) struct Leads(BTreeMap<(ChatId, AccountId, DeviceId, Hash), Lead>);

impl Leads {
    fn get(&self, step: &ProofStep) -> Option<Lead> {
        self.0.get(&(step.chat, step.account, step.device, step.from.hash)).copied()
    }

    fn insert(&mut self, step: &ProofStep, lead: Lead) {
        if self.0.len() == MAX_LEADS {
            self.0.clear();
        }
        // A first step starts from a waiting entry, which no other proof passes through.
        if step.depth > 0 {
            self.0.insert((step.chat, step.account, step.device, step.from.hash), lead);
        }
    }

    fn forget(&mut self, step: &ProofStep) {
        self.0.retain(|&(chat, account, ..), _| (chat, account) != (step.chat, step.account));
    }
}

impl Chats {
    pub(super) fn note_cut(&mut self, cx: &mut Ctx, signed: &Signed, chained: bool) {
        let entry = &signed.stored.entry;
        let Body::Cut { device, tip } = entry.body else { return };
        let known = self.cuts.get(&cx.db, entry.chat, entry.account, device);
        let stays = known.is_some_and(|known| known.chained || !chained && known.counts(cx));
        if device != entry.device && !stays {
            let cut = Cut { tip, seq: signed.stored.seq, by: Author::of(entry), chained };
            self.cuts.put(&mut cx.db, entry.chat, device, cut);
            self.held.wake_chains(entry.chat);
        }
    }

    pub(super) fn counting_cut(&mut self, cx: &mut Ctx, chat: ChatId, of: &Author) -> Option<Cut> {
        self.cuts.get(&cx.db, chat, of.account, of.device).filter(|cut| cut.counts(cx))
    }

    /// Whether an out device signed its entry `n` after its cut.
    pub(super) fn is_past_cut(&mut self, cx: &mut Ctx, chat: ChatId, of: &Author, n: u64) -> bool {
        !broken(Rule::D2) && self.counting_cut(cx, chat, of).is_some_and(|cut| n > cut.tip.n)
    }

    /// Whether an out device's chain has been accepted up to exactly its cut.
    pub(super) fn has_reached_cut(&mut self, cx: &mut Ctx, chat: ChatId, of: &Author) -> bool {
        let id = ChainId::live(chat, of.device);
        self.counting_cut(cx, chat, of).is_some_and(|cut| {
            let mut lanes = [Lane::Live, Lane::Backfill].into_iter();
            lanes.any(|lane| self.chains.get(&cx.db, id.in_lane(lane)).tip == cut.tip)
        })
    }

    /// Holds back the next entry of a chain unless D2 lets it count.
    pub(super) fn check_cut(
        &mut self,
        cx: &mut Ctx,
        id: ChainId,
        signed: &Signed,
        standing: Standing,
    ) -> Result<(), Wait> {
        let author = Author::of(&signed.stored.entry);
        let here = signed.tip();
        if broken(Rule::D2)
            || self.held.get(Waiter::Chain(id)).is_some_and(|it| it.proved >= here.n)
        {
            return Ok(());
        }
        let cut = self.cuts.get(&cx.db, id.chat, author.account, author.device);
        if standing == Standing::Member {
            // A cut for a member means that facts are missing.
            let is_cut = |cut: Cut| here.n > cut.tip.n && cut.by.standing(cx) != Standing::Stranger;
            return if cut.is_some_and(is_cut) { Err(Wait::Facts(author.account)) } else { Ok(()) };
        }
        // What the live lane accepted vouches for the history before it.
        let anchor = match id.lane {
            Lane::Live => None,
            Lane::Backfill => {
                let live = self.chains.get(&cx.db, id.in_lane(Lane::Live));
                live.anchor.filter(|_| live.account == author.account)
            }
        };
        let ends = [anchor, cut.filter(|cut| cut.counts(cx)).map(|cut| cut.tip)];
        if ends.contains(&Some(here)) || ends != [None; 2] && self.link(cx, id, here, &ends) {
            return Ok(());
        }
        match cut.map(|cut| cut.by.standing(cx)) {
            Some(Standing::Unknown) => Err(Wait::Facts(author.account)),
            _ => {
                let by_proof = self.rosters.get(&cx.db, id.chat).has_ever_left(&cx.me().account);
                Err(Wait::Cut { of: author, by_proof })
            }
        }
    }

    /// Follows the waiting entries from `first` for as long as each hashes to the next, and says
    /// whether they reach one of `ends`.
    fn link(&mut self, cx: &Ctx, id: ChainId, first: Tip, ends: &[Option<Tip>]) -> bool {
        let Some(held) = self.held.get(Waiter::Chain(id)) else { return false };
        let is_short = |linked: &Tip| ends.iter().flatten().all(|end| linked.n <= end.n);
        let mut linked = held.linked.filter(|it| it.n >= first.n && is_short(it)).unwrap_or(first);
        let mut rows = Vec::new().into_iter();
        while !ends.contains(&Some(linked)) {
            if rows.len() == 0 {
                rows = id.parked(&cx.db, linked.n.saturating_add(1), LINK_ROWS).into_iter();
            }
            match rows.next().filter(|next| next.follows(&linked)) {
                Some(next) => linked = next.tip(),
                None => break,
            }
        }
        held.linked = Some(linked);
        if ends.contains(&Some(linked)) {
            held.proved = linked.n;
        }
        held.proved >= first.n
    }

    /// Asks for the part of a chain that was written while this account was no member.
    pub(super) fn ask_proof(&mut self, cx: &mut Ctx, chain: ChainId, author: &Author, from_n: u64) {
        let Some(first) = chain.parked(&cx.db, from_n, 1).pop() else { return };
        self.link(cx, chain, first.tip(), &[]);
        let held =
            self.held.get(Waiter::Chain(chain)).and_then(|it| it.linked).unwrap_or(first.tip());
        ProofStep { chain: Some(chain), ..ProofStep::first(chain.chat, author, held) }.ask(cx);
    }

    pub(super) fn on_proof(
        &mut self,
        cx: &mut Ctx,
        mut step: ProofStep,
        answer: Result<Answer, Lost>,
    ) {
        let answered = answer.is_ok();
        let mut lead = match answer {
            Ok(Answer::Proof(proof)) => step.check(cx, *proof),
            _ => None,
        };
        lead.into_iter().for_each(|lead| self.held.leads.insert(&step, lead));
        loop {
            match lead.map(|lead| (lead.by.standing(cx), lead)) {
                Some((Standing::Out, Lead { by, at })) if step.depth < MAX_PROOF_DEPTH => {
                    step = ProofStep { device: by.device, from: at, depth: step.depth + 1, ..step };
                    lead = self.held.leads.get(&step);
                    if lead.is_none() {
                        return step.ask(cx);
                    }
                    continue;
                }
                Some((Standing::Member, _)) => self.take_proved(cx, &step),
                Some((Standing::Unknown, lead)) => {
                    // The epoch may be one that a node made up.
                    self.held.leads.forget(&step);
                    cx.want_facts(lead.by.account);
                }
                // A node may have led the way to a dead end, where another would not.
                _ if answered => self.held.leads.forget(&step),
                _ => {}
            }
            break;
        }
        match step.chain {
            Some(chain) => self.held.probed(cx, Waiter::Chain(chain), answered),
            None => self.outboxes.get_mut(&step.chat).into_iter().for_each(|it| it.asking = false),
        }
    }

    fn take_proved(&mut self, cx: &mut Ctx, step: &ProofStep) {
        let Some(chain) = step.chain else {
            cx.db.put(proved_key(step.chat, &step.held.hash), &());
            return self.held.wake(Waiter::Roster(step.chat));
        };
        let still = self.held.get(Waiter::Chain(chain)).filter(|it| it.linked == Some(step.held));
        still.into_iter().for_each(|held| held.proved = step.held.n);
    }
}

/// Whether a proof has shown that the change of members with this hash leads to a cut.
pub(super) fn is_proved(db: &Db, chat: ChatId, change: &Hash) -> bool {
    db.get::<()>(&proved_key(chat, change)).is_some()
}

fn proved_key(chat: ChatId, change: &Hash) -> Key {
    Table::Proved.of(chat).bytes(&change.0)
}

impl ProofStep {
    /// The first step from the entry `held` of an out device.
    pub(super) fn first(chat: ChatId, of: &Author, held: Tip) -> Self {
        let Author { account, device, .. } = *of;
        Self { chat, chain: None, held, account, device, from: held, depth: 0 }
    }

    pub(super) fn ask(self, cx: &mut Ctx) {
        let (chat, device, after_n) = (self.chat, self.device, self.from.n);
        cx.request(Tag::Proof(Box::new(self)), Request::Proof { chat, device, after_n });
    }

    /// The cut in `proof`, if it is signed and the digests lead to it.
    fn check(&self, cx: &mut Ctx, proof: Proof) -> Option<Lead> {
        let hash =
            proof.digests.iter().fold(self.from.hash, |hash, digest| chain_hash(&hash, digest));
        let tip = Tip { n: self.from.n.checked_add(proof.digests.len() as u64)?, hash };
        let cut = vouched(cx, self.chat, vec![proof.cut?]).pop()?;
        let entry = &cut.stored.entry;
        let fits = entry.account == self.account
            && entry.device != self.device
            && entry.body == Body::Cut { device: self.device, tip };
        fits.then(|| Lead { by: Author::of(entry), at: cut.tip() })
    }
}
