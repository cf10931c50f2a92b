//! A group's facts and chain ends on their way to the ledger, and back from it.

use std::collections::BTreeSet;

use bytes::Bytes;
use lanternpost_identity::AccountId;
use lanternpost_replica::Kv;
use lanternpost_wire::{Body, ChatId, Entry, Version};

use super::{LostSigners, Occasion, Step, Summary, lost_chain_ends, parse};
use crate::chat::Chats;
use crate::chat::device_set::writer_key;
use crate::chat::reader::Reader;
use crate::chat::state::{Log, Status};
use crate::keys::Space;
use crate::ledger::record::GroupPart;
use crate::{Caller, Change};

impl Step {
    fn into_part(self) -> GroupPart {
        GroupPart {
            chat: self.chat,
            facts: self.facts.iter().map(|fact| fact.bytes().clone()).collect(),
            credentials: self.credentials.into_iter().collect(),
            ..GroupPart::default()
        }
    }
}

impl Chats {
    /// What is new and valid of the facts and `cuts` that are given back, if anything is.
    pub(crate) fn judge_return(
        &mut self,
        (chat, facts, mut cuts): (ChatId, Vec<Bytes>, Vec<Entry>),
        lost: LostSigners,
        occasion: Occasion,
        kv: &mut Kv,
    ) -> Option<GroupPart> {
        let step = self.returning(chat, facts, lost, occasion, kv).unwrap_or(Step::new(chat, kv));
        kv.rehearse(|kv| {
            step.clone().save(&Log::default(), kv);
            cuts.retain(|cut| {
                let is_kept = lost_chain_ends::is_worth_keeping(&chat, cut, kv);
                is_kept.then(|| lost_chain_ends::keep(cut, kv)).is_some()
            });
        });
        let part = GroupPart { chain_ends: cuts, ..step.into_part() };
        (!part.facts.is_empty() || !part.chain_ends.is_empty()).then_some(part)
    }

    /// The facts that take a closed account out of `chat`, if it is a group that has it.
    pub(crate) fn judge_closing(
        &mut self,
        chat: ChatId,
        closing: &crate::closure::Closed,
        occasion: Occasion,
        kv: &Kv,
    ) -> Option<GroupPart> {
        let (step, _) = self.unseating(chat, std::slice::from_ref(closing), occasion, kv)?;
        Some(step.into_part()).filter(|part| !part.facts.is_empty())
    }

    /// Puts those facts of `part` that the group lacks behind a marker, and its chain ends beside the log.
    /// Also returns the members that this has brought in.
    pub(crate) fn install(
        &mut self,
        GroupPart { chat, facts, credentials, chain_ends, endings, authors }: GroupPart,
        when: (Occasion, Version),
        kv: &mut Kv,
    ) -> (Vec<AccountId>, Option<Change>) {
        let before = BTreeSet::from_iter(self.member_accounts(&chat, kv));
        let signers = LostSigners { credentials, ..LostSigners::default() };
        let step = self.merging(chat, facts, signers, None, kv);
        let change = step.and_then(|step| self.bring(step, when, kv));
        authors.iter().for_each(|(who, membership_index)| {
            self.enrol_author(who, chat, *membership_index, kv)
        });
        endings.iter().for_each(|it| it.keep(kv));
        for cut in chain_ends {
            let Body::ChainEnd { device, .. } = cut.body else { continue };
            let logged = self.chain_end_of(&Caller { account: cut.account, device }, chat, kv);
            if logged.as_ref() != Some(&cut) {
                lost_chain_ends::keep(&cut, kv);
            }
        }
        let after = self.member_accounts(&chat, kv).into_iter();
        (after.filter(|it| !before.contains(it)).collect(), change)
    }

    /// The chain end of `who` in the log, if it names a fact.
    pub(crate) fn chain_end_of(&self, who: &Caller, chat: ChatId, kv: &Kv) -> Option<Entry> {
        let Status::ChainEnd { seq } = self.writers.peek(&(chat, who.device), kv)?.status else {
            return None;
        };
        let shelf = self.logs.peek(&chat, kv)?.shelf;
        let cut = Reader::new(kv, &self.authors, chat, shelf, who.account)
            .entry_on_disks(seq, kv)
            .ok()?
            .entry;
        matches!(cut.body, Body::ChainEnd { last_fact: Some(_), .. }).then(|| Entry::clone(&cut))
    }

    /// The membership index of `who`, if it has written in `chat`, and its chain there has no end yet.
    pub(crate) fn uncut_membership_index(
        &self,
        who: &Caller,
        chat: ChatId,
        kv: &Kv,
    ) -> Option<u64> {
        let key = |space| writer_key(space, who, &chat);
        key(Space::Unbarred).get(kv).or_else(|| key(Space::Uncut).get(kv).map(|()| 0))
    }

    /// The group's first fact, if it has no other.
    pub(crate) fn only_fact(&self, chat: ChatId, kv: &Kv) -> Option<Bytes> {
        let is_alone = Summary::load(&chat, kv).end.count == 1;
        is_alone.then(|| self.copy_facts(chat, 0, 0, kv).0.facts.pop()).flatten()
    }

    /// About `bytes` of the group's facts after the first `done`. If more follow, how many are then done.
    pub(crate) fn copy_facts(
        &self,
        chat: ChatId,
        done: u64,
        bytes: usize,
        kv: &Kv,
    ) -> (GroupPart, Option<u64>) {
        let shelf = self.logs.peek(&chat, kv).map(|log| log.shelf).unwrap_or_default();
        let count = Summary::load(&chat, kv).end.count;
        let mut part = GroupPart { chat, ..GroupPart::default() };
        for (_, record) in kv.records(shelf.facts(), done + 1..count + 1, bytes) {
            let record = parse(&record);
            if !record.credentials.is_empty() {
                let fact = lanternpost_group::Fact::from_trusted(record.fact.clone()).ok();
                let signer = fact.and_then(|fact| fact.signer());
                part.credentials.extend(signer.map(|signer| (signer, record.credentials)));
            }
            part.facts.push(record.fact);
        }
        let done = done + part.facts.len() as u64;
        (part, (done < count).then_some(done))
    }
}
