//! How long a busy node lets work pile up between its threads' rounds.
//!
//! Waking a thread and sending a packet each cost more than a message's own work. A node that wakes
//! for every message spends half its CPU on that, so under steady load its threads keep a beat and
//! nobody has to wake them. A quiet node acts at once, and one with time to spare keeps a quick beat.
//!
//! Only saved entries count as load. Reads are larger and fewer, so a beat saves little on them, and
//! one busy group's reads would slow everyone's messages.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::thread::ThreadId;
use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};

/// Below this many entries for each round, rounds would be too empty to save anything. At twice as many, a
/// large cluster's nodes already save a fifth. See `journal/decisions/a-turns-fixed-costs.md`.
const QUIET_PER_ROUND: f64 = 0.1;
/// Up to this many a second, work that shares few wake-ups takes a longer round to gather. That round grows as
/// the node's work goes from the first of these shares of one thread's time to the second.
const SPARSE_PER_S: f64 = 1_000.0;
const SPARSE_SHARES: (f64, f64) = (0.25, 0.4);
/// It is as long as a write to the log, within these bounds. A message meets six to eight rounds, so a
/// machine that is slow anyway can afford longer ones. See `journal/decisions/the-path-of-a-message.md`.
const SPARSE_ROUNDS: (Duration, Duration) = (Duration::from_micros(400), Duration::from_millis(1));
/// A lane waits for a write itself for at most this long.
pub(super) const QUICK_WRITE: Duration = Duration::from_micros(1_500);
/// It does so only while its turns and the writes together take less than this share of its time.
const IN_PLACE_SHARE: f64 = 0.9;
/// One write counts for no more than this, so that a stall says little about the usual one.
const LONGEST_COUNTED_WRITE: Duration = Duration::from_millis(3);
/// The usual round is at its longest from this many, if the node also works for this share.
const BUSY_PER_S: f64 = 2_500.0;
const BUSY_SHARE: f64 = 0.33;
const LONGEST_ROUND: Duration = Duration::from_micros(600);
/// A lane that has a processor for this share of the time keeps others waiting.
const SATURATED_SHARE: f64 = 0.7;
/// How far back the load is averaged, so that one device's burst of sends doesn't slow it down.
const MEMORY: Duration = Duration::from_millis(250);

/// A rate a second, brought up to date with the `new` amount of the time that has `passed`.
pub(super) fn blend(rate: f64, new: f64, passed: Duration) -> f64 {
    (rate * MEMORY.as_secs_f64() + new) / (MEMORY + passed).as_secs_f64()
}

fn thread_cpu() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}

/// The processor time that this thread has had, and its share of late.
pub(super) struct Saturation {
    /// `None` before the first count. A stand-in has a clock of its own.
    thread: Option<ThreadId>,
    cpu: Duration,
    share: f64,
    counted_at: Instant,
}

impl Saturation {
    pub fn new(now: Instant) -> Self {
        Self { thread: None, cpu: Duration::ZERO, share: 0.0, counted_at: now }
    }

    /// Whether the thread has more work than it can do. One that is starved of processor time never
    /// rests either, but another node would do its work faster.
    pub fn is_saturated(&mut self, now: Instant) -> bool {
        let passed = now - std::mem::replace(&mut self.counted_at, now);
        let before = std::mem::replace(&mut self.cpu, thread_cpu());
        let thread = std::thread::current().id();
        if self.thread.replace(thread) == Some(thread) {
            self.share = blend(self.share, self.cpu.saturating_sub(before).as_secs_f64(), passed);
        }
        self.share > SATURATED_SHARE
    }
}

/// The writes to a lane's log since they were last taken, whichever thread has made them.
#[derive(Default)]
pub(super) struct Writes {
    count: AtomicU64,
    took_us: AtomicU64,
}

impl Writes {
    pub fn add(&self, took: Duration) {
        self.count.fetch_add(1, Relaxed);
        self.took_us.fetch_add(took.min(LONGEST_COUNTED_WRITE).as_micros() as u64, Relaxed);
    }

    pub fn take(&self) -> (u64, Duration) {
        (self.count.swap(0, Relaxed), Duration::from_micros(self.took_us.swap(0, Relaxed)))
    }
}

/// Decides whether a lane's own thread writes its log.
pub(super) struct Writing {
    worked: Duration,
    counted_at: Instant,
    /// The share of its time that turns have taken of late, that of writes, and their rate.
    turns: f64,
    writes: f64,
    per_s: f64,
}

impl Writing {
    pub fn new(now: Instant) -> Self {
        Self { worked: Duration::ZERO, counted_at: now, turns: 0.0, writes: 0.0, per_s: 0.0 }
    }

    pub fn note_turn(&mut self, took: Duration) {
        self.worked += took;
    }

    pub fn note_writes(&mut self, (count, took): (u64, Duration), now: Instant) {
        let passed = now - std::mem::replace(&mut self.counted_at, now);
        self.turns = blend(self.turns, std::mem::take(&mut self.worked).as_secs_f64(), passed);
        self.writes = blend(self.writes, took.as_secs_f64(), passed);
        self.per_s = blend(self.per_s, count as f64, passed);
    }

    /// How long a write has taken of late.
    pub fn usual(&self) -> Duration {
        Duration::try_from_secs_f64(self.writes / self.per_s).unwrap_or_default()
    }

    /// Whether writes are quick, and the lane has the time for them.
    pub fn is_in_place(&self) -> bool {
        self.usual() < QUICK_WRITE && self.turns + self.writes < IN_PLACE_SHARE
    }
}

