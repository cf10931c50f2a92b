//! What the other members of a conversation have received, have read, and are typing.

use lanternpost_identity::AccountId;
use serde::{Deserialize, Serialize};

/// What the other members have said of one conversation. Silence proves nothing: they may have
/// turned it off, and the cluster may drop it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Activity {
    /// A member has several if it has left and come back, or if the cluster has lost data.
    pub receipts: Vec<MessageReceipt>,
    /// Who is typing now.
    pub typing: Vec<AccountId>,
    /// False if this is only what the device had heard earlier.
    pub is_current: bool,
}

/// A stretch of messages that one account has, by their [`seq`](crate::Message::seq).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MessageReceipt {
    /// The account.
    pub account: AccountId,
    /// It says nothing of messages before this.
    pub first: u64,
    /// One of its devices has stored all from `first` up to this.
    pub delivered: u64,
    /// It has read all from `first` up to this, or none if this is zero.
    pub read: u64,
}
