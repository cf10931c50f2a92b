//! Nodes that are slow without having failed, and nodes that only seem so.

use lanternpost_replica::{Cause, Liveness, NodeId, Role};
use rand::RngExt;

use crate::world::{Drag, World};

const NONE: Drag = Drag { disk_ms: 0, delay_ms: 0, stutter_ms: None };
const DISK: Drag = Drag { disk_ms: 30, ..NONE };
const DELAY: Drag = Drag { delay_ms: 150, ..NONE };
const STUTTER: Drag = Drag { stutter_ms: Some((200, 250)), ..NONE };

fn leads(world: &mut World, id: NodeId) -> usize {
    (0..world.config.shards)
        .filter(|shard| world.host(id % 3 + 1).leader(*shard) == Some(id))
        .count()
}

/// The verdicts, as one node knows them.
fn slow(world: &mut World, at: NodeId) -> Vec<(NodeId, Cause)> {
    world.host(at).status().slow.iter().map(|slow| (slow.node, slow.cause)).collect()
}

/// Runs for `ms`, calling `stir` every 10 ms, and demands that no node is ever found slow.
fn none_is_demoted(world: &mut World, ms: u64, mut stir: impl FnMut(&mut World)) {
    for _ in 0..ms / 10 {
        stir(world);
        world.run(10);
    }
    assert!(!world.has_demoted, "{:?}", world.config.founders);
}

#[test]
fn a_slow_node_is_named_with_its_cause_and_leads_nothing_within_two_seconds() {
    let faults = [(DISK, Cause::Disk), (DELAY, Cause::Link), (STUTTER, Cause::Pauses)];
    for (nodes, (drag, cause)) in [3, 5].into_iter().flat_map(|n| faults.map(|it| (n, it))) {
        let mut world = World::serving(1, nodes, 15, 3);
        world.node(1).drag = drag;
        world.run(2_000);
        assert_eq!(leads(&mut world, 1), 0, "{cause:?}");
        assert_eq!(world.host(2).status().leaderless, 0);
        (1..=nodes).for_each(|at| assert_eq!(slow(&mut world, at), [(1, cause)]));
    }
}

#[test]
fn a_leader_whose_hand_over_cannot_get_out_is_deposed() {
    let mut world = World::serving(1, 5, 15, 3);
    // Its queue grows, as behind a narrow link, so it is never silent.
    for _ in 0..250 {
        world.node(1).drag.delay_ms += 10;
        world.run(10);
    }
    assert_eq!((leads(&mut world, 1), world.host(2).status().leaderless), (0, 0));
}

#[test]
fn a_second_node_is_demoted_while_the_first_is_out() {
    for first_is_dead in [false, true] {
        let mut world = World::serving(2, 7, 21, 3);
        if first_is_dead {
            world.kill(7)
        } else {
            world.node(7).drag = DELAY
        }
        world.run(8_000);
        world.node(1).drag = STUTTER;
        world.run(2_000);
        assert_eq!(leads(&mut world, 1), 0);
    }
}

#[test]
fn a_verdict_outlasts_a_silence() {
    let mut world = World::serving(1, 5, 15, 3);
    world.node(1).drag = DELAY;
    world.run(2_000);
    world.node(1).paused = true;
    world.run(2_000);
    assert_eq!(slow(&mut world, 2), [(1, Cause::Link)]);
}

#[test]
fn a_shard_whose_replicas_are_all_demoted_keeps_its_leader() {
    let mut world = World::serving(1, 18, 18, 3);
    world.load = 0.05;
    let nodes = world.host(1).map().unwrap().placement[0].clone();
    nodes.iter().for_each(|id| world.node(*id).drag = DISK);
    world.run_until(10_000, |world| nodes.iter().all(|id| slow(world, *id).len() == 3));
    world.run(1_000);
    let term = |world: &mut World| world.host(nodes[0]).status().shards[0].term;
    let before = term(&mut world);
    world.run(3_000);
    assert_eq!(term(&mut world), before);
}

