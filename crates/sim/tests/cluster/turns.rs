//! Returning devices take turns, and each is caught up by one answer.

use std::cell::RefCell;
use std::rc::Rc;

use lanternpost_sim::{Drag, Frame, Setup, Verdict, Who, World};
use lanternpost_wire::{Answer, FromNode, Notice, Request};

#[derive(Default)]
struct Seen {
    questions: usize,
    /// Reads, checks and refusals.
    further: usize,
    in_line: Vec<Who>,
    entries: Vec<Who>,
}

fn watch(world: &mut World) -> Rc<RefCell<Seen>> {
    let seen = Rc::new(RefCell::new(Seen::default()));
    let noted = seen.clone();
    world.filter(move |who, frame| {
        let mut seen = noted.borrow_mut();
        match frame {
            Frame::Up(call) => match call.request {
                Request::Moved { .. } => seen.questions += 1,
                Request::Read(_) | Request::Check { .. } => seen.further += 1,
                _ => {}
            },
            Frame::Down(FromNode::Answer { result: Err(_), .. }, _) => seen.further += 1,
            Frame::Down(FromNode::Answer { result: Ok(Answer::Moved(moved)), .. }, _) => {
                seen.entries.extend(moved.backlog.iter().map(|_| who))
            }
            Frame::Down(FromNode::Notice(Notice::Entry(_)), _) => seen.entries.push(who),
            Frame::Down(FromNode::Notice(Notice::Queued { .. }), _) => seen.in_line.push(who),
            Frame::Down(..) => {}
        }
        Verdict::Pass
    });
    seen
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
    let mut world = World::new(1, 1);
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
fn a_device_that_is_removed_while_it_waits_in_line_gets_no_entry() {
    let mut world = World::new(1, 1);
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
    world.run_for(15_000);
    assert!(!seen.borrow().entries.contains(&stolen));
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
    let mut world = World::with(1, Setup { shards: 12, ..Setup::default() });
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
    assert!(before > 10 && counts[9] == 0 && counts[44] == before, "{before}, {counts:?}");
    assert!(counts.windows(2).all(|pair| pair[1] - pair[0] <= 5), "{counts:?}");
}
