//! Devices, signatures, shares and the exit codes that scripts rely on.

use std::fs;
use std::os::unix::fs::PermissionsExt;

use anyhow::Result;
use lanternpost::stage::{Home, Ran, Running, Stage};

use crate::{World, world};

#[test]
fn a_link_waits_for_approval_and_a_fourth_device_takes_two_signatures() -> Result<()> {
    let World { stage, alice, .. } = world()?;
    let (second, cluster) = (stage.home("second"), stage.cluster.cluster_file());
    let linking = second.spawn(&["link", "alice", "--cluster", &cluster.to_string_lossy()])?;
    let offer = linking.until(|line| line["code"].is_string())?.remove(0);
    let approval = alice.run(&["device", "approve", offer["code"].as_str().expect("a code")])?;
    assert_eq!(approval.done()?.field("status")?, "done");
    linking.finish()?.done()?;
    stage.link("alice", "third", &[&alice])?;

    let (fourth, offer) = stage.join("fourth", &["link", "alice", "--no-wait"], "")?;
    let declined = alice.run(&["device", "approve", offer.field("code")?])?;
    second.run(&["proposal", "decline", declined.field("proposal")?])?.done()?;
    assert!(alice.run(&["proposal", "list"])?.done()?.lines.is_empty());
    assert_eq!(second.run(&["proposal", "sign", declined.field("proposal")?])?.code, 1);
    let pending = alice.run(&["device", "approve", offer.field("code")?])?;
    assert_eq!((pending.code, pending.field("status")?), (5, "pending"));
    assert!(fourth.run(&["status"])?.stderr.contains("approve"));
    let told = second.run(&["sync"])?.done()?;
    assert_eq!(told.column("event"), ["account", "proposal"]);
    assert!(second.run(&["sync"])?.done()?.lines.is_empty());
    let listed = second.run(&["proposal", "list"])?.done()?;
    assert_eq!(listed.field("proposal")?, pending.field("proposal")?);
    let signed = second.run(&["proposal", "sign", &listed.field("proposal")?[..12]])?.done()?;
    assert_eq!(signed.field("status")?, "done");

    assert_eq!(fourth.run(&["rotate"])?.done()?.field("status")?, "done");
    let [ours, theirs] = [&alice, &fourth].map(|home| home.run(&["status"]).and_then(Ran::done));
    let (ours, theirs) = (ours?.lines.remove(0), theirs?.lines.remove(0));
    for field in ["account", "epoch", "root", "members", "key_check", "current", "removed"] {
        assert!(ours[field] == theirs[field] && !ours[field].is_null(), "{field}");
    }
    let devices = alice.run(&["device", "list"])?.done()?.lines;
    let newest = devices.iter().find(|line| line["label"] == "fourth").expect("it is listed");
    assert_eq!(newest["approved_by"].as_array().map(Vec::len), Some(2));
    Ok(())
}

#[test]
fn a_removed_device_says_who_removed_it_and_repeating_the_removal_is_harmless() -> Result<()> {
    let World { stage, alice, bob, .. } = world()?;
    let laptop = stage.link("alice", "laptop", &[&alice])?;
    laptop.send("@bob", "before")?;
    let (id, watch) = (laptop.device()?, crate::watch(&laptop)?);
    for name in ["laptop", &id[..8], &id] {
        let removal = alice.run(&["device", "remove", name])?.done()?;
        assert_eq!(removal.field("status")?, "confirmed");
    }
    assert_eq!(watch.finish()?.code, 3);
    let status = laptop.run(&["status"])?.done()?.lines.remove(0);
    assert_eq!(
        (&status["removed"], &status["removed_by"][0]),
        (&true.into(), &alice.device()?.into())
    );
    let sent = laptop.run(&["send", "@bob", "after"])?;
    assert_eq!((sent.code, sent.field("status")?, sent.field("code")?), (3, "refused", "removed"));
    assert_eq!(bob.texts(&["sync"])?, ["before"]);
    Ok(())
}

#[test]
fn a_device_that_is_named_like_anothers_id_gets_neither_removed() -> Result<()> {
    let World { stage, alice, .. } = world()?;
    let laptop = stage.link("alice", "laptop", &[&alice])?.device()?;
    let twin = stage.link("alice", &laptop[..8], &[&alice])?.device()?;
    let unclear = alice.run(&["device", "remove", &laptop[..8]])?;
    assert!(unclear.code == 1 && unclear.stderr.contains("whole id"), "{unclear:?}");
    alice.run(&["device", "remove", &twin[..8]])?.done()?;
    assert!(alice.run(&["device", "list"])?.done()?.column("device").contains(&laptop));
    Ok(())
}

