//! Returning devices take turns, and each is caught up by one answer.

use std::cell::RefCell;
use std::rc::Rc;

use lanternpost_client::{ChatCommand, ChatReply, Command, SendStatus};
use lanternpost_sim::{Drag, Frame, Setup, Verdict, Who, World};
use lanternpost_wire::{Answer, Body, FromNode, Notice, Request};

#[derive(Default)]
struct Seen {
    questions: usize,
    /// Reads, checks and refusals.
    further: usize,
    in_line: Vec<Who>,
    entries: Vec<Who>,
    answered: Vec<Who>,
    removed: Vec<Who>,
    resynced: Vec<Who>,
    /// The generation of each text that has left a device.
    texts: Vec<u64>,
}

fn generation_of_text(request: &Request) -> Option<u64> {
    let Request::Append(append) = request else { return None };
    match &append.entry.body {
        Body::Message { generation, ciphertext } if !ciphertext.is_empty() => Some(*generation),
        _ => None,
    }
}

fn watch(world: &mut World) -> Rc<RefCell<Seen>> {
    let seen = Rc::new(RefCell::new(Seen::default()));
    let noted = seen.clone();
    world.filter(move |who, frame| {
        let mut seen = noted.borrow_mut();
        match frame {
            Frame::Up(call) => match call.request {
                Request::ChangesSince { .. } => seen.questions += 1,
                Request::Read(_) | Request::Check { .. } => seen.further += 1,
                _ => seen.texts.extend(generation_of_text(&call.request)),
            },
            Frame::Down(FromNode::Answer { result: Err(_), .. }, _) => seen.further += 1,
            Frame::Down(FromNode::Answer { result: Ok(Answer::ChangesSince(moved)), .. }, _) => {
                seen.answered.push(who);
                seen.entries.extend(moved.backlog.iter().map(|_| who))
            }
            Frame::Down(FromNode::Notice(Notice::Entry(_)), _) => seen.entries.push(who),
            Frame::Down(FromNode::Notice(Notice::Queued { .. }), _) => seen.in_line.push(who),
            Frame::Down(FromNode::Notice(Notice::Out), _) => seen.removed.push(who),
            Frame::Down(FromNode::Notice(Notice::Resync), _) => seen.resynced.push(who),
            Frame::Down(..) => {}
        }
        Verdict::Pass
    });
    seen
}

/// It keeps no backlog in memory for long.
fn one_node() -> World {
    one_node_with(Setup::default().workers)
}

fn one_node_with(workers: usize) -> World {
    let mut setup = Setup { nodes: 1, workers, ..Default::default() };
    (setup.tuning.flush_every_ms, setup.tuning.recent_history_bytes) = (500, 0);
    setup.limits.inbox_bytes = 0;
    World::with(1, setup)
}

/// A crowd that has each been written to while away, and whose one node now reads slowly.
fn crowd_away(world: &mut World, writer: Who) -> Vec<Who> {
    let crowd = Vec::from_iter((0..60).map(|at| world.sign_up(&format!("user{at}")).0));
    let greet = |world: &mut World, text| {
        (0..crowd.len()).for_each(|at| _ = world.say(writer, &format!("@user{at}"), text));
        world.run_for(1_000);
    };
    greet(world, "hello");
    crowd.iter().for_each(|who| world.sync(*who));
    crowd.iter().for_each(|who| world.set_online(*who, false));
    greet(world, "while away");
    world.set_drag(1, Drag { read_ms: 600, ..Drag::default() });
    crowd
}

#[test]
fn a_crowd_waits_in_line_and_each_asks_once() {
    let mut world = one_node();
    let writer = world.sign_up("writer").0;
    let crowd = crowd_away(&mut world, writer);
    let (seen, dials) = (watch(&mut world), world.dials());
    crowd.iter().for_each(|who| world.set_online(*who, true));
    world.run_for(1_000);
    let last = *seen.borrow().in_line.last().expect("some are told to wait");
    let at = crowd.iter().position(|who| *who == last).unwrap();
    world.say(writer, &format!("@user{at}"), "while in line");
    world.run_for(100);
    assert!(!seen.borrow().entries.contains(&last), "its turn brings that for less");

    world.run_for(15_000);
    assert!(crowd.iter().all(|who| world.shown(*who)[..2] == ["hello", "while away"]));
    assert_eq!(world.shown(last), ["hello", "while away", "while in line"]);
    let seen = seen.borrow();
    assert_eq!([seen.questions, seen.further, world.dials() - dials], [60, 0, 60]);
}

