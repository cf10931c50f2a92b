//! After a restore that may lack changes, old rights wait for a roll call (S10).

use lanternpost_client::{ChangeStatus, ChatCommand, Command, Error, Event, Person, SendStatus};
use lanternpost_sim::{Backup, Frame, Verdict, Who, World};
use lanternpost_store::Placed;
use lanternpost_wire::limits::REMOVAL_WAIT_MS;
use lanternpost_wire::{Call, Request};

use crate::restores::restore;
use crate::{ada_with, removal};

fn is_saved(world: &mut World, who: Who, chat: &str, text: &str) -> bool {
    world.send(who, chat, text).status == SendStatus::Saved
}

fn has_read(world: &mut World, who: Who, text: &str) -> bool {
    world.call(who, Command::Sync).ok();
    world.shown(who).iter().any(|it| it == text)
}

/// Runs one `sync`, as a process that ends with it.
fn connect_once(world: &mut World, who: Who) {
    world.restart(who);
    world.call(who, Command::Sync).ok();
    world.crash(who);
}

/// Whether a device whose removal or bar was lost reads, writes or links. It is connected all along,
/// while the owner's devices connect in `order`. Only the first of those knows.
fn thief_gets_in<const N: usize>(is_barred: bool, order: &[usize]) -> bool {
    let (mut world, devices, _) = ada_with::<N>(N as u64);
    let (phone, stolen, bob) = (devices[0], devices[N - 1], world.sign_up("bob").0);
    world.create_group(bob, "club", &["ada"]);
    if is_barred {
        let spare = world.link(&devices);
        world.remove(&[phone], spare);
    }
    let remove = removal(&mut world, stolen);
    devices[1..].iter().for_each(|who| world.stop(*who));
    let backup = world.back_up();
    assert_eq!(world.change(&[phone], remove) != ChangeStatus::Confirmed, is_barred);
    world.crash(phone);
    restore(&mut world, &backup);
    world.restart(stolen);
    let mut gets_in = false;
    for next in order.iter().map(Some).chain([None]) {
        ["@ada", "club"].into_iter().for_each(|chat| _ = world.say(bob, chat, "secret"));
        let code = world.offer("ada").1;
        gets_in |= has_read(&mut world, stolen, "secret")
            || is_saved(&mut world, stolen, "@bob", "from the thief")
            || crate::change_status(world.call(stolen, Command::Approve { code }))
                .is_ok_and(|it| !matches!(it, ChangeStatus::Pending(_)));
        next.into_iter().for_each(|at| connect_once(&mut world, devices[*at]));
    }
    gets_in
}

#[test]
fn a_revived_device_gets_nothing_before_or_after_its_remover_connects() {
    for is_barred in [false, true] {
        assert!(!thief_gets_in::<2>(is_barred, &[0]), "of two, barred: {is_barred}");
        assert!(!thief_gets_in::<3>(is_barred, &[0, 1]), "of three, barred: {is_barred}");
    }
}

#[test]
fn a_device_that_missed_a_lost_removal_does_not_vouch_for_its_target() {
    assert!(!thief_gets_in::<3>(false, &[1, 0]), "the thief is let in");
}

/// Ada's laptop sleeps through a restore that lost nothing, and Bob has written to her since.
fn with_a_sleeper(seed: u64) -> (World, [Who; 3], Vec<String>) {
    let (mut world, [phone, laptop], shares) = ada_with(seed);
    let bob = world.sign_up("bob").0;
    world.say(laptop, "@bob", "before");
    world.crash(laptop);
    let backup = world.back_up();
    restore(&mut world, &backup);
    world.say(bob, "@ada", "after");
    let why = world.call(phone, Command::Sync).expect_err("a message is withheld");
    assert!(why == Error::Quarantined && why.to_string().contains("restored"), "{why}");
    assert_eq!(world.shown(phone), ["before"]);
    (world, [phone, laptop, bob], shares)
}

#[test]
fn a_quarantine_ends_with_a_second_device_or_after_three_days_and_loses_no_message() {
    for waits in [false, true] {
        let (mut world, [phone, laptop, _], _) = with_a_sleeper(1);
        if waits {
            world.skip(REMOVAL_WAIT_MS)
        } else {
            connect_once(&mut world, laptop)
        }
        world.run_for(10_000);
        assert_eq!(world.shown(phone), ["before", "after"], "it waited: {waits}");
        world.say(phone, "@bob", "reply");
    }
}

