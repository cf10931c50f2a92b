//! How long a device takes to catch up when a restore has lost its link, amid other changes.

use lanternpost_client::{Command, Reply};
use lanternpost_sim::{Who, World};
use rand::RngExt;

use crate::{ada_with, removal};

/// Ada's devices write, and one is linked or removed. Half the removals are left to the others to finish.
fn churn(world: &mut World, members: &mut Vec<Who>, bob: Who) {
    for _ in 0..world.rng.random_range(0..6) {
        let who = members[world.rng.random_range(0..members.len())];
        let chat = ["@bob", "club"][world.rng.random_range(0..2)];
        world.say(who, chat, "old");
        world.say(bob, "club", "old");
    }
    if members.len() < 4 {
        return members.push(world.link(members));
    }
    let target = members.remove(world.rng.random_range(0..members.len()));
    let remove = removal(world, target);
    world.start_send(target, "club", "last words");
    if world.chance(0.5) {
        world.start(members[1], remove.clone());
        world.start(members[0], remove);
        let ms = world.rng.random_range(0..60);
        world.run_for(ms);
    } else {
        world.change(members, remove);
    }
}

/// The virtual milliseconds from the device's start until it is current.
fn time_to_catch_up(seed: u64) -> u64 {
    let (mut world, devices, _) = ada_with::<3>(seed);
    let (mut members, bob) = (devices.to_vec(), world.sign_up("bob").0);
    world.create_group(bob, "club", &["ada"]);
    (0..world.rng.random_range(0..24)).for_each(|_| churn(&mut world, &mut members, bob));
    let backup = world.back_up();
    (0..world.rng.random_range(0..4)).for_each(|_| churn(&mut world, &mut members, bob));
    world.run_for(3_000);
    let (new, code) = world.offer("ada");
    if world.chance(0.5) {
        world.crash(new);
    }
    world.change(&members, Command::Approve { code });
    (0..world.rng.random_range(0..4)).for_each(|_| churn(&mut world, &mut members, bob));
    world.crash(new);
    // One member is on, and the others may sleep.
    for &who in &members[1..] {
        if world.chance(0.5) {
            world.crash(who);
        }
    }
    world.restore(&backup);
    let began_ms = world.now_ms();
    world.restart(new);
    while !matches!(world.call(new, Command::Sync), Ok(Reply::Done))
        && world.now_ms() < began_ms + 120_000
    {
        world.run_for(100);
    }
    world.now_ms() - began_ms
}

#[test]
fn a_device_whose_link_a_restore_has_lost_waits_for_no_key_that_its_account_has() {
    for seed in 0..12 {
        let took_ms = time_to_catch_up(seed);
        assert!(took_ms < 9_000, "seed {seed} took {took_ms} ms");
    }
}
