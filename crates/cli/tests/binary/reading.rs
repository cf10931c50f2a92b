//! What `sync` and `watch` print, and what they count as shown.

use anyhow::Result;
use lanternpost::stage::Home;

use crate::{World, numbered, send_all, world};

#[test]
fn text_that_a_later_edit_has_replaced_is_not_printed() -> Result<()> {
    let World { stage: _stage, alice, bob, .. } = world()?;
    let id = alice.send("@bob", "hello")?;
    for text in ["the door code", "wrong chat"] {
        alice.run(&["edit", "@bob", &id, text])?.done()?;
    }
    bob.run(&["chats"])?.done()?;
    for args in [&["sync"][..], &["sync", "--after", "start"]] {
        assert_eq!(bob.run(args)?.done()?.column("value"), ["wrong chat"]);
    }
    Ok(())
}

#[test]
fn news_of_the_account_waits_for_a_reader_that_can_print_it() -> Result<()> {
    let World { stage, alice, .. } = world()?;
    let laptop = stage.link("alice", "laptop", &[&alice])?;
    laptop.run(&["sync"])?.done()?;
    stage.link("alice", "tablet", &[&alice, &laptop])?;
    alice.run(&["rotate"])?.done()?;
    let closed = std::io::pipe()?.1;
    laptop.command().arg("sync").stdout(closed).status()?;
    let changes = laptop.run(&["sync"])?.done()?.column("change");
    assert!(changes.iter().any(|change| change.contains("tablet")), "{changes:?}");
    assert!(laptop.run(&["sync"])?.done()?.lines.is_empty());
    Ok(())
}

#[test]
fn news_that_a_watch_hears_in_an_outage_is_printed() -> Result<()> {
    let World { mut stage, alice, .. } = world()?;
    let laptop = stage.link("alice", "laptop", &[&alice])?;
    laptop.run(&["sync"])?.done()?;
    // The owner takes the change in while the second `watch` is suspended.
    let owner = laptop.spawn(&["watch", "--after", "start"])?;
    owner.until(|line| line["event"] == "ready")?;
    let watch = crate::watch(&laptop)?;
    crate::signal(&watch, "STOP")?;
    alice.run(&["rotate"])?.done()?;
    laptop.run(&["sync", "--after", "start"])?.done()?;
    stage.cluster.kill_together(&[0, 1, 2])?;
    crate::signal(&watch, "CONT")?;
    watch.until(|line| line["event"] == "account").map(drop)
}

#[test]
fn a_returning_device_judges_messages_by_the_latest_blocks() -> Result<()> {
    let World { stage, alice, bob, .. } = world()?;
    let club = alice.run(&["group", "create", "club", "@bob"])?.done()?.field("chat")?.to_owned();
    let laptop = stage.link("alice", "laptop", &[&alice])?;
    laptop.run(&["sync"])?.done()?;
    for (change, expected) in [("block", 0), ("unblock", 1)] {
        // The setting lies at the end of a backlog, and the message is the latest news.
        send_all(&alice, "@alice", &numbered("note", 6000))?;
        alice.run(&[change, "bob"])?.done()?;
        bob.send(&club, change)?;
        let shown = laptop.texts(&["sync"])?;
        assert_eq!(shown.iter().filter(|text| *text == change).count(), expected, "{change}");
    }
    Ok(())
}

#[test]
fn a_message_is_not_passed_over_for_a_block_that_cannot_be_confirmed() -> Result<()> {
    let World { mut stage, alice, bob, .. } = world()?;
    let club = alice.run(&["group", "create", "club", "@bob"])?.done()?.field("chat")?.to_owned();
    alice.run(&["block", "bob"])?.done()?;
    bob.send(&club, "wanted after all")?;
    alice.run(&["chats"])?.done()?;
    stage.cluster.kill_together(&[0, 1, 2])?;
    let offline = alice.run(&["sync", "--timeout", "1"])?;
    assert_eq!((offline.code, offline.texts()), (4, Vec::new()));
    stage.cluster.restart_all()?;
    alice.run(&["unblock", "bob", "--timeout", "60"])?.done()?;
    assert_eq!(alice.texts(&["sync"])?, ["wanted after all"]);
    Ok(())
}

