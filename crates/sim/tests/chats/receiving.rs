//! Each message shows once and in its sender's order, and no sender waits for another (D1, D4, D5).

use std::ops::Bound;

use lanternpost_client::cipher::{Channel, Ratchet};
use lanternpost_client::{Batch, ChatReply, Command, Content, Direction, Space, Storage};

use super::*;

/// The next message of `who`, whose envelope is `envelope`, or whose ciphertext is garbage.
pub(super) fn seal(world: &mut World, who: Who, log: &[Stored], envelope: Option<&[u8]>) -> Stored {
    let secrets =
        world.with_device(who, |device, _| device.secrets()).expect("up").expect("joined");
    let key = secrets.channel_keys.last().expect("it has a key").clone();
    let (journal, mut rng) = (journal(world, who), world.rng.clone());
    forge(world, who, log, |entry| {
        let Body::Message { generation, .. } = entry.body else {
            panic!("its last entry is no message")
        };
        let root = journal.root_at(entry.epoch).expect("its own epoch");
        let at = Ratchet { root, device: entry.device, n: entry.n, id: entry.id };
        let encrypt = |envelope| {
            Channel { chat: entry.chat, generation }.encrypt(&key, &at, envelope, &mut rng)
        };
        Body::Message { generation, ciphertext: envelope.map_or(vec![7; 60].into(), encrypt) }
    })
}

pub(super) fn save(world: &mut World, who: Who, stored: Stored) {
    let append = Append {
        run: None,
        is_quiet: None,
        read_to: None,
        file: None,
        amends: None,
        attempt: 0,
        key_record: Default::default(),
        entry: stored.entry,
        seals: Vec::new(),
        hints: Vec::new(),
    };
    assert!(matches!(ask_as(world, who, Request::Append(append)), Answer::Saved(_)));
}

#[test]
fn a_withheld_message_holds_back_only_its_sender_even_across_a_restart() {
    let (mut world, [ada, bob, cyd], _) = club(1);
    withhold(&mut world, cyd, |stored| stored.seq == 2);
    world.say(ada, "club", "a1");
    world.change(&[ada], Command::Rotate);
    world.run_for(100);
    // Ada writes the new key record behind her gap, and Bob sends under it.
    world.say(ada, "club", "a2");
    world.say(bob, "club", "b1");
    assert_eq!(world.texts_while_holding(cyd, "club"), ["b1"]);
    world.restart(cyd);
    world.run_for(1_000);
    world.release();
    world.run_for(10_000);
    assert_eq!(world.shown(cyd), ["b1", "a1", "a2"]);
    assert_eq!(world.texts(cyd, "club"), ["a1", "a2", "b1"]);
}

#[test]
fn a_message_that_comes_before_its_fact_shows_later_unprompted() {
    for restart in [false, true] {
        let (mut world, [ada, bob, cyd], _) = club(2);
        world.say(bob, "club", "b1");
        world.sync(cyd);
        let hidden = world.keys(ada).0;
        world.filter(move |who, frame| match frame {
            Frame::Down(
                FromNode::Answer { result: Ok(Answer::Facts(page)), .. },
                Some(Request::Facts { account, after }),
            ) if who == cyd && *account == hidden => {
                (page.facts, page.next) = (Vec::new(), *after);
                Verdict::Pass
            }
            _ => Verdict::Pass,
        });
        world.change(&[ada], Command::Rotate);
        world.run_for(100);
        world.say(ada, "club", "a1");
        world.say(bob, "club", "b2");
        world.run_for(50);
        assert_eq!(world.shown(cyd), ["b1", "b2"]);
        if restart {
            world.restart(cyd);
        }
        world.run_for(1_000);
        world.release();
        world.run_for(5_000);
        assert_eq!(world.shown(cyd), ["b1", "b2", "a1"]);
    }
}

