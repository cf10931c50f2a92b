//! Which node to dial next, and when.
//!
//! A device in need of a link dials in *sweeps*. A sweep tries every address once, and pauses come
//! only between sweeps, so the time to find a node does not grow with the number of dead addresses.

use std::collections::{BTreeMap, BTreeSet};

use lanternpost_wire::{NodeAddress, NodeId};
use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::IteratorRandom;
use rand::{RngExt, SeedableRng};

/// How long a node that failed is passed over while others remain.
const AVOID_MS: u64 = 3_000;
/// How long other nodes are preferred to one that a node has said to avoid.
const REPORTED_MS: u64 = 30_000;
/// This many links in a row may fail before the device starts to wait between them.
const FREE_FAILURES: u32 = 2;
const FIRST_BACKOFF_MS: u64 = 100;
/// With a sweep on either side of it, this stays under 10 s.
const MAX_BACKOFF_MS: u64 = 7_000;
/// The longest pause while someone waits on a command, for every three addresses just tried.
const HURRIED_BACKOFF_MS: u64 = 400;

/// What a dial is for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Need {
    /// The device has no link, so even the node that failed longest ago will do.
    Any,
    /// To stand by for the active link.
    Standby,
    /// To replace it. A crowd that has no standbys had better spread over all nodes.
    Second,
    /// To move to the home node, whatever its zone.
    Home,
}

pub(super) struct Nodes {
    pub(super) list: Vec<NodeAddress>,
    /// The nodes of each zone.
    pub(super) zones: Vec<Vec<NodeId>>,
    /// The node that led the account's shard when last heard.
    pub(super) home: Option<NodeId>,
    /// The node that was last named as the best for a standby.
    pub(super) second: Option<NodeId>,
    avoided_until_ms: BTreeMap<NodeId, u64>,
    /// Nodes that another has said to avoid: which one, and until when that counts.
    reported: BTreeMap<NodeId, (NodeId, u64)>,
    /// The nodes that the sweep under way has dialled, and how many the last one did.
    swept: BTreeSet<NodeId>,
    last_swept: u64,
    failures: u32,
    failed_ms: u64,
    backoff_ms: u64,
    rng: Xoshiro256PlusPlus,
}

impl Nodes {
    pub(super) fn new(seed: u64) -> Self {
        Self {
            list: Vec::new(),
            zones: Vec::new(),
            reported: BTreeMap::new(),
            home: None,
            second: None,
            avoided_until_ms: BTreeMap::new(),
            swept: BTreeSet::new(),
            last_swept: 0,
            failures: 0,
            failed_ms: 0,
            backoff_ms: 0,
            rng: Xoshiro256PlusPlus::seed_from_u64(seed),
        }
    }

    /// A fit node that is not `closed`: by preference one that no node has reported, then one in a zone
    /// where none is `taken`, then the home node, and for a standby then the second.
    pub(super) fn pick(
        &mut self,
        now_ms: u64,
        taken: &[NodeId],
        closed: &[NodeId],
        need: Need,
    ) -> Option<NodeAddress> {
        let desperate = need == Need::Any;
        self.reported.retain(|_, (_, until_ms)| now_ms < *until_ms);
        self.avoided_until_ms.retain(|id, _| self.list.iter().any(|node| node.id == *id));
        let until_ms =
            |node: &NodeAddress| self.avoided_until_ms.get(&node.id).copied().unwrap_or(0);
        let is_free =
            |id: &NodeId| !taken.contains(id) && !closed.contains(id) && !self.swept.contains(id);
        let free = self.list.iter().filter(|node| is_free(&node.id));
        let least_ms = free.clone().map(until_ms).min().filter(|ms| desperate || *ms <= now_ms)?;
        // Pauses outlast a shunning, so a device that keeps failing takes the nodes in turn.
        // Otherwise a crowded home node would end every sweep at its first dial.
        let fit_ms =
            if self.keeps_failing() && desperate { least_ms } else { least_ms.max(now_ms) };
        let fit = free.filter(|node| until_ms(node) <= fit_ms);
        let is_used = |zone: &&Vec<NodeId>| taken.iter().any(|node| zone.contains(node));
        let used: BTreeSet<_> = self.zones.iter().filter(is_used).flatten().collect();
        let rank = |node: &NodeAddress| {
            let is_home = Some(node.id) == self.home;
            let is_second = Some(node.id) == self.second && need == Need::Standby;
            let shares_zone = used.contains(&node.id) && !(is_home && need == Need::Home);
            (self.reported.contains_key(&node.id), shares_zone, !is_home, !is_second)
        };
        let best = fit.clone().map(rank).min()?;
        fit.filter(|node| rank(node) == best).choose(&mut self.rng).cloned()
    }

