//! Runs a program that can't outlive the lab, as a front or a generator would if the lab were killed.

use std::os::unix::process::CommandExt;
use std::process::{Command, ExitCode};

use anyhow::{Context, Result};

/// The hidden command `tied`.
#[derive(clap::Args)]
pub struct TiedArgs {
    /// The CPUs that it may use [default: those of the lab]
    #[arg(long)]
    cpu: Vec<usize>,
    /// The program and its arguments.
    #[arg(last = true, required = true)]
    argv: Vec<String>,
}

/// The command that runs `argv` on `cpus`, with all its output on standard error. It is killed when
/// the thread that started it ends.
pub(super) fn command(cpus: &[usize], argv: Vec<String>) -> Result<Vec<String>> {
    let mut command = vec![std::env::current_exe()?.display().to_string(), "tied".into()];
    command.extend(cpus.iter().map(|cpu| format!("--cpu={cpu}")));
    command.push("--".into());
    Ok([command, argv].concat())
}

impl TiedArgs {
    /// Becomes the program.
    pub fn run(self) -> Result<ExitCode> {
        #[cfg(target_os = "linux")]
        {
            use rustix::process::{Signal, set_parent_process_death_signal};
            set_parent_process_death_signal(Some(Signal::KILL))?;
            if !self.cpu.is_empty() {
                let mut cpus = rustix::thread::CpuSet::new();
                self.cpu.iter().for_each(|&cpu| cpus.set(cpu));
                rustix::thread::sched_setaffinity(None, &cpus)?;
            }
        }
        let (program, args) = self.argv.split_first().context("no program is named")?;
        let error = Command::new(program).args(args).stdout(std::io::stderr()).exec();
        Err(error).with_context(|| format!("can't run {program}"))
    }
}
