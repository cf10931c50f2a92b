//! Groups, edits, search, and the settings that follow an account.

use anyhow::Result;
use lanternpost::stage::Home;
use serde_json::{Value, json};

use crate::{World, numbered, send_all, world};

fn chat(home: &Home, title: &str) -> Result<Value> {
    let chats = home.run(&["chats"])?.done()?.lines;
    Ok(chats.into_iter().find(|chat| chat["title"] == title).unwrap_or_default())
}

#[test]
fn members_read_from_their_joining_to_their_leaving() -> Result<()> {
    let World { stage, alice, bob, .. } = world()?;
    let (carol, _) = stage.sign_up("carol", "carol")?;
    let id =
        alice.run(&["group", "create", "book club", "@bob"])?.done()?.field("chat")?.to_owned();
    bob.send(&id, "one")?;
    assert_eq!(alice.run(&["group", "add", &id, "@carol"])?.done()?.field("chat")?, id);
    carol.send(&id, "two")?;
    assert_ne!(bob.run(&["group", "remove", &id, "@carol"])?.code, 0);
    bob.run(&["group", "leave", "book club"])?.done()?;
    alice.send(&id, "three")?;
    alice.run(&["group", "remove", &id, "@carol"])?.done()?;
    alice.send(&id, "four")?;
    assert_eq!(carol.run(&["send", &id, "still here?"])?.code, 3);
    assert_eq!(alice.texts(&["history", &id])?, ["one", "two", "three", "four"]);
    assert_eq!(bob.texts(&["history", &id])?, ["one", "two"]);
    assert_eq!(carol.texts(&["history", &id])?, ["two", "three"]);
    assert_eq!(chat(&bob, "book club")?["chat"], id);
    let log = |home: &Home| -> Result<String> {
        Ok(String::from_utf8(home.command().args(["group", "log", &id]).output()?.stdout)?)
    };
    let seen = "@alice added @carol\n@bob left\n@alice removed @carol\n";
    assert_eq!([log(&alice)?, log(&carol)?], [&format!("@alice added @bob\n{seen}"), seen]);
    Ok(())
}

#[test]
fn admins_are_appointed_and_dismissed_and_a_later_member_can_read_all_of_it() -> Result<()> {
    let World { stage, alice, bob, shares } = world()?;
    let (carol, _) = stage.sign_up("carol", "carol")?;
    let id = alice.run(&["group", "create", "club", "@bob"])?.done()?.field("chat")?.to_owned();
    assert_ne!(bob.run(&["group", "rename", &id, "mine"])?.code, 0);
    alice.run(&["group", "admin", "add", "club", "@bob"])?.done()?;
    bob.run(&["group", "rename", &id, "choir"])?.done()?;
    assert_ne!(bob.run(&["group", "admin", "remove", &id, "@alice"])?.code, 0);
    alice.run(&["group", "admin", "remove", &id, "@bob"])?.done()?;
    assert_ne!(bob.run(&["group", "add", &id, "@carol"])?.code, 0);
    crate::resign(&alice, &shares, &["group", "hand-over", "choir", "@bob"])?;
    bob.run(&["group", "add", &id, "@carol"])?.done()?;
    assert_eq!(alice.run(&["group", "vouch", &id, "@carol"])?.done()?.field("chat")?, id);

    assert_eq!(chat(&carol, "choir")?["chat"], id);
    let log = carol.command().args(["group", "log", &id, "--all"]).output()?.stdout;
    let story = [
        "@alice created the group",
        "@alice added @bob",
        "@alice made @bob an admin",
        "@bob renamed the group to \"choir\"",
        "@alice removed @bob as an admin",
        "@alice made @bob an admin",
        "@alice stepped down as an admin",
        "@bob added @carol",
    ];
    assert_eq!(Vec::from_iter(String::from_utf8(log)?.lines()), story);
    Ok(())
}

