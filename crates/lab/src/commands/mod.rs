//! The command line.

mod compare;
mod cpus;
mod run;

use std::fmt::Display;
use std::process::ExitCode;

use anyhow::Result;
use clap::{Parser, Subcommand};
use lanternpost_client::Failover;
use serde::Serialize;

/// Puts Lanternpost under load and faults, and checks every promise.
#[derive(Parser)]
#[command(name = "lanternpost-lab", version)]
pub struct Cli {
    /// Prints results as JSON, one object a line.
    #[arg(long, global = true)]
    json: bool,
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Runs a workload file with real devices, then checks and times what they showed.
    Run(Box<run::RunArgs>),
    /// Checks and times a record that `run --record` wrote.
    Check(run::CheckArgs),
    /// Runs Lanternpost and NATS JetStream in turn, with the same load on the same cores.
    Versus(compare::VersusArgs),
    /// Takes single measurements on three nodes.
    Bench(compare::BenchArgs),
    Aged(crate::aged::AgedArgs),
    Chaos(crate::chaos::ChaosArgs),
    Files(crate::files::FilesArgs),
    Scenario(crate::scenario::ScenarioArgs),
    #[command(hide = true)]
    Node(lanternpost_admin::NodeArgs),
    #[command(hide = true)]
    Cluster(lanternpost_admin::ClusterArgs),
    #[command(hide = true)]
    Front(lanternpost_front::FrontArgs),
    #[command(hide = true)]
    Tied(crate::rig::TiedArgs),
}

impl Cli {
    /// Carries out the command.
    pub fn run(self) -> Result<ExitCode> {
        let out = Output { json: self.json };
        let clean = match self.command {
            Command::Node(args) => return args.run(self.json),
            Command::Cluster(args) => return args.run(self.json),
            Command::Front(args) => {
                return args.run(self.json, |_| lanternpost_front::Site::new([], Vec::new()));
            }
            Command::Tied(args) => return args.run(),
            Command::Chaos(args) => return generate(args.run(self.json)),
            Command::Files(args) => return generate(args.run(self.json)),
            Command::Scenario(args) => generate(args.run(out)),
            Command::Aged(args) => generate(args.run(out)),
            Command::Run(args) => args.run(out),
            Command::Check(args) => args.run(out),
            Command::Versus(args) => args.run(out),
            Command::Bench(args) => args.run(out),
        };
        Ok(if clean? { ExitCode::SUCCESS } else { ExitCode::FAILURE })
    }
}

/// Where results go.
#[derive(Clone, Copy)]
pub struct Output {
    json: bool,
}

impl Output {
    /// Prints a result, as JSON or as text.
    pub fn print(self, result: &(impl Serialize + Display)) -> Result<()> {
        use std::io::Write;
        let text = if self.json { serde_json::to_string(result)? } else { result.to_string() };
        Ok(writeln!(std::io::stdout(), "{text}")?)
    }
}

/// How devices notice a silent node.
#[derive(Clone, Copy, clap::ValueEnum)]
enum FailoverArg {
    /// Each holds an idle connection to a second node.
    Standby,
    /// Each has one quiet connection.
    Background,
}

impl From<FailoverArg> for Failover {
    fn from(arg: FailoverArg) -> Self {
        match arg {
            FailoverArg::Standby => Self::Standby,
            FailoverArg::Background => Self::Background,
        }
    }
}

/// Runs a generator's work, with progress on standard error. Ctrl-C drops the work, and so stops its nodes.
pub fn generate<T>(work: impl Future<Output = Result<T>>) -> Result<T> {
    generate_on(std::thread::available_parallelism()?.get(), work)
}

/// As [`generate`], on this many threads.
fn generate_on<T>(threads: usize, work: impl Future<Output = Result<T>>) -> Result<T> {
    let filter = tracing_subscriber::EnvFilter::try_from_default_env();
    let filter = filter.unwrap_or_else(|_| "warn,lanternpost_lab=info,async_nats=off".into());
    tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_writer(std::io::stderr)
        .with_ansi(false)
        .with_target(false)
        .try_init()
        .ok();
    lanternpost_server::raise_open_file_limit();
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(threads).enable_all().build()?;
    let result = runtime.block_on(async {
        let mut terminated =
            tokio::signal::unix::signal(tokio::signal::unix::SignalKind::terminate())?;
        tokio::select! {
            result = work => result,
            _ = tokio::signal::ctrl_c() => anyhow::bail!("interrupted"),
            _ = terminated.recv() => anyhow::bail!("terminated"),
        }
    });
    runtime.shutdown_background();
    result
}
