//! Writing key records: a conversation's first key, and each that replaces it (K3, S5).

use std::collections::{BTreeMap, BTreeSet};
use std::thread;

use lanternpost_crypto::{Hash, KemPublic, Seal, Secret};
use lanternpost_group::{Fact, FactId, State};
use lanternpost_identity::AccountId;
use lanternpost_wire::{Body, Denial, KeyRecord, Origin, RosterEntry};
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;

use super::Sender;
use super::compose::{Parts, Question, Stop, bid, is_unknown};
use super::job::Task;
use super::names::names;
use super::outbox::RekeyTurn;
use crate::chat::chains::proof::THE_CHAIN_END;
use crate::chat::common::facts::{self, Safety};
use crate::chat::keys::cipher::{self, Channel};
use crate::chat::membership::Warrant;
use crate::{Ctx, Error};

/// In a larger group a key record is costly enough to ask the store whose turn it is.
const SMALL_GROUP_ACCOUNTS: usize = 16;
const SEALS_PER_THREAD: usize = 250;

/// Whom a key record is for.
struct Plan<'a> {
    origin: Origin,
    members: Vec<AccountId>,
    /// Those of them whom the store may not know here yet.
    added: &'a [AccountId],
    heads: &'a [FactId],
    title: Option<Hash>,
}

