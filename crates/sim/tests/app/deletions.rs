//! A deletion that a restore has lost.

use lanternpost_sim::World;
use serde_json::json;

use crate::stage::Stage;

#[tokio::test(start_paused = true)]
async fn only_a_deletion_that_a_restore_has_lost_is_repeated() {
    let mut world = World::new(1, 3);
    world.use_bucket_ledger();
    let [ada, bob] = ["ada", "bob"].map(|name| world.sign_up(name).0);
    world.stop(bob);
    let ids = ["kept", "lost"].map(|text| world.send(ada, "@bob", text).id.to_string());
    let mut stage = Stage::new(world);
    let app = stage.open(ada);
    let delete = |id: &String| json!({"delete": {"to": {"chat": "@bob", "id": id}}});
    stage.run(&app, delete(&ids[0])).await;
    let backup = stage.world.back_up();
    stage.run(&app, delete(&ids[1])).await;
    stage.world.restore(&backup);
    stage.run_for(10_000).await;
    stage.run(&app, json!({"sync": {}})).await;
    stage.run(&app, json!({"sync": {}})).await;

    let reader = stage.open(bob);
    let lines = stage.run(&reader, json!({"sync": {}})).await;
    assert!(lines.iter().all(|it| it["text"] != "lost" && it["text"] != "kept"), "{lines:?}");
    assert_eq!(lines.iter().filter(|it| it["event"] == "retracted").count(), 2, "{lines:?}");
}