#[test]
fn a_device_that_the_inbox_can_answer_passes_a_line_of_those_that_need_shards() {
    let mut setup = Setup { nodes: 1, ..Default::default() };
    (setup.tuning.flush_every_ms, setup.tuning.recent_history_bytes) = (500, 0);
    let mut world = World::with(1, setup);
    let [writer, ada] = ["writer", "ada"].map(|name| world.sign_up(name).0);
    world.say(writer, "@ada", "hello");
    let crowd = crowd_away(&mut world, writer);
    // The inbox forgets all, so only cursors from after this are of use.
    world.set_drag(1, Drag::default());
    world.kill_node(1);
    world.start_node(1);
    world.run_for(10_000);
    world.sync(ada);
    world.set_online(ada, false);
    world.say(writer, "@ada", "while away");
    world.set_drag(1, Drag { read_ms: 1_900, ..Drag::default() });
    let seen = watch(&mut world);
    crowd.iter().for_each(|who| world.set_online(*who, true));
    assert!(world.run_until(20_000, |_| seen.borrow().in_line.len() > 20));

    world.set_online(ada, true);
    world.run_for(200);
    assert_eq!(world.shown(ada), ["hello", "while away"]);
    assert!(seen.borrow().answered.len() < 20, "the line has gone");
}

#[test]
fn a_device_whose_question_is_voided_in_line_does_not_line_up_again() {
    // Each core has a line of its own, and a dozen devices need not fill ada's.
    let mut world = one_node_with(1);
    let [writer, ada] = ["writer", "ada"].map(|name| world.sign_up(name).0);
    let crowd = crowd_away(&mut world, writer);
    world.set_drag(1, Drag { read_ms: 1_900, ..Drag::default() });
    let seen = watch(&mut world);
    crowd[..12].iter().for_each(|who| world.set_online(*who, true));
    world.run_for(100);
    world.start(ada, Command::Sync);
    world.run_for(100);
    // A session is told to resync when its account begins to use a further shard.
    for n in (0..20).take_while(|_| !seen.borrow().resynced.contains(&ada)) {
        world.create_group(writer, &format!("club {n}"), &["ada"]);
        world.run_for(100);
    }
    let answers = || seen.borrow().answered.iter().filter(|it| **it == ada).count();
    assert!(seen.borrow().resynced.contains(&ada) && answers() == 0, "it still waits");
    crowd[12..].iter().for_each(|who| world.set_online(*who, true));

    let in_line = |world: &World| world.node(1).unwrap().stats().in_line;
    assert!(world.run_until(60_000, |_| answers() == 1));
    let ahead = in_line(&world);
    assert!(world.run_until(60_000, |_| answers() == 2));
    assert!(in_line(&world) > 0, "it has waited for all {ahead} others");
}

#[test]
fn a_device_that_is_removed_while_it_waits_in_line_gets_no_entry() {
    let mut world = one_node();
    let [writer, phone] = ["writer", "ada"].map(|name| world.sign_up(name).0);
    let [laptop, stolen] = [(); 2].map(|()| world.link(&[phone]));
    world.say(writer, "@ada", "hello");
    world.sync(stolen);
    world.set_online(stolen, false);
    world.config(stolen).ignore_removal = true;
    world.say(writer, "@ada", "while away");
    let crowd = crowd_away(&mut world, writer);
    let seen = watch(&mut world);
    crowd.iter().for_each(|who| world.set_online(*who, true));
    world.run_for(100);
    world.restart(stolen);
    assert!(world.run_until(2_000, |_| seen.borrow().in_line.contains(&stolen)));

    world.remove(&[phone, laptop], stolen);
    assert_eq!(world.shown(stolen), ["hello"], "the removal did not wait in line");
    assert!(world.run_until(100, |_| seen.borrow().removed.contains(&stolen)));
    assert!(!seen.borrow().answered.contains(&stolen), "it is told before its turn");
    world.run_for(15_000);
    assert!(!seen.borrow().entries.contains(&stolen));
}

#[test]
fn idle_nodes_that_are_far_apart_keep_no_long_line() {
    crowd_returns_to_distant_nodes(|world| {
        world.node_ids().into_iter().for_each(|node| world.kill_node(node));
        world.node_ids().into_iter().for_each(|node| world.start_node(node));
    });
}

