//! What a removed device wrote counts up to its chain end, and it reads nothing later (S6, D2, D3).

use lanternpost_client::Command;
use lanternpost_identity::sabotage::{self, Rule};
use lanternpost_wire::{KeyRecord, RosterEntry, StaleReason};

use super::receiving::seal;
use super::*;

/// Bob sleeps while ada's phone sends and is removed. The store then also offers what the phone
/// signed afterwards. Returns bob's history, and that of his rebuilt device.
fn mail_from_a_removed_device() -> [Vec<String>; 2] {
    let (mut world, [ada, bob]) = people(1);
    let phone = world.link(&[ada]);
    world.say(phone, "@bob", "hello");
    world.sync(bob);
    world.crash(bob);
    let chat = world.say(phone, "@bob", "valid").chat;
    let before = log(&mut world, phone, chat);
    let forged = seal(&mut world, phone, &before, Some(b"\x01\0forged"));
    world.remove(&[ada], phone);
    world.filter(move |_, frame| {
        match frame {
            // Out of a backlog, the forgery would be dropped before its author was judged.
            Frame::Down(FromNode::Answer { result: Ok(Answer::ChangesSince(moved)), .. }, _) => {
                moved.backlog.clear()
            }
            Frame::Down(FromNode::Answer { result: Ok(Answer::Page(page)), .. }, _) => {
                let at = page.entries.iter().position(|stored| stored.seq == forged.seq);
                at.into_iter().for_each(|at| page.entries.insert(at, forged.clone()));
            }
            _ => {}
        }
        Verdict::Pass
    });
    world.restart(bob);
    let awake = world.texts(bob, "@ada");
    world.rebuild(bob);
    [awake, world.texts(bob, "@ada")]
}

#[test]
fn mail_from_before_a_removal_shows_and_mail_signed_after_it_does_not() {
    assert_eq!(mail_from_a_removed_device(), [["hello", "valid"]; 2]);
    sabotage::set(Some(Rule::D2));
    assert_eq!(mail_from_a_removed_device(), [["hello", "valid", "forged"]; 2]);
}

#[test]
fn a_fork_of_a_removed_devices_chain_does_not_count() {
    let (mut world, [ada, bob]) = people(2);
    let phone = world.link(&[ada]);
    let chat = world.say(phone, "@bob", "hello").chat;
    let before = log(&mut world, phone, chat);
    let fork = seal(&mut world, phone, &before, Some(b"\x01\0fork"));
    withhold(&mut world, bob, |stored| stored.seq == 3);
    world.say(phone, "@bob", "valid");
    world.remove(&[ada], phone);
    world.run_for(200);
    push(&mut world, bob, &fork);
    assert_eq!(world.shown(bob), ["hello"]);
    world.release();
    world.run_for(10_000);
    assert_eq!(world.shown(bob), ["hello", "valid"]);
}

#[test]
fn a_sender_that_holds_a_removal_does_not_send_under_an_epoch_that_the_store_keeps_offering() {
    let (mut world, [ada, bob]) = people(3);
    let chat = world.say(ada, "@bob", "hello").chat;
    let Body::Key(record) = log(&mut world, ada, chat)[0].entry.body.clone() else {
        panic!("no record")
    };
    let thief = world.link(&[ada]);
    world.remove(&[ada], thief);
    world.call(bob, Command::Contact { name: "ada".into() }).expect("bob fetches her facts");
    let appends = std::rc::Rc::new(std::cell::Cell::new(0));
    let (count, old) = (appends.clone(), record.roster);
    world.filter(move |_, frame| {
        match frame {
            Frame::Up(call) => {
                count.set(count.get() + usize::from(matches!(call.request, Request::Append(_))))
            }
            Frame::Down(FromNode::Answer { result: Ok(Answer::Chat(state)), .. }, _) => {
                state.reseat = Some(old.clone())
            }
            Frame::Down(..) => {}
        }
        Verdict::Pass
    });
    assert!(matches!(world.send(bob, "@ada", "secret").status, SendStatus::Refused(_)));
    assert_eq!(appends.get(), 0);
    world.release();
    world.say(bob, "@ada", "safe");
    assert_eq!(world.texts(ada, "@bob"), ["hello", "safe"]);
}

