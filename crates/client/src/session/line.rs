//! Sizes the reads of a backlog, and of a group's facts, to the line, so that other answers don't wait long.

use std::collections::BTreeMap;

use lanternpost_wire::{Answer, Call, ChangesSince, End, Failure, Filter, Page, Read, Request};

/// What a new link may have on its way. TCP needs several round trips to send this much anyway.
const FIRST_WINDOW_BYTES: u64 = 128 << 10;
/// The reads that a new link may have open. As many of the longest entries pass a slow line in time.
const FIRST_READS: usize = 3;
/// Less than this says nothing of a line's rate, and is never worth holding back.
const BURST_BYTES: u64 = 16 << 10;
/// A read that is answered this soon has not queued on the line.
const PROMPT_MS: u64 = 500;
/// A call that waits this long while other frames keep coming may be behind them.
const LATE_MS: u64 = 1_000;

/// What one link has shown of its speed.
pub(super) struct Line {
    /// What all open reads may ask for together: about a second of the line.
    window_bytes: u64,
    /// A page brings at least one entry, so on a slow line only their number bounds the reads.
    most_open: usize,
    received_bytes: u64,
    /// For each open read, when it left and what had been received by then.
    open: BTreeMap<u64, (u64, u64)>,
    /// The same for pages of groups' facts. Most are tiny, so they take no read's place.
    lists: BTreeMap<u64, (u64, u64)>,
    /// When a ping last left to find out whether answers queue on the line, and its id until it is answered.
    probe: (u64, Option<u64>),
}

impl Line {
    pub(super) fn new() -> Self {
        Self {
            window_bytes: FIRST_WINDOW_BYTES,
            most_open: FIRST_READS,
            received_bytes: 0,
            open: BTreeMap::new(),
            lists: BTreeMap::new(),
            probe: (0, None),
        }
    }

    /// Says of one call after another whether it may leave now.
    pub(super) fn room(&self) -> impl FnMut(&Request) -> bool + use<> {
        let mut places = self.open.len()..self.most_open;
        move |request| {
            !matches!(request, Request::Read(it) if catches_up(it)) || places.next().is_some()
        }
    }

    /// Limits each backlog that `calls` ask for to its share of the window.
    pub(super) fn fit(&mut self, now_ms: u64, calls: &mut [Call]) {
        let mut limits = Vec::new();
        for Call { id, request, .. } in calls {
            limits.push(match request {
                Request::ChangesSince { backlog: Some(backlog), .. } => &mut backlog.bytes,
                Request::Read(read) if catches_up(read) => read.bytes.get_or_insert(u32::MAX),
                Request::GroupFacts { bytes, .. } => {
                    *bytes = u32::try_from(self.window_bytes / 2).ok();
                    self.lists.insert(*id, (now_ms, self.received_bytes));
                    continue;
                }
                _ => continue,
            });
            self.open.insert(*id, (now_ms, self.received_bytes));
        }
        // A lone read leaves room for those that follow.
        let share_bytes = self.window_bytes / self.open.len().max(2) as u64;
        for bytes in limits {
            *bytes = share_bytes.min((*bytes).into()) as u32;
        }
    }

    /// Bytes keep coming, and a call has waited since `waiting_ms`. Says whether to [probe](Self::note_probe).
    pub(super) fn wants_probe(&self, now_ms: u64, waiting_ms: u64) -> bool {
        self.probe.1.is_none() && now_ms >= waiting_ms.max(self.probe.0 + LATE_MS) + LATE_MS
    }

    /// A ping has left. Unlike the call, it waits for nothing but the line.
    pub(super) fn note_probe(&mut self, now_ms: u64, id: u64) {
        self.probe = (now_ms, Some(id));
    }

    /// Bytes keep coming. Says whether answers queue behind them.
    pub(super) fn note_inflow(&mut self, now_ms: u64) -> bool {
        let is_backed_up = self.probe.1.is_some() && now_ms >= self.probe.0 + PROMPT_MS;
        if is_backed_up && self.received_bytes == 0 {
            self.window_bytes = BURST_BYTES;
        }
        is_backed_up
    }

