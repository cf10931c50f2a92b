//! How long devices took to agree after each heal, beside the checker's verdict.

use std::collections::BTreeSet;
use std::fmt;

use serde::Serialize;

use super::Fault;
use crate::record::Record;
use crate::report::Report;
use crate::report::timing::{Delivery, between};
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
    /// The longest delivery time of a message that fell due during the fault.
    pub slowest_us: Micros,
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
    /// How many saved files a recovered device found whole. It is 0 if any was not.
    pub files_whole: usize,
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
        let during = between(deliveries, self.from_us, self.healed_us);
        self.slowest_us = during.iter().map(|delivery| delivery.took_us).max().unwrap_or(0);
        self.agreed_after_us = self.agreed_after_us.max(last_us - self.healed_us);
    }
}

pub(super) fn seconds(time_us: Micros) -> f64 {
    if time_us > NEVER / 2 { f64::INFINITY } else { time_us as f64 / SECOND_US as f64 }
}

impl fmt::Display for Outcome {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "{}\n\nworst of each    times  delivery    agreed     whole", self.report)?;
        for fault in BTreeSet::from_iter(self.episodes.iter().map(|episode| episode.fault)) {
            let all = || self.episodes.iter().filter(|episode| episode.fault == fault);
            write!(f, "{:16} {:5}", format!("{fault:?}"), all().count())?;
            let columns: [fn(&Episode) -> Micros; 3] =
                [|e| e.slowest_us, |e| e.agreed_after_us, |e| e.whole_after_us];
            for time_us in columns {
                write!(f, " {:7.2} s", seconds(all().map(time_us).max().unwrap_or(0)))?;
            }
            writeln!(f)?;
        }
        self.failure.iter().try_for_each(|failure| writeln!(f, "{failure}"))?;
        let Self { seed, worst_agreement_s, supervised_restarts, moves_disturbed, .. } = self;
        writeln!(
            f,
            "{moves_disturbed} faults during moves; {supervised_restarts} supervised restarts; {} files whole",
            self.files_whole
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
            let delivery =
                |&(due_us, took_us)| Delivery { message: 0, due_us, took_us, hot: false };
            let (fault, nodes, from_us, whole_after_us) = (Fault::Kill, Vec::new(), 0, 0);
            let mut episode = Episode {
                fault,
                nodes,
                from_us,
                healed_us: 100,
                whole_after_us,
                agreed_after_us: 5,
                slowest_us: 0,
            };
            episode.complete(&Vec::from_iter(deliveries.iter().map(delivery)), &Record::default());
            episode.agreed_after_us
        };
        assert_eq!(agreed_after_us(&[(10, 1)]), 5);
        assert_eq!(agreed_after_us(&[(10, 150), (101, 900)]), 60);
        assert!(agreed_after_us(&[(10, NEVER)]) > AGREE_US);
    }
}
