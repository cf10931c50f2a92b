//! Seeded random fact sets, with forks at any depth and many invalid facts, against the reference.
//! `SEEDS=n` runs more of them.

use std::sync::LazyLock;

use lanternpost_identity::{
    AccountId, Audience, Change, Fact, FactId, HolderKeys, Journal, MemoryKv, Policy,
};
use rand::prelude::*;
use rand_chacha::ChaCha8Rng;

use crate::forge;
use crate::reference::Reference;

/// Even numbers are devices, and odd ones recovery keys.
static KEYS: LazyLock<Vec<HolderKeys>> = LazyLock::new(|| (0..80).map(forge::keys).collect());

pub fn seeds(default: u64) -> std::ops::Range<u64> {
    0..std::env::var("SEEDS").map_or(default, |text| text.parse().expect("SEEDS is a number"))
}

pub struct Schedule {
    pub account: AccountId,
    /// Valid and invalid, parents first.
    pub facts: Vec<Fact>,
    pub reference: Reference,
    rng: ChaCha8Rng,
}

impl Schedule {
    /// `stale` is the chance that a fact is signed on an old view.
    pub fn new(seed: u64, length: usize, stale: f64) -> Self {
        let first = forge::created(&KEYS[0], &KEYS[1], Policy::default());
        let mut reference = Reference::default();
        reference.add(&first);
        let mut schedule = Self {
            account: first.account(),
            facts: vec![first],
            reference,
            rng: ChaCha8Rng::seed_from_u64(seed),
        };
        while schedule.facts.len() < length {
            let fact = schedule.next_fact(stale);
            schedule.reference.add(&fact);
            schedule.facts.push(fact);
        }
        schedule
    }

    fn next_fact(&mut self, stale: f64) -> Fact {
        let Self { account, facts, reference, rng } = self;
        let valid: Vec<_> =
            facts.iter().map(Fact::id).filter(|id| reference.0.contains_key(id)).collect();
        let parents = if rng.random_bool(stale) {
            let reach = if rng.random_bool(0.8) { 4 } else { valid.len() };
            let count = rng.random_range(1..=3);
            valid[valid.len().saturating_sub(reach)..].sample(rng, count).copied().collect()
        } else {
            reference.heads(&reference.all())
        };
        let state = reference.reduce(&reference.closure(&parents));
        let keys_of =
            |id| KEYS.iter().find(|keys| keys.id() == id).expect("every key is in the pool");
        // Mostly the next key that is new on this branch, so that branches add the same one.
        let newcomer = |parity: usize, rng: &mut ChaCha8Rng| {
            let (reuse, skip) = (rng.random_bool(0.1), rng.random_range(0..2));
            let mut pool = KEYS
                .iter()
                .skip(parity)
                .step_by(2)
                .filter(|keys| reuse || !state.joined.contains(&keys.id()));
            pool.nth(skip).unwrap_or(&KEYS[parity]).enrol(*account)
        };
        let policy = Policy {
            grant: rng.random_range(1..=3),
            revoke: *[0, 1, 1, 1, 2, 2].choose(rng).unwrap_or(&1),
        };
        let targets = if rng.random_bool(0.8) { 1 } else { 2 };
        let change = match rng.random_range(0..20) {
            0..=8 => Change::DeviceAdded(newcomer(0, rng)),
            9..=12 if !state.members.is_empty() => {
                Change::remove(state.members.sample(rng, targets).copied())
            }
            13..=14 => Change::PolicyChanged { policy, recovery: None },
            15 => Change::PolicyChanged { policy, recovery: Some(newcomer(1, rng)) },
            _ => Change::EpochRotated,
        };
        let count = rng.random_range(1..=3);
        let mut signers: Vec<_> = state.members.sample(rng, count).map(|id| keys_of(*id)).collect();
        if signers.is_empty()
            || rng.random_bool(if change.recovery().is_some() { 0.8 } else { 0.08 })
        {
            signers = vec![state.recovery.first().map_or(&KEYS[1], |id| keys_of(*id))];
        } else if rng.random_bool(0.05) {
            let anyone = &KEYS[rng.random_range(0..8)];
            signers.retain(|signer| *signer != anyone);
            signers.push(anyone);
        }
        let is_counted = matches!(change, Change::PolicyChanged { recovery: None, .. });
        let salt: u64 = rng.random();
        let fact = forge::fact(*account, &parents, change, &signers, salt);
        let dates: [&[u64]; 8] =
            [&[], &[], &[1], &[1_800_000_000_001], &[0, 5], &[0, u64::MAX], &[1, 3], &[1, 7]];
        match dates[salt as usize % 8] {
            date @ [_, ..] if is_counted => {
                let encode = |ms| postcard::to_stdvec(ms).expect("it encodes");
                let date = Vec::from_iter(date.iter().flat_map(encode));
                Fact::sign_bytes([fact.bytes(), &date].concat(), signers[0]).expect("it parses")
            }
            _ => fact,
        }
    }

