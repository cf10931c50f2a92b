//! Read marks across restores.

use lanternpost_app::App;
use lanternpost_sim::{Backup, World};
use serde_json::json;

use crate::stage::Stage;

pub async fn unread(stage: &mut Stage, app: &App) -> u64 {
    stage.run(app, json!({"sync": {}})).await;
    let chats = stage.run(app, json!("chats")).await;
    chats.iter().filter_map(|it| it["unread"].as_u64()).sum()
}

async fn restore(stage: &mut Stage, backup: &Backup) {
    stage.world.restore(backup);
    stage.run_for(10_000).await;
}

#[tokio::test(start_paused = true)]
async fn a_mark_from_between_two_restores_covers_no_message_that_the_second_brings_back() {
    for earlier in [0, 1] {
        let mut world = World::new(1, 3);
        world.use_bucket_ledger();
        let [ada, bob] = ["ada", "bob"].map(|name| world.sign_up(name).0);
        world.create_group(ada, "club", &["bob"]);
        (0..earlier).for_each(|_| drop(world.say(ada, "club", "in both")));
        world.sync(bob);
        world.stop(bob);
        let older = world.back_up();
        ["unseen", "unseen too"].into_iter().for_each(|it| drop(world.say(ada, "club", it)));
        let newer = world.back_up();
        let mut stage = Stage::new(world);
        restore(&mut stage, &older).await;
        stage.say(ada, "club", "between").await;
        let (app, read) = (stage.open(bob), json!({"read": {"chat": "club"}}));
        assert_eq!(unread(&mut stage, &app).await, earlier + 1);
        stage.run(&app, read.clone()).await;
        assert_eq!(unread(&mut stage, &app).await, 0);

        restore(&mut stage, &newer).await;
        assert_eq!(unread(&mut stage, &app).await, 2);
        stage.say(ada, "club", "after").await;
        assert_eq!(unread(&mut stage, &app).await, 3);
        stage.run(&app, read).await;
        assert_eq!(unread(&mut stage, &app).await, 0);
    }
}

#[tokio::test(start_paused = true)]
async fn a_history_that_was_not_written_out_marks_nothing_as_read() {
    let mut world = World::new(2, 3);
    let [ada, bob] = ["ada", "bob"].map(|name| world.sign_up(name).0);
    world.say(bob, "@ada", "hello");
    ["one", "two"].into_iter().for_each(|it| drop(world.say(ada, "@bob", it)));
    let mut stage = Stage::new(world);
    let (app, history) = (stage.open(bob), json!({"history": {"chat": "@ada"}}));
    for (is_written, left) in [(false, 2), (true, 0)] {
        if is_written {
            stage.run(&app, history.clone()).await;
        } else {
            let (app, (out, lines)) = (app.clone(), lanternpost_app::Out::channel());
            let command = serde_json::from_value(history.clone()).expect("it is a command");
            tokio::spawn(async move { app.run(command, out).await });
            stage.run_for(3_000).await;
            drop(lines);
        }
        stage.run(&app, json!({"send": {"chat": "@ada", "text": "are you there?"}})).await;
        let chats = stage.run(&app, json!("chats")).await;
        assert_eq!(chats.iter().filter_map(|it| it["unread"].as_u64()).sum::<u64>(), left);
    }
}