#[test]
fn a_message_is_not_printed_while_a_new_block_may_be_out_of_reach() -> Result<()> {
    let World { mut stage, alice, bob, .. } = world()?;
    let laptop = stage.link("alice", "laptop", &[&alice])?;
    let (cy, _) = stage.sign_up("cy", "cy")?;
    bob.send("@alice", "unwanted")?;
    cy.send("@alice", "wanted")?;
    laptop.run(&["chats"])?.done()?;
    alice.run(&["block", "bob"])?.done()?;
    stage.cluster.kill_together(&[0, 1, 2])?;
    let offline = laptop.run(&["sync", "--timeout", "1"])?;
    assert_eq!((offline.code, offline.texts()), (4, Vec::new()));
    stage.cluster.restart_all()?;
    assert_eq!(laptop.texts(&["sync", "--timeout", "60"])?, ["wanted"]);
    Ok(())
}

#[test]
fn a_removed_device_prints_no_message_that_a_later_block_may_hide() -> Result<()> {
    let World { stage, alice, bob, .. } = world()?;
    let laptop = stage.link("alice", "laptop", &[&alice])?;
    bob.send("@alice", "unwanted")?;
    laptop.run(&["chats"])?.done()?;
    alice.run(&["device", "remove", &laptop.device()?])?.done()?;
    alice.run(&["block", "bob"])?.done()?;
    let sync = laptop.run(&["sync", "--timeout", "60"])?;
    assert_eq!((sync.code, sync.texts()), (3, Vec::new()));
    assert_eq!(laptop.texts(&["history", "@bob", "--no-sync"])?, ["unwanted"]);
    Ok(())
}

#[test]
fn nothing_is_called_done_from_a_view_that_may_be_old() -> Result<()> {
    let World { mut stage, alice, bob, .. } = world()?;
    let laptop = stage.link("alice", "laptop", &[&alice])?;
    bob.send("@alice", "hello")?;
    laptop.run(&["block", "bob"])?.done()?;
    alice.run(&["unblock", "bob"])?.done()?;
    // With `--no-sync` too, the laptop does not go by what it last saw.
    laptop.run(&["block", "bob", "--no-sync"])?.done()?;
    assert_eq!(alice.run(&["contact", "list"])?.done()?.column("standing"), ["blocked"]);
    alice.run(&["unblock", "bob"])?.done()?;

    stage.cluster.kill_together(&[0, 1, 2])?;
    for (home, args) in [(&laptop, &["block", "bob"][..]), (&alice, &["unblock", "bob"])] {
        let ran = home.run(&[args, &["--timeout", "2"]].concat())?;
        assert!([3, 4].contains(&ran.code) && ran.lines.is_empty(), "{ran:?}");
    }
    let export = alice.run(&["export", "--timeout", "1"])?;
    assert_eq!((export.code, export.texts()), (4, vec!["hello".to_owned()]));
    alice.run(&["export", "--no-sync"])?.done().map(drop)
}

#[test]
fn an_edit_that_loads_before_its_message_still_counts() -> Result<()> {
    let World { stage, alice, .. } = world()?;
    let id = alice.send("@bob", "frist")?;
    // A new device reads the end of so long a history first.
    send_all(&alice, "@bob", &numbered("filler", 2500))?;
    alice.run(&["edit", "@bob", &id, "first"])?.done()?;
    let laptop = stage.link("alice", "laptop", &[&alice])?;
    assert_eq!(laptop.texts(&["history", "@bob", "--first", "1"])?, ["first"]);
    Ok(())
}

#[test]
fn one_to_one_messages_that_were_fetched_during_a_block_are_printed_after_it() -> Result<()> {
    let World { stage, alice, bob, .. } = world()?;
    let club = alice.run(&["group", "create", "club", "@bob"])?.done()?.field("chat")?.to_owned();
    let resume = |after: &str| alice.run(&["sync", "--after", after])?.done();
    alice.run(&["block", "bob"])?.done()?;
    // The message in the group has the device fetch the two before it.
    for (chat, text) in [("@alice", "one"), ("@alice", "two"), (&club, "hidden")] {
        bob.send(chat, text)?;
    }
    let (cy, _) = stage.sign_up("cy", "cy")?;
    assert_eq!(alice.texts(&["sync"])?, [""; 0]);
    cy.send("@alice", "from cy")?;
    assert_eq!(alice.texts(&["sync"])?, ["from cy"]);
    let during = resume("start")?.column("position");
    assert_eq!(during.len(), 1);

    alice.run(&["unblock", "bob"])?.done()?;
    bob.send(&club, "three")?;
    assert_eq!(alice.texts(&["sync"])?, ["one", "two", "three"]);
    assert_eq!(alice.texts(&["sync"])?, [""; 0]);
    let after = resume(&during[0])?;
    assert_eq!(after.texts(), ["one", "two", "three"]);
    for (at, position) in after.column("position").iter().enumerate() {
        assert_eq!(resume(position)?.texts(), after.texts()[at + 1..]);
    }
    Ok(())
}

