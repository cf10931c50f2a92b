//! Wake-ups through a push service that this test plays, and the settings of a chat.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::sync::mpsc::{Receiver, channel};
use std::time::Duration;

use anyhow::{Context, Result};
use lanternpost::stage::{Home, Stage};
use serde_json::Value;

use crate::PROGRAM;

struct Service {
    stage: Stage,
    addr: SocketAddr,
    /// Each request's path and body.
    posted: Receiver<(String, Vec<u8>)>,
}

/// Answers with the status that the path names.
fn serve(socket: &TcpStream) -> Result<(String, Vec<u8>)> {
    let mut reader = BufReader::new(socket);
    let head = reader.by_ref().lines().map_while(Result::ok).take_while(|it| !it.is_empty());
    let head = Vec::from_iter(head);
    let length = head.iter().find_map(|it| it.strip_prefix("content-length: "));
    let mut body = vec![0; length.context("no length")?.parse()?];
    reader.read_exact(&mut body)?;
    let path = head[0].split(' ').nth(1).context("no path")?;
    let rest = "location: /201\r\ncontent-length: 0\r\nconnection: close\r\n";
    write!(reader.into_inner(), "HTTP/1.1 {} X\r\n{rest}\r\n", &path[1..])?;
    Ok((path.into(), body))
}

impl Service {
    fn start() -> Result<Self> {
        let (listener, (post, posted)) = (TcpListener::bind("127.0.0.1:0")?, channel());
        let (addr, key) = (listener.local_addr()?, hex::encode(rand::random::<[u8; 32]>()));
        std::thread::spawn(move || {
            listener.incoming().flatten().flat_map(|it| serve(&it)).try_for_each(|it| post.send(it))
        });
        let stage = Stage::within(PROGRAM.as_ref(), tempfile::tempdir()?, key, |options| {
            (options.shards, options.push_stub) = (6, Some(addr));
        })?;
        Ok(Self { stage, addr, posted })
    }

    /// Alice's phone, which has written to bob and has subscribed, her shares, and bob.
    fn friends(&self, status: u16) -> Result<(Home, Vec<String>, Home)> {
        let (phone, shares) = self.stage.sign_up("alice", "phone")?;
        let (bob, _) = self.stage.sign_up("bob", "bob")?;
        phone.send("@bob", "hello")?;
        phone.run(&["wakeups", "on", &format!("http://{}/{status}", self.addr)])?.done()?;
        Ok((phone, shares, bob))
    }

    fn next(&self) -> Result<(String, Vec<u8>)> {
        Ok(self.posted.recv_timeout(Duration::from_secs(120))?)
    }

    fn notification(&self, home: &Home) -> Result<Value> {
        self.open(home, &self.next()?.1)
    }

    fn open(&self, home: &Home, body: &[u8]) -> Result<Value> {
        let file = self.stage.home("body").dir;
        std::fs::write(&file, body)?;
        Ok(home.run(&["wakeups", "open", &file.to_string_lossy()])?.done()?.last()?.clone())
    }
}

#[test]
fn a_mute_on_one_device_spares_another_and_outlasts_a_recovery() -> Result<()> {
    let service = Service::start()?;
    let (phone, shares, bob) = service.friends(201)?;
    let laptop = service.stage.link("alice", "laptop", &[&phone])?;
    phone.run(&["group", "create", "hikers", "@bob"])?.done()?;
    for args in [["mute", "hikers"], ["archive", "hikers"], ["pin", "@bob"], ["archive", "@bob"]] {
        laptop.run(&args)?.done()?;
    }
    bob.run(&["accept", "hikers"])?.done()?;
    for chat in ["hikers", "@alice", "hikers"] {
        bob.send(chat, "lunch?")?;
    }
    assert_eq!(service.notification(&phone)?["title"], "@bob");
    phone.run(&["device", "remove", "laptop"])?.done()?;
    assert_eq!(service.notification(&phone)?["alert"], true);

    let (heir, _) = service.stage.join("heir", &["recover"], &shares.join("\n"))?;
    let flags = || {
        let of = |chat: &Value| ["muted", "pinned", "archived"].map(|it| chat[it] == true);
        let chats = heir.run(&["chats"])?.done()?.lines;
        anyhow::Ok(Vec::from_iter(chats.iter().filter(|it| it["title"].is_string()).map(of)))
    };
    assert_eq!(flags()?, [[false, true, false], [true, false, true]]);
    heir.run(&["unmute", "hikers"])?.done()?;
    assert_eq!(flags()?[1], [false; 3]);
    Ok(())
}

