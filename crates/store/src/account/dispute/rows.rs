//! Loads and stores a dispute, and describes it to devices.

use lanternpost_identity::{AccountId, Journal};
use lanternpost_replica::Kv;
use lanternpost_wire::cbor::Tagged;
use lanternpost_wire::{Ballots, Pending, PendingRemoval};

use super::{Bar, Dispute};
use crate::account::{Bars, Terms, given_up, unconnected};
use crate::keys::Space;
use crate::served::Served;
use crate::{Caller, Times, renewal, sender_sessions};

impl Dispute {
    /// As stored. Who is barred does not depend on the time.
    pub fn load(account: &AccountId, kv: &Kv) -> Self {
        let mut dispute: Self = Space::Dispute.of(account).get(kv).unwrap_or_default();
        if dispute.is_open() {
            dispute.doubts = Space::Doubts.of(account).get(kv).unwrap_or_default();
        }
        dispute
    }

    /// As it stands for a command with these `terms`.
    pub fn under(terms: Terms, journal: &Journal, kv: &Kv) -> Self {
        let mut dispute = Self::at(terms.times, journal, kv);
        dispute.doubts.retain(|_| terms.rules.has_ballots());
        dispute
    }

    /// As it stands at `times`.
    pub fn at(times: Times, journal: &Journal, kv: &Kv) -> Self {
        let mut dispute = Self::load(&journal.account(), kv);
        if times.restored_ms != 0 && times.restored_ms != dispute.restored_ms {
            if Served::has_outlasted((dispute.restored_ms, dispute.until_ms), times, kv) {
                dispute.close_if_over(dispute.until_ms);
            }
            match Served::may_lack_changes(times, kv) {
                true => dispute.note_restore(times.restored_ms, &journal.holders_today()),
                false => dispute.restart_waits(times.restored_ms),
            }
        }
        dispute.advance(times.now_ms);
        let account = journal.account();
        let is_unused =
            |&device: &_| sender_sessions::latest(&Caller { account, device }, kv).number == 0;
        let unused = journal.members().into_iter().filter(is_unused);
        dispute.unused = unused.filter_map(|it| Some((it, journal.approvers(it)?))).collect();
        let is_unconnected =
            |&device: &_| unconnected::seems_abandoned(&Caller { account, device }, times, kv);
        dispute.unconnected = dispute.unused.iter().map(|it| it.0).filter(is_unconnected).collect();
        let approver = |it| journal.approvers(it).filter(|all| all.len() == 1)?.pop();
        let members = journal.members().into_iter();
        dispute.sole_approvers = members.filter_map(|it| Some((it, approver(it)?))).collect();
        dispute
    }

    /// Returns how the bars differ from those that were stored.
    pub fn save(&self, account: &AccountId, kv: &mut Kv) -> Bars {
        let Self { unused, unconnected, sole_approvers, .. } = self.clone();
        let old = Self { unused, unconnected, sole_approvers, ..Self::load(account, kv) };
        if *self != old {
            Space::Dispute.of(account).put(kv, self);
        }
        if self.doubts != old.doubts {
            Space::Doubts.of(account).put(kv, &self.doubts);
        }
        let devices = old.removals.iter().chain(&self.removals).map(|removal| removal.device);
        let changed = devices.filter(|device| old.barred_by(*device) != self.barred_by(*device));
        let mut bars: Bars = changed.map(|device| (device, self.barred_by(device))).collect();
        bars.sort();
        bars.dedup();
        bars
    }

    pub fn describe(&self, now_ms: u64, journal: &Journal, kv: &Kv) -> Pending {
        let (ballots, holders) = (load_ballots(&journal.account(), kv), journal.holders_today());
        let is_told = |bar: Bar| bar.is_told && !renewal::may_lack_registrations(kv);
        let removals = self.removals.iter().map(|removal| PendingRemoval {
            device: removal.device,
            signed_by: removal.signers.clone(),
            is_barred: removal.bar.is_some_and(is_told),
            is_being_barred: removal.bar.is_some_and(|bar| !is_told(bar)),
            wait_ms: self.wait_ms(removal, now_ms),
        });
        Pending {
            removals: removals.collect(),
            grants_wait_ms: self.guards_grants().then(|| self.until_ms.saturating_sub(now_ms)),
            voters: self.voters.clone(),
            given_up: given_up::approved(&journal.account(), &ballots, kv),
            ballots: ballots.0.into_iter().map(|it| self.weigh(it, &holders)).collect(),
            in_doubt: self.voters_in_doubt(),
            joiners: None,
            may_lack_facts: None,
        }
    }
}

pub(in crate::account) fn load_ballots(account: &AccountId, kv: &Kv) -> Ballots {
    Space::Ballots.of(account).get::<Tagged<_>>(kv).unwrap_or_default().0
}
