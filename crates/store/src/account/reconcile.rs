//! An account's side of [reconciling](crate::reconcile) it with a shard of its conversations.

use lanternpost_identity::AccountId;
use lanternpost_replica::{Kv, ShardId};

use super::{Account, Accounts, Dispute};
use crate::reconcile::digest;
use crate::{Change, HeldDeviceSet};

impl Accounts {
    /// Whether [`Accounts::reconcile`] may have anything to do, at a shard that has come to `index`.
    pub(crate) fn is_astray(
        id: &AccountId,
        (at, held): (ShardId, u64),
        index: u64,
        kv: &Kv,
    ) -> bool {
        held > index
            || !Account::load(id, kv).is_ok_and(|it| it.shards.contains(&at) && it.index == held)
    }

    /// Shard `at` holds this device set of the account, whose own shard has come to `index`. One with
    /// facts that the account lacks stays, as after a restore: devices give those back.
    pub(crate) fn reconcile(
        &mut self,
        id: &AccountId,
        (at, device_set): (ShardId, HeldDeviceSet),
        index: u64,
        kv: &mut Kv,
    ) -> Option<Change> {
        let was_registered = Account::load(id, kv).is_ok_and(|it| it.shards.contains(&at));
        self.reregister(id, at, kv);
        let (mut account, journal) = (Account::load(id, kv).ok()?, self.journals.open(id, kv));
        let held = device_set.index;
        // If it is ahead with the same members and epoch, bars have changed, and no one gives that back.
        if account.index < held && device_set.digest == digest(&account.device_set(journal)) {
            account.index = index;
            account.save(id, kv);
        }
        if account.index > held {
            self.outbox.publish(*id, account.device_set(journal), &account.shards, kv);
            let mut dispute = Dispute::load(id, kv);
            dispute.note_told(false);
            dispute.save(id, kv);
        }
        // A removal that the shard has missed needs its chain ends there, so it is to be finished again.
        let has_missed_removal = account.removal_index > held;
        if has_missed_removal {
            account.confirmed_index = account.confirmed_index.min(held);
            account.save(id, kv);
        }
        (!was_registered || has_missed_removal).then_some(Change::Registered(*id))
    }
}
