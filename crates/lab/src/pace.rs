//! How hard one generator presses the cluster in setup and in the drain, so that all together don't make a storm.

use std::time::Duration;

/// Connections that make accounts, each with one call open: of one generator, and of all together.
const LINES: usize = 512;
const LINES_IN_ALL: f64 = 1_536.0;
/// How many devices catch up at once, likewise.
const AT_ONCE: usize = 256;
const AT_ONCE_IN_ALL: f64 = 768.0;
/// The most that all generators bring online in a second. Each device dials its standby later, and
/// then pings, so to wait only until it is current would let that work pile up.
const ARRIVALS_PER_S: f64 = 3_000.0;

/// One generator's share of what all may ask at once.
#[derive(Clone, Copy, Debug)]
pub struct Pace {
    /// The connections over which it makes accounts and conversations.
    pub lines: usize,
    /// How many of its light devices catch up at once.
    pub at_once: usize,
    /// The time between two of them coming online.
    pub arrival_gap: Duration,
}

impl Pace {
    /// For one of so many `generators`, on a cluster that takes `times` as much as one machine's.
    pub fn of(generators: usize, times: f64) -> Self {
        let share = times / generators as f64;
        Self {
            lines: ((LINES_IN_ALL * share).ceil() as usize).min(LINES),
            at_once: ((AT_ONCE_IN_ALL * share).ceil() as usize).min(AT_ONCE),
            arrival_gap: Duration::from_secs_f64(1.0 / (ARRIVALS_PER_S * share)),
        }
    }
}