#[test]
fn the_shares_end_a_quarantine_at_once() {
    let (mut world, _, shares) = with_a_sleeper(2);
    let heir = world.recover(&shares);
    assert_eq!(world.texts(heir, "@bob"), ["before", "after"]);
    world.say(heir, "@bob", "reply");
}

#[test]
fn a_device_in_quarantine_bars_another() {
    let (mut world, [phone, laptop, _], _) = with_a_sleeper(3);
    let mut others = world.status(phone).members;
    others.retain(|it| *it != crate::id(&mut world, phone));
    let remove = Command::Remove(others);
    assert!(world.call(phone, remove).is_ok());
    world.restart(laptop);
    assert!(!has_read(&mut world, laptop, "after"));
}

#[test]
fn a_restore_with_the_ledger_begins_no_quarantine_and_ends_none() {
    let (mut world, [phone, ..], _) = with_a_sleeper(4);
    for is_over in [false, true] {
        world.offer_ledger(lanternpost_sim::BUCKET);
        world.run_for(2_000);
        let backup = world.back_up();
        restore(&mut world, &backup);
        assert_eq!(has_read(&mut world, phone, "after"), is_over);
        assert_eq!(is_saved(&mut world, phone, "@bob", "reply"), is_over);
        world.skip(REMOVAL_WAIT_MS);
        world.run_for(5_000);
    }
}

/// A restore has lost Ada's removal of Cyd from her group, which no one else saw. All are asleep.
fn lose_a_members_removal(seed: u64) -> (World, [Who; 4]) {
    let (mut world, [ada], _) = ada_with(seed);
    let [bob, cyd, dee] = ["bob", "cyd", "dee"].map(|name| world.sign_up(name).0);
    let chat = world.create_group(ada, "club", &["bob", "cyd", "dee"]);
    [bob, cyd, dee].into_iter().for_each(|who| _ = world.say(who, "club", "before"));
    [bob, cyd, dee].into_iter().for_each(|who| world.stop(who));
    let (backup, people) = (world.back_up(), vec![Person::Name("cyd".into())]);
    world.chat(ada, ChatCommand::RemoveFromGroup { chat: chat.into(), people });
    world.crash(ada);
    restore(&mut world, &backup);
    (world, [ada, bob, cyd, dee])
}

#[test]
fn a_group_takes_no_message_until_its_admin_has_given_a_lost_removal_back() {
    for seed in 0..4 {
        let (mut world, [ada, bob, cyd, _]) = lose_a_members_removal(seed);
        [bob, cyd].into_iter().for_each(|who| world.restart(who));
        assert!(!is_saved(&mut world, bob, "club", "secret"));
        let waiting = world.start_send(bob, "club", "secret");
        connect_once(&mut world, ada);
        assert_eq!(world.finish_send(waiting).status, SendStatus::Saved);
        assert!(!has_read(&mut world, cyd, "secret"));
    }
}

#[test]
fn a_group_waits_for_the_only_member_who_knows_of_a_lost_removal() {
    let (mut world, [ada, bob, cyd, dee]) = lose_a_members_removal(5);
    [bob, cyd, dee].into_iter().for_each(|who| world.restart(who));
    assert!(!is_saved(&mut world, bob, "club", "secret"));
    connect_once(&mut world, ada);
    world.say(bob, "club", "secret");
    assert!(!has_read(&mut world, cyd, "secret"), "a removed member reads on");
}

#[test]
fn a_device_whose_removal_trusted_disks_lack_gets_nothing() {
    trust_disks_that_lack_a_removal(false, World::roll_back_and_skip);
}

#[test]
fn trust_disk_keeps_a_removed_device_out_after_a_rollback_that_skips_nothing() {
    trust_disks_that_lack_a_removal(false, World::roll_back);
}

#[test]
#[should_panic = "assertion failed: !has_read"]
fn known_issue_a_trust_disk_that_seems_a_repeat_keeps_a_removed_device_out() {
    trust_disks_that_lack_a_removal(true, World::roll_back);
}

