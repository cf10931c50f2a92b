//! What a member, a stranger or a thief can't do to others through an honest store.

use lanternpost_client::Command;
use lanternpost_crypto::RecoverySecret;
use lanternpost_identity::{
    AccountId, Change, FullFact, HolderKeys, Keyring, MemoryKv, Policy, create_account,
};
use lanternpost_wire::{Denial, Failure, SignUp};

use super::receiving::{save, seal};
use super::*;

/// Writes facts with `keys` on the heads that the store gives `who` now.
fn pen(
    world: &mut World,
    who: Who,
    keys: HolderKeys,
) -> impl Fn(&mut World, Change) -> FullFact + use<> {
    let account = world.keys(who).0;
    let Answer::Facts(page) = ask_as(world, who, Request::Facts { account, after: 0 }) else {
        panic!("not facts")
    };
    let (mut journal, mut kv) = (Journal::new(account), MemoryKv::new());
    journal.insert(&mut kv, page.facts);
    let ring = Keyring::new(account, keys);
    move |world, change| {
        ring.author_alone(&kv, &journal, change, &[], &mut world.rng).expect("it may sign alone")
    }
}

fn submission(full: FullFact) -> Request {
    Request::Submit(vec![(full.fact, full.secrets)])
}

fn recovery_key(shares: &[String]) -> HolderKeys {
    HolderKeys::recovery(&RecoverySecret::from_shares(&shares.join("\n")).expect("a quorum"))
}

#[test]
fn a_member_cannot_stall_a_group_by_naming_an_epoch_that_no_one_can_fetch() {
    let (mut world, [ada, bob, cyd], chat) = club(1);
    world.change(&[cyd], lanternpost_client::Command::SetPolicy { grant: Some(1), revoke: None });
    let spares = [world.link(&[cyd]), world.link(&[cyd])];
    world.say(cyd, "club", "hello");
    let (tale, (account, keys)) = (by_hand::Tale::begin(&mut world, cyd, chat), world.keys(cyd));
    let mut leaver = by_hand::Pen::of(&mut world, cyd);
    let targets = spares.map(|spare| world.keys(spare).1.id());
    let write = pen(&mut world, cyd, keys.clone());
    [cyd, spares[0], spares[1]].into_iter().for_each(|who| world.crash(who));

    // Two removals cross, and no device settles them, so contacts are not given the second.
    for target in targets {
        let removal = write(&mut world, Change::remove([target]));
        leaver.signer.epoch = removal.fact.id();
        assert_eq!(world.ask(1, account, &keys, submission(removal)), Ok(Answer::Done));
    }
    let leaving = leaver.fact(&tale.fact(0), lanternpost_group::Change::Leave);
    let append = leaver.append(&mut world, chat, Body::Group { heads: vec![leaving.id()] });
    let facts = vec![leaving.bytes().clone()];
    let answer = world.ask(1, account, &keys, Request::ChangeGroup { append, facts });
    world.run_for(200);
    world.say(ada, "club", "still here");
    assert_eq!(world.texts(bob, "club"), ["hello", "still here"]);
    assert_eq!(answer, Err(Denial::WrongEpoch.into()));
}

#[test]
fn a_recovery_key_cannot_be_claimed_for_another_account() {
    let (mut world, [_, bob]) = people(2);
    let (cyd, shares) = world.sign_up("cyd");
    let (account, new) = (world.keys(cyd).0, HolderKeys::generate(&mut world.rng));
    let change =
        Change::PolicyChanged { policy: Policy::default(), recovery: Some(new.enrol(account)) };
    // A contact holds such a fact, and the store does not, after a restore from a backup.
    let replace = pen(&mut world, cyd, recovery_key(&shares))(&mut world, change);
    let (other, keys) = world.keys(bob);
    assert!(world.ask(1, other, &keys, submission(replace.clone())).is_err());
    assert_eq!(ask_as(&mut world, cyd, submission(replace)), Answer::Done);
    assert_eq!(
        ask_as(&mut world, cyd, Request::FindRecovery(new.id().key())),
        Answer::Account(account)
    );
}

