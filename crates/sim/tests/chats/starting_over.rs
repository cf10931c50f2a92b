//! What is history and what is news, once a new device has had to read the logs afresh.

use lanternpost_client::{Command, Outgoing, SendId, Stance, Warning};

use super::*;

/// Links a device for bob, which gets no answer when it reads the places below `seq`.
fn link_without_history(world: &mut World, bob: Who, seq: u64) -> Who {
    world.sync(bob);
    world.filter(move |_, frame| match frame {
        Frame::Down(_, Some(Request::Read(read)))
            if read.filter == Filter::All && read.until < seq =>
        {
            Verdict::Hold
        }
        _ => Verdict::Pass,
    });
    let (laptop, code) = world.offer("bob");
    world.change(&[bob], Command::Approve { code });
    world.call(laptop, Command::Joined).expect("it joins");
    laptop
}

#[test]
fn history_that_had_not_loaded_is_still_history_after_a_restore() {
    let (mut world, [ada, bob, cyd], _) = club(1);
    world.say(cyd, "club", "old");
    let texts = numbered(2_500);
    say_all(&mut world, ada, "club", &texts[..2_300]);
    let backup = world.back_up();
    say_all(&mut world, ada, "club", &texts[2_300..]);
    let laptop = link_without_history(&mut world, bob, 2_450);
    world.say(ada, "club", "news");
    world.run_for(200);
    assert!(world.history(laptop, "club").len() < 100);
    world.crash(laptop);
    world.filter(|_, _| Verdict::Pass);
    world.restore(&backup);
    world.run_for(8_000);
    world.say(ada, "club", "after");
    world.restart(laptop);
    assert_eq!(
        world.texts(laptop, "club").iter().filter(|it| texts[..2_300].contains(it)).count(),
        2_300
    );
    let shown = world.shown(laptop);
    assert!(shown == ["news", "after"], "{} were shown", shown.len());
}

#[test]
fn a_message_that_the_store_passed_off_as_history_is_no_news_after_a_false_restore() {
    let (mut world, [ada, bob, cyd], chat) = club(2);
    say_all(&mut world, ada, "club", &numbered(2_200));
    let laptop = world.link(&[bob]);
    world.sync(laptop);
    let sender = world.keys(cyd).1.id();
    withhold(&mut world, laptop, move |stored| {
        stored.entry.device == sender && stored.prev_seq != 1
    });
    world.say(cyd, "club", "first");
    world.say(cyd, "club", "second");
    let read = Read {
        chat,
        after: 0,
        until: u64::MAX,
        from: End::Newest,
        filter: Filter::All,
        limit: 1,
        bytes: None,
    };
    let Answer::Page(page) = ask_as(&mut world, cyd, Request::Read(read)) else {
        panic!("not a page")
    };
    push(&mut world, laptop, &Stored { prev_seq: 1, ..page.entries[0].clone() });
    assert_eq!(world.shown(laptop), ["second"]);

    world.crash(laptop);
    let (mut has_lied, mut fork) = (false, false_fork());
    world.filter(move |who, frame| {
        if let Frame::Down(FromNode::Answer { result: Ok(answer), .. }, _) = frame
            && who == laptop
        {
            fork(answer);
            if let Answer::Welcome(welcome) = answer
                && !std::mem::replace(&mut has_lied, true)
            {
                (welcome.current, welcome.facts) = (true, 0);
            }
        }
        Verdict::Pass
    });
    world.restart(laptop);
    world.sync(laptop);
    world.say(cyd, "club", "third");
    assert_eq!(world.texts(laptop, "club").iter().filter(|it| *it == "first").count(), 1);
    let is_told = |event: &Event| matches!(event, Event::Warning(Warning::StoreRestored));
    assert!(world.events(laptop).iter().any(is_told));
    assert_eq!(world.shown(laptop), ["second", "third"]);
}

