//! Keeps out of the log what a removed device or replaced shares could open (S4).
//!
//! The log holds refused commands too, and backups copy it. So a leader redacts an entry under a stale
//! key before it proposes it. What is left is refused in every later state, as the whole would be now.

use std::sync::Arc;

use bytes::Bytes;
use lanternpost_identity::DeviceId;
use lanternpost_identity::sabotage::{Rule, broken};
use lanternpost_replica::Kv;
use lanternpost_wire::{Append, Body, ChatId, Entry, KeyRecord, RosterEntry, next};

use super::Chats;
use super::device_set::held;
use super::state::KeyState;
use crate::Command;

/// A command that adds an entry, on its way to the log.
#[derive(Debug)]
pub struct Offered {
    command: Command,
    /// The entry's conversation.
    pub chat: ChatId,
    /// Its sender.
    pub device: DeviceId,
    /// The command as it came.
    pub bytes: Bytes,
}

impl Offered {
    /// `None` for any other command.
    pub fn parse(bytes: &Bytes) -> Option<Self> {
        let (_, command) = Command::decode(bytes).ok()?;
        let Entry { chat, device, .. } = *append_of(&command)?.entry;
        Some(Self { command, chat, device, bytes: bytes.clone() })
    }

    /// Whether it may use the room that an overloaded leader keeps in reserve.
    pub fn is_urgent(&self) -> bool {
        self.command.is_urgent()
    }
}

impl Chats {
    /// What to propose in place of `offered`, if its key is stale.
    pub(crate) fn redact(&self, offered: &Offered, kv: &Kv) -> Option<Bytes> {
        let body = self.redacted_body(append_of(&offered.command)?, kv)?;
        let mut command = offered.command.clone();
        if let Command::Append { append, .. } | Command::ChangeGroup { append, .. } = &mut command {
            let entry = Arc::make_mut(&mut append.entry);
            (entry.body, entry.original) = (body, None);
            append.seals.clear();
        }
        Some(command.encode())
    }

    fn redacted_body(&self, Append { entry, .. }: &Append, kv: &Kv) -> Option<Body> {
        if let Body::Key(record) = &entry.body {
            let is_stale = |seat: &RosterEntry| {
                held(&seat.account, kv).is_some_and(|it| it.epoch != seat.epoch)
            };
            let stale = record.roster.iter().position(is_stale)?;
            let mut record = KeyRecord::clone(record);
            // Its epoch may yet be published here. This one never is.
            record.roster[stale].epoch = Default::default();
            (record.info, record.previous) = (Bytes::new(), record.previous.map(|_| Bytes::new()));
            return Some(Body::Key(record.into()));
        }
        let (generation, _) = entry.body.as_message(next::VERSION)?;
        let log = self.logs.peek(&entry.chat, kv)?;
        // Only a later generation makes the key current again.
        let is_stale = generation < log.generation
            || generation == log.generation && log.key != KeyState::Current && !broken(Rule::S4);
        is_stale.then(|| Body::Message { generation, ciphertext: Bytes::new() })
    }
}

fn append_of(command: &Command) -> Option<&Append> {
    match command {
        Command::Append { append, .. } | Command::ChangeGroup { append, .. } => Some(append),
        _ => None,
    }
}
