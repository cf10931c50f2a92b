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
        "a removed device failed to read a later signal",
        "a receipt was shown",
        "a device was woken before its removal",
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
        &[
            "every node lost power",
            "a node's disk was rolled back",
            "a node's disk hung",
            "a node joined",
            "a node ran twice",
            "a node took a detour",
        ],
    );
}

#[test]
fn every_saved_file_stays_whole() {
    let reached = [
        "a file was saved",
        "bits flipped in a node's pieces",
        "a node's disk was wiped",
        "a node's disk was rolled back",
        "a node was drained",
    ];
    all_pass(Mode::Files, 40, &reached);
}

#[test]
fn every_promise_holds_among_mixed_versions() {
    let reached = [
        "a device was updated",
        "a node went back",
        "the next version was activated",
        "a node went back too late",
    ];
    all_pass(Mode::Upgrades, 50, &reached);
}

#[test]
fn every_promise_holds_through_slow_nodes_and_lost_zones() {
    let reached = ["a node was demoted", "a zone was cut off", "a zone froze", "a zone lost power"];
    all_pass(Mode::Slow, 30, &reached);
}

#[test]
fn changes_of_members_outlast_restores() {
    let reached = [
        "a group's facts were given back",
        "a group ended with several admins",
        "a joining was void",
        "a witness of a going sent a message",
    ];
    all_pass(Mode::Restores, 50, &reached);
}

#[test]
fn an_accounts_links_removals_and_shares_outlast_restores_from_one_off_backups() {
    let reached = [
        "a device was linked",
        "a removal was confirmed",
        "the shares were replaced",
        "a device lost its cache",
        "a node failed",
        "a stolen device changed the account",
    ];
    all_pass(Mode::Aftermath, 50, &reached);
}

#[test]
fn a_restore_from_a_following_backup_loses_no_confirmed_removal() {
    let reached = [
        "a device's removal was backed up",
        "a removal from a group was backed up",
        "a removal was confirmed without the backup",
        "a shard was left behind",
        "a shard was copied again",
        "a device that slept through a restore showed a message",
    ];
    all_pass(Mode::Follows, 100, &reached);
}

#[test]
fn shards_that_were_backed_up_one_by_one_fit_together_without_a_ledger() {
    all_pass(Mode::Cold, 30, &["a copy was restored", "a shard was left behind"]);
}

#[test]
fn a_bucket_that_the_nodes_write_to_restores_whole() {
    let reached = [
        "the bucket was down",
        "the bucket equalled a shard",
        "a shard got a further base",
        "a restored cluster went on in the bucket",
        "a copy was restored",
        "an object was deleted",
        "the bucket's power was cut",
    ];
    all_pass(Mode::Bucket, 60, &reached);
}

#[test]
fn history_moves_to_the_bucket_through_faults_and_none_is_lost() {
    let reached = [
        "a segment left the disks",
        "a segment was stored in vain",
        "the bucket was down",
        "a node's disk was rolled back",
        "a copy was restored",
    ];
    all_pass(Mode::History, 40, &reached);
}

#[test]
fn dropping_history_before_its_wait_is_noticed() {
    is_noticed(Rule::H1, Mode::History, &["P1", "P4"]);
}

#[test]
fn reading_a_buckets_ledger_before_its_messages_is_noticed() {
    is_noticed(Rule::L13, Mode::Bucket, &["P12"]);
}

#[test]
fn taking_accounts_no_later_than_messages_is_noticed() {
    is_noticed(Rule::L13, Mode::Cold, &["P12", "P6"]);
}

#[test]
fn every_promise_holds_with_an_unreliable_ledger() {
    all_pass(Mode::Ledger, 40, &["a removal was confirmed", "every node lost power"]);
}

#[test]
fn bars_hold_while_the_ledger_stays_away() {
    let reached = [
        "a barred device was kept from a message",
        "a barred member was kept from a message",
        "every node lost power",
    ];
    all_pass(Mode::Outages, 40, &reached);
}

#[test]
fn the_seed_in_which_a_barred_member_took_a_marker_for_a_restore_passes() {
    run(Mode::Outages, 5_000_423).unwrap();
}

