//! A theft is undone, and no more than that, whatever has come of its removal.

use lanternpost_app::Outcome;
use lanternpost_client::{ChatCommand, ChatId, Command, Person};
use lanternpost_sim::{BUCKET, Frame, Verdict, Who, World};
use lanternpost_wire::{FromNode, Request};
use serde_json::{Value, json};

use crate::read_marks::unread;
use crate::stage::{Stage, start, suspend};

#[tokio::test(start_paused = true)]
async fn a_removal_that_waits_for_the_ledger_is_not_taken_for_called_off() {
    let mut world = World::new(1, 3);
    world.use_bucket_ledger();
    let [phone, bob, mal] = ["ada", "bob", "mal"].map(|name| world.sign_up(name).0);
    let tablet = world.link(&[phone]);
    let chat = world.create_group(phone, "club", &["bob"]);
    let add =
        ChatCommand::AddToGroup { chat: chat.into(), people: vec![Person::Name("mal".into())] };
    world.sync(tablet);
    world.call(tablet, Command::Chat(add)).unwrap();
    let stolen = world.status(tablet).device.to_string();
    world.set_ledger_up(BUCKET, false);
    let mut stage = Stage::new(world);
    let app = stage.open(phone);

    let removal = json!({"device": {"remove": {"devices": [stolen], "undo_hours": 1}}});
    let sync = json!({"sync": {}});
    for (command, ms) in [(removal, 35_000), (sync.clone(), 25_000)] {
        let running = start(&app, command);
        stage.run_for(ms).await;
        assert!(!format!("{:?}", running.lines()).contains("called off"));
    }
    stage.world.set_ledger_up(BUCKET, true);
    stage.run_for(10_000).await;
    stage.run(&app, sync).await;
    stage.say(bob, "club", "secret").await;
    stage.world.sync(mal);
    assert!(!stage.world.shown(mal).iter().any(|it| it == "secret"));
}

#[tokio::test(start_paused = true)]
async fn what_the_owner_has_read_after_the_thief_stays_read() {
    let mut world = World::new(2, 3);
    let [phone, bob] = ["ada", "bob"].map(|name| world.sign_up(name).0);
    let tablet = world.link(&[phone]);
    world.create_group(phone, "club", &["bob"]);
    ["one", "two", "three"].into_iter().for_each(|text| drop(world.say(bob, "club", text)));
    let second = world.history(bob, "club")[1].seq;
    let stolen = world.status(tablet).device.to_string();
    let mut stage = Stage::new(world);
    let [owner, thief] = [phone, tablet].map(|who| stage.open(who));
    assert_eq!(unread(&mut stage, &thief).await, 3);
    stage.run(&thief, json!({"read": {"chat": "club"}})).await;
    assert_eq!(unread(&mut stage, &owner).await, 0);
    stage.run(&owner, json!({"read": {"chat": "club", "seq": second}})).await;

    stage.run(&owner, json!({"device": {"remove": {"devices": [stolen], "undo_hours": 1}}})).await;
    stage.run_for(2_000).await;
    assert_eq!(unread(&mut stage, &owner).await, 1);
}

const HOUR_MS: u64 = 3_600_000;

fn change(world: &mut World, who: Who, chat: ChatId, (adds, name): (bool, &str)) {
    let (chat, people) = (chat.into(), vec![Person::Name(name.into())]);
    world.sync(who);
    world.chat(
        who,
        match adds {
            true => ChatCommand::AddToGroup { chat, people },
            false => ChatCommand::RemoveFromGroup { chat, people },
        },
    );
}

fn removal(devices: &[&String], hours: u32) -> Value {
    json!({"device": {"remove": {"devices": devices, "undo_hours": hours}}})
}

async fn reads_on(stage: &mut Stage, writer: Who, reader: Who) -> bool {
    let text = format!("secret {}", stage.world.now_ms());
    stage.say(writer, "club", &text).await;
    stage.world.sync(reader);
    stage.world.shown(reader).contains(&text)
}

