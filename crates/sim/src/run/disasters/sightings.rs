//! What has passed between devices and nodes: every fact that a device was given, or was told is saved.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use bytes::Bytes;
use lanternpost_identity::{AccountId, Fact, FactId, FullFact};
use lanternpost_store::SavedEntry;
use lanternpost_wire::{
    Answer, Append, Body, ChatId, Entry, FromNode, GroupFactId, Notice, Request,
};

use crate::{Frame, Verdict, World};

#[derive(Default)]
pub(super) struct Sightings {
    pub account_facts: BTreeMap<AccountId, BTreeSet<FactId>>,
    pub group_facts: BTreeMap<ChatId, BTreeSet<GroupFactId>>,
    /// All that devices have offered, seals and all, as a thief on the wire would have it.
    pub offered_facts: Vec<FullFact>,
    pub offered_entries: Vec<SavedEntry>,
    /// The signatures of the entries that were saved.
    pub saved: BTreeSet<lanternpost_crypto::Signature>,
}

impl Sightings {
    /// Takes over the world's filter.
    pub fn watch(world: &mut World) -> Rc<RefCell<Self>> {
        let sightings = Rc::new(RefCell::new(Self::default()));
        let watched = sightings.clone();
        world.filter(move |_, frame| {
            let mut it = watched.borrow_mut();
            match frame {
                Frame::Up(call) => it.see_request(&call.request),
                Frame::Down(FromNode::Answer { result: Ok(answer), .. }, Some(request)) => {
                    it.see_answer(answer, request)
                }
                Frame::Down(FromNode::Notice(Notice::Entry(stored)), _) => it.see(&stored.entry),
                Frame::Down(..) => {}
            }
            Verdict::Pass
        });
        sightings
    }

    /// How many facts have been given.
    pub fn given(&self) -> usize {
        let of_groups = self.group_facts.values().map(BTreeSet::len);
        self.account_facts.values().map(BTreeSet::len).chain(of_groups).sum()
    }

    fn see_request(&mut self, request: &Request) {
        match request.clone() {
            Request::SignUp(new) => {
                self.offered_facts.push(FullFact { fact: new.fact, secrets: new.secrets })
            }
            Request::Submit(batch) | Request::Resubmit(batch) => self
                .offered_facts
                .extend(batch.into_iter().map(|(fact, secrets)| FullFact { fact, secrets })),
            Request::Append(append) | Request::ChangeGroup { append, .. } => {
                let Append { entry, seals, hints, .. } = append;
                let (seq, prev_seq, at_ms, hash, bars, uptime) = Default::default();
                let saved =
                    SavedEntry { bars, seq, prev_seq, at_ms, hash, entry, hints, seals, uptime };
                self.offered_entries.push(saved);
            }
            _ => {}
        }
    }

    fn see_answer(&mut self, answer: &Answer, request: &Request) {
        match (answer, request) {
            (Answer::Facts(page), _) => page.facts.iter().for_each(|it| self.see_fact(it)),
            (Answer::Missed(facts), _) => facts.iter().for_each(|it| self.see_fact(it)),
            (Answer::Done | Answer::Receipt(_), Request::SignUp(new)) => self.see_fact(&new.fact),
            (Answer::Done, Request::Submit(batch)) => {
                batch.iter().for_each(|it| self.see_fact(&it.0))
            }
            (Answer::Published(epochs), _) => {
                epochs.iter().for_each(|(account, epoch)| self.see_epoch(*account, *epoch))
            }
            (Answer::GroupFacts(page), _) => {
                page.facts.iter().for_each(|it| self.see_group_fact(&it.bytes))
            }
            (Answer::Page(page), _) => page.entries.iter().for_each(|it| self.see(&it.entry)),
            // The answer may be for an earlier copy, with other facts.
            (
                Answer::Saved(saved),
                Request::Append(append) | Request::ChangeGroup { append, .. },
            ) if append.entry.hash() == saved.tip.hash => {
                self.see(&append.entry);
                if let Request::ChangeGroup { facts, .. } = request {
                    facts.iter().for_each(|it| self.see_group_fact(it));
                }
            }
            _ => {}
        }
    }

    /// A saved entry gives away the epochs and the group's facts that it names.
    fn see(&mut self, entry: &Entry) {
        self.saved.insert(entry.signature);
        self.group_facts.entry(entry.chat).or_default().extend(entry.body.heads());
        if let Body::Key(record) = &entry.body {
            record.roster.iter().for_each(|seat| self.see_epoch(seat.account, seat.epoch));
        }
    }

    fn see_fact(&mut self, fact: &Fact) {
        self.see_epoch(fact.account(), fact.id());
    }

    fn see_epoch(&mut self, account: AccountId, id: FactId) {
        self.account_facts.entry(account).or_default().insert(id);
    }

    fn see_group_fact(&mut self, bytes: &Bytes) {
        let fact = lanternpost_group::Fact::from_trusted(bytes.clone()).expect("a fact");
        self.group_facts.entry(fact.chat()).or_default().insert(fact.id());
    }
}
