//! A log that is no longer the one that a device has read (D10).

use std::cell::RefCell;
use std::rc::Rc;

use lanternpost_client::{Command, Warning};

use super::*;

fn losses_reported(world: &World, who: Who) -> usize {
    let is_loss = |event: &&Event| matches!(event, Event::Warning(Warning::StoreRestored));
    world.events(who).iter().filter(is_loss).count()
}

/// Collects the calls of `caller` from now on.
fn calls_of(world: &mut World, caller: Who) -> Rc<RefCell<Vec<Request>>> {
    let calls = Rc::<RefCell<Vec<Request>>>::default();
    let seen = calls.clone();
    world.filter(move |who, frame| {
        if let (true, Frame::Up(call)) = (who == caller, frame) {
            seen.borrow_mut().push(call.request.clone());
        }
        Verdict::Pass
    });
    calls
}

#[test]
fn a_reader_misses_nothing_however_much_is_written_again_before_it_looks() {
    for (written, had_synced) in (0..8).flat_map(|count| [(count, false), (count, true)]) {
        let (mut world, [ada, bob], _) = club(1);
        let disks = world.copy_disks();
        say_all(&mut world, ada, "club", &numbered(4));
        world.run_for(100);
        // Pushes do not move the cursor.
        if had_synced {
            world.sync(bob);
        }
        world.stop(bob);
        world.roll_back(disks);
        let new: Vec<_> = (0..written).map(|number| format!("new {number}")).collect();
        say_all(&mut world, ada, "club", &new);
        world.restart(bob);
        world.sync(bob);
        assert_eq!(world.shown(bob)[4..], new, "{written} written, synced: {had_synced}");
        assert_eq!(losses_reported(&world, bob), 1, "{written} written, synced: {had_synced}");
    }
}

#[test]
fn a_lost_push_that_overtook_the_last_entry_that_was_kept_is_found_to_be_lost() {
    for (written, is_restore) in (1..4).flat_map(|count| [(count, false), (count, true)]) {
        let (mut world, [ada, bob, cyd], _) = club(1);
        world.check_current(true);
        world.say(ada, "club", "read");
        world.sync(bob);
        let gap = world.history(bob, "club")[0].seq + 1;
        world.filter(move |who, frame| match frame {
            Frame::Down(FromNode::Notice(Notice::Entry(it)), _) if it.seq != gap => Verdict::Pass,
            Frame::Down(..) if who == bob => Verdict::Drop,
            _ => Verdict::Pass,
        });
        world.say(ada, "club", "kept");
        let (backup, disks) = (world.back_up(), world.copy_disks());
        world.say(cyd, "club", "lost");
        world.run_for(10);
        assert_eq!(world.shown(bob), ["read", "lost"]);
        world.crash(bob);
        world.release();
        if is_restore {
            world.restore(&backup);
        } else {
            world.roll_back(disks);
        }
        world.run_for(8_000);
        let new: Vec<_> = (0..written).map(|number| format!("new {number}")).collect();
        say_all(&mut world, cyd, "club", &new);
        world.restart(bob);
        world.sync(bob);
        assert_eq!(world.shown(bob)[2], "kept");
        assert_eq!(world.shown(bob)[3..], new, "{written} written, restore: {is_restore}");
    }
}

#[test]
fn a_conversation_that_is_written_again_below_the_cursor_is_found() {
    let (mut world, [ada, bob], club) = club(2);
    let same_shard = |chat: &ChatId| {
        lanternpost_store::Placed::shard(chat, 4) == lanternpost_store::Placed::shard(&club, 4)
    };
    let mut groups = (0..).map(|number| world.create_group(ada, &format!("g{number}"), &["bob"]));
    let other = groups.find(same_shard).expect("there is no end of them").to_string();
    let disks = world.copy_disks();
    say_all(&mut world, ada, "club", &numbered(9));
    world.sync(bob);
    world.stop(bob);
    world.roll_back(disks);
    world.say(ada, &other, "below");
    say_all(&mut world, ada, "club", &numbered(20));
    world.restart(bob);
    assert_eq!(world.texts(bob, &other), ["below"]);
}

