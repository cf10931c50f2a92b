//! A backup that follows, at the moments that its guards are for.

use lanternpost_client::{ChangeStatus, ChatCommand, Command, Error, Person, Reply};
use lanternpost_identity::AccountId;
use lanternpost_node::Time;
use lanternpost_node::backup::{Lag, STOPPED_MS};
use lanternpost_replica::ShardId;
use lanternpost_sim::{Backup, Setup, Who, World};
use lanternpost_store::{Caller, Claim, Outcome, Placed, Query};
use lanternpost_wire::{Answer, ChatId, End, Filter, NodeId, Read};

const SHARDS: u16 = 8;

/// With one replica, a shard stops when its node does, and no peer has its log.
fn world(seed: u64, replicas: u8) -> World {
    world_of(lanternpost_wire::VERSION, seed, replicas)
}

/// It can have no ledger, so the replies to changes wait for the follower.
fn world_of_5(seed: u64, replicas: u8) -> World {
    world_of(5, seed, replicas)
}

fn world_of(version: lanternpost_wire::Version, seed: u64, replicas: u8) -> World {
    let mut setup = Setup { replicas, shards: SHARDS, ..Setup::default() };
    setup.tuning.flush_every_ms = 200;
    World::founded_by(version, seed, setup)
}

fn remove(world: &mut World, by: Who, target: Who) -> ChangeStatus {
    let device = world.keys(target).1.id();
    world.change(&[by], Command::Remove(vec![device]))
}

fn lag(world: &World, node: NodeId) -> Lag {
    world.node(node).and_then(|node| node.backup_lag()).expect("a backup has followed")
}

fn home(world: &World, subject: &impl Placed) -> NodeId {
    world.leader(subject.shard(SHARDS)).expect("the shard has a leader")
}

fn lose(world: &mut World, devices: &[Who]) -> Backup {
    let backup = world.stop_following().expect("a backup follows");
    devices.iter().for_each(|who| world.crash(*who));
    world.restore(&backup);
    world.run_for(3_000);
    backup
}

fn published(world: &mut World, shard: ShardId, account: AccountId) -> Option<Answer> {
    match world.query(&Query::Published { shard, accounts: vec![account] })? {
        Ok(Outcome::Answer(answer)) => Some(answer),
        _ => None,
    }
}

fn is_registered(world: &mut World, shard: ShardId, account: AccountId) -> bool {
    matches!(world.query(&Query::Shards { account }), Some(Ok(Outcome::Shards(at))) if at.contains(&shard))
}

/// Ada, and someone whose conversation with her would be on another node than her account.
struct Pair {
    ada: Who,
    name: String,
    account: AccountId,
    shard: ShardId,
}

fn pair(world: &mut World) -> Pair {
    let ada = world.sign_up("ada").0;
    let account = world.keys(ada).0;
    (0..)
        .find_map(|n| {
            let name = format!("bob{n}");
            let other = world.sign_up(&name).0;
            let theirs = world.keys(other).0;
            let shard = ChatId::direct(&account, &theirs).shard(SHARDS);
            let is_apart = world.leader(shard) != Some(home(world, &account))
                && !is_registered(world, shard, account);
            is_apart.then_some(Pair { ada, name: format!("@{name}"), account, shard })
        })
        .expect("there is no end of names")
}

#[test]
fn a_follower_is_ready_only_once_the_nodes_report_that_it_keeps_up() {
    let (mut world, mut folder) = (world(1, 3), None);
    for _ in 0..2 {
        world.start_following(folder);
        assert!(world.run_until(5_000, |world| world.is_followed()));
        for lag in [1, 2, 3].map(|node| lag(&world, node)) {
            assert!(lag.stopped_shards == 0 && lag.age_ms.is_some_and(|it| it < 1_000), "{lag:?}");
        }
        folder = world.stop_following();
        world.run_for(2 * STOPPED_MS);
    }
}

