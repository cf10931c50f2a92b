//! Which devices are woken, when, and with what.

use lanternpost_client::{
    ChatCommand, ChatId, ChatReply, Command, Content, MessageId, PreviewKeys, Stance, Subscription,
    Wakeup,
};
use lanternpost_node::WakeupFate;
use lanternpost_replica::Admin;
use lanternpost_sim::{Frame, Setup, Verdict, Who, World};
use lanternpost_store::{Outcome, Placed, Query};
use lanternpost_wire::{FromNode, NodeId, Notice, to_bytes};

/// Ada and bob have written to each other, and her phone has subscribed.
fn friends(seed: u64) -> (World, Who, Who) {
    let mut world = World::with(seed, Setup { nodes: 5, miss_rate: 0.3, ..Setup::default() });
    let [phone, bob] = ["ada", "bob"].map(|name| world.sign_up(name).0);
    world.say(phone, "@bob", "hello");
    world.say(bob, "@ada", "hello");
    world.subscribe(phone);
    (world, phone, bob)
}

fn sleep(world: &mut World, who: Who) {
    world.run_for(1_000);
    world.sync(who);
    world.set_online(who, false);
    world.run_for(2_000);
}

/// What is posted for a device within `ms`.
fn woken(world: &mut World, who: Who, ms: u64) -> Vec<Wakeup> {
    world.run_for(ms);
    world.take_wakeups(who).into_iter().map(|it| it.1).collect()
}

fn direct(world: &mut World, a: Who, b: Who) -> ChatId {
    ChatId::direct(&world.keys(a).0, &world.keys(b).0)
}

fn home(world: &mut World, who: Who) -> NodeId {
    let shard = world.keys(who).0.shard(Setup::default().shards);
    world
        .node_status(1)
        .and_then(|it| it.leaders[usize::from(shard)])
        .expect("the shard has a leader")
}

#[test]
fn only_a_sleeping_device_is_woken_and_it_reads_the_message() {
    for seed in 0..8 {
        let (mut world, phone, bob) = friends(seed);
        let laptop = world.link(&[phone]);
        world.subscribe(laptop);
        world.say(bob, "@ada", "while awake");
        sleep(&mut world, phone);
        world.say(laptop, "@bob", "her own");
        assert_eq!(woken(&mut world, phone, 3_000), []);

        let chats = vec![direct(&mut world, phone, bob)];
        let ChatReply::PreviewKeys(keys) = world.chat(phone, ChatCommand::PreviewKeys(chats))
        else {
            panic!()
        };
        world.say(bob, "@ada", "are you there?");
        let all = woken(&mut world, phone, 1_000);
        let [Wakeup::Messages { chat, entry: Some(entry) }] = &all[..] else { panic!("{all:?}") };
        let read = |entry: &[u8]| keys.open(*chat, Some(entry)).unwrap().message;
        assert_eq!(read(entry), Some(("bob".into(), "are you there?".into())));
        for at in 0..entry.len() {
            let mut forged = entry.to_vec();
            forged[at] ^= 1;
            assert_eq!(read(&forged), None, "byte {at}");
        }
        assert_eq!(woken(&mut world, phone, 30_000), []);
        assert_eq!(woken(&mut world, laptop, 0), []);
    }
}

#[test]
fn the_gap_doubles_until_the_device_connects_and_a_message_that_has_waited_is_not_carried() {
    let (mut world, phone, bob) = friends(1);
    sleep(&mut world, phone);
    for _ in 0..100 {
        world.say(bob, "@ada", "more");
        world.run_for(500);
    }
    world.run_for(200_000);
    let all = world.take_wakeups(phone);
    let gaps_s = Vec::from_iter(all.windows(2).map(|pair| (pair[1].0 - pair[0].0) / 1000));
    assert_eq!(gaps_s, [5, 10, 20, 40]);
    assert!(matches!(all[4].1, Wakeup::Messages { entry: None, .. }));
    world.say(bob, "@ada", "begins a gap of 160 s");
    assert_eq!(woken(&mut world, phone, 1_000).len(), 1);
    world.set_online(phone, true);
    sleep(&mut world, phone);
    world.say(bob, "@ada", "comes at once");
    assert_eq!(woken(&mut world, phone, 1_000).len(), 1);
}

