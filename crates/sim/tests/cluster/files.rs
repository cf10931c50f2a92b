//! Files' pieces: who gets them, what they survive, and when they go.

use lanternpost_client::{ChatCommand, ChatRef};
use lanternpost_node::Inquiry;
use lanternpost_replica::{Admin, DiskError, MemoryDisk};
use lanternpost_sim::{Setup, SharedBucket, Upload, Who, World};
use lanternpost_store::Restriction;
use lanternpost_wire::limits::{MAX_FILE_PIECES, MAX_PIECES_IN_FLIGHT, UPLOAD_LIFE_MS};
use lanternpost_wire::{Answer, ChatId, Denial, Failure, Limit, Outage, Request};

pub const NO_SUCH_FILE: Failure = Failure::Denied(Denial::NoSuchFile);

/// Ada has a file of three pieces for Bob.
pub fn scene(setup: Setup) -> (World, Upload, Who) {
    let mut world = World::with(1, setup);
    let [ada, bob] = ["ada", "bob"].map(|name| world.sign_up(name).0);
    world.say(ada, "@bob", "hello");
    let chat = ChatId::direct(&world.keys(ada).0, &world.keys(bob).0);
    let upload = world.new_upload(ada, chat, 3);
    world.crash(ada);
    (world, upload, bob)
}

pub fn save(world: &mut World, upload: &Upload) {
    assert_eq!(upload.complete(world, 1).and_then(|()| upload.send(world, 1)), Ok(()));
}

fn get_as(world: &mut World, who: Who, upload: &Upload) -> Result<(), Failure> {
    let (account, keys) = world.keys(who);
    world.ask(2, account, &keys, upload.get(0)).map(drop)
}

/// How many sound pieces each node has.
fn sound(world: &mut World) -> Vec<usize> {
    let count = |id| world.pieces_on(id).iter().filter(|(_, is_sound)| *is_sound).count();
    Vec::from_iter((1..=3).map(count))
}

pub fn await_pieces(world: &mut World, each: usize) {
    let has_them = world.run_until(20_000, |world| world.is_serving() && sound(world) == [each; 3]);
    assert!(has_them, "the nodes have {:?} pieces", sound(world));
}

pub fn outage(result: Result<Answer, Failure>) -> Option<Outage> {
    if let Err(Failure::Unavailable { why, .. }) = result { Some(why) } else { None }
}

#[test]
fn a_file_is_sent_only_once_whole_and_fetched_only_once_sent() {
    let (mut world, upload, bob) = scene(Setup::default());
    assert_eq!(upload.ask(&mut world, 1, upload.put(0)), Err(NO_SUCH_FILE));
    assert_eq!(upload.ask(&mut world, 1, upload.store()), Ok(Answer::MissingPieces(vec![0, 1, 2])));
    assert_eq!(upload.ask(&mut world, 2, upload.put(1)), Ok(Answer::Done));
    assert_eq!(upload.ask(&mut world, 3, upload.store()), Ok(Answer::MissingPieces(vec![0, 2])));
    assert_eq!(upload.send(&mut world, 1), Err(NO_SUCH_FILE));
    assert_eq!(upload.complete(&mut world, 2), Ok(()));
    assert_eq!(get_as(&mut world, bob, &upload), Err(NO_SUCH_FILE));
    assert_eq!(upload.send(&mut world, 3), Ok(()));
    assert_eq!(get_as(&mut world, bob, &upload), Ok(()));
}

#[test]
fn pieces_that_are_not_the_reserved_ones_are_refused() {
    let (mut world, upload, _) = scene(Setup::default());
    assert!(upload.ask(&mut world, 1, upload.store()).is_ok());
    let put = |index, bytes: usize| Request::PutPiece {
        chat: upload.chat,
        file: upload.id(),
        index,
        ciphertext: vec![1; bytes].into(),
    };
    let [empty, long] =
        [0, MAX_FILE_PIECES + 1].map(|it| world.another_upload(&upload, it).store());
    for call in [put(0, 24), put(0, 25), put(3, 24), empty, long] {
        assert!(matches!(upload.ask(&mut world, 1, call), Err(Failure::Denied(_))));
    }
    assert_eq!(sound(&mut world), [0; 3]);
}

