//! The receipts and typing of light devices, at the pace of the app's. See `journal/decisions/receipts-and-typing.md`.
//!
//! Every device tells of each delivery. The first of an account's devices to get a message also opens its
//! conversation, and tells a moment later that it is read. A sender opens the conversation and types.

use std::sync::atomic::Ordering::Relaxed;

use lanternpost_client::cipher::Channel;
use lanternpost_client::statement::{Anchor, Statement};
use lanternpost_wire::{
    Answer, DELIVERY_RECEIPT_GAP_MS, Failure, MAX_SIGNAL_MEMBERS, MAX_SIGNALS, MessageId,
    READ_RECEIPT_GAP_MS, Request, Signal, TYPING_GAP_MS,
};

use super::signal_state::Owed;
use super::visit::{Purpose, Visit};
use crate::{ChatNo, MessageNo, Micros};

/// A person types five characters a second. A longer text than this was pasted.
const TYPED_BYTES_PER_S: u32 = 5;
const MAX_TYPED_BYTES: u32 = 300;
/// A device learns of a send only when it is due. So its typing follows it, in packets of its own.
const TYPING_STEP_US: Micros = 200_000;

impl Visit<'_> {
    fn has_signals(&self, chat: ChatNo) -> bool {
        let members = self.stage.schedule.chats[chat as usize].users.len();
        self.commons.signals.get().is_some() && members <= MAX_SIGNAL_MEMBERS
    }

    pub fn type_out(&mut self, message: MessageNo) {
        let planned = self.stage.schedule.messages[message as usize];
        if self.has_signals(planned.chat) {
            let typed_ms = planned.bytes.min(MAX_TYPED_BYTES) * 1_000 / TYPED_BYTES_PER_S;
            let owed = self.device.signals.get_or_insert_default();
            owed.typing.extend((0..=u64::from(typed_ms) / TYPING_GAP_MS).map(|_| planned.chat));
            owed.open(planned.chat);
        }
    }

    /// Makes the calls that are due.
    pub fn signal(&mut self) {
        let Some(counts) = self.commons.signals.get() else { return self.inbox.delivered.clear() };
        let (mut owed, now_us) =
            (self.device.signals.take().unwrap_or_default(), self.stage.clock.now_us());
        for (chat, seq) in std::mem::take(&mut self.inbox.delivered) {
            if self.has_signals(chat) {
                owed.receipts.entry((chat, false)).or_insert(now_us);
                let user = self.device.log.user;
                let mut part = counts.read[user as usize % counts.read.len()].lock();
                let read = part.entry((user, chat)).or_default();
                if seq > std::mem::replace(read, seq.max(*read)) {
                    owed.receipts
                        .entry((chat, true))
                        .or_insert(now_us + READ_RECEIPT_GAP_MS as Micros * 1_000);
                    owed.open(chat);
                }
            }
        }
        if self.may_call(Purpose::WatchSignals)
            && let Some(chat) = owed.unwatched.pop()
        {
            counts.watches.fetch_add(1, Relaxed);
            self.call(Purpose::WatchSignals, Request::WatchSignals(self.stage.chat(chat)));
        }
        if self.may_call(Purpose::Signals) {
            let signals = self.due_signals(&mut owed);
            if let Some(first) = signals.first() {
                let count = if first.is_receipt { &counts.receipts } else { &counts.typing };
                count.fetch_add(signals.len() as u64, Relaxed);
                self.call(Purpose::Signals, Request::Signals(signals));
            }
        }
        self.device.signals = Some(owed);
    }

    fn due_signals(&mut self, owed: &mut Owed) -> Vec<Signal> {
        let now_us = self.stage.clock.now_us();
        let due_us = owed.receipts.iter().map(|(&(_, is_read), &ready_us)| {
            let gap_ms = if is_read { READ_RECEIPT_GAP_MS } else { DELIVERY_RECEIPT_GAP_MS };
            owed.receipts_sent_us.map_or(ready_us, |us| ready_us.max(us + gap_ms as Micros * 1_000))
        });
        if due_us.min().is_some_and(|at_us| self.is_due(at_us)) {
            let ready = owed.receipts.extract_if(.., |_, ready_us| *ready_us <= now_us);
            let mut chats = Vec::from_iter(ready.take(MAX_SIGNALS).map(|((chat, _), _)| chat));
            chats.dedup();
            let receipt = |seq| {
                let delivered = Anchor { seq, id: MessageId([0; 16]) };
                Statement::Receipt { first: 1, delivered, read: None }
            };
            return chats.into_iter().filter_map(|chat| self.seal(chat, receipt)).collect();
        }
        let Some(chat) = owed.typing.pop_if(|_| self.is_due(owed.typing_us)) else {
            return Vec::new();
        };
        owed.typing_us = now_us + TYPING_STEP_US;
        Vec::from_iter(self.seal(chat, |after| Statement::Typing { after, is_typing: true }))
    }

    fn seal(&mut self, chat: ChatNo, at: impl Fn(u64) -> Statement) -> Option<Signal> {
        let log = self.device.known.log(chat);
        let generation = log.generation.as_ref()?;
        let channel = Channel { chat: self.stage.chat(chat), generation: generation.number };
        let author = (self.me.account, &self.me.devices[self.device.nth]);
        Some(at(log.end.seq).seal((channel, &generation.key), author, &mut rand::rng()))
    }

    pub fn count_heard(&self, signals: usize) {
        self.commons.signals.get().inspect(|it| _ = it.heard.fetch_add(signals as u64, Relaxed));
    }

    pub fn on_signals_answer(&self, result: Result<Answer, Failure>) {
        let shed = match result {
            Ok(Answer::Signals(all)) => return self.count_heard(all.len()),
            Ok(Answer::Shed(chats)) => chats.len() as u64,
            _ => 1,
        };
        self.commons.signals.get().inspect(|it| _ = it.shed.fetch_add(shed, Relaxed));
    }
}
