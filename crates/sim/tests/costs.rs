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

/// Nodes, shards and lanes.
type Shape = (u16, u16, u8);
const SHAPES: [Shape; 7] =
    [(3, 12, 1), (3, 96, 1), (6, 12, 1), (6, 96, 1), (12, 12, 1), (12, 96, 1), (6, 96, 3)];

/// The most of each count in each shape, with a quarter to spare. A change that lowers a count should lower its limit.
const LIMITS: &[(&str, &str, [f64; SHAPES.len()])] = &[
    ("a send", "messages", [9.8, 9.7, 14.0, 15.0, 24.0, 25.0, 18.0]),
    ("a send", "messages: Raft's heartbeats", [0.1; 7]),
    ("a send", "messages: progress", [0.1, 0.1, 0.1, 0.2, 0.5, 0.7, 0.4]),
    ("a send", "urgent frames", [7.2, 7.0, 11.0, 11.0, 18.0, 18.0, 14.0]),
    ("a send", "syncs", [3.2, 3.1, 3.5, 3.5, 3.6, 3.7, 3.7]),
    ("a send", "allocations", [310.0, 340.0, 310.0, 320.0, 400.0, 420.0, 400.0]),
    ("a send", "kB allocated", [90.0, 89.0, 110.0, 110.0, 140.0, 140.0, 120.0]),
    ("a return", "messages", [7.4, 7.4, 24.0, 24.0, 78.0, 79.0, 62.0]),
    ("a return", "bytes between nodes", [380.0, 520.0, 1400.0, 1900.0, 4900.0, 6300.0, 4500.0]),
    ("a return", "urgent frames", [8.8, 8.8, 27.0, 27.0, 77.0, 76.0, 81.0]),
    ("a return", "allocations", [200.0, 330.0, 360.0, 520.0, 900.0, 1100.0, 930.0]),
    ("a return", "kB allocated", [59.0, 89.0, 130.0, 160.0, 330.0, 370.0, 330.0]),
    ("an idle second", "messages", [250.0, 240.0, 1200.0, 1200.0, 5200.0, 5200.0, 2700.0]),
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
    fn new((nodes, shards, lanes): Shape) -> Self {
        let (tuning, limits) = Default::default();
        let setup = Setup {
            nodes,
            shards,
            lanes,
            zones: 3,
            workers: 1,
            tuning,
            limits,
            ..Setup::default()
        };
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
fn costs(shape: Shape) -> Costs {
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
        "nodes x shards x lanes",
        SHAPES.map(|it| format!("{:>6}x{}x{}", it.0, it.1, it.2)).concat()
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
