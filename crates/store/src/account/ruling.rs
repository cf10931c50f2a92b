//! Which facts one device may write alone (S7), and which come back after a restore (S8).
//!
//! A fact is judged by what it does, not by what it says: a removal that is dated back also puts
//! out the devices that its target approved since (J4).

#[cfg(test)]
mod search;

use lanternpost_identity::sabotage::{Rule, broken};
use lanternpost_identity::{Candidate, Change, DeviceId, Holders, Referee, Refusal};
use lanternpost_wire::limits::REMOVAL_WAIT_MS;

use super::Terms;
use super::dispute::{Dispute, Scene, takes_two};
use crate::rules::Rules;
use crate::{Origin, Times};

/// Judges one batch of facts.
pub(super) struct Ruling {
    /// As it will be if the batch is admitted.
    pub dispute: Dispute,
    times: Times,
    origin: Origin,
    rules: Rules,
    /// Whether the recovery key has stopped the devices' facts.
    is_held: bool,
    /// As [`Terms::is_vouched_for`].
    has_checked_in: bool,
    /// As [`Terms::may_lack_changes`].
    may_lack_changes: bool,
    /// As [`Terms::has_unseen_facts`].
    has_unseen_facts: bool,
    /// What to record in place of a batch that is refused as pending.
    pub deferred: Deferred,
}

#[derive(Default)]
pub(super) struct Deferred {
    pub devices: Vec<DeviceId>,
    pub signers: Vec<DeviceId>,
}

/// A fact, and what it does to the members.
pub(super) struct Effect<'a> {
    author: DeviceId,
    /// All who signed it.
    signed_by: Vec<DeviceId>,
    /// The devices that it says it removes.
    named: &'a [DeviceId],
    is_rotation: bool,
    /// Whether its signers knew of every removal.
    follows_removals: bool,
    before: Holders,
    after: Holders,
    /// Those of its signers that are members.
    signers: Vec<DeviceId>,
    /// The members that it puts out at their own wish.
    leavers: Vec<DeviceId>,
    /// The other members that it puts out.
    targets: Vec<DeviceId>,
}

impl<'a> Effect<'a> {
    pub fn new(
        (author, signed_by): (DeviceId, Vec<DeviceId>),
        change: Option<&'a Change>,
        follows_removals: bool,
        (before, after): (Holders, Holders),
    ) -> Self {
        let named = change.map(Change::removed).unwrap_or_default();
        let is_rotation = change == Some(&Change::EpochRotated);
        let mut signers = signed_by.clone();
        signers.retain(|it| before.members.contains(it));
        let out = before.members.iter().filter(|member| !after.members.contains(member));
        let (leavers, targets) = out.partition(|it| signers.contains(it) && named.contains(it));
        Self {
            author,
            signed_by,
            named,
            is_rotation,
            follows_removals,
            before,
            after,
            signers,
            leavers,
            targets,
        }
    }

    fn joined(&self) -> impl Iterator<Item = DeviceId> {
        self.after.members.iter().copied().filter(|member| !self.before.members.contains(member))
    }

    fn is_by_recovery_key(&self) -> bool {
        self.before.recovery == Some(self.author)
    }

    /// Whether this removal undoes a grant too: of another device, or of a stricter policy.
    fn voids(&self) -> bool {
        self.before.policy != self.after.policy
            || self.targets.iter().any(|target| !self.named.contains(target))
    }
}

impl Referee for Ruling {
    fn rule(&mut self, candidate: Candidate<'_>) -> Result<(), Refusal> {
        let Candidate { fact, before, after, follows_removals, .. } = candidate;
        // Such shares acted in a cluster that an older backup had founded, and their device is void here.
        let empties = !before.members.is_empty()
            && after.members.is_empty()
            && before.recovery == after.recovery;
        if self.rules >= Rules::V5 && candidate.is_by_retired_shares && empties {
            return Err(Refusal::LastDevice);
        }
        let is_by_shares = before.recovery == Some(fact.author()) && self.origin == Origin::New;
        if self.rules.keeps_a_device() && is_by_shares && empties && candidate.keeps_a_member {
            return Err(Refusal::KeeperOut);
        }
        let signed = (fact.author(), fact.signers().collect());
        let effect = Effect::new(signed, fact.change(), follows_removals, (before, after));
        self.decide(effect, candidate.today, (candidate.crosses_policy, candidate.is_superseded))
    }

