//! The threads that wait for the disk, so that the core never does.

use std::io;
use std::sync::Arc;
use std::time::Instant;

use crossbeam_channel::{Sender, unbounded};
use lanternpost_node::ReadJob;
use lanternpost_replica::{Job, Lane};

use super::{Input, Shared, process};

/// The node bounds these queues: one job a lane, and its limit on open reads.
pub(super) struct Workers {
    log: Sender<Job>,
    state: Sender<Job>,
    bulk: Sender<Job>,
    reads: Sender<ReadJob>,
    /// Pages of history, which a live message must not wait behind.
    pages: Sender<ReadJob>,
}

impl Workers {
    pub fn start(shared: &Arc<Shared>, readers: usize) -> io::Result<Self> {
        let disk = |_: &Shared, job: Job| Input::JobDone(job.run());
        let log = |shared: &Shared, job: Job| {
            let started = Instant::now();
            let done = job.run();
            shared.counters.log_writes.record(started.elapsed());
            Input::JobDone(done)
        };
        let read = |_: &Shared, job: ReadJob| Input::ReadDone(job.run());
        Ok(Self {
            log: pool(shared, "log", 1, 0, log)?,
            state: pool(shared, "state", 1, 0, disk)?,
            bulk: pool(shared, "bulk", 1, 0, disk)?,
            reads: pool(shared, "read", readers, process::FEEDER_NICENESS, read)?,
            pages: pool(shared, "page", readers, process::FEEDER_NICENESS, read)?,
        })
    }

    pub fn run(&self, job: Job) {
        let lane = match job.lane() {
            Lane::Log => &self.log,
            Lane::State => &self.state,
            Lane::Bulk => &self.bulk,
        };
        lane.send(job).expect("workers outlive the core");
    }

    pub fn read(&self, job: ReadJob) {
        let pool = if job.is_bulk() { &self.pages } else { &self.reads };
        pool.send(job).expect("workers outlive the core");
    }
}

fn pool<J: Send + 'static>(
    shared: &Arc<Shared>,
    name: &'static str,
    threads: usize,
    niceness: i32,
    work: fn(&Shared, J) -> Input,
) -> io::Result<Sender<J>> {
    let (sender, jobs) = unbounded();
    for _ in 0..threads {
        let (shared, jobs) = (shared.clone(), jobs.clone());
        process::spawn(name, move || {
            process::yield_cpu(niceness);
            jobs.iter().for_each(|job| shared.core.send(work(&shared, job)));
            Ok(())
        })?;
    }
    Ok(sender)
}
