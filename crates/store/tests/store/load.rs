//! How long one account's costliest commands keep a shard from everyone else's.
//!
//! The measurements are run by hand:
//! `cargo test --release -p lanternpost-store -- --ignored --nocapture --test-threads 1`.

use lanternpost_identity::{Change, FullFact, MAX_MEMBERS, Policy, Refusal};
use lanternpost_wire::limits::{MAX_PROPOSALS, MAX_SUBMITTED_FACTS, MAX_SUBMITTED_SIGNATURES};
use lanternpost_wire::{Answer, Denial};

use crate::people::{Person, group};
use crate::world::{SHARDS, World};

fn policy(number: usize) -> Change {
    let policy = Policy { grant: 1 + (number % 2) as u8, revoke: 1 };
    Change::PolicyChanged { policy, recovery: None }
}

/// `count` facts in a line on a copy of `view`, which the store has not seen.
fn branch(w: &mut World, view: &Person, count: usize, signers: usize) -> Vec<FullFact> {
    let mut view = view.clone();
    let next = |number| {
        let signers: Vec<_> = view.devices.iter().take(signers).collect();
        let full = view.fact(w, &signers, policy(number));
        view.hold(&full);
        full
    };
    (0..count).map(next).collect()
}

fn lengthen(w: &mut World, ann: &mut Person, length: usize) {
    let count = (length - ann.journal.len()).next_multiple_of(MAX_SUBMITTED_FACTS);
    for batch in branch(w, ann, count, 2).chunks(MAX_SUBMITTED_FACTS) {
        assert_eq!(ann.submit(w, batch), Ok(Answer::Done));
    }
}

#[test]
#[ignore = "a measurement"]
fn time_of_facts_behind_a_long_journal() {
    let w = &mut World::new(1);
    let mut ann = Person::new(w, 1);
    let early = ann.clone();
    for length in [1_000, 10_000] {
        lengthen(w, &mut ann, length);
        println!("{length} facts: a full batch on the head takes {:?}", w.took);
        for count in [1, MAX_SUBMITTED_FACTS] {
            let batch = branch(w, &early, count, 1);
            let answer = ann.submit(w, &batch).map(|answer| answer == Answer::Done);
            println!("  {count} dated back to the start: {:?}, admitted {answer:?}", w.took);
            ann.change(w, policy(0));
        }
    }
}

#[test]
#[ignore = "a measurement"]
fn time_of_facts_with_many_signatures() {
    let w = &mut World::new(2);
    let mut ann = Person::new(w, MAX_MEMBERS);
    let batch = branch(w, &ann, MAX_SUBMITTED_FACTS, MAX_MEMBERS);
    let answer = ann.submit(w, &batch).map(|answer| answer == Answer::Done);
    println!("a full batch, signed by all: {:?}, admitted {answer:?}", w.took);
    for by in ann.devices.clone() {
        for _ in 0..MAX_PROPOSALS {
            ann.change(w, Change::EpochRotated);
            let mut proposal = ann.propose(w, &by, policy(0));
            crate::accounts::propose(w, &by, &proposal).unwrap();
            ann.devices.iter().for_each(|keys| proposal.attest(keys));
            crate::accounts::propose(w, &by, &proposal).unwrap();
        }
    }
    println!("a proposal while the most are waiting: {:?}", w.took);
    ann.change(w, Change::EpochRotated);
    println!("a rotation while the most are waiting: {:?}", w.took);
}

#[test]
#[ignore = "a measurement"]
fn time_of_a_rotation_in_many_conversations() {
    let w = &mut World::new(3);
    let mut ann = Person::new(w, 1);
    let mut groups = 0;
    for each in [1_000, 10_000] {
        while groups < each * usize::from(SHARDS) {
            group(w, [&ann]);
            groups += 1;
        }
        for round in ["a rotation", "the next"] {
            ann.change(w, Change::EpochRotated);
            let telling = w.pending().pop().unwrap();
            w.apply(telling.tell).unwrap();
            println!("{each} groups at a shard: {round} takes {:?}", w.took);
        }
        w.tell();
    }
}

#[test]
fn a_dry_run_of_a_rotation_in_thousands_of_conversations_keeps_the_last_entry() {
    let w = &mut World::new(3);
    let mut ann = Person::new(w, 1);
    for _ in 0..2_300 * usize::from(SHARDS) {
        group(w, [&ann]);
    }
    ann.change(w, Change::EpochRotated);
    let telling = w.pending().pop().unwrap();
    let before = w.replica(telling.at).0.last_entry();
    // Each command is first run dry on one replica, which must then equal the others.
    w.apply(telling.tell).unwrap();
    assert!(w.replica(telling.at).0.last_entry() > before);
}

#[test]
fn a_batch_may_cause_only_so_much_work_and_its_facts_still_get_in() {
    let w = &mut World::new(4);
    let mut ann = Person::new(w, 3);
    let signed = branch(w, &ann, MAX_SUBMITTED_SIGNATURES / 3 + 1, 3);
    assert!(matches!(ann.submit(w, &signed), Err(Denial::TooLarge { .. })));
    let early = ann.clone();
    lengthen(w, &mut ann, 1_000);
    let late = branch(w, &early, MAX_SUBMITTED_FACTS, 2);
    let refusal = Denial::Fact(Refusal::TooTangled.to_string());
    assert_eq!(ann.submit(w, &late), Err(refusal));
    for few in signed.chunks(4).chain(late.chunks(4)) {
        assert_eq!(ann.submit(w, few), Ok(Answer::Done));
    }
}
