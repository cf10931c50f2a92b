//! Two nodes lose each other, and both still reach the rest.

use lanternpost_sim::World;

/// Each reader has a sender on a node that reaches all, so every message can be saved.
fn readers_on_either_side_get_their_messages(nodes: u16) {
    let mut world = World::new(1, nodes);
    let names: Vec<_> = (0..60).map(|number| format!("person{number}")).collect();
    let people: Vec<_> = names.iter().map(|name| (world.sign_up(name).0, name)).collect();
    world.run_for(15_000);
    let [a, b] = [0, 1].map(|nth| world.node_ids()[nth]);
    let (readers, others): (Vec<_>, Vec<_>) =
        people.into_iter().partition(|(who, _)| [a, b].contains(&world.nodes_of(*who)[0]));
    let say = |world: &mut World, text| {
        readers.iter().for_each(|(_, name)| drop(world.say(others[0].0, &format!("@{name}"), text)))
    };
    say(&mut world, "before");
    world.set_blocked(a, b, true);
    world.set_blocked(b, a, true);
    // A device whose standby is across the cut moves there, and then on to a node that reaches all.
    world.run_for(5_000);

    say(&mut world, "during");
    world.run_for(500);
    assert!(readers.len() >= 10);
    readers.iter().for_each(|(who, _)| assert_eq!(world.shown(*who), ["before", "during"]));
}

#[test]
fn a_cut_between_two_of_three_nodes_holds_back_no_saved_message() {
    readers_on_either_side_get_their_messages(3);
}

#[test]
fn a_cut_between_two_of_five_nodes_holds_back_no_saved_message() {
    readers_on_either_side_get_their_messages(5);
}

#[test]
fn a_narrow_link_that_is_mended_leaves_no_queue_behind() {
    use lanternpost_sim::Drag;
    let mut world = World::new(1, 3);
    let (ada, _) = world.sign_up("ada");
    let narrow = Drag { kbit_s: Some(1), ..Drag::default() };
    world.node_ids().into_iter().for_each(|node| world.set_drag(node, narrow));
    world.run_for(2_000);
    world.node_ids().into_iter().for_each(|node| world.set_drag(node, Drag::default()));
    world.run_for(3_000);
    assert!(world.is_serving());
    world.restart(ada);
    world.say(ada, "@ada", "back");
}
