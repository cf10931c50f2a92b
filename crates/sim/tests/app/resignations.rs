//! A waiting leaving belongs to the account: every device shows it, and a repeat only finishes it.

use lanternpost_app::{App, Outcome};
use lanternpost_client::{ChatCommand, ChatId, Command, Error, Person};
use lanternpost_sim::{Setup, Who, World};
use lanternpost_wire::Cause;
use lanternpost_wire::limits::REMOVAL_WAIT_MS;
use serde_json::{Value, json};

use crate::stage::{Stage, start, suspend};

struct Club {
    world: World,
    chat: ChatId,
    phone: Who,
    laptop: Who,
    bob: Who,
}

/// Ada has a phone and a laptop, and is the senior admin or a junior one who has just added someone.
fn club(is_senior: bool) -> Club {
    let mut world = World::with(3, Setup { holds_resignations: true, ..Setup::default() });
    let [phone, bob, _] = ["ada", "bob", "cyd"].map(|name| world.sign_up(name).0);
    let laptop = world.link(&[phone]);
    let (founder, other) = if is_senior { (phone, "bob") } else { (bob, "ada") };
    let chat = world.create_group(founder, "club", &[other]);
    if !is_senior {
        world.chat(bob, ChatCommand::AppointAdmins { chat: chat.into(), people: named("ada") });
    }
    world.sync(phone);
    world.chat(phone, ChatCommand::AddToGroup { chat: chat.into(), people: named("cyd") });
    Club { world, chat, phone, laptop, bob }
}

fn named(name: &str) -> Vec<Person> {
    vec![Person::Name(name.into())]
}

impl Club {
    fn leave(&mut self, cause: Option<Cause>) -> Result<(), Error> {
        let change = ChatCommand::LeaveGroup(self.chat.into());
        let command = match cause {
            Some(cause) => ChatCommand::Automatic { change: Box::new(change), cause },
            None => change,
        };
        self.world.sync(self.phone);
        self.world.call(self.phone, Command::Chat(command)).map(drop)
    }

    fn wait_it_out(&mut self) {
        self.world.skip(REMOVAL_WAIT_MS);
        self.world.run_for(60_000);
    }
}

#[test]
fn a_repeat_finishes_a_request_that_stands_and_begins_none() {
    for is_senior in [true, false] {
        for is_called_off in [false, true] {
            let mut club = club(is_senior);
            assert!(matches!(club.leave(None), Err(Error::ResignsLater { .. })));
            if is_called_off {
                club.world.call(club.laptop, Command::WithdrawResignation(club.chat)).unwrap();
            }
            for _ in 0..if is_called_off { 3 } else { 1 } {
                club.wait_it_out();
                let result = club.leave(Some(Cause::Repeat));
                assert_eq!(matches!(result, Err(Error::Refused(_))), is_called_off, "{result:?}");
                assert_eq!(result.is_ok(), !is_called_off);
            }
        }
    }
}

/// As that of a device of 0.6.0.
#[test]
fn an_unmarked_repeat_is_refused_after_a_withdrawal_although_it_would_need_no_wait() {
    let mut club = club(false);
    club.leave(None).unwrap_err();
    club.world.sync(club.laptop);
    club.world.call(club.laptop, Command::WithdrawResignation(club.chat)).unwrap();
    club.wait_it_out();
    let refusal = club.leave(None).unwrap_err().to_string();
    assert!(refusal.contains("called this off"), "{refusal}");
    club.leave(None).unwrap();
}

#[test]
fn a_new_heir_ends_a_request_even_if_the_old_one_is_next_in_line_again() {
    let mut club = club(true);
    assert!(matches!(club.leave(None), Err(Error::ResignsLater { .. })));
    let (chat, people) = (|| club.chat.into(), || named("cyd"));
    let changes = [
        ChatCommand::AppointAdmins { chat: chat(), people: people() },
        ChatCommand::DemoteAdmins { chat: chat(), people: people() },
    ];
    changes.into_iter().for_each(|it| drop(club.world.chat(club.phone, it)));
    club.wait_it_out();
    assert!(matches!(club.leave(Some(Cause::Repeat)), Err(Error::Refused(_))));
    assert_eq!(club.leave(None), Err(Error::ResignsLater { wait_ms: REMOVAL_WAIT_MS }));
}

#[test]
fn no_limit_refuses_the_withdrawal_of_a_resignation() {
    let mut club = club(true);
    assert!(matches!(club.leave(None), Err(Error::ResignsLater { .. })));
    suspend(&mut club.world, club.phone);
    club.world.call(club.laptop, Command::WithdrawResignation(club.chat)).unwrap();
}