#[test]
fn mutes_blocks_requests_and_reactions_wake_no_one_and_hide_no_other_message() {
    let (mut world, phone, bob) = friends(2);
    let ([pest, stranger], laptop) =
        (["pest", "cy"].map(|it| world.sign_up(it).0), world.link(&[phone]));
    let loud =
        Vec::from_iter((0..40).map(|n| world.create_group(laptop, &format!("g{n}"), &["bob"])));
    world.create_group(laptop, "all", &["bob", "pest"]);
    let block =
        Command::SetStance { account: world.keys(pest).0, stance: Stance::Blocked, turn: u64::MAX };
    world.call(laptop, block).unwrap();
    world.call(laptop, Command::SetMuted { chats: loud.clone(), turn: u64::MAX }).unwrap();
    world.call(laptop, Command::SetMuted { chats: Vec::new(), turn: 1 }).unwrap();
    [bob, pest].into_iter().for_each(|who| world.sync(who));
    sleep(&mut world, phone);
    let noise = |world: &mut World| {
        loud.iter().for_each(|chat| _ = world.say(bob, &chat.to_string(), "muted"));
        ["@ada", "all"].into_iter().for_each(|chat| _ = world.say(pest, chat, "blocked"));
        world.say(stranger, "@ada", "a request");
        let bytes = to_bytes(&(1u8, 1u64, MessageId([0; 16]), 1u8, "+"));
        let (chat, content) =
            ("@ada".parse().unwrap(), Content::App { kind: Content::FIRST_APP_KIND, bytes });
        world.chat(bob, ChatCommand::Send { chat, content, key: None });
        let profile =
            Content::App { kind: Content::FIRST_APP_KIND, bytes: to_bytes(&(7u8, "Bob")) };
        world.chat(
            bob,
            ChatCommand::Send { chat: "@ada".parse().unwrap(), content: profile, key: None },
        );
    };
    noise(&mut world);
    assert_eq!(woken(&mut world, phone, 20_000), []);
    for text in ["at once", "after the gap"] {
        world.say(bob, "all", text);
        noise(&mut world);
        world.run_for(1_000);
    }
    assert_eq!(woken(&mut world, phone, 30_000).len(), 2);
    world.call(laptop, Command::SetMuted { chats: Vec::new(), turn: u64::MAX }).unwrap();
    world.say(bob, "g0", "unmuted");
    assert_eq!(woken(&mut world, phone, 1_000).len(), 1);
}

#[test]
fn a_new_group_wakes_only_those_who_have_written_to_its_founder() {
    let (mut world, phone, bob) = friends(3);
    let stranger = world.sign_up("cy").0;
    sleep(&mut world, phone);
    for (founder, title, count) in [(stranger, "spam", 0), (bob, "hike", 1)] {
        world.create_group(founder, title, &["ada"]);
        world.say(founder, title, "welcome");
        assert_eq!(woken(&mut world, phone, 2_000).len(), count, "{title}");
    }
}

#[test]
fn a_removal_alerts_the_rest_at_once_and_the_removed_device_one_last_time() {
    let (mut world, phone, bob) = friends(4);
    let laptop = world.link(&[phone]);
    let stolen = world.link(&[phone, laptop]);
    world.subscribe(stolen);
    [phone, stolen].into_iter().for_each(|who| sleep(&mut world, who));
    world.say(bob, "@ada", "begins a gap");
    assert_eq!([phone, stolen].map(|who| woken(&mut world, who, 1_000).len()), [1, 1]);
    world.say(bob, "@ada", "waits for its end");
    world.remove(&[laptop], stolen);
    assert_eq!(woken(&mut world, phone, 1_000), [Wakeup::Alert]);
    assert_eq!(woken(&mut world, stolen, 0), [Wakeup::Alert]);
    world.say(bob, "@ada", "afterwards");
    assert_eq!(woken(&mut world, stolen, 60_000), []);
    assert!(!woken(&mut world, phone, 0).contains(&Wakeup::Alert));
}

#[test]
fn a_removed_device_is_owed_only_its_alert_whatever_is_lost() {
    let (mut world, phone, bob) = friends(10);
    let thief = world.link(&[phone]);
    sleep(&mut world, phone);
    let before = world.back_up();
    world.answer_wakeups(WakeupFate::Failed);
    world.say(bob, "@ada", "to be tried again");
    assert_eq!(woken(&mut world, phone, 1_000).len(), 1);
    let device = world.keys(phone).1.id();
    world.change(&[thief], Command::Remove(vec![device]));
    world.say(bob, "@ada", "afterwards");
    assert_eq!(woken(&mut world, phone, 20_000), [const { Wakeup::Alert }; 3]);
    let owing = world.back_up();
    world.answer_wakeups(WakeupFate::Taken);
    for backup in [owing, before] {
        world.restore(&backup);
        world.run_for(10_000);
        [thief, bob].into_iter().for_each(|who| world.sync(who));
        world.say(bob, "@ada", "after a restore");
        assert_eq!(woken(&mut world, phone, 60_000), [Wakeup::Alert]);
    }
    let other = world.link(&[thief]);
    let device = world.keys(other).1.id();
    world.change(&[thief], Command::Remove(vec![device]));
    assert_eq!(woken(&mut world, phone, 60_000), []);
}

