//! What follows when the ledger's rows of an account are put in place: its summary, its device set,
//! and the news for its devices.

use std::collections::BTreeMap;

use lanternpost_identity::{AccountId, Audience, DeviceId, EpochId};
use lanternpost_replica::Kv;
use minicbor::{Decode, Encode};

use super::journals::Reading;
use super::proposals::Proposals;
use super::{Account, Accounts, Bars, BarsInForce, Dispute, recovering};
use crate::{AccountChange, Change, Origin, Times};

/// How an account stood.
#[derive(Encode, Decode)]
pub(crate) struct Before {
    #[n(0)]
    pub holders: Vec<DeviceId>,
    #[n(1)]
    pub recovery: Option<DeviceId>,
    #[n(2)]
    pub facts: u64,
    #[n(3)]
    pub epoch: Option<EpochId>,
    /// Who had barred each device in the dispute, and in all.
    #[n(4)]
    pub bars: BTreeMap<DeviceId, (Option<DeviceId>, DeviceId)>,
    /// Whether the rows of its journal have been replaced since.
    #[n(5)]
    pub has_other_facts: bool,
    /// A digest of the keys that were out.
    #[n(6)]
    pub out: lanternpost_crypto::Hash,
}

/// What [`Accounts::roll_back`] goes back to.
pub(crate) struct Savepoint {
    journals: usize,
    outbox: usize,
}

impl Accounts {
    pub(crate) fn savepoint(&self) -> Savepoint {
        Savepoint { journals: self.journals.edited.len(), outbox: self.outbox.changes() }
    }

    /// Takes back what a rehearsal has done to its memory.
    pub(crate) fn roll_back(&mut self, to: Savepoint) {
        let edited = self.journals.edited.split_off(to.journals);
        edited.iter().for_each(|account| self.journals.close(account));
        self.outbox.undo(to.outbox);
    }

    pub(crate) fn members(&mut self, id: &AccountId, kv: &Kv) -> Vec<DeviceId> {
        self.journals.open(id, kv).members()
    }

    pub(crate) fn before(&mut self, id: &AccountId, kv: &Kv) -> Before {
        let journal = self.journals.open(id, kv);
        Before {
            holders: journal.holders(),
            recovery: journal.recovery_key(),
            facts: journal.len() as u64,
            epoch: journal.published_epoch(),
            bars: BarsInForce::load(id, kv).among(&journal.members()),
            has_other_facts: false,
            out: journal.out_digest(),
        }
    }

    /// Derives all that differs from `before`. There is no change for an account that does not exist.
    pub(crate) fn settle(
        &mut self,
        id: &AccountId,
        before: Before,
        arrival: Option<(Origin, Times)>,
        index: u64,
        kv: &mut Kv,
    ) -> Option<AccountChange> {
        if before.has_other_facts {
            self.journals.close(id);
        }
        let journal = Some(self.journals.open(id, kv)).filter(|it| !it.is_empty())?;
        let mut account = Account::load(id, kv).unwrap_or_default();
        let (members, mut out) = (journal.members(), Vec::new());
        let now = BarsInForce::load(id, kv).among(&members);
        let mut bars: Bars = (before.bars.keys().chain(now.keys()))
            .filter(|it| before.bars.get(it) != now.get(it))
            .map(|it| (*it, now.get(it).map(|(_, by)| *by)))
            .collect();
        bars.sort();
        bars.dedup();
        let mut is_news = !bars.is_empty();
        if before.has_other_facts {
            let arrival = arrival.filter(|_| before.facts > 0);
            out = account.note_facts(journal, &before.holders, arrival, index, kv);
            // A device that has come and gone meanwhile may have written, so its chains need ends too.
            if journal.out_digest() != before.out {
                account.removal_index = index;
            }
            // Groups must know whether an account has only one device (G9).
            let was_alone = before.holders.len() - usize::from(before.recovery.is_some()) <= 1;
            is_news |= !out.is_empty() || was_alone || journal.published_epoch() != before.epoch;
            let mut new = journal.ids_after(before.facts, Audience::Own);
            if recovering::has_hold(id, kv)
                && new.any(|it| {
                    journal.fact(&Reading(kv), it).map(|it| it.author()) == before.recovery
                })
            {
                recovering::release(id, kv);
            }
        }
        let Change::Account(change) = account.change(journal, out, bars) else { return None };
        if is_news {
            account.index = index;
            self.outbox.publish(*id, account.device_set(journal), &account.shards, kv);
        }
        account.proposals = Proposals::load(id, kv).count();
        account.save(id, kv);
        let mut dispute = Dispute::load(id, kv);
        dispute.note_told(self.outbox.untold(id) == 0);
        dispute.save(id, kv);
        if before.facts == 0 {
            self.register_awaiting(id, kv);
        }
        Some(change)
    }
}
