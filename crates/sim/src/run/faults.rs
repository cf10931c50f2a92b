//! What goes wrong, and the mending of it.

use lanternpost_client::Command;
use lanternpost_replica::{Admin, DiskError, MemoryDisk, NodeId};
use rand::RngExt;
use rand::seq::SliceRandom;

use super::Run;
use super::record::{Hands, Intent};
use crate::{BUCKET, Drag, Weather, Who, World};

/// The most by which the weather delays a frame.
pub(super) const LATEST_MS: u64 = 700;

impl Run {
    /// Each story turns on a few kinds of bad weather, so that no kind hides another.
    pub(super) fn start_faults(&mut self) {
        let [late, late_inside, overtaken, repeated, lost, broken, torn] =
            [0.1, 0.02, 0.2, 0.1, 0.2, 0.02, 1.0].map(|most| most * self.pick_of(&[0.0, 0.2, 1.0]));
        let late_ms = self.pick_of(&[20, 100, LATEST_MS]);
        self.world.weather =
            Weather { late, late_inside, late_ms, overtaken, repeated, lost, broken, torn };
        self.world.timeout_ms = self.pick_of(&[150, 1_000, 3_000, 10_000]);
        if self.mode.has_ledger() {
            let [late, failed, repeated] =
                [0.3, 0.2, 0.3].map(|most| most * self.pick_of(&[0.0, 0.3, 1.0]));
            self.world.ledger_weather = crate::LedgerWeather { late, failed, repeated, late_ms };
        }
        if self.mode.has_node_faults() {
            let id = self.pick_of(&[1, 2, 3]);
            self.fragile = Some((id, self.world.disk(id).copy()));
        }
    }

    pub(super) fn device_fault(&mut self) {
        let Some(who) = self.pick_actor(|actor| actor.hands != Hands::Lost) else { return };
        let (joined, lasts_ms) = (self.actors[&who].keys.is_some(), self.duration_ms());
        // A moment later, so that the fault can fall in the middle of what was just begun.
        if joined && self.world.chance(0.5) {
            self.send_some(who);
            let pause_ms = self.world.rng.random_range(0..12);
            self.wait(pause_ms);
        }
        match self.world.rng.random_range(0..17) {
            0..=3 => {
                if self.world.chance(0.3) {
                    self.mark("a device was stopped");
                    self.world.stop(who);
                } else {
                    self.mark("a device crashed");
                }
                self.world.restart(who);
            }
            4..=5 => self.world.disconnect(who),
            6 => self.world.drop_silently(who),
            7..=9 => {
                self.mark("a device slept");
                self.world.set_online(who, false);
                self.world.after(lasts_ms, move |world| world.set_online(who, true));
            }
            10 => {
                self.mark("a device's disk filled");
                let (commits, storage) =
                    (self.world.rng.random_range(0..4), self.world.storage(who).clone());
                storage.fill_after(Some(commits));
                self.world.after(lasts_ms, move |_| storage.fill_after(None));
            }
            11 if joined => self.rebuild(who),
            12..=14 if joined => match self.actor(who).backup.take() {
                None => self.actor(who).backup = Some(self.world.storage(who).snapshot()),
                Some(backup) => {
                    self.mark("a device was rewound");
                    if self.world.chance(0.5) {
                        self.world.stop(who);
                    }
                    self.world.crash(who);
                    backup.fill_after(None);
                    let other = std::mem::replace(self.world.storage(who), backup);
                    // The other copy may have its turn again.
                    self.actor(who).backup = self.world.chance(0.5).then_some(other);
                    self.forgets_what_it_showed(who);
                    self.new_life(who);
                }
            },
            15 if self.world.chance(0.5) => {
                self.mark("a device was lost");
                self.world.crash(who);
                self.actor(who).hands = Hands::Lost;
            }
            16 => {
                self.mark("a device's clock jumped");
                let skew_ms = self.skew_ms();
                self.world.skew_device_clock(who, skew_ms);
            }
            _ => {}
        }
    }

    pub(super) fn rebuild(&mut self, who: Who) {
        self.mark("a device lost its cache");
        self.world.crash(who);
        self.world.storage(who).clear_cache();
        // Only the store can tell a device with no cache what is old.
        if self.wire.borrow().liar.is_some() {
            self.forgets_what_it_showed(who);
        }
        self.new_life(who);
    }

    fn forgets_what_it_showed(&mut self, who: Who) {
        let seen = self.world.events(who).len();
        self.actor(who).rewinds.push(seen);
    }

