//! What the list of chats says of mentions that come by an edit, and of a leaving that waits.

use lanternpost_app::App;
use lanternpost_sim::{Setup, World};
use serde_json::{Value, json};

use crate::stage::{Stage, start};

/// Ada's and Bob's apps. Bob runs the group "club".
fn club() -> (Stage, App, App) {
    let mut world = World::with(1, Setup { holds_resignations: true, ..Setup::default() });
    let [ada, bob] = ["ada", "bob"].map(|name| world.sign_up(name).0);
    world.create_group(bob, "club", &["ada"]);
    world.say(ada, "club", "hello");
    let mut stage = Stage::new(world);
    let (ada, bob) = (stage.open(ada), stage.open(bob));
    (stage, ada, bob)
}

async fn listed(stage: &mut Stage, app: &App) -> Value {
    let lines = stage.run(app, json!("chats")).await;
    lines.into_iter().find(|it| it["title"] == "club").expect("the group is listed")
}

#[tokio::test(start_paused = true)]
async fn a_mention_that_an_edit_adds_is_unread_once_and_keeps_a_group_out_of_the_archive() {
    let (mut stage, ada, bob) = club();
    let chat = listed(&mut stage, &ada).await["chat"].clone();
    let sent = stage.run(&bob, json!({"send": {"chat": chat, "text": "lunch?"}})).await;
    let edit = |text| json!({"edit": {"to": {"chat": chat, "id": sent[0]["id"]}, "text": text}});
    let seq = listed(&mut stage, &ada).await["last"]["seq"].clone();
    for command in ["read", "mute", "archive"] {
        stage.run(&ada, json!({command: {"chat": chat}})).await;
    }
    let marks = |it: Value| (it["unread"].clone(), it["mention"]["seq"].clone());

    stage.run(&bob, edit("lunch, @ada?")).await;
    assert_eq!(marks(listed(&mut stage, &ada).await), (json!(1), seq.clone()));
    stage.run(&ada, json!({"seen": {"chat": chat, "from": seq, "seq": seq}})).await;
    assert_eq!(marks(listed(&mut stage, &ada).await), (json!(0), Value::Null));

    for text in ["lunch at noon, @ada?", "lunch at noon?"] {
        stage.run(&bob, edit(text)).await;
        let chat = listed(&mut stage, &ada).await;
        assert_eq!(chat["archived"], Value::Null, "{text}");
        assert_eq!(marks(chat), (json!(0), Value::Null), "{text}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_leaving_that_waits_is_in_the_list_and_the_status_until_it_is_called_off() {
    let (mut stage, _ada, bob) = club();
    let chat = listed(&mut stage, &bob).await["chat"].clone();
    let leaving = start(&bob, json!({"group": {"leave": {"chat": chat}}}));
    assert!(stage.run_until(60_000, |_| leaving.count("status", "pending") == 1).await);
    assert_eq!(listed(&mut stage, &bob).await["resigning"]["leaves"], true);
    assert_eq!(stage.run(&bob, json!("status")).await[0]["resigning"][0]["chat"], chat);

    stage.run(&bob, json!({"group": {"stay": {"chat": chat}}})).await;
    assert_eq!(listed(&mut stage, &bob).await["resigning"], Value::Null);
    assert_eq!(stage.run(&bob, json!("status")).await[0]["resigning"], Value::Null);
}
