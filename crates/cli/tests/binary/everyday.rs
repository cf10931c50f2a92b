//! Small things that people and their scripts run into.

use std::fs;

use anyhow::Result;
use lanternpost::stage::Running;

use crate::{World, send_all, signal, watch, world};

#[test]
fn a_secret_that_is_set_and_empty_makes_no_home() -> Result<()> {
    let World { stage, .. } = world()?;
    let home = stage.home("carol");
    for name in ["LANTERNPOST_KEY", "LANTERNPOST_KEY_FILE", "LANTERNPOST_PASSPHRASE"] {
        let mut sign_up = home.command();
        sign_up.env_remove("LANTERNPOST_KEY").env(name, "").args(["--json", "signup", "carol"]);
        let ran = Running::start(sign_up.arg("--cluster").arg(stage.cluster.cluster_file()))?;
        assert_eq!(ran.finish()?.code, 1, "{name}");
        assert!(!home.dir.join("key.json").exists());
    }
    Ok(())
}

#[test]
fn unblocking_brings_back_an_accepted_chat_and_its_unread_count() -> Result<()> {
    let World { stage: _stage, alice, bob, .. } = world()?;
    bob.send("@alice", "hello")?;
    alice.run(&["accept", "@bob"])?.done()?;
    let before = alice.run(&["chats"])?.done()?.lines;
    alice.run(&["block", "bob"])?.done()?;
    assert_eq!(alice.run(&["unblock", "bob"])?.done()?.field("standing")?, "contact");
    assert_eq!(alice.run(&["chats"])?.done()?.lines, before);
    Ok(())
}

#[test]
fn a_contact_that_is_removed_while_blocked_stays_blocked_and_does_not_come_back() -> Result<()> {
    let World { stage, alice, .. } = world()?;
    alice.run(&["safety", "bob", "--verify"])?.done()?;
    alice.run(&["block", "bob"])?.done()?;
    alice.run(&["contact", "remove", "bob"])?.done()?;
    let laptop = stage.link("alice", "laptop", &[&alice])?;
    for home in [&alice, &laptop] {
        assert_eq!(home.run(&["contact", "list"])?.done()?.column("standing"), ["blocked"]);
    }
    assert_eq!(laptop.run(&["unblock", "bob"])?.done()?.field("standing")?, "stranger");
    Ok(())
}

#[test]
fn search_ignores_unicode_form_and_says_when_there_is_more() -> Result<()> {
    let World { stage: _stage, alice, .. } = world()?;
    send_all(&alice, "@bob", &["cafe\u{301}".into(), "caf\u{e9} in \u{130}stanbul".into()])?;
    assert_eq!(alice.texts(&["search", "istanbul", "cafe\u{301}"])?.len(), 1);
    for (limit, has_more) in [("1", true), ("2", false)] {
        let found = alice.run(&["search", "CAF\u{c9}", "--limit", limit])?.done()?;
        assert_eq!(found.lines.len().to_string(), limit);
        assert_eq!(found.stderr.contains("--limit"), has_more);
    }
    Ok(())
}

#[test]
fn commands_find_the_owner_after_its_socket_or_its_lock_file_is_cleaned_away() -> Result<()> {
    let World { stage: _stage, alice, .. } = world()?;
    let (_owner, lock) = (watch(&alice)?, alice.dir.join("owner"));
    fs::remove_dir_all(fs::read_to_string(&lock)?)?;
    alice.send("@bob", "with no folder")?;
    fs::remove_file(fs::read_to_string(&lock)? + "/socket")?;
    alice.send("@bob", "with no socket")?;
    fs::remove_file(&lock)?;
    alice.send("@bob", "with no lock file").map(drop)
}

