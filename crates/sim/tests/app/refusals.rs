//! What the app refuses, and what it says then.

use lanternpost_app::{Error, Out};
use lanternpost_node::AccountLimits;
use lanternpost_sim::World;
use serde_json::json;

use crate::stage::Stage;

#[tokio::test(start_paused = true)]
async fn a_waiting_edit_of_an_unread_message_replaces_no_later_edit() {
    for (is_edited, text) in [(true, "at 7"), (false, "at 6")] {
        let mut world = World::new(1, 3);
        let [phone, _] = ["ada", "bob"].map(|name| world.sign_up(name).0);
        let laptop = world.link(&[phone]);
        world.stop(laptop);
        world.say(phone, "@bob", "at 5");
        let said = world.history(phone, "@bob").remove(0);
        (1..=3).for_each(|node| world.set_reachable(node, false));
        let mut stage = Stage::new(world);
        let (laptop, phone) = (stage.open(laptop), stage.open(phone));
        let edit = json!({"seq": said.seq, "id": said.id});
        let queue = json!({"id": "1".repeat(32), "chat": said.chat, "text": "at 6", "edit": edit});
        stage.run(&laptop, json!({"queue": queue})).await;
        (1..=3).for_each(|node| stage.world.set_reachable(node, true));
        stage.run_for(10_000).await;
        if is_edited {
            let to = json!({"chat": "@bob", "id": said.id});
            stage.run(&phone, json!({"edit": {"to": to, "text": "at 7"}})).await;
        }
        let sending = tokio::spawn(async move { laptop.send_unsent().await });
        stage.run_for(15_000).await;
        sending.abort();
        let history = stage.run(&phone, json!({"history": {"chat": "@bob"}})).await;
        assert_eq!(history.last().expect("there is a message")["text"], text);
    }
}

#[tokio::test(start_paused = true)]
async fn a_read_mark_that_a_limit_refuses_names_the_limit() {
    let mut world = World::new(2, 3);
    let [ada, bob] = ["ada", "bob"].map(|name| world.sign_up(name).0);
    world.say(bob, "@ada", "hello");
    let limits = AccountLimits { total_bytes: 1, ..Default::default() };
    (1..=3).for_each(|node| world.operate(node, move |node| node.set_account_limits(limits)));
    let mut stage = Stage::new(world);
    let app = stage.open(ada);
    stage.run(&app, json!({"sync": {}})).await;
    let (out, _lines) = Out::channel();
    let read = serde_json::from_value(json!({"read": {"chat": "@bob"}})).expect("it is a command");
    let reading = tokio::spawn(async move { app.run(read, out).await });
    assert!(stage.run_until(60_000, |_| reading.is_finished()).await);
    let ended = reading.await.expect("it does not panic");
    assert!(matches!(ended, Err(Error::Restricted(_))), "{ended:?}");
}

#[tokio::test(start_paused = true)]
async fn a_muted_group_is_accepted_by_its_id() {
    let mut world = World::new(3, 3);
    let [ada, bob, _] = ["ada", "bob", "cyd"].map(|name| world.sign_up(name).0);
    let mut stage = Stage::new(world);
    let (ada, bob) = (stage.open(ada), stage.open(bob));
    stage.run(&bob, json!({"block": {"name": "ada"}})).await;
    let create = json!({"group": {"create": {"name": "club", "people": ["bob", "cyd"]}}});
    let chat = stage.run(&ada, create).await.remove(0)["chat"].take();
    stage.run(&bob, json!({"accept": {"chat": chat}})).await;
}
