//! A fault near the nodes' capacity, while people go on writing, coming and going.
//!
//! `--no-capture` prints what each two seconds cost. `PEAK_SEED`, `PEAK_CORES` and `PEAK_RATE`
//! vary the story.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use lanternpost_client::{ChatEvent, Event};
use lanternpost_sim::{Frame, Setup, Verdict, Who, World};
use lanternpost_wire::{Failure, FromNode, Notice, Outage, Request};
use rand::RngExt;
use rand::seq::IndexedRandom;
use rand::seq::index::sample;

const PEOPLE: usize = 300;
const GROUPS: usize = 600;
const GROUP_SIZE: usize = 6;
const SHARDS: u16 = 24;
const TICK_MS: u64 = 50;
const SPELL_MS: u64 = 2_000;

fn setting<T: std::str::FromStr>(name: &str, usual: T) -> T {
    std::env::var(name).ok().and_then(|it| it.parse().ok()).unwrap_or(usual)
}

struct Person {
    who: Who,
    groups: Vec<usize>,
    online_since_ms: Option<u64>,
    /// When each message that it has yet to show was sent, by number.
    unshown: BTreeMap<u64, u64>,
    events_seen: usize,
}

/// How much CPU each node has, and how well the cluster must then do.
#[derive(Clone, Copy)]
struct Trial {
    cores: f64,
    /// The limit of the p99 before the fault.
    calm_ms: u64,
    /// From this long after the fault, the p99 is at most twice the calm one, plus `slack_ms`.
    recovery_s: u64,
    slack_ms: u64,
}

const BUSY: Trial = Trial { cores: 0.025, calm_ms: 1_000, recovery_s: 24, slack_ms: 0 };
const BUSIER: Trial = Trial { cores: 0.0235, calm_ms: 2_000, recovery_s: 30, slack_ms: 1_000 };

struct Peak {
    world: World,
    people: Vec<Person>,
    groups: Vec<Vec<usize>>,
    cores: f64,
    sends_per_s: u64,
    sent: u64,
    calls: Rc<RefCell<BTreeMap<&'static str, u64>>>,
}

impl Peak {
    fn new(cores: f64) -> Self {
        let mut setup = Setup { nodes: 6, zones: 3, shards: SHARDS, ..Setup::default() };
        setup.limits = Default::default();
        let mut world = World::with(setting("PEAK_SEED", 1), setup);
        let person = |at| Person {
            who: world.sign_up(&format!("user{at}")).0,
            groups: Vec::new(),
            online_since_ms: Some(0),
            unshown: BTreeMap::new(),
            events_seen: 0,
        };
        let mut people: Vec<_> = (0..PEOPLE).map(person).collect();
        let group = |number: usize| {
            let mut members = BTreeSet::from([number % PEOPLE]);
            members.extend(sample(&mut world.rng, PEOPLE, GROUP_SIZE - 1));
            let members = Vec::from_iter(members);
            let names = Vec::from_iter(members[1..].iter().map(|at| format!("user{at}")));
            let names = Vec::from_iter(names.iter().map(String::as_str));
            world.create_group(people[members[0]].who, &format!("club {number}"), &names);
            members.iter().for_each(|&at| people[at].groups.push(number));
            members
        };
        let groups = (0..GROUPS).map(group).collect();
        world.timeout_ms = 120_000;
        let calls = Rc::new(RefCell::new(BTreeMap::new()));
        let counted = calls.clone();
        world.filter(move |_, frame| {
            *counted.borrow_mut().entry(kind(&frame)).or_default() += 1;
            Verdict::Pass
        });
        let (cores, sends_per_s) = (setting("PEAK_CORES", cores), setting("PEAK_RATE", 100));
        let mut peak = Self { world, people, groups, cores, sends_per_s, sent: 0, calls };
        peak.world.run_for(2_000);
        (0..PEOPLE).step_by(3).for_each(|at| peak.set_online(at, false));
        peak.set_cpu(1.0);
        peak
    }

    fn set_cpu(&mut self, share: f64) {
        for node in self.world.node_ids() {
            self.world.set_cpu(node, Some(share * self.cores));
        }
    }

    fn set_online(&mut self, at: usize, is_online: bool) {
        self.people[at].online_since_ms = is_online.then_some(self.world.now_ms());
        self.world.set_online(self.people[at].who, is_online);
    }

    fn someone(&mut self, is_online: bool) -> usize {
        let mut draws = std::iter::repeat_with(|| self.world.rng.random_range(0..PEOPLE));
        draws.find(|&at| self.people[at].online_since_ms.is_some() == is_online).unwrap_or(0)
    }

    fn send(&mut self) {
        let from = self.someone(true);
        let Person { who, groups, .. } = &self.people[from];
        let group = groups[self.world.rng.random_range(0..groups.len())];
        self.sent += 1;
        self.world.start_send(*who, &format!("club {group}"), &self.sent.to_string());
        for &to in self.groups[group].iter().filter(|to| **to != from) {
            self.people[to].unshown.insert(self.sent, self.world.now_ms());
        }
    }

    /// One device comes, and one goes whose own messages are not on their way.
    fn swap(&mut self) {
        let comes = self.someone(false);
        let may_go = |it: &Person| it.online_since_ms.is_some() && !self.world.is_waiting(it.who);
        let idle = Vec::from_iter((0..PEOPLE).filter(|at| may_go(&self.people[*at])));
        if let Some(&goes) = idle.choose(&mut self.world.rng) {
            self.set_online(comes, true);
            self.set_online(goes, false);
        }
    }

