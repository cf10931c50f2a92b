//! Delivery and catch-up times, worked out from a record.

use std::collections::HashMap;
use std::sync::atomic::{AtomicI64, Ordering};

use rayon::prelude::*;
use serde::Serialize;

use crate::check::index::Index;
use crate::record::Arrival;
use crate::{MessageNo, Micros, NEVER, SECOND_US};

/// How long a device is online before it joins audiences.
const SETTLE_US: Micros = 5 * SECOND_US;
const WINDOW_US: Micros = 10 * SECOND_US;
const NO_AUDIENCE: Micros = Micros::MIN;

/// One message's delivery.
#[derive(Clone, Copy, Debug)]
pub struct Delivery {
    /// The message.
    pub message: MessageNo,
    /// When it fell due.
    pub due_us: Micros,
    /// How long it took; [`NEVER`] if it was never saved or never shown.
    pub took_us: Micros,
    /// Whether it went to the hot group or to user 0.
    pub hot: bool,
}

/// All times of a run.
pub struct Timings {
    /// Each message of the phases, by due time.
    pub deliveries: Vec<Delivery>,
    /// Those that were not hot, and whose sender had been online for long enough to be in audiences.
    pub bystanders: Vec<Delivery>,
    /// Each arrival that had something to catch up on: why, when, and how long that took.
    pub catch_ups: Vec<(Arrival, Micros, Micros)>,
}

/// Percentiles of some times. Infinite ones are `null` in JSON.
#[derive(Clone, Copy, Debug, Default, Serialize)]
#[expect(missing_docs, reason = "the names say it")]
pub struct Spread {
    pub count: usize,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub p999_ms: f64,
    pub max_ms: f64,
}

impl Spread {
    /// Nearest-rank percentiles; all 0 if there are no times.
    pub fn of(times_us: impl IntoIterator<Item = Micros>) -> Self {
        let mut times: Vec<_> = times_us.into_iter().collect();
        let count = times.len();
        let mut at = |per_mille: usize| match (count * per_mille).div_ceil(1_000).checked_sub(1) {
            None => 0.0,
            Some(rank) => match *times.select_nth_unstable(rank).1 {
                NEVER => f64::INFINITY,
                time_us => time_us as f64 / 1_000.0,
            },
        };
        Self { count, p50_ms: at(500), p99_ms: at(990), p999_ms: at(999), max_ms: at(1_000) }
    }

    /// The times of those `deliveries` that fell due in `from_us..until_us`.
    pub fn between(deliveries: &[Delivery], from_us: Micros, until_us: Micros) -> Self {
        Self::of(between(deliveries, from_us, until_us).iter().map(|delivery| delivery.took_us))
    }
}

impl std::fmt::Display for Spread {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { count, p50_ms, p99_ms, p999_ms, max_ms } = self;
        write!(
            f,
            "p50 {p50_ms:.1}  p99 {p99_ms:.1}  p99.9 {p999_ms:.1}  max {max_ms:.1} ms  ({count})"
        )
    }
}

/// The part of `deliveries`, which are in order of due time, that fell due in `from_us..until_us`.
pub fn between(deliveries: &[Delivery], from_us: Micros, until_us: Micros) -> &[Delivery] {
    let edge = |at_us| deliveries.partition_point(|delivery| delivery.due_us < at_us);
    &deliveries[edge(from_us)..edge(until_us.max(from_us))]
}

/// The worst of the 10 s windows, by each of two percentiles.
#[derive(Clone, Copy, Debug, Default)]
pub struct Worst {
    /// When the window with the highest p99 began.
    pub from_us: Micros,
    /// That p99.
    pub p99_ms: f64,
    /// The highest p99.9, which may be another window's.
    pub p999_ms: f64,
}

/// The worst of the 10 s windows, which slide by 1 s. A shorter run is one window.
pub fn worst_window(deliveries: &[Delivery], from_us: Micros, until_us: Micros) -> Worst {
    let last =
        ((until_us - from_us - WINDOW_US).max(0) as u64).div_ceil(SECOND_US as u64) as Micros;
    let windows = (0..=last).into_par_iter().map(|nth| {
        let start_us = from_us + nth * SECOND_US;
        let Spread { p99_ms, p999_ms, .. } =
            Spread::between(deliveries, start_us, start_us + WINDOW_US);
        Worst { from_us: start_us, p99_ms, p999_ms }
    });
    let worse = |a: Worst, b: Worst| Worst {
        p999_ms: a.p999_ms.max(b.p999_ms),
        ..if a.p99_ms > b.p99_ms { a } else { b }
    };
    windows.reduce_with(worse).unwrap_or_default()
}

