//! Disks that are put back while their machines are off, beside a backup that follows.

use lanternpost_client::{ChangeStatus, Command, Error};
use lanternpost_node::backup::STOPPED_MS;
use lanternpost_replica::{BackupFolder, Followers, MemoryDisk};
use lanternpost_sim::{Setup, Who, World};

struct Story {
    world: World,
    ada: Who,
    phone: Who,
    /// From before the phone's removal.
    disks: Vec<MemoryDisk>,
}

/// Ada removes her phone, which is away and doesn't hear of it. Then she goes away too.
fn story(seed: u64, setup: Setup, disks_know_follower: bool) -> Story {
    let mut world = World::with(seed, setup);
    let ada = world.sign_up("ada").0;
    let phone = world.link(&[ada]);
    let device = world.keys(phone).1.id();
    world.crash(phone);
    let early = world.copy_disks();
    world.follow();
    let disks = if disks_know_follower { world.copy_disks() } else { early };
    let status = world.change(&[ada], Command::Remove(vec![device]));
    assert_eq!(status, ChangeStatus::ConfirmedWithoutBackup, "there is no ledger");
    let removed_ms = world.now_ms();
    assert!(world.run_until(STOPPED_MS, |world| world.backup_so_far().cut_ms() > removed_ms));
    world.crash(ada);
    Story { world, ada, phone, disks }
}

fn forked(world: &World) -> Vec<u16> {
    let nodes = world.node_ids().into_iter().filter_map(|node| world.node_status(node));
    nodes.flat_map(|status| status.forked).collect()
}

fn cut_all_power(world: &mut World, disks: Vec<MemoryDisk>) {
    world.node_ids().into_iter().for_each(|node| world.cut_power(node));
    (1..).zip(disks).for_each(|(node, disk)| *world.disk(node) = disk);
    world.node_ids().into_iter().for_each(|node| world.start_node(node));
}

/// Runs for half a minute, in which no shard that ends up as forked may ever have had a leader.
fn assert_stays_stopped(world: &mut World) {
    let mut led = std::collections::BTreeSet::new();
    for _ in 0..3_000 {
        world.run_for(10);
        led.extend((0..Setup::default().shards).filter(|shard| world.leader(*shard).is_some()));
    }
    assert!(!forked(world).is_empty(), "no fork was found");
    assert!(forked(world).iter().all(|shard| !led.contains(shard)), "a forked shard has served");
}

fn assert_a_restore_keeps_the_removal(world: &mut World, phone: Who) {
    let backup = world.stop_following().expect("a backup follows");
    world.restore(&backup);
    world.run_for(3_000);
    world.restart(phone);
    assert!(matches!(world.call(phone, Command::Sync), Err(Error::Removed { .. })));
}

#[test]
fn disks_that_lack_what_the_backup_has_never_serve_and_a_restore_loses_no_change() {
    for (seed, (nodes, replicas)) in (0..12).zip([(3, 3), (5, 3), (1, 1)].into_iter().cycle()) {
        let setup = Setup { nodes, replicas, ..Setup::default() };
        let Story { mut world, phone, disks, .. } = story(seed, setup, seed % 2 == 0);
        cut_all_power(&mut world, disks);
        assert_stays_stopped(&mut world);
        assert_a_restore_keeps_the_removal(&mut world, phone);
    }
}

#[test]
fn disks_that_are_known_to_be_old_say_that_the_backup_has_more() {
    let Story { mut world, phone, disks, .. } = story(1, Setup::default(), true);
    world.node_ids().into_iter().for_each(|node| world.kill_node(node));
    (1..).zip(disks).for_each(|(node, disk)| *world.disk(node) = disk);
    world.node_ids().into_iter().for_each(|node| world.start_node(node));
    assert_stays_stopped(&mut world);
    assert_a_restore_keeps_the_removal(&mut world, phone);
}

#[test]
fn replicas_that_hear_of_a_fork_one_by_one_do_not_vouch_for_each_other() {
    let mut world = World::with(1, Setup { shards: 1, ..Setup::default() });
    world.sign_up("ada");
    let leader = world.leader(0).unwrap();
    let term = world.node(leader).unwrap().host().status().shards[0].term;
    for node in world.node_ids().into_iter().filter(|it| *it != leader).chain([leader]) {
        world.operate(node, move |it| it.host_mut().hear_of_fork(0, leader, term));
        world.run_for(300);
    }
    assert!(!world.run_until(30_000, |world| world.is_serving()));
}

