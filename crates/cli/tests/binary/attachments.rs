//! Files, through the commands and the library.

use std::fs;
use std::process::Command;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::{FutureExt, TryStreamExt};
use lanternpost::stage::Home;
use lanternpost_client::{
    ChatRef, Client, Command as Ask, Content, Error, Event, FileCall, Location, NewFile, Options,
    SendStatus, Transfers,
};
use rand::{Rng, SeedableRng};
use serde_json::json;

use crate::restore::restore_after;
use crate::{PROGRAM, World, watch, world};

const MIB: usize = 1 << 20;
const PHOTO: &[u8] = include_bytes!("../../../client/tests/images/place.jpg");

fn noise(bytes: usize) -> Vec<u8> {
    let mut noise = vec![0; bytes];
    rand_chacha::ChaCha8Rng::seed_from_u64(bytes as u64).fill_bytes(&mut noise);
    noise
}

fn path(home: &Home, name: &str) -> String {
    home.dir.with_file_name(name).display().to_string()
}

fn send(home: &Home, name: &str, contents: &[u8], args: &[&str]) -> Result<String> {
    fs::write(path(home, name), contents)?;
    let ran =
        home.run(&[&["send", "--timeout", "60", "--file", &path(home, name)], args].concat())?;
    Ok(ran.done()?.field("id")?.to_owned())
}

fn download(home: &Home, chat: &str, id: &str) -> Result<Vec<u8>> {
    let to = path(home, "downloaded");
    home.run(&["download", chat, id, "--to", &to, "--timeout", "60"])?.done()?;
    Ok(fs::read(&to).and_then(|contents| fs::remove_file(&to).map(|()| contents))?)
}

#[test]
fn files_of_every_size_reach_the_reader_a_new_device_and_a_recovered_one() -> Result<()> {
    let World { stage, alice, bob, shares } = world()?;
    // Bob's downloads then go through another process.
    let watching = watch(&bob)?;
    let files = [0, 1, MIB - 1, MIB, MIB + 1, 9 * MIB].map(noise);
    let ids = files.iter().map(|it| send(&alice, "plan.pdf", it, &["@bob", "the plan"]));
    let ids = ids.collect::<Result<Vec<_>>>()?;
    let shown = watching.until(|line| line["id"] == ids[1])?.pop().context("a line")?;
    let file = json!({"name": "plan.pdf", "type": "application/pdf", "bytes": 1, "pixels": null});
    assert_eq!((&shown["text"], &shown["file"]), (&json!("the plan"), &file));
    let check = |home: &Home, chat| {
        let read = ids.iter().map(|id| download(home, chat, id)).collect::<Result<Vec<_>>>();
        read.map(|read| assert!(read == files, "{} got other bytes", home.name))
    };
    check(&bob, "@alice")?;
    check(&stage.link("alice", "laptop", &[&alice])?, "@bob")?;
    check(&stage.join("recovered", &["recover"], &shares.join("\n"))?.0, "@bob")?;
    let stolen = alice.run(&["download", "@bob", &ids[1], "--to", &path(&alice, "stolen")])?;
    assert!(stolen.code == 3 && !fs::exists(path(&alice, "stolen"))?, "{stolen:?}");
    Ok(())
}

#[test]
fn a_photo_or_a_video_loses_its_location_unless_that_is_wanted() -> Result<()> {
    let World { stage: _stage, alice, bob, .. } = world()?;
    let tells = |photo: &[u8]| photo.windows(11).any(|it| it == b"Hiddenville");
    let id = send(&alice, "misnamed.txt", PHOTO, &["@bob"])?;
    assert!(tells(PHOTO) && !tells(&download(&bob, "@alice", &id)?));
    let shown = bob.run(&["sync"])?.done()?.last()?["file"].clone();
    assert_eq!((&shown["type"], &shown["pixels"]), (&json!("image/jpeg"), &json!([32, 48])));
    let png = include_bytes!("../../../client/tests/images/place.png");
    assert!(!tells(&download(&bob, "@alice", &send(&alice, "a.png", png, &["@bob"])?)?));
    assert!(bob.run(&["sync"])?.done()?.last()?["file"]["pixels"].is_array(), "it is damaged");
    // The position lies across the end of the first piece.
    let media = [&(MIB as u32 - 28).to_be_bytes()[..], b"mdat", &noise(MIB - 36)].concat();
    let video = |record: &[u8]| [&b"\0\0\0\x08ftyp"[..], &media, b"\0\0\0\x1a", record].concat();
    let id = send(&alice, "a.mp4", &video(b"\xa9xyz+48.8584+002.2945/"), &["@bob"])?;
    assert!(download(&bob, "@alice", &id)? == video(&[&b"free"[..], &[0; 18]].concat()));
    let id = send(&alice, "photo.jpg", PHOTO, &["@bob", "--keep-location"])?;
    assert_eq!(download(&bob, "@alice", &id)?, PHOTO);
    Ok(())
}

