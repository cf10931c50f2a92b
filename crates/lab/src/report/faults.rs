//! What each fault cost the people who were chatting.

use serde::Serialize;

use super::seconds;
use super::slow::{Slow, slowest};
use super::timing::{Delivery, Spread, between, worst_window};
use crate::check::index::Index;
use crate::record::{Fault, Record};
use crate::{Micros, SECOND_US};

/// How long the cluster has to find a fault, before the p99 is held against it.
const ONSET_US: Micros = 2 * SECOND_US;

/// A fault and its cost. Its *aftermath* lasts until the next fault begins or the phases end.
#[derive(Debug, Serialize)]
pub struct Cost {
    /// The fault.
    #[serde(flatten)]
    pub fault: Fault,
    /// Delivery times from 2 s after it began until it ended.
    pub after_onset: Spread,
    /// The p99 of the worst 10 s of the fault and its aftermath.
    pub worst_window_p99_ms: f64,
    /// The same at p99.9.
    pub worst_window_p999_ms: f64,
    /// The slowest messages of the fault and its aftermath, the slowest first.
    pub slowest: Vec<Slow>,
}

/// The cost of each of a record's faults. `deliveries` are in order of due time.
pub fn costs(record: &Record, index: &Index, deliveries: &[Delivery]) -> Vec<Cost> {
    let end_us = record.run.phase_ends_us.last().copied().unwrap_or(0);
    let cost = |fault: &Fault| {
        let starts = record.faults.iter().map(|next| next.from_us);
        let later = starts.filter(|from_us| *from_us > fault.from_us.max(fault.until_us - 1));
        let over_us = later.min().unwrap_or(end_us);
        let span = between(deliveries, fault.from_us, over_us);
        let worst = worst_window(span, fault.from_us, over_us);
        Cost {
            fault: fault.clone(),
            after_onset: Spread::between(span, fault.from_us + ONSET_US, fault.until_us),
            worst_window_p99_ms: worst.p99_ms,
            worst_window_p999_ms: worst.p999_ms,
            slowest: slowest(record, index, span),
        }
    };
    record.faults.iter().map(cost).collect()
}

impl std::fmt::Display for Cost {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Fault { kind, on, nodes, from_us, until_us } = &self.fault;
        let (from_s, until_s) = (seconds(*from_us), seconds(*until_us));
        writeln!(f, "fault: {kind:?} of {on} {nodes:?}, {from_s:.1} to {until_s:.1} s")?;
        write!(
            f,
            "  p99 from 2 s on {:.1}, of the worst 10 s {:.1} (p99.9 {:.1}); slowest message {:.1} ms",
            self.after_onset.p99_ms,
            self.worst_window_p99_ms,
            self.worst_window_p999_ms,
            self.slowest.first().map_or(0.0, |slow| slow.shown_ms)
        )
    }
}
