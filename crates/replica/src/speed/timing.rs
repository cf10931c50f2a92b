//! What a node measures: the round trip to each peer, its own writes, and its own pauses.

use minicbor::{Decode, Encode};

use super::delay::Delay;

/// The timestamps on a frame that leaves at once.
#[derive(Clone, Copy, Encode, Decode)]
pub(crate) struct Stamp {
    /// On the sender's clock.
    #[n(0)]
    sent_ms: u64,
    /// On the receiver's clock: its slowest stamp that had no echo yet, plus the time that was held.
    #[n(1)]
    echo_ms: Option<u64>,
    #[n(2)]
    vitals: Vitals,
}

/// What a node says of its own last window.
#[derive(Clone, Copy, Default, Encode, Decode)]
pub(super) struct Vitals {
    /// How long a write to the log took, if there was one.
    #[n(0)]
    pub write_ms: Option<u64>,
    /// The most that a round of work came late.
    #[n(1)]
    pub paused_ms: u64,
    /// The longest round trip on its usual link, or more if it has paused.
    #[n(2)]
    pub trip_ms: u64,
    /// It has more work than it can do. That work would slow any other node as well.
    #[n(3)]
    pub is_busy: bool,
    /// It is taking on a crowd, which would stall any other node as often. Earlier versions pass this over.
    #[n(4)]
    pub is_filling: Option<bool>,
}

/// The shortest and the longest round trip of a window.
#[derive(Clone, Copy)]
pub(super) struct Trips {
    pub least_ms: u64,
    pub most_ms: u64,
}

/// One link's measurements.
#[derive(Clone, Default)]
pub(super) struct LinkTiming {
    /// How far the peer's clock seemed ahead, by the slowest stamp that has no echo yet.
    ahead_ms: Option<i64>,
    /// When the last stamp left.
    pub stamped_ms: u64,
    pub trips: Option<Trips>,
    pub delay: Delay,
    pub vitals: Vitals,
    /// The highest `trip_ms` that the peer has given in this window.
    pub usual_trip_ms: u64,
}

impl LinkTiming {
    pub(super) fn stamp(&mut self, now_ms: u64, vitals: Vitals) -> Stamp {
        self.stamped_ms = now_ms;
        let echo_ms = self.ahead_ms.take().map(|ahead_ms| now_ms.saturating_add_signed(ahead_ms));
        Stamp { sent_ms: now_ms, echo_ms, vitals }
    }

    /// `best_ms` is the link's shortest round trip, once that is known. Returns the one that the stamp ends.
    pub(super) fn hear(&mut self, stamp: Stamp, now_ms: u64, best_ms: Option<u64>) -> Option<u64> {
        let ahead_ms = stamp.sent_ms.wrapping_sub(now_ms).cast_signed();
        self.ahead_ms = Some(self.ahead_ms.map_or(ahead_ms, |least_ms| least_ms.min(ahead_ms)));
        self.vitals = stamp.vitals;
        self.usual_trip_ms = self.usual_trip_ms.max(stamp.vitals.trip_ms);
        let ms = now_ms.saturating_sub(stamp.echo_ms?);
        let trips = self.trips.get_or_insert(Trips { least_ms: ms, most_ms: ms });
        *trips = Trips { least_ms: trips.least_ms.min(ms), most_ms: trips.most_ms.max(ms) };
        self.delay.note(now_ms, ms, best_ms.unwrap_or(ms));
        Some(ms)
    }
}

/// This node's measurements of itself, in the window under way.
#[derive(Clone, Default)]
pub(super) struct OwnTiming {
    /// The write that is out: its number, and when it began.
    writing: Option<(u64, u64)>,
    writes: u64,
    writes_ms: u64,
    pub paused_ms: u64,
    pub is_busy: bool,
    pub is_filling: bool,
}

impl OwnTiming {
    /// Takes the number of the write that is out now, if one is.
    pub(super) fn note_write(&mut self, write: Option<u64>, now_ms: u64) {
        if let Some((_, began_ms)) = self.writing.take_if(|(out, _)| Some(*out) != write) {
            self.writes += 1;
            self.writes_ms += now_ms - began_ms;
        }
        self.writing = self.writing.or(write.map(|write| (write, now_ms)));
    }

    pub(super) fn close_window(&mut self, now_ms: u64, trip_ms: u64) -> Vitals {
        let mean_ms = self.writes_ms.checked_div(self.writes);
        let write_ms = mean_ms.or(self.writing.map(|(_, began_ms)| now_ms - began_ms));
        let trip_ms = trip_ms.max(2 * self.paused_ms);
        let vitals = Vitals {
            write_ms,
            paused_ms: self.paused_ms,
            trip_ms,
            is_busy: self.is_busy,
            is_filling: self.is_filling.then_some(true),
        };
        (self.writes, self.writes_ms, self.paused_ms) = (0, 0, 0);
        vitals
    }
}
