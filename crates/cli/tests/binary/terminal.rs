//! What a person sees and types.

use std::os::unix::process::CommandExt;

use anyhow::Result;
use lanternpost::stage::Running;
use lanternpost_app::Protection;
use rexpect::session::spawn_command;

use crate::{World, world};

const HOSTILE: &str = "\u{1b}[2J\u{1b}]0;owned\u{7}\u{9b}31m\r\u{202e}<b>";
const HARMLESS: &str = "שלום مرحبا नमस्ते 👩‍👩‍👧 é";
const PATIENCE_MS: Option<u64> = Some(60_000);

#[test]
fn hostile_text_stays_text_and_json_is_exact() -> Result<()> {
    let World { stage: _stage, alice, bob, .. } = world()?;
    let text = format!("{HOSTILE}{HARMLESS}\nalice: forged\u{2028}\\\"");
    let group = alice.run(&["group", "create", HOSTILE, "@bob"])?.done()?;
    let group = group.field("chat")?;
    let id = alice.send(group, &text)?;
    alice.run(&["react", group, &id, "\u{1b}[5m"])?.done()?;
    assert_eq!(bob.texts(&["history", group])?, [text]);
    assert_eq!(bob.run(&["chats"])?.field("title")?, HOSTILE);
    let commands = [
        &["sync"][..],
        &["history", group],
        &["chats"],
        &["export"],
        &["search", "owned"],
        &["history", "\u{1b}c"],
    ];
    for args in commands {
        let output = bob.command().args(args).output()?;
        let printed = String::from_utf8([output.stdout, output.stderr].concat())?;
        assert!(printed.contains(r"\u{1b}"), "{args:?}: {printed}");
        assert!(
            !printed.contains(|c: char| c != '\n' && c.is_control() || c == '\u{202e}'),
            "{args:?}"
        );
        assert!(!printed.lines().any(|line| line.starts_with("alice:")), "{args:?}");
        assert_eq!(printed.contains(HARMLESS), printed.contains("forged"), "{args:?}");
    }
    Ok(())
}

#[test]
fn a_person_recovers_at_a_prompt_and_sets_a_passphrase() -> Result<()> {
    let World { stage, shares, .. } = world()?;
    let home = stage.home("new");
    let start = |args: &[&str]| {
        let mut command = home.command();
        command.args(args);
        spawn_command(command, PATIENCE_MS)
    };
    let converse = |args: &[&str], turns: &[(&str, &str)], ending: &str| -> Result<()> {
        let mut session = start(args)?;
        for (prompt, typed) in turns {
            session.exp_string(prompt)?;
            session.send_line(typed)?;
        }
        let printed = session.exp_eof()?;
        assert!(printed.contains(ending), "{printed}");
        Ok(())
    };
    let (start_of_first, end_of_first) = shares[0].split_once(' ').expect("a share has words");
    let turns = [
        ("Share 1: ", start_of_first),
        ("...: ", end_of_first),
        ("Share 2: ", &shares[1].replacen(' ', " qq", 1)),
        ("Type this share again.", &shares[1]),
        ("Type done", "Done"),
    ];
    let cluster = stage.cluster.cluster_file();
    converse(&["recover", "--cluster", &cluster.to_string_lossy()], &turns, "Recovered @alice")?;
    let twice = [("New passphrase: ", "correct horse"), ("The same again: ", "correct horse")];
    converse(&["protect", "passphrase"], &twice, "now encrypted")?;
    converse(&["status"], &[("Passphrase: ", "wrong horse")], "does not open")?;
    converse(&["status"], &[("Passphrase: ", "correct horse")], "under the passphrase")?;
    converse(&["status", "--json"], &[], "LANTERNPOST_PASSPHRASE")
}

#[test]
fn a_removal_at_a_terminal_asks_when_the_theft_was() -> Result<()> {
    let World { stage, alice, .. } = world()?;
    for (label, typed) in [("retired", ""), ("stolen", "2")] {
        let other = stage.link("alice", label, &[&alice])?;
        alice.run(&["unblock", "bob"])?;
        other.run(&["block", "bob"])?.done()?;
        let mut command = alice.command();
        command.args(["device", "remove", label]);
        let mut session = spawn_command(command, PATIENCE_MS)?;
        assert!(session.exp_string("how many hours ago")?.contains("is confirmed"));
        session.send_line("noon")?;
        session.exp_string("Give a whole number")?;
        session.send_line(typed)?;
        let printed = session.exp_eof()?;
        assert_eq!(printed.contains("undone  blocked @bob"), !typed.is_empty(), "{printed}");
    }
    Ok(())
}

#[test]
fn a_new_home_with_no_keyring_asks_a_person_for_a_passphrase_and_a_script_for_none() -> Result<()> {
    let World { stage, .. } = world()?;
    let command = |name: &str, args: &[&str]| {
        let mut command = stage.home(name).command();
        let no_keyring = format!("unix:path={}", stage.home(name).dir.join("no bus").display());
        command.env_remove("LANTERNPOST_KEY").env("DBUS_SESSION_BUS_ADDRESS", no_keyring);
        command.args(args).arg("--cluster").arg(stage.cluster.cluster_file());
        command
    };
    let mut session = spawn_command(command("carol", &["signup", "carol"]), PATIENCE_MS)?;
    for prompt in ["New passphrase: ", "The same again: "] {
        session.exp_string(prompt)?;
        session.send_line("correct horse")?;
    }
    session.exp_eof()?;
    assert!(command("dave", &["signup", "dave"]).output()?.status.success());
    let protections = ["carol", "dave"].map(|it| Protection::of(&stage.home(it).dir));
    assert_eq!(protections, [Ok(Some(Protection::Passphrase)), Ok(Some(Protection::None))]);
    Ok(())
}