#[test]
fn a_webp_whose_chunk_claims_gigabytes_is_sent_in_little_memory() -> Result<()> {
    let World { stage: _stage, alice, .. } = world()?;
    let webp = b"RIFF\x44\0\0\0WEBPVP8X\x0a\0\0\0\x08\0\0\0\0\0\0\0\0\0\
        VP8L\x0e\0\0\0\x2f\0\0\0\x10\x07\x10\x11\x11\x88\x88\xfe\x07\0\
        EXIF\x10\0\0\xffII*\0\0\0\0\0\0\0\0\0\0\0\0\0";
    let (file, plain) = (path(&alice, "a.webp"), alice.command());
    fs::write(&file, webp)?;
    let mut limited = std::process::Command::new("prlimit");
    limited.arg("--data=3000000000").arg(plain.get_program()).args(plain.get_args());
    limited.envs(plain.get_envs().filter_map(|(name, value)| Some((name, value?))));
    let ran = limited.args(["send", "@bob", "--file", &file]).output()?;
    assert!(ran.status.success(), "{ran:?}");
    Ok(())
}

#[test]
fn a_file_is_named_harmlessly_found_forwarded_and_deleted() -> Result<()> {
    let World { stage, alice, bob, .. } = world()?;
    let (carol, _) = stage.sign_up("carol", "carol")?;
    let id = send(&alice, "map\n\x1b[2J\"].txt", &noise(2 * MIB), &["@bob", "frist"])?;
    let exported = String::from_utf8(bob.command().args(["export", "@alice"]).output()?.stdout)?;
    assert!(
        exported.ends_with("alice [file \"map__[2J\\\"].txt\" (2.0 MiB)]: frist\n"),
        "{exported}"
    );
    alice.run(&["edit", "@bob", &id, "first"])?.done()?;
    assert_eq!(bob.texts(&["search", "map"])?, ["first"]);
    let copy = bob.run(&["forward", "@alice", &id, "--to", "@carol"])?.done()?;
    let text = alice.run_with(&["send", "@bob", "--stdin"], "two\r\nlines\r\n")?.done()?;
    bob.run(&["forward", "@alice", text.field("id")?, "--to", "@carol"])?.done()?;

    alice.run(&["delete", "@bob", &id])?.done()?;
    assert!(download(&bob, "@alice", &id).is_err_and(|it| it.to_string().contains("deleted")));
    assert!(bob.run(&["history", "@alice"])?.done()?.lines[0]["file"].is_null());
    assert_eq!(carol.texts(&["history", "@bob"])?, ["first", "two\r\nlines"]);
    assert!(download(&carol, "@bob", copy.field("id")?)? == noise(2 * MIB));
    Ok(())
}

#[test]
fn what_a_blocked_account_has_deleted_is_neither_forwarded_nor_downloaded() -> Result<()> {
    let World { stage: _stage, alice, bob, .. } = world()?;
    let id = send(&alice, "regret", b"regret", &["@bob"])?;
    bob.run(&["sync"])?.done()?;
    bob.run(&["block", "@alice"])?.done()?;
    alice.run(&["delete", "@bob", &id])?.done()?;
    assert_eq!(bob.run(&["forward", "@alice", &id, "--to", "@bob"])?.code, 1);
    assert!(download(&bob, "@alice", &id).is_err());
    Ok(())
}

