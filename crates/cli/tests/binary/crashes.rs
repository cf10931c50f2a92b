//! Devices that are killed, rewound, or lose their cache.

use std::fs;
use std::io::{PipeReader, Write};
use std::os::fd::AsRawFd;
use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::Result;
use lanternpost::stage::{Home, Ran, Running};
use rand::{RngExt, SeedableRng};
use rustix::event::{PollFd, PollFlags, poll};
use rustix::process::{Pid, Signal, kill_process};

use crate::{World, copy, numbered, send_all, world};

fn kill_after(home: &Home, args: &[&str], delay: Duration) -> Result<Ran> {
    let mut running = home.spawn(args)?;
    std::thread::sleep(delay);
    running.child.kill()?;
    running.finish()
}

#[test]
fn a_send_killed_at_any_moment_shows_at_most_once_and_before_the_next() -> Result<()> {
    const STEPS: u32 = 30;
    let World { stage: _stage, alice, bob, .. } = world()?;
    alice.send("@bob", "warm")?;
    let started = Instant::now();
    alice.send("@bob", "timed")?;
    let (whole, mut reported) = (started.elapsed(), Vec::new());
    for step in 0..STEPS {
        let killed =
            kill_after(&alice, &["send", "@bob", &format!("killed {step}")], whole * step / STEPS)?;
        reported.push(killed.column("status") == ["saved"]);
        alice.send("@bob", &format!("next {step}"))?;
    }
    let shown = bob.texts(&["sync"])?;
    let mut expected = vec!["warm".to_owned(), "timed".to_owned()];
    for (step, saved) in reported.into_iter().enumerate() {
        expected
            .extend(Some(format!("killed {step}")).filter(|text| saved || shown.contains(text)));
        expected.push(format!("next {step}"));
    }
    assert_eq!(shown, expected);
    assert_eq!(alice.texts(&["history", "@bob"])?, expected);
    Ok(())
}

#[test]
fn kills_during_catch_up_leave_each_message_in_history_once() -> Result<()> {
    let World { stage: _stage, alice, bob, .. } = world()?;
    let texts = numbered("backlog", 5000);
    send_all(&alice, "@bob", &texts)?;
    let (mut rng, mut shown) = (rand_chacha::ChaCha8Rng::seed_from_u64(1), Vec::new());
    for round in 1..=20 {
        let delay = Duration::from_millis(rng.random_range(0..15 * round));
        shown.extend(kill_after(&bob, &["sync"], delay)?.texts());
    }
    shown.extend(bob.texts(&["sync"])?);
    let mut in_order = texts.iter();
    assert!(
        shown.iter().all(|text| in_order.any(|next| next == text)),
        "shown twice or out of order"
    );
    assert!(texts.len() - shown.len() <= 20, "a kill cost more than one line");
    assert_eq!(bob.texts(&["history", "@alice"])?, texts);
    Ok(())
}

#[test]
fn a_rewound_folder_regains_everything_and_sends_once() -> Result<()> {
    let World { stage, alice, bob, .. } = world()?;
    alice.send("@bob", "one")?;
    let backup = stage.home("backup").dir;
    copy(&alice.dir, &backup)?;
    alice.send("@bob", "two")?;
    alice.run(&["rotate"])?.done()?;
    alice.send("@bob", "three")?;
    bob.send("@alice", "four")?;
    fs::remove_dir_all(&alice.dir)?;
    fs::rename(backup, &alice.dir)?;
    alice.send("@bob", "five")?;
    assert_eq!(alice.texts(&["history", "@bob"])?, ["one", "two", "three", "four", "five"]);
    assert_eq!(bob.texts(&["sync"])?, ["one", "two", "three", "five"]);
    Ok(())
}

