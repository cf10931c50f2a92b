//! What an account's devices are shown of its prepared changes: the ballots that vote against someone,
//! and who is about to join.
//!
//! A recovery can drop both. But a ballot is its own device's signed word, which any device can give
//! back (S9), so a bar returns with whoever has seen it. A joiner is shown only so that it can be removed.

use lanternpost_identity::{AccountId, DeviceId, Journal};
use lanternpost_replica::Kv;
use lanternpost_wire::cbor::Tagged;
use lanternpost_wire::{Ballots, HeldBallot, Pending, Weight};
use minicbor::{Decode, Encode};

use super::dispute::{Dispute, load_ballots};
use super::{Accounts, BarsInForce};
use crate::keys::Space;
use crate::renewal;

#[derive(Clone, Default, PartialEq, Encode, Decode)]
pub(crate) struct Preview {
    #[n(0)]
    pub ballots: Vec<HeldBallot>,
    #[n(1)]
    pub joiners: Vec<DeviceId>,
}

impl Preview {
    pub fn load(account: &AccountId, kv: &Kv) -> Self {
        Space::Preview.of(account).get(kv).map(|Tagged(it)| it).unwrap_or_default()
    }

    pub fn is_empty(&self) -> bool {
        self.ballots.is_empty() && self.joiners.is_empty()
    }

    /// A later ballot keeps the votes that only a prepared change has closed.
    pub fn merge(oldest_first: impl Iterator<Item = Self>) -> Self {
        let mut all = Self::default();
        for Self { ballots, joiners } in oldest_first {
            all.joiners.extend(joiners);
            for mut later in ballots {
                let ballot = &later.signed.ballot;
                let is_replaced = |it: &mut HeldBallot| it.signed.ballot.device == ballot.device;
                for vote in all.ballots.extract_if(.., is_replaced).flat_map(|it| it.votes) {
                    if ballot.against.contains(&vote.0)
                        && later.votes.iter().all(|it| it.0 != vote.0)
                    {
                        later.votes.push(vote);
                    }
                }
                all.ballots.push(later);
            }
        }
        all
    }

    pub fn save(&self, account: &AccountId, kv: &mut Kv) {
        if !self.is_empty() {
            Space::Preview.of(account).put(kv, &Tagged(self));
        } else if !Self::load(account, kv).is_empty() {
            Space::Preview.of(account).delete(kv);
        }
    }

    /// The account's latest ballots, with these.
    pub(super) fn all_ballots(self, account: &AccountId, kv: &Kv) -> Ballots {
        let Ballots(mut all) = load_ballots(account, kv);
        for HeldBallot { signed, .. } in self.ballots {
            all.retain(|it| it.ballot.device != signed.ballot.device);
            all.push(signed);
        }
        Ballots(all)
    }

    /// A vote counts as a bar wherever its device has one in force, even if a prepared fact has taken its place.
    pub(super) fn show(self, pending: &mut Pending, journal: &Journal, kv: &Kv) {
        let bars = BarsInForce::load(&journal.account(), kv);
        for mut held in self.ballots {
            let ballot = &held.signed.ballot;
            let barred = ballot.against.iter().filter(|it| bars.by(**it) == Some(ballot.device));
            for &target in barred {
                held.votes.retain(|(it, _)| *it != target);
                held.votes.push((target, Weight::Bars));
            }
            // A ballot does not come back while it names a device that the store lacks.
            held.votes.retain(|(target, _)| journal.is_member(*target));
            pending.ballots.retain(|it| it.signed.ballot.device != ballot.device);
            pending.ballots.push(held);
        }
        pending.joiners = Some(self.joiners).filter(|it| !it.is_empty());
    }
}

impl Accounts {
    /// The account's barred members and joiners, once every shard that has its conversations knows of them.
    pub(crate) fn barred_everywhere(&mut self, id: &AccountId, kv: &Kv) -> Vec<DeviceId> {
        if self.outbox.untold(id) > 0 || renewal::may_lack_registrations(kv) {
            return Vec::new();
        }
        let devices = [self.members(id, kv), Preview::load(id, kv).joiners].concat();
        BarsInForce::load(id, kv).among(&devices).into_keys().collect()
    }

    /// The account's ballots, with how their votes count.
    pub(crate) fn ballots(&mut self, id: &AccountId, kv: &Kv) -> Vec<HeldBallot> {
        let (dispute, holders) =
            (Dispute::load(id, kv), self.journals.open(id, kv).holders_today());
        load_ballots(id, kv).0.into_iter().map(|it| dispute.weigh(it, &holders)).collect()
    }
}
