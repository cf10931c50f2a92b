//! One node's opinion of one peer, from how that peer's windows compare with its peer replicas'.

use super::timing::Trips;
use super::votes::{Stage, Vote};
use super::{Cause, Slow};
use crate::NodeId;

/// How many late windows, of how many of the latest, make a suspect: a steady fault, or a
/// recurring one. A single pause is neither.
const STEADY: (u32, u32) = (4, 6);
const RECURRING: (u32, u32) = (8, 40);
/// The same for stalls of at least this long, which do harm even if they are seconds apart.
const LONG_STALL_MS: u64 = 80;
const LONG_STALLS: (u32, u32) = (3, 20);
/// Fewer will do if they are longer than a sound node's hiccups, two of which may meet by chance.
/// Each needs a better window before it, since one stall can reach into two windows.
const SEVERE_STALL_MS: u64 = 150;
const SEPARATE_STALLS: (u32, u32) = (2, 12);
/// For how many windows a stall of one link alone, as from a lost packet, makes a suspect. Each
/// link of a lossy node stalls too seldom for the other rules, but soon most have stalled once.
const LOSS_WINDOWS: u32 = 24;
/// A fault that comes and goes counts only if the peer is late this many times as often as the
/// usual one, and was late within this many windows.
const OUTLIER_TIMES: u32 = 4;
const PRESENT_WINDOWS: u32 = 12;
/// A suspicion this old has outlived what one short spell or one lost packet leaves behind.
const LASTING_MS: u64 = 7_000;
/// The same, while every frame is still delayed. With no wait, queues that come and go have nodes demoted in turn.
const LASTING_DELAY_MS: u64 = 750;
/// A busy node may fall behind for this long, as in a burst.
const LAG_MS: u64 = 15_000;
/// What is let pass above the usual figure, once that is multiplied.
const DELAY_MS: u64 = 3;
const STALL_MS: u64 = 8;
const WRITE_MS: u64 = 10;
/// How long a demoted node must be well before it returns. It doubles at each relapse.
const FIRST_HOLD_MS: u64 = 30_000;
const MOST_DOUBLINGS: u32 = 5;
/// A node that has been back for this long starts afresh.
const FORGIVE_MS: u64 = 30 * 60_000;

/// Which of the latest windows were late, and the figure of the last one that was.
#[derive(Clone, Default)]
pub(super) struct History {
    windows: u64,
    long_stalls: u64,
    severe_stalls: u64,
    late_ms: u64,
}

impl History {
    /// A stall is long by what it has beyond the noise.
    pub(super) fn push(&mut self, late_ms: Option<u64>, noise_ms: u64) {
        let is_over = |ms: u64| u64::from(late_ms >= Some(noise_ms + ms));
        self.windows = self.windows << 1 | u64::from(late_ms.is_some());
        self.long_stalls = self.long_stalls << 1 | is_over(LONG_STALL_MS);
        self.severe_stalls = self.severe_stalls << 1 | is_over(SEVERE_STALL_MS);
        self.late_ms = late_ms.unwrap_or(self.late_ms);
    }

    /// `usual` is how many of the recent windows the usual peer was late in.
    fn is_suspect(&self, usual: u32) -> bool {
        let meets = |windows: u64, (late, of): (u32, u32)| count(windows, of) >= late;
        let recurs = meets(self.windows, RECURRING)
            || meets(self.long_stalls, LONG_STALLS)
            || meets(self.severe_stalls & !(self.severe_stalls >> 1), SEPARATE_STALLS);
        meets(self.windows, STEADY)
            || recurs && self.stands_out(usual) && count(self.windows, PRESENT_WINDOWS) > 0
    }

    fn late_windows(&self) -> u32 {
        count(self.windows, RECURRING.1)
    }

    fn stands_out(&self, usual: u32) -> bool {
        self.late_windows() > OUTLIER_TIMES * usual
    }
}

/// How many of the `latest` windows are marked.
fn count(windows: u64, latest: u32) -> u32 {
    (windows & ((1 << latest) - 1)).count_ones()
}

/// The longest round trip, if these are late beside the `usual` ones. Twice the usual trip is
/// let pass, or twice the `tail_ms` that the usual link has, or any stall within the noise, and a little more.
pub(super) fn late_trip_ms(trips: Trips, usual: Trips, tail_ms: u64, noise_ms: u64) -> Option<u64> {
    let most_ms = usual.most_ms.max(tail_ms);
    let is_late = trips.least_ms > usual.least_ms + most_ms + DELAY_MS
        || trips.most_ms > (2 * most_ms).max(noise_ms) + STALL_MS;
    is_late.then_some(trips.most_ms)
}

/// A stall of the process holds up its writes too.
pub(super) fn is_late_write(write_ms: u64, usual_ms: u64, noise_ms: u64) -> bool {
    write_ms > usual_ms.saturating_mul(4).saturating_add(WRITE_MS + noise_ms)
}

#[derive(Clone, Default)]
pub(super) struct Suspicion {
    pub link: History,
    pub disk: History,
    /// The windows in which the peer says that it was paused.
    pub pauses: History,
    /// The windows in which its replicas had long been behind, and since when they are.
    lag: History,
    lags_since_ms: Option<u64>,
    /// The windows in which most of its links stalled, or most of this node's.
    pub wide_stalls: u64,
    /// Whether its link has proved to be delayed in the window under way.
    is_delayed: bool,
    /// What this node tells the others.
    pub vote: Option<Vote>,
    /// Since when the peer has been a suspect, without a break.
    suspect_since_ms: Option<u64>,
    /// The vote stands this long, once most nodes have shared it.
    hold: Hold,
}

