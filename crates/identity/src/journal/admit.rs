//! The store's side: which facts get in (S1, S2), and who is given which (S3).

use std::collections::BTreeMap;
use std::hash::BuildHasher;

use hashbrown::hash_table::OccupiedEntry;

use super::judge::capped;
use super::view::Role;
use super::{Journal, Summary};
use crate::kv::Table;
use crate::sabotage::{Rule, broken};
use crate::{
    Change, DeviceId, EpochId, Fact, FactId, FactSecrets, FullFact, Invalid, Kv, OwnSecrets,
    Policy, Refusal,
};

/// Past this many heads, a batch that adds another must put a holder out. So a thief can't grow
/// the next merge without bound, and a removal is never blocked.
pub const MAX_HEADS: usize = 64;
/// How many changes other than rotations may stand side by side. Each later change keeps a list of
/// them, and every replay walks those lists.
pub const MAX_TIPS: usize = 128;
/// A fact that forks or merges may replay the whole journal, on every replica. A batch may always
/// hold this many such, and more only while they add up to [`MAX_REPLAYED_FACTS`].
const FREE_CROSSINGS: usize = 4;
const MAX_REPLAYED_FACTS: usize = 32_768;
/// A device is given every holder's seal of the facts that are sealed to it, and any holder those of
/// so many of the latest. It can then give them back to a store that was restored from an older backup.
const WHOLE_FACTS: usize = 64;

/// What [`Journal::admit`] changed.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Admitted {
    /// The facts that were new, or whose secrets were. Empty if the batch was a repeat.
    pub added: Vec<FactId>,
    /// The devices that became members.
    pub joined: Vec<DeviceId>,
    /// The members that went out, removed or void.
    pub out: Vec<DeviceId>,
    /// The new [`Journal::published_epoch`], if it moved.
    pub published: Option<EpochId>,
}

/// What conversations and contacts are given of a journal (S3).
#[derive(Clone, Copy, Debug)]
pub struct Publication {
    epoch: u32,
    facts: u32,
}

/// An account's holders and policy at one moment.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Holders {
    /// The member devices, ascending.
    pub members: Vec<DeviceId>,
    /// The recovery key.
    pub recovery: Option<DeviceId>,
    /// The policy in force.
    pub policy: Policy,
}

/// A valid fact, and what admitting it would do.
#[derive(Debug)]
pub struct Candidate<'a> {
    /// The fact.
    pub fact: &'a Fact,
    /// The account without it.
    pub before: Holders,
    /// The account with it. More may be out than it names (J4).
    pub after: Holders,
    /// What S1 makes of it.
    pub today: Result<(), Refusal>,
    /// Whether it sets a policy without knowing of another that has been set.
    pub crosses_policy: bool,
    /// Whether it sets a policy that was in order at a restore, and that all later ones outrank.
    pub is_superseded: bool,
    /// Whether every other removal is in its past, so that its signers knew of them.
    pub follows_removals: bool,
    /// Whether its author is a recovery key that has been replaced.
    pub is_by_retired_shares: bool,
    /// Whether it leaves a member, as far as its author knew.
    pub keeps_a_member: bool,
}

/// Has the last word on which valid facts the store admits.
pub trait Referee {
    /// Called for each new fact of a batch, in order. An error refuses the whole batch.
    fn rule(&mut self, candidate: Candidate<'_>) -> Result<(), Refusal> {
        candidate.today
    }

    /// Whether the facts were held once and lost (S8). Then they may come without their secrets,
    /// and leave any number of heads.
    fn is_restoring(&self) -> bool {
        false
    }

    /// Whether the batch must leave the holders and the policy as they were.
    fn allows_no_change(&self) -> bool {
        false
    }

    /// Whether a batch by which the recovery key swaps members for a new device may leave any number of heads.
    /// A thief could otherwise hold it off with facts that no one has been shown.
    fn lets_recoveries_cross(&self) -> bool {
        false
    }

    /// Whether [`MAX_TIPS`] applies.
    fn bounds_tips(&self) -> bool {
        !self.is_restoring()
    }
}

/// Who is asking for an account's facts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Audience {
    /// The account's own keys, in or out, get every fact.
    Own,
    /// Others get the facts up to the last settled state, under which they can still send (S3).
    Contact,
}