#[test]
fn only_a_conversation_that_has_lost_entries_is_read_again() {
    for is_restore in [false, true] {
        let (mut world, [ada, bob], club) = club(3);
        say_all(&mut world, ada, "@bob", &numbered(5));
        let (backup, disks) = (world.back_up(), world.copy_disks());
        world.say(ada, "club", "lost");
        world.sync(bob);
        let calls = calls_of(&mut world, bob);
        if is_restore {
            world.restore(&backup);
        } else {
            world.roll_back(disks);
        }
        world.run_for(8_000);
        world.sync(bob);
        let read =
            |call: &Request| if let Request::Read(read) = call { Some(read.chat) } else { None };
        let mut read: Vec<_> = calls.borrow().iter().filter_map(read).collect();
        read.dedup();
        assert_eq!(read, [club], "restore: {is_restore}");
    }
}

#[test]
fn a_log_that_has_only_grown_costs_no_further_call() {
    let (mut world, [ada, bob], _) = club(4);
    let calls = calls_of(&mut world, bob);
    for missed in [1, 30, 3_000] {
        world.stop(bob);
        say_all(&mut world, ada, "club", &numbered(missed));
        world.restart(bob);
        world.sync(bob);
        world.say(bob, "club", "back");
        world.say(ada, "club", "pushed");
        world.sync(bob);
    }
    assert!(!calls.borrow().iter().any(|call| matches!(call, Request::Check { .. })));
}

#[test]
fn a_message_is_not_saved_under_a_lost_key_whose_generation_another_now_has() {
    let (mut world, [ada, bob, cyd], _) = club(5);
    let disks = world.copy_disks();
    world.call(ada, Command::Rotate).expect("it rotates");
    world.say(ada, "club", "lost");
    world.sync(bob);
    world.stop(bob);
    world.stop(ada);
    world.roll_back(disks);
    world.call(cyd, Command::Rotate).expect("it rotates");
    world.say(cyd, "club", "new key");
    // Bob sends before he has heard what moved.
    world.filter(move |who, frame| match frame {
        Frame::Down(_, Some(Request::ChangesSince { .. })) if who == bob => Verdict::Hold,
        _ => Verdict::Pass,
    });
    world.restart(bob);
    let send = world.start_send(bob, "club", "from bob");
    world.run_for(500);
    world.release();
    assert_eq!(world.finish_send(send).status, SendStatus::Saved);
    assert_eq!(world.texts(cyd, "club").last().expect("there are some"), "from bob");
}

#[test]
fn a_push_under_a_key_that_the_reader_mistakes_for_a_lost_one_is_no_placeholder() {
    let (mut world, [ada, bob, cyd, dee], _) = club(6);
    let disks = world.copy_disks();
    world.call(ada, Command::Rotate).expect("it rotates");
    world.say(ada, "club", "lost");
    world.sync(bob);
    [ada, bob].into_iter().for_each(|who| world.stop(who));
    world.roll_back(disks);
    world.call(cyd, Command::Rotate).expect("it rotates");
    say_all(&mut world, cyd, "club", &numbered(3));
    world.filter(move |who, frame| match frame {
        Frame::Down(
            _,
            Some(Request::ChangesSince { .. } | Request::Read(_) | Request::Check { .. }),
        ) if who == bob => Verdict::Hold,
        _ => Verdict::Pass,
    });
    world.restart(bob);
    world.run_for(200);
    world.say(dee, "club", "pushed");
    world.run_for(200);
    world.release();
    world.sync(bob);
    let mut shown = world.shown(bob);
    shown.sort();
    assert_eq!(shown, ["0", "1", "2", "lost", "pushed"]);
}

