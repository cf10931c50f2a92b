//! Writing key records: founding a conversation, replacing its key, changing its members (K3, S5).

use std::collections::{BTreeMap, BTreeSet};
use std::thread;

use lanternpost_crypto::{KemPublic, Seal, Secret};
use lanternpost_identity::AccountId;
use lanternpost_wire::{Body, Denial, KeyRecord, Members, Origin, Seat};
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;

use super::Sender;
use super::compose::{Parts, Question, Stop, bid};
use super::outbox::RekeyTurn;
use crate::chat::common::facts::{self, Safety};
use crate::chat::keys::cipher::{self, Channel};
use crate::chat::repair::members::{Act, ReplayStep};
use crate::{Ctx, Error};

/// In a larger group a key record is costly enough to ask the store whose turn it is.
const SMALL_GROUP_ACCOUNTS: usize = 16;
const SEALS_PER_THREAD: usize = 250;

/// A key record's effect on the members.
struct Plan {
    members: Members,
    added: Vec<AccountId>,
    removed: Vec<AccountId>,
    restated: Vec<AccountId>,
}

impl Plan {
    fn keeping(members: Members) -> Self {
        Self { members, added: Vec::new(), removed: Vec::new(), restated: Vec::new() }
    }
}

impl Sender<'_> {
    pub(super) fn rekey(&mut self, cx: &mut Ctx) -> Result<Parts, Stop> {
        match (self.check_members(cx), &self.outbox.founding) {
            (Err(Stop::Rekey), Some(founding)) => {
                return self.found(cx, founding.origin, founding.accounts.clone());
            }
            (checked, _) => checked?,
        }
        let roster = &self.members.roster;
        if roster.seats.len() > SMALL_GROUP_ACCOUNTS && self.outbox.store.turn != RekeyTurn::Ours {
            if self.outbox.store.turn == RekeyTurn::Stale || !roster.leavings.is_empty() {
                return Ok(bid(roster.generation));
            }
            if !self.outbox.store.opened {
                return Err(self.ask(cx, Question::State));
            }
        }
        self.reseat(cx)
    }

    /// A record that changes no member.
    fn reseat(&mut self, cx: &mut Ctx) -> Result<Parts, Stop> {
        let roster = &self.members.roster;
        let members = roster.members(u64::MAX).ok_or(Denial::NoSuchChat)?;
        self.record(cx, Plan::keeping(members))
    }

    /// As [`rekey`](Self::rekey), but only if the store says that the generation is stale.
    pub(super) fn renew(&mut self, cx: &mut Ctx) -> Result<Parts, Stop> {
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
        self.rekey(cx)
    }

    /// A record for whatever part of the change has not happened yet.
    ///
    /// If the user `is_asking`, there is a record even if it all has. An earlier change that was given
    /// up, on any device, may be on its way to the store and would undo this one, but can't follow it.
    /// The record names the rest too, so that no repeat of a lost change undoes that (D7).
    pub(super) fn change(
        &mut self,
        cx: &mut Ctx,
        mut added: Vec<AccountId>,
        mut removed: Vec<AccountId>,
        is_asking: bool,
    ) -> Result<Parts, Stop> {
        self.check_members(cx)?;
        let roster = &self.members.roster;
        let before = roster.members(u64::MAX).ok_or(Denial::NoSuchChat)?;
        let present: BTreeSet<_> = before.list.iter().map(|member| member.account).collect();
        let mut restated: Vec<_> = added.extract_if(.., |it| present.contains(it)).collect();
        restated.extend(removed.extract_if(.., |it| !present.contains(it)));
        let is_admin = before.get(&cx.me().account).is_some_and(|me| me.admin);
        let after = before.changed(&cx.me().account, &added, &removed);
        // No answer that the change is needless, or is not allowed, rests on an old view of the members.
        if !after.as_ref().is_ok_and(|members| *members != before) {
            if !self.outbox.store.opened {
                return Err(self.ask(cx, Question::State));
            }
            if !self.log.has_control(self.log.head) {
                return Err(self.ask(cx, Question::Records));
            }
        }
        let members = after?;
        if members == before && !is_asking {
            return Err(Stop::Needless);
        }
        restated.retain(|account| is_asking && is_admin && *account != cx.me().account);
        self.record(cx, Plan { members, added, removed, restated })
    }

    /// The entry for `step`, unless the group has changed so that it is no longer the next.
    pub(super) fn replay(&mut self, cx: &mut Ctx, step: ReplayStep) -> Result<Parts, Stop> {
        if !self.repair.members.is_next(cx, self.members, self.log, &step) {
            return Err(Stop::Needless);
        }
        match step.act {
            Act::Found(_) if self.outbox.store_generation > 0 => {
                self.check_members(cx).and(Err(Denial::BadRoster.into()))
            }
            Act::Found(origin) => {
                self.found(cx, origin, [vec![cx.me().account], step.accounts].concat())
            }
            Act::Remove => self.change(cx, Vec::new(), step.accounts, false),
            Act::Add => self.change(cx, step.accounts, Vec::new(), false),
            Act::Ask { .. } | Act::Answer { .. } | Act::HandOn { .. } => {
                self.check_members(cx)?;
                self.reseat(cx)
            }
            Act::Leave => self.leave(cx),
            Act::GiveBack(leaving) => {
                self.check_members(cx)?;
                let generation = self.members.roster.generation;
                Ok((Body::GivenBack { generation, leaving }, Vec::new()))
            }
        }
    }

    fn found(
        &mut self,
        cx: &mut Ctx,
        origin: Origin,
        added: Vec<AccountId>,
    ) -> Result<Parts, Stop> {
        let members = Members::founded(origin, &cx.me().account, &added)?;
        self.record(cx, Plan { added, ..Plan::keeping(members) })
    }

    fn record(&mut self, cx: &mut Ctx, plan: Plan) -> Result<Parts, Stop> {
        let (chat, me) = (self.chat, cx.me().account);
        if let Some(change) = self.members.doubtful_change(cx, self.chains) {
            self.outbox.obstacle = Error::refused(
                "a removed device changed this group, and its removal has not finished; that ends once another device of that account connects",
            );
            return Err(self.ask(cx, Question::Proof(change.author, change.tip())));
        }
        let roster = self.seats(cx, &plan)?;
        let previous = self.members.roster.generation;
        let channel = Channel { chat, generation: previous + 1 };
        let epoch = roster.iter().find(|seat| seat.account == me).ok_or(Denial::NotInChat)?.epoch;
        let root = facts::root_at(cx, me, epoch).ok_or(Stop::Wait)?;
        let Some(secret) = cx.keyring().secret(&cx.db, epoch) else {
            // It is on its way, or spoiled, and then a rotation will publish another.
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
        let may_link = plan.added.is_empty()
            && !seated.any(|seat| stays.contains(&seat.account) && is_unknown(cx, seat));
        let earlier = may_link.then(|| self.keys.get(cx, previous).ok()).flatten();
        self.members.read_title(cx, self.keys);
        let title = self.members.roster.title.as_ref();
        let title = title.or(self.outbox.founding.as_ref().map(|founding| &founding.title));
        let record = KeyRecord {
            generation: channel.generation,
            origin: plan.members.origin,
            roster,
            added: plan.added,
            removed: plan.removed,
            restated: plan.restated,
            heads: Vec::new(),
            commitment: cipher::commitment(&key, &roster_digest),
            previous: earlier.map(|earlier| channel.link(&key, &earlier, &mut cx.rng)),
            info: channel.encrypt_title(&key, title.map_or("", String::as_str), &mut cx.rng),
        };
        if self.members.roster.keeps_members(&record) {
            self.outbox.ahead = Some((channel.generation, key));
        }
        Ok((Body::Key(Box::new(record)), seals))
    }

    /// Seats every member at its published epoch, which must be safe by the facts held (D3).
    fn seats(&mut self, cx: &mut Ctx, plan: &Plan) -> Result<Vec<Seat>, Stop> {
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
        let (mut seats, mut outdated) = (Vec::with_capacity(plan.members.list.len()), Vec::new());
        for member in &plan.members.list {
            let (account, admin) = (member.account, member.admin);
            let epoch = *epochs.get(&account).ok_or(Denial::BadRoster)?;
            match facts::safety(cx, account, epoch) {
                Safety::Safe => {}
                Safety::Unsafe if facts::plays_thief(cx) => {}
                Safety::Unsafe => outdated.push(account),
                Safety::NoFacts | Safety::Unknown => _ = self.await_facts(cx, account),
                Safety::Upgrade => return Err(self.stop_for_upgrade(cx, account)),
            }
            seats.push(Seat { account, epoch, admin });
        }
        if outdated.iter().any(|account| plan.added.contains(account)) {
            self.outbox.store.epochs.retain(|account, _| !outdated.contains(account));
            return Err(self.ask(cx, Question::Register(outdated)));
        }
        if !outdated.is_empty() {
            if self.outbox.store.opened {
                self.outbox.obstacle = Error::refused(
                    "a member removed a device, and the store has not published its new key",
                );
            }
            return Err(self.ask(cx, Question::State));
        }
        if self.outbox.awaited.is_empty() { Ok(seats) } else { Err(Stop::Wait) }
    }
}

/// Whether a seat's epoch may follow a removal that this device has not heard of. The store could then
/// have its key handed on to an older epoch, which looks safe here (D3).
pub(super) fn is_unknown(cx: &mut Ctx, seat: &Seat) -> bool {
    matches!(facts::safety(cx, seat.account, seat.epoch), Safety::NoFacts | Safety::Unknown)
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