    /// Takes the nodes that `from` says to avoid, in place of those that it named before.
    pub(super) fn hear(&mut self, now_ms: u64, from: NodeId, nodes: &[NodeId]) {
        self.reported.retain(|node, (by, _)| *by != from && *node != from);
        self.reported.extend(nodes.iter().map(|node| (*node, (from, now_ms + REPORTED_MS))));
    }

    /// Forgets what was reported of the nodes that are sound now.
    pub(super) fn acquit(&mut self, is_sound: impl Fn(NodeId) -> bool) {
        self.reported.retain(|node, _| !is_sound(*node));
    }

    /// Forgets all that stands against `node`, the device's own loss of it too.
    pub(super) fn welcome_back(&mut self, node: NodeId) {
        self.reported.remove(&node);
        self.avoided_until_ms.remove(&node);
    }

    pub(super) fn avoid(&mut self, now_ms: u64, node: NodeId) {
        self.avoided_until_ms.insert(node, now_ms + AVOID_MS);
    }

    /// Counts `node` as dialled in this sweep, or takes that back.
    pub(super) fn set_swept(&mut self, node: NodeId, swept: bool) {
        _ = if swept { self.swept.insert(node) } else { self.swept.remove(&node) };
    }

    /// How many nodes this sweep has dialled.
    pub(super) fn swept(&self) -> usize {
        self.swept.len()
    }

    /// The sweep has no node left to dial.
    pub(super) fn end_sweep(&mut self, now_ms: u64) {
        self.failures = self.failures.max(FREE_FAILURES);
        self.pause(now_ms);
    }

    /// The sweep is no longer needed.
    pub(super) fn drop_sweep(&mut self) {
        self.last_swept = std::mem::take(&mut self.swept).len() as u64;
    }

    /// A connection has failed after taking up a node's time. That ends the sweep.
    pub(super) fn failed(&mut self, now_ms: u64, node: NodeId) {
        self.avoid(now_ms, node);
        self.pause(now_ms);
    }

    fn pause(&mut self, now_ms: u64) {
        self.drop_sweep();
        self.failures = self.failures.saturating_add(1);
        self.failed_ms = now_ms;
        self.backoff_ms = self.failures.checked_sub(FREE_FAILURES + 1).map_or(0, |doublings| {
            let ceiling_ms = (FIRST_BACKOFF_MS << doublings.min(16)).min(MAX_BACKOFF_MS);
            self.rng.random_range(ceiling_ms / 2..=ceiling_ms)
        });
    }

    /// A sign-in has worked. Some pause remains, in case every connection ends soon after one.
    pub(super) fn relent(&mut self) {
        (self.failures, self.backoff_ms) = (self.failures.min(FREE_FAILURES + 1), 0);
    }

    pub(super) fn forgive(&mut self) {
        (self.failures, self.backoff_ms) = (0, 0);
        self.drop_sweep();
    }

    pub(super) fn next_dial_ms(&self, hurried: bool) -> u64 {
        if !self.swept.is_empty() {
            return 0;
        }
        let hurried_ms = HURRIED_BACKOFF_MS * self.caution() * self.last_swept.div_ceil(3).max(1);
        let most_ms = if hurried { hurried_ms } else { MAX_BACKOFF_MS };
        self.failed_ms + self.backoff_ms.min(most_ms)
    }

    /// A dial has waited for a front in vain, so the next pause is to be a second or more.
    pub(super) fn note_crowd(&mut self) {
        self.failures = self.failures.max(FREE_FAILURES + 5);
    }

    pub(super) fn keeps_failing(&self) -> bool {
        self.failures > FREE_FAILURES
    }

    /// Stretches the short waits between urgent dials once many have failed. If nodes are failing
    /// because everyone is in a hurry, hurrying keeps them down.
    pub(super) fn caution(&self) -> u64 {
        1 << (self.failures / 4).min(2)
    }

    /// A time between half of `span_ms` and all of it.
    pub(super) fn jitter(&mut self, span_ms: u64) -> u64 {
        self.rng.random_range(span_ms / 2..=span_ms)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_device_that_keeps_failing_tries_every_node() {
        let mut nodes = Nodes::new(1);
        nodes.list = (1..=5).map(|id| NodeAddress { id, addr: String::new() }).collect();
        nodes.home = Some(3);
        let dial = |attempt: u64| {
            let now_ms = attempt * MAX_BACKOFF_MS;
            let node = nodes.pick(now_ms, &[], &[], Need::Any).unwrap().id;
            nodes.failed(now_ms, node);
            node
        };
        let mut later: Vec<_> = (1..=15).map(dial).skip(10).collect();
        later.sort_unstable();
        assert_eq!(later, [1, 2, 3, 4, 5]);
    }
}