#[test]
fn a_removal_waits_for_the_backup_but_not_for_one_that_has_stopped() {
    let mut world = world_of_5(1, 3);
    let [(ada, phone), (bob, tablet), (cyd, watch)] = ["ada", "bob", "cyd"].map(|name| {
        let first = world.sign_up(name).0;
        (first, world.link(&[first]))
    });
    assert!(world.node(1).unwrap().backup_lag().is_none());
    world.follow();
    assert_eq!(remove(&mut world, ada, phone), ChangeStatus::Confirmed);
    assert!(lag(&world, 1).age_ms.unwrap() < 1_000);

    let (folder, stopped_ms) = (world.stop_following(), world.now_ms());
    assert_eq!(remove(&mut world, bob, tablet), ChangeStatus::ConfirmedWithoutBackup);
    assert!((STOPPED_MS - 1_000..STOPPED_MS + 500).contains(&(world.now_ms() - stopped_ms)));
    assert_eq!(lag(&world, 1).stopped_shards, usize::from(SHARDS));
    let asked_ms = world.now_ms();
    assert_eq!(remove(&mut world, cyd, watch), ChangeStatus::ConfirmedWithoutBackup);
    assert!(world.now_ms() < asked_ms + 500);

    world.start_following(folder);
    world.run_for(1_000);
    assert_eq!(lag(&world, 1).stopped_shards, 0);
    assert_eq!(remove(&mut world, cyd, watch), ChangeStatus::Confirmed);
}

#[test]
fn a_node_that_wakes_does_not_take_old_markers_for_new_ones() {
    for frozen in 1..=3 {
        let mut world = world(frozen.into(), 3);
        world.follow();
        world.run_for(1_000);
        world.set_frozen(frozen, true);
        // A real node reads its clock before it has read all that lies in its sockets.
        let woken = Time { steady_ms: world.now_ms() + 7_000, unix_ms: 0 };
        world.operate(frozen, move |node| node.advance(woken, &mut []));
        world.run_for(3_000);
        let (folder, stopped_ms) = (world.stop_following(), world.now_ms());
        world.run_for(4_000);
        world.set_frozen(frozen, false);
        world.run_for(1_000);
        for node in world.node_ids() {
            let age_ms = lag(&world, node).age_ms.unwrap();
            assert!(age_ms >= world.now_ms() - stopped_ms, "node {node} says {age_ms} ms");
        }
        world.start_following(folder);
        world.run_for(2_000);
        assert!(lag(&world, frozen).age_ms.unwrap() < 1_000);
    }
}

#[test]
fn restarted_and_new_nodes_know_that_a_backup_is_expected() {
    let mut world = world(2, 3);
    world.follow();
    world.run_for(100);
    world.stop_following();
    world.node_ids().into_iter().for_each(|node| world.kill_node(node));
    world.node_ids().into_iter().for_each(|node| world.start_node(node));
    let new = world.add_node();
    world.run_for(STOPPED_MS + 2_000);
    for node in [1, new] {
        assert_eq!(lag(&world, node), Lag { age_ms: None, stopped_shards: SHARDS.into() });
    }
}

#[test]
fn a_follower_that_returns_copies_nothing_again_unless_the_logs_are_gone() {
    for (retain_log_bytes, is_copied_again) in [(1 << 30, false), (0, true)] {
        let mut setup = Setup { shards: SHARDS, ..Setup::default() };
        (setup.tuning.flush_every_ms, setup.tuning.retain_log_bytes) = (200, retain_log_bytes);
        let mut world = World::with(3, setup);
        let [ada, bob] = ["ada", "bob"].map(|name| world.sign_up(name).0);
        world.follow();
        let folder = world.stop_following();
        for (node, text) in [(1, "one"), (2, "two"), (3, "three")] {
            world.say(ada, "@bob", text);
            world.run_for(1_000);
            world.kill_node(node);
            world.start_node(node);
            world.run_for(3_000);
        }
        world.start_following(folder);
        assert!(world.run_until(10_000, |world| world.is_followed()));
        let backup = lose(&mut world, &[ada, bob]);
        assert_eq!(backup.copies() > SHARDS.into(), is_copied_again);
        world.rebuild(bob);
        assert_eq!(world.texts(bob, "@ada"), ["one", "two", "three"]);
    }
}

