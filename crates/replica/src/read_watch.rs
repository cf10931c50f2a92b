//! Notices reads that hang or keep failing, on whichever thread they run.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

/// Repeats a read, and says whether it still fails.
type Probe = Box<dyn Fn() -> bool + Send>;

/// The threads that read have no clock, so times are those of the ticks that first saw a thing.
#[derive(Clone, Default)]
pub(crate) struct ReadWatch(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    begun: u64,
    running: BTreeMap<u64, Option<u64>>,
    failing: Option<Failing>,
}

struct Failing {
    since_ms: Option<u64>,
    /// `None` while it runs.
    probe: Option<Probe>,
}

/// Another try of a read that has failed.
pub(crate) struct Retry(ReadWatch, Probe);

impl ReadWatch {
    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn time<T>(&self, read: impl FnOnce() -> T) -> T {
        /// Ends the read even if it panics.
        struct End<'a>(&'a ReadWatch, u64);
        impl Drop for End<'_> {
            fn drop(&mut self) {
                self.0.state().running.remove(&self.1);
            }
        }
        let mut state = self.state();
        state.begun += 1;
        let end = End(self, state.begun);
        state.running.insert(end.1, None);
        drop(state);
        read()
    }

    /// Takes a failed read that no one else will repeat. One at a time is enough.
    pub fn note_failure(&self, probe: impl Fn() -> bool + Send + 'static) {
        let new = || Failing { since_ms: None, probe: Some(Box::new(probe)) };
        self.state().failing.get_or_insert_with(new);
    }

    pub fn take_retry(&self) -> Option<Retry> {
        Some(Retry(self.clone(), self.state().failing.as_mut()?.probe.take()?))
    }

    pub fn failing_since_ms(&self, now_ms: u64) -> Option<u64> {
        Some(*self.state().failing.as_mut()?.since_ms.get_or_insert(now_ms))
    }

    pub fn running_since_ms(&self, now_ms: u64) -> Option<u64> {
        self.state().running.values_mut().map(|since_ms| *since_ms.get_or_insert(now_ms)).min()
    }
}

impl Retry {
    /// Waits for the disk.
    pub fn run(self) {
        let Self(watch, probe) = self;
        let fails = watch.time(&probe);
        let failing = &mut watch.state().failing;
        *failing = failing.take().filter(|_| fails).map(|it| Failing { probe: Some(probe), ..it });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_read_counts_from_the_first_tick_that_sees_it_until_it_ends() {
        let watch = ReadWatch::default();
        watch.time(|| {
            assert_eq!(watch.running_since_ms(10), Some(10));
            watch.time(|| assert_eq!(watch.running_since_ms(20), Some(10)));
            assert_eq!(watch.running_since_ms(30), Some(10));
        });
        assert_eq!(watch.running_since_ms(40), None);
    }
}
