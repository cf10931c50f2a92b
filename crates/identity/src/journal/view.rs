//! The reduction of a set of facts (J3 to J6).
//!
//! A fact that descends from all of a set voids nothing in it, so on a straight line each view
//! follows from the one before. Where branches meet, only the facts since their last common
//! *cut* (a fact that every other is before or after) are replayed. Rotations change no holder,
//! so these walks skip them.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::sync::Arc;

use lanternpost_crypto::Hash;
use serde::{Deserialize, Serialize};

use super::{Journal, Position, Positions, Seats};
use crate::sabotage::{Rule, broken};
use crate::{DeviceId, Enrolment, Policy, PolicyDate};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Role {
    Device,
    Recovery,
}

/// A holder, named by the fact that granted it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Seat {
    pub grant: Position,
    pub role: Role,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Grant {
    pub key: DeviceId,
    /// The holder's leaf in the device tree.
    leaf: Hash,
}

impl From<&Enrolment> for Grant {
    fn from(holder: &Enrolment) -> Self {
        let leaf = Hash::of("lanternpost tree leaf", &[&holder.id.0, holder.kem.as_bytes()]);
        Self { key: holder.id, leaf }
    }
}

/// What a fact other than a rotation does.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Effect {
    /// The latest facts with effects in its past.
    pub after: Positions,
    pub signers: Seats,
    /// The threshold that it had on its own past.
    pub need: u8,
    pub device: Option<Grant>,
    pub recovery: Option<Grant>,
    pub setting: Setting,
    pub revokes: Seats,
}

/// What a fact means for the policy. The first two are stored as version 0.2.0 stored an option.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) enum Setting {
    #[default]
    Keeps,
    Sets(Policy),
    /// With the latest restore that is named in the fact and its past.
    AfterRestore(Option<Policy>, u64),
    /// With the latest date in the fact and its past.
    Dated(Option<Policy>, PolicyDate),
}

impl Setting {
    pub fn new(policy: Option<Policy>, date: PolicyDate) -> Self {
        match (date.restored_ms, date.set_ms) {
            (0, 0) => policy.map_or(Self::Keeps, Self::Sets),
            (restored_ms, 0) => Self::AfterRestore(policy, restored_ms),
            _ => Self::Dated(policy, date),
        }
    }

    pub fn policy(self) -> Option<Policy> {
        match self {
            Self::Keeps => None,
            Self::Sets(policy) => Some(policy),
            Self::AfterRestore(policy, _) | Self::Dated(policy, _) => policy,
        }
    }

    pub fn date(self) -> PolicyDate {
        match self {
            Self::Keeps | Self::Sets(_) => PolicyDate::default(),
            Self::AfterRestore(_, restored_ms) => PolicyDate { restored_ms, set_ms: 0 },
            Self::Dated(_, date) => date,
        }
    }
}

impl Effect {
    pub fn grants(&self, at: Position) -> impl Iterator<Item = (Seat, &Grant)> {
        [(Role::Device, &self.device), (Role::Recovery, &self.recovery)]
            .into_iter()
            .filter_map(move |(role, grant)| Some((Seat { grant: at, role }, grant.as_ref()?)))
    }
}

/// The state that a set of facts reduces to.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct View {
    /// The latest facts with effects, ascending. They determine all the rest.
    pub tips: Positions,
    /// In ascending order of key.
    pub holders: Vec<Seat>,
    pub policy: Policy,
    /// How many facts in the set revoke a key. A subset with as many has them all.
    pub revocations: u32,
    pub tree: Hash,
}

impl View {
    pub fn seats(&self, role: Role) -> impl Iterator<Item = Seat> {
        self.holders.iter().copied().filter(move |seat| seat.role == role)
    }
}

impl Journal {
    /// The reduction of `heads` and their past.
    pub(super) fn view_of(&self, heads: &[Position]) -> Arc<View> {
        let views = || heads.iter().map(|head| &self.record(*head).view);
        let mut frontier: BTreeSet<Position> =
            views().flat_map(|view| view.tips.iter().copied()).collect();
        if let Some(whole) = views().find(|view| view.tips.len() == frontier.len()) {
            return whole.clone();
        }
        let mut tips = frontier.clone();
        let mut window = Vec::new();
        while frontier.len() > 1
            && let Some(at) = frontier.pop_last()
        {
            window.push(at);
            for before in &self.effect(at).after {
                frontier.insert(*before);
                tips.remove(before);
            }
        }
        let Some(cut) = frontier.pop_last() else { return Arc::default() };
        let tips = Positions::from_iter(tips);
        if let Some(whole) = views().find(|view| view.tips == tips) {
            return whole.clone();
        }
        window.reverse();
        Arc::new(self.replay(&self.record(cut).view, &window, tips))
    }

    /// The view after the next fact, which has `effect` and whose past reduces to `past`.
    pub(super) fn view_after(&self, past: &View, effect: &Effect) -> View {
        let stays = past.holders.iter().filter(|seat| !effect.revokes.contains(seat));
        let holders = stays.map(|seat| (*seat, self.grant(*seat))).chain(effect.grants(self.end()));
        let revocations = past.revocations + u32::from(!effect.revokes.is_empty());
        assemble(
            smallvec::smallvec![self.end()],
            holders.collect(),
            effect.setting.policy().unwrap_or(past.policy),
            revocations,
        )
    }

