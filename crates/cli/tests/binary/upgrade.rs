//! A cluster under load goes to the made-up next version, back, and forward for good.

use std::process::Command;
use std::sync::mpsc::{self, Receiver};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use lanternpost::stage::{Home, Ran, Running, Stage};
use lanternpost_wire::{VERSION, Version, next};

use crate::PROGRAM;

const PATIENCE: Duration = Duration::from_secs(120);
const NEXT: Version = next::VERSION;
/// How many sends each talker has under way.
const WINDOW: usize = 16;

fn start(mut command: Command, version: Version, args: &[&str]) -> Result<Running> {
    command.envs((version == NEXT).then_some((next::VARIABLE, "1")));
    Running::start(command.arg("--json").args(args))
}

/// A device that sends without a pause, for as long as anyone hears what it has saved.
struct Talker {
    saved: Receiver<()>,
    thread: JoinHandle<Result<Vec<String>>>,
}

impl Talker {
    fn start(home: &Home, version: Version, chat: &str) -> Result<Self> {
        let args = ["send", chat, "--lines", "--timeout", "55"];
        let (mut sending, name) = (start(home.command(), version, &args)?, home.name.clone());
        let (tell, saved) = mpsc::channel();
        let thread = thread::spawn(move || {
            let mut texts = Vec::new();
            while texts.len() < WINDOW || tell.send(()).is_ok() {
                let text = format!("{name} {}", texts.len());
                sending.write(&format!("{text}\n"))?;
                texts.push(text);
                if texts.len() >= WINDOW {
                    let line = sending.line()?.context("the sender has ended")?;
                    assert_eq!(line["status"], "saved", "{name}: {line}");
                }
            }
            sending.finish()?.done().map(|_| texts)
        });
        Ok(Self { saved, thread })
    }

    /// Waits until sends that began after the call have been saved.
    fn await_more(&self) -> Result<()> {
        self.saved.try_iter().count();
        Ok((0..2 * WINDOW).try_for_each(|_| self.saved.recv_timeout(PATIENCE))?)
    }
}

struct Loaded {
    stage: Stage,
    talkers: Vec<Talker>,
}

impl Loaded {
    fn operate(&self, version: Version, args: &[&str]) -> Result<Running> {
        let mut command = Command::new(PROGRAM);
        command.env("LANTERNPOST_OPERATOR", self.stage.cluster.dir().join("operator"));
        start(command, version, &[&["cluster"], args].concat())
    }

    fn follow(&self, version: Version) -> Result<Running> {
        let dir = self.stage.cluster.backup_dir();
        let follower = self.operate(version, &["backup", &dir.to_string_lossy(), "--follow"])?;
        follower.until(|line| line["event"] == "ready").map(|_| follower)
    }

    fn is_refused(&self, version: Version, args: &[&str], words: &str) -> Result<()> {
        let Ran { code, lines, stderr } = self.operate(version, args)?.finish()?;
        let said = format!("{lines:?} {stderr}");
        ensure!(code == 1 && said.contains(words), "{args:?} exited {code}: {said}");
        Ok(())
    }

    fn await_more(&self) -> Result<()> {
        self.talkers.iter().try_for_each(Talker::await_more)
    }

    fn replace(&mut self, node: usize, version: Version) -> Result<()> {
        self.stage.cluster.stop(node)?;
        self.await_more()?;
        self.stage.cluster.install_next_version(node, version == NEXT);
        self.stage.cluster.restart(node)?;
        self.stage.cluster.wait_ready(PATIENCE)?;
        self.stage.cluster.wait_settled(PATIENCE)?;
        self.await_more()
    }

    /// The active version and each node's, as `cluster status` shows them once all answer it in time.
    fn versions(&self) -> Result<(Version, Vec<Version>)> {
        let shown = || -> Result<_> {
            let status = self.operate(VERSION, &["status"])?.finish()?.last()?.clone();
            let nodes = status["nodes"].as_array().into_iter().flatten();
            let nodes = Vec::from_iter(nodes.map(|it| &it["report"]["status"]["version"]));
            Ok(serde_json::from_value(serde_json::json!([status["active_version"], nodes]))?)
        };
        (0..60).find_map(|_| shown().ok()).map_or_else(shown, Ok)
    }
}

