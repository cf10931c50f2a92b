//! Snapshots of all nodes that are booted within reach of the live cluster's ledger.

use lanternpost_backup::Halt;
use lanternpost_node::LedgerStage;
use lanternpost_sim::{BUCKET, Setup, World};

fn claims(world: &mut World) -> usize {
    world.ledger_store(BUCKET).0.keys().filter(|it| it.contains("/claims/")).count()
}

#[test]
fn a_clone_that_is_behind_in_one_shard_claims_none() {
    for seed in 0..4 {
        let mut world = World::with(seed, Setup { shards: 12, ..Setup::default() });
        world.use_bucket_ledger();
        let disks = world.copy_disks();
        let late = world.sign_up("late").0;
        world.crash(late);
        let before = claims(&mut world);
        world.boot_on(disks);
        world.run_for(30_000);
        let stages = Vec::from_iter(world.shard_ledgers().into_values().map(|it| it.stage));
        assert!(stages.contains(&LedgerStage::Halted(Halt::Forked)));
        assert_eq!(claims(&mut world), before, "seed {seed}");
        world.trust_disks(&[]);
        world.await_whole_ledger();
    }
}
