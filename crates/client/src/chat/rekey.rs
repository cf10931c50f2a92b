//! Writing key records: founding a conversation, replacing its key, changing its members (K3, S5).

use std::collections::{BTreeMap, BTreeSet};
use std::thread;

use lanternpost_crypto::{KemPublic, Seal, Secret};
use lanternpost_identity::AccountId;
use lanternpost_wire::{Body, Denial, KeyRecord, Members, Seat};
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;

use super::Chats;
use super::cipher::{self, Channel};
use super::compose::{Parts, Question, Stop, bid};
use super::facts::{self, Safety};
use super::outbox::{Outbox, Turn};
use crate::{Ctx, Error};

/// In a larger group a key record is costly enough to ask the store whose turn it is.
const SMALL_GROUP_ACCOUNTS: usize = 16;
const SEALS_PER_THREAD: usize = 250;

/// A key record's effect on the members.
pub(super) struct Plan {
    pub members: Members,
    pub added: Vec<AccountId>,
    pub removed: Vec<AccountId>,
}

impl Chats {
    pub(super) fn rekey(&mut self, cx: &mut Ctx, outbox: &mut Outbox) -> Result<Parts, Stop> {
        match (self.check_members(cx, outbox), &outbox.founding) {
            (Err(Stop::Rekey), Some(founding)) => {
                let added = founding.accounts.clone();
                let members = Members::founded(founding.origin, &cx.me().account, &added)?;
                return self.record(cx, outbox, Plan { members, added, removed: Vec::new() });
            }
            (checked, _) => checked?,
        }
        let roster = self.rosters.get(&cx.db, outbox.chat);
        if roster.seats.len() > SMALL_GROUP_ACCOUNTS && outbox.hearsay.turn != Turn::Ours {
            if outbox.hearsay.turn == Turn::Stale || !roster.leavings.is_empty() {
                return Ok(bid(roster.generation));
            }
            if !outbox.hearsay.opened {
                return Err(self.ask(cx, outbox, Question::State));
            }
        }
        self.reseat(cx, outbox)
    }

    /// A record that changes no member.
    pub(super) fn reseat(&mut self, cx: &mut Ctx, outbox: &mut Outbox) -> Result<Parts, Stop> {
        let roster = self.rosters.get(&cx.db, outbox.chat);
        let members = roster.members(u64::MAX).ok_or(Denial::NoSuchChat)?;
        self.record(cx, outbox, Plan { members, added: Vec::new(), removed: Vec::new() })
    }

    pub(super) fn renewal_record(
        &mut self,
        cx: &mut Ctx,
        outbox: &mut Outbox,
    ) -> Result<Parts, Stop> {
        // A job behind it will write the record if one is needed, and must not wait otherwise.
        if outbox.jobs.len() > 1 || outbox.hearsay.opened && outbox.hearsay.turn == Turn::Unknown {
            return Err(Stop::Needless);
        }
        if outbox.hearsay.turn == Turn::Unknown {
            self.check_members(cx, outbox)?;
            return Err(self.ask(cx, outbox, Question::State));
        }
        self.rekey(cx, outbox)
    }

    /// A record for whatever part of the change has not happened yet.
    pub(super) fn change(
        &mut self,
        cx: &mut Ctx,
        outbox: &mut Outbox,
        mut added: Vec<AccountId>,
        mut removed: Vec<AccountId>,
    ) -> Result<Parts, Stop> {
        self.check_members(cx, outbox)?;
        let roster = self.rosters.get(&cx.db, outbox.chat);
        let before = roster.members(u64::MAX).ok_or(Denial::NoSuchChat)?;
        let present: BTreeSet<_> = before.list.iter().map(|member| member.account).collect();
        added.retain(|account| !present.contains(account));
        let absent: Vec<_> = removed.extract_if(.., |account| !present.contains(account)).collect();
        if before.get(&cx.me().account).is_some_and(|me| me.admin) {
            self.keep_out(cx, outbox.chat, &absent);
        }
        let after = before.changed(&cx.me().account, &added, &removed);
        let verdict = match after {
            Ok(members) if members != before => {
                return self.record(cx, outbox, Plan { members, added, removed });
            }
            Ok(_) => Stop::Needless,
            Err(denial) => denial.into(),
        };
        // Neither answer is given on an old view of the members.
        if !outbox.hearsay.opened {
            return Err(self.ask(cx, outbox, Question::State));
        }
        let is_current = self.logs.get(outbox.chat).is_some_and(|log| log.has_control(log.head));
        Err(if is_current { verdict } else { self.ask(cx, outbox, Question::Records) })
    }