    fn is_restoring(&self) -> bool {
        self.origin.has_receipts()
    }

    fn lets_recoveries_cross(&self) -> bool {
        self.rules.keeps_a_device() && self.has_unseen_facts
    }
}

impl Ruling {
    pub fn new(dispute: Dispute, terms: Terms, is_held: bool) -> Self {
        let Terms {
            times, origin, rules, is_vouched_for: has_checked_in, may_lack_changes, ..
        } = terms;
        Self {
            dispute,
            times,
            origin,
            rules,
            is_held,
            has_checked_in,
            may_lack_changes,
            has_unseen_facts: terms.has_unseen_facts,
            deferred: Deferred::default(),
        }
    }

    /// The other arguments are those of [`Candidate`].
    pub fn decide(
        &mut self,
        mut effect: Effect<'_>,
        today: Result<(), Refusal>,
        (crosses_policy, is_superseded): (bool, bool),
    ) -> Result<(), Refusal> {
        if effect.is_by_recovery_key() && today.is_ok() {
            self.obey(&effect);
        } else if self.must_await_recovery(&effect) {
            return Err(Refusal::Recovering);
        } else if self.takes_back(&effect) || self.is_claimed_with_shares(&effect) {
            self.take_back(&effect);
        } else if self.is_vouched_for(&effect) {
            self.take_back_late(&effect)?;
        } else if let Some(member) = self.adopter(&effect) {
            effect.signers = vec![member];
            self.adopt(&effect)?;
        } else if !(is_superseded && today.is_err() && self.is_harmless_claim(&effect)) {
            today?;
            let overrides = crosses_policy && effect.before.policy != effect.after.policy;
            if overrides && self.origin == Origin::New {
                return Err(Refusal::CrossesPolicy);
            }
            if self.lifts_bars(&effect) {
                return Err(Refusal::LiftsBars);
            }
            effect.signers.extend(self.seconder(&effect));
            self.overlook_own_bars(&effect);
            self.judge(&effect)?;
        }
        self.dispute.prune(&effect.after);
        if self.rules >= Rules::V5 && !effect.named.is_empty() && !self.origin.has_receipts() {
            self.dispute.recount(Scene { holders: &effect.after, ..self.scene(&effect) });
        }
        self.dispute.close_if_over(self.times.now_ms);
        Ok(())
    }

    fn scene<'a>(&self, effect: &'a Effect<'_>) -> Scene<'a> {
        Scene { holders: &effect.before, now_ms: self.times.now_ms, rules: self.rules }
    }

    /// Lost facts and removals go on, since there can be only so many of them.
    fn must_await_recovery(&self, effect: &Effect<'_>) -> bool {
        self.is_held
            && !self.origin.has_receipts()
            && !self.is_claimed_with_shares(effect)
            && effect.after.members.len() >= effect.before.members.len()
    }

    /// Only the author is held back. A thief could otherwise stop its removal by signing it.
    fn lifts_bars(&self, effect: &Effect<'_>) -> bool {
        let author = effect.author;
        self.origin == Origin::New
            && effect.leavers.contains(&author)
            && self.dispute.rests_on(author, &effect.after)
    }