#[test]
fn a_recovery_with_a_ledger_loses_no_fact_and_waits_for_no_device() {
    let reached = [
        "a bucket was restored",
        "a folder was restored",
        "the disks were trusted",
        "a rollback passed for a power cut",
        "the ledger was down",
        "someone who was out got nothing",
    ];
    all_pass(Mode::Disasters, 60, &reached);
}

#[test]
fn applying_a_change_before_it_is_written_is_noticed() {
    is_noticed(Rule::L1, Mode::Disasters, &["P12"]);
}

#[test]
fn a_thief_with_one_device_does_not_take_the_account() {
    let reached = [
        "the thief's removal had to wait",
        "the thief added an accomplice",
        "a lost removal came back",
        "a survivor linked after the wait",
        "one device barred the thief",
    ];
    all_pass(Mode::Thieves, 100, &reached);
}

#[test]
fn nothing_is_missed_or_reordered_through_rollbacks_and_copies_of_homes() {
    let reached = [
        "a lost message was made up for while a reader slept",
        "a key was repeated after a loss",
        "a home was cloned",
        "a user was told that a home is a copy",
    ];
    all_pass(Mode::Rollbacks, 150, &reached);
}

#[test]
fn a_returning_device_misses_nothing_whatever_fails_meanwhile() {
    let reached = [
        "a fault struck during a return",
        "a shard was passed over",
        "an inbox's answer was compared with a shard's",
        "an answer was not whole",
    ];
    all_pass(Mode::Returns, 50, &reached);
}

#[test]
fn every_promise_holds_while_lanes_fail_and_their_number_changes() {
    let reached = [
        "a lane stalled",
        "a lane was wiped",
        "a lane was rolled back",
        "the number of lanes changed",
    ];
    all_pass(Mode::Lanes, 60, &reached);
}

#[test]
fn a_standby_that_takes_over_misses_nothing_and_serves_no_one_who_is_out() {
    let reached = [
        "a resting device was pushed news",
        "a takeover was asked for",
        "a removal was confirmed",
        "a sender was blocked",
        "the cluster was restored",
    ];
    all_pass(Mode::Takeovers, 30, &reached);
}

#[test]
fn a_standby_that_outlasts_its_removal_is_noticed() {
    is_noticed(Rule::T1, Mode::Takeovers, &["P6"]);
}

#[test]
fn a_gap_in_an_inbox_is_noticed() {
    is_noticed(Rule::D11, Mode::Returns, &["panic: assertion `left == right` failed: D11"]);
}

#[test]
fn a_seed_replays_exactly() {
    for mode in [
        Mode::Devices,
        Mode::Liar,
        Mode::Cluster,
        Mode::Thieves,
        Mode::Restores,
        Mode::Rollbacks,
        Mode::Follows,
        Mode::Returns,
        Mode::Slow,
        Mode::Aftermath,
        Mode::Disasters,
        Mode::Lanes,
    ] {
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

#[test]
fn a_store_that_lets_one_device_remove_all_others_is_noticed() {
    is_noticed(Rule::S7, Mode::Thieves, &["S7: the thief put out"]);
}

#[test]
fn a_store_that_takes_a_lost_fact_for_a_new_one_is_noticed() {
    is_noticed(Rule::S8, Mode::Thieves, &["S8"]);
    is_noticed(Rule::S8, Mode::Aftermath, &["S8"]);
}

#[test]
fn a_device_that_says_current_while_it_holds_a_message_is_noticed() {
    is_noticed(Rule::D8, Mode::Devices, &["panic: \"current\" was false"]);
}

#[test]
fn a_device_that_overlooks_a_fork_is_noticed() {
    is_noticed(Rule::D10, Mode::Rollbacks, &["P5"]);
}

#[test]
fn a_copy_of_a_home_that_does_not_wait_is_noticed() {
    is_noticed(Rule::D9, Mode::Rollbacks, &["P8: out of order"]);
}

#[test]
fn no_message_is_shown_twice_among_slow_nodes_and_lost_caches() {
    run(Mode::Slow, 311_204).unwrap();
}

#[test]
fn the_audit_of_a_healed_cluster_gets_current_facts() {
    run(Mode::Cluster, 312_439).unwrap();
}
