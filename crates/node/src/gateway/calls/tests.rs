//! One gateway, whose peers' answers the test writes itself.

use lanternpost_crypto::{Hash, Secret};
use lanternpost_identity::{AccountId, DeviceId, FactId};
use lanternpost_replica::{Fate, MemoryDisk, NodeInfo};
use lanternpost_store::{Claim, Query, SavedEntry};
use lanternpost_wire::{Body, ChatId, Entry, Notice, Saved};

use super::*;
use crate::{
    Config, Host, NodeLane, Output, Time, Worker,
    gateway::{
        Event,
        plan::Step,
        router::{Freshness, Got},
        sessions::{SignInStage, Trust, User},
    },
    message::{Barrier, Delivery, Ended, PeerMessage, Work},
};

const ACCOUNT: AccountId = AccountId([1; 32]);

struct Serving(NodeLane, Worker);

impl Serving {
    fn gateway<R>(&mut self, act: impl FnOnce(&mut Gateway, &mut Context) -> R) -> R {
        self.1.gateway(act)
    }
}

/// A cluster of one node, which leads its one shard.
fn serving() -> Serving {
    serving_shards(1)
}

fn serving_shards(shards: u16) -> Serving {
    let me = NodeInfo { id: 1, name: String::new(), addr: String::new(), zone: String::new() };
    let (founders, tuning) = (vec![me.clone()], Default::default());
    let config = lanternpost_replica::Config {
        me,
        founders,
        shards,
        replicas: 1,
        seed: 1,
        version: lanternpost_wire::VERSION,
        tuning,
    };
    let host = Host::open(config, Default::default(), MemoryDisk::new().disk(), 0).unwrap();
    let receipt_key = Secret::from_bytes([7; 32]);
    let config = Config {
        are_files_backed_up: true,
        holds_resignations: true,
        me: 1,
        invitation_key: None,
        awaits_backup: false,
        receipt_key,
        wakeups: Default::default(),
        operator_key: Default::default(),
        limits: Default::default(),
    };
    let (mut node, mut workers) = NodeLane::new(config, host, 1);
    for steady_ms in 1..10_000 {
        node.advance(Time { steady_ms, unix_ms: steady_ms }, &mut [&mut workers[0]]);
        while let Some(output) = node.next_output() {
            if let Output::Job(job) = output {
                node.job_done(job.run());
            }
        }
    }
    assert_eq!(node.host().leader(0), Some(1));
    Serving(node, workers.remove(0))
}

fn run_for_half_a_second(Serving(node, worker): &mut Serving) {
    (1..=5).for_each(|sweep| {
        node.advance(Time { steady_ms: 9_999 + 100 * sweep, unix_ms: 0 }, &mut [worker])
    });
}

fn connect(
    gateway: &mut Gateway,
    cx: &mut Context,
    conn: ConnId,
    role: Option<Role>,
    trust: Trust,
) {
    let mut user = User::new(ACCOUNT, DeviceId::default().key());
    (user.role, user.trust, user.expects_pushes) = (role, trust, true);
    user.sign_in = if role.is_none() { SignInStage::Asked } else { SignInStage::Answered };
    gateway.adopt(cx, conn, Default::default());
    gateway.sessions.set_user(conn, Some(user), cx.links);
    cx.outputs.clear();
}

