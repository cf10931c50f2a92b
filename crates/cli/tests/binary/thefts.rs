//! What `device remove --undo-hours` takes back, and when.

use std::time::{Duration, Instant};

use anyhow::Result;
use lanternpost::stage::{Home, Stage};

use crate::{World, world};

/// Alice has three devices, and the stolen one has muted her chat with bob.
struct Theft {
    stage: Stage,
    alice: Home,
    laptop: Home,
    stolen: Home,
    bob: Home,
}

impl Theft {
    fn new() -> Result<Self> {
        let World { stage, alice, bob, .. } = world()?;
        let laptop = stage.link("alice", "laptop", &[&alice])?;
        let stolen = stage.link("alice", "stolen", &[&alice, &laptop])?;
        alice.send("@bob", "hello")?;
        stolen.run(&["sync"])?.done()?;
        stolen.run(&["mute", "@bob"])?.done()?;
        Ok(Self { stage, alice, laptop, stolen, bob })
    }

    /// Returns the proposal of a removal with `--undo-hours` that waits for the laptop.
    fn report(&self) -> Result<String> {
        let policy = self.alice.run(&["policy", "set", "--revoke", "2"])?;
        self.sign(policy.field("proposal")?)?;
        self.propose(&["device", "remove", "stolen", "--undo-hours", "1"])
    }

    fn propose(&self, args: &[&str]) -> Result<String> {
        let asked = self.alice.run(args)?;
        assert_eq!(asked.code, 5, "{asked:?}");
        Ok(asked.column("proposal").remove(0))
    }

    fn sign(&self, proposal: &str) -> Result<()> {
        self.laptop.run(&["proposal", "sign", proposal])?.done().map(drop)
    }

    fn is_muted(&self) -> Result<bool> {
        Ok(self.laptop.run(&["chats"])?.done()?.lines.iter().any(|it| it["muted"] == true))
    }
}

#[test]
fn a_sync_undoes_a_thiefs_settings_once_its_pending_removal_is_confirmed() -> Result<()> {
    let theft = Theft::new()?;
    let proposal = theft.report()?;
    theft.alice.run(&["sync"])?.done()?;
    assert!(theft.is_muted()?);
    theft.sign(&proposal)?;
    for is_news in [true, false] {
        let said = format!("{:?}", theft.alice.run(&["sync"])?.done()?);
        assert!(!theft.is_muted()?);
        assert_eq!(said.contains("are now undone"), is_news, "{said}");
    }
    Ok(())
}

#[test]
fn a_watch_undoes_a_thiefs_settings_once_its_pending_removal_is_confirmed() -> Result<()> {
    let theft = Theft::new()?;
    let watch = theft.alice.spawn(&["watch"])?;
    watch.until(|it| it["event"] == "ready")?;
    theft.sign(&theft.report()?)?;
    let deadline = Instant::now() + Duration::from_secs(60);
    while theft.is_muted()? {
        assert!(Instant::now() < deadline, "the thief's mute stays");
    }
    Ok(())
}

#[test]
fn a_device_that_was_spared_keeps_its_settings_when_it_is_retired() -> Result<()> {
    for is_declined_elsewhere in [false, true] {
        let theft = Theft::new()?;
        let decliner = if is_declined_elsewhere { &theft.laptop } else { &theft.alice };
        decliner.run(&["proposal", "decline", &theft.report()?])?.done()?;
        theft.sign(&theft.propose(&["device", "remove", "stolen"])?)?;
        theft.alice.run(&["sync"])?.done()?;
        assert!(theft.is_muted()?);
    }
    Ok(())
}

#[test]
fn a_device_is_told_that_it_cannot_undo_its_own_settings_as_it_goes() -> Result<()> {
    let theft = Theft::new()?;
    let ran = theft.stolen.run(&["device", "remove", "stolen", "--undo-hours", "1"])?;
    assert!(ran.code == 1 && format!("{ran:?}").contains("on another device"), "{ran:?}");
    theft.stolen.send("@bob", "still a member").map(drop)
}

