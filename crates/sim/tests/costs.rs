//! What a send, a return and an idle second cost the nodes, in counts that no machine changes.
//!
//! `--no-capture` prints them all. It is a program of its own, with one test, because it watches the whole
//! process's heap. The allocations include those of a disk in memory, and none of sockets or TLS.

use std::alloc::System;
use std::collections::{BTreeMap, BTreeSet};

use lanternpost_client::SendStatus;
use lanternpost_sim::{Counts, Setup, Who, World};
use rand::RngExt;
use rand::seq::index::sample;
use stats_alloc::{INSTRUMENTED_SYSTEM, StatsAlloc};

#[global_allocator]
static HEAP: &StatsAlloc<System> = &INSTRUMENTED_SYSTEM;

const PEOPLE: usize = 60;
const GROUP_SIZE: usize = 4;
const GROUPS: usize = 3 * PEOPLE;
const SPELL_MS: u64 = 2_000;
const SEND_EVERY_MS: u64 = 2;
const RETURN_EVERY_MS: u64 = 10;

/// Nodes and shards.
const SHAPES: [(u16, u16); 6] = [(3, 12), (3, 96), (6, 12), (6, 96), (12, 12), (12, 96)];

/// The most of each count in each shape, with a quarter to spare. A change that lowers a count should lower its limit.
const LIMITS: &[(&str, &str, [f64; SHAPES.len()])] = &[
    ("a send", "messages", [11.0, 15.0, 15.0, 23.0, 27.0, 41.0]),
    ("a send", "messages: Raft's heartbeats", [0.1; 6]),
    ("a send", "messages: progress", [0.1, 0.1, 0.2, 0.2, 0.5, 0.7]),
    ("a send", "urgent frames", [7.2, 7.2, 11.0, 11.0, 18.0, 19.0]),
    ("a send", "syncs", [3.2, 3.1, 3.5, 3.5, 3.6, 3.7]),
    ("a send", "allocations", [310.0, 340.0, 310.0, 320.0, 400.0, 420.0]),
    ("a send", "kB allocated", [93.0, 94.0, 110.0, 110.0, 140.0, 150.0]),
    ("a return", "messages", [20.0, 23.0, 42.0, 47.0, 110.0, 120.0]),
    ("a return", "bytes between nodes", [550.0, 620.0, 1400.0, 1900.0, 4900.0, 6300.0]),
    ("a return", "urgent frames", [12.0, 12.0, 30.0, 31.0, 81.0, 83.0]),
    ("a return", "allocations", [290.0, 500.0, 470.0, 740.0, 1100.0, 1400.0]),
    ("a return", "kB allocated", [110.0, 150.0, 200.0, 250.0, 480.0, 530.0]),
    ("an idle second", "messages", [250.0, 240.0, 1200.0, 1200.0, 5200.0, 5200.0]),
];

type Costs = BTreeMap<(&'static str, String), f64>;

fn heap() -> [usize; 2] {
    let stats = HEAP.stats();
    [stats.allocations + stats.reallocations, stats.bytes_allocated]
}

struct Town {
    world: World,
    people: Vec<Who>,
    /// Each with its members.
    groups: Vec<(String, Vec<usize>)>,
}

impl Town {
    /// Every member has written in every group, so that no key or fact is still to be fetched.
    fn new((nodes, shards): (u16, u16)) -> Self {
        let (tuning, limits) = Default::default();
        let setup = Setup { nodes, shards, zones: 3, cores: 1, tuning, limits, ..Setup::default() };
        let mut world = World::with(1, setup);
        let name = |at: usize| format!("user{at}");
        let people = Vec::from_iter((0..PEOPLE).map(|at| world.sign_up(&name(at)).0));
        let group = |number: usize| {
            let members = sample(&mut world.rng, PEOPLE, GROUP_SIZE).into_vec();
            let others = Vec::from_iter(members[1..].iter().map(|at| name(*at)));
            let others = Vec::from_iter(others.iter().map(String::as_str));
            let chat = world.create_group(people[members[0]], &format!("club {number}"), &others);
            (chat.to_string(), members)
        };
        let groups = Vec::from_iter((0..GROUPS).map(group));
        for (chat, members) in &groups {
            members.iter().for_each(|at| _ = world.start_send(people[*at], chat, "hello"));
            world.run_for(10);
        }
        world.run_for(10_000);
        Self { world, people, groups }
    }

    fn send(&mut self) -> Counts {
        self.world.count(heap, |world| {
            let send = |_| {
                let (chat, members) = &self.groups[world.rng.random_range(0..GROUPS)];
                let who = self.people[members[world.rng.random_range(0..GROUP_SIZE)]];
                let ticket = world.start_send(who, chat, "See you at the station at six.");
                world.run_for(SEND_EVERY_MS);
                ticket
            };
            for ticket in Vec::from_iter((0..SPELL_MS / SEND_EVERY_MS).map(send)) {
                assert_eq!(world.finish_send(ticket).status, SendStatus::Saved);
            }
        })
    }

    /// People take turns to go and come back, and have missed nothing.
    fn come_back(&mut self) -> Counts {
        self.world.count(heap, |world| {
            for turn in 0..(SPELL_MS / RETURN_EVERY_MS) as usize {
                world.set_online(self.people[(turn + PEOPLE / 2) % PEOPLE], false);
                world.set_online(self.people[turn % PEOPLE], true);
                world.run_for(RETURN_EVERY_MS);
            }
        })
    }
}

/// A send and a return each include their share of what idle nodes do.
fn costs(shape: (u16, u16)) -> Costs {
    let mut town = Town::new(shape);
    let idle = town.world.count(heap, |world| world.run_for(SPELL_MS));
    let sends = town.send();
    town.come_back();
    let spells = [
        ("an idle second", idle, 1_000),
        ("a send", sends, SEND_EVERY_MS),
        ("a return", town.come_back(), RETURN_EVERY_MS),
    ];
    let each = |(of, counts, every_ms): (_, Counts, u64)| {
        let times = (SPELL_MS / every_ms) as f64;
        counts.into_iter().map(move |(what, count)| ((of, what), count as f64 / times))
    };
    spells.into_iter().flat_map(each).collect()
}

#[test]
fn sends_returns_and_idle_nodes_keep_to_their_budgets() {
    let all = SHAPES.map(costs);
    let row = |key: &(&'static str, String)| {
        all.each_ref().map(|costs| costs.get(key).copied().unwrap_or(0.0))
    };
    println!(
        "{:52}{}",
        "nodes x shards",
        SHAPES.map(|it| format!("{:>7}x{:<3}", it.0, it.1)).concat()
    );
    for key in BTreeSet::from_iter(all.iter().flat_map(Costs::keys)) {
        println!("{:15}{:36}{}", key.0, key.1, row(key).map(|it| format!("{it:11.2}")).concat());
    }
    for what in ["messages: presence", "messages: summaries", "messages: questions and answers"] {
        let found = row(&("a return", what.into()));
        assert!(found.iter().all(|it| *it < 0.1), "a return: the {what} are {found:?}");
    }
    for &(of, what, limits) in LIMITS {
        let found = row(&(of, what.into()));
        assert!(all.iter().flat_map(Costs::keys).any(|it| it.1 == what), "no {what} are counted");
        let is_within = found.iter().zip(limits).all(|(found, most)| *found <= most);
        assert!(is_within, "{of}: the {what} are {found:?}, and may be {limits:?}");
    }
}
