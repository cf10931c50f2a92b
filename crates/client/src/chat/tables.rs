//! Where conversations keep their rows.

use lanternpost_wire::ChatId;

use crate::storage::{Db, Key, Space};

/// A table. The numbers are part of the stored format.
#[derive(Clone, Copy)]
pub(super) enum Table {
    /// One row: the catch-up cursor and the store's era.
    Sync = 32,
    /// By chat: how far its log has been read.
    Logs = 33,
    /// By chat: its verified members.
    Rosters = 34,
    /// By chat and generation.
    Generations = 35,
    /// By chat, device and lane: the last entry accepted.
    Chains = 36,
    /// By chat, device, lane and `n`: entries that wait.
    Parked = 37,
    /// By chat, device and lane: what has something waiting.
    Held = 38,
    /// By chat, account and device.
    Cuts = 39,
    /// By chat, generation and place: seals that answer this account's key requests.
    Repairs = 40,
    /// By chat, generation and account: key requests that no one has answered.
    Requests = 41,
    /// By chat and cohort: this device's latest saved messages. In the vault, so that a mark and the
    /// end of its send's note are one write.
    Marks = 42,
    /// By chat and place.
    Messages = 43,
    /// By chat, device and highest id: blocks of the ids that have been shown.
    Ids = 44,
    /// By last position: blocks of new messages.
    Inbox = 45,
    /// By last position: blocks of all messages.
    Recorded = 46,
    /// By the hash of a reader's name: its position in the inbox.
    Readers = 47,
    /// In the vault, by chat and id: sends that may have reached the store.
    Unsettled = 48,
    /// In the vault, by chat and id: how unconfirmed sends ended.
    Settled = 49,
    /// By chat and generation: keys that do not open.
    Shut = 50,
    /// By chat, generation and place: placeholders that wait for such a key.
    Locked = 51,
    /// By chat and generation: whole key records that wait to be verified.
    Unverified = 52,
    /// In the vault, by chat and cohort: who can read a marked message.
    MarkReaders = 53,
    /// By chat: who may let this account in again once the store has been restored.
    Sponsors = 54,
    /// By chat and account: its latest joining or going.
    Ledger = 60,
    /// By chat and entry hash: changes that the ledger has counted, and the dates of repeats.
    Dates = 61,
    /// By chat: its members before a restore.
    LastMembers = 62,
    /// By chat: groups that may differ from their ledgers.
    Doubts = 63,
    /// One row: the cluster's count of restores, when the logs were last read afresh.
    Restores = 64,
    /// By chat: how many of the last places of its history may follow news elsewhere.
    Fringes = 55,
    /// In the vault, one row or none: a restore has voided the marks, and not all are back.
    MarksLost = 56,
    /// By chat and count: its keys and skipped messages, each time that the device started over.
    /// Table 57 knew those messages by their ids.
    Overtaken = 58,
    /// By chat and device: the generation in which its live chain began, if that was in the middle.
    Beginnings = 59,
    /// By chat and entry hash: this account's goings that came with the first sight of a group.
    Excused = 65,
    /// By chat and entry hash: out devices' changes of members that a proof has led to a cut.
    Proved = 66,
}

impl Table {
    /// Those that describe the store's logs, and mean nothing once it has been restored.
    pub(super) const FROM_THE_STORE: [Self; 17] = {
        use Table::*;
        [
            Beginnings,
            Chains,
            Cuts,
            Excused,
            Fringes,
            Generations,
            Held,
            Locked,
            MarkReaders,
            Marks,
            Parked,
            Proved,
            Repairs,
            Requests,
            Rosters,
            Shut,
            Unverified,
        ]
    };

    pub(super) fn key(self) -> Key {
        let space = match self {
            Self::Unsettled | Self::Settled | Self::Marks | Self::MarkReaders | Self::MarksLost => {
                Space::Vault
            }
            _ => Space::Cache,
        };
        Key::new(space, self as u8)
    }

    pub(super) fn of(self, chat: ChatId) -> Key {
        self.key().bytes(&chat.0)
    }

    /// The value of every row. For small tables.
    pub(super) fn all<T: serde::de::DeserializeOwned>(self, db: &Db) -> Vec<T> {
        db.scan(&self.key(), &[], usize::MAX).into_iter().map(|(_, value)| value).collect()
    }

    pub(super) fn clear(self, db: &mut Db) {
        for (suffix, ()) in db.scan(&self.key(), &[], usize::MAX) {
            db.delete(self.key().bytes(&suffix));
        }
    }
}