/// These are also the steps of an owner who retires a device.
#[test]
#[should_panic(expected = "the thief's mute stays")]
fn limit_a_plain_removal_undoes_a_thiefs_mute() {
    let theft = Theft::new().unwrap();
    theft.alice.run(&["device", "remove", "stolen"]).unwrap().done().unwrap();
    assert!(!theft.is_muted().unwrap(), "the thief's mute stays");
}

#[test]
#[should_panic(expected = "the thief's read mark stays")]
fn known_issue_a_removal_undoes_a_thiefs_read_mark() {
    let is_unread = || {
        let Theft { stage: _stage, alice, stolen, bob, .. } = Theft::new()?;
        bob.send("@alice", "unseen")?;
        stolen.run(&["sync"])?.done()?;
        stolen.run(&["read", "@bob"])?.done()?;
        alice.run(&["device", "remove", "stolen", "--undo-hours", "1"])?.done()?;
        anyhow::Ok(alice.run(&["chats"])?.done()?.lines.iter().any(|it| it["unread"] == 1))
    };
    assert!(is_unread().unwrap(), "the thief's read mark stays");
}

#[test]
#[should_panic(expected = "the thief's block stays")]
fn known_issue_a_removal_undoes_a_thiefs_setting_that_another_device_gives_back_later() {
    let is_blocked = || {
        let Theft { mut stage, alice, laptop, stolen, .. } = Theft::new()?;
        let id = stolen.device()?;
        let _nodes = crate::restore::restore_after(&mut stage, || {
            stolen.run(&["block", "@bob"])?.done()?;
            laptop.run(&["sync"])?.done().map(drop)
        })?;
        let remove = ["device", "remove", &id, "--undo-hours", "1"];
        alice.run(&remove)?;
        laptop.run(&remove[..3])?.done()?;
        alice.run(&remove)?.done()?;
        for home in [&laptop, &alice] {
            home.run(&["sync"])?.done()?;
        }
        anyhow::Ok(alice.run(&["contact", "list"])?.done()?.column("standing") == ["blocked"])
    };
    assert!(!is_blocked().unwrap(), "the thief's block stays");
}

/// Whether a device's mute outlasts its retirement, after the laptop has declined its removal.
fn keeps_its_mute_if_the_asker_only_runs(args: &[&str]) -> Result<bool> {
    let theft = Theft::new()?;
    theft.laptop.run(&["proposal", "decline", &theft.report()?])?.done()?;
    theft.alice.run(args)?.done()?;
    theft.stolen.run(&["device", "remove", "stolen"])?.done()?;
    theft.alice.run(&["sync"])?.done()?;
    theft.is_muted()
}

#[test]
fn a_list_that_shows_a_removal_to_be_declined_calls_its_undoing_off() {
    assert!(keeps_its_mute_if_the_asker_only_runs(&["proposal", "list"]).unwrap());
}

#[test]
#[should_panic(expected = "the owner's mute is undone")]
fn known_issue_a_removal_that_was_declined_unseen_undoes_nothing() {
    assert!(
        keeps_its_mute_if_the_asker_only_runs(&["chats"]).unwrap(),
        "the owner's mute is undone"
    );
}

#[test]
fn the_sync_that_undoes_a_thiefs_block_prints_what_it_hid_and_undoes_it_once() -> Result<()> {
    let Theft { stage: _stage, alice, laptop, stolen, bob } = Theft::new()?;
    let first = alice.run(&["status"])?.done()?;
    stolen.run(&["block", "bob"])?.done()?;
    bob.send("@alice", "hidden")?;
    for device in [first.field("device")?, "laptop"] {
        stolen.run(&["device", "remove", device])?;
    }
    laptop.run(&["device", "remove", "stolen", "--undo-hours", "1"])?;
    alice.run(&["device", "remove", "stolen"])?;
    assert!(laptop.texts(&["sync"])?.contains(&"hidden".to_owned()));
    assert!(!format!("{:?}", laptop.run(&["sync"])?.done()?).contains("are now undone"));
    Ok(())
}
