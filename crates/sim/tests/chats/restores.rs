//! Groups and places after the cluster has been restored from a backup.

use lanternpost_client::{ChatReply, Warning};
use lanternpost_group::Change;
use lanternpost_sim::Backup;
use lanternpost_wire::Call;

use super::by_hand::{Pen, Tale};
use super::*;

pub(super) fn leave(chat: ChatId) -> ChatCommand {
    ChatCommand::LeaveGroup(ChatRef::Id(chat))
}

/// Lets all devices hear what has happened, switches `asleep` off, and restores the cluster.
pub(super) fn restore(world: &mut World, backup: &Backup, asleep: &[Who]) {
    world.run_for(500);
    asleep.iter().for_each(|&who| world.crash(who));
    world.restore(backup);
    world.run_for(8_000);
}

pub(super) fn wake(world: &mut World, who: Who) {
    world.restart(who);
    world.sync(who);
    world.run_for(2_000);
}

/// The members' names as `who` has them, longest-standing first.
pub(super) fn members(world: &mut World, who: Who, chat: ChatId) -> String {
    world.sync(who);
    let ChatReply::Info(info) = world.chat(who, ChatCommand::Info(ChatRef::Id(chat))) else {
        panic!("no info")
    };
    info.members.iter().map(|member| member.name.as_str()).collect::<Vec<_>>().join(" ")
}

pub(super) fn reads(world: &mut World, who: Who, text: &str) -> bool {
    world.texts(who, "club").iter().any(|held| held == text)
}

#[test]
fn the_admin_puts_back_a_removal_a_leaving_and_a_joining() {
    let (mut world, [ada, bob, cyd, dee], chat) = club(1);
    let (eve, _) = world.sign_up("eve");
    let backup = world.back_up();
    world.chat(ada, remove(chat, "cyd"));
    world.chat(dee, leave(chat));
    world.chat(ada, add(chat, "eve"));
    restore(&mut world, &backup, &[cyd, dee]);
    world.say(bob, "club", "after");
    world.say(eve, "club", "back");
    assert_eq!(members(&mut world, bob, chat), "ada bob eve");
    assert_eq!(world.texts(eve, "club"), ["after", "back"]);
    for who in [cyd, dee] {
        wake(&mut world, who);
        assert!(!reads(&mut world, who, "after"));
    }
}

#[test]
fn a_member_who_saw_a_removal_sends_nothing_until_it_is_back_and_says_why() {
    let (mut world, [ada, bob, cyd], chat) = club(2);
    let backup = world.back_up();
    world.chat(ada, remove(chat, "cyd"));
    refuse_returns(&mut world);
    restore(&mut world, &backup, &[ada, cyd]);
    let is_told = |event: &Event| matches!(event, Event::Warning(Warning::GroupUndone { .. }));
    assert!(world.events(bob).iter().any(is_told));
    world.filter(|_, frame| {
        match frame {
            Frame::Up(Call { request: Request::ReturnFacts { facts, .. }, .. }) => {
                facts[0].receipt = Default::default()
            }
            Frame::Up(call) => assert!(call.request.append().is_none(), "bob sent something"),
            Frame::Down(..) => {}
        }
        Verdict::Pass
    });
    for _ in 0..2 {
        let status = world.send(bob, "club", "secret").status;
        assert!(matches!(&status, SendStatus::Refused(why) if why.contains("@cyd")), "{status:?}");
        world.restart(bob);
    }
    world.filter(|_, _| Verdict::Pass);
    wake(&mut world, ada);
    world.say(bob, "club", "after");
    wake(&mut world, cyd);
    assert!(!reads(&mut world, cyd, "after"));
}

#[test]
fn a_leaving_is_confirmed_although_the_leaver_never_sees_another_put_back() {
    let (mut world, [ada, bob, cyd], chat) = club(2);
    let backup = world.back_up();
    world.chat(ada, remove(chat, "cyd"));
    restore(&mut world, &backup, &[ada, cyd]);
    let left = world.call(bob, lanternpost_client::Command::Confirmed(leave(chat)));
    assert!(left.is_ok(), "{left:?}");
    wake(&mut world, ada);
    assert_eq!(members(&mut world, ada, chat), "ada");
}

#[test]
fn someone_whose_joining_was_lost_gives_it_back_and_leaves() {
    let (mut world, [ada, bob], chat) = club(2);
    let (cyd, _) = world.sign_up("cyd");
    let backup = world.back_up();
    world.chat(ada, add(chat, "cyd"));
    restore(&mut world, &backup, &[ada, bob, cyd]);
    world.restart(cyd);
    world.chat(cyd, leave(chat));
    [ada, bob].into_iter().for_each(|who| wake(&mut world, who));
    assert_eq!(members(&mut world, bob, chat), "ada bob");
}