#[test]
fn a_declined_link_ends_its_wait_and_can_be_asked_for_again() -> Result<()> {
    let World { stage, alice, .. } = world()?;
    let second = stage.link("alice", "second", &[&alice])?;
    stage.link("alice", "third", &[&alice])?;
    let cluster = stage.cluster.cluster_file();
    for (answer, code) in [("decline", 3), ("decline", 3), ("sign", 0)] {
        let link = ["link", "alice", "--cluster", &cluster.to_string_lossy()];
        let linking = stage.home("fourth").spawn(&link)?;
        let offer = linking.until(|line| line["code"].is_string())?.remove(0);
        let pending = alice.run(&["device", "approve", offer["code"].as_str().expect("a code")])?;
        second.run(&["proposal", answer, pending.field("proposal")?])?.done()?;
        assert_eq!(linking.finish()?.code, code);
    }
    Ok(())
}

#[test]
fn a_renamed_device_answers_to_both_labels_and_the_log_has_names_and_dates() -> Result<()> {
    let World { stage, alice, .. } = world()?;
    let phone = stage.link("alice", "phone", &[&alice])?;
    phone.run(&["device", "rename", "T\u{e9}l"])?.done()?;
    assert!(alice.run(&["device", "list"])?.done()?.column("label").contains(&"T\u{e9}l".into()));
    for label in ["te\u{301}l", "phone"] {
        let preview = alice.run(&["device", "remove", label, "--dry-run"])?.done()?;
        assert_eq!(preview.last()?["removes"][0]["device"], phone.device()?);
    }
    alice.run(&["device", "remove", "phone"])?.done()?;
    let log = alice.run(&["device", "log"])?.done()?;
    assert!(log.lines.iter().all(|line| line["at_ms"].is_u64()), "{log:?}");
    let text = String::from_utf8(alice.command().args(["device", "log"]).output()?.stdout)?;
    let removal = format!(
        "remove {:.8} (T\u{e9}l), signed by {:.8} (alice)",
        phone.device()?,
        alice.device()?
    );
    assert!(text.contains(&removal), "{text}");
    Ok(())
}

