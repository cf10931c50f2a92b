//! Whether a change is allowed in a given state (J1, J2).

use std::sync::Arc;

use std::collections::HashSet;

use super::view::{Effect, Role, Seat, Setting, View};
use super::{Journal, Positions, Record, Seats};
use crate::{Change, DeviceId, Fact, FactId, Invalid, MAX_MEMBERS, PolicyDate, Proposal};

impl Journal {
    /// How many more members must sign `proposal` before the store would admit it, if `also`
    /// signs too. At zero, `also` can [`author`](crate::Keyring::author) it. An error means that
    /// it can't succeed on the facts held.
    pub fn signatures_missing(
        &self,
        proposal: &Proposal,
        also: Option<DeviceId>,
    ) -> Result<u8, Invalid> {
        if proposal.account != self.account {
            return Err(Invalid::WrongAccount);
        }
        proposal.check()?;
        let change = &proposal.change;
        let past = self.view_of(&self.positions_of(&proposal.parents)?);
        let signers: Vec<_> =
            also.into_iter().chain(proposal.signers().filter(|id| Some(*id) != also)).collect();
        let then = self.seats(&past, &signers)?;
        self.check_targets(&past, change)?;
        let need_then = self.need(&past, change, &then)?;
        let (now, need_now) = self.need_today(change, &signers)?;
        // A removal stands whatever becomes of its signers. A grant counts only sound ones.
        let have_then = if change.removed().is_empty() { now.len() } else { then.len() };
        Ok(need_then.saturating_sub(have_then as u8).max(need_now.saturating_sub(now.len() as u8)))
    }

    /// Whether a proposal that [`signatures_missing`](Self::signatures_missing) once accepted can
    /// still succeed. Its signatures and its past can't have changed, so neither is looked at.
    pub fn still_allows(&self, proposal: &Proposal) -> bool {
        self.need_today(&proposal.change, &proposal.signers().collect::<Vec<_>>()).is_ok()
    }

    /// Those of `signers` who are holders today, and how many `change` needs today.
    fn need_today(&self, change: &Change, signers: &[DeviceId]) -> Result<(Seats, u8), Invalid> {
        let seats = self.seats_today(signers)?;
        self.check_new_today(change)?;
        let need = self.need(&self.summary.today, change, &seats)?;
        Ok((seats, need))
    }

    /// The members that `removal` does not name but would put out, because a device that it names
    /// approved them after it was proposed (J4).
    pub fn would_void(&self, removal: &Proposal) -> Vec<DeviceId> {
        let Some(trial) = self.after_removal(removal) else { return Vec::new() };
        let targets = removal.change.removed();
        self.members()
            .into_iter()
            .filter(|id| !trial.is_member(*id) && !targets.contains(id))
            .collect()
    }

    /// Whether `removal` would undo the policy, because a device that it names signed that after
    /// it was proposed (J4).
    pub fn would_change_policy(&self, removal: &Proposal) -> bool {
        self.after_removal(removal).is_some_and(|trial| trial.policy() != self.policy())
    }

    /// Whether a policy has been set of which a change on `parents` knows nothing.
    pub fn has_policy_beside(&self, parents: &[FactId]) -> bool {
        let Ok(parents) = self.positions_of(parents) else { return false };
        self.policies_beside(&self.view_of(&parents)).next().is_some()
    }

    /// As [`has_policy_beside`](Self::has_policy_beside), but for those that only come with new shares.
    pub fn has_chosen_policy_beside(&self, parents: &[FactId]) -> bool {
        let Ok(parents) = self.positions_of(parents) else { return false };
        self.effects_beside(&self.view_of(&parents))
            .any(|effect| effect.setting.policy().is_some() && effect.recovery.is_none())
    }

    /// Whether `fact` names no restore, every policy beside it names one (J5), and it has all the
    /// signers that the last policy before those asks for. An old view with few members won't do.
    pub(super) fn is_superseded(&self, fact: &Fact) -> bool {
        let Ok(parents) = self.positions_of(fact.parents()) else { return false };
        let past = self.view_of(&parents);
        fact.date().max(self.date_in(&past)).restored_ms == 0
            && fact.signers().count() >= past.policy.grant.into()
            && self.policies_beside(&past).all(|setting| setting.date().restored_ms > 0)
    }

