//! What `device remove --undo-hours` takes back, and when.

use std::time::{Duration, Instant};

use anyhow::Result;
use lanternpost::stage::{Home, Ran, Stage};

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

/// The text of each act that a command has listed, and whether it is undone.
pub fn acts(ran: &Ran) -> Vec<(String, bool)> {
    let all = ran.lines.iter().filter_map(|it| it["acts"].as_array()).flatten();
    all.map(|it| (it["text"].as_str().unwrap_or_default().to_owned(), it["undone"] == true))
        .collect()
}

#[test]
fn a_plain_removal_lists_what_the_device_did_and_the_option_then_reverses_it() -> Result<()> {
    let theft = Theft::new()?;
    let Theft { stage, alice, stolen, bob, .. } = &theft;
    let (mal, id) = (stage.sign_up("mal", "mal")?.0, stolen.device()?);
    let group = alice.run(&["group", "create", "club", "@bob"])?.done()?.field("chat")?.to_owned();
    stolen.run(&["sync"])?.done()?;
    stolen.run(&["group", "add", &group, "@mal"])?.done()?;
    stolen.run(&["group", "remove", &group, "@bob"])?.done()?;
    assert_eq!(stolen.run(&["group", "hand-over", &group, "@mal"])?.code, 5);
    let done = ["added @mal", "removed @bob", "made @mal an admin"];
    let done = done.map(|it| format!("in \"club\", @alice {it}"));
    for (option, is_undone) in [(&[][..], false), (&["--undo-hours", "1"], true)] {
        let ran = alice.run(&[&["device", "remove", &id], option].concat())?.done()?;
        let all = ["muted @bob".to_owned()].into_iter().chain(done.clone());
        assert_eq!(acts(&ran), Vec::from_iter(all.map(|it| (it, is_undone))));
        assert_eq!(ran.lines.last().unwrap()["status"], "confirmed");
        assert_eq!(theft.is_muted()?, !is_undone);
    }
    alice.send(&group, "secret")?;
    let reads = |home: &Home| anyhow::Ok(home.texts(&["sync"])?.contains(&"secret".to_owned()));
    assert_eq!([reads(bob)?, reads(&mal)?], [true, false]);
    Ok(())
}

#[test]
fn a_group_that_a_thief_accepted_is_a_request_again() -> Result<()> {
    let Theft { stage, alice, laptop, stolen, .. } = Theft::new()?;
    stage.sign_up("mal", "mal")?.0.run(&["group", "create", "family", "@alice"])?.done()?;
    stolen.run(&["accept", "family"])?.done()?;
    assert!(laptop.run(&["requests"])?.done()?.lines.is_empty());
    alice.run(&["device", "remove", "stolen", "--undo-hours", "1"])?.done()?;
    assert_eq!(laptop.run(&["requests"])?.done()?.column("title"), ["family"]);
    assert_eq!(laptop.run(&["send", "family", "secret"])?.code, 1);
    Ok(())
}

#[test]
fn the_shares_list_what_the_devices_that_they_remove_have_done() -> Result<()> {
    let World { stage, alice, shares, .. } = world()?;
    stage.link("alice", "stolen", &[&alice])?.run(&["block", "bob"])?.done()?;
    let ran = alice.run_with(&["shares", "use"], &shares[..2].join("\n"))?.done()?;
    assert_eq!(acts(&ran), [("blocked @bob".to_owned(), false)]);
    Ok(())
}

#[test]
fn a_thiefs_verification_does_not_come_back_from_under_the_owners_block() -> Result<()> {
    let Theft { stage: _stage, alice, stolen, .. } = Theft::new()?;
    stolen.run(&["safety", "bob", "--verify"])?.done()?;
    alice.run(&["block", "bob"])?.done()?;
    alice.run(&["device", "remove", "stolen", "--undo-hours", "1"])?.done()?;
    assert_eq!(alice.run(&["unblock", "bob"])?.done()?.field("standing")?, "stranger");
    Ok(())
}

#[test]
fn an_awaited_undoing_outlasts_the_cache_and_needs_no_word_from_its_asker() -> Result<()> {
    let theft = Theft::new()?;
    let proposal = theft.report()?;
    std::fs::remove_dir_all(theft.alice.dir.join("cache"))?;
    theft.sign(&proposal)?;
    assert!(!theft.is_muted()?);
    assert!(format!("{:?}", theft.alice.run(&["sync"])?.done()?).contains("are now undone"));
    Ok(())
}

#[test]
fn a_removal_that_every_other_device_has_signed_says_why_it_waits() -> Result<()> {
    let Theft { stage, alice, laptop, .. } = Theft::new()?;
    alice.run(&["device", "remove", "stolen"])?.done()?;
    laptop.run(&["device", "remove", "laptop"])?.done()?;
    let [laptop, tablet] = ["new laptop", "tablet"].map(|it| stage.link("alice", it, &[&alice]));
    let (laptop, tablet, first) = (laptop?, tablet?, alice.device()?);
    laptop.run(&["device", "remove", &first])?;
    let asked = tablet.run(&["device", "remove", &first])?;
    let advice = asked.field("advice")?;
    assert!(
        advice.contains(&laptop.device()?[..8]) && advice.contains("does not count"),
        "{advice}"
    );
    assert!(advice.contains("final in 72 hours") && advice.contains("is left to sign"), "{advice}");
    Ok(())
}

