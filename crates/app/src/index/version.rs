//! The order of settings. It is their own, so it outlasts the loss of the log that they were in.

use lanternpost_client::Message;
use serde::{Deserialize, Serialize};

use crate::note::{Author, Kept, Note, Setting, Tail, Version, place};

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

/// One setting, as a message brings it.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Statement {
    pub version: Version,
    pub setting: Setting,
    /// That of the message.
    pub carrier: Author,
    pub source: Source,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) enum Source {
    Original,
    /// It was given back, by a device that may have named who first made it.
    Copy(Option<Author>),
    /// As [`Tail::Restated`].
    Restated,
}

impl Statement {
    pub(crate) fn author(&self) -> Option<Author> {
        match self.source {
            Source::Original => Some(self.carrier),
            Source::Copy(author) => author,
            Source::Restated => None,
        }
    }
}

/// The settings that one of the account's own messages makes or gives back.
pub(crate) fn statements_in(message: &Message) -> Vec<Statement> {
    let Some((note, tail)) = Note::parse_with_tail(&message.content) else { return Vec::new() };
    let repeated = match tail {
        Some(Tail::Repeated { asked, author }) => Some((asked, author)),
        _ => None,
    };
    let (source, authors) = match tail {
        Some(Tail::Restated) => (Source::Restated, Vec::new()),
        Some(Tail::Authors(authors)) => (Source::Original, authors),
        Some(Tail::Repeated { .. }) | None => (Source::Original, Vec::new()),
    };
    let given_back = |(at, kept): (usize, _)| {
        let source = Source::Copy(authors.get(at).copied().flatten());
        match kept {
            Kept::Versioned { version, setting } => Some((version, setting, source)),
            Kept::Setting { seq, setting } => {
                Some((Version(seq.min(place(message.seq))), setting, source))
            }
            Kept::Share { .. } | Kept::Entrusted { .. } => None,
        }
    };
    let all = match note {
        Note::Set { replaces: Version(before), setting } => {
            let version = Version::dated(message.at_ms).max(Version(before.saturating_add(1)));
            match (repeated, &setting) {
                (Some((standing, author)), Setting::Person { account, name, .. }) => {
                    let asked = Setting::Person { account: *account, name: name.clone(), standing };
                    let next = Version(version.0.saturating_add(1));
                    vec![(version, asked, source), (next, setting, Source::Copy(author))]
                }
                _ => vec![(version, setting, source)],
            }
        }
        Note::Setting(setting) => vec![(Version(message.seq), setting, source)],
        Note::Kept(all) => all.into_iter().enumerate().filter_map(given_back).collect(),
        _ => Vec::new(),
    };
    let highest = Version::dated(message.at_ms.saturating_add(MAX_LEAD_MS));
    let carrier = Author { device: message.device, at_ms: message.at_ms };
    let allowed = all.into_iter().filter(|(_, setting, _)| setting.may_come_from(message.device));
    let said = |(version, setting, source): (Version, _, _)| Statement {
        version: version.min(highest),
        setting,
        carrier,
        source,
    };
    allowed.map(said).collect()
}
