//! Everyday features through the two libraries, with the command line at the other end.

use anyhow::{Context, Result, ensure};
use lanternpost_app::{App, Credentials, Out, Outcome};
use lanternpost_client::{ChatEvent, ChatRef, Client, Event, Options, SignUp, mentions};
use serde_json::{Value, json};

use crate::{World, world};

async fn run(app: &App, command: Value) -> Result<()> {
    let (out, mut lines) = Out::channel();
    let reading = async { while lines.recv().await.is_some() {} };
    let (outcome, ()) = tokio::join!(app.run(serde_json::from_value(command)?, out), reading);
    ensure!(outcome? == Outcome::Done);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn the_app_crate_forwards_and_sets_flags_and_a_profile() -> Result<()> {
    let World { stage, alice, bob, shares } = world()?;
    let id = bob.send("@alice", "pass it on")?;
    let command = alice.command();
    let key = command.get_envs().find(|it| it.0 == "LANTERNPOST_KEY").and_then(|it| it.1?.to_str());
    let keys = Credentials { key: key.map(|it| it.to_owned().into()), ..Credentials::default() };
    let app = App::open(&alice.dir, keys, 6 * App::TIMEOUT).await?;
    run(&app, json!({"profile": {"set": {"name": "Αλίκη"}}})).await?;
    run(&app, json!({"forward": {"message": {"chat": "@bob", "id": id}, "to": "@bob"}})).await?;
    for flag in ["mute", "pin", "archive"] {
        run(&app, json!({flag: {"chat": "@bob"}})).await?;
    }
    run(&app, json!({"sync": {}})).await?;
    app.close().await;

    let copy = bob.run(&["history", "@alice"])?.done()?;
    assert_eq!([copy.field("text")?, copy.field("display_name")?], ["pass it on", "Αλίκη"]);
    let (heir, _) = stage.join("heir", &["recover"], &shares.join("\n"))?;
    let chat = heir.run(&["chats"])?.done()?.last()?.clone();
    assert_eq!(["muted", "pinned", "archived"].map(|it| chat[it] == true), [true; 3]);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn the_client_crate_finds_a_mention_and_trades_receipts_and_typing() -> Result<()> {
    let World { stage, alice, .. } = world()?;
    let cluster = lanternpost_app::read_cluster_file(&stage.cluster.cluster_file())?;
    let (wake, mut woken) = tokio::sync::watch::channel(());
    let bot = Client::open(Options::memory(cluster), move |event| {
        if matches!(event, Event::Chat(ChatEvent::Activity(_))) {
            wake.send_replace(());
        }
    })?
    .with_timeout(6 * App::TIMEOUT);
    bot.sign_up(SignUp::new("bot", "server")).await?;
    alice.send("@bot", "are you there, @Bot?")?;
    bot.sync().await?;
    let asked =
        bot.history(ChatRef::Name("alice".into()), 0, 1).await?.pop().context("none came")?;
    assert!(asked.content.text().is_some_and(|text| mentions(text, "bot")));

    let following = alice.spawn(&["receipts", "@bot", "--follow"])?;
    following.until(|line| line["current"] == true)?;
    assert_eq!(bot.send_receipts(vec![(asked.chat, asked.seq)]).await?, []);
    bot.send_typing(asked.chat, true).await?;
    following
        .until(|line| line["receipts"][0]["read"] == asked.seq && line["typing"][0] == "bot")?;

    assert!(bot.activity(asked.chat, true).await?.is_current);
    alice.run(&["typing", "@bot"])?.done()?;
    while bot.activity(asked.chat, false).await?.typing != [asked.account] {
        tokio::time::timeout(6 * App::TIMEOUT, woken.changed()).await??;
    }
    Ok(())
}
