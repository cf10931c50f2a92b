//! Finding the messages that this device sent and has forgotten, before it sends more (D5, D9).
//!
//! If the home may lack some, a message waits until each conversation that is behind has been read,
//! or the store has named the device's latest message there. Only a backlog that hides a forgotten
//! message has to be read first. No length of waiting stands in for a shard's answer.
//!
//! Any home first makes sure that the store has not lost the messages that it remembers, since a hint
//! to a lost one orders nothing. There it does not insist on a shard that is out of reach.

use std::collections::BTreeMap;

use lanternpost_wire::{Answer, ChatId, Position, Request};

use crate::calls::{Lane, Tag};
use crate::chat::calls;
use crate::chat::common::facts;
use crate::chat::common::timing::{Alarm, Retry};
use crate::chat::schedule::Scheduler;
use crate::{Ctx, Lost};

/// A backlog that is this short has so long to be read, which saves asking about it.
const SHORT_ENTRIES: u64 = 1024;
const SHORT_MS: u64 = 100;
const MAX_RETRY_MS: u64 = 2_000;

#[derive(Default)]
pub struct FindOwnSends {
    /// Whether messages wait for a backlog to be read.
    pub needs_backlog: bool,
    lookups: BTreeMap<ChatId, LatestSend>,
    /// The device's count of losses when those began.
    losses: u64,
    /// Whether the remembered messages have been compared with the store.
    has_compared: bool,
}

/// Where this device's latest message in one conversation is.
#[derive(Default)]
struct LatestSend {
    is_asking: bool,
    retry: Retry,
    /// Its `seq`, which is 0 if the device has read that message.
    answer: Option<u64>,
}

impl FindOwnSends {
    /// Says whether messages may be sealed. The device has been connected since `online_ms`.
    pub fn step(
        &mut self,
        cx: &mut Ctx,
        scheduler: &mut Scheduler,
        alarm: &mut Alarm,
        online_ms: u64,
    ) -> bool {
        self.needs_backlog = false;
        if std::mem::replace(&mut self.losses, cx.sender_sessions.losses)
            != cx.sender_sessions.losses
        {
            self.lookups.clear();
        }
        if scheduler.load().messages == 0 || !cx.online() {
            return false;
        }
        let is_alone = cx.begin_sender_session() && cx.end_earlier_sender_sessions();
        self.has_compared = self.has_compared || self.compare(cx, scheduler, alarm);
        if is_alone
            && self.has_compared
            && cx.sender_sessions.may_have_forgotten()
            && self.has_found_all(cx, scheduler, alarm, online_ms + SHORT_MS)
        {
            cx.sender_sessions.found_all();
            self.lookups.clear();
        }
        let may_send = self.has_compared && cx.sender_sessions.allow_sending();
        if may_send {
            cx.sender_sessions.begin_sending();
        }
        may_send || facts::plays_thief(cx)
    }

    /// Says whether each conversation with a remembered message is known to stand, has been rewound,
    /// or is out of reach.
    fn compare(&mut self, cx: &mut Ctx, scheduler: &mut Scheduler, alarm: &mut Alarm) -> bool {
        let sent = scheduler.shared.last_sent.positions(&cx.db);
        if !sent.is_empty() && !scheduler.shared.listing.has_heard() {
            return false;
        }
        // The vault is written first, so a cache that has the latest message has them all.
        let is_cache_old = sent.last().is_some_and(|&at| !has_read(cx, scheduler, at));
        let mut is_done = true;
        for at @ Position { chat, seq } in sent {
            if scheduler.if_loaded(chat).is_some_and(|it| it.awaits_check()) {
                is_done = false;
                // A doubt would stop this conversation's sends for as long as the store can't say.
                if !scheduler.get(&cx.db, chat).check.is_under_way() {
                    scheduler.update(cx, chat, |_, it, _| it.check.is_awaited = true);
                }
            } else if is_cache_old && !has_read(cx, scheduler, at) {
                match self.lookups.get(&chat).map(|it| (it.answer, it.retry.tries)) {
                    Some((Some(found), _)) if found < seq => {
                        is_done = false;
                        scheduler.update(cx, chat, |_, it, _| {
                            (it.log.wants_rewind, it.log.has_lost_own) = (true, true)
                        });
                    }
                    None | Some((None, 0)) => {
                        is_done = false;
                        self.ask(cx, scheduler, alarm, chat);
                    }
                    Some(_) => {}
                }
            }
        }
        is_done
    }