/// The follower's marker reaches the account's node at once, and the conversation's node late.
#[test]
fn a_cut_holds_no_effect_without_its_cause() {
    for offset_ms in [0, 120, 240, 360] {
        let mut world = world(4, 1);
        let Pair { ada, name, account, shard } = pair(&mut world);
        world.follow();
        world.delay_backups(world.leader(shard).unwrap(), 250);
        world.run_for(1_000 + offset_ms);
        world.say(ada, &name, "hello");
        world.crash(ada);
        let cuts = [(); 6].map(|()| {
            world.run_for(250);
            world.backup_so_far()
        });
        let told = cuts.map(|backup| {
            world.restore(&backup);
            world.run_for(3_000);
            let is_told = published(&mut world, shard, account).is_some();
            assert!(!is_told || is_registered(&mut world, shard, account));
            is_told
        });
        assert!(told[5]);
    }
}

#[test]
fn cuts_go_on_without_a_shard_and_a_restore_makes_its_lost_causes_again() {
    let mut world = world(5, 1);
    let Pair { ada, name, account, shard } = pair(&mut world);
    world.follow();
    let lost = home(&world, &account);
    world.delay_backups(lost, 60_000);
    world.run_for(300);
    world.say(ada, &name, "hello");
    let names = (0..).map(|n| format!("new{n}"));
    let names = names.filter(|name| home(&world, &Claim::Name(name.clone())) == lost).take(12);
    let newcomers = Vec::from_iter(names).into_iter().map(|name| {
        let who = world.sign_up(&name).0;
        (world.keys(who).0, Claim::Name(name), who)
    });
    let mut newcomers: Vec<_> = newcomers.collect();
    newcomers.iter().for_each(|it| world.crash(it.2));
    newcomers.retain(|it| home(&world, &it.0) != lost && home(&world, &it.1) == lost);
    assert!(!newcomers.is_empty());
    world.kill_node(lost);
    world.run_for(1_500);

    let backup = lose(&mut world, &[ada]);
    assert!(backup.behind().contains(&account.shard(SHARDS)));
    assert!(published(&mut world, shard, account).is_some());
    assert!(is_registered(&mut world, shard, account));
    for (account, name, _) in newcomers {
        let owner = Outcome::Answer(Answer::Account(account));
        assert_eq!(world.query(&Query::Find(name)), Some(Ok(owner)));
    }
}

#[test]
fn a_removal_that_a_shard_left_behind_lacks_says_so_and_is_told_again_after_a_restore() {
    let mut world = world(6, 1);
    let Pair { ada, name, account, shard } = pair(&mut world);
    let phone = world.link(&[ada]);
    world.say(phone, &name, "hello");
    world.follow();
    world.delay_backups(world.leader(shard).unwrap(), 60_000);
    world.run_for(300);
    assert_eq!(remove(&mut world, ada, phone), ChangeStatus::ConfirmedWithoutBackup);
    let told = published(&mut world, shard, account);
    world.run_for(1_000);

    lose(&mut world, &[ada, phone]);
    assert_eq!(published(&mut world, shard, account), told);
    let progress = world.query(&Query::Progress { account });
    assert!(matches!(progress, Some(Ok(Outcome::Progress(it))) if it.removing), "its cut is lost");
}

