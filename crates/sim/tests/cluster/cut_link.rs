//! Two nodes lose each other, and both still reach the rest.

use lanternpost_sim::{Setup, World};
use lanternpost_store::Placed;

/// Each reader has a sender on a node that reaches all, so every message can be saved.
fn readers_on_either_side_get_their_messages(nodes: u16) {
    let mut world = World::new(1, nodes);
    let names: Vec<_> = (0..60).map(|number| format!("person{number}")).collect();
    let people: Vec<_> = names.iter().map(|name| (world.sign_up(name).0, name)).collect();
    world.run_for(15_000);
    let [a, b] = [0, 1].map(|nth| world.node_ids()[nth]);
    let (readers, others): (Vec<_>, Vec<_>) =
        people.into_iter().partition(|(who, _)| [a, b].contains(&world.nodes_of(*who)[0]));
    let say = |world: &mut World, text| {
        readers.iter().for_each(|(_, name)| drop(world.say(others[0].0, &format!("@{name}"), text)))
    };
    say(&mut world, "before");
    world.set_blocked(a, b, true);
    world.set_blocked(b, a, true);
    // A device whose standby is across the cut moves there, and then on to a node that reaches all.
    world.run_for(5_000);

    say(&mut world, "during");
    world.run_for(500);
    assert!(readers.len() >= 10);
    readers.iter().for_each(|(who, _)| assert_eq!(world.shown(*who), ["before", "during"]));
}

#[test]
fn a_cut_between_two_of_three_nodes_holds_back_no_saved_message() {
    readers_on_either_side_get_their_messages(3);
}

#[test]
fn a_cut_between_two_of_five_nodes_holds_back_no_saved_message() {
    readers_on_either_side_get_their_messages(5);
}

#[test]
fn a_narrow_link_that_is_mended_leaves_no_queue_behind() {
    use lanternpost_sim::Drag;
    let mut world = World::new(1, 3);
    let (ada, _) = world.sign_up("ada");
    let narrow = Drag { kbit_s: Some(1), ..Drag::default() };
    world.node_ids().into_iter().for_each(|node| world.set_drag(node, narrow));
    world.run_for(2_000);
    world.node_ids().into_iter().for_each(|node| world.set_drag(node, Drag::default()));
    world.run_for(3_000);
    assert!(world.is_serving());
    world.restart(ada);
    world.say(ada, "@ada", "back");
}

#[test]
fn a_stand_in_that_has_lost_its_leader_too_gives_way_to_another() {
    use lanternpost_sim::{Frame, Setup, Verdict};
    use lanternpost_wire::{Answer, FromNode, Notice};
    // After 3 s the leader hands the shard over, and no stand-in is needed.
    for (nth, cut_ms) in [(0, 10_000), (1, 10_000), (0, 400), (1, 400)] {
        let mut world = World::with(1, Setup { nodes: 4, shards: 1, ..Setup::default() });
        world.run_for(15_000);
        let host = world.node(1).unwrap().host();
        let (leader, replicas) =
            (host.leader(0).unwrap(), host.map().unwrap().placement[0].clone());
        let cut_off = *replicas.iter().filter(|it| **it != leader).nth(nth).unwrap();
        let gateway = world.node_ids().into_iter().find(|it| !replicas.contains(it)).unwrap();
        let [ada, bo] = ["ada", "bo"].map(|name| world.sign_up(name).0);
        world.say(ada, "@bo", "before");

        // Ada can sign in only at the leader, and bo only at the node without a replica.
        world.filter(move |who, frame| match frame {
            Frame::Down(
                FromNode::Notice(Notice::Avoid(_) | Notice::GoAway | Notice::TakenOver { .. }),
                _,
            ) => Verdict::Drop,
            Frame::Down(FromNode::Answer { result, .. }, _) => {
                if let Ok(Answer::Welcome(welcome)) = result {
                    welcome.home = None;
                    if welcome.node != if who == bo { gateway } else { leader } {
                        return Verdict::Drop;
                    }
                }
                Verdict::Pass
            }
            _ => Verdict::Pass,
        });
        for (who, node) in [(bo, gateway), (ada, leader)] {
            world
                .node_ids()
                .into_iter()
                .for_each(|it| world.set_reachable(it, [gateway, node].contains(&it)));
            world.restart(who);
            world.run_for(30_000);
            world.sync(who);
            assert_eq!(world.nodes_of(who)[0], node);
        }
        for node in [gateway, cut_off] {
            world.set_blocked(leader, node, true);
            world.set_blocked(node, leader, true);
        }
        world.run_for(cut_ms);

        world.say(ada, "@bo", "during");
        world.run_for(2_500);
        assert_eq!(world.nodes_of(bo)[0], gateway);
        assert_eq!(world.shown(bo), ["before", "during"]);
    }
}

#[test]
fn a_link_that_dies_under_a_large_upload_is_soon_given_up() {
    use lanternpost_client::{ChatCommand, Command, Person};
    use lanternpost_sim::{Frame, Verdict};
    use lanternpost_wire::Request;
    use std::{cell::Cell, rc::Rc};
    let mut world = World::new(1, 3);
    let (ada, _) = world.sign_up("ada");
    let names: Vec<_> = (0..200).map(|number| format!("person{number}")).collect();
    for name in &names {
        let (who, _) = world.sign_up(name);
        world.stop(who);
    }
    // Each link dies as soon as the group's key record is on it.
    let is_dead = Rc::new(Cell::new(false));
    let state = is_dead.clone();
    world.filter(move |_, frame| {
        match frame {
            Frame::Up(call) if call.request.append().is_some() => state.set(true),
            Frame::Up(call) if matches!(call.request, Request::SignIn(_)) => state.set(false),
            _ => {}
        }
        if state.get() { Verdict::Drop } else { Verdict::Pass }
    });
    for _ in 0..8 {
        let people = names.iter().cloned().map(Person::Name).collect();
        let create = ChatCommand::CreateGroup { title: "club".into(), people };
        world.start(ada, Command::Chat(create));
        assert!(world.run_until(60_000, |_| is_dead.get()), "nothing was sent");
        assert!(world.run_until(30_000, |_| !is_dead.get()), "a dead link was kept for 30 s");
    }
}