#[test]
fn a_barred_device_is_alerted_and_woken_for_no_message() {
    let (mut world, phone, bob) = friends(5);
    let thief = world.link(&[phone]);
    let tablet = world.link(&[phone, thief]);
    world.subscribe(tablet);
    [phone, tablet].into_iter().for_each(|who| sleep(&mut world, who));
    let both = [phone, tablet].map(|who| world.keys(who).1.id());
    world.call(thief, Command::Remove(both.into())).unwrap();
    world.say(bob, "@ada", "not for them");
    for who in [phone, tablet] {
        assert_eq!(woken(&mut world, who, 20_000), [Wakeup::Alert]);
    }
}

#[test]
fn mutes_end_with_the_device_that_told_of_them_also_after_a_restore() {
    let (mut world, phone, bob) = friends(11);
    let (thief, chats) = (world.link(&[phone]), vec![direct(&mut world, phone, bob)]);
    let [laptop, old] = [(); 2].map(|()| world.link(&[phone, thief]));
    world.call(thief, Command::SetMuted { chats, turn: u64::MAX }).unwrap();
    sleep(&mut world, phone);
    let is_woken = |world: &mut World| {
        world.say(bob, "@ada", "are you there?");
        woken(world, phone, 60_000).iter().any(|it| matches!(it, Wakeup::Messages { .. }))
    };
    world.remove(&[laptop, thief], old);
    assert!(!is_woken(&mut world), "another device's removal ended the mute");
    let backup = world.back_up_as_follower();
    world.set_online(phone, true);
    world.remove(&[laptop, phone], thief);
    sleep(&mut world, phone);
    assert!(is_woken(&mut world));
    world.restore(&backup);
    world.run_for(10_000);
    [laptop, bob].into_iter().for_each(|who| world.sync(who));
    woken(&mut world, phone, 60_000);
    assert!(is_woken(&mut world));
}

#[test]
fn a_barred_devices_mutes_do_not_count() {
    let (mut world, phone, bob) = friends(12);
    let (thief, chats) = (world.link(&[phone]), vec![direct(&mut world, phone, bob)]);
    let [laptop, accomplice] = [(); 2].map(|()| world.link(&[phone, thief]));
    world.call(thief, Command::SetMuted { chats, turn: u64::MAX }).unwrap();
    sleep(&mut world, phone);
    let both = [thief, accomplice].map(|who| world.keys(who).1.id());
    world.call(laptop, Command::Remove(both.into())).unwrap();
    assert_eq!(world.status(laptop).members.len(), 4);
    assert_eq!(woken(&mut world, phone, 20_000), [Wakeup::Alert]);
    world.say(bob, "@ada", "are you there?");
    assert_eq!(woken(&mut world, phone, 20_000).len(), 1);
}

#[test]
fn an_alert_outlasts_an_outage_of_the_push_service_and_of_every_node() {
    let (mut world, phone, _) = friends(6);
    let laptop = world.link(&[phone]);
    let stolen = world.link(&[phone, laptop]);
    sleep(&mut world, phone);
    world.answer_wakeups(WakeupFate::Failed);
    world.remove(&[laptop], stolen);
    assert_eq!(woken(&mut world, phone, 20_000).len(), 3);
    world.node_ids().into_iter().for_each(|node| world.kill_node(node));
    world.answer_wakeups(WakeupFate::Taken);
    world.node_ids().into_iter().for_each(|node| world.start_node(node));
    assert_eq!(woken(&mut world, phone, 120_000), [Wakeup::Alert]);
}

