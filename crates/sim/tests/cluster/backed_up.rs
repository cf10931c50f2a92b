//! Every kind of change says whether a restore would keep it. At version 5 it waits for the backup that follows.

use lanternpost_client::{ChangeStatus, ChatCommand, Command, Person, Quorum, Stance};
use lanternpost_node::backup::STOPPED_MS;
use lanternpost_sim::{Setup, Who, World};
use lanternpost_wire::{VERSION, Version};

const KINDS: [&str; 11] = [
    "link", "policy", "shares", "propose", "sign", "decline", "vote", "leave", "block", "create",
    "add",
];

fn pending(world: &mut World, who: Who, command: Command) -> lanternpost_client::ProposalId {
    match world.change(&[who], command) {
        ChangeStatus::Pending(id) => id,
        other => panic!("it is {other:?}"),
    }
}

/// A cluster that a backup follows, and a change of this kind that is ready to be made.
fn prepare(version: Version, kind: &str) -> (World, Who, Command) {
    let mut world = World::founded_by(version, 1, Setup::default());
    let (ada, shares) = world.sign_up("ada");
    let (phone, bob) = (world.link(&[ada]), world.sign_up("bob").0);
    let link = Command::Approve { code: world.offer("ada").1 };
    let policy = Command::SetPolicy { grant: Some(2), revoke: Some(2) };
    let people = vec![Person::Name("bob".into())];
    let remove = Command::Remove(vec![world.keys(phone).1.id()]);
    if matches!(kind, "propose" | "sign" | "decline" | "vote") {
        world.link(&[ada]);
        world.change(&[ada, phone], policy.clone());
    }
    let command = match kind {
        "link" | "propose" => link,
        "policy" => policy,
        "shares" => world.replacement(&shares, Quorum::default()).0,
        "sign" => Command::Sign(pending(&mut world, phone, link)),
        "decline" => Command::Decline(pending(&mut world, phone, link)),
        "vote" | "leave" => remove,
        "block" => Command::SetStance {
            account: world.keys(bob).0,
            stance: Stance::Blocked,
            turn: u64::MAX,
        },
        "create" => Command::Chat(ChatCommand::CreateGroup { title: "club".into(), people }),
        _ => {
            let chat = world.create_group(ada, "club", &[]).into();
            Command::Chat(ChatCommand::AddToGroup { chat, people })
        }
    };
    world.follow();
    world.run_for(1_000);
    (world, if kind == "leave" { phone } else { ada }, command)
}

#[test]
fn a_change_is_answered_only_once_a_later_cut_is_saved() {
    for kind in KINDS {
        let (mut world, who, command) = prepare(5, kind);
        let (asked_ms, ticket) = (world.now_ms(), world.start(who, command));
        assert!(world.finish_with_backup(ticket).unwrap().backed_up, "{kind}");
        assert!(world.backup_so_far().cut_ms() > asked_ms, "{kind} did not wait");
        assert!(world.now_ms() < asked_ms + 1_500, "{kind} was slow");
    }
}

#[test]
fn a_change_that_a_stopped_backup_lacks_says_so_after_eight_seconds() {
    for kind in KINDS {
        let (mut world, who, command) = prepare(5, kind);
        world.stop_following();
        let (asked_ms, ticket) = (world.now_ms(), world.start(who, command));
        assert!(!world.finish_with_backup(ticket).unwrap().backed_up, "{kind}");
        let took_ms = world.now_ms() - asked_ms;
        assert!((STOPPED_MS - 1_000..STOPPED_MS + 500).contains(&took_ms), "{kind}: {took_ms} ms");
    }
}

#[test]
fn a_rotation_and_a_message_do_not_wait_for_the_backup() {
    let (mut world, ada, _) = prepare(5, "link");
    world.stop_following();
    let asked_ms = world.now_ms();
    assert_eq!(world.change(&[ada], Command::Rotate), ChangeStatus::Done);
    world.say(ada, "@bob", "hello");
    assert!(world.now_ms() < asked_ms + 1_000);
}

#[test]
fn a_change_is_backed_up_if_there_is_a_ledger_and_waits_for_no_follower() {
    for (kind, has_ledger) in KINDS.into_iter().flat_map(|kind| [(kind, true), (kind, false)]) {
        let (mut world, who, command) = prepare(VERSION, kind);
        world.stop_following();
        if has_ledger {
            world.use_bucket_ledger();
        }
        let (asked_ms, ticket) = (world.now_ms(), world.start(who, command));
        assert_eq!(world.finish_with_backup(ticket).unwrap().backed_up, has_ledger, "{kind}");
        assert!(world.now_ms() < asked_ms + 500, "{kind} was slow");
    }
}
