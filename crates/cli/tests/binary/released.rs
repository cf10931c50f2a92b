//! What each release stored, opened by today's program.
//!
//! An archive in `tests/released` holds three nodes' disks, a backup and the homes of six people, with what
//! those homes showed. One node has it all in its state, one has half, and one has it in its log alone.
//! From 0.5.0 on, `backup-cold` is a copy of the backup. That release's follower then saw the cluster stop.
//! From 0.6.0 on there is a ledger, and `scripts/bucket_fixture.py` opens a second archive.
//! `scripts/write_fixture.py` tells the story. The keys protect nothing else. Never replace an archive.

use std::fs;
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use lanternpost::stage::{Home, Stage};
use lanternpost_devcluster::Ports;
use lanternpost_wire::{OLDEST_VERSION, VERSION, Version};
use serde_json::Value;
use tempfile::TempDir;

use crate::fixtures::{move_nodes, name_a_new_machine};
use crate::{PROGRAM, shell, watch};

const PATIENCE: Duration = Duration::from_secs(120);
const PEOPLE: [&str; 6] = ["ada", "bob", "cy", "dee", "eve", "fay"];
/// The backup as the release left it, since the first is extended.
const WHOLE: &str = "backup-whole";
/// Fields that are worded or timed afresh.
const NOT_STORED: [&str; 2] = ["advice", "wait_ms"];

struct Released {
    stage: Stage,
    expected: Value,
    /// The version that is active once its nodes have opened.
    version: Version,
    _ports: [Ports; 2],
}