#[test]
fn a_plain_member_puts_back_the_admins_changes() {
    let (mut world, [ada, bob, cyd], chat) = club(2);
    let (dee, _) = world.sign_up("dee");
    let backup = world.back_up_as_follower();
    world.chat(ada, remove(chat, "cyd"));
    world.chat(ada, add(chat, "dee"));
    restore(&mut world, &backup, &[ada, bob, cyd, dee]);
    world.restart(bob);
    world.say(bob, "club", "after");
    [cyd, dee].into_iter().for_each(|who| wake(&mut world, who));
    assert!(reads(&mut world, dee, "after") && !reads(&mut world, cyd, "after"));
}

#[test]
fn an_admin_who_leaves_first_thing_after_a_restore_puts_its_removal_back_before() {
    let (mut world, [ada, bob, cyd], chat) = club(2);
    let backup = world.back_up();
    world.crash(bob);
    world.chat(ada, remove(chat, "cyd"));
    restore(&mut world, &backup, &[ada, cyd]);
    world.restart(ada);
    world.chat(ada, leave(chat));
    wake(&mut world, bob);
    assert_eq!(members(&mut world, bob, chat), "bob");
}

#[test]
fn a_send_that_is_the_first_thing_after_a_restore_follows_the_changes() {
    let (mut world, [ada, bob, cyd], chat) = club(3);
    let (dee, _) = world.sign_up("dee");
    let backup = world.back_up();
    world.chat(ada, remove(chat, "cyd"));
    world.chat(ada, add(chat, "dee"));
    restore(&mut world, &backup, &[ada, cyd]);
    world.restart(ada);
    world.say(ada, "club", "at once");
    wake(&mut world, cyd);
    assert_eq!([bob, cyd, dee].map(|who| reads(&mut world, who, "at once")), [true, false, true]);
}

#[test]
fn the_latest_change_wins_whichever_device_returns_first() {
    for stale_first in [true, false] {
        let (mut world, [ada, bob, cyd], chat) = club(4);
        let (dee, _) = world.sign_up("dee");
        let tablet = world.link(&[ada]);
        let backup = world.back_up();
        world.chat(ada, remove(chat, "cyd"));
        world.chat(ada, add(chat, "dee"));
        world.run_for(500);
        [tablet, cyd, dee].into_iter().for_each(|who| world.crash(who));
        world.chat(ada, add(chat, "cyd"));
        world.chat(ada, remove(chat, "dee"));
        restore(&mut world, &backup, &[ada]);
        let order = if stale_first { [tablet, cyd, dee, ada] } else { [ada, cyd, dee, tablet] };
        for who in order {
            wake(&mut world, who);
            world.send(bob, "club", "meanwhile");
        }
        for who in [ada, tablet, bob, cyd] {
            assert_eq!(members(&mut world, who, chat), "ada bob cyd");
        }
        assert!(!reads(&mut world, dee, "meanwhile"));
        world.say(bob, "club", "after");
        assert!(reads(&mut world, cyd, "after"));
    }
}

#[test]
fn a_member_who_slept_through_someones_return_is_not_left_waiting() {
    let (mut world, [ada, bob, cyd], chat) = club(10);
    let backup = world.back_up();
    world.chat(ada, remove(chat, "cyd"));
    world.sync(bob);
    world.crash(bob);
    world.chat(ada, add(chat, "cyd"));
    restore(&mut world, &backup, &[]);
    wake(&mut world, bob);
    world.say(bob, "club", "after");
    assert!(reads(&mut world, cyd, "after"));
}

#[test]
fn a_change_made_after_the_restore_outranks_every_lost_one() {
    let (mut world, [ada, bob, cyd], chat) = club(5);
    world.sign_up("dee");
    let tablet = world.link(&[ada]);
    let backup = world.back_up_as_follower();
    world.chat(ada, remove(chat, "cyd"));
    world.chat(ada, add(chat, "dee"));
    restore(&mut world, &backup, &[tablet, bob]);
    world.chat(ada, add(chat, "cyd"));
    world.chat(ada, remove(chat, "dee"));
    [tablet, bob].into_iter().for_each(|who| wake(&mut world, who));
    world.say(bob, "club", "welcome back");
    assert!(reads(&mut world, cyd, "welcome back"));
    assert_eq!(members(&mut world, tablet, chat), "ada bob cyd");

    restore(&mut world, &backup, &[]);
    assert_eq!(members(&mut world, bob, chat), "ada bob cyd");
}

#[test]
fn an_admin_who_left_leaves_again_and_the_successor_repeats_its_changes() {
    let (mut world, [ada, bob, cyd], chat) = club(6);
    let (dee, _) = world.sign_up("dee");
    let backup = world.back_up();
    world.chat(ada, leave(chat));
    world.chat(bob, remove(chat, "cyd"));
    world.chat(bob, add(chat, "dee"));
    restore(&mut world, &backup, &[cyd]);
    world.say(dee, "club", "after");
    assert_eq!(members(&mut world, dee, chat), "bob dee");
    assert!(reads(&mut world, bob, "after") && !reads(&mut world, ada, "after"));
}

