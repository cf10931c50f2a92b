//! A theft is undone although its removal has waited for the ledger.

use lanternpost_client::{ChatCommand, Command, Person};
use lanternpost_sim::{BUCKET, World};
use serde_json::json;

use crate::read_marks::unread;
use crate::stage::{Stage, start};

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