#[test]
fn a_demoted_node_keeps_its_replicas_and_its_votes() {
    let mut world = World::serving(3, 4, 8, 3);
    let map = world.host(2).map().cloned();
    world.node(1).drag = DISK;
    // Far longer than a dead node is waited for.
    world.run(15_000);
    assert_eq!((slow(&mut world, 2), world.host(2).map().cloned()), (vec![(1, Cause::Disk)], map));
    let shards = world.host(1).status().shards;
    assert!(shards.len() == 6 && shards.iter().all(|it| it.role == Role::Follower && it.in_place));

    world.kill(2);
    world.run(1_000);
    let before: Vec<_> = (0..8).map(|shard| world.checker.length(shard)).collect();
    world.run(1_000);
    assert!((0..8).all(|shard| world.checker.length(shard) > before[usize::from(shard)]));
    world.start(2);
    world.settle();
}

#[test]
fn a_fault_that_comes_and_goes_moves_leaders_less_and_less_often() {
    let mut world = World::serving(4, 3, 12, 3);
    world.load = 0.05;
    // The worst case: it is slow exactly when it leads.
    let mut out_ms = Vec::new();
    for _ in 0..3 {
        world.node(1).drag = DELAY;
        world.run_until(3_000, |world| leads(world, 1) == 0 && !slow(world, 2).is_empty());
        world.node(1).drag = NONE;
        out_ms.push(world.run_until(200_000, |world| leads(world, 1) > 0));
        assert!(world.run_until(12_000, |world| leads(world, 1) == 4) > 3_000, "all came at once");
    }
    assert!(out_ms[0] >= 29_000 && out_ms[1] >= 59_000 && out_ms[2] >= 119_000, "{out_ms:?}");
}

#[test]
fn nodes_that_turn_slow_one_after_another_never_leave_a_minority_to_lead() {
    let mut world = World::serving(5, 5, 10, 3);
    for id in 1..=5 {
        world.node(id).drag = DISK;
        for _ in 0..30 {
            world.run(100);
            assert!((1..=5).all(|at| slow(&mut world, at).len() <= 2));
        }
        world.node(id).drag = NONE;
    }
    assert!(world.has_demoted);
    world.settle();
}

#[test]
fn thirty_healthy_minutes_with_hiccups_demote_no_one() {
    let mut world = World::serving(6, 5, 5, 3);
    (world.load, world.config.tuning.flush_every_ms) = (0.01, 30_000);
    // Each node stops for about 50 ms, about twice a minute.
    none_is_demoted(&mut world, 30 * 60_000, |world| {
        for id in 1..=5 {
            let chance = if world.node(id).paused { 0.8 } else { 0.000_3 };
            world.node(id).paused = world.rng.random_bool(chance);
        }
    });
}

#[test]
fn distance_demotes_no_one_and_hides_no_one() {
    // Zones that are all 30 ms apart, and one zone that is 30 ms from two that are close.
    for (nodes, far_zones) in [(3, 3), (3, 1), (6, 3), (6, 1), (7, 1)] {
        let mut world = World::new(7, nodes, 12, 3);
        world.set_zones(3, far_zones, 15);
        (1..=nodes).for_each(|id| world.start(id));
        world.settle();
        none_is_demoted(&mut world, 30_000, |_| {});
        world.node(1).drag = Drag { delay_ms: 60, ..NONE };
        world.run_until(2_000, |world| slow(world, 2) == [(1, Cause::Link)]);
    }
}

#[test]
fn overload_demotes_no_one() {
    for (nodes, wakes) in [(3, 0.025), (5, 0.025), (5, 0.1), (5, 0.3), (3, 0.3)] {
        let mut world = World::serving(8, nodes, 10, 3);
        world.disk_ms = 40;
        none_is_demoted(&mut world, 40_000, |world| {
            (1..=nodes).for_each(|id| world.node(id).paused = !world.rng.random_bool(wakes));
        });
    }
}

#[test]
fn a_node_that_is_only_busy_keeps_its_work() {
    let mut world = World::serving(9, 5, 10, 3);
    world.host(1).set_busy(true);
    world.node(1).drag = Drag { stutter_ms: Some((40, 41)), ..NONE };
    none_is_demoted(&mut world, 10_000, |_| {});
}

