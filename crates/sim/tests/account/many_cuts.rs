//! Accounts with many cuts: a removal of them fits a frame, and a history of them is read in time.

use lanternpost_client::Command;
use lanternpost_identity::{Change, FullFact, Journal, Keyring, MemoryKv};
use lanternpost_sim::{Frame, Setup, Verdict, World};
use lanternpost_store::Placed;
use lanternpost_wire::{
    Answer, Append, Body, ChatId, ENTRY_VERSION, Entry, FromNode, KeyRecord, Origin, Request,
    RosterEntry,
};

const GROUPS_PER_SHARD: usize = 128;

/// The simulator decodes each frame as a device does, and panics on one that is too large.
#[test]
fn the_cuts_of_a_thief_who_wrote_in_every_shard_of_a_large_cluster_fit_a_frame() {
    let shards = 288;
    let mut world = World::with(1, Setup { shards, ..Setup::default() });
    let (laptop, _) = world.sign_up("ada");
    let phone = world.link(&[laptop]);
    let ((account, owner), (_, thief)) = (world.keys(laptop), world.keys(phone));
    [laptop, phone].into_iter().for_each(|who| world.crash(who));

    // The stolen phone founds groups with no one else in them, as many in each shard.
    let mut nonces = vec![Vec::new(); usize::from(shards)];
    for nonce in (0..u128::from(shards) * 400).map(u128::to_le_bytes) {
        nonces[usize::from(ChatId::group(&account, &nonce).shard(shards))].push(nonce);
    }
    for (shard, nonces) in nonces.into_iter().enumerate() {
        // It keeps within the account's rate of new conversations.
        if shard % 96 == 95 {
            world.skip(16 * 60 * 60 * 1000);
            world.run_for(5_000);
        }
        let chat = ChatId::group(&account, &nonces[0]);
        let registered =
            world.ask(1, account, &thief, Request::Register { chat, accounts: vec![account] });
        let Ok(Answer::Published(epochs)) = registered else { panic!("not registered") };
        let epoch = epochs[0].1;
        let Ok(Answer::Facts(own)) =
            world.ask(1, account, &thief, Request::Facts { account, after: 0 })
        else {
            panic!("no facts")
        };
        let found = |&nonce: &[u8; 16]| {
            let root = lanternpost_group::Fact::create(account, nonce);
            let record = KeyRecord {
                generation: 1,
                origin: Origin::Group { creator: account, nonce },
                roster: vec![RosterEntry { account, epoch, admin: false }],
                added: Vec::new(),
                removed: Vec::new(),
                restated: Vec::new(),
                heads: vec![root.id()],
                commitment: Default::default(),
                previous: None,
                info: Default::default(),
            };
            let mut entry = Entry {
                version: ENTRY_VERSION,
                original: None,
                chat: ChatId::group(&account, &nonce),
                account,
                device: thief.id(),
                epoch: own.facts[own.facts.len() - 1].id(),
                n: 1,
                prev: Default::default(),
                id: Default::default(),
                body: Body::Key(record.into()),
                signature: Default::default(),
            };
            entry.sign(thief.signing());
            let (seals, hints) = Default::default();
            let append = Append {
                run: None,
                is_quiet: None,
                read_to: None,
                file: None,
                amends: None,
                attempt: 0,
                entry: entry.into(),
                seals,
                hints,
                key_record: Default::default(),
            };
            Request::ChangeGroup { append, facts: vec![root.bytes().clone()] }
        };
        let appends = nonces.iter().take(GROUPS_PER_SHARD).map(found).collect();
        world.ask_all(1, (account, &thief), appends, 5_000);
    }

    // The laptop removes it, and asks how far that has come.
    let facts = world.ask(1, account, &owner, Request::Facts { account, after: 0 });
    let Ok(Answer::Facts(page)) = facts else { panic!("no facts") };
    let (mut journal, mut kv) = (Journal::new(account), MemoryKv::new());
    journal.insert(&mut kv, page.facts);
    let FullFact { fact, secrets } = Keyring::new(account, owner.clone())
        .author_alone(&kv, &journal, Change::remove([thief.id()]), &[], &mut world.rng)
        .expect("one device may remove another");
    let removed = world.ask(1, account, &owner, Request::Submit(vec![(fact, secrets)]));
    assert_eq!(removed, Ok(Answer::Done));
    world.run_for(2_000);
    let answer = world.ask(1, account, &owner, Request::Removal);
    let Ok(Answer::Removal(removal)) = answer else { panic!("no answer: {answer:?}") };
    assert!(removal.cuts.len() > 10_000 && !removal.is_confirmed(), "{}", removal.cuts.len());
}