#[test]
fn conversations_newer_than_the_backup_stay_listed_and_come_back() {
    let (mut world, [ada, bob, cyd]) = people(7);
    let backup = world.back_up_as_follower();
    let (dee, _) = world.sign_up("dee");
    let chat = world.create_group(ada, "club", &["dee", "bob", "cyd"]);
    world.say(bob, "club", "lost");
    world.chat(ada, remove(chat, "cyd"));
    let direct = world.say(bob, "@cyd", "lost too").chat.to_string();
    restore(&mut world, &backup, &[ada, dee]);
    assert_eq!(members(&mut world, bob, chat), "ada dee bob");
    world.say(bob, "club", "early");
    world.say(cyd, &direct, "by its id");
    assert_eq!(world.texts(bob, "@cyd"), ["lost too", "by its id"]);

    // The account that has not come back yet holds up no one else.
    wake(&mut world, ada);
    world.say(bob, "club", "after");
    wake(&mut world, dee);
    world.run_for(10_000);
    world.say(dee, "club", "late");
    assert_eq!(world.texts(ada, "club"), ["lost", "early", "after", "late"]);
    assert_eq!(world.texts(cyd, "club"), ["lost"]);
}

#[test]
fn removing_someone_who_is_not_back_yet_keeps_them_out() {
    let (mut world, [ada, _], chat) = club(8);
    let backup = world.back_up();
    let (cyd, _) = world.sign_up("cyd");
    world.chat(ada, add(chat, "cyd"));
    restore(&mut world, &backup, &[cyd]);
    world.chat(ada, remove(chat, "cyd"));
    wake(&mut world, cyd);
    wake(&mut world, ada);
    assert_eq!(members(&mut world, ada, chat), "ada bob");
}

#[test]
fn a_message_has_one_seq_on_every_device() {
    let (mut world, [ada, bob], _) = club(9);
    let sleeper = world.link(&[bob]);
    world.crash(sleeper);
    world.say(ada, "club", "kept");
    let backup = world.back_up_as_follower();
    for round in ["first", "second"] {
        world.say(ada, "club", &format!("before the {round}"));
        restore(&mut world, &backup, &[]);
    }
    world.say(ada, "club", "after");
    let laptop = world.link(&[bob]);
    wake(&mut world, sleeper);
    let all = world.texts(bob, "club");
    assert_eq!(all, ["kept", "before the first", "before the second", "after"]);
    let mut places = |who| Vec::from_iter(world.history(who, "club").iter().map(|it| it.seq));
    let all = places(bob);
    for who in [laptop, sleeper] {
        assert_eq!(places(who), [all[0], all[3]]);
    }
}

#[test]
fn a_long_history_is_read_across_the_gap_that_a_restore_leaves() {
    for later in [3, 2_500] {
        let (mut world, [ada, bob], _) = club(11);
        let sleeper = world.link(&[bob]);
        world.crash(sleeper);
        let texts = numbered(2_500 + later);
        say_all(&mut world, ada, "club", &texts[..2_500]);
        let backup = world.back_up_as_follower();
        restore(&mut world, &backup, &[]);
        say_all(&mut world, ada, "club", &texts[2_500..]);
        let laptop = world.link(&[bob]);
        wake(&mut world, sleeper);
        for who in [bob, laptop, sleeper] {
            assert!(world.texts(who, "club") == texts);
        }
        assert!(world.shown(sleeper) == texts);
    }
}

#[test]
fn a_push_that_overtakes_the_news_of_a_restore_is_not_opened_with_a_lost_key() {
    let (mut world, [ada, bob, cyd, _], chat) = club(13);
    world.sign_up("eve");
    let backup = world.back_up();
    world.chat(ada, add(chat, "eve"));
    restore(&mut world, &backup, &[ada, bob]);
    // The second generation is now another.
    world.rebuild(ada);
    world.sync(ada);
    world.chat(ada, remove(chat, "dee"));
    world.filter(move |who, frame| match frame {
        Frame::Down(_, Some(Request::SignIn(_))) if who == bob => Verdict::Hold,
        _ => Verdict::Pass,
    });
    world.restart(bob);
    world.run_for(50);
    world.say(cyd, "club", "pushed");
    world.run_for(50);
    world.filter(|_, _| Verdict::Pass);
    world.release();
    assert!(reads(&mut world, bob, "pushed"));
}

/// Ada removes her phone, and after a backup cyd. The phone then tells bob that cyd is back.
#[test]
fn an_admins_removed_device_cannot_make_a_member_forget_who_went() {
    for is_told_first in [true, false] {
        let (mut world, [ada, bob, cyd], chat) = club(14);
        let phone = world.link(&[ada]);
        let (thief, theirs) = (Pen::of(&mut world, phone), world.keys(cyd).0);
        world.remove(&[ada], phone);
        world.say(bob, "club", "before");
        let backup = world.back_up();
        world.chat(ada, remove(chat, "cyd"));
        world.sync(bob);
        if !is_told_first {
            restore(&mut world, &backup, &[ada]);
        }
        let mut tale = Tale::begin(&mut world, bob, chat);
        assert!(!tale.then(&thief, Change::Add(vec![theirs])).fools(&mut world, bob, cyd, false).1);
        world.filter(|_, _| Verdict::Pass);
        restore(&mut world, &backup, &[ada, cyd]);
        world.send(bob, "club", "secret");
        wake(&mut world, cyd);
        assert!(!reads(&mut world, cyd, "secret"));
    }
}

