//! Refuses calls beside their sockets, before their signatures have cost anything.

use lanternpost_wire::{Failure, Outage};

use super::PERIOD_MS;
use crate::gateway::Parsed;

/// How long a call may wait to be read. As in CoDel, only longer waits that last a period count.
const TARGET_MS: u64 = 100;
/// An overload ends once no message has been refused for this long.
const MEMORY_MS: u64 = 1_000;
/// Refused devices are told to come back this far apart, after a period at least and this at most.
const RETURN_GAP_MS: u64 = 2;
const LATEST_RETURN_MS: u64 = 4_000;

/// The part of a gateway's scheduler that runs with each set of sockets.
#[derive(Debug, Default)]
pub struct LoadShedder {
    late_since_ms: Option<u64>,
    /// When a message was last refused, in the present overload.
    refused_ms: Option<u64>,
    spacing: Spacing,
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

/// The load_shedder's verdict on the calls that are read from one connection at one time.
#[derive(Debug)]
pub struct Visit<'a> {
    load_shedder: &'a mut LoadShedder,
    now_ms: u64,
    is_shut: bool,
    retry_ms: Option<u64>,
}

impl LoadShedder {
    /// For calls that have waited this long to be read, at a node that [is full](crate::Worker::is_full) or not.
    pub fn visit(&mut self, now_ms: u64, waited_ms: u64, is_full: bool) -> Visit<'_> {
        self.refused_ms.take_if(|last_ms| now_ms >= *last_ms + MEMORY_MS);
        self.late_since_ms = self.late_since_ms.or(Some(now_ms)).filter(|_| waited_ms > TARGET_MS);
        let stands = |since_ms| now_ms >= since_ms + PERIOD_MS || self.refused_ms.is_some();
        let is_shut = is_full || self.late_since_ms.is_some_and(stands);
        Visit { load_shedder: self, now_ms, is_shut, retry_ms: None }
    }
}

impl Visit<'_> {
    /// The answer to give at once, if the call is refused. Nothing that a removal needs is.
    pub fn refusal(&mut self, call: &Parsed) -> Option<Failure> {
        let retry_ms = call.is_message().then(|| self.put_off_message())?? as u32;
        Some(Failure::Unavailable { why: Outage::Overloaded, retry_ms })
    }

    pub(super) fn put_off_message(&mut self) -> Option<u64> {
        let (load_shedder, now_ms) = (&mut *self.load_shedder, self.now_ms);
        if self.is_shut && self.retry_ms.is_none() {
            load_shedder.refused_ms = Some(now_ms);
            self.retry_ms = Some(load_shedder.spacing.next_wait_ms(now_ms));
        }
        self.retry_ms
    }
}