#[test]
fn a_mute_outlasts_the_removal_of_the_device_that_made_it() -> Result<()> {
    let service = Service::start()?;
    let (phone, _, bob) = service.friends(201)?;
    let laptop = service.stage.link("alice", "laptop", &[&phone])?;
    phone.run(&["group", "create", "hikers", "@bob"])?.done()?;
    bob.run(&["accept", "hikers"])?.done()?;
    laptop.run(&["mute", "hikers"])?.done()?;
    phone.run(&["device", "remove", "laptop"])?.done()?;
    for chat in ["hikers", "@alice", "hikers"] {
        bob.send(chat, "lunch?")?;
    }
    let mut next = service.notification(&phone)?;
    while next["alert"] == true {
        next = service.notification(&phone)?;
    }
    assert_eq!(next["title"], "@bob");
    Ok(())
}

#[test]
fn a_sync_renews_a_subscription_that_the_cluster_has_dropped() -> Result<()> {
    let service = Service::start()?;
    let (phone, _, bob) = service.friends(410)?;
    // A sync may come before the drop, so each round has another, until enough have been posted.
    let mut posts = 0;
    for _ in 0..20 {
        phone.run(&["sync"])?.done()?;
        bob.send("@alice", "lunch?")?;
        posts += service.posted.recv_timeout(Duration::from_secs(3)).iter().count();
        if posts == 3 {
            return Ok(());
        }
    }
    anyhow::bail!("only {posts} were posted")
}

#[test]
fn wakeups_stay_off_after_a_restore_that_lost_their_end() -> Result<()> {
    let mut service = Service::start()?;
    let (phone, _, bob) = service.friends(201)?;
    let laptop = service.stage.link("alice", "laptop", &[&phone])?;
    laptop.run(&["wakeups", "on", &format!("http://{}/503", service.addr)])?.done()?;
    let off = || phone.run(&["wakeups", "off"])?.done().map(drop);
    let _nodes = crate::restore::restore_after(&mut service.stage, off)?;
    // These end the quarantine, in which no device is woken.
    laptop.run(&["sync"])?.done()?;
    phone.run(&["sync"])?.done()?;
    bob.send("@alice", "lunch?")?;
    assert_eq!([service.next()?.0, service.next()?.0], ["/503"; 2]);
    Ok(())
}

#[test]
fn a_node_follows_no_redirect() -> Result<()> {
    let service = Service::start()?;
    service.friends(307)?.2.send("@alice", "lunch?")?;
    assert_eq!([service.next()?.0, service.next()?.0], ["/307"; 2]);
    Ok(())
}

#[test]
fn opening_a_wakeup_does_not_cancel_one_that_is_owed() -> Result<()> {
    let service = Service::start()?;
    let (phone, _, bob) = service.friends(503)?;
    bob.send("@alice", "lunch?")?;
    // Through a pipe, the command lasts until the next attempt, and so has time to connect.
    let (body, pipe) = (service.next()?.1, service.stage.home("pipe").dir);
    anyhow::ensure!(std::process::Command::new("mkfifo").arg(&pipe).status()?.success());
    let opening = std::thread::spawn({
        let pipe = pipe.to_string_lossy().into_owned();
        move || phone.run(&["wakeups", "open", &pipe])
    });
    let again = service.next();
    std::fs::write(pipe, body)?;
    assert_eq!(opening.join().unwrap()?.done()?.last()?["title"], "@bob");
    again.map(drop)
}

#[test]
fn a_command_that_shows_no_messages_cancels_no_wakeup() -> Result<()> {
    let service = Service::start()?;
    let (phone, _, bob) = service.friends(503)?;
    bob.send("@alice", "lunch?")?;
    service.next()?;
    phone.run(&["wakeups", "on", &format!("http://{}/201", service.addr)])?.done()?;
    while service.next()?.0 != "/201" {}
    Ok(())
}

#[test]
fn a_mention_gets_through_a_mute_and_out_of_the_archive() -> Result<()> {
    let service = Service::start()?;
    let (phone, _, bob) = service.friends(201)?;
    service.stage.sign_up("carol", "carol")?;
    phone.run(&["group", "create", "hikers", "@bob", "@carol"])?.done()?;
    for command in ["mute", "archive"] {
        phone.run(&[command, "hikers"])?.done()?;
    }
    bob.run(&["accept", "hikers"])?.done()?;
    let hikers = || {
        let chats = phone.run(&["chats"])?.done()?.lines;
        let it = chats.iter().find(|it| it["title"] == "hikers").context("no group")?;
        anyhow::Ok((it["archived"] == true, it["mention"]["excerpt"].clone()))
    };
    bob.send("hikers", "boots, @carol?")?;
    assert_eq!(service.notification(&phone)?["mentions"], "others");
    assert_eq!(hikers()?, (true, Value::Null));
    bob.send("hikers", "map, @Alice?")?;
    // A shard that changes its leader can repeat the last wake-up.
    let mut next = service.notification(&phone)?;
    while next["mentions"] == "others" {
        next = service.notification(&phone)?;
    }
    assert_eq!(next["mentions"], "me");
    assert_eq!(hikers()?, (false, "map, @Alice?".into()));
    let history = phone.run(&["history", "hikers"])?.done()?.lines;
    let texts = history.iter().filter(|it| it["text"].is_string());
    assert_eq!(Vec::from_iter(texts.map(|it| it["mentions_me"] == true)), [false, true]);
    phone.run(&["read", "hikers"])?.done()?;
    assert_eq!(hikers()?, (false, Value::Null));
    phone.run(&["archive", "hikers"])?.done()?;
    assert_eq!(hikers()?, (true, Value::Null));
    phone.send("hikers", "I have it")?;
    bob.send("hikers", "good")?;
    assert_eq!(hikers()?, (false, Value::Null));
    Ok(())
}