fn call(request: Request, bytes: u64) -> Checked {
    Checked {
        id: 1,
        request: Ok(request),
        hash: Hash::default(),
        bytes,
        last_push: None,
        urgent_from: None,
    }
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
fn next_ask(gateway: &mut Gateway, cx: &mut Context) -> (u64, Barrier) {
    cx.now_ms += 20;
    gateway.router.advance(cx.now_ms, cx.cluster, cx.links);
    match cx.links.lane(0).next_own() {
        Some(PeerMessage::Ask { ticket, work: Work::Query(_, barrier), .. }) => (ticket, barrier),
        other => panic!("not a question: {other:?}"),
    }
}

#[test]
fn a_late_answer_without_a_barrier_is_not_taken_for_the_one_with() {
    serving().gateway(|gateway, cx| {
        let find = Step::Ask(Query::Find(Claim::Name("ada".into())), Freshness::Any);
        gateway.router.route(cx, find.task(1), Waiter::Journal((ACCOUNT, 0)));
        let (stale, barrier) = next_ask(gateway, cx);
        assert_eq!(barrier, Barrier::Without);
        // In a larger cluster another replica gives this denial, while the first is silent.
        let denial = || Ended::Reply(Err(Denial::NoSuchAccount));
        gateway.router.answered(1, stale, denial(), cx.now_ms);
        let (current, barrier) = next_ask(gateway, cx);
        assert_eq!(barrier, Barrier::With);

        gateway.router.answered(1, stale, denial(), cx.now_ms);
        assert!(gateway.router.next_done().is_none(), "the stale denial was believed");
        gateway.router.answered(1, stale, Ended::Failed(Fate::Never), cx.now_ms);
        let found = lanternpost_store::Outcome::Answer(Answer::Account(ACCOUNT));
        gateway.router.answered(1, current, Ended::Reply(Ok(found)), cx.now_ms);
        assert!(matches!(
            gateway.router.next_done(),
            Some((_, Ok(Got::Outcome { current: true, .. })))
        ));
    });
}

#[test]
fn an_answer_stands_in_for_the_push_of_its_own_entry_only() {
    serving().gateway(|gateway, cx| {
        connect(gateway, cx, 1, Some(Role::Member), Trust::Watched);
        let pushes_after_answer = |seq| {
            let (at_ms, hash, tip, seals, hints, bars) = Default::default();
            gateway.sessions.get_mut(1).unwrap().open_calls += 1;
            let answer = Answer::Saved(Saved { seq: 5, at_ms, hash, tip });
            gateway.answer(cx, Caller::of(1, &call(Request::Ping, 0)), Ok(answer));
            cx.outputs.clear();
            let entry = entry().into();
            let saved = SavedEntry {
                seq,
                prev_seq: 0,
                at_ms,
                hash,
                entry,
                hints,
                seals,
                bars,
                uptime: None,
            };
            gateway.deliver(
                cx,
                (0, 0),
                &Delivery::Entry { saved, readers: vec![ACCOUNT], answered: true },
            );
            cx.outputs.len()
        };
        assert_eq!([5, 6].map(pushes_after_answer), [0, 1]);
    });
}

#[test]
fn other_answers_may_come_between_an_answer_and_its_delivery_but_not_two_sweeps() {
    serving().gateway(|gateway, cx| {
        connect(gateway, cx, 1, Some(Role::Member), Trust::Watched);
        let (at_ms, hash, tip) = Default::default();
        for seq in 1..=3 {
            gateway.sessions.get_mut(1).unwrap().open_calls += 1;
            let answer = Answer::Saved(Saved { seq, at_ms, hash, tip });
            gateway.answer(cx, Caller::of(1, &call(Request::Ping, 0)), Ok(answer));
        }
        let pushes_then_sweep = |seq| {
            let (entry, (seals, hints, bars)) = (entry().into(), Default::default());
            let saved = SavedEntry {
                seq,
                prev_seq: 0,
                at_ms,
                hash,
                entry,
                hints,
                seals,
                bars,
                uptime: None,
            };
            let delivery = &Delivery::Entry { saved, readers: vec![ACCOUNT], answered: true };
            gateway.deliver(cx, (0, 0), delivery);
            gateway.sweep_shards(cx);
            std::mem::take(&mut cx.stats.pushes)
        };
        assert_eq!([1, 2, 3].map(pushes_then_sweep), [0, 0, 1]);
    });
}

#[test]
fn the_calls_that_wait_for_a_sign_in_are_bounded_in_bytes() {
    serving().gateway(|gateway, cx| {
        connect(gateway, cx, 1, None, Trust::Asking);
        (0..100).for_each(|_| gateway.admit(cx, 1, call(Request::Pending, 4 << 20)));
        assert_eq!((gateway.sessions.get(1).unwrap().waiting.len(), cx.stats.unavailable), (4, 96));
    });
}

#[test]
fn a_role_that_got_no_current_answer_is_asked_again_without_a_call() {
    let node = &mut serving();
    node.gateway(|gateway, cx| {
        connect(gateway, cx, 1, Some(Role::Member), Trust::Asking);
        let whose = (ACCOUNT, DeviceId::default().key());
        gateway.role_checked(cx, 1, whose, Err(unavailable(Outage::NoMajority)), false);
        let session = gateway.sessions.get_mut(1).unwrap();
        session.open_calls += 1;
        session.waiting.push_back(call(Request::Pending, 0));
    });
    run_for_half_a_second(node);
    // The shard knows no such account, so the check ends by failing the call that waited for it.
    node.gateway(|_, cx| {
        assert_eq!(cx.stats.denied, 1);
    });
}

#[test]
fn a_removed_device_is_pushed_nothing_while_its_node_cannot_ask_for_its_role() {
    serving().gateway(|gateway, cx| {
        // The shard would deny this session, but the node's question does not get through.
        connect(gateway, cx, 1, Some(Role::Member), Trust::Asking);
        let whose = (ACCOUNT, DeviceId::default().key());
        gateway.role_checked(cx, 1, whose, Err(unavailable(Outage::NoMajority)), false);
        cx.outputs.clear();
        let (at_ms, hash, seals, hints, bars) = Default::default();
        let entry = entry().into();
        let saved = SavedEntry {
            seq: 1,
            prev_seq: 0,
            at_ms,
            hash,
            entry,
            hints,
            seals,
            bars,
            uptime: None,
        };
        gateway.deliver(
            cx,
            (0, 0),
            &Delivery::Entry { saved, readers: vec![ACCOUNT], answered: false },
        );
        assert!(cx.outputs.is_empty(), "a device that may be out was pushed an entry");
    });
}

#[test]
fn a_shared_page_of_facts_is_current_only_for_the_call_that_fetched_it() {
    serving().gateway(|gateway, cx| {
    connect(gateway, cx, 1, Some(Role::Member), Trust::Watched);
    gateway.sessions.get_mut(1).unwrap().open_calls = 3;
    let (caller, other) = (Caller::of(1, &call(Request::Ping, 0)), AccountId([2; 32]));
    let facts = vec![(FactId(other.0), vec![0; 65].into())];
    let page = lanternpost_wire::EncodedFacts { facts, next: 1, ..Default::default() };
    gateway.share_journal(cx, caller, (other, 0));
    gateway.share_journal(cx, caller, (other, 0));
    gateway.journal_fetched(cx, (other, 0), Ok(lanternpost_store::Outcome::Facts(page.clone())), true);
    gateway.share_journal(cx, caller, (other, 0));
    let current = page.frame(1, Vec::new(), true);
    // The flag ends the frame.
    let is_current = |it: &Output| matches!(it, Output::ToDevice { frame, .. } if frame.last() == current.last());
    assert_eq!(Vec::from_iter(cx.outputs.iter().map(is_current)), [true, false, false]);
});
}

#[test]
fn a_crowd_shares_one_copy_of_a_journal_and_no_fetch_of_a_later_page_that_began_too_early() {
    for after in [0, 3] {
        serving().gateway(|gateway, cx| {
            let (id, facts) =
                ((AccountId([2; 32]), after), vec![(FactId([3; 32]), vec![0; 65].into())]);
            let page =
                lanternpost_wire::EncodedFacts { facts, next: after + 1, ..Default::default() };
            (1..=200).for_each(|conn| connect_device(gateway, cx, conn));
            for conn in 1..=200 {
                gateway.admit(cx, conn, call(Request::Facts { account: id.0, after }, 40));
            }
            let mut answered = Vec::new();
            for _ in 0..2 {
                let found = Ok(lanternpost_store::Outcome::Facts(page.clone()));
                gateway.journal_fetched(cx, id, found, true);
                answered.push(cx.outputs.len());
            }
            assert_eq!(answered, [if after == 0 { 200 } else { 1 }, 200]);
            let copies = cx.outputs.iter().filter(|it| matches!(it, Output::ToDevice { .. }));
            assert!(copies.count() <= 66);
            cx.outputs.clear();
            gateway.journals.trim(cx.now_ms + 1_000);
            assert_eq!(gateway.shared_memory.held_bytes(), 0);
        });
    }
}

#[test]
fn no_call_waits_in_line_for_as_long_as_a_device_waits_for_an_answer() {
    serving().gateway(|gateway, cx| {
        connect(gateway, cx, 1, Some(Role::Member), Trust::Watched);
        (0..100).for_each(|_| gateway.admit(cx, 1, call(Request::Proposals, 0)));
        // The shard answers nothing, so each call that starts lasts until the router gives it up.
        for _ in 0..25 {
            cx.now_ms += 1_000;
            gateway.router.advance(cx.now_ms, cx.cluster, cx.links);
            gateway.finish_done(cx);
        }
        assert_eq!(gateway.sessions.get(1).unwrap().open_calls, 0);
    });
}

#[test]
fn a_key_has_no_more_running_by_connecting_again() {
    let node = &mut serving();
    node.gateway(|gateway, cx| {
        for conn in 1..=20 {
            connect(gateway, cx, conn, Some(Role::Member), Trust::Watched);
            (0..10).for_each(|_| gateway.admit(cx, conn, call(Request::Proposals, 0)));
            gateway.disconnected(cx, conn);
        }
        assert_eq!(gateway.router.scheduler.open(), 4);

        connect(gateway, cx, 21, Some(Role::Member), Trust::Watched);
        gateway.admit(cx, 21, call(Request::Proposals, 0));
    });
    run_for_half_a_second(node);
    node.gateway(|gateway, cx| {
        assert_eq!((gateway.sessions.get(21).unwrap().open_calls, cx.stats.unavailable), (0, 0));
    });
}

#[test]
fn a_worker_on_another_thread_hears_nothing_of_a_turn_until_its_outputs_are_taken() {
    let Serving(mut node, mut worker) = serving();
    let now = Time { steady_ms: 10_100, unix_ms: 10_100 };
    node.advance(now, &mut []);
    let mut has_swept = |node: &NodeLane| {
        worker.wake();
        worker.advance(now);
        node.stuck_ms() == 0
    };
    assert!(!has_swept(&node));
    while node.next_output().is_some() {}
    assert!(has_swept(&node));
}

/// Calls of a few bytes, each of which may be answered with a whole page.
fn calls_for_pages() -> Vec<Request> {
    use lanternpost_wire::{End, Filter, Read};
    let (chat, from) = (entry().chat, End::Oldest);
    let read = |filter| Read { chat, after: 0, until: 99, from, filter, limit: 99, bytes: None };
    vec![
        Request::Facts { account: AccountId([2; 32]), after: 1 },
        Request::Facts { account: ACCOUNT, after: 1 },
        Request::Pending,
        Request::Secrets(Vec::new()),
        Request::GroupFacts { chat, after: Default::default(), bytes: None },
        Request::Read(read(Filter::All)),
        Request::Read(read(Filter::Control)),
    ]
}

fn connect_device(gateway: &mut Gateway, cx: &mut Context, conn: ConnId) {
    connect(gateway, cx, conn, Some(Role::Member), Trust::Watched);
    gateway.sessions.user(conn).unwrap().key = DeviceId([conn as u8; 32]).key();
}

#[test]
fn an_accounts_open_answers_are_bounded_and_hold_up_none_of_its_other_devices() {
    // Calls for the same page of a journal would share one fetch.
    let mut afters = 1..;
    let mut unlike = |request: &Request| match *request {
        Request::Facts { account, .. } => Request::Facts { account, after: afters.next().unwrap() },
        _ => request.clone(),
    };
    for request in calls_for_pages() {
        serving().gateway(|gateway, cx| {
            for conn in 1..=16 {
                connect_device(gateway, cx, conn);
                (0..100).for_each(|_| gateway.admit(cx, conn, call(unlike(&request), 40)));
            }
            let open = |gateway: &mut Gateway, cx: &mut Context| {
                gateway.router.advance(cx.now_ms, cx.cluster, cx.links);
                gateway.router.scheduler.open()
            };
            let before = open(gateway, cx);
            assert!((16..48).contains(&before), "{before} pages are open for {request:?}");
            connect_device(gateway, cx, 17);
            gateway.admit(cx, 17, call(unlike(&request), 40));
            assert_eq!(open(gateway, cx), before + 1, "{request:?}");
        });
    }
}

#[test]
fn calls_that_end_with_their_connection_give_their_room_back() {
    for request in calls_for_pages() {
        let node = &mut serving();
        node.gateway(|gateway, cx| {
            connect(gateway, cx, 1, Some(Role::Member), Trust::Watched);
            (0..100).for_each(|_| gateway.admit(cx, 1, call(request.clone(), 40)));
            gateway.disconnected(cx, 1);
        });
        run_for_half_a_second(node);
        node.gateway(|gateway, _| assert!(gateway.costly.is_empty(), "{request:?}"));
    }
}

#[test]
fn the_calls_in_line_are_bounded_in_bytes() {
    serving().gateway(|gateway, cx| {
        connect(gateway, cx, 1, Some(Role::Member), Trust::Watched);
        (0..100).for_each(|_| gateway.admit(cx, 1, call(Request::Proposals, 4 << 20)));
        assert_eq!(gateway.sessions.get(1).unwrap().open_calls, 8);
    });
}

#[test]
fn a_gap_costs_a_session_that_it_does_not_concern_nothing_until_its_next_push_which_waits() {
    serving_shards(4).gateway(|gateway, cx| {
        let on =
            |shard| (0..).map(|it| AccountId([it; 32])).find(|it| it.shard(4) == shard).unwrap();
        // The first has its account on the shard with the gap, and the second a conversation.
        for (conn, own, used) in [(1, 0, 1), (2, 1, 0), (3, 2, 1)] {
            let mut user = User::new(on(own), DeviceId::default().key());
            (user.role, user.trust) = (Some(Role::Member), Trust::Watched);
            (user.sign_in, user.shards) = (SignInStage::Answered, ShardSet::of([used]));
            gateway.adopt(cx, conn, Default::default());
            gateway.sessions.set_user(conn, Some(user), cx.links);
        }
        gateway.handle(cx, Event::Gap(0));
        gateway.sessions.lose_track();
        cx.outputs.clear();
        gateway.sweep_sessions(cx);
        let resync = encode(&FromNode::Notice(Notice::Resync));
        let told = cx.outputs.drain(..).filter_map(|it| match it {
            Output::ToDevice { conn, frame } if frame == resync => Some(conn),
            _ => None,
        });
        assert_eq!((told.collect(), gateway.router.scheduler.open()), (vec![1, 2], 2));

        let (entry, (at_ms, hash, seals, hints, bars)) = (entry().into(), Default::default());
        let saved = SavedEntry {
            seq: 1,
            prev_seq: 0,
            at_ms,
            hash,
            entry,
            hints,
            seals,
            bars,
            uptime: None,
        };
        gateway.deliver(
            cx,
            (0, 1),
            &Delivery::Entry { saved, readers: vec![on(2)], answered: false },
        );
        assert_eq!((cx.outputs.len(), gateway.router.scheduler.open()), (0, 3));

        // That gap may have hidden the first one's first conversation on any shard.
        gateway.handle(cx, Event::Gap(3));
        gateway.sessions.lose_track();
        assert_eq!([1, 2].map(|conn| gateway.sessions.owes_resync(conn)), [true, false]);
    });
}

/// Connects a member's standby, whose account is on the shard `own` of four, with a conversation on `used`.
fn stand_by(
    gateway: &mut Gateway,
    cx: &mut Context,
    conn: ConnId,
    own: u16,
    used: u16,
) -> AccountId {
    let account = (0..).map(|it| AccountId([it; 32])).find(|it| it.shard(4) == own).unwrap();
    let mut user = User::new(account, DeviceId::default().key());
    (user.role, user.trust, user.is_standing_by) = (Some(Role::Member), Trust::Watched, true);
    (user.sign_in, user.shards) = (SignInStage::Answered, ShardSet::of([used]));
    gateway.adopt(cx, conn, Default::default());
    gateway.sessions.set_user(conn, Some(user), cx.links);
    account
}

/// Which of three standbys, at the end of a long timetable, are to sign in within 20 s. The first has its
/// account on shard 0, and the second a conversation. `event` comes before they take over, or `after`.
fn back_soon(event: fn(&mut Gateway, &mut Context, AccountId), after: bool) -> [bool; 3] {
    serving_shards(4).gateway(|gateway, cx| {
        let take_over = |gateway: &mut Gateway, cx: &mut Context, conn| {
            gateway.pushes.takeovers.begin(cx, &mut gateway.sessions, &mut gateway.router, conn)
        };
        let [first, ..] = [(1, 0, 1), (2, 1, 0), (3, 2, 1)]
            .map(|(conn, own, used)| stand_by(gateway, cx, conn, own, used));
        cx.now_ms += 60_000;
        if !after {
            event(gateway, cx, first);
            gateway.sessions.lose_track();
            gateway.sweep_sessions(cx);
        }
        cx.now_ms += 5_000;
        for conn in 10..1_010 {
            stand_by(gateway, cx, conn, 3, 3);
            take_over(gateway, cx, conn);
        }
        (1..=3).for_each(|conn| take_over(gateway, cx, conn));
        if after {
            event(gateway, cx, first);
            gateway.sessions.lose_track();
        }
        [1, 2, 3].map(|conn| {
            let turn_ms = gateway.sessions.user(conn).and_then(|it| it.turn_ms);
            turn_ms < Some(cx.now_ms + 20_000) || gateway.sessions.owes_resync(conn)
        })
    })
}

#[test]
fn a_gap_shortens_the_rest_of_those_whom_it_concerns() {
    for after in [false, true] {
        let soon = back_soon(|gateway, cx, _| gateway.handle(cx, Event::Gap(0)), after);
        assert_eq!(soon, [true, true, false], "after: {after}");
    }
}

#[test]
fn an_account_that_comes_to_use_a_further_shard_does_not_rest_for_long() {
    let register = |gateway: &mut Gateway, cx: &mut Context, account| {
        gateway.deliver(cx, (0, 1), &Delivery::Registered(account))
    };
    assert_eq!([false, true].map(|after| back_soon(register, after)), [[true, false, false]; 2]);
}