/// Whether a term is used again depends on the seed. The new log ends short of the old, level with it
/// or past it.
#[test]
fn a_shard_whose_log_has_forked_is_copied_again_and_the_last_cut_is_kept() {
    for (seed, new) in (0..8).zip([0, 1, 3, 9].into_iter().cycle()) {
        let mut world = world(seed, 3);
        let [ada, bob] = ["ada", "bob"].map(|name| world.sign_up(name).0);
        world.say(ada, "@bob", "kept");
        world.follow();
        let disks = world.copy_disks();
        // The election that follows the roll-back is held once before it.
        world.roll_back(disks.iter().map(|disk| disk.copy()).collect());
        world.say(ada, "@bob", "lost");
        world.run_for(1_000);
        let folder = world.stop_following();
        world.crash(ada);
        world.roll_back(disks);
        world.rebuild(bob);
        let texts: Vec<_> =
            ["kept".into()].into_iter().chain((0..new).map(|n| n.to_string())).collect();
        texts[1..].iter().for_each(|text| _ = world.say(bob, "@ada", text));
        world.start_following(folder);
        assert!(world.run_until(10_000, |world| !world.is_serving()), "seed {seed}");
        world.trust_disks(&[]);
        assert!(world.run_until(10_000, |world| world.is_followed()));
        let backup = lose(&mut world, &[bob]);
        world.rebuild(bob);
        assert_eq!(world.texts(bob, "@ada"), texts, "seed {seed}");

        world.restore(backup.before_fork().expect("the last cut is kept"));
        world.run_for(3_000);
        world.rebuild(bob);
        assert_eq!(world.texts(bob, "@ada"), ["kept", "lost"], "seed {seed}");
    }
}

#[test]
fn fresh_copies_keep_the_log_short_and_hold_up_no_cut() {
    let mut world = world(9, 3);
    let [ada, bob] = ["ada", "bob"].map(|name| world.sign_up(name).0);
    world.limit_backup_logs(0);
    world.follow();
    let texts: Vec<_> = (0..400).map(|n| n.to_string()).collect();
    for text in &texts {
        world.say(ada, "@bob", text);
        world.run_for(50);
        assert!(world.now_ms() - world.backup_so_far().round_ms() < 400);
        assert!(world.now_ms() - world.backup_so_far().cut_ms() < 800);
    }
    world.run_for(2_000);
    let backup = lose(&mut world, &[ada, bob]);
    assert!(backup.replayed() < 250, "{}", backup.replayed());
    assert!(backup.copies() < 10 * u64::from(SHARDS), "{}", backup.copies());
    world.rebuild(bob);
    assert_eq!(world.texts(bob, "@ada"), texts);
}

/// The account's shard is left behind from before its creation. Its name and its conversation are not.
#[test]
fn an_account_that_is_lost_whole_comes_back_with_its_name_and_its_removals_reach_everywhere() {
    for is_name_taken in [false, true] {
        let mut world = world(10, 1);
        let bob = world.sign_up("bob").0;
        let bobs = world.keys(bob).0;
        world.follow();
        let lost = world.node_ids().into_iter().find(|it| *it != home(&world, &bobs)).unwrap();
        world.delay_backups(lost, 600_000);
        world.run_for(300);
        let newcomer = |n| {
            let name = format!("ada{n}");
            let (ada, shares) = world.sign_up(&name);
            let account = world.keys(ada).0;
            let shard = ChatId::direct(&account, &bobs).shard(SHARDS);
            let others = [world.leader(shard), Some(home(&world, &Claim::Name(name.clone())))];
            let is_apart = home(&world, &account) == lost && !others.contains(&Some(lost));
            is_apart.then_some((Pair { ada, name, account, shard }, shares))
        };
        let (Pair { ada, name, account, shard }, shares) = (0..).find_map(newcomer).unwrap();
        world.say(ada, "@bob", "hello");
        world.run_for(1_500);
        world.delay_backups(lost, 0);
        lose(&mut world, &[ada, bob]);
        let told = published(&mut world, shard, account);
        assert!(told.is_some() && matches!(world.query(&Query::Shards { account }), Some(Err(_))));
        if is_name_taken {
            world.sign_up(&name);
        }

        world.restart(ada);
        world.sync(ada);
        assert!(is_registered(&mut world, shard, account));
        let owner = Outcome::Answer(Answer::Account(account));
        assert_eq!(world.query(&Query::Find(Claim::Name(name))), Some(Ok(owner)));
        world.crash(ada);
        world.recover(&shares);
        assert_ne!(published(&mut world, shard, account), told);
    }
}

