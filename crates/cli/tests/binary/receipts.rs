//! Receipts, typing, and the switches for them.

use anyhow::Result;
use lanternpost::stage::{Home, Running};
use serde_json::{Value, json};

use crate::restore::restore_after;
use crate::{World, watch, world};

/// Sends a message, and returns its `seq`.
fn say(home: &Home, chat: &str) -> Result<Value> {
    home.send(chat, "hello")?;
    Ok(home.run(&["history", chat, "--last", "1"])?.done()?.last()?["seq"].clone())
}

fn follow(home: &Home, chat: &str) -> Result<Running> {
    let following = home.spawn(&["receipts", chat, "--follow"])?;
    following.until(|line| line["current"] == true)?;
    Ok(following)
}

fn receipts(home: &Home, chat: &str) -> Result<Value> {
    Ok(home.run(&["receipts", chat])?.done()?.last()?["receipts"].clone())
}

#[test]
fn a_request_gets_no_receipt_until_it_is_accepted_and_a_watch_prints_only_messages() -> Result<()> {
    let World { stage: _stage, alice, bob, .. } = world()?;
    let first = say(&alice, "@bob")?;
    let (bot, _owner) = (watch(&alice)?, watch(&bob)?);
    let following = follow(&alice, "@bob")?;
    bob.run(&["read", "@alice"])?.done()?;
    bob.run(&["typing", "@alice"])?.done()?;
    let nothing = alice.run(&["receipts", "@bob"])?.done()?;
    assert_eq!([&nothing.last()?["receipts"], &nothing.last()?["typing"]], [&json!([]); 2]);

    bob.run(&["accept", "@alice"])?.done()?;
    following.until(|line| line["receipts"][0]["read"] == first)?;
    let second = say(&alice, "@bob")?;
    following.until(|line| line["receipts"][0]["delivered"] == second)?;
    assert_eq!(receipts(&alice, "@bob")?[0]["read"], first);
    bob.run(&["typing", "@alice"])?.done()?;
    following.until(|line| line["typing"] == json!(["bob"]))?;
    bob.send("@alice", "answer")?;
    following.until(|line| line["typing"] == json!([]) && line["receipts"][0]["read"] == second)?;
    assert_eq!(bot.until(|line| line["text"] == "answer")?.len(), 1);
    Ok(())
}

#[test]
fn a_switch_holds_on_every_device_and_after_a_recovery() -> Result<()> {
    let World { stage, alice, bob, shares } = world()?;
    say(&alice, "@bob")?;
    let laptop = stage.link("alice", "laptop", &[&alice])?;
    alice.run(&["privacy", "--receipts", "off"])?.done()?;
    say(&bob, "@alice")?;
    let following = follow(&bob, "@alice")?;
    let check = |home: &Home| -> Result<()> {
        say(&bob, "@alice")?;
        let _owner = watch(home)?;
        home.run(&["read", "@bob"])?.done()?;
        // Typing takes the way that a receipt would have taken before it.
        home.run(&["typing", "@bob"])?.done()?;
        following.until(|line| line["typing"] == json!(["alice"]))?;
        assert_eq!([receipts(&bob, "@alice")?, receipts(home, "@bob")?], [json!([]), json!([])]);
        Ok(())
    };
    check(&laptop)?;
    // No process remembers that this device said so.
    laptop.run(&["typing", "@bob", "--stop"])?.done()?;
    following.until(|line| line["typing"] == json!([]))?;
    check(&stage.join("new", &["recover"], &shares.join("\n"))?.0)?;
    let removed = laptop.run(&["typing", "@bob"])?;
    assert!(removed.code == 3 && !removed.stderr.contains("network"), "{removed:?}");
    Ok(())
}

#[test]
fn no_receipt_covers_a_message_that_a_restore_lost() -> Result<()> {
    let World { mut stage, alice, bob, .. } = world()?;
    say(&bob, "@alice")?;
    let mut lost = Value::Null;
    let _nodes = restore_after(&mut stage, || say(&alice, "@bob").map(|seq| lost = seq))?;
    let later = say(&alice, "@bob")?;
    let (following, _owner) = (follow(&alice, "@bob")?, watch(&bob)?);
    bob.run(&["read", "@alice"])?.done()?;
    following.until(|line| line["receipts"][0]["read"] == later)?;
    assert!(receipts(&alice, "@bob")?[0]["first"].as_u64() > lost.as_u64());
    Ok(())
}

