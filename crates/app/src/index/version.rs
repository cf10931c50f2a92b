//! The order of settings. It is their own, so it outlasts the loss of the log that they were in.

use lanternpost_client::Message;

use crate::note::{Kept, Note, Setting, Version, place};

/// Versions up to 0.3.0 were places in the account's chat with itself, and are all below this.
const FIRST_DATED: u64 = 1 << 62;
/// How far a version may lead its message's date. That is further than any clock is wrong, and it
/// moves on with the date, so that the owner's next setting always fits above a thief's.
const MAX_LEAD_MS: u64 = 1 << 48;

impl Version {
    fn dated(at_ms: u64) -> Self {
        Self(FIRST_DATED.saturating_add(at_ms))
    }

    /// The setting was made no later than this, in Unix milliseconds.
    pub(super) fn latest_date_ms(self) -> u64 {
        self.date_ms().unwrap_or(u64::MAX)
    }

    /// The same, or `None` for a setting that is older than dated versions.
    pub(crate) fn date_ms(self) -> Option<u64> {
        self.0.checked_sub(FIRST_DATED)
    }

    /// As other devices are to know it. Each counts rollbacks in a place for itself.
    pub(crate) fn shared(self) -> Self {
        if self.0 < FIRST_DATED { Self(place(self.0)) } else { self }
    }
}

/// The settings that one of the account's own messages makes or gives back.
pub(crate) fn settings_in(message: &Message) -> Vec<(Version, Setting)> {
    let given_back = |kept| match kept {
        Kept::Versioned { version, setting } => Some((version, setting)),
        Kept::Setting { seq, setting } => Some((Version(seq.min(place(message.seq))), setting)),
        Kept::Share { .. } | Kept::Entrusted { .. } => None,
    };
    let all = match Note::parse(&message.content) {
        Some(Note::Set { replaces: Version(before), setting }) => {
            vec![(Version::dated(message.at_ms).max(Version(before.saturating_add(1))), setting)]
        }
        Some(Note::Setting(setting)) => vec![(Version(message.seq), setting)],
        Some(Note::Kept(all)) => all.into_iter().filter_map(given_back).collect(),
        _ => Vec::new(),
    };
    let highest = Version::dated(message.at_ms.saturating_add(MAX_LEAD_MS));
    let allowed = all.into_iter().filter(|(_, setting)| setting.may_come_from(message.device));
    allowed.map(|(version, setting)| (version.min(highest), setting)).collect()
}
