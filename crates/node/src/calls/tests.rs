//! One gateway, whose peers' answers the test writes itself.

use lanternpost_crypto::{Hash, Secret};
use lanternpost_identity::{DeviceId, FactId};
use lanternpost_replica::{Fate, MemoryDisk, NodeInfo};
use lanternpost_store::{Claim, Query, SavedEntry};
use lanternpost_wire::{Body, ChatId, Entry, Saved};

use super::*;
use crate::{
    Config, Host, Time,
    feed::Delivery,
    links::{Barrier, Ended, PeerMessage, Work},
    plan::Step,
    router::{Freshness, Got},
    sessions::User,
};

const ACCOUNT: AccountId = AccountId([1; 32]);

/// A cluster of one node, which leads its one shard.
fn serving() -> Node {
    let me = NodeInfo { id: 1, name: String::new(), addr: String::new(), zone: String::new() };
    let (founders, tuning) = (vec![me.clone()], Default::default());
    let config = lanternpost_replica::Config {
        me,
        founders,
        shards: 1,
        replicas: 1,
        seed: 1,
        version: lanternpost_wire::VERSION,
        tuning,
    };
    let host = Host::open(config, Default::default(), MemoryDisk::new().disk(), 0).unwrap();
    let receipt_key = Secret::from_bytes([7; 32]);
    let config = Config {
        me: 1,
        invitation_key: None,
        receipt_key,
        operator_key: Default::default(),
        limits: Default::default(),
    };
    let mut node = Node::new(config, host);
    for steady_ms in 1..10_000 {
        node.advance(Time { steady_ms, unix_ms: steady_ms });
        while let Some(output) = node.next_output() {
            if let Output::Job(job) = output {
                node.job_done(job.run());
            }
        }
    }
    assert_eq!(node.host.leader(0), Some(1));
    node
}

fn connect(node: &mut Node, conn: ConnId, role: Option<Role>, trust: Trust) {
    let user = User {
        account: ACCOUNT,
        key: DeviceId::default().key(),
        signing_in: role.is_none(),
        role,
        voucher: 0,
        facts: 0,
        trust,
        is_overtaken: false,
        has_missed: false,
        epochs: Vec::new(),
        checking_epoch: false,
        expects_pushes: true,
    };
    node.connected(conn);
    node.sessions.set_user(conn, Some(user), &mut node.links);
    node.outputs.clear();
}

fn call(request: Request, bytes: u64) -> Checked {
    Checked { id: 1, request: Ok(request), hash: Hash::default(), bytes }
}

fn entry() -> Entry {
    Entry {
        version: lanternpost_wire::ENTRY_VERSION,
        original: None,
        chat: ChatId::direct(&ACCOUNT, &ACCOUNT),
        account: ACCOUNT,
        device: DeviceId::default(),
        epoch: FactId(ACCOUNT.0),
        n: 1,
        prev: Default::default(),
        id: Default::default(),
        body: Body::Leave,
        signature: Default::default(),
    }
}

/// The next question that the router sends.
fn next_ask(node: &mut Node) -> (u64, Barrier) {
    node.now.steady_ms += 20;
    node.router.advance(node.now.steady_ms, &node.host, &mut node.links);
    match node.links.next_own() {
        Some(PeerMessage::Ask { ticket, work: Work::Query(_, barrier), .. }) => (ticket, barrier),
        other => panic!("not a question: {other:?}"),
    }
}

#[test]
fn a_late_answer_without_a_barrier_is_not_taken_for_the_one_with() {
    let node = &mut serving();
    let find = Step::Ask(Query::Find(Claim::Name("ada".into())), Freshness::Any);
    node.route(find.task(1), Waiter::Journal(ACCOUNT));
    let (stale, barrier) = next_ask(node);
    assert_eq!(barrier, Barrier::Without);
    // In a larger cluster another replica gives this denial, while the first is silent.
    let denial = || Ended::Reply(Err(Denial::NoSuchAccount));
    node.router.answered(1, stale, denial(), node.now.steady_ms);
    let (current, barrier) = next_ask(node);
    assert_eq!(barrier, Barrier::With);

    node.router.answered(1, stale, denial(), node.now.steady_ms);
    assert!(node.router.next_done().is_none(), "the stale denial was believed");
    node.router.answered(1, stale, Ended::Failed(Fate::Never), node.now.steady_ms);
    let found = lanternpost_store::Outcome::Answer(Answer::Account(ACCOUNT));
    node.router.answered(1, current, Ended::Reply(Ok(found)), node.now.steady_ms);
    assert!(matches!(node.router.next_done(), Some((_, Ok(Got::Outcome { current: true, .. })))));
}