    pub(super) fn record(
        &mut self,
        cx: &mut Ctx,
        outbox: &mut Outbox,
        plan: Plan,
    ) -> Result<Parts, Stop> {
        let (chat, me) = (outbox.chat, cx.me().account);
        if let Some(change) = self.unvouched_change(cx, chat) {
            outbox.obstacle = Error::refused(
                "a removed device changed this group, and its removal has not finished",
            );
            return Err(self.ask(cx, outbox, Question::Proof(change.author, change.tip())));
        }
        let roster = self.seats(cx, outbox, &plan)?;
        let previous = Channel { chat, generation: self.rosters.get(&cx.db, chat).generation };
        let channel = Channel { chat, generation: previous.generation + 1 };
        let epoch = roster.iter().find(|seat| seat.account == me).ok_or(Denial::NotInChat)?.epoch;
        let root = facts::root_at(cx, me, epoch).ok_or(Stop::Wait)?;
        let Some(secret) = cx.keyring().secret(&cx.db, epoch) else {
            // It is on its way, or spoiled, and then a rotation will publish another.
            return Err(self.ask(cx, outbox, Question::State));
        };
        let roster_digest = cipher::roster_digest(&roster);
        let key = channel.derive(&secret, &root, &roster_digest);
        let others = roster.iter().filter(|seat| seat.account != me);
        let readers = others
            .map(|seat| Some((seat.account, facts::epoch_key(cx, seat.account, seat.epoch)?)));
        let readers: Vec<_> = readers.collect::<Option<_>>().ok_or(Stop::Wait)?;
        let seals = seal_all(channel, &key, &readers, &mut cx.rng);
        let earlier = plan.added.is_empty().then(|| self.keys.get(cx, previous).ok()).flatten();
        self.read_title(cx, chat);
        let title = self.rosters.get(&cx.db, chat).title.as_ref();
        let title = title.or(outbox.founding.as_ref().map(|founding| &founding.title));
        let record = KeyRecord {
            generation: channel.generation,
            origin: plan.members.origin,
            roster,
            added: plan.added,
            removed: plan.removed,
            commitment: cipher::commitment(&key, &roster_digest),
            previous: earlier.map(|earlier| channel.link(&key, &earlier, &mut cx.rng)),
            info: channel.encrypt_title(&key, title.map_or("", String::as_str), &mut cx.rng),
        };
        if self.rosters.get(&cx.db, chat).keeps_members(&record) {
            outbox.ahead = Some((channel.generation, key));
        }
        Ok((Body::Key(Box::new(record)), seals))
    }

    /// Seats every member at its published epoch, which must be safe by the facts held (D3).
    fn seats(&mut self, cx: &mut Ctx, outbox: &mut Outbox, plan: &Plan) -> Result<Vec<Seat>, Stop> {
        if !outbox.awaited.is_empty() || outbox.asking || self.is_reading_control(outbox.chat) {
            return Err(Stop::Wait);
        }
        let hearsay = &outbox.hearsay;
        let mut unregistered = hearsay.unregistered.clone();
        unregistered
            .extend(plan.added.iter().filter(|account| !hearsay.epochs.contains_key(account)));
        if !unregistered.is_empty() {
            unregistered.sort_unstable();
            unregistered.dedup();
            return Err(self.ask(cx, outbox, Question::Register(unregistered)));
        }
        let seated = &self.rosters.get(&cx.db, outbox.chat).seats;
        let mut epochs: BTreeMap<_, _> =
            seated.iter().map(|seat| (seat.account, seat.epoch)).collect();
        epochs.extend(&hearsay.epochs);
        let (mut seats, mut outdated) = (Vec::with_capacity(plan.members.list.len()), Vec::new());
        for member in &plan.members.list {
            let (account, admin) = (member.account, member.admin);
            let epoch = *epochs.get(&account).ok_or(Denial::BadRoster)?;
            match facts::safety(cx, account, epoch) {
                Safety::Safe => {}
                Safety::Unsafe if facts::plays_thief(cx) => {}
                Safety::Unsafe => outdated.push(account),
                Safety::NoFacts | Safety::Unknown => outbox.await_facts(cx, account),
                Safety::Upgrade => return Err(Stop::Denied(Error::Upgrade)),
            }
            seats.push(Seat { account, epoch, admin });
        }
        if outdated.iter().any(|account| plan.added.contains(account)) {
            outbox.hearsay.epochs.retain(|account, _| !outdated.contains(account));
            return Err(self.ask(cx, outbox, Question::Register(outdated)));
        }
        if !outdated.is_empty() {
            if outbox.hearsay.opened {
                outbox.obstacle = Error::refused(
                    "a member removed a device, and the store has not published its new key",
                );
            }
            return Err(self.ask(cx, outbox, Question::State));
        }
        if outbox.awaited.is_empty() { Ok(seats) } else { Err(Stop::Wait) }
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
