//! Finishes removals that the ledger has, while it is down.
//!
//! Until a removed device's chain has its end, readers hold that device's messages back. So a chain end is
//! saved at once then, and written afterwards. The removal is confirmed only when it has been. A rotation
//! must wait: a restore could lose it, and keep another shard's messages that need its key.

use lanternpost_identity::AccountId;
use lanternpost_replica::Kv;
use lanternpost_wire::Version;

use super::Shard;
use super::preparing::Ran;
use super::queue::{Prepared, Sequel};
use crate::Command;
use crate::ledger::record::{GroupPart, Part};

/// Past this many in one shard, an account's chain ends wait for the ledger.
const MAX_ENDS_EACH: usize = 1_024;

impl Shard {
    /// Whether a chain end of `account` can be saved now, and written later.
    pub(super) fn may_end_at_once(&self, account: &AccountId, kv: &Kv) -> bool {
        self.queue.is_down && self.queue.has_room_for(&ends_of(account), MAX_ENDS_EACH, kv)
    }

    pub(super) fn end_at_once(
        &mut self,
        (account, part): (AccountId, GroupPart),
        (version, command, bytes): (Version, Command, u64),
        kv: &mut Kv,
    ) -> Ran {
        let (work, change) = self.run(version, command, bytes, kv)?;
        if change.is_some() {
            self.queue
                .push(&Prepared::new(&ends_of(&account), Part::Group(part), Sequel::Applied), kv);
        }
        Ok((work, change))
    }

    /// Whether the ledger lacks chain ends of `account` that are saved here.
    pub(super) fn has_unwritten_ends(&self, account: &AccountId, kv: &Kv) -> bool {
        self.queue.has_changes_of(ends_of(account), kv)
    }
}

/// The subject of an account's chain ends.
fn ends_of(account: &AccountId) -> Vec<u8> {
    [&account.0[..], b"ends"].concat()
}