#[test]
fn a_change_to_a_group_is_not_confirmed_by_a_cluster_that_was_restored_meanwhile() {
    let mut world = world_of_5(8, 3);
    let [ada, _] = ["ada", "bob"].map(|name| world.sign_up(name).0);
    world.follow();
    let backup = world.backup_so_far();
    let chat = world.create_group(ada, "club", &["bob"]);
    world.stop_following();
    let ticket = world.start(ada, Command::ConfirmGroup(chat));
    world.run_for(100);
    world.restore(&backup);
    assert_eq!(world.finish(ticket).err(), Some(Error::Unconfirmed));
}

/// Whether the store gives `who` the group's key.
fn is_seated(world: &mut World, who: Who, chat: ChatId) -> bool {
    let (account, keys) = world.keys(who);
    let open = Query::Open {
        asker: Default::default(),
        chat,
        caller: Caller { account, device: keys.id() },
    };
    matches!(world.query(&open), Some(Ok(Outcome::Answer(Answer::Chat(it)))) if it.key.is_some())
}

fn remove_bob(chat: ChatId) -> ChatCommand {
    ChatCommand::RemoveFromGroup { chat: chat.into(), people: vec![Person::Name("bob".into())] }
}

#[test]
fn a_removal_or_a_leaving_is_answered_only_once_the_backup_has_it() {
    for leaves in [false, true] {
        let mut world = world_of_5(11, 3);
        let [ada, bob, cyd] = ["ada", "bob", "cyd"].map(|name| world.sign_up(name).0);
        let chat = world.create_group(ada, "club", &["bob", "cyd"]);
        world.sync(bob);
        world.follow();
        let (who, change) = match leaves {
            true => (bob, ChatCommand::LeaveGroup(chat.into())),
            false => (ada, remove_bob(chat)),
        };
        world.call(who, Command::Confirmed(change)).unwrap();
        let backup = world.stop_following().unwrap();
        [ada, bob, cyd].into_iter().for_each(|who| world.set_online(who, false));
        world.restore(&backup);
        world.run_for(3_000);
        assert!(is_seated(&mut world, cyd, chat) && !is_seated(&mut world, bob, chat));
    }
}

#[test]
fn a_removal_that_a_restore_has_lost_is_not_confirmed_until_it_is_saved_again() {
    // The confirmation is asked for at each moment of the device's return.
    for delay_ms in 0..30 {
        let mut world = world(12, 3);
        let [ada, bob] = ["ada", "bob"].map(|name| world.sign_up(name).0);
        let chat = world.create_group(ada, "club", &["bob"]);
        world.set_online(bob, false);
        let backup = world.back_up();
        world.chat(ada, remove_bob(chat));
        world.set_online(ada, false);
        world.restore(&backup);
        world.run_for(3_000);
        world.set_online(ada, true);
        world.run_for(delay_ms);
        assert_eq!(world.change(&[ada], Command::ConfirmGroup(chat)), ChangeStatus::Confirmed);
        assert!(!is_seated(&mut world, bob, chat), "after {delay_ms} ms");
    }
}

#[test]
fn a_replacement_of_the_shares_ends_only_once_the_backup_has_it() {
    let mut world = world_of_5(13, 3);
    let (ada, shares) = world.sign_up("ada");
    world.follow();
    let new = world.replace_shares(ada, &shares).unwrap();
    lose(&mut world, &[ada]);
    let thief = world.add_device();
    let retired = world.call(thief, Command::Recover { shares, label: String::new() });
    assert!(
        matches!(&retired, Err(Error::Refused(why)) if why.contains("replaced")),
        "{retired:?}"
    );
    world.recover(&new);
}

