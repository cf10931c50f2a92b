//! What an operator's orders mean for an account's bars and waits.

use lanternpost_identity::AccountId;
use lanternpost_replica::Kv;

use super::{Account, Accounts, Dispute};
use crate::{Change, Times, closure};

impl Accounts {
    /// Tells its conversations' shards again, since its suspension goes with its bars.
    pub(crate) fn republish(&mut self, id: &AccountId, index: u64, kv: &mut Kv) {
        let Ok(mut account) = Account::load(id, kv) else { return };
        account.index = index;
        account.save(id, kv);
        self.outbox.publish(
            *id,
            account.device_set(self.journals.open(id, kv)),
            &account.shards,
            kv,
        );
    }

    /// No device can answer while its account is closed, so that time counts towards no wait. This ends a
    /// dispute that has run out before a closing, and starts the waits of any other again before a reopening.
    pub(crate) fn review_waits(
        &mut self,
        id: &AccountId,
        times: Times,
        kv: &mut Kv,
    ) -> Option<Change> {
        let (account, journal) = self.load(id, kv).ok()?;
        let stored = Dispute::load(id, kv);
        let dispute = match closure::closing(id, kv) {
            _ if !stored.is_open() => return None,
            None => Dispute::at(times, journal, kv),
            Some(_) => {
                // As it stood before any of that time.
                let mut dispute =
                    Dispute::at(Times { now_ms: times.restored_ms, ..times }, journal, kv);
                dispute.wait_from(times.now_ms);
                dispute
            }
        };
        let bars = dispute.save(id, kv);
        Some(account.change(journal, Vec::new(), bars))
    }
}
