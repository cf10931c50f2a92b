//! A device that rests on its standby asks about a send's key while it signs in.

use std::cell::RefCell;
use std::rc::Rc;

use lanternpost_client::SendStatus;
use lanternpost_sim::{Frame, Verdict, Who, World};
use lanternpost_wire::{Body, FromNode, Notice, Request};

type Generations = Rc<RefCell<Vec<u64>>>;

/// Bob's node has died. He rests for a minute, and is pushed nothing.
fn resting(seed: u64) -> (World, [Who; 3]) {
    let mut world = World::new(seed, 5);
    let [ada, bob] = ["ada", "bob"].map(|name| world.sign_up(name).0);
    let lost = world.link(&[ada]);
    world.say(bob, "@ada", "before");
    world.run_for(15_000);
    world.filter(move |who, frame| {
        match frame {
            _ if who != bob => {}
            Frame::Down(FromNode::Notice(Notice::TakenOver { wait_ms }), _) => *wait_ms = 60_000,
            Frame::Down(FromNode::Notice(_), _) => return Verdict::Drop,
            _ => {}
        }
        Verdict::Pass
    });
    world.kill_node(world.nodes_of(bob)[0]);
    world.run_for(2_000);
    (world, [ada, lost, bob])
}

/// Notes the generation of each message that leaves `sender`, who hears of news only by asking about the
/// conversation. The answers to the calls that `is_held` picks wait.
fn watch(world: &mut World, sender: Who, is_held: fn(&Request) -> bool) -> Generations {
    let generations = Generations::default();
    let noted = generations.clone();
    world.filter(move |who, frame| match frame {
        _ if who != sender => Verdict::Pass,
        Frame::Up(call) => {
            if let Some(Body::Message { generation, ciphertext }) =
                call.request.append().map(|it| &it.entry.body)
                && !ciphertext.is_empty()
            {
                noted.borrow_mut().push(*generation);
            }
            Verdict::Pass
        }
        Frame::Down(_, Some(Request::ChangesSince { .. }) | None) => Verdict::Drop,
        Frame::Down(_, Some(request)) if is_held(request) => Verdict::Hold,
        Frame::Down(..) => Verdict::Pass,
    });
    generations
}

#[test]
fn a_resting_device_sends_in_two_round_trips() {
    const ROUND_TRIP_MS: u64 = 100;
    for seed in 0..4 {
        let (mut world, [.., bob]) = resting(seed);
        watch(&mut world, bob, |_| false);
        world.set_round_trip(bob, ROUND_TRIP_MS);
        let began_ms = world.now_ms();
        world.say(bob, "@ada", "answer");
        assert_eq!((world.now_ms() - began_ms) / ROUND_TRIP_MS, 2, "seed {seed}");
    }
}

#[test]
fn a_sender_that_moves_straight_from_a_frozen_node_asks_ahead_too() {
    let mut world = World::new(1, 5);
    let [_, bob] = ["ada", "bob"].map(|name| world.sign_up(name).0);
    world.say(bob, "@ada", "before");
    world.run_for(15_000);
    let are_opens = Rc::new(RefCell::new(Vec::new()));
    let noted = are_opens.clone();
    world.filter(move |who, frame| {
        if let Frame::Up(call) = frame
            && who == bob
            && matches!(call.request, Request::Open(_) | Request::SignIn(_))
        {
            noted.borrow_mut().push(matches!(call.request, Request::Open(_)));
        }
        Verdict::Pass
    });
    world.set_frozen(world.nodes_of(bob)[0], true);
    world.say(bob, "@ada", "answer");
    assert_eq!(are_opens.borrow()[..2], [true, false]);
}

/// The generations under which bob sends, when ada has removed a device before he begins or while
/// his welcome is late.
fn generations_after_a_removal(seed: u64, is_removed_first: bool) -> Vec<u64> {
    let (mut world, [ada, lost, bob]) = resting(seed);
    if is_removed_first {
        world.remove(&[ada, lost], lost);
    }
    let generations = watch(&mut world, bob, |it| matches!(it, Request::SignIn(_)));
    let send = world.start_send(bob, "@ada", "answer");
    world.run_for(50);
    if !is_removed_first {
        world.remove(&[ada, lost], lost);
        world.run_for(600);
    }
    world.release();
    let later = watch(&mut world, bob, |_| false);
    assert_eq!(world.finish_send(send).status, SendStatus::Saved);
    [generations.take(), later.take()].concat()
}

#[test]
fn no_message_leaves_under_a_key_that_was_replaced_during_the_rest_or_a_slow_sign_in() {
    for seed in 0..8 {
        let generations = generations_after_a_removal(seed, seed % 2 == 0);
        assert!(generations.iter().min() > Some(&1), "seed {seed}: {generations:?}");
    }
}
