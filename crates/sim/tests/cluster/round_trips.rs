//! How many times a returning device waits for its node. On a phone each wait can be 100 ms.

use std::cell::Cell;
use std::rc::Rc;

use lanternpost_client::{ChatCommand, ChatRef};
use lanternpost_sim::{Frame, Setup, Verdict, World};
use lanternpost_wire::{FromNode, Notice, Request};

/// TCP and TLS, which the simulator leaves out. The server's tests count those on real sockets.
const TO_OPEN: usize = 2;

#[test]
fn a_short_backlog_is_shown_within_three_round_trips_of_dialling() {
    let mut world = World::new(1, 3);
    let [ada, bob, cy] = ["ada", "bob", "cy"].map(|name| world.sign_up(name).0);
    let say = |world: &mut World, text| [bob, cy].map(|who| world.say(who, "@ada", text));
    say(&mut world, "hello");
    world.run_for(5_000);
    world.set_online(ada, false);
    say(&mut world, "while away");
    world.run_for(5_000);

    world.set_online(ada, true);
    let mut round_trips = TO_OPEN;
    while world.shown(ada).len() < 4 && round_trips < 20 {
        world.filter(move |who, frame| match frame {
            Frame::Up(_) if who == ada => Verdict::Hold,
            _ => Verdict::Pass,
        });
        world.run_for(40);
        if world.shown(ada).len() < 4 {
            world.release();
            round_trips += 1;
        }
    }
    println!("{round_trips} round trips");
    assert!(round_trips <= 3, "{round_trips}");
}

/// With an odd seed, the return is not to the account's first home.
#[test]
fn a_message_that_is_saved_at_any_moment_of_a_return_is_shown() {
    for seed in 0..4 {
        let mut world = World::with(seed, Setup { nodes: 5, shards: 8, ..Setup::default() });
        let [ada, bob] = ["ada", "bob"].map(|name| world.sign_up(name).0);
        world.say(bob, "@ada", "hello");
        world.run_for(15_000);
        world.sync(ada);
        if seed % 2 == 1 {
            world.set_reachable(world.nodes_of(ada)[0], false);
        }
        for offset_ms in 0..20 {
            world.set_online(ada, false);
            world.run_for(5_000);
            let is_signing_in = Rc::new(Cell::new(false));
            let seen = is_signing_in.clone();
            world.filter(move |who, frame| match frame {
                Frame::Up(call) if who == ada => {
                    seen.set(seen.get() || matches!(call.request, Request::SignIn(_)));
                    Verdict::Hold
                }
                _ => Verdict::Pass,
            });
            world.set_online(ada, true);
            assert!(world.run_until(10_000, |_| is_signing_in.get()));
            let text = offset_ms.to_string();
            world.after(offset_ms, World::release);
            world.run_for(6);
            world.say(bob, "@ada", &text);
            world.run_for(500);
            assert!(world.shown(ada).contains(&text), "seed {seed}, {offset_ms} ms");
            world.sync(ada);
            world.set_online(ada, false);
            world.run_for(5_000);
            world.set_online(ada, true);
            world.sync(ada);
        }
    }
}

/// How many shards each of four returns asks. Only the third has news.
fn shards_asked(inbox_bytes: usize) -> [u64; 4] {
    let mut setup = Setup { nodes: 6, shards: 32, ..Setup::default() };
    setup.limits.inbox_bytes = inbox_bytes;
    let mut world = World::with(1, setup);
    let [ada, bob] = ["ada", "bob"].map(|name| world.sign_up(name).0);
    for n in 0..400 {
        world.create_group(ada, &format!("club {n}"), &[]);
    }
    world.say(bob, "@ada", "hello");
    let mut questions_after = |texts: &[&str]| {
        let asked = |world: &World| -> u64 {
            let nodes = world.node_ids().into_iter().filter_map(|id| world.node(id));
            nodes.map(|node| node.stats().shards_asked).sum()
        };
        world.set_online(ada, false);
        texts.iter().for_each(|text| _ = world.say(bob, "@ada", text));
        world.run_for(5_000);
        let before = asked(&world);
        world.set_online(ada, true);
        world.run_for(500);
        asked(&world) - before
    };
    let asked = [&[][..], &[], &["one", "two"], &[]].map(&mut questions_after);
    assert_eq!(world.shown(ada), ["hello", "one", "two"]);
    asked
}

