//! What a restored cluster waits to hear from a device (S10).

use lanternpost_identity::DeviceId;
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use crate::{Body, ChatId, Entry};

/// Where a key stands in the roll call that follows a restore.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct Attendance {
    /// Whether the device is to check in for its account.
    #[n(0)]
    pub owes_account: bool,
    /// Whether it is to check in for its account's groups.
    #[n(1)]
    pub owes_groups: bool,
    /// Set while the account may send no message, and is given no new one.
    #[n(2)]
    pub quarantine: Option<Quarantine>,
    /// The other devices that this quarantine waits for.
    #[n(3)]
    pub awaited: Vec<DeviceId>,
}

/// Withholds the messages that were saved since a restore.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct Quarantine {
    /// That restore's count.
    #[n(0)]
    pub restores: u8,
}

fn is_to_self(entry: &Entry) -> bool {
    entry.chat == ChatId::direct(&entry.account, &entry.account)
}

impl Quarantine {
    /// Whether it keeps this entry out. Settings pass, since they have to be given back too.
    pub fn stops(entry: &Entry, is_quiet: bool) -> bool {
        matches!(entry.body, Body::Message { .. }) && !(is_quiet && is_to_self(entry))
    }

    /// Whether it withholds this entry. What an account writes to itself carries its settings.
    pub fn covers(self, seq: u64, entry: &Entry) -> bool {
        seq >> crate::ERA_SHIFT >= self.restores.into()
            && matches!(entry.body, Body::Message { .. })
            && !is_to_self(entry)
    }
}

/// What a device has given back when it checks in.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub enum CheckIn {
    /// Its account's facts and ballots.
    #[n(0)]
    Account,
    /// Its groups' facts.
    #[n(1)]
    Groups,
}
