//! Setting up in the wrong folder, twice, or with other options. No node runs.

use std::collections::BTreeMap;
use std::sync::LazyLock;
use std::time::Duration;

use lanternpost_devcluster::Ports;
use lanternpost_server::Plan;
use lanternpost_server::token::Restore;
use tempfile::TempDir;

use super::*;
use crate::archive::Backup;
use crate::{Operator, Site};

const PLAN: Plan = Plan { shards: 2, replicas: 1, invitations: false };

fn site() -> Site {
    static CLAIMED: LazyLock<(String, Ports)> = LazyLock::new(|| {
        let mut ports = Ports::default();
        (ports.take().unwrap(), ports)
    });
    format!("a={}/east", CLAIMED.0).parse().unwrap()
}

fn init() -> (TempDir, Operator, Token) {
    let root = tempfile::tempdir().unwrap();
    let (operator, mut tokens) =
        Operator::init(&root.path().join("operator"), PLAN, &[site()]).unwrap();
    (root, operator, tokens.remove(0))
}

fn files_in(dir: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let paths = dir.read_dir().unwrap().map(|entry| entry.unwrap().path());
    paths.filter_map(|path| Some((path.clone(), fs::read(path).ok()?))).collect()
}

#[track_caller]
fn assert_fails<T>(result: Result<T>, cause: &str) {
    let error = format!("{:#}", result.err().expect("it is refused"));
    assert!(error.contains(cause), "{error}");
}

#[test]
fn no_command_overwrites_the_keys_in_a_folder() {
    let (root, _, token) = init();
    let (operator, node) = (root.path().join("operator"), root.path().join("node"));
    join(&node, &token, &Joining::default()).unwrap();
    fs::remove_file(operator.join("roster.json")).unwrap();
    let before = [&operator, &node].map(|dir| files_in(dir));
    assert_fails(join(&operator, &token, &Joining::default()), "another's keys");
    for dir in [&operator, &node] {
        assert_fails(Operator::init(dir, PLAN, &[site()]), "another's keys");
    }
    assert!(before == [&operator, &node].map(|dir| files_in(dir)));

    // A join that was cut short is finished.
    fs::remove_file(node.join("node.toml")).unwrap();
    join(&node, &token, &Joining::default()).unwrap();
}

#[test]
fn init_and_dev_refuse_the_folders_of_nodes_and_operators_at_once() {
    let (root, _, token) = init();
    let (operator, node) = (root.path().join("operator"), root.path().join("nodes/n1"));
    join(&node, &token, &Joining::default()).unwrap();
    let before = [&operator, &node].map(|dir| files_in(dir));
    for dir in [&operator, &root.path().join("nodes")] {
        let options = lanternpost_devcluster::LocalOptions::new("no-such-program", dir, 1);
        assert_fails(lanternpost_devcluster::LocalCluster::start(options), "another's keys");
    }
    let held_by_its_node = File::open(&node).unwrap();
    held_by_its_node.lock().unwrap();
    assert_fails(Operator::init(&node, PLAN, &[site()]), "another's keys");
    assert!(before == [&operator, &node].map(|dir| files_in(dir)));
}

#[test]
fn of_several_inits_at_once_one_makes_the_cluster() {
    let root = tempfile::tempdir().unwrap();
    let made: Vec<_> = std::thread::scope(|scope| {
        let inits = [(); 8].map(|()| scope.spawn(|| Operator::init(root.path(), PLAN, &[site()])));
        inits.into_iter().filter_map(|init| init.join().unwrap().ok()).collect()
    });
    assert_eq!(made.len(), 1);
    assert_eq!(
        made[0].1[0].credentials.authority,
        Credentials::load(root.path()).unwrap().authority
    );
}

