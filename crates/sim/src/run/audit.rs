//! What the store really holds, read over connections of the simulator's own.

use std::collections::BTreeMap;

use bytes::Bytes;
use lanternpost_identity::{AccountId, HolderKeys, Journal, MemoryKv};
use lanternpost_wire::{
    Answer, Body, ChatId, End, Filter, Head, KeyRecord, NodeId, Read, Request, Stored,
};

use rand::seq::IndexedRandom;

use super::{Checked, Run};
use crate::World;

/// Each conversation's entries, by position.
pub(super) type Logs = BTreeMap<ChatId, BTreeMap<u64, Stored>>;

pub(super) struct Truth {
    /// One for each person.
    pub journals: Vec<Journal>,
    pub logs: Logs,
}

/// The entries of `log` that were saved while `account` was a member, by the log's own records.
pub(super) fn while_member(
    log: &BTreeMap<u64, Stored>,
    account: AccountId,
) -> impl Iterator<Item = &Stored> {
    let mut member = false;
    log.values().filter(move |stored| {
        match &stored.entry.body {
            Body::Key(record) => member = record.roster.iter().any(|seat| seat.account == account),
            _ if stored.entry.leaver() == Some(account) => member = false,
            _ => {}
        }
        member
    })
}

pub(super) fn key_record(entry: &lanternpost_wire::Entry) -> Option<&KeyRecord> {
    if let Body::Key(record) = &entry.body { Some(record) } else { None }
}

impl Run {
    pub(super) fn audit(&mut self) -> Checked<Truth> {
        let (journals, mut logs) = (self.audit_journals()?, Logs::new());
        for (person, journal) in journals.iter().enumerate() {
            let mut members = self.actors.values().filter_map(|actor| actor.keys.clone());
            let keys = members.find(|keys| journal.is_member(keys.id()));
            let keys = keys.ok_or_else(|| format!("P10: {} has no device", journal.name()))?;
            for (chat, log) in logs_of(&mut self.world, self.people[person].account, &keys)? {
                for stored in log {
                    let first = logs
                        .entry(chat)
                        .or_default()
                        .entry(stored.seq)
                        .or_insert_with(|| stored.clone());
                    if first.entry != stored.entry {
                        return Err(format!(
                            "P12: two readers were given different entries at {chat:?} {}",
                            stored.seq
                        ));
                    }
                }
            }
        }
        for stored in logs.values().flat_map(|log| log.values()) {
            self.world.note(format_args!("the store holds {stored:?}"));
        }
        Ok(Truth { journals, logs })
    }

    pub(super) fn audit_journals(&mut self) -> Checked<Vec<Journal>> {
        let people = 0..self.people.len();
        let read = |person: usize| {
            let (node, keys) = (any_node(&mut self.world), self.people[person].recovery.clone());
            self.read_journal(node, person, &keys)
        };
        people.map(read).collect()
    }

    /// Reduces the store's facts from scratch.
    pub(super) fn read_journal(
        &mut self,
        node: NodeId,
        person: usize,
        keys: &HolderKeys,
    ) -> Checked<Journal> {
        let account = self.people[person].account;
        let (mut journal, mut kv, mut after) = (Journal::new(account), MemoryKv::new(), 0);
        loop {
            match self.world.ask(node, account, keys, Request::Facts { account, after }) {
                Ok(Answer::Facts(page)) if page.current => {
                    // These copies have had their signatures checked already.
                    let known = |fact| {
                        self.wire
                            .borrow()
                            .facts
                            .iter()
                            .find(|full| full.fact == fact)
                            .map_or(fact, |full| full.fact.clone())
                    };
                    journal.insert(&mut kv, page.facts.into_iter().map(known));
                    after = page.next;
                    if !page.more {
                        return Ok(journal);
                    }
                }
                other => return Err(unanswered(&other)),
            }
        }
    }
}

/// All that an account may read.
pub(super) fn logs_of(
    world: &mut World,
    account: AccountId,
    keys: &HolderKeys,
) -> Checked<BTreeMap<ChatId, Vec<Stored>>> {
    let node = any_node(world);
    match world.ask(
        node,
        account,
        keys,
        Request::ChangesSince { cursor: Bytes::new(), backlog: None },
    ) {
        Ok(Answer::ChangesSince(moved)) if moved.complete => {
            let read = |head: &Head| Ok((head.chat, read_log(world, account, keys, head)?));
            moved.heads.iter().map(read).collect()
        }
        other => Err(unanswered(&other)),
    }
}

fn read_log(
    world: &mut World,
    account: AccountId,
    keys: &HolderKeys,
    head: &Head,
) -> Checked<Vec<Stored>> {
    let (node, mut entries, mut after) = (any_node(world), Vec::new(), 0);
    loop {
        let (from, filter) = (End::Oldest, Filter::All);
        let read = Read {
            chat: head.chat,
            after,
            until: u64::MAX,
            from,
            filter,
            limit: 1_000,
            bytes: None,
        };
        match world.ask(node, account, keys, Request::Read(read)) {
            // A replica that is behind will have caught up in a moment.
            Ok(Answer::Page(page)) if page.head < head.seq => world.run_for(10),
            Ok(Answer::Page(page)) => {
                entries.extend(page.entries);
                if page.until >= page.head || page.until <= after {
                    return Ok(entries);
                }
                after = page.until;
            }
            other => return Err(unanswered(&other)),
        }
    }
}

fn any_node(world: &mut World) -> NodeId {
    *world.node_ids().choose(&mut world.rng).expect("a cluster has nodes")
}

fn unanswered(answer: &Result<Answer, lanternpost_wire::Failure>) -> String {
    format!("P4: the store does not serve: {:.200}", format!("{answer:?}"))
}
