//! Who has a vote on an account's removals, and which removals wait for more (S7).
//!
//! A thief with one device and an owner with one device left look alike, except that the thief's
//! victims can answer. So after one device has acted alone, the account keeps its voters for a
//! while, and whatever else that device would do alone has to wait.
//!
//! One rule governs the rest: nothing that one device does, even with others' earlier signatures,
//! takes another device's vote away or shortens its time to answer. The rules here and in
//! [`ruling`](super::ruling) read no storage and no clock, so that a test can search them whole.

mod doubts;
mod rows;

use std::collections::BTreeSet;

use lanternpost_identity::{Change, DeviceId, Holders};
use lanternpost_wire::limits::REMOVAL_WAIT_MS;
use serde::{Deserialize, Serialize};

use self::doubts::Vote;
pub(super) use self::rows::load_ballots;
use crate::Times;
use crate::rules::Rules;

/// All that a vote is judged by, besides the dispute.
#[derive(Clone, Copy)]
pub(super) struct Scene<'a> {
    pub holders: &'a Holders,
    pub now_ms: u64,
    pub rules: Rules,
}

/// What say a device has.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Standing {
    /// A member that is not barred. Its vote bars, and its signature counts for any change.
    Free,
    /// A member that can only ask for removals.
    Barred,
    /// It is out, and can only vote.
    Ousted,
    /// It has no say.
    Gone,
}

impl Standing {
    pub fn may_sign(self, change: &Change, rules: Rules) -> bool {
        self.may_decline(rules) || (self == Self::Barred && !change.removed().is_empty())
    }