#[test]
fn a_rebuilt_device_finds_a_group_by_its_id_and_sends_there() -> Result<()> {
    let World { stage: _stage, alice, bob, .. } = world()?;
    let id = alice.run(&["group", "create", "club", "@bob"])?.done()?.field("chat")?.to_owned();
    bob.run(&["group", "leave", &id])?.done()?;
    alice.run(&["group", "add", &id, "@bob"])?.done()?;
    send_all(&bob, &id, &numbered("before", 300))?;
    let rebuild = || std::fs::remove_dir_all(bob.dir.join("cache"));
    rebuild()?;
    bob.send(&id, "cold")?;
    assert_eq!(alice.texts(&["history", &id, "--last", "2"])?, ["before 299", "cold"]);
    rebuild()?;
    let lost = bob.run(&["send", &"0".repeat(id.len()), "lost"])?;
    assert!(lost.code == 1 && lost.stderr.contains("knows no conversation"), "{}", lost.stderr);
    Ok(())
}

#[test]
fn a_new_device_knows_the_names_of_members_who_have_never_written() -> Result<()> {
    let World { stage, alice, .. } = world()?;
    alice.run(&["group", "create", "quiet", "@bob"])?.done()?;
    for (label, commands) in [("one", &["sync", "--no-sync chats"][..]), ("two", &["chats"])] {
        let device = stage.link("alice", label, &[&alice])?;
        let run = |command: &&str| device.run(&command.split(' ').collect::<Vec<_>>())?.done();
        let ran = commands.iter().map(run).collect::<Result<Vec<_>>>()?;
        assert_eq!(ran[commands.len() - 1].last()?["members"][1]["name"], "bob");
    }
    Ok(())
}

#[test]
fn replies_reactions_edits_and_deletions_end_the_same_everywhere() -> Result<()> {
    let World { stage, alice, bob, .. } = world()?;
    let (typo, regret) = (alice.send("@bob", "lunch at teh pier")?, alice.send("@bob", "regret")?);
    send_all(&alice, "@bob", &numbered("filler", 600))?;
    assert_eq!(bob.texts(&["sync"])?.len(), 602);
    bob.run(&["reply", "@alice", &typo[24..], "where?"])?.done()?;
    bob.run(&["react", "@alice", &typo, "👍"])?.done()?;
    assert_eq!(bob.run(&["edit", "@alice", &typo, "forged"])?.code, 1);
    alice.run(&["edit", "@bob", &typo, "Lunch at the CAFÉ"])?.done()?;
    alice.run(&["delete", "@bob", &regret])?.done()?;
    let news = bob.run(&["sync"])?.done()?;
    assert_eq!((news.column("event").join(" "), news.texts()), ("edited retracted".into(), vec![]));

    let history = bob.run(&["history", "@alice"])?.done()?.lines;
    assert_eq!(
        (&history[0]["text"], &history[0]["edited"]),
        (&json!("Lunch at the CAFÉ"), &json!(true))
    );
    assert_eq!(history[0]["reactions"], json!([{"from": "bob", "emoji": "👍"}]));
    assert_eq!((&history[1]["event"], history[1].get("text")), (&json!("deleted"), None));
    assert_eq!(history[602]["reply_to"]["excerpt"], "Lunch at the CAFÉ");
    let laptop = stage.link("alice", "laptop", &[&alice])?;
    for home in [&alice, &laptop] {
        assert_eq!(home.run(&["history", "@bob"])?.done()?.lines, history);
    }
    assert_eq!(laptop.run(&["export"])?.done()?.lines[1..], history);

    assert_eq!(bob.texts(&["search", "café", "lun"])?, ["Lunch at the CAFÉ"]);
    assert!(
        bob.texts(&["search", "regret"])?.is_empty() && bob.texts(&["search", "pier"])?.is_empty()
    );
    assert_eq!(bob.texts(&["search", "filler", "--limit", "2"])?, ["filler 599", "filler 598"]);
    let seq = history[300]["seq"].to_string();
    assert_eq!(
        bob.run(&["history", "@alice", "--before", &seq, "--last", "280"])?.lines,
        history[20..300]
    );
    assert_eq!(
        bob.run(&["history", "@alice", "--after", &seq, "--first", "280"])?.lines,
        history[301..581]
    );
    Ok(())
}