/// How long a command takes to be saved through node 1.
fn save_ms(world: &mut World, limit_ms: u64) -> u64 {
    let shard = (0..world.config.shards).find(|shard| world.host(1).leader(*shard) == Some(1));
    let saved = world.checker.saved;
    world.propose(1, shard.unwrap()).unwrap();
    world.run_until(limit_ms, |world| world.checker.saved > saved)
}

#[test]
fn a_leader_answers_once_its_two_followers_have_the_entry_and_no_sooner() {
    let mut world = World::serving(10, 3, 3, 3);
    world.load = 0.0;
    world.settle();
    // This keeps it from being demoted.
    world.host(1).set_busy(true);
    world.run(500);
    world.node(1).drag.disk_ms = 200;
    // The second finds a write under way.
    assert!(save_ms(&mut world, 1_000) <= 15 && save_ms(&mut world, 1_000) <= 15);
    world.run(500);
    world.node(2).drag.disk_ms = 100;
    assert!((100..150).contains(&save_ms(&mut world, 1_000)));
    world.run(500);
    world.kill(2);
    assert!(save_ms(&mut world, 1_000) >= 200);
}

#[test]
fn what_a_leader_answered_ahead_of_its_disk_survives_a_power_cut() {
    for seed in 0..20 {
        let mut world = World::serving(seed, 3, 3, 3);
        world.node(1).drag.disk_ms = 150;
        world.run(100 + seed * 40);
        (1..=3).for_each(|id| world.reboot(id));
        world.node(1).drag = NONE;
        (1..=3).for_each(|id| world.start(id));
        world.settle();
    }
}

#[test]
fn a_flush_waits_for_the_log_so_a_restarted_leader_votes_at_once() {
    let mut world = World::serving(11, 3, 3, 3);
    // A flush falls due meanwhile, and only the log is held up.
    world.node(1).holds_log = true;
    world.run(900);
    [1, 2].into_iter().for_each(|id| world.kill(id));
    world.node(1).holds_log = false;
    world.start(1);
    world.run_until(1_500, |world| world.host(3).status().leaderless == 0);
}

#[test]
fn more_suspects_than_may_be_demoted_do_not_take_turns() {
    let mut world = World::serving(12, 9, 9, 3);
    world.load = 0.02;
    let (mut demotions, mut before) = (0, Vec::new());
    // One node after another is slow for a moment, as in a cluster that is short of processors.
    for _ in 0..80 {
        let id = world.rng.random_range(2..=9);
        world.node(id).drag.delay_ms = 20;
        for _ in 0..15 {
            world.run(100);
            let now: Vec<_> = slow(&mut world, 1).into_iter().map(|(node, _)| node).collect();
            demotions += now.iter().filter(|node| !before.contains(*node)).count();
            before = now;
        }
        world.node(id).drag = NONE;
    }
    assert!((2..=15).contains(&demotions), "{demotions} in two minutes");
}

/// Makes each of these nodes slow for 3 s, in turn.
fn spells(world: &mut World, nodes: impl IntoIterator<Item = NodeId>) {
    for id in nodes {
        world.node(id).drag = DELAY;
        world.run(3_000);
        world.node(id).drag = NONE;
    }
}

fn nine_nodes(seed: u64) -> World {
    let mut world = World::serving(seed, 9, 9, 3);
    world.load = 0.02;
    world
}

#[test]
fn no_node_is_demoted_once_its_slow_spell_is_over() {
    let mut world = nine_nodes(13);
    spells(&mut world, 1..=6);
    world.run(4_000);
    let mut before = slow(&mut world, 9);
    assert!(!before.is_empty());
    world.run_until(35_000, |world| {
        let now = slow(world, 9);
        assert!(now.iter().all(|it| before.contains(it)), "{before:?}, and then {now:?}");
        before = now;
        before.is_empty()
    });
}