fn trust_disks_that_lack_a_removal(
    is_repeat: bool,
    roll_back: fn(&mut World, Vec<lanternpost_replica::MemoryDisk>),
) {
    let (mut world, [phone, stolen], _) = ada_with(7);
    if is_repeat {
        world.trust_disks(&[]);
        world.run_for(20_000);
    }
    let (bob, remove) = (world.sign_up("bob").0, removal(&mut world, stolen));
    world.crash(stolen);
    let disks = world.copy_disks();
    assert_eq!(world.change(&[phone], remove) != ChangeStatus::Confirmed, is_repeat);
    world.crash(phone);
    roll_back(&mut world, disks);
    world.restart(stolen);
    world.sync(stolen);
    world.trust_disks(&[]);
    world.run_for(20_000);
    world.say(bob, "@ada", "secret");
    assert!(!has_read(&mut world, stolen, "secret") && !is_saved(&mut world, stolen, "@bob", "hi"));
    world.restart(phone);
    world.run_for(10_000);
    assert!(has_read(&mut world, phone, "secret") && !has_read(&mut world, stolen, "secret"));
}

#[test]
fn a_command_that_only_reads_gives_a_lost_removal_back_before_it_ends() {
    for command in [Command::Status, Command::Proposals, Command::Notices, Command::Devices] {
        let (mut world, [phone, stolen], _) = ada_with(8);
        let remove = removal(&mut world, stolen);
        (0..12).for_each(|_| _ = world.change(&[phone], Command::Rotate));
        world.crash(stolen);
        let backup = world.back_up();
        world.change(&[phone], remove);
        world.crash(phone);
        restore(&mut world, &backup);
        world.restart(phone);
        assert!(world.call(phone, command).is_ok());
        world.crash(phone);
        world.restart(stolen);
        assert!(world.status(stolen).removed);
    }
}

#[test]
fn a_repeated_approval_is_done_only_once_the_lost_link_is_back() {
    let (mut world, [phone], _) = ada_with(9);
    (0..12).for_each(|_| _ = world.change(&[phone], Command::Rotate));
    let (laptop, code) = world.offer("ada");
    world.crash(laptop);
    let (backup, approve) = (world.back_up(), Command::Approve { code });
    world.change(&[phone], approve.clone());
    world.crash(phone);
    restore(&mut world, &backup);
    world.restart(phone);
    assert_eq!(world.change(&[phone], approve), ChangeStatus::Done);
    world.crash(phone);
    world.restart(laptop);
    assert!(world.call(laptop, Command::Joined).is_ok());
}

#[test]
#[should_panic = "the stranger is shown under her name"]
fn known_issue_a_stranger_loses_a_name_that_its_owner_has_taken_back() {
    let mut world = World::new(10, 3);
    let (bob, backup) = (world.sign_up("bob").0, world.back_up());
    let ada = world.sign_up("ada").0;
    world.sync(ada);
    world.crash(ada);
    restore(&mut world, &backup);
    let stranger = world.sign_up("ada").0;
    world.restart(ada);
    world.run_for(10_000);
    world.sync(ada);
    let chat = world.say(stranger, "@bob", "it's me").chat.to_string();
    world.sync(bob);
    assert_ne!(world.history(bob, &chat)[0].from, "ada", "the stranger is shown under her name");
}

#[test]
fn a_mere_sign_in_gives_no_removal_back_and_so_does_not_vouch() {
    let (mut world, [phone, stolen], _) = ada_with(8);
    let (bob, remove) = (world.sign_up("bob").0, removal(&mut world, stolen));
    world.crash(stolen);
    let backup = world.back_up();
    assert_eq!(world.change(&[phone], remove), ChangeStatus::Confirmed);
    world.crash(phone);
    restore(&mut world, &backup);
    world.say(bob, "@ada", "secret");
    connect_once(&mut world, stolen);
    only_sign_in(&mut world, phone);
    world.restart(stolen);
    assert!(!has_read(&mut world, stolen, "secret"), "the thief is let in");
}