#[tokio::test(start_paused = true)]
async fn someone_whom_the_thiefs_other_device_added_is_never_brought_back() {
    let mut world = World::new(3, 3);
    let [phone, bob, mal] = ["ada", "bob", "mal"].map(|name| world.sign_up(name).0);
    let tablet = world.link(&[phone]);
    let chat = world.create_group(phone, "club", &["bob"]);
    let planted = world.link(&[tablet]);
    change(&mut world, planted, chat, (true, "mal"));
    change(&mut world, tablet, chat, (false, "mal"));
    let stolen = world.status(tablet).device.to_string();
    let mut stage = Stage::new(world);
    let app = stage.open(phone);
    let lines = stage.run(&app, removal(&[&stolen], 1)).await;
    assert!(lines[0]["acts"][0]["obstacle"].as_str().is_some_and(|it| it.contains("approved")));
    assert!(!reads_on(&mut stage, bob, mal).await);
}

/// The app's clock is the machine's, so it is years from the simulated cluster's, and stands still.
#[tokio::test(start_paused = true)]
async fn the_hours_go_by_the_clusters_clock_and_not_from_a_removal_that_was_declined() {
    let mut world = World::new(4, 3);
    let [phone, bob, cyd, mal] = ["ada", "bob", "cyd", "mal"].map(|name| world.sign_up(name).0);
    let [tablet, laptop] = [(); 2].map(|()| world.link(&[phone]));
    let chat = world.create_group(phone, "club", &["bob", "cyd"]);
    let [stolen, other] = [tablet, laptop].map(|it| world.status(it).device.to_string());
    let mut stage = Stage::new(world);
    let app = stage.open(phone);
    let asking = start(&app, removal(&[&stolen, &other], 2));
    assert!(stage.run_until(60_000, |_| asking.count("status", "pending") == 1).await);
    let id = asking.lines().iter().find_map(|it| it.get("proposal").cloned()).unwrap();
    stage.run(&app, json!({"proposal": {"decline": {"id": id}}})).await;

    change(&mut stage.world, tablet, chat, (false, "cyd"));
    stage.world.skip(72 * HOUR_MS);
    stage.run_for(5_000).await;
    change(&mut stage.world, tablet, chat, (true, "mal"));
    let app = stage.open(phone);
    stage.run(&app, removal(&[&stolen], 2)).await;
    for out in [cyd, mal] {
        assert!(!reads_on(&mut stage, bob, out).await);
    }
}

#[tokio::test(start_paused = true)]
async fn a_removal_that_had_no_answer_keeps_its_undoing() {
    let mut world = World::new(5, 3);
    let [phone, bob, mal] = ["ada", "bob", "mal"].map(|name| world.sign_up(name).0);
    let [tablet, laptop] = [(); 2].map(|()| world.link(&[phone]));
    let chat = world.create_group(phone, "club", &["bob"]);
    change(&mut world, tablet, chat, (true, "mal"));
    let stolen = world.status(tablet).device;
    let mut stage = Stage::new(world);
    let app = stage.open(phone);
    stage.run(&app, json!({"sync": {}})).await;
    stage.lose(|it| matches!(it, Command::Remove(_)));
    start(&app, removal(&[&stolen.to_string()], 1));
    stage.run_for(5_000).await;
    let said = format!("{:?}", stage.run(&app, json!({"sync": {}})).await);
    assert!(!said.contains("called off"), "{said}");

    stage.world.sync(laptop);
    stage.world.call(laptop, Command::Remove(vec![stolen])).unwrap();
    stage.run(&app, json!({"sync": {}})).await;
    assert!(!reads_on(&mut stage, bob, mal).await);
}

#[tokio::test(start_paused = true)]
async fn the_cluster_is_told_that_a_thiefs_acceptance_is_void() {
    let mut world = World::new(6, 3);
    let [phone, mal] = ["ada", "mal"].map(|name| world.sign_up(name).0);
    let tablet = world.link(&[phone]);
    let chat = world.create_group(mal, "offers", &["ada"]);
    let stolen = world.status(tablet).device.to_string();
    let (told, heard) = std::sync::mpsc::channel();
    world.filter(move |_, frame| {
        if let Frame::Down(FromNode::Answer { result, .. }, Some(Request::Unaccept(it))) = frame {
            told.send((*it, result.is_ok())).ok();
        }
        Verdict::Pass
    });
    let mut stage = Stage::new(world);
    let [owner, thief] = [phone, tablet].map(|who| stage.open(who));
    stage.run(&thief, json!({"accept": {"chat": chat.to_string()}})).await;
    stage.run(&owner, removal(&[&stolen], 1)).await;
    assert_eq!(heard.try_recv(), Ok((chat, true)));
}