#[test]
fn a_waiting_resignation_can_be_called_off_or_finished_with_the_shares() -> Result<()> {
    let World { stage, alice, bob, shares } = world()?;
    let group = alice.run(&["group", "create", "club", "@bob"])?.done()?.field("chat")?.to_owned();
    let asked = alice.run(&["group", "leave", &group])?;
    assert_eq!((asked.code, asked.field("status")?), (5, "pending"));
    let laptop = stage.link("alice", "laptop", &[&alice])?;
    laptop.run(&["group", "stay", &group])?.done()?;
    let refused = alice.run(&["group", "leave", &group])?;
    assert!(format!("{refused:?}").contains("has called this off"), "{refused:?}");
    alice.run(&["group", "stay", &group])?.done()?;
    assert_eq!(alice.run(&["group", "leave", &group])?.code, 5);
    alice.run_with(&["shares", "use"], &shares[..2].join("\n"))?.done()?;
    alice.run(&["group", "leave", &group])?.done()?;
    let log = bob.run(&["group", "log", &group])?.done()?.column("change");
    assert!(log.contains(&"@alice left".to_owned()), "{log:?}");
    assert_eq!(alice.run(&["group", "stay", &group])?.code, 3);
    Ok(())
}

#[test]
fn a_removal_undoes_a_thiefs_read_mark() {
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
fn a_removal_undoes_a_thiefs_setting_that_another_device_gives_back_later() {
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
fn a_removal_that_was_declined_unseen_undoes_nothing() {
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

#[test]
fn a_thiefs_verification_does_not_become_the_owners_by_her_other_commands() -> Result<()> {
    let Theft { stage, alice, laptop, stolen, .. } = Theft::new()?;
    let commands: [(_, &[&[&str]]); 4] = [
        ("added", &[&["contact", "add"]]),
        ("freed", &[&["block"], &["unblock"], &["contact", "add"]]),
        ("known", &[&["block"], &["unblock"], &["contact", "add"]]),
        ("never", &[&["unblock"]]),
    ];
    for (name, commands) in commands {
        stage.sign_up(name, name)?;
        let verifier = if name == "known" { &laptop } else { &stolen };
        verifier.run(&["safety", name, "--verify"])?.done()?;
        for command in commands {
            alice.run(&[command, &[name][..]].concat())?.done()?;
        }
    }
    let standings = || anyhow::Ok(laptop.run(&["contact", "list"])?.done()?.column("standing"));
    assert_eq!(standings()?, ["verified"; 4]);
    alice.run(&["device", "remove", "stolen", "--undo-hours", "1"])?.done()?;
    assert_eq!(standings()?, ["contact", "contact", "verified"]);
    Ok(())
}

#[test]
fn the_undoing_covers_a_device_that_the_thief_linked_and_took_out_again() -> Result<()> {
    let World { stage, alice, bob, .. } = world()?;
    let (stolen, mal) = (stage.link("alice", "stolen", &[&alice])?, stage.sign_up("mal", "mal")?.0);
    let group = alice.run(&["group", "create", "club", "@bob"])?.done()?.field("chat")?.to_owned();
    let (id, planted) = (stolen.device()?, stage.link("alice", "planted", &[&stolen])?);
    planted.run(&["sync"])?.done()?;
    planted.run(&["group", "add", &group, "@mal"])?.done()?;
    planted.run(&["block", "@bob"])?.done()?;
    planted.run(&["device", "remove", "planted"])?;
    for (option, is_undone) in [(&[][..], false), (&["--undo-hours", "1"], true)] {
        let ran = alice.run(&[&["device", "remove", &id], option].concat())?.done()?;
        let done = ["in \"club\", @alice added @mal", "blocked @bob"];
        assert_eq!(acts(&ran), done.map(|it| (it.to_owned(), is_undone)));
        assert!(ran.lines.iter().any(|it| it["through"] == id.as_str()), "{ran:?}");
    }
    assert!(alice.run(&["contact", "list"])?.done()?.lines.is_empty());
    alice.send(&group, "secret")?;
    let reads = |home: &Home| anyhow::Ok(home.texts(&["sync"])?.contains(&"secret".to_owned()));
    assert_eq!([reads(&bob)?, reads(&mal)?], [true, false]);
    Ok(())
}

#[test]
fn a_removed_devices_request_is_signed_only_on_purpose() -> Result<()> {
    let Theft { stage: _stage, alice, laptop, stolen, .. } = Theft::new()?;
    let phone = alice.device()?;
    alice.run(&["device", "remove", "stolen"])?.done()?;
    stolen.run(&["device", "remove", &phone])?;
    let listed = laptop.run(&["proposal", "list"])?.done()?;
    let sign = ["proposal", "sign", listed.field("proposal")?, "--anyway"];
    let refused = laptop.run(&sign[..3])?;
    assert!(refused.code == 3 && format!("{refused:?}").contains("--anyway"), "{refused:?}");
    alice.send("@bob", "still a member")?;
    laptop.run(&sign)?.done().map(drop)
}
