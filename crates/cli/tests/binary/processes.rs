//! Several commands at once on one home.

use std::collections::BTreeSet;
use std::fs::File;
use std::io;
use std::os::unix::process::CommandExt;
use std::process::Command;

use anyhow::Result;
use lanternpost::stage::{Home, Running};
use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, kill_process, waitid};
use serde_json::Value;

use crate::{World, numbered, send_all, signal, watch, world};

fn send_at_once(home: &Home, texts: &[String]) -> Result<Vec<Running>> {
    texts.iter().map(|text| home.spawn(&["send", "@bob", text])).collect()
}

fn all_done(commands: Vec<Running>) -> Result<()> {
    commands.into_iter().try_for_each(|command| command.finish()?.done().map(drop))
}

fn sorted(mut texts: Vec<String>) -> Vec<String> {
    texts.sort();
    texts
}

#[test]
fn sends_at_once_are_each_saved_once_with_watch_running_dying_or_gone() -> Result<()> {
    let World { stage: _stage, alice, bob, .. } = world()?;
    let texts = numbered("at once", 60);
    let owner = watch(&alice)?;
    all_done(send_at_once(&alice, &texts[..20])?)?;
    let under_way = send_at_once(&alice, &texts[20..40])?;
    drop(owner);
    all_done(under_way)?;
    all_done(send_at_once(&alice, &texts[40..])?)?;
    assert_eq!(sorted(bob.texts(&["sync"])?), sorted(texts));
    Ok(())
}

#[test]
fn a_pipeline_keeps_its_order_when_the_owner_is_killed_or_leaves() -> Result<()> {
    let World { stage: _stage, alice, bob, .. } = world()?;
    for ending in ["KILL", "TERM"] {
        let (texts, owner) = (numbered(ending, 3000), watch(&alice)?);
        let mut sending = alice.spawn(&["send", "@bob", "--lines"])?;
        sending.write(&(texts.join("\n") + "\n"))?;
        sending.until(|_| true)?;
        signal(&owner, ending)?;
        assert_eq!(sending.finish()?.done()?.lines.len(), texts.len() - 1);
        assert_eq!(bob.texts(&["sync"])?, texts);
    }
    Ok(())
}

#[test]
fn with_no_majority_a_send_is_refused_even_if_the_owner_leaves_meanwhile() -> Result<()> {
    let World { mut stage, alice, .. } = world()?;
    let owner = watch(&alice)?;
    let mut sending = alice.spawn(&["send", "@bob", "--lines", "--timeout", "8"])?;
    sending.write("before\n")?;
    sending.until(|line| line["status"] == "saved")?;
    stage.cluster.kill_together(&[0, 1])?;
    // Once this gives up, the last node has long known that it is alone.
    assert_eq!(alice.run(&["sync", "--timeout", "3"])?.code, 4);
    sending.write("during\n")?;
    std::thread::sleep(std::time::Duration::from_secs(1));
    signal(&owner, "TERM")?;
    assert_eq!(sending.finish()?.field("status")?, "refused");
    Ok(())
}

#[test]
fn each_message_goes_to_one_reader_and_a_watch_outlives_the_owner() -> Result<()> {
    let World { stage: _stage, alice, bob, .. } = world()?;
    let (owner, other) = (watch(&bob)?, watch(&bob)?);
    let texts = numbered("shared", 1000);
    let mut sending = alice.spawn(&["send", "@bob", "--lines"])?;
    sending.write(&(texts.join("\n") + "\n"))?;
    let mut shown = bob.texts(&["sync"])?;
    signal(&owner, "TERM")?;
    shown.extend(owner.finish()?.done()?.texts());
    sending.finish()?.done()?;
    alice.send("@bob", "last")?;
    let rest = other.until(|line| line["text"] == "last")?;
    shown.extend(rest.iter().filter_map(|line| Some(line["text"].as_str()?.to_owned())));
    shown.pop();
    assert_eq!(sorted(shown), sorted(texts));
    Ok(())
}