#[test]
fn a_failure_is_tried_again_and_a_subscription_that_is_gone_is_dropped() {
    let (mut world, phone, bob) = friends(7);
    sleep(&mut world, phone);
    world.answer_wakeups(WakeupFate::Failed);
    world.say(bob, "@ada", "one");
    assert_eq!(woken(&mut world, phone, 1_000).len(), 1);
    world.answer_wakeups(WakeupFate::Gone);
    assert_eq!(woken(&mut world, phone, 30_000).len(), 1);
    world.say(bob, "@ada", "two");
    assert_eq!(woken(&mut world, phone, 30_000), []);
}

#[test]
fn a_new_leader_wakes_the_sleeping_and_not_the_connected() {
    for seed in 0..10 {
        let (mut world, phone, bob) = friends(seed);
        let laptop = world.link(&[phone]);
        world.subscribe(laptop);
        sleep(&mut world, phone);
        let leader = home(&mut world, phone);
        if seed % 2 == 0 {
            world.kill_node(leader)
        } else {
            world.partition(&[leader])
        }
        world.say(bob, "@ada", "during the election");
        assert_eq!(woken(&mut world, phone, 40_000).len(), 1, "seed {seed}");
        world.sync(laptop);
        woken(&mut world, laptop, 2_000);
        world.say(bob, "@ada", "after it");
        assert_eq!([phone, laptop].map(|who| woken(&mut world, who, 2_000).len()), [1, 0]);
    }
}

/// Drains the node that leads the account's shard.
fn hand_over(world: &mut World, who: Who) {
    let leader = home(world, who);
    world.admin(leader % 5 + 1, Admin::Drain(leader));
}

#[test]
fn a_planned_hand_over_wakes_no_device_for_what_it_has_had() {
    for seed in 0..8 {
        let (mut world, phone, bob) = friends(seed);
        world.run_for(5_000);
        world.say(bob, "@ada", "while awake");
        world.run_for(300);
        world.sync(phone);
        world.set_online(phone, false);
        hand_over(&mut world, phone);
        assert_eq!(woken(&mut world, phone, 20_000), [], "seed {seed}");
    }
}

#[test]
fn a_planned_hand_over_keeps_the_wakeups_that_are_owed() {
    for seed in 0..8 {
        let (mut world, phone, bob) = friends(seed);
        world.run_for(5_000);
        sleep(&mut world, phone);
        let has_failed = seed % 2 == 0;
        world.answer_wakeups(if has_failed { WakeupFate::Failed } else { WakeupFate::Taken });
        for (text, ms) in [("begins a gap", 6_000), ("doubles it", 1_000), ("waits", 2_000)] {
            world.say(bob, "@ada", text);
            woken(&mut world, phone, ms);
        }
        world.answer_wakeups(WakeupFate::Taken);
        hand_over(&mut world, phone);
        assert_eq!(woken(&mut world, phone, 40_000).len(), 1, "seed {seed}");
    }
}

#[test]
fn a_planned_hand_over_repeats_no_wakeup_that_has_just_been_made() {
    let (mut world, phone, bob) = friends(0);
    world.run_for(5_000);
    sleep(&mut world, phone);
    world.say(bob, "@ada", "once");
    assert_eq!(woken(&mut world, phone, 500).len(), 1);
    hand_over(&mut world, phone);
    assert!(woken(&mut world, phone, 20_000).is_empty(), "it was woken again");
}

#[test]
fn a_planned_hand_over_keeps_what_went_into_a_dead_connection() {
    let (mut world, phone, bob) = friends(8);
    world.run_for(5_000);
    world.say(bob, "@ada", "pushed, and never answered");
    assert_eq!(woken(&mut world, phone, 3_000), []);
    let leader = home(&mut world, phone);
    world.operate_lanes(leader, |lane| lane.host_mut().step_aside());
    assert_eq!(woken(&mut world, phone, 1_000), []);
    world.crash(phone);
    assert_eq!(woken(&mut world, phone, 3_000).len(), 1);
}

#[test]
fn a_node_that_stops_once_it_holds_no_wakeups_loses_none() {
    for seed in 0..4 {
        let (mut world, phone, bob) = friends(seed);
        world.run_for(5_000);
        sleep(&mut world, phone);
        for (text, ms) in [("begins a gap", 6_000), ("doubles it", 1_000), ("waits", 3_000)] {
            world.say(bob, "@ada", text);
            woken(&mut world, phone, ms);
        }
        let leader = home(&mut world, phone);
        stop(&mut world, leader);
        assert_eq!(woken(&mut world, phone, 40_000).len(), 1, "seed {seed}");
    }
}

