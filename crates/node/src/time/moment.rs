//! The agreed times at one instant, which a worker runs on by its own clocks.

use lanternpost_store::Times;
use lanternpost_wire::Uptime;

use super::clocks::{ROUNDING_MS, TOLERANCE_MS};
use crate::Time;

/// A lane that has had no turn for this long may be stuck, which an answer must not hide.
pub(crate) const QUIET_MS: u64 = 200;

#[derive(Clone, Copy, Default)]
pub(crate) struct Moment {
    /// By this node's own clocks.
    pub at: Time,
    pub unix_ms: u64,
    /// Whether `unix_ms` may label something that is kept.
    pub is_sure: bool,
    /// The running time, if it is current.
    pub times: Option<Times>,
    pub uptime: Option<Uptime>,
    /// A call is dated when it is taken, so calls wait while the time is in doubt.
    pub holds_calls: bool,
}

impl Moment {
    /// Only the first lane can judge a step or a break, so after one nothing is sure until it has.
    pub fn run_on(self, now: Time) -> Self {
        let passed_ms = now.steady_ms.saturating_sub(self.at.steady_ms);
        let parted_ms = (now.unix_ms.saturating_add(self.at.steady_ms))
            .abs_diff(self.at.unix_ms.saturating_add(now.steady_ms));
        let is_smooth = passed_ms <= TOLERANCE_MS && parted_ms <= ROUNDING_MS;
        let run_on = |times: Times| Times { now_ms: times.now_ms + passed_ms, ..times };
        Self {
            at: Time { steady_ms: self.at.steady_ms + passed_ms, ..now },
            unix_ms: self.unix_ms.saturating_add(passed_ms),
            is_sure: self.is_sure && is_smooth,
            times: self.times.map(run_on).filter(|_| is_smooth),
            uptime: self.uptime.map(|it| it.plus(passed_ms)),
            holds_calls: self.holds_calls || !is_smooth || passed_ms > QUIET_MS,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_worker_dates_nothing_after_a_step_or_a_freeze_that_the_hub_has_yet_to_see() {
        let at = Time { steady_ms: 1_000, unix_ms: 50_000 };
        let moment = Moment { at, unix_ms: 70_000, is_sure: true, ..Moment::default() };
        let by = |(steady_ms, unix_ms)| {
            let it = moment.run_on(Time { steady_ms, unix_ms });
            (it.is_sure.then_some(it.unix_ms), it.holds_calls)
        };
        assert_eq!(by((1_050, 50_051)), (Some(70_050), false));
        assert_eq!(by((990, 49_990)), (Some(70_000), false));
        assert_eq!(by((1_500, 50_500)), (Some(70_500), true));
        assert_eq!([(1_050, 50_060), (9_000, 58_000)].map(by), [(None, true); 2]);
    }
}
