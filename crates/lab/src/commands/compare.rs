//! `versus` and `bench`: measurements with the servers and the generator on separate cores.

use std::fmt;
use std::io::Write;
use std::num::NonZeroUsize;
use std::path::PathBuf;

use anyhow::Result;
use clap::ValueEnum;
use serde::Serialize;

use super::{FailoverArg, Output, cpus, generate, generate_on};
use crate::bench::{Figures, Row};
use crate::report::plot;
use crate::versus::{self, Case, Load, Outcome};

#[derive(clap::Args)]
struct Cores {
    /// How many cores the servers share. The generator gets the rest.
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u16).range(1..))]
    cores: u16,
}

#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum System {
    Lanternpost,
    Nats,
}

#[derive(clap::Args)]
pub struct VersusArgs {
    /// The cases to run [default: all].
    #[arg(value_enum)]
    cases: Vec<Case>,
    /// Runs only this system.
    #[arg(long, value_enum)]
    only: Option<System>,
    /// The nats-server program, 2.10 or later.
    #[arg(long, default_value = "nats-server", env = "NATS_SERVER")]
    nats: PathBuf,
    /// How many times to run each case, alternating the systems.
    #[arg(long, default_value_t = 1)]
    repeats: u16,
    /// The generator's threads [default: one for each of its cores when flat out, else half as many].
    #[arg(long)]
    threads: Option<NonZeroUsize>,
    /// How Lanternpost's devices notice a silent node.
    #[arg(long, value_enum, default_value = "standby")]
    failover: FailoverArg,
    /// Writes an SVG plot of the last case's latency.
    #[arg(long, value_name = "FILE")]
    plot: Option<PathBuf>,
    #[command(flatten)]
    load: Load,
    #[command(flatten)]
    cores: Cores,
}

#[derive(clap::Args)]
pub struct BenchArgs {
    /// The rows to measure [default: all].
    #[arg(value_enum)]
    rows: Vec<Row>,
    /// Multiplies each row's size.
    #[arg(long, default_value_t = 1.0)]
    scale: f64,
    #[command(flatten)]
    cores: Cores,
}

fn or_all<T: ValueEnum>(chosen: &[T]) -> &[T] {
    if chosen.is_empty() { T::value_variants() } else { chosen }
}

impl VersusArgs {
    pub fn run(self, out: Output) -> Result<bool> {
        let (plot_file, cpus) =
            (super::run::create(self.plot.as_deref())?, cpus::set_aside(self.cores.cores.into())?);
        let (program, mut clean, mut svg) = (std::env::current_exe()?, true, String::new());
        let cores = std::thread::available_parallelism()?.get();
        let repeat = |case| std::iter::repeat_n(case, self.repeats.into());
        for &case in or_all(&self.cases).iter().flat_map(repeat) {
            // Threads that mostly sleep are slow to wake, which would count against both systems.
            let threads = if case == Case::FlatOut { cores } else { cores.div_ceil(2) };
            generate_on(self.threads.map_or(threads, usize::from), async {
                let (mut ours, mut theirs) = (None, None);
                if self.only != Some(System::Lanternpost) {
                    let record = versus::jetstream(&self.load, case, &self.nats, &cpus).await?;
                    out.print(theirs.insert(Outcome::of("NATS JetStream", case, &record)))?;
                }
                if self.only != Some(System::Nats) {
                    let record = versus::lanternpost(
                        &self.load,
                        case,
                        &program,
                        &cpus,
                        self.failover.into(),
                    )
                    .await?;
                    let outcome = ours.insert(Outcome::of("Lanternpost", case, &record));
                    clean &= outcome.report.is_clean();
                    out.print(outcome)?;
                }
                let shown = ours
                    .iter()
                    .map(|ours| ("Lanternpost, until shown", &ours.report.deliveries[..]));
                let saved = theirs
                    .iter()
                    .map(|theirs| ("NATS JetStream, until saved", &theirs.savings[..]));
                if let Some(Outcome { report, .. }) = ours.as_ref().or(theirs.as_ref()) {
                    let until_us =
                        crate::micros(report.phases.iter().map(|phase| phase.secs).sum());
                    svg = plot::svg(
                        &shown.chain(saved).collect::<Vec<_>>(),
                        &Vec::from_iter(report.faults.iter().map(|cost| cost.fault.clone())),
                        until_us,
                    );
                }
                Ok(())
            })?;
        }
        plot_file.map(|mut file| file.write_all(svg.as_bytes())).transpose()?;
        Ok(clean)
    }
}

#[derive(Serialize)]
struct Measured {
    row: Row,
    #[serde(flatten)]
    figures: Figures,
}

impl fmt::Display for Measured {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?}:", self.row)?;
        self.figures.iter().try_for_each(|(name, value)| write!(f, "\n  {name} {value:.1}"))
    }
}

impl BenchArgs {
    pub fn run(self, out: Output) -> Result<bool> {
        let (cpus, program) = (cpus::set_aside(self.cores.cores.into())?, std::env::current_exe()?);
        generate(async {
            for &row in or_all(&self.rows) {
                out.print(&Measured {
                    row,
                    figures: row.measure(self.scale, &program, &cpus).await?,
                })?;
            }
            Ok(true)
        })
    }
}
