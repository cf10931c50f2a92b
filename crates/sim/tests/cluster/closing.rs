//! Accounts that the operator closes.

use lanternpost_client::{Command, SendStatus};
use lanternpost_sim::{Who, World};
use lanternpost_wire::{Answer, Denial, Request};

#[track_caller]
fn assert_refused(world: &mut World, who: Who, chat: &str, denial: Denial) {
    let status = world.send(who, chat, "refused").status;
    let names_it = matches!(&status, SendStatus::Refused(why) if why.contains(&denial.to_string()));
    assert!(names_it, "{status:?}");
}

#[test]
fn a_closed_account_is_shut_out_until_it_is_reopened_with_its_history() {
    let world = &mut World::new(1, 3);
    let [ada, bob, cyd] = ["ada", "bob", "cyd"].map(|name| world.sign_up(name).0);
    let account = world.keys(ada).0;
    world.say(bob, "@ada", "before");
    world.sync(ada);
    assert!(world.set_closed(account, "ada", true));
    // A send that is on its way when the connection ends would be unconfirmed.
    world.run_for(1_000);
    assert_refused(world, ada, "@bob", Denial::Closed);
    assert_refused(world, bob, "@ada", Denial::PeerClosed(account));
    assert_refused(world, cyd, "@ada", Denial::PeerClosed(account));

    assert!(world.set_closed(account, "ada", false));
    world.say(bob, "@ada", "after");
    world.run_for(60_000);
    world.say(ada, "@bob", "back");
    assert_eq!(world.texts(ada, "@bob"), ["before", "after", "back"]);
}

#[test]
fn a_restore_from_before_its_sign_up_neither_opens_an_account_nor_frees_its_name() {
    let world = &mut World::new(2, 3);
    let bob = world.sign_up("bob").0;
    let backup = world.back_up();
    let ada = world.sign_up("ada").0;
    let ((account, keys), (other, other_keys)) = (world.keys(ada), world.keys(bob));
    assert!(world.set_closed(account, "ada", true));
    world.restore(&backup);
    world.run_for(60_000);
    let owner = world.ask(1, other, &other_keys, Request::FindName("ada".into()));
    assert_eq!(owner, Ok(Answer::Account(account)));
    assert_eq!(world.ask(1, account, &keys, Request::Ping), Err(Denial::Closed.into()));
}

#[test]
fn a_closed_accounts_first_send_is_refused_at_once_and_its_recovery_says_why() {
    let world = &mut World::new(3, 3);
    let (ada, shares) = world.sign_up("ada");
    let account = world.keys(ada).0;
    world.say(ada, "@ada", "before");
    world.crash(ada);
    assert!(world.set_closed(account, "ada", true));
    world.restart(ada);
    let began_ms = world.now_ms();
    assert_refused(world, ada, "@ada", Denial::Closed);
    let is_prompt = world.now_ms() < began_ms + 1_000;
    let new = world.add_device();
    let error = world.call(new, Command::Recover { shares, label: "new".into() }).unwrap_err();
    assert_eq!((is_prompt, error.to_string()), (true, Denial::Closed.to_string()));
}

#[test]
fn a_trusted_disk_that_missed_a_closing_never_serves_without_it() {
    let world = &mut World::new(4, 3);
    let [ada, bob] = ["ada", "bob"].map(|name| world.sign_up(name).0);
    world.say(bob, "@ada", "before");
    let (account, keys) = world.keys(ada);
    world.run_for(1_000);
    world.kill_node(3);
    world.run_for(3_000);
    assert!(world.set_closed(account, "ada", true));
    [1, 2].into_iter().for_each(|node| world.kill_node(node));
    world.start_node(3);
    world.run_for(3_000);
    world.trust_disks(&[1, 2]);
    assert_refused(world, bob, "@ada", Denial::PeerClosed(account));
    world.run_for(3_000);
    assert_eq!(world.ask(3, account, &keys, Request::Ping), Err(Denial::Closed.into()));
}

#[test]
fn a_node_that_restarts_during_trust_disk_keeps_its_closings() {
    let world = &mut World::new(4, 3);
    let ada = world.sign_up("ada").0;
    let (account, keys) = world.keys(ada);
    world.run_for(1_000);
    world.kill_node(3);
    world.run_for(3_000);
    assert!(world.set_closed(account, "ada", true));
    [1, 2].into_iter().for_each(|node| world.kill_node(node));
    world.start_node(3);
    world.run_for(3_000);
    let era = world.brief_nodes();
    world.run_for(1_000);
    world.kill_node(3);
    world.start_node(3);
    world.run_for(3_000);
    world.operate_lanes(3, move |node| node.trust_disk(&[1, 2], era));
    world.run_for(10_000);
    assert!(world.ask(3, account, &keys, Request::Ping).is_err(), "the closed account is served");
}

#[test]
fn a_device_that_has_yet_to_hear_of_its_approval_is_told_of_the_closing() {
    let world = &mut World::new(5, 3);
    let ada = world.sign_up("ada").0;
    let (account, (new, code)) = (world.keys(ada).0, world.offer("ada"));
    world.crash(new);
    world.change(&[ada], Command::Approve { code });
    assert!(world.set_closed(account, "ada", true));
    world.restart(new);
    for _ in 0..3 {
        let error = world.call(new, Command::Status).unwrap_err();
        assert_eq!(error.to_string(), Denial::Closed.to_string());
    }
    assert!(world.set_closed(account, "ada", false));
    world.sync(new);
}
