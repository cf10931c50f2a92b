//! More is asked of the nodes than they can carry.

use std::cell::Cell;
use std::rc::Rc;

use lanternpost_client::SendStatus;
use lanternpost_sim::{Drag, Frame, Setup, Verdict, Who, World};
use lanternpost_store::Placed;
use lanternpost_wire::{Failure, FromNode, Notice, Outage, Request};

#[test]
fn a_surge_is_refused_cleanly_and_devices_are_told_to_return_one_by_one() {
    const PEOPLE: usize = 120;
    let limits = lanternpost_node::Limits { open_calls: 8, ..Default::default() };
    let mut world = World::with(1, Setup { limits, ..Setup::default() });
    let people: Vec<_> = (0..PEOPLE).map(|at| world.sign_up(&format!("user{at}")).0).collect();
    let next = |at: usize| format!("@user{}", (at + 1) % PEOPLE);
    (0..PEOPLE).for_each(|at| _ = world.say(people[at], &next(at), "before"));
    world.run_for(5_000);
    let longest_retry_ms = Rc::new(Cell::new(0));
    let noted = longest_retry_ms.clone();
    world.filter(move |_, frame| {
        if let Frame::Down(FromNode::Answer { result: Err(failure), .. }, _) = frame {
            let Failure::Unavailable { why: Outage::Overloaded, retry_ms } = failure else {
                panic!("{failure:?}")
            };
            noted.set(noted.get().max(*retry_ms));
        }
        Verdict::Pass
    });
    for node in world.node_ids() {
        world.set_drag(node, Drag { disk_ms: 40, ..Drag::default() });
    }

    let send = |at: usize| {
        world.run_for(at.is_multiple_of(10).into());
        world.start_send(people[at], &next(at), "after")
    };
    for ticket in (0..PEOPLE).map(send).collect::<Vec<_>>() {
        assert_eq!(world.finish_send(ticket).status, SendStatus::Saved);
    }
    world.run_for(2_000);
    people.iter().for_each(|who| assert_eq!(world.shown(*who), ["before", "after"]));
    assert!(longest_retry_ms.get() > 280, "{longest_retry_ms:?}");
}

#[test]
fn a_crowd_whose_other_calls_are_refused_is_told_to_return_one_by_one_too() {
    let limits = lanternpost_node::Limits { open_calls: 8, ..Default::default() };
    let mut world = World::with(1, Setup { limits, ..Setup::default() });
    [1, 2].into_iter().for_each(|node| world.set_reachable(node, false));
    let people = Vec::from_iter((0..200).map(|at| world.sign_up(&format!("user{at}")).0));
    people.iter().for_each(|who| world.set_online(*who, false));
    for node in world.node_ids() {
        world.set_drag(node, Drag { delay_ms: 40, ..Drag::default() });
    }
    world.run_for(5_000);
    let long_waits = count(&mut world, |frame| {
        let Frame::Down(FromNode::Answer { result: Err(failure), .. }, _) = frame else {
            return false;
        };
        matches!(failure, Failure::Unavailable { why: Outage::Overloaded, retry_ms: 251.. })
    });
    // Only a sign-in that comes while others' roles are being asked for is refused.
    for who in &people {
        world.set_online(*who, true);
        world.run_for(2);
    }
    world.run_for(20_000);
    people.iter().for_each(|who| world.sync(*who));
    assert!(long_waits.get() > 0);
}

fn count(world: &mut World, counts: fn(&Frame) -> bool) -> Rc<Cell<usize>> {
    let count = Rc::new(Cell::new(0));
    let noted = count.clone();
    world.filter(move |_, frame| {
        noted.set(noted.get() + usize::from(counts(&frame)));
        Verdict::Pass
    });
    count
}

#[test]
fn senders_who_keep_the_window_full_keep_no_one_from_signing_in() {
    let limits = lanternpost_node::Limits { open_calls: 128, ..Default::default() };
    let mut world = World::with(1, Setup { limits, ..Setup::default() });
    [1, 2].into_iter().for_each(|node| world.set_reachable(node, false));
    let people = Vec::from_iter((0..240).map(|at| world.sign_up(&format!("user{at}")).0));
    let (senders, crowd) = people.split_at(60);
    (0..senders.len()).for_each(|at| _ = world.say(senders[at], &format!("@user{at}"), "first"));
    crowd.iter().for_each(|who| world.set_online(*who, false));
    for node in world.node_ids() {
        world.set_drag(node, Drag { delay_ms: 150, ..Drag::default() });
    }
    world.run_for(5_000);
    let flood = |world: &mut World, ms: usize| {
        for at in (0..senders.len()).cycle().take(ms / 5) {
            world.start_send(senders[at], &format!("@user{at}"), "more");
            world.run_for(5);
        }
    };
    flood(&mut world, 2_000);
    let welcomes = count(
        &mut world,
        |frame| matches!(frame, Frame::Up(call) if matches!(call.request, Request::ChangesSince { .. })),
    );
    crowd.iter().for_each(|who| world.set_online(*who, true));
    flood(&mut world, 12_000);
    assert!(welcomes.get() >= crowd.len(), "{} have signed in", welcomes.get());
}

