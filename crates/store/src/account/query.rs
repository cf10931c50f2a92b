//! Questions about accounts.

use bytes::Bytes;
use lanternpost_crypto::PublicKey;
use lanternpost_identity::{AccountId, Audience, DeviceId, EpochId, Fact, FactId, Journal};
use lanternpost_replica::{Kv, ShardId};
use lanternpost_wire::limits::{JOURNAL_PAGE_BYTES, MAX_SECRETS_ASKED, PAGE_BYTES};
use lanternpost_wire::{Answer, Denial, EncodedFacts, Role};

use super::journals::Reading;
use super::proposals::Proposals;
use super::roll::Roll;
use super::{
    Account, Accounts, BarsInForce, Dispute, Preview, dispute, require_holder, unconnected,
};
use crate::keys::{Space, encode};
use crate::roll_call::RollCall;
use crate::{Caller, Progress, Quota, Session, Times, renewal, sender_sessions};

/// How many of an account's latest facts a sign-in checks for their secrets.
const CHECKED_FACTS: usize = 8;

impl Accounts {
    pub(crate) fn session(
        &mut self,
        id: &AccountId,
        key: &PublicKey,
        roll_call: Option<RollCall>,
        kv: &Kv,
    ) -> Result<Session, Denial> {
        let (account, journal) = self.load(id, kv)?;
        crate::closure::check_open(id, &[*id], kv)?;
        let (bars, device) = (BarsInForce::load(id, kv), DeviceId(key.0));
        let role = match require_holder(journal, key) {
            Ok(()) if journal.is_member(device) => {
                bars.by(device).map_or(Role::Member, |by| Role::Barred { by })
            }
            Ok(()) => Role::Recovery,
            Err(Denial::Removed) => Role::Out,
            Err(denial) => return Err(denial),
        };
        let (facts, removing) = (journal.len() as u64, account.is_removing());
        let Account { index, proposals, shards, .. } = account;
        let proposals = proposals + bars.dispute.removals().len() as u32;
        let epoch = journal.sending_epoch().filter(|_| role == Role::Member);
        let root = journal.root();
        let run = sender_sessions::latest(&Caller { account: *id, device: DeviceId(key.0) }, kv);
        let quota = Quota::load(id, kv).into();
        let ballots = Preview::load(id, kv).all_ballots(id, kv).digest();
        Ok(Session {
            bare: None,
            attendance: roll_call
                .map(|it| Roll::load(it, journal, kv).attendance(device, journal, kv).into()),
            is_first: unconnected::contains(&Caller { account: journal.account(), device }, kv)
                .then_some(true),
            ballots,
            quota,
            role,
            index,
            facts,
            root,
            epoch,
            proposals,
            removing,
            run,
            shards,
            has_all_shards: None,
        })
    }

    /// The account's latest facts that lack their secrets.
    pub(crate) fn bare_facts(&mut self, id: &AccountId, kv: &Kv) -> Vec<FactId> {
        let journal = self.journals.open(id, kv);
        let latest = journal.ids().rev().take(CHECKED_FACTS);
        latest.filter(|it| journal.lacks_secrets(&Reading(kv), *it)).collect()
    }

    pub(crate) fn held_facts(
        &mut self,
        id: &AccountId,
        facts: &[FactId],
        kv: &Kv,
    ) -> Result<usize, Denial> {
        let (_, journal) = self.load(id, kv)?;
        Ok(facts.iter().take_while(|fact| journal.contains(**fact)).count())
    }

    /// An epoch counts only once contacts can fetch it. They wait for the epoch of a key record or
    /// a leaving, so an account that stayed unsettled would otherwise stall the whole group.
    pub(crate) fn member_at(
        &mut self,
        id: &AccountId,
        device: &DeviceId,
        epoch: &EpochId,
        kv: &Kv,
    ) -> Result<Answer, Denial> {
        let journal = self.journals.open(id, kv);
        let settled = journal.ids_after(0, Audience::Contact).len() as u64;
        let is_withheld = journal.ids_after(settled, Audience::Own).any(|fact| fact == *epoch);
        match journal.is_member_at(*device, *epoch) {
            Some(true) if !is_withheld => Ok(Answer::Done),
            _ => Err(Denial::WrongEpoch),
        }
    }

    pub(crate) fn ever_member(
        &mut self,
        id: &AccountId,
        device: DeviceId,
        kv: &Kv,
    ) -> Result<Answer, Denial> {
        self.journals.open(id, kv).device(device).map(|_| Answer::Done).ok_or(Denial::NotAMember)
    }

