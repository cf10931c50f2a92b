//! On noisy machines, the cluster's reactions cost less than what they react to.
//!
//! A hundred connections stand for a node's hundred thousand, since nodes may move only five devices a second.
//! `cargo test -p lanternpost-sim --test cluster noise -- --ignored --nocapture` prints what each level of noise costs.

use std::collections::BTreeSet;

use lanternpost_sim::{Drag, Setup, Who, World};
use lanternpost_wire::NodeId;
use rand::RngExt;

use crate::slow_nodes::Town;

const TALKERS: usize = 48;
const IDLE: usize = 240;
const SHARDS_EACH: u16 = 4;
/// A bare round trip then takes about 22 ms at p90 and 75 at p99, as it did on crowded virtual machines.
const NOISE_MS: u64 = 20;

struct City {
    town: Town,
    /// Those who neither write nor are written to, each with the nodes that it was connected to.
    idle: Vec<(Who, Vec<NodeId>)>,
    /// Writes to them, where a story says so.
    herald: Who,
}

impl City {
    fn new(nodes: u16, gap_ms: u64) -> Self {
        let mut setup = Setup { nodes, zones: 3, shards: SHARDS_EACH * nodes, ..Setup::default() };
        setup.limits.moves_per_s = 5;
        let mut town = Town::with(setup, TALKERS, gap_ms);
        let world = &mut town.world;
        let idle = Vec::from_iter((0..IDLE).map(|at| world.sign_up(&format!("idle{at}")).0));
        world.run_for(15_000);
        let idle = idle.into_iter().map(|who| (who, world.nodes_of(who))).collect();
        Self { idle, herald: town.first(), town }
    }

    /// Some machines are noisier than others.
    fn make_noise(&mut self, noise_ms: u64) {
        for id in self.town.world.node_ids() {
            let noise_ms = noise_ms * [4, 5, 3, 6, 4][usize::from(id) % 5] / 4;
            self.town.world.set_drag(id, Drag { noise_ms, ..Drag::default() });
        }
    }

    /// How many idle devices no longer have the same two nodes.
    fn moved(&self) -> usize {
        self.idle.iter().filter(|(who, nodes)| self.town.world.nodes_of(*who) != *nodes).count()
    }

    /// How many idle devices have either connection at `node`.
    fn at(&self, node: NodeId) -> usize {
        self.idle.iter().filter(|it| self.town.world.nodes_of(it.0).contains(&node)).count()
    }

    /// Chats for `secs`. Returns how many demotions began, how many stood on average, and the p99.
    fn watch(&mut self, secs: u64) -> (usize, f64, u64) {
        let mut demoted = 0;
        let (from_ms, mut before, mut demotions) = (self.town.world.now_ms(), BTreeSet::new(), 0);
        for _ in 0..10 * secs {
            self.town.chat(100);
            let lanes = self.town.world.lanes(1);
            let now = BTreeSet::from_iter(lanes[0].host().slow_nodes().map(|it| it.node));
            demotions += now.difference(&before).count();
            demoted += now.len();
            before = now;
        }
        let to_ms = self.town.world.now_ms();
        self.town.chat(2_000);
        (demotions, demoted as f64 / (10 * secs) as f64, self.town.waits_ms((from_ms, to_ms)).0)
    }

    /// The longest wait of the messages that are sent while `fault` holds for `ms`.
    fn longest_ms(&mut self, ms: u64, fault: impl Fn(&mut World, bool)) -> u64 {
        fault(&mut self.town.world, true);
        let span = self.town.chat(ms);
        fault(&mut self.town.world, false);
        self.town.chat(1_000);
        self.town.waits_ms(span).1
    }
}

#[test]
#[ignore = "a measurement, which takes minutes"]
fn sweep() {
    std::thread::scope(|scope| {
        for noise_ms in [NOISE_MS / 2, NOISE_MS, 3 * NOISE_MS / 2] {
            scope.spawn(move || {
                let mut city = City::new(12, 4);
                city.make_noise(noise_ms);
                city.town.chat(10_000);
                let dials = city.town.world.dials();
                let (demotions, demoted, p99) = city.watch(60);
                let (dials, moved) = (city.town.world.dials() - dials, city.moved());
                city.town.world.set_drag(2, Drag { delay_ms: 150, noise_ms, ..Drag::default() });
                let from_ms = city.town.world.now_ms();
                let (.., late_p99) = city.watch(10);
                let (settled_p99, _) = city.town.waits_ms((from_ms + 2_000, from_ms + 10_000));
                println!(
                    "noise {noise_ms}: {demotions} demotions, {demoted:.1} at a time, p99 {p99}, {dials} dials, {moved} idle devices \
                     moved; with a late node, p99 {late_p99}, or {settled_p99} after 2 s, and {} moved",
                    city.moved()
                );
            });
        }
    });
}