#[test]
fn an_answer_stands_in_for_the_push_of_its_own_entry_only() {
    let node = &mut serving();
    connect(node, 1, Some(Role::Member), Trust::Watched);
    let pushes_after_answer = |seq| {
        let (at_ms, hash, tip, seals, hints, bars) = Default::default();
        node.sessions.by_conn.get_mut(&1).unwrap().open_calls += 1;
        let answer = Answer::Saved(Saved { seq: 5, at_ms, hash, tip });
        node.answer(Caller::of(1, &call(Request::Ping, 0)), Ok(answer));
        node.outputs.clear();
        let entry = entry().into();
        let saved = SavedEntry { seq, prev_seq: 0, at_ms, hash, entry, hints, seals, bars };
        node.deliver((0, 0), Delivery::Entry { saved, readers: vec![ACCOUNT], answered: true });
        node.outputs.len()
    };
    assert_eq!([5, 6].map(pushes_after_answer), [0, 1]);
}

#[test]
fn the_calls_that_wait_for_a_sign_in_are_bounded_in_bytes() {
    let node = &mut serving();
    connect(node, 1, None, Trust::Asking);
    (0..100).for_each(|_| node.admit(1, call(Request::Pending, 4 << 20)));
    assert_eq!((node.sessions.by_conn[&1].waiting.len(), node.stats.unavailable), (4, 96));
}

#[test]
fn a_role_that_got_no_current_answer_is_asked_again_without_a_call() {
    let node = &mut serving();
    connect(node, 1, Some(Role::Member), Trust::Asking);
    let whose = (ACCOUNT, DeviceId::default().key());
    node.role_checked(1, whose, Err(unavailable(Outage::NoMajority)), false);
    let session = node.sessions.by_conn.get_mut(&1).unwrap();
    session.open_calls += 1;
    session.waiting.push_back(call(Request::Pending, 0));
    for _ in 0..5 {
        node.advance(Time { steady_ms: node.now.steady_ms + 100, unix_ms: 0 });
    }
    // The shard knows no such account, so the check ends by failing the call that waited for it.
    assert_eq!(node.stats.denied, 1);
}

#[test]
fn a_removed_device_is_pushed_nothing_while_its_node_cannot_ask_for_its_role() {
    let node = &mut serving();
    // The shard would deny this session, but the node's question does not get through.
    connect(node, 1, Some(Role::Member), Trust::Asking);
    let whose = (ACCOUNT, DeviceId::default().key());
    node.role_checked(1, whose, Err(unavailable(Outage::NoMajority)), false);
    node.outputs.clear();
    let (at_ms, hash, seals, hints, bars) = Default::default();
    let entry = entry().into();
    let saved = SavedEntry { seq: 1, prev_seq: 0, at_ms, hash, entry, hints, seals, bars };
    node.deliver((0, 0), Delivery::Entry { saved, readers: vec![ACCOUNT], answered: false });
    assert!(node.outputs.is_empty(), "a device that may be out was pushed an entry");
}

#[test]
fn a_shared_page_of_facts_is_current_only_for_the_call_that_fetched_it() {
    let node = &mut serving();
    connect(node, 1, Some(Role::Member), Trust::Watched);
    node.sessions.by_conn.get_mut(&1).unwrap().open_calls = 3;
    let (caller, other) = (Caller::of(1, &call(Request::Ping, 0)), AccountId([2; 32]));
    let facts = vec![(FactId(other.0), vec![0; 65].into())];
    let page = lanternpost_wire::EncodedFacts { facts, next: 1, ..Default::default() };
    node.share_journal(caller, other, 1);
    node.share_journal(caller, other, 1);
    node.journal_fetched(other, Ok(lanternpost_store::Outcome::Facts(page.clone())), true);
    node.share_journal(caller, other, 1);
    let current = page.frame(1, Vec::new(), true);
    // The flag ends the frame.
    let is_current = |it: &Output| matches!(it, Output::ToDevice { frame, .. } if frame.last() == current.last());
    assert_eq!(Vec::from_iter(node.outputs.iter().map(is_current)), [true, false, false]);
}

#[test]
fn no_call_waits_in_line_for_as_long_as_a_device_waits_for_an_answer() {
    let node = &mut serving();
    connect(node, 1, Some(Role::Member), Trust::Watched);
    (0..100).for_each(|_| node.admit(1, call(Request::Proposals, 0)));
    // The shard answers nothing, so each call that starts lasts until the router gives it up.
    for _ in 0..25 {
        node.now.steady_ms += 1_000;
        node.router.advance(node.now.steady_ms, &node.host, &mut node.links);
        node.finish_done();
    }
    assert_eq!(node.sessions.by_conn[&1].open_calls, 0);
}

#[test]
fn a_key_has_no_more_running_by_connecting_again() {
    let node = &mut serving();
    for conn in 1..=20 {
        connect(node, conn, Some(Role::Member), Trust::Watched);
        (0..10).for_each(|_| node.admit(conn, call(Request::Proposals, 0)));
        node.disconnected(conn);
    }
    assert_eq!(node.router.scheduler.open(), 4);

    connect(node, 21, Some(Role::Member), Trust::Watched);
    node.admit(21, call(Request::Proposals, 0));
    for _ in 0..5 {
        node.advance(Time { steady_ms: node.now.steady_ms + 100, unix_ms: 0 });
    }
    assert_eq!((node.sessions.by_conn[&21].open_calls, node.stats.unavailable), (0, 0));
}
