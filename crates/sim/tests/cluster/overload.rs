//! More is asked of the nodes than they can carry.

use std::cell::Cell;
use std::rc::Rc;

use lanternpost_client::SendStatus;
use lanternpost_sim::{Drag, Frame, Setup, Verdict, World};
use lanternpost_wire::{Failure, FromNode, Outage};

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