#[test]
fn after_a_relapse_new_messages_are_news_and_skipped_ones_are_not_whatever_their_ids() {
    let say = |world: &mut World, who, text: &str, id| {
        let (chat, id) = (ChatRef::Title("club".into()), MessageId([id; 16]));
        let send = ChatCommand::Submit(Outgoing::new(chat, SendId::Callers(id), text.into()));
        let ticket = world.start(who, Command::Chat(send));
        assert_eq!(world.finish_send(ticket).status, SendStatus::Saved);
    };
    // Awake, it may be pushed the new key before it has noticed the loss.
    for is_awake in [false, true] {
        let (mut world, [ada, bob], _) = club(3);
        say(&mut world, ada, "skipped", 0xf0);
        let disks = world.copy_disks();
        say_all(&mut world, ada, "club", &numbered(2_200));
        let laptop = link_without_history(&mut world, bob, 2_150);
        say(&mut world, ada, "news", 0x80);
        world.run_for(200);
        world.crash(laptop);
        world.filter(|_, _| Verdict::Pass);
        world.roll_back(disks);
        if is_awake {
            world.filter(move |who, frame| match frame {
                Frame::Down(_, Some(Request::Check { .. })) if who == laptop => Verdict::Hold,
                _ => Verdict::Pass,
            });
            world.restart(laptop);
            world.run_for(500);
        }
        world.say(ada, "club", "after");
        say(&mut world, ada, "keyed", 0x00);
        world.run_for(100);
        world.release();
        world.restart(laptop);
        assert!(world.texts(laptop, "club").contains(&"skipped".to_owned()));
        assert_eq!(world.shown(laptop), ["news", "after", "keyed"]);
    }
}

#[test]
fn a_device_that_only_reads_notices_a_relapse_by_a_push_or_by_its_cursor() {
    for is_awake in [true, false] {
        let (mut world, [ada, bob], _) = club(4);
        let disks = world.copy_disks();
        say_all(&mut world, ada, "club", &numbered(50));
        // Pushes do not move the cursor, so only a sync leaves it ahead of the old disks.
        if !is_awake {
            world.sync(bob);
            world.crash(bob);
        }
        world.run_for(200);
        world.roll_back(disks);
        world.say(ada, "club", "after");
        if !is_awake {
            world.restart(bob);
        }
        world.run_for(1_000);
        assert_eq!(world.shown(bob)[50..], ["after"], "awake: {is_awake}");
    }
}

#[test]
fn a_sender_notices_a_relapse_although_the_log_has_grown_past_its_old_head() {
    let (mut world, [ada, bob], _) = club(5);
    let disks = world.copy_disks();
    world.crash(bob);
    world.say(ada, "club", "lost");
    world.crash(ada);
    world.roll_back(disks);
    world.restart(bob);
    say_all(&mut world, bob, "club", &numbered(5));
    world.restart(ada);
    world.say(ada, "club", "after");
    world.sync(ada);
    assert_eq!(world.texts(bob, "club").last().expect("there are some"), "after");
    assert_eq!(world.shown(ada), numbered(5));
}

#[test]
fn a_device_that_keeps_few_bodies_shows_nothing_twice_after_a_restore_or_a_relapse() {
    for is_rollback in [false, true] {
        let (mut world, [ada, bob], _) = club(6);
        world.config(bob).keep_messages = Some(2);
        world.restart(bob);
        let texts = numbered(7);
        say_all(&mut world, ada, "club", &texts[..5]);
        let (backup, disks) = (world.back_up(), world.copy_disks());
        world.say(ada, "club", &texts[5]);
        world.sync(bob);
        if is_rollback {
            world.roll_back(disks);
        } else {
            world.restore(&backup);
        }
        world.run_for(8_000);
        world.say(ada, "club", &texts[6]);
        world.sync(bob);
        assert_eq!(world.shown(bob), texts, "relapse: {is_rollback}");
    }
}

#[test]
fn a_sender_that_has_forgotten_what_a_rollback_lost_is_not_taken_for_history() {
    // A home that went back with the store keeps its key. One that lost only its cache can tell,
    // so there the nodes' clocks may go back too.
    for is_whole_home in [false, true] {
        let (mut world, [ada, bob], _) = club(7);
        world.say(ada, "club", "skipped");
        world.stop(ada);
        let (disks, home) = (world.copy_disks(), world.storage(ada).snapshot());
        world.restart(ada);
        say_all(&mut world, ada, "club", &numbered(2_200));
        let laptop = link_without_history(&mut world, bob, 2_150);
        world.say(ada, "club", "news");
        world.run_for(200);
        [ada, bob, laptop].into_iter().for_each(|who| world.stop(who));
        world.filter(|_, _| Verdict::Pass);
        if is_whole_home {
            *world.storage(ada) = home;
        } else {
            world.storage(ada).clear_cache();
            world.node_ids().into_iter().for_each(|node| world.skew_clock(node, -3_600_000));
        }
        world.roll_back(disks);
        world.restart(ada);
        world.say(ada, "club", "after");
        world.restart(laptop);
        world.sync(laptop);
        assert_eq!(world.shown(laptop), ["news", "after"], "whole home: {is_whole_home}");
    }
}