#[test]
fn only_those_who_may_read_the_message_get_its_file() {
    let mut world = World::new(2, 3);
    let [ada, bob, cy, di, eve] = ["ada", "bob", "cyd", "dia", "eve"].map(|it| world.sign_up(it).0);
    let phone = world.link(&[bob]);
    let group = world.create_group(ada, "club", &["bob", "cyd"]);
    world.say(ada, "club", "hello");
    let upload = world.new_upload(cy, group, 1);
    world.crash(cy);
    save(&mut world, &upload);
    let people = |name: &str| vec![name.parse().expect("a name")];
    world.chat(ada, ChatCommand::AddToGroup { chat: ChatRef::Id(group), people: people("@dia") });
    world.chat(
        ada,
        ChatCommand::RemoveFromGroup { chat: ChatRef::Id(group), people: people("@bob") },
    );
    world.say(ada, "club", "again");
    let later = world.another_upload(&upload, 1);
    save(&mut world, &later);
    let mut gets =
        |file| [ada, bob, phone, di, eve].map(|who| get_as(&mut world, who, file).is_ok());
    assert_eq!(gets(&upload), [true, true, true, false, false]);
    assert_eq!(gets(&later), [true, false, false, true, false]);

    let (account, keys) = world.keys(phone);
    world.remove(&[bob, phone], phone);
    for node in 1..=3 {
        assert_eq!(world.ask(node, account, &keys, upload.get(0)), Err(Denial::Removed.into()));
    }
}

#[test]
fn a_piece_needs_a_majority_of_disks() {
    let (mut world, upload, _) = scene(Setup::default());
    assert!(upload.ask(&mut world, 1, upload.store()).is_ok());
    world.disk(3).set_fault(Some(DiskError::Full));
    assert_eq!(upload.ask(&mut world, 1, upload.put(0)), Ok(Answer::Done));
    world.disk(2).set_fault(Some(DiskError::Full));
    assert_eq!(outage(upload.ask(&mut world, 1, upload.put(1))), Some(Outage::DiskFull));
    (2..=3).for_each(|id| world.disk(id).set_fault(None));
    world.run_for(2_000);
    assert_eq!(upload.ask(&mut world, 1, upload.store()), Ok(Answer::MissingPieces(vec![1, 2])));
}

#[test]
fn a_node_gets_the_pieces_that_it_missed_or_lost_with_its_disk() {
    let (mut world, upload, _) = scene(Setup::default());
    let old = world.disk(1).copy();
    world.kill_node(3);
    world.run_for(1_000);
    save(&mut world, &upload);
    assert_eq!(sound(&mut world), [3, 3, 0]);
    world.start_node(3);
    for (id, disk) in [(2, MemoryDisk::new()), (1, old)] {
        await_pieces(&mut world, 3);
        world.run_for(5_000);
        world.kill_node(id);
        *world.disk(id) = disk;
        world.start_node(id);
    }
    await_pieces(&mut world, 3);
    assert_eq!(upload.fetch(&mut world, 2), Ok(()));
}

#[test]
fn a_flipped_bit_is_mended_by_a_read_or_by_the_scrub() {
    let (mut world, upload, _) = scene(Setup::default());
    save(&mut world, &upload);
    await_pieces(&mut world, 3);
    world.run_for(1_000);
    (1..=2).for_each(|id| world.damage_pieces(id));
    assert_eq!(upload.fetch(&mut world, 1), Ok(()));
    assert_eq!(sound(&mut world), [3, 0, 3]);
    world.kill_node(2);
    world.start_node(2);
    await_pieces(&mut world, 3);
}

#[test]
fn a_piece_is_called_lost_only_if_every_node_says_so_and_its_sender_can_give_it_back() {
    let (mut world, upload, _) = scene(Setup::default());
    save(&mut world, &upload);
    await_pieces(&mut world, 3);
    (1..=3).for_each(|id| world.damage_pieces(id));
    world.kill_node(3);
    world.run_for(1_000);
    assert_eq!(outage(upload.ask(&mut world, 1, upload.get(0))), Some(Outage::NoMajority));
    world.start_node(3);
    assert!(world.run_until(20_000, |world| world.file_status(3).is_some_and(|it| it.lost == 3)));
    assert_eq!(upload.fetch(&mut world, 1), Err(Denial::FileLost.into()));
    (0..3).for_each(|index| assert!(upload.ask(&mut world, 1, upload.put(index)).is_ok()));
    assert_eq!(upload.fetch(&mut world, 1), Ok(()));
    assert!(world.run_until(70_000, |world| world.file_status(3).is_some_and(|it| it.lost == 0)));
}