#[test]
fn facts_that_were_written_again_are_fetched_again() {
    let (mut world, [ada, bob], _) = club(7);
    let laptop = world.link(&[ada]);
    let disks = world.copy_disks();
    world.stop(laptop);
    world.call(ada, Command::Rotate).expect("it rotates");
    world.say(ada, "club", "lost");
    world.sync(bob);
    [ada, bob].into_iter().for_each(|who| world.stop(who));
    world.roll_back(disks);
    world.restart(laptop);
    world.call(laptop, Command::Rotate).expect("it rotates");
    world.say(laptop, "club", "new");
    world.restart(bob);
    world.run_for(5_000);
    assert_eq!(world.shown(bob), ["lost", "new"]);
    world.restart(ada);
    world.run_for(5_000);
    assert_eq!(world.shown(ada), ["new"]);
    assert_eq!(world.status(ada).root, world.status(laptop).root);
}

#[test]
fn a_device_that_keeps_no_bodies_shows_nothing_twice_after_a_loss() {
    let (mut world, [ada, bob], _) = club(8);
    world.config(bob).keep_messages = Some(0);
    world.restart(bob);
    world.say(ada, "club", "kept");
    let backup = world.back_up();
    world.say(ada, "club", "lost");
    world.sync(bob);
    world.restore(&backup);
    world.run_for(8_000);
    world.say(ada, "club", "after");
    world.sync(bob);
    assert_eq!(world.shown(bob), ["kept", "lost", "after"]);
}

#[test]
fn a_push_that_comes_while_the_store_is_being_asked_is_not_forgotten() {
    let (mut world, [ada, bob], chat) = club(9);
    world.filter(|_, frame| match frame {
        Frame::Down(_, Some(Request::Check { .. })) => Verdict::Hold,
        Frame::Down(FromNode::Notice(Notice::Entry(stored)), _) if stored.seq == 2 => Verdict::Drop,
        _ => Verdict::Pass,
    });
    let mut doubtful = log(&mut world, bob, chat).remove(0);
    doubtful.hash.0[0] ^= 1;
    world.inject(bob, &FromNode::Notice(Notice::Entry(doubtful)));
    world.run_for(50);
    say_all(&mut world, ada, "club", &numbered(2));
    world.run_for(50);
    world.release();
    world.run_for(500);
    assert_eq!(world.shown(bob), numbered(2));
}

#[test]
fn a_message_at_a_place_that_is_used_again_does_not_displace_the_one_that_was_there() {
    let (mut world, [ada, bob, cyd], chat) = club(10);
    world.say(ada, "club", "kept");
    world.say(cyd, "club", "kept too");
    // The senders go back with the store, so they keep their key.
    let homes = [ada, cyd].map(|who| {
        world.stop(who);
        let home = world.storage(who).snapshot();
        world.restart(who);
        (who, home)
    });
    let disks = world.copy_disks();
    // Bob misses a push, so he can't link the next one.
    let missed = log(&mut world, bob, chat).len() as u64 + 1;
    let deaf = move |who, frame: Frame<'_>| match frame {
        Frame::Down(FromNode::Notice(Notice::Entry(stored)), _) if stored.seq == missed => {
            Verdict::Drop
        }
        Frame::Down(
            _,
            Some(Request::ChangesSince { .. } | Request::Read(_) | Request::Check { .. }),
        ) if who == bob => Verdict::Hold,
        _ => Verdict::Pass,
    };
    world.filter(deaf);
    world.say(cyd, "club", "missed");
    world.say(ada, "club", "lost");
    world.run_for(100);
    [ada, bob, cyd].into_iter().for_each(|who| world.stop(who));
    world.release();
    world.roll_back(disks);
    for (who, home) in homes {
        *world.storage(who) = home;
        world.restart(who);
    }
    world.filter(deaf);
    world.restart(bob);
    world.run_for(200);
    world.say(ada, "club", "missed again");
    world.say(cyd, "club", "new");
    world.run_for(200);
    world.release();
    let texts = world.texts(bob, "club");
    assert_eq!(texts, ["kept", "kept too", "lost", "missed again", "new"]);
}

