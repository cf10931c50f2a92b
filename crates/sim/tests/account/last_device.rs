//! A recovery never leaves an account with no device.

use lanternpost_client::{Command, Error};
use lanternpost_sim::{BUCKET, Frame, Verdict, Who, World};
use lanternpost_wire::Request;

use crate::ledger::{cut_ledger, has_read};
use crate::{ada_with, assert_agree, at_every_step, hold_submissions, removal};

fn recover(shares: &[String]) -> Command {
    Command::Recover { shares: shares.to_vec(), label: "new".into() }
}

fn members(world: &mut World, devices: &[Who]) -> Vec<Who> {
    devices.iter().copied().filter(|who| world.call(*who, Command::Sync).is_ok()).collect()
}

#[test]
fn a_recovery_that_dies_at_any_step_leaves_the_old_device_or_the_new_one() {
    at_every_step(|run| {
        let (mut world, [old], shares) = ada_with(41);
        let new = world.add_device();
        let has_ended = run(&mut world, new, recover(&shares)).is_ok();
        world.run_for(1_000);
        world.restart(new);
        assert_eq!(members(&mut world, &[old, new]).len(), 1);
        has_ended
    });
}

#[test]
fn a_recovery_without_the_ledger_bars_the_thief_and_later_brings_its_device_in() {
    for has_unseen_fact in [false, true] {
        let (mut world, [ada, thief], shares) = ada_with(42);
        world.use_bucket_ledger();
        let bob = world.sign_up("bob").0;
        world.say(ada, "@bob", "hello");
        cut_ledger(&mut world);
        if has_unseen_fact {
            let remove = removal(&mut world, ada);
            world.call(thief, remove).expect_err("the ledger is down");
        }
        let new = world.add_device();
        assert!(world.call(new, recover(&shares)).is_err_and(|it| it.is_unconfirmed()));
        world.crash(new);
        world.say(bob, "@ada", "secret");
        assert!(!has_read(&mut world, thief, "secret"));
        world.set_ledger_up(BUCKET, true);
        world.run_for(20_000);
        world.say(bob, "@ada", "later");
        world.crash(bob);
        world.restart(new);
        world.sync(new);
        world.say(new, "@bob", "back");
        assert_eq!(world.texts(new, "@bob"), ["hello", "secret", "later", "back"]);
        assert_agree(&mut world, &[new]);
    }
}

#[test]
fn a_recovery_that_a_rotation_has_overtaken_opens_its_epoch_although_the_ledger_fails() {
    let (mut world, [thief], shares) = ada_with(45);
    world.use_bucket_ledger();
    let (bob, new) = (world.sign_up("bob").0, world.add_device());
    world.filter(move |who, frame| match frame {
        Frame::Up(call) if who == new && matches!(call.request, Request::Submit(_)) => {
            Verdict::Hold
        }
        _ => Verdict::Pass,
    });
    let ticket = world.start(new, recover(&shares));
    world.run_for(200);
    world.change(&[thief], Command::Rotate);
    world.say(bob, "@ada", "under the thief's key");
    world.crash(bob);
    world.set_ledger_up(BUCKET, false);
    world.release();
    world.finish(ticket).expect_err("the ledger is down");
    world.set_ledger_up(BUCKET, true);
    world.run_for(20_000);
    world.sync(new);
    assert_eq!(world.texts(new, "@bob"), ["under the thief's key"]);
}

#[test]
fn shares_that_are_used_on_two_devices_at_once_leave_one_of_them() {
    let (mut world, devices, shares) = ada_with::<2>(43);
    hold_submissions(&mut world);
    let tickets = devices.map(|who| world.start(who, recover(&shares)));
    world.run_for(500);
    world.release();
    let ends = tickets.map(|it| world.finish(it));
    assert!(
        matches!(ends, [Ok(_), Err(Error::Removed { .. })] | [Err(Error::Removed { .. }), Ok(_)]),
        "{ends:?}"
    );
    let left = members(&mut world, &devices);
    assert_agree(&mut world, &left);
}

#[test]
fn shares_on_a_device_that_is_out_unseen_say_that_it_takes_a_new_one() {
    let (mut world, [ada, thief], shares) = ada_with(44);
    world.use_bucket_ledger();
    cut_ledger(&mut world);
    let remove = removal(&mut world, ada);
    world.call(thief, remove).expect_err("the ledger is down");
    let error = world.call(ada, recover(&shares)).unwrap_err();
    assert!(error.to_string().contains("on a new device"), "{error}");
}