#[test]
fn a_return_that_the_store_still_has_stands_although_its_author_was_removed_since() {
    let (mut world, [ada, bob, cyd], chat) = club(14);
    let phone = world.link(&[ada]);
    let tablet = world.link(&[ada]);
    world.chat(cyd, leave(chat));
    world.chat(phone, add(chat, "cyd"));
    world.sync(tablet);
    // The tablet hears of the removal, and goes offline before it has read the phone's chain end.
    world.filter(move |who, frame| match frame {
        Frame::Down(FromNode::Notice(Notice::Entry(_)), _) if who == tablet => Verdict::Drop,
        _ => Verdict::Pass,
    });
    world.remove(&[ada], phone);
    world.run_for(500);
    world.crash(tablet);
    world.filter(|_, _| Verdict::Pass);
    let backup = world.back_up();
    restore(&mut world, &backup, &[ada]);
    wake(&mut world, tablet);
    assert_eq!(members(&mut world, bob, chat), "ada bob cyd");
}

#[test]
fn a_leaving_that_is_dated_back_earns_no_return_at_the_next_restore() {
    let (mut world, [ada, _, cyd], chat) = club(15);
    let backup = world.back_up();
    restore(&mut world, &backup, &[]);
    world.chat(ada, add(chat, "cyd"));
    // It names an earlier era than the joining that it follows.
    let pen = Pen::of(&mut world, cyd);
    let leaving = pen.fact(&Tale::begin(&mut world, cyd, chat).fact(0), Change::Leave);
    let append = pen.append(&mut world, chat, Body::Group { heads: vec![leaving.id()] });
    let change = Request::ChangeGroup { append, facts: vec![leaving.bytes().clone()] };
    assert!(matches!(ask_as(&mut world, cyd, change), Answer::Saved(_)));
    assert_eq!(members(&mut world, ada, chat), "ada bob");
    restore(&mut world, &backup, &[cyd]);
    assert_eq!(members(&mut world, ada, chat), "ada bob");
}

#[test]
fn a_removal_that_ends_in_an_error_keeps_no_one_out() {
    let (mut world, [ada, _], chat) = club(20);
    let backup = world.back_up();
    let (cyd, _) = world.sign_up("cyd");
    world.chat(ada, add(chat, "cyd"));
    restore(&mut world, &backup, &[cyd]);
    world.set_online(ada, false);
    world.restart(ada);
    world.filter(|_, frame| match frame {
        Frame::Up(Call { request: Request::ChangeGroup { .. }, .. }) => Verdict::Drop,
        _ => Verdict::Pass,
    });
    world.set_online(ada, true);
    let removal = lanternpost_client::Command::Chat(remove(chat, "cyd"));
    world.call(ada, removal).expect_err("the store does not hear of it");
    world.release();
    wake(&mut world, cyd);
    wake(&mut world, ada);
    assert_eq!(members(&mut world, ada, chat), "ada bob cyd");
}

#[test]
fn a_removal_is_put_back_although_its_author_had_yet_to_read_up_to_it() {
    let (mut world, [ada, bob, cyd], chat) = club(21);
    let backup = world.back_up();
    restore(&mut world, &backup, &[cyd]);
    let head = log(&mut world, ada, chat).len() as u64;
    world.filter(move |who, frame| match frame {
        Frame::Down(FromNode::Notice(Notice::Entry(_)), _) if who == ada => Verdict::Drop,
        Frame::Down(FromNode::Answer { result: Ok(Answer::Page(page)), .. }, _)
            if page.entries.iter().any(|it| it.seq > head) && who == ada =>
        {
            Verdict::Drop
        }
        _ => Verdict::Pass,
    });
    world.say(bob, "club", "missed");
    world.crash(bob);
    world.chat(ada, remove(chat, "cyd"));
    restore(&mut world, &backup, &[ada]);
    world.release();
    wake(&mut world, ada);
    assert_eq!(members(&mut world, ada, chat), "ada bob");
}

