//! What a node tells those who have no right to know, and how much work one connection can cause.

use std::cell::Cell;
use std::rc::Rc;

use lanternpost_identity::{
    AccountId, Change, DeviceId, FactId, FullFact, HolderKeys, Journal, Keyring, MemoryKv, Policy,
    create_account,
};
use lanternpost_sim::{Frame, Setup, Verdict, Who, World};
use lanternpost_store::Placed;
use lanternpost_wire::{
    Answer, Append, Body, ChatId, ENTRY_VERSION, End, Entry, Failure, Filter, FromNode, Notice,
    OfferId, Read, Request,
};

#[test]
fn a_stranger_gets_the_same_answers_whether_or_not_two_people_have_talked() {
    let mut world = World::new(1, 3);
    let people = ["ada", "bo", "cy", "dee"].map(|name| world.sign_up(name).0);
    world.say(people[0], "@bo", "hello");
    let [ada, bo, cy, _] = people.map(|who| world.keys(who).0);
    let (account, keys) = world.keys(people[3]);
    let mut answers = |chat| {
        let append = |body| {
            let mut entry = Entry {
                version: ENTRY_VERSION,
                original: None,
                chat,
                account,
                device: keys.id(),
                epoch: FactId(account.0),
                n: 1,
                prev: Default::default(),
                id: Default::default(),
                body,
                signature: Default::default(),
            };
            entry.sign(keys.signing());
            let (key_record, seals, hints) = Default::default();
            Request::Append(Append {
                run: None,
                is_quiet: None,
                read_to: None,
                file: None,
                amends: None,
                attempt: 0,
                key_record,
                entry: entry.into(),
                seals,
                hints,
            })
        };
        let (from, filter) = (End::Oldest, Filter::All);
        [
            Request::Open(chat),
            Request::Read(Read {
                chat,
                after: 0,
                until: u64::MAX,
                from,
                filter,
                limit: 1,
                bytes: None,
            }),
            Request::Proof { chat, device: DeviceId::default(), after_n: 0, until: None },
            Request::Check { chat, checkpoints: Vec::new() },
            append(Body::Leave),
            append(Body::Message { generation: 1, ciphertext: vec![0; 60].into() }),
            Request::CancelAttempts { chat, attempt: 1 },
            Request::Accept(chat),
            Request::Open(chat),
        ]
        .map(|request| world.ask(1, account, &keys, request))
    };
    assert_eq!(answers(ChatId::direct(&ada, &bo)), answers(ChatId::direct(&ada, &cy)));
}

/// How many entries a removed phone is pushed, if its node was cut off during the removal.
fn pushed_after_removal(seed: u64) -> usize {
    let mut world = World::new(seed, 3);
    let [laptop, bo] = ["ada", "bo"].map(|name| world.sign_up(name).0);
    let phone = world.link(&[laptop]);
    world.run_for(5_000);

    // The thief stays where it is, and says nothing but pings.
    let pushed = Rc::new(Cell::new(0));
    let count = pushed.clone();
    world.filter(move |who, frame| match frame {
        Frame::Up(call) if who == phone => {
            call.request = Request::Ping;
            Verdict::Pass
        }
        Frame::Down(FromNode::Notice(notice), _) if who == phone => {
            count.set(count.get() + usize::from(matches!(notice, Notice::Entry(_))));
            Verdict::Drop
        }
        _ => Verdict::Pass,
    });
    world.say(bo, "@ada", "before");
    world.run_for(200);
    assert!(pushed.get() > 0, "the phone takes pushes");

    world.partition(&world.nodes_of(phone)[..1]);
    world.remove(&[laptop], phone);
    world.run_for(5_000);
    world.heal();
    world.run_for(5_000);
    pushed.set(0);
    world.say(bo, "@ada", "after");
    world.run_for(1_000);
    pushed.get()
}

#[test]
fn a_removed_device_that_stays_quiet_is_pushed_nothing() {
    assert_eq!([1, 2, 3, 4, 5].map(pushed_after_removal), [0; 5]);
}