    /// A dispute that rests on nothing but the author's votes against these targets does not hold
    /// the fact up. The author could as well take them back first.
    fn overlook_own_bars(&mut self, effect: &Effect<'_>) {
        let waits = |target: &DeviceId| !self.dispute.is_due(*target, self.times.now_ms);
        if self.rules.has_ballots()
            && self.origin == Origin::New
            && effect.targets.iter().any(waits)
        {
            let mut rest = self.dispute.clone();
            rest.withdraw(&effect.targets, effect.author, self.scene(effect));
            rest.close_if_over(self.times.now_ms);
            if !rest.is_open() {
                self.dispute = rest;
            }
        }
    }

    /// The shares always win.
    fn obey(&mut self, effect: &Effect<'_>) {
        self.is_held = false;
        self.dispute.add_voters(effect.joined());
        if !effect.named.is_empty() {
            self.dispute.overrule();
        }
    }

    /// S8. A receipt that could be kept for years would be a weapon, so later than three days
    /// after the restore it is by itself good only for a fact that changes no one. It never costs
    /// the account its recovery key.
    fn takes_back(&self, effect: &Effect<'_>) -> bool {
        let is_soon = self.dispute.awaits_lost_facts()
            || self.may_lack_changes && self.times.is_soon_after_restore();
        self.origin.has_receipts()
            && !broken(Rule::S8)
            && (effect.before == effect.after
                || (is_soon && effect.before.recovery == effect.after.recovery))
    }

    /// As on the first occasion, one device that was removed by a single other keeps its vote.
    fn take_back(&mut self, effect: &Effect<'_>) {
        self.dispute.add_voters(effect.joined());
        self.dispute.drop_voters(&effect.leavers);
        if effect.signed_by.len() > 1 || self.dispute.voters_out(&effect.after) > 1 {
            self.dispute.drop_voters(&effect.targets);
        }
    }

    /// S8. A member can't change its account while the cluster lacks one of its facts, so it may
    /// bring one back at any time, as long as the author is still trusted.
    fn is_vouched_for(&self, effect: &Effect<'_>) -> bool {
        self.voucher(effect).is_some() && self.is_trusted(effect.author, effect)
    }

    /// S8. A late removal whose author is out counts as that of the member who brings it.
    fn adopter(&self, effect: &Effect<'_>) -> Option<DeviceId> {
        let is_removal = !effect.targets.is_empty() && effect.joined().count() == 0;
        let is_out = !effect.before.members.contains(&effect.author);
        self.voucher(effect).filter(|_| is_removal && is_out)
    }

    /// If that member could not ask for the same alone, its word is only a vote, which the targets
    /// have three days to answer.
    fn adopt(&mut self, effect: &Effect<'_>) -> Result<(), Refusal> {
        match effect.voids() || effect.before.policy.revoke > 1 {
            true if effect.after.members.is_empty() => Err(Refusal::LastDevice),
            true => self.judge_further_removal(effect),
            false => self.judge(effect),
        }
    }

    /// The member who has brought the fact, if its word counts. It never does for a new recovery key.
    fn voucher(&self, effect: &Effect<'_>) -> Option<DeviceId> {
        let Origin::Vouched(member) = self.origin else { return None };
        let keeps_shares = effect.before.recovery == effect.after.recovery;
        (keeps_shares && self.is_trusted(member, effect) && !broken(Rule::S8)).then_some(member)
    }

    fn is_trusted(&self, device: DeviceId, effect: &Effect<'_>) -> bool {
        self.dispute.is_free(device, &effect.before)
    }

    /// It met the threshold of its own time, but a thief may have kept it since. So the account
    /// keeps its voters and its `grant` for a while, and S7 judges a removal as a new one.
    fn take_back_late(&mut self, effect: &Effect<'_>) -> Result<(), Refusal> {
        if !effect.named.is_empty() {
            return self.judge(effect);
        }
        self.dispute.open(&effect.before, self.times.now_ms + REMOVAL_WAIT_MS);
        Ok(())
    }

