//! Changes of members that a rollback has lost, whose places the store then uses again.

use lanternpost_client::ChatReply;
use lanternpost_replica::MemoryDisk;

use super::*;

struct Club {
    world: World,
    chat: ChatId,
    /// The admin's two devices.
    ada: Who,
    tablet: Who,
    bob: Who,
    /// Not a member yet.
    cyd: Who,
    /// The disks as they are at the start.
    disks: Vec<MemoryDisk>,
}

impl Club {
    fn new(seed: u64) -> Self {
        let (mut world, [ada, bob], chat) = club(seed);
        let (cyd, tablet) = (world.sign_up("cyd").0, world.link(&[ada]));
        let disks = world.copy_disks();
        Self { world, chat, ada, tablet, bob, cyd, disks }
    }

    /// Makes a change at a much higher place than the log will have after a rollback.
    fn change_late(&mut self, who: Who, change: fn(ChatId, &str) -> ChatCommand) {
        say_all(&mut self.world, self.bob, "club", &numbered(20));
        self.world.chat(who, change(self.chat, "cyd"));
        self.world.run_for(500);
    }

    fn roll_back(&mut self) {
        self.world.run_for(500);
        self.world.roll_back(self.disks.iter().map(MemoryDisk::copy).collect());
    }

    fn wake(&mut self, who: Who) {
        self.world.restart(who);
        self.world.run_for(10_000);
    }

    /// Asserts that all agree on whether cyd is in, and can send, and that no one goes on writing.
    fn assert_cyd_is_in(&mut self, is_in: bool) {
        let Self { world, chat, ada, tablet, bob, cyd, .. } = self;
        for who in [*ada, *tablet, *bob].into_iter().chain(is_in.then_some(*cyd)) {
            world.sync(who);
            let ChatReply::Info(info) = world.chat(who, ChatCommand::Info((*chat).into())) else {
                panic!("no info")
            };
            let is_listed = info.members.iter().any(|it| it.name == "cyd");
            assert_eq!(is_listed, is_in, "a change is undone on {who:?}");
            world.say(who, "club", "last");
        }
        assert_eq!(world.texts(*cyd, "club").contains(&"last".to_owned()), is_in);
        let entries = log(world, *bob, *chat).len();
        world.run_for(30_000);
        assert_eq!(log(world, *bob, *chat).len(), entries, "changes are still being repeated");
    }
}

#[test]
fn a_joining_outlasts_a_rollback() {
    let mut club = Club::new(1);
    club.change_late(club.ada, add);
    for _ in 0..2 {
        club.roll_back();
        club.assert_cyd_is_in(true);
    }
}

#[test]
fn a_group_that_a_rollback_has_lost_whole_is_founded_again() {
    let mut club = Club::new(2);
    club.world.create_group(club.ada, "later", &["bob", "cyd"]);
    club.roll_back();
    club.world.say(club.cyd, "later", "back");
    assert_eq!(club.world.texts(club.bob, "later"), ["back"]);
}

#[test]
fn someone_whose_joining_a_rollback_has_lost_brings_it_back() {
    let mut club = Club::new(3);
    club.change_late(club.ada, add);
    [club.ada, club.tablet].into_iter().for_each(|who| club.world.crash(who));
    club.world.crash(club.bob);
    club.roll_back();
    club.world.say(club.cyd, "club", "hello");
    club.wake(club.bob);
    [club.ada, club.tablet].into_iter().for_each(|who| club.wake(who));
    club.assert_cyd_is_in(true);
}

#[test]
fn a_device_that_slept_through_a_lost_departure_does_not_bring_the_member_back() {
    for (is_leaving, is_sleeper_first) in
        [(false, false), (false, true), (true, false), (true, true)]
    {
        let mut club = Club::new(4);
        club.change_late(club.ada, add);
        club.world.crash(club.tablet);
        match is_leaving {
            true => club.change_late(club.cyd, |chat, _| ChatCommand::LeaveGroup(chat.into())),
            false => club.change_late(club.ada, remove),
        }
        [club.ada, club.cyd].into_iter().for_each(|who| club.world.crash(who));
        club.roll_back();
        let mut order = [club.ada, club.cyd, club.tablet];
        if is_sleeper_first {
            order.reverse();
        }
        for who in order {
            club.wake(who);
            club.world.send(club.bob, "club", "secret");
        }
        club.assert_cyd_is_in(false);
        assert!(!club.world.texts(club.cyd, "club").contains(&"secret".to_owned()));
    }
}

