//! Sends that wait for the cluster.

use std::time::Duration;

use anyhow::Result;
use lanternpost::stage::Home;
use lanternpost_app::{App, Credentials, Out};
use serde_json::{Value, json};

use crate::processes::job;
use crate::{World, copy, numbered, signal, watch, world};

const READY: Duration = Duration::from_secs(30);

#[test]
fn an_outage_has_its_own_code_and_keep_trying_outlasts_it_in_order() -> Result<()> {
    let World { mut stage, alice, bob, .. } = world()?;
    alice.run(&["group", "create", "club", "@bob"])?.done()?;
    bob.run(&["group", "leave", "club"])?.done()?;
    assert_eq!(bob.run(&["send", "club", "out", "--keep-trying"])?.field("code")?, "denied");
    alice.send("@bob", "before")?;
    let texts = numbered("patient", 3);
    let patient = ["send", "@bob", "--lines", "--keep-trying", "--timeout", "0.3"];

    stage.cluster.kill_together(&[0, 1])?;
    let no_majority = bob.run(&["send", "@alice", "never", "--timeout", "2"])?;
    assert_eq!((no_majority.code, no_majority.field("code")?), (3, "unavailable"));
    stage.cluster.kill(2)?;
    let mut waiting = alice.spawn(&patient)?;
    waiting.write(&(texts.join("\n") + "\n"))?;
    let no_network = alice.run(&["send", "@bob", "never", "--timeout", "2"])?;
    assert_eq!((no_network.code, no_network.field("code")?), (3, "unavailable"));
    stage.cluster.restart_all()?;
    stage.cluster.wait_ready(READY)?;
    assert_eq!(waiting.finish()?.done()?.column("status"), ["saved"; 3]);
    assert_eq!(bob.texts(&["history", "@alice", "--last", "4"])?[1..], texts);
    assert_eq!(bob.texts(&["history", "@alice"])?.len(), 4);
    Ok(())
}

#[test]
fn each_line_is_refused_in_an_outage_although_the_device_has_yet_to_find_its_group() -> Result<()> {
    let World { mut stage, alice, .. } = world()?;
    let made = alice.run(&["group", "create", "club", "@bob"])?.done()?;
    stage.cluster.kill_together(&[0, 1, 2])?;
    std::fs::remove_dir_all(alice.dir.join("cache"))?;
    for chat in [made.field("chat")?, "club"] {
        let sent = alice.run_with(&["send", chat, "--lines", "--timeout", "1"], "one\ntwo\n")?;
        assert_eq!(sent.column("code"), ["unavailable"; 2], "{sent:?}");
        assert_eq!(sent.code, 3);
    }
    Ok(())
}

