//! A standby takes over from a node that has failed, and its device asks what has changed only later.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use lanternpost_client::SyncState;
use lanternpost_sim::{Frame, Setup, Verdict, Who, World};
use lanternpost_wire::{Answer, FromNode, NodeId, Notice, Request};

/// Counts the questions of what has changed.
fn count_questions(world: &mut World) -> Rc<Cell<usize>> {
    let questions = Rc::new(Cell::new(0));
    let counted = questions.clone();
    world.filter(move |_, frame| {
        if let Frame::Up(call) = frame {
            counted.set(
                counted.get() + usize::from(matches!(call.request, Request::ChangesSince { .. })),
            );
        }
        Verdict::Pass
    });
    questions
}

/// After `fault`, among 1,500 idle devices on nodes whose work takes time: the longest that one of 100
/// messages takes to show, and how many devices have asked what has changed by then.
fn stall_in_a_crowd(fault: fn(&mut World)) -> (u64, usize) {
    let mut world = World::with(1, Setup { shards: 16, workers: 1, ..Setup::default() });
    let pair = |number| {
        let [from, to] = ["from", "to"].map(|end| world.sign_up(&format!("{end}{number}")).0);
        world.say(from, &format!("@to{number}"), "before");
        (0..15).for_each(|nth| drop(world.sign_up(&format!("idle{number}x{nth}"))));
        (from, to)
    };
    let pairs: Vec<_> = (0..100).map(pair).collect();
    world.run_for(15_000);
    world.node_ids().into_iter().for_each(|node| world.set_cpu(node, Some(0.5)));
    let questions = count_questions(&mut world);
    fault(&mut world);
    let (mut unshown, mut longest_ms) = (Vec::<(Who, u64)>::new(), 0);
    for number in 0..2_000 {
        match pairs.get(number) {
            Some((from, to)) => {
                world.start_send(*from, &format!("@to{number}"), "after");
                unshown.push((*to, world.now_ms()));
            }
            None if unshown.is_empty() => break,
            None => {}
        }
        world.run_for(5);
        longest_ms = unshown.first().map_or(0, |(_, ms)| world.now_ms() - ms).max(longest_ms);
        unshown.retain(|(to, _)| world.shown(*to).len() < 2);
    }
    println!("{longest_ms} ms, {} questions", questions.get());
    (longest_ms, questions.get())
}

#[test]
fn messages_do_not_wait_for_the_idle_devices_of_a_node_that_is_killed() {
    let (stall_ms, questions) = stall_in_a_crowd(|world| world.kill_node(1));
    assert!(stall_ms < 150 && questions < 100, "{stall_ms} ms, {questions} questions");
}

#[test]
fn messages_do_not_wait_for_the_idle_devices_of_a_node_that_freezes() {
    let (stall_ms, questions) = stall_in_a_crowd(|world| world.set_frozen(1, true));
    assert!(stall_ms < 400 && questions < 100, "{stall_ms} ms, {questions} questions");
}

/// Bob's standby tells him to wait for 5 s. The count is of the calls that he makes from then on,
/// but for pings and for asking it to take over.
fn resting_reader(seed: u64) -> (World, [Who; 2], Rc<Cell<usize>>) {
    resting_reader_in(World::new(seed, 5))
}

fn resting_reader_in(mut world: World) -> (World, [Who; 2], Rc<Cell<usize>>) {
    let people @ [ada, bob] = ["ada", "bob"].map(|name| world.sign_up(name).0);
    world.say(ada, "@bob", "before");
    world.run_for(15_000);
    let calls = Rc::new(Cell::new(0));
    let counted = calls.clone();
    world.filter(move |who, frame| {
        match frame {
            _ if who != bob => {}
            Frame::Down(FromNode::Notice(Notice::TakenOver { wait_ms }), _) => *wait_ms = 5_000,
            Frame::Up(call) if !matches!(call.request, Request::Ping | Request::TakeOver) => {
                counted.update(|count| count + 1);
            }
            _ => {}
        }
        Verdict::Pass
    });
    (world, people, calls)
}