/// The conversations that the hints of the last entry in `chat` lead to.
fn hinted(world: &mut World, reader: Who, chat: ChatId) -> Vec<ChatId> {
    let (from, filter) = (End::Oldest, Filter::All);
    let read = Read { chat, after: 0, until: u64::MAX, from, filter, limit: 100, bytes: None };
    let account = world.keys(reader).0;
    let Some(Ok(Outcome::Answer(Answer::Page(page)))) =
        world.query(&Query::Read { asker: Default::default(), account, read })
    else {
        panic!("the conversation can't be read");
    };
    page.entries.last().expect("it has entries").hints.iter().map(|hint| hint.chat).collect()
}

#[test]
fn a_message_that_was_sealed_before_a_restore_spoils_no_hint_after_it() {
    let mut world = world(15, 3);
    let [ada, bob] = ["ada", "bob"].map(|name| world.sign_up(name).0);
    let [one, two, three] = ["one", "two", "three"].map(|it| world.create_group(ada, it, &["bob"]));
    world.say(ada, "one", "kept");
    let backup = world.back_up();
    (0..5).for_each(|_| _ = world.say(ada, "two", "lost"));
    assert!(hinted(&mut world, bob, two).is_empty());
    world.node_ids().into_iter().for_each(|node| world.kill_node(node));
    let sealed = world.start_send_under(ada, &three.to_string(), "sealed", Some("key"));
    world.run_for(1);
    world.restore(&backup);
    world.finish_send(sealed);
    world.run_for(1_000);
    assert_eq!(hinted(&mut world, bob, three), [one]);

    // The second is sealed before the first is saved, so it can't stand for that.
    let first = world.start_send(ada, &one.to_string(), "first");
    world.run_for(1);
    let second = world.start_send(ada, &three.to_string(), "second");
    [first, second].into_iter().for_each(|ticket| _ = world.finish_send(ticket));
    world.say(ada, "three", "last");
    world.run_for(1_000);
    assert_eq!(hinted(&mut world, bob, three), [one]);
}

#[test]
fn a_node_that_restarts_learns_from_its_peers_that_the_backup_has_stopped() {
    let mut world = world(14, 3);
    world.follow();
    world.run_for(1_000);
    world.stop_following();
    for node in [1, 2, 3] {
        world.run_for(STOPPED_MS / 3);
        world.kill_node(node);
        world.start_node(node);
    }
    world.run_for(1_000);
    for node in [1, 2, 3] {
        assert_eq!(lag(&world, node).stopped_shards, usize::from(SHARDS));
    }
}

#[test]
fn a_message_that_was_sealed_before_a_restore_keeps_its_senders_order_after_it() {
    for seed in 0..4 {
        let mut world = world(seed, 3);
        let [ada, bob] = ["ada", "bob"].map(|name| world.sign_up(name).0);
        let [one, two, three] = ["one", "two", "three"]
            .map(|title| world.create_group(ada, title, &["bob"]).to_string());
        world.sync(bob);
        world.set_online(bob, false);
        world.say(ada, &one, "kept");
        let backup = world.back_up();
        (0..5).for_each(|_| _ = world.say(ada, &two, "lost"));
        world.node_ids().into_iter().for_each(|node| world.kill_node(node));
        let sealed = world.start_send_under(ada, &three, "sealed", Some("key"));
        world.run_for(1);
        world.restore(&backup);
        world.finish_send(sealed);
        let mut texts = vec!["kept", "sealed"];
        // One reader finds hints to lost messages, and another finds none where there should be one.
        if seed % 2 == 1 {
            for (chat, text) in [(&one, "next"), (&three, "last")] {
                world.say(ada, chat, text);
                texts.push(text);
            }
        }
        world.set_online(bob, true);
        world.sync(bob);
        assert_eq!(world.shown(bob), texts, "seed {seed}");
    }
}