    /// Reduces `window` (parents first), all of which descends from the facts behind `base`.
    fn replay(&self, base: &View, window: &[Position], tips: Positions) -> View {
        let mut revoking: Vec<_> =
            window.iter().copied().filter(|at| !self.effect(*at).revokes.is_empty()).collect();
        if broken(Rule::J3)
            && let Some(best) = tips.iter().max_by_key(|tip| self.rank(**tip))
        {
            revoking.retain(|at| self.effects_behind(*best, *at).contains(at));
        }
        let mut replay = Replay { journal: self, keys: BTreeMap::new(), pasts: HashMap::new() };
        for seat in &base.holders {
            replay.history(*seat).in_force.push(*seat);
        }
        for at in &revoking {
            for seat in &self.effect(*at).revokes {
                replay.history(*seat).revoked_by.push(*at);
            }
        }
        let mut best_policy = None;
        for &at in window {
            let effect = self.effect(at);
            let policy = effect.setting.policy();
            if policy.is_none() && effect.device.is_none() {
                continue;
            }
            let sound =
                effect.signers.iter().filter(|signer| replay.is_sound(**signer, at)).count();
            if sound >= effect.need.into() || broken(Rule::J4) {
                effect.grants(at).for_each(|(seat, _)| replay.history(seat).in_force.push(seat));
                let rank = (effect.setting.date(), self.rank(at));
                best_policy = best_policy.max(policy.map(|_| (rank, at)));
            }
        }
        let unrevoked = replay.keys.values().filter(|history| history.revoked_by.is_empty());
        let seats = unrevoked
            .filter_map(|history| history.in_force.iter().max_by_key(|seat| self.rank(seat.grant)));
        let holders = seats.map(|seat| (*seat, self.grant(*seat))).collect();
        let policy = best_policy.and_then(|(_, at)| self.effect(at).setting.policy());
        assemble(
            tips,
            holders,
            policy.unwrap_or(base.policy),
            base.revocations + revoking.len() as u32,
        )
    }

    /// The latest date among the facts behind `view`.
    pub(super) fn date_in(&self, view: &View) -> PolicyDate {
        view.tips.iter().map(|tip| self.effect(*tip).setting.date()).max().unwrap_or_default()
    }

    /// `from` and the facts with effects in its past, back as far as position `floor`.
    pub(super) fn effects_behind(&self, from: Position, floor: Position) -> HashSet<Position> {
        let mut seen = HashSet::from([from]);
        let mut stack = vec![from];
        while let Some(at) = stack.pop() {
            stack.extend(
                self.effect(at)
                    .after
                    .iter()
                    .filter(|before| **before >= floor && seen.insert(**before)),
            );
        }
        seen
    }

    pub(super) fn effect(&self, at: Position) -> &Effect {
        self.record(at).effect.as_deref().expect("tips and seats name facts with effects")
    }

    pub(super) fn grant(&self, seat: Seat) -> &Grant {
        let effect = self.effect(seat.grant);
        let grant = if seat.role == Role::Device { &effect.device } else { &effect.recovery };
        grant.as_ref().expect("a seat names a grant")
    }

    pub(super) fn key(&self, seat: Seat) -> DeviceId {
        self.grant(seat).key
    }

    pub(super) fn seat_in(&self, view: &View, key: DeviceId) -> Option<Seat> {
        view.holders.iter().copied().find(|seat| self.key(*seat) == key)
    }
}

#[derive(Default)]
struct KeyHistory {
    in_force: Vec<Seat>,
    revoked_by: Vec<Position>,
}

struct Replay<'a> {
    journal: &'a Journal,
    keys: BTreeMap<DeviceId, KeyHistory>,
    /// The past of a key's revocation, back to the first grant that the key signed. Grants are
    /// judged oldest first, so one walk serves them all.
    pasts: HashMap<(DeviceId, Position), HashSet<Position>>,
}

impl Replay<'_> {
    fn history(&mut self, seat: Seat) -> &mut KeyHistory {
        self.keys.entry(self.journal.key(seat)).or_default()
    }

    /// J4: whether `signer` is sound for the fact at `at`.
    fn is_sound(&mut self, signer: Seat, at: Position) -> bool {
        let journal = self.journal;
        let key = journal.key(signer);
        let Some(history) = self.keys.get(&key) else { return false };
        let in_past = |seat: &Seat| journal.effects_behind(at, seat.grant).contains(&seat.grant);
        (history.in_force.contains(&signer) || history.in_force.iter().any(in_past))
            && history.revoked_by.iter().all(|&revocation| {
                let past = self.pasts.entry((key, revocation));
                past.or_insert_with(|| journal.effects_behind(revocation, at)).contains(&at)
            })
    }
}

fn assemble(
    tips: Positions,
    mut holders: Vec<(Seat, &Grant)>,
    policy: Policy,
    revocations: u32,
) -> View {
    holders.sort_by_key(|(_, grant)| grant.key);
    let root = |role| {
        let leaves =
            holders.iter().filter(|(seat, _)| seat.role == role).map(|(_, grant)| grant.leaf);
        merkle_root(&leaves.collect::<Vec<_>>())
    };
    let parts: [&[u8]; 3] =
        [&root(Role::Device).0, &[policy.grant, policy.revoke], &root(Role::Recovery).0];
    let tree = Hash::of("lanternpost tree", &parts);
    View {
        tips,
        holders: holders.iter().map(|(seat, _)| *seat).collect(),
        policy,
        revocations,
        tree,
    }
}

fn merkle_root(leaves: &[Hash]) -> Hash {
    match leaves {
        [] => Hash::default(),
        [leaf] => *leaf,
        _ => {
            let (left, right) = leaves.split_at(leaves.len().next_power_of_two() / 2);
            Hash::of("lanternpost tree node", &[&merkle_root(left).0, &merkle_root(right).0])
        }
    }
}
