//! A theft is undone although its removal has waited for the ledger.

use lanternpost_client::{ChatCommand, Command, Person};
use lanternpost_sim::{BUCKET, World};
use serde_json::json;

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