/// The key records come before any message is read, and their page can't be used until the log is
/// linked across the restore. So reading on would never link it.
#[test]
fn a_device_that_starts_over_as_a_restored_log_grows_reads_it() {
    let (mut world, [ada, bob], chat) = club(40);
    let backup = world.back_up();
    world.restore(&backup);
    [ada, bob].into_iter().for_each(|who| world.sync(who));
    let mut answers = 0;
    world.filter(move |who, frame| match frame {
        _ if who != bob => Verdict::Pass,
        Frame::Down(FromNode::Notice(Notice::Entry(_)), _) => Verdict::Drop,
        Frame::Down(FromNode::Answer { result: Ok(Answer::ChangesSince(moved)), .. }, _) => {
            moved.complete = false;
            answers += 1;
            Verdict::Pass
        }
        Frame::Up(call) if answers > 0 && matches!(call.request, Request::ChangesSince { .. }) => {
            Verdict::Hold
        }
        _ => Verdict::Pass,
    });
    world.rebuild(bob);
    world.run_for(200);
    world.chat(bob, ChatCommand::Open(ChatRef::Id(chat)));
    say_all(&mut world, ada, "club", &numbered(3));
    world.release();
    assert_eq!(world.texts(bob, "club"), numbered(3));
}

/// The key records of a long history are asked for at once, so their page may come before the heads.
#[test]
fn a_new_device_that_reads_before_it_hears_that_its_history_is_lost_becomes_current() {
    for is_restore in [false, true] {
        let (mut world, [ada, bob], _) = club(41);
        world.say(ada, "club", "kept");
        let (backup, disks) = (world.back_up(), world.copy_disks());
        say_all(&mut world, ada, "club", &numbered(2_200));
        let laptop = link_without_history(&mut world, bob, 2_150);
        world.crash(laptop);
        if is_restore {
            world.restore(&backup)
        } else {
            world.roll_back(disks)
        }
        world.filter(move |who, frame| match frame {
            Frame::Down(_, Some(Request::ChangesSince { .. })) if who == laptop => Verdict::Hold,
            _ => Verdict::Pass,
        });
        world.run_for(8_000);
        world.restart(laptop);
        world.run_for(1_000);
        world.release();
        assert_eq!(world.texts(laptop, "club"), ["kept"]);
        world.say(ada, "club", "after");
        world.sync(laptop);
        assert_eq!(world.shown(laptop).last().map(String::as_str), Some("after"));
    }
}

/// The sender's home, the store and the store's clocks all go back together, while a new device has
/// yet to load the history that is lost.
#[test]
fn a_message_is_news_although_its_sender_and_the_clocks_went_back_with_the_store() {
    let (mut world, [ada, bob], _) = club(7);
    world.say(ada, "club", "skipped");
    world.stop(ada);
    let (disks, home) = (world.copy_disks(), world.storage(ada).snapshot());
    world.restart(ada);
    say_all(&mut world, ada, "club", &numbered(2_200));
    let laptop = link_without_history(&mut world, bob, 2_150);
    world.say(ada, "club", "news");
    world.run_for(200);
    [ada, bob, laptop].into_iter().for_each(|who| world.stop(who));
    world.filter(|_, _| Verdict::Pass);
    *world.storage(ada) = home;
    world.node_ids().into_iter().for_each(|node| world.skew_clock(node, -3_600_000));
    world.roll_back_and_skip(disks);
    world.restart(ada);
    world.say(ada, "club", "after");
    world.restart(laptop);
    assert!(world.texts(laptop, "club").contains(&"after".to_owned()));
    assert_eq!(world.shown(laptop), ["news", "after"], "a new message is filed as history");
}

/// As above, but the loss is within the history checkpoints of the link.
#[test]
fn no_clock_files_a_message_as_history_while_a_rung_stands() {
    let (mut world, [ada, bob], _) = club(7);
    say_all(&mut world, ada, "club", &numbered(2_100));
    world.stop(ada);
    let (disks, home) = (world.copy_disks(), world.storage(ada).snapshot());
    world.restart(ada);
    say_all(&mut world, ada, "club", &numbered(150));
    let laptop = link_without_history(&mut world, bob, 2_200);
    world.say(ada, "club", "news");
    world.run_for(200);
    [ada, bob, laptop].into_iter().for_each(|who| world.stop(who));
    world.filter(|_, _| Verdict::Pass);
    *world.storage(ada) = home;
    world.node_ids().into_iter().for_each(|node| world.skew_clock(node, -3_600_000));
    world.roll_back(disks);
    world.restart(ada);
    world.say(ada, "club", "after");
    world.restart(laptop);
    world.sync(laptop);
    assert_eq!(world.shown(laptop), ["news", "after"]);
}