#[test]
fn unknown_and_garbled_content_shows_as_placeholders_between_texts() {
    let (mut world, [ada, bob]) = people(3);
    let chat = world.say(ada, "@bob", "one").chat;
    for envelope in [Some(&[9, 0, b'x'][..]), None, Some(&[1, 200, 5])] {
        let log = log(&mut world, ada, chat);
        let stored = seal(&mut world, ada, &log, envelope);
        save(&mut world, ada, stored);
    }
    world.say(ada, "@bob", "two");
    world.sync(bob);
    let contents: Vec<_> = world.history(bob, "@ada").into_iter().map(|it| it.content).collect();
    let newer = Content::App { kind: 200, bytes: vec![5] };
    assert_eq!(
        contents,
        ["one".into(), Content::Unreadable, Content::Unreadable, newer, "two".into()]
    );
}

#[test]
fn the_store_cannot_alter_repeat_or_invent_a_message() {
    let (mut world, [ada, bob, cyd]) = people(4);
    let chat = world.say(ada, "@bob", "real").chat;
    let log = log(&mut world, ada, chat);
    let next = seal(&mut world, ada, &log, Some(b"\x01\0next"));
    let edited = |edit: &dyn Fn(&mut Entry)| {
        let mut stored = next.clone();
        edit(std::sync::Arc::make_mut(&mut stored.entry));
        stored
    };
    let (stranger, keys) = world.keys(cyd);
    let epoch = journal(&mut world, cyd).heads()[0];
    let by_cyd = |entry: &mut Entry| {
        (entry.device, entry.n, entry.prev) = (keys.id(), 1, Default::default());
        entry.sign(keys.signing());
    };
    let lies = [
        Stored { seq: 3, ..log[1].clone() },
        edited(&|entry| entry.id.0[0] ^= 1),
        edited(&by_cyd),
        edited(&|entry| {
            (entry.account, entry.epoch) = (stranger, epoch);
            by_cyd(entry);
        }),
    ];
    lies.iter().for_each(|lie| push(&mut world, bob, lie));
    assert_eq!(world.shown(bob), ["real"]);
    push(&mut world, bob, &next);
    assert_eq!(world.shown(bob), ["real", "next"]);
}

#[test]
fn an_id_that_its_sender_uses_again_shows_once() {
    let (mut world, [ada, bob]) = people(5);
    let sent = world.say(ada, "@bob", "once");
    let (log, keys) = (log(&mut world, ada, sent.chat), world.keys(ada).1);
    let mut again = seal(&mut world, ada, &log, None);
    let entry = std::sync::Arc::make_mut(&mut again.entry);
    entry.id = sent.id;
    entry.sign(keys.signing());
    push(&mut world, bob, &again);
    assert_eq!(world.shown(bob), ["once"]);
}

#[test]
fn one_senders_messages_keep_their_order_across_conversations() {
    let (mut world, [ada, bob, cyd], club) = club(6);
    let laptop = world.link(&[ada]);
    world.say(ada, "@bob", "hello");
    world.run_for(100);
    for reader in [bob, laptop] {
        let before = world.shown(reader).len();
        withhold(&mut world, reader, move |stored| stored.entry.chat == club);
        world.say(ada, "club", "first");
        world.say(ada, "@cyd", "aside");
        world.restart(ada);
        world.say(ada, "@bob", "second");
        world.run_for(500);
        assert_eq!(world.shown(reader).len(), before);
        world.release();
        world.run_for(10_000);
        let expected =
            if reader == bob { &["first", "second"][..] } else { &["first", "aside", "second"] };
        assert_eq!(world.shown(reader)[before..], *expected);
    }
    assert_eq!(world.shown(cyd), ["first", "aside", "first", "aside"]);
}

/// The first place at which a message may be held back.
fn first_awaited(world: &mut World, who: Who, chat: ChatId) -> Option<u64> {
    match world.call(who, Command::Chat(ChatCommand::Received(chat))) {
        Ok(lanternpost_client::Reply::Chat(ChatReply::Received(received))) => {
            received.held.iter().map(|(_, last)| last + 1).min()
        }
        other => panic!("{other:?}"),
    }
}

