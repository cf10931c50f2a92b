//! How many large reads a command has under way.
//!
//! A fast store far away needs many. On a slow line, that many would each take so long that the store
//! would pass for silent.

use std::sync::{Mutex, PoisonError};
use std::time::{Duration, Instant};

use lanternpost_backup::Op;
use tokio::sync::Semaphore;

/// The window's bounds.
const READS: (usize, usize) = (16, 128);
/// A read that is answered within this time widens it by one, and any other narrows it.
const QUICK: Duration = Duration::from_secs(2);
/// A range below this costs a round trip, and hardly any of the line.
const LARGE_BYTES: u64 = 16 << 10;

pub(super) struct Window {
    places: Semaphore,
    width: Mutex<usize>,
}

impl Window {
    pub fn new() -> Self {
        Self { places: Semaphore::new(READS.0), width: READS.0.into() }
    }

    /// Runs `work`, which carries out `op`, once there is room for that.
    pub async fn admit<T, E>(
        &self,
        op: &Op,
        work: impl Future<Output = Result<T, E>>,
    ) -> Result<T, E> {
        match op {
            Op::Get { .. } => {}
            Op::Read { start, end, .. } if end.saturating_sub(*start) >= LARGE_BYTES => {}
            _ => return work.await,
        }
        let (place, began) = (self.places.acquire().await, Instant::now());
        let outcome = work.await;
        let mut width = self.width.lock().unwrap_or_else(PoisonError::into_inner);
        match outcome.is_ok() && began.elapsed() < QUICK {
            true if *width < READS.1 => {
                *width += 1;
                self.places.add_permits(1);
            }
            false if *width > READS.0 => {
                *width -= 1;
                place.into_iter().for_each(|it| it.forget());
            }
            _ => {}
        }
        outcome
    }
}

#[cfg(test)]
mod tests {
    use futures_executor::block_on;

    use super::*;

    #[test]
    fn it_widens_with_quick_answers_and_narrows_with_failures() {
        let (window, op) = (Window::new(), Op::Get { name: "any".into() });
        for (outcome, width) in [(Ok(()), READS.1), (Err(()), READS.0)] {
            for _ in 0..200 {
                assert_eq!(block_on(window.admit(&op, async { outcome })), outcome);
            }
            assert_eq!(window.places.available_permits(), width);
        }
    }
}