/// Has `devices` sign in again at `gateway`, while the `others` are offline and so don't follow.
fn move_to(world: &mut World, devices: [Who; 2], gateway: u16, others: [Who; 2]) {
    others.into_iter().for_each(|who| world.set_online(who, false));
    let nodes = world.node_ids();
    nodes.iter().for_each(|node| world.set_reachable(*node, *node == gateway));
    devices.into_iter().for_each(|who| world.disconnect(who));
    assert!(world.run_until(30_000, |world| {
        devices.iter().all(|who| world.nodes_of(*who) == [gateway])
    }));
    world.run_for(1_500);
    nodes.iter().for_each(|node| world.set_reachable(*node, true));
    others.into_iter().for_each(|who| world.set_online(who, true));
}

/// Has `devices` only sign in and listen, wherever they are. Counts the entries pushed to each.
fn only_listen(world: &mut World, devices: [Who; 2]) -> Rc<[Cell<usize>; 2]> {
    let pushed = Rc::<[Cell<usize>; 2]>::default();
    let counts = pushed.clone();
    world.filter(move |who, frame| {
        let Some(at) = devices.iter().position(|it| *it == who) else { return Verdict::Pass };
        match frame {
            Frame::Up(call) if !matches!(call.request, Request::SignIn(_) | Request::Ping) => {
                return Verdict::Drop;
            }
            Frame::Down(FromNode::Answer { result: Ok(Answer::Welcome(welcome)), .. }, _) => {
                (welcome.current, welcome.home) = (true, None);
            }
            Frame::Down(FromNode::Notice(notice), _) => {
                counts[at].update(|count| count + usize::from(matches!(notice, Notice::Entry(_))));
                return Verdict::Drop;
            }
            _ => {}
        }
        Verdict::Pass
    });
    pushed
}

#[test]
fn a_removed_device_gets_no_entries_at_a_node_that_is_cut_off_from_its_account() {
    for seed in 1..=6 {
        let mut world = World::new(seed, 7);
        let [laptop, bo] = ["ada", "bo"].map(|name| world.sign_up(name).0);
        let devices @ [phone, tablet] = [(); 2].map(|()| world.link(&[laptop]));
        let (account, shards) = (world.keys(laptop).0, Setup::default().shards);
        let placement = world.node(1).unwrap().host().map().unwrap().placement.clone();
        let replicas = |shard: u16| &placement[usize::from(shard)];
        // The nodes that the sender prefers must not be cut off.
        world.run_for(10_000);
        let (mut own, preferred) =
            (replicas(account.shard(shards)).clone(), world.nodes_of(laptop));
        own.sort_by_key(|node| !preferred.contains(node));
        let mut chats = (0..30).map(|n| world.create_group(bo, &format!("group-{n}"), &["ada"]));
        let chat = chats.find(|chat| !own.contains(&replicas(chat.shard(shards))[0])).unwrap();
        let leader = replicas(chat.shard(shards))[0];
        let is_apart = |node: &u16| !own.contains(node) && !preferred.contains(node);
        let gateway = (1..=7).find(|node| is_apart(node) && *node != leader).unwrap();
        let pushed = only_listen(&mut world, devices);
        move_to(&mut world, devices, gateway, [laptop, bo]);
        for node in [gateway, own[2]] {
            world.operate_lanes(node, |lane| lane.host_mut().step_aside());
        }
        world.run_for(1_000);
        // Of the account's shard, the gateway reaches one replica, which will miss the removal.
        for (a, b) in [gateway, own[2]].into_iter().flat_map(|a| [(a, own[0]), (a, own[1])]) {
            world.set_blocked(a, b, true);
            world.set_blocked(b, a, true);
        }
        world.run_for(2_000);
        world.remove(&[laptop], phone);

        // First on the sessions from before the cut, and then on those that the stale replica lets in.
        for round in 0..2 {
            pushed.iter().for_each(|count| count.set(0));
            world.say(laptop, &chat.to_string(), "after");
            world.run_for(300);
            assert_eq!(devices.map(|who| world.nodes_of(who)[0]), [gateway; 2]);
            let [to_phone, to_tablet] = pushed.each_ref().map(Cell::take);
            assert_eq!(to_phone, 0, "seed {seed}, round {round}: a removed device got entries");
            assert!(to_tablet > 0, "seed {seed}, round {round}: a member got none");
            move_to(&mut world, devices, gateway, [laptop, bo]);
        }
        let [of_phone, of_tablet] = [phone, tablet].map(|who| {
            let (account, keys) = world.keys(who);
            let (from, filter) = (End::Oldest, Filter::All);
            let read =
                Read { chat, after: 0, until: u64::MAX, from, filter, limit: 9, bytes: None };
            world.ask(gateway, account, &keys, Request::Read(read))
        });
        assert_eq!(of_phone, Err(lanternpost_wire::Denial::Removed.into()), "seed {seed}");
        assert!(of_tablet.is_ok(), "seed {seed}: {of_tablet:?}");
    }
}