#[test]
fn a_deleted_cache_comes_back_as_history_and_not_as_news() -> Result<()> {
    let World { stage: _stage, alice, bob, .. } = world()?;
    alice.run(&["group", "create", "club", "@bob"])?.done()?;
    alice.send("club", "mine")?;
    bob.run(&["accept", "club"])?.done()?;
    bob.send("club", "theirs")?;
    alice.run(&["rotate"])?.done()?;
    let before = alice.run(&["status"])?.done()?.lines;
    fs::remove_dir_all(alice.dir.join("cache"))?;
    alice.send("club", "rebuilt")?;
    assert_eq!(alice.run(&["status"])?.done()?.lines, before);
    assert!(alice.texts(&["sync"])?.is_empty());
    bob.send("club", "new")?;
    assert_eq!(alice.texts(&["history", "club"])?, ["mine", "theirs", "rebuilt", "new"]);
    assert_eq!(alice.texts(&["sync"])?, ["new"]);
    Ok(())
}

#[test]
fn a_disk_that_takes_no_more_is_named_and_nothing_is_lost() -> Result<()> {
    let World { stage: _stage, alice, bob, .. } = world()?;
    alice.send("@bob", "before")?;
    bob.send("@alice", "waiting")?;
    let usual = alice.command();
    for args in ["send @bob during", "sync"] {
        let mut limited = Command::new("sh");
        let script = format!("trap '' XFSZ; ulimit -f 1; exec \"$0\" --json {args}");
        limited.args(["-c", &script]).arg(usual.get_program());
        limited.envs(usual.get_envs().filter_map(|(name, value)| Some((name, value?))));
        let ran = Running::start(&mut limited)?.finish()?;
        assert!(ran.code == 1 && ran.stderr.contains("disk") && ran.lines.is_empty(), "{ran:?}");
    }
    assert_eq!(alice.texts(&["sync"])?, ["waiting"]);
    alice.send("@bob", "after")?;
    assert_eq!(bob.texts(&["sync"])?, ["before", "after"]);
    Ok(())
}

/// Runs a command whose output takes nothing.
fn run_unheard(home: &Home, args: &[&str], input: &str) -> Result<()> {
    let (reader, mut writer) = std::io::pipe()?;
    writer.write_all(input.as_bytes())?;
    drop(writer);
    let full = fs::File::options().write(true).open("/dev/full")?;
    let ended = home.command().args(args).stdin(reader).stdout(full).output()?;
    assert!(String::from_utf8(ended.stderr)?.contains("cannot write the output"));
    Ok(())
}

#[test]
fn shares_that_were_never_printed_come_with_the_repeated_command_and_then_never_again() -> Result<()>
{
    let World { stage, .. } = world()?;
    let (carol, cluster) = (stage.home("carol"), stage.cluster.cluster_file());
    let shares = |ran: Ran| -> Result<String> {
        let shares: Vec<String> = serde_json::from_value(ran.done()?.last()?["shares"].clone())?;
        Ok(shares.join("\n"))
    };
    let sign_up = ["signup", "carol", "--cluster", &cluster.to_string_lossy()];
    run_unheard(&carol, &sign_up, "")?;
    assert!(carol.run(&["chats"])?.stderr.contains("may not have been shown"));
    let repeated = carol.run(&sign_up)?;
    assert_eq!(repeated.stderr, "");
    let first = shares(repeated)?;
    assert_eq!(carol.run(&sign_up)?.code, 1);

    let replace = ["shares", "replace"];
    run_unheard(&carol, &replace, &first)?;
    let second = shares(carol.run_with(&replace, &first)?)?;
    assert!(carol.run_with(&replace, &first)?.stderr.contains("have been replaced"));
    stage.join("carol-again", &["recover"], &second)?.1.done().map(drop)
}

#[test]
fn a_sync_that_cannot_print_loses_nothing() -> Result<()> {
    let World { stage: _stage, alice, bob, .. } = world()?;
    for waiting in [8, 2000] {
        let texts = numbered("waiting", waiting);
        send_all(&alice, "@bob", &texts)?;
        bob.run(&["chats"])?.done()?;
        run_unheard(&bob, &["sync"], "")?;
        assert_eq!(bob.texts(&["sync"])?, texts);
    }
    Ok(())
}