    /// If the asker has more than the store, `next` falls back to what the store has.
    pub(crate) fn facts(
        &mut self,
        id: &AccountId,
        after: u64,
        own: bool,
        kv: &Kv,
    ) -> Result<EncodedFacts, Denial> {
        let (_, journal) = self.load(id, kv)?;
        let audience = if own { Audience::Own } else { Audience::Contact };
        let end = journal.ids_after(0, audience).len() as u64;
        let start = after.min(end);
        let ids = journal.ids_after(start, audience);
        let facts = ids.map_while(|id| Some((id, Reading(kv).share(&journal.fact_key(id))?)));
        let facts = fill(facts, JOURNAL_PAGE_BYTES, |(_, fact): &(_, Bytes)| fact.len());
        let next = start + facts.len() as u64;
        let invitation = (own && start == 0).then(|| Space::Invitation.of(id).get(kv)).flatten();
        Ok(EncodedFacts {
            facts,
            next,
            more: next < end,
            invitation: invitation.unwrap_or_default(),
        })
    }

    /// Leaves off those that would overfill a page. The device asks again for what it still lacks.
    pub(crate) fn secrets(
        &mut self,
        id: &AccountId,
        key: &PublicKey,
        epochs: &[EpochId],
        kv: &Kv,
    ) -> Result<Answer, Denial> {
        Denial::check_limit("the number of epochs asked for", epochs.len(), MAX_SECRETS_ASKED)?;
        let (_, journal) = self.load(id, kv)?;
        require_holder(journal, key)?;
        let secrets = epochs.iter().filter_map(|epoch| {
            Some((*epoch, journal.own_secrets(&Reading(kv), *epoch, DeviceId(key.0))?))
        });
        Ok(Answer::Secrets(fill(secrets, JOURNAL_PAGE_BYTES, |own| encode(own).len())))
    }

    pub(crate) fn progress(&mut self, id: &AccountId, kv: &Kv) -> Result<Progress, Denial> {
        let untold = self.outbox.untold(id);
        let (account, journal) = self.load(id, kv)?;
        // A lost removal that is back without its secrets has published no epoch yet.
        let is_published = journal.published_epoch().is_some_and(|it| journal.is_safe_epoch(it));
        let (facts, unsettled) =
            (journal.len() as u64, journal.sending_epoch().is_none() || !is_published);
        let (index, removing, out) = (account.index, account.is_removing(), journal.out_digest());
        let untold = untold + u32::from(removing && renewal::may_lack_registrations(kv));
        Ok(Progress { index, facts, out, removing, unsettled, untold, shards: account.shards })
    }

    /// No device can give back a decline from before there were ballots. So once the shard `is_restored`,
    /// a signature is listed only if a ballot has it.
    pub(crate) fn proposals(id: &AccountId, is_restored: bool, kv: &Kv) -> Answer {
        let mut all = Proposals::load(id, kv).into_list();
        if is_restored {
            let ballots = dispute::load_ballots(id, kv);
            all.retain_mut(|proposal| {
                let id = proposal.id();
                proposal
                    .attestations
                    .retain(|it| ballots.of(it.signer).is_some_and(|it| it.approval(id).is_some()));
                !proposal.attestations.is_empty()
            });
        }
        Answer::Proposals(all)
    }

    /// A device that is out is told only while it has a vote.
    pub(crate) fn pending(
        &mut self,
        who: &Caller,
        times: Times,
        kv: &Kv,
    ) -> Result<Answer, Denial> {
        let (_, journal) = self.load(&who.account, kv)?;
        let dispute = Dispute::at(times, journal, kv);
        if !dispute.has_voter(who.device) {
            require_holder(journal, &who.device.key())?;
        }
        let mut pending = dispute.describe(times.now_ms, journal, kv);
        Preview::load(&who.account, kv).show(&mut pending, journal, kv);
        Ok(Answer::Pending(pending))
    }

    pub(crate) fn shards(id: &AccountId, kv: &Kv) -> Result<Vec<ShardId>, Denial> {
        Ok(Account::load(id, kv)?.shards)
    }
}

pub(super) fn page_of_facts(
    journal: &Journal,
    ids: impl Iterator<Item = FactId>,
    kv: &Kv,
) -> Vec<Fact> {
    let facts = ids.map_while(|id| journal.fact(&Reading(kv), id));
    fill(facts, PAGE_BYTES, |fact| fact.bytes().len())
}

/// `items`, up to and including the one that reaches `room_bytes`.
fn fill<T>(
    items: impl Iterator<Item = T>,
    mut room_bytes: usize,
    size_bytes: impl Fn(&T) -> usize,
) -> Vec<T> {
    let fits = |item: &T| {
        let had_room = room_bytes > 0;
        room_bytes = room_bytes.saturating_sub(size_bytes(item));
        had_room
    };
    items.take_while(fits).collect()
}
