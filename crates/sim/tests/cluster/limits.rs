//! An account's rates hold across the nodes, which report what it has used after the fact.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::rc::Rc;

use lanternpost_client::{ChatCommand, Command, Person, SendStatus};
use lanternpost_node::AccountLimits;
use lanternpost_sim::{Drag, Setup, Who, World};
use lanternpost_store::{Outcome, Placed, Query};

/// Five at once, and a sixth since the debt falls below the burst the moment after it has reached it.
const MOST_CHATS: usize = 6;

/// Three nodes, and a pest who has one group with `@other`.
fn town(seed: u64) -> (World, Who) {
    let mut world = World::new(seed, 3);
    let limits = AccountLimits { burst_chats: 5, chats_per_hour: 2, ..Default::default() };
    for node in world.node_ids() {
        world.operate(node, move |node| node.set_account_limits(limits));
    }
    let pest = world.sign_up("pest").0;
    world.sign_up("other");
    world.create_group(pest, "first", &["other"]);
    (world, pest)
}

/// Makes one more group, or checks the refusal.
fn makes_group(world: &mut World, who: Who) -> bool {
    let (title, people) = ("more".into(), vec![Person::Name("other".into())]);
    let made = world.call(who, Command::Chat(ChatCommand::CreateGroup { title, people }));
    let refusal = made.err().map(|error| error.to_string());
    let is_clear = |it: &String| it.contains("2 new conversations an hour; try again in");
    assert!(refusal.iter().all(is_clear), "{refusal:?}");
    refusal.is_none()
}

#[test]
fn new_conversations_have_a_rate_and_old_ones_go_on() {
    for seed in 1..=5 {
        let (mut world, pest) = town(seed);
        let made = 1 + (1..9).filter(|_| makes_group(&mut world, pest)).count();
        assert_eq!(made, MOST_CHATS, "seed {seed}");
        let refused = format!("{:?}", world.send(pest, "@other", "hi").status);
        assert!(refused.contains("Refused") && refused.contains("new conversations"), "{refused}");
        assert_eq!(world.send(pest, "first", "hi").status, SendStatus::Saved);
    }
}

#[test]
fn a_device_gains_no_conversation_by_moving_once_its_use_is_reported() {
    let (mut world, pest) = town(1);
    let (mut made, mut gateways) = (1, BTreeSet::new());
    for turn in 1..9 {
        world.run_for(100);
        (1..=3).for_each(|node| world.set_reachable(node, node == turn % 3 + 1));
        world.disconnect(pest);
        made += usize::from(makes_group(&mut world, pest));
        gateways.insert(world.nodes_of(pest)[0]);
    }
    assert_eq!((made, gateways.len()), (MOST_CHATS, 3));
}

const TEXT_BYTES: usize = 60_000;

