//! Shares out the right to be urgent, which anyone can claim.
//!
//! No one may take more of a period's calls than are left. So one claimant gets half at most, and `n`
//! leave one part in `n + 1`.

use std::collections::BTreeMap;
use std::net::IpAddr;

use lanternpost_crypto::PublicKey;

use super::PERIOD_MS;

/// A bar takes about five.
const CALLS_PER_PERIOD: u32 = 256;

/// Anyone can make up a key, so only one that the store has vouched for has a share of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Claimant {
    Address(IpAddr),
    Key(PublicKey),
}

#[derive(Debug, Default)]
pub(crate) struct Reserve {
    until_ms: u64,
    left: u32,
    taken: BTreeMap<Claimant, u32>,
}

impl Reserve {
    /// Whether one more of the claimant's calls is urgent. Any other is served as if it had not said so.
    pub fn grants(&mut self, now_ms: u64, claimant: Claimant) -> bool {
        if now_ms >= self.until_ms {
            (self.until_ms, self.left) = (now_ms + PERIOD_MS, CALLS_PER_PERIOD);
            self.taken.clear();
        }
        let is_granted = self.taken.get(&claimant).copied().unwrap_or(0) < self.left;
        if is_granted {
            *self.taken.entry(claimant).or_default() += 1;
            self.left -= 1;
        }
        is_granted
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn greedy_claimants_leave_enough_for_a_bar_and_take_no_more_than_the_reserve() {
        let (mut reserve, from) =
            (Reserve::default(), |it| Claimant::Address([10, 0, 0, it].into()));
        let greedy =
            (0..1_000).flat_map(|_| 0..20).filter(|it| reserve.grants(0, from(*it))).count();
        assert!(greedy < CALLS_PER_PERIOD as usize);
        assert!((0..5).all(|_| reserve.grants(0, from(99))));
        assert_eq!([PERIOD_MS - 1, PERIOD_MS].map(|ms| reserve.grants(ms, from(0))), [false, true]);
    }
}
