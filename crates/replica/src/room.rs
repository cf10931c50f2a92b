//! Who gets a disk's last free space.
//!
//! From first to last: votes, the map and changes of members, flushes, live commands, copies, and log
//! that is kept for replicas and backups that are behind. Each gives way before it stops an earlier one.

/// A disk's free space, and what the node owes it already.
#[derive(Clone, Copy)]
pub(crate) struct Room {
    pub free_bytes: u64,
    pub unflushed_bytes: u64,
    pub reserve_bytes: u64,
}

/// How much a shard needs a copy.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Need {
    /// It saves nothing until the copy is whole.
    Majority,
    Redundancy,
}

impl Room {
    /// A flush waits until it would fit, and leave room for the log.
    pub fn fits_flush(self) -> bool {
        self.free_bytes >= self.reserve_bytes / 2 + self.unflushed_bytes
    }

    pub fn fits_commands(self) -> bool {
        self.free_bytes >= self.reserve_bytes
    }

    /// The largest log that keeps all that others need. All that is unflushed is in the log too, so
    /// within this the next flush fits, and so does whatever a purge copies forward.
    pub fn most_log_bytes(self) -> u64 {
        self.free_bytes.saturating_sub(self.reserve_bytes)
    }

    /// How much a larger log still keeps for others. Dropping so little would call for a copy that may
    /// not fit. It leaves room for the next flush, and for a purge to copy it forward.
    pub fn least_kept_bytes(self) -> u64 {
        (self.most_log_bytes().saturating_sub(self.unflushed_bytes) / 2).min(self.reserve_bytes / 4)
    }

    /// Whether copies may take so much more. Unless a shard waits for them, they leave room for commands.
    pub fn fits_copies(self, bytes: u64, need: Need) -> bool {
        let headroom_bytes = match need {
            Need::Majority => 0,
            Need::Redundancy => self.reserve_bytes.max(bytes / 8),
        };
        self.has_spare(bytes.saturating_add(headroom_bytes))
    }

    /// Whether an unfinished copy may keep what it has taken.
    pub fn keeps_copy(self, need: Need) -> bool {
        self.has_spare(if need == Need::Majority { 0 } else { self.reserve_bytes / 2 })
    }

    fn has_spare(self, bytes: u64) -> bool {
        self.free_bytes.checked_sub(self.reserve_bytes + self.unflushed_bytes) >= Some(bytes)
    }
}
