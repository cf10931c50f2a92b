//! What an account has used, and what it may use.
//!
//! The account's shard keeps the [`Quota`]. Each gateway judges calls by a copy of it and reports
//! their [`Usage`] afterwards, so that no send waits for the account's shard.

use lanternpost_identity::AccountId;
use lanternpost_replica::Kv;
use lanternpost_wire::Limit;
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use crate::AccountChange;
use crate::debt::{Debt, Rate};
use crate::keys::Space;

/// The least storage that is free after a removal, however often that happens.
const LEAST_ROOM_BYTES: u64 = 1 << 20;
/// What is free of each rate after a removal.
const ROOM: Usage = Usage { bytes: 64 << 10, chats: 4, removal_index: 0 };
/// How many accounts one answer lists.
const PAGE_ACCOUNTS: usize = 256;

/// What one account may use, across the cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[serde(default, deny_unknown_fields)]
pub struct AccountLimits {
    /// All that it ever stores.
    #[n(0)]
    pub total_bytes: u64,
    /// What it stores in a second, once its burst is used.
    #[n(1)]
    pub bytes_per_s: u64,
    /// What it may store at once.
    #[n(2)]
    pub burst_bytes: u64,
    /// Conversations that it starts or adds people to in an hour, once its burst is used.
    #[n(3)]
    pub chats_per_hour: u64,
    /// How many of those may come at once.
    #[n(4)]
    pub burst_chats: u64,
}

impl Default for AccountLimits {
    fn default() -> Self {
        Self {
            total_bytes: 10 << 30,
            bytes_per_s: 1 << 20,
            burst_bytes: 256 << 20,
            chats_per_hour: 1_000,
            burst_chats: 15_000,
        }
    }
}

impl AccountLimits {
    fn bytes(&self) -> Rate {
        Rate { burst: self.burst_bytes, amount: self.bytes_per_s, period_ms: 1000 }
    }

    fn chats(&self) -> Rate {
        Rate { burst: self.burst_chats, amount: self.chats_per_hour, period_ms: 3_600_000 }
    }
}

/// The [`AccountLimits`] that an operator has set for one account. The rest follow the defaults.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[expect(missing_docs, reason = "as in `AccountLimits`")]
pub struct OwnLimits {
    #[n(0)]
    pub total_bytes: Option<u64>,
    #[n(1)]
    pub bytes_per_s: Option<u64>,
    #[n(2)]
    pub burst_bytes: Option<u64>,
    #[n(3)]
    pub chats_per_hour: Option<u64>,
    #[n(4)]
    pub burst_chats: Option<u64>,
}

/// An operator's change to one account.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub enum Restriction {
    /// Sets the limits that are given, and leaves the others.
    #[n(0)]
    Limits(#[n(0)] OwnLimits),
    /// Makes every limit follow the default again.
    #[n(1)]
    DefaultLimits,
    /// Stops the account from reading and writing in conversations.
    #[n(2)]
    Suspend,
    /// Ends that.
    #[n(3)]
    Resume,
    /// Sets what its files may take.
    #[n(4)]
    FileBytes(#[n(0)] u64),
}

/// All that an operator has set for one account.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub(crate) struct Restrictions {
    #[n(0)]
    pub limits: OwnLimits,
    #[n(1)]
    pub file_bytes: Option<u64>,
    #[n(2)]
    pub is_suspended: bool,
}

impl Restrictions {
    /// What leads to them from any others.
    pub fn steps(self) -> impl Iterator<Item = Restriction> {
        let suspension = if self.is_suspended { Restriction::Suspend } else { Restriction::Resume };
        let steps = [Restriction::DefaultLimits, Restriction::Limits(self.limits), suspension];
        steps.into_iter().chain(self.file_bytes.map(Restriction::FileBytes))
    }
}

/// What some calls have used.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct Usage {
    /// Their size.
    #[n(0)]
    pub bytes: u64,
    /// How many of them start a conversation or add people to one.
    #[n(1)]
    pub chats: u64,
    /// The [`Quota::removal_index`] under which the first was made.
    #[n(2)]
    pub removal_index: u64,
}

impl Usage {
    /// Whether nothing was used.
    pub fn is_empty(&self) -> bool {
        self.bytes == 0 && self.chats == 0
    }

    /// Counts `more` too.
    pub fn add(&mut self, more: Self) {
        if self.is_empty() {
            self.removal_index = more.removal_index;
        }
        self.bytes += more.bytes;
        self.chats += more.chats;
    }
}

/// One account's use and limits.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct Quota {
    /// The shard's index at its last change, by which copies are told apart.
    #[n(0)]
    pub index: u64,
    /// The shard's index when a device or recovery key was last removed or barred.
    #[n(1)]
    pub removal_index: u64,
    /// All that the account has stored.
    #[n(2)]
    pub stored_bytes: u64,
    /// Whether an operator has suspended it.
    #[n(3)]
    pub is_suspended: bool,
    #[n(4)]
    own: OwnLimits,
    #[n(5)]
    stored_at_removal: u64,
    /// Whether the debts have yet to be eased for the last removal. That takes the default limits.
    #[n(6)]
    is_owed_room: bool,
    #[n(7)]
    bytes: Debt,
    #[n(8)]
    chats: Debt,
}

impl Quota {
    /// The limits that apply to the account.
    pub fn limits(&self, defaults: &AccountLimits) -> AccountLimits {
        AccountLimits {
            total_bytes: self.own.total_bytes.unwrap_or(defaults.total_bytes),
            bytes_per_s: self.own.bytes_per_s.unwrap_or(defaults.bytes_per_s),
            burst_bytes: self.own.burst_bytes.unwrap_or(defaults.burst_bytes),
            chats_per_hour: self.own.chats_per_hour.unwrap_or(defaults.chats_per_hour),
            burst_chats: self.own.burst_chats.unwrap_or(defaults.burst_chats),
        }
    }