#[test]
fn the_calls_behind_a_sign_in_that_gives_no_rights_are_a_guests() {
    let mut world = World::new(1, 3);
    let (laptop, _) = world.sign_up("ada");
    let phone = world.link(&[laptop]);
    let removed = world.keys(phone);
    world.remove(&[laptop], phone);
    let nobody = (AccountId([7; 32]), HolderKeys::generate(&mut world.rng));
    for (account, keys) in [nobody, removed] {
        let offer = |number: u128| Request::PutOffer {
            id: OfferId(number.to_le_bytes()),
            ciphertext: account.0.to_vec().into(),
        };
        let answers = world.ask_all(1, (account, &keys), (0..1_000).map(offer).collect(), 1_000);
        let refused = answers.iter().filter(|it| matches!(it, Err(Failure::Unavailable { .. })));
        // A guest has 20 calls a second, and a burst of 5 s.
        let refused = refused.count();
        assert!((880..=910).contains(&refused), "{refused} of 1,000 were refused");
    }
}

fn watch_open_calls(world: &mut World, most: Rc<Cell<u64>>) {
    most.set(most.get().max(world.node(1).expect("it runs").stats().open_calls));
    if Rc::strong_count(&most) > 1 {
        world.after(1, |world| watch_open_calls(world, most));
    }
}

/// The most work that node 1 has open while it answers `count` copies of `request`, sent at once.
fn most_open(world: &mut World, who: Who, request: Request, count: usize) -> u64 {
    let ((account, keys), most) = (world.keys(who), Rc::new(Cell::new(0)));
    watch_open_calls(world, most.clone());
    let answers = world.ask_all(1, (account, &keys), vec![request; count], 60_000);
    let is_served = |it: &&_| !matches!(it, Err(Failure::Unavailable { .. } | Failure::Unknown));
    assert_eq!(answers.iter().filter(is_served).count(), count + 1, "none is refused");
    most.get()
}

fn ada_alone() -> (World, Who, AccountId, ChatId) {
    let mut world = World::new(1, 3);
    let (ada, _) = world.sign_up("ada");
    world.say(ada, "@ada", "hello");
    world.run_for(5_000);
    let account = world.keys(ada).0;
    (world, ada, account, ChatId::direct(&account, &account))
}

#[test]
fn one_connection_has_few_costly_calls_running() {
    let (mut world, ada, account, chat) = ada_alone();
    let strangers =
        (0..1_000_u16).map(|it| AccountId(std::array::from_fn(|i| it.to_le_bytes()[i % 2])));
    let bursts = [
        (Request::Secrets(vec![FactId(account.0)]), 1_000, 4),
        (Request::Proposals, 1_000, 4),
        (Request::Facts { account, after: 0 }, 1_000, 4),
        (Request::Removal, 1_000, 4),
        (Request::Open(chat), 1_000, 64),
        (Request::Proof { chat, device: DeviceId::default(), after_n: 0, until: None }, 1_000, 16),
        (Request::Register { chat, accounts: strangers.collect() }, 8, 1_000),
    ];
    let found =
        bursts.clone().map(|(request, count, _)| most_open(&mut world, ada, request, count));
    assert!(found.iter().zip(bursts).all(|(open, it)| (1..=it.2).contains(open)), "{found:?}");
}