#[test]
fn a_loss_that_a_reader_meets_is_reported_and_sending_the_file_again_mends_it() {
    let (mut world, upload, _) = scene(Setup::default());
    save(&mut world, &upload);
    await_pieces(&mut world, 3);
    world.run_for(1_000);
    (1..=3).for_each(|id| world.damage_pieces(id));
    assert_eq!(upload.ask(&mut world, 1, upload.store()), Ok(Answer::MissingPieces(vec![0, 1, 2])));
    assert_eq!(upload.ask(&mut world, 1, upload.get(0)), Err(Denial::FileLost.into()));
    assert!(world.run_until(1_000, |world| world.file_status(2).is_some_and(|it| it.lost == 1)));
    save(&mut world, &upload);
    await_pieces(&mut world, 3);
    assert!(world.run_until(1_000, |world| world.file_status(2).is_some_and(|it| it.lost == 0)));
}

#[test]
fn former_homes_keep_and_serve_pieces_until_all_the_new_ones_have_them() {
    let (mut world, upload, _) = scene(Setup::default());
    save(&mut world, &upload);
    let unsent = world.another_upload(&upload, 2);
    assert!(
        [unsent.store(), unsent.put(0)].into_iter().all(|it| unsent.ask(&mut world, 1, it).is_ok())
    );
    let new = [(); 3].map(|()| world.add_node());
    let mut fewest = 3;
    for id in [None, Some(1), Some(2), Some(3)] {
        id.into_iter().for_each(|id| world.admin(4, Admin::Drain(id)));
        world.run_until(6_000, |world| {
            let hash = lanternpost_wire::Piece::of(&upload.pieces[0]).hash;
            let copies = (1..=6).flat_map(|id| world.pieces_on(id)).filter(|it| it.0.hash == hash);
            fewest = fewest.min(copies.count());
            false
        });
        assert_eq!(upload.fetch(&mut world, 1), Ok(()));
    }
    assert_eq!((fewest, sound(&mut world)), (3, vec![0; 3]));
    assert_eq!(new.map(|id| world.pieces_on(id).len()), [4; 3]);
    assert_eq!(world.file_status(1), Some(Default::default()));
    assert_eq!(unsent.ask(&mut world, 5, unsent.store()), Ok(Answer::MissingPieces(vec![1])));
}

#[test]
fn files_come_back_from_a_single_backup_and_from_one_that_follows() {
    let (mut world, first, _) = scene(Setup::default());
    save(&mut world, &first);
    let single = world.back_up();
    world.follow();
    let second = world.another_upload(&first, 2);
    save(&mut world, &second);
    world.run_for(1_000);
    let following = world.backup_so_far();
    for (backup, has_second) in [(following, Ok(())), (single, Err(NO_SUCH_FILE))] {
        world.restore(&backup);
        world.run_for(3_000);
        assert_eq!((first.fetch(&mut world, 1), second.fetch(&mut world, 2)), (Ok(()), has_second));
    }
}

#[test]
fn an_upload_from_before_a_restore_has_to_be_made_again() {
    let (mut world, upload, _) = scene(Setup::default());
    assert_eq!(upload.complete(&mut world, 1), Ok(()));
    let backup = world.back_up();
    world.restore(&backup);
    world.run_for(3_000);
    assert_eq!(upload.send(&mut world, 1), Err(NO_SUCH_FILE));
    save(&mut world, &upload);
    world.skip(2 * UPLOAD_LIFE_MS);
    world.run_for(3_000);
    assert_eq!(upload.fetch(&mut world, 3), Ok(()));
}