#[tokio::test(start_paused = true)]
async fn a_title_is_put_back_once() {
    let mut world = World::new(7, 3);
    let [phone, _] = ["ada", "bob"].map(|name| world.sign_up(name).0);
    let tablet = world.link(&[phone]);
    let chat = world.create_group(phone, "club", &["bob"]);
    world.sync(tablet);
    world.chat(tablet, ChatCommand::RenameGroup { chat: chat.into(), title: "mine".into() });
    let stolen = world.status(tablet).device.to_string();
    let mut stage = Stage::new(world);
    let app = stage.open(phone);
    for _ in 0..2 {
        assert_eq!(stage.run(&app, removal(&[&stolen], 1)).await[0]["acts"][0]["undone"], true);
    }
    let log = stage.run(&app, json!({"group": {"log": {"chat": "club", "all": true}}})).await;
    assert_eq!(log.iter().filter(|it| it["change"].to_string().contains("renamed")).count(), 2);
}

#[tokio::test(start_paused = true)]
async fn a_thief_cannot_date_its_link_before_the_theft() {
    let mut world = World::new(8, 3);
    let [phone, bob, mal] = ["ada", "bob", "mal"].map(|name| world.sign_up(name).0);
    let tablet = world.link(&[phone]);
    let chat = world.create_group(phone, "club", &["bob"]);
    world.skew_device_clock(tablet, -48 * HOUR_MS as i64);
    world.crash(tablet);
    world.restart(tablet);
    world.sync(tablet);
    let planted = world.link(&[tablet]);
    change(&mut world, planted, chat, (true, "mal"));
    let [stolen, own] = [tablet, planted].map(|it| world.status(it).device);
    world.call(planted, Command::Remove(vec![own])).ok();
    let mut stage = Stage::new(world);
    let app = stage.open(phone);
    stage.run(&app, removal(&[&stolen.to_string()], 1)).await;
    assert!(!reads_on(&mut stage, bob, mal).await);
}

#[tokio::test(start_paused = true)]
async fn a_removal_whose_undoing_fails_is_not_called_refused() {
    let mut world = World::new(9, 3);
    let phone = world.sign_up("ada").0;
    let tablet = world.link(&[phone]);
    let stolen = world.status(tablet).device.to_string();
    suspend(&mut world, phone);
    let mut stage = Stage::new(world);
    let app = stage.open(phone);
    let lines = stage.run_to(Outcome::Unconfirmed, &app, removal(&[&stolen], 1)).await;
    assert!(lines.iter().any(|it| it["status"] == "confirmed"), "{lines:?}");
}

#[tokio::test(start_paused = true)]
async fn someone_whom_the_thiefs_other_device_appointed_is_not_appointed_again() {
    let mut world = World::new(11, 3);
    let [phone, ..] = ["ada", "bob", "mal"].map(|name| world.sign_up(name).0);
    let tablet = world.link(&[phone]);
    let chat = world.create_group(phone, "club", &["bob", "mal"]);
    let planted = world.link(&[tablet]);
    let people = vec![Person::Name("mal".into())];
    world.sync(planted);
    world.chat(planted, ChatCommand::AppointAdmins { chat: chat.into(), people: people.clone() });
    world.sync(tablet);
    world.chat(tablet, ChatCommand::DemoteAdmins { chat: chat.into(), people });
    let stolen = world.status(tablet).device.to_string();
    let mut stage = Stage::new(world);
    let app = stage.open(phone);
    let lines = stage.run(&app, removal(&[&stolen], 1)).await;
    assert_eq!(lines[0]["acts"][0]["undone"], false);
    assert!(lines[0]["acts"][0]["obstacle"].as_str().is_some_and(|it| it.contains("approved")));
}

#[tokio::test(start_paused = true)]
async fn a_thiefs_leaving_is_not_blamed_on_an_admin() {
    let mut world = World::new(12, 3);
    let [phone, bob] = ["ada", "bob"].map(|name| world.sign_up(name).0);
    let tablet = world.link(&[phone]);
    let chat = world.create_group(bob, "club", &["ada"]);
    world.sync(tablet);
    world.chat(tablet, ChatCommand::LeaveGroup(chat.into()));
    let stolen = world.status(tablet).device.to_string();
    let mut stage = Stage::new(world);
    let app = stage.open(phone);
    let lines = stage.run(&app, removal(&[&stolen], 1)).await;
    assert!(lines[0]["acts"][0]["obstacle"].as_str().is_some_and(|it| it.contains("your place")));
}

