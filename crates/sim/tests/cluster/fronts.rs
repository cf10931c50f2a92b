//! A front dies or freezes. Its devices soon go on through another, and a removed one gets nothing.

use lanternpost_client::Failover;
use lanternpost_sim::{Who, World};

const PEOPLE: usize = 12;

/// A group of people with one device each, who all have standbys.
fn club(seed: u64, fronts: usize) -> (World, Vec<Who>) {
    let mut world = World::new(seed, 3);
    (0..fronts).for_each(|_| _ = world.start_front());
    let names = Vec::from_iter((0..PEOPLE).map(|nth| format!("person{nth}")));
    let people = Vec::from_iter(names.iter().map(|name| world.sign_up(name).0));
    world.create_group(people[0], "club", &Vec::from_iter(names[1..].iter().map(String::as_str)));
    world.run_for(1_000);
    people.iter().for_each(|who| drop(world.say(*who, "club", "hello")));
    world.run_for(20_000);
    (world, people)
}

/// How long it takes until `readers` show a text that `from` sends now.
fn delivery_ms(world: &mut World, from: Who, text: &str, readers: &[Who]) -> u64 {
    let began_ms = world.now_ms();
    world.start_send(from, "club", text);
    let has_it = |world: &World, who: Who| who == from || world.shown(who).contains(&text.into());
    world.run_until(30_000, |world| readers.iter().all(|who| has_it(world, *who)));
    world.now_ms() - began_ms
}

#[test]
fn a_standby_passes_through_another_front_if_there_is_one() {
    for fronts in [1, 3] {
        let (mut world, people) = club(1, fronts);
        for who in people {
            // It may just be moving to its home node.
            world.run_until(2_000, |world| world.fronts_of(who).len() == 2);
            let all = world.fronts_of(who);
            let [active, standby] = all[..] else { panic!("{who:?} has {all:?} of {fronts}") };
            assert_eq!(active == standby, fronts == 1);
        }
    }
}

#[test]
fn a_lost_front_costs_little_time_and_a_device_that_is_removed_meanwhile_gets_nothing() {
    for (seed, is_frozen) in (0..6).flat_map(|seed| [(seed, false), (seed, true)]) {
        let (mut world, people) = club(seed, 3);
        let (owner, stolen) = (people[1], world.link(&[people[1]]));
        world.run_for(10_000);
        let front = world.fronts_of(stolen)[0];
        match is_frozen {
            true => world.set_front_frozen(front, true),
            false => world.kill_front(front),
        }
        let all = [&people[..], &[stolen]].concat();
        // On some seeds the removal comes while the devices are still moving.
        if seed % 2 == 0 {
            let took_ms = delivery_ms(&mut world, people[0], "first", &all);
            assert!(took_ms <= if is_frozen { 1_000 } else { 300 }, "{seed}: {took_ms} ms");
        }
        world.remove(&[owner], stolen);
        assert!(delivery_ms(&mut world, people[2], "secret", &people) <= 1_000, "{seed}");
        if is_frozen {
            world.set_front_frozen(front, false);
        }
        world.run_for(20_000);
        assert!(!world.shown(stolen).contains(&"secret".into()) && world.status(stolen).removed);
        for who in people.into_iter().filter(|it| it.0 != 2) {
            assert_eq!(world.shown(who).iter().filter(|it| *it == "secret").count(), 1, "{seed}");
        }
    }
}

#[test]
fn a_device_with_no_standby_leaves_a_silent_node_on_its_fronts_word() {
    let (mut world, people) = club(1, 2);
    let alone = people[1];
    world.config(alone).failover = Failover::Background;
    world.restart(alone);
    world.run_for(5_000);
    let [node] = world.nodes_of(alone)[..] else { panic!("it has a standby") };
    world.set_frozen(node, true);
    world.let_fronts_miss(node);
    assert!(delivery_ms(&mut world, people[0], "still there?", &[alone]) <= 1_500);
}

#[test]
fn standbys_that_had_to_share_the_only_front_leave_it_once_there_is_another() {
    let (mut world, people) = club(1, 1);
    let first = world.fronts_of(people[0])[0];
    world.start_front();
    world.run_for(10_000);
    world.set_front_frozen(first, true);
    assert!(delivery_ms(&mut world, people[0], "still there?", &people) <= 1_000);
}

#[test]
fn a_device_that_is_told_of_its_fronts_death_asks_for_a_takeover_at_once() {
    let (mut world, people) = club(1, 3);
    let front = world.fronts_of(people[1])[0];
    let from = *people.iter().find(|it| world.fronts_of(**it)[0] != front).unwrap();
    world.kill_front(front);
    let took_ms = delivery_ms(&mut world, from, "at once", &people);
    assert!(took_ms < 40, "{took_ms} ms");
}