#[test]
fn idle_nodes_whose_links_have_grown_long_keep_no_long_line() {
    crowd_returns_to_distant_nodes(|_| {});
}

fn crowd_returns_to_distant_nodes(once_distant: fn(&mut World)) {
    let mut world = World::new(1, 3);
    let crowd = Vec::from_iter((0..300).map(|at| world.sign_up(&format!("user{at}")).0));
    crowd[1..].iter().for_each(|who| world.set_online(*who, false));
    (1..crowd.len()).for_each(|at| _ = world.say(crowd[0], &format!("@user{at}"), "hello"));
    for node in world.node_ids() {
        world.set_drag(node, Drag { delay_ms: 300, ..Drag::default() });
    }
    once_distant(&mut world);
    world.run_for(5_000);
    let seen = watch(&mut world);
    crowd.iter().for_each(|who| world.set_online(*who, true));
    world.run_for(15_000);
    let seen = seen.borrow();
    let waiting = seen.in_line.iter().filter(|who| !seen.answered.contains(who)).count();
    assert!(waiting == 0, "{waiting} still wait in line");
    drop(seen);
    let all_show = |world: &mut World| crowd[1..].iter().all(|who| world.shown(*who) == ["hello"]);
    assert!(world.run_until(5_000, all_show));
}

/// Has `ask` put `who` at the end of a line that lasts for over 15 s.
fn join_long_line(world: &mut World, who: Who, ask: fn(&mut World, Who)) -> Rc<RefCell<Seen>> {
    let writer = world.sign_up("writer").0;
    let crowd = crowd_away(world, writer);
    world.set_drag(1, Drag { read_ms: 1_900, ..Drag::default() });
    let seen = watch(world);
    crowd.iter().for_each(|who| world.set_online(*who, true));
    world.run_for(100);
    ask(world, who);
    assert!(world.run_until(2_000, |_| seen.borrow().in_line.contains(&who)));
    seen
}

#[test]
fn a_device_in_line_sends_nothing_under_a_key_that_has_gone_stale() {
    let ways: [fn(&mut World, Who); 2] =
        [|world, bob| _ = world.start(bob, Command::Sync), World::disconnect];
    for ask in ways {
        let mut world = one_node();
        let [bob, phone] = ["bob", "ada"].map(|name| world.sign_up(name).0);
        let [laptop, stolen] = [(); 2].map(|()| world.link(&[phone]));
        world.say(bob, "@ada", "hello");
        let seen = join_long_line(&mut world, bob, ask);
        world.remove(&[phone, laptop], stolen);
        world.run_for(11_000);
        assert!(!seen.borrow().answered.contains(&bob), "it still waits");
        world.timeout_ms = 60_000;
        world.say(bob, "@ada", "later");
        assert_eq!(seen.borrow().texts, [2]);
    }
}

#[test]
fn a_device_in_line_does_not_count_on_pushes_for_its_chat_with_itself() {
    let mut world = one_node();
    let phone = world.sign_up("ada").0;
    let laptop = world.link(&[phone]);
    world.say(laptop, "@ada", "first");
    let seen = join_long_line(&mut world, phone, World::disconnect);
    for text in ["second", "third"] {
        world.say(laptop, "@ada", text);
        let read = world.chat(phone, ChatCommand::ReadOwnChat { anew: false });
        assert!(matches!(read, ChatReply::OwnChat(read) if read.is_current));
        assert_eq!(world.shown(phone).last().unwrap(), text);
    }
    assert!(!seen.borrow().answered.contains(&phone), "it still waits");
}

