//! Holding a message until its sender's earlier ones in other conversations have been shown (D5).

use std::collections::BTreeSet;

use lanternpost_identity::DeviceId;
use lanternpost_wire::{Answer, ChatId, LEAST_SKIP, LogHash, Read, Request, Stored, Target};

use super::Receiver;
use super::fetch::newest;
use super::holds::Attempt;
use crate::calls::{ChainId, Lane, Purpose, Reach};
use crate::chat::calls;
use crate::chat::common::watchers::Topic;
use crate::chat::shared::Mail;
use crate::chat::wait::{Wait, Waiter};
use crate::{Ctx, Lost};

impl Receiver<'_> {
    /// Holds back another device's entry until those that it names have had their turn.
    pub(super) fn await_hints(&mut self, cx: &Ctx, stored: &Stored) -> Result<(), Wait> {
        let (chat, device) = (self.chat, stored.entry.device);
        if device == cx.me().device || self.log.is_old(stored.seq) {
            return Ok(());
        }
        // A parked entry may be one that the store has lost, and that later ones have passed since.
        let was_parked = stored.hash == LogHash::default();
        let seen = &self.log.checkpoints;
        if was_parked && (seen.are_doubted() || !stored.hints.is_empty() && !seen.are_sure()) {
            return Err(Wait::Record);
        }
        let mut hints = stored.hints.iter().filter(|hint| hint.chat != chat);
        let unmet = hints.find(|hint| !self.is_met(cx, device, **hint, stored.seq));
        unmet.map_or(Ok(()), |&target| Err(Wait::Hint { device, target }))
    }

    /// Wakes the chains whose hints into `other` are met, now that it has advanced.
    pub fn wake_met_hints(&mut self, cx: &Ctx, other: ChatId) {
        for (waiter, device, target) in self.holds.hinted_to(other) {
            let own_seq = self.holds.get(waiter).map_or(u64::MAX, |hold| hold.seq);
            if self.is_met(cx, device, target, own_seq) {
                self.holds.wake(waiter);
            } else {
                self.shared.watchers.watch(self.chat, Topic::Advanced(other));
            }
        }
    }

    /// Whether `device`'s entry at `target`, and all that precedes it, has been shown or never will
    /// be as a new message. The hint is that of its entry here at `own_seq`.
    fn is_met(&mut self, cx: &Ctx, device: DeviceId, target: Target, own_seq: u64) -> bool {
        let other = self.others.look_at(cx, target.chat);
        if other.chains.has_accepted(&cx.db, device, target) {
            return true;
        }
        // What was read of a log that has forked says nothing of that `seq`.
        if !(self.shared.listing.has_heard() && other.log.checkpoints.are_sure()) {
            return false;
        }
        if self.is_lost(cx, device, target) {
            return self.has_shown_all_before(cx, device, target.rank);
        }
        self.is_passed(cx, device, target) && self.is_confirmed(cx, target, own_seq)
    }

    fn is_lost(&mut self, cx: &Ctx, device: DeviceId, target: Target) -> bool {
        let log = self.others.look_at(cx, target.chat).log;
        self.shared.is_void_hint(device, target, log.head)
    }

    /// Whether reading has gone past `target`, in the log as this device knows it.
    fn is_passed(&mut self, cx: &Ctx, device: DeviceId, target: Target) -> bool {
        let (Target { chat, seq, .. }, other) = (target, self.others.look_at(cx, target.chat));
        let chain = other.chains.get(&cx.db, device, Lane::Live);
        other.log.is_old(seq)
            || chain.seq > seq
            || chain.seq == seq && !target.differs_from(&chain.tip.hash)
            || other.log.has_read(seq)
                && !other.holds.contains(Waiter::Roster(chat))
                && !other.roster.could_read(&cx.me().account, seq)
    }

    /// Whether the store has spoken of the target's log since the entry at `own_seq` was saved. One
    /// shard can go back while pushes from the others go on, so nothing earlier rules out a fork.
    fn is_confirmed(&mut self, cx: &Ctx, target: Target, own_seq: u64) -> bool {
        let is_from_0_2_0 = (target.entry, target.rank) == Default::default();
        let own = (self.log.rewinds, own_seq);
        // A listing does not have the log of a muted conversation checked.
        let is_listed = self.others.look_at(cx, target.chat).log.muted_head == 0;
        is_from_0_2_0 && self.shared.listing.is_complete()
            || is_listed && self.log.confirmed_to_all >= own
            || self.log.confirmed.get(&target.chat) >= Some(&own)
    }

    /// Whether nothing of `device` is left elsewhere that may come before its entry here. A message
    /// that is lost may have stood for earlier ones in any conversation. Later ones wait for this one,
    /// or for a lost one of at least its `rank`.
    fn has_shown_all_before(&mut self, cx: &Ctx, device: DeviceId, rank: u64) -> bool {
        if !self.shared.listing.is_complete() || self.others.are_reading() {
            return false;
        }
        let waits = self.others.waits_of(device);
        waits.values().all(|mut wait| {
            for _ in 0..waits.len() {
                let &Wait::Hint { target, .. } = wait else { break };
                let is_end = target.chat == self.chat
                    || self.is_lost(cx, device, target) && target.rank >= rank;
                match waits.get(&target.chat) {
                    _ if is_end => return true,
                    Some(next) => wait = next,
                    None => break,
                }
            }
            false
        })
    }

    /// Asks the store about a hint's target, unless ordinary reading may yet meet the hint.
    pub(super) fn probe_hint(
        &mut self,
        cx: &mut Ctx,
        waiter: ChainId,
        target: Target,
        own_seq: u64,
    ) -> Attempt {
        if target.entry == LogHash::default()
            && let Some(mut first) = waiter.parked(&cx.db, 0, 1).pop()
            && self.begins_a_cycle(cx, &first.stored, target)
        {
            first.stored.hints.retain(|hint| *hint != target);
            cx.db.put(waiter.parked_key(first.stored.entry.n), &first);
            self.holds.wake(Waiter::Chain(waiter));
        }
        let (Target { chat, seq, .. }, are_reading) = (target, self.others.are_reading());
        let needs_word =
            self.is_passed(cx, waiter.device, target) && !self.is_confirmed(cx, target, own_seq);
        let other = self.others.look_at(cx, chat);
        // The target may well be here, and itself wait for what is being read or is on its way.
        let hold = other.holds.get(Waiter::Chain(ChainId::live(chat, waiter.device)));
        if !needs_word && hold.is_some_and(|it| are_reading || it.keeps_turn() && it.seq <= seq) {
            self.shared.watchers.watch(self.chat, Topic::AllRead);
            return Attempt::NotYet;
        }
        if needs_word || other.log.head < seq {
            let reach = (self.log.rewinds, self.log.head.max(own_seq));
            calls::call(
                cx,
                other.log,
                Purpose::HintedHead { waiter, target, reach },
                Request::Open(chat),
            );
        } else if other.log.has_read(seq) {
            let read = Read { after: seq.saturating_sub(1), ..newest(chat, seq) };
            calls::call(
                cx,
                other.log,
                Purpose::HintedEntry { waiter, target },
                Request::Read(read),
            );
        } else {
            return Attempt::NotYet;
        }
        Attempt::Asked
    }

    /// Whether the held entry `own` is the earliest of several that wait for each other. A
    /// hint with no hash, to a place that was lost and used again, can name a later message.
    fn begins_a_cycle(&mut self, cx: &Ctx, own: &Stored, mut target: Target) -> bool {
        let first_parked = |id: ChainId| id.parked(&cx.db, 0, 1).pop().map(|it| it.stored);
        let mut visited = BTreeSet::new();
        while target.chat != self.chat && visited.insert(target.chat) {
            let id = ChainId::live(target.chat, own.entry.device);
            let hold = self.others.look_at(cx, target.chat).holds.get(Waiter::Chain(id));
            let is_later = |it: Stored| it.seq <= target.seq && it.at_ms >= own.at_ms;
            match hold.map(|hold| hold.wait) {
                Some(Wait::Hint { target: next, .. }) if first_parked(id).is_some_and(is_later) => {
                    target = next
                }
                _ => return false,
            }
        }
        target.chat == self.chat && target.seq >= own.seq
    }

    /// A hint of `waiter` to `target` here is void if that is beyond all that this account may read.
    /// Says whether the store has answered.
    pub fn on_hinted_head(
        &mut self,
        waiter: ChainId,
        target: Target,
        reach: Reach,
        answer: Result<Answer, Lost>,
    ) -> bool {
        let head = match &answer {
            Ok(Answer::Chat(state)) => state.head,
            _ if calls::is_absent(&answer) => 0,
            _ => return false,
        };
        self.raise_head(head);
        if head < target.seq {
            self.shared.void_hint(waiter.device, target, target.seq);
        }
        self.shared.mail.push_back(Mail::Confirmed { chat: waiter.chat, other: self.chat, reach });
        true
    }

    /// It is void too if another entry has that place, or the store has lost and skipped it, or a bar
    /// has kept it from this account.
    /// Says whether the store has answered.
    pub fn on_hinted_entry(
        &mut self,
        cx: &mut Ctx,
        device: DeviceId,
        target: Target,
        answer: Result<Answer, Lost>,
    ) -> bool {
        let Ok(Answer::Page(page)) = answer else { return calls::denial(&answer).is_some() };
        let may_be_skipped = target.seq.max(LEAST_SKIP) < page.head;
        let may_be_hidden = self.members.roster.may_have_been_barred(target.seq);
        let is_lost = page.entries.is_empty() && (may_be_skipped || may_be_hidden);
        let is_another = |it: &Stored| {
            it.seq == target.seq
                && (it.entry.device != device || target.differs_from(&it.entry.hash()))
        };
        if is_lost || page.entries.iter().any(is_another) {
            self.shared.void_hint(device, target, u64::MAX);
        }
        self.take_in(cx, page.entries);
        self.raise_head(page.head);
        true
    }
}