/// The device that approved the link said where history ends, and the new one has yet to look.
#[test]
fn messages_in_the_places_of_history_that_a_new_device_never_saw_are_news() {
    for (is_whole_chat, written) in [(false, 2), (false, 8), (true, 2), (true, 8)] {
        let mut world = World::new(42, 3);
        let [ada, bob] = ["ada", "bob"].map(|name| world.sign_up(name).0);
        if !is_whole_chat {
            world.say(ada, "@bob", "kept");
        }
        let disks = world.copy_disks();
        (0..5).for_each(|_| _ = world.say(ada, "@bob", "lost"));
        let (laptop, code) = world.offer("bob");
        world.crash(laptop);
        world.change(&[bob], Command::Approve { code });
        world.roll_back(disks);
        let texts = numbered(written);
        if written > 5 {
            say_all(&mut world, ada, "@bob", &texts);
        }
        world.restart(laptop);
        world.call(laptop, Command::Joined).expect("it joins");
        world.sync(laptop);
        if written < 5 {
            say_all(&mut world, ada, "@bob", &texts);
        }
        world.sync(laptop);
        let mut shown = world.shown(laptop);
        shown.retain(|text| text != "kept");
        assert_eq!(shown, texts, "the whole chat was lost: {is_whole_chat}");
    }
}

/// A rollback loses the last messages before a link, and the new device has yet to load any.
fn link_in_what_a_rollback_loses(
    roll_back: fn(&mut World, Vec<lanternpost_replica::MemoryDisk>),
    seed: u64,
    lost: usize,
    skew_ms: i64,
) -> Vec<String> {
    let (mut world, [ada, bob, cyd], _) = club(seed);
    say_all(&mut world, ada, "club", &["old".to_owned()]);
    world.sync(cyd);
    world.stop(cyd);
    let disks = world.copy_disks();
    say_all(&mut world, ada, "club", &numbered(lost));
    let laptop = link_without_history(&mut world, bob, u64::MAX);
    world.run_for(200);
    [ada, bob, laptop].into_iter().for_each(|who| world.crash(who));
    world.filter(|_, _| Verdict::Pass);
    world.node_ids().into_iter().for_each(|node| world.skew_clock(node, skew_ms));
    roll_back(&mut world, disks);
    world.restart(cyd);
    world.say(cyd, "club", "new");
    [bob, laptop].into_iter().for_each(|who| world.restart(who));
    assert_eq!(world.texts(laptop, "club"), ["old", "new"]);
    world.shown(laptop)
}

#[test]
fn history_stays_history_on_a_device_whose_link_a_rollback_has_lost() {
    for lost in [5, 1, 2, 62, 63, 64, 100, 101, 254, 255] {
        assert_eq!(
            link_in_what_a_rollback_loses(World::roll_back, 43, lost, 0),
            ["new"],
            "{lost} were lost"
        );
    }
}

#[test]
fn history_stays_history_although_a_rollback_has_lost_a_link_and_300_messages() {
    assert_eq!(
        link_in_what_a_rollback_loses(World::roll_back_and_skip, 43, 300, 0),
        ["new"],
        "history is shown as new"
    );
}

/// The device first connects when the log has grown again, by less or more than was lost.
#[test]
fn a_device_that_first_connects_after_a_rollback_shows_just_what_was_written_since() {
    for (lost, written) in [(3, 0), (3, 1), (3, 3), (3, 9), (90, 40), (90, 120)] {
        let (mut world, [ada, bob], _) = club(46);
        say_all(&mut world, ada, "club", &vec!["kept".to_owned(); 300]);
        let disks = world.copy_disks();
        say_all(&mut world, ada, "club", &vec!["lost".to_owned(); lost]);
        let (laptop, code) = world.offer("bob");
        world.crash(laptop);
        world.change(&[bob], Command::Approve { code });
        world.roll_back(disks);
        say_all(&mut world, ada, "club", &numbered(written));
        world.sync(bob);
        world.restart(laptop);
        world.call(laptop, Command::Joined).expect("it joins");
        world.sync(laptop);
        assert_eq!(world.shown(laptop), numbered(written), "{lost} were lost");
        assert_eq!(world.texts(laptop, "club").len(), 300 + written);
    }
}

#[test]
fn a_device_whose_link_a_rollback_has_lost_misses_no_news_although_the_clocks_went_back() {
    let shown = link_in_what_a_rollback_loses(World::roll_back, 43, 5, -60_000);
    assert_eq!(shown.last().map(String::as_str), Some("new"));
}