#[test]
fn a_device_tells_the_place_of_a_message_that_waits_for_another_conversation() {
    let (mut world, [ada, bob], club) = club(6);
    world.say(ada, "@bob", "hello");
    world.run_for(100);
    withhold(&mut world, bob, move |stored| stored.entry.chat == club);
    world.say(ada, "club", "first");
    let chat = world.say(ada, "@bob", "second").chat;
    let place = log(&mut world, ada, chat).pop().expect("it is there").seq;
    world.run_for(500);
    assert_eq!(first_awaited(&mut world, bob, chat), Some(place));
    world.restart(bob);
    // First before the store has confirmed the log, and then after.
    for ms in [1, 1_000] {
        world.run_for(ms);
        assert_eq!(first_awaited(&mut world, bob, chat), Some(place));
    }
    world.release();
    world.run_for(10_000);
    assert_eq!(first_awaited(&mut world, bob, chat), None);
}

#[test]
fn a_read_mark_stops_short_of_a_message_behind_a_gap() {
    let (mut world, [ada, bob, cyd], club) = club(1);
    withhold(&mut world, cyd, |stored| stored.seq == 2);
    for (who, text) in [(ada, "a1"), (ada, "a2"), (bob, "b1")] {
        world.say(who, "club", text);
    }
    assert_eq!(world.texts_while_holding(cyd, "club"), ["b1"]);
    assert!(
        first_awaited(&mut world, cyd, club).is_some_and(|it| it <= 2),
        "a read mark would cover it"
    );
}

#[test]
fn order_across_conversations_survives_a_save_that_was_learned_by_reading() {
    let (mut world, [ada, bob], club) = club(7);
    world.say(ada, "@bob", "hello");
    lose_answers(&mut world, ada);
    let first = world.start_send(ada, "club", "first");
    world.run_for(50);
    world.say(bob, "club", "reply");
    world.run_for(100);
    world.disconnect(ada);
    assert_eq!(world.finish_send(first).status, SendStatus::Saved);
    world.release();
    let chat = world.say(ada, "@bob", "second").chat;
    let hints = log(&mut world, bob, chat).pop().expect("it is there").hints;
    assert_eq!(hints.iter().map(|it| (it.chat, it.seq)).collect::<Vec<_>>(), [(club, 2)]);
}

#[test]
fn a_hint_names_a_conversation_only_to_its_members() {
    let (mut world, [ada, bob, cyd], chat) = club(8);
    world.say(ada, "@bob", "private");
    world.say(ada, "club", "public");
    let hints =
        [bob, cyd].map(|who| log(&mut world, who, chat).pop().expect("it is there").hints.len());
    assert_eq!(hints, [1, 0]);
}

#[test]
fn a_bot_that_was_away_resumes_from_its_own_position() {
    let (mut world, [ada, bob]) = people(9);
    let inbox = |world: &mut World, after| {
        world.sync(bob);
        match world.chat(bob, ChatCommand::Inbox { after, limit: 1_000 }) {
            ChatReply::Messages(messages) => messages,
            other => panic!("not messages: {other:?}"),
        }
    };
    world.say(ada, "@bob", "read");
    let position = inbox(&mut world, 0)[0].position;
    let texts = numbered(100);
    say_all(&mut world, ada, "@bob", &texts[..50]);
    world.crash(bob);
    say_all(&mut world, ada, "@bob", &texts[50..]);
    world.restart(bob);
    let missed = inbox(&mut world, position);
    assert!(missed.iter().map(|it| it.content.text()).eq(texts.iter().map(|it| Some(&**it))));

    world.rebuild(bob);
    assert_eq!(inbox(&mut world, 0), []);
    world.say(ada, "@bob", "after the rebuild");
    assert_eq!(inbox(&mut world, missed[99].position).len(), 1);
}