#[test]
fn read_marks_contacts_and_blocks_reach_other_devices_and_survive_recovery() -> Result<()> {
    let World { stage, alice, bob, shares } = world()?;
    let (laptop, (pest, _)) =
        (stage.link("alice", "laptop", &[&alice])?, stage.sign_up("pest", "pest")?);
    bob.send("@alice", "hello")?;
    pest.send("@alice", "buy now")?;
    assert_eq!(alice.texts(&["sync"])?.len(), 2);
    assert_eq!(alice.run(&["requests"])?.done()?.column("title"), ["@pest", "@bob"]);
    alice.run(&["accept", "@bob"])?.done()?;
    alice.run(&["read", "@bob"])?.done()?;
    alice.run(&["block", "@pest"])?.done()?;
    let number = alice.run(&["safety", "@bob", "--verify"])?.done()?.column("safety_number");
    assert_eq!(bob.run(&["safety", "@alice"])?.done()?.column("safety_number"), number);
    bob.send("@alice", "unread")?;
    pest.send("@alice", "last chance")?;
    assert_eq!(alice.texts(&["sync"])?, ["unread"]);

    let agrees = |home: &Home| -> Result<()> {
        assert_eq!(home.run(&["chats"])?.done()?.column("title"), ["@bob"]);
        let chat = chat(home, "@bob")?;
        assert_eq!((&chat["unread"], &chat["request"]), (&json!(1), &json!(false)));
        assert_eq!(
            home.run(&["contact", "list"])?.done()?.column("standing"),
            ["verified", "blocked"]
        );
        assert!(home.texts(&["search", "buy"])?.is_empty());
        Ok(())
    };
    agrees(&laptop)?;
    let (recovered, ran) = stage.join("recovered", &["recover"], &shares.join("\n"))?;
    ran.done()?;
    agrees(&recovered)?;
    recovered.run(&["unblock", "@pest"])?.done()?;
    assert_eq!(recovered.texts(&["history", "@pest"])?, ["buy now", "last chance"]);
    Ok(())
}

#[test]
fn only_accepting_adding_or_unblocking_ends_a_block() -> Result<()> {
    let World { stage: _stage, alice, bob, .. } = world()?;
    alice.run(&["block", "@bob"])?.done()?;
    assert_eq!(alice.run(&["contact", "remove", "@bob"])?.done()?.field("standing")?, "blocked");
    assert!(alice.run(&["safety", "@bob", "--verify"])?.stderr.contains("unblock"));
    bob.send("@alice", "still blocked?")?;
    assert!(alice.texts(&["sync"])?.is_empty());
    assert_eq!(alice.run(&["contact", "add", "@bob"])?.done()?.field("standing")?, "contact");
    Ok(())
}

