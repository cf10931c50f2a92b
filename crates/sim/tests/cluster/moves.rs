//! Crowds of devices move: off a node that stops or freezes, home again, and back after an outage.
//!
//! Each node has a tenth of a core, so that hundreds of devices stand for thousands.

use std::cell::Cell;
use std::collections::VecDeque;
use std::rc::Rc;

use lanternpost_client::{Command, Error};
use lanternpost_node::Limits;
use lanternpost_sim::{Frame, Setup, Verdict, Who, World};
use lanternpost_wire::{FromNode, NodeId, Notice};

const CORES: f64 = 0.1;
const TALKERS: usize = 40;
const SEND_GAP_MS: u64 = 50;

struct Crowd {
    world: World,
    /// Each writes to the next.
    talkers: Vec<Who>,
    idle: Vec<Who>,
    sent: usize,
    /// Each reader that lacks a text, and when that was sent.
    unshown: VecDeque<(Who, String, u64)>,
    longest_ms: u64,
}

fn limits() -> Limits {
    Limits {
        moves_per_s: (f64::from(Limits::default().moves_per_s) * CORES) as u32,
        ..Limits::default()
    }
}

impl Crowd {
    fn new(seed: u64, nodes: u16, devices: usize) -> Self {
        let limits = limits();
        let setup = Setup { nodes, zones: 3, shards: 24, workers: 1, limits, ..Setup::default() };
        let mut world = World::with(seed, setup);
        let mut idle = Vec::from_iter((0..devices).map(|at| world.sign_up(&format!("u{at}")).0));
        let talkers = Vec::from_iter(idle.drain(..TALKERS));
        for (at, who) in talkers.iter().enumerate() {
            world.say(*who, &format!("@u{}", (at + 1) % TALKERS), "first");
        }
        world.run_for(15_000);
        world.node_ids().into_iter().for_each(|id| world.set_cpu(id, Some(CORES)));
        Self { world, talkers, idle, sent: 0, unshown: VecDeque::new(), longest_ms: 0 }
    }

    /// Goes on talking until `is_over`, and says how long that took.
    #[track_caller]
    fn talk_until(&mut self, limit_ms: u64, mut is_over: impl FnMut(&World) -> bool) -> u64 {
        let began_ms = self.world.now_ms();
        while !is_over(&self.world) {
            assert!(self.world.now_ms() < began_ms + limit_ms, "it took over {limit_ms} ms");
            let (next, text) = ((self.sent + 1) % TALKERS, self.sent.to_string());
            self.world.start_send(self.talkers[self.sent % TALKERS], &format!("@u{next}"), &text);
            self.unshown.push_back((self.talkers[next], text, self.world.now_ms()));
            self.sent += 1;
            for _ in 0..SEND_GAP_MS / 5 {
                self.world.run_for(5);
                let oldest_ms = self.unshown.front().map_or(0, |it| self.world.now_ms() - it.2);
                self.longest_ms = self.longest_ms.max(oldest_ms);
                self.unshown.retain(|(to, text, _)| !self.world.shown(*to).contains(text));
            }
        }
        self.world.now_ms() - began_ms
    }

    fn talk_for(&mut self, ms: u64) {
        let until_ms = self.world.now_ms() + ms;
        self.talk_until(ms + SEND_GAP_MS, |world| world.now_ms() >= until_ms);
    }

    fn begin_stop(&mut self, id: NodeId) {
        self.world.operate_lanes(id, |node| {
            node.step_aside(limits().leaving_ms(node.stats().connections))
        });
    }

    /// Restarts a node, and waits as `cluster wait` does.
    fn start_again(&mut self, id: NodeId) {
        self.world.kill_node(id);
        self.world.start_node(id);
        self.talk_until(10_000, |world| world.leading(id) > 0);
        self.talk_until(10_000, |world| away_from_home(world) == 0);
    }

    /// Has `devices` come online within a second.
    fn storm(&mut self, devices: &[Who]) {
        for some in devices.chunks(devices.len().div_ceil(20)) {
            some.iter().for_each(|who| self.world.set_online(*who, true));
            self.talk_for(SEND_GAP_MS);
        }
    }

    /// The two devices of a further account.
    fn with_thief(&mut self) -> (Who, Who) {
        let owner = self.world.sign_up("owner").0;
        let thief = self.world.link(&[owner]);
        self.world.say(self.talkers[0], "@owner", "before");
        self.world.run_for(3_000);
        (owner, thief)
    }

