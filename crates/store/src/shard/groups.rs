//! Prepares changes to groups and chain ends, and applies them once they are written.
//!
//! An entry that brings facts is judged when it comes, and offered to its log again when the ledger has
//! those. It reserves no place there, or messages would wait. If it no longer fits, a marker brings its
//! facts. A group takes one change at a time, but for those that only put someone out.

use std::ops::ControlFlow::{self, Break, Continue};

use bytes::Bytes;
use lanternpost_group::{Change as GroupChange, Fact};
use lanternpost_identity::AccountId;
use lanternpost_replica::Kv;
use lanternpost_wire::{Answer, Append, Barred, Body, ChatId, StaleReason, Version};

use super::Shard;
use super::applying::put_rows;
use super::preparing::Ran;
use super::queue::{GroupSequel, Phase, Prepared, Sequel};
use crate::account::Accounts;
use crate::chat::{LostSigners, Stage};
use crate::keys::{Space, decode};
use crate::ledger::OpeningDate;
use crate::ledger::record::{GroupPart, Part, Row};
use crate::rules::Rules;
use crate::{Caller, Change, Command, Held, Outcome, Reply, Work, closure};

impl Shard {
    pub(super) fn prepare_for_group(
        &mut self,
        version: Version,
        command: Command,
        bytes: u64,
        kv: &mut Kv,
    ) -> Ran {
        if self.queue.phase != Phase::Recording {
            return Ok((Work::Ready(Ok(Outcome::Throttled)), None));
        }
        let (append, facts, date) = match &command {
            Command::ChangeGroup { append, new, at_ms, .. } => {
                (append, new.facts.clone(), OpeningDate { era: new.era, at_ms: *at_ms })
            }
            Command::Append { append, at_ms, .. } => {
                (append, Vec::new(), OpeningDate { era: 0, at_ms: *at_ms })
            }
            Command::ReturnFacts { seats: Some(_), .. } => return Ok(self.return_bar(command, kv)),
            _ => return Ok((self.prepare_return(command, kv), None)),
        };
        let (chat, rules) = (append.entry.chat, Rules::of(version));
        let is_chain_end = matches!(append.entry.body, Body::ChainEnd { .. });
        let is_at_once =
            is_chain_end && rules.keeps_bars() && self.may_end_at_once(&append.entry.account, kv);
        let objection = self.objection(append, is_at_once, kv);
        let mut part = GroupPart { chat, ..Default::default() };
        match append.entry.body {
            Body::ChainEnd { last_fact: None, .. } => {}
            Body::ChainEnd { .. } => part.chain_ends.push((*append.entry).clone()),
            _ => (part.facts, part.authors) = (facts, Vec::from_iter(command.group_author())),
        }
        if matches!(&part.facts[..], [only] if is_import(only)) {
            return self.import(version, command, (bytes, part), kv);
        }
        let who = Caller { account: append.entry.account, device: append.entry.device };
        if is_at_once && objection.is_none() {
            part.endings.extend(self.chats.ending(&append.entry, date.at_ms, kv));
            return self.end_at_once((who.account, part), (version, command, bytes), kv);
        }
        let mut going = match self.judge_entry(version, command.clone(), (bytes, objection), kv) {
            Continue(going) => going,
            Break(reply) if is_chain_end => return Ok((Work::Ready(reply), None)),
            Break(reply) => return Ok((self.answer_unprepared(chat, who, reply, kv), None)),
        };
        let mut barred = self.queue.expelled(&chat, kv);
        if rules.keeps_bars() {
            going.extend(self.joiners_out(&part, kv));
            barred.extend(self.barred_joiners(chat, kv));
        }
        let bars_someone = going.iter().any(|it| !barred.contains(it));
        if let Some(refusal) = self.obstacle(&chat.0, kv).filter(|_| !bars_someone) {
            return Ok((self.answer_unprepared(chat, who, Ok(refusal), kv), None));
        }
        part.endings.extend(self.chats.ending(&append.entry, date.at_ms, kv));
        let sequel = GroupSequel { entry: Some(command), bytes, index: self.applied, date, going };
        let change = self.push_for_group(part, sequel, kv);
        let marker = Change::all(self.bar_and_tell([chat].into(), rules, kv));
        let unwritten = Ok(self.unwritten_in(chat, kv));
        let work = match self.queue.is_down {
            true => Work::Ready(unwritten),
            false => Work::Held(Held { change, is_new: true, reply: unwritten }),
        };
        Ok((work, marker))
    }