    fn new_life(&mut self, who: Who) {
        self.world.restart(who);
        let seen = self.world.events(who).len();
        let actor = self.actor(who);
        (actor.life, actor.life_began, actor.live_since) = (actor.life + 1, seen, None);
        let life = actor.life;
        self.begin(who, Command::Sync, Intent::Sync(life));
    }

    pub(super) fn node_fault(&mut self) {
        let (ids, lasts_ms) = (self.world.node_ids(), self.duration_ms());
        let [id, other] = [(); 2].map(|()| ids[self.world.rng.random_range(0..ids.len())]);
        if self.mode == super::Mode::Lanes && self.world.chance(0.4) {
            return self.lane_fault(id, other, lasts_ms);
        }
        let start = move |world: &mut World| world.start_node(id);
        match self.world.rng.random_range(0..25) {
            0..=2 => {
                self.mark("a node was killed");
                self.world.kill_node(id);
                self.world.after(lasts_ms, start);
            }
            3..=5 => {
                self.mark("a node lost power");
                self.world.cut_power(id);
                self.world.after(lasts_ms, start);
            }
            6 => {
                let keeps_power = self.world.chance(0.3);
                self.mark(if keeps_power {
                    "every node was killed"
                } else {
                    "every node lost power"
                });
                for id in ids {
                    if keeps_power {
                        self.world.kill_node(id)
                    } else {
                        self.world.cut_power(id)
                    }
                    let down_ms = self.duration_ms();
                    self.world.after(down_ms, move |world| world.start_node(id));
                }
            }
            7..=8 => {
                self.mark("a node froze");
                self.world.set_frozen(id, true);
                self.world.after(lasts_ms, move |world| world.set_frozen(id, false));
            }
            9..=11 => {
                self.mark("the nodes were partitioned");
                self.world.partition(&[id, other]);
                self.world.after(lasts_ms, World::heal);
            }
            12 if id != other => {
                self.mark("a link went one way");
                self.world.set_blocked(id, other, true);
                self.world.after(lasts_ms, World::heal);
            }
            13 if id != other
                && self.world.node(other).is_some_and(|it| it.host().map().is_some())
                && self.world.chance(0.5) =>
            {
                self.mark("a node was given another's data");
                self.world.start_on_disk_of(id, other);
                self.world.after(lasts_ms, start);
            }
            13 => self.world.reset_link(id, other),
            14 => {
                self.mark("a node's disk filled");
                let disk = self.world.disk(id).clone();
                disk.set_fault(Some(DiskError::Full));
                self.world.after(lasts_ms, move |_| disk.set_fault(None));
            }
            // A lost disk may call for a recovery, which lifts bars.
            15..=16 if self.mode != super::Mode::Outages => self.lose_a_disk(lasts_ms),
            17 if ids.len() < 6 => {
                self.mark("a node joined");
                self.world.add_node();
            }
            18 => {
                self.mark("a node was drained");
                self.world.admin(other, Admin::Drain(id));
                self.world.after(4 * lasts_ms, move |world| world.admin(other, Admin::Resume(id)));
            }
            20 => {
                self.mark("a node's disk hung");
                let disk = self.world.disk(id).clone();
                disk.set_hung(true);
                self.world.after(2 * lasts_ms, move |_| disk.set_hung(false));
            }
            21..=23 => self.slow_down(id, 1_000 + lasts_ms),
            24 if ids.len() > 3 => self.cut_links(ids, lasts_ms),
            _ => {
                let skew_ms = self.skew_ms();
                self.world.skew_clock(id, skew_ms);
            }
        }
    }

    /// A shard finds out that the ledger is away only when it has a change to write, and after a while.
    pub(super) fn switch_ledger(&mut self) {
        let is_up = self.world.chance(0.3);
        self.world.set_ledger_up(BUCKET, is_up);
        if !is_up && self.world.chance(0.6) {
            self.mark("the ledger stayed away");
            self.act();
            self.wait(3_000);
        }
    }

    /// Leaves the nodes linked in a ring, for so long that some need a relayed link to reach a leader.
    fn cut_links(&mut self, mut ring: Vec<NodeId>, lasts_ms: u64) {
        self.mark("several links were cut");
        self.wait(lasts_ms);
        ring.shuffle(&mut self.world.rng);
        for (at, &from) in ring.iter().enumerate() {
            (2..ring.len() - 1)
                .for_each(|by| self.world.set_blocked(from, ring[(at + by) % ring.len()], true));
        }
        self.wait(9_000);
        if self.world.has_relayed_link() {
            self.mark("a node took a detour");
        }
        self.world.after(1_000 + lasts_ms, World::heal);
    }