    /// Removes `thief`, and checks that only its owner is given the next message.
    fn remove(&mut self, owner: Who, thief: Who) {
        self.world.remove(&[owner], thief);
        self.world.say(self.talkers[0], "@owner", "secret");
        self.talk_until(30_000, |world| world.shown(owner).contains(&"secret".into()));
    }

    fn assert_out(&mut self, thief: Who) {
        assert!(matches!(self.world.call(thief, Command::Sync), Err(Error::Removed { .. })));
        assert!(!self.world.shown(thief).contains(&"secret".into()));
    }
}

fn accounts_on(world: &World, node: NodeId) -> u64 {
    world.node(node).map_or(0, |it| it.stats().accounts_online)
}

fn accounts_online(world: &World) -> u64 {
    world.node_ids().into_iter().map(|id| accounts_on(world, id)).sum()
}

fn away_from_home(world: &World) -> u64 {
    let nodes = world.node_ids().into_iter().filter_map(|id| world.node(id));
    nodes.map(|it| it.stats().away_from_home).sum()
}

fn is_empty(world: &World, node: NodeId) -> bool {
    world.node(node).is_some_and(|it| it.stats().connections == 0) && world.leading(node) == 0
}

#[test]
fn a_rolling_restart_stalls_no_message_and_piles_no_devices_up() {
    let mut crowd = Crowd::new(1, 6, 1_200);
    let shares = Vec::from_iter((1..=3).map(|id| (id, accounts_on(&crowd.world, id))));
    for (id, share) in shares {
        assert!(accounts_on(&crowd.world, id) <= share * 11 / 10, "devices have piled up");
        crowd.begin_stop(id);
        crowd.talk_until(10_000, |world| is_empty(world, id));
        crowd.start_again(id);
        assert!(accounts_on(&crowd.world, id) >= share * 19 / 20, "devices have stayed away");
    }
    println!("{} ms", crowd.longest_ms);
    assert!(crowd.longest_ms <= 100, "{} ms", crowd.longest_ms);
}

#[test]
fn a_device_that_is_removed_while_it_moves_is_given_nothing_at_either_end() {
    for (seed, is_returning, delay_ms) in
        [(4, false, 0), (5, false, 1_500), (6, true, 0), (7, true, 1_000)]
    {
        let mut crowd = Crowd::new(seed, 3, 300);
        let (owner, thief) = crowd.with_thief();
        let home = crowd.world.nodes_of(thief)[0];
        crowd.begin_stop(home);
        if is_returning {
            crowd.talk_until(10_000, |world| is_empty(world, home));
            crowd.world.kill_node(home);
            crowd.world.start_node(home);
            crowd.talk_until(10_000, |world| accounts_on(world, home) > 10);
        }
        crowd.talk_for(delay_ms);
        crowd.remove(owner, thief);
        crowd.talk_for(5_000);
        crowd.assert_out(thief);
    }
}

#[test]
fn a_home_that_is_slow_to_take_devices_is_sent_few_at_a_time() {
    let mut crowd = Crowd::new(8, 3, 600);
    crowd.begin_stop(1);
    crowd.talk_until(10_000, |world| is_empty(world, 1));
    crowd.talk_for(5_000);
    crowd.world.kill_node(1);
    crowd.world.set_reachable(1, false);
    crowd.world.start_node(1);
    let invited = Rc::new(Cell::new(0));
    let count = invited.clone();
    crowd.world.filter(move |_, frame| {
        let is_invitation = matches!(frame, Frame::Down(FromNode::Notice(Notice::Home(1)), _));
        count.set(count.get() + usize::from(is_invitation));
        Verdict::Pass
    });
    crowd.talk_until(10_000, |_| invited.get() > 0);
    crowd.talk_for(3_000);
    assert!(invited.get() <= 40 && away_from_home(&crowd.world) > 100, "{invited:?}");
}

#[test]
fn a_device_that_could_not_reach_its_home_is_invited_again() {
    let mut world = World::new(1, 4);
    let ada = world.sign_up("ada").0;
    world.run_for(10_000);
    let home = world.nodes_of(ada)[0];
    world.kill_node(home);
    world.run_for(5_000);
    world.set_reachable(home, false);
    world.start_node(home);
    world.run_for(11_000);
    world.set_reachable(home, true);
    assert!(world.run_until(15_000, |world| accounts_on(world, home) == 1));
}

