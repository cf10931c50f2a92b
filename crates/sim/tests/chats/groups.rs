//! Members come and go, and each reads exactly its own time in the group (S5).

use lanternpost_client::{ChatReply, Command, Error, Reply, Sent};

use super::*;

#[test]
fn a_member_reads_from_each_joining_to_each_leaving_on_any_device() {
    let (mut world, [ada, bob], chat) = club(1);
    let (cyd, _) = world.sign_up("cyd");
    world.say(bob, "club", "out 1");
    world.chat(ada, add(chat, "cyd"));
    world.say(bob, "club", "in 1");
    world.chat(ada, remove(chat, "cyd"));
    world.say(bob, "club", "out 2");
    assert!(matches!(world.send(cyd, "club", "no").status, SendStatus::Refused(_)));
    world.chat(ada, add(chat, "cyd"));
    world.say(bob, "club", "in 2");
    world.say(cyd, "club", "bye");
    world.chat(cyd, ChatCommand::LeaveGroup(ChatRef::Id(chat)));
    world.say(bob, "club", "out 3");
    let laptop = world.link(&[cyd]);
    for who in [cyd, laptop] {
        assert_eq!(world.texts(who, "club"), ["in 1", "in 2", "bye"]);
    }
    assert_eq!(world.shown(laptop), [""; 0]);
    assert_eq!(world.texts(ada, "club").len(), 6);
}

#[test]
fn everyone_agrees_whether_a_message_came_before_a_join() {
    let mut orders = std::collections::BTreeSet::new();
    for head_start_ms in (0..60).step_by(2) {
        let (mut world, [ada, bob], chat) = club(2);
        let (cyd, _) = world.sign_up("cyd");
        let adding = world.start(ada, Command::Chat(add(chat, "cyd")));
        world.run_for(head_start_ms);
        world.say(bob, "club", "racing");
        world.finish(adding).expect("cyd is added");
        let is_after = matches!(log(&mut world, ada, chat)[2].entry.body, Body::Message { .. });
        assert_eq!(world.texts(ada, "club"), ["racing"]);
        assert_eq!(world.texts(cyd, "club"), ["racing"][..usize::from(is_after)]);
        orders.insert(is_after);
    }
    assert_eq!(orders.len(), 2);
}

#[test]
fn the_longest_standing_member_succeeds_the_last_admin() {
    let (mut world, [ada, bob, cyd], chat) = club(3);
    world.sign_up("dee");
    assert!(matches!(world.call(bob, Command::Chat(add(chat, "dee"))), Err(Error::Refused(_))));
    // Bob does not hear of the leaving before he acts on it.
    world.set_online(bob, false);
    world.chat(ada, ChatCommand::LeaveGroup(ChatRef::Id(chat)));
    world.set_online(bob, true);
    world.chat(bob, add(chat, "dee"));
    world.sync(cyd);
    let ChatReply::Info(info) = world.chat(cyd, ChatCommand::Info(ChatRef::Id(chat))) else {
        panic!("no info")
    };
    assert_eq!(info.title, "club");
    assert_eq!(
        info.members.iter().map(|member| member.admin).collect::<Vec<_>>(),
        [true, false, false]
    );
}

#[test]
fn in_a_large_group_one_sender_writes_the_new_key_record() {
    let (mut world, [ada]) = people(4);
    let names: Vec<_> = (0..40).map(|number| format!("member{number}")).collect();
    let members: Vec<_> = names.iter().map(|name| world.sign_up(name).0).collect();
    let chat =
        world.create_group(ada, "crowd", &names.iter().map(String::as_str).collect::<Vec<_>>());
    world.chat(members[0], ChatCommand::LeaveGroup(ChatRef::Id(chat)));
    world.run_for(100);
    let records = std::rc::Rc::new(std::cell::Cell::new(0));
    let count = records.clone();
    world.filter(move |_, frame| {
        if let Frame::Up(lanternpost_wire::Call { request: Request::Append(append), .. }) = frame {
            count.set(count.get() + usize::from(matches!(append.entry.body, Body::Key(_))));
        }
        Verdict::Pass
    });
    let tickets: Vec<_> =
        members[1..].iter().map(|&who| world.start_send(who, "crowd", "hi")).collect();
    for ticket in tickets {
        assert_eq!(world.finish_send(ticket).status, SendStatus::Saved);
    }
    assert_eq!(records.get(), 1);
    assert_eq!(world.texts(ada, "crowd"), ["hi"; 39]);
}