fn set_stance(world: &mut World, who: Who, other: Who, stance: Stance) {
    let account = world.keys(other).0;
    world
        .call(who, Command::SetStance { account, stance, turn: u64::MAX })
        .expect("the cluster takes it");
}

/// The store does not list the conversation to the device that draws the line.
#[test]
fn messages_in_the_places_of_lost_history_are_news_in_a_conversation_that_was_muted() {
    for is_rebuilt in [false, true] {
        let (mut world, [ada, bob], _) = club(44);
        set_stance(&mut world, bob, ada, Stance::Blocked);
        let disks = world.copy_disks();
        say_all(&mut world, ada, "club", &numbered(5));
        let reader = if is_rebuilt {
            world.rebuild(bob);
            bob
        } else {
            world.link(&[bob])
        };
        world.sync(reader);
        world.crash(reader);
        world.roll_back(disks);
        let texts = numbered(8);
        say_all(&mut world, ada, "club", &texts);
        world.restart(reader);
        world.run_for(10_000);
        set_stance(&mut world, reader, ada, Stance::Stranger);
        world.sync(reader);
        assert_eq!(world.shown(reader), texts, "the device was rebuilt: {is_rebuilt}");
    }
}

#[test]
fn messages_in_the_places_of_lost_history_are_news_in_a_conversation_that_was_out_of_reach() {
    let (mut world, [ada, bob], _) = club(45);
    let disks = world.copy_disks();
    (0..5).for_each(|_| _ = world.say(ada, "club", "lost"));
    world.sync(bob);
    let (laptop, code) = world.offer("bob");
    world.crash(laptop);
    world.filter(|_, frame| {
        if let Frame::Down(FromNode::Answer { result: Ok(Answer::ChangesSince(moved)), .. }, _) =
            frame
        {
            (moved.heads, moved.complete) = (Vec::new(), false);
        }
        Verdict::Pass
    });
    let approval = Command::Approve { code };
    assert!(world.call(bob, approval.clone()).is_err_and(|it| it.is_passing()));
    world.release();
    world.change(&[bob], approval);
    world.roll_back(disks);
    let texts = numbered(8);
    say_all(&mut world, ada, "club", &texts);
    world.restart(laptop);
    world.call(laptop, Command::Joined).expect("it joins");
    world.sync(laptop);
    assert_eq!(world.shown(laptop), texts);
}

/// Bob has blocked Ada when his device draws its line, and the cluster may then lose five of her
/// messages. She writes `count` more before he lifts the block.
fn lift_a_block(seed: u64, is_rebuilt: bool, loss: &str, count: usize, is_on: bool) {
    let case = format!("{seed}, rebuilt {is_rebuilt}, {loss}, {count} messages, on {is_on}");
    let (mut world, [ada, bob]) = people(seed);
    set_stance(&mut world, bob, ada, Stance::Blocked);
    if seed.is_multiple_of(2) {
        world.say(ada, "@bob", "kept");
    }
    let (backup, disks) = (world.back_up(), world.copy_disks());
    (0..5).for_each(|_| _ = world.say(ada, "@bob", "old"));
    let reader = if is_rebuilt {
        world.rebuild(bob);
        bob
    } else {
        world.link(&[bob])
    };
    world.sync(reader);
    if !is_on {
        world.crash(reader);
    }
    match loss {
        "restore" => world.restore(&backup),
        "rollback" => world.roll_back(disks),
        _ => {}
    }
    world.run_for(10_000);
    let texts = numbered(count);
    say_all(&mut world, ada, "@bob", &texts);
    if !is_on {
        world.restart(reader);
    }
    world.run_for(10_000);
    // After a restore the device may fetch what is muted.
    assert!(loss == "restore" || world.shown(reader).is_empty(), "{case}");
    set_stance(&mut world, reader, ada, Stance::Stranger);
    world.sync(reader);
    assert_eq!(world.shown(reader), texts, "{case}");
    let warns = |event: &Event| matches!(event, Event::Warning(Warning::StoreRestored));
    assert!(loss != "no loss" || !world.events(reader).iter().any(warns), "{case}");
}

#[test]
fn lifting_a_block_shows_a_new_device_all_that_was_written_since_it_drew_its_line() {
    for (seed, is_rebuilt, is_on) in
        [(46, false, false), (47, true, false), (48, true, false), (49, false, true)]
    {
        for loss in ["no loss", "restore", "rollback"] {
            for count in [1, 5, 8] {
                lift_a_block(seed, is_rebuilt, loss, count, is_on);
            }
        }
    }
}

