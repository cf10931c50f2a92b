//! Cluster files that are older or newer than what a device has learnt.

use lanternpost_client::{ClusterFile, Command};
use lanternpost_sim::{Who, World};
use lanternpost_wire::Certified;

pub fn held(world: &mut World, who: Who) -> ClusterFile {
    world
        .with_device(who, |device, _| device.cluster().cloned())
        .flatten()
        .expect("it has a cluster")
}

#[test]
fn an_old_file_takes_no_address_from_a_device() {
    let mut world = World::new(1, 3);
    let (ada, _) = world.sign_up("ada");
    let learnt = held(&mut world, ada).nodes;
    let mut old = held(&mut world, ada);
    old.nodes.iter_mut().for_each(|node| node.addr.push_str("-old"));
    (0..2).for_each(|_| _ = world.call(ada, Command::UseCluster(old.clone())).unwrap());
    let nodes = held(&mut world, ada).nodes;
    assert!(nodes.starts_with(&learnt), "{nodes:?}");
    let numbers = std::collections::BTreeSet::from_iter(nodes.iter().map(|node| node.id));
    assert_eq!((nodes.len(), numbers.len()), (6, 6), "each address is dialled in its turn");

    world.call(ada, Command::RenewCluster(old)).unwrap();
    world.say(ada, "@ada", "still here");
    assert_eq!(held(&mut world, ada).nodes, learnt);
}

#[test]
fn a_device_refuses_the_nodes_from_before_a_restore_until_it_is_given_a_file_by_hand() {
    let mut world = World::new(1, 3);
    let (ada, _) = world.sign_up("ada");
    let (file, backup) = (held(&mut world, ada), world.back_up());
    let refuses = |world: &mut World| {
        let old = Certified { id: 1, era: Some(0) };
        world.with_device(ada, |device, _| device.retired_nodes().contains(old)).unwrap()
    };
    assert!(!refuses(&mut world));
    world.restore(&backup);
    world.say(ada, "@ada", "after");
    world.node_ids().into_iter().for_each(|node| world.kill_node(node));
    world.call(ada, Command::UseCluster(file.clone())).unwrap();
    assert!(refuses(&mut world));
    let other = ClusterFile { ca: "another".into(), ..file.clone() };
    assert!(world.call(ada, Command::RenewCluster(other)).is_err() && refuses(&mut world));
    world.call(ada, Command::RenewCluster(file)).unwrap();
    assert!(!refuses(&mut world));
}
