//! Finds the nodes that are slow without having failed.
//!
//! Each node times its peers, compares each with its peer replicas, and names its suspects in its
//! heartbeats. Every node then counts the same votes. A verdict decides only who should lead and
//! where devices should connect. A slow node stores, acknowledges and votes like any other.

mod clog;
mod delay;
mod noise;
mod suspicion;
#[cfg(test)]
mod tests;
mod timing;
mod votes;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use self::clog::Clog;
use self::delay::LEAST_DELAY_MS;
use self::noise::Noise;
use self::suspicion::{Suspicion, is_late_write, late_trip_ms};
pub(crate) use self::timing::Stamp;
use self::timing::{LinkTiming, OwnTiming, Trips, Vitals};
use self::votes::Stage;
pub(crate) use self::votes::Vote;
use crate::{NodeId, ShardId};

/// Measurements are compared over windows of this length.
const WINDOW_MS: u64 = 250;
/// A link in use is timed this often.
const STAMP_MS: u64 = 10;
/// If the usual link stalls for this long, the cluster or the observer is overloaded.
const OVERLOAD_MS: u64 = 50;
/// A peer's stalls count from this many times the tail of the worst link that would stay in use.
const TAILS_LET_PASS: u64 = 4;
/// A round trip that is this many times as long as either node's pauses is the link's doing.
const PAUSES_PER_TRIP: u64 = 16;
/// A node that is well again gets its shards back over this long.
const RETURN_MS: u64 = 10_000;
/// One that was away gets them about this far apart, if that is quicker.
const RETURN_GAP_MS: u64 = 400;
/// Before that, it follows live traffic for this long.
const WARM_MS: u64 = 750;

/// A node that is found slow.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct Slow {
    /// The node.
    #[n(0)]
    pub node: NodeId,
    /// What is slow about it.
    #[n(1)]
    pub cause: Cause,
    /// How long a write or a round trip took when that was found.
    #[n(2)]
    pub took_ms: u64,
    /// It looks well again, and has to stay so for a while.
    #[n(3)]
    pub is_recovering: bool,
}

impl Slow {
    /// Whether its word takes so long to arrive that it is quicker to go on without it.
    pub fn is_far_behind(&self) -> bool {
        self.cause == Cause::Link && self.took_ms >= LEAST_DELAY_MS
    }
}

/// What is slow about a node.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, Encode, Decode,
)]
#[serde(rename_all = "snake_case")]
pub enum Cause {
    /// Writes to its log.
    #[n(0)]
    Disk,
    /// Its network, which delays or loses packets, or is too narrow.
    #[n(1)]
    Link,
    /// Its process, which keeps being stopped or starved.
    #[n(2)]
    Pauses,
    /// Its replicas, which it is too busy to keep up to date.
    #[n(3)]
    Lag,
}

impl fmt::Display for Slow {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let what = match self.cause {
            Cause::Disk => "its disk is slow: a write",
            Cause::Link => "its network is slow or loses packets: a round trip",
            Cause::Pauses => "its process keeps pausing: a round trip",
            Cause::Lag => "its replicas fall behind: a spell of that",
        };
        write!(f, "{what} took {} ms", self.took_ms)?;
        if self.is_recovering { f.write_str("; it looks well again") } else { Ok(()) }
    }
}

#[derive(Clone, Default)]
struct Watched {
    timing: LinkTiming,
    suspicion: Suspicion,
    noise: Noise,
    clog: Clog,
    /// The stalls that are not held against it, since other links are not much better.
    noise_ms: u64,
    /// The shortest round trip ever.
    best_ms: Option<u64>,
    /// The shortest since the last window in which neither node kept frames waiting.
    distance_ms: Option<u64>,
    /// In which of the last eight windows it was busy. A node near its limit is so only now and then.
    busy_windows: u8,
    /// What others are compared with: its longest round trip and its slowest writes of late.
    most_ms: Option<u64>,
    write_ms: Option<u64>,
}