    /// Takes an answer. `trickled_ms` is when the link last carried part of a frame that took long.
    pub(super) fn note(
        &mut self,
        now_ms: u64,
        (id, result): (u64, &Result<Answer, Failure>),
        trickled_ms: Option<u64>,
    ) {
        self.probe.1.take_if(|probe| *probe == id);
        if let (Some(asked), Ok(Answer::GroupFacts(page))) = (self.lists.remove(&id), result)
            && page.more
        {
            let bytes = lanternpost_wire::cbor::encoded_len(page) as u64;
            return self.note_page(now_ms, asked, bytes, trickled_ms);
        }
        let Some(asked) = self.open.remove(&id) else { return };
        self.most_open += usize::from(trickled_ms.is_none() || now_ms < asked.0 + PROMPT_MS);
        if let Ok(
            Answer::Page(Page { entries, .. })
            | Answer::ChangesSince(ChangesSince { backlog: entries, .. }),
        ) = result
            && !entries.is_empty()
        {
            let bytes = lanternpost_wire::cbor::encoded_len(entries) as u64;
            self.note_page(now_ms, asked, bytes, trickled_ms);
        }
    }

    fn note_page(
        &mut self,
        now_ms: u64,
        (sent_ms, before_bytes): (u64, u64),
        bytes: u64,
        trickled_ms: Option<u64>,
    ) {
        self.received_bytes += bytes;
        let meanwhile_bytes = self.received_bytes - before_bytes;
        let per_s = meanwhile_bytes * 1_000 / now_ms.saturating_sub(sent_ms).max(1);
        // A page that is late but comes at once shows a busy node, for which small reads are more work.
        if trickled_ms >= Some(sent_ms) {
            self.window_bytes = per_s.max(BURST_BYTES);
            self.most_open = (self.window_bytes / bytes).max(1) as usize;
        } else if meanwhile_bytes >= BURST_BYTES {
            self.window_bytes = per_s.max(self.window_bytes + bytes);
        }
    }
}

fn catches_up(read: &Read) -> bool {
    (read.filter, read.from) == (Filter::All, End::Oldest)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn short_reads_share_the_window_too_and_take_turns_on_a_slow_line() {
        let (chat, from, filter) = (Default::default(), End::Oldest, Filter::All);
        let read = Read { chat, after: 0, until: 4, from, filter, limit: 4, bytes: None };
        let mut calls = Vec::from_iter((0..16).map(|id| Call::new(id, Request::Read(read))));
        Line::new().fit(0, &mut calls);
        let fitted = Request::Read(Read { bytes: Some(8 << 10), ..read });
        assert!(calls.iter().all(|call| call.request == fitted));

        let mut slow = Line::new();
        slow.note_page(2_000, (0, 0), 60_000, Some(1_900));
        assert_eq!([&fitted, &fitted, &Request::Ping].map(slow.room()), [true, false, true]);
    }

    #[test]
    fn a_late_ping_amid_other_frames_shows_a_slow_line_and_a_prompt_one_does_not() {
        let mut line = Line::new();
        assert_eq!([5_900, 6_000].map(|now_ms| line.wants_probe(now_ms, 5_000)), [false, true]);
        line.note_probe(6_000, 7);
        line.note(6_050, (7, &Ok(Answer::Done)), None);
        assert!(!line.note_inflow(7_000) && !line.wants_probe(7_000, 5_000));
        assert_eq!(line.window_bytes, FIRST_WINDOW_BYTES);
        line.note_probe(8_000, 8);
        assert_eq!([8_400, 8_800].map(|now_ms| line.note_inflow(now_ms)), [false, true]);
        assert_eq!(line.window_bytes, BURST_BYTES);
    }

    #[test]
    fn the_window_follows_the_line_but_does_not_shrink_for_a_busy_node() {
        let window_after = |took_ms, trickled_ms| {
            let mut line = Line::new();
            line.note_page(took_ms, (0, 0), 60_000, trickled_ms);
            line.window_bytes
        };
        assert_eq!(window_after(2_000, Some(1_900)), 30_000);
        assert_eq!(window_after(2_000, None), FIRST_WINDOW_BYTES + 60_000);
        assert_eq!(window_after(20, None), 3_000_000);
    }
}
