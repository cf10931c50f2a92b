//! Rules J1 to J6, K2 and D3 as they are written: sets and recursion, with no regard for speed and
//! no code in common with the journal.

use std::collections::{BTreeMap, BTreeSet};

use lanternpost_identity::{Change, DeviceId, Fact, FactId, Policy};

pub type Set = BTreeSet<FactId>;

/// The valid facts seen so far.
#[derive(Default)]
pub struct Reference(pub BTreeMap<FactId, Valid>);

pub struct Valid {
    pub fact: Fact,
    /// Its strict past.
    pub past: Set,
    depth: u64,
    threshold: usize,
    pub revokes: Vec<DeviceId>,
    knowers: BTreeSet<DeviceId>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct State {
    pub members: Vec<DeviceId>,
    pub recovery: Vec<DeviceId>,
    pub policy: Policy,
    pub joined: BTreeSet<DeviceId>,
}

impl State {
    pub fn holders(&self) -> BTreeSet<DeviceId> {
        self.members.iter().chain(&self.recovery).copied().collect()
    }
}

impl Valid {
    fn change(&self) -> &Change {
        self.fact.change().expect("valid facts are of this version")
    }

    fn grants(&self) -> Vec<DeviceId> {
        self.change()
            .device()
            .into_iter()
            .chain(self.change().recovery())
            .map(|new| new.id)
            .collect()
    }
}

impl Reference {
    /// J1 and J2, for a fact whose signatures are good. Returns whether it is valid.
    pub fn add(&mut self, fact: &Fact) -> bool {
        if !fact.parents().iter().all(|parent| self.0.contains_key(parent)) {
            return false;
        }
        let (past, change) =
            (self.closure(fact.parents()), fact.change().expect("of this version"));
        let mut revokes = change.removed().to_vec();
        let mut threshold = 0;
        if !past.is_empty() {
            let Some(needed) = threshold_of(fact, change, &self.reduce(&past)) else {
                return false;
            };
            threshold = needed;
            revokes.extend(change.recovery().map(|_| fact.author()));
        }
        let depth = fact.parents().iter().map(|parent| self.0[parent].depth + 1).max().unwrap_or(0);
        self.0.insert(
            fact.id(),
            Valid { fact: fact.clone(), past, depth, threshold, revokes, knowers: BTreeSet::new() },
        );
        let mut knowers = self.reduce(&self.closure(&[fact.id()])).holders();
        knowers.insert(fact.author());
        self.0.entry(fact.id()).and_modify(|valid| valid.knowers = knowers);
        true
    }

    pub fn all(&self) -> Set {
        self.0.keys().copied().collect()
    }

    pub fn closure(&self, heads: &[FactId]) -> Set {
        heads.iter().flat_map(|head| self.0[head].past.iter().chain([head])).copied().collect()
    }

    pub fn heads(&self, set: &Set) -> Vec<FactId> {
        set.iter()
            .filter(|id| !set.iter().any(|other| self.0[other].past.contains(id)))
            .copied()
            .collect()
    }

    pub fn rank(&self, id: FactId) -> (u64, FactId) {
        (self.0[&id].depth, id)
    }

    fn date(&self, valid: &Valid) -> (u64, u64) {
        let all = valid.past.iter().map(|id| self.0[id].fact.date()).chain([valid.fact.date()]);
        all.map(|it| (it.restored_ms, it.set_ms)).max().unwrap_or_default()
    }

