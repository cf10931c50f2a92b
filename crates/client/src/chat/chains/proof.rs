//! Showing that an out device's entry leads to its chain end, without reading the entries between (D2).
//!
//! The store gives the digests of those entries, and the chain end. If the chain end's author is itself out,
//! the same is then asked of that entry, until a present device is reached. A long chain comes
//! in pages, from the chain end backwards, each of which must hash to the start of the one before.
//!
//! Once an account has left, its devices write only cuts there, so most such steps need no digests.
//! The chain ends of all its out devices are therefore fetched side by side, and the way is found among them.

use std::collections::{BTreeMap, BTreeSet};

use lanternpost_crypto::Hash;
use lanternpost_identity::{AccountId, DeviceId};
use lanternpost_wire::{Body, ChainPlace, ChatId, GroupFactId, Proof, Request, Tip, chain_hash};

use super::signed::vouched;
use crate::Ctx;
use crate::calls::{ProofStep, Waiter};
use crate::chat::common::facts::{self, Author, AuthorStatus};
use crate::chat::common::tables::Table;
use crate::storage::{Db, Key};

/// How many cuts, each by a device that is itself out, are followed for one proof.
const MAX_PROOF_DEPTH: u32 = 4096;
const MAX_CACHED_STEPS: usize = 16_384;
/// How many cuts are fetched ahead at once.
const MAX_AHEAD: usize = 128;
/// The start of a step that asks for a chain end alone.
const PAST_THE_END: u64 = u64::MAX;
/// In place of an entry that is held, has the device's cut itself proved.
pub const THE_CHAIN_END: Tip = Tip { n: PAST_THE_END, hash: Hash([0; 32]) };

/// Where an answer leaves a proof.
pub enum ProofOutcome {
    Proved,
    /// This is to be asked next.
    Next(ProofStep),
    /// The same, for an earlier part of the same chain.
    Page(ProofStep),
    /// The chain end names an epoch of this account whose fact has not come.
    NeedsFacts(AccountId),
    /// The store showed no way to a chain end.
    DeadEnd,
}

/// The chain end that an entry has been shown to lead to: who wrote it, and where in that device's chain.
#[derive(Clone, Copy)]
struct ChainEndEntry {
    by: Author,
    at: Tip,
    last_fact: Option<GroupFactId>,
}

/// The steps that have been checked in one conversation. The proofs of an account's past devices
/// all run through the same later chain ends, and would otherwise each fetch them again.
#[derive(Default)]
pub struct ProofCache {
    steps: BTreeMap<(AccountId, DeviceId, Hash), ChainEndEntry>,
    /// The devices whose chain ends have been asked for ahead, and those of them that are unanswered.
    asked: BTreeSet<DeviceId>,
    awaited: BTreeSet<DeviceId>,
    /// Proofs that go on once those have been answered.
    paused: Vec<(Waiter, ProofStep)>,
}

impl ProofStep {
    /// The first step from the entry `held` of an out device.
    pub fn first(chat: ChatId, account: AccountId, device: DeviceId, held: Tip) -> Self {
        Self { chat, held, account, device, from: held, depth: 0, reached: None }
    }

    pub fn request(&self) -> Request {
        let until = self.reached.map(|(place, _)| place);
        Request::Proof { chat: self.chat, device: self.device, after_n: self.from.n, until }
    }

    /// If it asked for [`THE_CHAIN_END`], the step from the very tip that the chain end in `proof` names.
    pub fn settle(self, proof: &Proof) -> Self {
        match proof
            .cut
            .as_ref()
            .filter(|_| self.held == THE_CHAIN_END)
            .map(|it| (&it.entry, &it.entry.body))
        {
            Some((cut, &Body::ChainEnd { tip, .. })) => {
                Self { held: Tip { n: cut.n, hash: cut.hash() }, from: tip, ..self }
            }
            _ => self,
        }
    }