/// How long a finding stands after its last sign.
#[derive(Clone, Default)]
pub(super) struct Hold {
    until_ms: Option<u64>,
    relapses: u32,
}

impl Hold {
    pub(super) fn renew(&mut self, now_ms: u64) {
        if !self.is_on(now_ms) {
            let is_relapse = self.until_ms.is_some_and(|until_ms| now_ms < until_ms + FORGIVE_MS);
            self.relapses = if is_relapse { self.relapses + 1 } else { 0 };
        }
        self.until_ms = Some(now_ms + self.length_ms());
    }

    pub(super) fn is_on(&self, now_ms: u64) -> bool {
        Some(now_ms) < self.until_ms
    }

    fn length_ms(&self) -> u64 {
        FIRST_HOLD_MS << self.relapses.min(MOST_DOUBLINGS)
    }
}

impl Suspicion {
    /// The peer has been demoted. This node joins the vote, so that the verdict does
    /// not hang on a single vote.
    pub(super) fn hold(&mut self, verdict: Slow, now_ms: u64) {
        let Slow { node, cause, took_ms, .. } = verdict;
        self.vote.get_or_insert(Vote {
            node,
            cause,
            took_ms,
            stage: Stage::Lull,
            is_demoted: true,
        });
        self.hold.renew(now_ms);
    }

    /// Suspects a delayed peer without waiting for the window's end. Says whether that is news.
    pub(super) fn note_delay(&mut self, node: NodeId, took_ms: u64) -> bool {
        self.is_delayed = true;
        let is_news = self.vote.is_none_or(|it| it.cause == Cause::Disk || it.stage > Stage::Slow);
        if is_news {
            let (cause, stage) = (Cause::Link, Stage::Slow);
            self.vote = Some(Vote { node, cause, took_ms, stage, is_demoted: false });
        }
        is_news
    }

    /// Takes whether the peer is, unlike most, too busy for its replicas to keep up.
    pub(super) fn note_lag(&mut self, is_lagging: bool, now_ms: u64) {
        self.lags_since_ms = is_lagging.then(|| self.lags_since_ms.unwrap_or(now_ms));
        self.lag.push(self.lags_since_ms.map(|it| now_ms - it).filter(|ms| *ms >= LAG_MS), 0);
    }

    /// Takes the longest round trip of this window on the usual link of either node.
    pub(super) fn note_usual_trip(&mut self, trip_ms: u64) {
        self.wide_stalls = self.wide_stalls << 1 | u64::from(trip_ms >= LONG_STALL_MS / 2);
    }

    /// Whether this link has lately stalled while the peer's others did not. Its word on those
    /// may come two windows earlier or later.
    pub(super) fn has_lost_packets(&self) -> bool {
        let explained = (0..=4).fold(0, |all, shift| all | self.wide_stalls >> shift);
        self.link.long_stalls >> 2 & !explained & ((1 << LOSS_WINDOWS) - 1) != 0
    }

    /// In how many of the recent windows its link was late, and its disk.
    pub(super) fn late_windows(&self) -> [u32; 2] {
        [self.link.late_windows(), self.disk.late_windows()]
    }

    /// Brings the vote up to date at the end of a window, given the usual peer's late windows.
    pub(super) fn review(
        &mut self,
        node: NodeId,
        now_ms: u64,
        is_loss_rare: bool,
        [usual_link, usual_disk]: [u32; 2],
    ) {
        let is_held = self.hold.is_on(now_ms);
        let is_delayed = std::mem::take(&mut self.is_delayed);
        let is_late_link = is_delayed
            || self.link.is_suspect(usual_link)
            || is_loss_rare && self.has_lost_packets() && self.link.stands_out(usual_link);
        let found = match (is_late_link, self.disk.is_suspect(usual_disk)) {
            (true, _) if self.pauses.windows & 0xff != 0 => Some((Cause::Pauses, &self.link)),
            (true, _) => Some((Cause::Link, &self.link)),
            (false, true) => Some((Cause::Disk, &self.disk)),
            (false, false) => (self.lag.windows & 1 == 1).then_some((Cause::Lag, &self.lag)),
        };
        let Some((cause, history)) = found else {
            let held = self.vote.filter(|_| is_held);
            // One that recovers gives way to any other suspect, so a short lull must not count.
            let is_recovering = !self.hold.is_on(now_ms + self.hold.length_ms() / 2);
            let stage = if is_recovering { Stage::Recovering } else { Stage::Lull };
            self.suspect_since_ms = None;
            return self.vote = held.map(|vote| Vote { stage, ..vote });
        };
        let lasting_ms = if is_delayed { LASTING_DELAY_MS } else { LASTING_MS };
        let is_lasting = now_ms >= *self.suspect_since_ms.get_or_insert(now_ms) + lasting_ms;
        let stage = if is_lasting { Stage::Lasting } else { Stage::Slow };
        // Each change of a vote costs a heartbeat to every node, so its figure stays as first found.
        let is_late = history.windows & 1 == 1;
        let kept = self.vote.filter(|vote| vote.cause == cause || !is_late);
        let fresh = Vote { node, cause, took_ms: history.late_ms, stage, is_demoted: false };
        self.vote = Some(Vote { stage, ..kept.unwrap_or(fresh) });
        if is_held && is_late {
            self.hold.renew(now_ms);
        }
    }
}
