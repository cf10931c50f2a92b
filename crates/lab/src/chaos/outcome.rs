//! How long devices took to agree after each heal, beside the checker's verdict.

use std::collections::BTreeMap;
use std::fmt;

use serde::Serialize;

use super::Fault;
use crate::record::Record;
use crate::report::Report;
use crate::report::timing::Delivery;
use crate::{Micros, NEVER, SECOND_US};

/// P4: how soon after a heal all live devices must agree.
pub(super) const AGREE_US: Micros = 30 * SECOND_US;

/// One fault and its aftermath.
#[derive(Clone, Debug, Serialize)]
pub struct Episode {
    /// The fault.
    pub fault: Fault,
    /// The nodes that it hit, from 0.
    pub nodes: Vec<usize>,
    /// When it began.
    pub from_us: Micros,
    /// When it was healed.
    pub healed_us: Micros,
    /// How long after that every shard had all its replicas.
    pub whole_after_us: Micros,
    /// How long after that all live devices agreed: every message and operation that was due before
    /// the heal was shown or confirmed, and each user's online devices had one tree and one key.
    pub agreed_after_us: Micros,
}

/// What a chaos run found.
#[derive(Serialize)]
pub struct Outcome {
    /// Replays the same load and the same order of faults.
    pub seed: u64,
    /// Whether there was no violation, nothing unfinished and no late agreement.
    pub passed: bool,
    /// Why the run stopped injecting faults early, or what it did not get to.
    pub failure: Option<String>,
    /// The longest [`Episode::agreed_after_us`], in seconds.
    pub worst_agreement_s: f64,
    /// How often a node on a damaged or full disk stopped and was started again.
    pub supervised_restarts: u32,
    /// How many faults began while shards were moving.
    pub moves_disturbed: u32,
    /// Every fault.
    pub episodes: Vec<Episode>,
    /// The checker's verdict and the timings.
    #[serde(flatten)]
    pub report: Report,
}

impl Episode {
    /// Takes in what only the finished record shows: when messages were shown and operations ended.
    pub(super) fn complete(&mut self, deliveries: &[Delivery], record: &Record) {
        let shown = deliveries.iter().map(|d| (d.due_us, d.due_us.saturating_add(d.took_us)));
        let confirmed =
            record.operations.iter().map(|o| (o.due_us, o.confirmed_us.unwrap_or(NEVER)));
        let owed = shown.chain(confirmed).filter(|(due_us, _)| *due_us <= self.healed_us);
        let last_us = owed.map(|(_, done_us)| done_us).max().unwrap_or(0);
        self.agreed_after_us = self.agreed_after_us.max(last_us - self.healed_us);
    }
}

pub(super) fn seconds(time_us: Micros) -> f64 {
    if time_us > NEVER / 2 { f64::INFINITY } else { time_us as f64 / SECOND_US as f64 }
}

impl fmt::Display for Outcome {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut worst = BTreeMap::<Fault, (usize, Micros, Micros)>::new();
        for episode in &self.episodes {
            let (count, agreed_us, whole_us) = worst.entry(episode.fault).or_default();
            *count += 1;
            *agreed_us = episode.agreed_after_us.max(*agreed_us);
            *whole_us = episode.whole_after_us.max(*whole_us);
        }
        writeln!(f, "{}\n\nfault            times  agreed within  whole within", self.report)?;
        for (fault, (count, agreed_us, whole_us)) in worst {
            let (name, agreed_s, whole_s) =
                (format!("{fault:?}"), seconds(agreed_us), seconds(whole_us));
            writeln!(f, "{name:16} {count:5} {agreed_s:12.1} s {whole_s:11.1} s")?;
        }
        self.failure.iter().try_for_each(|failure| writeln!(f, "{failure}"))?;
        let Self { seed, worst_agreement_s, supervised_restarts, moves_disturbed, .. } = self;
        writeln!(
            f,
            "{moves_disturbed} faults during moves; {supervised_restarts} supervised restarts"
        )?;
        let verdict = if self.passed { "passed" } else { "FAILED" };
        write!(
            f,
            "seed {seed} {verdict}; devices agreed within {worst_agreement_s:.1} s of every heal"
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn agreement_waits_for_the_last_message_due_before_the_heal() {
        let agreed_after_us = |deliveries: &[(Micros, Micros)]| {
            let delivery = |&(due_us, took_us)| Delivery { due_us, took_us, hot: false };
            let (fault, nodes, from_us, whole_after_us) = (Fault::Kill, Vec::new(), 0, 0);
            let mut episode = Episode {
                fault,
                nodes,
                from_us,
                healed_us: 100,
                whole_after_us,
                agreed_after_us: 5,
            };
            episode.complete(&Vec::from_iter(deliveries.iter().map(delivery)), &Record::default());
            episode.agreed_after_us
        };
        assert_eq!(agreed_after_us(&[(10, 1)]), 5);
        assert_eq!(agreed_after_us(&[(10, 150), (101, 900)]), 60);
        assert!(agreed_after_us(&[(10, NEVER)]) > AGREE_US);
    }
}
