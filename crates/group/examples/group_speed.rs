//! Times opening a group of 1,000 with 10,000 changes behind it, and changing it.

#![allow(clippy::disallowed_methods, reason = "it does not run in a browser")]

use std::time::Instant;

use lanternpost_crypto::{Hash, Secret, SigningKey};
use lanternpost_group::{Change, Draft, Fact, Group, Invalid, OperatorKey, Signer};
use lanternpost_identity::{AccountId, DeviceId};
use lanternpost_wire::cbor;
use rand::SeedableRng;

fn account(number: u32) -> AccountId {
    AccountId(Hash::of("account", &[&number.to_be_bytes()]).0)
}

fn time<T>(what: &str, work: impl FnOnce() -> T) -> T {
    let started = Instant::now();
    let result = std::hint::black_box(work());
    println!("{:9.3} ms  {what}", started.elapsed().as_secs_f64() * 1000.0);
    result
}

fn main() -> Result<(), Invalid> {
    let key = SigningKey::from_seed(&Secret::from_bytes([1; 32]));
    let device = DeviceId(key.public().0);
    let signer = Signer { account: account(0), device, epoch: Default::default() };
    let after = |parent: &Fact, change| {
        let (chat, parents) = (parent.chat(), vec![parent.id()]);
        Fact::sign(Draft { chat, parents, era: 0, at_ms: 1 << 40, signer, change }, &key)
    };
    let mut facts = vec![Fact::create(account(0), [0; 16])];
    let joinings = (1..1000).map(|it| Change::Add(vec![account(it)]));
    let churn = (0..).map(|it: u32| vec![account(1 + it * 7919 % 999)]);
    let churn = churn.flat_map(|who| [Change::Remove(who.clone()), Change::Add(who)]);
    for change in joinings.chain(churn).take(10_001) {
        facts.push(after(&facts[facts.len() - 1], change));
    }
    let encoded: Vec<_> = facts.iter().map(|fact| fact.bytes().clone()).collect();
    println!("{} facts in {} bytes", facts.len(), encoded.concat().len());

    let rng = &mut rand_chacha::ChaCha20Rng::seed_from_u64(1);
    let parse = || encoded.iter().cloned().map(Fact::from_trusted).collect::<Result<Vec<_>, _>>();
    time("parse", parse)?;
    let facts = time("parse and verify", || Fact::verify_all(encoded, &OperatorKey::Unknown, rng))?;
    let mut group = Group::new(facts[0].chat());
    time("reduce", || group.extend(facts.iter().cloned()))?;
    time("list the signers", || group.signers().len());
    time("make the log", || group.log());
    time("find doubts, with every fact unsound", || {
        group.doubtful(&account(1), |_| false, &[]).len()
    });
    let state = time("encode the state", || cbor::to_vec(group.state()));
    println!("{} members in {} bytes", group.state().members().len(), state.len());
    let [next, crossing] =
        [10_001, 5_001].map(|at| after(&facts[at], Change::Remove(vec![account(7)])));
    time("take a change", || group.extend([next]))?;
    time("take a change that crosses 5,000", || group.extend([crossing]))
}