#[test]
fn a_suspended_owner_costs_a_timeout_not_a_hang() -> Result<()> {
    let World { stage: _stage, alice, .. } = world()?;
    let owner = watch(&alice)?;
    signal(&owner, "STOP")?;
    let blocked = alice.run(&["send", "@bob", "hi", "--timeout", "1"])?;
    assert!(blocked.code == 1 && blocked.stderr.contains("another process"), "{blocked:?}");
    assert!(blocked.stderr.contains(&format!("kill -CONT {}", owner.child.id())), "{blocked:?}");
    signal(&owner, "CONT")?;
    alice.send("@bob", "again")?;
    assert_eq!(alice.texts(&["history", "@bob"])?, ["again"]);
    Ok(())
}

#[test]
#[should_panic(expected = "a stopped command holds its home")]
fn limit_a_send_gets_past_a_command_that_sigstop_has_stopped() {
    let World { stage: _stage, alice, .. } = world().unwrap();
    let owner = watch(&alice).unwrap();
    signal(&owner, "STOP").unwrap();
    let sent = alice.run(&["send", "@bob", "hi", "--timeout", "3"]).unwrap();
    signal(&owner, "CONT").unwrap();
    assert!(!sent.stderr.contains("another process"), "a stopped command holds its home");
}

/// Starts a command as a shell starts a job. The system drops Ctrl-Z in some other process groups,
/// and in a process that has inherited it as ignored from whatever started the tests.
pub(crate) fn job(home: &Home, args: &[&str]) -> Result<Running> {
    let (command, mut job) = (home.command(), Command::new("env"));
    job.arg("--default-signal").arg(command.get_program()).args(command.get_args());
    job.envs(command.get_envs().filter_map(|(name, value)| Some((name, value?))));
    Running::start(job.arg("--json").args(args).process_group(0))
}

#[test]
fn ctrl_z_leaves_no_lock_behind_as_a_command_starts_or_prints() -> Result<()> {
    let World { stage: _stage, alice, bob, .. } = world()?;
    let is_free = |name| {
        let file = File::open(alice.dir.join(name))?;
        // A process that another test is starting may share the file, so closing it is not enough.
        Ok::<_, io::Error>(file.try_lock().is_ok() && file.unlock().is_ok())
    };
    alice.run(&["sync"])?.done()?;
    let texts = numbered("line", 5000);
    send_all(&bob, "@alice", &texts)?;
    let watch = job(&alice, &["watch", "--timeout", "600"])?;
    // The first signal comes as soon as it has opened the vault.
    while !alice.dir.join("vault.db-wal").exists() {}
    for part in texts.chunks(100) {
        kill_process(Pid::from_child(&watch.child), Signal::TSTP)?;
        waitid(WaitId::Pid(Pid::from_child(&watch.child)), WaitIdOptions::STOPPED)?;
        assert!(is_free("owner")? && is_free("shown")? && is_free("news.lock")?);
        signal(&watch, "CONT")?;
        for text in part {
            let lines = watch.until(|line| line.get("text").is_some())?;
            assert_eq!(lines[lines.len() - 1]["text"], *text);
        }
    }
    Ok(())
}

#[test]
fn ctrl_z_on_the_owner_holds_up_no_other_command_and_costs_it_nothing() -> Result<()> {
    let World { stage: _stage, alice, bob, .. } = world()?;
    let (texts, is_answer) = (numbered("line", 300), |line: &Value| line.get("status").is_some());
    let mut owner = job(&alice, &["send", "@bob", "--lines", "--timeout", "600"])?;
    for (round, part) in texts.chunks(100).enumerate() {
        // The signal comes with sends under way.
        owner.write(&format!("{}\n", part.join("\n")))?;
        owner.until(is_answer)?;
        signal(&owner, "TSTP")?;
        alice.send("@alice", &format!("meanwhile {round}"))?;
        signal(&owner, "CONT")?;
        for _ in 1..part.len() {
            owner.until(is_answer)?;
        }
    }
    owner.finish()?.done()?;
    assert_eq!(bob.texts(&["sync"])?, texts);
    Ok(())
}

