//! A token bucket.

/// Allows a steady rate, and a burst after a quiet spell. It starts full.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Bucket {
    /// When the bucket will be full again.
    full_at_us: u64,
}

impl Bucket {
    /// Whether one more call fits.
    pub fn take(&mut self, now_ms: u64, per_s: u32, burst_s: u32) -> bool {
        let now_us = now_ms * 1000;
        let full_at_us = self.full_at_us.max(now_us) + 1_000_000 / u64::from(per_s.max(1));
        let fits = full_at_us - now_us <= u64::from(burst_s) * 1_000_000;
        if fits {
            self.full_at_us = full_at_us;
        }
        fits
    }

    /// Takes `cost` unless `slack_ms` worth is owed, so that no cost is too great ever to fit.
    pub fn charge(&mut self, now_ms: u64, cost: u64, per_s: u32, slack_ms: u64) -> bool {
        let now_us = now_ms * 1000;
        let fits = self.full_at_us < now_us + slack_ms * 1000;
        if fits {
            self.full_at_us =
                self.full_at_us.max(now_us) + cost * 1_000_000 / u64::from(per_s.max(1));
        }
        fits
    }

    pub fn is_full(self, now_ms: u64) -> bool {
        self.full_at_us <= now_ms * 1000
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn allows_a_burst_and_then_the_rate() {
        let mut bucket = Bucket::default();
        let mut taken = |now_ms| (0..1000).filter(|_| bucket.take(now_ms, 10, 2)).count();
        assert_eq!([taken(0), taken(500), taken(60_000)], [20, 5, 20]);
    }
}