#[test]
fn a_fork_outlasts_its_follower_and_a_power_cut_until_the_disks_are_trusted() {
    let Story { mut world, ada, disks, .. } = story(1, Setup::default(), true);
    world.roll_back(disks);
    let folder = world.stop_following();
    cut_all_power(&mut world, Vec::new());
    assert_stays_stopped(&mut world);
    world.trust_disks(&[]);
    world.run_for(6_000);
    // The follower still has what was given up, and that stops nothing again.
    cut_all_power(&mut world, Vec::new());
    world.start_following(folder);
    assert!(world.run_until(10_000, |world| world.is_followed() && world.is_serving()));
    assert!(forked(&world).is_empty() && world.backup_so_far().before_fork().is_some());
    world.restart(ada);
    world.sync(ada);
}

#[test]
fn a_follower_that_comes_late_stops_the_shards_even_if_their_logs_are_trimmed() {
    for retain_log_bytes in [1 << 30, 0] {
        let mut setup = Setup { shards: 1, ..Setup::default() };
        (setup.tuning.flush_every_ms, setup.tuning.retain_log_bytes) = (200, retain_log_bytes);
        let Story { mut world, phone, disks, .. } = story(2, setup, true);
        let folder = world.stop_following();
        world.roll_back(disks);
        let bob = world.sign_up("bob").0;
        (0..50).for_each(|_| _ = world.say(bob, "@bob", "past the backup's end"));
        world.run_for(2_000);
        world.start_following(folder);
        assert!(world.run_until(3_000, |world| forked(world).len() == 3));
        assert_stays_stopped(&mut world);
        assert_a_restore_keeps_the_removal(&mut world, phone);
    }
}

#[test]
fn a_single_backup_stops_every_forked_shard_and_accepts_no_loss_by_itself() {
    for seed in 0..8 {
        let mut setup = Setup::default();
        (setup.tuning.flush_every_ms, setup.tuning.retain_log_bytes) = (200, (seed % 2) << 30);
        let Story { mut world, phone, disks, .. } = story(seed, setup, seed % 4 < 2);
        let folder = world.stop_following().expect("a backup follows");
        let entries = folder.entries();
        world.roll_back(disks);
        let bob = world.sign_up("bob").0;
        (0..50).for_each(|_| _ = world.say(bob, "@bob", "past the backup's end"));
        world.run_for(2_000);
        world.crash(bob);
        let (folder, is_cut) = world.back_up_into(Some(folder));
        assert!(!is_cut && folder.entries() == entries && folder.before_fork().is_none());
        assert_stays_stopped(&mut world);
        if seed < 4 {
            let stopped = forked(&world);
            world.start_following(Some(folder));
            world.run_for(5_000);
            assert_eq!(forked(&world), stopped, "the single backup missed a fork");
            assert_a_restore_keeps_the_removal(&mut world, phone);
        } else {
            world.trust_disks(&[]);
            let (folder, is_cut) = world.back_up_into(Some(folder));
            assert!(is_cut && folder.before_fork().is_some_and(|it| it.entries() == entries));
        }
    }
}

#[test]
fn two_old_disks_beside_a_node_that_was_away_do_not_serve() {
    let mut world = World::with(3, Setup::default());
    let ada = world.sign_up("ada").0;
    world.follow();
    world.kill_node(3);
    let disks = world.copy_disks();
    world.say(ada, "@ada", "on two disks");
    world.run_for(1_000);
    world.crash(ada);
    [1, 2].into_iter().for_each(|node| world.cut_power(node));
    for (node, disk) in (1..=2).zip(disks) {
        *world.disk(node) = disk;
        world.start_node(node);
    }
    world.start_node(3);
    assert_stays_stopped(&mut world);
}

#[test]
fn a_sole_founder_from_before_its_cluster_grew_does_not_serve() {
    let mut world = World::with(4, Setup { nodes: 1, ..Setup::default() });
    world.sign_up("ada");
    world.follow();
    let disk = world.copy_disks().remove(0);
    let others = [world.add_node(), world.add_node()];
    world.run_for(30_000);
    world.cut_power(1);
    others.into_iter().for_each(|node| world.set_blocked(1, node, true));
    world.put_machine_back(1, disk);
    let leads = |world: &World| world.node_status(1).unwrap().leaders.contains(&Some(1));
    assert!(!world.run_until(20_000, |world| leads(world)), "it serves alone");
    others.into_iter().for_each(|node| world.set_blocked(1, node, false));
    assert!(world.run_until(30_000, |world| world.is_serving() && forked(world).is_empty()));
}

#[test]
fn a_power_cut_heals_once_the_follower_has_spoken_or_is_retired() {
    for fate in ["runs", "returns", "is retired"] {
        let Story { mut world, .. } = story(5, Setup::default(), true);
        let folder = if fate == "runs" { None } else { world.stop_following() };
        cut_all_power(&mut world, Vec::new());
        if fate != "runs" {
            assert!(!world.run_until(5 * STOPPED_MS, |world| world.is_serving()), "{fate}");
            let waiting = world.node_status(1).unwrap().waiting.concat();
            assert!(waiting.contains("retire-backup"), "{waiting}");
            if fate == "returns" {
                world.start_following(folder)
            } else {
                world.retire_followers(1)
            }
        }
        assert!(world.run_until(2_000, |world| world.is_serving()), "{fate}");
        cut_all_power(&mut world, Vec::new());
        assert!(world.run_until(2_000, |world| world.is_serving()), "{fate}, again");
    }
}

