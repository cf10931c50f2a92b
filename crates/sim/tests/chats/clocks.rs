//! Wall clocks that are wrong.

use lanternpost_client::{ChatCommand, ChatReply, SendStatus};
use lanternpost_sim::{Who, World};
use lanternpost_wire::NodeId;

use crate::people;

const YEAR_MS: i64 = 365 * 24 * 60 * 60 * 1000;

fn last_label_ms(world: &mut World, who: Who) -> u64 {
    world.say(who, "@bob", "hello");
    world.history(who, "@bob").last().expect("it was saved").at_ms
}

#[test]
fn one_nodes_clock_does_not_date_a_message() {
    let (mut world, [ada, _]) = people(1);
    let first_ms = last_label_ms(&mut world, ada);
    for (node, skew_ms) in (1..=3).flat_map(|node| [(node, YEAR_MS), (node, -YEAR_MS)]) {
        world.run_for(500);
        world.skew_clock(node, skew_ms);
        assert!((first_ms..first_ms + 10_000).contains(&last_label_ms(&mut world, ada)));
        world.skew_clock(node, 0);
    }
}

/// A device that is rebuilt in an outage tells history from news by these labels.
#[test]
fn a_node_whose_clock_is_overruled_keeps_pace_with_the_others() {
    let (mut world, [ada, _]) = people(1);
    let offset_ms = last_label_ms(&mut world, ada) - world.now_ms();
    for (node, skew_ms) in (1..=3).flat_map(|node| [(node, YEAR_MS), (node, -YEAR_MS)]) {
        world.skew_clock(node, skew_ms);
        for _ in 0..30 {
            world.run_for(13);
            let label_ms = last_label_ms(&mut world, ada);
            let error_ms = label_ms.abs_diff(world.now_ms() + offset_ms);
            assert!(error_ms < 30, "a message is dated {error_ms} ms wrong");
        }
        world.skew_clock(node, 0);
        world.run_for(500);
    }
}

#[test]
fn a_node_that_restarts_beside_one_peer_goes_by_that_peers_vote() {
    for (skewed, absent) in [(1, 2), (2, 3), (3, 1)] {
        let (mut world, [ada, _]) = people(1);
        let first_ms = last_label_ms(&mut world, ada);
        world.kill_node(skewed);
        world.skew_clock(skewed, YEAR_MS);
        world.start_node(skewed);
        world.run_for(3_000);
        world.kill_node(absent);
        world.kill_node(skewed);
        world.start_node(skewed);
        world.run_for(3_000);
        for _ in 0..10 {
            world.restart(ada);
            assert!((first_ms..first_ms + 100_000).contains(&last_label_ms(&mut world, ada)));
        }
    }
}

#[test]
fn a_message_dated_in_the_future_does_not_stay_a_conversations_latest() {
    let (mut world, [ada, bob]) = people(2);
    let mut labels_ms = Vec::new();
    for skew_ms in [YEAR_MS, 0] {
        world.node_ids().into_iter().for_each(|node| world.skew_clock(node, skew_ms));
        world.run_for(500);
        labels_ms.push(last_label_ms(&mut world, ada));
    }
    assert!(labels_ms[0] > labels_ms[1]);
    let laptop = world.link(&[bob]);
    for who in [ada, bob, laptop] {
        world.sync(who);
        let ChatReply::Chats(chats) = world.chat(who, ChatCommand::List) else { panic!() };
        assert_eq!(chats[0].last_at_ms, labels_ms[1]);
    }
}

#[test]
fn a_device_works_with_its_clock_years_ahead_and_then_behind() {
    let (mut world, [ada, bob]) = people(3);
    for (text, skew_ms) in [("ahead", 30 * YEAR_MS), ("behind", -30 * YEAR_MS)] {
        world.skew_device_clock(ada, skew_ms);
        world.restart(ada);
        world.say(ada, "@bob", text);
        let phone = world.link(&[ada]);
        world.remove(&[ada], phone);
    }
    assert_eq!(world.texts(bob, "@ada"), ["ahead", "behind"]);
}

#[test]
fn a_wrong_vote_ends_once_the_two_nodes_that_are_left_agree() {
    let (mut world, [ada, _]) = people(4);
    let first_ms = last_label_ms(&mut world, ada);
    (1..=3).for_each(|node| world.skew_clock(node, YEAR_MS));
    world.run_for(500);
    world.kill_node(3);
    world.run_for(3_000);
    for node in [1, 2] {
        world.skew_clock(node, 0);
        world.run_for(500);
    }
    assert!((first_ms..first_ms + 100_000).contains(&last_label_ms(&mut world, ada)));
}

#[test]
fn two_wrong_clocks_of_five_date_nothing_whoever_else_is_away() {
    for away in [&[3][..], &[3, 4]] {
        let mut world = World::new(5, 5);
        let names: Vec<_> = (0..20).map(|number| format!("person{number}")).collect();
        let people: Vec<_> = names.iter().map(|name| world.sign_up(name).0).collect();
        world.sign_up("bob");
        let first_ms = people.iter().map(|&who| last_label_ms(&mut world, who)).min().unwrap();
        [1, 2].into_iter().for_each(|node| world.skew_clock(node, YEAR_MS));
        world.run_for(500);
        away.iter().for_each(|&node| world.kill_node(node));
        world.run_for(3_000);
        let mut saved = 0;
        for &who in &people {
            if world.send(who, "@bob", "later").status == SendStatus::Saved {
                saved += 1;
                let at_ms = world.history(who, "@bob").last().expect("it was saved").at_ms;
                assert!((first_ms..first_ms + 1_000_000).contains(&at_ms));
            }
        }
        assert!(saved >= 10, "{saved}");
    }
}