    /// Whether it only fetches a chain end ahead of need.
    pub fn is_ahead(&self) -> bool {
        self.depth > 0 && self.held.n == 0
    }

    /// The chain end in `proof` and the tip that it names, if it is signed and the digests lead to it, or to
    /// what has been reached from it.
    fn check(&self, cx: &mut Ctx, proof: Proof) -> Option<(ChainEndEntry, Tip)> {
        let start = proof.rest.map_or(self.from, |rest| rest.tip);
        let hash = proof.digests.iter().fold(start.hash, |hash, digest| chain_hash(&hash, digest));
        let tip = Tip { n: start.n.checked_add(proof.digests.len() as u64)?, hash };
        let (expected, end) = self.reached.map_or((tip, tip), |(place, end)| (place.tip, end));
        let gets_nearer = proof.rest.is_none() || (self.from.n < start.n && start.n < tip.n);
        let cut = vouched(cx, self.chat, vec![proof.cut?]).pop()?;
        let entry = &cut.stored.entry;
        let Body::ChainEnd { device, tip: named, last_fact } = entry.body else { return None };
        let fits = tip == expected
            && gets_nearer
            && entry.account == self.account
            && entry.device != self.device
            && (device, named) == (self.device, end);
        fits.then(|| (ChainEndEntry { by: Author::of(entry), at: cut.tip(), last_fact }, end))
    }

    fn cache_key(&self) -> (AccountId, DeviceId, Hash) {
        (self.account, self.device, self.from.hash)
    }
}

impl ProofCache {
    /// The steps that fetch the chain ends which may lie beyond `step`: those of the out devices that joined
    /// after its own.
    pub fn look_ahead(&mut self, cx: &mut Ctx, step: &ProofStep) -> Vec<ProofStep> {
        let Some(journal) = facts::journal(cx, step.account) else { return Vec::new() };
        let later = journal
            .devices()
            .into_iter()
            .map(|it| it.id)
            .skip_while(|it| *it != step.device)
            .skip(1);
        let wanted = later.filter(|it| journal.is_out(*it) && self.asked.insert(*it));
        let devices: Vec<_> = wanted.take(MAX_AHEAD).collect();
        self.awaited.extend(&devices);
        let (held, from) = (Tip::default(), Tip { n: PAST_THE_END, ..Tip::default() });
        devices
            .into_iter()
            .map(|device| ProofStep { held, device, from, reached: None, ..*step })
            .collect()
    }

    /// Says whether `step` is kept until the chain ends that are on their way have come.
    pub fn pause(&mut self, waiter: Waiter, step: ProofStep) -> bool {
        let must_wait = !self.awaited.is_empty();
        self.paused.extend(must_wait.then_some((waiter, step)));
        must_wait
    }

    /// Takes a chain end that was fetched ahead, and returns the proofs that may now go on. It is checked as
    /// the step from the very tip that it names.
    pub fn take_ahead(
        &mut self,
        cx: &mut Ctx,
        step: ProofStep,
        proof: Option<Proof>,
    ) -> Vec<(Waiter, ProofStep)> {
        if let Some(proof) = proof
            && let Some(&Body::ChainEnd { tip, .. }) = proof.cut.as_ref().map(|cut| &cut.entry.body)
            && let step = (ProofStep { from: tip, ..step })
            && proof.rest.is_none()
            && let Some((cut, _)) = step.check(cx, proof)
        {
            self.remember(&step, cut);
        }
        self.awaited.remove(&step.device);
        if self.awaited.is_empty() { std::mem::take(&mut self.paused) } else { Vec::new() }
    }