#[test]
fn a_change_that_is_answered_just_after_a_rewind_outlasts_a_second_restore() {
    for (adds, expected) in [(true, "ada bob cyd dee"), (false, "ada bob")] {
        let (mut world, [ada, bob, cyd], chat) = club(30);
        let (dee, _) = world.sign_up("dee");
        let backup = world.back_up();
        world.say(bob, "club", "lost");
        world.sync(ada);
        [bob, cyd, dee].into_iter().for_each(|who| world.crash(who));
        // Ada writes the change before she finds the log shorter, and never reads it back.
        let saved = std::rc::Rc::new(std::cell::RefCell::new(None));
        let kept = saved.clone();
        world.filter(move |_, frame| match frame {
            Frame::Down(_, Some(Request::ChangesSince { .. } | Request::Check { .. })) => {
                Verdict::Hold
            }
            Frame::Down(_, Some(Request::Read(_))) => Verdict::Drop,
            Frame::Down(answer, Some(Request::Append(_) | Request::ChangeGroup { .. })) => {
                kept.replace(Some(answer.clone()));
                Verdict::Drop
            }
            _ => Verdict::Pass,
        });
        world.restore(&backup);
        let change = if adds { add(chat, "dee") } else { remove(chat, "cyd") };
        let ticket = world.start(ada, lanternpost_client::Command::Chat(change));
        for _ in 0..500 {
            if saved.borrow().is_none() {
                world.run_for(10);
            }
        }
        world.release();
        world.filter(|_, frame| match frame {
            Frame::Down(_, Some(Request::Read(_))) => Verdict::Drop,
            _ => Verdict::Pass,
        });
        world.run_for(100);
        world.inject(ada, &saved.take().expect("the change is saved"));
        world.finish(ticket).expect("the change is made");
        world.restore(&backup);
        world.filter(|_, _| Verdict::Pass);
        world.run_for(8_000);
        assert_eq!(members(&mut world, ada, chat), expected);
    }
}

#[test]
fn a_sender_whose_cache_is_deleted_after_a_restore_is_still_shown() {
    for is_deleted_first in [false, true] {
        let (mut world, [ada, bob], _) = club(30);
        world.create_group(ada, "other", &["bob"]);
        world.say(ada, "club", "before");
        let backup = world.back_up();
        world.sync(bob);
        world.crash(bob);
        world.say(ada, "club", "lost");
        if is_deleted_first {
            world.rebuild(ada);
        }
        restore(&mut world, &backup, &[ada]);
        wake(&mut world, bob);
        world.say(bob, "club", "someone else writes there");
        world.rebuild(ada);
        let chats = ["other", "club", "@bob"];
        chats.into_iter().for_each(|chat| _ = world.say(ada, chat, chat));
        world.sync(bob);
        assert_eq!(world.shown(bob)[1..], chats);
    }
}

#[test]
fn a_message_that_is_saved_again_after_a_restore_has_its_new_seq_on_every_device() {
    let (mut world, [ada, bob], _) = club(31);
    world.say(ada, "club", "before");
    let backup = world.back_up();
    world.filter(move |who, frame| match frame {
        Frame::Down(..) if who == ada => Verdict::Drop,
        _ => Verdict::Pass,
    });
    let ticket = world.start_send_under(ada, "club", "in flight", Some("key"));
    world.run_for(100);
    assert_eq!(world.shown(bob), ["before", "in flight"]);
    world.restore(&backup);
    world.release();
    assert_eq!(world.finish_send(ticket).status, SendStatus::Saved);
    world.run_for(2_000);

    let laptop = world.link(&[bob]);
    let mut places = |who| Vec::from_iter(world.history(who, "club").iter().map(|it| it.seq));
    let all = places(laptop);
    assert!(all.len() == 2 && all[1] > 1 << 32, "{all:?}");
    assert_eq!([places(ada), places(bob)], [all.clone(), all.clone()]);
    assert_eq!(world.shown(bob), ["before", "in flight"]);
    // A reader that had yet to take it from the inbox still gets it, once.
    let inbox = world.chat(bob, ChatCommand::Inbox { after: 0, limit: 10 });
    let ChatReply::Messages(inbox) = inbox else { panic!("no inbox") };
    assert_eq!(Vec::from_iter(inbox.iter().map(|it| it.seq)), all);
}

#[test]
fn a_rollback_leaves_the_messages_that_a_device_had_yet_to_read_in_their_places() {
    let (mut world, [ada, bob], _) = club(32);
    world.filter(move |who, frame| match frame {
        _ if who != ada => Verdict::Pass,
        Frame::Down(FromNode::Notice(Notice::Entry(_)), _) => Verdict::Drop,
        Frame::Down(FromNode::Answer { result: Ok(Answer::ChangesSince(moved)), .. }, _) => {
            moved.backlog.clear();
            Verdict::Pass
        }
        Frame::Up(call) if matches!(call.request, Request::Read(_)) => Verdict::Hold,
        _ => Verdict::Pass,
    });
    for (who, text) in [(ada, "1"), (bob, "2"), (ada, "3"), (bob, "4")] {
        world.say(who, "club", text);
    }
    let disks = world.copy_disks();
    world.say(ada, "club", "lost");
    world.crash(ada);
    world.roll_back(disks);
    world.restart(ada);
    world.run_for(1_000);
    world.release();
    world.sync(ada);
    world.say(bob, "club", "after");
    assert_eq!(world.texts(ada, "club"), ["1", "2", "3", "4", "lost", "after"]);
}