#[test]
fn a_mere_sign_in_does_not_vouch_for_the_replaced_shares_of_an_unchanged_account() {
    let (mut world, [phone], leaked) = ada_with(24);
    let backup = world.back_up();
    world.replace_shares(phone, &leaked).unwrap();
    world.crash(phone);
    restore(&mut world, &backup);
    only_sign_in(&mut world, phone);
    world.filter(|_, _| Verdict::Pass);
    let thief = world.recover(&leaked);
    assert!(world.replace_shares(thief, &leaked).is_err(), "the thief has the account");
}

/// Signs in, and gives nothing back.
fn only_sign_in(world: &mut World, who: Who) {
    world.filter(|_, frame| {
        let Frame::Up(Call { request, .. }) = frame else { return Verdict::Pass };
        match request {
            Request::CheckIn(_)
            | Request::Resubmit(_)
            | Request::GiveBack(_)
            | Request::GiveBackTogether(_) => return Verdict::Drop,
            _ => {}
        }
        Verdict::Pass
    });
    connect_once(world, who);
    world.run_for(180_000);
}

#[test]
fn trust_disk_holds_no_account_whose_shard_lost_nothing() {
    let mut world = World::new(9, 5);
    let phone = world.sign_up("ada").0;
    let laptop = world.link(&[phone]);
    world.sign_up("bob");
    world.crash(laptop);
    let placement = world.node(1).unwrap().host().map().unwrap().placement.clone();
    let hers = &placement[usize::from(world.keys(phone).0.shard(placement.len() as u16))];
    let mut gone =
        placement.iter().find(|it| it.iter().any(|n| !hers.contains(n))).unwrap().clone();
    gone.sort_by_key(|node| hers.contains(node));
    gone.truncate(2);
    gone.iter().for_each(|node| world.kill_node(*node));
    world.run_for(5_000);
    assert!(!world.is_serving());
    for run in ["the command", "its repeat"] {
        world.trust_disks(&gone);
        world.run_for(20_000);
        assert!(is_saved(&mut world, phone, "@bob", run), "her account waits after {run}");
    }
}

/// It begins a roll call, and no quarantine.
fn restore_from_a_follower(world: &mut World) {
    let backup = world.back_up_as_follower();
    restore(world, &backup);
}

#[test]
fn check_ins_after_an_earlier_restore_give_no_accomplice_a_vote() {
    for is_first_single in [true, false] {
        let (mut world, [phone, stolen], _) = ada_with(11);
        let remove = removal(&mut world, phone);
        world.crash(phone);
        if is_first_single {
            let backup = world.back_up();
            restore(&mut world, &backup);
            connect_once(&mut world, phone);
        }
        restore_from_a_follower(&mut world);
        let accomplice = world.link(&[stolen]);
        if !is_first_single {
            restore_from_a_follower(&mut world);
        }
        [stolen, accomplice].into_iter().for_each(|who| world.sync(who));
        [stolen, accomplice].into_iter().for_each(|who| _ = world.call(who, remove.clone()));
        world.restart(phone);
        world.run_for(5_000);
        assert!(!world.status(phone).removed, "the first was a single backup: {is_first_single}");
    }
}

#[test]
fn a_device_that_was_linked_early_gets_its_vote_once_the_second_voter_connects() {
    let (mut world, [phone, stolen], _) = ada_with(12);
    world.crash(stolen);
    restore_from_a_follower(&mut world);
    let laptop = world.link(&[phone]);
    world.restart(stolen);
    world.sync(stolen);
    crate::thieves::outvote(&mut world, stolen, [phone, laptop]);
}

#[test]
fn two_devices_end_a_quarantine_by_removing_a_lost_one() {
    let (mut world, [phone, laptop, lost], _) = ada_with(13);
    let (bob, remove) = (world.sign_up("bob").0, removal(&mut world, lost));
    world.crash(lost);
    let backup = world.back_up();
    restore(&mut world, &backup);
    world.say(bob, "@ada", "after");
    assert!(!has_read(&mut world, phone, "after"));
    [phone, laptop].into_iter().for_each(|who| _ = world.call(who, remove.clone()));
    world.run_for(10_000);
    assert_eq!([phone, laptop].map(|who| world.shown(who)), [["after"]; 2]);
}

