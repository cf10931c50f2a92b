//! No message carries a file that lacks a piece, or that a running follower lacks.

use lanternpost_node::Inquiry;
use lanternpost_sim::{Setup, Upload, World};
use lanternpost_store::{Copier, Placed};
use lanternpost_wire::{Answer, Outage};

use crate::files::{NO_SUCH_FILE, await_pieces, outage, save, scene};

/// Says that a follower has all the files that the upload's shard has by now.
fn catch_up(world: &mut World, upload: &Upload, copier: Copier) {
    let copier = Copier { position: u64::MAX, has_caught_up: true, ..copier };
    let word = Inquiry::FilesCopied(upload.chat.shard(Setup::default().shards), copier);
    world.operate(1, |node| node.inquire(word, |result| assert!(result.is_ok())));
    world.run_for(300);
}

fn follow(world: &mut World, upload: &Upload) -> Copier {
    world.follow();
    let copier = world.copier();
    catch_up(world, upload, copier);
    copier
}

fn assert_held(world: &mut World, upload: &Upload) {
    assert_eq!(outage(upload.ask(world, 1, upload.store())), Some(Outage::BackupBehind));
    assert_eq!(upload.send(world, 2), Err(NO_SUCH_FILE));
}

fn put_all(world: &mut World, upload: &Upload) {
    assert_eq!(upload.ask(world, 1, upload.store()), Ok(Answer::MissingPieces(vec![0, 1, 2])));
    (0..3).for_each(|it| assert_eq!(upload.ask(world, 1, upload.put(it)), Ok(Answer::Done)));
}

#[test]
fn a_shard_refuses_a_file_until_every_running_follower_has_it() {
    let (mut world, upload, _) = scene(Setup::default());
    let slow = follow(&mut world, &upload);
    let _runs_on = world.set_follower_aside();
    let fast = follow(&mut world, &upload);
    put_all(&mut world, &upload);
    assert_held(&mut world, &upload);
    (100..140).for_each(|run| catch_up(&mut world, &upload, Copier { run, ..fast }));
    catch_up(&mut world, &upload, fast);
    assert_held(&mut world, &upload);
    catch_up(&mut world, &upload, slow);
    save(&mut world, &upload);
}

#[test]
fn a_follower_that_has_stopped_or_is_new_holds_a_file_only_for_a_while() {
    for has_successor in [false, true] {
        let (mut world, upload, _) = scene(Setup::default());
        follow(&mut world, &upload);
        put_all(&mut world, &upload);
        assert_held(&mut world, &upload);
        world.stop_following();
        if has_successor {
            world.follow();
        }
        world.run_for(8_000);
        save(&mut world, &upload);
    }
}

#[test]
fn a_lost_file_is_sent_again_only_once_it_is_mended_and_backed_up() {
    let (mut world, upload, _) = scene(Setup::default());
    assert_eq!(upload.complete(&mut world, 1), Ok(()));
    await_pieces(&mut world, 3);
    (1..=3).for_each(|node| world.damage_pieces(node));
    let follower = follow(&mut world, &upload);
    put_all(&mut world, &upload);
    assert_eq!(upload.send(&mut world, 1), Err(NO_SUCH_FILE));
    assert_held(&mut world, &upload);
    catch_up(&mut world, &upload, follower);
    save(&mut world, &upload);
}

#[test]
fn slow_cuts_do_not_stretch_the_wait_for_a_follower() {
    let (mut world, upload, _) = scene(Setup::default());
    follow(&mut world, &upload);
    put_all(&mut world, &upload);
    (1..=3).for_each(|node| world.delay_backups(node, 200));
    let began_ms = world.now_ms();
    assert_held(&mut world, &upload);
    assert!(world.now_ms() - began_ms < 7_000);
}