fn is_current(world: &mut World, who: Who) -> bool {
    world.with_device(who, |device, _| device.state().is_current()) == Some(true)
}

#[test]
fn a_device_shows_what_its_standby_pushes_and_is_current_only_once_it_has_asked() {
    let faults: [fn(&mut World, Who, NodeId); 3] = [
        |world, _, node| world.kill_node(node),
        |world, _, node| world.set_frozen(node, true),
        World::disconnect_from,
    ];
    for (seed, fault) in (0..12).zip(faults.into_iter().cycle()) {
        let (mut world, [ada, bob], calls) = resting_reader(seed);
        let node = world.nodes_of(bob)[0];
        fault(&mut world, bob, node);
        world.say(ada, "@bob", "at once");
        world.run_for(1_000);
        world.say(ada, "@bob", "later");
        world.run_for(50);
        assert_eq!(world.shown(bob), ["before", "at once", "later"], "seed {seed}");
        assert_eq!((calls.get(), is_current(&mut world, bob)), (0, false), "seed {seed}");
        world.run_for(5_000);
        assert!(is_current(&mut world, bob), "seed {seed}");
    }
}

#[test]
fn a_resting_device_that_has_something_to_send_waits_no_longer() {
    let (mut world, [_, bob], _) = resting_reader(1);
    world.kill_node(world.nodes_of(bob)[0]);
    world.run_for(1_000);
    let began_ms = world.now_ms();
    world.say(bob, "@ada", "answer");
    assert!(world.now_ms() < began_ms + 100);
}

#[test]
fn a_device_that_rests_on_its_standby_says_so_and_is_not_offline() {
    let (mut world, [_, bob], _) = resting_reader(1);
    world.kill_node(world.nodes_of(bob)[0]);
    world.run_for(3_000);
    assert_eq!(world.with_device(bob, |device, _| device.state()), Some(SyncState::Resting));
}

/// A round waits for every node, so one that has just frozen shows whether the sender waits for a round.
#[test]
fn a_sender_does_not_wait_for_the_rounds_of_a_crowd() {
    let is_quick_beside = |frozen: NodeId| {
        let mut setup = Setup { nodes: 8, ..Setup::default() };
        setup.limits.round_questions_per_s = 0;
        let (mut world, [_, bob], _) = resting_reader_in(World::with(1, setup));
        world.say(bob, "@ada", "first");
        let own = world.nodes_of(bob);
        if own.contains(&frozen) {
            return false;
        }
        world.kill_node(own[0]);
        world.run_for(1_000);
        world.set_frozen(frozen, true);
        let ticket = world.start_send(bob, "@ada", "answer");
        let began_ms = world.now_ms();
        let is_ok = world.finish(ticket).is_ok();
        is_ok && world.now_ms() < began_ms + 100
    };
    // Some of them have no replica that the send needs.
    assert!((1..=8).any(is_quick_beside));
}

