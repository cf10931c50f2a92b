//! A node's cores. Each runs within its hub's turn, or by itself as if on another thread, or not at
//! all for a while. So does the hub.

use lanternpost_node::{ConnId, Core, Departure, Node, Output, Time};
use lanternpost_wire::NodeId;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::World;

/// The chance that a thread loses its processor before a turn, and the longest that it then waits.
const STALLS: [(f64, u64); 2] = [(0.002, 40), (0.1, 2)];

pub(super) struct Cores {
    pub all: Vec<Core>,
    /// Until when each core does not run, and then the hub.
    stalled_until_ms: Vec<u64>,
    /// Decides who runs when, if they are apart.
    scheduler: Option<ChaCha8Rng>,
}

#[derive(Default)]
pub(super) struct Turn {
    /// Each with its core.
    pub outputs: Vec<(usize, Output)>,
    /// The connections that have moved, each with its new core.
    pub moves: Vec<(ConnId, usize)>,
    pub wake_ms: u64,
}

impl Cores {
    pub fn new(all: Vec<Core>, seed: Option<u64>) -> Self {
        let scheduler = seed.map(ChaCha8Rng::seed_from_u64);
        Self { stalled_until_ms: vec![0; all.len() + 1], all, scheduler }
    }

    /// On one thread, a connection that moves loses no time by that.
    pub fn advance(&mut self, node: &mut Node, now: Time) -> Turn {
        let mut turn = Turn::default();
        loop {
            let (outputs, wake_ms) = self.run_each(node, now);
            let moves = self.move_connections();
            turn.outputs.extend(outputs);
            turn.wake_ms = if moves.is_empty() { wake_ms } else { 0 };
            turn.moves.extend(&moves);
            if moves.is_empty() || self.scheduler.is_some() {
                return turn;
            }
        }
    }

    /// Gives each part a turn, unless it is stalled.
    fn run_each(&mut self, node: &mut Node, now: Time) -> (Vec<(usize, Output)>, u64) {
        let (hub, now_ms) = (self.all.len(), now.steady_ms);
        self.draw_stalls(now_ms);
        let runs = |part: usize| self.stalled_until_ms[part] <= now_ms;
        let mut cores = Vec::from_iter(self.all.iter_mut().filter(|core| runs(core.index())));
        let mut cuts = [0, cores.len()];
        if let Some(rng) = &mut self.scheduler {
            cores.shuffle(rng);
            cuts = cuts.map(|_| rng.random_range(0..=cores.len()));
            cuts.sort_unstable();
        }
        cores[..cuts[0]].iter_mut().for_each(|core| core.advance(now));
        if runs(hub) {
            node.advance(now, &mut cores[cuts[0]..cuts[1]]);
        }
        let mut outputs = Vec::from_iter(std::iter::from_fn(|| Some((0, node.next_output()?))));
        cores[cuts[1]..].iter_mut().for_each(|core| core.advance(now));

        for core in &mut self.all {
            outputs.extend(std::iter::from_fn(|| Some((core.index(), core.next_output()?))));
        }
        let mut wake_ms = if runs(hub) { node.wake_at_ms() } else { 0 };
        for (_, output) in &outputs {
            match output {
                Output::WakeCore(core) => self.all[*core].wake(),
                Output::WakeHub => wake_ms = 0,
                _ => {}
            }
        }
        (outputs, self.all.iter().filter_map(Core::wake_at_ms).fold(wake_ms, u64::min))
    }

    fn draw_stalls(&mut self, now_ms: u64) {
        let Some(rng) = &mut self.scheduler else { return };
        for until_ms in self.stalled_until_ms.iter_mut().filter(|until_ms| **until_ms < now_ms) {
            if let Some((_, most_ms)) = STALLS.into_iter().find(|it| rng.random_bool(it.0)) {
                *until_ms = now_ms + rng.random_range(1..=most_ms);
            }
        }
    }

    /// Moves the connections that are due to. Returns the new core of each.
    fn move_connections(&mut self) -> Vec<(ConnId, usize)> {
        let next = || {
            let (conn, departure @ Departure { to, .. }) =
                self.all.iter_mut().find_map(Core::next_departure)?;
            self.all[to].adopt(conn, departure);
            Some((conn, to))
        };
        std::iter::from_fn(next).collect()
    }
}

impl World {
    /// Keeps one of a running node's cores, or with `None` its hub, from running for `ms`.
    pub fn stall_core(&mut self, id: NodeId, core: Option<usize>, ms: u64) {
        let until_ms = self.now_ms + ms;
        if let Some(cores) = self.slot(id).process.as_mut().map(|process| &mut process.cores) {
            cores.stalled_until_ms[core.unwrap_or(cores.all.len())] = until_ms;
        }
    }
}
