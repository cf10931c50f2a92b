//! The epoch that a restore has lost may be a removal's.

use lanternpost_client::{Command, Content};
use lanternpost_sim::Setup;
use lanternpost_store::Placed;

use super::restores::restore;
use super::*;

const SHARDS: u16 = 16;

#[test]
fn a_device_whose_removal_is_lost_gets_no_later_key_by_rotating() {
    let begin = |seed| {
        let mut world = World::with(seed, Setup { nodes: 7, shards: SHARDS, ..<_>::default() });
        let [ada, bob] = ["ada", "bob"].map(|name| world.sign_up(name).0);
        let chat = world.create_group(bob, "club", &["ada"]);
        let [hers, its] = [world.keys(ada).0.shard(SHARDS), chat.shard(SHARDS)].map(|shard| {
            let node = world.node_status(world.leader(shard).expect("a leader")).expect("it runs");
            let mut all = node.shards.into_iter();
            all.find(|it| it.shard == shard).expect("a replica").voters
        });
        hers.iter().all(|node| !its.contains(node)).then_some((world, ada, bob, hers))
    };
    let (mut world, ada, bob, hers) = (0..).find_map(begin).expect("a seed");
    world.say(ada, "club", "before");
    let tablet = world.link(&[ada]);
    let removal = Command::Remove(vec![world.keys(tablet).1.id()]);
    world.follow();
    for who in [tablet, bob] {
        world.sync(who);
        world.stop(who);
    }
    hers.iter().for_each(|&node| world.delay_backups(node, 600_000));
    world.run_for(2_000);
    world.change(&[ada], removal);
    world.say(ada, "club", "secret");
    world.crash(ada);
    hers.iter().for_each(|&node| world.kill_node(node));
    hers.iter().for_each(|&node| world.delay_backups(node, 0));
    world.run_for(70_000);
    let backup = world.backup_so_far();
    restore(&mut world, &backup, &[]);

    world.restart(tablet);
    world.change(&[tablet], Command::Rotate);
    world.run_for(20_000);
    for who in [bob, ada] {
        world.restart(who);
        world.send(who, "club", "after");
        world.run_for(60_000);
    }
    let secret = Content::from("secret");
    let mut reads = |who| world.history(who, "club").iter().any(|it| it.content == secret);
    assert!(!reads(tablet), "the removed tablet reads it");
    assert!(reads(bob));
}
