//! When one end of a link speaks although no one waits, and when it calls the other end silent.
//!
//! A wake-up or a packet costs many times what a ping does, and a cluster has fronts times nodes links.
//! So a front holds its devices' idle pings for one *round* a second, which carries a beat too. The node
//! answers the beat and the pings together, before the kernel would send a bare acknowledgement.
//! A node answers any other bytes too, so a front that has written knows when it should have heard.
//!
//! Times are milliseconds on a clock that a process's links share. Each deadline falls on a grid, so that
//! one wake-up serves them all. See journal/decisions/idle-links.md.

use lanternpost_wire::{LINK_ROUND_MS, LINK_SILENCE_MS};

use crate::silence::{Silence, TICK_MS};

/// A node's rounds fall on this grid, and give its cores at least the second time to answer pings.
/// Together they stay under the 40 ms for which Linux delays an acknowledgement.
const GATHER_MS: (u64, u64) = (20, 5);
/// How long a node's peers take to miss it.
const PEERS_NOTICE_MS: u64 = LINK_SILENCE_MS * 3 / 5;
/// A link that has been silent for this long is given up, with its streams.
const DEAD_MS: u64 = 10_000;

/// How closely the two ends of a link follow each other. The front decides.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Attention {
    /// They exchange a beat in each round.
    Slight,
    /// Other nodes miss the node, so the front asks it at each tick.
    Suspicious,
    /// They exchange one at each tick, and the node is one of those that watch over the front.
    #[default]
    Mutual,
}

/// What has passed on a link in one turn.
#[derive(Clone, Copy, Default)]
pub(crate) struct Traffic {
    pub has_heard: bool,
    pub has_heard_beat: bool,
    pub has_written: bool,
    /// What it has written includes a device's bytes.
    pub has_carried: bool,
}

/// What a link is to do now.
#[derive(Default)]
pub(crate) struct Due {
    pub beats: bool,
    /// What was held leaves.
    pub is_round: bool,
    pub has_fallen_silent: bool,
    pub is_dead: bool,
}

pub(crate) struct Rhythm {
    is_front: bool,
    attention: Attention,
    silence: Silence,
    heard_ms: u64,
    /// When the other end will have been silent for one more tick, if it owes anything.
    overdue_ms: Option<u64>,
    round_ms: Option<u64>,
    /// When a beat is due, unless other bytes have left.
    beat_ms: Option<u64>,
}

fn next_on_grid(step_ms: u64, after_ms: u64) -> u64 {
    (after_ms / step_ms + 1) * step_ms
}

/// The tick that is nearest to a tick's length from now.
fn a_tick_after(now_ms: u64) -> u64 {
    next_on_grid(TICK_MS, now_ms + TICK_MS / 2)
}

impl Rhythm {
    /// The front's end of its link with this `number`. Its links' rounds take turns.
    pub fn of_front(now_ms: u64, number: u64) -> Self {
        let round_ms = Some(a_tick_after(now_ms) + number * TICK_MS % LINK_ROUND_MS);
        Self { is_front: true, round_ms, beat_ms: Some(now_ms), ..Self::of_node(now_ms) }
    }

    pub fn of_node(now_ms: u64) -> Self {
        Self {
            is_front: false,
            attention: Attention::default(),
            silence: Silence::default(),
            heard_ms: now_ms,
            overdue_ms: Some(a_tick_after(now_ms)),
            round_ms: None,
            beat_ms: None,
        }
    }

    pub fn attention(&self) -> Attention {
        self.attention
    }

    pub fn attend(&mut self, now_ms: u64, attention: Attention) {
        let before = std::mem::replace(&mut self.attention, attention);
        if self.is_front && attention != before {
            self.beat_ms = Some(now_ms);
            if attention == Attention::Suspicious {
                self.silence.assume(PEERS_NOTICE_MS.min(now_ms - self.heard_ms));
            }
        }
    }

    /// Whether a round is coming, for which bytes may be held.
    pub fn is_gathering(&self) -> bool {
        self.round_ms.is_some()
    }

    /// So much is held that a front's round is not to wait.
    pub fn hasten(&mut self, now_ms: u64) {
        if self.is_front {
            self.round_ms = Some(now_ms / TICK_MS * TICK_MS);
        }
    }

    pub fn note(&mut self, now_ms: u64, traffic: Traffic) {
        if traffic.has_heard {
            self.silence.end(now_ms / TICK_MS - self.heard_ms / TICK_MS);
            (self.heard_ms, self.overdue_ms) = (now_ms, None);
        }
        if self.is_front {
            if traffic.has_written {
                self.overdue_ms.get_or_insert(a_tick_after(now_ms));
            }
            if traffic.has_carried {
                self.beat_ms = self.next_beat_ms(now_ms + TICK_MS / 2);
            }
            return;
        }
        if traffic.has_heard {
            let gap_ms = if self.attention == Attention::Slight { LINK_ROUND_MS } else { 0 };
            self.overdue_ms = Some(next_on_grid(TICK_MS, now_ms + gap_ms + TICK_MS));
            self.beat_ms.get_or_insert(a_tick_after(now_ms));
        }
        if traffic.has_heard_beat {
            self.round_ms.get_or_insert(next_on_grid(GATHER_MS.0, now_ms + GATHER_MS.1));
        }
        self.beat_ms.take_if(|_| traffic.has_written);
    }

    fn next_beat_ms(&self, now_ms: u64) -> Option<u64> {
        (self.is_front && self.attention != Attention::Slight).then(|| a_tick_after(now_ms))
    }

    /// When to [`take_due`](Self::take_due) next.
    pub fn due_ms(&self) -> u64 {
        let dues = [self.overdue_ms, self.round_ms, self.beat_ms].into_iter().flatten();
        dues.min().expect("a front always has a round to come, and a node always awaits one")
    }

    /// Silence grows by one tick however late this is, so an end's own pause accuses no one.
    pub fn take_due(&mut self, now_ms: u64) -> Due {
        let has_come = |at_ms: Option<u64>| at_ms.is_some_and(|it| it <= now_ms);
        let is_round = has_come(self.round_ms);
        let mut due = Due { beats: is_round || has_come(self.beat_ms), is_round, ..Due::default() };
        if is_round {
            // A front's rounds keep their turns through a pause.
            let next_ms = |last_ms| last_ms + next_on_grid(LINK_ROUND_MS, now_ms - last_ms);
            self.round_ms = self.round_ms.filter(|_| self.is_front).map(next_ms);
        }
        if due.beats {
            self.beat_ms = self.next_beat_ms(now_ms);
        }
        if has_come(self.overdue_ms) {
            self.overdue_ms = Some(a_tick_after(now_ms));
            due.has_fallen_silent = self.silence.grow();
            due.is_dead = self.silence.lasted_ms >= DEAD_MS;
        }
        due
    }
}