#[test]
fn a_late_registration_reply_with_an_older_epoch_is_ignored() {
    let (mut world, [ada, bob]) = people(4);
    let thief = world.link(&[ada]);
    world.filter(|_, frame| match frame {
        Frame::Down(_, Some(Request::Register { .. })) => Verdict::Hold,
        _ => Verdict::Pass,
    });
    let ticket = world.start_send(bob, "@ada", "hello");
    world.run_for(100);
    world.remove(&[ada], thief);
    world.release();
    let sent = world.finish_send(ticket);
    assert_eq!(sent.status, SendStatus::Saved);
    let (journal, log) = (journal(&mut world, ada), log(&mut world, ada, sent.chat));
    let Body::Key(record) = &log[0].entry.body else { panic!("no record") };
    assert!(record.roster.iter().any(|seat| Some(seat.epoch) == journal.sending_epoch()));
    assert_eq!(world.texts(ada, "@bob"), ["hello"]);
}

#[test]
fn someone_who_leaves_removes_a_device_and_restores_still_reads_what_it_sent() {
    let (mut world, [ada]) = people(5);
    let (bob, shares) = world.sign_up("bob");
    let phone = world.link(&[bob]);
    let chat = world.create_group(ada, "club", &["bob"]);
    let visitor = world.link(&[ada]);
    world.say(phone, "club", "from the phone");
    world.say(visitor, "club", "seen");
    world.chat(bob, ChatCommand::LeaveGroup(ChatRef::Id(chat)));
    // This chain goes on where bob can't see it, and is cut there.
    world.say(visitor, "club", "unseen");
    world.remove(&[ada], visitor);
    world.remove(&[bob], phone);
    // The author of the phone's chain end is now out too.
    let restored = world.recover(&shares);
    assert_eq!(world.texts(restored, "club"), ["from the phone", "seen"]);
}

#[test]
fn a_sync_waits_for_the_proof_that_a_late_roster_calls_for() {
    let (mut world, [ada, bob], chat) = club(7);
    let phone = world.link(&[bob]);
    world.say(phone, "club", "from the phone");
    world.chat(bob, ChatCommand::LeaveGroup(ChatRef::Id(chat)));
    world.remove(&[bob], phone);
    // Until ada's facts come, the new device can't know that its account has left.
    let admin = world.keys(ada).0;
    world.filter(move |_, frame| match frame {
        Frame::Up(call) if matches!(call.request, Request::Facts { account, .. } if account == admin) => {
            Verdict::Hold
        }
        _ => Verdict::Pass,
    });
    let (laptop, code) = world.offer("bob");
    world.change(&[bob], Command::Approve { code });
    world.call(laptop, Command::Joined).expect("it joins");
    let sync = world.start(laptop, Command::Sync);
    world.run_for(700);
    world.release();
    world.finish(sync).expect("it catches up");
    world.set_online(laptop, false);
    assert_eq!(world.history(laptop, "club").len(), 1);
}

#[test]
fn no_one_seals_to_an_accomplice_that_a_removed_admin_added() {
    refuse_the_accomplice(false);
}

#[test]
fn no_one_seals_to_an_accomplice_once_the_cut_shows_that_a_change_it_had_verified_was_forged() {
    refuse_the_accomplice(true);
}