#[test]
fn a_name_whose_sign_up_never_finished_is_free_and_that_sign_up_never_will() {
    let (mut world, [ada]) = people(3);
    let [device, recovery] = [(); 2].map(|()| HolderKeys::generate(&mut world.rng));
    let FullFact { fact, secrets } =
        create_account("bob", Policy::default(), &device, &recovery, &[], &mut world.rng)
            .expect("a good name");
    let (account, keys) = world.keys(ada);
    let whole = SignUp { fact, secrets, invitation: None };
    let mut halfway = whole.clone();
    halfway.secrets.seals.pop();
    assert!(world.ask(1, account, &keys, Request::SignUp(halfway.into())).is_err());

    let (bob, _) = world.sign_up("bob");
    let late = world.ask(1, account, &keys, Request::SignUp(whole.into()));
    assert_eq!(late, Err(Denial::NameTaken.into()));
    let owner: AccountId = world.keys(bob).0;
    assert_eq!(ask_as(&mut world, ada, Request::FindName("bob".into())), Answer::Account(owner));
    world.call(ada, Command::Contact { name: "bob".into() }).expect("the account exists");
}

#[test]
fn a_fact_too_large_for_contacts_to_fetch_is_refused() {
    let (mut world, [ada]) = people(4);
    let (account, keys) = world.keys(ada);
    let FullFact { fact, secrets } =
        pen(&mut world, ada, keys.clone())(&mut world, Change::EpochRotated);
    // The version and the account, then 2,048 parents in place of the one.
    let (head, tail) = (&fact.bytes()[..33], &fact.bytes()[33 + 1 + 32..]);
    let parents = (0..2048u128).flat_map(|n| [[0; 16], n.to_be_bytes()]).flatten();
    let bytes = [head, &[0x80, 0x10], &parents.collect::<Vec<_>>(), tail].concat();
    let fact = lanternpost_identity::Fact::sign_bytes(bytes, &keys).expect("it parses");
    let answer = world.ask(1, account, &keys, submission(FullFact { fact, secrets }));
    assert!(matches!(answer, Err(Failure::Denied(Denial::TooLarge { .. }))), "{answer:?}");
}

#[test]
fn a_member_that_takes_the_turn_to_write_the_key_and_never_does_stops_no_one() {
    use lanternpost_wire::{Stale, StaleReason};

    let (mut world, [ada, bob]) = people(5);
    let others: Vec<_> = (0..16).map(|number| format!("guest{number}")).collect();
    others.iter().for_each(|name| _ = world.sign_up(name));
    let names: Vec<_> = others.iter().map(String::as_str).chain(["bob"]).collect();
    let chat = world.create_group(ada, "club", &names);
    world.say(ada, "club", "before");
    world.sync(bob);
    world.chat(bob, ChatCommand::LeaveGroup(chat.into()));
    world.filter(|_, frame| {
        if let Frame::Down(FromNode::Answer { result: Ok(Answer::Stale(stale)), .. }, _) = frame
            && let Stale { reason: reason @ StaleReason::Roster(_), .. } = stale
        {
            *reason = StaleReason::Wait { retry_ms: 50 };
        }
        Verdict::Pass
    });
    world.say(ada, "club", "after");
}

#[test]
fn two_members_that_answer_with_junk_do_not_keep_a_key_spoiled() {
    let (mut world, [ada, bob, cyd, dee], _) = club(6);
    let (victim, mut rng) = (world.keys(cyd).0, world.rng.clone());
    world.set_online(dee, false);
    world.filter(move |who, frame| {
        if let Frame::Up(call) = frame
            && let Request::Append(append) = &mut call.request
            && [ada, bob].contains(&who)
        {
            let seals = append.seals.iter_mut().filter(|(account, _)| *account == victim);
            seals.for_each(|(_, seal)| *seal = lanternpost_crypto::Seal::junk(&mut rng));
        }
        Verdict::Pass
    });
    world.change(&[ada], Command::Rotate);
    world.say(ada, "club", "spoiled");
    // The honest member never sees a request before the junk that follows it.
    world.run_for(20_000);
    world.set_online(dee, true);
    world.run_for(2_000);
    assert_eq!(world.texts(cyd, "club"), ["spoiled"]);
}

