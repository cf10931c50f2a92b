//! Which node to dial next, and when.

use std::collections::BTreeMap;

use lanternpost_wire::{NodeAddress, NodeId};
use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::IteratorRandom;
use rand::{RngExt, SeedableRng};

/// How long a node that failed is passed over while others remain.
const SHUN_MS: u64 = 3_000;
/// This many dials in a row may fail before the device starts to wait between them.
const FREE_FAILURES: u32 = 2;
const FIRST_BACKOFF_MS: u64 = 100;
/// Low enough that all devices are back well within 30 s of an outage ending.
const MAX_BACKOFF_MS: u64 = 8_000;
/// The longest pause between dials while someone waits on a command.
const HURRIED_BACKOFF_MS: u64 = 400;

pub(super) struct Nodes {
    pub(super) list: Vec<NodeAddress>,
    /// The node that led the account's shard when last heard.
    pub(super) home: Option<NodeId>,
    shunned_until_ms: BTreeMap<NodeId, u64>,
    failures: u32,
    failed_ms: u64,
    backoff_ms: u64,
    rng: Xoshiro256PlusPlus,
}

impl Nodes {
    pub(super) fn new(seed: u64) -> Self {
        Self {
            list: Vec::new(),
            home: None,
            shunned_until_ms: BTreeMap::new(),
            failures: 0,
            failed_ms: 0,
            backoff_ms: 0,
            rng: Xoshiro256PlusPlus::seed_from_u64(seed),
        }
    }

    /// The home node if it is fit, else any fit node. Only a device with no connection is
    /// `desperate` enough for the one that failed longest ago.
    pub(super) fn pick(
        &mut self,
        now_ms: u64,
        taken: &[NodeId],
        desperate: bool,
    ) -> Option<NodeAddress> {
        self.shunned_until_ms.retain(|id, _| self.list.iter().any(|node| node.id == *id));
        let until_ms =
            |node: &NodeAddress| self.shunned_until_ms.get(&node.id).copied().unwrap_or(0);
        let free = self.list.iter().filter(|node| !taken.contains(&node.id));
        let least_ms = free.clone().map(until_ms).min().filter(|ms| desperate || *ms <= now_ms)?;
        // Pauses between dials outlast a shunning, so a device that keeps failing takes the nodes in
        // turn. Otherwise it would go back to a dead home node every time.
        let fit_ms = if self.failures > FREE_FAILURES && desperate {
            least_ms
        } else {
            least_ms.max(now_ms)
        };
        let fit = free.filter(|node| until_ms(node) <= fit_ms);
        let home = fit.clone().find(|node| Some(node.id) == self.home);
        home.or_else(|| fit.choose(&mut self.rng)).cloned()
    }

    pub(super) fn shun(&mut self, now_ms: u64, node: NodeId) {
        self.shunned_until_ms.insert(node, now_ms + SHUN_MS);
    }

    /// Records a failed connection, and draws the pause before the next.
    pub(super) fn failed(&mut self, now_ms: u64, node: NodeId) {
        self.shun(now_ms, node);
        self.failures = self.failures.saturating_add(1);
        self.failed_ms = now_ms;
        self.backoff_ms = self.failures.checked_sub(FREE_FAILURES + 1).map_or(0, |doublings| {
            let ceiling_ms = (FIRST_BACKOFF_MS << doublings.min(16)).min(MAX_BACKOFF_MS);
            self.rng.random_range(ceiling_ms / 4..=ceiling_ms)
        });
    }

    /// A sign-in has worked. Some pause remains, in case every connection ends soon after one.
    pub(super) fn relent(&mut self) {
        (self.failures, self.backoff_ms) = (self.failures.min(FREE_FAILURES + 1), 0);
    }

    pub(super) fn forgive(&mut self) {
        (self.failures, self.backoff_ms) = (0, 0);
    }

    pub(super) fn next_dial_ms(&self, hurried: bool) -> u64 {
        let most_ms = if hurried { HURRIED_BACKOFF_MS * self.caution() } else { MAX_BACKOFF_MS };
        self.failed_ms + self.backoff_ms.min(most_ms)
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
            let node = nodes.pick(now_ms, &[], true).unwrap().id;
            nodes.failed(now_ms, node);
            node
        };
        let mut later: Vec<_> = (1..=15).map(dial).skip(10).collect();
        later.sort_unstable();
        assert_eq!(later, [1, 2, 3, 4, 5]);
    }
}
