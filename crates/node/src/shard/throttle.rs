//! Pauses in an account's changes (S3).
//!
//! Each new epoch outdates the key of every conversation of its account. One that changed faster than
//! a sender's round trip would keep all its groups from sending. So an account that keeps changing
//! takes none for two seconds in every three. There is no turn for a thief to take: between pauses
//! all changes pass, and a bar never waits.
//!
//! Many accounts can do the same harm together, so a conversation whose senders are being outrun asks
//! for pauses in all its members' changes.

use std::collections::BTreeMap;

use lanternpost_crypto::Hash;
use lanternpost_identity::{AccountId, DeviceId};
use lanternpost_wire::{ChatId, Stale, StaleReason, to_bytes};

/// So many changes in a row meet no pause, nor does one in each gap after them. A sender that is slower
/// than the gap has its conversation ask for pauses.
const BURST: u64 = 16;
const GAP_MS: u64 = 500;
const PAUSE_MS: u64 = 2_000;
/// It is the same for all accounts, so that several in one group leave a common pause.
const PERIOD_MS: u64 = 3_000;
/// A conversation asks for pauses once one entry has been outdated so often, with no more than
/// [`ASKED_MS`] between two times, and has been tried for so long.
const OUTRUN: u32 = 3;
const OUTRUN_MS: u64 = 1_000;
/// How long such a request holds.
const ASKED_MS: u64 = 2 * PERIOD_MS;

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
pub(super) struct ChangeThrottle {
    rested_ms: BTreeMap<(AccountId, Author), u64>,
    swept_ms: u64,
    /// The accounts for which pauses have been asked, until which steady time.
    asked_until_ms: BTreeMap<AccountId, u64>,
    /// By conversation and sender, and the end of its chain there.
    outdated: BTreeMap<((ChatId, DeviceId), Hash), Outdated>,
}

#[derive(Debug, Default)]
struct Outdated {
    /// Of the generation and the seats that its sender was last told of.
    digest: Hash,
    /// How often that has been news since pauses were last asked for.
    times: u32,
    first_ms: u64,
    until_ms: u64,
}

impl ChangeThrottle {
    /// Lets a change of `account` pass at this running time of the cluster, unless it must wait.
    pub fn admit(&self, account: AccountId, by: Author, now_ms: u64) -> Option<Admitted> {
        let owed_ms = self.rested_ms.get(&(account, by)).map_or(0, |it| it.saturating_sub(now_ms));
        let is_throttled = owed_ms >= BURST * GAP_MS
            || by == Author::Any && self.asked_until_ms.contains_key(&account);
        let must_wait = is_throttled && now_ms % PERIOD_MS < PAUSE_MS;
        (!must_wait).then_some(Admitted { account, by, now_ms })
    }

    /// Takes an answer to a `sender` in a conversation, and says whether it is being outrun.
    pub fn note_refusal(
        &mut self,
        sender: (ChatId, DeviceId),
        stale: &Stale,
        steady_ms: u64,
    ) -> bool {
        if !matches!(stale.reason, StaleReason::Generation | StaleReason::Roster(_)) {
            return false;
        }
        let digest =
            Hash::of("lanternpost 5 outdated", &[&to_bytes(&(stale.generation, &stale.reason))]);
        let it = self.outdated.entry((sender, stale.tip.hash));
        let it = it.or_insert(Outdated { first_ms: steady_ms, ..Outdated::default() });
        if it.digest == digest {
            return false;
        }
        let is_outrun = it.times + 1 >= OUTRUN && steady_ms >= it.first_ms + OUTRUN_MS;
        let times = if is_outrun { 0 } else { it.times + 1 };
        *it = Outdated { digest, times, until_ms: steady_ms + ASKED_MS, ..*it };
        is_outrun
    }

    pub fn ask_for(&mut self, accounts: &[AccountId], steady_ms: u64) {
        self.asked_until_ms.extend(accounts.iter().map(|it| (*it, steady_ms + ASKED_MS)));
    }

    pub fn sweep(&mut self, steady_ms: u64) {
        self.asked_until_ms.retain(|_, until_ms| *until_ms > steady_ms);
        self.outdated.retain(|_, it| it.until_ms > steady_ms);
    }

    /// Counts a change that the shard has made. Anyone can offer one that it refuses or already has.
    pub fn count(&mut self, Admitted { account, by, now_ms }: Admitted) {
        if now_ms.abs_diff(self.swept_ms) > BURST * PAUSE_MS {
            self.rested_ms.retain(|_, rested_ms| *rested_ms > now_ms);
            self.swept_ms = now_ms;
        }
        let rested_ms = self.rested_ms.entry((account, by)).or_default();
        let owed_ms = rested_ms.saturating_sub(now_ms);
        // A debt has to outlast one pause, and no more.
        *rested_ms = now_ms + (owed_ms + GAP_MS).min(BURST * GAP_MS + 2 * PAUSE_MS);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_recovery_key_has_one_burst_of_its_own() {
        let mut throttle = ChangeThrottle::default();
        for by in [Author::Any, Author::RecoveryKey] {
            let admitted = (0..100).filter_map(|_| {
                throttle.admit(AccountId([1; 32]), by, 0).map(|it| throttle.count(it))
            });
            assert_eq!(admitted.count() as u64, BURST);
        }
    }

    #[test]
    fn only_one_sender_that_keeps_being_refused_for_a_second_asks_for_pauses() {
        let asks = |refusals: [(u8, u64); 3]| {
            let mut throttle = ChangeThrottle::default();
            (1..).zip(refusals).any(|(generation, (device, at_ms))| {
                let (tip, generation_seq, attempt) = Default::default();
                let reason = StaleReason::Generation;
                let stale = Stale { reason, generation, generation_seq, tip, attempt };
                throttle.note_refusal((ChatId::default(), DeviceId([device; 32])), &stale, at_ms)
            })
        };
        assert!(asks([(1, 0), (1, 500), (1, 1_000)]));
        assert!(!asks([(1, 0), (1, 100), (1, 200)]));
        assert!(!asks([(1, 0), (2, 500), (3, 1_000)]), "the chains of new senders all end alike");
    }

    #[test]
    fn an_account_may_keep_changing_twice_a_second() {
        let meets_a_pause = |gap_ms: u64| {
            let mut throttle = ChangeThrottle::default();
            (0..500).any(|nth: u64| {
                let admitted = throttle.admit(AccountId([1; 32]), Author::Any, nth * gap_ms);
                admitted.map(|it| throttle.count(it)).is_none()
            })
        };
        assert_eq!([500, 400].map(meets_a_pause), [false, true]);
    }
}
