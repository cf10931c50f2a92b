//! Tells a queue that stands from one that a burst has made, as CoDel does.

use std::time::{Duration, Instant};

/// How long a call may wait to be read.
const TARGET: Duration = Duration::from_millis(100);
/// Waits above the target must last this long before anything is refused.
const PERSISTENCE: Duration = Duration::from_millis(250);
/// For this long after refusing, a wait above the target is refused at once.
const MEMORY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Shedding {
    above_since: Option<Instant>,
    refused_at: Option<Instant>,
}

impl Shedding {
    /// Whether to refuse messages that have waited to be read `since` then.
    pub fn refuses(&mut self, since: Instant, now: Instant) -> bool {
        if now - since <= TARGET {
            self.above_since = None;
            return false;
        }
        let above_since = *self.above_since.get_or_insert(now);
        let refuses =
            now - above_since >= PERSISTENCE || self.refused_at.is_some_and(|at| now - at < MEMORY);
        if refuses {
            self.refused_at = Some(now);
        }
        refuses
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_burst_is_served_and_a_standing_queue_is_not() {
        let (start, mut shedding) = (Instant::now(), Shedding::default());
        let mut refuses = |now_ms: u64, waited_ms| {
            let now = start + Duration::from_millis(now_ms);
            shedding.refuses(now - Duration::from_millis(waited_ms), now)
        };
        assert!(!refuses(1_000, 900) && !refuses(1_200, 150) && !refuses(1_210, 50));
        assert!(!refuses(2_000, 150) && refuses(2_250, 150));
        assert!(!refuses(2_260, 90) && refuses(2_270, 110));
        assert!(!refuses(3_000, 1) && !refuses(4_000, 150));
    }
}