    pub fn journal(&self, facts: &[Fact]) -> Journal {
        let mut journal = Journal::new(self.account);
        journal.insert(&mut MemoryKv::new(), facts.iter().cloned());
        journal
    }
}

/// Everything that a journal can be asked, as text.
fn observe(journal: &Journal) -> String {
    let mut ids: Vec<_> = journal.ids().collect();
    ids.sort();
    let epochs: Vec<_> = ids
        .iter()
        .map(|&id| {
            (
                id,
                journal.root_at(id).map(|root| root.0),
                journal.members_at(id),
                journal.is_safe_epoch(id),
            )
        })
        .collect();
    let today = (
        journal.root().0,
        journal.sending_epoch(),
        journal.policy(),
        journal.recovery_key(),
        journal.name(),
    );
    format!("{today:?} {:?} {:?} {epochs:?}", journal.devices(), journal.out_devices())
}

fn assert_matches(journal: &Journal, reference: &Reference, seed: u64) {
    let set = journal.ids().collect();
    let state = reference.reduce(&set);
    assert_eq!(journal.members(), state.members, "seed {seed}");
    assert_eq!(Vec::from_iter(journal.recovery_key()), state.recovery, "seed {seed}");
    assert_eq!(journal.policy(), state.policy, "seed {seed}");
    assert_eq!(journal.heads(), reference.heads(&set), "seed {seed}");
    assert_eq!(journal.sending_epoch(), reference.sending_epoch(&set), "seed {seed}");
    let holders = state.holders();
    for id in &state.joined {
        assert_eq!(journal.is_out(*id), !holders.contains(id), "seed {seed}");
    }
    for &id in &set {
        assert_eq!(
            journal.is_safe_epoch(id),
            reference.may_send_under(&set, &holders, id),
            "seed {seed}"
        );
    }
}

#[test]
fn the_journal_agrees_with_the_reference_after_every_fact() {
    let (mut voided, mut invalid, mut unsettled) = (0, 0, 0);
    for seed in seeds(300) {
        let schedule = Schedule::new(seed, 30, [0.1, 0.4, 0.8][seed as usize % 3]);
        let (mut journal, mut kv) = (Journal::new(schedule.account), MemoryKv::new());
        for fact in &schedule.facts {
            journal.insert(&mut kv, [fact.clone()]);
            let valid = schedule.reference.0.contains_key(&fact.id());
            assert_eq!(journal.contains(fact.id()), valid, "seed {seed}");
            assert_matches(&journal, &schedule.reference, seed);
            if valid {
                let then = schedule.reference.reduce(&schedule.reference.closure(&[fact.id()]));
                assert_eq!(journal.members_at(fact.id()), Some(then.members), "seed {seed}");
            }
            invalid += usize::from(!valid);
            unsettled += usize::from(journal.sending_epoch().is_none());
        }
        voided += journal
            .devices()
            .iter()
            .filter(|info| info.state == lanternpost_identity::DeviceState::Void)
            .count();
    }
    assert!(voided > 100 && invalid > 100 && unsettled > 100, "{voided} {invalid} {unsettled}");
}

#[test]
fn order_repeats_and_batches_make_no_difference() {
    for seed in seeds(150) {
        let mut schedule = Schedule::new(seed, 30, 0.5);
        let expected = observe(&schedule.journal(&schedule.facts));
        for _ in 0..4 {
            let mut facts = schedule.facts.clone();
            facts.extend(schedule.facts.sample(&mut schedule.rng, 10).cloned());
            facts.shuffle(&mut schedule.rng);
            let (mut journal, mut kv) = (Journal::new(schedule.account), MemoryKv::new());
            for batch in facts.chunks(schedule.rng.random_range(1..10)) {
                journal.insert(&mut kv, batch.iter().cloned());
            }
            assert_eq!(observe(&journal), expected, "seed {seed}");
            assert!(!journal.is_waiting());
        }
    }
}