    /// The policies that are not among the facts behind `view`.
    fn policies_beside(&self, view: &View) -> impl Iterator<Item = Setting> {
        self.effects_beside(view).map(|it| it.setting).filter(|it| it.policy().is_some())
    }

    fn effects_beside(&self, view: &View) -> impl Iterator<Item = &Effect> {
        let past: HashSet<_> =
            view.tips.iter().flat_map(|tip| self.effects_behind(*tip, 0)).collect();
        let others = (0..).zip(&self.records).filter(move |(at, _)| !past.contains(at));
        others.filter_map(|(_, record)| record.effect.as_deref())
    }

    /// When the cluster had last been restored as devices last set a policy.
    pub fn restored_ms(&self) -> u64 {
        self.date_in(&self.summary.today).restored_ms
    }

    /// This journal as `removal` would leave it. `None` if it removes no one.
    fn after_removal(&self, removal: &Proposal) -> Option<Self> {
        let parents = self.positions_of(&removal.parents).ok()?;
        let (past, targets) = (self.view_of(&parents), removal.change.removed());
        let revokes: Seats = targets.iter().filter_map(|id| self.seat_in(&past, *id)).collect();
        let author = *revokes.first()?;
        let effect = Effect { after: past.tips.clone(), revokes, ..Effect::default() };
        let mut trial = self.clone();
        trial.summary.heads.push(self.end());
        trial.records.push(self.next_record(
            FactId::default(),
            parents,
            author,
            past,
            Some(effect),
        ));
        trial.refresh();
        Some(trial)
    }

    /// J2: judges `fact` on its own past, and returns the record that it would get.
    pub(super) fn judge(&self, fact: &Fact) -> Result<Record, Invalid> {
        if fact.account() != self.account {
            return Err(Invalid::WrongAccount);
        }
        fact.check()
            .or_else(|error| if error == Invalid::UnknownVersion { Ok(()) } else { Err(error) })?;
        let parents = self.positions_of(fact.parents())?;
        let signers: Vec<_> = fact.signers().collect();
        let Some(change) = fact.change() else {
            if !parents.is_empty() {
                self.seats(&self.view_of(&parents), &signers)?;
            }
            return Err(Invalid::UnknownVersion);
        };
        self.judge_change((fact.id(), fact.date()), parents, change, &signers)
    }

    /// The holders after `change`, each with the fact that enrolled it (`None` for this one).
    pub(crate) fn holders_after(
        &self,
        parents: &[FactId],
        change: &Change,
        signers: &[DeviceId],
    ) -> Result<Vec<(DeviceId, Option<FactId>)>, Invalid> {
        let record =
            self.judge_change(Default::default(), self.positions_of(parents)?, change, signers)?;
        let old = record.view.holders.iter().filter(|seat| seat.grant != self.end());
        let old = old.map(|seat| (self.key(*seat), Some(self.id_at(seat.grant))));
        let mut holders: Vec<_> =
            old.chain(change.enrolments().map(|new| (new.id, None))).collect();
        holders.sort();
        Ok(holders)
    }

    fn judge_change(
        &self,
        (id, date): (FactId, PolicyDate),
        parents: Positions,
        change: &Change,
        signers: &[DeviceId],
    ) -> Result<Record, Invalid> {
        let past = self.view_of(&parents);
        let mut effect = Effect {
            after: past.tips.clone(),
            device: change.device().map(Into::into),
            recovery: change.recovery().map(Into::into),
            setting: Setting::new(change.policy(), date.max(self.date_in(&past))),
            ..Effect::default()
        };
        let mut author = Seat { grant: self.end(), role: Role::Device };
        if !parents.is_empty() {
            effect.signers = self.seats(&past, signers)?;
            author = effect.signers[0];
            effect.need = self.meets_threshold(&past, change, &effect.signers)?;
            effect.revokes = self.check_targets(&past, change)?;
            if change.recovery().is_some() {
                effect.revokes.push(author);
            }
            if change.enrolments().any(|new| self.has_joined(&past, new.id)) {
                return Err(Invalid::KeyReused);
            }
        }
        let effect = (*change != Change::EpochRotated).then_some(effect);
        Ok(self.next_record(id, parents, author, past, effect))
    }