impl Released {
    fn open(release: &str) -> Result<Self> {
        let folder = TempDir::new()?;
        let archives = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/released");
        let archive = archives.join(format!("{release}.tar.xz"));
        shell(Command::new("tar").arg("-xJf").arg(archive).arg("-C").arg(folder.path()))?;
        let cluster = folder.path().join("cluster");
        let _ports = move_nodes(&cluster)?;
        let mut expected = fs::read_to_string(folder.path().join("expected.json"))?;
        if release == "0.2.0" {
            // It counted a group as accepted once the reader had become its admin.
            expected = expected.replace(r#""request": false, "#, "");
        }
        // cy came back with this record, which does not show who else had been added in its absence.
        let guess = r#""dee", "added_by": null}, {"seq": 14, "name": "fay", "added_by": "ada"}"#;
        expected = expected.replace(guess, r#""dee", "added_by": null}"#);
        let expected = serde_json::from_str(&expected)?;
        shell(Command::new("cp").arg("-a").arg(cluster.join("backup-0")).arg(cluster.join(WHOLE)))?;
        retire_follower(&cluster)?;
        let has_ledger = cluster.join("ledger").exists();
        let stage = Stage::within(PROGRAM.as_ref(), folder, "ab".repeat(32), |options| {
            options.has_ledger = has_ledger
        })?;
        stage.cluster.wait_settled(PATIENCE)?;
        let version = if has_ledger { 6 } else { OLDEST_VERSION };
        Ok(Self { stage, expected, version, _ports })
    }

    /// A home that knows the nodes' new addresses, which it learns from a refusal.
    fn home(&self, name: &str) -> Result<Home> {
        let (home, file) = (self.stage.home(name), self.stage.cluster.cluster_file());
        let account = name.split('-').next().unwrap_or(name);
        ensure!(home.run(&["link", account, "--cluster", &file.to_string_lossy()])?.code != 0);
        Ok(home)
    }

    fn group(&self, title: &str) -> &str {
        self.expected["groups"][title].as_str().expect("a text")
    }

    /// Compares what `home` shows with what the release showed `name`, for the commands that are `wanted`.
    fn check_views(&self, home: &Home, name: &str, wanted: impl Fn(&str) -> bool) -> Result<()> {
        let mut checked = 0;
        for view in self.expected["views"].as_array().expect("a list") {
            let args = Vec::from_iter(
                view["args"].as_array().expect("a list").iter().flat_map(Value::as_str),
            );
            if view["home"] == name && wanted(args[0]) {
                let (then, now) = (&view["lines"], home.run(&args)?.done()?.lines.into());
                ensure!(is_kept(then, &now), "{}: {args:?}\n was {then}\n is  {now}", home.name);
                checked += 1;
            }
        }
        ensure!(checked > 0, "the fixture has no such view");
        Ok(())
    }

    fn check_homes(&self) -> Result<()> {
        side_by_side(&PEOPLE, |name| {
            let home = self.home(name)?;
            home.run(&["sync"])?.done()?;
            self.check_views(&home, name, |_| true)
        })?;
        let removed = self.home("ada-old")?.run(&["send", "@bob", "from a removed device"])?;
        ensure!(removed.code == 3, "{removed:?}");
        Ok(())
    }

    /// The nodes alone, through a device that has only the shares.
    fn check_recovery(&self, name: &str) -> Result<Home> {
        let shares: Vec<String> = serde_json::from_value(self.expected["shares"][name].clone())?;
        let (home, ran) =
            self.stage.join(&format!("{name}-new"), &["recover"], &shares.join("\n"))?;
        ran.done()?;
        for view in self.expected["views"].as_array().expect("a list") {
            if view["home"] == name && view["args"][0] == "history" {
                let then = view["lines"]
                    .as_array()
                    .expect("a list")
                    .iter()
                    .flat_map(|it| it["text"].as_str());
                let then = Vec::from_iter(then.map(String::from));
                let now = home.texts(&["history", view["args"][1].as_str().expect("a text")])?;
                ensure!(now.starts_with(&then), "{name} had {then:?}, and recovers {now:?}");
            }
        }
        Ok(home)
    }

    /// `from` writes to a group, and of all six people just `readers` are shown that.
    fn check_readers(&self, title: &str, from: &str, readers: &[&str]) -> Result<()> {
        let (chat, text) = (self.group(title), format!("{from} to {readers:?}"));
        self.stage.home(from).run(&["sync"])?.done()?;
        self.stage.home(from).send(chat, &text)?;
        side_by_side(&PEOPLE, |name| {
            let home = self.stage.home(name);
            home.run(&["sync"])?.done()?;
            let is_shown = home.run(&["history", chat])?.texts().contains(&text);
            ensure!(is_shown == readers.contains(&name), "{title}: {text}: shown is {is_shown}");
            Ok(())
        })
    }

    /// Only `admin` can make this change.
    fn change(&self, admin: &str, other: &str, [verb, title, whom]: [&str; 3]) -> Result<()> {
        let args = ["group", verb, self.group(title), whom];
        ensure!(self.stage.home(other).run(&args)?.code != 0, "{other} is an admin of {title}");
        self.stage.home(admin).run(&args)?.done().map(drop).context(format!("{admin}: {args:?}"))
    }

    fn check_groups_go_on(&self) -> Result<()> {
        self.check_readers("garden", "bob", &["ada", "bob", "cy", "fay"])?;
        self.change("ada", "bob", ["remove", "garden", "@fay"])?;
        self.check_readers("garden", "cy", &["ada", "bob", "cy"])?;
        // Its first admin has left, and the next has acted since.
        self.change("bob", "ada", ["add", "choir", "@fay"])?;
        self.check_readers("choir", "ada", &["ada", "bob", "fay"])?;
        // Its admin has left, and no one has written since.
        self.check_readers("quiet", "bob", &["ada", "bob"])?;
        self.change("ada", "bob", ["add", "quiet", "@dee"])?;
        self.check_readers("quiet", "bob", &["ada", "bob", "dee"])
    }

    /// A conversation that the release began has what came later.
    fn check_later_features(&self) -> Result<()> {
        let (chat, [ada, bob]) =
            (self.group("garden"), ["ada", "bob"].map(|it| self.stage.home(it)));
        ada.send(chat, "@bob, look")?;
        ada.run(&["profile", "set", "--name", "Ада"])?.done()?;
        let shown = bob.run(&["history", chat])?.done()?.last()?.clone();
        ensure!(shown["mentions_me"] == true && shown["display_name"] == "Ада", "{shown}");
        let (following, _owner) = (ada.spawn(&["receipts", chat, "--follow"])?, watch(&bob)?);
        bob.run(&["read", chat])?.done()?;
        following
            .until(|line| line["receipts"][0]["read"].as_u64() >= shown["seq"].as_u64())
            .map(drop)
    }

    /// Activates today's version.
    fn upgrade(&mut self) -> Result<()> {
        self.stage.cluster.follow(PATIENCE)?;
        let versions = self.stage.cluster.operator().upgrade()?;
        ensure!(versions == (self.version, VERSION), "{versions:?}");
        Ok(())
    }

    fn restore(&mut self) -> Result<()> {
        let cluster = &mut self.stage.cluster;
        (0..3).try_for_each(|node| cluster.kill(node))?;
        lanternpost_admin::verify_backup(&cluster.backup_dir())?;
        for node in ["n4", "n5", "n6"].map(|name| cluster.dir().join(name)) {
            fs::create_dir(&node)?;
            name_a_new_machine(&node.join("faults.json"))?;
        }
        cluster.restore()?;
        cluster.wait_ready(PATIENCE)
    }
}

/// Disks that turn up on new machines wait for each follower that they list, and this one's folder
/// has moved. An even count in a node's note says that it is retired.
fn retire_follower(cluster: &Path) -> Result<()> {
    let notes = ["n1", "n2", "n3"].map(|node| cluster.join(node).join("followers.json"));
    for note in notes.iter().filter(|it| it.exists()) {
        let listed: Vec<(Value, u64)> = serde_json::from_slice(&fs::read(note)?)?;
        let retired = Vec::from_iter(listed.iter().map(|(folder, count)| (folder, count + 1)));
        fs::write(note, serde_json::to_vec(&retired)?)?;
    }
    Ok(())
}

/// Whether `now` has all that was shown `then`. It may have further fields.
fn is_kept(then: &Value, now: &Value) -> bool {
    match (then, now) {
        (Value::Array(then), Value::Array(now)) => {
            then.len() == now.len() && then.iter().zip(now).all(|(then, now)| is_kept(then, now))
        }
        (Value::Object(then), now) => {
            then.iter().all(|(name, it)| NOT_STORED.contains(&&**name) || is_kept(it, &now[name]))
        }
        _ => then == now,
    }
}

fn side_by_side(names: &[&str], check: impl Fn(&str) -> Result<()> + Sync) -> Result<()> {
    std::thread::scope(|scope| {
        let check = |name: &&str| check(name).context(name.to_string());
        let threads = Vec::from_iter(names.iter().map(|name| scope.spawn(move || check(name))));
        threads.into_iter().try_for_each(|thread| thread.join().expect("no check panics"))
    })
}

fn opens_whole(release: &str) -> Result<()> {
    let mut released = Released::open(release)?;
    if release == "0.2.0" {
        // Its backups can't be extended.
        fs::remove_dir_all(released.stage.cluster.backup_dir())?;
    }
    released.stage.cluster.follow(PATIENCE)?;
    released.check_homes()?;
    released.upgrade()?;
    released.check_groups_go_on()?;
    released.check_later_features()?;

    // A removal that had one of its two signatures gets the other.
    let listed = released.stage.home("cy").run(&["proposal", "list"])?.done()?;
    released.home("cy-2")?.run(&["proposal", "sign", listed.field("proposal")?])?.done()?;
    assert_eq!(released.stage.home("cy").run(&["device", "list"])?.done()?.lines.len(), 2);

    // Each shard loses its leader, so that a second disk answers for it.
    for (node, name) in ["ada", "dee", "eve"].into_iter().enumerate() {
        released.stage.cluster.stop(node)?;
        released.stage.cluster.wait_ready(PATIENCE)?;
        released.check_recovery(name)?;
        released.stage.cluster.restart(node)?;
        released.stage.cluster.wait_settled(PATIENCE)?;
    }

    // The backup now has entries of both programs.
    let garden = released.group("garden").to_owned();
    let history = ["history", &garden];
    let shown = released.stage.home("bob").texts(&history)?;
    released.stage.cluster.follow(PATIENCE)?;
    released.restore()?;
    assert_eq!(released.check_recovery("bob")?.texts(&history)?, shown);
    Ok(())
}

fn restores_whole(release: &str, backup: &str) -> Result<()> {
    restores_whole_after(release, backup, |from, to| Ok(fs::rename(from, to)?))
}

fn restores_whole_after(
    release: &str,
    backup: &str,
    put: fn(&std::path::Path, &std::path::Path) -> Result<()>,
) -> Result<()> {
    let mut released = Released::open(release)?;
    let cluster = &released.stage.cluster;
    fs::remove_dir_all(cluster.backup_dir())?;
    put(&cluster.dir().join(backup), &cluster.backup_dir())?;
    released.restore()?;
    // First, so that no home has given anything back.
    released.check_recovery("eve")?;
    // The restore begins a quarantine, which waits for these too.
    let mut awaited = vec!["cy", "cy-2", "cy-3", "fay", "fay-2", "fay-3", "fay-4"];
    awaited.retain(|name| released.stage.home(name).dir.exists());
    side_by_side(&awaited, |name| released.home(name)?.run(&["sync"]).map(drop))?;
    side_by_side(&PEOPLE[..4], |name| {
        let home = released.home(name)?;
        home.run(&["sync"])?.done()?;
        released
            .check_views(&home, name, |command| ["chats", "history", "device"].contains(&command))
    })?;
    released.home("fay")?;
    let [old, new] = ["eve", "eve-new"].map(|name| released.stage.home(name).dir);
    fs::remove_dir_all(&old)?;
    fs::rename(new, old)?;
    released.check_groups_go_on()?;
    released.check_recovery("ada").map(drop)
}

#[test]
fn the_nodes_and_homes_of_0_2_0_open_whole() -> Result<()> {
    opens_whole("0.2.0")
}

#[test]
fn the_nodes_and_homes_of_0_3_0_open_whole() -> Result<()> {
    opens_whole("0.3.0")
}

#[test]
fn the_nodes_and_homes_of_0_4_0_open_whole() -> Result<()> {
    opens_whole("0.4.0")
}

#[test]
fn the_nodes_and_homes_of_0_5_0_open_whole() -> Result<()> {
    opens_whole("0.5.0")
}

#[test]
fn the_nodes_and_homes_of_0_6_0_open_whole() -> Result<()> {
    opens_whole("0.6.0")
}

#[test]
fn a_backup_of_0_2_0_restores_whole() -> Result<()> {
    restores_whole("0.2.0", WHOLE)
}

#[test]
fn a_backup_of_0_3_0_restores_whole() -> Result<()> {
    restores_whole("0.3.0", WHOLE)
}

#[test]
fn a_backup_of_0_4_0_restores_whole() -> Result<()> {
    restores_whole("0.4.0", WHOLE)
}

#[test]
fn a_backup_of_0_5_0_restores_whole() -> Result<()> {
    restores_whole("0.5.0", WHOLE)
}

#[test]
fn a_backup_of_0_6_0_restores_whole() -> Result<()> {
    restores_whole("0.6.0", WHOLE)
}

#[test]
fn a_backup_of_0_2_0_restores_whole_as_objects() -> Result<()> {
    restores_whole_after("0.2.0", WHOLE, lanternpost_admin::convert_backup)
}

#[test]
fn a_backup_of_0_5_0_restores_whole_as_objects() -> Result<()> {
    restores_whole_after("0.5.0", WHOLE, lanternpost_admin::convert_backup)
}

#[test]
fn a_cold_backup_of_0_5_0_restores_whole() -> Result<()> {
    restores_whole("0.5.0", "backup-cold")
}

#[test]
fn a_cold_backup_of_0_6_0_restores_whole() -> Result<()> {
    restores_whole("0.6.0", "backup-cold")
}

#[test]
fn the_bars_and_unsent_texts_of_0_3_0_are_kept() -> Result<()> {
    keeps_bars_and_unsent_texts("0.3.0")
}

#[test]
fn the_bars_and_unsent_texts_of_0_4_0_are_kept() -> Result<()> {
    keeps_bars_and_unsent_texts("0.4.0")
}

#[test]
fn the_bars_and_unsent_texts_of_0_5_0_are_kept() -> Result<()> {
    keeps_bars_and_unsent_texts("0.5.0")
}

#[test]
fn the_bars_and_unsent_texts_of_0_6_0_are_kept() -> Result<()> {
    keeps_bars_and_unsent_texts("0.6.0")
}

#[test]
fn an_undoing_that_0_5_0_awaited_is_done_once_its_removal_is_confirmed() -> Result<()> {
    finishes_an_awaited_undoing("0.5.0")
}

#[test]
fn an_undoing_that_0_6_0_awaited_is_done_once_its_removal_is_confirmed() -> Result<()> {
    finishes_an_awaited_undoing("0.6.0")
}

fn finishes_an_awaited_undoing(release: &str) -> Result<()> {
    let mut released = Released::open(release)?;
    released.upgrade()?;
    let (cy, second) = (released.home("cy")?, released.home("cy-2")?);
    let is_muted = || -> Result<bool> {
        Ok(second.run(&["chats"])?.done()?.lines.iter().any(|it| it["muted"] == true))
    };
    let listed = cy.run(&["proposal", "list"])?.done()?;
    assert!(is_muted()?);
    second.run(&["proposal", "sign", listed.field("proposal")?])?.done()?;
    cy.run(&["sync"])?.done()?;
    assert!(!is_muted()?);
    Ok(())
}

#[test]
fn a_file_a_key_and_a_closing_of_0_5_0_are_kept() -> Result<()> {
    keeps_a_file_a_key_and_a_closing("0.5.0")
}

#[test]
fn a_file_a_key_and_a_closing_of_0_6_0_are_kept() -> Result<()> {
    keeps_a_file_a_key_and_a_closing("0.6.0")
}

fn keeps_a_file_a_key_and_a_closing(release: &str) -> Result<()> {
    let mut released = Released::open(release)?;
    released.upgrade()?;
    let (ada, bob, garden) =
        (released.home("ada")?, released.home("bob")?, released.group("garden"));
    let history = bob.run(&["history", garden])?.done()?;
    let sent = history.lines.iter().find(|it| it["text"] == "the order").context("no file")?;
    let (id, path) = (sent["id"].as_str().context("no id")?, bob.dir.with_extension("txt"));
    bob.run(&["download", garden, id, "--to", &path.to_string_lossy()])?.done()?;
    assert_eq!(fs::read_to_string(path)?, "marigold, sweet pea\n".repeat(500));

    ada.run(&["send", "@bob", "under a key", "--key", "first"])?.done()?;
    let texts = bob.texts(&["history", "@ada"])?;
    assert_eq!(texts.iter().filter(|it| *it == "under a key").count(), 1);

    assert_ne!(released.home("gus")?.run(&["send", "@bob", "from a closed account"])?.code, 0);
    Ok(())
}

fn keeps_bars_and_unsent_texts(release: &str) -> Result<()> {
    let mut released = Released::open(release)?;
    released.upgrade()?;
    assert_eq!(released.home("ada")?.texts(&["unsent"])?, ["unsent"]);
    for barred in ["fay-3", "fay-4"] {
        let ran = released.home(barred)?.run(&["send", released.group("garden"), "barred"])?;
        ensure!(ran.code == 3, "{ran:?}");
    }
    let fay = released.home("fay")?;
    let listed = fay.run(&["proposal", "list"])?.done()?;
    released.home("fay-2")?.run(&["proposal", "sign", listed.field("proposal")?])?.done()?;
    assert_eq!(fay.run(&["device", "list"])?.done()?.lines.len(), 2);
    Ok(())
}
