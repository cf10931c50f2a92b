//! What the command line says while a saved message can't be shown.

use anyhow::{Result, bail};

use crate::{World, world};

/// Alice's phone has written to bob and is out, and no device has signed where its messages end.
fn with_an_unfinished_removal() -> Result<World> {
    // A device that is online for half a second finishes the removal, as may happen on a busy machine.
    for _ in 0..5 {
        let World { stage, alice, bob, shares } = world()?;
        let phone = stage.link("alice", "phone", &[&alice])?;
        phone.send("@bob", "last words")?;
        phone.run(&["device", "remove", &phone.device()?])?.done()?;
        alice.run(&["rotate"])?.done()?;
        if alice.run(&["status"])?.last()?["removing"] == true {
            return Ok(World { stage, alice, bob, shares });
        }
    }
    bail!("the removal was finished every time")
}

#[test]
fn a_message_that_waits_for_a_removal_is_announced_and_then_shown() -> Result<()> {
    let World { stage: _stage, alice, bob, .. } = with_an_unfinished_removal()?;
    let sync = bob.run(&["sync"])?;
    assert_eq!((sync.code, sync.texts()), (4, Vec::new()));
    assert_eq!(
        (sync.column("waits_for"), sync.column("name")),
        (vec!["removal".into()], vec!["alice".into()])
    );
    let status = bob.run(&["status"])?.done()?;
    assert_eq!(
        (&status.last()?["current"], &status.last()?["account_current"]),
        (&false.into(), &true.into())
    );
    bob.send("@bob", "sending goes on")?;

    let watch = bob.spawn(&["watch"])?;
    let start = watch.until(|line| line["event"] == "ready")?;
    assert!(start.iter().any(|line| line["event"] == "held"));
    alice.run(&["sync"])?.done()?;
    let end = watch.until(|line| line["event"] == "released")?;
    assert!(end.iter().any(|line| line["text"] == "last words"));
    assert!(end.iter().all(|line| line["event"] != "offline"));
    assert_eq!(bob.run(&["status"])?.done()?.last()?["current"], true);
    Ok(())
}

#[test]
fn a_list_of_devices_that_the_cluster_has_not_vouched_for_says_so() -> Result<()> {
    let World { mut stage, alice, .. } = world()?;
    let warns = |verb| -> Result<bool> {
        let ran = alice.run(&["device", verb])?.done()?;
        Ok(ran.stderr.contains("only what this device knew"))
    };
    assert!(!warns("list")?);
    (0..3).try_for_each(|node| stage.cluster.kill(node))?;
    assert!(warns("list")? && warns("log")?);
    Ok(())
}