fn send_by_title(world: &mut World, who: Who, title: &str) -> Result<Sent, Error> {
    let (chat, content) = (ChatRef::Title(title.into()), "by title".into());
    match world.call(who, Command::Chat(ChatCommand::Send { chat, content, key: None }))? {
        Reply::Chat(ChatReply::Sent(sent)) => Ok(sent),
        other => panic!("not the reply to a send: {other:?}"),
    }
}

fn title_leads_to(world: &mut World, who: Who, title: &str) -> Result<ChatId, Error> {
    send_by_title(world, who, title).map(|sent| sent.chat)
}

#[test]
fn a_strangers_group_cannot_capture_a_title() {
    let (mut world, [ada, _], chat) = club(5);
    let (cyd, _) = world.sign_up("cyd");
    let twin = world.create_group(cyd, "Club", &["ada"]);
    world.sync(ada);
    assert_eq!(title_leads_to(&mut world, ada, "Club"), Ok(chat));

    world.chat(ada, ChatCommand::LeaveGroup(ChatRef::Id(chat)));
    world.sync(ada);
    let sent = send_by_title(&mut world, ada, "Club").expect("it has the title still");
    assert!(sent.chat == chat && !sent.is_worth_repeating() && sent.status != SendStatus::Saved);
    assert!(world.texts(cyd, &twin.to_string()).is_empty());
}

#[test]
fn a_title_writes_only_to_a_group_that_has_been_accepted() {
    let (mut world, [ada, bob, cyd], chat) = club(7);
    world.sign_up("dee");
    // Bob is now the admin of a group that he never asked for.
    world.chat(ada, ChatCommand::LeaveGroup(ChatRef::Id(chat)));
    let (title, dee) = (ChatRef::Title("club".into()), vec![Person::Name("dee".into())]);
    let add = ChatCommand::AddToGroup { chat: title.clone(), people: dee };
    let is_unaccepted = |error: Error| error.to_string().contains(&format!("its id: {chat}"));
    for who in [bob, cyd] {
        assert!(world.texts(who, "club").is_empty());
        assert!(send_by_title(&mut world, who, "club").is_err_and(is_unaccepted));
    }
    for command in [add, ChatCommand::Open(title)] {
        assert!(world.call(bob, Command::Chat(command)).is_err_and(is_unaccepted));
    }

    world.call(bob, Command::Accept(chat)).expect("it is accepted");
    world.rebuild(bob);
    assert_eq!(title_leads_to(&mut world, bob, "club"), Ok(chat));
    // A new device waits to learn that its account has written there.
    let tablet = world.link(&[bob]);
    world.filter(|_, frame| match frame {
        Frame::Down(_, Some(Request::Read(Read { filter: Filter::All, .. }))) => Verdict::Hold,
        frame @ Frame::Down(_, Some(Request::ChangesSince { .. })) => {
            fetched(frame).into_iter().for_each(Vec::clear);
            Verdict::Pass
        }
        _ => Verdict::Pass,
    });
    world.rebuild(tablet);
    world.chat(tablet, ChatCommand::Open(ChatRef::Id(chat)));
    let send = world.start_send(tablet, "CLUB", "once it has read on");
    world.run_for(200);
    world.release();
    assert_eq!(world.finish_send(send).chat, chat);

    let twin = world.create_group(ada, "Club", &["bob", "cyd"]);
    world.call(bob, Command::Accept(twin)).expect("it is accepted");
    world.sync(bob);
    let unclear = send_by_title(&mut world, bob, "club");
    assert!(unclear.is_err_and(|error| error.to_string().contains("several groups")));
}

