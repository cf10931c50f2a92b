//! While the recovery key fetches an account's facts, its devices may not add to them (K6).

use lanternpost_identity::{AccountId, DeviceId, Fact, FactSecrets, Journal, Publication};
use lanternpost_replica::Kv;
use lanternpost_wire::Denial;

use super::Accounts;
use super::journals::Writing;
use crate::keys::Space;
use crate::{Caller, Times};

/// How long that lasts if the recovery is neither finished nor tried again.
const HOLD_MS: u64 = 3_600_000;

impl Accounts {
    pub(crate) fn recovery_key(&mut self, account: &AccountId, kv: &Kv) -> Option<DeviceId> {
        self.load(account, kv).ok()?.1.recovery_key()
    }

    /// Whether `batch` is a new recovery that brings its device in, and lacks facts that its author could
    /// have fetched. Keys may have been sealed to their epochs, which that device could not open.
    pub(crate) fn is_stale_recovery(
        &mut self,
        account: &AccountId,
        batch: &[(Fact, FactSecrets)],
        kv: &Kv,
    ) -> bool {
        let [(removal, _), (joining, _)] = batch else { return false };
        let journal = self.journals.open(account, kv);
        journal.recovery_key() == Some(removal.author())
            && joining.change().is_some_and(|it| it.device().is_some())
            && !journal.contains(removal.id())
            && removal.parents() != journal.heads()
    }

    pub(crate) fn publication(&mut self, account: &AccountId, kv: &Kv) -> Publication {
        self.journals.open(account, kv).publication()
    }

    /// A recovery has crossed facts that no one has seen. Its device can't open their epochs, so nothing
    /// may be sealed to those.
    pub(crate) fn withhold(&mut self, account: &AccountId, seen: Publication, kv: &mut Kv) {
        self.journals.edited.push(*account);
        self.journals.open(account, kv).withhold(&mut Writing(kv), seen);
    }

    pub(crate) fn hold_facts(
        &mut self,
        by: &Caller,
        times: Times,
        kv: &mut Kv,
    ) -> Result<(), Denial> {
        if self.load(&by.account, kv)?.1.recovery_key() != Some(by.device) {
            return Err(Denial::NotSignedIn);
        }
        Space::Recovering.of(by.account).put(kv, &(by.device, times.now_ms));
        Ok(())
    }
}

pub(super) fn is_held(journal: &Journal, times: Times, kv: &Kv) -> bool {
    Space::Recovering.of(journal.account()).get(kv).is_some_and(|(key, at_ms): (DeviceId, u64)| {
        journal.recovery_key() == Some(key) && at_ms.abs_diff(times.now_ms) < HOLD_MS
    })
}

pub(super) fn has_hold(account: &AccountId, kv: &Kv) -> bool {
    Space::Recovering.of(account).get::<(DeviceId, u64)>(kv).is_some()
}

pub(super) fn release(account: &AccountId, kv: &mut Kv) {
    if has_hold(account, kv) {
        Space::Recovering.of(account).delete(kv);
    }
}