/// Stops a node as SIGTERM does.
fn stop(world: &mut World, node: NodeId) {
    let (tell, told) = std::sync::mpsc::channel();
    world.operate_lanes(node, |lane| lane.step_aside(0));
    let has_let_go = (0..300).any(|_| {
        let tell = tell.clone();
        world.operate_lanes(node, move |lane| _ = tell.send(lane.holds_wakeups()));
        world.run_for(10);
        told.try_iter().max() == Some(false)
    });
    assert!(has_let_go);
    world.run_for(100);
    world.kill_node(node);
}

/// Ada's phone sleeps, and is owed a wake-up in about 40 s. Her tablet has read that message, and
/// sleeps too. Her laptop has read it, and is still connected.
fn owed(seed: u64) -> (World, [Who; 3]) {
    let (mut world, phone, bob) = friends(seed);
    let tablet = world.link(&[phone]);
    let laptop = world.link(&[phone, tablet]);
    [tablet, laptop].into_iter().for_each(|who| world.subscribe(who));
    sleep(&mut world, phone);
    for gap_ms in [6_000, 11_000, 21_000, 41_000, 1_000, 1_000] {
        world.say(bob, "@ada", "more");
        world.run_for(gap_ms);
    }
    sleep(&mut world, tablet);
    let all = [phone, tablet, laptop];
    assert_eq!(all.map(|who| woken(&mut world, who, 11_000).len()), [5, 0, 0]);
    (world, all)
}

#[test]
fn a_rolling_restart_neither_loses_a_wakeup_nor_repeats_one() {
    for seed in 0..4 {
        let (mut world, all) = owed(seed);
        for node in world.node_ids() {
            stop(&mut world, node);
            world.start_node_at(node, 0);
            world.run_for(1_000 + 1_000 * seed);
        }
        assert_eq!(all.map(|who| woken(&mut world, who, 50_000).len()), [1, 0, 0], "seed {seed}");
    }
}

#[test]
fn a_leaders_death_neither_loses_a_wakeup_nor_repeats_one() {
    for seed in 0..6 {
        let (mut world, all) = owed(seed);
        let leader = home(&mut world, all[0]);
        if seed % 2 == 0 {
            world.kill_node(leader)
        } else {
            world.partition(&[leader])
        }
        assert_eq!(woken(&mut world, all[0], 30_000), [], "seed {seed}: the gap was forgotten");
        world.heal();
        assert_eq!(all.map(|who| woken(&mut world, who, 30_000).len()), [1, 0, 0], "seed {seed}");
    }
}

#[test]
fn the_calls_that_end_a_sync_cancel_no_wakeup_for_a_later_message() {
    let (mut world, phone, bob) = friends(16);
    world.run_for(5_000);
    world.sync(phone);
    world.run_for(300);
    world.say(bob, "@ada", "still on its way");
    world.run_for(300);
    world.call(phone, Command::PushKey).unwrap();
    world.set_online(phone, false);
    assert_eq!(woken(&mut world, phone, 5_000).len(), 1);
}

#[test]
fn a_group_wakes_each_reader_by_who_added_it_and_whether_it_has_accepted() {
    let (mut world, phone, bob) = friends(17);
    let [founder, other] = ["cy", "dee"].map(|name| world.sign_up(name).0);
    let laptop = world.link(&[phone]);
    sleep(&mut world, phone);
    let offers = world.create_group(founder, "offers", &["ada", "dee"]);
    world.sync(other);
    [other, founder].into_iter().for_each(|who| _ = world.say(who, &offers.to_string(), "buy"));
    assert_eq!(woken(&mut world, phone, 10_000), []);

    let school = world.create_group(founder, "school", &["bob"]);
    let named = |name: &str| vec![lanternpost_client::Person::Name(name.into())];
    world.chat(founder, ChatCommand::AppointAdmins { chat: school.into(), people: named("bob") });
    world.sync(bob);
    world.chat(bob, ChatCommand::AddToGroup { chat: school.into(), people: named("ada") });
    world.chat(bob, ChatCommand::LeaveGroup(school.into()));
    world.say(founder, "school", "closed today");
    assert_eq!(woken(&mut world, phone, 20_000).len(), 1);

    world.call(laptop, Command::Accept(offers)).unwrap();
    world.say(founder, "offers", "welcome");
    assert_eq!(woken(&mut world, phone, 20_000).len(), 1);
}

