//! A suspension delays an account's messages, hides none, and is told to its devices.

use lanternpost_client::{Command, Event, SendStatus};
use lanternpost_node::Inquiry;
use lanternpost_sim::{Who, World};
use lanternpost_store::{Outcome, OwnLimits, Query, Quota, Restriction};

fn restrict(world: &mut World, who: Who, restriction: Restriction) {
    let (inquiry, via) = (order(world, who, restriction), world.node_ids()[0]);
    world.operate(via, |node| node.inquire(inquiry, |result| assert!(result.is_ok())));
    world.run_for(2_000);
}

fn order(world: &mut World, who: Who, restriction: Restriction) -> Inquiry {
    Inquiry::Restrict(world.keys(who).0, restriction, quota(world, who).index)
}

fn quota(world: &mut World, who: Who) -> Quota {
    let account = world.keys(who).0;
    match world.query(&Query::Profile { account }) {
        Some(Ok(Outcome::Profile { quota, .. })) => *quota,
        _ => panic!("there is no such account"),
    }
}

#[test]
fn an_order_that_was_held_up_does_not_undo_a_later_one() {
    use Restriction::{Resume, Suspend};
    for (held_up, later) in [(Resume, Suspend), (Suspend, Resume)] {
        let mut world = World::new(1, 3);
        let ada = world.sign_up("ada").0;
        restrict(&mut world, ada, later);
        let inquiry = order(&mut world, ada, held_up);
        world.set_frozen(3, true);
        world.operate(3, |node| node.inquire(inquiry, drop));
        world.run_for(2_000);
        restrict(&mut world, ada, later);
        world.set_frozen(3, false);
        world.run_for(5_000);
        assert_eq!(quota(&mut world, ada).is_suspended, later == Suspend);
    }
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

#[test]
fn a_send_that_is_refused_until_the_operator_acts_is_worth_repeating() {
    let full = Restriction::Limits(OwnLimits { total_bytes: Some(1), ..Default::default() });
    for (on, off) in
        [(Restriction::Suspend, Restriction::Resume), (full, Restriction::DefaultLimits)]
    {
        let mut world = World::new(3, 3);
        let [ada, _] = ["ada", "bob"].map(|name| world.sign_up(name).0);
        world.say(ada, "@bob", "hello");
        restrict(&mut world, ada, on);
        let mut sends = (0..200).map(|_| world.send(ada, "@bob", &"x".repeat(10_000)));
        let refused = sends.find(|sent| sent.status != SendStatus::Saved).unwrap();
        assert!(matches!(refused.status, SendStatus::Refused(_)), "{refused:?}");
        assert!(refused.is_worth_repeating(), "{refused:?}");
        restrict(&mut world, ada, off);
        world.say(ada, "@bob", "again");
    }
}