#[test]
fn a_send_that_is_given_up_behind_a_suspended_owner_never_leaves_and_is_settled() -> Result<()> {
    let World { stage: _stage, alice, bob, .. } = world()?;
    for (ending, key) in [("CONT", &[][..]), ("CONT", &["--key", "k"]), ("KILL", &[])] {
        let owner = watch(&alice)?;
        let args = [&["send", "@bob", "--lines", "--timeout", "4"], key].concat();
        let mut sending = alice.spawn(&args)?;
        sending.write("before\n")?;
        sending.until(|line| line.get("status").is_some())?;
        signal(&owner, "STOP")?;
        sending.write("late\n")?;
        let given_up = sending.finish()?;
        assert_eq!((given_up.code, given_up.field("status")?), (4, "unconfirmed"));
        signal(&owner, ending)?;
        let (id, reader) = (
            given_up.field("id")?,
            match ending {
                "CONT" => owner,
                _ => alice.spawn(&["watch"])?,
            },
        );
        let told = reader.until(|line| line["event"] == "settled" && line["id"] == id)?;
        assert_eq!(told.last().map(|line| &line["status"]), Some(&"refused".into()));
    }
    assert!(bob.texts(&["sync"])?.iter().all(|text| text == "before"));
    Ok(())
}

#[test]
fn a_copy_of_a_busy_home_does_not_reach_the_originals_owner() -> Result<()> {
    let World { stage, alice, .. } = world()?;
    let (owner, copy) = (watch(&alice)?, stage.home("copy"));
    signal(&owner, "STOP")?;
    crate::copy(&alice.dir, &copy.dir)?;
    assert_eq!(copy.run(&["status"])?.done()?.field("name")?, "alice");
    signal(&owner, "CONT")?;
    alice.run(&["status"])?.done().map(drop)
}

#[test]
fn a_bot_resumes_from_its_own_position_and_its_retries_are_saved_once() -> Result<()> {
    let World { stage: _stage, alice, bob: bot, .. } = world()?;
    alice.send("@bob", "first")?;
    let position = bot.run(&["sync", "--after", "start"])?.done()?.field("position")?.to_owned();
    let texts = numbered("while away", 100);
    send_all(&alice, "@bob", &texts)?;
    assert_eq!(bot.texts(&["sync"])?.len(), 101);
    for _ in 0..2 {
        assert_eq!(bot.texts(&["sync", "--after", &position])?, texts);
    }

    let answer = || bot.run(&["send", "@alice", "done", "--key", "job-7"])?.done();
    let mut ids = BTreeSet::from_iter([answer()?, answer()?].map(|sent| sent.column("id")));
    std::fs::remove_dir_all(bot.dir.join("cache"))?;
    ids.insert(answer()?.column("id"));
    assert_eq!(ids.len(), 1);
    bot.send("@alice", "done")?;
    assert_eq!(alice.texts(&["sync"])?, ["done", "done"]);
    assert_eq!(bot.run(&["sync", "--after", &position])?.done()?.column("event"), ["reset"]);
    Ok(())
}

#[test]
fn a_command_that_starts_while_its_account_is_suspended_says_so() -> Result<()> {
    let World { stage, alice, .. } = world()?;
    alice.send("@bob", "before")?;
    let operator = stage.cluster.dir().join("operator");
    let operator = operator.to_string_lossy();
    alice.run(&["cluster", "--operator", &operator, "account", "suspend", "alice"])?.done()?;
    // A send may be saved until the news has reached its node.
    let sends = (0..100).map(|_| alice.run(&["send", "@bob", "hi"]));
    let mut refused = sends.filter(|ran| !ran.as_ref().is_ok_and(|ran| ran.code == 0));
    let ran = refused.next().expect("the suspension holds")?;
    assert!(ran.code == 3 && ran.field("reason")?.contains("suspended"), "{ran:?}");
    Ok(())
}

#[test]
fn the_processes_of_a_home_that_was_moved_aside_do_not_serve_the_next_one_there() -> Result<()> {
    let World { stage, alice, bob, .. } = world()?;
    let watches = [watch(&alice)?, watch(&alice)?];
    std::fs::rename(&alice.dir, alice.dir.with_extension("aside"))?;
    let carol = stage.sign_up("carol", "alice")?.0;
    assert_eq!(carol.dir, alice.dir);
    for watch in watches {
        let ended = watch.finish()?;
        assert!(ended.code == 1 && ended.stderr.contains("was moved"), "{ended:?}");
    }
    carol.send("@bob", "a tip")?;
    assert_eq!(bob.run(&["sync"])?.done()?.column("from"), ["carol"]);
    Ok(())
}