impl Journal {
    /// Admits all of `batch` (parents first) and saves it, or admits none. Facts already in the set
    /// are skipped, so a repeated batch succeeds. A batch that starts with the account's first
    /// fact creates it.
    pub fn admit(
        &mut self,
        kv: &mut (impl Kv + ?Sized),
        batch: &[FullFact],
    ) -> Result<Admitted, Refusal> {
        self.admit_under(&mut Plain, kv, batch)
    }

    /// As [`admit`](Self::admit), with `referee` deciding on each fact.
    pub fn admit_under(
        &mut self,
        referee: &mut impl Referee,
        kv: &mut (impl Kv + ?Sized),
        batch: &[FullFact],
    ) -> Result<Admitted, Refusal> {
        let (len, summary, members) = (self.len(), self.summary.clone(), self.members());
        let refills: Vec<_> = batch.iter().filter(|full| self.is_refill(kv, full)).collect();
        let mut new =
            self.try_admit(referee, batch).inspect_err(|_| self.roll_back(len, &summary))?;
        let is_refilled = !refills.is_empty();
        new.extend(refills);
        if new.is_empty() {
            return Ok(Admitted::default());
        }
        for FullFact { fact, secrets } in &new {
            Table::Fact.put(kv, self.account, &fact.id().0, fact);
            Table::Secrets.put(kv, self.account, &fact.id().0, secrets);
        }
        if let Some(sending) = self.sending() {
            let rotated = new.iter().any(|full| full.fact.change() == Some(&Change::EpochRotated));
            // A rotation may have been passed over while it, or a later fact, lacked its secrets.
            let mut unpublished = self.summary.published + 1..=sending;
            let rotated = rotated || is_refilled && unpublished.any(|at| self.is_rotation_at(at));
            // No new device could open an epoch whose secrets are missing.
            if (rotated || !self.is_safe(self.summary.published))
                && !self.lacks_secrets(kv, self.id_at(sending))
            {
                self.summary.published = sending;
            }
            self.summary.settled_len = self.end();
        }
        self.save(kv, len);
        Ok(Admitted {
            added: new.iter().map(|full| full.fact.id()).collect(),
            joined: self.members().into_iter().filter(|id| !members.contains(id)).collect(),
            out: members.into_iter().filter(|id| !self.is_member(*id)).collect(),
            published: self
                .published_epoch()
                .filter(|_| len == 0 || self.summary.published != summary.published),
        })
    }

    /// Today's holders and policy.
    pub fn holders_today(&self) -> Holders {
        Holders { members: self.members(), recovery: self.recovery_key(), policy: self.policy() }
    }

    /// The epoch that conversations should seal to (S3). It moves to the sending epoch after a
    /// removal or a rotation, and stays put for an add or while the account is unsettled. Only a
    /// journal fed by [`admit`](Self::admit) tracks it.
    pub fn published_epoch(&self) -> Option<EpochId> {
        self.records.get(self.summary.published as usize).map(|record| record.id)
    }

    /// What is published now.
    pub fn publication(&self) -> Publication {
        Publication { epoch: self.summary.published, facts: self.summary.settled_len }
    }

    /// Goes back to an `earlier` publication, while the account is unsettled. No one may have been
    /// given a later one.
    pub fn withhold(&mut self, kv: &mut (impl Kv + ?Sized), earlier: Publication) {
        if self.sending().is_none() {
            (self.summary.published, self.summary.settled_len) = (earlier.epoch, earlier.facts);
            self.save(kv, self.len());
        }
    }

    /// The ids of the facts that `audience` may have, in the order admitted, less the first `after`.
    pub fn ids_after(
        &self,
        after: u64,
        audience: Audience,
    ) -> impl ExactSizeIterator<Item = FactId> {
        let end = self.end_for(audience);
        (after.min(end.into()) as u32..end).map(|at| self.id_at(at))
    }

    /// The ids of the facts that someone whose heads are `have` lacks, parents first.
    pub fn facts_since(&self, have: &[FactId], audience: Audience) -> Vec<FactId> {
        let end = self.end_for(audience);
        // Walk back from both sets of heads, marking what the asker has, until all of it is theirs.
        let mut frontier: BTreeMap<_, _> =
            self.summary.heads.iter().map(|head| (*head, false)).collect();
        frontier.extend(have.iter().filter_map(|id| Some((self.position(*id)?, true))));
        let mut lacking = Vec::new();
        while frontier.values().any(|had| !had)
            && let Some((at, had)) = frontier.pop_last()
        {
            if !had && at < end {
                lacking.push(self.id_at(at));
            }
            self.parents_at(at)
                .iter()
                .for_each(|parent| *frontier.entry(*parent).or_default() |= had);
        }
        lacking.reverse();
        lacking
    }

