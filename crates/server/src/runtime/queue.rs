//! A queue of jobs for a pool of threads.
//!
//! A channel's receiver spins and yields before it sleeps. Between jobs that come a millisecond
//! apart, that took a quarter of the readers' time.

use std::collections::VecDeque;
use std::sync::{Condvar, Mutex, MutexGuard, PoisonError};

/// So many jobs in a row may overtake one that was pushed behind.
const MOST_OVERTAKERS: usize = 4;

pub(super) struct Queue<T> {
    jobs: Mutex<Jobs<T>>,
    has_jobs: Condvar,
}

struct Jobs<T> {
    ahead: VecDeque<T>,
    behind: VecDeque<T>,
    overtakers: usize,
}

impl<T> Jobs<T> {
    fn next(&mut self) -> Option<T> {
        if self.behind.is_empty() {
            self.ahead.pop_front()
        } else if self.ahead.is_empty() || self.overtakers == MOST_OVERTAKERS {
            self.overtakers = 0;
            self.behind.pop_front()
        } else {
            self.overtakers += 1;
            self.ahead.pop_front()
        }
    }
}

impl<T> Queue<T> {
    pub fn new() -> Self {
        let jobs = Jobs { ahead: VecDeque::new(), behind: VecDeque::new(), overtakers: 0 };
        Self { jobs: jobs.into(), has_jobs: Condvar::new() }
    }

    fn jobs(&self) -> MutexGuard<'_, Jobs<T>> {
        self.jobs.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn push(&self, job: T) {
        self.jobs().ahead.push_back(job);
        self.has_jobs.notify_one();
    }

    /// Adds a job that later ones may overtake.
    pub fn push_behind(&self, job: T) {
        self.jobs().behind.push_back(job);
        self.has_jobs.notify_one();
    }

    /// Waits for the next job.
    pub fn pop(&self) -> T {
        let mut jobs = self.jobs();
        loop {
            match jobs.next() {
                Some(job) => return job,
                None => jobs = self.has_jobs.wait(jobs).unwrap_or_else(PoisonError::into_inner),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn jobs_that_are_pushed_behind_are_overtaken_but_not_starved() {
        let queue = Queue::new();
        "xyz".chars().for_each(|job| queue.push_behind(job));
        "abcdef".chars().for_each(|job| queue.push(job));
        assert_eq!(String::from_iter((0..9).map(|_| queue.pop())), "abcdxefyz");
    }
}
