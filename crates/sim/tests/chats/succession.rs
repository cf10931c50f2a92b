//! A device's first sight of a group that is older than facts needs a signed line of admins back to its creator (D1).

use std::cell::Cell;
use std::rc::Rc;

use lanternpost_client::{ChatReply, Command};
use lanternpost_wire::{KeyRecord, RosterEntry};

use super::by_hand::OldGroup;
use super::*;

/// `body`, signed by `who` as its first entry, in the place of `like`.
fn signed_by(world: &mut World, who: Who, like: &Stored, body: Body) -> Stored {
    let ((account, keys), epoch) = (world.keys(who), journal(world, who).heads()[0]);
    let (n, prev) = (1, Default::default());
    let mut entry =
        Entry { account, device: keys.id(), epoch, n, prev, body, ..(*like.entry).clone() };
    entry.sign(keys.signing());
    Stored { entry: entry.into(), prev_seq: 0, ..like.clone() }
}

/// A record in the place of `like`, by which `usurper` makes itself the admin and adds `victim`.
fn usurping(world: &mut World, usurper: Who, victim: Who, like: &Stored) -> Stored {
    let Body::Key(real) = like.entry.body.clone() else { panic!("no record") };
    let roster = [usurper, victim].map(|who| RosterEntry {
        account: world.keys(who).0,
        epoch: journal(world, who).heads()[0],
        admin: who == usurper,
    });
    let (added, generation) = (vec![roster[1].account], 9);
    let record = KeyRecord { generation, roster: roster.to_vec(), added, ..*real };
    signed_by(world, usurper, like, Body::Key(record.into()))
}

/// Rebuilds `victim` from a store whose log is `lie`, and whose line of admins is `line`. Returns
/// whether the victim lists the lie's author as a member, and whether it seals a key to it.
fn is_fooled(world: &mut World, victim: Who, lie: Stored, line: Vec<Stored>) -> (bool, bool) {
    let (chat, usurper) = (lie.entry.chat, lie.entry.account);
    let sealed = Rc::new(Cell::new(false));
    let seen = sealed.clone();
    world.filter(move |who, frame| {
        match frame {
            Frame::Up(call) if who == victim => {
                if let Some(append) = call.request.append() {
                    seen.set(seen.get() || append.seals.iter().any(|(to, _)| *to == usurper));
                    return Verdict::Drop;
                }
            }
            Frame::Down(FromNode::Answer { result: Ok(answer), .. }, asked) if who == victim => {
                match (answer, asked) {
                    (Answer::Page(page), Some(Request::Read(read))) => {
                        let is_log = matches!(read.filter, Filter::All | Filter::Control);
                        page.entries = if is_log { vec![lie.clone()] } else { line.clone() };
                    }
                    (Answer::Chat(state), _) => (state.key, state.reseat) = (None, None),
                    _ => {}
                }
            }
            _ => {}
        }
        Verdict::Pass
    });
    world.rebuild(victim);
    world.run_for(1_000);
    let info = world.call(victim, Command::Chat(ChatCommand::Info(ChatRef::Id(chat))));
    let lists = matches!(info, Ok(lanternpost_client::Reply::Chat(ChatReply::Info(info)))
        if info.members.iter().any(|member| member.account == usurper));
    let ticket = world.start_send(victim, &chat.to_string(), "secret");
    world.finish(ticket).ok();
    (lists, sealed.get())
}

#[test]
fn a_stranger_and_the_store_cannot_give_a_rebuilt_device_a_false_roster() {
    let (mut world, [ada, bob], OldGroup(chat)) = OldGroup::club(1);
    let (cyd, _) = world.sign_up("cyd");
    let real = log(&mut world, ada, chat);
    let lie = usurping(&mut world, cyd, bob, &real[0]);
    assert_eq!(is_fooled(&mut world, bob, lie, real), (false, false));
}

#[test]
fn a_line_of_admins_counts_only_if_each_link_is_signed_by_its_own_account() {
    // Ada and bob leave, so cyd is the admin. The store then gives dee a part of that story.
    let fools = |tell: fn(&mut World, Who, &mut Vec<Stored>)| {
        let (mut world, [ada, bob, cyd, dee], old @ OldGroup(chat)) = OldGroup::club(2);
        [ada, bob].into_iter().for_each(|who| old.leave(&mut world, who));
        let mut line = log(&mut world, cyd, chat);
        let lie = Stored { seq: 3, ..usurping(&mut world, cyd, dee, &line[0]) };
        tell(&mut world, cyd, &mut line);
        is_fooled(&mut world, dee, lie, line)
    };
    /// The entry at `at` as the same account's, but from cyd's device.
    fn impersonate(world: &mut World, cyd: Who, line: &mut [Stored], at: usize) {
        let keys = world.keys(cyd).1;
        let mut entry = Entry { device: keys.id(), ..(*line[at].entry).clone() };
        entry.sign(keys.signing());
        line[at].entry = entry.into();
    }
    assert_eq!(fools(|_, _, _| {}), (true, true), "the whole story is true");
    let lies: [fn(&mut World, Who, &mut Vec<Stored>); 7] = [
        |_, _, line| drop(line.remove(0)),
        |_, _, line| drop(line.remove(1)),
        |_, _, line| drop(line.remove(2)),
        |world, cyd, line| impersonate(world, cyd, line, 0),
        |world, cyd, line| impersonate(world, cyd, line, 2),
        |world, cyd, line| line[0] = signed_by(world, cyd, &line[0], line[0].entry.body.clone()),
        |_, _, line| std::sync::Arc::make_mut(&mut line[1].entry).n += 1,
    ];
    assert_eq!(lies.map(fools), [(false, false); 7]);
}

