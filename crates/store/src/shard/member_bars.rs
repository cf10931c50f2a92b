//! Bars the members whose departures wait for the ledger, and lifts those bars.

use std::collections::BTreeSet;

use bytes::Bytes;
use lanternpost_group::{Change as GroupChange, Fact};
use lanternpost_identity::AccountId;
use lanternpost_replica::Kv;
use lanternpost_wire::{Answer, ChatId, HeldBar};

use super::Shard;
use super::queue::Sequel;
use crate::chat::{self, Occasion};
use crate::keys::Space;
use crate::ledger::OpeningDate;
use crate::ledger::record::{GroupPart, Part};
use crate::rules::Rules;
use crate::{Change, Command, Outcome, Work};

impl Shard {
    /// The members of `chat` that its prepared changes put out.
    fn going(&self, chat: ChatId, kv: &Kv) -> Vec<AccountId> {
        let (going, mut members) =
            (self.all_going(chat, kv), self.chats.member_accounts(&chat, kv));
        members.retain(|it| going.contains(it));
        members
    }

    /// Those whom they put out before an earlier one has seated them. Each is barred as it joins.
    pub(super) fn barred_joiners(&self, chat: ChatId, kv: &Kv) -> Vec<AccountId> {
        let mut going = self.all_going(chat, kv);
        if !going.is_empty() {
            let members = self.chats.member_accounts(&chat, kv);
            going.retain(|it| !members.contains(it));
        }
        going
    }

    fn all_going(&self, chat: ChatId, kv: &Kv) -> Vec<AccountId> {
        let changes = self.queue.changes_of(&chat.0, kv);
        let sequels = changes.iter().filter_map(|(_, it)| it.group());
        sequels.flat_map(|(_, it)| it.going.iter().copied()).collect()
    }

    /// The accounts that `part` removes, and whose addition is only prepared. Its author can't have seen
    /// that, so the two cross, and the removal wins (G5).
    pub(super) fn joiners_out(&self, part: &GroupPart, kv: &Kv) -> Vec<AccountId> {
        let facts = parse(&part.facts);
        if !facts
            .iter()
            .all(|it| it.change().is_root() || matches!(it.change(), GroupChange::Remove(_)))
        {
            return Vec::new();
        }
        let (prepared, mut out) = (self.prepared_facts(part.chat, kv), losers(&facts));
        out.retain(|account| prepared.iter().any(|it| it.change().joiners().contains(account)));
        out
    }

    fn prepared_facts(&self, chat: ChatId, kv: &Kv) -> Vec<Fact> {
        let changes = self.queue.changes_of(&chat.0, kv).into_iter();
        let facts = changes.flat_map(|(_, it)| match it.part {
            Part::Group(part) => parse(&part.facts),
            _ => Vec::new(),
        });
        facts.collect()
    }

    /// Bars those who are going from `chats`, if the ledger is down. A marker has the others' devices
    /// fetch each new bar.
    pub(super) fn bar_and_tell(
        &mut self,
        chats: BTreeSet<ChatId>,
        rules: Rules,
        kv: &mut Kv,
    ) -> Vec<Change> {
        let (mut changed, is_down) = (Vec::new(), self.queue.is_down);
        for chat in chats.into_iter().filter(|_| is_down) {
            let before = self.queue.expelled(&chat, kv);
            self.bar_going(chat, kv);
            if rules.keeps_bars() && self.queue.expelled(&chat, kv) != before {
                changed.push(chat);
            }
        }
        let Occasion { index, restores, .. } = self.occasion(0, 0);
        self.chats.mark_bars(changed, (index, restores), kv)
    }

    /// The signed changes by which members of `chat` are barred, without their receipts.
    pub(super) fn held_bars(&self, chat: ChatId, kv: &Kv) -> Vec<HeldBar> {
        let barred = self.queue.expelled(&chat, kv);
        if barred.is_empty() {
            return Vec::new();
        }
        let (state, prepared) = (chat::group_state(&chat, kv), self.prepared_facts(chat, kv));
        let held = self.queue.changes_of(&chat.0, kv).into_iter().filter_map(|(_, change)| {
            let (Part::Group(part), Sequel::Group(sequel)) = (change.part, change.sequel) else {
                return None;
            };
            let is_signed = parse(&part.facts).last()?.signer().is_some();
            let seats = sequel.going.iter().filter_map(|it| state.seated_by(it));
            let seats = seats.chain(prepared.iter().map(Fact::id)).collect();
            (is_signed && sequel.going.iter().any(|it| barred.contains(it)))
                .then(|| HeldBar::new(part.facts, seats))
        });
        held.collect()
    }