    /// Why an entry has to wait although it fits.
    fn objection(
        &self,
        Append { entry, .. }: &Append,
        is_at_once: bool,
        kv: &Kv,
    ) -> Option<StaleReason> {
        match entry.body {
            // No one waits for its answer, but messages may wait behind it.
            Body::ChainEnd { device, .. } => {
                let mut authors = self.queue.authors(&entry.account, kv);
                let is_early =
                    self.queue.is_down && !is_at_once || authors.any(|(it, _)| it.device == device);
                is_early.then_some(StaleReason::ChainEnd)
            }
            _ if self.queue.is_down => None,
            _ => self.queue.has_changes_of(entry.chat, kv).then_some(StaleReason::Heads),
        }
    }

    /// Those whom an admissible entry would put out, or else its answer.
    fn judge_entry(
        &mut self,
        version: Version,
        command: Command,
        (bytes, objection): (u64, Option<StaleReason>),
        kv: &mut Kv,
    ) -> ControlFlow<Reply, Vec<AccountId>> {
        let stage = Stage::Judging { objection };
        let (ran, writes) = kv.rehearse(|kv| self.execute(version, command, (bytes, stage), kv));
        match ran.and_then(|(work, _)| work.into_reply()) {
            Ok(Outcome::Unwritten(Barred { members, .. })) => Continue(members),
            reply => {
                // A refusal may be remembered, as when its author is to go first next time.
                put_rows(writes.into_iter().map(|(key, value)| Row { key, value }).collect(), kv);
                Break(reply)
            }
        }
    }

    /// Answers an entry that brings nothing to the ledger. If it is a repeat, it must not seem refused.
    fn answer_unprepared(&mut self, chat: ChatId, who: Caller, reply: Reply, kv: &Kv) -> Work {
        let changes = self.queue.changes_of(&chat.0, kv);
        let has_own = changes.iter().any(|(_, it)| it.author().is_some_and(|(it, _)| it == who));
        match (&reply, changes.last()) {
            (Ok(Outcome::Answer(Answer::Saved(_))), _) | (_, None) => Work::Ready(reply),
            _ if self.queue.is_down && has_own => Work::Ready(Ok(self.unwritten_in(chat, kv))),
            _ if self.queue.is_down => Work::Ready(reply),
            // Its author would only ask again in vain until then.
            (_, Some(&(change, _))) => Work::Held(Held { change, is_new: false, reply }),
        }
    }

    pub(super) fn unwritten_in(&self, chat: ChatId, kv: &Kv) -> Outcome {
        let members = [self.queue.expelled(&chat, kv), self.barred_joiners(chat, kv)].concat();
        Outcome::Unwritten(Barred { members, ..Barred::default() })
    }

    /// An old group's first fact changes no one, and comes with a key that messages need. So it is saved at
    /// once, and written afterwards.
    fn import(
        &mut self,
        version: Version,
        command: Command,
        (bytes, part): (u64, GroupPart),
        kv: &mut Kv,
    ) -> Ran {
        let (work, change) = self.run(version, command, bytes, kv)?;
        if change.is_some() {
            self.queue.push(&Prepared::new(&[], Part::Group(part), Sequel::None), kv);
        }
        Ok((work, change))
    }

    fn prepare_return(&mut self, command: Command, kv: &mut Kv) -> Work {
        let done = Ok(Outcome::Answer(Answer::Done));
        let Command::ReturnFacts { chat, facts, era, at_ms, unproven, credentials, cuts, .. } =
            command
        else {
            return Work::Ready(done);
        };
        let (lost, occasion) = (LostSigners { credentials, unproven }, self.occasion(era, at_ms));
        let Some(part) = self.chats.judge_return((chat, facts, cuts), lost, occasion, kv) else {
            return Work::Ready(done);
        };
        let is_busy = self.queue.has_changes_of(chat, kv).then_some(Outcome::Throttled);
        if let Some(refusal) = self.obstacle(&chat.0, kv).or(is_busy) {
            return Work::Ready(Ok(refusal));
        }
        self.push_for_marker(part, OpeningDate { era, at_ms }, Vec::new(), kv);
        self.hold(&chat.0, None, done, true, kv)
    }