#[test]
fn a_message_that_is_fetched_for_a_hint_before_a_fork_is_noticed_is_not_taken_for_history() {
    let (mut world, [ada, bob], _) = club(11);
    world.say(ada, "@bob", "kept");
    world.stop(ada);
    let disks = world.copy_disks();
    world.say(bob, "club", "lost");
    world.rebuild(bob);
    world.sync(bob);
    world.stop(bob);
    world.roll_back(disks);
    world.restart(ada);
    world.say(ada, "club", "first");
    world.say(ada, "@bob", "second");
    world.say(ada, "club", "third");
    world.filter(|_, frame| match frame {
        Frame::Down(_, Some(Request::Check { .. })) => Verdict::Hold,
        _ => Verdict::Pass,
    });
    world.restart(bob);
    world.run_for(300);
    world.release();
    world.sync(bob);
    assert_eq!(world.shown(bob), ["kept", "first", "second", "third"]);
}

/// Holds the answers that would tell `deaf` how its conversations stand.
fn keep_in_the_dark(world: &mut World, deaf: Who) {
    world.filter(move |who, frame| match frame {
        Frame::Down(
            _,
            Some(Request::ChangesSince { .. } | Request::Read(_) | Request::Check { .. }),
        ) if who == deaf => Verdict::Hold,
        _ => Verdict::Pass,
    });
}

#[test]
fn a_reader_that_has_only_just_reconnected_does_not_take_a_lost_message_for_a_hinted_one() {
    // The new message has the place of the last that was lost, or of an earlier one.
    for lost in [2, 3] {
        let (mut world, [ada, bob], _) = club(12);
        world.say(ada, "@bob", "kept");
        let disks = world.copy_disks();
        say_all(&mut world, ada, "club", &numbered(lost));
        world.sync(bob);
        world.set_online(bob, false);
        world.roll_back(disks);
        world.say(ada, "club", "first");
        keep_in_the_dark(&mut world, bob);
        world.set_online(bob, true);
        world.run_for(200);
        world.say(ada, "@bob", "second");
        world.run_for(200);
        world.release();
        world.sync(bob);
        assert_eq!(world.shown(bob)[1 + lost..], ["first", "second"], "{lost} lost");
    }
}

#[test]
fn a_hint_at_a_message_that_has_been_shown_waits_for_no_shard() {
    let (mut world, [ada, bob], _) = club(13);
    world.say(ada, "@bob", "hello");
    world.say(ada, "club", "first");
    world.sync(bob);
    keep_in_the_dark(&mut world, bob);
    world.restart(bob);
    world.run_for(200);
    world.say(ada, "@bob", "second");
    world.run_for(200);
    assert_eq!(world.shown(bob), ["hello", "first", "second"]);
}

#[test]
fn a_hint_at_another_entry_than_the_one_that_was_read_there_is_put_to_the_store() {
    let (mut world, [ada, bob], _) = club(16);
    world.say(ada, "@bob", "hello");
    world.say(ada, "club", "first");
    world.sync(bob);
    world.filter(|_, frame| match frame {
        Frame::Down(FromNode::Notice(Notice::Entry(stored)), _) => {
            stored.hints.iter_mut().for_each(|hint| hint.entry.0[0] ^= 1);
            Verdict::Pass
        }
        Frame::Down(_, Some(Request::Read(_))) => Verdict::Hold,
        _ => Verdict::Pass,
    });
    world.say(ada, "@bob", "second");
    world.run_for(200);
    assert_eq!(world.shown(bob), ["hello", "first"]);
    world.release();
    world.run_for(200);
    assert_eq!(world.shown(bob), ["hello", "first", "second"]);
}