#[test]
fn what_cannot_be_sent_or_written_is_refused_with_no_cluster() -> Result<()> {
    let World { mut stage, alice, .. } = world()?;
    let id = send(&alice, "mine", b"mine", &["@bob"])?;
    stage.cluster.kill_together(&[0, 1, 2])?;
    let [huge, mine, folder, absent] =
        ["huge", "mine", "alice", "absent"].map(|it| path(&alice, it));
    fs::File::create(&huge)?.set_len(100 * MIB as u64 + 1)?;
    let cases: [(&[&str], _); 5] = [
        (&["send", "@bob", "--file", &huge], "over 100 MiB"),
        (&["send", "@bob", "--file", &folder], "directory"),
        (&["send", "@bob", "--file", &absent], "cannot read"),
        (&["download", "@bob", &id, "--to", &mine], "exists already"),
        (&["download", "@bob", &id, "--to", &folder], "is a folder"),
    ];
    for (args, cause) in cases {
        let ran = alice.run(args)?;
        assert!(ran.code == 1 && ran.stderr.contains(cause), "{ran:?}");
    }
    let offline = alice.run(&["send", "@bob", "--file", &mine, "--timeout", "1"])?;
    assert_eq!((offline.code, offline.field("code")?), (3, "unavailable"));
    assert_eq!(alice.run(&["download", "@bob", &id, "--to", &absent, "--timeout", "1"])?.code, 4);
    assert!(!fs::exists(absent)?);
    Ok(())
}

#[test]
fn a_pipe_is_the_file_or_the_caption_and_never_both() -> Result<()> {
    let World { stage: _stage, alice, bob, .. } = world()?;
    let link = path(&alice, "link");
    std::os::unix::fs::symlink("/dev/fd/0", &link)?;
    for name in ["/dev/stdin", &link] {
        let both = alice.run_with(&["send", "@bob", "--stdin", "--file", name], "")?;
        assert!(both.code == 1 && both.stderr.contains("both the text and the file"), "{both:?}");
        let sent = alice.run_with(&["send", "@bob", "--file", name], "contents")?.done()?;
        assert_eq!(download(&bob, "@alice", sent.field("id")?)?, b"contents");
    }
    Ok(())
}

#[test]
fn a_download_that_was_killed_goes_on_from_its_sound_pieces() -> Result<()> {
    let World { mut stage, alice, bob, .. } = world()?;
    let (contents, to) = (noise(9 * MIB), path(&bob, "wanted"));
    let id = send(&alice, "large", &contents, &["@bob"])?;
    let args = ["download", "@alice", &id, "--to", &to];
    let part = || {
        let mut paths = fs::read_dir(bob.dir.join("..")).ok()?.flatten().map(|it| it.path());
        paths.find(|it| it.extension() == Some("part".as_ref()))
    };
    // The system kills it once it has written a few pieces.
    let (mut limited, plain) = (Command::new("sh"), bob.command());
    limited.envs(plain.get_envs().filter_map(|(name, value)| Some((name, value?))));
    limited.args(["-c", "ulimit -c 0; ulimit -f 7000; exec \"$@\"", "sh", PROGRAM]).args(args);
    assert!(!limited.status()?.success() && !fs::exists(&to)?);
    let left = part().context("nothing was kept")?;
    let mut damaged = fs::read(&left)?;
    damaged[MIB] ^= 1;
    fs::write(&left, damaged)?;
    bob.run(&args)?.done()?;
    assert!(fs::read(&to)? == contents && part().is_none());

    fs::rename(&to, left)?;
    stage.cluster.kill_together(&[0, 1, 2])?;
    bob.run(&[&args[..], &["--no-sync"]].concat())?.done().context("it fetched what it had")?;
    assert!(fs::read(&to)? == contents);
    Ok(())
}

