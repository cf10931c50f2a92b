//! A member who returns gets the edits and deletions that it has missed, and nothing else (D12).

use std::ops::Bound;

use lanternpost_client::cipher::Ratchet;
use lanternpost_client::{ChatReply, Content, Direction, Space, Storage};
use lanternpost_wire::{cbor, to_bytes};

use super::receiving::seal;
use super::*;

/// The app's edit of the first message that `who` holds.
pub(super) fn edit(world: &mut World, who: Who, chat: ChatId, text: &str) -> Content {
    let on = world.history(who, &chat.to_string()).remove(0);
    let bytes = to_bytes(&(1u8, on.seq, on.id, 0u8, text));
    let content = Content::App { kind: Content::FIRST_APP_KIND, bytes };
    world.chat(who, ChatCommand::Send { chat: chat.into(), content: content.clone(), key: None });
    content
}

/// The kind of the mark that stands in for an edit whose text no member has passed on.
const UNREAD_EDIT: u8 = 3;

fn kind_of(content: &Content) -> Option<u8> {
    let Content::App { bytes, .. } = content else { return None };
    postcard::from_bytes(bytes).ok().map(|(_, _, _, kind): (u8, u64, MessageId, u8)| kind)
}

/// The kinds of the marks that `who` holds.
fn kinds(world: &mut World, who: Who, chat: ChatId) -> Vec<u8> {
    world.history(who, &chat.to_string()).iter().filter_map(|it| kind_of(&it.content)).collect()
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
    world.start(ada, lanternpost_client::Command::Chat(add(chat, "cyd")));
    world.run_for(500);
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
    assert_eq!(kinds(&mut world, cyd, chat), [UNREAD_EDIT]);
    let all = held(&mut world, cyd, chat);
    assert!(all.len() == 2 && all[0] == "at 5".into(), "{all:?}");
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

#[test]
fn an_edit_that_is_passed_on_is_handed_out_once_as_a_repair() {
    let (mut world, [bob, cyd], chat, last) = after_a_return();
    world.restart(bob);
    world.run_for(150_000);
    let laptop = world.link(&[cyd]);
    world.sync(laptop);
    let [phones, laptops] = [cyd, laptop].map(|who| {
        let inbox = world.chat(who, ChatCommand::Inbox { after: 0, limit: 100 });
        let ChatReply::Messages(inbox) = inbox else { panic!("no inbox") };
        Vec::from_iter(inbox.into_iter().map(|it| (it.content, it.is_repair)))
    });
    assert_eq!(phones, [("at 5".into(), false), (last.clone(), true)]);
    assert_eq!(laptops, []);
    assert!([cyd, laptop].into_iter().all(|who| held(&mut world, who, chat).contains(&last)));
}

#[test]
fn the_edit_or_deletion_of_a_device_that_has_been_removed_since_counts_if_it_leads_to_its_cut() {
    for (has_proof, kind) in [(true, 0), (false, 0), (true, 2), (false, 2)] {
        let (mut world, [ada, bob, cyd], chat) = club(2);
        let (old, name) = (world.link(&[bob]), chat.to_string());
        world.say(old, &name, "at 5");
        world.sync(cyd);
        world.chat(ada, remove(chat, "cyd"));
        let last = mark(&mut world, old, chat, kind, if kind == 0 { "at 7" } else { "" });
        world.say(old, &name, "not for cyd");
        world.sync(ada);
        world.remove(&[bob], old);
        world.filter(move |who, frame| {
            if let Frame::Down(FromNode::Answer { result: Ok(Answer::Proof(proof)), .. }, _) = frame
                && who == cyd
                && !has_proof
            {
                proof.digests.clear();
            }
            Verdict::Pass
        });
        world.chat(ada, add(chat, "cyd"));
        world.run_for(20_000);
        world.say(ada, &name, "welcome");
        world.sync(cyd);
        assert_eq!(kinds(&mut world, cyd, chat), Vec::from_iter(has_proof.then_some(kind)));
        let edit = has_proof.then_some(last);
        let all = [Some("at 5".into()), edit, Some("welcome".into())];
        assert_eq!(held(&mut world, cyd, chat), Vec::from_iter(all.into_iter().flatten()));
    }
}

#[test]
fn an_edit_that_is_passed_on_while_its_devices_removal_is_unfinished_counts_once_that_ends() {
    let (mut world, [ada, bob, cyd], chat) = club(4);
    let (old, name) = (world.link(&[bob]), chat.to_string());
    world.say(old, &name, "at 5");
    world.sync(cyd);
    world.chat(ada, remove(chat, "cyd"));
    let last = edit(&mut world, old, chat, "at 7");
    world.sync(ada);
    super::held::remove_without_cuts(&mut world, bob, old);
    world.crash(bob);
    world.filter(|_, _| Verdict::Pass);
    world.chat(ada, add(chat, "cyd"));
    world.run_for(20_000);
    world.say(ada, &name, "welcome");
    world.run_for(1_000);
    assert_eq!(held(&mut world, cyd, chat), ["at 5".into(), "welcome".into()]);
    assert_eq!(world.shown(cyd), ["at 5", "welcome"]);
    assert!(kinds(&mut world, cyd, chat).is_empty());
    world.restart(cyd);
    world.restart(bob);
    world.run_for(20_000);
    assert_eq!(kinds(&mut world, cyd, chat), [0]);
    assert_eq!(held(&mut world, cyd, chat), ["at 5".into(), last, "welcome".into()]);
    let inbox = world.chat(cyd, ChatCommand::Inbox { after: 0, limit: 100 });
    assert!(matches!(inbox, ChatReply::Messages(all) if all.len() == 3 && all[2].is_repair));
}

/// That version had neither the rows of missed amendments nor the mark that they are whole.
pub(super) fn make_cache_0_3_0s(world: &mut World, who: Who) {
    for table in [200, 247] {
        let range = (Bound::Included(&[table][..]), Bound::Excluded(&[table + 1][..]));
        let rows = world
            .storage(who)
            .scan(Space::Cache, range, Direction::Forward, 9)
            .expect("it is read");
        assert_eq!(rows.len(), 1);
        let batch = rows.into_iter().map(|(key, _)| (key, None)).collect();
        world.storage(who).commit(Space::Cache, batch).expect("it is written");
    }
}

#[test]
fn an_edit_that_every_member_read_under_0_3_0_is_passed_on() {
    let (mut world, [ada, bob, cyd], chat) = club(3);
    world.say(bob, &chat.to_string(), "at 5");
    world.sync(cyd);
    world.chat(ada, remove(chat, "cyd"));
    let last = edit(&mut world, bob, chat, "at 7");
    world.sync(ada);
    [ada, bob].into_iter().for_each(|who| world.stop(who));
    make_cache_0_3_0s(&mut world, ada);
    world.restart(ada);
    world.chat(ada, add(chat, "cyd"));
    world.run_for(20_000);
    for who in [ada, cyd] {
        assert_eq!(held(&mut world, who, chat), ["at 5".into(), last.clone()]);
    }
}

#[test]
fn an_addition_is_done_only_once_what_the_member_has_missed_is_saved() {
    for is_lost in [false, true] {
        let (mut world, [ada, bob, cyd], chat) = club(1);
        world.stop(bob);
        world.say(ada, &chat.to_string(), "at 5");
        world.sync(cyd);
        world.chat(ada, remove(chat, "cyd"));
        let last = edit(&mut world, ada, chat, "at 6");
        if is_lost {
            on_appends(&mut world, ada, Verdict::Drop, |it| {
                matches!(it.entry.body, Body::Message { .. })
            });
        }
        let added = world.call(ada, lanternpost_client::Command::Chat(add(chat, "cyd")));
        world.crash(ada);
        world.sync(cyd);
        assert_eq!(added.err(), is_lost.then_some(lanternpost_client::Error::Unconfirmed));
        assert_eq!(held(&mut world, cyd, chat).contains(&last), !is_lost);
    }
}

/// The app's reaction (1) to the first message that `who` holds, or its deletion (2).
fn mark(world: &mut World, who: Who, chat: ChatId, kind: u8, value: &str) -> Content {
    let on = world.history(who, &chat.to_string()).remove(0);
    let bytes = to_bytes(&(1u8, on.seq, on.id, kind, value));
    let content = Content::App { kind: Content::FIRST_APP_KIND, bytes };
    world.chat(who, ChatCommand::Send { chat: chat.into(), content: content.clone(), key: None });
    content
}

#[test]
fn an_accounts_last_reaction_is_passed_on_beside_its_edit() {
    let (mut world, [ada, bob, cyd], chat) = club(31);
    world.say(bob, "club", "at 5");
    let first = mark(&mut world, bob, chat, 1, "+");
    world.chat(ada, remove(chat, "cyd"));
    let edited = edit(&mut world, bob, chat, "at 6");
    mark(&mut world, bob, chat, 1, "?");
    let last = mark(&mut world, bob, chat, 1, "-");
    world.chat(ada, add(chat, "cyd"));
    world.run_for(10_000);
    assert_eq!(held(&mut world, cyd, chat), ["at 5".into(), first, edited, last]);
}

#[test]
fn a_deletion_is_passed_on_by_an_admin_who_joined_after_its_text() {
    let (mut world, [ada, bob], chat) = club(32);
    let cyd = world.sign_up("cyd").0;
    world.say(ada, "club", "regretted");
    world.chat(ada, add(chat, "cyd"));
    world.chat(ada, remove(chat, "bob"));
    let deletion = mark(&mut world, ada, chat, 2, "");
    world.chat(ada, ChatCommand::HandOver { chat: chat.into(), to: Person::Name("cyd".into()) });
    world.stop(ada);
    world.sync(cyd);
    world.chat(cyd, add(chat, "bob"));
    world.run_for(10_000);
    assert_eq!(held(&mut world, bob, chat).last(), Some(&deletion));
}

#[test]
fn a_deletion_is_passed_on_by_an_admin_who_joined_after_its_reader_had_left() {
    let (mut world, [ada, bob], chat) = club(33);
    let cyd = world.sign_up("cyd").0;
    world.say(ada, "club", "regretted");
    world.chat(ada, remove(chat, "bob"));
    world.chat(ada, add(chat, "cyd"));
    let deletion = mark(&mut world, ada, chat, 2, "");
    world.chat(ada, ChatCommand::HandOver { chat: chat.into(), to: Person::Name("cyd".into()) });
    world.stop(ada);
    world.sync(cyd);
    world.chat(cyd, add(chat, "bob"));
    world.run_for(10_000);
    assert_eq!(held(&mut world, bob, chat).last(), Some(&deletion));
}

#[test]
fn a_device_that_reads_a_long_historys_end_first_passes_nothing_on_again() {
    let (mut world, [ada, bob, cyd], chat) = club(36);
    world.say(bob, "club", "at 5");
    world.chat(ada, remove(chat, "cyd"));
    edit(&mut world, bob, chat, "at 6");
    // A restore skips so many places that the history counts as long.
    let backup = world.back_up_as_follower();
    world.restore(&backup);
    [ada, bob, cyd].into_iter().for_each(|who| world.sync(who));
    world.chat(ada, add(chat, "cyd"));
    world.run_for(20_000);
    let before = log(&mut world, cyd, chat).last().unwrap().seq;
    world.rebuild(bob);
    world.run_for(20_000);
    assert_eq!(log(&mut world, cyd, chat).last().unwrap().seq, before);
}

#[test]
fn an_edit_is_history_to_a_device_that_began_after_the_return_whenever_it_is_passed_on() {
    let (mut world, [bob, cyd], chat, last) = after_a_return();
    let laptop = world.link(&[cyd]);
    world.restart(bob);
    world.run_for(150_000);
    let inbox = world.chat(laptop, ChatCommand::Inbox { after: 0, limit: 100 });
    assert!(matches!(&inbox, ChatReply::Messages(all) if all.is_empty()), "{inbox:?}");
    assert!(held(&mut world, laptop, chat).contains(&last));
}

#[test]
fn a_returned_member_passes_on_what_was_passed_to_it() {
    let (mut world, [ada, bob, cyd], chat) = club(5);
    world.say(ada, &chat.to_string(), "at 5");
    [bob, cyd].into_iter().for_each(|who| world.sync(who));
    world.chat(ada, remove(chat, "cyd"));
    world.chat(ada, remove(chat, "bob"));
    let last = edit(&mut world, ada, chat, "at 7");
    world.chat(ada, add(chat, "bob"));
    world.chat(ada, ChatCommand::LeaveGroup(chat.into()));
    world.sync(bob);
    world.chat(bob, add(chat, "cyd"));
    world.run_for(20_000);
    assert_eq!(held(&mut world, cyd, chat), ["at 5".into(), last]);
}

/// Bob was out while ada amended her text with marks of these `kinds`. She has left the group to dee,
/// who joined later still, and dee is about to add him again.
fn with_no_witness(kinds: &[u8]) -> (World, [Who; 2], ChatId) {
    let (mut world, [ada, bob]) = people(5);
    let dee = world.sign_up("dee").0;
    let chat = world.create_group(ada, "club", &["bob"]);
    world.say(ada, "club", "at 5");
    world.sync(bob);
    world.chat(ada, remove(chat, "bob"));
    kinds.iter().for_each(|&kind| drop(mark(&mut world, ada, chat, kind, "")));
    world.chat(ada, add(chat, "dee"));
    world.chat(ada, ChatCommand::LeaveGroup(chat.into()));
    world.sync(dee);
    (world, [bob, dee], chat)
}

#[test]
fn the_first_sync_after_a_return_learns_of_a_change_that_no_member_has() {
    for (made, learned) in [(&[2][..], 2), (&[0], UNREAD_EDIT), (&[0, 2], 2), (&[2, 0], 2)] {
        let (mut world, [bob, dee], chat) = with_no_witness(made);
        world.stop(bob);
        world.chat(dee, add(chat, "bob"));
        world.restart(bob);
        for _ in 0..2 {
            world.sync(bob);
            assert_eq!(kinds(&mut world, bob, chat), [learned], "{made:?}");
            world.rebuild(bob);
        }
        world.sync(dee);
        assert!(kinds(&mut world, dee, chat).is_empty());
    }
}

#[test]
fn the_store_tells_of_no_change_before_the_return_nor_to_a_newcomer() {
    let (mut world, devices, chat) = with_no_witness(&[2]);
    for who in devices {
        let answer = ask_as(&mut world, who, Request::Amendments { chat, after: None });
        assert_eq!(answer, Answer::Amendments(Default::default()));
    }
}

#[test]
fn a_store_cannot_turn_an_edit_into_a_deletion() {
    let (mut world, [bob, dee], chat) = with_no_witness(&[0]);
    world.filter(|_, frame| {
        if let Frame::Down(FromNode::Answer { result: Ok(Answer::Amendments(page)), .. }, _) = frame
        {
            page.notices.iter_mut().for_each(|it| it.amends.is_deletion = true);
        }
        Verdict::Pass
    });
    world.chat(dee, add(chat, "bob"));
    world.sync(bob);
    assert!(kinds(&mut world, bob, chat).is_empty());
}

#[test]
fn a_device_that_is_killed_while_it_asks_what_it_has_missed_asks_again() {
    let (mut world, [bob, dee], chat) = with_no_witness(&[2]);
    world.filter(|_, frame| match frame {
        Frame::Down(_, Some(Request::Amendments { .. })) => Verdict::Drop,
        _ => Verdict::Pass,
    });
    world.chat(dee, add(chat, "bob"));
    world.run_for(2_000);
    world.crash(bob);
    world.filter(|_, _| Verdict::Pass);
    world.restart(bob);
    world.sync(bob);
    assert_eq!(kinds(&mut world, bob, chat), [2]);
}

#[test]
fn an_edit_that_a_member_passes_on_takes_the_place_of_its_notice() {
    let (mut world, [bob, cyd], chat, _) = after_a_return();
    assert_eq!(kinds(&mut world, cyd, chat), [UNREAD_EDIT]);
    world.restart(bob);
    world.run_for(150_000);
    assert_eq!(kinds(&mut world, cyd, chat), [0]);
}

/// Replaces the mark that a group's rows are whole with that of 0.4.0, and drops the rows.
fn make_cache_0_4_0s(world: &mut World, who: Who, chat: ChatId) {
    let mut batch =
        std::collections::BTreeMap::from([([&[203][..], &chat.0].concat(), Some(Vec::new()))]);
    for table in [200, 247] {
        let range = (Bound::Included(&[table][..]), Bound::Excluded(&[table + 1][..]));
        let rows = world.storage(who).scan(Space::Cache, range, Direction::Forward, 9);
        batch.extend(rows.expect("it is read").into_iter().map(|(key, _)| (key, None)));
    }
    world.storage(who).commit(Space::Cache, batch).expect("it is written");
}

#[test]
fn a_reaction_that_every_member_read_under_0_4_0_is_passed_on() {
    let (mut world, [ada, bob], chat) = club(51);
    world.say(bob, "club", "at 5");
    let first = mark(&mut world, ada, chat, 1, "+");
    world.chat(ada, remove(chat, "bob"));
    let last = mark(&mut world, ada, chat, 1, "-");
    world.stop(ada);
    make_cache_0_4_0s(&mut world, ada, chat);
    world.restart(ada);
    world.chat(ada, add(chat, "bob"));
    world.run_for(20_000);
    assert_eq!(held(&mut world, bob, chat), ["at 5".into(), first, last]);
}

#[test]
fn a_short_sync_passes_on_an_edit_from_before_the_joining_of_whoever_added_the_member() {
    let (mut world, [ada, bob], chat) = club(52);
    let dee = world.sign_up("dee").0;
    world.say(ada, "club", "at 5");
    world.chat(ada, remove(chat, "bob"));
    let last = edit(&mut world, ada, chat, "at 7");
    world.chat(ada, add(chat, "dee"));
    world.chat(ada, super::admins::appoint(chat, "dee"));
    world.stop(ada);
    world.sync(dee);
    world.chat(dee, add(chat, "bob"));
    world.restart(ada);
    world.run_for(500);
    world.stop(ada);
    world.sync(bob);
    assert_eq!(held(&mut world, bob, chat), ["at 5".into(), last]);
}

/// Takes the last message that was handed out as a repair out of the inbox, where 0.4.0 never put it.
fn file_as_history(world: &mut World, who: Who) {
    use lanternpost_identity::{AccountId, DeviceId};
    type Row = ((MessageId, AccountId, DeviceId, u64, u64), u64, (u8, Vec<u8>, Vec<u64>), bool);
    let [(key, row), (block, _)] = [43, 45].map(|table| {
        let range = (Bound::Included(&[table][..]), Bound::Excluded(&[table + 1][..]));
        let rows = world.storage(who).scan(Space::Cache, range, Direction::Forward, 99);
        rows.expect("it is read").pop().expect("a row")
    });
    let (origin, _, text, is_repair) = postcard::from_bytes::<Row>(&row).expect("a message");
    assert!(is_repair);
    let batch = [(key, postcard::to_stdvec(&(origin, 0u64, text, false)).ok()), (block, None)];
    world.storage(who).commit(Space::Cache, batch.into()).expect("it is written");
}

#[test]
fn an_edit_that_was_passed_on_under_0_4_0_is_handed_out_once_after_the_update() {
    let (mut world, [bob, cyd], chat, last) = after_a_return();
    world.restart(bob);
    world.run_for(20_000);
    world.stop(cyd);
    file_as_history(&mut world, cyd);
    for _ in 0..2 {
        make_cache_0_4_0s(&mut world, cyd, chat);
        world.restart(cyd);
        world.sync(cyd);
        let inbox = world.chat(cyd, ChatCommand::Inbox { after: 0, limit: 100 });
        let ChatReply::Messages(inbox) = inbox else { panic!("no inbox") };
        let inbox = Vec::from_iter(inbox.into_iter().map(|it| (it.content, it.is_repair)));
        assert_eq!(inbox, [("at 5".into(), false), (last.clone(), true)]);
        world.stop(cyd);
    }
}

/// Keeps the messages of `chat` from `who` until the filter is replaced.
fn stall(world: &mut World, who: Who, chat: ChatId) {
    world.filter(move |reader, frame| match frame {
        Frame::Up(lanternpost_wire::Call { request: Request::Read(read), .. })
            if reader == who && read.chat == chat =>
        {
            Verdict::Hold
        }
        frame => {
            let backlog = fetched(frame).filter(|_| reader == who);
            backlog.into_iter().for_each(|all| all.retain(|it| it.entry.chat != chat));
            Verdict::Pass
        }
    });
}

#[test]
fn an_addition_waits_for_a_deletion_that_follows_a_backlog_elsewhere() {
    for has_reacted in [false, true] {
        let (mut world, [ada, bob, cyd], chat) = club(53);
        world.say(bob, "club", "secret");
        world.chat(ada, remove(chat, "cyd"));
        if has_reacted {
            mark(&mut world, ada, chat, 1, "+");
        }
        world.stop(ada);
        let direct = world.say(bob, "@ada", "first").chat;
        let deletion = mark(&mut world, bob, chat, 2, "");
        world.stop(bob);
        stall(&mut world, ada, direct);
        world.restart(ada);
        world.after(700, |world| {
            world.filter(|_, _| Verdict::Pass);
            world.release();
        });
        world.chat(ada, add(chat, "cyd"));
        world.crash(ada);
        world.sync(cyd);
        assert!(held(&mut world, cyd, chat).contains(&deletion), "{has_reacted}");
    }
}

#[test]
fn an_updated_home_is_current_only_once_it_has_read_a_group_again_even_if_it_is_killed() {
    let (mut world, [_, cyd], chat, _) = after_a_return();
    world.stop(cyd);
    make_cache_0_4_0s(&mut world, cyd, chat);
    stall(&mut world, cyd, chat);
    world.restart(cyd);
    world.crash(cyd);
    world.restart(cyd);
    assert!(world.call(cyd, lanternpost_client::Command::Sync).is_err(), "it reads nothing again");
    world.filter(|_, _| Verdict::Pass);
    world.release();
    world.sync(cyd);
    world.stop(cyd);
    stall(&mut world, cyd, chat);
    world.restart(cyd);
    world.sync(cyd);
}

#[test]
fn a_member_gets_what_was_changed_while_her_departure_waited_for_the_ledger() {
    use lanternpost_client::Command;
    for (has_left, is_author_gone, is_admin_away) in [
        (false, false, false),
        (false, true, false),
        (true, false, false),
        (true, false, true),
        (true, true, true),
    ] {
        let (mut world, [ada, bob, cyd], chat) = club(61);
        world.use_bucket_ledger();
        world.say(bob, "club", "at 5");
        world.sync(cyd);
        if is_admin_away {
            world.stop(ada);
        }
        world.set_ledger_up(lanternpost_sim::BUCKET, false);
        world.run_for(6_000);
        let (who, departure) = match has_left {
            true => (cyd, ChatCommand::LeaveGroup(chat.into())),
            false => (ada, remove(chat, "cyd")),
        };
        assert!(world.call(who, Command::Chat(departure)).is_err());
        world.say(bob, "club", "not for cyd");
        let changes = [edit(&mut world, bob, chat, "at 6"), mark(&mut world, bob, chat, 1, "+")];
        world.stop(bob);
        world.set_ledger_up(lanternpost_sim::BUCKET, true);
        world.run_for(20_000);
        assert_eq!(held(&mut world, cyd, chat), ["at 5".into()]);

        if is_admin_away {
            world.restart(ada);
            world.sync(ada);
        }
        world.chat(ada, add(chat, "cyd"));
        world.run_for(if is_admin_away { 0 } else { 20_000 });
        world.sync(cyd);
        match is_admin_away {
            true => assert_eq!(kinds(&mut world, cyd, chat), [UNREAD_EDIT]),
            false => {
                assert_eq!(held(&mut world, cyd, chat), [&["at 5".into()], &changes[..]].concat())
            }
        }
        if !is_author_gone {
            world.restart(bob);
            world.run_for(20_000);
            assert_eq!(held(&mut world, cyd, chat), [&["at 5".into()], &changes[..]].concat());
            let before = log(&mut world, bob, chat).len();
            world.run_for(150_000);
            assert_eq!(log(&mut world, bob, chat).len(), before, "it is passed on once");
        }
    }
}