    /// Until `ask_ms`, a short backlog is read and not asked about.
    fn has_found_all(
        &mut self,
        cx: &mut Ctx,
        scheduler: &mut Scheduler,
        alarm: &mut Alarm,
        ask_ms: u64,
    ) -> bool {
        let behind = scheduler.active().filter(|(_, work)| work.load.behind > 0);
        let behind: Vec<_> = behind.map(|(it, work)| (it.chat, work.backlog)).collect();
        let unread = behind.iter().map(|(_, backlog)| *backlog).fold(0, u64::saturating_add);
        let (mut unanswered, mut has_forgotten) = (Vec::new(), false);
        for (chat, _) in behind {
            match self.lookups.get(&chat).and_then(|lookup| lookup.answer) {
                Some(seq) => has_forgotten |= !is_remembered(cx, scheduler, chat, seq),
                None => unanswered.push(chat),
            }
        }
        let reads_on =
            !unanswered.is_empty() && unread <= SHORT_ENTRIES && !alarm.is_due(cx, ask_ms);
        self.needs_backlog = reads_on || has_forgotten;
        if !reads_on {
            unanswered.iter().for_each(|&chat| self.ask(cx, scheduler, alarm, chat));
        }
        scheduler.shared.listing.is_complete() && unanswered.is_empty() && !has_forgotten
    }

    fn ask(&mut self, cx: &mut Ctx, scheduler: &mut Scheduler, alarm: &mut Alarm, chat: ChatId) {
        let lookup = self.lookups.entry(chat).or_default();
        if !lookup.is_asking && alarm.is_due(cx, lookup.retry.due_ms) {
            lookup.is_asking = true;
            let device = cx.me().device;
            let own = scheduler.update(cx, chat, |cx, it, _| {
                // The backlog may be slow to show whether the log has forked.
                if !it.log.checkpoints.are_sure() {
                    it.log.checkpoints.doubt();
                }
                it.chains.get(&cx.db, device, Lane::Live)
            });
            let after_n = if own.anchor.is_some() { 0 } else { own.tip.n };
            cx.request(
                Tag::LatestSend { chat, losses: self.losses },
                Request::Proof { chat, device, after_n, until: None },
            );
        }
    }

    pub fn on_answer(
        &mut self,
        cx: &mut Ctx,
        chat: ChatId,
        losses: u64,
        answer: Result<Answer, Lost>,
    ) {
        let Some(lookup) = self.lookups.get_mut(&chat).filter(|_| losses == self.losses) else {
            return;
        };
        lookup.is_asking = false;
        lookup.answer = Some(match &answer {
            Ok(Answer::Proof(proof)) => proof.cut.as_ref().map_or(0, |message| message.seq),
            _ if calls::denial(&answer).is_some() => 0,
            _ => return lookup.retry.back_off(cx, 1, MAX_RETRY_MS),
        });
    }
}

/// Whether the cache has this device's chain as far as `at`.
fn has_read(cx: &Ctx, scheduler: &mut Scheduler, at: Position) -> bool {
    scheduler.own_chain_end(cx, at.chat) >= at.seq
}

/// Whether the message at `seq` is among the latest sends.
fn is_remembered(cx: &Ctx, scheduler: &mut Scheduler, chat: ChatId, seq: u64) -> bool {
    let latest = scheduler.shared.last_sent.latest(&cx.db, chat).unwrap_or(0);
    let log = &scheduler.get(&cx.db, chat).log;
    // In a log that has forked, what is remembered may be lost.
    !log.checkpoints.are_doubted() && seq <= latest
}
