//! Staying connected.

use std::cell::RefCell;
use std::rc::Rc;

use lanternpost_client::{ChangeStatus, Command, Event, Reply, SendStatus};
use lanternpost_sim::{Frame, Verdict, Who, World};
use lanternpost_wire::{Answer, Failure, FromNode, NodeAddress, Notice, Outage, Request, encode};

use crate::{ada_with, count_events, id};

/// Counts the calls of one kind that devices make from now on.
fn count_calls(world: &mut World, kind: fn(&Request) -> bool) -> Rc<RefCell<usize>> {
    let count = Rc::new(RefCell::new(0));
    let counted = count.clone();
    world.filter(move |_, frame| {
        *counted.borrow_mut() +=
            usize::from(matches!(frame, Frame::Up(call) if kind(&call.request)));
        Verdict::Pass
    });
    count
}

fn is_current(world: &mut World, who: Who) -> bool {
    matches!(world.call(who, Command::LocalStatus), Ok(Reply::Status(status)) if status.current)
}

#[test]
fn a_link_that_died_silently_is_replaced_within_20_s() {
    let (mut world, [ada], _) = ada_with(1);
    let (bob, _) = world.sign_up("bob");
    world.run_for(10_000);
    world.drop_silently(ada);
    world.say(bob, "@ada", "while asleep");
    assert!(world.run_until(20_000, |world| world.shown(ada) == ["while asleep"]));
}

#[test]
fn a_device_that_slept_does_not_claim_to_be_current() {
    let (mut world, [ada], _) = ada_with(2);
    world.run_for(10_000);
    assert!(is_current(&mut world, ada));
    world.drop_silently(ada);
    world.with_device(ada, |device, now_ms| device.tick(now_ms + 3_600_000));
    assert!(!is_current(&mut world, ada));
}

#[test]
fn a_device_moves_off_a_frozen_node_within_700_ms() {
    for seed in 0..6 {
        let (mut world, [ada], _) = ada_with(seed);
        let (bob, _) = world.sign_up("bob");
        world.say(bob, "@ada", "first");
        world.run_for(10_000);
        world.set_frozen(world.nodes_of(ada)[0], true);
        world.start_send(bob, "@ada", "second");
        assert!(world.run_until(700, |world| world.shown(ada).len() == 2), "seed {seed}");
    }
}

#[test]
fn an_idle_device_makes_a_few_calls_a_minute() {
    let (mut world, [ada], _) = ada_with(3);
    world.run_for(10_000);
    let calls = count_calls(&mut world, |_| true);
    world.run_for(600_000);
    assert!((45..=65).contains(&*calls.borrow()), "{calls:?}");
    assert!(is_current(&mut world, ada));
}

#[test]
fn a_device_learns_of_new_nodes() {
    let (mut world, [ada], _) = ada_with(4);
    let new = world.add_node();
    world.run_for(20_000);
    world.disconnect(ada);
    world.sync(ada);
    let known = world.with_device(ada, |device, _| device.cluster().cloned()).flatten().unwrap();
    assert!(known.nodes.iter().any(|node| node.id == new));
}

#[test]
fn after_two_minutes_of_refusals_devices_come_back_spread_out() {
    let mut world = World::new(5, 3);
    let devices: Vec<_> =
        (0..100).map(|number| world.sign_up(&format!("user{number}")).0).collect();
    world.node_ids().into_iter().for_each(|node| world.kill_node(node));
    world.run_for(120_000);
    let sign_ins = count_calls(&mut world, |request| matches!(request, Request::SignIn(_)));
    world.node_ids().into_iter().for_each(|node| world.start_node(node));
    world.run_for(1_000);
    assert!(*sign_ins.borrow() < devices.len() / 2, "{sign_ins:?} in the first second");
    world.run_for(14_000);
    assert!(devices.iter().all(|who| is_current(&mut world, *who)));
}