/// What `chats` and `status` agree on.
async fn shown(stage: &mut Stage, app: &App) -> Value {
    let chats = stage.run(app, json!("chats")).await;
    let listed = &chats.iter().find(|it| it["title"] == "club").expect("it is listed")["resigning"];
    let status = stage.run(app, json!("status")).await;
    assert_eq!(listed["device"], status[0]["resigning"][0]["device"]);
    listed["finishes_here"].clone()
}

#[tokio::test(start_paused = true)]
async fn every_device_shows_a_request_until_it_ends() {
    for is_called_off in [true, false] {
        let Club { world, chat, phone, laptop, bob } = club(true);
        let mut stage = Stage::new(world);
        let [phone, laptop, bob] = [phone, laptop, bob].map(|who| stage.open(who));
        let leave = json!({"group": {"leave": {"chat": chat.to_string()}}});
        let leaving = start(&phone, leave.clone());
        assert!(stage.run_until(60_000, |_| leaving.count("status", "pending") == 1).await);
        assert_eq!(shown(&mut stage, &phone).await, true);
        assert_eq!(shown(&mut stage, &laptop).await, false);

        match is_called_off {
            true => stage.run(&laptop, json!({"group": {"stay": {"chat": "club"}}})).await,
            false => stage.run(&bob, leave).await,
        };
        for app in [&phone, &laptop] {
            assert_eq!(shown(&mut stage, app).await, Value::Null);
        }
        let said = format!("{:?}", stage.run(&phone, json!({"sync": {}})).await);
        assert!(said.contains("is called off"), "{said}");
        assert_eq!(shown(&mut stage, &laptop).await, Value::Null);
    }
}

#[tokio::test(start_paused = true)]
async fn staying_finds_a_group_that_the_device_has_not_heard_of() {
    let Club { mut world, chat: old, phone, laptop, .. } = club(true);
    world.sync(laptop);
    world.crash(laptop);
    world.chat(phone, ChatCommand::RenameGroup { chat: old.into(), title: "old".into() });
    let new = world.create_group(phone, "club", &["bob"]);
    world.call(phone, Command::Chat(ChatCommand::LeaveGroup(new.into()))).unwrap_err();
    let mut stage = Stage::new(world);
    let laptop = stage.open(laptop);
    let lines = stage.run(&laptop, json!({"group": {"stay": {"chat": "club"}}})).await;
    assert_eq!(Vec::from_iter(lines.iter().map(|it| &it["chat"])), [&json!(new.to_string())]);
}

#[tokio::test(start_paused = true)]
async fn sync_and_watch_tell_of_another_devices_request_even_after_a_demotion() {
    for is_demoted in [false, true] {
        let mut club = club(false);
        club.leave(None).unwrap_err();
        let Club { mut world, chat, laptop, bob, .. } = club;
        if is_demoted {
            world.sync(bob);
            world.chat(bob, ChatCommand::DemoteAdmins { chat: chat.into(), people: named("ada") });
        }
        let mut stage = Stage::new(world);
        let laptop = stage.open(laptop);
        let tellings = |lines: Vec<Value>| format!("{lines:?}").matches("asked to leave").count();
        assert_eq!(tellings(stage.run(&laptop, json!({"sync": {}})).await), 1);
        assert_eq!(shown(&mut stage, &laptop).await, false);
        let watching = start(&laptop, json!({"watch": {}}));
        stage.run_for(5_000).await;
        assert_eq!(tellings(watching.lines()), 1);
    }
}

#[tokio::test(start_paused = true)]
async fn an_undoing_that_restores_the_ranks_ends_no_stepping_down() {
    let mut world = World::with(4, Setup { holds_resignations: true, ..Setup::default() });
    let [phone, bob, ..] = ["ada", "bob", "cyd", "dee"].map(|name| world.sign_up(name).0);
    let tablet = world.link(&[phone]);
    let chat = world.create_group(phone, "club", &["bob", "cyd"]);
    for name in ["cyd", "bob"] {
        world.chat(phone, ChatCommand::AppointAdmins { chat: chat.into(), people: named(name) });
    }
    world.sync(bob);
    world.chat(bob, ChatCommand::AddToGroup { chat: chat.into(), people: named("dee") });
    let stolen = world.status(tablet).device.to_string();
    let mut stage = Stage::new(world);
    let [owner, admin] = [phone, bob].map(|who| stage.open(who));
    let step_down =
        json!({"group": {"admin": {"remove": {"chat": chat.to_string(), "people": ["@bob"]}}}});
    stage.run_to(Outcome::Pending, &admin, step_down).await;
    stage.world.sync(tablet);
    stage.world.chat(tablet, ChatCommand::DemoteAdmins { chat: chat.into(), people: named("cyd") });
    stage.run(&owner, json!({"device": {"remove": {"devices": [stolen], "undo_hours": 1}}})).await;
    stage.run(&admin, json!({"sync": {}})).await;
    assert_eq!(shown(&mut stage, &admin).await, true);
}