#[test]
fn a_storm_costs_each_device_as_much_whatever_its_size() {
    let mut crowd = Crowd::new(2, 3, 2_000);
    let [small, large] = [200, 1_960].map(|count| {
        let (all, returning) = (accounts_online(&crowd.world), crowd.idle[..count].to_vec());
        returning.iter().for_each(|who| crowd.world.set_online(*who, false));
        crowd.talk_for(2_000);
        let cpu_ms = crowd.world.cpu_ms();
        crowd.talk_for(1_000);
        let (dials, calm_ms, cpu_ms) =
            (crowd.world.dials(), crowd.world.cpu_ms() - cpu_ms, crowd.world.cpu_ms());
        crowd.storm(&returning);
        let took_ms = 1_000 + crowd.talk_until(60_000, |world| accounts_online(world) >= all);
        let each_us =
            (crowd.world.cpu_ms() - cpu_ms - calm_ms * took_ms / 1_000) * 1_000 / count as u64;
        let links: usize = returning.iter().map(|who| crowd.world.nodes_of(*who).len()).sum();
        let dials = (crowd.world.dials() - dials - links) as f64 / count as f64;
        println!(
            "{count}: {took_ms} ms, {dials:.2} dials in vain and {each_us} µs each; others {} ms",
            crowd.longest_ms
        );
        assert!(dials < 1.0, "{dials}");
        crowd.talk_for(10_000);
        each_us
    });
    assert!(large <= small * 5 / 4, "{small} and {large} µs");
    assert!(crowd.longest_ms <= 400, "{} ms", crowd.longest_ms);
}

#[test]
fn a_thief_that_waits_in_a_storm_is_removed_meanwhile_and_everyone_else_gets_a_standby_in_the_end()
{
    let mut crowd = Crowd::new(9, 3, 900);
    let (owner, thief) = crowd.with_thief();
    let returning = [&crowd.idle[..], &[thief]].concat();
    returning.iter().for_each(|who| crowd.world.set_online(*who, false));
    crowd.talk_for(1_000);
    crowd.storm(&returning);
    crowd.remove(owner, thief);
    let idle = crowd.idle.clone();
    crowd.talk_until(60_000, |world| idle.iter().all(|who| world.nodes_of(*who).len() == 2));
    crowd.assert_out(thief);
}

#[test]
fn an_owner_who_connects_behind_a_storm_has_removed_a_thief_within_two_seconds() {
    let mut crowd = Crowd::new(9, 3, 2_000);
    let (owner, thief) = crowd.with_thief();
    let (all, idle) = (accounts_online(&crowd.world), crowd.idle.clone());
    idle.iter().chain([&owner]).for_each(|who| crowd.world.set_online(*who, false));
    crowd.talk_for(1_000);
    crowd.storm(&idle);
    // Its first dial is an ordinary one, as in a process that has just started.
    crowd.world.set_online(owner, true);
    crowd.talk_for(SEND_GAP_MS);
    let began_ms = crowd.world.now_ms();
    crowd.world.remove(&[owner], thief);
    let took_ms = crowd.world.now_ms() - began_ms;
    assert!(took_ms <= 2_000, "{took_ms} ms");
    assert!(accounts_online(&crowd.world) < all * 3 / 4, "the storm was over");
    crowd.assert_out(thief);
}

#[test]
fn a_sender_passes_a_storm_and_everyone_gets_a_standby_in_the_end() {
    let mut crowd = Crowd::new(9, 3, 2_000);
    let (all, idle) = (accounts_online(&crowd.world), crowd.idle.clone());
    let sender = idle[idle.len() - 1];
    crowd.world.say(sender, "@u0", "before");
    idle.iter().for_each(|who| crowd.world.set_online(*who, false));
    crowd.talk_for(1_000);
    crowd.storm(&idle);
    crowd.talk_for(500);
    crowd.world.start_send(sender, "@u0", "in the storm");
    let reader = crowd.talkers[0];
    crowd.talk_until(1_500, |world| world.shown(reader).contains(&"in the storm".into()));
    assert!(accounts_online(&crowd.world) < all * 3 / 4, "the storm was over");
    crowd.talk_until(60_000, |world| idle.iter().all(|who| world.nodes_of(*who).len() == 2));
}

#[test]
fn a_frozen_node_is_left_within_half_a_second() {
    let mut crowd = Crowd::new(3, 6, 2_400);
    crowd.talk_for(2_000);
    crowd.world.set_frozen(1, true);
    crowd.talk_for(3_000);
    println!("frozen: {} ms", crowd.longest_ms);
    assert!(crowd.longest_ms <= 500, "{} ms", crowd.longest_ms);
}
