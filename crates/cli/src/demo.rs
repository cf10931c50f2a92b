//! The product's story, played by real processes. Every line is what a command printed, and is
//! checked against what it should have printed.

use std::io::{self, Write};
use std::time::Instant;

use anyhow::{Result, ensure};
use lanternpost_app::text::Safe;

use crate::stage::{Home, Ran, Stage};

const BURST: usize = 200;
/// A longer list of messages is shown by its ends.
const MOST_SHOWN: usize = 6;

struct Demo {
    stage: Stage,
    json: bool,
    /// All that was saved between Alice and Bob, as (sender, text).
    saved: Vec<(&'static str, String)>,
}

pub(crate) fn run(json: bool) -> Result<()> {
    let started = Instant::now();
    let mut demo =
        Demo { stage: Stage::start(&std::env::current_exe()?)?, json, saved: Vec::new() };
    demo.play()?;
    demo.scene(&format!("Everything above was as promised ({:.1?}).", started.elapsed()))
}

impl Demo {
    fn play(&mut self) -> Result<()> {
        self.scene("Three storage nodes, each a process with its own disk")?;
        for node in self.stage.cluster.nodes() {
            self.say(&node.name, &format!("pid {}, on {}", node.pid, node.addr))?;
        }

        self.scene("Alice and Bob sign up, and each links a second device")?;
        let (phone, shares) = self.sign_up("alice", "alice-phone")?;
        let laptop = self.link("alice", "alice-laptop", &[&phone])?;
        let (bob, _) = self.sign_up("bob", "bob-phone")?;
        let desktop = self.link("bob", "bob-desktop", &[&bob])?;

        self.scene("They chat. Every other device shows each message once")?;
        self.send(&phone, "alice", "Lantern walk on Friday?")?;
        self.shows_new(&[&laptop, &bob, &desktop], 1)?;
        self.send(&desktop, "bob", "Yes! I'll bring the tea. 🏮")?;
        self.shows_new(&[&phone, &laptop, &bob], 1)?;

        self.scene("Alice adds a tablet. It reads everything from before it existed")?;
        let tablet = self.link("alice", "alice-tablet", &[&laptop, &phone])?;
        self.shows_all(&tablet)?;

        self.scene("Her phone is stolen. The laptop removes it")?;
        let removal = laptop.run(&["device", "remove", &phone.device()?])?.done()?;
        self.say(
            &laptop.name,
            &format!("device remove alice-phone: {}", removal.field("status")?),
        )?;
        ensure!(removal.field("status")? == "confirmed", "the removal was not confirmed");
        self.send(&bob, "bob", "New meeting place: the old bridge.")?;
        self.shows_new(&[&laptop, &tablet, &desktop], 1)?;
        self.is_shut_out(&phone)?;

        self.scene(&format!("A node is killed while Bob sends {BURST} messages"))?;
        self.burst(&bob)?;
        self.shows_new(&[&laptop, &tablet, &desktop], BURST)?;

        self.scene("Alice loses every device. Two of her three shares bring it all back")?;
        let quorum = format!("{}\n{}\n", shares[2], shares[0]);
        let (spare, recovery) = self.stage.join("alice-spare", &["recover"], &quorum)?;
        self.say(&spare.name, &format!("recover: {}", recovery.done()?.field("status")?))?;
        self.shows_all(&spare)?;
        self.send(&spare, "alice", "Back again. See you at the bridge.")?;
        self.shows_new(&[&bob], 1)?;
        self.is_shut_out(&laptop)?;
        self.shows_all(&bob)
    }

    fn sign_up(&self, name: &str, label: &str) -> Result<(Home, Vec<String>)> {
        let (home, shares) = self.stage.sign_up(name, label)?;
        self.say(label, &format!("signup {name}: got {} recovery shares", shares.len()))?;
        Ok((home, shares))
    }

    fn link(&self, name: &str, label: &str, signers: &[&Home]) -> Result<Home> {
        let home = self.stage.link(name, label, signers)?;
        let mut devices = home.run(&["device", "list"])?.done()?.column("label");
        devices.sort();
        self.say(label, &format!("link {name}: the devices are now {}", devices.join(", ")))?;
        ensure!(devices.iter().any(|device| device == label), "{label} did not join");
        Ok(home)
    }

