//! The generators that the first one starts beside itself, and how many a workload needs.

use std::process::Stdio;

use anyhow::{Context, Result, anyhow};
use futures_util::future::try_join_all;
use tokio::process::{Child, Command};

use super::tied;
use crate::schedule::{Schedule, Start};
use crate::workload::Workload;

/// Open files that a generator needs besides those of its online devices.
const SPARE_FILES: usize = 700;

/// The connections that a workload's devices hold in calm.
#[derive(Clone, Copy, Debug)]
pub struct Sockets(pub usize);

impl Sockets {
    /// For devices that hold `each` while they are online.
    pub fn of(workload: &Workload, schedule: &Schedule, each: usize) -> Self {
        let online = schedule.devices.iter().filter(|device| device.start == Start::Online).count();
        let visitors = workload.turns().map_or(0.0, |circles| {
            workload.reconnects_per_s * (1.0 - workload.online_share) * circles.visit_s
        });
        Self(if workload.phases.is_empty() { 0 } else { (online + visitors as usize) * each })
    }

    /// Whether so many generators can hold them, if each may open `files`.
    pub fn fit(self, generators: usize, files: usize) -> bool {
        self.0 / generators + SPARE_FILES <= files
    }

    /// How many generators have room for half as many again, since devices dial several nodes in a fault.
    pub fn generators(self, files: usize) -> usize {
        (self.0 + self.0 / 2).div_ceil(files.saturating_sub(SPARE_FILES).max(1)).max(1)
    }
}

/// Generator processes, which are killed when it is dropped.
#[derive(Default)]
pub struct Generators(Vec<Child>);

impl Generators {
    /// Starts the generators from number 1 on, of `count` in all, as this program's `run` with `args`.
    pub fn start(count: usize, args: &[String]) -> Result<Self> {
        let start = |index: usize| {
            let run = [std::env::current_exe()?.display().to_string(), "run".into()];
            let place = [format!("--generators={count}"), format!("--generator={index}")];
            let argv = tied::command(&[], [&run, args, &place].concat())?;
            let mut command = Command::new(&argv[0]);
            if std::env::var_os("RUST_LOG").is_none() {
                command.env("RUST_LOG", "warn");
            }
            let child = command.args(&argv[1..]).stdin(Stdio::null()).kill_on_drop(true).spawn();
            child.with_context(|| format!("can't start generator {index}"))
        };
        (1..count).map(start).collect::<Result<_>>().map(Self)
    }

    /// The process ids of all generators, this one included.
    pub fn ids(&self) -> Vec<u32> {
        std::iter::once(std::process::id()).chain(self.0.iter().filter_map(Child::id)).collect()
    }

    /// Waits until all have ended, or one has failed.
    pub async fn wait(&mut self) -> Result<()> {
        let ends = (1..).zip(&mut self.0).map(|(index, child): (usize, _)| async move {
            let status = child.wait().await?;
            status.success().then_some(()).ok_or(anyhow!("generator {index} ended with {status}"))
        });
        try_join_all(ends).await.map(drop)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_generator_gets_no_more_than_it_can_hold_in_a_fault() {
        let counts = [0, 12_000, 13_000, 500_000].map(|it| Sockets(it).generators(20_000));
        assert_eq!(counts, [1, 1, 2, 39]);
        assert!(Sockets(500_000).fit(26, 20_000) && !Sockets(500_000).fit(25, 20_000));
    }
}