/// A store that lies shows bob a forged change, either before the removal and its chain end, or after the
/// removal and with no chain end.
fn refuse_the_accomplice(is_shown_first: bool) {
    let (mut world, [ada, bob], chat) = club(6);
    let (cyd, _) = world.sign_up("cyd");
    let phone = world.link(&[ada]);
    world.say(phone, "club", "hello");
    let before = log(&mut world, phone, chat);
    let Body::Key(first) = before[0].entry.body.clone() else { panic!("no record") };
    let accomplice = RosterEntry {
        account: world.keys(cyd).0,
        epoch: journal(&mut world, cyd).heads()[0],
        admin: false,
    };
    let roster = [&first.roster[..], &[accomplice]].concat();
    let mut tale = by_hand::Tale::begin(&mut world, bob, chat);
    tale.then(
        &by_hand::Pen::of(&mut world, phone),
        lanternpost_group::Change::Add(vec![accomplice.account]),
    );
    let record = KeyRecord { generation: 2, roster, heads: vec![tale.fact(0).id()], ..*first };
    let forged = forge(&mut world, phone, &before, |_| Body::Key(Box::new(record)));
    *tale.log.last_mut().expect("its entry") = forged.clone();
    let show = |world: &mut World| {
        tale.tell(world, bob, Vec::new());
        push(world, bob, &forged);
    };
    if is_shown_first {
        world.sync(bob);
        show(&mut world);
    }
    withhold(&mut world, bob, move |stored| {
        is_shown_first || matches!(stored.entry.body, Body::ChainEnd { .. })
    });
    world.remove(&[ada], phone);
    world.call(bob, Command::Contact { name: "ada".into() }).expect("bob fetches her facts");
    if is_shown_first {
        let mut entries = log(&mut world, ada, chat).into_iter();
        let cut = entries.find(|it| matches!(it.entry.body, Body::ChainEnd { .. })).expect("a cut");
        push(&mut world, bob, &Stored { seq: forged.seq + 1, ..cut });
    } else {
        show(&mut world);
    }
    let Body::Key(record) = forged.entry.body.clone() else { panic!("no record") };
    let published = journal(&mut world, ada).sending_epoch().expect("settled");
    let mut seats = record.roster;
    seats[0].epoch = published;
    world.filter(move |_, frame| {
        match frame {
            Frame::Up(call) => {
                assert!(call.request.append().is_none(), "bob sent something")
            }
            Frame::Down(FromNode::Answer { result: Ok(answer), .. }, _) => match answer {
                Answer::Chat(state) => {
                    (state.key, state.reseat) = (Some(forged.clone()), Some(seats.clone()))
                }
                Answer::Page(page) => page.entries.retain(|stored| stored.seq < forged.seq),
                Answer::ChangesSince(moved) => moved.backlog.clear(),
                Answer::GroupFacts(page) => {
                    (page.from_start, page.facts) = (true, tale.facts.clone())
                }
                Answer::Stale(stale) => stale.reason = StaleReason::Roster(seats.clone()),
                _ => {}
            },
            Frame::Down(..) => {}
        }
        Verdict::Pass
    });
    let status = world.send(bob, "club", "secret").status;
    assert!(
        matches!(&status, SendStatus::Refused(why) if why.contains("removed device")),
        "{status:?}"
    );
}

/// Bob has not read what his phone wrote when he removes it, and then loses all word of the log.
fn cut_unheard(seed: u64, has_left: bool, upset: fn(&mut World, Who)) {
    let (mut world, [ada, bob], chat) = club(seed);
    let phone = world.link(&[bob]);
    world.crash(bob);
    world.say(phone, "club", "from the phone");
    if has_left {
        world.chat(phone, ChatCommand::LeaveGroup(ChatRef::Id(chat)));
    }
    let remove = lanternpost_client::Command::Remove(vec![world.keys(phone).1.id()]);
    world.crash(phone);
    let mut has_cut = false;
    world.filter(move |who, frame| match frame {
        _ if who != bob => Verdict::Pass,
        Frame::Down(_, Some(Request::Append(append))) => {
            has_cut |= matches!(append.entry.body, Body::ChainEnd { .. });
            Verdict::Pass
        }
        Frame::Down(_, Some(Request::Read(_) | Request::ChangesSince { .. })) => Verdict::Hold,
        Frame::Down(_, Some(Request::Open(_))) if has_cut => Verdict::Hold,
        _ => Verdict::Pass,
    });
    world.restart(bob);
    world.start(bob, remove);
    world.run_for(1_000);
    assert!(
        log(&mut world, ada, chat).iter().any(|it| matches!(it.entry.body, Body::ChainEnd { .. }))
    );
    upset(&mut world, bob);
    world.release();
    world.run_for(5_000);
    assert_eq!(world.shown(bob), ["from the phone"], "{seed}, has left: {has_left}");
    assert_eq!(world.texts(ada, "club"), ["from the phone"]);
}

#[test]
fn a_remover_that_is_interrupted_before_it_reads_its_cut_back_still_shows_what_was_sent() {
    let upsets: [fn(&mut World, Who); 3] = [|_, _| {}, World::disconnect, World::restart];
    for (seed, upset) in (60..).zip(upsets) {
        for has_left in [false, true] {
            cut_unheard(seed, has_left, upset);
        }
    }
}