#[test]
fn two_journals_that_trade_what_the_other_lacks_agree() {
    for seed in seeds(150) {
        let mut schedule = Schedule::new(seed, 30, 0.6);
        let all = Vec::from_iter(schedule.reference.all());
        let [mut left, mut right] = [(); 2].map(|()| {
            let heads: Vec<FactId> = all.sample(&mut schedule.rng, 2).copied().collect();
            let (mut journal, mut kv) = (Journal::new(schedule.account), MemoryKv::new());
            let set = schedule.reference.closure(&heads);
            journal.insert(&mut kv, set.iter().map(|id| schedule.reference.0[id].fact.clone()));
            (journal, kv)
        });
        let trade = |(from, cold): &(Journal, MemoryKv), (to, kv): &mut (Journal, MemoryKv)| {
            let lacking = from.facts_since(&to.heads(), Audience::Own);
            to.insert(kv, lacking.iter().filter_map(|id| from.fact(cold, *id)));
        };
        trade(&left, &mut right);
        assert_eq!(
            right.0.facts_since(&left.0.heads(), Audience::Own).len(),
            right.0.len() - left.0.len()
        );
        trade(&right, &mut left);
        assert_eq!(observe(&left.0), observe(&right.0), "seed {seed}");
        assert_matches(&left.0, &schedule.reference, seed);
    }
}

#[test]
fn late_facts_behind_a_checkpoint_give_the_same_state() {
    let mut folded = 0;
    for seed in seeds(24) {
        let mut schedule = Schedule::new(seed, 170, 0.25);
        let (mut journal, mut kv) = (Journal::new(schedule.account), MemoryKv::new());
        let mut rest = &schedule.facts[..];
        while !rest.is_empty() {
            let batch;
            (batch, rest) = rest.split_at(schedule.rng.random_range(1..=rest.len().min(40)));
            journal.insert(&mut kv, batch.iter().cloned());
            journal = Journal::load(&kv, schedule.account).unwrap();
        }
        folded += usize::from(journal.len() > 64);
        assert_eq!(observe(&journal), observe(&schedule.journal(&schedule.facts)), "seed {seed}");
        assert_matches(&journal, &schedule.reference, seed);
    }
    assert!(folded > 10, "too few journals filled a segment");
}

#[test]
fn a_long_journal_opens_alike_from_its_volumes_and_from_its_segments() {
    const SEGMENT: u8 = 1;
    const VOLUME: u8 = 5;
    for seed in seeds(3) {
        // Rotations on any old views, around a schedule with every kind of change.
        let mut schedule = Schedule::new(seed, 170, 0.25);
        let (mut journal, mut kv) = (Journal::new(schedule.account), MemoryKv::new());
        let mut changes = std::mem::take(&mut schedule.facts).into_iter();
        while journal.len() < 4096 + 512 + 70 {
            journal.insert(&mut kv, changes.next());
            let (ids, rng) = (Vec::from_iter(journal.ids()), &mut schedule.rng);
            let mut rotation = |_| {
                let count = rng.random_range(1..=2);
                let parents: Vec<_> = ids.sample(rng, count).copied().collect();
                let member = journal.members_at(parents[0]).unwrap().pop();
                let author = KEYS.iter().find(|keys| Some(keys.id()) == member)?;
                let change = Change::EpochRotated;
                Some(forge::fact(schedule.account, &parents, change, &[author], rng.random()))
            };
            let rotations: Vec<_> = (0..30).filter_map(&mut rotation).collect();
            journal.insert(&mut kv, rotations);
        }
        let without = |unwanted: &dyn Fn(u8, &[u8]) -> bool| {
            let mut kv = kv.clone();
            kv.retain(|key, _| !unwanted(key[32], &key[33..]));
            observe(&Journal::load(&kv, schedule.account).unwrap())
        };
        let in_volumes = ((4096 + 512) / 64u32).to_be_bytes();
        let expected = observe(&journal);
        assert!(without(&|table, name| table == SEGMENT && name < &in_volumes[..]) == expected);
        assert!(without(&|table, _| table == VOLUME) == expected);
    }
}
