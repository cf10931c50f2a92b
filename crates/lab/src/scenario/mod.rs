//! The hard cases that Lanternpost is built to survive, each on real node processes.

mod compaction;
mod old_history;
pub(crate) mod probe;
mod race;
mod sleeper;
mod turnover;

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;

use anyhow::{Result, ensure};
use lanternpost_client::Options;
use serde::Serialize;

use crate::commands::Output;
use crate::driver::Crowd;
use crate::fleet::Fleet;
use crate::nodes::Local;
use crate::record::Record;
use crate::report::Report;
use crate::schedule::Schedule;
use crate::{DeviceNo, Micros};

const NODES: usize = 3;
const MESSAGE_BYTES: u32 = 120;

/// Plays one of the hard cases on three nodes, and checks what must hold.
#[derive(clap::Args)]
pub struct ScenarioArgs {
    scenario: Scenario,
    /// Multiplies the scenario's sizes.
    #[arg(long, default_value_t = 1.0)]
    scale: f64,
    /// For `compaction`: how many accounts of 1,000 facts there are beside the largest.
    #[arg(long)]
    other_accounts: Option<usize>,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Scenario {
    /// A stolen phone is removed while a laptop is added, with 5,000 messages in flight.
    Race,
    /// A tablet returns to 40,000 messages over 300 epochs, and the oldest is withheld.
    Sleeper,
    /// Two million facts are compacted while late ones arrive.
    Compaction,
    /// New devices open a group of 1,000 that has had 10,000 changes of members.
    Turnover,
    /// 5 GB and then 10 GB of history move to a bucket, before an outage, a rebuild and a restore.
    OldHistory,
}

impl ScenarioArgs {
    /// Says whether everything held.
    pub async fn run(self, out: Output) -> Result<bool> {
        ensure!((0.001..=10.0).contains(&self.scale), "--scale must be from 0.001 to 10");
        let program = std::env::current_exe()?;
        let nodes = || {
            Local::start(&program, None, NODES, |options| {
                // It writes a lifetime of facts in a minute or two.
                if matches!(self.scenario, Scenario::Compaction) {
                    options.load.account_signatures_per_s = u32::MAX;
                }
                // One admin writes years of key records in minutes.
                if matches!(self.scenario, Scenario::Turnover) {
                    let limits = &mut options.accounts;
                    (limits.total_bytes, limits.burst_bytes) = (1 << 40, 1 << 40);
                }
            })
        };
        let scale = Scale(self.scale);
        let findings = match self.scenario {
            Scenario::Race => race::run(&nodes()?, scale).await?,
            Scenario::Sleeper => sleeper::run(&nodes()?, scale).await?,
            Scenario::Turnover => turnover::run(&nodes()?, scale).await?,
            Scenario::OldHistory => old_history::run(scale).await?,
            Scenario::Compaction => {
                compaction::run(&mut nodes()?, scale, self.other_accounts).await?
            }
        };
        out.print(&findings)?;
        Ok(findings.violations == 0)
    }
}

#[derive(Clone, Copy)]
struct Scale(f64);

impl Scale {
    fn of(self, size: usize) -> usize {
        (size as f64 * self.0).ceil() as usize
    }
}

/// What a scenario saw.
#[derive(Default, Serialize)]
pub(crate) struct Findings {
    pub violations: usize,
    checks: BTreeMap<String, bool>,
    figures: BTreeMap<String, f64>,
}

impl Findings {
    pub fn check(&mut self, claim: impl Into<String>, holds: bool) {
        self.violations += usize::from(!holds);
        *self.checks.entry(claim.into()).or_insert(true) &= holds;
    }

    /// Keeps three decimals.
    pub fn note(&mut self, name: impl Into<String>, figure: f64) {
        self.figures.insert(name.into(), (figure * 1e3).round() / 1e3);
    }

    /// Takes those of a part, whose figures get its `name` before theirs.
    fn add(&mut self, name: &str, part: Self) {
        part.checks.into_iter().for_each(|(claim, holds)| self.check(claim, holds));
        part.figures.into_iter().for_each(|(own, it)| self.note(format!("{name}_{own}"), it));
    }

    fn count(&mut self, name: &'static str, count: usize) {
        self.figures.insert(name.into(), count as f64);
    }

    fn time(&mut self, name_ms: &'static str, us: Micros) {
        self.figures.insert(name_ms.into(), us as f64 / 1e3);
    }

    /// Applies the checker that every run gets.
    fn check_record(&mut self, record: &Record) {
        let report = Report::of(record);
        if !report.is_clean() {
            tracing::error!("{report}");
        }
        self.check("every member reads every saved message, once and in order", report.is_clean());
    }
}

impl fmt::Display for Findings {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (name, value) in &self.figures {
            writeln!(f, "{name:<36} {value}")?;
        }
        for (claim, holds) in &self.checks {
            writeln!(f, "{} {claim}", if *holds { "ok    " } else { "BROKEN" })?;
        }
        write!(f, "{} violations", self.violations)
    }
}

/// Sets a schedule's people up, for a scenario to drive by hand.
async fn gather(
    mut schedule: Schedule,
    options: impl Fn(DeviceNo) -> Options,
) -> Result<(Arc<Crowd>, Fleet)> {
    schedule.phase_ends_us = vec![1];
    let mut fleet = Fleet::solo();
    let crowd = Crowd::new(schedule, Default::default(), &mut fleet, options).await?;
    crowd.set_up(&mut fleet).await?;
    crowd.start(&mut fleet, None).await?;
    tokio::time::sleep(crowd.stage.clock.until(0)).await;
    Ok((crowd, fleet))
}