#[test]
fn a_device_whose_link_a_restore_has_lost_does_not_read_what_waits_over_and_over() {
    const DEVICES: usize = 12;
    const EACH: usize = 200;
    let mut world = World::new(1, 3);
    let (mut ada, shares) = world.sign_up("ada");
    world.sign_up("bob");
    for _ in 0..DEVICES {
        (0..EACH).for_each(|_| _ = world.say(ada, "@bob", "old"));
        ada = world.recover(&shares);
    }
    let backup = world.back_up();
    world.say(ada, "@bob", "lost");
    let (tablet, code) = world.offer("ada");
    world.crash(tablet);
    world.change(&[ada], Command::Approve { code });
    world.restore(&backup);
    world.run_for(10_000);
    world.sync(ada);

    world.restart(tablet);
    world.call(tablet, Command::Joined).unwrap();
    world.sync(tablet);
    let rows = world.storage(tablet).rows_scanned();
    assert!(rows < 3 * DEVICES * EACH, "it has read {rows} rows");
    assert!(world.texts(tablet, "@bob").len() >= DEVICES * EACH);
}

/// Whether a new device shows a new message while an early message of its account's history can't
/// reach it. The store has lost the last `lost` messages before the link, and has `written` more since.
fn shows_news_without_history(loss: &str, lost: usize, written: usize) -> bool {
    let mut world = World::new(2, 3);
    let [ada, bob] = ["ada", "bob"].map(|name| world.sign_up(name).0);
    (0..2_200).for_each(|_| _ = world.say(ada, "@bob", "old"));
    let (backup, disks) = (world.back_up(), world.copy_disks());
    (0..lost).for_each(|_| _ = world.say(ada, "@bob", "later"));
    let (tablet, code) = world.offer("ada");
    world.crash(tablet);
    world.change(&[ada], Command::Approve { code });
    match loss {
        "restore" => world.restore(&backup),
        "rollback" => world.roll_back(disks),
        _ => {}
    }
    world.run_for(10_000);
    world.sync(ada);
    let mut news = Vec::from_iter((0..written).map(|at| at.to_string()));
    news.iter().for_each(|text| _ = world.say(ada, "@bob", text));
    world.filter(move |who, frame| match frame {
        Frame::Down(FromNode::Answer { result: Ok(Answer::Page(page)), .. }, _)
            if who == tablet && page.entries.iter().any(|it| it.seq == 50) =>
        {
            Verdict::Drop
        }
        _ => Verdict::Pass,
    });
    world.restart(tablet);
    world.call(tablet, Command::Joined).expect("it joins");
    world.run_for(2_000);
    world.say(bob, "@ada", "new");
    news.push("new".into());
    let is_early = world.run_until(30_000, |world| world.shown(tablet) == news);
    world.release();
    world.run_for(30_000);
    world.sync(tablet);
    assert_eq!(world.shown(tablet), news);
    assert_eq!(world.texts(tablet, "@bob").iter().filter(|it| *it == "old").count(), 2_200);
    is_early
}

#[test]
fn a_device_whose_link_a_restore_has_lost_shows_news_before_it_has_all_history() {
    assert!(shows_news_without_history("none", 1, 0));
    for (lost, written) in [(1, 0), (1, 3), (300, 0), (300, 3)] {
        let is_early = shows_news_without_history("restore", lost, written);
        assert!(is_early, "it waits for its whole history: {lost} lost, {written} written");
    }
}

#[test]
fn a_device_whose_link_a_rollback_has_lost_shows_news_before_it_has_all_history() {
    assert!(shows_news_without_history("rollback", 5, 8), "it waits for its whole history");
}