#[test]
fn a_send_from_the_command_line_marks_only_what_its_home_has_printed() -> Result<()> {
    let World { stage, alice, bob, .. } = world()?;
    let laptop = stage.link("alice", "laptop", &[&alice])?;
    for look in [&["sync"][..], &["history", "@bob"]] {
        bob.send("@alice", "dinner at 7?")?;
        alice.run(look)?.done()?;
        bob.send("@alice", "do not come")?;
        alice.run(&["chats"])?.done()?;
        alice.send("@bob", "on my way")?;
        assert_eq!([unread(&alice, &[])?, unread(&laptop, &[])?], [1, 1], "after {look:?}");
    }
    let first_unread =
        || anyhow::Ok(alice.run(&["chats"])?.done()?.last()?["first_unread"].clone());
    let unseen = first_unread()?;
    bob.send("@alice", "really")?;
    alice.run(&["history", "@bob", "--last", "1"])?.done()?;
    alice.send("@bob", "really what?")?;
    assert_eq!((unread(&alice, &[])?, first_unread()?), (1.into(), unseen));
    Ok(())
}

fn unread(home: &Home, options: &[&str]) -> Result<serde_json::Value> {
    Ok(home.run(&[&["chats"], options].concat())?.done()?.last()?["unread"].clone())
}

#[test]
fn a_mark_that_is_made_in_an_outage_counts_at_once_and_is_saved_later() -> Result<()> {
    let World { mut stage, alice, bob, .. } = world()?;
    let laptop = stage.link("alice", "laptop", &[&alice])?;
    bob.send("@alice", "one")?;
    alice.run(&["sync"])?.done()?;
    stage.cluster.kill_together(&[0, 1, 2])?;
    assert_eq!(alice.run(&["read", "@bob", "--timeout", "1"])?.code, 4);
    assert_eq!(unread(&alice, &["--no-sync"])?, 0);
    stage.cluster.restart_all()?;
    alice.run(&["sync", "--timeout", "60"])?.done()?;
    assert_eq!(unread(&laptop, &["--timeout", "60"])?, 0);
    Ok(())
}

#[test]
fn a_long_backlog_is_read_from_its_first_message_and_in_parts() -> Result<()> {
    let World { stage: _stage, alice, bob, .. } = world()?;
    send_all(&bob, "@alice", &numbered("news", 1_500))?;
    let all = alice.run(&["history", "@bob"])?.done()?.lines;
    let all = Vec::from_iter(all.iter().filter_map(|line| line.get("seq")));
    for (first, count, read) in [(0, 1_000, 99), (100, 1_000, 899), (900, 600, 1_499)] {
        let chat = alice.run(&["chats"])?.done()?.last()?.clone();
        assert_eq!((&chat["first_unread"], &chat["unread"]), (all[first], &count.into()));
        alice.run(&["read", "@bob", "--seq", &all[read].to_string()])?.done()?;
    }
    assert_eq!(unread(&alice, &[])?, 0);
    Ok(())
}

#[test]
fn the_history_of_a_name_that_no_one_has_is_an_error() -> Result<()> {
    let World { stage: _stage, alice, .. } = world()?;
    assert_eq!(alice.run(&["history", "@nobody"])?.code, 1);
    assert!(alice.run(&["history", "@bob"])?.done()?.lines.is_empty());
    Ok(())
}

/// What alice's history has once she is back in a group, where bob has amended a text meanwhile.
fn history_after_an_absence(verb: &str, rest: &[&str]) -> Result<Vec<String>> {
    let World { stage, alice, bob, .. } = world()?;
    let admin = stage.sign_up("carol", "carol")?.0;
    let made = admin.run(&["group", "create", "team", "@alice", "@bob"])?.done()?;
    let team = made.field("chat")?;
    let id = bob.send(team, "the password")?;
    assert_eq!(alice.texts(&["sync"])?, ["the password"]);
    alice.run(&["group", "leave", team])?.done()?;
    bob.send(team, "not for her")?;
    bob.run(&["edit", team, &id, "nor is this"])?.done()?;
    bob.run(&[&[verb, team, &id], rest].concat())?.done()?;
    admin.run(&["group", "add", team, "@alice"])?.done()?;
    // Bob never connects again.
    admin.run(&["sync"])?.done()?;
    let texts = alice.texts(&["history", team])?;
    assert_eq!(stage.link("alice", "laptop", &[&alice])?.texts(&["history", team])?, texts);
    Ok(texts)
}