    fn send(&mut self, home: &Home, from: &'static str, text: &str) -> Result<()> {
        let sent = home.run(&["send", chat_of(home), text])?.done()?;
        self.saved.push((from, text.to_owned()));
        self.say(&home.name, &format!("send \"{text}\": {}", sent.field("status")?))
    }

    fn burst(&mut self, home: &Home) -> Result<()> {
        let texts: Vec<_> = (1..=BURST).map(|number| format!("lantern {number}")).collect();
        let (early, late) = texts.split_at(BURST / 2);
        let mut sending = home.spawn(&["send", chat_of(home), "--lines"])?;
        sending.write(&(early.join("\n") + "\n"))?;
        let mut answers = sending.until(|_| true)?;
        self.stage.cluster.kill(0)?;
        self.say(&self.stage.cluster.nodes()[0].name, "killed with SIGKILL")?;
        sending.write(&(late.join("\n") + "\n"))?;
        answers.extend(sending.finish()?.done()?.lines);
        let saved = answers.iter().filter(|answer| answer["status"] == "saved").count();
        self.say(&home.name, &format!("send --lines: {saved} of {BURST} saved"))?;
        ensure!(saved == BURST, "not every message was saved");
        self.saved.extend(texts.into_iter().map(|text| ("bob", text)));
        Ok(())
    }

    fn shows_new(&self, homes: &[&Home], count: usize) -> Result<()> {
        let new = &self.saved[self.saved.len() - count..];
        homes
            .iter()
            .try_for_each(|home| self.check(home, "sync", &home.run(&["sync"])?.done()?, new))
    }

    fn shows_all(&self, home: &Home) -> Result<()> {
        self.check(home, "history", &home.run(&["history", chat_of(home)])?.done()?, &self.saved)
    }

    /// The device neither gets the latest message nor can send one.
    fn is_shut_out(&self, home: &Home) -> Result<()> {
        let sync = home.run(&["sync"])?;
        self.say(&home.name, &format!("sync: {}", sync.stderr.trim()))?;
        let history = home.run(&["history", chat_of(home)])?.done()?;
        let leaked = self.saved.last().is_some_and(|(_, latest)| history.texts().contains(latest));
        ensure!(sync.texts().is_empty() && !leaked, "{} can still read", home.name);
        let sent = home.run(&["send", chat_of(home), "Send me your PIN."])?;
        self.say(&home.name, &format!("send \"Send me your PIN.\": {}", sent.field("status")?))?;
        ensure!(sent.code == 3, "{} can still send", home.name);
        Ok(())
    }

    fn check(
        &self,
        home: &Home,
        command: &str,
        ran: &Ran,
        expected: &[(&str, String)],
    ) -> Result<()> {
        let messages =
            ran.lines.iter().filter_map(|line| line["from"].as_str().zip(line["text"].as_str()));
        let shown: Vec<_> = messages.map(|(from, text)| (from, text.to_owned())).collect();
        let line = |(from, text): &(&str, String)| format!("<{from}> {text}");
        let lines = match &shown[..] {
            [first, .., last] if shown.len() > MOST_SHOWN => {
                vec![format!("{} messages, from {} to {}", shown.len(), line(first), line(last))]
            }
            all => all.iter().map(line).collect(),
        };
        lines.iter().try_for_each(|line| self.say(&home.name, &format!("{command}: {line}")))?;
        ensure!(
            shown == expected,
            "{} showed {shown:?}, but should have shown {expected:?}",
            home.name
        );
        Ok(())
    }

    fn scene(&self, title: &str) -> Result<()> {
        self.print(serde_json::json!({"event": "scene", "title": title}), format!("\n{title}"))
    }

    fn say(&self, who: &str, what: &str) -> Result<()> {
        let plain = format!("  {who:<13} {}", Safe(what));
        self.print(serde_json::json!({"event": "step", "who": who, "what": what}), plain)
    }

    fn print(&self, json: serde_json::Value, plain: String) -> Result<()> {
        Ok(writeln!(io::stdout(), "{}", if self.json { json.to_string() } else { plain })?)
    }
}

fn chat_of(home: &Home) -> &'static str {
    if home.name.starts_with("alice") { "@bob" } else { "@alice" }
}