#[test]
fn a_message_that_went_into_a_dead_connection_wakes_once_that_is_closed() {
    let (mut world, phone, bob) = friends(8);
    world.run_for(5_000);
    world.say(bob, "@ada", "pushed, and never answered");
    assert_eq!(woken(&mut world, phone, 2_000), []);
    world.crash(phone);
    assert_eq!(woken(&mut world, phone, 3_000).len(), 1);
}

#[test]
fn an_endpoint_outside_the_list_is_refused() {
    let (mut world, phone, _) = friends(9);
    let endpoint = "https://other.example/".into();
    let new = Subscription { endpoint, p256dh: vec![4; 65].into(), auth: [0; 16] };
    let Err(error) = world.call(phone, Command::Subscribe(Some(new))) else { panic!() };
    assert!(error.to_string().contains("wakeups.hosts"), "{error}");
}

#[test]
fn a_visit_that_shows_nothing_cancels_no_wakeup() {
    let (mut world, phone, bob) = friends(11);
    sleep(&mut world, phone);
    world.say(bob, "@ada", "begins a gap");
    assert_eq!(woken(&mut world, phone, 1_000).len(), 1);
    world.say(bob, "@ada", "waits for its end");
    world.set_background(phone, true);
    world.set_online(phone, true);
    world.say(phone, "@bob", "sent blindly");
    assert_eq!(woken(&mut world, phone, 6_000).len(), 1);

    world.say(bob, "@ada", "is shown in time");
    world.set_background(phone, false);
    assert_eq!(woken(&mut world, phone, 30_000), []);
    world.set_background(phone, true);
    assert_eq!(woken(&mut world, phone, 30_000), []);
    world.say(bob, "@ada", "is pushed, and shown to no one");
    assert_eq!(woken(&mut world, phone, 1_000).len(), 1);
}

#[test]
fn a_visit_that_ends_before_the_message_has_come_cancels_no_wakeup() {
    let mut ends = [0; 2];
    for visit_ms in (0..60).chain([1_000]) {
        let (mut world, phone, bob) = friends(12);
        sleep(&mut world, phone);
        world.say(bob, "@ada", "begins a gap");
        assert_eq!(woken(&mut world, phone, 1_000).len(), 1);
        world.say(bob, "@ada", "waits");
        world.run_for(500);
        world.set_online(phone, true);
        world.run_for(visit_ms);
        world.set_online(phone, false);
        let read = ChatCommand::History { chat: "@bob".parse().unwrap(), after: 0, limit: 9 };
        let ChatReply::Messages(all) = world.chat(phone, read) else { panic!() };
        let has_come = all.iter().any(|it| it.content.text() == Some("waits"));
        let is_woken = !woken(&mut world, phone, 10_000).is_empty();
        assert!(has_come || is_woken, "after {visit_ms} ms");
        ends[usize::from(is_woken)] += 1;
    }
    assert!(ends[0] > 0 && ends[1] > 0, "{ends:?}");
}

/// Ada's phone sleeps, with a group of three, a group of two and her chat with bob all muted.
fn muted_club(seed: u64) -> (World, Who, Who, PreviewKeys) {
    let (mut world, phone, bob) = friends(seed);
    world.sign_up("cy");
    let club = world.create_group(phone, "club", &["bob", "cy"]);
    let chats =
        vec![club, world.create_group(phone, "pair", &["bob"]), direct(&mut world, phone, bob)];
    world.create_group(phone, "loud", &["bob"]);
    world.call(phone, Command::SetMuted { chats, turn: u64::MAX }).expect("the cluster takes it");
    world.sync(bob);
    sleep(&mut world, phone);
    let ChatReply::PreviewKeys(keys) = world.chat(phone, ChatCommand::PreviewKeys(vec![club]))
    else {
        panic!()
    };
    (world, phone, bob, keys)
}

/// For each wake-up, whether it mentions the keys' account, if that can be told.
fn mentioned(all: Vec<Wakeup>, keys: &PreviewKeys) -> Vec<Option<bool>> {
    let judge = |wakeup| match wakeup {
        Wakeup::Mention { chat, entry, .. } => Some(keys.open(chat, Some(&entry?))?.mentions_me),
        other => panic!("{other:?}"),
    };
    all.into_iter().map(judge).collect()
}

