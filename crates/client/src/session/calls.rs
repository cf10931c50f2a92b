//! The calls on the active connection, each of which ends exactly once.

use std::collections::{BTreeMap, VecDeque};
use std::mem;

use lanternpost_wire::limits::{CALL_ID_WINDOW, MAX_CALLS_IN_FLIGHT};
use lanternpost_wire::{Call, Failure, LogHash, Request};

/// Left free in the node's windows, for the session's own pings.
const HEADROOM: usize = 64;
/// Distance alone can make an answer take this long.
const PROMPT_MS: u64 = 250;
const LONGEST_REST_MS: u64 = 4_000;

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

/// A change that waits for the ledger is asked after this often.
const UNWRITTEN_RETRY_MS: u64 = 500;

impl Lost {
    /// How long the node asked the device to wait.
    pub(crate) fn retry_ms(&self) -> u64 {
        match self {
            Self::Failed(Failure::Unavailable { retry_ms, .. }) => (*retry_ms).into(),
            Self::Failed(Failure::Unwritten(_)) => UNWRITTEN_RETRY_MS,
            _ => 0,
        }
    }

    /// Whether the call may have taken effect, or yet may.
    pub(crate) fn is_uncertain(&self) -> bool {
        matches!(self, Self::Link) || matches!(self, Self::Failed(it) if it.is_uncertain())
    }
}

pub(super) struct Calls<T> {
    last_id: u64,
    /// By id: what each call was for, and when it left.
    sent: BTreeMap<u64, (T, u64)>,
    /// The same for those that the node has said wait for their turn, and when it did.
    in_line: BTreeMap<u64, (T, u64)>,
    /// About how long the last few answers took.
    pub(super) lag_ms: u64,
    /// When the last of them came.
    pub(super) lag_noted_ms: u64,
    /// As [`Call::last_push`].
    pub(super) last_push: Option<LogHash>,
    /// Waiting for room in the node's windows.
    queued: VecDeque<(T, Request)>,
}

impl<T> Calls<T> {
    pub(super) fn new() -> Self {
        Self {
            last_id: 0,
            sent: BTreeMap::new(),
            in_line: BTreeMap::new(),
            lag_ms: 0,
            lag_noted_ms: 0,
            last_push: None,
            queued: VecDeque::new(),
        }
    }

    pub(super) fn push(&mut self, tag: T, request: Request) {
        self.queued.push_back((tag, request));
    }

    /// The next queued call that `may_leave`, if the node has room for it.
    pub(super) fn release(
        &mut self,
        now_ms: u64,
        mut may_leave: impl FnMut(&Request) -> bool,
    ) -> Option<Call> {
        let span = self.sent.keys().next().map_or(0, |oldest| self.last_id - oldest);
        if self.sent.len() + HEADROOM >= MAX_CALLS_IN_FLIGHT
            || span + HEADROOM as u64 >= CALL_ID_WINDOW
        {
            return None;
        }
        let at = self.queued.iter().position(|(_, request)| may_leave(request))?;
        let (tag, request) = self.queued.remove(at)?;
        let call = Call { last_push: self.last_push, ..self.untracked(request) };
        self.sent.insert(call.id, (tag, now_ms));
        Some(call)
    }

    /// A call whose answer no one waits for.
    pub(super) fn untracked(&mut self, request: Request) -> Call {
        self.last_id += 1;
        Call::new(self.last_id, request)
    }

    /// `None` for a repeated answer. One that `was_held` for a shard to find a leader says nothing of its node's load.
    pub(super) fn answered(&mut self, id: u64, now_ms: u64, was_held: bool) -> Option<T> {
        let Some((tag, sent_ms)) = self.sent.remove(&id) else {
            return self.in_line.remove(&id).map(|(tag, _)| tag);
        };
        if !was_held {
            self.lag_ms = (self.lag_ms + now_ms - sent_ms) / 2;
            self.lag_noted_ms = now_ms;
        }
        Some(tag)
    }

    /// A node that answers slowly is short of time, so the slower it is, the less often it is asked again.
    pub(super) fn rest_ms(&self) -> u64 {
        (3 * self.lag_ms.saturating_sub(PROMPT_MS)).min(LONGEST_REST_MS)
    }

    /// The call waits for its turn at the node, so its being late says nothing of the link.
    pub(super) fn put_in_line(&mut self, id: u64, now_ms: u64) {
        self.in_line.extend(self.sent.remove(&id).map(|(tag, _)| (id, (tag, now_ms))));
    }

    /// Since when a call has waited for its turn.
    pub(super) fn in_line_ms(&self) -> Option<u64> {
        self.in_line.values().next().map(|(_, since_ms)| *since_ms)
    }

    pub(super) fn is_idle(&self) -> bool {
        self.sent.is_empty() && self.in_line.is_empty() && self.queued.is_empty()
    }

    /// When the longest-waiting call left.
    pub(super) fn oldest_ms(&self) -> Option<u64> {
        self.sent.values().next().map(|(_, sent_ms)| *sent_ms)
    }

    /// Ends every call, oldest first.
    pub(super) fn abandon(&mut self) -> impl Iterator<Item = (T, Lost)> + use<T> {
        self.sent.append(&mut self.in_line);
        let sent = mem::take(&mut self.sent).into_values().map(|(tag, ..)| (tag, Lost::Link));
        sent.chain(mem::take(&mut self.queued).into_iter().map(|(tag, _)| (tag, Lost::NotSent)))
    }
}
