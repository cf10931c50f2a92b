//! Whether someone waits for a device to be shut out. The device then says so in its dials and its calls.

use std::collections::BTreeSet;

use crate::{Command, CommandId};

/// How long [`Command::ExpectRemoval`] holds.
const EXPECTED_MS: u64 = 5_000;

#[derive(Default)]
pub(crate) struct Urgency {
    commands: Vec<CommandId>,
    until_ms: u64,
}

impl Urgency {
    /// Takes note of a command that is starting.
    pub fn begin(&mut self, now_ms: u64, id: CommandId, command: &Command) {
        match command {
            Command::ExpectRemoval => self.until_ms = now_ms + EXPECTED_MS,
            Command::Remove(_)
            | Command::ConfirmRemovals
            | Command::Recover { .. }
            | Command::InstallShares { .. }
            | Command::Sign(_)
            | Command::Decline(_) => self.commands.push(id),
            _ => {}
        }
    }

    pub fn holds(&mut self, now_ms: u64, open: &BTreeSet<CommandId>) -> bool {
        self.commands.retain(|id| open.contains(id));
        now_ms < self.until_ms || !self.commands.is_empty()
    }
}
