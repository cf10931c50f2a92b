//! What `sync` and `watch` print, and what they count as shown.

use anyhow::Result;

use crate::{World, world};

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