#[test]
fn shares_recover_however_they_are_typed_and_mistakes_are_named() -> Result<()> {
    let World { stage, alice, bob, shares } = world()?;
    let account = alice.run(&["status"])?.field("account")?.to_owned();
    bob.send("@alice", "while no device exists")?;
    let words: Vec<_> = shares[1].split(' ').collect();
    let swapped = (1..).find(|at| words[*at] != words[0]).map(|at| {
        let mut words = words.clone();
        words.swap(0, at);
        words.join(" ")
    });
    let mistakes = [
        (String::new(), "2 are needed"),
        (shares[0].clone(), "2 are needed"),
        (words[1..].join(" "), "missing"),
        (swapped.expect("two words differ"), "swapped"),
        (format!("qqqq {}", words[1..].join(" ")), "word"),
    ];
    for (second, cause) in mistakes {
        let (_, ran) = stage.join("new", &["recover"], &format!("{}\n{second}\n", shares[0]))?;
        assert!(ran.code == 1 && ran.stderr.contains(cause), "{cause}: {ran:?}");
    }
    let typed = format!("\u{feff}{}\r\n\r\n  {}", shares[2].to_uppercase(), words.join(" \t\r\n"));
    let (new, ran) = stage.join("new", &["recover"], &typed)?;
    assert_eq!(ran.done()?.field("account")?, account);
    assert!(new.texts(&["sync"])?.is_empty());
    assert_eq!(new.texts(&["history", "@bob"])?, ["while no device exists"]);
    assert_eq!(alice.run(&["status"])?.last()?["removed"], true);

    let kit = stage.home("kit.txt").dir;
    new.run_with(&["shares", "replace", "--kit", &kit.to_string_lossy()], &typed)?.done()?;
    assert_eq!(fs::metadata(&kit)?.permissions().mode() & 0o077, 0);
    assert_ne!(stage.join("old", &["recover"], &typed)?.1.code, 0);
    let (_, ran) = stage.join("newer", &["recover"], &fs::read_to_string(kit)?)?;
    assert_eq!(ran.done()?.field("account")?, account);
    Ok(())
}

#[test]
fn a_keeper_denies_no_share_after_a_block_or_in_an_outage() -> Result<()> {
    let World { mut stage, alice, bob, shares } = world()?;
    let tablet = stage.link("bob", "tablet", &[&bob])?;
    let laptop = stage.link("bob", "laptop", &[&bob, &tablet])?;
    tablet.run(&["sync"])?.done()?;
    alice.run_with(&["shares", "entrust", "@bob"], &shares[0])?.done()?;
    bob.run(&["block", "@alice"])?.done()?;
    let kept = tablet.run(&["shares", "reveal", "@alice"])?.done()?;
    assert_eq!(kept.field("share")?, shares[0]);
    stage.cluster.kill_together(&[0, 1, 2])?;
    assert_eq!(laptop.run(&["--timeout", "1", "shares", "reveal", "@alice"])?.code, 4);
    Ok(())
}

#[test]
fn a_friend_keeps_a_share_across_devices_and_its_owner_cannot_read_it_back() -> Result<()> {
    let World { stage, alice, bob, shares } = world()?;
    assert_eq!(alice.run_with(&["shares", "entrust", "@bob"], &shares.join("\n"))?.code, 1);
    assert_eq!(alice.run_with(&["shares", "entrust", "@alice"], &shares[0])?.code, 1);
    alice.run_with(&["shares", "entrust", "@bob"], &shares[0])?.done()?;
    for command in [&["export"][..], &["shares", "reveal", "@alice"], &["shares", "reveal", "@bob"]]
    {
        assert!(!format!("{:?}", alice.run(command)?).contains(&shares[0]));
    }
    bob.run(&["rotate"])?.done()?;
    let tablet = stage.link("bob", "tablet", &[&bob])?;
    assert_eq!(tablet.run(&["shares", "held"])?.done()?.column("from"), ["alice"]);
    let kept = tablet.run(&["shares", "reveal", "@alice"])?.done()?;
    stage
        .join("new", &["recover"], &format!("{}\n{}", kept.field("share")?, shares[1]))?
        .1
        .done()?;
    Ok(())
}