#[test]
fn abandoned_uploads_give_back_their_disk_and_their_quota() {
    let mut setup = Setup::default();
    setup.limits.account_file_bytes = 8 * 4096;
    let (mut world, sent, _) = scene(setup);
    let [whole, begun, next] = [3, 2, 4].map(|pieces| world.another_upload(&sent, pieces));
    save(&mut world, &sent);
    assert_eq!(whole.complete(&mut world, 1), Ok(()));
    assert!(
        [begun.store(), begun.put(0)].into_iter().all(|it| begun.ask(&mut world, 1, it).is_ok())
    );
    world.skip(UPLOAD_LIFE_MS - 60_000);
    world.run_for(3_000);
    assert_eq!(sound(&mut world), [7; 3]);
    assert_eq!(
        next.complete(&mut world, 1),
        Err(Denial::Limit(Limit::Files { bytes: 8 * 4096 }).into())
    );

    world.skip(60_000);
    await_pieces(&mut world, 3);
    assert_eq!(whole.send(&mut world, 1), Err(NO_SUCH_FILE));
    save(&mut world, &next);
    assert_eq!(sent.fetch(&mut world, 2), Ok(()));
}

#[test]
fn a_node_that_hears_late_of_an_expiry_keeps_the_same_file_sent_since() {
    let (mut world, upload, _) = scene(Setup::default());
    assert_eq!(upload.complete(&mut world, 1), Ok(()));
    await_pieces(&mut world, 3);
    world.kill_node(3);
    world.skip(UPLOAD_LIFE_MS);
    assert!(world.run_until(20_000, |world| sound(world) == [0, 0, 3]));
    save(&mut world, &upload);
    (1..=3).for_each(|id| world.kill_node(id));
    (1..=3).for_each(|id| world.start_node(id));
    world.run_for(10_000);
    assert_eq!((sound(&mut world), world.pieces_on(3)), (vec![3; 3], world.pieces_on(1)));
}

#[test]
fn an_account_whose_files_are_at_their_limit_still_sends_texts_until_that_is_raised() {
    let mut setup = Setup::default();
    setup.limits.account_file_bytes = 4096;
    let (mut world, like, bob) = scene(setup);
    let upload = world.new_upload(bob, like.chat, 2);
    assert!(matches!(upload.complete(&mut world, 1), Err(Failure::Denied(Denial::Limit(_)))));
    world.say(bob, "@ada", "no room for the photo");
    let raise = Inquiry::Restrict(world.keys(bob).0, Restriction::FileBytes(8192), u64::MAX);
    world.operate(1, |node| node.inquire(raise, drop));
    world.run_for(500);
    assert_eq!(upload.complete(&mut world, 1), Ok(()));
}

#[test]
fn a_gateway_holds_only_a_few_of_one_devices_pieces() {
    let (mut world, upload, _) = scene(Setup::default());
    assert!(upload.ask(&mut world, 1, upload.store()).is_ok());
    let mut hasty = upload.clone();
    hasty.patience_ms = 30;
    (1..=3).for_each(|id| world.disk(id).set_hung(true));
    let outages = Vec::from_iter((0..12).map(|_| outage(hasty.ask(&mut world, 1, upload.put(0)))));
    assert_eq!(outages[..MAX_PIECES_IN_FLIGHT], [None; MAX_PIECES_IN_FLIGHT]);
    assert_eq!(outages[MAX_PIECES_IN_FLIGHT..], [Some(Outage::Overloaded); 4]);
    (1..=3).for_each(|id| world.disk(id).set_hung(false));
    world.run_for(1_000);
    save(&mut world, &upload);
}

/// An operator loses each node's pieces in turn, as soon as that node finds its homes whole.
fn lose_pieces_in_turn(lose: fn(&mut World, lanternpost_wire::NodeId)) {
    let mut setup = Setup::default();
    setup.tuning.copy_bytes_per_s = 64 << 10;
    let (mut world, first, _) = scene(setup);
    let mut upload = world.another_upload(&first, 12);
    upload.pieces = (0..12).map(|byte| vec![byte; 64 << 10].into()).collect();
    save(&mut world, &upload);
    let mut refusals = 0;
    for id in [1, 2, 3, 1] {
        assert!(world.run_until(60_000, |world| world.is_serving()));
        while world.homes_in_doubt(id) != Some(Vec::new()) {
            refusals += 1;
            assert!(refusals < 200, "the nodes have {:?} pieces", sound(&mut world));
            world.run_for(100);
        }
        assert_eq!(sound(&mut world), [12; 3]);
        lose(&mut world, id);
        world.run_for(5_000);
    }
    assert!(refusals >= 3, "the copies were too quick to show anything");
    assert_eq!(upload.fetch(&mut world, 2), Ok(()));
}