impl Sender<'_> {
    /// A record that changes no member. Adds an old group's first fact to `facts`, if that has to go with it.
    pub(super) fn rekey(&mut self, cx: &mut Ctx, facts: &mut Vec<Fact>) -> Result<Parts, Stop> {
        let direct =
            |members| Plan { origin: Origin::Direct, members, added: &[], heads: &[], title: None };
        match (self.check_members(cx), &self.outbox.founding) {
            (Err(Stop::Rekey), Some(founding)) => {
                let accounts = founding.accounts.clone();
                return self.record(cx, Plan { added: &accounts, ..direct(accounts.clone()) });
            }
            (checked, _) => checked?,
        }
        let roster = &self.members.roster;
        let is_large = roster.member_count() > SMALL_GROUP_ACCOUNTS;
        if is_large && self.outbox.store.turn != RekeyTurn::Ours {
            if self.outbox.store.turn == RekeyTurn::Stale || roster.is_outdated() {
                return Ok(bid(self.generation(cx)));
            }
            if !self.outbox.store.opened {
                return Err(self.ask(cx, Question::State));
            }
        }
        // A marker that has come since this job began voids what the store had said of the epochs.
        let knows_epochs = self.outbox.store.opened || self.outbox.store.turn == RekeyTurn::Ours;
        if self.log.stale_seq > roster.seq && !knows_epochs && !facts::plays_thief(cx) {
            return Err(self.ask(cx, Question::State));
        }
        let seated = roster.seats.iter().map(|seat| seat.account).collect();
        match self.members.store_state(&cx.db) {
            Some((state, import)) => {
                facts.extend(import);
                self.group_record(cx, &state, &[])
            }
            None => self.record(cx, direct(seated)),
        }
    }

    /// As [`rekey`](Self::rekey), but only if the store says that the generation is stale.
    pub(super) fn renew(&mut self, cx: &mut Ctx, facts: &mut Vec<Fact>) -> Result<Parts, Stop> {
        // A job behind it will write the record if one is needed, and must not wait otherwise.
        if self.outbox.jobs.len() > 1
            || self.outbox.store.opened && self.outbox.store.turn == RekeyTurn::Unknown
        {
            return Err(Stop::Needless);
        }
        if self.outbox.store.turn == RekeyTurn::Unknown {
            self.check_members(cx)?;
            return Err(self.ask(cx, Question::State));
        }
        self.rekey(cx, facts)
    }

    /// A record for the members of `state`, of whom the user has just `added` some.
    pub(super) fn group_record(
        &mut self,
        cx: &mut Ctx,
        state: &State,
        added: &[AccountId],
    ) -> Result<Parts, Stop> {
        let newcomers: BTreeSet<_> = added.iter().collect();
        self.check_no_outsider(cx, state.members().filter(|it| !newcomers.contains(it)))?;
        self.check_no_doubt(cx, state)?;
        // The shard does not follow this account if a restore had lost it.
        let me = Some(cx.me().account).filter(|me| self.members.roster.awaits_seat(me));
        let added = &[added, me.as_slice()].concat();
        let (origin, members) =
            (state.origin().ok_or(Denial::NoSuchChat)?, state.members().collect());
        self.record(cx, Plan { origin, members, added, heads: state.heads(), title: state.title() })
    }

    /// Stops if the store counts someone among `readers` whom this device knows to be out (D7).
    /// One whose account the store has lost gets no seat, and so stops nothing.
    fn check_no_outsider(
        &mut self,
        cx: &mut Ctx,
        readers: impl Iterator<Item = AccountId>,
    ) -> Result<(), Stop> {
        let seatable = self.outbox.store.seatable.as_ref();
        let readers = readers.filter(|it| seatable.is_none_or(|all| all.contains(it)));
        let outsiders = self.members.outsiders(&cx.db, readers);
        if outsiders.is_empty() {
            return Ok(());
        }
        self.outbox.obstacle = Error::refused(format!(
            "the cluster has lost changes to this group, and counts {} as in it; an admin can remove them, or add them again",
            names(cx, &outsiders)
        ));
        Err(self
            .ask(cx, if self.outbox.store.opened { Question::Records } else { Question::State }))
    }

    /// Stops if building on `state` would vouch for someone whom a thief may have added (D2).
    pub(super) fn check_no_doubt(&mut self, cx: &mut Ctx, state: &State) -> Result<(), Stop> {
        let Some(doubt) = self.members.doubt(cx, self.chains, Warrant::OwnSight) else {
            return Ok(());
        };
        let vouched = match self.outbox.jobs.front().map(|job| &job.task) {
            Some(Task::Vouch(accounts)) => &accounts[..],
            _ => &[],
        };
        let is_open = |it: &AccountId| state.is_member(it) && !vouched.contains(it);
        // An old change may also have removed someone, so only the user's word lets it pass.
        let old = self
            .members
            .old_newcomers(&cx.db)
            .filter(|all| all.iter().any(|it| state.is_member(it)));
        let staying =
            doubt.accounts.or(old).map(|all| Vec::from_iter(all.into_iter().filter(is_open)));
        let remedy = match staying {
            Some(staying) if staying.is_empty() => return Ok(()),
            Some(staying) => format!(
                ", or an admin removes {}; if the admin confirms having added them, you can vouch for them with `group vouch`",
                names(cx, &staying)
            ),
            None => String::new(),
        };
        let (cause, question) = match doubt.entry {
            Some((author, THE_CHAIN_END)) => (
                "nothing shows when; that ends once its removal has finished, or a member who saw the change writes here",
                Question::Proof(author, THE_CHAIN_END),
            ),
            Some((author, tip)) => (
                "its removal has not finished; that ends once another device of that account connects",
                Question::Proof(author, tip),
            ),
            None => (
                "the cluster has lost what shows when; that ends once a member who saw it writes here",
                Question::Records,
            ),
        };
        self.outbox.obstacle =
            Error::refused(format!("a removed device changed this group, and {cause}{remedy}"));
        Err(self.ask(cx, question))
    }

    fn record(&mut self, cx: &mut Ctx, plan: Plan<'_>) -> Result<Parts, Stop> {
        let (chat, me) = (self.chat, cx.me().account);
        let roster = self.seats(cx, &plan)?;
        let previous = self.generation(cx);
        let channel = Channel { chat, generation: previous + 1 };
        let epoch = roster.iter().find(|seat| seat.account == me).ok_or(Denial::NotInChat)?.epoch;
        let root = facts::root_at(cx, me, epoch).ok_or(Stop::Wait)?;
        let Some(secret) = cx.keyring().secret(&cx.db, epoch) else {
            // It is on its way, or spoiled, and then a rotation will publish another.
            if previous == 0 && plan.added.contains(&me) {
                // A conversation has no state until it is founded.
                self.outbox.store.epochs.remove(&me);
                return Err(self.ask(cx, Question::Register(vec![me])));
            }
            return Err(self.ask(cx, Question::State));
        };
        let roster_digest = cipher::roster_digest(&roster);
        let key = channel.derive(&secret, &root, &roster_digest);
        let others = roster.iter().filter(|seat| seat.account != me);
        let readers = others
            .map(|seat| Some((seat.account, facts::epoch_key(cx, seat.account, seat.epoch)?)));
        let readers: Vec<_> = readers.collect::<Option<_>>().ok_or(Stop::Wait)?;
        let seals = seal_all(channel, &key, &readers, &mut cx.rng);
        let mut seated = self.members.roster.seats.iter();
        let stays: BTreeSet<_> = roster.iter().map(|seat| seat.account).collect();
        let before = &self.members.roster;
        let may_link = roster.iter().all(|seat| !before.is_absent_before(&seat.account, u64::MAX))
            && !seated.any(|seat| stays.contains(&seat.account) && is_unknown(cx, seat));
        let earlier = may_link.then(|| self.keys.get(cx, previous).ok()).flatten();
        self.members.read_title(cx, self.keys);
        let record = KeyRecord {
            generation: channel.generation,
            origin: plan.origin,
            roster,
            heads: plan.heads.to_vec(),
            added: if plan.heads.is_empty() { plan.added.to_vec() } else { Vec::new() },
            removed: Vec::new(),
            restated: Vec::new(),
            commitment: cipher::commitment(&key, &roster_digest),
            previous: earlier.map(|earlier| channel.link(&key, &earlier, &mut cx.rng)),
            info: self.members.seal_title(cx, (channel, &key), plan.title),
        };
        let is_plain =
            self.members.roster.facts().map_or(&[][..], |view| view.state.heads()) == plan.heads;
        if is_plain && self.members.roster.keeps_members(&record) {
            self.outbox.ahead = Some((channel.generation, key));
        }
        Ok((Body::Key(Box::new(record)), seals))
    }

    /// Seats every member at its published epoch, which must be safe by the facts held (D3).
    fn seats(&mut self, cx: &mut Ctx, plan: &Plan<'_>) -> Result<Vec<RosterEntry>, Stop> {
        if !self.outbox.awaited.is_empty() || self.outbox.asking || self.fetch.is_reading_control()
        {
            return Err(Stop::Wait);
        }
        let store = &self.outbox.store;
        let mut unregistered = store.unregistered.clone();
        unregistered
            .extend(plan.added.iter().filter(|account| !store.epochs.contains_key(account)));
        if !unregistered.is_empty() {
            unregistered.sort_unstable();
            unregistered.dedup();
            return Err(self.ask(cx, Question::Register(unregistered)));
        }
        let seated = &self.members.roster.seats;
        let mut epochs: BTreeMap<_, _> =
            seated.iter().map(|seat| (seat.account, seat.epoch)).collect();
        epochs.extend(&store.epochs);
        // The store says whose accounts it has lost, and the epochs of those whom no record has seated.
        let (seatable, mut members) = (
            store.seatable.as_ref().filter(|_| plan.origin != Origin::Direct),
            plan.members.clone(),
        );
        members.retain(|it| seatable.is_none_or(|all| all.contains(it)) || plan.added.contains(it));
        let (mut seats, mut outdated) = (Vec::with_capacity(members.len()), Vec::new());
        for account in members {
            let Some(&epoch) = epochs.get(&account) else {
                return Err(self.ask(cx, Question::State));
            };
            match facts::safety(cx, account, epoch) {
                Safety::Safe => {}
                Safety::Unsafe if facts::plays_thief(cx) => {}
                Safety::Unsafe => outdated.push(account),
                Safety::NoFacts | Safety::Unknown => _ = self.await_facts(cx, account),
                Safety::Upgrade => return Err(self.stop_for_upgrade(cx, account)),
            }
            seats.push(RosterEntry { account, epoch, admin: false });
        }
        if outdated.iter().any(|account| plan.added.contains(account)) {
            self.outbox.store.epochs.retain(|account, _| !outdated.contains(account));
            return Err(self.ask(cx, Question::Register(outdated)));
        }
        if !outdated.is_empty() {
            if self.outbox.store.opened {
                self.outbox.obstacle = Error::refused(format!(
                    "a member ({}) removed a device, and the store has not published its new key",
                    names(cx, &outdated)
                ));
            }
            return Err(self.ask(cx, Question::State));
        }
        if self.outbox.awaited.is_empty() { Ok(seats) } else { Err(Stop::Wait) }
    }
}