#[test]
fn a_node_that_stays_slow_stays_demoted_whoever_else_has_a_spell() {
    let mut world = nine_nodes(14);
    world.node(9).drag = DELAY;
    world.run(2_000);
    spells(&mut world, [1, 2]);
    for _ in 0..200 {
        assert!(slow(&mut world, 5).contains(&(9, Cause::Link)));
        world.run(100);
    }
}

#[test]
fn a_node_that_stays_slow_takes_the_place_of_one_whose_spell_is_over() {
    let mut world = nine_nodes(15);
    spells(&mut world, [1, 2]);
    world.node(9).drag = DELAY;
    world.run_until(9_000, |world| leads(world, 9) == 0);
}

#[test]
fn a_node_that_restarts_comes_to_the_same_verdicts_as_the_rest() {
    let mut world = nine_nodes(16);
    for id in [9, 8, 1] {
        world.node(id).drag = DELAY;
        world.run(3_000);
    }
    world.kill(5);
    world.start(5);
    world.run(10_000);
    (1..=9).for_each(|at| assert_eq!(slow(&mut world, at), [(8, Cause::Link), (9, Cause::Link)]));
}

#[test]
fn pauses_that_all_nodes_have_demote_no_one() {
    let mut world = World::serving(17, 12, 12, 3);
    world.load = 0.02;
    // Each stops for 60 to 170 ms, about every 3 s.
    world.now_ms += 1_000_000;
    for id in 1..=12 {
        let nth = u64::from(id);
        world.node(id).drag.stutter_ms = Some((50 + 10 * nth, 2_500 + nth * 397 % 1_000));
    }
    none_is_demoted(&mut world, 60_000, |_| {});
}

#[test]
fn a_delayed_link_takes_the_place_of_a_node_whose_spell_is_over_at_once() {
    let mut world = World::serving(15, 9, 27, 3);
    world.load = 1.0;
    spells(&mut world, [1, 2]);
    world.run(4_000);
    assert_eq!(slow(&mut world, 5).len(), 2);
    world.node(9).drag = DELAY;
    world.run_until(1_500, |world| leads(world, 9) == 0);
}

/// Five nodes whose every read misses, of which these are saturated and have slow reads.
fn saturated(nodes: impl IntoIterator<Item = NodeId>) -> World {
    let mut world = World::new(18, 5, 5, 3);
    world.miss_rate = 1.0;
    world.config.tuning.retain_log_bytes = 1 << 30;
    (1..=5).for_each(|id| world.start(id));
    world.run(4_000);
    for id in nodes {
        world.host(id).set_busy(true);
        world.node(id).drag.stutter_ms = Some((59, 60));
    }
    world
}

#[test]
fn a_busy_node_whose_replicas_alone_fall_behind_is_demoted_and_not_ready() {
    let mut world = saturated([1]);
    none_is_demoted(&mut world, 10_000, |_| {});
    world.run_until(20_000, |world| slow(world, 2) == [(1, Cause::Lag)]);
    world.run_until(3_000, |world| leads(world, 1) == 0 && world.host(1).is_lagging());
    world.node(1).drag = NONE;
    world.run_until(30_000, |world| !world.host(1).is_lagging());
    world.run_until(40_000, |world| slow(world, 2).is_empty());
}

#[test]
fn nodes_that_all_fall_behind_keep_their_work() {
    none_is_demoted(&mut saturated(1..=5), 40_000, |_| {});
}

#[test]
fn a_starved_node_on_each_side_of_a_cut_does_not_delay_a_zones_failover() {
    for seed in 0..3 {
        let mut world = World::new(seed, 12, 36, 3);
        world.set_zones(3, 0, 0);
        (1..=12).for_each(|id| world.start(id));
        world.settle();
        for id in [1, 3] {
            world.host(id).set_busy(true);
            world.node(id).drag.stutter_ms = Some((100, 150));
        }
        world.run(10_000);
        [1, 3].into_iter().for_each(|id| world.node(id).drag = NONE);
        let pairs = (1..=12).flat_map(|a| (1..=12).map(move |b| (a, b)));
        world.cuts.extend(pairs.filter(|(a, b)| (a % 3 == 0) != (b % 3 == 0)));
        let is_led = |world: &mut World, shard| {
            [1, 2].iter().all(|at| world.host(*at).leader(shard).is_some_and(|id| id % 3 != 0))
        };
        let took_ms = world.run_until(10_000, |world| (0..36).all(|shard| is_led(world, shard)));
        assert!(took_ms < 300, "seed {seed}: {took_ms} ms");
    }
}