#[test]
fn no_node_may_stop_while_a_new_disk_of_another_lacks_pieces() {
    lose_pieces_in_turn(|world, id| {
        world.kill_node(id);
        *world.disk(id) = MemoryDisk::new();
        world.start_node(id);
    });
}

#[test]
fn pieces_that_vanish_under_a_running_node_are_missed_and_fetched_again() {
    lose_pieces_in_turn(World::empty_pieces);
}

#[test]
fn a_node_without_the_bucket_hands_its_pieces_to_homes_that_have_switched() {
    let (mut world, upload, _) = scene(Setup::default());
    save(&mut world, &upload);
    await_pieces(&mut world, 3);
    world.switch_to_bucket(SharedBucket::default());
    let new = world.add_node();
    world.run_for(6_000);
    world.admin(2, Admin::Drain(1));
    assert!(world.run_until(30_000, |world| world.pieces_on(1).is_empty()));
    assert_eq!(upload.fetch(&mut world, new), Ok(()));
}

fn scene_with_a_bucket() -> (World, Upload, SharedBucket) {
    let bucket = SharedBucket::default();
    let (world, upload, _) = scene(Setup { bucket: Some(bucket.clone()), ..Setup::default() });
    (world, upload, bucket)
}

#[test]
fn a_large_file_is_checked_in_a_bucket_that_refuses_every_second_request() {
    let (mut world, like, bucket) = scene_with_a_bucket();
    let upload = world.another_upload(&like, 100);
    assert!(upload.ask(&mut world, 1, upload.store()).is_ok());
    (0..100).for_each(|index| assert!(upload.ask(&mut world, 1, upload.put(index)).is_ok()));
    bucket.state().is_throttled = true;
    assert_eq!(upload.ask(&mut world, 1, upload.store()), Ok(Answer::MissingPieces(Vec::new())));
    bucket.state().refused.insert(1);
    assert_eq!(outage(upload.ask(&mut world, 1, upload.store())), Some(Outage::Bucket));
}

#[test]
fn an_idle_node_reports_that_its_bucket_fails_for_as_long_as_it_does() {
    let (mut world, _, bucket) = scene_with_a_bucket();
    let is_failing =
        |world: &World, node| world.file_status(node).expect("it runs").bucket_error.is_some();
    bucket.state().is_throttled = true;
    bucket.state().refused.insert(1);
    assert!(world.run_until(10_000, |world| is_failing(world, 1)));
    bucket.state().is_throttled = false;
    bucket.state().refused.clear();
    assert!(world.run_until(10_000, |world| (1..=3).all(|node| !is_failing(world, node))));
}

#[test]
fn a_loss_in_the_bucket_is_still_counted_after_a_restart() {
    let (mut world, upload, bucket) = scene_with_a_bucket();
    // A new era's positions are far enough from 0 for progress to be saved.
    let backup = world.back_up();
    world.restore(&backup);
    world.run_for(3_000);
    save(&mut world, &upload);
    world.run_for(3_000);
    bucket.state().objects.clear();
    assert_eq!(upload.fetch(&mut world, 1), Err(Denial::FileLost.into()));
    world.run_for(1_000);
    world.kill_node(2);
    world.start_node(2);
    assert!(world.run_until(10_000, |world| world.file_status(2).is_some_and(|it| it.lost == 3)));
}

#[test]
fn an_upload_that_a_restore_has_ended_is_not_lost() {
    let (mut world, sent, _) = scene(Setup::default());
    save(&mut world, &sent);
    let unsent = world.another_upload(&sent, 2);
    assert_eq!(unsent.complete(&mut world, 1), Ok(()));
    let backup = world.back_up();
    world.restore(&backup);
    (1..=3).for_each(|id| world.empty_pieces(id));
    world.run_for(70_000);
    assert_eq!([1, 2, 3].map(|id| world.file_status(id).map(|it| it.lost)), [Some(3); 3]);
}

#[test]
fn a_node_can_be_replaced_although_another_home_is_too_full_for_its_pieces() {
    let (mut world, upload, _) = scene(Setup::default());
    world.block_pieces(3, false);
    save(&mut world, &upload);
    world.block_pieces(2, false);
    assert!(world.another_upload(&upload, 1).complete(&mut world, 1).is_err());
    let new = world.add_node();
    world.run_for(6_000);
    world.admin(2, Admin::Drain(1));
    assert!(world.run_until(30_000, |world| world.pieces_on(1).is_empty()));
    assert_eq!([2, 3, new].map(|id| world.pieces_on(id).len()), [3, 0, 4]);
}