#[test]
fn a_device_removes_and_sends_although_its_node_is_cut_off_from_its_accounts_shard() {
    for seed in 1..=12 {
        let mut world = World::new(seed, 7);
        let [laptop, _] = ["ada", "bo"].map(|name| world.sign_up(name).0);
        let phone = world.link(&[laptop]);
        world.say(laptop, "@bo", "before");
        world.run_for(10_000);
        let (at, shard) =
            (world.nodes_of(laptop)[0], world.keys(laptop).0.shard(Setup::default().shards));
        let homes =
            world.node(1).unwrap().host().map().unwrap().placement[usize::from(shard)].clone();
        for node in homes.into_iter().filter(|node| *node != at).take(2) {
            world.set_blocked(at, node, true);
            world.set_blocked(node, at, true);
        }
        world.run_for(2_000);
        world.remove(&[laptop], phone);
        world.say(laptop, "@bo", "after");
    }
}

#[test]
fn a_device_that_is_cut_off_from_a_chats_shard_is_not_current() {
    (0..8).for_each(|seed| cut_a_reader_off(seed, [3_000, 20_000], false));
}

#[test]
fn a_device_that_is_cut_off_from_a_muted_groups_shard_is_not_current() {
    (0..2).for_each(|seed| cut_a_reader_off(seed, [3_000, 20_000], true));
}

#[test]
#[should_panic(expected = "it says that it is current")]
fn limit_a_device_knows_at_once_that_it_is_cut_off() {
    (0..8).for_each(|seed| cut_a_reader_off(seed, [0, 1_000], false));
}

/// It waits before and after a message is saved on the other side.
fn cut_a_reader_off(seed: u64, [before_ms, after_ms]: [u64; 2], is_muted: bool) {
    use lanternpost_client::{Command, Reply, SendStatus};
    use lanternpost_sim::{Frame, Verdict};
    use lanternpost_wire::{Answer, FromNode, Notice};
    let setup = Setup { nodes: 5, shards: 24, ..Setup::default() };
    let mut world = World::with(seed, setup);
    world.run_for(15_000);
    let [ada, bo] = ["ada", "bo"].map(|name| world.sign_up(name).0);
    let map = world.node(1).and_then(|it| it.host().map()).expect("the node has a map");
    let placement = map.placement.clone();
    let hers = &placement[usize::from(world.keys(ada).0.shard(24))];
    // The two nodes that lack her account's shard are to be the majority of a group's.
    let far = Vec::from_iter((1..=5).filter(|node| !hers.contains(node)));
    let founder = if is_muted { world.sign_up("mal").0 } else { bo };
    if is_muted {
        let (account, stance) = (world.keys(founder).0, lanternpost_wire::Stance::Blocked);
        world
            .call(ada, Command::SetStance { account, stance, turn: u64::MAX })
            .expect("the block is saved");
    }
    let title = (0..100).find_map(|nth| {
        let (title, others) = (format!("club{nth}"), ["ada", "bo"]);
        let chat = world.create_group(founder, &title, &others[..1 + usize::from(is_muted)]);
        let is_far = far.iter().all(|node| placement[usize::from(chat.shard(24))].contains(node));
        is_far.then(|| if is_muted { chat.to_string() } else { title })
    });
    let title = title.expect("some group is placed so");
    let across = far.clone();
    world.filter(move |who, frame| match frame {
        Frame::Down(
            FromNode::Notice(Notice::Avoid(_) | Notice::GoAway | Notice::TakenOver { .. }),
            _,
        ) if who == bo => Verdict::Drop,
        Frame::Down(FromNode::Answer { result: Ok(Answer::Welcome(welcome)), .. }, _) => {
            welcome.home = None;
            if across.contains(&welcome.node) == (who == bo) {
                Verdict::Pass
            } else {
                Verdict::Drop
            }
        }
        _ => Verdict::Pass,
    });
    for who in [ada, bo] {
        (1..=5).for_each(|node| world.set_reachable(node, far.contains(&node) == (who == bo)));
        world.restart(who);
        world.sync(who);
    }
    (1..=5).for_each(|node| world.set_reachable(node, true));
    world.run_for(60_000);
    world.say(founder, &title, "before");
    world.sync(ada);
    world.check_current(false);
    world.partition(&far);
    world.run_for(before_ms);
    let is_saved = world.send(bo, &title, "during").status == SendStatus::Saved;
    world.run_for(after_ms);
    let is_missed = is_saved && !world.shown(ada).contains(&"during".into());
    let Ok(Reply::Status(status)) = world.call(ada, Command::LocalStatus) else { panic!() };
    assert!(!(is_missed && status.current), "seed {seed}: it says that it is current");
    world.heal();
    world.run_for(30_000);
    let Ok(Reply::Status(status)) = world.call(ada, Command::LocalStatus) else { panic!() };
    assert!(status.current, "seed {seed}");
}
