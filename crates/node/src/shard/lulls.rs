//! Lulls in an account's changes (S3).
//!
//! Each new epoch outdates the key of every conversation of its account. One that changed faster than
//! a sender's round trip would keep all its groups from sending. So an account that keeps changing
//! takes none for two seconds in every three. There is no turn for a thief to take: between lulls
//! all changes pass, and a bar never waits.

use std::collections::BTreeMap;

use lanternpost_identity::AccountId;

/// So many changes in a row meet no lull, nor does one in each lull's length after them.
const BURST: u64 = 16;
const LULL_MS: u64 = 2_000;
/// It is the same for all accounts, so that several in one group leave a common lull.
const PERIOD_MS: u64 = 3_000;

/// Whose burst a change counts against.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Author {
    Any,
    /// It has one more of its own, so that a thief's changes don't delay a recovery.
    RecoveryKey,
}

/// A change that has been let through.
#[derive(Clone, Copy, Debug)]
pub(super) struct Admitted {
    account: AccountId,
    by: Author,
    now_ms: u64,
}

/// For each account that has changed lately, when its burst will be whole again. A new leader starts afresh.
#[derive(Debug, Default)]
pub(super) struct Lulls {
    rested_ms: BTreeMap<(AccountId, Author), u64>,
    swept_ms: u64,
}

impl Lulls {
    /// Lets a change of `account` pass at this running time of the cluster, unless it must wait.
    pub fn admit(&self, account: AccountId, by: Author, now_ms: u64) -> Option<Admitted> {
        let owed_ms = self.rested_ms.get(&(account, by)).map_or(0, |it| it.saturating_sub(now_ms));
        let must_wait = owed_ms >= BURST * LULL_MS && now_ms % PERIOD_MS < LULL_MS;
        (!must_wait).then_some(Admitted { account, by, now_ms })
    }

    /// Counts a change that the shard has made. Anyone can offer one that it refuses or already has.
    pub fn count(&mut self, Admitted { account, by, now_ms }: Admitted) {
        if now_ms.abs_diff(self.swept_ms) > BURST * LULL_MS {
            self.rested_ms.retain(|_, rested_ms| *rested_ms > now_ms);
            self.swept_ms = now_ms;
        }
        let rested_ms = self.rested_ms.entry((account, by)).or_default();
        let owed_ms = rested_ms.saturating_sub(now_ms);
        // A debt has to outlast one lull, and no more.
        *rested_ms = now_ms + owed_ms.min((BURST + 1) * LULL_MS) + LULL_MS;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_recovery_key_has_one_burst_of_its_own() {
        let mut lulls = Lulls::default();
        for by in [Author::Any, Author::RecoveryKey] {
            let admitted = (0..100)
                .filter_map(|_| lulls.admit(AccountId([1; 32]), by, 0).map(|it| lulls.count(it)));
            assert_eq!(admitted.count() as u64, BURST);
        }
    }
}
