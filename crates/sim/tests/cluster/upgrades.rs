//! The active version, through foundings, backups and restores.

use lanternpost_sim::{Who, World};
use lanternpost_wire::{Answer, Denial, Failure, VERSION, Version, next};

const NEXT: Version = next::VERSION;

fn replace(world: &mut World, nodes: &[u16], version: Version) {
    for &node in nodes {
        world.kill_node(node);
        world.install(node, version);
        world.start_node(node);
        world.run_for(2_000);
    }
}

fn active(world: &World) -> [Option<Version>; 3] {
    [1, 2, 3].map(|id| world.node(id).map(|node| node.host().active_version()))
}

/// The new call, which a node turns into the new command.
fn echo(world: &mut World, who: Who) -> Result<Answer, Failure> {
    let (account, keys) = world.keys(who);
    world.ask(1, account, &keys, next::echo(7))
}

fn upgraded(seed: u64) -> (World, Who) {
    let mut world = World::new(seed, 3);
    let (ada, _) = world.sign_up("ada");
    replace(&mut world, &[1, 2, 3], NEXT);
    (world, ada)
}

#[test]
fn the_next_version_is_activated_only_once_every_node_is_up_and_speaks_it() {
    let (mut world, ada) = upgraded(1);
    replace(&mut world, &[3], VERSION);
    assert!(!world.activate(1, NEXT));
    replace(&mut world, &[3], NEXT);
    world.kill_node(3);
    world.run_for(1_000);
    assert!(!world.activate(1, NEXT));
    assert_eq!(echo(&mut world, ada), Err(Denial::Unsupported.into()));

    replace(&mut world, &[3], NEXT);
    assert!(world.activate(2, NEXT));
    world.run_for(100);
    assert_eq!(echo(&mut world, ada), Ok(Answer::Turn(7)));
}

#[test]
fn a_node_that_goes_back_as_the_version_is_activated_stops_and_loses_nothing() {
    let (mut world, ada) = upgraded(2);
    assert!(world.activate(1, NEXT));
    replace(&mut world, &[3], VERSION);
    assert_eq!(active(&world), [Some(NEXT), Some(NEXT), None]);
    assert_eq!(echo(&mut world, ada), Ok(Answer::Turn(7)));
    world.say(ada, "@ada", "kept");

    replace(&mut world, &[3], NEXT);
    world.kill_node(1);
    world.rebuild(ada);
    assert_eq!(world.texts(ada, "@ada"), ["kept"]);
}

#[test]
fn a_restore_has_the_active_version_of_its_backup() {
    let (mut world, ada) = upgraded(3);
    world.version = NEXT;
    let before = world.back_up();
    assert!(world.activate(1, NEXT));
    assert_eq!(echo(&mut world, ada), Ok(Answer::Turn(7)));
    let after = world.back_up();

    world.restore(&after);
    world.run_for(3_000);
    assert_eq!(active(&world), [Some(NEXT); 3]);

    world.restore(&before);
    world.run_for(3_000);
    replace(&mut world, &[1, 2, 3], VERSION);
    assert_eq!(active(&world), [Some(VERSION); 3]);
    world.say(ada, "@ada", "on the earlier program");
}

#[test]
fn a_follower_that_is_too_old_saves_nothing_that_its_program_could_not_restore() {
    let (mut world, ada) = upgraded(4);
    world.say(ada, "@ada", "before");
    world.follow();
    assert!(world.activate(1, NEXT));
    assert_eq!(echo(&mut world, ada), Ok(Answer::Turn(7)));
    let entries = world.backup_so_far().entries();
    world.say(ada, "@ada", "after");
    world.run_for(3_000);
    assert!(!world.is_followed());
    assert_eq!(world.backup_so_far().entries(), entries);
}