#[test]
fn idle_standbys_take_over_in_turn_and_one_with_news_does_not_wait_for_that() {
    let mut setup = Setup { shards: 4, workers: 1, ..Setup::default() };
    // A node then tells 32 a second.
    setup.limits.moves_per_s = 1;
    let mut world = World::with(1, setup);
    let all = Vec::from_iter((0..120).map(|nth| world.sign_up(&format!("user{nth}")).0));
    world.run_for(15_000);
    let nth = (1..).find(|nth| world.nodes_of(all[*nth])[0] != world.nodes_of(all[0])[0]).unwrap();
    let (reader, node) = (all[nth], world.nodes_of(all[nth])[0]);
    let crowd = Vec::from_iter(all.iter().copied().filter(|it| world.nodes_of(*it)[0] == node));
    world.say(all[0], &format!("@user{nth}"), "before");
    world.run_for(5_000);
    let told = Rc::new(Cell::new(0));
    let counted = told.clone();
    let events = Rc::new(RefCell::new(Vec::new()));
    let noted = events.clone();
    world.filter(move |who, frame| {
        match frame {
            Frame::Down(FromNode::Notice(Notice::TakenOver { .. }), _) => {
                counted.update(|count| count + 1);
                noted.borrow_mut().push((who, "told"));
            }
            Frame::Up(call) if call.request == Request::Ping => {
                noted.borrow_mut().push((who, "pinged"));
            }
            _ => {}
        }
        Verdict::Pass
    });
    world.set_frozen(node, true);
    // So long a node with a crowd is only doubted.
    world.run_for(2_000);
    assert_eq!(told.get(), 0);
    assert!(world.run_until(1_000, |_| told.get() > 0));
    world.start_send(all[0], &format!("@user{nth}"), "after");
    assert!(world.run_until(100, |world| world.shown(reader).len() == 2));
    assert!(2 * told.get() < crowd.len(), "{} of {}", told.get(), crowd.len());
    world.run_for(3_000);
    // A device whose own ping falls into the freeze may have found another node before its turn.
    let events = events.take();
    let (in_turn, early): (Vec<_>, Vec<_>) =
        crowd.into_iter().partition(|who| events.contains(&(*who, "told")));
    assert_eq!(told.get(), in_turn.len());
    for who in early {
        assert!(events.contains(&(who, "pinged")) && is_current(&mut world, who));
        assert!(!world.nodes_of(who).contains(&node));
    }
}

#[test]
fn devices_that_lose_their_standbys_together_do_not_ping_together() {
    let mut world = World::with(1, Setup { shards: 4, ..Setup::default() });
    let all = Vec::from_iter((0..60).map(|nth| world.sign_up(&format!("user{nth}")).0));
    world.run_for(20_000);
    let node = world.nodes_of(all[0])[1];
    let crowd = all.iter().filter(|it| world.nodes_of(**it).get(1) == Some(&node)).count();
    let pings = Rc::new(Cell::new(0));
    let counted = pings.clone();
    world.filter(move |_, frame| {
        if matches!(frame, Frame::Up(call) if call.request == Request::Ping) {
            counted.update(|count| count + 1);
        }
        Verdict::Pass
    });
    world.kill_node(node);
    world.run_for(50);
    assert!(3 * pings.get() < crowd, "{} of {crowd}", pings.get());
}

#[test]
fn a_sender_on_a_busy_standby_is_saved_within_25_ms() {
    let mut setup = Setup { nodes: 5, ..Setup::default() };
    setup.limits.round_questions_per_s = 0;
    let (mut world, [_, bob], _) = resting_reader_in(World::with(1, setup));
    world.say(bob, "@ada", "first");
    world.kill_node(world.nodes_of(bob)[0]);
    world.run_for(1_000);
    let began_ms = world.now_ms();
    world.say(bob, "@ada", "answer");
    assert!(world.now_ms() < began_ms + 25, "{} ms", world.now_ms() - began_ms);
}

/// Makes 400 idle devices, and returns those of them that are on node 1.
fn crowd_on_first_node(setup: Setup, fronts: usize) -> (World, Vec<Who>) {
    let mut world = World::with(1, Setup { shards: 6, workers: 1, ..setup });
    world.run_for(10_000);
    (0..fronts).for_each(|_| _ = world.start_front());
    // Nodes say what they would if they had 80,000 connections.
    world.filter(|_, frame| {
        if let Frame::Down(
            FromNode::Answer { result: Ok(Answer::StandingBy { spread_ms }), .. },
            _,
        ) = frame
        {
            *spread_ms = 80_000;
        }
        Verdict::Pass
    });
    let mut all = Vec::from_iter((0..400).map(|nth| world.sign_up(&format!("user{nth}")).0));
    world.run_for(15_000);
    all.retain(|who| world.nodes_of(*who)[0] == 1);
    (world, all)
}

