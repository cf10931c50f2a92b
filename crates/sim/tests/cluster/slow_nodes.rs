//! What people wait while a node is slow, in virtual time.
//!
//! `cargo test -p lanternpost-sim --test cluster slow_nodes -- --ignored --nocapture` sweeps each fault's size.
//! `ONLY=disk,loss` picks kinds of fault, and `NO_VERDICTS=1` demotes no node.

use std::collections::BTreeMap;

use lanternpost_client::{ChatEvent, Command, Event};
use lanternpost_sim::{Drag, Frame, Setup, Verdict, Who, World};
use lanternpost_wire::{FromNode, Notice};
use rand::RngExt;

const NONE: Drag = Drag {
    disk_ms: 0,
    read_ms: 0,
    load_ms: 0,
    delay_ms: 0,
    loss: 0.0,
    kbit_s: None,
    stutter_ms: None,
    noise_ms: 0,
};
/// How long a fault may be felt in the p99.
const ONSET_MS: u64 = 2_000;
/// How long the calm p99 is measured for, before a fault.
const CALM_MS: u64 = 2_000;

/// People who each write to the next.
pub struct Town {
    pub world: World,
    people: Vec<Who>,
    gap_ms: u64,
    /// How often someone connects anew, if ever.
    return_gap_ms: Option<u64>,
    /// When node 1 first held a verdict.
    demoted_ms: Option<u64>,
    /// How many of each person's events have been looked at.
    seen: Vec<usize>,
    /// By the time at which each message was sent: how long it took to be shown.
    took_ms: BTreeMap<u64, Option<u64>>,
}

impl Town {
    fn new(nodes: u16, people: usize, gap_ms: u64) -> Self {
        Self::with(Setup { nodes, shards: 4 * nodes, ..Setup::default() }, people, gap_ms)
    }

    pub fn with(setup: Setup, people: usize, gap_ms: u64) -> Self {
        let nodes = setup.nodes;
        let mut world = World::with(1, setup);
        let people: Vec<_> = (0..people).map(|at| world.sign_up(&format!("user{at}")).0).collect();
        let seen = vec![0; people.len()];
        let mut town = Self {
            world,
            people,
            gap_ms,
            return_gap_ms: None,
            demoted_ms: None,
            seen,
            took_ms: BTreeMap::new(),
        };
        for at in 0..town.people.len() {
            town.world.say(town.people[at], &town.next(at), "hello");
        }
        // This gives the control for demotion: with a delay of 150 ms, p99 was 311 ms without it
        // and 13 ms with it. It is off because real nodes demote. Turn it on to measure that gain
        // again. See journal/decisions/slow-nodes.md.
        if std::env::var_os("NO_VERDICTS").is_some() {
            (1..=nodes)
                .for_each(|id| town.world.operate_lanes(id, |lane| lane.host_mut().set_busy(true)));
        }
        town.world.run_for(40_000);
        town
    }

    pub fn first(&self) -> Who {
        self.people[0]
    }

    fn next(&self, at: usize) -> String {
        format!("@user{}", (at + 1) % self.people.len())
    }

    /// Keeps sending for `ms`, and returns that span of time.
    pub fn chat(&mut self, ms: u64) -> (u64, u64) {
        let from_ms = self.world.now_ms();
        for step in 0..ms {
            if step.is_multiple_of(self.gap_ms) {
                let (at, now_ms) =
                    (self.world.rng.random_range(0..self.people.len()), self.world.now_ms());
                self.world.start_send(self.people[at], &self.next(at), &now_ms.to_string());
                self.took_ms.insert(now_ms, None);
            }
            if self.return_gap_ms.is_some_and(|gap_ms| step.is_multiple_of(gap_ms)) {
                let who = self.people[self.world.rng.random_range(0..self.people.len())];
                [false, true].into_iter().for_each(|online| self.world.set_online(who, online));
            }
            self.world.run_for(1);
            if self.world.lanes(1).iter().any(|lane| lane.host().slow_nodes().count() > 0) {
                self.demoted_ms.get_or_insert(self.world.now_ms());
            }
            self.note_shown();
        }
        (from_ms, self.world.now_ms())
    }

