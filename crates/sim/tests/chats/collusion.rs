//! What a removed device can't do even with the store on its side (D2, D3).

use lanternpost_client::{ChatReply, Command};
use lanternpost_identity::{FullFact, HolderKeys, Policy, create_account};
use lanternpost_wire::{KeyRecord, RosterEntry, SignUp, Tip};

use super::by_hand::{OldGroup, Pen, Tale};
use super::receiving::seal;
use super::*;

/// The store answers `victim`'s reads with `lies` in their places, and with no chain end.
fn lie_to(world: &mut World, victim: Who, lies: Vec<Stored>) {
    world.filter(move |who, frame| {
        match frame {
            Frame::Down(FromNode::Notice(Notice::Entry(stored)), _)
                if who == victim && !lies.contains(stored) =>
            {
                return Verdict::Drop;
            }
            Frame::Down(FromNode::Answer { result: Ok(Answer::Page(page)), .. }, _)
                if who == victim =>
            {
                page.entries.retain(|stored| !matches!(stored.entry.body, Body::ChainEnd { .. }));
                let fits = |lie: &&Stored| (page.after + 1..=page.until).contains(&lie.seq);
                page.entries.extend(lies.iter().filter(fits).cloned().collect::<Vec<_>>());
                page.entries.sort_by_key(|stored| stored.seq);
            }
            Frame::Down(FromNode::Answer { result: Ok(Answer::ChangesSince(moved)), .. }, _) => {
                moved.backlog.clear()
            }
            _ => {}
        }
        Verdict::Pass
    });
}

/// A removed device puts bob out of a group, as its admin or as bob. Then cyd, a stranger, invites
/// him to a roster of her own. Returns whether bob takes her for a member, and how many entries he
/// then offers the store.
fn after_a_false_rejoining(as_admin: bool) -> (bool, usize) {
    let (mut world, [ada, bob], OldGroup(chat)) = OldGroup::club(1);
    let (cyd, _) = world.sign_up("cyd");
    let owner = if as_admin { ada } else { world.link(&[bob]) };
    let phone = world.link(&[owner]);
    world.say(phone, &chat.to_string(), "hello");
    world.sync(bob);
    let before = log(&mut world, phone, chat);
    let Body::Key(first) = before[0].entry.body.clone() else { panic!("no record") };
    let ousting = KeyRecord {
        generation: 2,
        roster: first.roster[..1].to_vec(),
        added: Vec::new(),
        removed: vec![first.roster[1].account],
        ..(*first).clone()
    };
    let body = if as_admin { Body::Key(Box::new(ousting)) } else { Body::Leave };
    let out = forge(&mut world, phone, &before, |_| body);

    // The store keeps the chain end back, so the removal is known but not finished.
    world.filter(|_, frame| match frame {
        Frame::Up(call)
            if matches!(
                call.request,
                Request::Append(_) | Request::ChangeGroup { .. } | Request::Open(_)
            ) =>
        {
            Verdict::Drop
        }
        _ => Verdict::Pass,
    });
    let device = world.keys(phone).1.id();
    world.call(owner, Command::Remove(vec![device])).expect("it is removing");
    world.crash(owner);
    world.call(bob, Command::Contact { name: "ada".into() }).expect("bob fetches her facts");
    let seat = |world: &mut World, who, admin| {
        let epoch = journal(world, who).sending_epoch().expect("settled");
        RosterEntry { account: world.keys(who).0, epoch, admin }
    };
    let (theirs, his) = (seat(&mut world, cyd, true), seat(&mut world, bob, false));
    let record =
        KeyRecord { generation: 3, roster: vec![theirs, his], added: vec![his.account], ..*first };
    let keys = world.keys(cyd).1;
    let mut entry = Entry {
        account: theirs.account,
        device: keys.id(),
        epoch: theirs.epoch,
        body: Body::Key(Box::new(record)),
        ..(*before[0].entry).clone()
    };
    entry.sign(keys.signing());
    let back = Stored { seq: out.seq + 1, entry: entry.into(), ..before[0].clone() };
    push(&mut world, bob, &out);
    push(&mut world, bob, &back);
    let ChatReply::Info(info) = world.chat(bob, ChatCommand::Info(ChatRef::Id(chat))) else {
        panic!("no such conversation")
    };

    let offered = std::rc::Rc::new(std::cell::Cell::new(0));
    let count = offered.clone();
    on_appends(&mut world, bob, Verdict::Drop, move |append| {
        let is_cut = matches!(append.entry.body, Body::ChainEnd { .. });
        count.set(count.get() + usize::from(!is_cut));
        true
    });
    world.restart(bob);
    world.send(bob, &chat.to_string(), "secret");
    (info.members.iter().any(|member| member.account == theirs.account), offered.get())
}