#[test]
fn a_hint_at_a_lost_message_still_follows_those_that_it_stood_for() {
    for (is_place_reused, has_gap) in [(false, false), (true, false), (false, true)] {
        let (mut world, [ada, bob], _) = club(14);
        world.say(ada, "@bob", "hello");
        let slow = world.create_group(ada, "slow", &["bob"]);
        world.sync(bob);
        world.stop(bob);
        world.say(ada, "slow", "early");
        world.say(ada, "slow", "first");
        let disks = world.copy_disks();
        say_all(&mut world, ada, "club", &numbered(2));
        world.set_online(ada, false);
        world.roll_back(disks);
        keep_in_the_dark(&mut world, ada);
        world.set_online(ada, true);
        world.say(ada, "@bob", "second");
        world.release();
        world.sync(ada);
        let mut sent = vec!["hello", "early", "first", "second"];
        if is_place_reused {
            // The store's clock says that it came earlier.
            world.node_ids().into_iter().for_each(|node| world.skew_clock(node, -60_000));
            world.run_for(2_000);
            world.say(ada, "club", "third");
            sent.push("third");
        }
        world.filter(move |_, frame| match frame {
            Frame::Down(_, Some(Request::Read(read))) if read.chat == slow => Verdict::Hold,
            _ => Verdict::Pass,
        });
        if has_gap {
            withhold(&mut world, bob, move |it| it.entry.chat == slow && it.seq == 2);
        }
        world.restart(bob);
        world.run_for(400);
        world.release();
        world.sync(bob);
        assert_eq!(world.shown(bob), sent);
    }
}

#[test]
fn a_message_that_is_found_before_its_readers_are_known_is_hinted_at_for_them() {
    for was_unconfirmed in [false, true] {
        let (mut world, [ada, bob, cyd], chat) = club(15);
        let (creator, direct) = (world.keys(ada).0, world.say(bob, "@cyd", "hello").chat);
        let copy = world.storage(bob).snapshot();
        if was_unconfirmed {
            lose_answers(&mut world, bob);
        }
        world.start_send(bob, "club", "first");
        world.run_for(100);
        world.crash(bob);
        if !was_unconfirmed {
            *world.storage(bob) = copy;
        }
        world.storage(bob).clear_cache();
        world.filter(move |_, frame| match frame {
            Frame::Down(_, Some(Request::Facts { account, .. })) if *account == creator => {
                Verdict::Hold
            }
            _ => Verdict::Pass,
        });
        world.restart(bob);
        let send = world.start_send(bob, "@cyd", "second");
        world.run_for(500);
        world.release();
        assert_eq!(world.finish_send(send).status, SendStatus::Saved);
        let hints = log(&mut world, cyd, direct).pop().expect("it is there").hints;
        assert!(hints.iter().any(|hint| hint.chat == chat), "unconfirmed: {was_unconfirmed}");
    }
}

/// The filter stands for a node that stays up, and has yet to notice that one shard has gone back.
#[test]
fn a_reader_that_believes_itself_current_does_not_take_lost_messages_for_a_hinted_one() {
    let (mut world, [ada, bob], club) = club(17);
    world.say(ada, "@bob", "kept");
    let disks = world.copy_disks();
    say_all(&mut world, ada, "club", &numbered(3));
    world.sync(bob);
    // The answer to a sync from before the rollback is all that bob hears of his conversations.
    let moved = Rc::new(RefCell::new(None));
    let is_deaf = Rc::new(std::cell::Cell::new(true));
    let deaf = is_deaf.clone();
    world.filter(move |who, frame| match frame {
        _ if who != bob || !deaf.get() => Verdict::Pass,
        Frame::Down(FromNode::Answer { result, .. }, Some(Request::ChangesSince { .. })) => {
            *result = moved.borrow_mut().get_or_insert(result.clone()).clone();
            Verdict::Pass
        }
        Frame::Down(FromNode::Notice(Notice::Entry(it)), _) if it.entry.chat == club => {
            Verdict::Drop
        }
        _ => Verdict::Pass,
    });
    world.sync(bob);
    world.roll_back(disks);
    world.say(ada, "club", "first");
    world.sync(bob);
    is_deaf.set(false);
    world.say(ada, "@bob", "second");
    world.run_for(2_000);
    world.sync(bob);
    assert_eq!(world.shown(bob)[4..], ["first", "second"]);
}