const SHARDS: u16 = 24;

/// Six nodes that keep pausing and are 400 ms behind with their work, and people who write to themselves.
fn starved(seed: u64) -> (World, Vec<Who>) {
    let setup = Setup { nodes: 6, zones: 3, shards: SHARDS, ..Setup::default() };
    let mut world = World::with(seed, Setup { limits: Default::default(), ..setup });
    let people = Vec::from_iter((0..40).map(|at| world.sign_up(&format!("user{at}")).0));
    write(&mut world, &people);
    for node in world.node_ids() {
        world
            .set_drag(node, Drag { delay_ms: 400, stutter_ms: Some((90, 130)), ..Drag::default() });
    }
    world.run_for(30_000);
    (world, people)
}

/// Each sends one message, in a second in all.
fn write(world: &mut World, people: &[Who]) {
    for (at, who) in people.iter().enumerate() {
        world.start_send(*who, &format!("@user{at}"), "note");
        world.run_for(1_000 / people.len() as u64);
    }
}

#[test]
fn starved_nodes_fail_over_in_one_election_and_lose_no_push() {
    for seed in 1..=3 {
        let (mut world, people) = starved(seed);
        (0..3).for_each(|_| write(&mut world, &people));
        let resyncs = count(&mut world, |frame| {
            matches!(frame, Frame::Down(FromNode::Notice(Notice::Resync), _))
        });
        let zone = world.zone_around(1);
        zone.iter().for_each(|node| world.set_blocked(*node, 2, true));
        write(&mut world, &people);
        world.partition(&zone);
        zone.iter().for_each(|node| world.set_reachable(*node, false));
        let began_ms = world.now_ms();
        world.run_until(60_000, |world| {
            let leaders = world.node_status(2).unwrap().leaders;
            leaders.iter().all(|leader| leader.is_some_and(|it| !zone.contains(&it)))
        });
        let took_ms = world.now_ms() - began_ms;
        world.run_for(10_000);
        assert!(took_ms < 12_000, "seed {seed}: it took {took_ms} ms");
        assert_eq!(resyncs.get(), 0, "seed {seed}");
    }
}

#[test]
fn starved_nodes_refuse_nothing_while_one_hands_its_shards_over() {
    let (mut world, people) = starved(1);
    let refusals = count(&mut world, |frame| {
        matches!(
            frame,
            Frame::Down(
                FromNode::Answer {
                    result: Err(Failure::Unavailable { why: Outage::NoMajority, .. }),
                    ..
                },
                _
            )
        )
    });
    world.operate_lanes(1, |lane| lane.host_mut().step_aside());
    (0..10).for_each(|_| write(&mut world, &people));
    assert_eq!((world.leading(1), refusals.get()), (0, 0));
}

#[test]
fn starved_nodes_still_pass_over_the_shards_that_have_no_news() {
    let (mut world, people) = starved(1);
    let asked = |world: &World| -> u64 {
        world.node_ids().iter().map(|id| world.node(*id).unwrap().stats().shards_asked).sum()
    };
    // Only an account's two home nodes have its inbox, and a device may have fled from both.
    let placement = world.node(1).unwrap().host().map().unwrap().placement.clone();
    let is_at_home = |who: &Who| {
        let homes = &placement[usize::from(world.keys(*who).0.shard(SHARDS))][..2];
        world.nodes_of(*who).iter().all(|node| homes.contains(node))
    };
    let at_home = Vec::from_iter(people.into_iter().filter(is_at_home));
    at_home[..5].iter().for_each(|who| world.sync(*who));
    let before = asked(&world);
    at_home[..5].iter().for_each(|who| world.sync(*who));
    assert_eq!(asked(&world), before);
}

#[test]
fn a_node_that_returns_and_answers_late_is_sent_its_backlog_once() {
    let cost_ms = |delay_ms| {
        let mut world = World::new(1, 3);
        let ada = world.sign_up("ada").0;
        world.partition(&[3]);
        world.run_for(6_000);
        (0..100).for_each(|_| _ = world.say(ada, "@ada", &"x".repeat(1_500)));
        world.set_drag(3, Drag { delay_ms, ..Drag::default() });
        let before_ms = world.cpu_ms();
        world.heal();
        world.run_for(4_000);
        world.cpu_ms() - before_ms
    };
    let [prompt_ms, late_ms] = [0, 500].map(cost_ms);
    assert!(late_ms < 2 * prompt_ms, "it cost {late_ms} ms against {prompt_ms}");
}