#[test]
fn each_mention_gets_through_a_mute_and_takes_the_place_of_no_other_message() {
    let (mut world, phone, bob, keys) = muted_club(13);
    for text in ["plain", "@ada, look", "and @cy", "cy@mail.example"] {
        world.say(bob, "club", text);
    }
    assert_eq!(mentioned(woken(&mut world, phone, 1_000), &keys), [Some(true), Some(false)]);
    world.say(bob, "loud", "comes at once");
    assert!(matches!(woken(&mut world, phone, 1_000)[..], [Wakeup::Messages { .. }]));
    world.say(bob, "loud", "waits");
    world.say(bob, "club", "@ada does not");
    assert_eq!(mentioned(woken(&mut world, phone, 1_000), &keys), [Some(true)]);
    assert!(matches!(woken(&mut world, phone, 600_000)[..], [Wakeup::Messages { .. }]));
}

#[test]
fn nodes_are_not_told_of_a_mention_that_only_one_account_can_read() {
    let (mut world, phone, bob, _) = muted_club(14);
    ["pair", "@ada"].into_iter().for_each(|chat| _ = world.say(bob, chat, "@ada"));
    assert_eq!(woken(&mut world, phone, 10_000), []);
}

#[test]
fn a_flood_of_mentions_is_paced_and_what_is_dropped_leaves_a_doubt() {
    let (mut world, phone, bob, keys) = muted_club(15);
    for n in 0..40 {
        world.say(bob, "club", if n % 20 == 19 { "@ada" } else { "@cy" });
    }
    assert_eq!(mentioned(woken(&mut world, phone, 60_000), &keys), [Some(false); 8]);
    let rest = mentioned(woken(&mut world, phone, 1_200_000), &keys);
    assert_eq!((rest.len(), rest[0], rest[7]), (8, None, Some(true)));
}

#[test]
fn a_mention_that_a_new_leader_is_told_of_can_still_be_judged() {
    for seed in 0..4 {
        let (mut world, phone, bob, keys) = muted_club(seed);
        let leader = home(&mut world, phone);
        world.kill_node(leader);
        world.say(bob, "club", "@cy");
        assert_eq!(
            mentioned(woken(&mut world, phone, 40_000), &keys),
            [Some(false)],
            "seed {seed}"
        );
    }
}

#[test]
fn no_message_wakes_an_account_until_its_quarantine_ends() {
    let (mut world, phone, bob) = friends(4);
    let laptop = world.link(&[phone]);
    [laptop, phone].into_iter().for_each(|who| sleep(&mut world, who));
    let backup = world.back_up();
    world.restore(&backup);
    world.run_for(20_000);
    world.say(bob, "@ada", "secret");
    assert_eq!(woken(&mut world, phone, 30_000), []);
    [laptop, phone].into_iter().for_each(|who| world.set_online(who, true));
    world.run_for(30_000);
    sleep(&mut world, phone);
    world.say(bob, "@ada", "after");
    assert_eq!(woken(&mut world, phone, 3_000).len(), 1);
}

#[test]
fn a_long_connections_last_call_cancels_the_wakeup_only_for_what_had_come() {
    for (push, count) in [(Verdict::Pass, 0), (Verdict::Drop, 1)] {
        let (mut world, phone, bob) = friends(18);
        world.run_for(20_000);
        world.filter(move |who, frame| match frame {
            Frame::Down(FromNode::Notice(Notice::Entry(_)), _) if who == phone => push,
            _ => Verdict::Pass,
        });
        world.say(bob, "@ada", "on its way");
        world.run_for(300);
        world.call(phone, Command::PushKey).unwrap();
        world.crash(phone);
        assert_eq!(woken(&mut world, phone, 5_000).len(), count);
    }
}

#[test]
fn mutes_outlast_a_device_that_removes_itself() {
    let (mut world, phone, bob) = friends(19);
    let (old, chats) = (world.link(&[phone]), vec![direct(&mut world, phone, bob)]);
    world.call(old, Command::SetMuted { chats, turn: u64::MAX }).unwrap();
    sleep(&mut world, phone);
    let device = world.keys(old).1.id();
    world.call(old, Command::Remove(vec![device])).unwrap();
    world.say(bob, "@ada", "chatter");
    assert_eq!(woken(&mut world, phone, 20_000), [Wakeup::Alert]);
}