#[test]
fn a_key_saves_a_file_once_and_brings_it_back_whole_after_a_restore() -> Result<()> {
    let World { mut stage, alice, bob, .. } = world()?;
    alice.send("@bob", "before")?;
    let once = |bytes| send(&alice, "report", &noise(bytes), &["@bob", "--key", "k"]);
    let _nodes = restore_after(&mut stage, || {
        assert_eq!(once(2 * MIB)?, once(2 * MIB)?);
        assert!(once(7).is_err(), "another file was called saved");
        bob.run(&["sync"])?.done().map(drop)
    })?;
    alice.run(&["sync", "--timeout", "60"])?.done()?;
    assert!(download(&bob, "@alice", &once(2 * MIB)?)? == noise(2 * MIB));
    assert_eq!(bob.texts(&["history", "@alice"])?, ["before", ""]);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn an_upload_resumes_outlasts_its_node_and_is_never_claimed_before_it_is_whole() -> Result<()>
{
    let World { mut stage, bob, shares, .. } = world()?;
    let (node, patience) = (Arc::new(Mutex::new(String::new())), Duration::from_secs(60));
    let (cluster, noted) =
        (lanternpost_app::read_cluster_file(&stage.cluster.cluster_file())?, node.clone());
    let client = Client::open(Options::memory(cluster), move |event| {
        if let Event::Online { node } = event {
            *noted.lock().unwrap() = node;
        }
    })?
    .with_timeout(patience);
    client.recover(shares, "bot").await?;
    let (to, contents) = (ChatRef::Name("bob".into()), noise(20 * MIB));
    let file = NewFile::new("large", contents.clone(), Location::Remove)?;
    let (puts, cut_at) = (Arc::new(AtomicUsize::new(0)), Arc::new(AtomicUsize::new(12)));
    let (device, counted, cut) = (client.clone(), puts.clone(), cut_at.clone());
    let transfers = Transfers::new(patience, move |command, _| match command {
        Ask::File { call: FileCall::Put { .. }, .. }
            if counted.fetch_add(1, SeqCst) >= cut.load(SeqCst) =>
        {
            async { Err(Error::Closed) }.boxed()
        }
        command => device.call(command).boxed(),
    });
    let upload = transfers.encrypt(&to, &file).await?;
    assert_eq!(transfers.upload(&upload, &|_| {}).await, Err(Error::Closed));
    let early = client.send(to.clone(), file.message(&upload.file)).await?;
    assert!(matches!(early.status, SendStatus::Refused(_)) && early.is_worth_repeating());

    cut_at.store(usize::MAX, SeqCst);
    let at = stage.cluster.nodes().iter().position(|it| it.addr == *node.lock().unwrap());
    let (at, seen) = (at.context("it has no node")?, Mutex::new((&mut stage.cluster, Vec::new())));
    let progress = |done| {
        let (cluster, steps) = &mut *seen.lock().unwrap();
        steps.push(done as usize);
        if steps.len() == 2 {
            cluster.kill(at).unwrap();
        }
    };
    transfers.upload(&transfers.encrypt(&to, &file).await?, &progress).await?;
    let (_, steps) = seen.into_inner().unwrap();
    assert!(steps[0] >= 6 * MIB && steps.last() == Some(&contents.len()), "{steps:?}");

    let sent = client.send_file(to.clone(), &file).await?;
    assert!(download(&bob, "@alice", &sent.id.to_string())? == contents);
    let message = client.history(to, 0, 9).await?.pop().context("it is not in history")?;
    let Content::File(attachment) = message.content else { panic!("it has no file") };
    assert!(
        client.transfers().download(sent.chat, &attachment.file, 0).try_concat().await? == contents
    );
    Ok(())
}

/// The first send stands for version 0.4.0, which left the place in some files.
#[test]
fn a_keyed_file_that_was_saved_with_its_place_is_named_when_it_is_repeated_without() -> Result<()> {
    let World { stage: _stage, alice, .. } = world()?;
    let first = send(&alice, "a.jpg", PHOTO, &["@bob", "--key", "7", "--keep-location"])?;
    let again = alice.run(&["send", "--file", &path(&alice, "a.jpg"), "@bob", "--key", "7"])?;
    assert_eq!((again.code, again.field("key")?, again.field("id")?), (3, "saved", &*first));
    Ok(())
}