#[test]
fn a_return_to_its_home_asks_no_shard_unless_the_inbox_has_forgotten() {
    let [with, without] = [64 << 20, 0].map(shards_asked);
    assert!(with[1..] == [0, 0, 0] && without[2] > 0, "{with:?}, {without:?}");
}

/// How many shards a long visit asks when its node dies, and when it goes back there.
fn shards_asked_after_a_long_visit(renews: bool) -> [u64; 2] {
    let mut setup = Setup { nodes: 4, shards: 8, workers: 1, ..Setup::default() };
    // It reaches back for about two minutes of these messages.
    setup.limits.inbox_bytes = 400 << 10;
    let mut world = World::with(1, setup);
    world.run_for(10_000);
    let [ada, bob] = ["ada", "bob"].map(|name| world.sign_up(name).0);
    (0..12).for_each(|n| _ = world.create_group(ada, &format!("club {n}"), &["bob"]));
    world.filter(move |_, frame| match frame {
        Frame::Down(FromNode::Notice(Notice::RenewCursor), _) if !renews => Verdict::Drop,
        _ => Verdict::Pass,
    });
    for round in 0..55 {
        world.say(bob, &format!("club {}", round % 12), &format!("{round:01500}"));
        world.run_for(4_000);
    }
    world.set_online(bob, false);
    world.run_for(100);
    let is_home = |id: &_| world.node(*id).is_some_and(|it| it.stats().accounts_online == 1);
    let home = world.node_ids().into_iter().find(is_home).expect("it is online");
    let asked = |world: &World| -> u64 {
        let nodes = world.node_ids().into_iter().filter(|id| *id != home);
        nodes.filter_map(|id| world.node(id)).map(|node| node.stats().shards_asked).sum()
    };
    let before = asked(&world);
    world.kill_node(home);
    world.run_for(1_000);
    world.sync(ada);
    assert_eq!(world.shown(ada).len(), 55);
    let at_death = asked(&world) - before;

    world.set_online(bob, true);
    (0..12).for_each(|n| _ = world.say(bob, &format!("club {n}"), "meanwhile"));
    world.set_online(bob, false);
    world.start_node(home);
    let stats = |world: &World| world.node(home).expect("it runs").stats();
    assert!(world.run_until(60_000, |world| stats(world).accounts_online == 1));
    world.sync(ada);
    [at_death, stats(&world).shards_asked]
}

#[test]
fn a_long_visit_renews_its_cursor_and_so_is_answered_by_an_inbox_when_it_moves() {
    let [with, without] = [true, false].map(shards_asked_after_a_long_visit);
    // The dead node's two shards are asked while they have no leader.
    assert!(
        with[0] <= 2 && with[1] == 0 && without.iter().all(|it| *it > 4),
        "{with:?}, {without:?}"
    );
}

#[test]
fn a_group_that_was_left_many_devices_ago_is_proved_in_two_round_trips() {
    const DEVICES: usize = 12;
    let mut world = World::new(1, 3);
    let [ada, mut bob] = ["ada", "bob"].map(|name| world.sign_up(name).0);
    let chat = world.create_group(ada, "club", &["bob"]);
    world.sync(bob);
    for number in 0..2 * DEVICES {
        if number < DEVICES {
            world.say(bob, "club", "hello");
        } else if number == DEVICES {
            world.chat(bob, ChatCommand::LeaveGroup(ChatRef::Id(chat)));
        }
        let successor = world.link(&[bob]);
        world.remove(&[successor], bob);
        world.crash(std::mem::replace(&mut bob, successor));
    }
    world.crash(ada);
    world.rebuild(bob);

    let (calls, mut round_trips) = (Rc::new(Cell::new(0)), 0);
    while round_trips < 30 {
        let counted = calls.clone();
        world.filter(move |_, frame| match frame {
            Frame::Down(_, Some(Request::Proof { .. })) => {
                counted.set(counted.get() + 1);
                Verdict::Hold
            }
            _ => Verdict::Pass,
        });
        world.run_for(if round_trips == 0 { 1_500 } else { 100 });
        if world.history(bob, &chat.to_string()).len() == DEVICES {
            break;
        }
        world.release();
        round_trips += 1;
    }
    assert!(round_trips == 2 && calls.get() <= DEVICES + 2, "{round_trips}, {calls:?}");
}