/// The admin's phone adds cyd, and is removed by a laptop that sleeps before it has written the chain end.
/// Bob is switched off meanwhile if he `sleeps`, and then hears of the removal first.
fn unfinished_removal(sleeps: bool) -> (World, [Who; 3]) {
    let (mut world, [phone, bob], chat) = club(7);
    let laptop = world.link(&[phone]);
    let (cyd, _) = world.sign_up("cyd");
    world.crash(cyd);
    if sleeps {
        world.crash(bob);
    }
    world.chat(phone, add(chat, "cyd"));
    on_appends(&mut world, laptop, Verdict::Drop, |_| true);
    let removal = Command::Remove(vec![world.keys(phone).1.id()]);
    world.change(&[laptop], removal);
    world.crash(laptop);
    if sleeps {
        world.rebuild(bob);
    }
    (world, [phone, bob, cyd])
}

#[test]
fn a_group_can_send_while_the_removal_of_its_admins_device_is_unfinished() {
    for restarts in [false, true] {
        let (mut world, [phone, bob, cyd]) = unfinished_removal(false);
        if restarts {
            world.stop(bob);
            world.restart(bob);
        }
        world.say(bob, "club", "still here");
        world.restart(cyd);
        world.run_for(2_000);
        world.say(cyd, "club", "so am I");
        assert_eq!(world.texts(cyd, "club"), ["still here", "so am I"]);
        assert!(world.shown(phone).is_empty());
    }
}

#[test]
#[should_panic(expected = "its removal has not finished")]
fn limit_a_member_that_heard_of_an_unfinished_removal_before_its_devices_change_can_send() {
    let (mut world, [_, bob, _]) = unfinished_removal(true);
    world.say(bob, "club", "still here");
}

#[test]
fn a_member_ends_the_wait_for_an_unfinished_removal_by_vouching_for_all_whom_it_added() {
    let (mut world, [phone, bob, cyd]) = unfinished_removal(true);
    let refused = world.send(bob, "club", "too early");
    assert!(
        matches!(&refused.status, SendStatus::Refused(why) if why.contains("cyd") && why.contains("vouch"))
    );
    let vouch = |name: &str| {
        let people = vec![lanternpost_client::Person::Name(name.into())];
        Command::Chat(ChatCommand::Vouch { chat: refused.chat.into(), people })
    };
    assert!(world.call(bob, vouch("ada")).is_err_and(|why| why.to_string().contains("cyd")));
    world.call(bob, vouch("cyd")).expect("it is saved");
    world.rebuild(bob);
    world.say(bob, "club", "still here");
    world.restart(cyd);
    world.say(cyd, "club", "so am I");
    assert_eq!(world.texts(cyd, "club"), ["still here", "so am I"]);
    assert!(world.shown(phone).is_empty());
}

/// So a wait for the chain end would not keep a lying store from having such a change built on.
#[test]
fn a_device_can_be_made_to_build_on_a_change_that_it_has_verified_with_no_send_of_its_own() {
    let (mut world, [ada, bob], chat) = club(13);
    // Any member may replace a spoiled key, so the others are away.
    let cyd = world.sign_up("cyd").0;
    world.crash(cyd);
    let mut rng = world.rng.clone();
    on_appends(&mut world, ada, Verdict::Pass, move |append| {
        append.seals.iter_mut().for_each(|it| it.1 = lanternpost_crypto::Seal::junk(&mut rng));
        true
    });
    world.chat(ada, add(chat, "cyd"));
    world.say(ada, "club", "spoiled");
    world.crash(ada);
    world.run_for(2_000);
    let device = world.keys(bob).1.id();
    let builds = |it: &Stored| {
        it.entry.device == device && matches!(&it.entry.body, Body::Key(it) if it.roster.len() == 3)
    };
    assert!(log(&mut world, bob, chat).iter().any(builds));
}

#[test]
fn a_member_that_rotates_without_pause_holds_back_no_message() {
    assert_outrun_by_no_change(8, |_, _| Command::Rotate);
}

