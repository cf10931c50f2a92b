//! Repeating the creation of a group.

use lanternpost_app::Out;
use lanternpost_sim::World;
use serde_json::json;

use crate::stage::Stage;

#[tokio::test(start_paused = true)]
async fn a_creation_is_resumed_only_while_its_group_is_unchanged() {
    for is_changed in [false, true] {
        let mut world = World::new(1, 3);
        let [ada, ..] = ["ada", "bob", "mal"].map(|name| world.sign_up(name).0);
        let mut stage = Stage::new(world);
        let app = stage.open(ada);
        let create = json!({"group": {"create": {"name": "trip", "people": ["bob"]}}});
        let (unread, command) = (app.clone(), serde_json::from_value(create.clone()).unwrap());
        // Its answer is queued, and never shown.
        let (out, lines) = Out::channel();
        let first = tokio::spawn(async move { unread.run(command, out).await });
        stage.run_for(3_000).await;
        drop(lines);
        assert!(stage.run_until(60_000, |_| first.is_finished()).await);

        let chats = stage.run(&app, json!("chats")).await;
        let chat = &chats.iter().find(|it| it["title"] == "trip").unwrap()["chat"];
        if is_changed {
            stage.run(&app, json!({"group": {"add": {"chat": chat, "people": ["mal"]}}})).await;
        }
        assert_eq!(stage.run(&app, create).await[0]["chat"] != *chat, is_changed);
    }
}