#[test]
fn a_deletion_reaches_a_member_who_was_out_of_the_group_for_a_time() {
    let texts = history_after_an_absence("delete", &[]).unwrap();
    assert!(texts.is_empty(), "she still has the deleted text");
}

#[test]
fn an_edit_reaches_a_member_who_was_out_of_the_group_for_a_time() {
    let texts = history_after_an_absence("edit", &["never mind"]).unwrap();
    assert_eq!(texts, ["never mind"], "she still has the old text");
}

#[test]
fn a_mute_archives_nothing_and_a_mention_is_found_behind_any_backlog() -> Result<()> {
    let World { stage: _stage, alice, bob, .. } = world()?;
    alice.send("@bob", "hello")?;
    alice.run(&["archive", "@bob"])?.done()?;
    let listed = || anyhow::Ok(alice.run(&["chats"])?.done()?.last()?.clone());
    while listed()?["archived"] == true {
        bob.send("@alice", "back again")?;
    }
    alice.run(&["mute", "@bob"])?.done()?;
    assert_ne!(listed()?["archived"], true);
    bob.send("@alice", "look, @alice")?;
    send_all(&bob, "@alice", &numbered("chatter", 1500))?;
    assert_eq!(listed()?["mention"]["excerpt"], "look, @alice");
    Ok(())
}

#[test]
fn a_removed_device_without_a_cache_refuses_each_line() -> Result<()> {
    let World { stage, alice, .. } = world()?;
    let made = alice.run(&["group", "create", "walk", "@bob"])?.done()?;
    let bot = stage.link("alice", "bot", &[&alice])?;
    alice.run(&["device", "remove", "bot"])?.done()?;
    std::fs::remove_dir_all(bot.dir.join("cache"))?;
    let sent = bot.run_with(&["send", made.field("chat")?, "--lines"], "one\ntwo")?;
    assert_eq!(sent.column("code"), ["removed"; 2]);
    Ok(())
}

#[test]
fn a_removal_names_the_devices_mutes_and_no_others() -> Result<()> {
    let World { stage, alice, .. } = world()?;
    let stolen = stage.link("alice", "stolen", &[&alice])?;
    alice.send("@bob", "hello")?;
    alice.run(&["group", "create", "noise"])?.done()?;
    alice.run(&["mute", "noise"])?.done()?;
    stolen.run(&["sync"])?.done()?;
    stolen.run(&["mute", "@bob"])?.done()?;
    let ran = alice.run(&["device", "remove", "stolen"])?.done()?;
    assert_eq!(crate::thefts::acts(&ran), [("muted @bob".to_owned(), false)]);
    Ok(())
}

#[test]
fn a_removal_undoes_the_thiefs_settings_and_no_others() -> Result<()> {
    let World { stage, alice, bob, .. } = world()?;
    let stolen = stage.link("alice", "stolen", &[&alice])?;
    alice.send("@bob", "hello")?;
    for command in ["group create noise", "mute noise", "contact add @bob", "profile set --name Al"]
    {
        alice.run(&Vec::from_iter(command.split(' ')))?.done()?;
    }
    let settings = || {
        let mut all = Vec::new();
        for args in [&["chats"][..], &["contact", "list"], &["profile", "list"]] {
            let fields = ["title", "muted", "pinned", "archived", "standing", "display_name"];
            let lines = alice.run(args)?.done()?.lines;
            all.extend(lines.iter().map(|line| fields.map(|it| line[it].to_string())));
        }
        all.retain(|fields| fields.iter().any(|it| it != "null"));
        all.sort();
        anyhow::Ok(all)
    };
    let before = settings()?;
    for command in
        ["mute @bob", "unmute noise", "archive noise", "profile set --name Mal", "block @bob"]
    {
        stolen.run(&Vec::from_iter(command.split(' ')))?.done()?;
    }
    let id = stolen
        .run(&["status"])?
        .done()?
        .lines
        .iter()
        .find_map(|it| Some(it["device"].as_str()?.to_owned()));
    for (hours, is_undone) in [("0", false), ("1", true)] {
        alice.run(&["device", "remove", id.as_ref().unwrap(), "--undo-hours", hours])?.done()?;
        assert_eq!(settings()? == before, is_undone, "{before:?}");
        bob.run(&["sync"])?.done()?;
        let seen = bob.run(&["profile", "show", "@alice"])?.done()?.lines;
        assert_eq!(seen.iter().any(|it| it["display_name"] == "Al"), is_undone, "{seen:?}");
    }
    Ok(())
}
