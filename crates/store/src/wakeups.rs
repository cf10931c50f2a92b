//! What commands and their outcomes say about wake-ups.

use lanternpost_identity::{AccountId, DeviceId};
use lanternpost_wire::{ChatId, Subscription};
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

/// A change to how a device is woken.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub enum WakeupChange {
    /// From the device: replaces or ends its subscription.
    #[n(0)]
    Subscribe(#[n(0)] Option<Subscription>),
    /// From the device: replaces its account's muted conversations, unless those are of a later turn.
    #[n(1)]
    Mute(#[n(0)] Vec<ChatId>, #[n(1)] u64),
    /// Its push service has had the alert with this index.
    #[n(2)]
    Alerted(#[n(0)] u64),
    /// Its push service no longer knows this subscription.
    #[n(3)]
    Gone(#[n(0)] Subscription),
}

/// A device with a subscription.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct Subscriber {
    /// The device.
    #[n(0)]
    pub device: DeviceId,
    /// Where it is woken.
    #[n(1)]
    pub subscription: Subscription,
    /// The shard's index at the latest removal or bar, while the device has yet to be alerted to it.
    #[n(2)]
    pub alert: Option<u64>,
    /// Whether it has been removed. Its subscription then ends with the alert for that.
    #[n(3)]
    pub is_out: bool,
}

/// All that decides whether a message deserves a wake-up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct Cause {
    /// Its conversation.
    #[n(0)]
    pub chat: ChatId,
    /// Its author.
    #[n(1)]
    pub author: AccountId,
    /// Whether the author founded the conversation, and no one has answered. In a question of whom to
    /// wake, whether its reader has answered neither it nor whoever brought the reader in.
    #[n(2)]
    pub is_unanswered: bool,
    /// Its `seq`, if its author says that it mentions someone.
    #[n(3)]
    pub mention: Option<u64>,
}

/// Whom of one account to wake.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct WakeupList {
    /// The account.
    #[n(0)]
    pub account: AccountId,
    /// Its devices that have subscriptions.
    #[n(1)]
    pub subscribers: Vec<Subscriber>,
    /// Those that are woken only for alerts.
    #[n(2)]
    pub barred: Vec<DeviceId>,
    /// The place in the question of the last message that deserves a wake-up.
    #[n(3)]
    pub latest: Option<usize>,
    /// The places of those that would deserve one but for a mute, and that mention someone.
    #[n(4)]
    pub mentions: Vec<usize>,
}