#[test]
fn a_loaded_cluster_goes_to_the_next_version_and_back_and_on_and_no_send_fails() -> Result<()> {
    let stage = Stage::start(PROGRAM.as_ref())?;
    let sign_up = |name| stage.sign_up(name, name).map(|(home, _)| home);
    let [ada, bob, cy, dee] = [sign_up("ada")?, sign_up("bob")?, sign_up("cy")?, sign_up("dee")?];
    let created = ada.run(&["group", "create", "all", "@bob", "@cy", "@dee"])?.done()?;
    let chat = created.field("chat")?;
    let created_side = dee.run(&["group", "create", "side", "@ada", "@bob"])?.done()?;
    let side = created_side.field("chat")?;
    let watch = |home: &Home, version| {
        let watcher = start(home.command(), version, &["watch"])?;
        watcher.until(|line| line["event"] == "ready").map(|_| watcher)
    };
    let watchers = [watch(&cy, VERSION)?, watch(&dee, NEXT)?];
    let talkers = vec![Talker::start(&ada, VERSION, chat)?, Talker::start(&bob, NEXT, chat)?];
    let mut it = Loaded { stage, talkers };
    let follower = it.follow(VERSION)?;

    (0..3).try_for_each(|node| it.replace(node, NEXT))?;
    assert_eq!(it.versions()?, (VERSION, vec![NEXT; 3]));
    it.is_refused(NEXT, &["upgrade"], "the backup")?;
    it.is_refused(VERSION, &["upgrade"], "this program is older")?;

    it.stage.cluster.kill(0)?;
    (0..3).try_for_each(|node| it.replace(node, VERSION))?;
    assert_eq!(it.versions()?, (VERSION, vec![VERSION; 3]));

    drop(follower);
    let follower = it.follow(NEXT)?;
    it.replace(0, NEXT)?;
    it.stage.cluster.kill(1)?;
    it.replace(1, NEXT)?;
    it.is_refused(NEXT, &["upgrade"], "n3")?;
    assert_eq!(it.versions()?, (VERSION, vec![NEXT, NEXT, VERSION]));
    it.replace(2, NEXT)?;
    // A text that begins so goes as the new kind of entry, once that is active.
    let send_next = |text| start(dee.command(), NEXT, &["send", side, text])?.finish()?.done();
    send_next("next: early")?;
    it.operate(NEXT, &["upgrade"])?.finish()?.done()?;
    assert_eq!(it.versions()?, (NEXT, vec![NEXT; 3]));

    let refusal = it.replace(2, VERSION).unwrap_err().to_string();
    assert!(refusal.contains("install the newer release"), "{refusal}");
    // An empty disk knows nothing of the upgrade, but the first peer does.
    it.stage.cluster.wipe(2)?;
    std::fs::write(&it.stage.cluster.nodes()[2].log, "")?;
    let refusal = it.replace(2, VERSION).unwrap_err().to_string();
    assert!(refusal.contains("install the newer release"), "{refusal}");
    it.replace(2, NEXT)?;
    drop(follower);
    it.follow(NEXT)?;
    let backup = it.stage.cluster.backup_dir().display().to_string();
    it.is_refused(VERSION, &["verify", &backup], "upgrade Lanternpost")?;
    it.is_refused(VERSION, &["backup", &format!("{backup}-old")], "newer release")?;
    it.operate(NEXT, &["verify", &backup])?.finish()?.done()?;

    let threads = Vec::from_iter(it.talkers.drain(..).map(|talker| talker.thread));
    let sent: Vec<_> = threads.into_iter().map(|it| it.join().unwrap()).collect::<Result<_>>()?;
    let is_talk = |line: &serde_json::Value| line["chat"] == chat && line["text"].is_string();
    for watcher in &watchers {
        let mut awaited = sent.concat().len();
        let lines = watcher.until(|line| {
            awaited -= usize::from(is_talk(line));
            awaited == 0
        })?;
        let mut shown = Vec::from_iter(lines.iter().filter(|line| is_talk(line)));
        shown.sort_by_key(|line| line["from"].as_str());
        assert!(shown.iter().map(|line| &line["text"]).eq(&sent.concat()));
    }

    send_next("next: late")?;
    send_next("with the new field")?;
    let read = |home: &Home, version| -> Result<Vec<_>> {
        let lines = start(home.command(), version, &["history", side])?.finish()?.done()?.lines;
        Ok(lines.iter().map(|line| line.get("text").unwrap_or(&line["event"]).clone()).collect())
    };
    assert_eq!(read(&ada, VERSION)?, ["next: early", "unreadable", "with the new field"]);
    assert_eq!(read(&bob, NEXT)?, ["next: early", "next: late", "with the new field"]);
    println!("{} sends were saved and shown", sent.concat().len());
    Ok(())
}
