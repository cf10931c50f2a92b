//! Callers take turns at the costly step of their TLS handshakes, and the newest goes first.
//!
//! A front can't tell a caller to wait before that step. Served in order, a crowd would each get its turn
//! just as it gives up, and none would ever get in. The newest is still there, and has time to finish.
//! An urgent caller need not count on being the newest. Those get every other turn, and one place for each address.

use std::collections::VecDeque;
use std::net::IpAddr;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use tokio::sync::oneshot;

const URGENT_PLACES: usize = 256;

pub(crate) struct Turns {
    line: Mutex<Line>,
    most_waiting: usize,
}

#[derive(Default)]
struct Line {
    free: usize,
    /// Oldest first.
    waiting: VecDeque<oneshot::Sender<Turn>>,
    urgent: VecDeque<(IpAddr, oneshot::Sender<Turn>)>,
    was_urgent: bool,
}

impl Line {
    fn next(&mut self) -> Option<oneshot::Sender<Turn>> {
        let is_due = !self.was_urgent || self.waiting.is_empty();
        let urgent = self.urgent.pop_front_if(|_| is_due);
        self.was_urgent = urgent.is_some();
        urgent.map(|(_, call)| call).or_else(|| self.waiting.pop_back())
    }

    fn has_urgent_place(&self, from: IpAddr) -> bool {
        self.urgent.len() < URGENT_PLACES && self.urgent.iter().all(|(other, _)| *other != from)
    }
}

/// It passes on when it is dropped.
pub(crate) struct Turn(Option<Arc<Turns>>);

impl Turns {
    pub fn new(at_once: usize, most_waiting: usize) -> Arc<Self> {
        let line = Mutex::new(Line { free: at_once, ..Line::default() });
        Arc::new(Self { line, most_waiting })
    }

    /// `None` if so many have come since that it has lost its place. An urgent caller gives its address.
    pub async fn take(self: &Arc<Self>, urgent_from: Option<IpAddr>) -> Option<Turn> {
        let called = {
            let mut line = self.line();
            if let Some(free) = line.free.checked_sub(1) {
                line.free = free;
                return Some(Turn(Some(self.clone())));
            }
            let (call, called) = oneshot::channel();
            if let Some(from) = urgent_from.filter(|it| line.has_urgent_place(*it)) {
                line.urgent.push_back((from, call));
            } else {
                if line.waiting.len() >= self.most_waiting {
                    line.waiting.pop_front();
                }
                line.waiting.push_back(call);
            }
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
            let Some(next) = line.next() else {
                line.free += 1;
                return;
            };
            drop(line);
            self.0 = next.send(Turn(Some(turns))).err().and_then(|mut it| it.0.take());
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
                let turn = turns.take(None).await;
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
    async fn urgent_callers_get_every_other_turn_and_one_place_for_each_address() {
        let (turns, order) = (Turns::new(1, 10), Mutex::new(Vec::new()));
        let first = turns.take(None).await;
        let wait = async |name: char, host: Option<u8>| {
            let _turn = turns.take(host.map(|it| [10, 0, 0, it].into())).await;
            order.lock().unwrap().push(name);
        };
        tokio::join!(
            biased;
            wait('A', Some(1)), wait('a', Some(1)), wait('B', Some(2)), wait('c', None), wait('d', None),
            async { drop(first) }
        );
        assert_eq!(String::from_iter(order.into_inner().unwrap()), "AdBca");
    }

    #[tokio::test(start_paused = true)]
    async fn the_oldest_loses_its_place_in_a_full_line() {
        let turns = Turns::new(1, 2);
        let first = turns.take(None).await;
        let wait = async || turns.take(None).await.is_some();
        let outcomes = tokio::join!(biased; wait(), wait(), wait(), async { drop(first) });
        assert_eq!(outcomes, (false, true, true, ()));
    }
}