#[test]
fn a_device_in_quarantine_gives_no_group_away() {
    let (mut world, [phone, stolen], _) = ada_with(14);
    let bob = world.sign_up("bob").0;
    let chat = world.create_group(phone, "club", &["bob"]);
    [bob, stolen].into_iter().for_each(|who| _ = world.say(who, "club", "before"));
    world.crash(phone);
    let backup = world.back_up();
    restore(&mut world, &backup);
    world.call(stolen, Command::Chat(ChatCommand::LeaveGroup(chat.into()))).ok();
    world.crash(stolen);
    world.restart(phone);
    assert!(is_saved(&mut world, phone, "club", "after"));
}

#[test]
fn a_second_restore_gives_no_name_to_the_stranger_who_took_it_after_the_first() {
    for (has_ada, is_stranger_first) in [(true, false), (false, false), (false, true)] {
        let mut world = World::new(15, 3);
        let (bob, old) = (world.sign_up("bob").0, world.back_up());
        let ada = world.sign_up("ada").0;
        world.stop(ada);
        let new = world.back_up();
        restore(&mut world, &old);
        let stranger = world.sign_up("ada").0;
        world.stop(stranger);
        restore(&mut world, if has_ada { &new } else { &old });
        for who in if is_stranger_first { [stranger, ada] } else { [ada, stranger] } {
            world.restart(who);
            world.run_for(10_000);
        }
        world.say(bob, "@ada", "secret");
        assert!(has_read(&mut world, ada, "secret"), "{has_ada} {is_stranger_first}");
    }
}

#[test]
fn a_recovery_by_replaced_shares_empties_no_account_after_a_second_restore() {
    let (mut world, [ada], leaked) = ada_with(16);
    let old = world.back_up();
    world.replace_shares(ada, &leaked).unwrap();
    world.stop(ada);
    let new = world.back_up_as_follower();
    restore(&mut world, &old);
    let thief = world.recover(&leaked);
    restore(&mut world, &new);
    connect_once(&mut world, thief);
    world.restart(ada);
    assert!(world.call(ada, Command::Sync).is_ok(), "her device is out");
}

#[test]
fn a_device_whose_link_was_lost_helps_to_end_a_quarantine_by_a_removal() {
    let (mut world, [laptop, broken], _) = ada_with(18);
    world.sign_up("bob");
    let (backup, remove) = (world.back_up(), removal(&mut world, broken));
    world.crash(broken);
    let phone = world.link(&[laptop]);
    restore(&mut world, &backup);
    [laptop, phone].into_iter().for_each(|who| _ = world.call(who, remove.clone()));
    world.run_for(10_000);
    assert!(is_saved(&mut world, laptop, "@bob", "after"));
}

#[test]
fn a_device_whose_removal_was_lost_removes_no_groups_member_in_quarantine() {
    let (mut world, [phone, stolen], _) = ada_with(19);
    let (bob, remove) = (world.sign_up("bob").0, removal(&mut world, stolen));
    let chat = world.create_group(stolen, "club", &["bob"]).into();
    // Bob sleeps, or he would give the removal back himself.
    [bob, stolen].into_iter().for_each(|who| world.stop(who));
    let (backup, people) = (world.back_up(), vec![Person::Name("bob".into())]);
    world.change(&[phone], remove);
    world.crash(phone);
    restore(&mut world, &backup);
    world.restart(stolen);
    world.call(stolen, Command::Chat(ChatCommand::RemoveFromGroup { chat, people })).ok();
    connect_once(&mut world, phone);
    world.restart(bob);
    assert_eq!(world.send(bob, "club", "after").status, SendStatus::Saved);
}

#[test]
#[should_panic = "the replaced shares read a new message"]
fn known_issue_a_quarantine_holds_back_a_recovery_with_replaced_shares() {
    let (mut world, [phone, laptop], leaked) = ada_with(20);
    let (bob, backup) = (world.sign_up("bob").0, world.back_up());
    world.replace_shares(phone, &leaked).unwrap();
    [phone, laptop].into_iter().for_each(|who| world.crash(who));
    restore(&mut world, &backup);
    world.say(bob, "@ada", "secret");
    let thief = world.add_device();
    world.call(thief, Command::Recover { shares: leaked, label: String::new() }).ok();
    let has_read =
        world.call(thief, Command::Sync).is_ok() && world.texts(thief, "@bob") == ["secret"];
    assert!(!has_read, "the replaced shares read a new message");
}