    fn judge(&mut self, effect: &Effect<'_>) -> Result<(), Refusal> {
        let is_removal = !effect.named.is_empty();
        if effect.after.members.is_empty() {
            return Err(Refusal::LastDevice);
        }
        let is_vote = is_removal && effect.before.members != effect.after.members;
        if !is_vote && self.dispute.barred_by(effect.author).is_some() {
            return Err(Refusal::Barred);
        }
        // Whoever can change the policy can remove too, so refusing that gives a thief nothing.
        // Those who signed a proposal agreed to no more than it names.
        let oversteps = effect.before.policy != effect.after.policy
            || (effect.voids() && effect.signed_by.len() > 1 && self.rules >= Rules::V5);
        match is_removal {
            _ if effect.is_rotation || broken(Rule::S7) => Ok(()),
            false => self.judge_grant(effect),
            true if oversteps && !self.may_be_lost() => Err(Refusal::Voids),
            true if self.is_uncontested_lost_removal(effect) => {
                self.dispute.open(&effect.before, self.times.now_ms + REMOVAL_WAIT_MS);
                Ok(())
            }
            true if self.dispute.is_open() => self.judge_further_removal(effect),
            true => self.judge_first_removal(effect),
        }
    }

    /// A fact from version 0.2.0 has no receipt. Only its holder's word tells it from one in flight.
    fn may_be_lost(&self) -> bool {
        self.is_restoring() || self.claimant().is_some() && self.dispute.awaits_lost_facts()
    }

    fn claimant(&self) -> Option<DeviceId> {
        if let Origin::Claimed(holder) = self.origin { Some(holder) } else { None }
    }

    /// S8. The recovery key could make any such change itself, so its word is as good as a receipt.
    fn is_claimed_with_shares(&self, effect: &Effect<'_>) -> bool {
        let Effect { before, after, .. } = effect;
        self.claimant().is_some_and(|it| before.recovery == Some(it) && after.recovery == Some(it))
    }

    /// S8. A lost policy with no receipt can't gain the signers that a later one asks for. One device
    /// could forge such a fact at will, so it takes two that are still trusted.
    fn is_harmless_claim(&self, effect: &Effect<'_>) -> bool {
        self.claimant().is_some()
            && effect.before == effect.after
            && effect.signers.len() > 1
            && effect.signed_by.iter().all(|signer| self.is_trusted(*signer, effect))
    }

    /// S8. A member that holds a lost removal takes its targets to be out, and so can't sign another.
    /// Bringing it back is its vote, unless it is a target itself.
    fn seconder(&self, effect: &Effect<'_>) -> Option<DeviceId> {
        let is_disputed = self.dispute.is_open() && !effect.named.is_empty();
        self.claimant().filter(|member| {
            is_disputed
                && self.is_trusted(*member, effect)
                && effect.after.members.contains(member)
                && !effect.signers.contains(member)
        })
    }

    /// A device that one voter adds alone gets no vote, unless only a restore keeps the dispute open.
    fn judge_grant(&mut self, effect: &Effect<'_>) -> Result<(), Refusal> {
        let mut signers = effect.signers.clone();
        signers.retain(|signer| self.is_trusted(*signer, effect));
        let Holders { members, policy, .. } = &effect.before;
        let needed = usize::from(policy.grant).min(members.len().saturating_sub(1));
        let rests_on_barred = signers.len() < needed.min(effect.signers.len());
        if (rests_on_barred || self.may_disarm(effect)) && self.rules >= Rules::V5 {
            return Err(Refusal::Pending);
        }
        if self.dispute.is_agreed(&signers, &[], self.scene(effect)) {
            self.dispute.add_voters(effect.joined());
            self.heed_agreement(effect);
        } else if self.dispute.guards_grants() {
            return Err(Refusal::Pending);
        } else if self.has_checked_in && self.dispute.is_spent(&effect.before, 0) {
            self.dispute.add_voters(effect.joined());
        }
        Ok(())
    }