fn elapsed(from_us: Micros, until_us: Micros) -> Micros {
    if until_us == NEVER { NEVER } else { until_us.saturating_sub(from_us).max(0) }
}

impl Timings {
    /// Times every message and every arrival.
    pub fn of(index: &Index) -> Self {
        let sends = index.sends;
        let last_shown: Vec<_> = sends.iter().map(|_| AtomicI64::new(NO_AUDIENCE)).collect();
        let catch_ups = index.users.par_iter().flat_map_iter(|(user, devices)| {
            let mut owed = index.owed(*user, devices);
            owed.sends.sort_by_key(|&position| sends[position].due_us);
            let due_before =
                |at_us| owed.sends.partition_point(|&position| sends[position].due_us < at_us);
            let mut catch_ups = Vec::new();
            for (nth, device) in devices.iter().enumerate() {
                let shown_at = |position: usize| {
                    (sends[position].device != device.device)
                        .then(|| owed.shown_at(nth, position).unwrap_or(NEVER))
                };
                // When the device had shown all of the first `passed` messages.
                let (mut passed, mut complete_us) = (0, Micros::MIN);
                for stay in &device.stays {
                    let until_us = stay.until_us.unwrap_or(NEVER);
                    let missed = due_before(stay.from_us).max(passed);
                    complete_us = owed.sends[passed..missed]
                        .iter()
                        .filter_map(|&p| shown_at(p))
                        .fold(complete_us, Ord::max);
                    passed = missed;
                    if complete_us > stay.from_us && stay.arrival != Arrival::Setup {
                        catch_ups.push((
                            stay.arrival,
                            stay.from_us,
                            elapsed(stay.from_us, complete_us.min(until_us)),
                        ));
                    }
                    let mut audience_us = stay.from_us.saturating_add(SETTLE_US);
                    if matches!(stay.arrival, Arrival::Sleeper | Arrival::NewDevice) {
                        audience_us = audience_us.max(complete_us);
                    }
                    for &position in
                        &owed.sends[due_before(audience_us.min(until_us))..due_before(until_us)]
                    {
                        if let Some(at_us) = shown_at(position) {
                            last_shown[position].fetch_max(at_us.min(until_us), Ordering::Relaxed);
                        }
                    }
                }
            }
            catch_ups
        });
        let catch_ups = catch_ups.collect();
        let devices = index.users.iter().flat_map(|(_, devices)| devices);
        let stays: HashMap<_, _> = devices.map(|it| (it.device, &it.stays[..])).collect();
        let timed = sends
            .iter()
            .zip(last_shown)
            .filter(|(send, _)| send.due_us >= 0 && !index.is_forbidden(send));
        let deliveries = timed.map(|(send, last_shown)| {
            let done_us = match (send.saved_us, last_shown.into_inner()) {
                (None, _) => NEVER,
                (Some(saved_us), NO_AUDIENCE) => saved_us,
                (Some(_), shown_us) => shown_us,
            };
            let delivery = Delivery {
                message: send.message,
                due_us: send.due_us,
                took_us: elapsed(send.due_us, done_us),
                hot: send.hot,
            };
            let stays = stays.get(&send.device).copied().unwrap_or_default();
            let stay = stays.iter().rfind(|stay| stay.from_us <= send.due_us);
            let settled = stay.is_some_and(|stay| stay.from_us <= send.due_us - SETTLE_US);
            (delivery, settled && !send.hot)
        });
        let mut all: Vec<_> = deliveries.collect();
        all.par_sort_by_key(|(delivery, _)| delivery.due_us);
        let bystanders = all.iter().filter(|it| it.1).map(|it| it.0).collect();
        Self { deliveries: all.into_iter().map(|it| it.0).collect(), bystanders, catch_ups }
    }
}