/// The removal has a lower place than the joining that it follows.
#[test]
fn a_removal_after_a_rollback_outlasts_a_second_loss_and_a_device_that_slept_through_both() {
    for (is_restore, saw_the_joining) in [(false, false), (false, true), (true, true)] {
        let mut club = Club::new(5);
        let backup = club.world.back_up();
        if !saw_the_joining {
            club.world.crash(club.ada);
        }
        club.change_late(club.tablet, add);
        club.world.crash(club.tablet);
        club.roll_back();
        if !saw_the_joining {
            club.wake(club.ada);
            club.world.chat(club.ada, add(club.chat, "cyd"));
        }
        club.world.chat(club.ada, remove(club.chat, "cyd"));
        club.world.run_for(500);
        [club.ada, club.cyd].into_iter().for_each(|who| club.world.crash(who));
        if is_restore {
            club.world.restore(&backup);
        } else {
            club.roll_back();
        }
        club.wake(club.tablet);
        [club.ada, club.cyd].into_iter().for_each(|who| club.wake(who));
        club.assert_cyd_is_in(false);
    }
}

/// The tablet knows only the first joining, whose place is higher than those of all later changes.
#[test]
fn a_second_removal_after_a_rollback_outlasts_a_restore_and_a_device_that_slept_through_both() {
    for has_the_joining in [false, true] {
        let mut club = Club::new(11);
        let before = club.world.back_up();
        club.change_late(club.tablet, add);
        let after = club.world.back_up();
        club.world.crash(club.tablet);
        club.roll_back();
        club.world.run_for(10_000);
        for change in [remove, add, remove] {
            club.world.chat(club.ada, change(club.chat, "cyd"));
            club.world.run_for(500);
        }
        club.world.restore(if has_the_joining { &after } else { &before });
        club.wake(club.tablet);
        club.assert_cyd_is_in(false);
    }
}

/// The tablet held nothing that was lost, so it sees no rollback, and its removal has nothing to write.
#[test]
fn a_removal_outlasts_the_repeat_of_a_joining_that_its_device_never_saw() {
    for (is_a_return, is_awake) in [(false, true), (false, false), (true, true), (true, false)] {
        let mut club = Club::new(15);
        if is_a_return {
            [add, remove].into_iter().for_each(|change| club.change_late(club.ada, change));
            club.disks = club.world.copy_disks();
        }
        club.world.sync(club.tablet);
        club.world.crash(club.tablet);
        club.change_late(club.ada, add);
        club.world.crash(club.ada);
        club.roll_back();
        club.wake(club.tablet);
        club.world.chat(club.tablet, remove(club.chat, "cyd"));
        if !is_awake {
            club.world.stop(club.tablet);
        }
        club.wake(club.ada);
        if !is_awake {
            club.wake(club.tablet);
        }
        club.assert_cyd_is_in(false);
        club.world.chat(club.ada, add(club.chat, "cyd"));
        club.assert_cyd_is_in(true);
    }
}

#[test]
fn a_member_who_slept_through_a_lost_return_takes_the_admins_word() {
    let mut club = Club::new(6);
    club.change_late(club.ada, add);
    club.change_late(club.ada, remove);
    club.world.crash(club.bob);
    club.world.chat(club.ada, add(club.chat, "cyd"));
    club.roll_back();
    club.wake(club.bob);
    club.assert_cyd_is_in(true);
}

/// Bob is out of the group while cyd returns, at a lower place than that of her lost removal.
#[test]
fn a_member_who_missed_a_return_after_a_rollback_takes_the_admins_word() {
    let mut club = Club::new(8);
    club.change_late(club.ada, add);
    club.change_late(club.ada, remove);
    club.roll_back();
    for change in [remove(club.chat, "bob"), add(club.chat, "cyd"), add(club.chat, "bob")] {
        club.world.chat(club.ada, change);
    }
    club.world.run_for(10_000);
    club.assert_cyd_is_in(true);
}

#[test]
fn a_return_outlasts_a_rollback_although_the_admins_other_device_slept_through_it() {
    let mut club = Club::new(7);
    club.change_late(club.ada, add);
    club.change_late(club.ada, remove);
    club.world.crash(club.tablet);
    club.change_late(club.ada, add);
    club.roll_back();
    club.wake(club.tablet);
    club.assert_cyd_is_in(true);
}

/// The tablet knows of the first removal, ada of the return, and the laptop and bob of the second.
#[test]
fn a_return_that_is_repeated_over_one_removal_does_not_undo_a_later_one() {
    for order in [[0, 1, 2], [1, 0, 2], [0, 2, 1], [2, 0, 1], [1, 2, 0], [2, 1, 0]] {
        let mut club = Club::new(9);
        let laptop = club.world.link(&[club.ada, club.tablet]);
        club.world.chat(club.ada, add(club.chat, "cyd"));
        club.disks = club.world.copy_disks();
        club.world.crash(club.cyd);
        let devices = [club.tablet, club.ada, laptop];
        for (who, change) in devices.into_iter().zip([remove, add, remove]) {
            club.change_late(who, change);
            club.world.crash(who);
        }
        club.roll_back();
        for at in order {
            club.wake(devices[at]);
            club.world.send(club.bob, "club", "secret");
        }
        club.wake(club.cyd);
        club.assert_cyd_is_in(false);
        assert!(!club.world.texts(club.cyd, "club").contains(&"secret".to_owned()), "{order:?}");
    }
}