#[test]
fn a_repeat_with_other_options_is_refused() {
    let (root, operator, token) = init();
    let (node, data) = (root.path().join("node"), Some(root.path().join("disk")));
    let first = Joining { data: data.clone(), memory_mib: Some(100), ..Default::default() };
    (0..2).for_each(|_| join(&node, &token, &first).unwrap());
    let repeat = |options| join(&node, &token, &options);
    assert_fails(
        repeat(Joining { data: Some(root.path().into()), ..Default::default() }),
        "`data`",
    );
    assert_fails(repeat(Joining { memory_mib: Some(200), ..Default::default() }), "100 MiB");
    assert_fails(repeat(Joining { backup: data, ..Default::default() }), "cluster restore");
    assert_fails(operator.token(&Site { zone: "west".into(), ..site() }), "has the zone");
}

#[test]
fn a_token_that_is_made_again_founds_nothing() {
    let (_root, operator, first) = init();
    let again = operator.token(&site()).unwrap();
    assert!(
        first.seeds.contains(&first.node) && again.seeds.is_empty() && again.node == first.node
    );
}

#[test]
fn a_repeat_with_a_new_token_installs_its_key() {
    let (root, operator, first) = init();
    let (node, again) = (root.path().join("node"), operator.token(&site()).unwrap());
    assert!(first.credentials != again.credentials);
    for token in [first, again] {
        join(&node, &token, &Joining::default()).unwrap();
        assert!(Credentials::load(&node).unwrap() == token.credentials);
    }
}

#[test]
fn only_the_files_with_no_secret_can_be_read_by_others() {
    use std::os::unix::fs::MetadataExt;
    let (root, _, token) = init();
    join(&root.path().join("node"), &token, &Joining::default()).unwrap();
    let all = ["node", "operator"].map(|dir| files_in(&root.path().join(dir)).into_keys());
    let public = all.into_iter().flatten().filter(|it| it.metadata().unwrap().mode() & 0o077 > 0);
    let expected = ["node/authority.crt", "operator/authority.crt", "operator/cluster.json"];
    assert_eq!(Vec::from_iter(public), expected.map(|it| root.path().join(it)));
}

#[test]
fn every_file_may_be_saved_with_a_byte_order_mark() {
    let (root, operator, token) = init();
    let [node, folder] = ["node", "operator"].map(|dir| root.path().join(dir));
    join(&node, &token, &Joining::default()).unwrap();
    operator.invite(1, None, None).unwrap();
    for (path, bytes) in files_in(&node).into_iter().chain(files_in(&folder)) {
        fs::write(path, ["\u{feff}".as_bytes(), &bytes].concat()).unwrap();
    }
    let operator = Operator::open(&folder).unwrap();
    operator.invite(1, None, None).unwrap();
    join(&node, &operator.token(&site()).unwrap(), &Joining::default()).unwrap();
}

#[test]
fn a_folder_from_0_2_0_founds_nothing_although_its_data_folder_is_empty() {
    let (root, _, token) = init();
    let node = root.path().join("node");
    join(&node, &token, &Joining::default()).unwrap();
    let may_found = |settings: Settings| {
        let outside = counter::open(&node, &settings, Duration::from_secs(60)).unwrap();
        counter::forget(&node).unwrap();
        !outside.has_joined
    };
    let settings = Settings::load(&node).unwrap();
    assert!(may_found(settings.clone()));
    let old = Settings { joined_at: None, ..settings };
    assert!(!may_found(old.clone()));

    old.save(&node).unwrap();
    join(&node, &token, &Joining::default()).unwrap();
}

#[test]
fn a_folder_remembers_across_reboots_that_its_node_has_had_fellows() {
    let (root, _, token) = init();
    let node = root.path().join("node");
    join(&node, &token, &Joining::default()).unwrap();
    let settings = Settings::load(&node).unwrap();
    let boot = || {
        let outside = counter::open(&node, &settings, Duration::from_secs(60)).unwrap();
        counter::forget(&node).unwrap();
        outside
    };
    boot().counter.write(&[1]).unwrap();
    let alone = boot();
    assert!(alone.has_joined && alone.meetings == Some(0));
    [2, 1].into_iter().for_each(|meetings| alone.counter.note_meetings(meetings));
    boot().counter.write(&[1]).unwrap();
    let grown = boot();
    assert!(grown.has_joined && grown.meetings == Some(2));
}