    pub fn may_decline(self, rules: Rules) -> bool {
        self == Self::Free || (self == Self::Barred && rules < Rules::V5)
    }
}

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
    /// The members that have never begun a sender session, and so may never have been used, each with
    /// the devices that let it in.
    #[serde(skip)]
    pub unused: Vec<(DeviceId, Vec<DeviceId>)>,
    /// Those of them that have never even signed in.
    #[serde(skip)]
    unconnected: Vec<DeviceId>,
    /// The members that one device has let in alone, each with that device.
    #[serde(skip)]
    pub sole_approvers: Vec<(DeviceId, DeviceId)>,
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
    /// An answer may be among what a restore has lost, so every wait starts again.
    pub fn note_restore(&mut self, restored_ms: u64, holders: &Holders) {
        self.restored_ms = restored_ms;
        self.bars().for_each(|bar| bar.since_ms = restored_ms);
        self.doubt_all();
        self.until_ms = 0;
        self.await_lost_facts(holders, restored_ms);
    }

    /// A recovery has lost nothing, but no one can tell how much of each wait had passed.
    pub fn restart_waits(&mut self, restored_ms: u64) {
        self.restored_ms = restored_ms;
        self.wait_from(restored_ms);
    }

    /// Starts every wait again.
    pub fn wait_from(&mut self, now_ms: u64) {
        self.bars().for_each(|bar| bar.since_ms = now_ms);
        if self.until_ms > 0 {
            self.until_ms = now_ms + REMOVAL_WAIT_MS;
        }
    }

    pub fn advance(&mut self, now_ms: u64) {
        self.close_if_over(now_ms);
        // The count goes back if all nodes stop before they have saved it.
        self.until_ms = self.until_ms.min(now_ms + REMOVAL_WAIT_MS);
        self.bars().for_each(|bar| bar.since_ms = bar.since_ms.min(now_ms));
    }

    pub fn standing(&self, device: DeviceId, holders: &Holders) -> Standing {
        match holders.members.contains(&device) {
            true if self.barred_by(device).is_none() => Standing::Free,
            true => Standing::Barred,
            false if self.has_voter(device) => Standing::Ousted,
            false => Standing::Gone,
        }
    }

    pub fn is_free(&self, device: DeviceId, holders: &Holders) -> bool {
        self.standing(device, holders) == Standing::Free
    }

    pub fn is_open(&self) -> bool {
        !self.voters.is_empty()
    }

    /// When the last of its waits runs out, if it is open on the present count.
    pub fn ends_ms(&self, times: Times, rules: Rules) -> Option<u64> {
        let bars = self.removals.iter().filter_map(|it| it.bar).filter(|_| rules >= Rules::V5);
        let ends_ms = bars.map(|bar| bar.since_ms + REMOVAL_WAIT_MS).fold(self.until_ms, u64::max);
        (self.is_open() && self.restored_ms == times.restored_ms).then_some(ends_ms)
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
    /// of the voters. One that is out counts only once it votes, since it may have been erased. So does
    /// an unused member, whose link may have been abandoned: each that the vote's `targets` let in,
    /// and of the others all that have never signed in, or else one.
    pub fn is_agreed(&self, signers: &[DeviceId], targets: &[DeviceId], scene: Scene<'_>) -> bool {
        let Scene { holders, rules, .. } = scene;
        let is_silent =
            |it: &&DeviceId| rules >= Rules::V5 && !signers.contains(it) && !self.has_voted(**it);
        let silent = || self.voters.iter().filter(is_silent);
        let out = silent().filter(|it| !holders.members.contains(it)).count();
        let (by_targets, by_others): (Vec<_>, Vec<_>) = self
            .unused
            .iter()
            .filter(|(it, _)| holders.members.contains(it) && silent().any(|voter| voter == it))
            .partition(|(_, approvers)| approvers.iter().any(|it| targets.contains(it)));
        let unconnected = by_others.iter().filter(|(it, _)| self.unconnected.contains(it)).count();
        let abandoned = by_targets.len() + by_others.len().min(unconnected.max(1));
        let counted = self.voters.len() - out - abandoned;
        // Putting the others out never makes one device a majority.
        let fewest = self.voters.len().min(2);
        let voters = || signers.iter().filter(|signer| self.has_voter(**signer));
        let breaks_tie = rules >= Rules::V5 && self.dissenter(signers, targets).is_some();
        voters().filter(|voter| self.is_free(**voter, holders)).count() >= 2
            || voters().count() * 2 + usize::from(breaks_tie) > counted.max(fewest)
    }

    /// One of `signers` that has no vote only because the one target let it in alone. That keeps a
    /// thief from adding votes for itself, and is no reason to ignore a vote against it.
    fn dissenter(&self, signers: &[DeviceId], targets: &[DeviceId]) -> Option<DeviceId> {
        let let_in = self.sole_approvers.iter().filter(|(_, by)| targets == [*by]);
        let_in.map(|it| it.0).find(|it| signers.contains(it) && !self.has_voter(*it))
    }

    fn has_voted(&self, device: DeviceId) -> bool {
        self.removals.iter().any(|removal| removal.signers.contains(&device))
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
    pub fn sign(&mut self, devices: &[DeviceId], signers: &[DeviceId], scene: Scene<'_>) {
        let Scene { holders, now_ms, .. } = scene;
        let free = signers.iter().copied().find(|signer| self.is_free(*signer, holders));
        // An answer must outlast the bar that it answers, or lifting that bar would erase it.
        let is_answer = free.is_none() && signers.iter().any(|it| holders.members.contains(it));
        for device in holders.members.iter().copied().filter(|member| devices.contains(member)) {
            self.open(holders, if is_answer { now_ms + REMOVAL_WAIT_MS } else { 0 });
            self.doubts.retain(|it| it.target != device || !signers.contains(&it.voter));
            self.list(device, signers);
            self.tally(device, signers, free, scene);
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
        scene: Scene<'_>,
    ) {
        let Some(at) = self.removals.iter().position(|it| it.device == device) else { return };
        let mut removal = self.removals.remove(at);
        let mut counted = removal.signers.clone();
        counted.retain(|signer| !self.is_carried(*signer) && !self.is_in_doubt(*signer, device));
        if !removal.is_carried && self.is_agreed(&counted, &[device], scene) {
            removal.is_carried = true;
            // One that breaks a tie takes the loser's vote, or the other side would be left in sole charge.
            let dissenter = self.dissenter(&counted, &[device]);
            counted.retain(|signer| self.has_voter(*signer));
            if !self.is_agreed(&counted, &[device], scene) {
                self.voters.extend(dissenter);
            }
        }
        let by = free.or(latest.first().copied().filter(|_| removal.is_carried));
        removal.bar =
            removal.bar.or(by.map(|by| Bar { by, since_ms: scene.now_ms, is_told: false }));
        self.removals.insert(at, removal);
    }

    /// With fewer members, the votes that were cast may be enough.
    pub fn recount(&mut self, scene: Scene<'_>) {
        for Removal { device, signers, .. } in self.removals.clone() {
            self.tally(device, &signers, None, scene);
        }
        self.prune(scene.holders);
    }

    /// Takes back the signature of `signer`, and its bar, from removals that are not yet carried.
    /// An answer lasts as long as its device is barred, and three days more.
    pub fn withdraw(&mut self, devices: &[DeviceId], signer: DeviceId, scene: Scene<'_>) {
        let is_answered = |&it: &DeviceId| {
            self.barred_by(it) == Some(signer) && !self.is_carried(it) && self.has_voted(it)
        };
        if scene.rules >= Rules::V5 && devices.iter().any(is_answered) {
            self.open(scene.holders, scene.now_ms + REMOVAL_WAIT_MS);
        }
        // Otherwise lifting a late bar would end the vote of a device that is out, and the wait with it.
        if scene.rules >= Rules::V5 && self.voters_out(scene.holders) > 0 {
            let bars = devices.iter().filter_map(|it| self.removal(*it)?.bar);
            self.until_ms =
                bars.map(|it| it.since_ms + REMOVAL_WAIT_MS).fold(self.until_ms, u64::max);
        }
        self.doubts.retain(|it| it.voter != signer || !devices.contains(&it.target));
        for removal in self.removals.iter_mut().filter(|removal| !removal.is_carried) {
            removal.signers.retain(|other| *other != signer || !devices.contains(&removal.device));
        }
        self.prune(scene.holders);
    }

    /// Whether ending the wait would cost no one a say: no vote is open against any of `holders`, and
    /// `successors` new devices take the places of all the voters that are out.
    pub fn is_spent(&self, holders: &Holders, successors: usize) -> bool {
        self.voters_out(holders) <= successors
            && !self.removals.iter().any(|it| holders.members.contains(&it.device))
    }

    /// Ends the wait, unless a lost fact may be on its way. Only `holders` keep their votes.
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

    fn removal(&self, device: DeviceId) -> Option<&Removal> {
        self.removals.iter().find(|removal| removal.device == device)
    }

    fn bars(&mut self) -> impl Iterator<Item = &mut Bar> {
        self.removals.iter_mut().filter_map(|removal| removal.bar.as_mut())
    }
}

#[cfg(test)]
impl Dispute {
    pub fn has_vote(&self, voter: DeviceId, target: DeviceId) -> bool {
        self.removal(target).is_some_and(|it| it.signers.contains(&voter))
    }

    /// All of it, with its times counted from `now_ms`.
    pub fn timeless(mut self, now_ms: u64) -> impl Serialize {
        self.until_ms = self.until_ms.saturating_sub(now_ms);
        self.bars().for_each(|it| it.since_ms = (now_ms - it.since_ms).min(REMOVAL_WAIT_MS));
        (std::mem::take(&mut self.doubts), self)
    }
}