#[test]
fn turning_wakeups_off_out_of_reach_is_unconfirmed() -> Result<()> {
    let mut service = Service::start()?;
    let (phone, ..) = service.friends(201)?;
    service.stage.cluster.kill_together(&[0, 1, 2])?;
    let ran = phone.run(&["wakeups", "off", "--timeout", "2"])?;
    assert!(ran.code == 4 && !ran.stderr.contains("nothing was changed"), "{ran:?}");
    Ok(())
}

#[test]
fn turning_wakeups_on_after_a_recovery_tells_the_mutes_again() -> Result<()> {
    let service = Service::start()?;
    let (phone, shares, bob) = service.friends(201)?;
    phone.run(&["group", "create", "hikers", "@bob"])?.done()?;
    bob.run(&["accept", "hikers"])?.done()?;
    phone.run(&["mute", "hikers"])?.done()?;
    let (heir, _) = service.stage.join("heir", &["recover"], &shares.join("\n"))?;
    heir.run(&["wakeups", "on", &format!("http://{}/503", service.addr)])?.done()?;
    for chat in ["hikers", "@alice", "hikers"] {
        bob.send(chat, "lunch?")?;
    }
    // The phone is alerted to its removal.
    let mut post = service.next()?;
    while post.0 != "/503" {
        post = service.next()?;
    }
    assert_eq!(service.open(&heir, &post.1)?["title"], "@bob");
    Ok(())
}

#[test]
fn a_ui_whose_last_tab_has_closed_is_woken() -> Result<()> {
    let service = Service::start()?;
    let (phone, _, bob) = service.friends(201)?;
    let ui = phone.spawn(&["ui"])?;
    let ready = ui.until(|line| line["event"] == "ready")?.remove(0);
    let link = ready["url"].as_str().and_then(|url| url.strip_prefix("http://")?.split_once("/#"));
    let (host, token) = link.context("a link")?;
    let mut tab = TcpStream::connect(host)?;
    let head = format!("host: {host}\r\nauthorization: Bearer {token}\r\ncontent-length: 8");
    write!(tab, "POST /api/run HTTP/1.1\r\n{head}\r\n\r\n\"follow\"")?;
    let is_current = |line: String| line.contains(r#""caught_up":true"#);
    tab.set_read_timeout(Some(Duration::from_secs(120)))?;
    assert!(BufReader::new(tab).lines().map_while(Result::ok).any(is_current));
    bob.send("@alice", "lunch?")?;
    assert_eq!(service.notification(&phone)?["title"], "@bob");
    Ok(())
}

#[test]
fn a_mute_holds_while_the_device_that_told_it_last_is_being_removed() -> Result<()> {
    let service = Service::start()?;
    let (phone, _, bob) = service.friends(201)?;
    let laptop = service.stage.link("alice", "laptop", &[&phone])?;
    service.stage.link("alice", "tablet", &[&phone, &laptop])?;
    phone.run(&["group", "create", "hikers", "@bob"])?.done()?;
    bob.run(&["accept", "hikers"])?.done()?;
    phone.run(&["mute", "hikers"])?.done()?;
    laptop.run(&["sync"])?.done()?;
    assert_eq!(phone.run(&["device", "remove", "laptop", "tablet"])?.last()?["status"], "pending");
    for chat in ["hikers", "@alice", "hikers"] {
        bob.send(chat, "lunch?")?;
    }
    let mut next = service.notification(&phone)?;
    while next["alert"] == true {
        next = service.notification(&phone)?;
    }
    assert_eq!(next["title"], "@bob");
    Ok(())
}

#[test]
fn a_suspended_watch_beside_another_command_swallows_no_wakeup() -> Result<()> {
    let service = Service::start()?;
    let (phone, _, bob) = service.friends(201)?;
    let ui = phone.spawn(&["ui"])?;
    ui.until(|line| line["event"] == "ready")?;
    let watch = crate::processes::job(&phone, &["watch"])?;
    watch.until(|line| line["event"] == "ready")?;
    crate::signal(&watch, "TSTP")?;
    // The cluster may hear only after the first message that no one looks.
    let is_woken = (0..20).any(|_| {
        bob.send("@alice", "lunch?").is_ok()
            && service.posted.recv_timeout(Duration::from_secs(3)).is_ok()
    });
    crate::signal(&watch, "CONT")?;
    assert!(is_woken);
    Ok(())
}