/// Waits until the pipe's writer has come to rest for want of room.
fn await_full(pipe: &PipeReader) -> Result<()> {
    let (started, mut held) = (Instant::now(), 0);
    // A writer that the machine holds up is quiet too, so the pipe must also have no room.
    let writing = fs::File::options().write(true).open(format!("/dev/fd/{}", pipe.as_raw_fd()))?;
    let has_room = || poll(&mut [PollFd::new(&writing, PollFlags::OUT)], Some(&Default::default()));
    while has_room()? > 0 || held != rustix::io::ioctl_fionread(pipe)? {
        assert!(started.elapsed() < Duration::from_secs(120), "the pipe never filled");
        held = rustix::io::ioctl_fionread(pipe)?;
        std::thread::sleep(Duration::from_millis(500));
    }
    Ok(())
}

/// The messages that a command prints into the pipe, up to its end.
fn texts_in(pipe: &mut PipeReader) -> Result<Vec<String>> {
    let mut texts = Vec::new();
    for line in std::io::read_to_string(pipe)?.lines() {
        let line: serde_json::Value = serde_json::from_str(line)?;
        texts.extend(line["text"].as_str().map(str::to_owned));
    }
    Ok(texts)
}

#[test]
fn a_watch_that_is_killed_or_cut_off_behind_a_slow_reader_loses_nothing() -> Result<()> {
    let World { stage: _stage, alice, bob, .. } = world()?;
    let (texts, mut shown) = (numbered("backlog", 3000), Vec::new());
    send_all(&alice, "@bob", &texts)?;
    for _ in 0..3 {
        let (mut reader, writer) = std::io::pipe()?;
        let mut watch = bob.command().args(["--json", "watch"]).stdout(writer).spawn()?;
        // The backlog is many times the pipe's size, so `watch` comes to rest with the pipe full.
        await_full(&reader)?;
        watch.kill().and_then(|()| watch.wait())?;
        shown.extend(texts_in(&mut reader)?);
    }
    let closed = std::io::pipe()?.1;
    bob.command().arg("watch").stdout(closed).status()?;
    shown.extend(bob.texts(&["sync"])?);
    assert!(shown == texts, "{} of {} were shown", shown.len(), texts.len());
    Ok(())
}

#[test]
fn a_place_noted_before_the_computer_restarted_shows_nothing_twice() -> Result<()> {
    let World { stage: _stage, alice, bob, .. } = world()?;
    alice.send("@bob", "one")?;
    assert_eq!(bob.texts(&["sync"])?, ["one"]);
    let file = bob.dir.join("shown");
    let mut stale = fs::read(&file)?;
    alice.send("@bob", "two")?;
    assert_eq!(bob.texts(&["sync"])?, ["two"]);
    // The power failed before the later note reached the disk, and the boot id is another.
    *stale.last_mut().expect("a place was noted") ^= 1;
    fs::write(&file, stale)?;
    alice.send("@bob", "three")?;
    assert_eq!(bob.texts(&["sync"])?, ["three"]);
    Ok(())
}

#[test]
fn messages_that_a_restart_of_the_computer_leaves_in_doubt_are_named() -> Result<()> {
    let World { stage: _stage, alice, bob, .. } = world()?;
    let restart = || -> Result<()> {
        let mut note = fs::read(bob.dir.join("shown"))?;
        // The boot id is the note's end.
        *note.last_mut().expect("a place was noted") ^= 1;
        Ok(fs::write(bob.dir.join("shown"), note)?)
    };
    let id = alice.send("@bob", "reserved, and never printed")?;
    run_unheard(&bob, &["sync"], "")?;
    restart()?;
    let told = bob.run(&["sync"])?.done()?;
    assert_eq!(told.column("event"), ["missed"]);
    assert_eq!(told.last()?["messages"][0]["id"], id);
    restart()?;
    assert!(bob.run(&["sync"])?.done()?.lines.is_empty());

    let unread_after_an_answer = || -> Result<_> {
        bob.send("@alice", "an answer")?;
        Ok(bob.run(&["export", "@alice"])?.done()?.lines[0]["unread"].as_u64())
    };
    assert_eq!(unread_after_an_answer()?, Some(1));
    bob.run(&["history", "@alice"])?.done()?;
    assert_eq!(unread_after_an_answer()?, Some(0));
    Ok(())
}

