//! What a node asks of the operating system.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::signal::unix::{Signal, SignalKind, signal};

use super::{Input, Shared, devices, log};
use crate::faults::Faults;

// It keeps a killed test or `dev` from leaving nodes behind, which has no figure. It is off because
// a service's input is empty, so the node would stop at once. Set it only as a node's parent,
// holding its input open. No journal entry weighs it; journal/bugs/chaos.md describes the runs that use
// it.
/// If this variable is set, the node stops when its standard input ends, so that it doesn't outlive
/// the program that started it, and reads its faults again at each line.
pub const STOP_WITH_STDIN: &str = "LANTERNPOST_STOP_WITH_STDIN";

/// Raises this process's soft limit on open files to its hard limit, and returns the limit in force.
pub fn raise_open_file_limit() -> u64 {
    let limit = getrlimit(Resource::Nofile);
    let _ = setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit });
    getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX)
}

/// SIGINT and SIGTERM.
pub struct StopSignals([Signal; 2]);

impl StopSignals {
    /// From now on these signals no longer end the process. Needs a runtime.
    pub fn listen() -> io::Result<Self> {
        Ok(Self([signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?]))
    }

    /// As [`Self::listen`], for a process that must also outlive its terminal.
    pub fn listen_as_service() -> io::Result<Self> {
        ignore_hang_ups()?;
        Self::listen()
    }

    /// Waits for the next signal to stop.
    pub async fn next(&mut self) {
        let [interrupt, terminate] = &mut self.0;
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
    }
}

/// Survives SIGHUP, which log rotation and closing terminals send. Systemd would take death by it for
/// a clean stop, and leave the node down. Needs a runtime.
fn ignore_hang_ups() -> io::Result<()> {
    let mut hang_ups = signal(SignalKind::hangup())?;
    tokio::spawn(async move {
        while hang_ups.recv().await.is_some() {
            tracing::info!("ignoring SIGHUP; settings are read only at a start");
        }
    });
    Ok(())
}

/// Sets the CPUs that later threads inherit.
pub(super) fn prepare(cpus: &[usize]) -> anyhow::Result<()> {
    #[cfg(target_os = "linux")]
    if !cpus.is_empty() {
        use anyhow::Context;
        use rustix::thread::{CpuSet, sched_setaffinity};
        let mut set = CpuSet::new();
        cpus.iter().filter(|&&cpu| cpu < CpuSet::MAX_CPU).for_each(|&cpu| set.set(cpu));
        sched_setaffinity(None, &set).context("`cpus` names no CPU that this process may use")?;
    }
    Ok(())
}

/// Starts a thread whose failure ends the process, which would otherwise look alive to its peers.
pub(super) fn spawn(
    name: &'static str,
    work: impl FnOnce() -> io::Result<()> + Send + 'static,
) -> io::Result<()> {
    let body = move || {
        match std::panic::catch_unwind(std::panic::AssertUnwindSafe(work)) {
            Ok(Ok(())) => return,
            Ok(Err(error)) => tracing::error!("the {name} thread failed: {error}"),
            Err(_) => tracing::error!("the {name} thread panicked"),
        }
        log::flush();
        std::process::exit(1);
    };
    std::thread::Builder::new().name(name.into()).spawn(body).map(drop)
}

/// Tells the node to hand over at one signal, and to stop at once at a second. See also [`STOP_WITH_STDIN`].
pub(super) fn watch_for_stop(shared: &Arc<Shared>, mut signals: StopSignals) -> io::Result<()> {
    let signalled = shared.clone();
    tokio::spawn(async move {
        loop {
            signals.next().await;
            signalled.is_signalled.store(true, Relaxed);
            signalled.lane(0).send(Input::Stop);
        }
    });
    if std::env::var_os(STOP_WITH_STDIN).is_none() {
        return Ok(());
    }
    let shared = shared.clone();
    spawn("stdin", move || {
        for _ in io::stdin().lines().map_while(Result::ok) {
            if let Some(path) = &shared.settings.faults {
                shared.faults.send_replace(Faults::load(path).map_err(io::Error::other)?);
                shared.tell_lanes(|| Input::Faults);
                (0..shared.pool.workers())
                    .for_each(|worker| shared.tell_worker(worker, devices::Input::Faults));
            }
        }
        shared.lane(0).send(Input::Stop);
        Ok(())
    })
}

/// Threads that bring a lane work get two fifths of its share of a busy CPU. A starved lane
/// misses heartbeats, and the elections that follow only add to the load.
pub(super) const FEEDER_NICENESS: i32 = 4;
/// Handshakes get a sixth.
pub(super) const FRONT_NICENESS: i32 = 8;
/// Flushes, compactions and copies get a ninth. They come in long bursts, and no message waits for them.
pub(super) const UPKEEP_NICENESS: i32 = 10;

/// Lowers this thread's priority. Only Linux can, for one thread.
pub(super) fn yield_cpu(niceness: i32) {
    if cfg!(target_os = "linux") {
        rustix::process::nice(niceness).ok();
    }
}