#[test]
fn one_connection_has_few_fences_running() {
    let (mut world, ada, _, chat) = ada_alone();
    let open = most_open(&mut world, ada, Request::CancelAttempts { chat, attempt: 1 }, 1_000);
    assert!(open <= 64, "{open} were open at once");
}

#[test]
fn calls_to_a_shard_that_is_down_do_not_keep_others_in_line() {
    const SHARDS: u16 = 16;
    let mut world = World::with(1, Setup { nodes: 7, shards: SHARDS, ..Setup::default() });
    let (ada, _) = world.sign_up("ada");
    let chat = world.say(ada, "@ada", "hello").chat;
    world.run_for(10_000);
    let (account, keys) = world.keys(ada);
    let placement = world.node(1).unwrap().host().map().unwrap().placement.clone();
    let nodes_of = |shard: u16| &placement[usize::from(shard)];
    let needed = [account.shard(SHARDS), chat.shard(SHARDS)];
    let spares_needed =
        |two: &[u16]| needed.iter().all(|it| two.iter().any(|node| !nodes_of(*it).contains(node)));
    let majority = |shard| {
        let leader = world.leader(shard).unwrap();
        vec![leader, *nodes_of(shard).iter().find(|it| **it != leader).unwrap()]
    };
    let (lost, two) = (0..=u8::MAX)
        .map(|byte| ChatId([byte; 16]))
        .map(|chat| (chat, majority(chat.shard(SHARDS))))
        .find(|(_, two)| spares_needed(two))
        .expect("a shard whose loss spares the others");
    two.iter().for_each(|node| world.set_frozen(*node, true));
    world.run_for(3_000);

    let calls = [vec![Request::Open(lost); 900], vec![Request::Open(chat)]].concat();
    for gateway in world.node_ids().into_iter().filter(|node| !two.contains(node)) {
        let answers = world.ask_all(gateway, (account, &keys), calls.clone(), 500);
        let is_served = answers.iter().any(|it| matches!(it, Ok(Answer::Chat(_))));
        assert!(is_served, "it waited behind them at node {gateway}");
    }
}

#[test]
fn a_bot_that_sends_more_than_may_wait_for_its_sign_in_loses_nothing() {
    let mut world = World::new(1, 3);
    let [bot, bo] = ["bot", "bo"].map(|name| world.sign_up(name).0);
    world.say(bot, "@bo", "hello");
    world.disconnect(bot);
    let texts: Vec<_> = (0..400).map(|number| format!("{number:60000}")).collect();
    let tickets: Vec<_> = texts.iter().map(|text| world.start_send(bot, "@bo", text)).collect();
    for ticket in tickets {
        assert_eq!(world.finish_send(ticket).status, lanternpost_client::SendStatus::Saved);
    }
    assert!(world.texts(bo, "@bot")[1..] == texts);
}

#[test]
fn a_guest_that_repeats_a_public_fact_gets_nothing_into_the_log() {
    let mut world = World::with(1, Setup { shards: 1, ..Setup::default() });
    let (ada, _) = world.sign_up("ada");
    let (account, keys) = world.keys(ada);
    let Ok(Answer::Facts(page)) =
        world.ask(1, account, &keys, Request::Facts { account, after: 0 })
    else {
        panic!("no facts")
    };
    world.stop(ada);
    world.run_for(10_000);
    let applied = |world: &World| world.node(1).unwrap().host().applied(0);
    let (before, stranger) = (applied(&world), HolderKeys::generate(&mut world.rng));
    let other = create_account("eve", Policy::default(), &stranger, &keys, &[], &mut world.rng);
    let FullFact { fact, secrets } = other.unwrap();
    let public = (page.facts[0].clone(), secrets.clone());
    let submit = [vec![public.clone()], vec![public, (fact, secrets)]].map(Request::Submit);
    world.ask_all(1, (AccountId([7; 32]), &stranger), submit.into(), 1_000);
    assert_eq!(applied(&world), before, "a stranger's facts reached the log");
}