fn count_calls(world: &mut World, is_meant: fn(&Request) -> bool) -> Rc<Cell<usize>> {
    let calls = Rc::new(Cell::new(0));
    let counted = calls.clone();
    world.filter(move |_, frame| {
        if matches!(frame, Frame::Up(call) if is_meant(&call.request)) {
            counted.update(|count| count + 1);
        }
        Verdict::Pass
    });
    calls
}

#[test]
fn a_crowd_whose_front_says_that_its_node_has_died_waits_to_be_taken_over() {
    let mut setup = Setup::default();
    // A node then tells 64 a second.
    setup.limits.moves_per_s = 2;
    let (mut world, crowd) = crowd_on_first_node(setup, 2);
    let asked = count_calls(&mut world, |it| *it == Request::TakeOver);
    world.kill_node(1);
    world.run_for(10_000);
    assert_eq!(asked.get(), 0, "of {}", crowd.len());
    assert!(crowd.iter().all(|who| is_current(&mut world, *who)));
}

#[test]
fn a_resting_crowd_signs_in_slowly_unless_its_nodes_have_time_to_spare() {
    let (mut world, crowd) = crowd_on_first_node(Setup::default(), 0);
    let current = |world: &mut World| crowd.iter().filter(|it| is_current(world, **it)).count();
    world.kill_node(1);
    world.run_for(1_400);
    assert_eq!(current(&mut world), 0);
    [2, 3].into_iter().for_each(|id| world.operate(id, |node| node.set_headroom(true)));
    world.run_for(1_400);
    assert_eq!(current(&mut world), crowd.len());
}

#[test]
fn the_idle_devices_of_a_node_that_stops_rest_too() {
    let (mut world, crowd) = crowd_on_first_node(Setup::default(), 0);
    let questions = count_questions(&mut world);
    world.operate_lanes(1, |node| node.step_aside(100));
    world.run_for(500);
    assert_eq!(world.node(1).map(|it| it.stats().connections), Some(0));
    assert!(3 * questions.get() < 2 * crowd.len(), "{} of {}", questions.get(), crowd.len());
}

/// Bob rests for a minute, and his home restarts meanwhile. The nodes are that and his standby's.
fn long_rest(fronts: usize) -> (World, Who, [NodeId; 2]) {
    let mut world = World::new(1, 3);
    world.run_for(10_000);
    (0..fronts).for_each(|_| _ = world.start_front());
    let bob = world.sign_up("bob").0;
    world.run_for(15_000);
    world.filter(|_, frame| {
        match frame {
            Frame::Down(FromNode::Notice(Notice::TakenOver { wait_ms }), _) => *wait_ms = 60_000,
            // His node does not know of that wait, and would end it.
            Frame::Down(FromNode::Notice(Notice::RenewCursor), _) => return Verdict::Drop,
            _ => {}
        }
        Verdict::Pass
    });
    let nodes = [0, 1].map(|nth| world.nodes_of(bob)[nth]);
    world.kill_node(nodes[0]);
    world.run_for(1_000);
    world.start_node(nodes[0]);
    (world, bob, nodes)
}

#[test]
fn a_device_whose_home_returns_while_it_rests_goes_home_afterwards() {
    let (mut world, bob, [home, standby]) = long_rest(0);
    world.run_for(55_000);
    assert_eq!(world.nodes_of(bob), [standby]);
    world.run_for(15_000);
    assert_eq!(world.nodes_of(bob)[0], home);
}

#[test]
fn a_resting_device_leaves_a_node_that_freezes_as_soon_as_an_unguarded_one_would() {
    for (fronts, within_ms) in [(2, 1_500), (0, 23_000)] {
        let (mut world, bob, [_, standby]) = long_rest(fronts);
        world.run_for(10_000);
        world.set_frozen(standby, true);
        world.let_fronts_miss(standby);
        world.run_for(within_ms);
        assert!(is_current(&mut world, bob), "{fronts} fronts");
    }
}