    /// What `holder` needs of an admitted fact's seals, links and note.
    pub fn own_secrets(
        &self,
        kv: &(impl Kv + ?Sized),
        id: FactId,
        holder: DeviceId,
    ) -> Option<OwnSecrets> {
        let secrets: FactSecrets = Table::Secrets.get(kv, self.account, &id.0)?;
        let mut own = secrets.for_holder(holder);
        let is_its_own = own.seal.is_some() && self.is_member(holder);
        if !is_its_own && self.position(id)? as usize + WHOLE_FACTS < self.len() {
            own.other_seals = Vec::new();
        }
        Some(own)
    }

    /// Whether the fact `id` has come back without its secrets, and still lacks them.
    pub fn lacks_secrets(&self, kv: &(impl Kv + ?Sized), id: FactId) -> bool {
        // Every sign-in asks this of several facts, whose seals are not worth parsing.
        let missing = crate::encode(&FactSecrets::default());
        Table::Secrets.read(kv, self.account, &id.0, |it| it == missing) == Some(true)
    }

    /// Whether `full` brings the secrets of a fact that came back without them.
    fn is_refill(&self, kv: &(impl Kv + ?Sized), FullFact { fact, secrets }: &FullFact) -> bool {
        self.contains(fact.id())
            && self.lacks_secrets(kv, fact.id())
            && secrets.within_limits()
            && fact.body().is_some_and(|body| body.secrets == secrets.hash())
    }

    fn end_for(&self, audience: Audience) -> u32 {
        if audience == Audience::Own { self.end() } else { self.summary.settled_len }
    }