#[test]
fn a_member_that_replaces_devices_without_pause_holds_back_no_message() {
    assert_outrun_by_no_change(24, link_or_remove);
}

fn link_or_remove(world: &mut World, bob: Who) -> Command {
    let own = world.keys(bob).1.id();
    let members = world.status(bob).members;
    match members.iter().find(|it| **it != own) {
        Some(other) => Command::Remove(vec![*other]),
        None => {
            let (device, code) = world.offer("bob");
            world.crash(device);
            Command::Approve { code }
        }
    }
}

#[test]
fn a_member_that_changes_just_slowly_enough_to_meet_no_pause_holds_back_no_distant_sender() {
    let attacks: [fn(&mut World, Who) -> Command; 2] = [|_, _| Command::Rotate, link_or_remove];
    for (next, round_trip_ms) in
        attacks.into_iter().flat_map(|it| [150, 300, 500].map(|ms| (it, ms)))
    {
        let (mut world, [ada, bob], _) = club(round_trip_ms);
        world.set_round_trip(ada, round_trip_ms);
        let (mut sends, mut change) = (Vec::new(), world.start(bob, Command::Rotate));
        for nth in 0..100 {
            let due_ms = world.now_ms() + 510;
            if world.reply(change).is_some() {
                let command = next(&mut world, bob);
                change = world.start(bob, command);
            }
            if nth % 20 == 5 {
                sends.push(world.start_send(ada, "club", "hello"));
            }
            world.run_for(due_ms.saturating_sub(world.now_ms()));
        }
        for send in sends {
            assert_eq!(world.finish_send(send).status, SendStatus::Saved, "at {round_trip_ms} ms");
        }
    }
}

/// Each of ada's entries is on its way for 400 ms, in which the next member rotates.
#[test]
fn many_members_who_rotate_in_turn_hold_back_no_message() {
    let (mut world, [ada]) = people(8);
    let names = Vec::from_iter((0..8).map(|nth| format!("member{nth}")));
    let members = Vec::from_iter(names.iter().map(|name| world.sign_up(name).0));
    world.create_group(ada, "club", &Vec::from_iter(names.iter().map(String::as_str)));
    on_appends(&mut world, ada, Verdict::Hold, |_| true);
    let send = world.start_send(ada, "club", "hello");
    for &who in members.iter().cycle().take(30) {
        on_appends(&mut world, ada, Verdict::Hold, |_| true);
        world.start(who, Command::Rotate);
        world.run_for(400);
        world.release();
    }
    assert_eq!(world.finish_send(send).status, SendStatus::Saved, "the send has been outrun");
}

/// Bob makes one change after another. Each of ada's entries is on its way until a change has
/// made it stale, or for 500 ms.
fn assert_outrun_by_no_change(seed: u64, next: fn(&mut World, Who) -> Command) {
    let (mut world, [ada, bob], _) = club(seed);
    let mut change = world.start(bob, Command::Rotate);
    for text in ["one", "two", "three"] {
        let send = world.start_send(ada, "club", text);
        let sent = loop {
            if let Some(reply) = world.reply(send) {
                break reply;
            }
            on_appends(&mut world, ada, Verdict::Hold, |_| true);
            let (until_ms, mut changes) = (world.now_ms() + 500, 0);
            while changes < 2 && world.now_ms() < until_ms {
                world.run_for(20);
                if let Some(reply) = world.reply(change) {
                    reply.expect("no change is refused");
                    let command = next(&mut world, bob);
                    (change, changes) = (world.start(bob, command), changes + 1);
                }
            }
            world.release();
            world.run_for(1);
        };
        let Ok(lanternpost_client::Reply::Chat(lanternpost_client::ChatReply::Sent(sent))) = sent
        else {
            panic!("{sent:?}")
        };
        assert_eq!(sent.status, SendStatus::Saved, "the send is saved");
    }
    assert_eq!(world.texts(bob, "club"), ["one", "two", "three"]);
}

