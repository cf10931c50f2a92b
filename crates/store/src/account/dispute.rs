//! Who has a vote on an account's removals, and which removals wait for more (S7).
//!
//! A thief with one device and an owner with one device left look alike, except that the thief's
//! victims can answer. So after one device has acted alone, the account keeps its voters for a
//! while, and whatever else that device would do alone has to wait.

mod doubts;

use std::collections::BTreeSet;

use lanternpost_identity::{AccountId, DeviceId, Holders, Journal};
use lanternpost_replica::Kv;
use lanternpost_wire::cbor::Tagged;
use lanternpost_wire::limits::REMOVAL_WAIT_MS;
use lanternpost_wire::{Ballots, Pending, PendingRemoval};
use serde::{Deserialize, Serialize};

use self::doubts::Vote;
use super::{Bars, Terms};
use crate::keys::Space;
use crate::served::Served;
use crate::{IndexJump, Times};

/// Open until `until_ms`, and for as long after as any device is barred.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Dispute {
    /// Empty unless it is open. One that a single device has put out keeps its vote.
    voters: Vec<DeviceId>,
    until_ms: u64,
    /// The policy's `grant` when it opened, or when the voters last agreed on anything.
    grant: u8,
    /// At most one for each member.
    removals: Vec<Removal>,
    /// The last restore that has been taken into account.
    restored_ms: u64,
    /// Whether facts that this restore lost may yet come back (S8).
    awaits_lost_facts: bool,
    /// The votes that may have been taken back in what was lost (S9). They have a row of their own.
    #[serde(skip)]
    doubts: BTreeSet<Vote>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Removal {
    device: DeviceId,
    signers: Vec<DeviceId>,
    bar: Option<Bar>,
    /// Enough have signed. It remains for a member to write the fact.
    is_carried: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct Bar {
    by: DeviceId,
    since_ms: u64,
    /// Whether every shard with a conversation of the account has it.
    is_told: bool,
}

/// Whether one device alone is unable to add another. If it can, it can sign twice too.
pub(super) fn takes_two(grant: u8, devices: usize) -> bool {
    grant >= 2 && devices >= 3
}

impl Dispute {
    /// As stored. Who is barred does not depend on the time.
    pub fn load(account: &AccountId, kv: &Kv) -> Self {
        let mut dispute: Self = Space::Dispute.of(account).get(kv).unwrap_or_default();
        if dispute.is_open() {
            dispute.doubts = Space::Doubts.of(account).get(kv).unwrap_or_default();
        }
        dispute
    }

    /// As it stands for a command with these `terms`.
    pub fn under(terms: Terms, journal: &Journal, kv: &Kv) -> Self {
        let mut dispute = Self::at(terms.times, journal, kv);
        dispute.doubts.retain(|_| terms.has_ballots);
        dispute
    }

    /// As it stands at `times`.
    pub fn at(times: Times, journal: &Journal, kv: &Kv) -> Self {
        let mut dispute = Self::load(&journal.account(), kv);
        if times.restored_ms != 0 && times.restored_ms != dispute.restored_ms {
            if Served::load(kv).has_outlasted((dispute.restored_ms, dispute.until_ms), times) {
                dispute.close_if_over(dispute.until_ms);
            }
            dispute.restored_ms = times.restored_ms;
            // An answer may be among what was lost, so every wait starts again.
            dispute.bars().for_each(|bar| bar.since_ms = times.restored_ms);
            dispute.doubt_all();
            dispute.until_ms = 0;
            dispute.await_lost_facts(&journal.holders_today(), times.restored_ms);
        }
        dispute.close_if_over(times.now_ms);
        // The count goes back if all nodes stop before they have saved it.
        dispute.until_ms = dispute.until_ms.min(times.now_ms + REMOVAL_WAIT_MS);
        dispute.bars().for_each(|bar| bar.since_ms = bar.since_ms.min(times.now_ms));
        dispute
    }

    /// Returns how the bars differ from those that were stored.
    pub fn save(&self, account: &AccountId, kv: &mut Kv) -> Bars {
        let old = Self::load(account, kv);
        if *self != old {
            Space::Dispute.of(account).put(kv, self);
        }
        if self.doubts != old.doubts {
            Space::Doubts.of(account).put(kv, &self.doubts);
        }
        let devices = old.removals.iter().chain(&self.removals).map(|removal| removal.device);
        let changed = devices.filter(|device| old.barred_by(*device) != self.barred_by(*device));
        let mut bars: Bars = changed.map(|device| (device, self.barred_by(device))).collect();
        bars.sort();
        bars.dedup();
        bars
    }

    pub fn is_open(&self) -> bool {
        !self.voters.is_empty()
    }

    pub fn ends_ms(&self, times: Times) -> Option<u64> {
        (self.is_open() && self.restored_ms == times.restored_ms).then_some(self.until_ms)
    }

    pub fn awaits_lost_facts(&self) -> bool {
        self.awaits_lost_facts
    }

    pub fn removals(&self) -> &[Removal] {
        &self.removals
    }

    pub fn has_voter(&self, device: DeviceId) -> bool {
        self.voters.contains(&device)
    }

    pub fn barred_by(&self, device: DeviceId) -> Option<DeviceId> {
        Some(self.removal(device)?.bar?.by)
    }

    /// Whether the removal of any of `holders` would lose a signature if `signer` left.
    pub fn rests_on(&self, signer: DeviceId, holders: &Holders) -> bool {
        let mut open = self.removals.iter().filter(|removal| !removal.is_carried);
        open.any(|it| holders.members.contains(&it.device) && it.signers.contains(&signer))
    }

    /// Whether a grant takes two voters, however few members are left.
    pub fn guards_grants(&self) -> bool {
        takes_two(self.grant, self.voters.len())
    }

    /// Whether `signers` speak for the account: two voters that are neither out nor barred, or most
    /// of the voters.
    pub fn is_agreed(&self, signers: &[DeviceId], holders: &Holders) -> bool {
        let voters = || signers.iter().filter(|signer| self.has_voter(**signer));
        voters().filter(|voter| self.is_free(**voter, holders)).count() >= 2
            || voters().count() * 2 > self.voters.len()
    }

    /// Whether the fact that removes `device` may be written now.
    pub fn is_due(&self, device: DeviceId, now_ms: u64) -> bool {
        self.removal(device)
            .is_some_and(|it| self.wait_ms(it, now_ms) == Some(0) && self.is_wanted(it))
    }

    pub fn is_carried(&self, device: DeviceId) -> bool {
        self.removal(device).is_some_and(|removal| removal.is_carried)
    }

    /// Keeps today's members as the voters until `until_ms`, unless there are voters already.
    pub fn open(&mut self, holders: &Holders, until_ms: u64) {
        if !self.is_open() {
            (self.voters, self.grant) = (holders.members.clone(), holders.policy.grant);
        }
        self.until_ms = self.until_ms.max(until_ms);
    }

    /// Lets lost facts come back for three days from `since_ms`.
    pub fn await_lost_facts(&mut self, holders: &Holders, since_ms: u64) {
        self.open(holders, since_ms + REMOVAL_WAIT_MS);
        self.awaits_lost_facts = true;
    }

    /// Signs the removal of `devices`. A signer that is neither out nor barred bars them.
    pub fn sign(
        &mut self,
        devices: &[DeviceId],
        signers: &[DeviceId],
        holders: &Holders,
        now_ms: u64,
    ) {
        let free = signers.iter().copied().find(|signer| self.is_free(*signer, holders));
        // An answer must outlast the bar that it answers, or lifting that bar would erase it.
        let is_answer = free.is_none() && signers.iter().any(|it| holders.members.contains(it));
        for device in holders.members.iter().copied().filter(|member| devices.contains(member)) {
            self.open(holders, if is_answer { now_ms + REMOVAL_WAIT_MS } else { 0 });
            self.doubts.retain(|it| it.target != device || !signers.contains(&it.voter));
            self.list(device, signers);
            self.tally(device, signers, free, holders, now_ms);
        }
        self.prune(holders);
    }

    /// Adds `signers` to the removal of `device`.
    fn list(&mut self, device: DeviceId, signers: &[DeviceId]) -> &mut Removal {
        let at = self.removals.binary_search_by_key(&device, |it| it.device).unwrap_or_else(|at| {
            let new = Removal { device, signers: Vec::new(), bar: None, is_carried: false };
            self.removals.insert(at, new);
            at
        });
        let removal = &mut self.removals[at];
        removal.signers.extend(signers);
        removal.signers.sort();
        removal.signers.dedup();
        removal
    }

    /// Carries the removal of `device` if its signers agree, now that the `latest` count. It is
    /// barred then, or if one of those is `free`.
    fn tally(
        &mut self,
        device: DeviceId,
        latest: &[DeviceId],
        free: Option<DeviceId>,
        holders: &Holders,
        now_ms: u64,
    ) {
        let Some(at) = self.removals.iter().position(|it| it.device == device) else { return };
        let mut removal = self.removals.remove(at);
        let mut counted = removal.signers.clone();
        counted.retain(|signer| !self.is_carried(*signer) && !self.is_in_doubt(*signer, device));
        removal.is_carried |= self.is_agreed(&counted, holders);
        let by = free.or(latest.first().copied().filter(|_| removal.is_carried));
        removal.bar = removal.bar.or(by.map(|by| Bar { by, since_ms: now_ms, is_told: false }));
        self.removals.insert(at, removal);
    }

    /// Takes back the signature of `signer`, and its bar, from removals that are not yet carried.
    pub fn withdraw(&mut self, devices: &[DeviceId], signer: DeviceId, holders: &Holders) {
        self.doubts.retain(|it| it.voter != signer || !devices.contains(&it.target));
        for removal in self.removals.iter_mut().filter(|removal| !removal.is_carried) {
            removal.signers.retain(|other| *other != signer || !devices.contains(&removal.device));
        }
        self.prune(holders);
    }

    /// The voters have agreed on a change, which left these `holders`. That ends the wait, unless
    /// a lost fact may be on its way.
    pub fn settle(&mut self, holders: &Holders) {
        self.grant = holders.policy.grant;
        self.voters.retain(|voter| holders.members.contains(voter));
        if !self.awaits_lost_facts {
            self.until_ms = 0;
        }
    }

    /// The recovery key has chosen the members, so no lost fact can matter more.
    pub fn overrule(&mut self) {
        *self = Self { restored_ms: self.restored_ms, ..Self::default() };
    }

    pub fn add_voters(&mut self, devices: impl Iterator<Item = DeviceId>) {
        if self.is_open() {
            self.voters.extend(devices);
        }
    }

    pub fn drop_voters(&mut self, devices: &[DeviceId]) {
        self.voters.retain(|voter| !devices.contains(voter));
    }

    /// How many voters are not among `holders`.
    pub fn voters_out(&self, holders: &Holders) -> usize {
        self.voters.iter().filter(|voter| !holders.members.contains(voter)).count()
    }

    /// Drops what no longer counts among `holders`. A device whose own removal is carried has lost
    /// the dispute, so its signatures go, and with them its bars.
    pub fn prune(&mut self, holders: &Holders) {
        let is_member = |device: &DeviceId| holders.members.contains(device);
        if self.is_open() && !self.voters.iter().any(is_member) {
            self.voters.clone_from(&holders.members);
        }
        self.removals.retain(|removal| is_member(&removal.device));
        let carried = self.removals.iter().filter(|removal| removal.is_carried);
        let losers: Vec<_> = carried.map(|removal| removal.device).collect();
        self.review_doubts(holders);
        for removal in self.removals.iter_mut().filter(|removal| !removal.is_carried) {
            removal
                .signers
                .retain(|it| (is_member(it) || self.voters.contains(it)) && !losers.contains(it));
            removal.bar.take_if(|bar| !is_member(&bar.by) || !removal.signers.contains(&bar.by));
        }
        self.removals.retain(|removal| !removal.signers.is_empty());
    }

    pub fn note_told(&mut self, is_told: bool) {
        self.bars().for_each(|bar| bar.is_told = is_told);
    }

    pub fn close_if_over(&mut self, now_ms: u64) {
        if !self.is_open() || (now_ms >= self.until_ms && self.bars().next().is_none()) {
            self.overrule();
        }
    }

    pub fn describe(&self, now_ms: u64, journal: &Journal, kv: &Kv) -> Pending {
        let (ballots, holders) = (load_ballots(&journal.account(), kv), journal.holders_today());
        let is_told = |bar: Bar| bar.is_told && !IndexJump::load(kv).is_in_doubt;
        let removals = self.removals.iter().map(|removal| PendingRemoval {
            device: removal.device,
            signed_by: removal.signers.clone(),
            is_barred: removal.bar.is_some_and(is_told),
            is_being_barred: removal.bar.is_some_and(|bar| !is_told(bar)),
            wait_ms: self.wait_ms(removal, now_ms),
        });
        Pending {
            removals: removals.collect(),
            grants_wait_ms: self.guards_grants().then(|| self.until_ms.saturating_sub(now_ms)),
            voters: self.voters.clone(),
            given_up: super::given_up::approved(&journal.account(), &ballots, kv),
            ballots: ballots.0.into_iter().map(|it| self.weigh(it, &holders)).collect(),
            in_doubt: self.voters_in_doubt(),
        }
    }

    /// `None` if no wait would do: it bars no one, its target has answered by asking for the
    /// remover's removal, or another device has barred the remover.
    fn wait_ms(&self, removal: &Removal, now_ms: u64) -> Option<u64> {
        if removal.is_carried {
            return Some(0);
        }
        let bar = removal.bar?;
        let answer = self.removal(bar.by);
        let is_contested =
            answer.is_some_and(|it| it.bar.is_some() || it.signers.contains(&removal.device));
        (!is_contested).then(|| (bar.since_ms + REMOVAL_WAIT_MS).saturating_sub(now_ms))
    }

    fn is_free(&self, device: DeviceId, holders: &Holders) -> bool {
        holders.members.contains(&device) && self.barred_by(device).is_none()
    }

    fn removal(&self, device: DeviceId) -> Option<&Removal> {
        self.removals.iter().find(|removal| removal.device == device)
    }

    fn bars(&mut self) -> impl Iterator<Item = &mut Bar> {
        self.removals.iter_mut().filter_map(|removal| removal.bar.as_mut())
    }
}

pub(super) fn load_ballots(account: &AccountId, kv: &Kv) -> Ballots {
    Space::Ballots.of(account).get::<Tagged<_>>(kv).unwrap_or_default().0
}