#[test]
fn a_hint_at_a_message_that_a_later_one_has_just_followed_costs_no_call() {
    let (mut world, [ada, bob], _) = club(18);
    let direct = world.say(ada, "@bob", "hello").chat;
    world.say(ada, "club", "first");
    world.sync(bob);
    on_appends(&mut world, ada, Verdict::Hold, move |append| append.entry.chat == direct);
    let second = world.start_send(ada, "@bob", "second");
    world.say(ada, "club", "overlaps");
    world.run_for(100);
    world.release();
    let calls = calls_of(&mut world, bob);
    world.finish_send(second);
    world.run_for(100);
    assert_eq!(world.shown(bob), ["hello", "first", "overlaps", "second"]);
    assert_eq!(*calls.borrow(), []);
}

#[test]
fn two_messages_that_each_hint_at_a_lost_one_keep_their_order() {
    // Either conversation may be the one that the reader looks at first.
    for (early, late, is_live) in [("x", "y", false), ("y", "x", false), ("x", "y", true)] {
        let (mut world, [ada, bob]) = people(19);
        let chats = ["x", "y", "lost"].map(|title| world.create_group(ada, title, &["bob"]));
        world.sync(bob);
        let slow = chats[usize::from(early == "y")];
        world.stop(bob);
        let disks = world.copy_disks();
        // Ada goes on hinting at what each rollback has lost, until she hears of it.
        world.say(ada, "lost", "lost 1");
        world.set_online(ada, false);
        world.roll_back(disks);
        keep_in_the_dark(&mut world, ada);
        world.set_online(ada, true);
        world.say(ada, early, "first");
        let disks = world.copy_disks();
        world.filter(|_, _| Verdict::Pass);
        world.release();
        world.sync(ada);
        world.say(ada, "lost", "lost 2");
        world.set_online(ada, false);
        world.roll_back(disks);
        if is_live {
            // He is current, but the push of the first is still on its way.
            withhold_until_asked_again(&mut world, ada, bob, slow);
        } else {
            keep_in_the_dark(&mut world, ada);
        }
        world.set_online(ada, true);
        world.say(ada, late, "second");
        if !is_live {
            world.restart(bob);
        }
        world.run_for(2_000);
        world.sync(bob);
        assert_eq!(world.shown(bob), ["first", "second"], "{early} {is_live}");
    }
}

/// Starts `reader`, whose first sync passes over `chat`, and keeps `sender` in the dark.
fn withhold_until_asked_again(world: &mut World, sender: Who, reader: Who, chat: ChatId) {
    let mut has_lied = false;
    world.filter(move |who, frame| match frame {
        Frame::Down(
            _,
            Some(Request::ChangesSince { .. } | Request::Read(_) | Request::Check { .. }),
        ) if who == sender => Verdict::Hold,
        Frame::Down(
            FromNode::Answer { result: Ok(Answer::ChangesSince(moved)), .. },
            Some(Request::ChangesSince { cursor, .. }),
        ) if !std::mem::replace(&mut has_lied, true) => {
            moved.heads.retain(|head| head.chat != chat);
            moved.backlog.retain(|stored| stored.entry.chat != chat);
            moved.cursor = cursor.clone();
            Verdict::Pass
        }
        _ => Verdict::Pass,
    });
    world.restart(reader);
    world.run_for(1_000);
    assert_eq!(world.shown(reader), [""; 0]);
}

#[test]
fn a_held_message_that_the_store_has_lost_since_is_not_shown_after_a_later_one() {
    for has_hint in [true, false] {
        let (mut world, [ada, bob], chat) = club(16);
        world.say(bob, "@ada", "hello");
        let account = world.keys(ada).0;
        let hide = move |hides_facts: bool| {
            move |who, frame: Frame<'_>| match frame {
                _ if who != bob => Verdict::Pass,
                Frame::Down(FromNode::Notice(Notice::Entry(it)), _) if it.entry.chat == chat => {
                    Verdict::Drop
                }
                Frame::Down(_, Some(Request::Open(_) | Request::ChangesSince { .. })) => {
                    Verdict::Drop
                }
                Frame::Down(_, Some(Request::Facts { account: of, .. }))
                    if hides_facts && *of == account =>
                {
                    Verdict::Drop
                }
                _ => Verdict::Pass,
            }
        };
        world.filter(hide(!has_hint));
        // What is about to be lost waits for an earlier message, or for a fact.
        let mut kept = vec!["later"];
        if has_hint {
            world.say(ada, "club", "earlier");
            kept.insert(0, "earlier");
        } else {
            world.change(&[ada], Command::Rotate);
        }
        let disks = world.copy_disks();
        world.say(ada, "@bob", "lost");
        world.run_for(100);
        world.stop(bob);
        assert!(world.shown(bob).is_empty());
        world.roll_back(disks);
        world.run_for(5_000);
        world.sync(ada);
        world.say(ada, "club", "later");

        world.filter(|_, frame| match frame {
            Frame::Down(_, Some(Request::ChangesSince { .. })) => Verdict::Hold,
            _ => Verdict::Pass,
        });
        world.restart(bob);
        world.run_for(400);
        world.release();
        world.sync(bob);
        assert_eq!(world.shown(bob), kept, "with a hint: {has_hint}");
    }
}