#[test]
fn a_member_that_asks_for_a_key_without_pause_gets_few_answers() {
    let (mut world, [ada, bob], chat) = club(9);
    world.say(bob, "club", "hello");
    for _ in 0..60 {
        let before = log(&mut world, ada, chat);
        let ask = |entry: &Entry| Body::KeyRequest { generation: 1, epoch: entry.epoch };
        let request = forge(&mut world, bob, &before, ask);
        save(&mut world, bob, request);
        world.run_for(1_000);
    }
    let is_answer = |it: &&Stored| matches!(it.entry.body, Body::KeyRepair { .. });
    let answers = log(&mut world, ada, chat).iter().filter(is_answer).count();
    assert!((2..=5).contains(&answers), "{answers} answers, each at its author's cost");
}

#[test]
fn a_strangers_requests_for_keys_that_do_not_exist_are_not_kept() {
    use lanternpost_client::{Direction, Space, Storage};
    use std::ops::Bound::Unbounded;

    let (mut world, [ada, bob]) = people(10);
    let chat = world.say(bob, "@ada", "hello").chat;
    world.sync(ada);
    world.set_online(ada, false);
    let mut entries = log(&mut world, bob, chat);
    for number in 0..200 {
        let request = forge(&mut world, bob, &entries, |entry| Body::GroupKeyRequest {
            group: ChatId([number; 16]),
            generation: 1,
            epoch: entry.epoch,
        });
        entries.push(request.clone());
        save(&mut world, bob, request);
    }
    // Requests wait until the backlog is read, and this one never ends.
    world.filter(move |who, frame| match frame {
        Frame::Down(FromNode::Answer { result: Ok(Answer::Page(page)), .. }, _) if who == ada => {
            page.entries.retain(|it| it.seq <= 150);
            page.until = page.until.min(150);
            if page.entries.is_empty() { Verdict::Drop } else { Verdict::Pass }
        }
        _ => Verdict::Pass,
    });
    let rows = |world: &mut World| {
        let all = (Unbounded, Unbounded);
        world.storage(ada).scan(Space::Cache, all, Direction::Forward, 10_000).unwrap().len()
    };
    let before = rows(&mut world);
    world.set_online(ada, true);
    world.run_for(3_000);
    let kept = rows(&mut world).saturating_sub(before);
    assert!(kept < 20, "{kept} rows were kept");
}

/// Bob goes, and ada sees it. Returns a message that he signs afterwards, at the place of his going.
fn sign_after_going(is_removed: bool, rekeys: bool) -> (World, Who, Stored) {
    let (mut world, [ada, bob], chat) = club(11);
    world.say(bob, "club", "hello");
    let before = log(&mut world, ada, chat);
    let late = seal(&mut world, bob, &before, Some(b"\x01\0late"));
    if is_removed {
        world.chat(ada, remove(chat, "bob"));
    } else {
        // From another device, so that the first one's chain is still open.
        let tablet = world.link(&[bob]);
        world.chat(tablet, ChatCommand::LeaveGroup(chat.into()));
    }
    world.set_online(bob, false);
    if rekeys {
        world.say(ada, "club", "he has gone");
    }
    world.sync(ada);
    (world, ada, late)
}

#[test]
fn a_store_that_lies_cannot_let_a_past_member_post_to_a_device_that_has_seen_it_go() {
    for (is_removed, rekeys) in [(true, false), (true, true), (false, false), (false, true)] {
        for later in 0..4 {
            let (mut world, ada, late) = sign_after_going(is_removed, rekeys);
            let shown = world.shown(ada);
            push(&mut world, ada, &Stored { seq: late.seq + later, ..late });
            assert_eq!(world.shown(ada), shown, "a past member has posted");
        }
    }
}

/// What a rebuilt device shows, if the store puts that message `later` places after bob's going.
fn history_with_a_late_message(later: u64) -> Vec<String> {
    let (mut world, ada, late) = sign_after_going(true, true);
    let late = Stored { seq: late.seq + later, ..late };
    world.filter(move |_, frame| {
        if let Some(entries) = fetched(frame)
            && let Some(at) = entries.iter().position(|it| it.seq == late.seq)
        {
            entries.insert(at, late.clone());
        }
        Verdict::Pass
    });
    world.rebuild(ada);
    world.run_for(5_000);
    world.texts(ada, "club")
}

