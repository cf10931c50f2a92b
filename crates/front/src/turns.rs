//! Callers take turns at the costly step of their TLS handshakes, and the newest goes first.
//!
//! A front can't tell a caller to wait before that step. Served in order, a crowd would each get its turn
//! just as it gives up, and none would ever get in. The newest is still there, and has time to finish.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use tokio::sync::oneshot;

pub(crate) struct Turns {
    line: Mutex<Line>,
    most_waiting: usize,
}

struct Line {
    free: usize,
    /// Oldest first.
    waiting: VecDeque<oneshot::Sender<Turn>>,
}

/// It passes on when it is dropped.
pub(crate) struct Turn(Option<Arc<Turns>>);

impl Turns {
    pub fn new(at_once: usize, most_waiting: usize) -> Arc<Self> {
        let line = Mutex::new(Line { free: at_once, waiting: VecDeque::new() });
        Arc::new(Self { line, most_waiting })
    }

    /// `None` if so many have come since that it has lost its place.
    pub async fn take(self: &Arc<Self>) -> Option<Turn> {
        let called = {
            let mut line = self.line();
            if let Some(free) = line.free.checked_sub(1) {
                line.free = free;
                return Some(Turn(Some(self.clone())));
            }
            if line.waiting.len() >= self.most_waiting {
                line.waiting.pop_front();
            }
            let (call, called) = oneshot::channel();
            line.waiting.push_back(call);
            called
        };
        called.await.ok()
    }

    fn line(&self) -> MutexGuard<'_, Line> {
        self.line.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        while let Some(turns) = self.0.take() {
            let mut line = turns.line();
            let Some(newest) = line.waiting.pop_back() else {
                line.free += 1;
                return;
            };
            drop(line);
            self.0 = newest.send(Turn(Some(turns))).err().and_then(|mut it| it.0.take());
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
    use std::time::Duration;

    use tokio::time::{sleep, timeout};

    use super::*;

    /// A turn takes 10 ms, the rest of a dial takes a second, and a caller gives up after six.
    #[tokio::test(start_paused = true)]
    async fn five_times_as_many_callers_as_it_can_serve_waste_no_turn() {
        let (turns, served) = (Turns::new(1, 10_000), Arc::new(AtomicU32::new(0)));
        for _ in 0..15_000 {
            let (turns, served) = (turns.clone(), served.clone());
            tokio::spawn(timeout(Duration::from_secs(6), async move {
                let turn = turns.take().await;
                sleep(Duration::from_millis(10)).await;
                drop(turn);
                sleep(Duration::from_secs(1)).await;
                served.fetch_add(1, Relaxed);
            }));
            sleep(Duration::from_millis(2)).await;
        }
        assert!(served.load(Relaxed) > 2_800, "{served:?} in 30 s");
        sleep(Duration::from_secs(7)).await;
        assert_eq!(turns.line().free, 1);
    }

    #[tokio::test(start_paused = true)]
    async fn the_oldest_loses_its_place_in_a_full_line() {
        let turns = Turns::new(1, 2);
        let first = turns.take().await;
        let wait = async || turns.take().await.is_some();
        let outcomes = tokio::join!(biased; wait(), wait(), wait(), async { drop(first) });
        assert_eq!(outcomes, (false, true, true, ()));
    }
}