/// Ada, the admin, leaves after a backup. The restore makes her the admin again, and she is away.
/// The store refuses to take her leaving back.
fn after_the_admins_leaving_is_lost(seed: u64) -> (World, [Who; 4], ChatId) {
    let (mut world, [ada, bob, cyd], chat) = club(seed);
    let (eve, _) = world.sign_up("eve");
    let backup = world.back_up();
    world.chat(ada, leave(chat));
    refuse_returns(&mut world);
    restore(&mut world, &backup, &[ada]);
    (world, [ada, bob, cyd, eve], chat)
}

#[test]
fn whoever_a_departed_admin_adds_after_a_restore_is_sent_nothing_and_put_out() {
    let (mut world, [ada, bob, cyd, eve], chat) = after_the_admins_leaving_is_lost(33);
    world.crash(bob);
    // With no cache, her device knows nothing of her leaving.
    world.rebuild(ada);
    world.sync(ada);
    world.chat(ada, add(chat, "eve"));
    world.chat(ada, leave(chat));
    world.sync(cyd);
    let status = world.send(cyd, "club", "secret").status;
    assert!(matches!(&status, SendStatus::Refused(why) if why.contains("@eve")), "{status:?}");

    world.filter(|_, _| Verdict::Pass);
    wake(&mut world, bob);
    world.say(cyd, "club", "after");
    assert_eq!(members(&mut world, cyd, chat), "bob cyd");
    assert!(reads(&mut world, bob, "after") && !reads(&mut world, eve, "after"));
}

#[test]
fn a_departed_admin_cannot_declare_its_own_return() {
    let (mut world, [ada, bob, ..], chat) = after_the_admins_leaving_is_lost(34);
    world.rebuild(ada);
    world.say(ada, "club", "I am back");
    let pen = Pen::of(&mut world, ada);
    let back = pen
        .fact(&Tale::begin(&mut world, ada, chat).fact(0), Change::Add(vec![pen.signer.account]));
    let append = pen.append(&mut world, chat, Body::Group { heads: vec![back.id()] });
    let change = Request::ChangeGroup { append, facts: vec![back.bytes().clone()] };
    assert!(matches!(ask_as(&mut world, ada, change), Answer::Saved(_)));
    let status = world.send(bob, "club", "secret").status;
    assert!(matches!(&status, SendStatus::Refused(why) if why.contains("@ada")), "{status:?}");
}

#[test]
fn a_member_who_slept_through_the_admins_return_takes_its_successors_word() {
    let (mut world, [ada, bob, cyd], chat) = club(35);
    let (eve, _) = world.sign_up("eve");
    let backup = world.back_up();
    world.chat(ada, leave(chat));
    world.sync(cyd);
    world.crash(cyd);
    world.chat(bob, add(chat, "ada"));
    world.chat(bob, add(chat, "eve"));
    restore(&mut world, &backup, &[bob]);
    wake(&mut world, cyd);
    wake(&mut world, bob);
    world.say(cyd, "club", "after");
    assert!(reads(&mut world, ada, "after") && reads(&mut world, eve, "after"));
}

#[test]
fn a_lost_removal_is_put_back_and_confirmed_although_the_admins_other_device_has_left_the_group() {
    let (mut world, [ada, bob, _], chat) = club(37);
    let tablet = world.link(&[ada]);
    let backup = world.back_up_as_follower();
    [bob, tablet].into_iter().for_each(|who| world.crash(who));
    world.chat(ada, remove(chat, "cyd"));
    world.set_online(ada, false);
    let ticket = world.start(ada, lanternpost_client::Command::ConfirmGroup(chat));
    world.restore(&backup);
    world.restart(tablet);
    world.chat(tablet, leave(chat));
    world.set_online(ada, true);
    let status = world.finish(ticket);
    let is_confirmed = |reply| {
        matches!(
            reply,
            lanternpost_client::Reply::Change(lanternpost_client::ChangeStatus::Confirmed)
        )
    };
    assert!(status.clone().is_ok_and(is_confirmed), "{status:?}");
    wake(&mut world, bob);
    assert_eq!(members(&mut world, bob, chat), "bob");
}

#[test]
fn a_message_has_one_seq_on_devices_from_before_and_after_a_rollback() {
    let (mut world, [ada, bob], _) = club(38);
    let disks = world.copy_disks();
    world.say(ada, "club", "lost");
    world.sync(bob);
    world.roll_back_and_skip(disks);
    world.say(ada, "club", "after");
    let laptop = world.link(&[bob]);
    let [old, new] = [bob, laptop].map(|who| world.history(who, "club").pop().map(|it| it.seq));
    assert_eq!(old, new, "two seqs after a rollback");
}