/// One node's measurements, its votes, and the verdicts.
#[derive(Clone, Default)]
pub(crate) struct Speeds {
    peers: BTreeMap<NodeId, Watched>,
    /// Stamps wait here for the time that the next round brings.
    arrived: Vec<(NodeId, Stamp)>,
    trips_ms: Vec<(NodeId, u64)>,
    own: OwnTiming,
    vitals: Vitals,
    /// As [`Watched::busy_windows`], for this node.
    busy_windows: u8,
    write_ms: Option<u64>,
    window_ends_ms: u64,
    /// Each verdict in force, and since when.
    verdicts: BTreeMap<NodeId, (Slow, u64)>,
    /// Those of them that do not look well yet.
    pub(crate) still_slow: BTreeSet<NodeId>,
    /// From when each node last got its shards back, and over how long.
    returns: BTreeMap<NodeId, (u64, u64)>,
    /// The driver's time, which unlike the host's goes on during a stall.
    now_ms: u64,
}

/// One peer's window.
struct Heard<'a> {
    node: NodeId,
    zone: &'a str,
    trips: Trips,
    of_late: Trips,
    best_ms: u64,
    tail_ms: u64,
    write_ms: Option<u64>,
}

/// A peak that falls by a quarter with each new figure, so that a lucky window sets no standard.
fn fade(peak_ms: Option<u64>, new_ms: Option<u64>) -> Option<u64> {
    new_ms.map(|ms| ms.max(peak_ms.unwrap_or(0) / 4 * 3)).or(peak_ms)
}

/// The middle value, or the lower of the middle two.
fn median<T: Ord>(values: impl Iterator<Item = T>) -> Option<T> {
    let mut values: Vec<_> = values.collect();
    values.sort_unstable();
    let middle = values.len().checked_sub(1)? / 2;
    values.into_iter().nth(middle)
}

/// The highest figure that is left once a suspect and the worst of these others fill all `places`.
///
/// Any node touches over a hundredth of the messages, so the worst that is kept sets the p99.
fn worst_kept(others_ms: impl Iterator<Item = u64>, places: usize) -> u64 {
    let mut others_ms = Vec::from_iter(others_ms);
    others_ms.sort_unstable();
    others_ms.into_iter().rev().take(places.max(1)).next_back().unwrap_or(0)
}

fn usual(trips: impl Iterator<Item = Trips> + Clone) -> Option<Trips> {
    let least_ms = median(trips.clone().map(|trips| trips.least_ms))?;
    Some(Trips { least_ms, most_ms: median(trips.map(|trips| trips.most_ms))? })
}

impl Speeds {
    pub(crate) fn hear(&mut self, from: NodeId, stamp: Stamp) {
        self.arrived.push((from, stamp));
    }

    /// A link has opened or closed, so no stamp from before may be echoed.
    pub(crate) fn forget_link(&mut self, peer: NodeId) {
        self.arrived.retain(|(from, _)| *from != peer);
        let watched = self.peers.entry(peer).or_default();
        (watched.timing, watched.distance_ms) = (LinkTiming::default(), watched.best_ms);
    }

    pub(crate) fn stamp(&mut self, to: NodeId) -> Stamp {
        self.peers.entry(to).or_default().timing.stamp(self.now_ms, self.vitals)
    }

    pub(crate) fn is_stamp_due(&self, to: NodeId) -> bool {
        self.peers.get(&to).is_some_and(|peer| self.now_ms >= peer.timing.stamped_ms + STAMP_MS)
    }

    pub(crate) fn set_busy(&mut self, is_busy: bool) {
        self.own.is_busy = is_busy;
    }

    pub(crate) fn set_filling(&mut self, is_filling: bool) {
        self.own.is_filling = is_filling;
    }

    pub(crate) fn is_busy(&self) -> bool {
        self.own.is_busy
    }

    /// How long a peer's writes to its log have lately taken, or else this node's.
    pub(crate) fn write_ms(&self, node: NodeId) -> u64 {
        let of_peer = |peer: &Watched| peer.write_ms.max(peer.timing.vitals.write_ms);
        self.peers.get(&node).map_or(self.write_ms, of_peer).unwrap_or(0)
    }

    /// Whether the link to a peer is too thin for its traffic, and neither end is to blame.
    pub(crate) fn is_clogged(&self, peer: NodeId) -> bool {
        self.peers.get(&peer).is_some_and(|it| it.clog.is_on(self.now_ms)) && !self.is_slow(peer)
    }

    /// The latest round trip to a peer.
    pub(crate) fn trip_ms(&self, peer: NodeId) -> u64 {
        self.peers.get(&peer).map_or(0, |it| it.timing.delay.trip_ms)
    }