#[test]
fn an_accounts_changes_have_one_rate_however_many_guests_bring_them() {
    let mut world = World::with(1, Setup { shards: 1, ..Setup::default() });
    let (ada, _) = world.sign_up("ada");
    let (account, keys) = world.keys(ada);
    let Ok(Answer::Facts(page)) =
        world.ask(1, account, &keys, Request::Facts { account, after: 0 })
    else {
        panic!("no facts")
    };
    world.stop(ada);
    let (mut journal, mut kv) = (Journal::new(account), MemoryKv::new());
    journal.insert(&mut kv, page.facts);
    let ring = Keyring::new(account, keys);
    let rotation = ring.author_alone(&kv, &journal, Change::EpochRotated, &[], &mut world.rng);
    // The shard refuses it every time, so it stays new.
    let FullFact { fact, mut secrets } = rotation.unwrap();
    secrets.seals.clear();
    let submit = Request::Submit(vec![(fact, secrets); 50]);

    let (began_ms, guest) = (world.now_ms(), HolderKeys::generate(&mut world.rng));
    let is_judged = |_: &u32| {
        let answers = world.ask_all(1, (AccountId([7; 32]), &guest), vec![submit.clone()], 1_000);
        matches!(answers[1], Err(Failure::Denied(_)))
    };
    let judged = (0..40).filter(is_judged).count() as u64;
    let per_s = u64::from(lanternpost_node::Limits::default().account_signatures_per_s);
    let most = 2 + 2 * per_s * (world.now_ms() - began_ms + 1_000) / 1_000 / 50;
    assert!((1..=most).contains(&judged), "{judged} batches were judged, of at most {most}");
}

#[test]
fn guests_who_repeat_a_holders_refused_fact_do_not_hold_up_its_own_changes() {
    let mut world = World::with(1, Setup { shards: 1, ..Setup::default() });
    let (ada, _) = world.sign_up("ada");
    // A new node dates no fact before its first sweep.
    world.run_for(200);
    let (account, keys) = world.keys(ada);
    let Ok(Answer::Facts(page)) =
        world.ask(1, account, &keys, Request::Facts { account, after: 0 })
    else {
        panic!("no facts")
    };
    let (mut journal, mut kv) = (Journal::new(account), MemoryKv::new());
    journal.insert(&mut kv, page.facts);
    let ring = Keyring::new(account, world.keys(ada).1);
    world.stop(ada);
    let [seen, own] = [(); 2].map(|()| {
        ring.author_alone(&kv, &journal, Change::EpochRotated, &[], &mut world.rng).unwrap()
    });
    // A contact holds such a fact after a restore, and a thief finds one in each proposal.
    let FullFact { fact, mut secrets } = seen;
    secrets.seals.clear();
    let flood = Request::Submit(vec![(fact, secrets); 50]);
    // A new node refuses every fact until it knows the time, which is no limit.
    world.run_for(2_000);
    let guest = HolderKeys::generate(&mut world.rng);
    let is_limited = |_: u32| {
        let answers = world.ask_all(1, (AccountId([7; 32]), &guest), vec![flood.clone()], 1_000);
        matches!(
            answers[1],
            Err(Failure::Unavailable { why: lanternpost_wire::Outage::RateLimited, .. })
        )
    };
    assert!((0..40).any(is_limited), "the guests never reached a limit");

    let answer = world.ask(1, account, &keys, Request::Submit(vec![(own.fact, own.secrets)]));
    assert!(answer.is_ok(), "{answer:?}");
}

