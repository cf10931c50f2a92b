//! The calls on the active connection, each of which ends exactly once.

use std::collections::{BTreeMap, VecDeque};
use std::mem;

use lanternpost_wire::limits::{CALL_ID_WINDOW, MAX_CALLS_IN_FLIGHT};
use lanternpost_wire::{Call, Failure, Request};

/// Left free in the node's windows, for the session's own pings.
const HEADROOM: usize = 64;

/// Why a call got no successful answer.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Lost {
    /// It never left the device.
    NotSent,
    /// The connection ended first. The call may have arrived.
    Link,
    /// The node said so.
    Failed(Failure),
}

impl Lost {
    /// How long the node asked the device to wait.
    pub(crate) fn retry_ms(&self) -> u64 {
        match self {
            Self::Failed(Failure::Unavailable { retry_ms, .. }) => (*retry_ms).into(),
            _ => 0,
        }
    }

    /// Whether the call may have taken effect, or yet may.
    pub(crate) fn is_uncertain(&self) -> bool {
        matches!(self, Self::Link | Self::Failed(Failure::Unknown))
    }
}

pub(super) struct Calls<T> {
    last_id: u64,
    /// By id: what each call was for, and when it left.
    sent: BTreeMap<u64, (T, u64)>,
    /// Waiting for room in the node's windows.
    queued: VecDeque<(T, Request)>,
}

impl<T> Calls<T> {
    pub(super) fn new() -> Self {
        Self { last_id: 0, sent: BTreeMap::new(), queued: VecDeque::new() }
    }

    pub(super) fn push(&mut self, tag: T, request: Request) {
        self.queued.push_back((tag, request));
    }

    /// The next queued call, if the node has room for it.
    pub(super) fn release(&mut self, now_ms: u64) -> Option<Call> {
        let span = self.sent.keys().next().map_or(0, |oldest| self.last_id - oldest);
        if self.sent.len() + HEADROOM >= MAX_CALLS_IN_FLIGHT
            || span + HEADROOM as u64 >= CALL_ID_WINDOW
        {
            return None;
        }
        let (tag, request) = self.queued.pop_front()?;
        let call = self.untracked(request);
        self.sent.insert(call.id, (tag, now_ms));
        Some(call)
    }

    /// A call whose answer no one waits for.
    pub(super) fn untracked(&mut self, request: Request) -> Call {
        self.last_id += 1;
        Call { id: self.last_id, request }
    }

    /// `None` for a repeated answer.
    pub(super) fn answered(&mut self, id: u64) -> Option<T> {
        self.sent.remove(&id).map(|(tag, ..)| tag)
    }

    /// When the longest-waiting call left.
    pub(super) fn oldest_ms(&self) -> Option<u64> {
        self.sent.values().next().map(|(_, sent_ms)| *sent_ms)
    }

    /// Ends every call, oldest first.
    pub(super) fn abandon(&mut self) -> impl Iterator<Item = (T, Lost)> + use<T> {
        let sent = mem::take(&mut self.sent).into_values().map(|(tag, ..)| (tag, Lost::Link));
        sent.chain(mem::take(&mut self.queued).into_iter().map(|(tag, _)| (tag, Lost::NotSent)))
    }
}