#[test]
#[should_panic = "the removed device reads on"]
fn known_issue_a_quarantine_holds_back_a_removed_device_that_is_the_backups_only_one() {
    let (mut world, [stolen], _) = ada_with(21);
    let (bob, backup) = (world.sign_up("bob").0, world.back_up());
    let (phone, remove) = (world.link(&[stolen]), removal(&mut world, stolen));
    world.stop(stolen);
    assert_eq!(world.change(&[phone], remove), ChangeStatus::Confirmed);
    world.crash(phone);
    restore(&mut world, &backup);
    world.say(bob, "@ada", "secret");
    world.restart(stolen);
    assert!(!has_read(&mut world, stolen, "secret"), "the removed device reads on");
}

#[test]
fn the_backup_of_a_follower_that_stopped_lately_keeps_a_removed_device_out() {
    restore_a_follower_that_missed_a_removal(World::stop_following);
}

#[test]
fn a_follower_that_stopped_after_an_outage_was_over_keeps_a_removed_device_out() {
    restore_a_follower_that_missed_a_removal(|world| {
        (1..=3).for_each(|node| world.kill_node(node));
        world.run_for(5_000);
        (1..=3).for_each(|node| world.start_node(node));
        world.run_for(10_000);
        world.stop_following()
    });
}

#[test]
fn the_backup_of_a_follower_that_was_cut_off_keeps_a_removed_device_out() {
    restore_a_follower_that_missed_a_removal(|world| {
        (1..=3).for_each(|node| world.delay_backups(node, 600_000));
        world.run_for(10_000);
        None
    });
}

/// `lose_follower` gives the folder, unless the follower runs on.
fn restore_a_follower_that_missed_a_removal(lose_follower: fn(&mut World) -> Option<Backup>) {
    let (mut world, [phone, stolen], _) = ada_with(22);
    let (bob, remove) = (world.sign_up("bob").0, removal(&mut world, stolen));
    world.stop(stolen);
    world.follow();
    let folder = lose_follower(&mut world);
    assert_eq!(world.change(&[phone], remove), ChangeStatus::ConfirmedWithoutBackup);
    world.crash(phone);
    let backup = folder.unwrap_or_else(|| world.stop_nodes_then_follower());
    restore(&mut world, &backup);
    world.say(bob, "@ada", "secret");
    world.restart(stolen);
    assert!(!has_read(&mut world, stolen, "secret"), "the removed device reads on");
}

#[test]
#[should_panic = "her account waits"]
fn known_issue_an_abandoned_link_does_not_hold_its_account_in_quarantine() {
    let (mut world, [phone], _) = ada_with(23);
    world.sign_up("bob");
    let (erased, code) = world.offer("ada");
    world.crash(erased);
    assert_eq!(world.change(&[phone], Command::Approve { code }), ChangeStatus::Done);
    world.say(phone, "@bob", "before");
    let backup = world.back_up();
    restore(&mut world, &backup);
    assert!(is_saved(&mut world, phone, "@bob", "after"), "her account waits");
}

#[test]
#[should_panic = "it is refused"]
fn known_issue_a_device_whose_link_only_its_accounts_shard_has_lost_writes_again() {
    for (seed, recovers) in (0..4).flat_map(|seed| [(seed, true), (seed, false)]) {
        let mut world = World::new(seed, 6);
        let ((phone, shares), bob) = (world.sign_up("ada"), world.sign_up("bob").0);
        let tablet = world.link(&[phone]);
        let placement = world.node(1).unwrap().host().map().unwrap().placement.clone();
        let shards = placement.len() as u16;
        let hers = &placement[usize::from(world.keys(phone).0.shard(shards))];
        let (lagging, lost) = (hers[0], &hers[1..]);
        let mut groups = (0..50).map(|n| world.create_group(bob, &format!("g{n}"), &["ada"]));
        let survives = |shard| lost.iter().any(|it| !placement[usize::from(shard)].contains(it));
        let chat = groups.find(|it| survives(it.shard(shards))).unwrap().to_string();
        world.say(phone, &chat, "before");
        world.kill_node(lagging);
        world.run_for(3_000);
        world.remove(&[phone], tablet);
        let new = if recovers { world.recover(&shares) } else { world.link(&[phone]) };
        world.say(new, &chat, "last");
        lost.iter().for_each(|node| world.kill_node(*node));
        world.start_node(lagging);
        world.run_for(5_000);
        world.trust_disks(lost);
        world.run_for(30_000);
        assert!(is_saved(&mut world, new, &chat, "after"), "it is refused: {seed} {recovers}");
        [new, bob].into_iter().for_each(|who| world.sync(who));
        assert_eq!(world.texts(bob, &chat), ["before", "last", "after"]);
    }
}

