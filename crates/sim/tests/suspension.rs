//! A suspension delays an account's messages, hides none, and is told to its devices.

use lanternpost_client::{Command, Event};
use lanternpost_node::Inquiry;
use lanternpost_sim::{Who, World};
use lanternpost_store::Restriction;

fn restrict(world: &mut World, who: Who, restriction: Restriction) {
    let (inquiry, via) = (Inquiry::Restrict(world.keys(who).0, restriction), world.node_ids()[0]);
    world.operate(via, |node| node.inquire(inquiry, |result| assert!(result.is_ok())));
    world.run_for(2_000);
}

#[test]
fn what_is_saved_after_a_recovery_in_a_suspension_is_news() {
    let mut world = World::new(1, 3);
    let ((stolen, shares), (bob, _)) = (world.sign_up("ada"), world.sign_up("bob"));
    world.say(bob, "@ada", "old");
    restrict(&mut world, stolen, Restriction::Suspend);
    let new = world.add_device();
    world.call(new, Command::Recover { shares, label: "new".into() }).unwrap();
    assert!(world.call(new, Command::Sync).unwrap_err().to_string().contains("suspended"));
    assert!(!world.events(new).iter().any(|event| matches!(event, Event::Current)));
    world.stop(new);
    world.say(bob, "@ada", "after the recovery");
    restrict(&mut world, stolen, Restriction::Resume);
    world.say(bob, "@ada", "after the resume");
    world.restart(new);
    world.sync(new);
    assert_eq!(world.shown(new), ["after the recovery", "after the resume"]);
    assert_eq!(world.texts(new, "@bob").len(), 3);
}

#[test]
fn a_running_device_is_told_of_each_suspension_once_and_is_current_after_it() {
    let mut world = World::new(2, 3);
    let [ada, bob] = ["ada", "bob"].map(|name| world.sign_up(name).0);
    world.say(ada, "@bob", "hello");
    world.sync(ada);
    for times in 1..=2 {
        restrict(&mut world, ada, Restriction::Suspend);
        world.say(bob, "@ada", "meanwhile");
        world.run_for(20_000);
        let is_told =
            |it: &&Event| matches!(it, Event::Warning(warning) if warning.is_suspension());
        assert_eq!(world.events(ada).iter().filter(is_told).count(), times);
        assert!(!world.status(ada).current);
        restrict(&mut world, ada, Restriction::Resume);
        assert_eq!(world.shown(ada).iter().filter(|text| *text == "meanwhile").count(), times);
        assert!((0..10).all(|_| world.status(ada).current));
    }
}