    fn note_shown(&mut self) {
        for (at, (who, seen)) in self.people.iter().zip(&mut self.seen).enumerate() {
            let events = self.world.events(*who);
            for event in &events[std::mem::replace(seen, events.len())..] {
                if let Event::Chat(ChatEvent::Message(message)) = event
                    && let Some(Ok(sent_ms)) = message.content.text().map(str::parse::<u64>)
                {
                    let took_ms = self.took_ms.insert(sent_ms, Some(self.world.now_ms() - sent_ms));
                    assert_eq!(took_ms, Some(None), "user{at} shows a message again");
                }
            }
        }
    }

    /// The p99 and the longest wait of the messages that were sent in a span.
    pub fn waits_ms(&self, (from_ms, to_ms): (u64, u64)) -> (u64, u64) {
        let took =
            self.took_ms.range(from_ms..to_ms).map(|(_, took_ms)| took_ms.unwrap_or(u64::MAX));
        let mut took: Vec<_> = took.collect();
        took.sort_unstable();
        (took[took.len() * 99 / 100], took[took.len() - 1])
    }

    /// Slows a node for `ms`. Returns the calm p99, the p99 after the onset, and the longest wait
    /// during the fault and in the `after_ms` that follow it.
    fn suffer(&mut self, node: u16, drag: Drag, ms: u64, after_ms: u64) -> [u64; 3] {
        let calm = self.chat(CALM_MS);
        self.world.set_drag(node, drag);
        let (from_ms, to_ms) = self.chat(ms);
        self.world.set_drag(node, NONE);
        let (_, end_ms) = self.chat(after_ms);
        for _ in 0..300 {
            self.world.run_for(10);
            self.note_shown();
        }
        let during = self.waits_ms((from_ms + ONSET_MS, to_ms));
        [self.waits_ms(calm).0, during.0, self.waits_ms((from_ms, end_ms)).1]
    }
}

#[test]
#[ignore = "a measurement, which takes minutes"]
fn sweep() {
    let disks = [5, 10, 20, 90, 400, 900, 30_000].map(|disk_ms| Drag { disk_ms, ..NONE });
    let delays = [4, 8, 12, 20, 150, 280, 1_000].map(|delay_ms| Drag { delay_ms, ..NONE });
    let losses = [0.01, 0.02, 0.03, 0.05, 0.1].map(|loss| Drag { loss, ..NONE });
    let widths = [1_500, 1_000, 700, 300, 100].map(|kbit_s| Drag { kbit_s: Some(kbit_s), ..NONE });
    let stutters = [
        (15, 50),
        (25, 100),
        (40, 250),
        (200, 250),
        (100, 500),
        (250, 1_000),
        (250, 2_000),
        (900, 1_000),
    ]
    .map(|ms| Drag { stutter_ms: Some(ms), ..NONE });
    let only = std::env::var("ONLY").unwrap_or_default();
    let all = [&disks[..], &delays, &losses, &widths, &stutters];
    std::thread::scope(|scope| {
        for (kind, drags) in ["disk", "delay", "loss", "width", "stutter"].into_iter().zip(all) {
            let drags =
                drags.iter().filter(|_| only.is_empty() || only.contains(kind)).collect::<Vec<_>>();
            scope.spawn(move || {
                for drag in drags {
                    let mut town = Town { return_gap_ms: Some(250), ..Town::new(12, 120, 3) };
                    let began_ms = town.world.now_ms() + CALM_MS;
                    let [calm, p99, most] = town.suffer(2, *drag, 25_000, 2_000);
                    let demoted = town.demoted_ms.map(|ms| ms as i64 - began_ms as i64);
                    println!("{kind} {drag:?}: calm p99 {calm}, p99 {p99}, slowest {most}, demoted {demoted:?}");
                }
            });
        }
    });
}