#[test]
fn pasted_shares_are_not_left_for_the_shell() -> Result<()> {
    paste_shares_between("", "", false)?;
    paste_shares_between("", "", true)?;
    paste_shares_between("\x1b[200~", "\x1b[201~", false)
}

fn paste_shares_between(start: &str, end: &str, is_json: bool) -> Result<()> {
    let World { stage, shares, .. } = world()?;
    let (recover, mut shell) = (stage.home("new").command(), std::process::Command::new("sh"));
    shell.args(["-c", r#""$@"; echo ended; read next; echo "next: $next.""#, "sh"]);
    shell.arg(recover.get_program()).args(recover.get_args());
    shell.envs(recover.get_envs().filter_map(|(name, value)| Some((name, value?))));
    shell.args(["recover", "--cluster"]).arg(stage.cluster.cluster_file());
    shell.args(is_json.then_some("--json"));
    let mut session = spawn_command(shell, PATIENCE_MS)?;
    session.exp_string(if is_json { "\x1b[?2004h" } else { "Share 1: " })?;
    // The last line has no end, as when a selection stops at the last word.
    session.send(&[start, &[&shares[..], &shares[..1]].concat().join("\n"), end].concat())?;
    session.flush()?;
    if start.is_empty() {
        session.exp_string("Type done")?;
        session.send_line(&format!("\n{}done", shares[1]))?;
    }
    assert!(session.exp_string("ended")?.contains(if is_json {
        "\"alice\""
    } else {
        "Recovered @alice"
    }));
    session.send_line("ls")?;
    let printed = session.exp_eof()?;
    assert!(printed.contains("next: ls."), "{printed}");
    Ok(())
}

#[test]
fn an_export_names_its_time_zone_and_fails_if_no_one_reads_it() -> Result<()> {
    let World { stage: _stage, alice, .. } = world()?;
    alice.send("@bob", "hello")?;
    let printed = alice.command().env("TZ", "IST-5:30").arg("export").output()?.stdout;
    assert!(String::from_utf8(printed)?.contains("+05:30"));
    let unread = |args: &[&str]| -> Result<_> {
        let closed = std::io::pipe()?.1;
        // A process that another test is starting holds the other end for a moment.
        while rustix::io::write(&closed, b"\n").is_ok() {}
        Ok(alice.command().args(args).stdout(closed).status()?.code())
    };
    assert_eq!([unread(&["export"])?, unread(&["send", "@bob", "saved"])?], [Some(1), Some(0)]);
    Ok(())
}

#[test]
fn a_text_from_standard_input_keeps_its_line_breaks() -> Result<()> {
    let World { stage: _stage, alice, bob, .. } = world()?;
    alice.run_with(&["send", "@bob", "--stdin"], "one\r\ntwo")?.done()?;
    assert_eq!(bob.texts(&["history", "@alice"])?, ["one\r\ntwo"]);
    let printed = bob.command().args(["history", "@alice"]).output()?.stdout;
    assert!(String::from_utf8(printed)?.contains("one\n"));
    Ok(())
}

#[test]
fn a_background_job_that_wants_its_terminal_goes_on_serving_its_home() -> Result<()> {
    let World { stage: _stage, alice, .. } = world()?;
    let mut job = Running::start(alice.command().args(["--json", "watch"]).process_group(0))?;
    job.until(|line| line["event"] == "ready")?;
    for name in ["TTIN", "TTOU"] {
        crate::signal(&job, name)?;
        alice.send("@bob", name)?;
    }
    assert!(job.child.try_wait()?.is_none());
    Ok(())
}

#[test]
fn ctrl_c_at_the_prompt_for_shares_leaves_the_terminal_as_it_was() -> Result<()> {
    let (home, mut shell) = (tempfile::tempdir()?, std::process::Command::new("sh"));
    let script = r#"trap : INT; was=$(stty -g); env --default-signal "$@"; echo "exit $?."
        [ "$was" = "$(stty -g)" ] && echo unchanged"#;
    shell.args(["-c", script, "sh", crate::PROGRAM, "recover", "--cluster", "unread", "--home"]);
    shell.arg(home.path());
    let mut session = spawn_command(shell, PATIENCE_MS)?;
    session.exp_string("Share 1: ")?;
    session.send_control('c')?;
    let printed = session.exp_eof()?;
    for part in ["\x1b[?2004l", "exit 130.", "unchanged"] {
        assert!(printed.contains(part), "{printed:?}");
    }
    Ok(())
}

/// Version 0.4.0 sent such input with bare line feeds.
#[test]
fn a_key_is_refused_for_other_line_breaks_and_names_the_saved_message() -> Result<()> {
    let World { stage: _stage, alice, bob, .. } = world()?;
    let send = |text| alice.run_with(&["send", "@bob", "--stdin", "--key", "7"], text);
    let first = send("one\ntwo")?.done()?;
    for other in ["one\r\ntwo\r\n", "one\r\nthree"] {
        let again = send(other)?;
        assert_eq!((again.code, again.field("key")?), (3, "saved"));
        assert_eq!(again.field("id")?, first.field("id")?);
    }
    assert_eq!(bob.texts(&["history", "@alice"])?, ["one\ntwo"]);
    Ok(())
}
