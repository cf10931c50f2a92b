//! Tells a queue that stands from one that a burst has made, as CoDel does.

use std::time::{Duration, Instant};

/// How long a call may wait to be read.
const TARGET: Duration = Duration::from_millis(100);
/// Waits above the target must last this long before anything is refused.
const PERSISTENCE: Duration = Duration::from_millis(250);
/// For this long after refusing, a wait above the target is refused at once.
const MEMORY: Duration = Duration::from_secs(1);
/// Once messages have been refused for this long, one device in so long may start catching up.
const LASTING: Duration = Duration::from_secs(1);
const CATCH_UP_GAP: Duration = Duration::from_millis(200);
pub(super) const CATCH_UP_RETRY: Duration = Duration::from_millis(500);
/// Refused devices are told to come back this far apart, and within these times.
const RETURN_GAP: Duration = Duration::from_millis(2);
const SOONEST_RETURN: Duration = Duration::from_millis(250);
const LATEST_RETURN: Duration = Duration::from_secs(4);

#[derive(Default)]
pub(super) struct Shedding {
    above_since: Option<Instant>,
    refused_at: Option<Instant>,
    /// When the present run of refused messages began, and when its latest was.
    streak: Option<(Instant, Instant)>,
    caught_up_at: Option<Instant>,
    /// When the device that was last refused is to come back.
    return_at: Option<Instant>,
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

    /// A device's messages are refused, for this reason or another. Returns how long it is to wait:
    /// until those refused before it have come back, so that waits shrink as the crowd does.
    pub fn put_off(&mut self, now: Instant) -> Duration {
        let ongoing = self.streak.filter(|(_, last)| now - *last < MEMORY);
        self.streak = Some((ongoing.map_or(now, |(first, _)| first), now));
        let wait = self.return_at.map_or(Duration::ZERO, |at| at + RETURN_GAP - now);
        let wait = wait.clamp(SOONEST_RETURN, LATEST_RETURN);
        self.return_at = Some(now + wait);
        wait
    }

    /// Whether to put off a device that wants to catch up. That costs as much as dozens of messages,
    /// so in a lasting overload it would otherwise crowd them out.
    pub fn defers_catch_up(&mut self, now: Instant) -> bool {
        let lasts = |(first, last)| last - first >= LASTING && now - last < MEMORY;
        let defers = self.streak.is_some_and(lasts)
            && self.caught_up_at.is_some_and(|at| now - at < CATCH_UP_GAP);
        if !defers {
            self.caught_up_at = Some(now);
        }
        defers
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

    #[test]
    fn a_refused_device_waits_for_those_that_were_refused_before_it() {
        let (start, mut shedding) = (Instant::now(), Shedding::default());
        let last_wait_ms = |(now_ms, devices)| {
            let now = start + Duration::from_millis(now_ms);
            (0..devices).fold(0, |_, _| shedding.put_off(now).as_millis())
        };
        let waits = [(0, 1), (0, 500), (0, 9_000), (3_000, 1), (9_000, 1)].map(last_wait_ms);
        assert_eq!(waits, [250, 1_250, 4_000, 1_002, 250]);
    }

    #[test]
    fn catching_up_slows_to_a_trickle_only_while_an_overload_lasts() {
        let (start, mut shedding) = (Instant::now(), Shedding::default());
        let mut admitted_in_second = |second: u64, overloaded| {
            let times = (0..100).map(|at| start + Duration::from_millis(second * 1_000 + at * 10));
            let admits = |now: &Instant| {
                if overloaded {
                    shedding.put_off(*now);
                }
                !shedding.defers_catch_up(*now)
            };
            times.filter(admits).count()
        };
        let admitted = [(0, true), (1, true), (3, false)].map(|(s, on)| admitted_in_second(s, on));
        assert_eq!(admitted, [100, 5, 100]);
    }
}