#[test]
fn a_group_with_a_blocked_member_is_told_nothing() -> Result<()> {
    let World { stage, alice, bob, .. } = world()?;
    let (carol, _) = stage.sign_up("carol", "carol")?;
    let made = alice.run(&["group", "create", "club", "bob", "carol"])?.done()?;
    let chat = made.field("chat")?;
    alice.run(&["block", "carol"])?.done()?;
    say(&bob, chat)?;
    let _owner = watch(&alice)?;
    alice.run(&["read", chat])?.done()?;
    assert_eq!(receipts(&carol, chat)?, json!([]));

    let following = follow(&carol, chat)?;
    alice.run(&["unblock", "carol"])?.done()?;
    let seq = say(&bob, chat)?;
    following.until(|line| line["receipts"][0]["delivered"] == seq)?;

    bob.run(&["group", "leave", chat])?.done()?;
    assert_eq!(bob.run(&["typing", chat])?.code, 3);
    Ok(())
}

fn first_unread(home: &Home) -> Result<Value> {
    Ok(home.run(&["chats"])?.done()?.last()?["first_unread"].clone())
}

#[test]
fn a_new_devices_send_leaves_its_history_unread_however_much_it_has_printed_since() -> Result<()> {
    let World { stage, alice, bob, .. } = world()?;
    let unseen = say(&bob, "@alice")?;
    let laptop = stage.link("alice", "laptop", &[&alice])?;
    crate::send_all(&bob, "@alice", &crate::numbered("later", 300))?;
    assert_eq!(laptop.texts(&["sync"])?.len(), 300);
    laptop.send("@bob", "ok")?;
    assert_eq!(first_unread(&laptop)?, unseen);
    assert_eq!(alice.texts(&["sync"])?.len(), 302);
    alice.send("@bob", "ok")?;
    assert_eq!(first_unread(&alice)?, Value::Null);
    Ok(())
}

#[test]
fn a_send_leaves_unread_what_a_block_has_hidden_until_that_is_printed() -> Result<()> {
    let World { stage, alice, bob, .. } = world()?;
    let carol = stage.sign_up("carol", "carol")?.0;
    let made = alice.run(&["group", "create", "club", "@bob", "@carol"])?.done()?;
    let club = made.field("chat")?;
    for reader in [&["sync"][..], &["history", club]] {
        alice.run(&["block", "bob"])?.done()?;
        let hidden = say(&bob, club)?;
        say(&carol, club)?;
        alice.run(reader)?.done()?;
        alice.run(&["unblock", "bob"])?.done()?;
        alice.send(club, "hello again")?;
        assert_eq!(first_unread(&alice)?, hidden, "{reader:?}");
        alice.run(&["history", club])?.done()?;
        alice.send(club, "seen")?;
        assert_eq!(first_unread(&alice)?, Value::Null, "{reader:?}");
    }
    Ok(())
}

#[test]
fn a_send_marks_what_was_printed_after_a_message_that_a_block_has_hidden() -> Result<()> {
    let World { stage, alice, bob, .. } = world()?;
    let made = alice.run(&["group", "create", "club", "@bob"])?.done()?;
    let club = made.field("chat")?;
    for hidden in 1..=2 {
        alice.run(&["block", "bob"])?.done()?;
        say(&bob, club)?;
        alice.run(&["sync"])?.done()?;
        alice.run(&["unblock", "bob"])?.done()?;
        bob.send(club, "later")?;
        assert_eq!(alice.texts(&["sync"])?, ["later"]);
        alice.send(club, "answer")?;
        assert_eq!(alice.run(&["chats"])?.done()?.last()?["unread"], hidden);
    }
    let laptop = stage.link("alice", "laptop", &[&alice])?;
    assert_eq!(laptop.run(&["chats"])?.done()?.last()?["unread"], 2);
    Ok(())
}

#[test]
fn typing_that_is_shown_can_be_ended_after_it_is_turned_off() -> Result<()> {
    let World { stage: _stage, alice, bob, .. } = world()?;
    say(&alice, "@bob")?;
    let seq = say(&bob, "@alice")?;
    let following = follow(&bob, "@alice")?;
    alice.run(&["typing", "@bob"])?.done()?;
    following.until(|line| line["typing"] == json!(["alice"]))?;
    alice.run(&["privacy", "--typing", "off"])?.done()?;
    alice.run(&["typing", "@bob", "--stop"])?.done()?;
    // A receipt takes the way that the end took before it.
    alice.run(&["read", "@bob"])?.done()?;
    let heard = following.until(|line| line["receipts"][0]["read"] == seq)?.pop();
    assert_eq!(heard.unwrap_or_default()["typing"], json!([]));
    Ok(())
}