#[test]
fn a_store_that_claims_a_restore_cannot_put_a_stranger_in_a_group() {
    let (mut world, [ada, bob], chat) = club(6);
    let (cyd, _) = world.sign_up("cyd");
    let real = log(&mut world, ada, chat).remove(0);
    let Body::Key(mut record) = real.entry.body.clone() else { panic!("no record") };
    let ((account, keys), epoch) = (world.keys(cyd), journal(&mut world, cyd).heads()[0]);
    record.roster[0] = lanternpost_wire::RosterEntry { account, epoch, admin: true };
    (record.generation, record.added) = (2, vec![record.roster[1].account]);
    record.heads.clear();
    let mut entry = Entry {
        account,
        device: keys.id(),
        epoch,
        body: Body::Key(record),
        ..(*real.entry).clone()
    };
    entry.sign(keys.signing());
    let invitation = Stored { entry: entry.into(), ..real };
    let mut fork = false_fork();
    world.filter(move |who, frame| {
        match frame {
            Frame::Up(call) => {
                assert!(call.request.append().is_none(), "bob sent something")
            }
            Frame::Down(FromNode::Answer { result: Ok(answer), .. }, _) if who == bob => {
                fork(answer);
                match answer {
                    Answer::Welcome(welcome) => welcome.era += 1,
                    Answer::Page(page) => page.entries = vec![invitation.clone()],
                    _ => {}
                }
            }
            Frame::Down(..) => {}
        }
        Verdict::Pass
    });
    world.restart(bob);
    world.run_for(1_000);
    assert!(matches!(world.send(bob, &chat.to_string(), "secret").status, SendStatus::Refused(_)));
}

#[test]
fn a_journal_that_a_gateway_shares_does_not_hide_a_newer_fact() {
    let mut world = World::new(7, 1);
    let [ada, bob, cyd] = ["ada", "bob", "cyd"].map(|name| world.sign_up(name).0);
    world.say(bob, "@ada", "the gateway now holds her journal");
    world.change(&[ada], Command::Rotate);
    let began_ms = world.now_ms();
    world.say(ada, "@cyd", "under the new epoch");
    assert_eq!(world.texts(cyd, "@ada"), ["under the new epoch"]);
    assert!(world.now_ms() - began_ms < 200);
}

#[test]
fn a_title_that_a_newer_group_shares_sends_nothing_from_a_device_that_has_just_started() {
    let (mut world, [phone, bob], _) = club(40);
    let laptop = world.link(&[phone]);
    world.sync(laptop);
    world.stop(laptop);
    world.sign_up("cyd");
    world.create_group(phone, "club", &["cyd"]);
    world.restart(laptop);
    // The script would put the first group's id in place of its exact title.
    let ticket = world.start_send(laptop, "Club", "not for bob");
    let error = world.finish(ticket).err();
    assert!(world.texts(bob, "club").is_empty());
    assert!(error.is_some_and(|error| error.to_string().contains("several groups")));
}

#[test]
fn a_leaving_can_be_repeated_but_a_removed_account_is_told_that_it_is_out() {
    let (mut world, [ada, bob, cyd], chat) = club(41);
    let leave = || ChatCommand::LeaveGroup(chat.into());
    let laptop = world.link(&[bob]);
    for _ in 0..3 {
        world.sync(bob);
        world.chat(bob, leave());
        world.crash(bob);
        world.restart(bob);
    }
    world.sync(laptop);
    assert!(world.call(laptop, lanternpost_client::Command::Chat(leave())).is_err());
    world.chat(ada, remove(chat, "cyd"));
    world.sync(cyd);
    assert!(world.call(cyd, lanternpost_client::Command::Chat(leave())).is_err());
}

#[test]
fn a_running_device_finds_a_group_that_was_made_while_its_connection_was_dead() {
    for (seed, is_outage) in (41..45).flat_map(|seed| [(seed, false), (seed, true)]) {
        let (mut world, [phone, _], _) = club(seed);
        let laptop = world.link(&[phone]);
        world.sign_up("cyd");
        world.sync(laptop);
        world.drop_silently(laptop);
        world.create_group(phone, "club", &["cyd"]);
        for node in world.node_ids().into_iter().filter(|_| is_outage) {
            world.kill_node(node);
            world.after(1_000, move |world| world.start_node(node));
        }
        world.chat(laptop, ChatCommand::FindGroups);
        let ChatReply::Chats(all) = world.chat(laptop, ChatCommand::List) else { panic!() };
        assert_eq!(all.iter().filter(|it| it.title == "club").count(), 2, "seed {seed}");
    }
}

#[test]
fn a_title_that_a_newer_group_shares_sends_nothing_while_that_ones_shard_is_down() {
    assert_namesake_counts(|world, phone| {
        let laptop = world.link(&[phone]);
        world.stop(laptop);
        (laptop, world.create_group(phone, "club", &["cyd"]))
    });
}