#[test]
fn search_finds_letters_whose_case_depends_on_their_place() -> Result<()> {
    let World { stage: _stage, alice, .. } = world()?;
    send_all(&alice, "@bob", &["το οδόστρωμα".into(), "Hauptstraße".into()])?;
    assert_eq!(alice.texts(&["search", "ΟΔΌΣ"])?, ["το οδόστρωμα"]);
    assert_eq!(alice.texts(&["search", "STRASSE"])?, ["Hauptstraße"]);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn the_start_of_an_id_which_messages_share_names_none_of_them() -> Result<()> {
    use lanternpost_client::{
        ChatCommand, Client, Command, MessageId, Options, Outgoing, SendId, SignUp,
    };
    let World { stage, alice, .. } = world()?;
    let cluster = lanternpost_app::read_cluster_file(&stage.cluster.cluster_file())?;
    let carol = Client::open(Options::memory(cluster), |_| {})?;
    carol.sign_up(SignUp::new("carol", "device")).await?;
    // Ids begin with the time. One in 256 also ends as its first eight digits do.
    for end in [[0x11, 0x11], [0x11, 0x22]] {
        let mut id = MessageId([0x22; 16]);
        id.0[14..].copy_from_slice(&end);
        let send =
            ChatCommand::Submit(Outgoing::new("@alice".parse()?, SendId::Callers(id), "hi".into()));
        carol.call(Command::Chat(send)).await?;
    }
    assert_eq!(alice.run(&["react", "@carol", "22222222", "👍"])?.code, 1);
    alice.run(&["react", "@carol", "22221122", "👍"])?.done().map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn content_of_an_unknown_kind_is_a_placeholder_between_texts() -> Result<()> {
    use lanternpost_client::{Client, Content, Options, SendStatus, SignUp};
    let World { stage, alice, .. } = world()?;
    let cluster = lanternpost_app::read_cluster_file(&stage.cluster.cluster_file())?;
    let newer = Client::open(Options::memory(cluster), |_| {})?;
    newer.sign_up(SignUp::new("newer", "device")).await?;
    let garbled = Content::App { kind: Content::FIRST_APP_KIND, bytes: vec![0xff; 9] };
    for content in ["one".into(), Content::App { kind: 200, bytes: vec![1] }, garbled, "two".into()]
    {
        assert_eq!(newer.send("@alice".parse()?, content).await?.status, SendStatus::Saved);
    }
    for args in [&["sync"][..], &["history", "@newer"]] {
        let lines = alice.run(args)?.done()?.lines;
        let said: Vec<_> =
            lines.iter().map(|line| line.get("text").unwrap_or(&line["event"])).collect();
        assert_eq!(said, ["one", "unreadable", "unreadable", "two"]);
    }
    Ok(())
}

#[test]
fn a_verified_safety_number_outlasts_a_block() -> Result<()> {
    let World { stage, alice, .. } = world()?;
    let after_a_block = |home: &lanternpost::stage::Home, ending: &[&str]| -> Result<String> {
        alice.run(&["block", "@bob"])?.done()?;
        Ok(home.run(&[ending, &["@bob"]].concat())?.done()?.field("standing")?.to_owned())
    };
    alice.run(&["safety", "@bob", "--verify"])?.done()?;
    assert_eq!(after_a_block(&alice, &["unblock"])?, "verified");
    let tablet = stage.link("alice", "tablet", &[&alice])?;
    assert_eq!(after_a_block(&tablet, &["contact", "add"])?, "verified");
    alice.run(&["contact", "remove", "@bob"])?.done()?;
    assert_eq!(after_a_block(&alice, &["unblock"])?, "stranger");
    Ok(())
}

#[test]
fn a_returned_members_sync_prints_a_missed_deletion_once() -> Result<()> {
    let World { stage, alice, bob, .. } = world()?;
    alice.run(&["group", "create", "orders", "@bob"])?.done()?;
    let id = alice.send("orders", "the door code")?;
    assert_eq!(bob.texts(&["sync"])?, ["the door code"]);
    alice.run(&["group", "remove", "orders", "@bob"])?.done()?;
    alice.run(&["delete", "orders", &id])?.done()?;
    alice.run(&["group", "add", "orders", "@bob"])?.done()?;
    let news = bob.run(&["sync"])?.done()?;
    let fields = ["event", "change", "target"].map(|it| news.column(it).join(" "));
    assert_eq!(fields, ["revised", "retracted", &id]);
    for home in [&stage.link("bob", "laptop", &[&bob])?, &bob] {
        assert!(home.run(&["sync"])?.done()?.column("target").is_empty());
    }
    Ok(())
}