#[test]
fn a_backup_ends_and_is_whole_however_far_its_nodes_are() {
    for delays_ms in [[150, 150, 150], [900, 900, 900], [0, 0, 400], [0, 0, 1_200]] {
        let mut world = World::with(1, Setup { shards: 3, ..Setup::default() });
        let ((ada, shares), (bob, _)) = (world.sign_up("ada"), world.sign_up("bob"));
        world.say(bob, "@ada", "before");
        world.run_for(10_000);
        assert!((0..3).any(|shard| world.leader(shard) == Some(3)));
        (1..).zip(delays_ms).for_each(|(node, delay_ms)| world.delay_backups(node, delay_ms));
        let backup = world.back_up();
        assert!(backup.behind().is_empty());
        [ada, bob].into_iter().for_each(|who| world.crash(who));
        world.restore(&backup);
        let reader = world.recover(&shares);
        assert_eq!(world.texts(reader, "@bob"), ["before"], "{delays_ms:?}");
    }
}

/// Two followers begin a round within moments, and one of them is far from the node of a busy
/// conversation. Ada removes a device in between. Gives the folders of the near and the far one.
fn two_cuts_around_a_removal(
    is_busy_node_cut_off: bool,
    far_from: &[NodeId],
) -> (World, Who, [Backup; 2]) {
    let mut world = world_of_5(1, 1);
    let sign_up_at = |world: &mut World, name: &str, node: NodeId| {
        world.node_ids().into_iter().for_each(|it| world.set_reachable(it, it == node));
        let found = (0..).find_map(|n| {
            let who = world.sign_up(&format!("{name}{n}")).0;
            let account = world.keys(who).0;
            let homes = [
                home(world, &account),
                world.leader(ChatId::direct(&account, &account).shard(SHARDS))?,
            ];
            if homes != [node; 2] {
                world.stop(who);
            }
            (homes == [node; 2]).then(|| (who, format!("@{name}{n}")))
        });
        found.expect("there is no end of names")
    };
    let (bob, to_self) = sign_up_at(&mut world, "bob", 3);
    world.say(bob, &to_self, "hello");
    world.stop(bob);
    let (ada, _) = sign_up_at(&mut world, "ada", 1);
    let phone = world.link(&[ada]);
    let device = world.keys(phone).1.id();
    world.stop(phone);
    world.crash(ada);
    // Each connects to the node of its shards.
    for (who, node) in [(bob, 3), (ada, 1)] {
        world.set_reachable(node, true);
        world.restart(who);
    }
    world.run_for(10_000);
    world.say(bob, &to_self, "again");
    let [near, far] = [(); 2].map(|()| {
        world.follow();
        world.stop_following()
    });

    // The near one's second round begins 35 ms after the far one's first.
    world.start_following(near);
    let stop_near = world.set_follower_aside();
    if far_from.contains(&1) {
        // Ada's node no longer waits for the far one's earlier run.
        world.run_for(8_200);
    }
    world.run_for(165);
    [1, 2].into_iter().for_each(|node| world.set_blocked(node, 3, is_busy_node_cut_off));
    far_from.iter().for_each(|node| world.delay_backups(*node, 290));
    let began_ms = world.now_ms();
    world.start_following(far);
    far_from.iter().for_each(|node| world.delay_backups(*node, 0));
    world.run_for(5);
    let status = world.call(ada, Command::Remove(vec![device]));
    assert!(matches!(status, Ok(Reply::Change(ChangeStatus::Confirmed))), "{status:?}");
    let near = stop_near(&mut world);
    (0..50).for_each(|_| _ = world.start_send(bob, &to_self, "busy"));
    assert!(world.run_until(1_000, |world| world.backup_so_far().cut_ms() >= began_ms));
    let far = world.stop_following().expect("it follows");
    [1, 2].into_iter().for_each(|node| world.set_blocked(node, 3, false));
    world.node_ids().into_iter().for_each(|node| world.set_reachable(node, true));
    [ada, bob].into_iter().for_each(|who| world.crash(who));
    (world, phone, [near, far])
}

fn assert_the_larger_count_has_the_removal(is_busy_node_cut_off: bool, far_from: &[NodeId]) {
    let (mut world, phone, folders) = two_cuts_around_a_removal(is_busy_node_cut_off, far_from);
    assert!(folders.iter().all(|folder| folder.behind().is_empty()));
    world.restore(folders.iter().max_by_key(|folder| folder.entries()).expect("there are two"));
    world.run_for(3_000);
    world.restart(phone);
    let synced = world.call(phone, Command::Sync);
    assert!(matches!(synced, Err(Error::Removed { .. })), "a confirmed removal is undone");
}