    /// J3 to J5.
    pub fn reduce(&self, set: &Set) -> State {
        let mut ranked: Vec<_> = set.iter().map(|id| &self.0[id]).collect();
        ranked.sort_by_key(|valid| self.rank(valid.fact.id()));
        let mut in_force: Vec<&Valid> = Vec::new();
        for valid in &ranked {
            let id = valid.fact.id();
            let sound = |signer: &DeviceId| {
                let mut revocations = ranked.iter().filter(|other| other.revokes.contains(signer));
                in_force.iter().any(|grant| {
                    grant.grants().contains(signer) && valid.past.contains(&grant.fact.id())
                }) && revocations
                    .all(|revocation| revocation.fact.id() == id || revocation.past.contains(&id))
            };
            if valid.fact.signers().filter(sound).count() >= valid.threshold {
                in_force.push(valid);
            }
        }
        let holders = |role: fn(&Change) -> Option<&lanternpost_identity::Enrolment>| {
            let granted: BTreeSet<_> =
                in_force.iter().filter_map(|valid| Some(role(valid.change())?.id)).collect();
            granted
                .into_iter()
                .filter(|id| !ranked.iter().any(|valid| valid.revokes.contains(id)))
                .collect()
        };
        State {
            members: holders(Change::device),
            recovery: holders(Change::recovery),
            policy: in_force
                .iter()
                .filter(|valid| valid.change().policy().is_some())
                .max_by_key(|valid| (self.date(valid), self.rank(valid.fact.id())))
                .and_then(|valid| valid.change().policy())
                .expect("the first fact has one"),
            joined: ranked.iter().flat_map(|valid| valid.grants()).collect(),
        }
    }

    /// D3: safe, or else known only to holders and after every grant of a key that is out.
    pub fn may_send_under(&self, set: &Set, holders: &BTreeSet<DeviceId>, epoch: FactId) -> bool {
        let valid = &self.0[&epoch];
        let mut undone =
            set.iter().filter(|id| self.0[id].grants().iter().any(|key| !holders.contains(key)));
        self.is_safe(set, holders, epoch)
            || (valid.knowers.is_subset(holders)
                && undone.all(|id| *id == epoch || valid.past.contains(id)))
    }

    /// K2.
    fn is_safe(&self, set: &Set, holders: &BTreeSet<DeviceId>, epoch: FactId) -> bool {
        let valid = &self.0[&epoch];
        let mut revocations = set.iter().filter(|id| !self.0[id].revokes.is_empty());
        valid.knowers.is_subset(holders)
            && revocations.all(|id| *id == epoch || valid.past.contains(id))
    }

    /// K2.
    pub fn sending_epoch(&self, set: &Set) -> Option<FactId> {
        let holders = self.reduce(set).holders();
        let fit =
            |head: &FactId| self.0[head].knowers == holders && self.is_safe(set, &holders, *head);
        self.heads(set).into_iter().filter(fit).max_by_key(|head| self.rank(*head))
    }
}

/// J1: the threshold that `fact` has in `state`, if it is allowed there.
fn threshold_of(fact: &Fact, change: &Change, state: &State) -> Option<usize> {
    let signers: Vec<_> = fact.signers().collect();
    let cap =
        |threshold: u8| usize::from(threshold).min(state.members.len().saturating_sub(1).max(1));
    let by_recovery = signers.len() == 1 && state.recovery.contains(&signers[0]);
    let (allowed, threshold) = match change {
        Change::Created { .. } => (false, 0),
        Change::DeviceAdded(new) => {
            (state.members.len() < 12 && !state.joined.contains(&new.id), cap(state.policy.grant))
        }
        Change::DevicesRemoved(targets) => (
            targets.iter().all(|id| state.members.contains(id)),
            if *targets == [fact.author()] { 1 } else { cap(state.policy.revoke) },
        ),
        Change::PolicyChanged { policy, recovery } => (
            1 <= policy.revoke
                && policy.revoke <= policy.grant
                && recovery
                    .as_ref()
                    .is_none_or(|new| by_recovery && !state.joined.contains(&new.id)),
            cap(state.policy.grant),
        ),
        Change::EpochRotated => (true, 1),
    };
    let by_members =
        signers.iter().all(|id| state.members.contains(id)) && signers.len() >= threshold;
    (allowed && (by_recovery || by_members)).then_some(if by_recovery { 1 } else { threshold })
}