#[test]
fn a_key_is_not_printed_as_refused_while_a_command_keeps_trying_it() -> Result<()> {
    let World { mut stage, alice, bob, .. } = world()?;
    alice.send("@bob", "before")?;
    stage.cluster.kill_together(&[0, 1, 2])?;
    let owner = alice.spawn(&["watch", "--after", "start"])?;
    owner.until(|line| line["event"] == "offline")?;
    let send = ["send", "@bob", "pay", "--key", "k", "--keep-trying", "--timeout", "4"];
    let sending = alice.spawn(&send)?;
    while alice.run(&["unsettled", "--no-sync"])?.done()?.lines.is_empty() {}
    signal(&sending, "STOP")?;
    stage.cluster.restart_all()?;
    stage.cluster.wait_ready(READY)?;
    owner.until(|line| line["event"] == "ready")?;
    while !alice.run(&["unsettled", "--no-sync"])?.done()?.lines.is_empty() {}
    let mut told = alice.run(&["sync"])?.done()?.lines;
    signal(&sending, "CONT")?;
    assert_eq!(sending.finish()?.done()?.field("status")?, "saved");
    told.extend(alice.run(&["sync"])?.done()?.lines);
    assert!(told.iter().all(|line| line["status"] != "refused"), "{told:?}");
    assert_eq!(bob.texts(&["sync"])?, ["before", "pay"]);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_message_is_not_printed_as_refused_while_the_page_will_try_it_again() -> Result<()> {
    let World { mut stage, alice, .. } = world()?;
    alice.send("@bob", "before")?;
    stage.cluster.kill_together(&[0, 1, 2])?;
    // This stands for a try of the page's that has ended unconfirmed.
    let doubtful = alice.run(&["send", "@bob", "pay", "--key", "k", "--timeout", "2"])?;
    assert_eq!(doubtful.field("status")?, "unconfirmed");
    let (id, app) = (doubtful.field("id")?, open(&alice).await?);
    run(&app, json!({"queue": {"id": id, "chat": "@bob", "text": "pay"}})).await?;
    stage.cluster.restart_all()?;
    stage.cluster.wait_ready(READY)?;
    let settled = || {
        let lines = alice.run(&["sync", "--timeout", "30"])?.done()?.lines.into_iter();
        let ends = lines.filter(|line| line["event"] == "settled" && line["id"] == id);
        anyhow::Ok(Vec::from_iter(ends.map(|line| line["status"].clone())))
    };
    assert!(settled()?.is_empty());
    run(&app, json!({"discard": {"id": id}})).await?;
    assert_eq!(settled()?, ["refused"]);
    Ok(())
}

async fn open(home: &Home) -> Result<App> {
    let command = home.command();
    let key = command.get_envs().find_map(|(name, key)| key.filter(|_| name == "LANTERNPOST_KEY"));
    let key = key.map(|key| key.to_string_lossy().into_owned().into());
    Ok(App::open(&home.dir, Credentials { key, ..Credentials::default() }, App::TIMEOUT).await?)
}

/// Runs a command as the page does.
async fn run(app: &App, command: Value) -> Result<Vec<Value>> {
    let (out, mut lines) = Out::channel();
    app.run(serde_json::from_value(command)?, out).await?;
    let mut all = Vec::new();
    while let Some(line) = lines.recv().await {
        all.push(serde_json::to_value(line)?);
    }
    Ok(all)
}

#[tokio::test(flavor = "multi_thread")]
async fn what_the_page_has_queued_outlasts_the_cache_and_is_saved_once() -> Result<()> {
    let World { stage, alice, bob, .. } = world()?;
    stage.sign_up("pest", "pest")?;
    alice.run(&["block", "pest"])?.done()?;
    let queue =
        |id: &str, chat, text| json!({"queue": {"id": id.repeat(32), "chat": chat, "text": text}});

    let app = open(&alice).await?;
    for command in [queue("1", "@pest", "no"), queue("2", "@bob", "hi"), queue("2", "@bob", "hi")] {
        run(&app, command).await?;
    }
    run(&app, json!({"keep_draft": {"chat": "@bob", "draft": {"text": "so far"}}})).await?;
    app.close().await;
    std::fs::remove_dir_all(alice.dir.join("cache"))?;
    alice.run(&["sync"])?.done()?;
    assert_eq!(alice.texts(&["unsent"])?, ["no", "hi"]);

    let app = open(&alice).await?;
    assert_eq!(run(&app, json!("drafts")).await?[0]["text"], "so far");
    let emptied = async {
        // The second time, the page has missed the answer to its first.
        for _ in 0..2 {
            run(&app, queue("2", "@bob", "hi")).await?;
            while !matches!(&run(&app, json!("unsent")).await?[..], [it] if it["status"] == "refused")
            {
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
        }
        anyhow::Ok(())
    };
    tokio::select! {
        emptied = tokio::time::timeout(READY, emptied) => emptied??,
        never = app.send_unsent() => match never {},
    }
    assert_eq!(bob.texts(&["sync"])?, ["hi"]);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_suspended_page_leaves_the_sending_to_another() -> Result<()> {
    let World { stage: _stage, alice, bob, .. } = world()?;
    let queue = |id: &str| json!({"queue": {"id": id.repeat(32), "chat": "@bob", "text": id}});
    let (page, bobs) = (job(&alice, &["ui"])?, watch(&bob)?);
    page.until(|line| line["event"] == "ready")?;
    let app = open(&alice).await?;
    // The page has the turn to send, since nothing else does yet.
    run(&app, queue("1")).await?;
    bobs.until(|line| line["text"] == "1")?;
    signal(&page, "TSTP")?;
    run(&app, queue("2")).await?;
    tokio::spawn(async move { app.send_unsent().await });
    let lines = bobs.until(|line| line.get("text").is_some())?;
    assert_eq!(lines[lines.len() - 1]["text"], "2");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn what_a_copy_of_a_home_still_has_queued_is_not_saved_again() -> Result<()> {
    let World { stage, alice, .. } = world()?;
    let (carol, _) = stage.sign_up("carol", "carol")?;
    let made = alice.run(&["group", "create", "club", "@bob"])?.done()?;
    let chat = made.field("chat")?;
    let app = open(&alice).await?;
    run(&app, json!({"queue": {"id": "1".repeat(32), "chat": chat, "text": "queued"}})).await?;
    app.close().await;
    let spare = tempfile::tempdir()?;
    copy(&alice.dir, &spare.path().join("home"))?;
    send_queued(&alice).await?;
    // The store itself knows only a device's last 256 ids.
    alice.run_with(&["send", chat, "--lines"], &numbered("later", 300).join("\n"))?.done()?;
    // Those who have the first copy would drop a second.
    alice.run(&["group", "add", chat, "@carol"])?.done()?;

    std::fs::remove_dir_all(&alice.dir)?;
    copy(&spare.path().join("home"), &alice.dir)?;
    send_queued(&alice).await?;
    alice.send(chat, "last")?;
    assert_eq!(carol.texts(&["history", chat])?, ["last"]);
    Ok(())
}

async fn send_queued(home: &Home) -> Result<()> {
    let app = open(home).await?;
    let emptied = async {
        while run(&app, json!("unsent")).await?.iter().any(|line| line.get("text").is_some()) {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
        anyhow::Ok(())
    };
    tokio::select! {
        emptied = tokio::time::timeout(READY, emptied) => emptied??,
        never = app.send_unsent() => match never {},
    }
    app.close().await;
    Ok(())
}
