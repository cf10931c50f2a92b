//! A power cut after which one shard has gone further back than another.

use lanternpost_client::{ChangeStatus, Command, SendStatus};
use lanternpost_identity::{AccountId, DeviceId};
use lanternpost_replica::{MemoryDisk, ShardId};
use lanternpost_sim::{Setup, Who, World};
use lanternpost_store::{Outcome, Placed, Query};
use lanternpost_wire::{ChatId, NodeId};

const SHARDS: u16 = 8;

/// Ada has a phone. Her conversation with Bob would be on another node than either account.
struct Story {
    world: World,
    ada: Who,
    phone: Who,
    phone_id: DeviceId,
    bob: Who,
    account: AccountId,
    chat: ChatId,
}

impl Story {
    /// With one replica, a shard goes back when its node does.
    fn new(seed: u64) -> Self {
        let mut world =
            World::with(seed, Setup { replicas: 1, shards: SHARDS, ..Setup::default() });
        let ada = world.sign_up("ada").0;
        let (phone, account) = (world.link(&[ada]), world.keys(ada).0);
        for n in 0.. {
            let bob = world.sign_up(&format!("bob{n}")).0;
            let theirs = world.keys(bob).0;
            let chat = ChatId::direct(&account, &theirs);
            let nodes = [account.shard(SHARDS), theirs.shard(SHARDS), chat.shard(SHARDS)];
            let [a, b, c] = nodes.map(|shard| world.leader(shard));
            if a != b && b != c && a != c && !registered(&mut world, account).contains(&nodes[2]) {
                let phone_id = world.keys(phone).1.id();
                return Self { world, ada, phone, phone_id, bob, account, chat };
            }
        }
        unreachable!("there is no end of names")
    }

    fn node_of(&self, subject: impl Placed) -> NodeId {
        self.world.leader(subject.shard(SHARDS)).expect("the shard has a leader")
    }

    fn remove_phone(&mut self) {
        let status = self.world.change(&[self.ada], Command::Remove(vec![self.phone_id]));
        assert_eq!(status, ChangeStatus::Confirmed);
    }

    fn copy_disk(&mut self, node: NodeId) -> MemoryDisk {
        self.world.copy_disks().swap_remove(usize::from(node) - 1)
    }

    fn put_back(&mut self, node: NodeId, disk: MemoryDisk) {
        let mut disks = self.world.copy_disks();
        disks[usize::from(node) - 1] = disk;
        self.world.roll_back_and_skip(disks);
    }

    /// Whether the conversation's shard has Ada's latest device set, and is to be told of the next.
    fn is_told(&mut self) -> bool {
        let (at, shard) = (self.chat.shard(SHARDS), self.account.shard(SHARDS));
        let mut ask = |query| match self.world.query(&query) {
            Some(Ok(Outcome::DeviceSets(held))) => held,
            other => panic!("{other:?}"),
        };
        let mut held = ask(Query::DeviceSets { shard: at, after: None, of: None });
        held.retain(|(account, _)| *account == self.account);
        held.len() == 1 && ask(Query::Astray { shard, at, held }).is_empty()
    }
}

fn registered(world: &mut World, account: AccountId) -> Vec<ShardId> {
    match world.query(&Query::Shards { account }) {
        Some(Ok(Outcome::Shards(shards))) => shards,
        other => panic!("{other:?}"),
    }
}

#[test]
fn a_chat_whose_shard_lost_a_confirmed_removal_saves_nothing_under_the_old_key() {
    for seed in 0..4 {
        let mut it = Story::new(seed);
        it.world.say(it.bob, "@ada", "before");
        let (node, home) = (it.node_of(it.chat), it.node_of(it.account));
        let disk = it.copy_disk(node);
        it.world.crash(it.bob);
        it.remove_phone();
        it.world.crash(it.ada);
        it.put_back(node, disk);
        it.world.restart(it.bob);
        it.world.set_frozen(home, true);
        it.world.run_for(5_000);
        assert_ne!(
            it.world.send(it.bob, &it.chat.to_string(), "too soon").status,
            SendStatus::Saved
        );
        it.world.set_frozen(home, false);
        it.world.run_for(5_000);
        it.world.say(it.bob, "@ada", "after");
        it.world.restart(it.ada);
        it.world.sync(it.ada);
        it.world.run_for(3_000);
        assert!(it.is_told());
    }
}

#[test]
fn a_removal_reaches_a_chat_whose_registration_was_lost() {
    for seed in 0..4 {
        let mut it = Story::new(seed);
        let home = it.node_of(it.account);
        let disk = it.copy_disk(home);
        it.world.crash(it.ada);
        it.world.crash(it.phone);
        it.world.say(it.bob, "@ada", "before");
        it.put_back(home, disk);
        it.world.restart(it.ada);
        it.world.sync(it.ada);
        assert_eq!(it.world.shown(it.ada), ["before"]);
        it.remove_phone();
        assert!(it.is_told());
    }
}

#[test]
fn a_removal_outranks_the_changes_that_its_shard_has_lost() {
    for seed in 0..4 {
        let mut it = Story::new(seed);
        it.world.say(it.bob, "@ada", "before");
        let home = it.node_of(it.account);
        let disk = it.copy_disk(home);
        it.world.crash(it.ada);
        for _ in 0..3 {
            it.world.call(it.phone, Command::Rotate).expect("it rotates");
        }
        it.world.crash(it.phone);
        it.put_back(home, disk);
        it.world.crash(it.bob);
        it.world.restart(it.ada);
        it.remove_phone();
        assert!(it.is_told());
    }
}