#[test]
fn order_across_conversations_survives_a_deleted_cache_and_a_rewound_folder() {
    for rewound in [false, true] {
        let (mut world, [ada, bob], chat) = club(10);
        world.say(ada, "@bob", "hello");
        let copy = world.storage(ada).snapshot();
        world.say(ada, "club", "first");
        world.crash(ada);
        if rewound {
            *world.storage(ada) = copy;
        } else {
            world.storage(ada).clear_cache();
            // It need not read that conversation again to know.
            withhold(&mut world, ada, move |stored| stored.entry.chat == chat);
        }
        world.restart(ada);
        let direct = world.say(ada, "@bob", "second").chat;
        let hints = log(&mut world, bob, direct).pop().expect("it is there").hints;
        assert_eq!(hints.iter().map(|it| (it.chat, it.seq)).collect::<Vec<_>>(), [(chat, 2)]);
    }
}

#[test]
fn a_placeholder_becomes_readable_offline_once_its_version_is_understood() {
    let (mut world, [ada, bob]) = people(3);
    let chat = world.say(ada, "@bob", "one").chat;
    let (newer, log) = (b"\x09\x00from the future", log(&mut world, ada, chat));
    let stored = seal(&mut world, ada, &log, Some(newer));
    save(&mut world, ada, stored);
    world.say(ada, "@bob", "two");
    assert_eq!(world.texts(bob, "@ada"), ["one", "?", "two"]);

    // No later version exists. Renumbering the kept envelope is the same as teaching this one 9.
    world.crash(bob);
    let everything = (Bound::Unbounded, Bound::Unbounded);
    let rows = world.storage(bob).scan(Space::Cache, everything, Direction::Forward, usize::MAX);
    let renumber = |(key, mut value): (Vec<u8>, Vec<u8>)| {
        let at = value.windows(newer.len()).position(|bytes| bytes == newer)?;
        value[at] = 1;
        Some((key, Some(value)))
    };
    let kept: Batch = rows.expect("it reads").into_iter().filter_map(renumber).collect();
    assert_eq!(kept.len(), 1, "the envelope is kept as it was sent");
    world.storage(bob).commit(Space::Cache, kept).expect("it writes");
    world.node_ids().into_iter().for_each(|node| world.kill_node(node));
    world.restart(bob);
    let contents: Vec<_> = world.history(bob, "@ada").into_iter().map(|it| it.content).collect();
    assert_eq!(contents, ["one", "from the future", "two"].map(Content::from));
    assert_eq!(world.shown(bob), ["one", "?", "two"], "it is not news a second time");
}

/// What a new device shows, if the store passes cyd's `count` first messages off as history, dates
/// the next one back, and then claims a rollback.
fn shown_after_skipping(count: usize) -> Vec<String> {
    let (mut world, [ada, bob, cyd], chat) = club(2);
    say_all(&mut world, ada, "club", &numbered(2_200));
    let laptop = world.link(&[bob]);
    world.sync(laptop);
    let sender = world.keys(cyd).1.id();
    withhold(&mut world, laptop, move |it| it.entry.device == sender && it.prev_seq != 1);
    say_all(&mut world, cyd, "club", &numbered(count));
    world.say(cyd, "club", "later");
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
    push(&mut world, laptop, &Stored { prev_seq: 1, at_ms: 1, ..page.entries[0].clone() });
    assert_eq!(world.shown(laptop), ["later"]);

    world.crash(laptop);
    let mut fork = false_fork();
    world.filter(move |who, frame| {
        if let Frame::Down(FromNode::Answer { result: Ok(answer), .. }, _) = frame
            && who == laptop
        {
            fork(answer);
        }
        Verdict::Pass
    });
    world.restart(laptop);
    world.sync(laptop);
    world.say(cyd, "club", "last");
    assert_eq!(world.texts(laptop, "club").len(), 2_200 + count + 2);
    world.shown(laptop)
}

#[test]
fn a_store_that_lies_about_times_cannot_have_the_last_skipped_message_shown_late() {
    assert_eq!(shown_after_skipping(1), ["later", "last"]);
}

#[test]
#[should_panic(expected = "a skipped message was shown late")]
fn limit_a_store_that_lies_about_times_cannot_have_an_earlier_skipped_message_shown_late() {
    assert_eq!(shown_after_skipping(2), ["later", "last"], "a skipped message was shown late");
}
