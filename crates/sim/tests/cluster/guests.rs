//! Guests have their rates for each connection, so one can't use up another's. An idle one is closed.

use lanternpost_client::{Command, Reply, SignUp};
use lanternpost_identity::{AccountId, Change, HolderKeys, Journal, Keyring, MemoryKv};
use lanternpost_sim::{Who, World};
use lanternpost_wire::{Answer, Failure, Outage, Request};

/// Calls of a stranger who holds a fact of the account that the store refuses, as a contact can.
fn flood(world: &mut World, who: Who) -> Vec<Request> {
    let (account, keys) = world.keys(who);
    let Ok(Answer::Facts(page)) =
        world.ask(1, account, &keys, Request::Facts { account, after: 0 })
    else {
        panic!("no facts")
    };
    let (mut journal, mut kv) = (Journal::new(account), MemoryKv::new());
    journal.insert(&mut kv, page.facts);
    let ring = Keyring::new(account, keys);
    let mut full = ring
        .author_alone(&kv, &journal, Change::EpochRotated, &[], &mut world.rng)
        .expect("it is a member");
    full.secrets.seals.clear();
    let mut calls = vec![Request::Submit(vec![(full.fact, full.secrets); 50])];
    calls.extend(vec![Request::FindName("ada".into()); 200]);
    calls
}

/// Runs a command while strangers use up all that they may, on new connections to every node.
fn amid(world: &mut World, calls: &[Request], who: Who, command: Command) -> Reply {
    let guest = HolderKeys::generate(&mut world.rng);
    let burst = |world: &mut World| {
        for node in world.node_ids() {
            let answers = world.ask_all(node, (AccountId([7; 32]), &guest), calls.into(), 1_000);
            let is_limited =
                |it: &_| matches!(it, Err(Failure::Unavailable { why: Outage::RateLimited, .. }));
            assert!(answers.iter().any(is_limited), "the strangers reached no limit");
        }
    };
    (0..5).for_each(|_| burst(world));
    let (began_ms, ticket) = (world.now_ms(), world.start(who, command));
    loop {
        burst(world);
        assert!(world.now_ms() < began_ms + 1_000, "the strangers held it up");
        if let Some(reply) = world.reply(ticket) {
            return reply.expect("the command succeeds");
        }
    }
}

#[test]
fn strangers_at_their_limits_hold_up_no_sign_up_link_or_recovery() {
    (1..=4).for_each(join_amid_strangers);
}

fn join_amid_strangers(seed: u64) {
    let mut world = World::new(seed, 3);
    let (ada, shares) = world.sign_up("ada");
    let calls = flood(&mut world, ada);
    let [bob, laptop, heir] = [(); 3].map(|()| world.add_device());
    amid(&mut world, &calls, bob, Command::SignUp(SignUp::new("bob", "")));
    let link = Command::Link { name: "ada".into(), label: String::new() };
    let Reply::Linking(linking) = amid(&mut world, &calls, laptop, link) else { panic!() };
    amid(&mut world, &calls, ada, Command::Approve { code: linking.code });
    assert!(matches!(amid(&mut world, &calls, laptop, Command::Joined), Reply::Joined(_)));
    let recover = Command::Recover { shares, label: String::new() };
    assert!(matches!(amid(&mut world, &calls, heir, recover), Reply::Recovered(_)));
}

#[test]
fn a_caller_that_neither_signs_in_nor_stands_by_is_closed_soon_after_its_last_call() {
    let mut world = World::new(1, 3);
    world.sign_up("ada");
    let find = |at_ms| (at_ms, Request::FindName("ada".into()));
    let silent_ms = world.loiter(1, Vec::new(), 90_000);
    assert!((20_000..=41_000).contains(&silent_ms), "{silent_ms}");
    let asking_ms = world.loiter(1, vec![find(15_000), find(30_000)], 90_000);
    assert!((50_000..=71_000).contains(&asking_ms), "{asking_ms}");
    assert_eq!(world.loiter(1, vec![(0, Request::Standby(2))], 90_000), 90_000);
}