#[test]
fn a_drained_node_keeps_pieces_that_no_majority_of_homes_has_room_for() {
    let (mut world, upload, _) = scene(Setup::default());
    world.block_pieces(3, false);
    save(&mut world, &upload);
    let new = world.add_node();
    world.block_pieces(new, false);
    world.run_for(6_000);
    world.admin(2, Admin::Drain(1));
    world.run_for(30_000);
    assert_eq!((sound(&mut world), world.pieces_on(new).len()), (vec![3, 3, 0], 0));
}

#[test]
fn a_node_says_that_its_disk_holds_up_a_hand_over() {
    let (mut world, upload, _) = scene(Setup::default());
    save(&mut world, &upload);
    await_pieces(&mut world, 3);
    world.block_pieces(1, true);
    let new = world.add_node();
    world.run_for(6_000);
    world.admin(2, Admin::Drain(1));
    assert!(world.run_until(30_000, |world| {
        world.file_status(1).is_some_and(|it| it.hand_over_error.is_some())
            && world.pieces_on(new).len() == 3
    }));
}

#[test]
fn a_file_can_be_sent_hundreds_of_times_and_a_newcomer_gets_it_by_the_last() {
    let mut world = World::new(2, 3);
    let [ada, _, cy, di] = ["ada", "bob", "cyd", "dia"].map(|it| world.sign_up(it).0);
    let group = world.create_group(ada, "club", &["bob", "cyd"]);
    world.say(ada, "club", "hello");
    let upload = world.new_upload(cy, group, 1);
    world.crash(cy);
    save(&mut world, &upload);
    let id = |count: u128| lanternpost_wire::MessageId(count.to_be_bytes());
    for count in 0..260 {
        world.run_for(200);
        assert_eq!(upload.send_as(&mut world, 1, id(count)), Ok(()));
    }
    let people = vec!["@dia".parse().expect("a name")];
    world.chat(ada, ChatCommand::AddToGroup { chat: ChatRef::Id(group), people });
    world.say(ada, "club", "again");
    assert_eq!(get_as(&mut world, di, &upload), Err(NO_SUCH_FILE));
    assert_eq!(upload.send_as(&mut world, 1, id(260)), Ok(()));
    assert_eq!(get_as(&mut world, di, &upload), Ok(()));
}

#[test]
fn a_file_is_saved_halfway_through_the_switch_to_a_bucket() {
    let (mut world, upload, _) = scene(Setup::default());
    world.switch_to_bucket(SharedBucket::default());
    for id in [2, 3] {
        world.kill_node(id);
        world.start_node(id);
        world.run_for(5_000);
    }
    assert!(upload.ask(&mut world, 1, upload.store()).is_ok());
    (0..3).for_each(|index| assert!(upload.ask(&mut world, 1, upload.put(index)).is_ok()));
    world.run_for(1_000);
    assert_eq!(sound(&mut world), [3, 0, 0]);
    assert_eq!(upload.ask(&mut world, 1, upload.store()), Ok(Answer::MissingPieces(Vec::new())));
}

#[test]
fn an_object_that_the_bucket_lists_but_cannot_read_is_counted_as_unreadable_until_it_can() {
    let (mut world, upload, bucket) = scene_with_a_bucket();
    let counts = |world: &mut World| world.file_status(2).map(|it| (it.lost, it.unreadable));
    save(&mut world, &upload);
    world.run_for(3_000);
    let names = bucket.state().objects.keys().copied().collect();
    bucket.state().damaged = names;
    for (refused, count) in [(vec![1, 2, 3], 0), (vec![], 1)] {
        bucket.state().refused = refused.into_iter().collect();
        assert_eq!(outage(upload.ask(&mut world, 1, upload.get(0))), Some(Outage::Bucket));
        world.run_for(1_000);
        assert_eq!(counts(&mut world), Some((0, count)));
    }
    bucket.state().damaged.clear();
    assert!(world.run_until(70_000, |world| counts(world) == Some((0, 0))));
}

