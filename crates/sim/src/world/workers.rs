//! A node's workers. Each runs within its first lane's turn, or by itself as if on another thread, or not
//! at all for a while. The lanes run in any order, and stall too.

use lanternpost_node::{ConnId, Departure, NodeLane, Output, Time, Worker};
use lanternpost_wire::NodeId;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::World;

/// The chance that a thread loses its processor before a turn, and the longest that it then waits.
const STALLS: [(f64, u64); 2] = [(0.002, 40), (0.1, 2)];

pub(super) struct Workers {
    pub all: Vec<Worker>,
    /// Until when each worker does not run, and then each lane.
    stalled_until_ms: Vec<u64>,
    /// The lanes that have had input since their last turns.
    woken: Vec<bool>,
    /// Decides who runs when, if they are apart.
    scheduler: Option<ChaCha8Rng>,
}

#[derive(Default)]
pub(super) struct Turn {
    /// Each with its worker or its lane.
    pub outputs: Vec<(usize, Output)>,
    /// The connections that have moved, each with its new worker.
    pub moves: Vec<(ConnId, usize)>,
    pub wake_ms: u64,
}

impl Workers {
    pub fn new(all: Vec<Worker>, lanes: usize, seed: Option<u64>) -> Self {
        let scheduler = seed.map(ChaCha8Rng::seed_from_u64);
        Self {
            stalled_until_ms: vec![0; all.len() + lanes],
            woken: vec![true; lanes],
            all,
            scheduler,
        }
    }

    pub fn wake_lane(&mut self, lane: u8) {
        self.woken[usize::from(lane)] = true;
    }

    /// On one thread, a connection that moves loses no time by that, nor does mail for another lane.
    pub fn advance(&mut self, lanes: &mut [NodeLane], now: Time) -> Turn {
        let mut turn = Turn::default();
        loop {
            let (outputs, wake_ms) = self.run_each(lanes, now);
            let moves = self.move_connections();
            turn.outputs.extend(outputs);
            turn.wake_ms = if moves.is_empty() { wake_ms } else { 0 };
            turn.moves.extend(&moves);
            let has_mail = lanes.len() > 1 && turn.wake_ms == 0 && self.can_go_on(now);
            if moves.is_empty() && !has_mail || self.scheduler.is_some() {
                return turn;
            }
        }
    }

    /// Whether a lane that is not stalled has been woken, or the first has mail for a worker to take.
    fn can_go_on(&self, now: Time) -> bool {
        let stalls = &self.stalled_until_ms;
        let has_mail =
            self.woken.contains(&true) || self.all.iter().any(|it| it.wake_at_ms() == Some(0));
        has_mail && stalls.iter().all(|until_ms| *until_ms <= now.steady_ms)
    }

    /// Gives each part a turn, unless it is stalled. Later lanes take one only when it is due.
    fn run_each(&mut self, lanes: &mut [NodeLane], now: Time) -> (Vec<(usize, Output)>, u64) {
        let (first, now_ms) = (self.all.len(), now.steady_ms);
        self.draw_stalls(now_ms);
        let runs = |part: usize| self.stalled_until_ms[part] <= now_ms;
        let mut workers = Vec::from_iter(self.all.iter_mut().filter(|worker| runs(worker.index())));
        let (mut cuts, mut order) = ([0, workers.len()], Vec::from_iter(0..lanes.len()));
        if let Some(rng) = &mut self.scheduler {
            workers.shuffle(rng);
            cuts = cuts.map(|_| rng.random_range(0..=workers.len()));
            cuts.sort_unstable();
            order.shuffle(rng);
        }
        workers[..cuts[0]].iter_mut().for_each(|worker| worker.advance(now));
        let mut outputs = Vec::new();
        for at in order {
            let lane = &mut lanes[at];
            if runs(first + at) && (at == 0 || self.woken[at] || lane.wake_at_ms() <= now_ms) {
                self.woken[at] = false;
                lane.advance(now, if at == 0 { &mut workers[cuts[0]..cuts[1]] } else { &mut [] });
            }
            outputs.extend(std::iter::from_fn(|| Some((at, lane.next_output()?))));
        }
        workers[cuts[1]..].iter_mut().for_each(|worker| worker.advance(now));

        for worker in &mut self.all {
            outputs.extend(std::iter::from_fn(|| Some((worker.index(), worker.next_output()?))));
        }
        for (_, output) in &outputs {
            match output {
                Output::WakeWorker(worker) => self.all[*worker].wake(),
                Output::WakeLane(lane) => self.woken[usize::from(*lane)] = true,
                _ => {}
            }
        }
        let due_ms = |(at, lane): (usize, &NodeLane)| {
            if runs(first + at) && !self.woken[at] { lane.wake_at_ms() } else { 0 }
        };
        let dues_ms = self.all.iter().filter_map(Worker::wake_at_ms);
        (outputs, lanes.iter().enumerate().map(due_ms).chain(dues_ms).min().unwrap_or(0))
    }

    fn draw_stalls(&mut self, now_ms: u64) {
        let Some(rng) = &mut self.scheduler else { return };
        for until_ms in self.stalled_until_ms.iter_mut().filter(|until_ms| **until_ms < now_ms) {
            if let Some((_, most_ms)) = STALLS.into_iter().find(|it| rng.random_bool(it.0)) {
                *until_ms = now_ms + rng.random_range(1..=most_ms);
            }
        }
    }

    /// Moves the connections that are due to. Returns the new worker of each.
    fn move_connections(&mut self) -> Vec<(ConnId, usize)> {
        let next = || {
            let (conn, departure @ Departure { to, .. }) =
                self.all.iter_mut().find_map(Worker::next_departure)?;
            self.all[to].adopt(conn, departure);
            Some((conn, to))
        };
        std::iter::from_fn(next).collect()
    }
}

impl World {
    /// Keeps one of a running node's lanes from running for `ms`.
    pub fn stall_lane(&mut self, id: NodeId, lane: u8, ms: u64) {
        self.stall_worker(id, Some(self.setup.workers + usize::from(lane)), ms);
    }

    /// Keeps one of a running node's workers, or with `None` its first lane, from running for `ms`.
    pub fn stall_worker(&mut self, id: NodeId, worker: Option<usize>, ms: u64) {
        let until_ms = self.now_ms + ms;
        if let Some(workers) = self.slot(id).process.as_mut().map(|process| &mut process.workers) {
            workers.stalled_until_ms[worker.unwrap_or(workers.all.len())] = until_ms;
        }
    }
}