    /// Takes the store's answer to `step`, and goes on through the steps that are known.
    pub fn follow(&mut self, cx: &mut Ctx, step: ProofStep, proof: Proof) -> ProofOutcome {
        let (rest, key) = (proof.rest, Table::ProofProgress.of(step.chat).bytes(&step.device.0));
        let checked = step.check(cx, proof);
        if let Some((place, (_, end))) = rest.zip(checked) {
            // An earlier try may have come further, and a process may not live to see a whole proof.
            let is_further = |it: &(ChainPlace, Tip)| {
                it.1 == end && (step.from.n + 1..place.tip.n).contains(&it.0.tip.n)
            };
            let reached = cx.db.get(&key).filter(is_further).unwrap_or((place, end));
            cx.db.put(key, &reached);
            return ProofOutcome::Page(ProofStep { reached: Some(reached), ..step });
        }
        if step.reached.is_some() {
            cx.db.delete(key);
        }
        let Some((cut, _)) = checked else { return self.dead_end(&step) };
        // A first step starts from a waiting entry, which no other proof passes through.
        if step.depth > 0 {
            self.remember(&step, cut);
        } else if step.held == cut.at {
            cx.db.put(
                chain_end_key(step.chat, step.account, step.device),
                &(cut.at.hash, cut.last_fact),
            );
        }
        self.go_on(cx, step, cut)
    }

    /// Goes on from a step that was paused.
    pub fn resume(&mut self, cx: &mut Ctx, step: ProofStep) -> ProofOutcome {
        let known = self.steps.get(&step.cache_key()).copied();
        known.map_or(ProofOutcome::Next(step), |cut| self.go_on(cx, step, cut))
    }

    fn remember(&mut self, step: &ProofStep, cut: ChainEndEntry) {
        if self.steps.len() == MAX_CACHED_STEPS {
            self.steps.clear();
        }
        self.steps.insert(step.cache_key(), cut);
    }

    fn go_on(&mut self, cx: &mut Ctx, mut step: ProofStep, mut cut: ChainEndEntry) -> ProofOutcome {
        loop {
            match cut.by.status(cx) {
                AuthorStatus::Member => return ProofOutcome::Proved,
                AuthorStatus::Out if step.depth < MAX_PROOF_DEPTH => {
                    let (device, depth) = (cut.by.device, step.depth + 1);
                    step = ProofStep { device, from: cut.at, depth, reached: None, ..step };
                    match self.steps.get(&step.cache_key()) {
                        Some(known) => cut = *known,
                        None => return ProofOutcome::Next(step),
                    }
                }
                AuthorStatus::Unknown => {
                    // The epoch may be one that a node made up.
                    self.dead_end(&step);
                    return ProofOutcome::NeedsFacts(step.account);
                }
                AuthorStatus::Out | AuthorStatus::Stranger => return self.dead_end(&step),
            }
        }
    }

    /// A node may have led the way here, where another would not, so the way is forgotten.
    fn dead_end(&mut self, step: &ProofStep) -> ProofOutcome {
        self.steps.retain(|(account, ..), _| *account != step.account);
        ProofOutcome::DeadEnd
    }
}

/// Notes that the change of members with this hash leads to a chain end.
pub fn note_proved(db: &mut Db, chat: ChatId, change: &Hash) {
    db.put(proved_key(chat, change), &());
}

pub fn is_proved(db: &Db, chat: ChatId, change: &Hash) -> bool {
    db.get::<()>(&proved_key(chat, change)).is_some()
}

/// The fact that the chain end of a device names, if any. `None` until that chain end has been proved.
pub fn last_fact(db: &Db, chat: ChatId, of: &Author) -> Option<Option<GroupFactId>> {
    let (cut, fact) =
        db.get::<(Hash, Option<GroupFactId>)>(&chain_end_key(chat, of.account, of.device))?;
    is_proved(db, chat, &cut).then_some(fact)
}

/// A thief can take a stolen key into its own account, and cut it there.
fn chain_end_key(chat: ChatId, account: AccountId, device: DeviceId) -> Key {
    Table::Proved.of(chat).bytes(&account.0).bytes(&device.0)
}

fn proved_key(chat: ChatId, change: &Hash) -> Key {
    Table::Proved.of(chat).bytes(&change.0)
}