#[test]
fn an_upload_that_a_restore_has_ended_is_deleted() {
    let (mut world, upload, _) = scene(Setup::default());
    assert_eq!(upload.complete(&mut world, 1), Ok(()));
    let backup = world.back_up();
    world.restore(&backup);
    world.run_for(3_000);
    world.skip(2 * UPLOAD_LIFE_MS);
    assert!(world.run_until(70_000, |world| sound(world) == [0; 3]), "its pieces stay");
}

#[test]
fn a_damaged_object_is_counted_before_anyone_reads_it() {
    let (mut world, upload, bucket) = scene_with_a_bucket();
    save(&mut world, &upload);
    world.run_for(3_000);
    let names = bucket.state().objects.keys().copied().collect();
    bucket.state().damaged = names;
    // A start begins a scrub.
    restart_all(&mut world);
    let is_counted = |world: &mut World| {
        (1..=3).any(|id| world.file_status(id).is_some_and(|it| it.unreadable == 3))
    };
    assert!(world.run_until(70_000, is_counted), "the damage is not counted");
    assert_eq!([1, 2, 3].map(|id| world.file_status(id).map(|it| it.lost)), [Some(0); 3]);
    bucket.state().damaged.clear();
    bucket.state().objects.clear();
    let counts = |world: &mut World| world.file_status(1).map(|it| (it.lost, it.unreadable));
    assert!(world.run_until(70_000, |world| counts(world) == Some((3, 0))));
}

#[test]
fn the_first_status_after_pieces_are_put_back_calls_none_of_them_lost() {
    let (mut world, upload, bucket) = scene_with_a_bucket();
    let upload = world.another_upload(&upload, 20);
    save(&mut world, &upload);
    world.run_for(3_000);
    let objects = std::mem::take(&mut bucket.state().objects);
    restart_all(&mut world);
    let lost = |world: &mut World| [1, 2, 3].map(|id| world.checked_file_status(id).unwrap().lost);
    world.run_for(20_000);
    assert_eq!(lost(&mut world), [20; 3]);
    bucket.state().objects = objects;
    assert_eq!(lost(&mut world), [0; 3]);
}

#[test]
fn a_bucket_that_fails_every_read_has_lost_nothing() {
    let (mut world, upload, bucket) = scene_with_a_bucket();
    save(&mut world, &upload);
    world.run_for(3_000);
    bucket.state().fails_reads = true;
    assert_eq!(outage(upload.ask(&mut world, 1, upload.get(0))), Some(Outage::Bucket));
    world.run_for(1_000);
    assert_eq!(world.file_status(2).map(|it| it.lost + it.unreadable), Some(0));
}

fn restart_all(world: &mut World) {
    (1..=3).for_each(|id| world.kill_node(id));
    (1..=3).for_each(|id| world.start_node(id));
}

#[test]
fn an_upload_that_a_restore_has_ended_stays_in_a_bucket_since_the_lost_history_may_need_it() {
    let (mut world, upload, bucket) = scene_with_a_bucket();
    assert_eq!(upload.complete(&mut world, 1), Ok(()));
    let backup = world.back_up();
    assert_eq!(upload.send(&mut world, 1), Ok(()));
    world.restore(&backup);
    world.run_for(3_000);
    world.skip(2 * UPLOAD_LIFE_MS);
    world.run_for(20_000);
    assert_eq!(bucket.state().objects.len(), 3);
}

#[test]
#[should_panic(expected = "its objects stay")]
fn known_issue_an_upload_that_no_history_has_sent_leaves_the_bucket() {
    let (mut world, upload, bucket) = scene_with_a_bucket();
    assert_eq!(upload.complete(&mut world, 1), Ok(()));
    let backup = world.back_up();
    world.restore(&backup);
    world.run_for(3_000);
    world.skip(2 * UPLOAD_LIFE_MS);
    assert!(world.run_until(20_000, |_| bucket.state().objects.is_empty()), "its objects stay");
}

#[test]
fn a_bucket_that_is_late_with_only_some_requests_is_waited_for() {
    let (mut world, upload, bucket) = scene_with_a_bucket();
    assert!(upload.ask(&mut world, 1, upload.store()).is_ok());
    bucket.state().ignores = 2;
    let asked_ms = world.now_ms();
    assert!(upload.ask(&mut world, 1, upload.put(0)).is_err());
    assert!(world.now_ms() - asked_ms > 4_000, "it gave up after {} ms", world.now_ms() - asked_ms);
}