#[test]
fn a_home_at_rest_gives_up_nothing_and_status_says_when_it_would() -> Result<()> {
    let World { stage: _stage, alice, .. } = world()?;
    crate::send_all(&alice, "@bob", &crate::numbered("a secret rendezvous", 300))?;
    assert_eq!(alice.texts(&["search", "rendezvous", "--limit", "1"])?.len(), 1);
    assert_eq!(fs::metadata(&alice.dir)?.permissions().mode() & 0o077, 0);
    for entry in fs::read_dir(&alice.dir)?.chain(fs::read_dir(alice.dir.join("cache"))?) {
        let bytes = fs::read(entry?.path()).unwrap_or_default();
        assert!(!String::from_utf8_lossy(&bytes).contains("rendezvous"));
    }
    let with = |home: &Home, name: &str, value: &str, args: &[&str]| {
        Running::start(home.command().env(name, value).arg("--json").args(args))?.finish()
    };
    assert_eq!(with(&alice, "LANTERNPOST_KEY", &"x".repeat(40), &["status"])?.code, 1);
    with(&alice, "LANTERNPOST_NEW_PASSPHRASE", "horse", &["protect", "passphrase"])?.done()?;
    assert!(alice.run(&["status"])?.stderr.contains("passphrase"));
    assert_eq!(
        with(&alice, "LANTERNPOST_PASSPHRASE", "horse", &["status"])?.last()?["encrypted"],
        true
    );
    with(&alice, "LANTERNPOST_PASSPHRASE", "horse", &["protect", "none"])?.done()?;
    assert!(alice.run(&["status"])?.stderr.contains("opens without it"));
    let mut bare = alice.command();
    let status = Running::start(bare.env_remove("LANTERNPOST_KEY").args(["--json", "status"]))?;
    assert_eq!(status.finish()?.last()?["encrypted"], false);
    alice.run(&["protect", "key"])?.done()?;
    assert_eq!(alice.texts(&["history", "@bob", "--no-sync", "--last", "300"])?.len(), 300);
    Ok(())
}

#[test]
fn protect_names_its_home_and_sign_up_advises_it_for_the_right_one() -> Result<()> {
    let World { stage, .. } = world()?;
    let (home, other) = (stage.home("carol"), stage.home("other"));
    let typed = |home: &Home, args: &[&str]| -> Result<String> {
        let mut command = home.command();
        command.env_remove("LANTERNPOST_KEY").arg("--home").arg(&home.dir).args(args);
        let output = command.output()?;
        assert!(output.status.success(), "{output:?}");
        Ok(String::from_utf8([output.stdout, output.stderr].concat())?)
    };
    let said = typed(&other, &["protect", "none"])?;
    assert!(said.contains(&format!("no device in {}", other.dir.display())), "{said}");
    typed(&home, &["protect", "none"])?;
    let cluster = stage.cluster.cluster_file();
    let said = typed(&home, &["signup", "carol", "--cluster", &cluster.to_string_lossy()])?;
    assert!(said.contains(&format!("protect passphrase --home {}", home.dir.display())), "{said}");
    Ok(())
}

#[test]
fn a_home_whose_name_reads_as_a_uri_keeps_its_files_to_itself() -> Result<()> {
    let World { stage, .. } = world()?;
    let (home, cluster) = (stage.home("file:carol"), stage.cluster.cluster_file());
    let mut sign_up = home.command();
    sign_up.current_dir(stage.home("").dir).args(["--json", "--home", "file:carol"]);
    Running::start(sign_up.args(["signup", "carol", "--cluster"]).arg(cluster))?
        .finish()?
        .done()?;
    assert_eq!(home.run(&["status"])?.done()?.field("name")?, "carol");
    Ok(())
}

#[test]
fn mistakes_get_their_exit_code_and_their_cause() -> Result<()> {
    let World { stage, alice, .. } = world()?;
    let (nobody, cluster) = (stage.home("nobody"), stage.cluster.cluster_file());
    let cluster = cluster.to_string_lossy();
    let cases: [(&Home, &[&str], i32, &str); 9] = [
        (&nobody, &["status"], 1, "no device"),
        (&nobody, &["signup", "x", "--cluster", "missing.json"], 1, "missing.json"),
        (&nobody, &["signup", "x", "--cluster", &cluster, "--recovery", "3/2"], 2, "K <= N"),
        (&nobody, &["signup", "alice", "--cluster", &cluster], 1, "taken"),
        (&alice, &["signup", "other", "--cluster", &cluster], 1, "already"),
        (&alice, &["send", "@bob"], 2, "TEXT"),
        (&alice, &["send", "@nobody", "hi"], 1, "nobody"),
        (&alice, &["send", "no such group", "hi"], 1, "no such group"),
        (&alice, &["device", "remove", "toaster"], 1, "toaster"),
    ];
    for (home, args, code, cause) in cases {
        let ran = home.run(args)?;
        assert!(
            ran.code == code && ran.stderr.contains(cause) && ran.lines.is_empty(),
            "{args:?}: {ran:?}"
        );
    }
    stage.sign_up("carol", "nobody")?;

    let input = format!("one\n{}\nthree\n", "x".repeat(70_000));
    let sent = alice.run_with(&["send", "@bob", "--lines"], &input)?;
    assert_eq!((sent.code, sent.column("status").join(" ")), (3, "saved refused saved".into()));
    Ok(())
}

