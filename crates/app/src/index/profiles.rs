//! The display names and pictures that others have sent, and where this account has sent its own.

use std::collections::BTreeMap;

use lanternpost_client::{AccountId, ChatId, DeviceId, Message};
use lanternpost_crypto::Hash;
use serde::{Deserialize, Serialize};

use crate::display_name;
use crate::note::ProfileNote;

/// Like a page, it is the same in any order.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Profiles {
    pub received: BTreeMap<AccountId, Received>,
    /// The conversations that this account has written in.
    pub written: BTreeMap<ChatId, Written>,
}

/// The cluster's date of a message, and where it is. A thief could choose a version that no later one
/// passes, but not a date.
type Stamp = (u64, ChatId, u64);

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Received {
    pub name: String,
    pub display_name: (Stamp, String),
    /// Its bytes stay in the message.
    pub picture: (Stamp, Option<Hash>),
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Written {
    /// The `seq` and device of the last message that is no profile.
    pub last: (u64, DeviceId),
    /// The `seq` and digest of the last profile.
    pub profile: Option<(u64, Hash)>,
}

impl Profiles {
    pub(super) fn receive(&mut self, message: &Message, note: &ProfileNote) {
        let known = self.received.entry(message.account).or_default();
        let stamp = (message.at_ms, message.chat, message.seq);
        known.name.clone_from(&message.from);
        if stamp > known.display_name.0 {
            known.display_name = (stamp, display_name::tidy(&note.name).unwrap_or_default());
        }
        if let Some(picture) = note.picture.as_ref().filter(|_| stamp > known.picture.0) {
            known.picture = (stamp, picture.id());
        }
    }

    pub(super) fn note_own(&mut self, message: &Message, note: Option<&ProfileNote>) {
        let Written { last, profile } = self.written.entry(message.chat).or_default();
        match note {
            Some(note) => *profile = Some((message.seq, note.digest())).max(*profile),
            None => *last = (message.seq, message.device).max(*last),
        }
    }
}
