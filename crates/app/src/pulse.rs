//! The device's news.

use lanternpost_client::{ChatEvent, Error, Event, Warning};
use serde::{Deserialize, Serialize};

/// The device repeats at its next start any that are crowded out before they are shown.
const MOST_WARNINGS: usize = 32;

/// A summary of the device's events. A slow reader skips to the latest, and loses nothing by it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Pulse {
    /// Differs whenever a conversation may have changed.
    pub chats: u64,
    /// Differs whenever the title of one may have.
    pub titles: u64,
    /// Differs whenever the account or its proposals may have changed.
    pub account: u64,
    /// Differs whenever drafts, unsent messages or unconfirmed shares may have changed.
    pub vault: u64,
    /// Differs whenever what is held back may have changed.
    pub held: u64,
    /// Differs whenever receipts or typing may have changed.
    pub signals: u64,
    /// Whether the device is signed in at a node.
    pub is_connected: bool,
    /// Whether the device has caught up since it connected, but for what it holds back.
    pub has_synced: bool,
    /// Whether it still is.
    pub caught_up: bool,
    /// Whether it is, and holds nothing back.
    pub current: bool,
    /// Whether a quarantine keeps it from catching up.
    pub is_withheld: bool,
    /// The latest warnings, oldest first, each with a number that tells it from a repetition.
    pub warnings: Vec<(u64, String)>,
    /// The latest warning that the device's storage has failed, and its bare cause.
    pub storage_failure: Option<(String, String)>,
}

impl Pulse {
    pub(crate) fn fresh() -> Self {
        let [chats, titles, account, vault, held, signals] = rand::random();
        Self { chats, titles, account, vault, held, signals, ..Self::default() }
    }

    /// Events may have been missed while the device changed hands.
    #[cfg(not(target_family = "wasm"))]
    pub(crate) fn renew(&mut self) {
        *self = Self { warnings: std::mem::take(&mut self.warnings), ..Self::fresh() };
    }

    pub(crate) fn record(&mut self, event: &Event) {
        match event {
            Event::Chat(ChatEvent::Held { .. }) => self.held = self.held.wrapping_add(1),
            Event::Chat(ChatEvent::Changed(_)) => {
                (self.chats, self.titles) =
                    (self.chats.wrapping_add(1), self.titles.wrapping_add(1));
            }
            Event::Chat(ChatEvent::Activity(_)) => self.signals = self.signals.wrapping_add(1),
            Event::Chat(_) => self.chats = self.chats.wrapping_add(1),
            Event::VaultWritten => self.vault = self.vault.wrapping_add(1),
            Event::Current | Event::Holding => {
                (self.has_synced, self.caught_up, self.is_withheld) = (true, true, false);
                self.current = matches!(event, Event::Current);
                self.chats = self.chats.wrapping_add(1);
            }
            Event::State(_) => {}
            Event::Behind => (self.caught_up, self.current) = (false, false),
            Event::Online { .. } | Event::Offline => {
                self.is_withheld = false;
                self.is_connected = matches!(event, Event::Online { .. });
                (self.has_synced, self.caught_up, self.current) = (false, false, false)
            }
            Event::Warning(warning) => {
                self.has_synced &= !warning.is_suspension();
                let text = warning.to_string();
                self.is_withheld |= *warning == Warning::Failed(Error::Quarantined);
                if let Warning::Failed(Error::Disk { cause, .. }) = warning {
                    self.storage_failure = Some((text.clone(), cause.clone()));
                }
                self.warnings.retain(|(_, earlier)| *earlier != text);
                self.warnings.push((rand::random(), text));
                self.warnings.drain(..self.warnings.len().saturating_sub(MOST_WARNINGS));
            }
            _ => self.account = self.account.wrapping_add(1),
        }
    }
}