    /// If `account` is closed, has it put out of its groups once the shard serves again. Until then a
    /// replay may bring the facts for that, and others would be in no record.
    pub(super) fn unseat_later(&self, account: AccountId, era: u64, kv: &mut Kv) {
        if closure::closing(&account, kv).is_some() {
            Space::Unseating.of(account).put(kv, &era);
        }
    }

    /// Does what was left for [later](Self::unseat_later), if the shard serves.
    pub(super) fn unseat_closed(&mut self, kv: &mut Kv) -> Option<Change> {
        if self.gate.closed.is_some() {
            return None;
        }
        let mut changes = Vec::new();
        for (mut rest, era) in Vec::from_iter(Space::Unseating.key().all(kv)) {
            let (account, era) = (AccountId(rest.take()), decode(&era));
            Space::Unseating.of(account).delete(kv);
            changes.extend(match self.queue.is_recording() {
                true => self.heed_closure(account, era, kv),
                false => self.unseat(closure::closing(&account, kv).as_slice(), era, kv),
            });
        }
        Change::all(changes)
    }

    /// Has a closed account put out of its groups here, once the ledger has those facts too.
    pub(super) fn heed_closure(
        &mut self,
        account: AccountId,
        era: u64,
        kv: &mut Kv,
    ) -> Option<Change> {
        let closing = closure::closing(&account, kv)?;
        for chat in self.chats.chats_of_closed(std::slice::from_ref(&closing), kv) {
            self.prepare_unseating(chat, account, era, kv);
        }
        Accounts::shards(&account, kv).is_ok().then_some(Change::Closed(account))
    }

    fn prepare_unseating(&mut self, chat: ChatId, account: AccountId, era: u64, kv: &mut Kv) {
        let Some(closing) = closure::closing(&account, kv) else { return };
        let (date, occasion) =
            (OpeningDate { era, at_ms: closing.number }, self.occasion(era, closing.number));
        if let Some(part) = self.chats.judge_closing(chat, &closing, occasion, kv) {
            self.push_for_marker(part, date, vec![account], kv);
            if self.queue.is_down {
                self.bar_going(chat, kv);
            }
        }
    }

    pub(super) fn push_for_marker(
        &mut self,
        part: GroupPart,
        date: OpeningDate,
        going: Vec<AccountId>,
        kv: &mut Kv,
    ) {
        let sequel = GroupSequel { entry: None, bytes: 0, index: self.applied, date, going };
        self.push_for_group(part, sequel, kv);
    }

    fn push_for_group(&mut self, mut part: GroupPart, sequel: GroupSequel, kv: &mut Kv) -> u64 {
        // An opening may have dropped the record of an import, which was saved before it was written.
        if let Some(import) = self.chats.only_fact(part.chat, kv).filter(is_import) {
            part.facts.insert(0, import);
        }
        let (chat, sequel) = (part.chat, Sequel::Group(sequel.into()));
        self.queue.push(&Prepared::new(&chat.0, Part::Group(part), sequel), kv)
    }

    /// Returns the reply to its entry, if that has been saved.
    pub(super) fn apply_to_group(
        &mut self,
        part: GroupPart,
        GroupSequel { entry, bytes, index, date, .. }: GroupSequel,
        version: Version,
        changes: &mut Vec<Change>,
        kv: &mut Kv,
    ) -> Option<Reply> {
        let (chat, mut reply) = (part.chat, None);
        let barred_joiners = self.barred_joiners(chat, kv);
        if let Some(command) = entry
            && let Ok((work, change)) =
                self.execute(version, command, (bytes, Stage::Written { index }), kv)
            && let saved @ Ok(Outcome::Answer(Answer::Saved(_))) = work.into_reply()
        {
            changes.extend(change);
            reply = Some(saved);
        }
        let occasion =
            crate::chat::Occasion { shelf: index, ..self.occasion(date.era, date.at_ms) };
        let (joiners, marker) = self.chats.install(part, (occasion, version), kv);
        changes.extend(marker);
        changes.extend(self.lift_bars(chat, kv));
        if !barred_joiners.is_empty() && Rules::of(version).keeps_bars() {
            self.bar_joiners(chat, &barred_joiners, kv);
        }
        joiners.into_iter().for_each(|it| self.prepare_unseating(chat, it, date.era, kv));
        reply
    }
}

fn is_import(fact: &Bytes) -> bool {
    Fact::from_trusted(fact.clone())
        .is_ok_and(|it| matches!(it.change(), GroupChange::Import { .. }))
}
