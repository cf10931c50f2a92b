//! The three days in which an owner can answer a thief, whatever the clocks say.

use lanternpost_client::{ChangeStatus, Command};
use lanternpost_sim::{Setup, Who, World};
use lanternpost_store::Placed;
use lanternpost_wire::limits::REMOVAL_WAIT_MS;
use lanternpost_wire::{Answer, Request};

use crate::restores::restore;
use crate::{ada_with, id, removal};

const HOUR_MS: u64 = 3_600_000;

fn skew_all(world: &mut World, ahead_ms: u64) {
    world.node_ids().into_iter().for_each(|node| world.skew_clock(node, ahead_ms.cast_signed()));
}

fn pass(world: &mut World, ms: u64) {
    world.skip(ms);
    world.run_for(2_000);
}

fn bar_the_others(world: &mut World, [phone, laptop, stolen]: [Who; 3]) {
    let others = vec![id(world, phone), id(world, laptop)];
    assert!(matches!(world.change(&[stolen], Command::Remove(others)), ChangeStatus::Pending(_)));
}

fn is_put_out(world: &mut World, [phone, _, stolen]: [Who; 3]) -> bool {
    world.run_for(2_000);
    world.restart(stolen);
    world.run_for(20_000);
    world.status(phone).removed
}

/// Asserts that the thief's removal becomes final after `left_ms`, to within two hours.
fn assert_left(world: &mut World, devices: [Who; 3], left_ms: u64) {
    pass(world, left_ms - HOUR_MS);
    assert!(!is_put_out(world, devices), "the owner's time was cut short");
    pass(world, 2 * HOUR_MS);
    assert!(is_put_out(world, devices), "the wait does not end");
}

#[test]
fn clocks_that_jump_ahead_leave_the_owner_three_days() {
    let (mut world, devices, _) = ada_with(9);
    bar_the_others(&mut world, devices);
    skew_all(&mut world, REMOVAL_WAIT_MS);
    assert!(!is_put_out(&mut world, devices), "the owner had seconds to answer");
    assert_left(&mut world, devices, REMOVAL_WAIT_MS);
}

#[test]
fn a_wait_goes_on_where_it_was_after_all_nodes_were_off() {
    let (mut world, devices, _) = ada_with(9);
    bar_the_others(&mut world, devices);
    pass(&mut world, REMOVAL_WAIT_MS / 3);
    world.node_ids().into_iter().for_each(|node| world.cut_power(node));
    pass(&mut world, REMOVAL_WAIT_MS);
    world.node_ids().into_iter().for_each(|node| world.start_node(node));
    world.run_for(10_000);
    assert_left(&mut world, devices, REMOVAL_WAIT_MS / 3 * 2);
}

#[test]
fn nodes_that_were_away_begin_no_wait_in_the_past() {
    let (mut world, devices, _) = ada_with(9);
    for away in 1..=3 {
        world.kill_node(away);
        world.run_for(3_000);
        pass(&mut world, REMOVAL_WAIT_MS);
        world.start_node(away);
        world.run_for(3_000);
    }
    world.kill_node(1);
    pass(&mut world, REMOVAL_WAIT_MS);
    // One node is left that has counted those days, and it has them only on its disk.
    [2, 3].into_iter().for_each(|node| world.kill_node(node));
    [1, 2].into_iter().for_each(|node| world.start_node(node));
    bar_the_others(&mut world, devices);
    world.start_node(3);
    world.run_for(3_000);
    assert_left(&mut world, devices, REMOVAL_WAIT_MS);
}

#[test]
fn a_slow_clock_on_the_operators_machine_leaves_the_three_days_after_a_restore_whole() {
    let (mut world, [phone, laptop, _], _) = ada_with(8);
    let backup = world.back_up();
    // The world's own clock is the operator's.
    skew_all(&mut world, REMOVAL_WAIT_MS);
    restore(&mut world, &backup);
    let remove = removal(&mut world, laptop);
    let status = world.change(&[phone], remove);
    assert!(matches!(status, ChangeStatus::Pending(_)), "the three days were over");
}

#[test]
fn a_restore_starts_a_wait_again() {
    let (mut world, devices, _) = ada_with(9);
    bar_the_others(&mut world, devices);
    pass(&mut world, REMOVAL_WAIT_MS / 2);
    let backup = world.back_up();
    restore(&mut world, &backup);
    assert_left(&mut world, devices, REMOVAL_WAIT_MS);
}

/// The voters of an account in which one of three devices has put out another, once `meanwhile` is over.
fn voters_after(meanwhile: impl FnOnce(&mut World)) -> usize {
    let (mut world, [phone, _, stolen], _) = ada_with(9);
    let (account, keys) = world.keys(stolen);
    world.remove(&[stolen], phone);
    meanwhile(&mut world);
    let Ok(Answer::Pending(pending)) = world.ask(1, account, &keys, Request::Pending) else {
        panic!("no answer")
    };
    pending.voters.len()
}

fn pass_and_restore(world: &mut World, ms: u64) {
    pass(world, ms);
    let backup = world.back_up();
    restore(world, &backup);
}

#[test]
fn a_device_that_was_put_out_has_its_vote_after_a_restore_only_if_its_three_days_were_not_over() {
    let (within_ms, past_ms) = (REMOVAL_WAIT_MS - HOUR_MS, REMOVAL_WAIT_MS + HOUR_MS);
    assert_eq!(voters_after(|world| pass_and_restore(world, within_ms)), 3);
    assert_eq!(voters_after(|world| pass_and_restore(world, past_ms)), 2);
    for (between_ms, voters) in [(within_ms, 3), (past_ms, 2)] {
        let twice = |world: &mut World| {
            [within_ms, between_ms].into_iter().for_each(|ms| pass_and_restore(world, ms));
        };
        assert_eq!(voters_after(twice), voters);
    }
}

