//! A node fails, and more devices move off it at once than the others have room for.

use lanternpost_sim::{Setup, Who, World};

const PAIRS: usize = 200;

/// The longest that a message takes to show, of one sent in each millisecond after `fault`.
fn longest_stall_ms(fault: fn(&mut World)) -> u64 {
    let limits = lanternpost_node::Limits { open_calls: 128, ..Default::default() };
    let mut world = World::with(1, Setup { limits, shards: 16, ..Setup::default() });
    let pair = |number| {
        let [from, to] = ["from", "to"].map(|end| world.sign_up(&format!("{end}{number}")).0);
        world.say(from, &format!("@to{number}"), "before");
        // Devices that are not watched only add to the crowd.
        world.sign_up(&format!("idle{number}"));
        (from, to)
    };
    let pairs: Vec<_> = (0..PAIRS).map(pair).collect();
    world.run_for(15_000);
    fault(&mut world);
    let (mut unshown, mut longest_ms) = (Vec::<(Who, u64)>::new(), 0);
    for number in 0..3_000 {
        if let Some((from, to)) = pairs.get(number) {
            world.start_send(*from, &format!("@to{number}"), "after");
            unshown.push((*to, world.now_ms()));
        }
        world.run_for(1);
        longest_ms = unshown.first().map_or(0, |(_, ms)| world.now_ms() - ms).max(longest_ms);
        unshown.retain(|(to, _)| world.shown(*to).len() < 2);
    }
    longest_ms
}

#[test]
fn a_killed_nodes_devices_are_not_refused_into_a_pause() {
    let stall_ms = longest_stall_ms(|world| world.kill_node(1));
    assert!(stall_ms < 125, "{stall_ms}");
}

#[test]
fn a_frozen_nodes_devices_are_not_refused_into_a_pause() {
    let stall_ms = longest_stall_ms(|world| world.set_frozen(1, true));
    assert!(stall_ms < 450, "{stall_ms}");
}
