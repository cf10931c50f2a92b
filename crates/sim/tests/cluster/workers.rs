//! A node of several workers behaves as one, however they and their hub fall behind each other.

use lanternpost_sim::{Setup, World};
use lanternpost_wire::Request;

const WORKERS: usize = 4;

fn setup(nodes: u16) -> Setup {
    Setup { nodes, workers: WORKERS, threads: true, ..Setup::default() }
}

fn stall_everywhere(world: &mut World, worker: usize, ms: u64) {
    world.node_ids().into_iter().for_each(|node| world.stall_worker(node, Some(worker), ms));
}

#[test]
fn a_worker_that_is_behind_pushes_all_to_members_and_nothing_to_a_device_removed_meanwhile() {
    for worker in 0..WORKERS {
        let mut world = World::with(1, setup(3));
        let [ada, bo] = ["ada", "bo"].map(|name| world.sign_up(name).0);
        let [laptop, stolen] = [(); 2].map(|()| world.link(&[ada]));
        world.say(bo, "@ada", "before");
        world.run_for(1_000);
        stall_everywhere(&mut world, worker, 150);
        world.remove(&[ada, laptop], stolen);
        world.filter(move |who, frame| {
            let is_push = format!("{frame:?}").starts_with("Down(Notice(Entry");
            assert!(who != stolen || !is_push, "the removed device was pushed an entry");
            lanternpost_sim::Verdict::Pass
        });
        stall_everywhere(&mut world, worker, 150);
        world.say(bo, "@ada", "after");
        world.run_for(2_000);
        assert_eq!(world.shown(laptop), ["before", "after"]);
    }
}

#[test]
fn the_calls_behind_a_sign_in_move_with_it_and_are_not_held_to_a_guests_rate() {
    let mut world = World::with(1, setup(1));
    let ada = world.sign_up("ada").0;
    let (account, keys) = world.keys(ada);
    for _ in 0..4 * WORKERS {
        let calls = vec![Request::FindName("ada".into()); 500];
        let answers = world.ask_all(1, (account, &keys), calls, 5_000);
        assert_eq!(answers.iter().filter(|it| it.is_ok()).count(), 501);
    }
    world.run_for(1_000);
    let stats = world.node(1).expect("it runs").stats();
    assert_eq!((stats.connections, stats.accounts_online, stats.open_calls), (1, 1, 0));
}

#[test]
fn no_worker_answers_for_a_hub_that_is_stuck_and_the_hub_knows_of_a_worker_that_is() {
    let mut world = World::with(1, setup(1));
    let ada = world.sign_up("ada").0;
    let (account, keys) = world.keys(ada);
    world.stall_worker(1, None, 1_500);
    world.run_for(300);
    assert!(world.ask_all(1, (account, &keys), vec![Request::Ping], 1_000).is_empty());
    world.run_for(1_000);

    let stuck_ms = |world: &World| world.node(1).expect("it runs").stuck_ms();
    world.stall_worker(1, Some(2), 7_000);
    world.run_for(6_500);
    assert!(stuck_ms(&world) > 5_000);
    world.run_for(1_000);
    assert!(stuck_ms(&world) <= 200);
}