#[test]
fn a_namesake_is_made_only_once_its_note_is_saved() {
    for is_answered in [true, false] {
        let (mut world, [ada, _, cyd]) = people(49);
        world.create_group(ada, "club", &["bob"]);
        world.link(&[ada]);
        let me = world.keys(ada).0;
        on_appends(&mut world, ada, Verdict::Hold, move |it| {
            it.entry.chat == ChatId::direct(&me, &me)
        });
        let (title, people) = ("club".into(), vec![lanternpost_client::Person::Name("cyd".into())]);
        world.start(ada, Command::Chat(ChatCommand::CreateGroup { title, people }));
        let is_made = |world: &mut World| matches!(world.chat(cyd, ChatCommand::List), lanternpost_client::ChatReply::Chats(all) if !all.is_empty());
        world.run_for(1_000);
        assert!(!is_made(&mut world), "its maker could die with no note saved");
        if is_answered {
            world.release();
        }
        world.run_for(if is_answered { 300 } else { 30_000 });
        assert_eq!(is_made(&mut world), is_answered);
    }
}

#[test]
fn a_namesake_that_an_only_device_has_made_counts_on_a_later_one() {
    assert_namesake_counts(|world, phone| {
        let newer = world.create_group(phone, "club", &["cyd"]);
        world.filter(move |who, frame| {
            if let Frame::Down(FromNode::Answer { result: Ok(Answer::ChangesSince(moved)), .. }, _) = frame
                && who != phone
            {
                moved.heads.retain(|head| head.chat != newer);
                moved.backlog.retain(|it| it.entry.chat != newer);
            }
            Verdict::Pass
        });
        let laptop = world.link(&[phone]);
        world.sync(laptop);
        world.stop(laptop);
        world.release();
        (laptop, newer)
    });
}

/// `act` makes a second "club", and returns it with a stopped device that has not heard of it.
fn assert_namesake_counts(act: fn(&mut World, Who) -> (Who, ChatId)) {
    use lanternpost_store::Placed;
    const SHARDS: u16 = 16;
    let arrange = |seed| {
        let setup =
            lanternpost_sim::Setup { nodes: 7, shards: SHARDS, replicas: 1, ..<_>::default() };
        let mut world = World::with(seed, setup);
        let [phone, bob, _] = ["ada", "bob", "cyd"].map(|name| world.sign_up(name).0);
        let older = world.create_group(phone, "club", &["bob"]);
        let me = world.keys(phone).0;
        let (laptop, newer) = act(&mut world, phone);
        let down = world.leader(newer.shard(SHARDS)).expect("it has a leader");
        let needed =
            [older.shard(SHARDS), me.shard(SHARDS), ChatId::direct(&me, &me).shard(SHARDS)];
        let is_apart = needed.iter().all(|shard| world.leader(*shard) != Some(down));
        is_apart.then_some((world, [laptop, bob], [older, newer], down))
    };
    let (mut world, [laptop, bob], [older, newer], down) =
        (48..).find_map(arrange).expect("some seed puts the newer group on a node of its own");
    world.kill_node(down);
    world.restart(laptop);
    let ticket = world.start_send(laptop, "Club", "not for bob");
    world.finish(ticket).ok();
    let told = world.chat(laptop, ChatCommand::Namesakes(older));
    assert!(matches!(told, lanternpost_client::ChatReply::Namesakes(all) if all == [newer]));
    world.start_node(down);
    world.run_for(10_000);
    assert!(world.texts(bob, "club").is_empty(), "the text went to the older group");
}

#[test]
fn looking_for_groups_fails_while_the_cluster_is_away() {
    let (mut world, [ada, _], _) = club(45);
    world.sync(ada);
    world.node_ids().into_iter().for_each(|node| world.kill_node(node));
    let found = world.call(ada, Command::Chat(ChatCommand::FindGroups));
    assert_eq!(found.err(), Some(Error::Unreachable));
}