#[test]
fn a_message_has_one_seq_on_a_device_that_asks_while_slow_disks_are_booted() {
    for (seed, disk_ms) in (0..).zip([20, 60, 120]) {
        let (mut world, [ada, bob], _) = club(seed);
        let groups = ["a", "b", "c", "d", "e", "f"];
        groups.iter().for_each(|title| _ = world.create_group(ada, title, &["bob"]));
        let say = |world: &mut World, text| {
            groups.iter().for_each(|title| _ = world.say(ada, title, text))
        };
        say(&mut world, "before");
        let disks = world.copy_disks();
        say(&mut world, "lost");
        world.sync(bob);
        let slow = lanternpost_sim::Drag { disk_ms, ..Default::default() };
        world.node_ids().into_iter().for_each(|node| world.set_drag(node, slow));
        world.roll_back_and_skip(disks);
        say(&mut world, "after");
        let laptop = world.link(&[bob]);
        let [ada, bob, laptop] = [ada, bob, laptop]
            .map(|who| groups.map(|title| world.history(who, title).pop().map(|it| it.seq)));
        assert_eq!([ada, bob], [laptop; 2]);
    }
}

#[test]
fn a_message_that_was_saved_again_moves_back_when_a_backup_with_its_first_save_is_restored() {
    let (mut world, [ada, bob], _) = club(39);
    world.say(ada, "club", "before");
    let older = world.back_up();
    world.filter(move |who, frame| match frame {
        Frame::Down(..) if who == ada => Verdict::Drop,
        _ => Verdict::Pass,
    });
    let ticket = world.start_send_under(ada, "club", "in flight", Some("key"));
    world.run_for(100);
    let newer = world.back_up();
    world.restore(&older);
    world.release();
    assert_eq!(world.finish_send(ticket).status, SendStatus::Saved);
    restore(&mut world, &newer, &[]);
    world.say(ada, "club", "after");

    let laptop = world.link(&[bob]);
    let mut places = |who| Vec::from_iter(world.history(who, "club").iter().map(|it| it.seq));
    let all = places(laptop);
    assert_eq!([places(ada), places(bob)], [all.clone(), all]);
    assert_eq!(world.shown(bob), ["before", "in flight", "after"]);
}

#[test]
fn a_hint_at_a_place_that_a_restore_has_skipped_holds_nothing_back() {
    let (mut world, [ada, bob], chat) = club(41);
    world.say(ada, "club", "before");
    let backup = world.back_up();
    restore(&mut world, &backup, &[]);
    world.say(bob, "club", "someone else writes there");
    world.crash(bob);
    let direct = world.say(ada, "@bob", "hinting").chat;
    let lost = lanternpost_wire::Target { chat, seq: 100, entry: Default::default(), rank: 0 };
    world.filter(move |_, frame| {
        let hinting = fetched(frame).into_iter().flatten().filter(|it| it.entry.chat == direct);
        hinting.for_each(|it| it.hints = vec![lost]);
        Verdict::Pass
    });
    world.restart(bob);
    world.call(bob, lanternpost_client::Command::Sync).ok();
    assert_eq!(world.shown(bob), ["before", "hinting"]);
}

/// The edited answer stands for one from a log that a restore has replaced since.
#[test]
fn a_device_that_knows_another_end_of_its_chain_than_the_store_has_still_sends() {
    let (mut world, [ada, bob], _) = club(42);
    world.say(ada, "club", "one");
    world.say(ada, "club", "two");
    world.filter(move |who, frame| match frame {
        Frame::Down(FromNode::Answer { result: Ok(Answer::Chat(state)), .. }, _) => {
            state.tip.hash.0[0] ^= 1;
            Verdict::Pass
        }
        Frame::Up(call)
            if who == ada
                && matches!(&call.request, Request::Read(it) if it.filter == Filter::All) =>
        {
            Verdict::Hold
        }
        _ => Verdict::Pass,
    });
    world.rebuild(ada);
    let ticket = world.start_send(ada, "club", "after");
    world.run_for(500);
    world.release();
    assert_eq!(world.finish_send(ticket).status, SendStatus::Saved);
    assert!(reads(&mut world, bob, "after"));
}

/// Ada's phone removes her stolen device, and the cluster is restored just after the phone's chain end is
/// saved. Unless `is_read`, the phone has not read that back. Both devices are left switched off.
fn lose_a_cut(world: &mut World, [phone, stolen]: [Who; 2], backup: &Backup, is_read: bool) {
    let remove = lanternpost_client::Command::Remove(vec![world.keys(stolen).1.id()]);
    world.crash(stolen);
    world.filter(move |who, frame| match frame {
        Frame::Down(
            _,
            Some(Request::Open(_) | Request::Read(_) | Request::ChangesSince { .. }),
        )
        | Frame::Down(FromNode::Notice(lanternpost_wire::Notice::Entry(_)), _)
            if who == phone && !is_read =>
        {
            Verdict::Drop
        }
        _ => Verdict::Pass,
    });
    world.change(&[phone], remove);
    world.run_for(500);
    world.crash(phone);
    world.filter(|_, _| Verdict::Pass);
    restore(world, backup, &[]);
}