    /// The limit that a call which uses `wanted` is past, while calls that use `pending` are open.
    pub fn obstacle(
        mut self,
        (wanted, pending): (Usage, Usage),
        defaults: &AccountLimits,
        now_ms: u64,
    ) -> Option<Limit> {
        let limits = self.limits(defaults);
        self.ease(&limits);
        if self.stored_bytes + pending.bytes
            >= ceiling_bytes(limits.total_bytes, self.stored_at_removal)
        {
            return Some(Limit::Total { bytes: limits.total_bytes });
        }
        if wanted.chats > 0
            && let Some(retry_ms) = self.chats.wait_ms(pending.chats, limits.chats(), now_ms)
        {
            return Some(Limit::Chats { per_hour: limits.chats_per_hour, retry_ms });
        }
        let retry_ms = self.bytes.wait_ms(pending.bytes, limits.bytes(), now_ms)?;
        Some(Limit::Bytes { per_s: limits.bytes_per_s, retry_ms })
    }

    /// Counts `usage`. What dates from before the last removal may be a thief's, and takes no room.
    pub fn charge(&mut self, usage: Usage, defaults: &AccountLimits, now_ms: u64) {
        let limits = self.limits(defaults);
        self.ease(&limits);
        self.stored_bytes += usage.bytes;
        if usage.removal_index < self.removal_index {
            self.stored_at_removal += usage.bytes;
        } else {
            self.bytes.add(usage.bytes, limits.bytes(), now_ms);
            self.chats.add(usage.chats, limits.chats(), now_ms);
        }
    }

    fn ease(&mut self, limits: &AccountLimits) {
        if std::mem::take(&mut self.is_owed_room) {
            self.bytes.make_room(ROOM.bytes, limits.bytes());
            self.chats.make_room(ROOM.chats, limits.chats());
        }
    }

    pub(crate) fn load(account: &AccountId, kv: &Kv) -> Self {
        Space::Quota.of(account).get(kv).unwrap_or_default()
    }

    pub(crate) fn restrictions(&self, file_bytes: Option<u64>) -> Restrictions {
        Restrictions { limits: self.own, file_bytes, is_suspended: self.is_suspended }
    }

    fn after_removal(self, removal_index: u64) -> Self {
        Self { removal_index, stored_at_removal: self.stored_bytes, is_owed_room: true, ..self }
    }

    pub(crate) fn restrict(&mut self, restriction: Restriction) {
        match restriction {
            Restriction::Limits(new) => {
                let old = self.own;
                self.own = OwnLimits {
                    total_bytes: new.total_bytes.or(old.total_bytes),
                    bytes_per_s: new.bytes_per_s.or(old.bytes_per_s),
                    burst_bytes: new.burst_bytes.or(old.burst_bytes),
                    chats_per_hour: new.chats_per_hour.or(old.chats_per_hour),
                    burst_chats: new.burst_chats.or(old.burst_chats),
                };
                // The operator's figure is meant as it stands, and debts were run up under others.
                if new.total_bytes.is_some() {
                    self.stored_at_removal = 0;
                }
                (self.bytes, self.chats) = Default::default();
            }
            Restriction::DefaultLimits => {
                (self.own, self.bytes, self.chats) = Default::default();
            }
            Restriction::Suspend => self.is_suspended = true,
            Restriction::Resume => self.is_suspended = false,
            Restriction::FileBytes(_) => {}
        }
    }
}

/// A removal leaves half of the total free, since a thief may have filled it. An owner can stage
/// removals too, so past twice the total each frees only a little.
pub(crate) fn ceiling_bytes(total_bytes: u64, stored_at_removal: u64) -> u64 {
    let (before, half) = (stored_at_removal, total_bytes / 2);
    let ample = before.saturating_add(half).min(total_bytes.saturating_mul(2));
    total_bytes.max(ample).max(before + half.min(LEAST_ROOM_BYTES))
}

/// Changes an account's quota, at the shard's `index`.
pub(crate) fn edit(
    account: &AccountId,
    index: u64,
    kv: &mut Kv,
    change: impl FnOnce(&mut Quota),
) -> Quota {
    let mut quota = Quota::load(account, kv);
    change(&mut quota);
    quota.index = index;
    Space::Quota.of(account).put(kv, &quota);
    quota
}

/// Takes note of the change that a command of `bytes` has made at the shard's `index`.
///
/// Facts are counted here, since a guest may bring them. A device that is barred counts as removed,
/// or the owner would have no room while its removal is pending.
pub(crate) fn follow(change: &AccountChange, bytes: u64, index: u64, kv: &mut Kv) {
    let (has_facts, bars) = (change.index == index, change.bars.iter().any(|(_, by)| by.is_some()));
    if has_facts || bars {
        edit(&change.account, index, kv, |quota| {
            quota.stored_bytes += if has_facts { bytes } else { 0 };
            if bars || !change.out.is_empty() {
                *quota = quota.after_removal(index);
            }
        });
    }
}

/// The next few of the shard's accounts, in rising order.
pub(crate) fn page(after: Option<&AccountId>, kv: &Kv) -> Vec<(AccountId, Quota)> {
    let rows = Space::Account.key().page(kv, after.map(AsRef::as_ref), PAGE_ACCOUNTS);
    let accounts = rows.into_iter().map(|(mut rest, _)| AccountId(rest.take()));
    accounts.map(|id| (id, Quota::load(&id, kv))).collect()
}