#[test]
fn a_full_output_that_does_not_block_is_waited_for() -> Result<()> {
    let World { stage: _stage, alice, bob, .. } = world()?;
    // Each is longer than a pipe.
    let texts = numbered(&"\"".repeat(40_000), 4);
    send_all(&alice, "@bob", &texts)?;
    let (mut reader, writer) = std::io::pipe()?;
    rustix::io::ioctl_fionbio(&writer, true)?;
    let mut sync = bob.command().args(["--json", "sync"]).stdout(writer).spawn()?;
    await_full(&reader)?;
    assert!(texts_in(&mut reader)? == texts && sync.wait()?.success());
    Ok(())
}

#[test]
fn a_reader_that_stalls_in_a_long_line_neither_keeps_a_command_nor_costs_the_line() -> Result<()> {
    let World { stage: _stage, alice, bob, .. } = world()?;
    let texts = numbered(&"\"".repeat(40_000), 2);
    send_all(&alice, "@bob", &texts)?;
    for (args, code) in [(&["sync"][..], 4), (&["watch", "--after", "start"], 0)] {
        let (reader, writer) = std::io::pipe()?;
        let mut running = bob.command().arg("--json").args(args).stdout(writer).spawn()?;
        await_full(&reader)?;
        kill_process(Pid::from_child(&running), Signal::TERM)?;
        let deadline = Instant::now() + Duration::from_secs(60);
        while running.try_wait()?.is_none() {
            assert!(Instant::now() < deadline, "{args:?} did not stop");
            std::thread::sleep(Duration::from_millis(10));
        }
        assert_eq!(running.wait()?.code(), Some(code), "{args:?}");
    }
    assert!(bob.texts(&["sync"])? == texts);
    Ok(())
}

#[test]
fn a_repeated_sign_up_gives_the_quorum_that_it_asks_for() -> Result<()> {
    let World { stage, .. } = world()?;
    let (carol, cluster) = (stage.home("carol"), stage.cluster.cluster_file());
    let sign_up = ["signup", "carol", "--cluster", &cluster.to_string_lossy()];
    run_unheard(&carol, &[&sign_up[..], &["--recovery", "3/3"]].concat(), "")?;
    let repeated = carol.run(&sign_up)?.done()?.lines.remove(0);
    let shares: Vec<String> = serde_json::from_value(repeated["shares"].clone())?;
    assert_eq!((shares.len(), &repeated["need"]), (3, &2.into()));
    stage.join("carol-again", &["recover"], &shares[1..].join("\n"))?.1.done().map(drop)
}

#[test]
fn a_sync_that_is_asked_to_stop_loses_no_line() -> Result<()> {
    let World { stage: _stage, alice, bob, .. } = world()?;
    // Each is longer than a pipe, so `sync` is in the middle of a line when the signal comes.
    let (texts, mut shown) = (numbered(&"\"".repeat(40_000), 24), Vec::new());
    send_all(&alice, "@bob", &texts)?;
    bob.run(&["chats"])?.done()?;
    for signal in [Signal::INT, Signal::TERM] {
        let (mut reader, writer) = std::io::pipe()?;
        let mut sync = bob.command().args(["--json", "sync"]).stdout(writer).spawn()?;
        await_full(&reader)?;
        kill_process(Pid::from_child(&sync), signal)?;
        std::thread::sleep(Duration::from_millis(500));
        shown.extend(texts_in(&mut reader)?);
        assert_eq!(sync.wait()?.code(), Some(4));
    }
    shown.extend(bob.texts(&["sync"])?);
    assert!(shown == texts, "{} of {} were shown", shown.len(), texts.len());
    Ok(())
}

