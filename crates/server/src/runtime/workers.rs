//! The threads that wait for the disk, so that the core never does.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use lanternpost_node::{ReadJob, Urgency};
use lanternpost_replica::{Done, Job, JobQueue};

use super::queue::Queue;
use super::{Input, Shared, process};

/// The node bounds these queues: one job a queue, the reads that its replicas are yet to apply,
/// and its limit on open reads.
pub(super) struct Workers {
    log: Arc<Queue<Job>>,
    state: Arc<Queue<Job>>,
    bulk: Arc<Queue<Job>>,
    loads: Arc<Queue<Job>>,
    reads: Arc<Queue<ReadJob>>,
    /// Pages of history, which a live message must not wait behind.
    pages: Arc<Queue<ReadJob>>,
}

impl Workers {
    pub fn start(shared: &Arc<Shared>, readers: usize, pagers: usize) -> io::Result<Self> {
        let disk = |shared: &Shared, job: Job| Input::JobDone(run(shared, job));
        let log = |shared: &Shared, job: Job| {
            let started = Instant::now();
            let done = run(shared, job);
            shared.counters.log_writes.record(started.elapsed());
            Input::JobDone(done)
        };
        let read = |_: &Shared, job: ReadJob| Input::ReadDone(job.run());
        Ok(Self {
            log: pool(shared, "log", 1, 0, log)?,
            state: pool(shared, "state", 1, process::UPKEEP_NICENESS, disk)?,
            bulk: pool(shared, "bulk", 1, process::UPKEEP_NICENESS, disk)?,
            loads: pool(shared, "load", readers, 0, disk)?,
            reads: pool(shared, "read", readers, process::FEEDER_NICENESS, read)?,
            pages: pool(shared, "page", pagers, process::FEEDER_NICENESS, read)?,
        })
    }

    pub fn run(&self, job: Job) {
        let queue = match job.queue() {
            JobQueue::Log => &self.log,
            JobQueue::State => &self.state,
            JobQueue::Bulk => &self.bulk,
            JobQueue::Load => &self.loads,
        };
        queue.push(job);
    }

    pub fn read(&self, job: ReadJob) {
        match job.urgency() {
            Urgency::Live => self.reads.push(job),
            Urgency::Return => self.reads.push_behind(job),
            Urgency::Bulk => self.pages.push(job),
        }
    }
}

/// Does a job, as slowly as the faults in force ask.
fn run(shared: &Shared, job: Job) -> Done {
    if job.writes() {
        act_out_disk_delay(shared);
    }
    job.run()
}

pub(super) fn act_out_disk_delay(shared: &Shared) {
    let started = Instant::now();
    let delay = || Duration::from_millis(shared.faults.borrow().disk_delay_ms);
    while let Some(left) = delay().checked_sub(started.elapsed()).filter(|left| !left.is_zero()) {
        std::thread::sleep(left.min(Duration::from_millis(10)));
    }
}

fn pool<J: Send + 'static>(
    shared: &Arc<Shared>,
    name: &'static str,
    threads: usize,
    niceness: i32,
    work: fn(&Shared, J) -> Input,
) -> io::Result<Arc<Queue<J>>> {
    let jobs = Arc::new(Queue::new());
    for _ in 0..threads {
        let (shared, jobs) = (shared.clone(), jobs.clone());
        process::spawn(name, move || {
            process::yield_cpu(niceness);
            loop {
                shared.hub.send(work(&shared, jobs.pop()));
            }
        })?;
    }
    Ok(jobs)
}
