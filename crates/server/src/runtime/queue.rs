//! A queue of jobs for a pool of threads.
//!
//! A channel's receiver spins and yields before it sleeps. Between jobs that come a millisecond
//! apart, that took a quarter of the readers' time.

use std::collections::VecDeque;
use std::sync::{Condvar, Mutex, PoisonError};

pub(super) struct Queue<T> {
    jobs: Mutex<VecDeque<T>>,
    has_jobs: Condvar,
}

impl<T> Queue<T> {
    pub fn new() -> Self {
        Self { jobs: Mutex::default(), has_jobs: Condvar::new() }
    }

    pub fn push(&self, job: T) {
        self.jobs.lock().unwrap_or_else(PoisonError::into_inner).push_back(job);
        self.has_jobs.notify_one();
    }

    /// Waits for the oldest job.
    pub fn pop(&self) -> T {
        let mut jobs = self.jobs.lock().unwrap_or_else(PoisonError::into_inner);
        loop {
            match jobs.pop_front() {
                Some(job) => return job,
                None => jobs = self.has_jobs.wait(jobs).unwrap_or_else(PoisonError::into_inner),
            }
        }
    }
}