#[test]
fn a_freeze_just_after_an_outage_is_noticed_with_no_standby_yet() {
    for seed in 0..8 {
        let (mut world, [ada], _) = ada_with(seed);
        let (bob, _) = world.sign_up("bob");
        world.say(bob, "@ada", "first");
        world.node_ids().into_iter().for_each(|node| world.kill_node(node));
        world.run_for(8_000);
        world.node_ids().into_iter().for_each(|node| world.start_node(node));
        [bob, ada].into_iter().for_each(|who| world.sync(who));
        world.set_frozen(world.nodes_of(ada)[0], true);
        world.start_send(bob, "@ada", "second");
        assert!(world.run_until(3_000, |world| world.shown(ada).len() == 2), "seed {seed}");
    }
}

#[test]
fn a_device_leaves_a_node_that_keeps_finding_no_majority() {
    for (refusing_nodes, most_sign_ins) in [(1, 2), (3, 8)] {
        let (mut world, [ada], _) = ada_with(9);
        world.sign_up("bob");
        world.say(ada, "@bob", "first");
        world.run_for(10_000);
        let sign_ins = Rc::new(RefCell::new(0));
        let counted = sign_ins.clone();
        world.filter(move |who, frame| {
            match frame {
                _ if who != ada => {}
                Frame::Up(call) if matches!(call.request, Request::SignIn(_)) => {
                    *counted.borrow_mut() += 1
                }
                Frame::Down(FromNode::Answer { result, .. }, Some(Request::Append(_)))
                    if refusing_nodes == 3 || *counted.borrow() == 0 =>
                {
                    *result = Err(Failure::Unavailable { why: Outage::NoMajority, retry_ms: 100 });
                }
                _ => {}
            }
            Verdict::Pass
        });
        let started_ms = world.now_ms();
        let sent = world.send(ada, "@bob", "second");
        assert!((1..=most_sign_ins).contains(&*sign_ins.borrow()), "{sign_ins:?}");
        assert!(
            refusing_nodes == 3
                || (sent.status == SendStatus::Saved && world.now_ms() - started_ms < 2_000)
        );
    }
}

#[test]
fn a_send_from_a_device_that_has_just_connected_outlasts_a_freeze_within_700_ms() {
    for seed in 0..8 {
        let (mut world, [ada], _) = ada_with(seed);
        world.sign_up("bob");
        world.say(ada, "@bob", "first");
        world.restart(ada);
        world.sync(ada);
        world.set_frozen(world.nodes_of(ada)[0], true);
        let started_ms = world.now_ms();
        world.say(ada, "@bob", "second");
        assert!(world.now_ms() - started_ms < 700, "seed {seed}");
    }
}

#[test]
fn devices_that_know_dozens_of_retired_nodes_catch_up_within_10_s_of_an_outage() {
    for retired in [3, 45] {
        let mut world = World::new(retired.into(), 3);
        let names: Vec<_> = (0..20).map(|number| format!("user{number}")).collect();
        let devices: Vec<_> = names.iter().map(|name| world.sign_up(name).0).collect();
        let (bob, _) = world.sign_up("bob");
        world.node_ids().into_iter().for_each(|node| world.kill_node(node));
        for who in &devices {
            let file = world.with_device(*who, |device, _| device.cluster().cloned());
            let mut file = file.flatten().unwrap();
            file.nodes.extend((100..100 + retired).map(|id| NodeAddress { id, addr: "-".into() }));
            world.call(*who, Command::UseCluster(file)).unwrap();
        }
        world.run_for(60_000);
        world.node_ids().into_iter().for_each(|node| world.start_node(node));
        let healed_ms = world.now_ms();
        names.iter().for_each(|name| _ = world.start_send(bob, &format!("@{name}"), "back"));
        world.run_until(600_000, |world| devices.iter().all(|who| world.shown(*who) == ["back"]));
        let took_ms = world.now_ms() - healed_ms;
        println!("{retired} retired addresses: {took_ms} ms");
        assert!(took_ms < 10_000);
    }
}

/// Has `by` propose a new device, which another must sign.
fn propose(world: &mut World, by: Who) {
    let (_, code) = world.offer("ada");
    assert!(matches!(world.change(&[by], Command::Approve { code }), ChangeStatus::Pending(_)));
}

fn proposals_told(world: &World, who: Who) -> usize {
    count_events(world, who, |event| matches!(event, Event::Proposal(_)))
}