/// A message is lost in a rollback while no backup runs, and the nodes then trim their logs. The
/// backup has it in a copy or only in a log. Asserts that the backup's last chain end is kept.
/// Returns whether its first copies were all that it had taken by the rollback.
fn assert_a_fork_in_a_trimmed_log_is_reported(seed: u64, is_in_a_copy: bool) -> bool {
    let mut setup = lanternpost_sim::Setup::default();
    (setup.tuning.flush_every_ms, setup.tuning.retain_log_bytes) = (200, 0);
    let mut world = World::with(seed, setup);
    let [ada, bob] = ["ada", "bob"].map(|name| world.sign_up(name).0);
    world.say(ada, "@bob", "kept");
    let disks = world.copy_disks();
    if !is_in_a_copy {
        world.follow();
        // Whether a fetch or a trim comes first depends on when the message is saved.
        world.run_for(seed * 35);
    }
    world.say(ada, "@bob", "lost");
    if is_in_a_copy {
        // Any replica may give the copy, so all must have the message.
        world.run_for(1_000);
        world.follow();
    }
    let sent_ms = world.now_ms();
    assert!(world.run_until(10_000, |world| world.backup_so_far().cut_ms() > sent_ms));
    let has_first_copies =
        world.backup_so_far().copies() == u64::from(lanternpost_sim::Setup::default().shards);
    let folder = world.stop_following();
    world.crash(ada);
    world.roll_back(disks);
    world.rebuild(bob);
    for node in [1, 2, 3] {
        (0..4).for_each(|_| _ = world.say(bob, "@ada", "new"));
        world.run_for(1_000);
        world.kill_node(node);
        world.start_node(node);
        world.run_for(3_000);
    }
    world.start_following(folder);
    trust_disks_once_stopped(&mut world);
    let backup = world.stop_following().expect("a backup follows");
    world.crash(bob);
    world.restore(backup.before_fork().expect("the last cut is kept"));
    world.run_for(3_000);
    world.rebuild(bob);
    assert_eq!(world.texts(bob, "@ada"), ["kept", "lost"]);
    has_first_copies
}

fn trust_disks_once_stopped(world: &mut World) {
    assert!(world.run_until(10_000, |world| !world.is_serving()), "the fork stops nothing");
    world.trust_disks(&[]);
    assert!(world.run_until(10_000, |world| world.is_followed()));
}

#[test]
fn a_backup_reports_a_fork_in_a_trimmed_log_if_its_copy_has_a_lost_message() {
    (0..8).for_each(|seed| _ = assert_a_fork_in_a_trimmed_log_is_reported(seed, true));
}

#[test]
fn a_backup_reports_a_fork_in_a_trimmed_log_if_only_its_log_has_a_lost_message() {
    let staged = (0..12).filter(|seed| assert_a_fork_in_a_trimmed_log_is_reported(*seed, false));
    assert!(staged.count() > 0, "the log was always trimmed before the backup had fetched it");
}