    /// The stalls that the link to a peer has every few seconds.
    pub(crate) fn tail_ms(&self, peer: NodeId) -> u64 {
        self.peers.get(&peer).map_or(0, |it| it.noise.tail_ms)
    }

    /// Takes the number of the write to the log that is out now, if one is.
    pub(crate) fn note_write(&mut self, write: Option<u64>) {
        self.own.note_write(write, self.now_ms);
    }

    /// Begins a round that is `late_ms` late, and says whether a window is over.
    pub(crate) fn advance(&mut self, now_ms: u64, late_ms: u64) -> bool {
        self.now_ms = now_ms;
        self.own.paused_ms = self.own.paused_ms.max(late_ms);
        self.trips_ms.clear();
        for (from, stamp) in self.arrived.drain(..) {
            let peer = self.peers.entry(from).or_default();
            let trip_ms = peer.timing.hear(stamp, now_ms, peer.best_ms);
            // Another lane would not know what excuses this one's late answers.
            let Vitals { is_busy, is_filling, .. } = peer.timing.vitals;
            let is_excused = is_busy || is_filling.is_some() || peer.busy_windows != 0;
            self.trips_ms.extend(trip_ms.filter(|_| !is_excused).map(|ms| (from, ms)));
        }
        now_ms >= self.window_ends_ms
    }

    /// The round trips that have ended in this round, for the node's other lanes.
    pub(crate) fn trips_ms(&self) -> &[(NodeId, u64)] {
        &self.trips_ms
    }

    /// Counts another lane's round trips to the same nodes as stalls of this lane's links.
    pub(crate) fn add_trips(&mut self, trips_ms: impl Iterator<Item = (NodeId, u64)>) {
        for (peer, ms) in trips_ms {
            if let Some(trips) = self.peers.get_mut(&peer).and_then(|it| it.timing.trips.as_mut()) {
                trips.most_ms = trips.most_ms.max(ms);
            }
        }
    }

