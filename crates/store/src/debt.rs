//! A leaky bucket that can be stored. Time comes with each command, so replicas agree on it.

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

/// How far a gateway's clock may be behind the last one before that one is taken to have been wrong.
const SKEW_MS: u64 = 10_000;

/// `burst` at once, and then `amount` in every `period_ms`.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Rate {
    pub burst: u64,
    pub amount: u64,
    pub period_ms: u64,
}

impl Rate {
    /// A day's amount, all of which may come at once.
    pub const fn per_day(amount: u64) -> Self {
        Self { burst: amount, amount, period_ms: 86_400_000 }
    }

    fn scale(self, units: u64) -> u128 {
        u128::from(units) * u128::from(self.period_ms)
    }
}

/// What has been used and not yet paid off. It may pass the burst, so no cost is too great to fit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub(crate) struct Debt {
    /// In units times [`Rate::period_ms`], so that each millisecond pays a whole number.
    #[n(0)]
    owed: u128,
    #[n(1)]
    at_ms: u64,
}

impl Debt {
    pub fn add(&mut self, cost: u64, rate: Rate, now_ms: u64) {
        self.owed = self.owed_at(rate, now_ms) + rate.scale(cost);
        if !(now_ms..now_ms.saturating_add(SKEW_MS)).contains(&self.at_ms) {
            self.at_ms = now_ms;
        }
    }

    /// How long until less than the burst is owed, counting `pending` too. `None` if that is so now.
    pub fn wait_ms(&self, pending: u64, rate: Rate, now_ms: u64) -> Option<u64> {
        let owed = self.owed_at(rate, now_ms) + rate.scale(pending);
        let excess = owed.checked_sub(rate.scale(rate.burst))?;
        Some(u64::try_from(excess / u128::from(rate.amount.max(1)) + 1).unwrap_or(u64::MAX))
    }

    /// Forgives whatever keeps `room` from being free.
    pub fn make_room(&mut self, room: u64, rate: Rate) {
        self.owed = self.owed.min(rate.scale(rate.burst.saturating_sub(room)));
    }

    fn owed_at(&self, rate: Rate, now_ms: u64) -> u128 {
        let paid = u128::from(now_ms.saturating_sub(self.at_ms)) * u128::from(rate.amount);
        self.owed.saturating_sub(paid)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const RATE: Rate = Rate { burst: 10, amount: 2, period_ms: 1000 };

    #[test]
    fn the_wait_that_is_named_is_just_enough() {
        let mut debt = Debt::default();
        debt.add(9, RATE, 50_000);
        assert_eq!([0, 1].map(|pending| debt.wait_ms(pending, RATE, 50_000)), [None, Some(1)]);
        debt.add(5, RATE, 50_000);
        let waits = [50_000, 52_000, 52_001].map(|now_ms| debt.wait_ms(0, RATE, now_ms));
        assert_eq!(waits, [Some(2_001), Some(1), None]);
    }

    #[test]
    fn clocks_that_differ_pay_nothing_twice_and_a_wrong_one_is_forgotten() {
        let mut debt = Debt::default();
        [52_000, 50_000, 52_000, 50_000].into_iter().for_each(|at_ms| debt.add(3, RATE, at_ms));
        assert_eq!(debt.wait_ms(0, RATE, 52_000), Some(1_001));
        debt.add(12, RATE, 9_000_000);
        debt.add(0, RATE, 53_000);
        assert_eq!(debt.wait_ms(0, RATE, 54_001), None);
    }
}