/// The packets between nodes for each of ten returns to news, beyond the idle cluster's own.
fn packets_for_a_return(round_questions_per_s: u32) -> u64 {
    let mut setup = Setup { nodes: 6, shards: 32, ..Setup::default() };
    setup.limits.round_questions_per_s = round_questions_per_s;
    let mut world = World::with(1, setup);
    let [ada, bob, cy, dee] = ["ada", "bob", "cy", "dee"].map(|name| world.sign_up(name).0);
    let packets_while = |world: &mut World, is_online| {
        let before = world.urgent_frames();
        world.set_online(ada, is_online);
        world.run_for(400);
        world.urgent_frames() - before
    };
    let (mut idle, mut returning) = (0, 0);
    for visit in 0..=10 {
        world.set_online(ada, false);
        let _ = [bob, cy, dee].map(|who| world.say(who, "@ada", "news"));
        world.run_for(1_000);
        let [shared, used] = [false, true].map(|is_online| packets_while(&mut world, is_online));
        if visit > 0 {
            (idle, returning) = (idle + shared, returning + used);
        }
    }
    assert_eq!(world.shown(ada).len(), 11 * 3);
    returning.saturating_sub(idle) / 10
}

#[test]
fn a_return_to_a_busy_gateway_costs_no_packets_between_nodes() {
    let [quiet, busy] = [500, 0].map(packets_for_a_return);
    assert!(quiet >= 10 && busy == 0, "{quiet}, {busy}");
}

#[test]
fn a_return_waits_for_no_node_that_holds_none_of_its_shards_and_for_no_third_replica() {
    const NODES: u16 = 9;
    // With the second, the gateway is busy, but has no crowd.
    for round_questions_per_s in [500, 4] {
        let mut setup = Setup { nodes: NODES, shards: 18, ..Setup::default() };
        setup.limits.round_questions_per_s = round_questions_per_s;
        let mut world = World::with(1, setup);
        world.run_for(10_000);
        let [ada, bob] = ["ada", "bob"].map(|name| world.sign_up(name).0);
        world.say(bob, "@ada", "hello");
        let is_prompt_beside = |frozen: &u16| {
            world.run_for(10_000);
            (0..3).for_each(|_| world.sync(ada));
            world.set_online(ada, false);
            world.say(bob, "@ada", "while away");
            let count = world.shown(ada).len();
            world.set_frozen(*frozen, true);
            world.set_online(ada, true);
            let is_prompt = world.run_until(100, |world| world.shown(ada).len() > count);
            world.set_frozen(*frozen, false);
            world.sync(ada);
            is_prompt
        };
        // It needs the leaders of its account's shard and of its conversation's.
        assert!((1..=NODES).filter(is_prompt_beside).count() >= usize::from(NODES) - 2);
    }
}

/// A barrier's frames take the place of heartbeats, so only frequent sign-ins show them.
#[test]
fn sign_ins_at_a_busy_gateway_run_no_barriers() {
    let mut setup = Setup { nodes: 3, ..Setup::default() };
    setup.limits.round_questions_per_s = 0;
    let mut world = World::with(1, setup);
    // A new cluster first hands its shards to their preferred leaders, which takes frames too.
    world.run_for(5_000);
    let people: Vec<_> = (0..20).map(|n| world.sign_up(&format!("p{n}")).0).collect();
    let [_, idle, returning] = [false, false, true].map(|is_online| {
        let before = world.urgent_frames();
        for &who in &people {
            world.set_online(who, is_online);
            world.run_for(10);
        }
        world.run_for(300);
        world.urgent_frames() - before
    });
    assert!(returning <= idle + 6, "{returning}, {idle}");
}
