//! A change to the account that crosses a sign-in, or that the device's node misses (P4).

use lanternpost_client::{ChangeStatus, Command, Event, Failover, Reply, Status};
use lanternpost_sim::{Frame, Setup, Verdict, Who, World};
use lanternpost_wire::{FromNode, NodeId, Notice, Request};

const SEEDS: u64 = 2;

/// Ada has a phone and a tablet, on a cluster with one shard. The tablet is offline.
fn ada(seed: u64, setup: Setup) -> (World, Who, Who) {
    let mut world = World::with(seed, Setup { shards: 1, ..setup });
    world.run_for(5_000);
    let phone = world.sign_up("ada").0;
    let tablet = world.link(&[phone]);
    world.run_for(5_000);
    world.set_online(tablet, false);
    (world, phone, tablet)
}

/// The shard's leader, as `node` knows it.
fn leader(world: &World, node: NodeId) -> NodeId {
    world.node(node).and_then(|node| node.host().leader(0)).expect("the shard has a leader")
}

/// What a device holds, without asking the cluster.
fn held(world: &mut World, who: Who) -> Status {
    match world.call(who, Command::LocalStatus) {
        Ok(Reply::Status(status)) => status,
        other => panic!("expected a status, got {other:?}"),
    }
}

/// Whether the tablet still lacks the phone's rotation after 30 calm seconds online.
fn stays_behind(world: &mut World, phone: Who, tablet: Who) -> bool {
    world.run_for(30_000);
    let (phone, tablet) = (held(world, phone), held(world, tablet));
    assert!(phone.current && tablet.current, "both devices say that they are current");
    (phone.root, phone.key_check) != (tablet.root, tablet.key_check)
}

/// The tablet connects to `gateway`. Its sign-in is held on its way.
fn dial(world: &mut World, tablet: Who, gateway: NodeId) {
    world.filter(move |who, frame| match frame {
        Frame::Up(call) if who == tablet && matches!(call.request, Request::SignIn(_)) => {
            Verdict::Hold
        }
        _ => Verdict::Pass,
    });
    for tries in 0.. {
        if world.nodes_of(tablet) == [gateway] {
            break;
        }
        assert!(tries < 50, "the tablet never dials node {gateway}");
        world.restart(tablet);
        world.set_online(tablet, true);
        world.run_for(100);
    }
}

/// A node restarts, and takes the lead back about a second later. `after_ms` after its start, the
/// tablet signs in at the third node, and the link to that from the old leader lags for `lag_ms`.
fn signs_in_as_the_lead_moves(seed: u64, after_ms: u64, lag_ms: u64) -> bool {
    let (mut world, phone, tablet) = ada(seed, Setup::default());
    let restarted = leader(&world, 1);
    world.kill_node(restarted);
    world.run_for(5_000);
    let stand_in = leader(&world, restarted % 3 + 1);
    let gateway = 6 - restarted - stand_in;

    dial(&mut world, tablet, gateway);
    world.start_node(restarted);
    world.run_for(after_ms);

    // The lag is too short for any node to think that another has failed.
    world.set_blocked(stand_in, gateway, lag_ms > 0);
    world.after(lag_ms, World::heal);
    world.release();
    world.run_for(130);
    world.change(&[phone], Command::Rotate);
    stays_behind(&mut world, phone, tablet)
}

fn seeds_behind_as_the_lead_moves(lag_ms: u64) -> Vec<u64> {
    let behind = |&seed: &u64| {
        (900..1_400).step_by(50).any(|after_ms| signs_in_as_the_lead_moves(seed, after_ms, lag_ms))
    };
    (1..=SEEDS).filter(behind).collect()
}

#[test]
fn a_change_that_overtakes_the_answer_to_a_sign_in_reaches_the_device() {
    assert_eq!(seeds_behind_as_the_lead_moves(200), [0; 0]);
}

/// The tablet signs in, and its node then misses more of the shard's changes than the others keep.
/// If `is_put_off`, the tablet's first `ChangesSince` gets through only after that, as under overload.
fn its_node_loses_track(seed: u64, is_put_off: bool) -> bool {
    let mut setup = Setup::default();
    // Stands in for the traffic that fills the default 32 MiB.
    setup.limits.ring_bytes = 64;
    let (mut world, phone, tablet) = ada(seed, setup);
    world.config(tablet).failover = Failover::Background;
    world.restart(tablet);
    world.set_online(tablet, false);
    world.filter(move |who, frame| match frame {
        // It would move the tablet to another node.
        Frame::Down(FromNode::Notice(Notice::Avoid(_)), _) if who == tablet => Verdict::Drop,
        Frame::Up(call) if is_put_off && who == tablet => {
            if matches!(call.request, Request::ChangesSince { .. }) {
                Verdict::Hold
            } else {
                Verdict::Pass
            }
        }
        _ => Verdict::Pass,
    });
    world.set_online(tablet, true);
    world.run_for(100);
    let gateway = world.nodes_of(tablet)[0];

    world.partition(&[gateway]);
    world.change(&[phone], Command::Rotate);
    world.run_for(300);
    world.node_ids().into_iter().for_each(|peer| world.reset_link(gateway, peer));
    world.heal();
    world.run_for(1_000);
    assert_eq!(world.nodes_of(tablet), [gateway]);
    world.release();
    stays_behind(&mut world, phone, tablet)
}

#[test]
fn a_change_that_its_node_missed_before_its_first_catch_up_reaches_the_device() {
    let behind: Vec<_> = (1..=SEEDS).filter(|&seed| its_node_loses_track(seed, true)).collect();
    assert_eq!(behind, [0; 0]);
}