#[test]
fn a_joiner_follows_several_changes_of_admin_on_any_device() {
    let (mut world, [ada, bob, cyd, dee], old @ OldGroup(chat)) = OldGroup::club(3);
    let [eve, fay] = ["eve", "fay"].map(|name| world.sign_up(name).0);
    // A leaving still counts once the device that signed it has been removed.
    let phone = world.link(&[ada]);
    old.leave(&mut world, phone);
    world.remove(&[ada], phone);
    old.add(&mut world, bob, eve);
    old.add(&mut world, bob, ada);
    // Cyd is the admin for a time, and writes no record.
    old.leave(&mut world, bob);
    old.rekey(&mut world, eve);
    world.say(eve, "club", "before");
    old.leave(&mut world, cyd);
    world.chat(dee, add(chat, "fay"));
    world.say(fay, &chat.to_string(), "after");
    let laptop = world.link(&[fay]);
    world.say(laptop, &chat.to_string(), "from the laptop");
    world.rebuild(ada);
    assert_eq!(world.texts(laptop, "club"), ["after", "from the laptop"]);
    assert_eq!(world.texts(ada, "club"), ["before", "after", "from the laptop"]);
}

fn is_listed(world: &mut World, who: Who, chat: ChatId, name: &str) -> bool {
    let ChatReply::Info(info) = world.chat(who, ChatCommand::Info(ChatRef::Id(chat))) else {
        panic!("no info")
    };
    info.members.iter().any(|member| member.name == name)
}

#[test]
fn an_old_leaving_does_not_put_out_someone_who_has_come_back() {
    let (mut world, [ada, bob], old @ OldGroup(chat)) = OldGroup::club(4);
    let (cyd, _) = world.sign_up("cyd");
    old.leave(&mut world, bob);
    let leaving = log(&mut world, ada, chat).pop().expect("it is there");
    [bob, cyd].into_iter().for_each(|who| old.add(&mut world, ada, who));
    let seq = log(&mut world, ada, chat).len() as u64 + 1;
    let again = Stored { seq, hash: Default::default(), ..leaving };
    world.sync(cyd);
    push(&mut world, cyd, &again);
    assert!(is_listed(&mut world, cyd, chat, "bob"), "it came after the roster");

    world.filter(move |_, frame| {
        fetched(frame).into_iter().for_each(|entries| entries.push(again.clone()));
        Verdict::Pass
    });
    world.rebuild(cyd);
    world.run_for(1_000);
    assert!(is_listed(&mut world, cyd, chat, "bob"), "it came with the roster");
}

#[test]
fn an_old_leaving_does_not_hand_the_admins_post_on() {
    let fools = |is_replayed: bool| {
        let (mut world, [ada, bob], old @ OldGroup(chat)) = OldGroup::club(5);
        let [cyd, dee] = ["cyd", "dee"].map(|name| world.sign_up(name).0);
        old.leave(&mut world, ada);
        old.add(&mut world, bob, ada);
        old.leave(&mut world, bob);
        // Ada is the admin once more, and cyd is next.
        [cyd, dee].into_iter().for_each(|who| old.add(&mut world, ada, who));
        if is_replayed {
            world.say(ada, "club", "still here");
        } else {
            old.leave(&mut world, ada);
        }
        let mut line = log(&mut world, ada, chat);
        let seq = line.len() as u64;
        line.extend(is_replayed.then(|| line[1].clone()));
        let lie = Stored { seq, ..usurping(&mut world, cyd, dee, &line[0]) };
        is_fooled(&mut world, dee, lie, line)
    };
    assert_eq!([false, true].map(fools), [(true, true), (false, false)]);
}

#[test]
fn someone_who_has_missed_a_key_record_can_still_leave() {
    let (mut world, [ada, bob], chat) = club(6);
    world.sign_up("cyd");
    world.set_online(bob, false);
    world.chat(ada, add(chat, "cyd"));
    world.filter(|_, frame| match frame {
        Frame::Down(_, Some(Request::ChangesSince { .. })) => Verdict::Hold,
        _ => Verdict::Pass,
    });
    world.set_online(bob, true);
    world.chat(bob, ChatCommand::LeaveGroup(chat.into()));
    world.release();
    world.sync(ada);
    assert!(!is_listed(&mut world, ada, chat, "bob"));
}