#[test]
fn a_second_return_outlasts_a_rollback_although_a_device_saw_only_the_first_removal() {
    let mut club = Club::new(10);
    club.change_late(club.ada, add);
    club.change_late(club.ada, remove);
    club.world.crash(club.tablet);
    [add, remove, add].into_iter().for_each(|change| club.change_late(club.ada, change));
    club.roll_back();
    club.wake(club.tablet);
    club.assert_cyd_is_in(true);
}

/// Bob's device hears of the leaving before it has read the joining, and then becomes the admin.
#[test]
fn a_leaving_that_overtakes_its_joining_after_a_rollback_is_not_undone() {
    let mut club = Club::new(12);
    club.change_late(club.ada, add);
    club.change_late(club.ada, remove);
    club.roll_back();
    let Club { world, chat, ada, bob, cyd, .. } = &mut club;
    let (chat, ada, bob, cyd) = (*chat, *ada, *bob, *cyd);
    world.run_for(20_000);
    world.filter(move |who, frame| match frame {
        Frame::Down(FromNode::Notice(Notice::Entry(stored)), _)
            if who == bob && matches!(stored.entry.body, Body::Key(_)) =>
        {
            Verdict::Drop
        }
        _ => Verdict::Pass,
    });
    world.chat(ada, add(chat, "cyd"));
    world.sync(cyd);
    for who in [cyd, ada] {
        world.chat(who, ChatCommand::LeaveGroup(chat.into()));
        world.run_for(500);
    }
    world.crash(cyd);
    world.release();
    world.run_for(10_000);
    let ChatReply::Info(info) = world.chat(bob, ChatCommand::Info(chat.into())) else {
        panic!("no info")
    };
    assert_eq!(Vec::from_iter(info.members.iter().map(|it| &it.name)), ["bob"]);
    let story = admins::story(world, bob, chat);
    assert_eq!(story.iter().filter(|it| *it == "@ada added @cyd").count(), 2, "{story:?}");
}

/// The return follows a rollback, and so has a lower place than the removal before it.
fn return_below_a_lost_removal(seed: u64, before_the_loss: impl FnOnce(&mut Club)) -> Club {
    let mut club = Club::new(seed);
    club.change_late(club.ada, add);
    club.change_late(club.ada, remove);
    before_the_loss(&mut club);
    club.roll_back();
    club.world.run_for(10_000);
    club.world.chat(club.ada, add(club.chat, "cyd"));
    club.world.run_for(500);
    club
}

#[test]
fn a_return_after_a_rollback_outlasts_putting_back_the_disks_that_had_the_removal() {
    let mut disks = Vec::new();
    let mut club = return_below_a_lost_removal(13, |club| disks = club.world.copy_disks());
    club.disks = disks;
    club.roll_back();
    club.world.run_for(10_000);
    club.assert_cyd_is_in(true);
}

#[test]
fn a_return_after_a_rollback_outlasts_a_restore_and_a_device_that_saw_only_the_removal() {
    let mut club = return_below_a_lost_removal(14, |club| club.world.crash(club.tablet));
    let backup = club.world.back_up();
    club.world.restore(&backup);
    club.wake(club.tablet);
    club.assert_cyd_is_in(true);
}

#[test]
fn a_joining_outlasts_a_rollback_and_an_earlier_removal_that_had_nothing_to_write() {
    let mut club = Club::new(16);
    club.world.chat(club.tablet, remove(club.chat, "cyd"));
    club.world.crash(club.tablet);
    club.disks = club.world.copy_disks();
    club.change_late(club.ada, add);
    club.roll_back();
    club.world.run_for(10_000);
    club.wake(club.tablet);
    club.assert_cyd_is_in(true);
}

/// Cyd is seated only because her leaving was lost, so the admin's `add` changes no member.
#[test]
fn an_add_that_changes_no_one_outlasts_the_repeat_of_an_earlier_leaving() {
    for (is_restore, is_lost_too) in [(false, false), (true, false), (true, true)] {
        let mut club = Club::new(17);
        club.world.chat(club.ada, add(club.chat, "cyd"));
        club.disks = club.world.copy_disks();
        let backup = club.world.back_up_as_follower();
        [club.ada, club.tablet].into_iter().for_each(|who| club.world.crash(who));
        club.change_late(club.cyd, |chat, _| ChatCommand::LeaveGroup(chat.into()));
        club.world.crash(club.cyd);
        if is_restore {
            club.world.restore(&backup);
        } else {
            club.roll_back();
        }
        club.wake(club.ada);
        club.world.chat(club.ada, add(club.chat, "cyd"));
        if is_lost_too {
            club.world.run_for(500);
            club.world.restore(&backup);
        }
        [club.cyd, club.tablet].into_iter().for_each(|who| club.wake(who));
        club.assert_cyd_is_in(true);
    }
}

