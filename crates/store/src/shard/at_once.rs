//! Changes that only stop something, and so take effect before the ledger has them: a suspension, and
//! the calling off of a resignation. Only their answers wait.

use lanternpost_identity::AccountId;
use lanternpost_replica::Kv;
use lanternpost_wire::{ChatId, Version};

use super::preparing::Ran;
use super::queue::{Phase, Prepared, Sequel};
use super::{Shard, copying};
use crate::keys::Space;
use crate::ledger::record::{Part, Row};
use crate::{Caller, Change, Command, Outcome, Quota, Restriction, Work};

impl Shard {
    pub(super) fn suspend_at_once(
        &mut self,
        account: AccountId,
        (version, command, bytes): (Version, Command, u64),
        kv: &mut Kv,
    ) -> Ran {
        if self.queue.phase != Phase::Recording {
            return Ok((Work::Ready(Ok(Outcome::Throttled)), None));
        }
        let is_repeat = self.is_to_be_suspended(&account, kv);
        let (work, change) = self.run(version, command, bytes, kv)?;
        if change.is_none() {
            return Ok((work, None));
        }
        if !is_repeat {
            let part = self.rehearse(&account.0, None, kv, |shard, _, kv| {
                shard.restrict(account, Restriction::Suspend, kv);
                copying::restrictions(account, kv)
            });
            let sequel = Sequel::Restriction(Restriction::Suspend);
            self.queue.push(&Prepared::new(&account.0, part, sequel), kv);
        }
        Ok((self.hold(&account.0, None, work.into_reply(), !is_repeat, kv), change))
    }

    /// A gateway may be cut off from an account's shard, so its conversations' shards heed a suspension too.
    pub(super) fn spread_restrictions(&mut self, change: &Change, kv: &mut Kv) {
        match change {
            Change::Several(all) => all.iter().for_each(|it| self.spread_restrictions(it, kv)),
            Change::Restricted(account, _) => {
                self.accounts.republish(account, self.account_index(), kv)
            }
            _ => {}
        }
    }

    /// Suspends the account again, if an earlier change has just ended a suspension that is still prepared.
    pub(super) fn keep_suspended(&self, account: AccountId, kv: &mut Kv) -> Option<Change> {
        (self.is_to_be_suspended(&account, kv) && !Quota::load(&account, kv).is_suspended)
            .then(|| self.restrict(account, Restriction::Suspend, kv))
    }

    fn is_to_be_suspended(&self, account: &AccountId, kv: &Kv) -> bool {
        let changes = self.queue.changes_of(&account.0, kv);
        let last = changes.iter().rev().find_map(|(_, it)| match it.part {
            Part::Restrictions(_, all) => Some(all),
            _ => None,
        });
        last.is_some_and(|it| it.is_suspended)
    }

    /// The ledger gets the account's requests as this leaves them, so that an older backup can't revive one.
    pub(super) fn withdraw_at_once(
        &mut self,
        (chat, who): (ChatId, Caller),
        (version, command, bytes): (Version, Command, u64),
        kv: &mut Kv,
    ) -> Ran {
        let key = Space::Resignations.of(chat).and(who.account);
        let key = key.bytes();
        if self.queue.phase != Phase::Recording || !self.queue.has_room(key, kv) {
            return Ok((
                Work::Ready(Ok(self.obstacle(key, kv).unwrap_or(Outcome::Throttled))),
                None,
            ));
        }
        let before = kv.get(key);
        let (work, change) = self.run(version, command, bytes, kv)?;
        let row = Row { key: key.to_vec().into(), value: kv.get(key) };
        let is_new = row.value != before;
        if is_new {
            self.queue.push(&Prepared::new(key, Part::Withdrawal(row), Sequel::None), kv);
        }
        Ok((self.hold(key, None, work.into_reply(), is_new, kv), change))
    }
}