#[test]
fn a_removed_device_cannot_put_someone_out_for_a_stranger_to_invite_back() {
    assert_eq!([true, false].map(after_a_false_rejoining), [(false, 0); 2]);
}

#[test]
fn a_removed_device_cannot_vouch_for_its_forgeries_from_another_account() {
    (1..=4).for_each(vouch_from_another_account);
}

fn vouch_from_another_account(seed: u64) {
    let (mut world, [ada, bob]) = people(seed);
    let phone = world.link(&[ada]);
    let chat = world.say(phone, "@bob", "hello").chat;
    let before = log(&mut world, phone, chat);
    let forged = seal(&mut world, phone, &before, Some(b"\x01\0forged"));
    // A history this long loads in two parts, and the later one vouches for the earlier.
    say_all(&mut world, bob, "@ada", &numbered(2_100));
    let keys = world.keys(phone).1;
    world.remove(&[ada], phone);

    let recovery = HolderKeys::generate(&mut world.rng);
    let FullFact { fact, secrets } =
        create_account("mal", Policy::default(), &keys, &recovery, &[], &mut world.rng)
            .expect("a good name");
    let (account, epoch) = (fact.account(), fact.id());
    ask_as(&mut world, bob, Request::SignUp(SignUp { fact, secrets, invitation: None }.into()));
    let (n, prev) = (forged.entry.n + 1, forged.entry.hash());
    let mut entry = Entry { account, epoch, n, prev, ..(*forged.entry).clone() };
    entry.sign(keys.signing());
    let voucher =
        Stored { seq: 2_090, prev_seq: forged.seq, entry: entry.into(), ..forged.clone() };

    // This store hides the chain end but not the removal, so no gateway may keep a copy from before it.
    world.run_for(1_000);
    lie_to(&mut world, bob, vec![forged, voucher]);
    world.rebuild(bob);
    let texts = world.texts_while_holding(bob, "@ada");
    assert!(texts.len() >= 2_100 && !texts.contains(&"forged".to_owned()));
}

#[test]
fn someone_removed_from_a_group_cannot_borrow_its_next_key_for_a_record_of_their_own() {
    let (mut world, [ada, bob, cyd], chat) = club(4);
    world.say(cyd, "club", "hello");
    world.sync(bob);
    let mut told = log(&mut world, cyd, chat);
    let (theirs, known) = (world.keys(cyd).0, told.len() as u64);
    let handed_over = std::rc::Rc::new(std::cell::Cell::new(false));
    let seen = handed_over.clone();
    world.filter(move |who, frame| match frame {
        _ if who != bob => Verdict::Pass,
        Frame::Down(FromNode::Notice(Notice::Entry(it)), _) if it.entry.account != theirs => {
            Verdict::Drop
        }
        Frame::Down(FromNode::Answer { result: Ok(Answer::Page(page)), .. }, _) => {
            page.entries.retain(|stored| stored.seq <= known);
            Verdict::Pass
        }
        Frame::Down(FromNode::Answer { result: Ok(Answer::ChangesSince(moved)), .. }, _) => {
            moved.backlog.clear();
            Verdict::Pass
        }
        Frame::Up(call) => {
            let Some(append) = call.request.append() else { return Verdict::Pass };
            let has_key = match &append.entry.body {
                Body::Key(record) => record.previous.is_some(),
                body => matches!(body, Body::KeyRepair { .. }),
            };
            seen.set(seen.get() || has_key);
            Verdict::Drop
        }
        Frame::Down(..) => Verdict::Pass,
    });
    world.chat(ada, remove(chat, "cyd"));

    // Bob gets the real commitment and his real seal, but with cyd still seated. She then asks.
    let real = log(&mut world, bob, chat).pop().expect("the removal");
    let (Body::Key(first), Body::Key(second)) = (&told[0].entry.body, &real.entry.body) else {
        panic!("no records")
    };
    let (roster, heads) = (first.roster.clone(), first.heads.clone());
    let copy = Body::Key(KeyRecord { roster, heads, ..(**second).clone() }.into());
    let copy = Stored { seal: real.seal, ..forge(&mut world, cyd, &told, |_| copy) };
    told.push(copy.clone());
    let ask = |entry: &Entry| Body::KeyRequest { generation: 2, epoch: entry.epoch };
    let request = forge(&mut world, cyd, &told, ask);
    [copy, request].iter().for_each(|lie| push(&mut world, bob, lie));
    world.run_for(2_000);
    assert!(!handed_over.get());
}

