//! The store's own commands on two damaged replicas, while the third has lost its disk.

use std::collections::BTreeMap;

use bytes::Bytes;
use lanternpost_replica::MemoryDisk;
use lanternpost_sim::{Setup, Who, World};

type Keys = BTreeMap<Bytes, Bytes>;

const FLUSH_MS: u64 = 30_000;
/// The first byte of the keys of claimed names, which no later command here reads.
const CLAIMS: u8 = 1;

struct Story {
    world: World,
    ada: Who,
    /// What all nodes have flushed. Their logs have many kinds of command behind that.
    keys: Keys,
}

fn story() -> Story {
    let mut world = World::with(1, Setup { shards: 1, ..Setup::default() });
    let [ada, bo, cy] = ["ada", "bo", "cy"].map(|name| world.sign_up(name).0);
    let tablet = world.link(&[ada]);
    world.create_group(ada, "club", &["bo", "cy"]);
    for who in [ada, tablet, bo, cy] {
        world.say(who, "club", "before");
    }
    world.say(ada, "@bo", "before");
    world.run_for(FLUSH_MS);
    let keys = world.disk(1).keys();
    world.say(bo, "@ada", "after");
    world.say(cy, "club", "after");
    world.remove(&[ada, tablet], tablet);
    let phone = world.link(&[bo]);
    world.say(phone, "club", "after");
    world.create_group(bo, "choir", &["ada"]);
    world.say(ada, "club", "last");
    world.run_for(1_000);
    [ada, bo, cy, tablet, phone].into_iter().for_each(|who| world.stop(who));
    world.run_for(1_000);
    assert_eq!(world.disk(1).keys(), keys, "the story has outlasted a flush");
    Story { world, ada, keys }
}

/// Whether the shard comes back, with just the keys that it would have had with no damage.
fn heals(key: &[u8], due: &Keys, peer_replica_flushes: bool) -> bool {
    let Story { mut world, ada, .. } = story();
    world.kill_node(1);
    if peer_replica_flushes {
        world.run_for(FLUSH_MS);
    }
    world.kill_node(3);
    *world.disk(3) = MemoryDisk::new();
    let other = due.keys().rfind(|it| it[0] == CLAIMS && *it != key).expect("three names");
    world.disk(1).damage_key(key);
    world.disk(2).damage_key(other);
    [1, 3].into_iter().for_each(|id| world.start_node(id));
    let has_copy = |world: &mut World| world.node(3).expect("it runs").host().applied(0).is_some();
    if !world.run_until(90_000, has_copy) {
        return false;
    }
    world.run_for(2 * FLUSH_MS);
    for id in 1..=3 {
        assert!(world.disk(id).keys() == *due, "node {id} has other keys, with {key:?} damaged");
    }
    world.restart(ada);
    world.rebuild(ada);
    world.say(ada, "club", "healed");
    assert_eq!(world.texts(ada, "club").len(), 8);
    true
}

/// Damages one key of each kind that is `chosen` by whether it has changed
/// since the flush, and demands that the shard comes back each time.
fn try_keys(peer_replica_flushes: bool, chosen: impl Fn(bool) -> bool) {
    let Story { mut world, keys, .. } = story();
    world.run_for(2 * FLUSH_MS);
    let due = world.disk(1).keys();
    let kinds = keys.iter().map(|(key, value)| ((key[0], due.get(key) != Some(value)), key));
    let kinds: BTreeMap<_, _> =
        kinds.filter(|((_, has_changed), _)| chosen(*has_changed)).collect();
    assert!(kinds.len() > 3);
    for key in kinds.into_values() {
        assert!(
            heals(key, &due, peer_replica_flushes),
            "the shard has stopped, with {key:?} damaged"
        );
    }
}

#[test]
fn a_fellow_replays_the_stores_commands_to_lend_any_kind_of_key() {
    try_keys(false, |_| true);
}

#[test]
fn a_fellow_that_has_flushed_lends_any_kind_of_key_that_has_not_changed() {
    try_keys(true, |has_changed| !has_changed);
}

#[test]
fn a_fellow_that_has_overwritten_the_key_sends_the_whole_copy_with_a_patch() {
    try_keys(true, |has_changed| has_changed);
}