#[test]
fn a_returning_device_asks_for_a_key_first_unless_that_conversation_is_current() {
    for (hears_heads, to, is_stale) in
        [(false, "@ada", true), (true, "@ada", true), (true, "@cy", false)]
    {
        let mut world = World::new(1, 3);
        let [bob, phone, _] = ["bob", "ada", "cy"].map(|name| world.sign_up(name).0);
        let [laptop, stolen] = [(); 2].map(|()| world.link(&[phone]));
        let _ = ["@ada", "@cy"].map(|to| world.say(bob, to, "hello"));
        world.sync(bob);
        world.set_online(bob, false);
        world.remove(&[phone, laptop], stolen);
        world.run_for(5_000);

        let calls = Rc::new(RefCell::new(Vec::new()));
        let noted = calls.clone();
        world.filter(move |who, frame| match frame {
            Frame::Up(call) if who == bob => {
                noted.borrow_mut().push(call.request.clone());
                Verdict::Pass
            }
            Frame::Down(FromNode::Answer { result: Ok(Answer::ChangesSince(moved)), .. }, _) => {
                moved.backlog.clear();
                if hears_heads { Verdict::Pass } else { Verdict::Hold }
            }
            Frame::Down(_, Some(Request::Read(_))) => Verdict::Hold,
            _ => Verdict::Pass,
        });
        world.set_online(bob, true);
        world.run_for(500);
        let send = world.start_send(bob, to, "later");
        world.run_for(300);
        let has_asked = calls.borrow().iter().any(|it| matches!(it, Request::Open(_)));
        let texts = Vec::from_iter(calls.borrow().iter().filter_map(generation_of_text));
        assert_eq!((has_asked, texts.contains(&1)), (is_stale, !is_stale), "{hears_heads}, {to}");
        world.release();
        assert_eq!(world.finish_send(send).status, SendStatus::Saved);
    }
}

#[test]
fn a_backlog_has_just_what_a_device_lacks_whatever_was_pushed_to_it() {
    let mut world = World::new(1, 3);
    let [ada, bob, cy, dee] = ["ada", "bob", "cy", "dee"].map(|name| world.sign_up(name).0);
    let _ = [bob, cy, dee].map(|who| world.say(who, "@ada", "hello"));
    world.sync(ada);
    (0..5).for_each(|_| _ = world.say(dee, "@ada", "pushed"));
    // One shard's pushes are later than another's, and the connection ends before they come.
    world.filter(move |who, frame| match frame {
        Frame::Down(FromNode::Notice(_), _) if who == ada => Verdict::Drop,
        _ => Verdict::Pass,
    });
    let _ = [bob, dee].map(|who| world.say(who, "@ada", "missed"));
    world.run_for(50);
    world.release();
    world.say(cy, "@ada", "pushed");
    world.run_for(50);

    let seen = watch(&mut world);
    world.disconnect(ada);
    world.run_for(2_000);
    assert_eq!(world.shown(ada)[9..], ["missed", "missed"]);
    assert_eq!((seen.borrow().entries.len(), seen.borrow().further), (2, 0));
}

#[test]
fn devices_move_back_one_by_one_to_a_node_that_has_returned() {
    let mut setup = Setup { shards: 12, workers: 1, ..Setup::default() };
    setup.limits.moves_per_s = 3;
    let mut world = World::with(1, setup);
    world.run_for(20_000);
    (0..60).for_each(|at| _ = world.sign_up(&format!("user{at}")));
    world.run_for(10_000);
    let online = |world: &World| world.node(1).map_or(0, |node| node.stats().accounts_online);
    let before = online(&world);
    world.kill_node(1);
    world.run_for(20_000);
    world.start_node(1);
    let second = |_| {
        world.run_for(1_000);
        online(&world)
    };
    let counts = Vec::from_iter((0..45).map(second));
    assert!(before > 10 && counts[14] == before && counts[44] == before, "{before}, {counts:?}");
    assert!(counts.windows(2).all(|pair| pair[1] - pair[0] <= 5), "{counts:?}");
}

#[test]
fn a_node_with_time_to_spare_serves_a_line_sooner_and_pushes_to_it_meanwhile() {
    let [without, with] = [false, true].map(|has_headroom| {
        let mut world = one_node();
        let writer = world.sign_up("writer").0;
        let crowd = crowd_away(&mut world, writer);
        world.operate(1, move |node| node.set_headroom(has_headroom));
        let seen = watch(&mut world);
        crowd.iter().for_each(|who| world.set_online(*who, true));
        world.run_for(1_000);
        let last = *seen.borrow().in_line.last().expect("some wait");
        let at = crowd.iter().position(|who| *who == last).unwrap();
        world.say(writer, &format!("@user{at}"), "meanwhile");
        world.run_for(50);
        assert!(!seen.borrow().answered.contains(&last));
        assert_eq!(seen.borrow().entries.contains(&last), has_headroom);
        let began_ms = world.now_ms();
        assert!(
            world.run_until(60_000, |_| crowd.iter().all(|it| seen.borrow().answered.contains(it)))
        );
        let took_ms = world.now_ms() - began_ms;
        world.sync(last);
        assert_eq!(world.shown(last).len(), 3);
        took_ms
    });
    assert!(2 * with < without, "{with} against {without} ms");
}