    /// Suspects each settled peer whose link is delayed, if most other links are quick, and one to
    /// its own zone. `share` adds those that the node's other lanes have found. Says whether a vote has changed.
    pub(crate) fn find_delays<'a>(
        &mut self,
        zone: impl Fn(NodeId) -> &'a str,
        is_settled: impl Fn(NodeId) -> bool,
        share: impl FnOnce(&mut Vec<(NodeId, u64)>),
    ) -> bool {
        let stands_out = |(&node, peer): (&NodeId, &Watched)| {
            let LinkTiming { delay, vitals, .. } = &peer.timing;
            if !delay.is_proven(self.now_ms, peer.noise_ms)
                || vitals.is_busy
                || peer.busy_windows != 0
                || !is_settled(node)
            {
                return None;
            }
            let is_quick = |(_, it): &(_, &Watched)| {
                it.best_ms.is_some_and(|best_ms| it.timing.delay.is_quick_beside(delay, best_ms))
            };
            let others = self.peers.iter().filter(|(it, _)| **it != node && is_settled(**it));
            let mut beside =
                others.clone().filter(|it| zone(*it.0).eq_ignore_ascii_case(zone(node))).peekable();
            let is_alone = 2 * others.clone().filter(is_quick).count() > others.count()
                && (beside.peek().is_none() || beside.any(|it| is_quick(&it)));
            is_alone.then_some((node, delay.trip_ms))
        };
        let mut is_news = false;
        let mut delays_ms = Vec::from_iter(self.peers.iter().filter_map(stands_out));
        share(&mut delays_ms);
        for (node, took_ms) in delays_ms.into_iter().filter(|(node, _)| is_settled(*node)) {
            is_news |= self.peers.entry(node).or_default().suspicion.note_delay(node, took_ms);
        }
        is_news
    }

    /// Being busy excuses a peer's late answers, but not replicas that fall behind where others keep up.
    pub(crate) fn find_lags(&mut self, is_behind: impl Fn(NodeId) -> bool) {
        let behind = Vec::from_iter(self.peers.keys().copied().filter(|node| is_behind(*node)));
        let is_rare = behind.len() <= (self.peers.len() / 4).max(1);
        for (node, peer) in &mut self.peers {
            let is_lagging = is_rare && peer.busy_windows != 0 && behind.contains(node);
            peer.suspicion.note_lag(is_lagging, self.now_ms);
        }
    }

    /// Compares each peer's window with the others'. `zone` gives a node's zone.
    pub(crate) fn close_window<'a>(&mut self, zone: impl Fn(NodeId) -> &'a str) {
        self.window_ends_ms = self.now_ms + WINDOW_MS;
        let trips = self.peers.values().filter_map(|peer| peer.timing.trips);
        let trip_ms = usual(trips).map_or(u64::MAX, |usual| usual.most_ms);
        self.vitals = self.own.close_window(self.now_ms, trip_ms);
        self.busy_windows = self.busy_windows << 1 | u8::from(self.vitals.is_busy);
        self.write_ms = fade(self.write_ms, self.vitals.write_ms);
        let mut heard = Vec::new();
        for (&node, peer) in &mut self.peers {
            let Some(trips) = peer.timing.trips.take() else { continue };
            peer.write_ms = fade(peer.write_ms, peer.timing.vitals.write_ms);
            peer.most_ms = fade(peer.most_ms, Some(trips.most_ms));
            let of_late = Trips { most_ms: peer.most_ms.unwrap_or(0), ..trips };
            let best_ms = peer.best_ms.map_or(trips.least_ms, |ms| ms.min(trips.least_ms));
            peer.best_ms = Some(best_ms);
            let is_late =
                |it: &Vitals| it.is_busy || it.paused_ms * PAUSES_PER_TRIP > trips.least_ms;
            let kept_ms =
                peer.distance_ms.filter(|_| [self.vitals, peer.timing.vitals].iter().any(is_late));
            peer.distance_ms = Some(kept_ms.unwrap_or(u64::MAX).min(trips.least_ms));
            peer.noise.note(trips);
            let usual_ms = self.vitals.trip_ms.max(peer.timing.vitals.trip_ms);
            peer.clog.note(self.now_ms, trips.least_ms, usual_ms);
            let (zone, tail_ms, write_ms) = (zone(node), peer.noise.tail_ms, peer.write_ms);
            heard.push(Heard { node, zone, trips, of_late, best_ms, tail_ms, write_ms });
        }
        // If most links lose packets, the fault is this node's, or everyone's.
        let lossy = self.peers.values().filter(|peer| peer.suspicion.has_lost_packets()).count();
        let is_loss_rare = lossy <= (self.peers.len() / 4).max(1);
        let places = votes::places(heard.len() + 1);
        for (&node, peer) in &mut self.peers {
            let own = heard.iter().find(|it| it.node == node);
            let others = heard.iter().filter(|it| it.node != node);
            let vitals = peer.timing.vitals;
            let stall_ms = median(others.clone().map(|it| it.of_late.most_ms - it.best_ms));
            let tail_ms = median(others.clone().map(|it| it.tail_ms)).unwrap_or(0);
            let worst_tail_ms = worst_kept(others.clone().map(|it| it.tail_ms), places);
            peer.noise_ms = TAILS_LET_PASS * worst_tail_ms;
            let is_calm = stall_ms.is_some_and(|ms| ms < OVERLOAD_MS);
            // A peer that said nothing is silent, which is for failover to deal with.
            peer.busy_windows = peer.busy_windows << 1 | u8::from(vitals.is_busy);
            let own = own.filter(|_| is_calm && peer.busy_windows == 0);
            let trip_ms = own.filter(|_| vitals.is_filling != Some(true)).and_then(|own| {
                let beside = others.clone().filter(|it| it.zone.eq_ignore_ascii_case(own.zone));
                // One that is alone in its zone may simply be further away than the rest.
                let as_far = |other: &Heard| {
                    let moved = |ms: u64| ms - other.best_ms + own.best_ms;
                    let Trips { least_ms, most_ms } = other.of_late;
                    Trips { least_ms: moved(least_ms), most_ms: moved(most_ms) }
                };
                let usual = usual(beside.map(|other| other.of_late))
                    .or_else(|| usual(others.clone().map(as_far)));
                late_trip_ms(own.trips, usual?, tail_ms, peer.noise_ms)
            });
            let usual_write_ms =
                median(others.filter_map(|other| other.write_ms).chain(self.write_ms));
            let is_late = |ms: &u64| {
                usual_write_ms.is_some_and(|usual| is_late_write(*ms, usual, peer.noise_ms))
            };
            let write_ms = own.and(vitals.write_ms).filter(is_late);
            let suspicion = &mut peer.suspicion;
            suspicion.link.push(trip_ms, peer.noise_ms);
            let theirs_ms = std::mem::take(&mut peer.timing.usual_trip_ms);
            suspicion.note_usual_trip(theirs_ms.max(self.vitals.trip_ms));
            suspicion.pauses.push(trip_ms.filter(|ms| vitals.paused_ms >= (ms / 4).max(10)), 0);
            suspicion.disk.push(write_ms, peer.noise_ms);
        }
        let late: Vec<_> =
            self.peers.iter().map(|(node, it)| (*node, it.suspicion.late_windows())).collect();
        for (&node, peer) in &mut self.peers {
            let others = late.iter().filter(|it| it.0 != node);
            let usual = [0, 1].map(|kind| median(others.clone().map(|it| it.1[kind])).unwrap_or(0));
            peer.suspicion.review(node, self.now_ms, is_loss_rare, usual);
        }
    }

    /// The peers that this node finds slow. While a third of the nodes are busy, late answers make
    /// no new suspect, since its devices would swamp the next node and have that demoted in turn.
    pub(crate) fn votes(&self) -> Vec<Vote> {
        let all = self.peers.values().map(|peer| peer.busy_windows).chain([self.busy_windows]);
        let has_room = 3 * all.clone().filter(|windows| *windows != 0).count() < all.count();
        let votes = self.peers.values().filter_map(|peer| peer.suspicion.vote);
        let votes = votes.map(|vote| Vote { is_demoted: self.is_slow(vote.node), ..vote });
        votes.filter(|vote| has_room || vote.is_demoted || vote.cause == Cause::Lag).collect()
    }

    /// Counts the `ballots` of the members that are up, of `members` in all. Returns the nodes
    /// whose verdicts began, ended or changed their cause.
    pub(crate) fn count(&mut self, ballots: &[(NodeId, &[Vote])], members: usize) -> Vec<NodeId> {
        let mut before = std::mem::take(&mut self.verdicts);
        let mut changed = Vec::new();
        self.still_slow.clear();
        for (slow, stage) in votes::tally(ballots, members) {
            self.still_slow.extend((stage < Stage::Lull).then_some(slow.node));
            let old = before.remove(&slow.node);
            if old.is_none() {
                self.peers.entry(slow.node).and_modify(|it| it.suspicion.hold(slow, self.now_ms));
            }
            changed.extend(old.is_none_or(|old| old.0.cause != slow.cause).then_some(slow.node));
            self.verdicts.insert(slow.node, (slow, old.map_or(self.now_ms, |old| old.1)));
        }
        self.returns.extend(before.keys().map(|node| (*node, (self.now_ms, RETURN_MS))));
        changed.extend(before.keys());
        changed
    }

    pub(crate) fn verdicts(&self) -> impl Iterator<Item = Slow> {
        self.verdicts.values().map(|(slow, _)| *slow)
    }

    pub(crate) fn distance_ms(&self) -> u64 {
        let awaited = self.peers.iter().filter(|(node, _)| !self.is_slow(**node));
        awaited.filter_map(|(_, peer)| peer.distance_ms).max().unwrap_or(0)
    }

    pub(crate) fn is_slow(&self, node: NodeId) -> bool {
        self.verdicts.contains_key(&node)
    }

    /// Whether a node is slow, and has had `ms` to act on that, or is not worth waiting for.
    pub(crate) fn is_overdue(&self, node: NodeId, ms: u64) -> bool {
        let verdict = self.verdicts.get(&node);
        verdict.is_some_and(|(slow, since_ms)| slow.is_far_behind() || self.now_ms >= since_ms + ms)
    }

    /// A node that was away has caught up. It gets its share of about `shards` back from now on.
    pub(crate) fn begin_return(&mut self, node: NodeId, shards: usize) {
        let over_ms = (shards as u64 * RETURN_GAP_MS).min(RETURN_MS);
        self.returns.insert(node, (self.now_ms + WARM_MS, over_ms));
    }

    /// Whether it is too soon after a node's verdict or absence for this shard to go back to it.
    pub(crate) fn is_too_soon(&self, node: NodeId, shard: ShardId) -> bool {
        // Multiples of the golden ratio spread any set of shards evenly.
        let turn = u64::from(shard) * 6_181 % 10_000;
        let due_ms = |(from_ms, over_ms): &(u64, u64)| from_ms + over_ms * turn / 10_000;
        self.returns.get(&node).is_some_and(|it| self.now_ms < due_ms(it))
    }
}