    /// Gives the p99 of the waits that end in it, and of those of online devices that have not.
    fn spell(&mut self) -> u64 {
        let (mut waits, cpu_ms) = (Vec::new(), self.world.cpu_ms());
        for _ in 0..SPELL_MS / TICK_MS {
            self.swap();
            for _ in 0..TICK_MS / 10 {
                let due = self.sends_per_s + self.world.rng.random_range(0..100);
                (0..due / 100).for_each(|_| self.send());
                self.world.run_for(10);
            }
            for Person { who, online_since_ms, unshown, events_seen, .. } in &mut self.people {
                let events = self.world.events(*who);
                for event in &events[std::mem::replace(events_seen, events.len())..] {
                    if let Event::Chat(ChatEvent::Message(message)) = event
                        && let Some(Ok(number)) = message.content.text().map(str::parse)
                        && let Some(sent_ms) = unshown.remove(&number)
                    {
                        waits.push(self.world.now_ms() - sent_ms.max(online_since_ms.unwrap_or(0)));
                    }
                }
            }
        }
        let (shown, now_ms) = (waits.len(), self.world.now_ms());
        for person in &self.people {
            let Some(since_ms) = person.online_since_ms else { continue };
            waits.extend(person.unshown.values().map(|sent_ms| now_ms - since_ms.max(*sent_ms)));
        }
        waits.sort_unstable();
        let p99_ms = waits.get(waits.len() * 99 / 100).copied().unwrap_or(0);
        let busy = (self.world.cpu_ms() - cpu_ms) as f64 / (6.0 * self.cores * SPELL_MS as f64);
        let node = |id| {
            let node = self.world.node(id)?;
            let status = self.world.node_status(id)?;
            let leads = status.leaders.iter().filter(|it| **it == Some(id)).count();
            let is_slow = status.slow.iter().any(|slow| slow.node == id);
            Some(format!("{}/{leads}{}", node.stats().accounts_online, ["", "!"][is_slow as usize]))
        };
        let nodes = Vec::from_iter(self.world.node_ids().into_iter().filter_map(node)).join(" ");
        let calls = self.calls.take().into_iter().filter(|(kind, _)| *kind != "answer");
        let calls = Vec::from_iter(calls.map(|(kind, count)| format!("{kind} {count}"))).join(", ");
        println!(
            "p99 {p99_ms:>5}, shown {shown:>4}, {:>3.0}% busy | {nodes} | {calls}",
            100.0 * busy
        );
        p99_ms
    }

    fn play(&mut self, secs: u64) -> Vec<u64> {
        (0..secs * 1_000 / SPELL_MS).map(|_| self.spell()).collect()
    }

    /// Plays a calm stretch, then `fault`, and checks that it is soon as if there had been none.
    fn recovers_from(fault: impl Fn(&mut Self)) {
        for trial in [BUSY, BUSIER] {
            let mut peak = Self::new(trial.cores);
            let worst_ms = |spells: &[u64]| spells.iter().copied().max().unwrap_or(0);
            let calm_ms = worst_ms(&peak.play(12)[3..]);
            assert!(calm_ms < trial.calm_ms, "the nodes do not carry the load even at first");
            println!("the fault begins");
            fault(&mut peak);
            println!("the fault ends");
            peak.play(trial.recovery_s);
            let after_ms = worst_ms(&peak.play(6));
            assert!(
                after_ms <= 2 * calm_ms + trial.slack_ms,
                "the overload lasts: {after_ms} ms against {calm_ms}"
            );
        }
    }
}

fn kind(frame: &Frame) -> &'static str {
    match frame {
        Frame::Up(call) => match &call.request {
            Request::Append(_) => "send",
            Request::SignIn(_) => "sign-in",
            Request::ChangesSince { .. } => "moved",
            Request::Read(_) => "read",
            Request::Check { .. } => "check",
            Request::Facts { .. } => "facts",
            Request::Open(_) => "open",
            Request::Ping | Request::Standby(_) => "ping",
            _ => "other",
        },
        Frame::Down(FromNode::Answer { result: Err(failure), .. }, _) => match failure {
            Failure::Unavailable { why: Outage::NoMajority, .. } => "NO MAJORITY",
            Failure::Unavailable { .. } => "REFUSED",
            _ => "FAILED",
        },
        Frame::Down(FromNode::Notice(Notice::Entry(_)), _) => "push",
        Frame::Down(FromNode::Notice(Notice::Resync), _) => "RESYNC",
        Frame::Down(FromNode::Notice(Notice::Queued { .. }), _) => "queued",
        Frame::Down(..) => "answer",
    }
}

#[test]
fn an_overload_ends_soon_after_a_lost_zone_is_back() {
    Peak::recovers_from(|peak| {
        let zone = peak.world.zone_around(1);
        peak.world.partition(&zone);
        zone.iter().for_each(|node| peak.world.set_reachable(*node, false));
        peak.play(20);
        peak.world.heal();
        zone.iter().for_each(|node| peak.world.set_reachable(*node, true));
    });
}

#[test]
fn an_overload_ends_soon_after_all_devices_return_at_once() {
    Peak::recovers_from(|peak| {
        let away = Vec::from_iter((0..PEOPLE).filter(|at| at % 10 > 0));
        away.iter().for_each(|at| peak.set_online(*at, false));
        peak.play(20);
        away.iter().filter(|at| *at % 3 > 0).for_each(|at| peak.set_online(*at, true));
    });
}

#[test]
fn an_overload_ends_soon_after_the_nodes_have_all_their_cpu_again() {
    Peak::recovers_from(|peak| {
        peak.set_cpu(0.5);
        peak.play(10);
        peak.set_cpu(1.0);
    });
}