#[test]
fn a_wrong_cluster_file_and_a_stopped_page_say_what_to_do() -> Result<()> {
    let World { stage, alice, .. } = world()?;
    let wrong = alice.dir.join("key.json");
    let ran = stage.home("new").run(&["link", "alice", "--cluster", &wrong.to_string_lossy()])?;
    assert!(ran.stderr.contains("not a cluster file") && !ran.stderr.contains("column"), "{ran:?}");
    let page = alice.spawn(&["ui"])?;
    page.until(|line| line["event"] == "ready")?;
    signal(&page, "INT")?;
    let said = page.finish()?.done()?.stderr;
    assert!(said.contains(&format!("lanternpost ui --home {}", alice.dir.display())), "{said}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_device_can_rename_no_other() -> Result<()> {
    use lanternpost_client::{Client, Content, DeviceId, Options};
    let World { stage, alice, .. } = world()?;
    let cluster = lanternpost_app::read_cluster_file(&stage.cluster.cluster_file())?;
    let stolen = Client::open(Options::memory(cluster), |_| {})?;
    alice.run(&["device", "approve", &stolen.link("alice", "phone").await?.code])?.done()?;
    for device in [stolen.joined().await?.device, alice.device()?.parse::<DeviceId>()?] {
        // A note, of a setting, of a label.
        let bytes = [&[2, 3], &device.0[..], b"\x01x"].concat();
        let rename = Content::App { kind: Content::FIRST_APP_KIND, bytes };
        stolen.send("@alice".parse()?, rename).await?;
    }
    alice.run(&["sync"])?.done()?;
    let mut labels = alice.run(&["device", "list"])?.done()?.column("label");
    labels.sort();
    assert_eq!(labels, ["alice", "x"]);
    Ok(())
}

#[test]
fn new_keys_do_not_change_the_order_of_chats() -> Result<()> {
    let World { stage: _stage, alice, bob, shares } = world()?;
    alice.run(&["group", "create", "empty", "@bob"])?.done()?;
    alice.send("@bob", "hi")?;
    // It ends only once every conversation has a new key.
    let mut replacing = alice.spawn(&["shares", "replace"])?;
    replacing.write(&shares[..2].join("\n"))?;
    replacing.finish()?.done()?;
    for home in [&alice, &bob] {
        assert_eq!(home.run(&["chats"])?.done()?.column("title")[1], "empty");
    }
    Ok(())
}

#[test]
fn export_of_one_group_knows_that_a_friend_made_it() -> Result<()> {
    let World { stage: _stage, alice, bob, .. } = world()?;
    alice.send("@bob", "hello")?;
    bob.run(&["group", "create", "club", "alice"])?.done()?;
    assert_eq!(alice.run(&["export", "club"])?.done()?.lines[0]["request"], false);
    Ok(())
}

#[test]
fn a_replaced_reaction_is_never_printed_after_the_one_that_stands() -> Result<()> {
    let World { stage, alice, bob, .. } = world()?;
    let laptop = stage.link("alice", "laptop", &[&alice])?;
    alice.run(&["group", "create", "club", "bob"])?.done()?;
    for _ in 0..3 {
        let poll = alice.run(&["send", "club", "lunch?"])?.done()?.field("id")?.to_owned();
        bob.run(&["sync"])?.done()?;
        alice.send("@bob", "the next reaction waits for this")?;
        alice.run(&["react", "club", &poll, "👍"])?.done()?;
        laptop.run(&["react", "club", &poll, "👎"])?.done()?;
        let lines = bob.run(&["sync"])?.done()?.lines;
        let last = lines.iter().rfind(|line| line["event"] == "reaction");
        assert_eq!(last.and_then(|line| line["value"].as_str()), Some("👎"));
    }
    Ok(())
}

#[test]
fn a_block_neither_hides_a_deletion_for_good_nor_lets_a_send_read_what_it_hides() -> Result<()> {
    let World { stage, alice, bob, .. } = world()?;
    let (carol, _) = stage.sign_up("carol", "carol")?;
    bob.run(&["group", "create", "club", "alice", "carol"])?.done()?;
    alice.run(&["accept", "club"])?.done()?;
    carol.run(&["accept", "club"])?.done()?;
    let id = alice.run(&["send", "club", "regretted"])?.done()?.field("id")?.to_owned();
    assert_eq!(bob.texts(&["sync"])?, ["regretted"]);
    bob.run(&["block", "alice"])?.done()?;
    alice.run(&["delete", "club", &id])?.done()?;
    let id = alice.run(&["send", "club", "hidden"])?.done()?.field("id")?.to_owned();
    alice.run(&["edit", "club", &id, "still hidden"])?.done()?;
    carol.send("club", "shown")?;
    assert_eq!(bob.texts(&["sync"])?, ["shown"]);
    bob.send("club", "an answer")?;
    bob.run(&["unblock", "alice"])?.done()?;
    let synced = bob.run(&["sync"])?.done()?;
    assert!(synced.lines.iter().all(|it| it["event"] != "edited"), "a hidden text was printed");
    let is_told = synced.lines.iter().any(|it| it["event"] == "retracted");
    let unread = bob.run(&["export", "club"])?.done()?.lines[0]["unread"].as_u64();
    assert_eq!((is_told, unread), (true, Some(1)));
    Ok(())
}

#[test]
fn a_send_from_a_cache_that_was_built_during_a_block_reads_nothing_hidden() -> Result<()> {
    // The second is more than a send looks at.
    for shown in [1, 300] {
        let World { stage, alice, bob, .. } = world()?;
        let (carol, _) = stage.sign_up("carol", "carol")?;
        let created = bob.run(&["group", "create", "club", "alice", "carol"])?.done()?;
        let club = created.field("chat")?;
        bob.run(&["block", "alice"])?.done()?;
        alice.send(club, "hidden")?;
        bob.run(&["sync"])?.done()?;
        fs::remove_dir_all(bob.dir.join("cache"))?;
        bob.run(&["sync"])?.done()?;
        send_all(&carol, club, &crate::numbered("shown", shown))?;
        assert_eq!(bob.texts(&["sync"])?.len(), shown);
        bob.send(club, "an answer")?;
        bob.run(&["unblock", "alice"])?.done()?;
        assert_eq!(bob.run(&["export", club])?.done()?.lines[0]["unread"], 1, "after {shown}");
    }
    Ok(())
}