#[test]
fn a_backup_reports_a_fork_in_a_trimmed_log_that_has_lost_no_message_but_a_block() {
    for seed in 0..8 {
        let mut setup = lanternpost_sim::Setup::default();
        (setup.tuning.flush_every_ms, setup.tuning.retain_log_bytes) = (200, 1_000);
        let mut world = World::with(seed, setup);
        let [ada, bob] = ["ada", "bob"].map(|name| world.sign_up(name).0);
        let disks = world.copy_disks();
        world.follow();
        let block = |world: &mut World, who, stance| {
            let account = world.keys(bob).0;
            world
                .call(
                    who,
                    lanternpost_client::Command::SetStance { account, stance, turn: u64::MAX },
                )
                .unwrap();
        };
        block(&mut world, ada, lanternpost_wire::Stance::Blocked);
        world.run_for(1_000);
        let folder = world.stop_following().expect("a backup follows");
        assert!(folder.replayed() > 0, "seed {seed}: the block is in its log");
        world.crash(ada);
        world.roll_back(disks);
        (0..24).for_each(|n| _ = world.sign_up(&format!("user{n}")));
        world.run_for(1_000);
        for node in [1, 2, 3] {
            world.kill_node(node);
            world.start_node(node);
            world.run_for(3_000);
        }
        world.start_following(Some(folder));
        trust_disks_once_stopped(&mut world);
        assert!(world.backup_so_far().before_fork().is_some(), "seed {seed}");
    }
}

#[test]
fn a_backup_that_returns_to_trimmed_logs_reports_no_fork_where_there_is_none() {
    for seed in 0..24 {
        let mut setup = lanternpost_sim::Setup::default();
        (setup.tuning.flush_every_ms, setup.tuning.retain_log_bytes) = (200, 0);
        let mut world = World::with(seed, setup);
        let [ada, bob] = ["ada", "bob"].map(|name| world.sign_up(name).0);
        let tablet = world.link(&[ada]);
        world.say(tablet, "@bob", "first");
        world.run_for(1_000);
        let old_disk = world.disk(1).copy();
        world.say(ada, "@bob", "second");
        world.follow();
        let folder = world.stop_following();
        let remove = lanternpost_client::Command::Remove(vec![world.keys(tablet).1.id()]);
        world.change(&[ada], remove);
        for node in [1, 2, 3] {
            (0..4).for_each(|_| _ = world.say(bob, "@ada", "new"));
            world.run_for(1_000);
            world.kill_node(node);
            world.start_node(node);
            world.run_for(3_000);
        }
        // One node alone comes back with an old disk, or with none, just as the backup returns.
        world.kill_node(1);
        *world.disk(1) = if seed % 2 == 0 { old_disk } else { Default::default() };
        world.start_node(1);
        world.run_for(seed * 20);
        world.start_following(folder);
        assert!(world.run_until(30_000, |world| world.is_followed()), "seed {seed}");
        let backup = world.stop_following().expect("a backup follows");
        assert!(backup.before_fork().is_none(), "seed {seed}");
    }
}

#[test]
fn a_backup_that_began_right_after_a_restore_reports_no_fork_in_logs_that_were_trimmed_since() {
    let mut setup = lanternpost_sim::Setup::default();
    (setup.tuning.flush_every_ms, setup.tuning.retain_log_bytes) = (200, 0);
    let mut world = World::with(1, setup);
    let [ada, bob] = ["ada", "bob"].map(|name| world.sign_up(name).0);
    world.say(ada, "@bob", "before");
    [ada, bob].into_iter().for_each(|who| world.crash(who));
    let backup = world.back_up();
    world.restore(&backup);
    world.run_for(8_000);
    let folder = world.back_up();
    world.restart(bob);
    for node in [1, 2, 3] {
        (0..4).for_each(|_| _ = world.say(bob, "@ada", "new"));
        world.run_for(1_000);
        world.kill_node(node);
        world.start_node(node);
        world.run_for(3_000);
    }
    let copies = folder.copies();
    world.start_following(Some(folder));
    assert!(world.run_until(30_000, |world| world.is_followed()));
    let backup = world.backup_so_far();
    assert!(backup.copies() > copies, "the logs were not trimmed");
    assert!(backup.before_fork().is_none(), "a fork was reported");
}
