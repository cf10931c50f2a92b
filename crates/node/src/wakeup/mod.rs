//! What the parts of a cluster say to each other in order to wake devices.
//!
//! A conversation's leader tells the leader of each reader's account of new messages. That one knows
//! from the gateways which devices are connected, asks its own shard about the rest, and hands a
//! [`WakeupJob`] to the runtime. It copies what it knows to its shard's other replicas, one of which will
//! lead next. No send waits for any of this.

mod endpoint;

use bytes::Bytes;
use lanternpost_cbor as cbor;
use lanternpost_identity::{AccountId, DeviceId};
use lanternpost_replica::ShardId;
use lanternpost_store::{Caller, Cause, WakeupList};
use lanternpost_wire::{Subscription, Wakeup};
use minicbor::{Decode, Encode};

pub use self::endpoint::{PushServices, is_public};

/// How a node wakes devices.
#[derive(Clone, Debug, Default)]
pub struct WakeupConfig {
    /// The public key by which push services know the cluster.
    pub key: Bytes,
    /// Where subscriptions may lead.
    pub services: PushServices,
}

/// One request to a push service.
#[derive(Debug)]
pub struct WakeupJob {
    /// What to say.
    pub wakeup: Wakeup,
    /// Where.
    pub to: Addressee,
}

/// Whom a [`WakeupJob`] is for.
#[derive(Clone, Debug, Encode, Decode)]
pub struct Addressee {
    /// The device's subscription.
    #[n(0)]
    pub subscription: Subscription,
    #[n(1)]
    pub(crate) who: Caller,
    /// The alert's index, if it is one.
    #[n(2)]
    pub(crate) alert: Option<u64>,
}

/// How a [`WakeupJob`] ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub enum WakeupFate {
    /// The push service has it.
    #[n(0)]
    Taken,
    /// The subscription will never work again.
    #[n(1)]
    Gone,
    /// It may work later.
    #[n(2)]
    Failed,
}

/// Each goes to all of a node's shards, which heed what concerns them.
#[derive(Clone, Debug, Encode, Decode)]
pub(crate) enum WakeupMessage {
    /// The sender wants to know which devices of this shard are connected, or no longer does. It is for
    /// the gateways too.
    #[n(0)]
    Watch(#[n(0)] ShardId, #[n(1)] bool),
    /// These devices are connected to the sender.
    #[n(1)]
    Connected(#[n(0)] ShardId, #[n(1)] Vec<DeviceId>),
    /// This one is no longer. It made its last call so many milliseconds ago.
    #[n(2)]
    Left(#[n(0)] Caller, #[n(1)] u64),
    #[n(3)]
    Saved(#[n(0)] Saved, #[n(1)] Vec<AccountId>),
    /// Within a node: the answer to the shard's question with this number, if it got one.
    #[n(4)]
    Lists(#[n(0)] ShardId, #[n(1)] u64, #[n(2)] Option<Vec<WakeupList>>),
    /// Within a node, and from a former leader to the shard's replicas.
    #[n(5)]
    Ended(#[n(0)] Box<Addressee>, #[n(1)] WakeupFate),
    /// What the sender knows of some accounts of this shard, after the time on its clock.
    #[n(6)]
    Copies(#[n(0)] ShardId, #[n(1)] u64, #[n(2)] Vec<RecipientCopy>),
}

/// An account's latest messages, and which of them each device has had.
#[derive(Clone, Debug, Encode, Decode)]
pub(crate) struct RecipientCopy {
    #[n(0)]
    pub account: AccountId,
    #[cbor(n(1), with = "cbor::bytes")]
    pub state: Bytes,
}

/// A message that may wake its readers' devices.
#[derive(Clone, Debug, Encode, Decode)]
pub(crate) struct Saved {
    #[n(0)]
    pub cause: Cause,
    /// How long the sender has held it.
    #[n(1)]
    pub age_ms: u64,
    #[cbor(n(2), with = "cbor::bytes")]
    pub entry: Option<Bytes>,
    /// Its log's hash, by which it is known if it is told again.
    #[n(3)]
    pub id: Option<u64>,
}