/// Cyd's device hears of no joining and sees no rollback, so it takes her second command for a repeat.
#[test]
fn a_leaving_that_is_confirmed_at_its_repeat_outlasts_a_joining_that_a_rollback_had_lost() {
    let mut club = Club::new(18);
    let leave = ChatCommand::LeaveGroup(club.chat.into());
    club.world.chat(club.ada, add(club.chat, "cyd"));
    club.world.sync(club.cyd);
    club.world.chat(club.cyd, leave.clone());
    club.world.run_for(500);
    club.world.crash(club.cyd);
    club.disks = club.world.copy_disks();
    club.change_late(club.ada, add);
    [club.ada, club.tablet].into_iter().for_each(|who| club.world.crash(who));
    club.roll_back();
    club.wake(club.cyd);
    let left = club.world.call(club.cyd, lanternpost_client::Command::Confirmed(leave));
    left.expect("it is confirmed");
    [club.ada, club.tablet].into_iter().for_each(|who| club.wake(who));
    club.assert_cyd_is_in(false);
    club.world.chat(club.ada, add(club.chat, "cyd"));
    club.assert_cyd_is_in(true);
}

#[test]
fn a_return_that_two_rollbacks_have_left_in_no_order_with_a_removal_is_shown_as_void() {
    let mut club = Club::new(19);
    [club.ada, club.bob, club.cyd].into_iter().for_each(|who| club.world.crash(who));
    for change in [add, remove] {
        club.world.chat(club.tablet, change(club.chat, "cyd"));
    }
    club.world.crash(club.tablet);
    club.roll_back();
    club.wake(club.ada);
    club.world.chat(club.ada, add(club.chat, "cyd"));
    club.roll_back();
    club.world.run_for(10_000);
    [club.tablet, club.bob, club.cyd].into_iter().for_each(|who| club.wake(who));
    club.assert_cyd_is_in(false);
    let told = admins::warnings(&club.world, club.ada);
    assert!(told.iter().any(|why| why.ends_with("can add @cyd again")), "{told:?}");
    club.world.chat(club.ada, add(club.chat, "cyd"));
    club.assert_cyd_is_in(true);
}

#[test]
fn a_removal_is_given_back_although_the_epoch_that_it_names_is_lost_for_good() {
    let (mut world, [ada, bob, _, dee], chat) = club(20);
    let disks = world.copy_disks();
    world.crash(dee);
    world.change(&[ada], lanternpost_client::Command::Rotate);
    world.chat(ada, remove(chat, "cyd"));
    world.sync(bob);
    world.crash(ada);
    world.roll_back(disks);
    world.sync(bob);
    world.restart(dee);
    assert_eq!(restores::members(&mut world, dee, chat), "ada bob dee");
}

#[test]
fn a_past_member_gives_a_removal_back_again_although_it_sees_nothing_of_the_second_rollback() {
    let (mut world, [ada, bob, _, _], chat) = club(21);
    let tablet = world.link(&[ada]);
    let disks = world.copy_disks();
    [tablet, Who(2), Who(3)].into_iter().for_each(|who| world.crash(who));
    world.chat(ada, remove(chat, "cyd"));
    world.sync(bob);
    [ada, bob].into_iter().for_each(|who| world.crash(who));
    world.roll_back(disks);
    world.restart(tablet);
    world.sync(tablet);
    world.chat(tablet, remove(chat, "bob"));
    let disks = world.copy_disks();
    for _ in 0..2 {
        restores::wake(&mut world, bob);
        assert_eq!(restores::members(&mut world, tablet, chat), "ada dee");
        [tablet, bob].into_iter().for_each(|who| world.crash(who));
        world.roll_back(disks.iter().map(MemoryDisk::copy).collect());
        world.rebuild(tablet);
    }
}

#[test]
fn one_sync_gives_back_a_removal_whose_signer_was_linked_after_the_backup() {
    let (mut world, [ada, bob, cyd], chat) = club(22);
    let backup = world.back_up();
    let laptop = world.link(&[ada]);
    world.crash(cyd);
    world.chat(laptop, remove(chat, "cyd"));
    restores::restore(&mut world, &backup, &[ada, laptop, bob]);
    world.restart(bob);
    world.sync(bob);
    let told = admins::warnings(&world, bob);
    world.crash(bob);
    restores::wake(&mut world, cyd);
    let status = world.send(cyd, &chat.to_string(), "still here").status;
    assert!(matches!(status, SendStatus::Refused(_)), "{status:?}");
    assert_eq!(told, [""; 0]);
}