/// A node that was set up from a backup, and whose data folder is now empty.
fn restored_and_emptied() -> (TempDir, PathBuf, Token, Joining) {
    let (root, _, token) = init();
    let archive = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/backup-1.tar.gz");
    let mut tar = std::process::Command::new("tar");
    assert!(tar.args(["-xzf", archive]).current_dir(root.path()).status().unwrap().success());
    let (node, backup) = (root.path().join("node"), root.path().join("backup"));
    let restore = Restore {
        closures: Vec::new(),
        needs_files: true,
        backup: Backup::open(&backup).unwrap().id,
        era: 1 << 32,
    };
    let token = Token { restore: Some(restore), ..token };
    let options = Joining { backup: Some(backup), ..Default::default() };
    (0..2).for_each(|_| join(&node, &token, &options).unwrap());
    lanternpost_server::files::empty_dir(&node.join("data")).unwrap();
    (root, node, token, options)
}

#[test]
fn a_folder_that_0_2_0_restored_does_not_load_its_backup_again() {
    let (_root, node, token, options) = restored_and_emptied();
    let old = Settings { joined_at: None, ..Settings::load(&node).unwrap() };
    old.save(&node).unwrap();
    join(&node, &token, &options).unwrap();
    assert!(!runtime::is_restored(&node, &old).unwrap(), "it could found a second cluster");
}

#[test]
fn a_restore_that_was_cut_short_is_finished_by_a_repeat() {
    let (_root, node, token, options) = restored_and_emptied();
    let last = &options.backup.as_ref().unwrap().join("shard-1");
    let whole = fs::read(last).unwrap();
    fs::write(last, &whole[..whole.len() - 1]).unwrap();
    assert_fails(join(&node, &token, &options), "can't restore into");
    fs::write(last, whole).unwrap();
    if let Err(error) = join(&node, &token, &options) {
        panic!("{error:#}");
    }
}

#[test]
fn a_repeated_restore_fills_an_emptied_data_folder() {
    let (_root, node, token, options) = restored_and_emptied();
    assert_fails(join(&node, &token, &Joining::default()), "name its backup");
    join(&node, &token, &options).unwrap();
    assert!(runtime::is_restored(&node, &Settings::load(&node).unwrap()).unwrap());
}

#[test]
fn a_join_that_was_killed_after_loading_takes_only_its_own_data() {
    let (_root, node, token, options) = restored_and_emptied();
    join(&node, &token, &options).unwrap();
    fs::remove_file(node.join("node.toml")).unwrap();
    let restore = token.restore.clone().map(|it| Restore { era: 2 << 32, ..it });
    assert_fails(join(&node, &Token { restore, ..token.clone() }, &options), "empty data folder");
    join(&node, &token, &options).unwrap();
}

#[test]
fn settings_with_no_shards_are_refused() {
    let (root, _, token) = init();
    let plan = Plan { shards: 0, ..PLAN };
    Token { plan, ..token }.settings("data".into()).save(root.path()).unwrap();
    assert_fails(Settings::load(root.path()), "from 1 to");
}

#[test]
fn a_copy_with_a_broken_link_to_its_files_is_refused_until_the_link_is_deleted() {
    let (_root, node, token, options) = restored_and_emptied();
    let backup = options.backup.as_ref().unwrap();
    crate::archive::Pieces::share_with(backup).unwrap();
    assert_fails(join(&node, &token, &options), "this copy has no files");
    fs::remove_file(backup.join("files")).unwrap();
    join(&node, &token, &options).unwrap();
}
