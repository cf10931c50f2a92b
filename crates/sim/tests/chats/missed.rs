//! A member who returns gets the edits and deletions that it has missed, and nothing else (D12).

use lanternpost_client::Content;
use lanternpost_client::cipher::Ratchet;
use lanternpost_wire::{cbor, to_bytes};

use super::receiving::seal;
use super::*;

/// The app's edit of the first message that `who` holds.
fn edit(world: &mut World, who: Who, chat: ChatId, text: &str) -> Content {
    let on = world.history(who, &chat.to_string()).remove(0);
    let bytes = to_bytes(&(1u8, on.seq, on.id, 0u8, text));
    let content = Content::App { kind: Content::FIRST_APP_KIND, bytes };
    world.chat(who, ChatCommand::Send { chat: chat.into(), content: content.clone(), key: None });
    content
}

fn held(world: &mut World, who: Who, chat: ChatId) -> Vec<Content> {
    world.history(who, &chat.to_string()).into_iter().map(|it| it.content).collect()
}

/// Bob has edited a text twice while cyd was out. Ada has added cyd again, and died.
fn after_a_return() -> (World, [Who; 2], ChatId, Content) {
    let (mut world, [ada, bob, cyd], chat) = club(1);
    world.say(bob, &chat.to_string(), "at 5");
    world.sync(cyd);
    world.chat(ada, remove(chat, "cyd"));
    world.say(bob, &chat.to_string(), "not for cyd");
    edit(&mut world, bob, chat, "at 6");
    let last = edit(&mut world, bob, chat, "at 7");
    world.stop(bob);
    on_appends(&mut world, ada, Verdict::Drop, |it| matches!(it.entry.body, Body::Message { .. }));
    world.chat(ada, add(chat, "cyd"));
    world.crash(ada);
    world.sync(cyd);
    (world, [bob, cyd], chat, last)
}

#[test]
fn another_member_passes_the_last_edit_on_once_although_it_restarts_before_its_turn() {
    let (mut world, [bob, cyd], chat, last) = after_a_return();
    world.restart(bob);
    world.sync(bob);
    world.stop(bob);
    assert_eq!(held(&mut world, cyd, chat), ["at 5".into()]);
    let before = log(&mut world, cyd, chat).len();
    for _ in 0..2 {
        world.restart(bob);
        world.run_for(150_000);
    }
    assert_eq!(held(&mut world, cyd, chat), ["at 5".into(), last]);
    assert_eq!(log(&mut world, cyd, chat).len(), before + 1);
}

#[test]
fn an_edit_that_is_passed_on_needs_its_signature_and_a_place_in_the_absence() {
    for (is_signed, is_moved) in [(true, false), (false, false), (true, true)] {
        let (mut world, [bob, cyd], chat, last) = after_a_return();
        world.set_online(bob, false);
        world.restart(bob);
        let secrets = world.with_device(bob, |it, _| it.secrets()).expect("up").expect("joined");
        world.set_online(bob, true);
        world.say(bob, &chat.to_string(), "welcome");
        world.set_online(bob, false);
        world.sync(cyd);

        let all = log(&mut world, bob, chat);
        let mut messages = all.iter().filter(|it| matches!(it.entry.body, Body::Message { .. }));
        let (welcome, missed) = (messages.next_back().unwrap(), messages.next_back().unwrap());
        let mut entry = Entry::clone(&missed.entry);
        let root = journal(&mut world, bob).root_at(entry.epoch).unwrap();
        let at = Ratchet { root, device: entry.device, n: entry.n, id: entry.id };
        let key = at.key(secrets.channel_keys.last().unwrap());
        entry.signature.0[0] ^= u8::from(!is_signed);
        let seq = if is_moved { welcome.seq - 1 } else { missed.seq };
        let fields =
            cbor::to_vec(&(seq, missed.at_ms, entry, lanternpost_crypto::Hash(*key.as_bytes())));
        let carrier = seal(&mut world, bob, &all, Some(&[&[1, 2], &fields[..]].concat()));
        push(&mut world, cyd, &carrier);
        assert_eq!(held(&mut world, cyd, chat).contains(&last), is_signed && !is_moved);
    }
}