#[test]
fn a_former_contact_wakes_only_someone_who_has_written_to_it() {
    let (mut world, phone, bob) = friends(20);
    let (stranger, laptop) = (world.sign_up("cy").0, world.link(&[phone]));
    world.say(stranger, "@ada", "a request");
    sleep(&mut world, phone);
    let (known, former) = ((Stance::Known, 1), (Stance::Stranger, 0));
    for (stance, count) in [known, former, known, (Stance::Blocked, 0), former] {
        for (who, count) in [(stranger, count), (bob, usize::from(stance != Stance::Blocked))] {
            let account = world.keys(who).0;
            world.call(laptop, Command::SetStance { account, stance, turn: u64::MAX }).unwrap();
            world.set_online(phone, true);
            sleep(&mut world, phone);
            world.say(who, "@ada", "again");
            assert_eq!(woken(&mut world, phone, 3_000).len(), count, "{stance:?}");
        }
    }
}

#[test]
fn a_contact_from_version_4_stops_waking_once_it_is_removed() {
    let mut world = World::founded_by(4, 20, Setup::default());
    let [phone, cy] = ["ada", "cy"].map(|name| world.sign_up(name).0);
    let account = world.keys(cy).0;
    let set = |stance| Command::SetStance { account, stance, turn: u64::MAX };
    world.say(cy, "@ada", "a request");
    world.call(phone, set(Stance::Known)).unwrap();
    world.upgrade_all();
    world.subscribe(phone);
    world.call(phone, set(Stance::Stranger)).unwrap();
    sleep(&mut world, phone);
    world.say(cy, "@ada", "again");
    assert!(woken(&mut world, phone, 3_000).is_empty());
}

#[test]
fn renewing_a_subscription_is_not_billed_as_storage() {
    let (mut world, phone, _) = friends(21);
    let account = world.keys(phone).0;
    let stored_bytes = |world: &mut World| {
        for node in world.node_ids() {
            world.operate(node, |it| _ = it.report_usage());
        }
        world.run_for(5_000);
        let query = Query::Quotas { shard: account.shard(Setup::default().shards), after: None };
        let Some(Ok(Outcome::Quotas(all))) = world.query(&query) else { panic!() };
        all.iter().find(|it| it.0 == account).unwrap().1.stored_bytes
    };
    let before = stored_bytes(&mut world);
    (0..5).for_each(|_| world.subscribe(phone));
    assert_eq!(stored_bytes(&mut world), before);
}

#[test]
#[should_panic(expected = "it was never woken")]
fn known_issue_a_wakeup_outlasts_a_stop_of_all_its_replicas() {
    let (mut world, [phone, ..]) = owed(0);
    world.node_ids().into_iter().for_each(|node| world.kill_node(node));
    world.node_ids().into_iter().for_each(|node| world.start_node(node));
    assert_eq!(woken(&mut world, phone, 60_000).len(), 1, "it was never woken");
}

#[test]
fn a_friend_whom_only_a_device_removed_before_the_upgrade_wrote_to_wakes_after_an_unblock() {
    let mut world = World::founded_by(4, 22, Setup::default());
    let [old, bob] = ["ada", "bob"].map(|name| world.sign_up(name).0);
    world.say(bob, "@ada", "hello");
    world.say(old, "@bob", "hello");
    let phone = world.link(&[old]);
    world.remove(&[phone], old);
    world.run_for(10_000);
    for node in world.node_ids() {
        world.kill_node(node);
        world.install(node, lanternpost_wire::VERSION);
        world.start_node(node);
        world.run_for(3_000);
    }
    world.run_for(3_000);
    world.subscribe(phone);
    let account = world.keys(bob).0;
    for stance in [Stance::Blocked, Stance::Stranger, Stance::Known, Stance::Stranger] {
        world.call(phone, Command::SetStance { account, stance, turn: u64::MAX }).unwrap();
    }
    sleep(&mut world, phone);
    world.say(bob, "@ada", "call me");
    assert_eq!(woken(&mut world, phone, 3_000).len(), 1);
}

#[test]
fn a_request_wakes_no_one_after_a_reaction() {
    let (mut world, phone, _) = friends(2);
    let stranger = world.sign_up("cy").0;
    world.say(stranger, "@ada", "hello");
    world.sync(phone);
    let bytes = to_bytes(&(1u8, 1u64, MessageId([0; 16]), 1u8, "+"));
    let (chat, content) =
        (|| "@cy".parse().unwrap(), Content::App { kind: Content::FIRST_APP_KIND, bytes });
    world.chat(phone, ChatCommand::Send { chat: chat(), content, key: None });
    sleep(&mut world, phone);
    let ChatReply::Info(info) = world.chat(phone, ChatCommand::Info(chat())) else { panic!() };
    world.say(stranger, "@ada", "buy now");
    assert!(info.answered || woken(&mut world, phone, 3_000).is_empty(), "a request woke her");
}