#[test]
fn control_after_its_first_catch_up_it_does() {
    let behind: Vec<_> = (1..=SEEDS).filter(|&seed| its_node_loses_track(seed, false)).collect();
    assert_eq!(behind, [0; 0]);
}

/// Whether the tablet is never told of a link that waits for its signature. If `has_gap`, its node
/// misses that change, and tells the tablet to catch up.
fn is_not_asked_to_sign(seed: u64, has_gap: bool) -> bool {
    let mut setup = Setup::default();
    setup.limits.ring_bytes = 64;
    let (mut world, phone, tablet) = ada(seed, setup);
    // With three devices, a link needs two signatures.
    let laptop = world.link(&[phone]);
    world.crash(laptop);
    world.config(tablet).failover = Failover::Background;
    world.restart(tablet);
    world.set_online(tablet, true);
    world.run_for(100);
    let (gateway, code) = (world.nodes_of(tablet)[0], world.offer("ada").1);

    world.filter(move |who, frame| match frame {
        Frame::Down(FromNode::Notice(Notice::Avoid(_)), _) if who == tablet => Verdict::Drop,
        _ => Verdict::Pass,
    });
    if has_gap {
        world.partition(&[gateway]);
    }
    assert!(matches!(world.change(&[phone], Command::Approve { code }), ChangeStatus::Pending(_)));
    world.run_for(300);
    world.node_ids().into_iter().for_each(|peer| world.reset_link(gateway, peer));
    world.heal();
    world.run_for(30_000);
    !world.events(tablet).iter().any(|event| matches!(event, Event::Proposal(_)))
}

#[test]
fn a_proposal_that_its_node_missed_reaches_the_device() {
    let untold: Vec<_> = (1..=SEEDS).filter(|&seed| is_not_asked_to_sign(seed, true)).collect();
    assert_eq!(untold, [0; 0]);
}

#[test]
fn control_one_that_it_did_not_miss_does() {
    let untold: Vec<_> = (1..=SEEDS).filter(|&seed| is_not_asked_to_sign(seed, false)).collect();
    assert_eq!(untold, [0; 0]);
}

/// The tablet's sign-in is at its node when that is cut off, and misses a change.
fn signs_in_across_a_gap(seed: u64, after_ms: u64, cut_ms: u64) -> bool {
    let mut setup = Setup::default();
    setup.limits.ring_bytes = 64;
    let (mut world, phone, tablet) = ada(seed, setup);
    world.config(tablet).failover = Failover::Background;
    let avoid = move |who, frame: &Frame<'_>| {
        who == tablet && matches!(frame, Frame::Down(FromNode::Notice(Notice::Avoid(_)), _))
    };
    world.filter(move |who, frame| match frame {
        Frame::Up(call) if who == tablet && matches!(call.request, Request::SignIn(_)) => {
            Verdict::Hold
        }
        _ => Verdict::Pass,
    });
    world.restart(tablet);
    world.set_online(tablet, true);
    world.run_for(100);
    let gateway = world.nodes_of(tablet)[0];
    world.release();
    world.filter(move |who, frame| if avoid(who, &frame) { Verdict::Drop } else { Verdict::Pass });
    world.run_for(after_ms);
    world.partition(&[gateway]);
    let rotation = world.start(phone, Command::Rotate);
    world.run_for(cut_ms);
    world.node_ids().into_iter().for_each(|peer| world.reset_link(gateway, peer));
    world.heal();
    _ = world.finish(rotation);
    stays_behind(&mut world, phone, tablet)
}

#[test]
fn a_change_that_its_node_missed_during_the_sign_in_reaches_the_device() {
    for (seed, after_ms) in (1..=SEEDS).flat_map(|seed| (0..8).map(move |ms| (seed, ms))) {
        for cut_ms in [30, 300, 3_000] {
            assert!(!signs_in_across_a_gap(seed, after_ms, cut_ms), "{seed} {after_ms} {cut_ms}");
        }
    }
}

/// The old leader's answer to the sign-in lags. Meanwhile the tablet's node misses a change under the
/// new leader, and hears of the gap.
fn hears_of_a_gap_before_the_answer(seed: u64, after_ms: u64) -> bool {
    let mut setup = Setup::default();
    setup.limits.ring_bytes = 64;
    let (mut world, phone, tablet) = ada(seed, setup);
    world.config(tablet).failover = Failover::Background;
    let restarted = leader(&world, 1);
    world.kill_node(restarted);
    world.run_for(5_000);
    let stand_in = leader(&world, restarted % 3 + 1);
    let gateway = 6 - restarted - stand_in;
    dial(&mut world, tablet, gateway);
    world.start_node(restarted);
    world.run_for(after_ms);

    world.set_blocked(stand_in, gateway, true);
    world.release();
    world.filter(move |who, frame| match frame {
        Frame::Down(FromNode::Notice(Notice::Avoid(_) | Notice::GoAway), _) if who == tablet => {
            Verdict::Drop
        }
        _ => Verdict::Pass,
    });
    world.run_for(5);
    world.set_blocked(restarted, gateway, true);
    let rotation = world.start(phone, Command::Rotate);
    world.run_for(60);
    world.set_blocked(restarted, gateway, false);
    world.run_for(150);
    world.heal();
    _ = world.finish(rotation);
    stays_behind(&mut world, phone, tablet)
}

#[test]
fn a_gap_that_overtakes_the_answer_to_a_sign_in_is_not_forgotten() {
    for seed in 1..=SEEDS {
        for after_ms in (900..1_400).step_by(50) {
            assert!(!hears_of_a_gap_before_the_answer(seed, after_ms), "{seed} {after_ms}");
        }
    }
}
