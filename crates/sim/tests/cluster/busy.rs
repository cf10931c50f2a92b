//! One busy account or device must not crowd out the others on its node.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;

use lanternpost_client::SendStatus;
use lanternpost_sim::{Frame, Verdict, Who, World};
use lanternpost_wire::{End, Failure, Filter, FromNode, NodeId, Notice, Outage, Read, Request};

/// Sends `count` messages to `@bob`, one in each `gap_ms`, and returns their texts.
fn pour(world: &mut World, from: Who, count: usize, gap_ms: u64) -> Vec<String> {
    let texts: Vec<_> = (0..count).map(|number| format!("{gap_ms}/{number}")).collect();
    let send = |text: &String| {
        world.run_for(gap_ms);
        world.start_send(from, "@bob", text)
    };
    for ticket in texts.iter().map(send).collect::<Vec<_>>() {
        assert_eq!(world.finish_send(ticket).status, SendStatus::Saved);
    }
    world.run_for(1_000);
    texts
}

#[test]
fn a_busy_accounts_devices_spread_over_the_nodes_once_and_miss_nothing() {
    let mut world = World::new(1, 3);
    let (ada, mut bobs) = (world.sign_up("ada").0, vec![world.sign_up("bob").0]);
    for _ in 1..8 {
        bobs.push(world.link(&bobs[..bobs.len().min(2)]));
    }
    world.run_for(15_000);
    let sent_away = Rc::new(RefCell::new(Vec::new()));
    let noted = sent_away.clone();
    world.filter(move |who, frame| {
        if let Frame::Down(FromNode::Notice(Notice::GoAway), _) = frame {
            noted.borrow_mut().push(who);
        }
        Verdict::Pass
    });
    let nodes = |world: &World| -> BTreeSet<NodeId> {
        bobs.iter().map(|&who| world.nodes_of(who)[0]).collect()
    };

    let mut texts = pour(&mut world, ada, 100, 50);
    assert_eq!((nodes(&world).len(), sent_away.borrow().len()), (1, 0));

    texts.extend(pour(&mut world, ada, 2_000, 2));
    assert_eq!((nodes(&world).len(), sent_away.borrow().len()), (3, 7));
    bobs.iter().for_each(|&who| assert_eq!(world.shown(who), texts));
}

#[test]
fn a_device_that_asks_for_many_journals_at_once_has_few_fetched_at_a_time() {
    let mut world = World::new(1, 3);
    let names: Vec<_> = (0..60).map(|number| format!("member{number}")).collect();
    let members: Vec<_> = names.iter().map(|name| world.sign_up(name).0).collect();
    let ada = world.sign_up("ada").0;
    world.create_group(ada, "crowd", &names.iter().map(String::as_str).collect::<Vec<_>>());
    world.run_for(1_000);
    let sleeper = members[0];
    world.set_online(sleeper, false);
    members[1..].iter().for_each(|&who| drop(world.say(who, "crowd", "hello")));
    world.run_for(5_000);

    world.set_online(sleeper, true);
    let mut most_open = 0;
    let has_all = world.run_until(5_000, |world| {
        let open = |id| Some(world.node(id)?.stats().open_calls);
        most_open = world.node_ids().into_iter().filter_map(open).fold(most_open, u64::max);
        world.shown(sleeper).len() == members.len() - 1
    });
    assert!(has_all && most_open <= 12, "{most_open}");
}

/// A device drops a link on which a call has waited for 30 s, and its sends are then in doubt.
#[test]
fn a_long_line_of_reads_is_answered_before_a_device_would_give_up_on_its_link() {
    let mut world = World::new(1, 3);
    let ada = world.sign_up("ada").0;
    world.sign_up("bob");
    let chat = world.create_group(ada, "long", &["bob"]);
    (0..9).for_each(|_| drop(world.say(ada, "long", &"x".repeat(60_000))));
    let (account, keys) = world.keys(ada);
    let read = Read {
        chat,
        after: 0,
        until: 99,
        from: End::Oldest,
        filter: Filter::All,
        limit: 99,
        bytes: None,
    };
    let read_all = |world: &mut World, count| {
        world.ask_all(1, (account, &keys), vec![Request::Read(read); count], 25_000)
    };
    // The node learns how large the pages are, and then its disks and links slow down.
    assert!(read_all(&mut world, 50).iter().all(Result::is_ok));
    (world.weather.late_inside, world.weather.late_ms) = (1.0, 250);

    let answers = read_all(&mut world, 1_000);
    assert_eq!(answers.len(), 1_001);
    let failures: Vec<_> = answers.iter().filter_map(|answer| answer.as_ref().err()).collect();
    let is_overload = |it: &&_| matches!(it, Failure::Unavailable { why: Outage::Overloaded, .. });
    assert!((1..900).contains(&failures.len()) && failures.iter().all(is_overload));
    world.weather = Default::default();
    assert!(read_all(&mut world, 50).iter().all(Result::is_ok));
}
