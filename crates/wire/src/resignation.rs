//! Acts that a device makes by itself, and the resignations that wait for one (G9).

use lanternpost_identity::DeviceId;
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use crate::{ChatId, Version};

/// From this version on, a group's fact can name its [`Cause`], and the store lists resignations.
pub const CAUSES_VERSION: Version = 7;
/// The most groups that one [`Request::Resignations`](crate::Request::Resignations) asks about.
pub const MAX_RESIGNATION_GROUPS: usize = 64;

/// Why a device has signed a change to a group that no one has just asked for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[cbor(index_only)]
pub enum Cause {
    /// It reverses what a thief of its account did, so it is no decision of that account's.
    #[n(0)]
    Undoing,
    /// It finishes the resignation that this device has asked for, if that request still stands.
    #[n(1)]
    Repeat,
}

/// A device's request for its account's resignation from a group, which still stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct WaitingResignation {
    /// The group.
    #[n(0)]
    pub chat: ChatId,
    /// The device that asked.
    #[n(1)]
    pub device: DeviceId,
    /// False if the account only steps down. Version 6 did not note which.
    #[n(2)]
    pub leaves: Option<bool>,
    /// What is left of its wait.
    #[n(3)]
    pub wait_ms: u64,
}
