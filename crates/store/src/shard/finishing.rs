//! Finishes removals that the ledger has, while it is down.
//!
//! Until an account is settled it can send nothing, and until a removed device's chain has its end, readers
//! hold that device's messages back. Neither the rotation nor the chain end changes who is in. So both are
//! applied at once then, and written afterwards. The removal is confirmed only when they have been.

use lanternpost_identity::{AccountId, Change as AccountChange};
use lanternpost_replica::Kv;
use lanternpost_wire::Version;

use super::Shard;
use super::preparing::Ran;
use super::queue::{Prepared, Sequel};
use crate::ledger::record::{GroupPart, Part};
use crate::{Change, Command, Origin};

/// Past this many in one shard, an account's chain ends wait for the ledger.
const MAX_ENDS_EACH: usize = 1_024;

impl Shard {
    /// Whether `command` only rotates an account that is unsettled, and has nothing prepared.
    pub(super) fn is_settling(&mut self, command: &Command, kv: &Kv) -> bool {
        let Command::Admit { account, facts, origin: Origin::New, .. } = command else {
            return false;
        };
        facts.iter().all(|(it, _)| it.change() == Some(&AccountChange::EpochRotated))
            && !self.queue.has_changes_of(account, kv)
            && !self.accounts.is_settled(account, kv)
    }

    /// Applies the account's first prepared change, if that settles it.
    pub(super) fn settle_at_once(&mut self, account: AccountId, kv: &mut Kv) -> Vec<Change> {
        let mut all = self.queue.changes_of(&account.0, kv);
        let is_crossed = all.iter().any(|(_, it)| it.crosses.is_some());
        let first = all.drain(..).next().filter(|(_, it)| it.settles.is_some() && !is_crossed);
        let Some((count, change)) = first else { return Vec::new() };
        let applied = Prepared::new(&account.0, change.part.clone(), Sequel::Applied);
        self.queue.replace(count, &applied, kv);
        self.install(change, kv)
    }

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

    /// The same for the rotation that has settled it.
    pub(super) fn has_unwritten_rotation(&self, account: &AccountId, kv: &Kv) -> bool {
        self.queue
            .changes_of(&account.0, kv)
            .iter()
            .any(|(_, it)| matches!(it.sequel, Sequel::Applied))
    }
}

/// The subject of an account's chain ends.
fn ends_of(account: &AccountId) -> Vec<u8> {
    [&account.0[..], b"ends"].concat()
}