#[test]
fn sign_ins_that_wait_for_a_round_count_as_open_calls() {
    let mut setup = Setup { nodes: 5, workers: 1, ..Setup::default() };
    (setup.limits.round_questions_per_s, setup.limits.open_calls) = (0, 8);
    let mut world = World::with(1, setup);
    let all = Vec::from_iter((0..100).map(|nth| world.sign_up(&format!("user{nth}")).0));
    all.iter().for_each(|who| world.set_online(*who, false));
    world.run_for(1_000);
    // The first node's rounds wait for them until they count as silent.
    (2..=5).for_each(|id| world.set_frozen(id, true));
    all.iter().for_each(|who| world.set_online(*who, true));
    world.run_for(100);
    assert_eq!(world.node(1).map(|it| it.stats().open_calls), Some(8));
    (2..=4).for_each(|id| world.set_frozen(id, false));
    world.run_for(15_000);
    assert_eq!(all.iter().filter(|who| is_current(&mut world, **who)).count(), all.len());
}

#[test]
fn a_device_whose_front_alone_has_lost_its_node_fetches_what_came_while_it_waited() {
    let mut world = World::new(1, 3);
    world.run_for(10_000);
    let ada = world.sign_up("ada").0;
    (0..2).for_each(|_| _ = world.start_front());
    world.filter(|_, frame| {
        match frame {
            Frame::Down(
                FromNode::Answer { result: Ok(Answer::StandingBy { spread_ms }), .. },
                _,
            ) => *spread_ms = 80_000,
            Frame::Down(FromNode::Notice(Notice::TakenOver { wait_ms }), _) => *wait_ms = 60_000,
            _ => {}
        }
        Verdict::Pass
    });
    let bob = world.sign_up("bob").0;
    world.say(ada, "@bob", "before");
    world.run_for(15_000);
    world.let_fronts_miss(world.nodes_of(bob)[0]);
    world.run_for(1_000);
    world.say(ada, "@bob", "meanwhile");
    world.run_for(10_000);
    assert_eq!(world.shown(bob), ["before", "meanwhile"]);
}

/// So many on one node that the last of them rest for over 30 s. Those who came first are the last.
fn long_timetable() -> (World, Vec<Who>) {
    let mut world = World::with(1, Setup { shards: 1, workers: 1, ..Setup::default() });
    world.run_for(10_000);
    let all = Vec::from_iter((0..1_000).map(|nth| world.sign_up(&format!("user{nth}")).0));
    (world, all)
}

#[test]
fn a_device_whose_node_may_have_held_something_back_rests_for_under_20_s() {
    let (mut world, all) = long_timetable();
    let [reader, joined, idle, writer] = [all[0], all[1], all[2], all[999]];
    world.say(writer, "@user0", "before");
    world.run_for(20_000);
    world.filter(move |who, frame| match frame {
        Frame::Down(FromNode::Notice(Notice::Entry(_)), _) if who == reader => Verdict::Drop,
        _ => Verdict::Pass,
    });
    world.say(writer, "@user0", "held back");
    world.link(&[joined]);
    world.run_for(7_000);
    world.filter(|_, _| Verdict::Pass);
    world.kill_node(world.nodes_of(reader)[0]);
    world.run_for(20_000);
    let current = [reader, joined, idle].map(|who| is_current(&mut world, who));
    assert_eq!(current, [true, true, false]);
    assert_eq!(world.shown(reader), ["before", "held back"]);
}

#[test]
fn a_device_whose_standby_is_new_rests_for_under_20_s() {
    let (mut world, all) = long_timetable();
    world.run_for(20_000);
    all.iter().for_each(|who| world.disconnect(*who));
    world.run_for(9_000);
    world.kill_node(world.nodes_of(all[0])[0]);
    world.run_for(1_000);
    assert!(all.iter().filter(|who| is_current(&mut world, **who)).count() < 100);
    world.run_for(19_000);
    assert_eq!(all.iter().filter(|who| is_current(&mut world, **who)).count(), all.len());
}
