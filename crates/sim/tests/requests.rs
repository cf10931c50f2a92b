//! The limit on a stranger's groups refuses only a stranger, and only once it has been reached.

use lanternpost_client::{ChatCommand, Command, Person};
use lanternpost_sim::{Who, World};
use lanternpost_wire::limits::MAX_GROUP_REQUESTS;

/// Starts `count` groups with bob, all at once, and returns how many were made.
fn create_at_once(world: &mut World, founder: Who, count: usize) -> usize {
    let start = |number| {
        let (title, people) = (format!("g{number}"), vec![Person::Name("bob".into())]);
        world.start(founder, Command::Chat(ChatCommand::CreateGroup { title, people }))
    };
    let tickets: Vec<_> = (0..count).map(start).collect();
    let is_made = |ticket| match world.finish(ticket) {
        Ok(_) => true,
        Err(error) if error.to_string().contains("unanswered") => false,
        Err(error) => panic!("{error}"),
    };
    tickets.into_iter().map(is_made).filter(|is_made| *is_made).count()
}

fn ada_and_bob(seed: u64) -> (World, Who, Who) {
    let mut world = World::new(seed, 3);
    let [ada, bob] = ["ada", "bob"].map(|name| world.sign_up(name).0);
    (world, ada, bob)
}

#[test]
fn one_who_has_been_written_to_may_start_any_number_of_groups_at_once() {
    let (mut world, ada, bob) = ada_and_bob(1);
    world.say(bob, "@ada", "hello");
    assert_eq!(create_at_once(&mut world, ada, 3 * MAX_GROUP_REQUESTS), 3 * MAX_GROUP_REQUESTS);
}

#[test]
fn a_stranger_gets_exactly_the_room_that_answers_have_made() {
    let (mut world, ada, bob) = ada_and_bob(2);
    let answered = ["x", "y", "z"].map(|title| world.create_group(ada, title, &["bob"]));
    world.sync(bob);
    answered.iter().for_each(|chat| _ = world.say(bob, &chat.to_string(), "hello"));
    assert_eq!(create_at_once(&mut world, ada, 2 * MAX_GROUP_REQUESTS), MAX_GROUP_REQUESTS);
    assert_eq!(create_at_once(&mut world, ada, 1), 0);
    world.say(bob, "@ada", "go on");
    assert_eq!(create_at_once(&mut world, ada, 1), 1);
}

#[test]
fn having_written_counts_after_every_device_has_been_replaced() {
    let mut world = World::new(3, 3);
    let (ada, (bob, shares)) = (world.sign_up("ada").0, world.sign_up("bob"));
    world.say(bob, "@ada", "hello");
    world.crash(bob);
    world.recover(&shares);
    assert_eq!(create_at_once(&mut world, ada, MAX_GROUP_REQUESTS), MAX_GROUP_REQUESTS);
    assert_eq!(create_at_once(&mut world, ada, 1), 1);
}
