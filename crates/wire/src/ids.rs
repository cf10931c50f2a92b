//! Identifiers that the protocol adds to those of the journal.

use lanternpost_crypto::{Hash, id_type};
use lanternpost_identity::AccountId;

id_type! {
    /// A conversation.
    pub struct ChatId([u8; 16]);
}

id_type! {
    /// An entry, as its sender knows it. It stays the same when the entry is resealed.
    pub struct MessageId([u8; 16]);
}

id_type! {
    /// Where a new device leaves its offer to be linked. It is derived from the link code.
    pub struct OfferId([u8; 16]);
}

/// A node of the cluster.
pub type NodeId = u16;

impl ChatId {
    /// The conversation of two accounts, or of one account with itself.
    pub fn direct(a: &AccountId, b: &AccountId) -> Self {
        let (low, high) = (a.min(b), a.max(b));
        Self::of(Hash::of("lanternpost 1 direct chat", &[&low.0, &high.0]))
    }

    /// The group that `creator` starts with `nonce`.
    pub fn group(creator: &AccountId, nonce: &[u8; 16]) -> Self {
        Self::of(Hash::of("lanternpost 1 group chat", &[&creator.0, nonce]))
    }

    fn of(hash: Hash) -> Self {
        Self(std::array::from_fn(|i| hash.0[i]))
    }
}

impl OfferId {
    /// Where a device says that it has given this offer up. That is at the same shard.
    pub fn withdrawal(mut self) -> Self {
        self.0[8..].fill(0xff);
        self
    }
}

/// The first eight bytes of an account id: enough to route by, never enough to authorise.
pub fn account_prefix(account: &AccountId) -> [u8; 8] {
    std::array::from_fn(|i| account.0[i])
}
