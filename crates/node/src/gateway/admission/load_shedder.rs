//! Refuses calls beside their sockets, before their signatures have cost anything.
//!
//! While sockets are read late, it refuses contacts' journals, which no queue holds back. It refuses messages
//! for that only if they are most of what comes, or else if the window is full. Senders who have been refused
//! go before new ones.

use lanternpost_wire::{Failure, Outage};

use super::PERIOD_MS;
use crate::gateway::Parsed;

/// How long a call may wait to be read. As in CoDel, only longer waits that last a period count.
const TARGET_MS: u64 = 100;
/// An overload ends once no call has been refused for this long.
const MEMORY_MS: u64 = 1_000;
/// Refused devices are told to come back this far apart, after a period at least and this at most.
const RETURN_GAP_MS: u64 = 2;
const LATEST_RETURN_MS: u64 = 4_000;
/// The most refusals that count for a sender.
pub(super) const MOST_SENIORITY: u8 = 4;

/// The part of a gateway's scheduler that runs with each set of sockets.
#[derive(Debug, Default)]
pub struct LoadShedder {
    late_since_ms: Option<u64>,
    /// When a call was last refused, in the present overload.
    refused_ms: Option<u64>,
    /// For messages, and for journals.
    spacings: [Spacing; 2],
    /// How many more messages than other calls have come lately. It halves each period.
    messages_ahead: i64,
    halved_ms: u64,
}

/// How often a connection's messages have been refused since one was taken. Coming back early earns nothing.
#[derive(Clone, Copy, Debug, Default)]
pub struct Seniority {
    refusals: u8,
    return_at_ms: u64,
}

/// A device waits until those refused before it have come back, so waits shrink as the crowd does.
#[derive(Debug, Default)]
pub(crate) struct Spacing {
    /// When the device that was last refused is to come back.
    return_at_ms: u64,
}

impl Spacing {
    pub fn next_wait_ms(&mut self, now_ms: u64) -> u64 {
        self.return_at_ms = (self.return_at_ms + RETURN_GAP_MS)
            .clamp(now_ms + PERIOD_MS, now_ms + LATEST_RETURN_MS);
        self.return_at_ms - now_ms
    }
}

/// The shedder's verdict on the calls that are read from one connection at one time.
#[derive(Debug)]
pub struct Visit<'a> {
    load_shedder: &'a mut LoadShedder,
    now_ms: u64,
    is_late: bool,
    /// The seniority that a sender needs.
    excess: u8,
    /// Whether this one has it, once that has been judged.
    is_let_in: Option<bool>,
    retries_ms: [Option<u64>; 2],
}

impl LoadShedder {
    /// For calls that have waited this long to be read, at a node with this [excess](crate::Worker::excess).
    pub fn visit(&mut self, now_ms: u64, waited_ms: u64, mut excess: u8) -> Visit<'_> {
        if now_ms >= self.halved_ms + PERIOD_MS {
            self.messages_ahead /= 1 << ((now_ms - self.halved_ms) / PERIOD_MS).min(62);
            self.halved_ms = now_ms;
        }
        self.refused_ms.take_if(|last_ms| now_ms >= *last_ms + MEMORY_MS);
        self.late_since_ms = self.late_since_ms.or(Some(now_ms)).filter(|_| waited_ms > TARGET_MS);
        let stands = |since_ms| now_ms >= since_ms + PERIOD_MS || self.refused_ms.is_some();
        let is_late = self.late_since_ms.is_some_and(stands);
        if is_late && self.messages_ahead >= 0 {
            excess = excess.max((waited_ms / TARGET_MS).try_into().unwrap_or(u8::MAX));
        }
        Visit {
            load_shedder: self,
            now_ms,
            is_late,
            excess,
            is_let_in: None,
            retries_ms: [None; 2],
        }
    }
}

impl Visit<'_> {
    /// The answer to give at once, if the call is refused. Nothing that a removal needs is.
    pub fn refusal(&mut self, call: &Parsed, sender: &mut Seniority) -> Option<Failure> {
        let retry_ms = match call.is_message() {
            true => self.put_off_message(sender),
            false => self.put_off_other(call.is_journal()),
        };
        Some(Failure::Unavailable { why: Outage::Overloaded, retry_ms: retry_ms? as u32 })
    }

    pub(super) fn put_off_message(&mut self, sender: &mut Seniority) -> Option<u64> {
        self.load_shedder.messages_ahead += 1;
        let has_waited = self.now_ms >= sender.return_at_ms;
        let seniority = if has_waited { sender.refusals } else { 0 };
        if *self.is_let_in.get_or_insert(seniority >= self.excess) {
            *sender = Seniority::default();
            return None;
        }
        let retry_ms = self.retry_ms(0);
        if has_waited {
            let refusals = MOST_SENIORITY.min(seniority + 1);
            *sender = Seniority { refusals, return_at_ms: self.now_ms + retry_ms };
        }
        Some(retry_ms)
    }

    pub(super) fn put_off_other(&mut self, is_journal: bool) -> Option<u64> {
        self.load_shedder.messages_ahead -= 1;
        (is_journal && self.is_late).then(|| self.retry_ms(1))
    }

    fn retry_ms(&mut self, kind: usize) -> u64 {
        let Self { load_shedder, now_ms, retries_ms, .. } = self;
        load_shedder.refused_ms = Some(*now_ms);
        *retries_ms[kind].get_or_insert_with(|| load_shedder.spacings[kind].next_wait_ms(*now_ms))
    }
}