/// Approves a link for bob while each of his reads takes 900 ms. `meanwhile` runs once he has the heads.
fn approve_slowly(world: &mut World, bob: Who, meanwhile: impl FnOnce(&mut World)) -> Who {
    world.sync(bob);
    let (laptop, code) = world.offer("bob");
    world.crash(laptop);
    world.timeout_ms = 10_000;
    let approving = world.start(bob, Command::Approve { code });
    let mut meanwhile = Some(meanwhile);
    for _ in 0..12 {
        world.filter(move |who, frame| match frame {
            Frame::Up(call) if who == bob && matches!(call.request, Request::Read(_)) => {
                Verdict::Hold
            }
            _ => Verdict::Pass,
        });
        world.run_for(900);
        meanwhile.take().into_iter().for_each(|meanwhile| meanwhile(world));
        world.release();
    }
    assert!(world.finish(approving).is_ok());
    laptop
}

/// The texts that a new device shows as new once it has connected.
fn first_shown(world: &mut World, laptop: Who) -> Vec<String> {
    world.run_for(10_000);
    world.restart(laptop);
    world.call(laptop, Command::Joined).expect("it joins");
    world.sync(laptop);
    world.shown(laptop)
}

#[test]
fn a_link_on_a_slow_line_ends_in_time_and_has_rungs_for_all_32_conversations() {
    let (mut world, [_, bob], _) = club(48);
    let group = |number| world.create_group(bob, &format!("g{number}"), &["ada"]).to_string();
    let chats = Vec::from_iter((0..32).map(group));
    chats.iter().for_each(|chat| _ = world.say(bob, chat, "kept"));
    let disks = world.copy_disks();
    chats.iter().for_each(|chat| _ = world.say(bob, chat, "lost"));
    let laptop = approve_slowly(&mut world, bob, |_| {});
    world.roll_back(disks);
    assert_eq!(first_shown(&mut world, laptop), [""; 0]);
}

#[test]
fn a_link_has_rungs_for_a_conversation_that_grows_fast_while_it_is_approved() {
    let (mut world, [ada, bob], _) = club(50);
    world.say(ada, "club", "kept");
    let disks = world.copy_disks();
    world.say(ada, "club", "lost");
    let laptop = approve_slowly(&mut world, bob, |it| say_all(it, ada, "club", &numbered(300)));
    world.roll_back(disks);
    assert_eq!(first_shown(&mut world, laptop), [""; 0]);
}

fn fill_groups(world: &mut World, who: Who, count: usize) {
    for number in 0..count {
        let chat = world.create_group(who, &format!("g{number}"), &[]).to_string();
        say_all(world, who, &chat, &numbered(256));
    }
}

/// A line of 96 kbit/s takes 2.5 s for so much, in each direction.
#[test]
fn a_link_moves_little_however_busy_its_account_is() {
    let mut world = World::new(56, 1);
    let bob = world.sign_up("bob").0;
    fill_groups(&mut world, bob, 32);
    world.sync(bob);
    let (laptop, code) = world.offer("bob");
    world.crash(laptop);
    world.filter(|_, frame| {
        if let Frame::Up(call) = frame {
            let bytes = lanternpost_wire::to_bytes(&call.request).len();
            assert!(bytes < 30_000, "a call has {bytes} bytes");
        }
        Verdict::Pass
    });
    world.change(&[bob], Command::Approve { code });
    world.release();
    assert_eq!(first_shown(&mut world, laptop), [""; 0]);
}

#[test]
fn a_link_does_without_rungs_that_cannot_be_read() {
    let (mut world, [ada, bob], _) = club(57);
    world.say(ada, "club", "old");
    world.filter(|_, frame| {
        if let Frame::Down(FromNode::Answer { result, .. }, _) = frame
            && matches!(result, Ok(Answer::HistoryCheckpoints(..)))
        {
            let why = lanternpost_wire::Outage::NoMajority;
            *result = Err(lanternpost_wire::Failure::Unavailable { why, retry_ms: 0 });
        }
        Verdict::Pass
    });
    let laptop = world.link(&[bob]);
    assert_eq!(first_shown(&mut world, laptop), [""; 0]);
}

/// The restore hides that places below the end of history were used again.
#[test]
fn a_new_device_shows_what_was_written_between_a_rollback_and_a_restore() {
    let (mut world, [ada, bob], _) = club(51);
    world.say(ada, "club", "kept");
    let disks = world.copy_disks();
    say_all(&mut world, ada, "club", &vec!["lost".to_owned(); 9]);
    let (laptop, code) = world.offer("bob");
    world.crash(laptop);
    world.change(&[bob], Command::Approve { code });
    world.roll_back(disks);
    say_all(&mut world, ada, "club", &numbered(3));
    let backup = world.back_up();
    world.restore(&backup);
    assert_eq!(first_shown(&mut world, laptop), numbered(3));
}