#[test]
fn an_outage_before_a_restore_takes_no_vote_away() {
    let voters = voters_after(|world| {
        let backup = world.back_up();
        world.node_ids().into_iter().for_each(|node| world.cut_power(node));
        pass(world, REMOVAL_WAIT_MS + HOUR_MS);
        restore(world, &backup);
    });
    assert_eq!(voters, 3);
}

#[test]
fn a_clock_that_is_behind_at_a_restore_revives_no_vote() {
    let voters = voters_after(|world| {
        pass(world, REMOVAL_WAIT_MS + HOUR_MS);
        let backup = world.back_up();
        let behind_ms = -REMOVAL_WAIT_MS.cast_signed();
        world.node_ids().into_iter().for_each(|node| world.skew_clock(node, behind_ms));
        restore(world, &backup);
    });
    assert_eq!(voters, 2);
}

/// How long the thief has yet to wait.
fn left_ms(world: &mut World, [_, _, stolen]: [Who; 3]) -> u64 {
    let (account, keys) = world.keys(stolen);
    let Ok(Answer::Pending(pending)) = world.ask(1, account, &keys, Request::Pending) else {
        panic!("no answer")
    };
    pending.removals.iter().filter_map(|it| it.wait_ms).min().expect("a removal waits")
}

#[test]
fn a_node_that_is_frozen_in_an_outage_does_not_count_it() {
    let (mut world, devices, _) = ada_with(9);
    bar_the_others(&mut world, devices);
    world.set_frozen(1, true);
    [2, 3].into_iter().for_each(|node| world.kill_node(node));
    world.run_for(300_000);
    world.set_frozen(1, false);
    [2, 3].into_iter().for_each(|node| world.start_node(node));
    world.run_for(10_000);
    assert!(left_ms(&mut world, devices) > REMOVAL_WAIT_MS - 60_000, "the outage was counted");
}

#[test]
fn a_node_that_was_frozen_while_the_others_served_catches_up() {
    let (mut world, devices, _) = ada_with(9);
    bar_the_others(&mut world, devices);
    world.set_frozen(1, true);
    world.run_for(120_000);
    world.set_frozen(1, false);
    world.run_for(10_000);
    let spent_ms = REMOVAL_WAIT_MS - left_ms(&mut world, devices);
    assert!((125_000..150_000).contains(&spent_ms), "{spent_ms}");
}

#[test]
fn a_node_that_returns_after_trust_disk_shortens_no_wait() {
    let (mut world, devices, _) = ada_with(9);
    world.kill_node(1);
    world.run_for(3_000);
    pass(&mut world, REMOVAL_WAIT_MS);
    [2, 3].into_iter().for_each(|node| world.kill_node(node));
    world.start_node(1);
    world.run_for(3_000);
    world.trust_disks(&[2, 3]);
    world.run_for(20_000);
    bar_the_others(&mut world, devices);
    world.kill_node(1);
    [1, 2].into_iter().for_each(|node| world.start_node(node));
    world.run_for(20_000);
    assert_left(&mut world, devices, REMOVAL_WAIT_MS);
}

#[test]
fn a_device_that_was_put_out_has_its_vote_after_a_restore_whatever_the_clocks_say() {
    let (mut world, [phone, _, stolen], _) = ada_with(9);
    let (account, keys) = world.keys(stolen);
    world.remove(&[stolen], phone);
    let backup = world.back_up();
    skew_all(&mut world, REMOVAL_WAIT_MS + HOUR_MS);
    restore(&mut world, &backup);
    let Ok(Answer::Pending(pending)) = world.ask(1, account, &keys, Request::Pending) else {
        panic!("no answer")
    };
    assert_eq!(pending.voters.len(), 3, "a wrong clock took a vote away");
}

#[test]
fn a_node_that_was_paused_with_its_clocks_begins_no_wait_in_the_past() {
    for paused in 1..=3 {
        let (mut world, devices @ [phone, laptop, stolen], _) = ada_with(9);
        // A node that was paused leads nothing.
        let shard = world.keys(stolen).0.shard(Setup::default().shards);
        if world.leader(shard) == Some(paused) {
            continue;
        }
        (1..=3).for_each(|node| world.set_reachable(node, node == paused));
        world.restart(stolen);
        world.sync(stolen);
        // The others count two days that this node misses. It dates a vote before they tell it.
        for node in (1..=3).filter(|node| *node != paused) {
            world.operate(node, |node| node.skip(48 * HOUR_MS));
        }
        let others = vec![id(&mut world, phone), id(&mut world, laptop)];
        world.change(&[stolen], Command::Remove(others));
        (1..=3).for_each(|node| world.set_reachable(node, true));
        world.run_for(3_000);
        assert!(left_ms(&mut world, devices) > REMOVAL_WAIT_MS - HOUR_MS, "the wait was cut short");
    }
}

#[test]
fn the_ledger_shows_that_a_devices_three_days_were_over_although_the_backup_is_older() {
    for (ms, voters) in [(REMOVAL_WAIT_MS - HOUR_MS, 3), (REMOVAL_WAIT_MS + HOUR_MS, 0)] {
        let from_older_backup = |world: &mut World| {
            world.use_bucket_ledger();
            let backup = world.back_up();
            pass(world, ms);
            restore(world, &backup);
        };
        assert_eq!(voters_after(from_older_backup), voters);
    }
}