#[test]
fn a_proposal_is_announced_although_the_sign_in_is_answered_from_before_it() {
    let (mut world, [a, b, _], _) = ada_with(20);
    world.crash(b);
    propose(&mut world, a);
    world.filter(|_, frame| {
        if let Frame::Down(FromNode::Answer { result: Ok(Answer::Welcome(welcome)), .. }, _) = frame
        {
            (welcome.current, welcome.proposals) = (false, 0);
        }
        Verdict::Pass
    });
    world.restart(b);
    world.run_for(5_000);
    assert_eq!(proposals_told(&world, b), 1);
}

#[test]
fn proposals_are_announced_and_ended_although_their_notices_are_lost() {
    let mut setup = lanternpost_sim::Setup { nodes: 7, ..Default::default() };
    setup.limits.ring_bytes = 0;
    let mut world = World::with(21, setup);
    let (a, _) = world.sign_up("ada");
    let b = world.link(&[a]);
    world.link(&[a, b]);
    world.run_for(10_000);
    let gateway = world.nodes_of(b)[0];
    // The device stays with its node throughout.
    let pass_notices = |world: &mut World, of_account: Verdict| {
        world.filter(move |who, frame| match frame {
            Frame::Down(FromNode::Notice(notice), _) if who == b => match notice {
                Notice::Account { .. } => of_account,
                Notice::GoAway | Notice::Avoid(_) | Notice::TakenOver { .. } => Verdict::Drop,
                _ => Verdict::Pass,
            },
            _ => Verdict::Pass,
        });
    };
    // That node misses a change which the others can no longer replay.
    let lose_track = |world: &mut World, name| {
        world.run_for(100);
        pass_notices(world, Verdict::Pass);
        world.partition(&[gateway]);
        world.run_for(1_500);
        let (writer, _) = world.sign_up(name);
        // So many that every shard has one.
        (0..24).for_each(|n| _ = world.create_group(writer, &format!("club {n}"), &[]));
        world.run_for(2_000);
        world.heal();
        world.run_for(5_000);
    };
    pass_notices(&mut world, Verdict::Drop);
    propose(&mut world, a);
    assert_eq!(proposals_told(&world, b), 0);
    lose_track(&mut world, "bob");
    assert_eq!(proposals_told(&world, b), 1);

    pass_notices(&mut world, Verdict::Drop);
    let Ok(Reply::Proposals(waiting)) = world.call(a, Command::Proposals) else {
        panic!("no list")
    };
    world.call(a, Command::Decline(waiting[0].proposal)).expect("it is taken back");
    lose_track(&mut world, "cyd");
    assert_eq!(count_events(&world, b, |event| matches!(event, Event::ProposalEnded(_))), 1);
}

#[test]
fn a_removal_does_not_queue_behind_a_backlog_on_a_slow_line() {
    remove_behind_messages_of(2_000);
}

#[test]
fn a_removal_does_not_queue_behind_long_messages_on_a_slow_line() {
    remove_behind_messages_of(8_000);
}

fn remove_behind_messages_of(text_bytes: usize) {
    /// What a line of 240 kbit/s carries in a command's 10 s.
    const CARRIED: usize = 300_000;
    let (mut world, [phone, lost], _) = ada_with(1);
    let (bob, lost) = (world.sign_up("bob").0, id(&mut world, lost));
    world.say(phone, "@bob", "hello");
    world.crash(phone);
    (0..300).for_each(|_| _ = world.say(bob, "@ada", &"x".repeat(text_bytes)));
    // Long pages never arrive, so that none leads to a read of the next.
    let (mut queued, ahead) = (0, Rc::new(RefCell::new(None)));
    let noted = ahead.clone();
    world.filter(move |who, frame| match frame {
        Frame::Down(frame, Some(Request::Read(_))) if who == phone => {
            let bytes = encode(&*frame).len();
            queued += bytes;
            if bytes > 30_000 { Verdict::Hold } else { Verdict::Pass }
        }
        Frame::Down(_, Some(Request::Submit(_))) if who == phone => {
            noted.borrow_mut().get_or_insert(queued);
            Verdict::Pass
        }
        _ => Verdict::Pass,
    });
    world.restart(phone);
    world.run_for(500);
    world.call(phone, Command::Remove(vec![lost])).ok();
    let ahead = ahead.borrow().expect("the removal was answered");
    assert!(ahead < CARRIED, "a short answer waits behind {ahead} bytes");
}