    pub(super) fn slow_down(&mut self, id: NodeId, lasts_ms: u64) {
        self.mark("a node turned slow");
        let (ms, none) = (self.pick_of(&[20, 100, 250, 900]), Drag::default());
        let drag = self.pick_of(&[
            Drag { disk_ms: ms, ..none },
            Drag { delay_ms: ms, ..none },
            Drag { loss: 0.1, ..none },
            Drag { kbit_s: Some(2 * ms), ..none },
            Drag { stutter_ms: Some((ms, ms + 50)), ..none },
        ]);
        self.world.set_drag(id, drag);
        self.world.after(lasts_ms, move |world| world.set_drag(id, Drag::default()));
    }

    /// Seconds, days or years, either way.
    fn skew_ms(&mut self) -> i64 {
        let most_ms = self.pick_of(&[60_000, 500_000_000, 200_000_000_000]);
        self.world.rng.random_range(-most_ms..most_ms)
    }

    /// Once in a story, since three replicas promise to survive the loss of one.
    fn lane_fault(&mut self, id: NodeId, other: NodeId, lasts_ms: u64) {
        let lane = self.world.rng.random_range(0..self.world.lanes(id).len().max(1)) as u8;
        match self.world.rng.random_range(0..8) {
            0..=1 => {
                self.mark("a lane stalled");
                self.world.stall_lane(id, lane, lasts_ms);
            }
            2 if id != other => self.world.reset_lanes_link(id, other, lane),
            3 => {
                let Some((id, old)) = self.fragile.take() else { return };
                let (lane, is_empty) = (lane % self.world.disk(id).lanes(), self.world.chance(0.5));
                self.mark(if is_empty { "a lane was wiped" } else { "a lane was rolled back" });
                self.world.put_lane_back(id, lane, &if is_empty { MemoryDisk::new() } else { old });
            }
            kind => {
                self.mark("the number of lanes changed");
                let (lanes, all) = (self.world.rng.random_range(1..=4), self.world.node_ids());
                for (nth, id) in (0..).zip(if kind == 7 { vec![id] } else { all }) {
                    self.world.after(nth * lasts_ms / 4, move |world| {
                        world.set_lanes(id, lanes);
                        world.kill_node(id);
                        world.start_node(id);
                    });
                }
            }
        }
    }

    fn lose_a_disk(&mut self, down_ms: u64) {
        let Some((id, old)) = self.fragile.take() else { return };
        let (is_empty, is_twin) = (self.world.chance(0.4), self.world.chance(0.4));
        let disk = if is_empty { MemoryDisk::new() } else { old };
        if is_twin {
            self.mark(if is_empty { "a token was used again" } else { "a node ran twice" });
            return self.world.start_twin(id, disk);
        }
        self.world.kill_node(id);
        self.mark(if is_empty {
            "a node's disk was wiped"
        } else {
            "a node's disk was rolled back"
        });
        *self.world.disk(id) = disk;
        self.world.after(down_ms, move |world| world.start_node(id));
    }

    fn duration_ms(&mut self) -> u64 {
        let most_ms = self.pick_of(&[50, 500, 500, 2_000, 6_000]);
        self.world.rng.random_range(1..most_ms)
    }

    /// Ends every fault, and switches off the thief's device. Returns the time.
    pub(super) fn mend(&mut self) -> u64 {
        self.world.note(format_args!("* all is mended"));
        (self.world.weather, self.world.timeout_ms) = (Weather::default(), 10_000);
        self.world.ledger_weather = Default::default();
        self.world.set_ledger_up(BUCKET, true);
        self.world.heal();
        self.world.end_twins();
        let lost_power = self.marks.keys().any(|mark| mark.ends_with("node lost power"));
        if lost_power && self.fragile.is_none() {
            // One disk forgot, and only an operator knows that those which lost power did not.
            self.world.after(3_000, |world| world.trust_disks(&[]));
            self.new_eras += 1;
        }
        self.actors.values_mut().for_each(|actor| actor.tour = 0);
        for id in self.world.node_ids() {
            self.world.disk(id).set_fault(None);
            self.world.disk(id).set_hung(false);
            self.world.set_drag(id, Drag::default());
            self.world.set_frozen(id, false);
            self.world.set_reachable(id, true);
            self.world.start_node(id);
        }
        for (who, hands) in
            self.actors.iter().map(|(who, actor)| (*who, actor.hands)).collect::<Vec<_>>()
        {
            self.world.storage(who).fill_after(None);
            match hands {
                Hands::Owner if self.world.is_up(who) => self.world.set_online(who, true),
                Hands::Owner => self.world.restart(who),
                Hands::Thief | Hands::Lost => self.world.crash(who),
            }
        }
        self.world.admit_lost_pushes();
        self.world.now_ms()
    }
}