#[test]
fn without_a_majority_no_send_is_called_saved_and_each_ends_as_reported() -> Result<()> {
    let World { mut stage, alice, bob, .. } = world()?;
    alice.send("@bob", "before")?;
    let connected = crate::watch(&alice)?;
    stage.cluster.pause(0).and(stage.cluster.pause(1)).and(stage.cluster.pause(2))?;
    let unknown = alice.run(&["send", "@bob", "maybe", "--timeout", "1"])?;
    assert!([3, 4].contains(&unknown.code), "{unknown:?}");
    drop(connected);
    stage.cluster.kill_together(&[0, 1])?;
    stage.cluster.resume(2)?;
    let refused = bob.run(&["send", "@alice", "never", "--timeout", "1"])?;
    assert_eq!((refused.code, refused.field("status")?), (3, "refused"));
    assert_eq!(alice.run(&["sync", "--timeout", "1"])?.code, 4);
    assert_eq!(alice.run(&["status", "--timeout", "1"])?.done()?.last()?["current"], false);
    assert_eq!(alice.texts(&["history", "@bob", "--timeout", "1"])?, ["before"]);

    stage.cluster.restart_all()?;
    stage.cluster.wait_ready(std::time::Duration::from_secs(30))?;
    alice.run(&["status"])?.done()?;
    let mut expected = vec!["before"];
    if unknown.code == 4 {
        let settled = alice.run(&["sync"])?.done()?;
        assert_eq!(
            (settled.field("event")?, settled.field("id")?),
            ("settled", unknown.field("id")?)
        );
        expected.extend((settled.field("status")? == "saved").then_some("maybe"));
    }
    assert_eq!(bob.texts(&["history", "@alice"])?, expected);
    Ok(())
}

#[test]
fn only_a_share_that_is_in_force_for_this_account_can_be_entrusted() -> Result<()> {
    let World { stage, alice, bob, shares } = world()?;
    let refuses = |home: &Home, share: &str| -> Result<()> {
        let ran = home.run_with(&["shares", "entrust", "@bob"], share)?;
        assert!(ran.code == 3 && ran.stderr.contains("newest shares"), "{ran:?}");
        Ok(())
    };
    refuses(&alice, &stage.sign_up("carol", "carol")?.1[0])?;
    let tablet = stage.link("alice", "tablet", &[&alice])?;
    let replaced = alice.run_with(&["shares", "replace"], &shares.join("\n"))?.done()?;
    let newer: Vec<String> = serde_json::from_value(replaced.last()?["shares"].clone())?;
    refuses(&tablet, &shares[0])?;
    assert!(bob.run(&["shares", "held"])?.done()?.lines.is_empty());

    let (spare, _) = stage.join("spare", &["recover"], &newer.join("\n"))?;
    refuses(&spare, &shares[0])?;
    let entrusted = spare.run_with(&["shares", "entrust", "@bob"], &newer[2])?.done()?;
    assert_eq!(entrusted.stderr, "");
    Ok(())
}

#[test]
fn a_removal_resumes_by_its_label_until_it_is_confirmed() -> Result<()> {
    let World { stage, alice, .. } = world()?;
    let tablet = stage.link("alice", "tablet", &[&alice])?;
    let phone = stage.link("alice", "phone", &[&alice])?.device()?;
    let policy = alice.run(&["policy", "set", "--revoke", "2"])?;
    tablet.run(&["proposal", "sign", policy.field("proposal")?])?.done()?;
    let remove = |name: &str| alice.run(&["device", "remove", name]);
    tablet.run(&["proposal", "sign", remove("phone")?.field("proposal")?])?.done()?;
    assert_eq!(remove("Phone")?.done()?.field("status")?, "confirmed");
    // From now on, "confirmed" could be taken to speak of a stolen phone with another label.
    assert_eq!(remove("phone")?.code, 1);
    remove(&phone)?.done()?;

    // Nor does a repeated removal reach a newer device with the same label.
    let (old, offer) = stage.join("old", &["link", "alice", "--no-wait"], "")?;
    let approve = |offer: Ran| -> Result<()> {
        let ran = alice.run(&["device", "approve", offer.field("code")?])?;
        if ran.code == 5 {
            tablet.run(&["proposal", "sign", ran.field("proposal")?])?.done()?;
        }
        Ok(())
    };
    approve(offer)?;
    old.run(&["status"])?.done()?;
    tablet.run(&["proposal", "sign", remove("old")?.field("proposal")?])?.done()?;
    fs::remove_dir_all(&old.dir)?;
    approve(stage.join("old", &["link", "alice", "--no-wait"], "")?.1)?;
    let unclear = remove("old")?;
    assert!(unclear.code == 1 && unclear.stderr.contains("whole id"), "{unclear:?}");
    Ok(())
}