/// Too much is lost for any history checkpoint to stand, and the device has not listed the conversation.
fn shown_after_a_deep_rollback_and_a_restore(
    roll_back: fn(&mut World, Vec<lanternpost_replica::MemoryDisk>),
    kept: usize,
    is_muted: bool,
) -> Vec<String> {
    let (mut world, [ada, bob], _) = club(54);
    if is_muted {
        set_stance(&mut world, bob, ada, Stance::Blocked);
    }
    say_all(&mut world, ada, "club", &vec!["kept".to_owned(); kept]);
    let disks = world.copy_disks();
    say_all(&mut world, ada, "club", &vec!["lost".to_owned(); 300]);
    let reader = if is_muted {
        world.rebuild(bob);
        world.sync(bob);
        world.crash(bob);
        bob
    } else {
        let (laptop, code) = world.offer("bob");
        world.crash(laptop);
        world.change(&[bob], Command::Approve { code });
        laptop
    };
    roll_back(&mut world, disks);
    say_all(&mut world, ada, "club", &numbered(100));
    let backup = world.back_up();
    world.restore(&backup);
    first_shown(&mut world, reader);
    set_stance(&mut world, reader, ada, Stance::Stranger);
    world.sync(reader);
    world.shown(reader)
}

#[test]
fn a_new_device_shows_what_was_written_between_a_deep_rollback_and_a_restore() {
    assert_eq!(
        shown_after_a_deep_rollback_and_a_restore(World::roll_back, 1, false),
        numbered(100)
    );
    let mut shown = shown_after_a_deep_rollback_and_a_restore(World::roll_back, 2_200, false);
    shown.sort_by_key(|text| text.parse::<usize>().ok());
    assert_eq!(shown, numbered(100));
}

#[test]
fn a_rebuilt_device_shows_what_was_muted_between_a_deep_rollback_and_a_restore() {
    for kept in [1, 2_200] {
        assert_eq!(
            shown_after_a_deep_rollback_and_a_restore(World::roll_back, kept, true),
            numbered(100)
        );
    }
}

#[test]
fn a_long_history_keeps_order_after_a_deep_rollback_and_a_restore() {
    let shown = shown_after_a_deep_rollback_and_a_restore(World::roll_back_and_skip, 2_200, false);
    assert!(shown == numbered(100), "they are out of order");
}

/// The approver is told no times, so its note has none, as one from version 0.2.0.
#[test]
fn a_link_with_no_time_shows_what_was_written_between_a_deep_rollback_and_a_restore() {
    let (mut world, [ada, bob], _) = club(54);
    world.say(ada, "club", "kept");
    let disks = world.copy_disks();
    say_all(&mut world, ada, "club", &vec!["lost".to_owned(); 300]);
    let (laptop, code) = world.offer("bob");
    world.crash(laptop);
    world.filter(|_, frame| {
        if let Frame::Down(FromNode::Answer { result: Ok(Answer::ChangesSince(moved)), .. }, _) =
            frame
        {
            moved.heads.iter_mut().for_each(|head| head.at_ms = 0);
        }
        Verdict::Pass
    });
    world.change(&[bob], Command::Approve { code });
    world.release();
    world.roll_back(disks);
    say_all(&mut world, ada, "club", &numbered(100));
    let backup = world.back_up();
    world.restore(&backup);
    let shown = first_shown(&mut world, laptop);
    assert!(world.texts(laptop, "club").ends_with(&numbered(100)));
    assert!(shown.ends_with(&numbered(100)), "news was taken for history");
}

