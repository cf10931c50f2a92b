//! Jobs that take turns. One that stalls lets the next go ahead.

use std::pin::pin;

use tokio::sync::{Semaphore, SemaphorePermit};

use super::BucketService;

/// For how many packs' time one step of a job may keep others waiting.
const STEP_PACKS: u64 = 5;
/// How many jobs may have stepped aside at once. Each keeps what it has in memory.
const MOST_STALLED: usize = 3;

/// The turns of one kind of job.
pub(super) struct Turns {
    running: Semaphore,
    begun: Semaphore,
}

/// One job's.
pub(super) struct Turn<'a> {
    turns: &'a Turns,
    running: Option<SemaphorePermit<'a>>,
    _begun: Option<SemaphorePermit<'a>>,
}

impl Turns {
    pub fn new(at_once: usize) -> Self {
        Self { running: Semaphore::new(at_once), begun: Semaphore::new(at_once + MOST_STALLED) }
    }

    /// Neither semaphore is ever closed.
    pub async fn take(&self) -> Turn<'_> {
        let begun = self.begun.acquire().await.ok();
        Turn { turns: self, running: self.running.acquire().await.ok(), _begun: begun }
    }
}

impl BucketService {
    /// Runs a step of the job that has `turn`. If that takes long, the job then waits for a new turn.
    pub(super) async fn unless_stalled<T>(
        &self,
        turn: &mut Turn<'_>,
        step: impl Future<Output = T>,
    ) -> T {
        let mut step = pin!(step);
        if let Some(result) = self.within(STEP_PACKS * self.config.pace.pack_ms, &mut step).await {
            return result;
        }
        turn.running = None;
        let result = step.await;
        turn.running = turn.turns.running.acquire().await.ok();
        result
    }
}
