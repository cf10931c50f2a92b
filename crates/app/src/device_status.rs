//! The device's news.

use lanternpost_client::{Blocker, ChatEvent, Event, SyncState, Warning};
use serde::{Deserialize, Serialize};

/// The device repeats at its next start any that are crowded out before they are shown.
const MOST_WARNINGS: usize = 32;

/// A summary of the device's events. A slow reader skips to the latest, and loses nothing by it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct DeviceStatus {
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
    pub state: SyncState,
    /// By how much large transfers have put deadlines off, since this process opened the home.
    pub extended_ms: u64,
    /// The latest warnings, oldest first, each with a number that tells it from a repetition.
    pub warnings: Vec<(u64, Warning)>,
}

impl DeviceStatus {
    pub(crate) fn fresh() -> Self {
        let [chats, titles, account, vault, held, signals] = rand::random();
        Self { chats, titles, account, vault, held, signals, ..Self::default() }
    }

    /// Events may have been missed while the device changed hands.
    #[cfg(not(target_family = "wasm"))]
    pub(crate) fn renew(&mut self) {
        let (warnings, extended_ms) = (std::mem::take(&mut self.warnings), self.extended_ms);
        *self = Self { warnings, extended_ms, ..Self::fresh() };
    }

    pub(crate) fn is_quarantined(&self) -> bool {
        self.state == SyncState::Blocked(Blocker::Quarantine)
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
            Event::Extended { by_ms } => self.extended_ms += by_ms,
            Event::State(state) => {
                let has_new_standing = state.blocker() != self.state.blocker();
                self.account = self.account.wrapping_add(has_new_standing.into());
                self.state = *state;
                self.chats = self.chats.wrapping_add(state.is_caught_up().into());
            }
            Event::Current
            | Event::Holding
            | Event::Behind
            | Event::Online { .. }
            | Event::Offline => {}
            Event::Warning(warning) => {
                self.warnings.retain(|(_, earlier)| earlier != warning);
                self.warnings.push((rand::random(), warning.clone()));
                self.warnings.drain(..self.warnings.len().saturating_sub(MOST_WARNINGS));
            }
            _ => self.account = self.account.wrapping_add(1),
        }
    }
}