    fn try_admit<'a>(
        &mut self,
        referee: &mut impl Referee,
        batch: &'a [FullFact],
    ) -> Result<Vec<&'a FullFact>, Refusal> {
        let (holders, heads) = (self.holders(), self.summary.heads.len());
        let (tips, recovery) = (self.summary.today.tips.len(), self.recovery_key());
        let (mut new, before) = (Vec::new(), self.holders_today());
        let mut crossings_left = FREE_CROSSINGS + MAX_REPLAYED_FACTS / self.len().max(1);
        for full in batch {
            if !self.contains(full.fact.id()) {
                if full.fact.parents().len() > 1 || full.fact.parents() != self.heads() {
                    crossings_left = crossings_left.checked_sub(1).ok_or(Refusal::TooTangled)?;
                }
                let widest = self.summary.today.tips.len().max(2 * MAX_TIPS);
                self.admit_one(referee, full)?;
                let record = self.record(self.end() - 1);
                let past = record.effect.as_ref().map_or(&record.view.tips, |it| &it.after);
                if past.len() > widest && referee.bounds_tips() {
                    return Err(Refusal::TooWide);
                }
                new.push(full);
            }
        }
        if referee.allows_no_change() && self.holders_today() != before {
            return Err(Refusal::NotNeutral);
        }
        let changes = || new.iter().filter_map(|full| full.fact.change());
        let brings_in =
            changes().any(|change| change.enrolments().next().is_some()) && !broken(Rule::S2);
        let put_out = holders.iter().filter(|id| !self.is_holder(**id)).count();
        // A thief that has reached the bound must leave room for its removal, and for a recovery.
        let is_by_shares = |full: &&FullFact| Some(full.fact.author()) == recovery;
        let is_recovery = referee.lets_recoveries_cross()
            && new.iter().all(is_by_shares)
            && changes().any(|change| !change.removed().is_empty());
        let most_tips = match new.iter().any(is_by_shares) {
            true => tips.max(2 * MAX_TIPS),
            false if brings_in => MAX_TIPS,
            false => tips.max(MAX_TIPS) + put_out,
        };
        if self.summary.today.tips.len() > most_tips && referee.bounds_tips() {
            return Err(Refusal::TooWide);
        }
        let most_heads = match (brings_in, put_out > 0) {
            _ if referee.is_restoring() => usize::MAX,
            (true, true) if is_recovery => usize::MAX,
            (true, _) => 1,
            (false, true) => usize::MAX,
            (false, false) => heads.max(MAX_HEADS),
        };
        if self.summary.heads.len() > most_heads { Err(Refusal::Behind) } else { Ok(new) }
    }

    fn admit_one(
        &mut self,
        referee: &mut impl Referee,
        FullFact { fact, secrets }: &FullFact,
    ) -> Result<(), Refusal> {
        let record = self.judge(fact).map_err(Refusal::Invalid)?;
        let body = fact.body().ok_or(Refusal::Invalid(Invalid::UnknownVersion))?;
        let mut today = if self.is_empty() { Ok(()) } else { self.check_today(fact, &body.change) };
        // No referee may waive this, since `roll_back` relies on it.
        self.check_new_today(&body.change).map_err(Refusal::Outdated)?;
        let before = self.holders_today();
        let crosses_policy =
            body.change.policy().is_some() && self.has_policy_beside(fact.parents());
        let is_superseded = crosses_policy && self.is_superseded(fact);
        let (at, view) = (self.end(), record.view.clone());
        self.push(record, fact);
        self.refresh();
        let sealed_to = secrets.seals.iter().map(|(id, _)| *id);
        let are_right = secrets.within_limits()
            && secrets.hash() == body.secrets
            && sealed_to.eq(view.holders.iter().map(|seat| self.key(*seat)));
        if !(are_right || (secrets.are_missing() && referee.is_restoring())) {
            return Err(Refusal::Invalid(Invalid::BadSecrets));
        }
        // A grant that would be void from the start is refused, so that its author is told.
        if let Some(effect) =
            self.record(at).effect.as_ref().filter(|_| body.change.removed().is_empty())
        {
            let sound = fact.signers().filter(|id| self.is_holder(*id)).count();
            let void = match body.change.enrolments().next() {
                Some(new) => !self.is_holder(new.id),
                None => sound < effect.need.into(),
            };
            if void {
                today = today.and(Err(Refusal::Outdated(Invalid::Void)));
            }
        }
        let (after, follows_removals) = (self.holders_today(), self.is_safe(at));
        let mut seats = self.grants.get(&fact.author()).into_iter().flatten();
        let is_by_retired_shares =
            !self.is_holder(fact.author()) && seats.all(|seat| seat.role != Role::Device);
        referee.rule(Candidate {
            fact,
            before,
            after,
            today,
            crosses_policy,
            is_superseded,
            follows_removals,
            is_by_retired_shares,
            keeps_a_member: view.seats(Role::Device).next().is_some(),
        })
    }

    /// S1: J1 once more, against today's holders and keys.
    fn check_today(&self, fact: &Fact, change: &Change) -> Result<(), Refusal> {
        let today = &self.summary.today;
        if !self.is_holder(fact.author()) {
            return Err(Refusal::Outdated(Invalid::NotAHolder));
        }
        let signers =
            self.seats_today(&fact.signers().collect::<Vec<_>>()).map_err(Refusal::Outdated)?;
        self.meets_threshold(today, change, &signers).map_err(Refusal::Outdated)?;
        let below_revoke = signers[0].role == Role::Device
            && signers.len() < capped(today, today.policy.revoke).into();
        if below_revoke && !change.removed().is_empty() && fact.parents() != self.heads() {
            return Err(Refusal::StaleSelfRemoval);
        }
        Ok(())
    }

    fn roll_back(&mut self, len: usize, summary: &Summary) {
        for (at, record) in (len as u32..).zip(self.records.drain(len..)) {
            let entry = self.positions.find_entry(self.hasher.hash_one(record.id), |it| *it == at);
            entry.map(OccupiedEntry::remove).ok();
            // S1 admits only keys that never joined before, so these had no other grant.
            for (_, grant) in record.effect.iter().flat_map(|effect| effect.grants(0)) {
                self.grants.remove(&grant.key);
            }
        }
        self.summary = summary.clone();
    }
}

/// S1 and S2 as version 0.2.0 had them, under which a command that is still in a log was applied.
pub(crate) struct Plain;

impl Referee for Plain {
    fn bounds_tips(&self) -> bool {
        false
    }
}