#[test]
fn one_foreign_certificate_does_not_turn_an_outage_into_a_refusal() -> Result<()> {
    let World { mut stage, alice, .. } = world()?;
    let (mut foreign, addr) =
        (Stage::start(crate::PROGRAM.as_ref())?, &stage.cluster.nodes()[0].addr);
    let listen = addr.parse()?;
    let mut misled = lanternpost_app::read_cluster_file(&stage.cluster.cluster_file())?;
    misled.nodes = lanternpost_app::read_cluster_file(&foreign.cluster.cluster_file())?.nodes;
    let file = stage.home("misled.json").dir;
    fs::write(&file, misled.to_json())?;
    let sign_up = ["signup", "carol", "--timeout", "2", "--cluster", &file.to_string_lossy()];
    let wrong_file = stage.home("carol").run(&sign_up)?;
    assert!(wrong_file.code == 3 && wrong_file.stderr.contains("certificate"), "{wrong_file:?}");

    stage.cluster.stop_all()?;
    foreign.cluster.stop(0)?;
    foreign.cluster.configure(0, |settings| settings.listen = listen)?;
    foreign.cluster.restart(0)?;
    let watch = alice.spawn(&["watch", "--timeout", "2"])?;
    for _ in 0..2 {
        watch.until(|line| line["event"] == "offline")?;
    }
    assert_eq!(alice.run(&["sync", "--timeout", "2"])?.code, 4);
    drop(foreign);
    stage.cluster.restart_all()?;
    let mut lines = (0..30).map_while(|_| watch.line().ok()?);
    assert!(lines.any(|line| line["event"] == "ready"));
    Ok(())
}

#[test]
fn a_second_lone_removal_is_pending_and_bars_its_target_until_the_shares_decide() -> Result<()> {
    let World { stage, alice, shares, .. } = world()?;
    stage.link("alice", "laptop", &[&alice])?;
    let stolen = stage.link("alice", "stolen", &[&alice])?;
    assert_eq!(stolen.run(&["device", "remove", "laptop"])?.done()?.field("status")?, "confirmed");
    let second = stolen.run(&["device", "remove", &alice.device()?])?;
    assert_eq!((second.code, second.field("status")?), (5, "pending"));
    assert!(second.last()?["barred"] == true && second.last()?["wait_ms"].is_u64());

    let sent = alice.run(&["send", "@bob", "barred"])?;
    assert_eq!((sent.code, sent.field("code")?), (3, "unavailable"));
    assert!(sent.field("reason")?.contains("has asked to remove this one"));
    assert_eq!(alice.run(&["unblock", "@bob"])?.code, 3);
    assert_eq!(alice.run(&["sync"])?.code, 3);
    assert_eq!(alice.run(&["status"])?.done()?.field("barred_by")?, stolen.device()?);

    let used = alice.run_with(&["shares", "use"], &shares[..2].join("\n"))?.done()?;
    assert_eq!(used.field("status")?, "confirmed");
    alice.send("@bob", "back")?;
    assert_eq!(stolen.run(&["send", "@bob", "thief"])?.code, 3);
    Ok(())
}

#[test]
fn a_removed_device_that_carries_a_vote_says_who_can_finish_the_removal() -> Result<()> {
    let World { stage, alice, .. } = world()?;
    let laptop = stage.link("alice", "laptop", &[&alice])?;
    let stolen = stage.link("alice", "stolen", &[&alice])?;
    let thief = stolen.device()?;
    stolen.run(&["device", "remove", "laptop"])?.done()?;
    assert_eq!(stolen.run(&["device", "remove", &alice.device()?])?.code, 5);
    assert_eq!(alice.run(&["device", "remove", &thief])?.code, 5);

    let voted = laptop.command().args(["device", "remove", &thief]).output()?;
    let said = String::from_utf8(voted.stdout)?;
    assert_eq!(voted.status.code(), Some(4));
    assert!(said.contains("run `sync` on a device that is still in the account"), "{said}");
    Ok(())
}