#[test]
fn a_slow_node_leaves_the_p99_within_twice_calm_and_no_message_waits_two_seconds() {
    for drag in [
        Drag { disk_ms: 400, ..NONE },
        Drag { delay_ms: 150, ..NONE },
        Drag { stutter_ms: Some((200, 250)), ..NONE },
    ] {
        let [calm, p99, most] = Town::new(5, 30, 10).suffer(2, drag, 6_000, 1_000);
        assert!(p99 <= 2 * calm && most <= 2_000, "{drag:?}: {calm}, {p99} and {most} ms");
    }
}

/// How many messages take over `limit_ms` as a fault begins, and the longest wait. Nine nodes in
/// three zones carry 1,000 a second, so a hundred late ones would set the p99 of ten seconds.
fn onset(limit_ms: u64, fault: impl FnOnce(&mut World)) -> (usize, u64) {
    let mut town = Town::with(Setup { nodes: 9, zones: 3, shards: 36, ..Setup::default() }, 90, 1);
    let (from_ms, _) = town.chat(1_000);
    fault(&mut town.world);
    let (_, to_ms) = town.chat(1_500);
    town.chat(1_000);
    let is_late = |(_, ms): &(_, &Option<u64>)| ms.is_none_or(|ms| ms > limit_ms);
    (town.took_ms.range(from_ms..to_ms).filter(is_late).count(), town.waits_ms((from_ms, to_ms)).1)
}

#[test]
fn a_delayed_node_is_left_before_it_sets_the_p99_of_ten_seconds() {
    for node in 1..=3 {
        let drag = Drag { delay_ms: 150, ..NONE };
        let (late, most_ms) = onset(50, |world| world.set_drag(node, drag));
        println!("node {node}: {late} late, by {most_ms} ms at most");
        assert!(late < 100 && most_ms < 350);
    }
}

#[test]
fn no_message_waits_300_ms_for_a_zone_that_is_cut_off() {
    let (late, most_ms) = onset(300, |world| {
        let zone = world.zone_around(1);
        world.partition(&zone);
        zone.into_iter().for_each(|node| world.set_reachable(node, false));
    });
    assert_eq!(late, 0, "one took {most_ms} ms");
}

#[test]
fn a_busy_node_that_pauses_once_keeps_its_shards_and_its_devices() {
    let mut town = Town::with(Setup { nodes: 9, zones: 3, shards: 36, ..Setup::default() }, 90, 1);
    town.chat(1_000);
    let dials = town.world.dials();
    for (node, ms) in (1..).zip([60, 100, 140, 180, 220]) {
        town.world.set_frozen(node, true);
        town.chat(ms);
        town.world.set_frozen(node, false);
        town.chat(1_000);
    }
    assert_eq!((town.demoted_ms, town.world.dials()), (None, dials));
}

#[test]
fn a_zone_that_turns_distant_has_no_node_demoted() {
    let mut town = Town::with(Setup { nodes: 9, zones: 3, shards: 36, ..Setup::default() }, 90, 1);
    town.chat(1_000);
    for node in town.world.zone_around(2) {
        town.world.set_drag(node, Drag { delay_ms: 80, ..NONE });
    }
    town.chat(3_000);
    assert_eq!(town.demoted_ms, None);
}

#[test]
fn a_second_slow_node_costs_no_more_than_the_first() {
    for first_is_dead in [false, true] {
        let mut town = Town::new(9, 45, 10);
        let drag = Drag { delay_ms: 150, ..NONE };
        // Nodes that share no shard, so that each shard keeps a quick majority.
        let map = town.world.node(1).and_then(|node| node.host().map()).expect("a map");
        let shares = |a, b| map.placement.iter().any(|it| it.contains(&a) && it.contains(&b));
        let mut pairs = (1..=9).flat_map(|a| (1..a).map(move |b| (a, b)));
        let (first, second) = pairs.find(|(a, b)| !shares(*a, *b)).expect("two such nodes");
        if first_is_dead {
            town.world.kill_node(first)
        } else {
            town.world.set_drag(first, drag)
        }
        town.chat(5_000);
        let [calm, p99, most] = town.suffer(second, drag, 6_000, 1_000);
        assert!(p99 <= 2 * calm && calm <= 20 && most <= 2_000, "{calm}, {p99} and {most} ms");
    }
}