#[test]
fn a_quarantine_names_the_devices_that_it_waits_for() {
    let (mut world, [phone, ..], _) = with_a_sleeper(26);
    let warnings = world.events(phone).iter().filter(|it| matches!(it, Event::Warning(_)));
    let why = format!("{:?}", Vec::from_iter(warnings));
    let own = crate::id(&mut world, phone);
    for member in world.status(phone).members {
        assert_eq!(why.contains(&member.to_string()[..8]), member != own, "{why}");
    }
}

#[test]
#[should_panic = "her account waits"]
fn known_issue_one_absent_device_holds_back_no_message_after_a_restore() {
    let (mut world, [phone, ..], _) = with_a_sleeper(27);
    world.run_for(30_000);
    assert!(has_read(&mut world, phone, "after"), "her account waits");
}

#[test]
#[should_panic = "her account waits"]
fn known_issue_one_device_of_two_ends_a_quarantine_by_removing_an_abandoned_link() {
    let (mut world, [phone], _) = ada_with(23);
    world.sign_up("bob");
    let (erased, code) = world.offer("ada");
    world.crash(erased);
    assert_eq!(world.change(&[phone], Command::Approve { code }), ChangeStatus::Done);
    let backup = world.back_up();
    restore(&mut world, &backup);
    let mut others = world.status(phone).members;
    others.retain(|it| *it != crate::id(&mut world, phone));
    world.call(phone, Command::Remove(others)).unwrap();
    assert!(is_saved(&mut world, phone, "@bob", "after"), "her account waits");
}

#[test]
fn a_device_whose_link_is_given_back_is_awaited_since_only_it_may_know_of_a_removal() {
    let (mut world, [phone, stolen], _) = ada_with(28);
    let (bob, backup) = (world.sign_up("bob").0, world.back_up());
    let (laptop, remove) = (world.link(&[phone]), removal(&mut world, stolen));
    [phone, stolen, bob].into_iter().for_each(|who| world.stop(who));
    assert_eq!(world.change(&[laptop], remove), ChangeStatus::Confirmed);
    world.crash(laptop);
    restore(&mut world, &backup);
    [bob, stolen].into_iter().for_each(|who| world.restart(who));
    connect_once(&mut world, phone);
    world.say(bob, "@ada", "secret");
    assert!(!has_read(&mut world, stolen, "secret"), "the removed device reads on");
    connect_once(&mut world, laptop);
    world.restart(phone);
    assert!(has_read(&mut world, phone, "secret") && !has_read(&mut world, stolen, "secret"));
}

#[test]
fn a_device_without_its_cache_blames_the_quarantine_and_not_the_cluster() {
    let (mut world, [phone, laptop], _) = ada_with(1);
    let bob = world.sign_up("bob").0;
    world.create_group(bob, "club", &["ada"]);
    ["@bob", "club"].into_iter().for_each(|chat| drop(world.say(phone, chat, "before")));
    let backup = world.back_up();
    restore(&mut world, &backup);
    [laptop, phone].into_iter().for_each(|who| world.sync(who));
    world.say(phone, "@bob", "between");
    world.crash(laptop);
    let backup = world.back_up();
    // It has to read this conversation before it sends anywhere, and the quarantine withholds that.
    world.say(phone, "@bob", "lost");
    restore(&mut world, &backup);
    ["@ada", "club"].into_iter().for_each(|chat| drop(world.say(bob, chat, "after")));
    world.rebuild(phone);
    let causes = ["@bob", "club"].map(|chat| world.send(phone, chat, "reply").cause);
    let is_true = |it: &Error| it.to_string() == Error::Quarantined.to_string();
    assert!(causes.iter().all(|it| it.as_ref().is_some_and(is_true)), "{causes:?}");
}