    /// Takes back a [`HeldBar`] that a recovery has dropped, even while the ledger is down.
    pub(super) fn return_bar(&mut self, command: Command, kv: &mut Kv) -> (Work, Option<Change>) {
        let done = Ok(Outcome::Answer(Answer::Done));
        let Command::ReturnFacts { chat, facts, era, at_ms, seats: Some(seats), .. } = command
        else {
            return (Work::Ready(done), None);
        };
        let going = self.chats.still_due(&chat, &parse(&facts), &seats, kv);
        if going.is_empty() {
            return (Work::Ready(done), None);
        }
        let (prepared, occasion) = (self.all_going(chat, kv), self.occasion(era, at_ms));
        let is_new = going.iter().any(|it| !prepared.contains(it));
        if is_new {
            let returned = (chat, facts, Vec::new());
            let Some(part) = self.chats.judge_return(returned, <_>::default(), occasion, kv) else {
                return (Work::Ready(done), None);
            };
            self.push_for_marker(part, OpeningDate { era, at_ms }, going, kv);
        }
        let marker = Change::all(self.bar_and_tell([chat].into(), Rules::V7, kv));
        match self.queue.is_down {
            true => (Work::Ready(Ok(self.unwritten_in(chat, kv))), marker),
            false => (self.hold(&chat.0, None, done, is_new, kv), marker),
        }
    }

    /// While the ledger is up, no one is barred: the change is a moment away, and its author is told nothing
    /// before then.
    pub(super) fn bar_going(&mut self, chat: ChatId, kv: &mut Kv) {
        let going = self.going(chat, kv);
        self.set_expelled(chat, &going, kv);
    }

    /// Bars those of `joiners` who have just been seated.
    pub(super) fn bar_joiners(&mut self, chat: ChatId, joiners: &[AccountId], kv: &mut Kv) {
        let (barred, mut going) = (self.queue.expelled(&chat, kv), self.going(chat, kv));
        going.retain(|it| barred.contains(it) || joiners.contains(it));
        self.set_expelled(chat, &going, kv);
    }

    /// Ends the bars that no prepared change stands behind any more, and has their devices look again.
    pub(super) fn lift_bars(&mut self, chat: ChatId, kv: &mut Kv) -> Vec<Change> {
        self.lift_bars_but(chat, Self::going, kv)
    }

    pub(super) fn lift_all_bars(&mut self, kv: &mut Kv) -> Vec<Change> {
        let rows = Vec::from_iter(Space::Expelled.key().all(kv));
        rows.into_iter().flat_map(|(mut rest, _)| self.lift_bars(ChatId(rest.take()), kv)).collect()
    }

    /// Ends only the bars of those who are out.
    pub(super) fn lift_bars_of_gone(&mut self, chat: ChatId, kv: &mut Kv) -> Vec<Change> {
        self.lift_bars_but(chat, |shard, chat, kv| shard.chats.member_accounts(&chat, kv), kv)
    }

    fn lift_bars_but(
        &mut self,
        chat: ChatId,
        kept: fn(&Self, ChatId, &Kv) -> Vec<AccountId>,
        kv: &mut Kv,
    ) -> Vec<Change> {
        let barred = self.queue.expelled(&chat, kv);
        if barred.is_empty() {
            return Vec::new();
        }
        let kept = kept(self, chat, kv);
        let (still, lifted): (Vec<_>, Vec<_>) =
            barred.into_iter().partition(|it| kept.contains(it));
        self.set_expelled(chat, &still, kv);
        lifted.into_iter().map(Change::Registered).collect()
    }

    fn set_expelled(&mut self, chat: ChatId, barred: &[AccountId], kv: &mut Kv) {
        let before = self.queue.expelled(&chat, kv);
        if before != barred {
            self.chats.set_expelled(&chat, barred, kv);
            self.queue.groups_with_bars += u32::from(before.is_empty());
            self.queue.groups_with_bars -= u32::from(barred.is_empty());
        }
    }
}

pub(super) fn parse(facts: &[Bytes]) -> Vec<Fact> {
    facts.iter().filter_map(|it| Fact::from_trusted(it.clone()).ok()).collect()
}

fn losers(facts: &[Fact]) -> Vec<AccountId> {
    facts.iter().flat_map(Fact::losers).copied().collect()
}