#[test]
fn old_disks_wait_for_the_current_follower_however_late_and_whoever_else_speaks() {
    let mut world = World::with(6, Setup { shards: 1, ..Setup::default() });
    let ada = world.sign_up("ada").0;
    world.follow();
    let stale = world.stop_following();
    world.follow();
    let disks = world.copy_disks();
    world.say(ada, "@ada", "in the current backup alone");
    world.run_for(1_000);
    let current = world.stop_following();
    world.crash(ada);
    cut_all_power(&mut world, disks);
    world.start_following(stale);
    assert!(!world.run_until(5 * STOPPED_MS, |world| world.leader(0).is_some()));
    let _stale = world.set_follower_aside();
    world.start_following(current);
    assert!(!world.run_until(STOPPED_MS, |world| world.leader(0).is_some()));
    assert!(!forked(&world).is_empty());
}

#[test]
fn disks_from_before_the_first_follower_wait_for_it_when_it_is_late() {
    let Story { mut world, disks, .. } = story(7, Setup::default(), false);
    world.stop_following();
    cut_all_power(&mut world, disks);
    assert!(!world.run_until(STOPPED_MS, |world| world.is_serving()), "old disks serve");
}

#[test]
fn whole_machines_from_before_the_first_follower_wait_for_it_if_one_node_knows_of_it() {
    assert_old_machines_wait(2);
}

#[test]
#[should_panic(expected = "old machines serve")]
fn limit_whole_machines_that_are_all_from_before_the_first_follower_wait_for_it() {
    assert_old_machines_wait(3);
}

/// All disks are put back, and the first so many with their machines.
fn assert_old_machines_wait(machines: u16) {
    let Story { mut world, disks, .. } = story(7, Setup::default(), false);
    world.stop_following();
    world.node_ids().into_iter().for_each(|node| world.cut_power(node));
    for (node, disk) in (1..).zip(disks) {
        if node <= machines {
            world.put_machine_back(node, disk);
        } else {
            *world.disk(node) = disk;
            world.start_node(node);
        }
    }
    assert!(!world.run_until(STOPPED_MS, |world| world.leader(0).is_some()), "old machines serve");
}

#[test]
fn a_follower_that_dies_before_each_first_cut_does_not_count_as_running() {
    let mut world = World::with(9, Setup { shards: 1, ..Setup::default() });
    world.sign_up("ada");
    world.follow();
    let _sound = world.set_follower_aside();
    world.follow();
    let folder = world.stop_following();
    let running = |world: &World| {
        [1, 2, 3].map(|id| world.node(id).unwrap().followers().iter().filter(|it| it.1).count())
    };
    for _ in 0..10 {
        world.start_following(folder.clone());
        let before = world.backup_so_far().cut_ms();
        assert!(world.run_until(5_000, |world| world.backup_so_far().cut_ms() > before));
        // What it has just saved is dropped, as by a full disk.
        world.stop_following();
        world.run_for(2_000);
    }
    assert_eq!(running(&world), [1; 3]);
    world.start_following(folder);
    assert!(world.run_until(5_000, |world| running(world) == [2; 3]));
}

#[test]
fn two_live_followers_at_one_path_both_stay_listed() {
    let mut world = World::with(9, Setup { shards: 1, ..Setup::default() });
    world.sign_up("ada");
    world.put_backups_at("/backup");
    world.follow();
    let _first = world.set_follower_aside();
    world.follow();
    // The second retires the first once, which then lists itself again.
    world.run_for(STOPPED_MS);
    let lists =
        |world: &World| [1, 2, 3].map(|id| world.node(id).unwrap().host().followers().clone());
    let settled = lists(&world);
    for list in &settled {
        let listed: Vec<_> = list.listed().collect();
        assert!(matches!(listed[..], [one, other] if one.path == other.path), "{list:?}");
    }
    world.run_for(2 * STOPPED_MS);
    assert_eq!(lists(&world), settled, "they go on retiring each other");
}

#[test]
fn a_new_folder_replaces_only_the_others_that_are_listed_at_its_path() {
    let folder = |number, path: &str| BackupFolder { number, path: path.into() };
    let (old, new) = (folder(1, "/a"), folder(4, "/a"));
    let (elsewhere, retired) = (folder(2, "/b"), folder(3, "/a"));
    let counts = vec![(old.clone(), 1), (elsewhere, 1), (retired, 2), (new.clone(), 1)];
    assert_eq!(Followers::from_counts(counts).replaced_by(&new), [old]);
}