#[test]
fn a_store_that_lies_cannot_put_a_past_members_message_after_its_going_in_history() {
    assert_eq!(history_with_a_late_message(1), ["hello", "he has gone"]);
}

#[test]
#[should_panic(expected = "a past member has posted")]
fn limit_a_store_that_lies_cannot_date_a_past_members_message_back_for_a_later_reader() {
    let texts = history_with_a_late_message(0);
    assert!(!texts.contains(&"late".to_owned()), "a past member has posted");
}

/// Until it gets the removal, the reader has the very bytes of a log from which bob never went.
#[test]
#[should_panic(expected = "a past member has posted")]
fn limit_a_store_that_withholds_a_removal_cannot_let_the_removed_member_post() {
    let (mut world, [ada, bob, cyd], chat) = club(11);
    world.say(bob, "club", "hello");
    world.sync(cyd);
    let before = log(&mut world, ada, chat);
    let late = seal(&mut world, bob, &before, Some(b"\x01\0late"));
    withhold(&mut world, cyd, move |it| it.seq >= late.seq);
    world.chat(ada, remove(chat, "bob"));
    push(&mut world, cyd, &late);
    assert_eq!(world.shown(cyd), ["hello"], "a past member has posted");
}

#[test]
fn a_message_that_overtakes_its_authors_removal_is_in_a_later_readers_history() {
    let (mut world, [ada, bob], chat) = club(11);
    world.say(bob, "club", "hello");
    world.sync(ada);
    on_appends(&mut world, ada, Verdict::Hold, |_| true);
    let removal = world.start(ada, Command::Chat(remove(chat, "bob")));
    world.run_for(200);
    world.say(bob, "club", "just in time");
    world.release();
    world.finish(removal).expect("bob is removed");
    world.rebuild(ada);
    world.run_for(5_000);
    assert_eq!(world.texts(ada, "club"), ["hello", "just in time"]);
}

#[test]
fn a_removed_devices_later_version_stops_an_account_no_longer_than_the_store_lies() {
    let (mut world, [ada, bob], chat) = club(12);
    let phone = world.link(&[ada]);
    let ((account, keys), epoch) = (world.keys(phone), journal(&mut world, ada).heads());
    world.remove(&[ada], phone);
    let bytes = lanternpost_wire::to_bytes(&(2u8, account, epoch, keys.id(), "anything"));
    let later = lanternpost_identity::Fact::sign_bytes(bytes, &keys).expect("it parses");
    let own_keys = world.keys(ada).1;
    let rotation = pen(&mut world, ada, own_keys)(&mut world, Change::EpochRotated);
    world.filter(move |_, frame| {
        if let Frame::Down(FromNode::Answer { result: Ok(Answer::Facts(page)), .. }, _) = frame {
            page.facts.push(later.clone());
            page.next += 1;
        }
        Verdict::Pass
    });
    ask_as(&mut world, ada, submission(rotation));
    world.run_for(1_000);
    let entries = log(&mut world, bob, chat).len();
    for who in [bob, ada] {
        let status = world.send(who, "club", "hello").status;
        assert_eq!(status, SendStatus::Refused(lanternpost_client::Error::Upgrade.to_string()));
    }
    world.run_for(10_000);
    assert_eq!(log(&mut world, bob, chat).len(), entries);

    world.filter(|_, _| Verdict::Pass);
    for who in [bob, ada] {
        world.say(who, "club", "the store is honest again");
    }
    assert_eq!(world.texts(bob, "club"), ["the store is honest again"; 2]);
    assert_eq!(world.change(&[ada], Command::Rotate), lanternpost_client::ChangeStatus::Done);
}