/// What hosts withhold from twelve machines: from a twentieth of the time to a third.
const UNEVEN_MS: [u64; 12] = [8, 12, 45, 10, 20, 8, 14, 32, 10, 12, 24, 10];

/// What a spell on machines of uneven noise cost.
#[derive(Debug, Default)]
struct Unrest {
    /// How often an idle device changed its node, and its standby's.
    moves: [usize; 2],
    /// On average, and the least share of its shards that any node led, in percent.
    demoted: f64,
    least_led: usize,
    p99_ms: u64,
}

impl City {
    /// Each idle device gets a message about once in 45 s, as at the daily peak. Hosts change every 30 s.
    fn endure(&mut self, secs: u64, percent: u64) -> Unrest {
        let (ids, from_ms) = (self.town.world.node_ids(), self.town.world.now_ms());
        let (mut unrest, mut led) = (Unrest::default(), vec![0; ids.len()]);
        for step in 0..10 * secs as usize {
            let world = &mut self.town.world;
            for id in
                ids.iter().filter(|id| (step + 25 * usize::from(**id)) % 300 == 0 || step == 0)
            {
                let wobble = world.rng.random_range(70..=130);
                let noise_ms = UNEVEN_MS[usize::from(*id) % 12] * percent * wobble / 10_000;
                world.set_drag(*id, Drag { noise_ms, ..Drag::default() });
            }
            if step % 2 == 0 {
                let reader = world.rng.random_range(0..IDLE);
                world.start_send(self.herald, &format!("@idle{reader}"), "news");
            }
            self.town.chat(100);
            let world = &self.town.world;
            for (who, before) in &mut self.idle {
                let now = world.nodes_of(*who);
                if now.len() == 2 && now != *before {
                    unrest.moves[usize::from(now[0] == before[0])] += 1;
                    *before = now;
                }
            }
            unrest.demoted +=
                world.lanes(1)[0].host().slow_nodes().count() as f64 / (10 * secs) as f64;
            led.iter_mut().zip(&ids).for_each(|(sum, id)| *sum += world.leading(*id));
        }
        let to_ms = self.town.world.now_ms();
        self.town.chat(2_000);
        let least = led.into_iter().min().expect("there are nodes");
        unrest.least_led = 10 * least / usize::from(SHARDS_EACH) / secs as usize;
        Unrest { p99_ms: self.town.waits_ms((from_ms, to_ms)).0, ..unrest }
    }
}

#[test]
#[ignore = "a measurement, which takes minutes"]
fn uneven_sweep() {
    std::thread::scope(|scope| {
        for percent in [50, 100, 150] {
            scope.spawn(move || {
                let mut city = City::new(12, 8);
                let onset = city.endure(50, percent).moves;
                let Unrest { moves, demoted, least_led, p99_ms } = city.endure(120, percent);
                let noise_ms = UNEVEN_MS[1] * percent / 100;
                city.town.world.set_drag(1, Drag { delay_ms: 150, noise_ms, ..Drag::default() });
                let from_ms = city.town.world.now_ms();
                let (.., late_p99) = city.watch(10);
                let (settled_p99, _) = city.town.waits_ms((from_ms + 2_000, from_ms + 10_000));
                println!(
                    "{percent}%: {onset:?} moves at the onset; then {moves:?}, with {demoted:.1} demoted, one node \
                     leading {least_led}%, and a p99 of {p99_ms}; with a late node {late_p99}, or {settled_p99} after 2 s"
                );
            });
        }
    });
}

#[test]
fn noise_that_all_nodes_share_demotes_few_and_moves_no_idle_device() {
    let mut city = City::new(9, 10);
    city.make_noise(NOISE_MS);
    city.town.chat(10_000);
    let (_, demoted, _) = city.watch(30);
    assert!(demoted <= 1.0 && city.moved() == 0, "{demoted} and {}", city.moved());
}

