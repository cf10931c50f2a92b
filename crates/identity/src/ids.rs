//! The ids of accounts, facts and epochs.

lanternpost_crypto::id_type! {
    /// The hash of an account's first fact. It never changes, and is the account's safety number.
    pub struct AccountId([u8; 32]);
}

lanternpost_crypto::id_type! {
    /// The hash of all of a fact but its author's signature.
    pub struct FactId([u8; 32]);
}

/// Every fact opens an epoch, which has that fact's id.
pub type EpochId = FactId;