#[test]
fn a_follower_that_applies_slowly_stops_taking_entries() {
    let mut world = World::new(19, 3, 1, 3);
    world.miss_rate = 1.0;
    world.config.tuning.retain_log_bytes = 1 << 30;
    (1..=3).for_each(|id| world.start(id));
    world.settle();
    let follower = world.host(1).leader(0).unwrap() % 3 + 1;
    world.node(follower).drag.stutter_ms = Some((59, 60));
    (world.load, world.command_bytes) = (1.0, 32 << 10);
    world.run(8_000);
    let leader = world.host(1).leader(0).unwrap();
    let held = [follower, leader].map(|id| world.host(id).status().log_bytes >> 20);
    assert!(held[0] < 16 && held[1] > 32, "{held:?} MiB");
    (world.load, world.node(follower).drag) = (0.0, NONE);
    world.settle();
}

#[test]
fn no_node_is_demoted_while_a_third_of_them_are_busy() {
    let mut world = World::serving(15, 3, 6, 3);
    world.load = 1.0;
    world.host(1).set_busy(true);
    world.run(1_000);
    world.node(3).drag = DELAY;
    none_is_demoted(&mut world, 5_000, |_| {});
    world.host(1).set_busy(false);
    world.run_until(5_000, |world| leads(world, 3) == 0);
}

/// Lets the queues of these links grow to 3 s, as those of thin links do, which are never silent.
fn clog(world: &mut World, links: &[(NodeId, NodeId)]) {
    for ms in (0..3_000).step_by(10) {
        world.queues_ms.extend(links.iter().map(|link| (*link, ms)));
        world.run(10);
    }
}

#[test]
fn both_ends_of_one_clogged_link_hand_over_until_it_has_long_been_clear() {
    let mut world = World::serving(20, 5, 15, 3);
    let led = |world: &mut World| [1, 2, 3].map(|id| world.host(id).leading().min(1));
    clog(&mut world, &[(1, 2)]);
    world.run_until(8_000, |world| led(world) == [0, 0, 1]);
    world.queues_ms.clear();
    assert!(world.run_until(50_000, |world| led(world) == [1, 1, 1]) > 25_000);
    assert!(!world.has_demoted);
}

#[test]
fn a_node_whose_links_are_all_clogged_costs_no_other_its_shards() {
    let mut world = World::serving(21, 5, 15, 3);
    world.host(1).set_busy(true);
    clog(&mut world, &[2, 3, 4, 5].map(|id| (1, id)));
    for _ in 0..20 {
        world.run(500);
        assert!((2..=5).all(|id| world.host(id).leading() > 0));
    }
}

#[test]
fn a_node_whose_own_line_stalls_briefly_gives_no_zone_up() {
    let mut world = World::new(22, 6, 12, 3);
    world.set_zones(3, 0, 0);
    (1..=6).for_each(|id| world.start(id));
    world.settle();
    world.run(12_000);
    let led = world.host(1).leading();
    world.isolate(1);
    for _ in 0..20 {
        world.run(10);
        assert!((2..=6).all(|id| world.host(1).liveness(id) == Liveness::Up));
    }
    world.cuts.clear();
    world.run(1_000);
    assert_eq!(world.host(1).leading(), led);
}

#[test]
fn an_election_that_needs_a_late_nodes_vote_takes_one_term() {
    for seed in 0..6 {
        let mut world = World::serving(seed, 3, 6, 3);
        world.node(1).drag = DELAY;
        world.run(3_000);
        world.kill(2);
        world.run(50);
        let took_ms = world.run_until(10_000, |world| world.host(3).status().leaderless == 0);
        assert!(took_ms <= 700, "seed {seed}: {took_ms} ms");
    }
}