#[test]
fn a_cut_that_was_lost_before_its_author_read_it_back_hides_nothing_from_that_device() {
    for is_read in [true, false] {
        let (mut world, [phone, bob], _) = club(43);
        let stolen = world.link(&[phone]);
        world.say(stolen, "club", "before");
        world.sync(phone);
        world.crash(bob);
        let backup = world.back_up_as_follower();
        lose_a_cut(&mut world, [phone, stolen], &backup, is_read);
        world.restart(stolen);
        world.say(stolen, "club", "late");
        wake(&mut world, phone);
        world.say(phone, "club", "after");
        wake(&mut world, bob);
        let laptop = world.link(&[phone]);
        let all = world.texts(bob, "club");
        assert_eq!(all, ["before", "late", "after"]);
        assert_eq!(
            [world.texts(phone, "club"), world.texts(laptop, "club")],
            [all.clone(), all],
            "the cut was read back: {is_read}"
        );
    }
}

#[test]
fn a_message_that_was_saved_in_three_eras_follows_each_backup_in_turn() {
    for order in [[0, 1, 2], [0, 2, 1], [1, 0, 2], [1, 2, 0], [2, 0, 1], [2, 1, 0]] {
        let (mut world, [ada, bob], chat) = club(45);
        let keyed = ChatCommand::Send {
            chat: chat.into(),
            content: "keyed".into(),
            key: Some("key".into()),
        };
        world.say(ada, "club", "before");
        let oldest = world.back_up();
        let backups = [0, 1, 2].map(|era| {
            if era > 0 {
                restore(&mut world, &oldest, &[]);
            }
            let ticket = world.start(ada, lanternpost_client::Command::Chat(keyed.clone()));
            assert_eq!(world.finish_send(ticket).status, SendStatus::Saved);
            world.sync(bob);
            let places = Vec::from_iter(world.history(bob, "club").iter().map(|it| it.seq));
            assert_eq!(places[1] >> lanternpost_wire::ERA_SHIFT, era);
            (world.back_up(), places)
        });
        for (backup, all) in order.map(|era| &backups[era]) {
            restore(&mut world, backup, &[]);
            for who in [ada, bob] {
                world.sync(who);
                let places = Vec::from_iter(world.history(who, "club").iter().map(|it| it.seq));
                assert_eq!(&places, all, "{order:?}");
            }
        }
        assert_eq!(world.shown(bob), ["before", "keyed"]);
    }
}

#[test]
fn disks_that_are_booted_twice_give_each_message_a_seq_of_its_own() {
    let (mut world, [ada, bob], _) = club(40);
    let disks = world.copy_disks();
    for text in ["first", "second", "third"] {
        world.roll_back_and_skip(disks.iter().map(|disk| disk.copy()).collect());
        world.say(ada, "club", text);
        world.sync(bob);
    }
    let laptop = world.link(&[bob]);
    let [old, new] = [bob, laptop].map(|who| world.history(who, "club").pop().map(|it| it.seq));
    assert_eq!(old, new);
    assert_eq!(world.texts(bob, "club"), ["first", "second", "third"]);
}

#[test]
#[should_panic(expected = "two seqs after a rollback")]
fn limit_with_no_ledger_a_message_has_one_seq_after_a_rollback_that_loses_several_power_cuts() {
    let (mut world, [ada, bob], _) = club(41);
    let disks = world.copy_disks();
    for _ in 0..3 {
        let current = world.copy_disks();
        world.roll_back_and_skip(current);
    }
    world.say(ada, "club", "lost");
    world.sync(bob);
    world.roll_back_and_skip(disks);
    world.say(ada, "club", "after");
    let laptop = world.link(&[bob]);
    let [old, new] = [bob, laptop].map(|who| world.history(who, "club").pop().map(|it| it.seq));
    assert_eq!(old, new, "two seqs after a rollback");
}

#[test]
fn an_admin_puts_a_removal_back_in_a_group_that_the_loss_has_muted_for_it() {
    for is_rollback in [false, true] {
        let mut world = World::new(41, 3);
        let [ada, bob, cyd, dee] = ["ada", "bob", "cyd", "dee"].map(|name| world.sign_up(name).0);
        let chat = world.create_group(ada, "club", &["bob"]);
        world.chat(ada, add(chat, "dee"));
        world.say(ada, "club", "welcome");
        world.chat(ada, leave(chat));
        world.sync(bob);
        let (account, stance) = (world.keys(ada).0, lanternpost_wire::Stance::Blocked);
        let block = lanternpost_client::Command::SetStance { account, stance, turn: u64::MAX };
        world.call(bob, block).unwrap();
        [ada, dee].into_iter().for_each(|who| world.stop(who));
        let (backup, disks) = (world.back_up(), world.copy_disks());
        world.chat(bob, add(chat, "cyd"));
        world.say(cyd, "club", "hello");
        world.stop(cyd);
        world.chat(bob, remove(chat, "dee"));
        world.sync(bob);
        world.stop(bob);
        match is_rollback {
            true => world.roll_back_and_skip(disks),
            false => restore(&mut world, &backup, &[]),
        }
        [cyd, bob].into_iter().for_each(|who| wake(&mut world, who));
        world.say(cyd, "club", "secret");
        wake(&mut world, dee);
        assert!(!reads(&mut world, dee, "secret"), "it was a rollback: {is_rollback}");
    }
}
