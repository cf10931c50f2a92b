//! A small run of the random stories, and proof that their checks can fail.

use lanternpost_identity::sabotage::{self, Rule};
use lanternpost_sim::{Marks, Mode, run};

fn all_pass(mode: Mode, seeds: u64, must_reach: &[&str]) {
    let mut marks = Marks::new();
    for seed in 0..seeds {
        let passed = run(mode, seed).unwrap_or_else(|why| panic!("{mode:?} seed {seed}: {why}"));
        marks.extend(passed.marks.into_iter().filter(|(_, count)| *count > 0));
    }
    for mark in must_reach {
        assert!(marks.contains_key(mark), "in no story {mark}");
    }
}

#[test]
fn every_promise_holds_through_bad_traffic_and_theft() {
    let reached = [
        "a send was unconfirmed",
        "a thief wrote junk links",
        "a removed device read an earlier message",
    ];
    all_pass(Mode::Devices, 100, &reached);
}

#[test]
fn a_lying_store_breaks_no_safety_promise() {
    all_pass(Mode::Liar, 100, &["the store lied throughout", "a back-dated add was offered"]);
}

#[test]
fn every_promise_holds_through_node_faults() {
    all_pass(
        Mode::Cluster,
        100,
        &["every node lost power", "a node's disk was rolled back", "a node joined"],
    );
}

#[test]
fn changes_of_members_outlast_restores() {
    let reached = ["a change of members was repeated", "a witness of a going sent a message"];
    all_pass(Mode::Restores, 50, &reached);
}

#[test]
fn a_seed_replays_exactly() {
    for mode in [Mode::Devices, Mode::Liar, Mode::Cluster, Mode::Restores] {
        for seed in 0..10 {
            assert_eq!(run(mode, seed), run(mode, seed), "{mode:?} seed {seed}");
        }
        assert_ne!(run(mode, 0), run(mode, 1));
    }
}

/// Some seed that passes as the code stands must fail, on one of `promises`, with `rule` broken.
fn is_noticed(rule: Rule, mode: Mode, promises: &[&str]) {
    let fails = |seed: &u64| {
        sabotage::set(Some(rule));
        let broken = run(mode, *seed);
        sabotage::set(None);
        broken.is_err_and(|why| promises.iter().any(|promise| why.starts_with(promise)))
            && run(mode, *seed).is_ok()
    };
    assert!((0..1_000).any(|seed| fails(&seed)), "no seed notices that {rule:?} is broken");
}

#[test]
fn a_removal_that_can_lose_is_noticed() {
    is_noticed(Rule::J3, Mode::Liar, &["P6"]);
}

#[test]
fn a_grant_that_outlives_its_signers_is_noticed() {
    is_noticed(Rule::J4, Mode::Liar, &["P6"]);
}

#[test]
fn missing_links_are_noticed() {
    is_noticed(Rule::K1, Mode::Devices, &["P5"]);
}

#[test]
fn an_add_that_leaves_two_heads_is_noticed() {
    is_noticed(Rule::S2, Mode::Devices, &["P5"]);
}

#[test]
fn a_store_that_admits_stale_sends_is_noticed() {
    is_noticed(Rule::S4, Mode::Devices, &["P6", "P7"]);
}

#[test]
fn a_device_that_does_not_wait_for_cuts_is_noticed() {
    is_noticed(Rule::D2, Mode::Liar, &["P7"]);
}

#[test]
fn a_device_that_forgets_lost_changes_of_members_is_noticed() {
    is_noticed(Rule::D7, Mode::Restores, &["P6"]);
    is_noticed(Rule::D7, Mode::Restores, &["P4"]);
}