    fn next_record(
        &self,
        id: FactId,
        parents: Positions,
        author: Seat,
        past: Arc<View>,
        effect: Option<Effect>,
    ) -> Record {
        let depth = self.depth_after(&parents);
        let view =
            effect.as_ref().map(|effect| Arc::new(self.view_after(&past, effect))).unwrap_or(past);
        Record { id, depth, parents, author, effect: effect.map(Box::new), view }
    }

    /// The seats of `signers`, who must all be holders. The recovery key signs alone.
    fn seats(&self, view: &View, signers: &[DeviceId]) -> Result<Seats, Invalid> {
        let seats: Option<Seats> = signers.iter().map(|id| self.seat_in(view, *id)).collect();
        let seats = seats.ok_or(Invalid::NotAHolder)?;
        if seats.len() > 1 && seats.iter().any(|seat| seat.role == Role::Recovery) {
            return Err(Invalid::Malformed);
        }
        Ok(seats)
    }

    /// The seats of those of `signers` who are still holders, of whom there must be one.
    pub(super) fn seats_today(&self, signers: &[DeviceId]) -> Result<Seats, Invalid> {
        let seats: Seats =
            signers.iter().filter_map(|id| self.seat_in(&self.summary.today, *id)).collect();
        if seats.is_empty() { Err(Invalid::NotAHolder) } else { Ok(seats) }
    }

    /// Returns the threshold, if `signers` meet it.
    pub(super) fn meets_threshold(
        &self,
        view: &View,
        change: &Change,
        signers: &[Seat],
    ) -> Result<u8, Invalid> {
        let (have, need) = (signers.len() as u8, self.need(view, change, signers)?);
        if have < need { Err(Invalid::BelowThreshold { have, need }) } else { Ok(need) }
    }

    /// J1: how many signers `change` needs, given who they are.
    fn need(&self, view: &View, change: &Change, signers: &[Seat]) -> Result<u8, Invalid> {
        if change.device().is_some() && view.seats(Role::Device).count() >= MAX_MEMBERS {
            return Err(Invalid::Full);
        }
        if signers.first().is_some_and(|seat| seat.role == Role::Recovery) {
            return Ok(1);
        }
        Ok(match change {
            _ if change.recovery().is_some() => return Err(Invalid::NeedsRecoveryKey),
            Change::EpochRotated => 1,
            Change::DevicesRemoved(targets) => match signers {
                [only] if targets[..] == [self.key(*only)] => 1,
                _ => capped(view, view.policy.revoke),
            },
            _ => capped(view, view.policy.grant),
        })
    }

    /// The seats of the devices that `change` removes, which must all be members.
    fn check_targets(&self, view: &View, change: &Change) -> Result<Seats, Invalid> {
        let member =
            |id: &DeviceId| self.seat_in(view, *id).filter(|seat| seat.role == Role::Device);
        change.removed().iter().map(|id| member(id).ok_or(Invalid::NotAMember)).collect()
    }

    pub(super) fn check_new_today(&self, change: &Change) -> Result<(), Invalid> {
        let reused = change.enrolments().any(|new| self.grants.contains_key(&new.id));
        if reused { Err(Invalid::KeyReused) } else { Ok(()) }
    }

    /// Whether any grant of `key`, in force or not, is among the facts behind `view`.
    fn has_joined(&self, view: &View, key: DeviceId) -> bool {
        self.grants.get(&key).into_iter().flatten().any(|seat| {
            view.tips.iter().any(|tip| self.effects_behind(*tip, seat.grant).contains(&seat.grant))
        })
    }
}

/// `threshold`, lowered so that the loss of one member never blocks a change.
pub(super) fn capped(view: &View, threshold: u8) -> u8 {
    let others = view.seats(Role::Device).count().saturating_sub(1).max(1);
    u8::try_from(others).map_or(threshold, |others| threshold.min(others))
}