#[test]
#[should_panic(expected = "a removed device has stopped the account")]
fn limit_a_removed_devices_later_version_stops_nothing_while_the_store_lies() {
    use lanternpost_client::{ChatReply, Command, Reply, SendStatus};

    let mut world = World::new(1, 3);
    let [ada, _] = ["ada", "bo"].map(|name| world.sign_up(name).0);
    let phone = world.link(&[ada]);
    let ((account, thief), own) = (world.keys(phone), world.keys(ada).1);
    let Ok(Answer::Facts(page)) = world.ask(1, account, &own, Request::Facts { account, after: 0 })
    else {
        panic!("no facts")
    };
    let parents = vec![page.facts.last().expect("the phone's joining").id()];
    let laptop = world.link(&[ada, phone]);
    world.remove(&[ada], phone);
    world.say(ada, "@bo", "before");

    let bytes = lanternpost_wire::to_bytes(&(2u8, account, parents, thief.id(), "anything"));
    let later = lanternpost_identity::Fact::sign_bytes(bytes, &thief).expect("it parses");
    world.filter(move |who, frame| {
        if let Frame::Down(FromNode::Answer { result: Ok(Answer::Facts(page)), .. }, _) = frame
            && who == ada
        {
            page.facts.push(later.clone());
            page.next += 1;
        }
        Verdict::Pass
    });
    world.change(&[laptop], Command::Rotate);
    world.run_for(60_000);
    let ticket = world.start_send(ada, "@bo", "after");
    let reply = world.finish(ticket);
    assert!(
        matches!(&reply, Ok(Reply::Chat(ChatReply::Sent(it))) if it.status == SendStatus::Saved),
        "a removed device has stopped the account: {reply:?}"
    );
}

#[test]
fn a_thief_that_has_widened_the_journal_is_still_out_after_a_restore() {
    let mut world = World::new(1, 3);
    let [ada, bo] = ["ada", "bo"].map(|name| world.sign_up(name).0);
    let phone = world.link(&[ada]);
    let (account, thief) = world.keys(phone);
    let ring = Keyring::new(account, world.keys(phone).1);
    world.stop(phone);
    let backup = world.back_up();

    let Ok(Answer::Facts(page)) =
        world.ask(1, account, &thief, Request::Facts { account, after: 0 })
    else {
        panic!("no facts")
    };
    let (mut old, mut kv) = (Journal::new(account), MemoryKv::new());
    old.insert(&mut kv, page.facts);
    let mut merged = old.clone();
    let mut width = 0;
    loop {
        let merges = width % 32 == 31;
        let policy = Change::PolicyChanged { policy: old.policy(), recovery: None };
        let mut batch = vec![ring.author_alone(&kv, &old, policy, &[], &mut world.rng).unwrap()];
        merged.insert(&mut kv, [batch[0].fact.clone()]);
        if merges {
            batch.push(
                ring.author_alone(&kv, &merged, Change::EpochRotated, &[], &mut world.rng).unwrap(),
            );
            merged.insert(&mut kv, [batch[1].fact.clone()]);
        }
        let batch = batch.into_iter().map(|it| (it.fact, it.secrets)).collect();
        let answer = world.ask_patiently(1, account, &thief, Request::Submit(batch));
        if answer != Ok(Answer::Done) {
            break;
        }
        width += 1;
        world.run_for(100);
    }
    assert_eq!(width, lanternpost_identity::MAX_TIPS);
    world.change(&[ada], lanternpost_client::Command::Remove(vec![thief.id()]));
    world.say(ada, "@bo", "before");

    world.restore(&backup);
    world.run_for(120_000);
    let answer = world.ask(1, account, &thief, Request::Proposals);
    assert!(matches!(answer, Err(Failure::Denied(_))), "{answer:?}");
    let laptop = world.link(&[ada]);
    world.say(laptop, "@bo", "after");
    assert_eq!(world.texts(bo, "@ada").last().map(String::as_str), Some("after"));
}

#[test]
fn every_device_is_pushed_every_entry_although_links_between_nodes_keep_breaking() {
    for seed in 1..=5 {
        let mut world = World::new(seed, 3);
        let [ada, bo] = ["ada", "bo"].map(|name| world.sign_up(name).0);
        let phone = world.link(&[ada]);
        world.say(ada, "@bo", "first");
        world.say(phone, "@bo", "second");
        world.timeout_ms = 60_000;
        for round in 0..20_u16 {
            let tickets = [ada, phone].map(|who| world.start_send(who, "@bo", "again"));
            world.run_for(u64::from(round) % 8);
            world.reset_link(1 + round % 3, 1 + (round + 1) % 3);
            tickets.into_iter().for_each(|ticket| drop(world.finish_send(ticket)));
        }
        world.run_for(3_000);
        assert_eq!([ada, phone, bo].map(|who| world.shown(who).len()), [21, 21, 42], "{seed}");
    }
}
