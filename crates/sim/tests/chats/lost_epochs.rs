//! A restore can keep a conversation's entries, and lose the rotation that they name.

use lanternpost_client::{Command, Content};
use lanternpost_sim::Setup;
use lanternpost_store::Placed;

use super::restores::{restore, wake};
use super::*;

const SHARDS: u16 = 16;

/// Ada, bob and cyd, and ada's shares. The backup has all that `story` writes in their group, and
/// nothing that it does to ada's account. Cyd has slept through it, and all are switched off.
fn after_a_loss(story: impl FnOnce(&mut World, Who, Who)) -> (World, [Who; 3], Vec<String>) {
    after_a_loss_with_shares(|world, ada, bob, _| story(world, ada, bob))
}

fn after_a_loss_with_shares(
    story: impl FnOnce(&mut World, Who, Who, &[String]),
) -> (World, [Who; 3], Vec<String>) {
    let setup = || Setup { nodes: 7, shards: SHARDS, ..<_>::default() };
    let begin = |seed| {
        let mut world = World::with(seed, setup());
        let ((ada, shares), [bob, cyd]) =
            (world.sign_up("ada"), ["bob", "cyd"].map(|name| world.sign_up(name).0));
        let chat = world.create_group(bob, "club", &["ada", "cyd"]);
        let [hers, its] = [world.keys(ada).0.shard(SHARDS), chat.shard(SHARDS)].map(|shard| {
            let all =
                world.node_status(world.leader(shard).expect("a leader")).expect("it runs").shards;
            all.into_iter().find(|it| it.shard == shard).expect("a replica").voters
        });
        let are_apart = !hers.iter().any(|node| its.contains(node));
        are_apart.then_some((world, [ada, bob, cyd], shares, hers))
    };
    let (mut world, all @ [ada, bob, cyd], shares, hers) = (0..).find_map(begin).expect("a seed");
    world.say(ada, "club", "before");
    world.follow();
    world.sync(cyd);
    world.stop(cyd);
    hers.iter().for_each(|&node| world.delay_backups(node, 60_000));
    world.run_for(2_000);
    story(&mut world, ada, bob, &shares);
    all.into_iter().for_each(|who| world.crash(who));
    hers.iter().for_each(|&node| world.kill_node(node));
    hers.iter().for_each(|&node| world.delay_backups(node, 0));
    world.run_for(70_000);
    let backup = world.backup_so_far();
    assert!(!backup.behind().is_empty());
    restore(&mut world, &backup, &[]);
    (world, all, shares)
}

fn rotate_and_write(world: &mut World, ada: Who, bob: Who) {
    world.change(&[ada], Command::Rotate);
    world.say(ada, "club", "hers");
    world.say(bob, "club", "his");
}

fn held(world: &mut World, who: Who) -> Vec<Content> {
    world.sync(who);
    world.history(who, "club").into_iter().map(|it| it.content).collect()
}

#[test]
#[should_panic = "got Err(Held)"]
fn known_issue_a_group_goes_on_although_a_members_rotation_is_lost_for_good() {
    let (mut world, [_, bob, cyd], shares) = after_a_loss(rotate_and_write);
    world.restart(cyd);
    world.run_for(1_000);
    let ada = world.recover(&shares);
    world.run_for(20_000);
    world.say(cyd, "club", "after");
    world.say(ada, "club", "back");
    let mut all = ["before", "hers", "his", "after", "back"].map(Content::from);
    let lost = std::mem::replace(&mut all[1], Content::Unreadable);
    for who in [cyd, ada, world.link(&[cyd])] {
        assert_eq!(held(&mut world, who), all);
    }
    all[1] = lost;
    wake(&mut world, bob);
    assert_eq!(held(&mut world, bob), all);
    world.say(bob, "club", "so am I");
}