pub(super) struct Pace {
    saved: u64,
    worked: Duration,
    counted_at: Instant,
    per_s: f64,
    busy: f64,
}

impl Pace {
    pub fn new(now: Instant) -> Self {
        Self { saved: 0, worked: Duration::ZERO, counted_at: now, per_s: 0.0, busy: 0.0 }
    }

    /// The lanes and the workers have worked for this long.
    pub fn note(&mut self, worked: Duration) {
        self.worked += worked;
    }

    /// Takes the number of entries `saved` since the start, and gives the length of the lane's round.
    pub fn round(&mut self, saved: u64, usual_write: Duration, now: Instant) -> Duration {
        let new = saved - std::mem::replace(&mut self.saved, saved);
        let passed = now - std::mem::replace(&mut self.counted_at, now);
        self.per_s = blend(self.per_s, new as f64, passed);
        self.busy = blend(self.busy, std::mem::take(&mut self.worked).as_secs_f64(), passed);
        let by_rate = ((self.per_s - SPARSE_PER_S) / (BUSY_PER_S - SPARSE_PER_S)).clamp(0.0, 1.0);
        let (from, to) = SPARSE_SHARES;
        let sparse = usual_write.clamp(SPARSE_ROUNDS.0, SPARSE_ROUNDS.1);
        let per_round = self.per_s * sparse.as_secs_f64();
        let need = ((self.busy - from) / (to - from)).min(per_round / QUIET_PER_ROUND - 1.0);
        LONGEST_ROUND.mul_f64(by_rate.min(self.busy / BUSY_SHARE))
            + sparse.mul_f64(need.clamp(0.0, 1.0 - by_rate))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lane_that_never_rests_is_saturated_only_if_it_gets_the_processor() {
        let (start, span) = (Instant::now(), Duration::from_secs(60));
        let mut thread = Saturation::new(start);
        assert!(!thread.is_saturated(start + span));
        while thread_cpu() < thread.cpu + MEMORY {}
        assert!(thread.is_saturated(start + span + MEMORY / 10));
    }

    #[test]
    fn a_stand_ins_clock_is_not_compared_with_the_owners() {
        let start = Instant::now();
        let mut thread = Saturation::new(start);
        while thread_cpu() < MEMORY {}
        std::thread::scope(|it| _ = it.spawn(|| thread.is_saturated(start)));
        assert!(!thread.is_saturated(start));
    }

    #[test]
    fn a_lane_writes_in_place_only_with_a_quick_disk_and_time_to_spare() {
        let (mut now, step) = (Instant::now(), Duration::from_millis(50));
        let (mut writing, writes) = (Writing::new(now), Writes::default());
        let mut is_in_place_after = |steps, busy: f64, writes_us: &[u64]| {
            for _ in 0..steps {
                now += step;
                writing.note_turn(step.mul_f64(busy));
                writes_us.iter().for_each(|us| writes.add(Duration::from_micros(*us)));
                writing.note_writes(writes.take(), now);
            }
            writing.is_in_place()
        };
        assert!(is_in_place_after(40, 0.0, &[]));
        assert!(is_in_place_after(40, 0.5, &[300; 50]));
        assert!(is_in_place_after(1, 0.5, &[40_000]));
        assert!(!is_in_place_after(40, 0.7, &[300; 50]));
        assert!(!is_in_place_after(40, 0.1, &[5_000]));
        assert!(!is_in_place_after(100, 0.0, &[]));
        assert!(is_in_place_after(1, 0.0, &[300]));
    }

    #[test]
    fn a_quick_disk_shortens_the_round_or_leaves_it_too_empty_to_keep() {
        let round_us = |(per_s, write_us): (u64, u64)| {
            let (start, span) = (Instant::now(), Duration::from_secs(60));
            let mut pace = Pace::new(start);
            pace.note(span);
            pace.round(60 * per_s, Duration::from_micros(write_us), start + span).as_micros()
        };
        let cases = [(800, 100), (800, 700), (800, 3_000), (220, 100), (220, 3_000)];
        assert_eq!(cases.map(round_us), [400, 700, 1_000, 0, 1_000]);
    }

    #[test]
    fn only_lasting_load_lengthens_the_round() {
        let (mut now, mut saved) = (Instant::now(), 0);
        let mut pace = Pace::new(now);
        let mut round_after = |ms: u64, per_s: u64, busy: f64| {
            let step = |_| {
                (now, saved) = (now + Duration::from_millis(50), saved + per_s / 20);
                pace.note(Duration::from_millis(50).mul_f64(busy));
                pace.round(saved, SPARSE_ROUNDS.1, now)
            };
            (0..ms / 50).map(step).fold(Duration::ZERO, |_, round| round)
        };
        assert_eq!(round_after(50, 5_000, 1.0), Duration::ZERO);
        assert_eq!(round_after(5_000, 80, 1.0), Duration::ZERO);
        assert_eq!(round_after(5_000, 900, 0.2), Duration::ZERO);
        assert_eq!(round_after(5_000, 220, 0.5), SPARSE_ROUNDS.1);
        assert_eq!(round_after(1_000, 3_000, 1.0), LONGEST_ROUND);
        let at_ease = round_after(5_000, 3_000, BUSY_SHARE / 2.0);
        assert_eq!(at_ease.as_micros(), LONGEST_ROUND.as_micros() / 2);
        assert_eq!(round_after(1_000, 100_000, 1.0), LONGEST_ROUND);
        assert_eq!(round_after(2_000, 0, 1.0), Duration::ZERO);
    }
}
