//! A restore that has lost a pending removal (S7).

use lanternpost_client::{ChangeStatus, Command, SendStatus};
use lanternpost_identity::ProposalId;
use lanternpost_sim::{Who, World};

use crate::restores::restore;
use crate::{ada_with, id};

fn ask(world: &mut World, by: Who, targets: &[Who]) -> ProposalId {
    let devices = targets.iter().map(|it| id(world, *it)).collect();
    match world.change(&[by], Command::Remove(devices)) {
        ChangeStatus::Pending(proposal) => proposal,
        other => panic!("{other:?}"),
    }
}

fn can_send(world: &mut World, who: Who) -> bool {
    world.restart(who);
    world.send(who, "@ada", "hello").status == SendStatus::Saved
}

#[test]
#[should_panic(expected = "the bar is gone")]
fn known_issue_a_device_asks_again_for_a_removal_that_a_restore_has_lost() {
    let (mut world, [phone, lost, stolen], _) = ada_with(1);
    let backup = world.back_up();
    ask(&mut world, phone, &[lost, stolen]);
    restore(&mut world, &backup);
    assert!(!can_send(&mut world, stolen), "the bar is gone");
}