/// Seals `key` to every reader. A large group's seals are shared among a few threads, whose
/// randomness is drawn from `rng` first, so that the result does not depend on their timing.
fn seal_all(
    channel: Channel,
    key: &Secret,
    readers: &[(AccountId, KemPublic)],
    rng: &mut ChaCha20Rng,
) -> Vec<(AccountId, Seal)> {
    let seal = |readers: &[(AccountId, KemPublic)], mut rng: ChaCha20Rng| -> Vec<_> {
        readers.iter().map(|(account, to)| (*account, channel.seal(key, to, &mut rng))).collect()
    };
    let mut shares =
        readers.chunks(SEALS_PER_THREAD).map(|share| (share, ChaCha20Rng::from_rng(rng)));
    if cfg!(target_family = "wasm") {
        return shares.flat_map(|(share, rng)| seal(share, rng)).collect();
    }
    #[expect(clippy::disallowed_methods, reason = "a browser has returned")]
    thread::scope(|scope| {
        let own = shares.next();
        let others: Vec<_> =
            shares.map(|(share, rng)| scope.spawn(move || seal(share, rng))).collect();
        let mut seals = own.map(|(share, rng)| seal(share, rng)).unwrap_or_default();
        for other in others {
            seals.extend(other.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)));
        }
        seals
    })
}