#[tokio::test(start_paused = true)]
async fn hours_that_follow_a_list_of_acts_count_from_then() {
    let mut world = World::new(13, 3);
    let [phone, bob, cyd] = ["ada", "bob", "cyd"].map(|name| world.sign_up(name).0);
    let tablet = world.link(&[phone]);
    let chat = world.create_group(phone, "club", &["bob"]);
    change(&mut world, tablet, chat, (true, "cyd"));
    world.skip(50 * HOUR_MS);
    world.run_for(5_000);
    let stolen = world.status(tablet).device.to_string();
    let mut stage = Stage::new(world);
    let app = stage.open(phone);
    stage.run(&app, removal(&[&stolen], 1)).await;
    stage.world.skip(48 * HOUR_MS);
    stage.run_for(5_000).await;
    stage.run(&app, json!({"device": {"remove": {"devices": [stolen]}}})).await;
    stage.run(&app, removal(&[&stolen], 51)).await;
    assert!(reads_on(&mut stage, bob, cyd).await);
}

#[tokio::test(start_paused = true)]
async fn a_sync_or_a_watch_finishes_an_undoing_whose_command_was_just_killed() {
    for next in [json!({"sync": {}}), json!({"watch": {}})] {
        let mut world = World::new(14, 3);
        let [phone, bob, mal] = ["ada", "bob", "mal"].map(|name| world.sign_up(name).0);
        let tablet = world.link(&[phone]);
        let chat = world.create_group(phone, "club", &["bob"]);
        change(&mut world, tablet, chat, (true, "mal"));
        let stolen = world.status(tablet).device.to_string();
        let (told, heard) = std::sync::mpsc::channel();
        world.filter(move |_, frame| {
            if let Frame::Down(_, Some(Request::Submit(_))) = frame {
                told.send(()).ok();
            }
            Verdict::Pass
        });
        let mut stage = Stage::new(world);
        let app = stage.open(phone);
        let asking = start(&app, removal(&[&stolen], 1));
        assert!(stage.run_until(60_000, |_| heard.try_recv().is_ok()).await);
        asking.kill();
        stage.run_for(1_000).await;
        let _running = start(&app, next);
        stage.run_for(5_000).await;
        assert!(!reads_on(&mut stage, bob, mal).await);
    }
}

#[tokio::test(start_paused = true)]
async fn an_undoing_lists_what_it_reverses_of_an_earlier_theft() {
    let mut world = World::new(15, 3);
    let [phone, bob, cyd, _] = ["ada", "bob", "cyd", "dee"].map(|name| world.sign_up(name).0);
    let tablet = world.link(&[phone]);
    let chat = world.create_group(bob, "club", &["ada", "cyd"]);
    let post = |world: &mut World, who, is_given, name: &str| {
        let (chat, people) = (chat.into(), vec![Person::Name(name.into())]);
        world.sync(who);
        match is_given {
            true => world.chat(who, ChatCommand::AppointAdmins { chat, people }),
            false => world.chat(who, ChatCommand::DemoteAdmins { chat, people }),
        };
    };
    post(&mut world, bob, true, "ada");
    post(&mut world, tablet, true, "cyd");
    post(&mut world, bob, false, "ada");
    let first = world.status(tablet).device.to_string();
    let mut stage = Stage::new(world);
    let app = stage.open(phone);
    stage.run(&app, removal(&[&first], 1)).await;
    change(&mut stage.world, cyd, chat, (true, "dee"));
    post(&mut stage.world, bob, true, "ada");
    let laptop = stage.world.link(&[phone]);
    let second = stage.world.status(laptop).device.to_string();
    stage.world.sync(laptop);
    stage.world.chat(laptop, ChatCommand::RenameGroup { chat: chat.into(), title: "x".into() });
    let lines = stage.run(&app, removal(&[&second], 1)).await;
    let earlier = lines.iter().find(|it| it["device"] == first).expect("it is listed");
    let last = &earlier["acts"][1];
    assert!(last["text"].to_string().contains("@dee") && last["undone"] == true, "{earlier}");
}