#[test]
fn a_node_that_stalls_once_keeps_its_idle_devices_and_holds_up_no_message() {
    let mut city = City::new(6, 10);
    for (node, ms) in [(1, 400), (2, 1_200)] {
        let longest_ms = city.longest_ms(ms, |world, is_on| world.set_frozen(node, is_on));
        city.town.chat(3_000);
        assert!(longest_ms <= 400 && city.moved() == 0, "{longest_ms} ms, {} moved", city.moved());
    }
}

#[test]
fn a_node_that_stays_silent_loses_its_idle_devices_too() {
    let mut city = City::new(6, 10);
    city.town.world.set_frozen(1, true);
    let span = city.town.chat(6_000);
    assert_eq!(city.at(1), 0);
    city.town.chat(1_000);
    assert!(city.town.waits_ms(span).1 <= 400);
}

#[test]
fn an_idle_device_leaves_a_late_node_once_it_has_news_or_something_to_say() {
    let mut city = City::new(6, 10);
    let mut on_it = city.idle.iter().enumerate().filter(|(_, it)| it.1[0] == 2);
    let [(nth, reader), (_, writer)] =
        [(); 2].map(|()| on_it.next().map(|(nth, it)| (nth, it.0)).expect("an idle device"));
    let (name, friend) = (format!("@idle{nth}"), city.town.world.sign_up("friend").0);
    let world = &mut city.town.world;
    world.say(friend, &name, "before");
    world.say(writer, "@friend", "before");
    world.run_for(5_000);
    world.set_drag(2, Drag { delay_ms: 150, ..Drag::default() });
    city.town.chat(1_000);
    let span = city.town.chat(3_000);
    assert_eq!(city.moved(), 0);
    let world = &mut city.town.world;
    for (from, to, reader) in [(friend, &name[..], reader), (writer, "@friend", friend)] {
        world.start_send(from, to, to);
        assert!(world.run_until(50, |world| world.shown(reader).contains(&to.into())), "{to}");
    }
    city.town.chat(1_000);
    assert!(city.town.waits_ms(span).1 <= 50, "{:?}", city.town.waits_ms(span));
    // The node stays demoted for long after its trouble.
    city.town.world.set_drag(2, Drag::default());
    city.town.world.run_for(28_000);
    assert!(city.moved() <= 2, "{} moved", city.moved());
}

#[test]
fn a_standby_that_stays_on_a_late_node_takes_over_from_one_that_freezes() {
    let mut city = City::new(6, 10);
    let (reader, nodes) = city.idle[0].clone();
    let world = &mut city.town.world;
    let friend = (0..).map(|nth| {
        let who = world.sign_up(&format!("friend{nth}")).0;
        world.run_for(2_000);
        (who, world.nodes_of(who))
    });
    let friend = { friend }.find(|it| !nodes.contains(&it.1[0])).expect("names have no end").0;
    world.say(friend, "@idle0", "before");
    world.set_drag(nodes[1], Drag { delay_ms: 150, ..Drag::default() });
    city.town.chat(3_000);
    let world = &mut city.town.world;
    assert_eq!(world.nodes_of(reader), nodes);
    world.set_frozen(nodes[0], true);
    world.start_send(friend, "@idle0", "after");
    assert!(world.run_until(2_000, |world| world.shown(reader).len() == 2));
}

#[test]
fn a_node_that_stays_late_keeps_its_idle_devices_and_holds_up_no_message() {
    let mut city = City::new(6, 20);
    city.town.world.set_drag(2, Drag { delay_ms: 150, ..Drag::default() });
    city.town.chat(2_000);
    let span = city.town.chat(22_000);
    city.town.chat(1_000);
    assert!(city.at(2) > 0 && city.moved() == 0, "{} moved", city.moved());
    assert!(city.town.waits_ms(span).1 <= 50, "{:?}", city.town.waits_ms(span));
}

#[test]
fn a_cluster_is_at_rest_although_a_demoted_node_has_devices_elsewhere() {
    let mut city = City::new(6, 20);
    city.town.world.set_drag(2, Drag { delay_ms: 150, ..Drag::default() });
    city.town.chat(5_000);
    let world = &city.town.world;
    let away = |id| world.node(id).map(|it| it.stats().away_from_home);
    assert_eq!(world.node_ids().into_iter().filter_map(away).sum::<u64>(), 0);
}