/// The device has the end of a long history, which is all of another sender's, and not the rest.
#[test]
fn history_stays_history_on_a_rebuilt_or_recovered_device_whose_line_a_rollback_has_lost() {
    for (way, lost) in [("rebuilt", 5), ("recovered", 200), ("linked", 200)] {
        let is_rebuilt = way == "rebuilt";
        let mut world = World::new(52, 3);
        let [(ada, _), (bob, shares)] = ["ada", "bob"].map(|name| world.sign_up(name));
        if way == "linked" {
            // So the note has room for only some of the history checkpoints.
            fill_groups(&mut world, bob, 7);
        }
        say_all(&mut world, ada, "@bob", &numbered(2_200));
        say_all(&mut world, bob, "@ada", &numbered(70));
        let disks = world.copy_disks();
        say_all(&mut world, bob, "@ada", &numbered(lost));
        world.sync(bob);
        let before = if is_rebuilt { world.shown(bob).len() } else { 0 };
        world.filter(|_, frame| match frame {
            Frame::Down(FromNode::Answer { result: Ok(Answer::Page(page)), .. }, _)
                if page.entries.iter().any(|it| it.seq == 50) =>
            {
                Verdict::Drop
            }
            _ => Verdict::Pass,
        });
        let reader = if is_rebuilt {
            world.rebuild(bob);
            bob
        } else if way == "linked" {
            let (laptop, code) = world.offer("bob");
            world.change(&[bob], Command::Approve { code });
            laptop
        } else {
            let device = world.add_device();
            _ = world.start(device, Command::Recover { shares, label: "new".into() });
            device
        };
        world.run_for(2_000);
        world.crash(reader);
        world.release();
        world.roll_back(disks);
        world.run_for(10_000);
        world.restart(reader);
        world.run_for(20_000);
        world.say(ada, "@bob", "new");
        world.sync(reader);
        assert!(world.shown(reader)[before..] == ["new"], "{way}");
    }
}

/// Their heads take two notes.
#[test]
fn a_link_tells_where_history_ends_in_more_conversations_than_a_note_has_room_for() {
    let mut world = World::new(53, 1);
    let [bob] = ["bob"].map(|name| world.sign_up(name).0);
    let chats = Vec::from_iter((0..10_500).map(|number| {
        let chat = world.create_group(bob, &format!("g{number}"), &[]).to_string();
        world.say(bob, &chat, "old");
        chat
    }));
    let (laptop, code) = world.offer("bob");
    world.crash(laptop);
    world.change(&[bob], Command::Approve { code });
    let ends = [0, 5_000, 10_499];
    ends.iter().for_each(|at| _ = world.say(bob, &chats[*at], "new"));
    let shown = first_shown(&mut world, laptop);
    assert!(shown == ["new"; 3], "{} messages are shown as new", shown.len());
    assert_eq!(world.texts(laptop, &chats[0]), ["old", "new"]);
}

/// One shard lists at most 2,048 conversations in an answer.
#[test]
fn a_new_device_learns_where_history_ends_in_more_muted_conversations_than_an_answer_holds() {
    let setup = lanternpost_sim::Setup { nodes: 1, shards: 1, ..Default::default() };
    let mut world = World::with(55, setup);
    let bob = world.sign_up("bob").0;
    let strangers = Vec::from_iter((0..21).map(|number| world.sign_up(&format!("s{number}")).0));
    for &stranger in &strangers {
        set_stance(&mut world, bob, stranger, Stance::Blocked);
        for number in 0..100 {
            let chat = world.create_group(stranger, &format!("g{number}"), &["bob"]).to_string();
            world.say(stranger, &chat, "old");
        }
    }
    let laptop = world.link(&[bob]);
    world.rebuild(bob);
    [laptop, bob].into_iter().for_each(|who| world.sync(who));
    world.say(strangers[0], "@bob", "new");
    strangers.iter().for_each(|who| set_stance(&mut world, bob, *who, Stance::Stranger));
    for who in [laptop, bob] {
        world.sync(who);
        let shown = world.shown(who);
        assert!(shown == ["new"], "{} messages are shown as new", shown.len());
    }
}

#[test]
fn a_message_in_flight_when_the_disks_were_copied_is_history_to_a_later_link() {
    let (mut world, [ada, bob], _) = club(49);
    world.say(ada, "club", "old");
    // The copy gets the first attempt. The cluster goes on without that, and saves the second.
    world.crash(bob);
    let before = world.copy_disks();
    let send = |world: &mut World| {
        let (chat, key) = (ChatRef::Title("club".into()), Some("key".to_owned()));
        world.chat(ada, ChatCommand::Send { chat, content: "in flight".into(), key });
        world.run_for(500);
    };
    send(&mut world);
    let disks = world.copy_disks();
    world.roll_back(before);
    world.run_for(10_000);
    send(&mut world);
    world.restart(bob);
    world.run_for(10_000);
    let (laptop, code) = world.offer("bob");
    world.crash(laptop);
    world.change(&[bob], Command::Approve { code });
    world.roll_back(disks);
    world.run_for(10_000);
    world.restart(laptop);
    world.run_for(20_000);
    assert_eq!(world.texts(laptop, "club"), ["old", "in flight"]);
    assert!(world.shown(laptop).is_empty(), "history is shown as new");
}