/// Ada can reach one node alone, and sends as soon as `fault` has struck it.
fn assert_dated_right_after(fault: impl Fn(&mut World, NodeId)) {
    for node in 1..=3 {
        let (mut world, [ada, _]) = people(6);
        (1..=3).for_each(|other| world.set_reachable(other, other == node));
        world.restart(ada);
        let offset_ms = last_label_ms(&mut world, ada) - world.now_ms();
        fault(&mut world, node);
        let sent_ms = world.now_ms() + offset_ms;
        let label_ms = last_label_ms(&mut world, ada);
        let right_ms = sent_ms - 10..world.now_ms() + offset_ms + 10;
        assert!(right_ms.contains(&label_ms), "{label_ms} is not in {right_ms:?}");
    }
}

#[test]
fn a_jump_of_a_nodes_steady_clock_dates_no_message() {
    assert_dated_right_after(|world, node| world.move_steady_clock(node, 400_000));
}

#[test]
fn a_jump_of_both_of_a_nodes_clocks_dates_no_message() {
    for by_ms in [400_000, YEAR_MS] {
        assert_dated_right_after(|world, node| {
            world.move_steady_clock(node, by_ms);
            world.skew_clock(node, by_ms);
        });
    }
}

#[test]
fn a_node_that_was_frozen_or_suspended_dates_no_message_early() {
    for missed_ms in [0, 2_500] {
        assert_dated_right_after(|world, node| {
            world.set_frozen(node, true);
            world.run_for(2_500);
            world.move_steady_clock(node, -missed_ms);
            world.after(5, move |world| world.set_frozen(node, false));
        });
    }
}

#[test]
fn a_node_whose_clock_jumps_while_it_is_cut_off_dates_no_message() {
    assert_dated_right_after(|world, node| {
        let cut = move |world: &mut World, is_cut| {
            (1..=3).filter(|it| *it != node).for_each(|it| world.set_blocked(node, it, is_cut));
        };
        cut(world, true);
        world.run_for(20);
        world.move_steady_clock(node, 20_000);
        world.run_for(2_100);
        world.after(20, move |world| cut(world, false));
    });
}

#[test]
fn a_clock_that_is_off_by_under_two_seconds_dates_no_message() {
    for skew_ms in [-1_900, -312, 312, 1_900] {
        assert_dated_right_after(|world, node| {
            world.skew_clock(node, skew_ms);
            world.run_for(500);
        });
    }
}

#[test]
fn a_wrong_clock_is_not_corrected_by_a_reading_that_a_link_held_up() {
    for skew_ms in [YEAR_MS, -YEAR_MS, 312, -312] {
        for (stall_ms, wait_ms) in [(140, 5), (140, 70), (175, 5), (175, 70), (210, 5), (210, 70)] {
            assert_dated_right_after(|world, node| {
                world.skew_clock(node, skew_ms);
                world.run_for(1_000);
                let (from, to) =
                    if skew_ms > 0 { (node, node % 3 + 1) } else { (node % 3 + 1, node) };
                world.set_blocked(from, to, true);
                world.run_for(stall_ms);
                world.set_blocked(from, to, false);
                world.run_for(wait_ms);
            });
        }
    }
}

#[test]
fn a_small_step_of_a_clock_dates_no_message_before_peers_have_judged_it() {
    for steps_ms in [[0, 1_779], [0, -1_779], [0, 312], [1_779, 0], [-1_779, 0], [YEAR_MS, 1_779]] {
        assert_dated_right_after(|world, node| {
            world.skew_clock(node, steps_ms[0]);
            world.run_for(1_000);
            world.skew_clock(node, steps_ms[1]);
        });
    }
}

/// To the node this looks like a step of its wall clock, but here that clock is the right one.
#[test]
fn a_node_that_was_suspended_for_under_two_seconds_dates_no_message_early() {
    assert_dated_right_after(|world, node| {
        world.set_frozen(node, true);
        world.run_for(1_500);
        world.move_steady_clock(node, -1_500);
        world.after(5, move |world| world.set_frozen(node, false));
    });
}

/// A node that has just started has seen no step.
#[test]
fn a_node_that_starts_with_its_clock_a_little_ahead_dates_no_message() {
    for (node, wait_ms) in (1..=3).flat_map(|node| [0, 10, 30, 60].map(|ms| (node, ms))) {
        let (mut world, [ada, _]) = people(6);
        (1..=3).for_each(|other| world.set_reachable(other, other == node));
        let offset_ms = last_label_ms(&mut world, ada) - world.now_ms();
        world.kill_node(node);
        world.run_for(3_000);
        world.skew_clock(node, 1_779);
        world.start_node(node);
        world.run_for(wait_ms);
        world.restart(ada);
        let label_ms = last_label_ms(&mut world, ada);
        assert!(label_ms < world.now_ms() + offset_ms + 50, "a message was dated ahead");
    }
}

#[test]
fn a_slip_of_a_clock_dates_no_message() {
    for by_ms in [100, -100, 40, -40, 19, -19] {
        assert_dated_right_after(|world, node| world.skew_clock(node, by_ms));
    }
}

#[test]
fn slips_that_add_up_date_no_message() {
    for by_ms in [90, -90, 1, -1] {
        assert_dated_right_after(|world, node| {
            for slips in 1..=20 {
                world.run_for(100);
                world.skew_clock(node, slips * by_ms);
            }
        });
    }
}