#[test]
fn of_two_followers_the_one_with_more_entries_has_every_confirmed_removal() {
    assert_the_larger_count_has_the_removal(false, &[3]);
}

#[test]
fn the_folder_with_more_entries_has_a_confirmed_removal_although_two_markers_crossed() {
    assert_the_larger_count_has_the_removal(true, &[3]);
}

#[test]
fn a_removal_waits_for_a_follower_whose_first_round_a_peer_has_passed_on() {
    assert_the_larger_count_has_the_removal(true, &[1, 3]);
}

#[test]
fn a_removal_does_not_wait_for_a_run_that_ended_just_before_its_node_restarted() {
    let mut world = world_of_5(3, 3);
    let ada = world.sign_up("ada").0;
    let phone = world.link(&[ada]);
    world.follow();
    let folder = world.stop_following();
    for node in world.node_ids() {
        world.kill_node(node);
        world.start_node(node);
        world.run_for(1_000);
    }
    world.start_following(folder);
    world.run_for(1_000);
    let asked_ms = world.now_ms();
    assert_eq!(remove(&mut world, ada, phone), ChangeStatus::Confirmed);
    let took_ms = world.now_ms() - asked_ms;
    assert!(took_ms < 1_000, "it took {took_ms} ms");
}

#[test]
fn a_rolling_restart_does_not_keep_a_dead_follower_running() {
    let mut world = world_of_5(3, 3);
    let ada = world.sign_up("ada").0;
    let phone = world.link(&[ada]);
    world.follow();
    world.stop_following();
    world.follow();
    for node in world.node_ids().repeat(3) {
        world.kill_node(node);
        world.start_node(node);
        world.run_for(1_500);
    }
    world.sync(ada);
    let asked_ms = world.now_ms();
    assert_eq!(remove(&mut world, ada, phone), ChangeStatus::Confirmed);
    let took_ms = world.now_ms() - asked_ms;
    assert!(took_ms < 1_000, "it took {took_ms} ms");
}

#[test]
fn a_removal_does_not_wait_for_a_followers_earlier_run() {
    for restarts_node in [false, true] {
        let mut world = world_of_5(3, 3);
        let ada = world.sign_up("ada").0;
        let phone = world.link(&[ada]);
        world.follow();
        let folder = world.stop_following();
        world.start_following(folder);
        world.run_for(1_000);
        for node in world.node_ids().into_iter().filter(|_| restarts_node) {
            world.kill_node(node);
            world.start_node(node);
            world.run_for(1_500);
        }
        let asked_ms = world.now_ms();
        assert_eq!(remove(&mut world, ada, phone), ChangeStatus::Confirmed);
        let took_ms = world.now_ms() - asked_ms;
        assert!(took_ms < 1_000, "it took {took_ms} ms, with restarts: {restarts_node}");
    }
}

#[test]
fn a_backup_is_made_although_a_node_takes_over_5_s_to_answer() {
    back_up_beside_a_distant_node(&[4_000, 6_000, 20_000]);
}

#[test]
#[should_panic(expected = "no backup with a node")]
fn known_issue_a_backup_is_made_although_a_node_takes_30_s_to_answer() {
    back_up_beside_a_distant_node(&[30_000]);
}

fn back_up_beside_a_distant_node(delays_ms: &[u64]) {
    for &delay_ms in delays_ms {
        let mut world = World::with(1, Setup { shards: 3, ..Setup::default() });
        world.run_for(10_000);
        assert!((0..3).any(|shard| world.leader(shard) == Some(3)));
        world.delay_backups(3, delay_ms);
        world.start_following(None);
        let is_ready = world.run_until(300_000, |world| world.is_followed());
        assert!(is_ready, "no backup with a node that is {delay_ms} ms away");
    }
}