/// Limits of 2 MiB, each with its name in a refusal.
fn small_limits() -> [(AccountLimits, &'static str); 2] {
    let total = AccountLimits { total_bytes: 2 << 20, ..Default::default() };
    let rate = AccountLimits { burst_bytes: 2 << 20, bytes_per_s: 100, ..Default::default() };
    [(total, "storage limit of 2.0 MiB"), (rate, "limit of 100 B a second")]
}

/// An account with two devices: `near` at the leader of the account's shard, and `far` at another node.
struct Pair {
    world: World,
    near: Who,
    far: Who,
    shard: u16,
    leader: u16,
}

fn pair(seed: u64, limits: AccountLimits) -> Pair {
    let mut world = World::new(seed, 3);
    for node in world.node_ids() {
        world.operate(node, move |node| node.set_account_limits(limits));
    }
    // Homes and leaders still move in a cluster's first seconds, and `near` would move with them.
    world.run_for(10_000);
    let (far, _) = (world.sign_up("owner").0, world.sign_up("friend"));
    let near = world.link(&[far]);
    let shard = world.keys(far).0.shard(Setup::default().shards);
    let leader = world.leader(shard).expect("it has a leader");
    for (who, gateway) in [(near, leader), (far, leader % 3 + 1)] {
        (1..=3).for_each(|node| world.set_reachable(node, node == gateway));
        world.disconnect(who);
        world.say(who, "@friend", "hello");
        (1..=3).for_each(|node| world.set_reachable(node, true));
    }
    Pair { world, near, far, shard, leader }
}

/// Sends until the limit that is `named` refuses. Returns the bytes saved.
fn fill(world: &mut World, who: Who, chat: &str, named: &str) -> usize {
    fill_but_for(0, world, who, chat, named)
}

/// As [`fill`], but so many sends may end `unconfirmed`. They count as saved.
fn fill_but_for(
    mut unconfirmed: u32,
    world: &mut World,
    who: Who,
    chat: &str,
    named: &str,
) -> usize {
    for saved in 0..70 {
        match world.send(who, chat, &"x".repeat(TEXT_BYTES)).status {
            SendStatus::Saved => {}
            SendStatus::Unconfirmed if unconfirmed > 0 => unconfirmed -= 1,
            SendStatus::Refused(why) if why.contains(named) => return saved * TEXT_BYTES,
            other => panic!("{other:?} does not name the {named}"),
        }
    }
    panic!("nothing was refused");
}

/// One device uses a limit up. Then the other sends, while the shard's leader is `delay_ms` late.
fn check_that_limits_hold(delay_ms: u64) {
    for ((limits, named), seed) in small_limits().into_iter().cycle().zip(2..14) {
        let Pair { mut world, near, far, leader, .. } = pair(seed / 2, limits);
        let first = fill(&mut world, near, "@friend", named);
        assert!((1_900_000..2_200_000).contains(&first), "seed {seed}: {first}");
        world.set_drag(leader, Drag { delay_ms, ..Drag::default() });
        // One send may be in flight when a slow leader is given up.
        let past = fill_but_for((delay_ms >= 250).into(), &mut world, far, "@friend", named);
        assert!(past <= 512 << 10, "seed {seed}: the {named} is passed by {past} bytes");
    }
}

#[test]
fn nodes_share_what_an_account_has_used() {
    check_that_limits_hold(0);
}

#[test]
fn a_limit_holds_while_the_accounts_shard_is_slow() {
    [30, 250, 700].into_iter().for_each(check_that_limits_hold);
}

#[test]
fn sends_that_wait_for_reports_are_all_saved_in_order_although_the_leader_dies() {
    for seed in 1..=4 {
        let Pair { mut world, near, far, leader, .. } = pair(seed, AccountLimits::default());
        world.set_drag(leader, Drag { delay_ms: 100, ..Drag::default() });
        world.after(100 * seed, move |world| world.kill_node(leader));
        let texts = Vec::from_iter((0..40).map(|n| format!("{n:0TEXT_BYTES$}")));
        let tickets = Vec::from_iter(texts.iter().map(|text| {
            world.run_for(10);
            world.start_send(far, "@friend", text)
        }));
        for ticket in tickets {
            assert_eq!(world.finish_send(ticket).status, SendStatus::Saved, "seed {seed}");
        }
        world.sync(near);
        assert!(world.texts(near, "@friend")[2..] == texts, "seed {seed}");
    }
}

#[test]
fn an_account_whose_shard_is_down_goes_on_sending_up_to_its_limit() {
    let (limits, named) = small_limits()[0];
    let mut world = World::new(1, 6);
    for node in world.node_ids() {
        world.operate(node, move |node| node.set_account_limits(limits));
    }
    let owner = world.sign_up("owner").0;
    let (account, shards) = (world.keys(owner).0, Setup::default().shards);
    let gateway = world.nodes_of(owner)[0];
    let placement = world.node(gateway).unwrap().host().map().unwrap().placement.clone();
    let replicas = |shard: u16| &placement[usize::from(shard)];
    let others = replicas(account.shard(shards)).iter().filter(|node| **node != gateway);
    let doomed = Vec::from_iter(others.copied().take(2));
    let titles = (0..30).map(|n| format!("group-{n}"));
    let title = titles.into_iter().find(|title| {
        let chat = world.create_group(owner, title, &[]);
        world.say(owner, title, "hello");
        !doomed.iter().all(|node| replicas(chat.shard(shards)).contains(node))
    });
    doomed.iter().for_each(|node| world.set_frozen(*node, true));
    world.run_for(3_000);
    let (title, began_ms) = (title.expect("some shard is spared"), world.now_ms());
    let saved = fill(&mut world, owner, &title, named);
    assert!((1_900_000..2_200_000).contains(&saved), "{saved}");
    assert!(world.now_ms() - began_ms < 5_000, "{} ms", world.now_ms() - began_ms);
}

#[test]
fn an_operator_who_waits_for_the_reports_finds_all_that_was_used() {
    for seed in 1..=4 {
        let Pair { mut world, far, shard, leader, .. } = pair(seed, AccountLimits::default());
        let (account, gateway) = (world.keys(far).0, world.nodes_of(far)[0]);
        // The fifth begins a report, and the sixth ends while that is open.
        let text = "x".repeat(TEXT_BYTES);
        let tickets = [(); 6].map(|()| world.start_send(far, "@friend", &text));
        tickets.into_iter().for_each(|ticket| _ = world.finish_send(ticket));
        world.set_drag(leader, Drag { delay_ms: 100, ..Drag::default() });
        let mark = Rc::new(Cell::new(None));
        let noted = mark.clone();
        world.operate(gateway, move |node| noted.set(Some(node.report_usage())));
        assert!(world.run_until(15_000, |world| {
            mark.get().is_some_and(|mark| world.node(gateway).unwrap().has_reported(mark))
        }));
        let Some(Ok(Outcome::Quotas(all))) = world.query(&Query::Quotas { shard, after: None })
        else {
            panic!("the shard gave no list");
        };
        let stored = all.iter().find(|(id, _)| *id == account).unwrap().1.stored_bytes;
        assert!(stored > 6 * TEXT_BYTES as u64, "seed {seed}: {stored}");
    }
}

#[test]
#[should_panic(expected = "recoveries have no end")]
fn known_issue_an_account_past_its_total_cannot_go_on_storing_by_recovering() {
    let mut world = World::new(3, 3);
    let shares = world.sign_up("pest").1;
    let limits = AccountLimits { total_bytes: 1, ..Default::default() };
    for node in world.node_ids() {
        world.operate(node, move |node| node.set_account_limits(limits));
    }
    let is_refused = |_| {
        let (who, shares) = (world.add_device(), shares.clone());
        world.call(who, Command::Recover { shares, label: "new".into() }).is_err()
    };
    assert!((0..10).any(is_refused), "recoveries have no end");
}