#[test]
#[should_panic = "the refusal does not name her"]
fn known_issue_senders_are_told_whose_rotation_is_lost_until_she_connects() {
    let (mut world, [ada, _, cyd], _) = after_a_loss(rotate_and_write);
    world.restart(cyd);
    let status = world.send(cyd, "club", "early").status;
    let SendStatus::Refused(why) = status else { panic!("{status:?}") };
    assert!(why.contains("@ada"), "the refusal does not name her: {why}");
    assert_eq!(world.texts_while_holding(cyd, "club"), ["before", "his"]);
    wake(&mut world, ada);
    world.run_for(20_000);
    world.say(cyd, "club", "after");
    for who in [ada, cyd] {
        assert_eq!(world.texts(who, "club"), ["before", "hers", "his", "after"]);
    }
}

#[test]
#[should_panic = "got Err(Unreachable)"]
fn known_issue_an_admin_can_remove_a_member_whose_rotation_is_lost() {
    let (mut world, [_, bob, cyd], _) = after_a_loss(|world, ada, bob| {
        world.stop(bob);
        world.change(&[ada], Command::Rotate);
        world.say(ada, "club", "hers");
    });
    [bob, cyd].into_iter().for_each(|who| world.restart(who));
    let chat = world.send(bob, "club", "early").chat;
    world.chat(bob, remove(chat, "ada"));
    world.say(cyd, "club", "after");
    world.run_for(1_000);
    assert_eq!(world.texts_while_holding(bob, "club"), ["before", "after"]);
}

#[test]
#[should_panic = "got Err(Held)"]
fn known_issue_a_message_opens_if_its_lost_rotation_returns_after_all() {
    let (mut world, [_, bob, cyd], shares) = after_a_loss(rotate_and_write);
    world.restart(cyd);
    world.run_for(1_000);
    let ada = world.recover(&shares);
    world.run_for(20_000);
    assert!(held(&mut world, cyd).contains(&Content::Unreadable));
    wake(&mut world, bob);
    world.say(bob, "club", "after");
    world.run_for(20_000);
    world.say(ada, "club", "back");
    world.run_for(2_000);
    assert_eq!(world.texts(cyd, "club"), ["before", "hers", "his", "after", "back"]);
}

#[test]
#[should_panic = "the group waits"]
fn known_issue_a_group_goes_on_although_the_link_of_its_keys_author_is_lost_for_good() {
    let (mut world, [_, _, cyd], _) = after_a_loss(|world, ada, bob| {
        let laptop = world.link(&[ada]);
        rotate_and_write(world, laptop, bob);
        world.crash(laptop);
    });
    world.restart(cyd);
    world.run_for(20_000);
    assert_eq!(world.send(cyd, "club", "after").status, SendStatus::Saved, "the group waits");
}

#[test]
#[should_panic = "her message is awaited"]
fn known_issue_a_lost_rotation_is_not_awaited_once_its_account_is_out_of_the_group() {
    let (mut world, [_, _, cyd], _) = after_a_loss(|world, ada, bob| {
        rotate_and_write(world, ada, bob);
        let chat = world.history(bob, "club")[0].chat;
        world.chat(bob, remove(chat, "ada"));
    });
    world.restart(cyd);
    world.run_for(20_000);
    assert!(world.call(cyd, Command::Sync).is_ok(), "her message is awaited");
}

#[test]
#[should_panic = "her message is awaited"]
fn known_issue_members_become_current_after_a_lost_recovery_is_made_again() {
    let mut first = None;
    let (mut world, [_, _, cyd], shares) = after_a_loss_with_shares(|world, _, _, shares| {
        let ada = *first.insert(world.add_device());
        let recover = Command::Recover { shares: shares.to_vec(), label: "first".into() };
        world.call(ada, recover).expect("it recovers");
        world.sync(ada);
        world.say(ada, "club", "hers");
        world.crash(ada);
    });
    let second = world.add_device();
    world.call(second, Command::Recover { shares, label: "second".into() }).expect("it recovers");
    [first.unwrap(), cyd].into_iter().for_each(|who| world.restart(who));
    world.run_for(40_000);
    assert!(world.call(cyd, Command::Sync).is_ok(), "her message is awaited");
}