#[test]
fn an_old_leaving_does_not_pass_for_one_that_follows_a_lost_joining() {
    use lanternpost_client::Command;
    // Nothing announces a rollback, so a leaving that is still unconfirmed is then resumed.
    for (is_restore, is_confirmed, is_same_device) in [
        (true, true, true),
        (true, false, true),
        (true, true, false),
        (false, true, true),
        (false, false, false),
    ] {
        let (mut world, [ada, bob], chat) = club(42);
        let tablet = world.link(&[bob]);
        let leave = || ChatCommand::LeaveGroup(chat.into());
        world.chat(bob, leave());
        if is_confirmed {
            world.call(bob, Command::ConfirmGroup(chat)).expect("it is confirmed");
        }
        world.run_for(500);
        [bob, tablet].into_iter().for_each(|who| world.crash(who));
        let (backup, disks) = (world.back_up(), world.copy_disks());
        world.chat(ada, add(chat, "bob"));
        world.run_for(500);
        world.crash(ada);
        match is_restore {
            true => world.restore(&backup),
            false => world.roll_back(disks),
        }
        world.run_for(8_000);
        let who = if is_same_device { bob } else { tablet };
        world.restart(who);
        let left = world.call(who, Command::Confirmed(leave()));
        assert!(left.is_err(), "{is_restore} {is_confirmed} {is_same_device}: {left:?}");
    }
}

#[test]
fn a_title_is_not_given_to_one_group_while_the_accounts_message_in_another_is_unread() {
    let (mut world, [phone, bob], _) = club(46);
    let (laptop, (cyd, _)) = (world.link(&[phone]), world.sign_up("cyd"));
    world.sync(laptop);
    world.stop(laptop);
    let other = world.create_group(cyd, "club", &["ada"]);
    say_all(
        &mut world,
        cyd,
        &other.to_string(),
        &numbered(lanternpost_wire::limits::PAGE_ENTRIES as _),
    );
    world.say(phone, &other.to_string(), "hello");
    // The first page comes, and so the members, but not the rest.
    world.filter(move |who, frame| match frame {
        Frame::Down(_, Some(Request::Read(read)))
            if who == laptop && read.chat == other && read.after > 0 =>
        {
            Verdict::Hold
        }
        _ => Verdict::Pass,
    });
    world.restart(laptop);
    let ticket = world.start_send(laptop, "Club", "not for bob");
    world.run_for(1_000);
    world.filter(|_, _| Verdict::Pass);
    world.release();
    let error = world.finish(ticket).err();
    assert!(world.texts(bob, "club").is_empty());
    assert!(error.is_some_and(|error| error.to_string().contains("several groups")));
}

#[test]
fn a_leaving_can_be_repeated_after_a_kill_at_any_moment() {
    for after_ms in (0..60).step_by(3) {
        let (mut world, [_, bob], chat) = club(43);
        let leave = || ChatCommand::LeaveGroup(chat.into());
        world.sync(bob);
        world.start(bob, lanternpost_client::Command::Chat(leave()));
        world.run_for(after_ms);
        world.crash(bob);
        world.run_for(1_000);
        world.restart(bob);
        world.chat(bob, leave());
    }
}

#[test]
fn a_creation_that_is_repeated_under_its_nonce_makes_one_group_however_far_the_first_got() {
    for crash_ms in (0..120).step_by(4).chain([1_000]) {
        let (mut world, [ada, bob]) = people(7);
        let people = vec![Person::Name("bob".into())];
        let create = ChatCommand::CreateGroupOnce { title: "club".into(), people, nonce: [7; 16] };
        world.start(ada, Command::Chat(create.clone()));
        world.run_for(crash_ms);
        world.crash(ada);
        world.restart(ada);
        let ChatReply::Chat(chat) = world.chat(ada, create) else { panic!("no group") };
        world.say(ada, &chat.to_string(), "hello");
        for who in [ada, bob] {
            world.sync(who);
            let ChatReply::Chats(all) = world.chat(who, ChatCommand::List) else {
                panic!("no list")
            };
            let groups = all.iter().filter(|it| it.group).map(|it| (it.chat, &*it.title));
            assert_eq!(Vec::from_iter(groups), [(chat, "club")], "after {crash_ms} ms");
        }
    }
}

#[test]
fn a_member_who_first_reads_a_group_after_a_departure_writes_no_key() {
    for is_closed in [false, true] {
        let (mut world, [ada, bob, cyd]) = people(41);
        world.stop(bob);
        let chat = world.create_group(ada, "club", &["bob", "cyd"]);
        let account = world.keys(cyd).0;
        world.sync(cyd);
        match is_closed {
            true => assert!(world.set_closed(account, "cyd", true)),
            false => drop(world.chat(cyd, ChatCommand::LeaveGroup(chat.into()))),
        }
        let before = log(&mut world, ada, chat).len();
        world.restart(bob);
        world.sync(bob);
        world.run_for(5_000);
        assert_eq!(log(&mut world, ada, chat).len(), before, "{is_closed}");
    }
}
