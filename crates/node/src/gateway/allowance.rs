//! What changes to an account cost, and how much of that each account may cause.
//!
//! Every replica checks a change on the thread that serves all its shards. Costs are in signatures.

use std::collections::BTreeMap;

use lanternpost_crypto::PublicKey;
use lanternpost_identity::AccountId;

use super::gate::{Change, OWN_SLACK_MS};
use crate::gateway::rate::Bucket;

/// Replaying this many facts takes as long as checking one signature.
const FACTS_PER_SIGNATURE: u64 = 300;
/// How many facts of one submission may each replay a long journal.
const MOST_REPLAYS: u64 = 4;
/// The part of an account's rate that each of its keys has besides, and that a guest has.
const OWN_SHARE: u32 = 8;
/// How far ahead of its rate an account may get. Others wait behind all of that at once.
const ACCOUNT_SLACK_MS: u64 = 100;

/// A holder, and the length of its account's journal.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Payer {
    pub account: AccountId,
    pub key: PublicKey,
    pub facts: u64,
    /// Whether a guest has brought its fact. Others may hold that too, so the holder's own rate is spared.
    pub is_absent: bool,
}

/// Which of an account's rates: the common one, or a key's when it is absent or signed in.
type Share = Option<(PublicKey, bool)>;

/// The accounts and keys that have spent something lately. A debt outlasts their connections.
#[derive(Debug, Default)]
pub(crate) struct Allowances(BTreeMap<(AccountId, Share), Bucket>);

impl Allowances {
    /// Whether a session may make `change` now. If so, it is paid for, by `guest` if it has no `payer`.
    pub fn spend(
        &mut self,
        payer: Option<Payer>,
        guest: &mut Bucket,
        change: Change,
        now_ms: u64,
        per_s: u32,
    ) -> bool {
        match payer {
            Some(payer) => self.charge(payer, change, now_ms, per_s),
            None => {
                guest.charge(now_ms, change.signatures, per_s.div_ceil(OWN_SHARE), OWN_SLACK_MS)
            }
        }
    }

    /// As [`spend`](Self::spend), for a holder that has signed in, or has signed a fact that is new.
    pub fn charge(&mut self, payer: Payer, change: Change, now_ms: u64, per_s: u32) -> bool {
        let own_per_s = per_s.div_ceil(OWN_SHARE);
        let replayed = change.facts.min(MOST_REPLAYS) * payer.facts;
        let cost = change.signatures + replayed / FACTS_PER_SIGNATURE;
        // A thief can drain the account's rate and lengthen its journal, but the remover's own
        // rate still pays for a fact and its merge every second.
        let own_cost = if change.facts <= 2 { cost.min(own_per_s.into()) } else { cost };
        let mut charge = |key, cost, per_s, slack_ms| {
            self.0.entry((payer.account, key)).or_default().charge(now_ms, cost, per_s, slack_ms)
        };
        charge(None, cost, per_s, ACCOUNT_SLACK_MS)
            || charge(Some((payer.key, payer.is_absent)), own_cost, own_per_s, OWN_SLACK_MS)
    }

    pub fn sweep(&mut self, now_ms: u64) {
        self.0.retain(|_, bucket| !bucket.is_full(now_ms));
    }
}