#[test]
fn a_reader_that_has_stalled_does_not_keep_a_command_from_stopping() -> Result<()> {
    let World { stage: _stage, alice, bob, .. } = world()?;
    let (texts, mut shown) = (numbered("backlog", 2000), Vec::new());
    send_all(&alice, "@bob", &texts)?;
    for (command, code) in [("sync", 4), ("watch", 0)] {
        let (mut reader, writer) = std::io::pipe()?;
        let mut running = bob.command().args(["--json", command]).stdout(writer).spawn()?;
        await_full(&reader)?;
        kill_process(Pid::from_child(&running), Signal::TERM)?;
        let deadline = Instant::now() + Duration::from_secs(20);
        while running.try_wait()?.is_none() {
            assert!(Instant::now() < deadline, "`{command}` did not stop");
            std::thread::sleep(Duration::from_millis(10));
        }
        assert_eq!(running.wait()?.code(), Some(code), "`{command}`");
        shown.extend(texts_in(&mut reader)?);
    }
    shown.extend(bob.texts(&["sync"])?);
    assert!(shown == texts, "{} of {} were shown", shown.len(), texts.len());
    Ok(())
}

#[test]
fn the_end_of_an_unconfirmed_send_waits_for_a_reader_that_can_print_it() -> Result<()> {
    let World { mut stage, alice, .. } = world()?;
    let mut sending = alice.spawn(&["send", "@bob", "--lines", "--timeout", "4"])?;
    sending.write("before\n")?;
    sending.until(|line| line["status"] == "saved")?;
    (0..3).try_for_each(|node| stage.cluster.pause(node))?;
    sending.write("maybe\n")?;
    let unknown = sending.finish()?;
    assert_eq!(unknown.field("status")?, "unconfirmed");
    (0..3).try_for_each(|node| stage.cluster.resume(node))?;
    stage.cluster.wait_ready(Duration::from_secs(30))?;
    alice.send("@bob", "this waits until the other has settled")?;

    let closed = std::io::pipe()?.1;
    alice.command().arg("sync").stdout(closed).status()?;
    run_unheard(&alice, &["sync"], "")?;
    // A reader is killed while it waits for room in a full pipe.
    let (_reader, mut writer) = std::io::pipe()?;
    writer.write_all(&vec![b'\n'; 64 * 1024])?;
    let mut watch = alice.command().arg("watch").stdout(writer).spawn()?;
    std::thread::sleep(Duration::from_secs(1));
    watch.kill().and_then(|()| watch.wait())?;

    let readers = [(); 4].map(|()| alice.spawn(&["sync"]));
    let mut settled = Vec::new();
    for reader in readers {
        settled.extend(reader?.finish()?.done()?.column("id"));
    }
    assert_eq!(settled, [unknown.field("id")?]);
    Ok(())
}

#[test]
fn a_send_does_not_read_what_a_kill_has_cost_at_the_end_of_a_block() -> Result<()> {
    let World { stage: _stage, alice, bob, .. } = world()?;
    bob.send("@alice", "hello")?;
    bob.run(&["sync"])?.done()?;
    send_all(&alice, "@bob", &numbered(&"x".repeat(3000), 60))?;
    for args in [&["block", "alice"][..], &["sync"], &["unblock", "alice"]] {
        bob.run(args)?.done()?;
    }
    let (reader, writer) = std::io::pipe()?;
    let mut sync = bob.command().args(["--json", "sync"]).stdout(writer).spawn()?;
    await_full(&reader)?;
    sync.kill().and_then(|()| sync.wait())?;
    assert!(bob.run(&["sync"])?.done()?.lines.iter().any(|it| it["event"] == "missed"));
    bob.send("@alice", "an answer")?;
    assert_eq!(bob.run(&["export", "@alice"])?.done()?.lines[0]["unread"], 1);
    Ok(())
}