/// Bob's messages wait behind one that cyd can't get yet, while she reads of his going.
#[test]
fn a_message_that_waits_is_shown_although_its_author_has_gone_meanwhile() {
    for case in 0..16 {
        let [is_removed, rekeys, restarts, returns] = [1, 2, 4, 8].map(|bit| case & bit > 0);
        let (mut world, [ada, bob, cyd], chat) = club(70 + case);
        let tablet = world.link(&[bob]);
        let other = world.create_group(ada, "other", &["bob", "cyd"]);
        [bob, cyd, tablet].into_iter().for_each(|who| world.sync(who));
        world.filter(move |who, frame| match frame {
            Frame::Down(FromNode::Notice(Notice::Entry(it)), _) if it.entry.chat == other => {
                if who == cyd { Verdict::Hold } else { Verdict::Pass }
            }
            Frame::Down(_, Some(Request::ChangesSince { .. })) if who == cyd => Verdict::Hold,
            Frame::Down(_, Some(Request::Read(it))) if who == cyd && it.chat == other => {
                Verdict::Hold
            }
            _ => Verdict::Pass,
        });
        world.say(bob, "other", "first");
        world.say(bob, "club", "second");
        world.sync(tablet);
        match is_removed {
            true => world.chat(ada, remove(chat, "bob")),
            false => world.chat(tablet, ChatCommand::LeaveGroup(chat.into())),
        };
        if rekeys {
            world.say(ada, "club", "he has gone");
        }
        if returns {
            world.chat(ada, add(chat, "bob"));
            world.sync(bob);
            world.say(bob, "club", "back");
        }
        world.run_for(1_000);
        assert!(!world.shown(cyd).contains(&"second".into()), "case {case}");
        if restarts {
            world.stop(cyd);
            world.restart(cyd);
            world.run_for(1_000);
        }
        world.release();
        let texts = world.texts(cyd, "club");
        assert!(texts.contains(&"second".into()), "case {case}");
        assert_eq!(texts.contains(&"back".into()), returns, "case {case}");
    }
}

#[test]
#[should_panic(expected = "its reader goes on without a saved setting")]
fn limit_a_store_that_withholds_part_of_the_own_chat_cannot_hide_a_block() {
    let (mut world, [ada]) = people(14);
    let tablet = world.link(&[ada]);
    world.say(ada, "@ada", "first");
    world.sync(tablet);
    world.crash(tablet);
    let block = world.say(ada, "@ada", "a setting").id;
    world.say(ada, "@ada", "last");
    withhold(&mut world, tablet, move |stored| stored.entry.id == block);
    world.restart(tablet);
    world.run_for(5_000);
    let read = world.chat(tablet, ChatCommand::ReadOwnChat { anew: true });
    let lanternpost_client::ChatReply::OwnChat(read) = read else { panic!("no own chat") };
    assert!(!read.is_current && !read.is_held, "its reader goes on without a saved setting");
}

#[test]
fn no_device_ends_the_chain_of_a_member_because_the_store_asks() {
    let (mut world, [phone, bob], chat) = club(62);
    let laptop = world.link(&[phone]);
    let old = world.link(&[phone, laptop]);
    [laptop, old].into_iter().for_each(|who| drop(world.say(who, "club", "hello")));
    let member = world.keys(laptop).1.id();
    let (mut lies, signed) = (5, std::rc::Rc::new(std::cell::Cell::new(false)));
    let has_signed = signed.clone();
    world.filter(move |_, frame| {
        match frame {
            Frame::Down(FromNode::Answer { result: Ok(Answer::Removal(it)), .. }, _) => {
                if let Some(&cut) = it.cuts.first().filter(|_| lies > 0) {
                    lies -= 1;
                    it.cuts.push(lanternpost_wire::MissingChainEnd { device: member, ..cut });
                }
            }
            Frame::Up(lanternpost_wire::Call { request: Request::Append(it), .. }) => {
                if matches!(it.entry.body, Body::ChainEnd { device, .. } if device == member) {
                    signed.set(true);
                }
            }
            _ => {}
        }
        Verdict::Pass
    });
    world.remove(&[phone, laptop], old);
    world.run_for(1_000);
    assert!(!has_signed.get());
    let ends = log(&mut world, bob, chat).into_iter();
    assert_eq!(ends.filter(|it| matches!(it.entry.body, Body::ChainEnd { .. })).count(), 1);
}
