//! Bars that are in force while the changes that they stand for wait for the ledger.
//!
//! They only keep a device from reading and writing. They make no key stale, since sends would then wait
//! for the new epoch, and no rule is judged by them, since a change is judged after all prepared ones.

use std::collections::BTreeMap;

use lanternpost_identity::{AccountId, Change, DeviceId, FullFact, Journal, Proposal};
use lanternpost_replica::Kv;
use lanternpost_wire::cbor::Tagged;
use minicbor::{Decode, Encode};

use super::dispute::{Dispute, Scene};
use super::{Accounts, Terms};
use crate::keys::Space;
use crate::rules::Rules;
use crate::{Origin, Times};

/// Devices, each with the device that has asked.
#[derive(Clone, Default, PartialEq, Encode, Decode)]
pub(crate) struct EarlyBars(#[n(0)] BTreeMap<DeviceId, DeviceId>);

/// All the bars of one account.
pub(super) struct BarsInForce {
    pub dispute: Dispute,
    early: EarlyBars,
}

impl EarlyBars {
    pub fn load(account: &AccountId, kv: &Kv) -> Self {
        Space::EarlyBars.of(account).get(kv).map(|Tagged(it)| it).unwrap_or_default()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn has_all_of(&self, devices: &[DeviceId]) -> bool {
        !devices.is_empty() && devices.iter().all(|it| self.0.contains_key(it))
    }

    pub fn merge(all: impl Iterator<Item = Self>) -> Self {
        Self(all.flat_map(|it| it.0).collect())
    }

    pub fn save(&self, account: &AccountId, kv: &mut Kv) {
        if !self.is_empty() {
            Space::EarlyBars.of(account).put(kv, &Tagged(self));
        } else if !Self::load(account, kv).is_empty() {
            Space::EarlyBars.of(account).delete(kv);
        }
    }
}

impl BarsInForce {
    pub fn load(account: &AccountId, kv: &Kv) -> Self {
        Self { dispute: Dispute::load(account, kv), early: EarlyBars::load(account, kv) }
    }

    /// Who has barred `device`.
    pub fn by(&self, device: DeviceId) -> Option<DeviceId> {
        self.dispute.barred_by(device).or_else(|| self.early.0.get(&device).copied())
    }

    /// Those of `members` that are barred, each with who has done so in the dispute, and in all.
    pub fn among(&self, members: &[DeviceId]) -> BTreeMap<DeviceId, (Option<DeviceId>, DeviceId)> {
        let bar = |&it| Some((it, (self.dispute.barred_by(it), self.by(it)?)));
        members.iter().filter_map(bar).collect()
    }
}

impl Accounts {
    /// The members that no vote bars.
    pub(crate) fn free_members(&mut self, id: &AccountId, kv: &Kv) -> Vec<DeviceId> {
        let (dispute, mut members) = (Dispute::load(id, kv), self.members(id, kv));
        members.retain(|it| dispute.barred_by(*it).is_none());
        members
    }

    /// The devices that were `free`, and that a change which `by` has just asked for bars or puts out.
    ///
    /// Its author has `seen` only some members. It also votes against any other that such a device has
    /// let in, which would otherwise read on unseen.
    pub(crate) fn bar_early(
        &mut self,
        (id, by): (&AccountId, DeviceId),
        (free, seen): (&[DeviceId], &[DeviceId]),
        times: Times,
        kv: &mut Kv,
    ) -> EarlyBars {
        let journal = self.journals.open(id, kv);
        let (mut dispute, holders) = (Dispute::at(times, journal, kv), journal.holders_today());
        let has_lost =
            |dispute: &Dispute, it: &DeviceId| *it != by && !dispute.is_free(*it, &holders);
        let is_accomplice = |dispute: &Dispute, it: &DeviceId| {
            let approvers = journal.approvers(*it).unwrap_or_default();
            !seen.contains(it)
                && dispute.is_free(*it, &holders)
                && approvers.iter().any(|it| free.contains(it) && has_lost(dispute, it))
        };
        let scene = Scene { holders: &holders, now_ms: times.now_ms, rules: Rules::V6 };
        for device in free {
            if dispute.is_free(by, &holders) && is_accomplice(&dispute, device) {
                dispute.sign(&[*device], &[by], scene);
                dispute.save(id, kv);
            }
        }
        let barred = free.iter().filter(|it| has_lost(&dispute, it));
        EarlyBars(barred.map(|&it| (it, dispute.barred_by(it).unwrap_or(by))).collect())
    }
}

/// The dispute with the removal that begins `batch` as a vote, if its signers could make that removal
/// on today's heads.
pub(super) fn as_vote(
    batch: &[FullFact],
    terms: Terms,
    journal: &Journal,
    kv: &Kv,
) -> Option<Dispute> {
    let fact = &batch.iter().find(|it| !journal.contains(it.fact.id()))?.fact;
    let (mut targets, mut signers) =
        (fact.change()?.removed().to_vec(), Vec::from_iter(fact.signers()));
    targets.retain(|it| journal.is_member(*it) && !signers.contains(it));
    signers.retain(|it| journal.is_member(*it));
    let afresh = Proposal {
        account: journal.account(),
        parents: journal.heads(),
        change: Change::remove(targets.iter().copied()),
        attestations: Vec::new(),
        note: Vec::new(),
    };
    let missing = journal.signatures_missing(&afresh, Some(fact.author())).ok()?;
    if terms.origin != Origin::New || targets.is_empty() || usize::from(missing) >= signers.len() {
        return None;
    }
    let mut dispute = Dispute::under(terms, journal, kv);
    let holders = &journal.holders_today();
    dispute.sign(
        &targets,
        &signers,
        Scene { holders, now_ms: terms.times.now_ms, rules: terms.rules },
    );
    Some(dispute)
}
