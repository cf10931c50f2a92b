//! Picks out the entries that show how a group's admin came to be one, before the group had facts.

use lanternpost_identity::AccountId;
use lanternpost_wire::{Body, Stored};

/// Each earlier admin's last key record, and the leavings between it and the next admin's first.
#[derive(Default)]
pub(super) struct Succession {
    pub entries: Vec<Stored>,
    /// The present admin's latest record and the leavings since. They matter only if another admin
    /// follows.
    pub open: Vec<Stored>,
    admin: Option<AccountId>,
}

impl Succession {
    /// Takes the log's next entry.
    pub fn push(&mut self, stored: Stored) {
        let author = stored.entry.account;
        match &stored.entry.body {
            // The group's first fact states the members that the old entries end with.
            body if !body.heads().is_empty() => self.entries.append(&mut self.open),
            Body::Key(record)
                if record.roster.iter().any(|seat| seat.admin && seat.account == author) =>
            {
                if self.admin.replace(author) != Some(author) {
                    self.entries.append(&mut self.open);
                }
                self.open = vec![stored];
            }
            body if body.leaves_by().is_some() => self.open.push(stored),
            _ => {}
        }
    }
}