    /// Whether a grant makes removals take more signatures while a voter is out, and so can give
    /// none. The other signers must have known of that, and the devices that the author let in must exist.
    fn may_disarm(&self, effect: &Effect<'_>) -> bool {
        let Effect { before, after, signers, author, .. } = effect;
        let needed = |it: &Holders| usize::from(it.policy.revoke).min(it.members.len().max(2) - 1);
        let has_padding = self.dispute.unused.iter().any(|(it, approvers)| {
            before.members.contains(it) && !signers.contains(it) && approvers.contains(author)
        });
        needed(after) > needed(before)
            && self.dispute.voters_out(before) > 0
            && (has_padding || !effect.follows_removals)
    }

    /// The voters agree on `effect`, but a thief may be among them, and the others may have signed
    /// before it acted. So that ends the wait only if no one else loses a say by it.
    fn heed_agreement(&mut self, effect: &Effect<'_>) {
        let successors = if effect.follows_removals { effect.joined().count() } else { 0 };
        if self.rules < Rules::V5 || self.dispute.is_spent(&effect.after, successors) {
            self.dispute.settle(&effect.after);
        }
    }

    /// A late link opens a dispute, but must not hold up the removal that was lost along with it. The
    /// target keeps its vote, as it does against any first removal. A further one must be brought by a
    /// second voter, while no one has voted against anyone but its target.
    fn is_uncontested_lost_removal(&self, effect: &Effect<'_>) -> bool {
        self.rules >= Rules::V5
            && self.is_vouched_for(effect)
            && (effect.targets.len() == 1 && effect.leavers.is_empty() && !effect.voids())
            && (self.dispute.has_voter(effect.targets[0])
                && self.dispute.is_spent(&effect.before, 0)
                || self.voucher(effect).is_some_and(|it| {
                    it != effect.author && it != effect.targets[0] && self.dispute.has_voter(it)
                }) && self.dispute.is_spent(&effect.after, usize::MAX))
    }

    fn judge_first_removal(&mut self, effect: &Effect<'_>) -> Result<(), Refusal> {
        let Effect { before, signers, targets, .. } = effect;
        if signers.len() > 1 || !takes_two(before.policy.grant, before.members.len()) {
            return Ok(());
        }
        if targets.len() > 1 || effect.voids() {
            return Err(self.defer(effect));
        }
        if !targets.is_empty() {
            self.dispute.open(before, self.times.now_ms + REMOVAL_WAIT_MS);
            self.dispute.drop_voters(&effect.leavers);
        }
        Ok(())
    }

    fn judge_further_removal(&mut self, effect: &Effect<'_>) -> Result<(), Refusal> {
        let Effect { signers, targets, .. } = effect;
        let scene @ Scene { now_ms, .. } = self.scene(effect);
        let is_agreed = self.dispute.is_agreed(signers, targets, scene);
        if !is_agreed && effect.voids() && !self.origin.has_receipts() {
            return Err(Refusal::Voids);
        }
        self.dispute.sign(targets, signers, scene);
        // The vote of a device that stays barred counts, but another opens the next epoch.
        let only_votes = self.rules >= Rules::V5
            && !targets.is_empty()
            && !signers.iter().any(|signer| self.is_trusted(*signer, effect));
        if only_votes || !targets.iter().all(|target| self.dispute.is_due(*target, now_ms)) {
            return Err(self.defer(effect));
        }
        let mut losers = targets.clone();
        losers.retain(|target| self.dispute.is_carried(*target));
        self.dispute.drop_voters(&losers);
        self.dispute.drop_voters(&effect.leavers);
        if is_agreed || !losers.is_empty() {
            self.heed_agreement(effect);
        }
        Ok(())
    }

    /// The author of a new removal that voids a device can make it again on today's heads. A lost
    /// one can't be made again, so it counts as a vote.
    fn defer(&mut self, effect: &Effect<'_>) -> Refusal {
        if effect.voids() && !self.origin.has_receipts() {
            return Refusal::Voids;
        }
        self.deferred =
            Deferred { devices: effect.targets.clone(), signers: effect.signers.clone() };
        Refusal::Pending
    }
}
