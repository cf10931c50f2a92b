//! A device that is stopped at any commit, or between any two, still owes its user the same news.

use lanternpost_client::{ChatCommand, ChatReply, Command, Error, Event, Reply, SignUp, Warning};
use lanternpost_sim::{Who, World};

use crate::{ada_with, at_every_step, count_events};

type Interruption<'a> = &'a dyn Fn(&mut World, Who, Command) -> Result<Reply, Error>;

/// As [`at_every_step`], and also with a disk that fills at each commit under a process that lives
/// on. The device is running afterwards.
fn at_every_interruption(scenario: impl Fn(Interruption<'_>) -> bool) {
    at_every_step(|die| {
        scenario(&|world, who, command| {
            let outcome = die(world, who, command);
            world.restart(who);
            world.set_online(who, false);
            outcome
        })
    });
    let ends_well = |commits: &u64| {
        scenario(&|world, who, command| {
            world.storage(who).fill_after(Some(*commits));
            let outcome = world.call(who, command);
            world.set_online(who, false);
            world.storage(who).fill_after(None);
            outcome
        })
    };
    assert!((0..200).find(ends_well) > Some(0), "it must both fail and finish");
}

/// The texts that the device has for its user as new, once it has synced.
fn news(world: &mut World, who: Who) -> Vec<String> {
    world.set_online(who, true);
    world.sync(who);
    let ChatReply::Messages(all) = world.chat(who, ChatCommand::Inbox { after: 0, limit: 9 })
    else {
        panic!("not the reply to a read")
    };
    all.iter().filter_map(|it| it.content.text().map(str::to_owned)).collect()
}

fn restore_warnings(world: &World, who: Who) -> usize {
    count_events(world, who, |it| matches!(it, Event::Warning(Warning::StoreRestored)))
}

#[test]
fn an_interrupted_first_sync_announces_all_mail_since_the_link() {
    at_every_interruption(|interrupt| {
        let (mut world, [ada], _) = ada_with(1);
        let (bob, _) = world.sign_up("bob");
        world.say(bob, "@ada", "history");
        let (laptop, code) = world.offer("ada");
        world.stop(laptop);
        world.change(&[ada], Command::Approve { code });
        world.say(bob, "@ada", "before");
        world.restart(laptop);
        let outcome = interrupt(&mut world, laptop, Command::Sync);
        world.say(bob, "@ada", "after");
        assert_eq!(news(&mut world, laptop), ["before", "after"]);
        outcome.is_ok()
    });
}

#[test]
fn an_interrupted_sign_up_announces_all_mail() {
    at_every_interruption(|interrupt| {
        let (mut world, [ada], _) = ada_with(2);
        let (bob, sign_up) = (world.add_device(), Command::SignUp(SignUp::new("bob", "phone")));
        let outcome = interrupt(&mut world, bob, sign_up.clone());
        world.run_for(1_000);
        let early = world.start_send(ada, "@bob", "early");
        let sent = Vec::from_iter(world.finish(early).ok().map(|_| "early"));
        world.set_online(bob, true);
        if outcome.is_err() {
            assert!(world.call(bob, sign_up).is_ok());
        }
        assert_eq!(news(&mut world, bob), sent);
        outcome.is_ok()
    });
}

#[test]
fn an_interrupted_recovery_announces_all_mail_since_the_old_device_was_put_out() {
    at_every_interruption(|interrupt| {
        let (mut world, [old], shares) = ada_with(3);
        let (bob, _) = world.sign_up("bob");
        world.say(bob, "@ada", "history");
        let (new, recover) = (world.add_device(), Command::Recover { shares, label: "new".into() });
        let outcome = interrupt(&mut world, new, recover.clone());
        world.run_for(1_000);
        let owed = Vec::from_iter(world.status(old).removed.then_some("meanwhile"));
        world.say(bob, "@ada", "meanwhile");
        world.run_for(1_000);
        world.set_online(new, true);
        if outcome.is_err() {
            assert!(world.call(new, recover).is_ok());
        }
        assert_eq!(news(&mut world, new), owed);
        outcome.is_ok()
    });
}

#[test]
fn an_interrupted_sync_still_warns_of_a_restore_and_announces_what_followed_it() {
    at_every_interruption(|interrupt| {
        let (mut world, [ada], _) = ada_with(4);
        let (bob, _) = world.sign_up("bob");
        let backup = world.back_up();
        world.say(bob, "@ada", "lost");
        world.sync(ada);
        world.stop(ada);
        world.restore(&backup);
        world.sync(bob);
        world.say(bob, "@ada", "later");
        world.restart(ada);
        let outcome = interrupt(&mut world, ada, Command::Sync);
        assert_eq!(news(&mut world, ada), ["lost", "later"]);
        assert!(restore_warnings(&world, ada) > 0);
        outcome.is_ok()
    });
}

#[test]
fn a_warning_is_repeated_at_each_start_until_it_has_been_delivered() {
    let (mut world, [app, library], _) = ada_with(5);
    world.config(app).hold_warnings = true;
    world.restart(app);
    let backup = world.back_up();
    world.restore(&backup);
    let counts_after_a_restart = |world: &mut World| {
        [app, library].map(|who| {
            world.sync(who);
            world.restart(who);
            world.sync(who);
            restore_warnings(world, who)
        })
    };
    assert_eq!(counts_after_a_restart(&mut world), [2, 1]);
    let shown = Command::WarningsShown(vec![Warning::StoreRestored.to_string()]);
    assert!(world.call(app, shown).is_ok());
    assert_eq!(counts_after_a_restart(&mut world), [2, 1]);
}
