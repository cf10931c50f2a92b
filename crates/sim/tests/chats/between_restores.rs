//! Changes to a group that are answered when their log has just been rewound (D7).

use lanternpost_client::{ChatReply, Command, Warning};
use lanternpost_sim::Backup;

use super::*;

/// Has `who` run `command`, and tells it of a fork while the answer is on its way. A restore then
/// comes before it has read anything.
fn answer_after_a_rewind(world: &mut World, who: Who, backup: &Backup, command: ChatCommand) {
    let mut true_head = None;
    world.filter(move |_, frame| match frame {
        Frame::Down(_, Some(Request::Read(_))) => Verdict::Drop,
        Frame::Down(_, Some(Request::Append(_) | Request::ChangeGroup { .. })) => Verdict::Hold,
        Frame::Down(FromNode::Answer { result: Ok(Answer::ChangesSince(moved)), .. }, _) => {
            moved.backlog.clear();
            if let Some(head) = true_head {
                moved.heads = vec![head];
            } else if let Some(head) = moved.heads.first_mut() {
                true_head = Some(*head);
                (head.seq, head.hash.0) = (1, [1; 8]);
            }
            Verdict::Pass
        }
        _ => Verdict::Pass,
    });
    let ticket = world.start(who, Command::Chat(command));
    for _ in 0..2 {
        world.run_for(200);
        world.inject(who, &FromNode::Notice(Notice::Resync));
    }
    world.run_for(100);
    assert!(
        world.events(who).iter().any(|it| matches!(it, Event::Warning(Warning::StoreRestored)))
    );
    world.release();
    world.filter(|_, frame| match frame {
        Frame::Down(_, Some(Request::Read(_))) => Verdict::Drop,
        _ => Verdict::Pass,
    });
    world.finish(ticket).expect("the change is made");
    world.restore(backup);
    world.filter(|_, _| Verdict::Pass);
    world.run_for(8_000);
}

fn members(world: &mut World, who: Who) -> Vec<String> {
    world.restart(who);
    world.sync(who);
    let Ok(chat) = "club".parse();
    let ChatReply::Info(info) = world.chat(who, ChatCommand::Info(chat)) else { panic!("no info") };
    info.members.into_iter().map(|member| member.name).collect()
}

#[test]
fn a_leaving_that_is_answered_just_after_a_rewind_outlasts_a_second_restore() {
    let (mut world, [ada, bob, cyd], chat) = club(30);
    let backup = world.back_up();
    [ada, cyd].into_iter().for_each(|who| world.crash(who));
    answer_after_a_rewind(&mut world, bob, &backup, ChatCommand::LeaveGroup(ChatRef::Id(chat)));
    assert_eq!(members(&mut world, ada), ["ada", "cyd"]);
}

#[test]
fn a_founding_that_is_answered_just_after_a_rewind_outlasts_a_restore() {
    let (mut world, [ada, bob]) = people(31);
    let backup = world.back_up();
    world.crash(bob);
    let (title, people) = ("club".into(), vec![Person::Name("bob".into())]);
    answer_after_a_rewind(&mut world, ada, &backup, ChatCommand::CreateGroup { title, people });
    assert_eq!(members(&mut world, bob), ["ada", "bob"]);
}

#[test]
fn a_title_that_the_store_does_not_take_back_starts_no_run_of_keys() {
    let (mut world, [ada, bob], chat) = club(32);
    let backup = world.back_up();
    world.chat(ada, ChatCommand::RenameGroup { chat: chat.into(), title: "choir".into() });
    world.sync(bob);
    refuse_returns(&mut world);
    restores::restore(&mut world, &backup, &[]);
    let before = log(&mut world, ada, chat).len();
    world.run_for(30_000);
    assert_eq!(log(&mut world, ada, chat).len(), before);
}
