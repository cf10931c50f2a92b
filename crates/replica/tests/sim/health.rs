//! What hosts say of disks that hang, replicas that lag, and data that was set aside.

use lanternpost_replica::{Admin, NodeId, NodeState, Role};

use crate::world::World;

fn degraded(world: &mut World) -> usize {
    world.running().into_iter().map(|id| world.host(id).status().degraded).sum()
}

fn state(world: &mut World, id: NodeId) -> NodeState {
    world.host(2).map().unwrap().nodes[&id].state
}

#[test]
fn a_probe_finds_the_hung_disk_of_an_idle_node() {
    let mut world = World::serving(1, 3, 4, 3);
    world.load = 0.0;
    world.run(3_000);
    for is_hung in [false, true] {
        world.node(1).disk.set_hung(is_hung);
        let probe = world.host(1).probe_disk();
        assert!(!world.host(1).has_probed(probe));
        world.run_until(2_000, |world| world.host(1).has_probed(probe));
        assert_eq!(world.host(1).status().disk_hung, is_hung);
    }
    world.run_until(2_000, |world| degraded(world) == 4 && world.host(3).status().any_degraded);
    world.node(1).disk.set_hung(false);
    world.settle();
    assert_eq!(degraded(&mut world), 0);
}

#[test]
fn no_node_calls_the_cluster_whole_while_one_is_stopping() {
    let mut world = World::serving(1, 5, 4, 3);
    world.settle();
    world.host(1).step_aside();
    world.run(100);
    for _ in 0..20 {
        assert!((1..=5).all(|id| world.host(id).status().any_degraded), "it looks whole");
        world.run(100);
    }
    world.kill(1);
    world.start(1);
    world.settle();
    world.run_until(1_000, |world| (1..=5).all(|id| !world.host(id).status().any_degraded));
}

#[test]
fn shards_are_short_of_a_replica_while_two_followers_do_not_reach_each_other() {
    for (nodes, cut) in [(3, &[1, 2][..]), (5, &[1, 2]), (5, &[1, 2, 3, 4])] {
        let mut world = World::serving(1, nodes, 4, nodes as u8);
        world.settle();
        let pairs = cut.iter().flat_map(|a| cut.iter().map(|b| (*a, *b)));
        world.cuts.extend(pairs.filter(|(a, b)| a != b));
        world.run(10_000);
        assert_eq!(degraded(&mut world), 4, "the shards look whole");
        let status = world.host(nodes).status();
        assert!(status.any_degraded);
        assert!(status.shards.iter().all(|it| 2 * it.healthy_voters > it.voters.len()));
        world.cuts.clear();
        world.settle();
        assert_eq!(degraded(&mut world), 0);
    }
}

#[test]
fn a_node_whose_disk_stays_hung_is_replaced_and_later_taken_back() {
    let mut world = World::serving(2, 4, 4, 3);
    world.node(1).disk.set_hung(true);
    world.run_until(10_000, |world| state(world, 1) == NodeState::Dead);
    world.run_until(10_000, |world| {
        let shards = world.host(2).status().shards;
        shards.len() == 4 && shards.iter().all(|shard| shard.in_place && !shard.voters.contains(&1))
    });
    world.node(1).disk.set_hung(false);
    world.run_until(10_000, |world| state(world, 1) == NodeState::Active);
    world.settle();
}

#[test]
fn a_voter_is_not_healthy_while_it_lacks_what_its_leader_has_flushed() {
    let mut world = World::serving(3, 3, 1, 3);
    let leader = world.host(1).leader(0).unwrap();
    let laggard = leader % 3 + 1;
    world.node(laggard).paused = true;
    world.run(2_000);
    world.load = 0.0;
    let flushed = world.host(leader).status().shards[0].applied / 2;
    let had = world.host(laggard).status().shards[0].applied;
    world.close(leader, laggard);
    world.node(laggard).paused = false;
    world.run_until(10_000, |world| {
        let seen = world.host(leader).status().shards.remove(0);
        seen.role == Role::Leader && seen.healthy_voters == 3
    });
    assert!(world.host(laggard).status().shards[0].applied > had.max(flushed));
}

#[test]
fn damaged_data_makes_room_for_the_rebuild_only_once_every_shard_serves() {
    let mut world = World::serving(4, 3, 4, 3);
    world.kill(1);
    world.node(1).disk.set_aside();
    world.node(3).paused = true;
    world.start(1);
    world.run(3_000);
    assert!(world.node(1).disk.holds_damaged());
    world.node(3).paused = false;
    world.settle();
    world.run_until(1_000, |world| !world.node(1).disk.holds_damaged());
}

#[test]
fn a_busy_cluster_with_slow_but_working_disks_raises_no_alarm() {
    let mut world = World::serving(5, 5, 4, 3);
    (world.load, world.disk_ms) = (0.9, 40);
    for _ in 0..1_000 {
        world.run(10);
        assert_eq!(degraded(&mut world), 0);
    }
}

#[test]
fn a_restarted_node_counts_as_catching_up_until_it_has_its_copy() {
    let mut world = World::new(1, 3, 1, 3);
    (world.command_bytes, world.config.tuning.copy_bytes_per_s) = (20_000, 2 << 20);
    (1..=3).for_each(|id| world.start(id));
    world.settle();
    world.kill(1);
    world.run_until(10_000, |world| world.checker.saved >= 400);
    world.load = 0.0;
    world.run(1_500);
    world.start(1);
    world.run_until(1_000, |world| world.host(1).status().leaderless == 0);
    let copying_ms = world.run_until(10_000, |world| {
        let has_all = world.host(1).applied(0) == Some(world.checker.length(0));
        assert!(has_all || world.host(1).status().catching_up, "it would be called ready");
        assert!(has_all || degraded(world) == 1, "the shard would be called whole");
        has_all
    });
    assert!(copying_ms > 1_000);
    world.run_until(1_000, |world| !world.host(1).status().catching_up && degraded(world) == 0);
}

#[test]
fn a_node_cannot_remove_another_without_the_operator() {
    let mut world = World::new(1, 4, 4, 3).serving_in(6);
    // A signature's stand-in is what it signs.
    let signed = |request: Admin, era| Some(request.signed_bytes(era));
    for id in 1..=4 {
        world.host(id).require_signatures(Box::new(|bytes, signature| bytes == signature));
    }
    for id in 1..=4 {
        for request in [Admin::Drain(1), Admin::Remove(1)] {
            for signature in [None, signed(Admin::Drain(2), 0), signed(request.clone(), 7)] {
                world.host(id).signed_admin(request.clone(), signature);
            }
        }
    }
    world.run(3_000);
    assert_eq!(state(&mut world, 1), NodeState::Active, "a node's own word removed another");
    world.host(4).signed_admin(Admin::Remove(1), signed(Admin::Remove(1), 0));
    world.run_until(3_000, |world| state(world, 1) == NodeState::Removed);
}