fn is_demoted(world: &mut World, node: u16) -> bool {
    world.node_status(1).is_some_and(|it| it.slow.iter().any(|slow| slow.node == node))
}

#[test]
fn short_freezes_are_found_on_links_that_carry_no_replicas_traffic() {
    for lanes in [1, 3] {
        let mut town = Town::with(Setup { nodes: 9, shards: 36, lanes, ..Setup::default() }, 90, 1);
        let [calm, p99, _] = town.suffer(2, Drag { stutter_ms: Some((25, 100)), ..NONE }, 4_000, 0);
        assert!(p99 <= 2 * calm, "{lanes} lanes: {calm} and {p99} ms");
    }
}

#[test]
fn a_slow_disk_moves_no_device() {
    let mut town = Town::new(5, 30, 10);
    let dials = town.world.dials();
    town.suffer(2, Drag { disk_ms: 100, ..NONE }, 4_000, 0);
    assert!(is_demoted(&mut town.world, 2));
    assert_eq!(town.world.dials(), dials);
}

#[test]
fn a_demoted_node_blames_no_other() {
    let Town { mut world, people, .. } = Town::new(5, 30, 10);
    people.iter().for_each(|who| world.stop(*who));
    world.set_drag(2, Drag { delay_ms: 50, ..NONE });
    assert!(world.run_until(5_000, |world| is_demoted(world, 2)));
    world.set_blocked(3, 2, true);
    world.filter(|_, frame| {
        if let Frame::Down(FromNode::Notice(Notice::Avoid(nodes)), ..) = frame {
            assert_eq!(nodes[..], [2]);
        }
        Verdict::Pass
    });
    world.run_for(1_000);
    // Some of them still think of it as their home.
    people.iter().for_each(|who| world.restart(*who));
    world.run_for(1_000);
}

#[test]
fn a_device_that_waits_to_be_approved_has_a_standby() {
    let mut world = World::new(1, 3);
    world.sign_up("ann");
    let (joiner, _) = world.offer("ann");
    assert!(world.run_until(3_000, |world| world.nodes_of(joiner).len() == 2));
}

#[test]
fn a_device_that_is_linked_while_two_disks_are_slow_shows_no_history_as_new() {
    for seed in 0..4 {
        let mut world = World::with(seed, Setup { nodes: 5, shards: 20, ..Setup::default() });
        let [ada, bob] = ["ada", "bob"].map(|name| world.sign_up(name).0);
        let groups = Vec::from_iter((0..8).map(|n| format!("g{n}")));
        groups.iter().for_each(|group| _ = world.create_group(bob, group, &["ada"]));
        world.sync(ada);
        world.stop(ada);
        groups.iter().for_each(|group| _ = world.say(bob, group, "old"));
        let (tablet, code) = world.offer("ada");
        let slow = [1 + seed as u16, 2 + seed as u16];
        slow.into_iter().for_each(|node| world.set_drag(node, Drag { disk_ms: 2_500, ..NONE }));
        groups.iter().for_each(|group| _ = world.start_send(bob, group, "busy"));
        world.run_for(2_800);
        world.restart(ada);
        let approval = Command::Approve { code };
        let early = world.call(ada, approval.clone());
        slow.into_iter().for_each(|node| world.set_drag(node, NONE));
        world.run_for(10_000);
        if let Err(why) = early {
            assert!(why.is_passing(), "seed {seed}: {why}");
            world.call(ada, approval).unwrap();
        }
        world.say(bob, "g0", "new");
        world.run_for(10_000);
        let shown = world.shown(tablet);
        assert!(
            shown.contains(&"new".into()) && !shown.contains(&"old".into()),
            "seed {seed}: {shown:?}"
        );
    }
}