/// Found by the `device` fuzz target.
#[test]
fn an_entry_that_names_an_unknown_epoch_of_ones_own_account_starts_no_busy_loop() {
    let (mut world, [ada, bob], OldGroup(chat)) = OldGroup::club(3);
    let before = log(&mut world, ada, chat);
    let mut lie = forge(&mut world, ada, &before, |_| Body::Leave);
    let entry = std::sync::Arc::make_mut(&mut lie.entry);
    entry.account = world.keys(bob).0;
    entry.sign(world.keys(ada).1.signing());
    let asked = std::rc::Rc::new(std::cell::Cell::new(0));
    let count = asked.clone();
    world.filter(move |_, frame| {
        if let Frame::Up(call) = frame {
            count.set(count.get() + usize::from(matches!(call.request, Request::Facts { .. })));
        }
        Verdict::Pass
    });
    push(&mut world, bob, &lie);
    world.run_for(10_000);
    assert!((3..30).contains(&asked.get()), "it asked {} times", asked.get());
}

#[test]
fn a_removed_admin_device_cannot_prove_its_own_change_of_members() {
    // The store offers the true cut, or one that the removed device signs.
    for (signs_cut, is_old) in [(false, false), (true, false), (false, true), (true, true)] {
        let by_id = |(world, all, OldGroup(chat))| (world, all, chat);
        let (mut world, [ada, bob], chat) = if is_old { by_id(OldGroup::club(5)) } else { club(5) };
        let (cyd, _) = world.sign_up("cyd");
        let phone = world.link(&[ada]);
        world.say(phone, &chat.to_string(), "hello");
        let mut told = log(&mut world, phone, chat);
        let Body::Key(mut record) = told[0].entry.body.clone() else { panic!("no record") };
        let (theirs, epoch) = (world.keys(cyd).0, journal(&mut world, cyd).heads()[0]);
        record.roster.push(RosterEntry { account: theirs, epoch, admin: false });
        let mut tale = Tale::begin(&mut world, bob, chat);
        if is_old {
            (record.generation, record.added) = (2, vec![theirs]);
        } else {
            tale.then(&Pen::of(&mut world, phone), lanternpost_group::Change::Add(vec![theirs]));
            (record.generation, record.heads) = (2, vec![tale.fact(0).id()]);
        }
        let change = forge(&mut world, phone, &told, |_| Body::Key(record));
        told.push(change.clone());
        let tip = Tip { n: change.entry.n, hash: change.entry.hash() };
        let cut = forge(&mut world, phone, &told, |it| Body::ChainEnd {
            device: it.device,
            tip,
            last_fact: None,
        });
        world.crash(bob);
        world.remove(&[ada], phone);
        world.run_for(1_000);

        let counts = std::rc::Rc::new(std::cell::Cell::new((0, 0)));
        let seen = counts.clone();
        world.filter(move |who, frame| {
            let (proofs, appends) = seen.get();
            match frame {
                Frame::Up(call)
                    if who == bob
                        && matches!(
                            call.request,
                            Request::Append(_) | Request::ChangeGroup { .. }
                        ) =>
                {
                    seen.set((proofs, appends + 1));
                }
                Frame::Down(FromNode::Answer { result: Ok(answer), .. }, _) => match answer {
                    Answer::Page(page) => {
                        page.entries.retain(|stored| stored.seq < change.seq);
                        page.entries.push(change.clone());
                    }
                    Answer::ChangesSince(moved) => moved.backlog.clear(),
                    Answer::GroupFacts(page) => {
                        (page.from_start, page.facts) = (true, tale.facts.clone())
                    }
                    Answer::Proof(proof) => {
                        seen.set((proofs + 1, appends));
                        proof.cut = proof.cut.take().filter(|_| !signs_cut).or(Some(cut.clone()));
                    }
                    _ => {}
                },
                _ => {}
            }
            Verdict::Pass
        });
        world.rebuild(bob);
        world.send(bob, &chat.to_string(), "secret");
        assert!(matches!(counts.get(), (1.., 0)), "{:?}", counts.get());
    }
}
