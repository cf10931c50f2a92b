//! What this device's own messages said, by id, so that only the same text counts as a repeat.
//!
//! The store knows a repeat by its id alone, and history may keep no bodies.

use lanternpost_crypto::Hash;
use lanternpost_wire::MessageId;
use serde::{Deserialize, Serialize};

use crate::chat::common::tables::Table;
use crate::chat::log::Log;
use crate::storage::{Db, Key};

/// Stands for a message's content.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct TextDigest([u8; 16]);

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct OwnText {
    /// `None` if the device could not read it back.
    pub digest: Option<TextDigest>,
    /// How often the log had been rewound when the message was last seen in it.
    rewinds: u64,
}

impl TextDigest {
    pub fn of(envelope: &[u8]) -> Self {
        let hash = Hash::of("lanternpost 1 own text", &[envelope]);
        Self(std::array::from_fn(|at| hash.0[at]))
    }
}

impl OwnText {
    pub fn load(db: &Db, log: &Log, id: MessageId) -> Option<Self> {
        db.get(&key(log, id))
    }

    pub fn save(db: &mut Db, log: &Log, id: MessageId, digest: Option<TextDigest>) {
        db.put(key(log, id), &Self { digest, rewinds: log.rewinds });
    }

    /// Whether the message is in the log as the device has it now.
    pub fn is_in(&self, log: &Log) -> bool {
        self.rewinds == log.rewinds
    }
}

fn key(log: &Log, id: MessageId) -> Key {
    Table::OwnTexts.of(log.chat).bytes(&id.0)
}
