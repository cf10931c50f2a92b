//! Times a request by the bytes that it moves, so that a slow line is not taken for a dead one.

use std::io;
use std::pin::pin;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use tokio::time::{Instant, timeout_at};

/// Sent bytes may wait unseen in buffers and proxies. They are taken to drain at least this fast.
const LEAST_BYTES_PER_S: f64 = 50_000.0;
/// How much those may hold.
const BUFFERED_BYTES: usize = 4 << 20;

tokio::task_local! {
    static CURRENT: Progress;
}

/// When a request last moved, or is last expected to.
#[derive(Clone)]
pub(crate) struct Progress(Arc<Mutex<Instant>>);

impl Progress {
    fn new() -> Self {
        Self(Arc::new(Instant::now().into()))
    }

    /// That of the surrounding [`while_moving`]. Without one, no one looks at it.
    pub fn current() -> Self {
        CURRENT.try_with(Self::clone).unwrap_or_else(|_| Self::new())
    }

    /// Something has arrived.
    pub fn note_received(&self) {
        self.note_sent(0);
    }

    /// So many bytes of the request have been sent so far.
    pub fn note_sent(&self, bytes: usize) {
        let draining =
            Duration::from_secs_f64(bytes.min(BUFFERED_BYTES) as f64 / LEAST_BYTES_PER_S);
        *self.0.lock().unwrap_or_else(PoisonError::into_inner) = Instant::now() + draining;
    }

    fn moved_at(&self) -> Instant {
        *self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// Ends `work` once its requests have moved nothing for `patience`.
pub(crate) async fn while_moving<T>(
    patience: Duration,
    work: impl Future<Output = io::Result<T>>,
) -> io::Result<T> {
    let progress = Progress::new();
    let mut work = pin!(CURRENT.scope(progress.clone(), work));
    while Instant::now() < progress.moved_at() + patience {
        if let Ok(result) = timeout_at(progress.moved_at() + patience, &mut work).await {
            return result;
        }
    }
    Err(io::Error::new(io::ErrorKind::TimedOut, lanternpost_bucket::SILENT))
}
