//! The report of a run: its timings, costs and violations.

pub mod faults;
pub mod histograms;
pub mod plot;
pub mod slow;
#[cfg(test)]
mod tests;
pub mod timing;
pub mod usage;

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;

use rayon::prelude::*;
use serde::Serialize;

use self::faults::Cost;
use self::slow::Slow;
pub(crate) use self::timing::Spread;
use self::timing::{Delivery, Timings, between, worst_window};
use self::usage::Used;
use crate::check::index::Index;
use crate::check::{Verdict, check};
use crate::record::{Arrival, Census, Device, Record, Send, Show};
use crate::workload::Churn;
use crate::{Micros, NEVER, SECOND_US};

/// Above this p99 of generator lag, a run measured the generator.
const MAX_LAG_MS: f64 = 10.0;
/// How many reasons for refusals are printed. Some name an account or a time, so there can be many.
const MAX_REASONS: usize = 10;

/// What a run found. Times leave out the first phase, unless it is the only one.
#[derive(Debug, Serialize)]
pub struct Report {
    /// The number of violations of all kinds.
    pub violations: u64,
    /// The violations by kind, with examples.
    pub violation_kinds: Verdict,
    /// Sends never saved and operations never confirmed, by the end of the drain.
    pub unfinished: usize,
    /// The reasons for refused offers in all phases, each with its count, commonest first.
    pub refusals: Vec<(String, u64)>,
    /// Whether the generator lagged too much for the timings to count.
    pub void: bool,
    /// From due until handed to the device.
    pub generator_lag: Spread,
    /// The p99 delivery time in the worst 10 s.
    pub worst_window_p99_ms: f64,
    /// The same at p99.9.
    pub worst_window_p999_ms: f64,
    /// When the window with the worst p99 began.
    pub worst_window_at_s: f64,
    /// The same p99 for sends that went neither to the hot group nor to user 0.
    pub ordinary_worst_window_p99_ms: f64,
    /// All nodes' and fronts' CPU time for each message saved.
    pub server_cpu_us_per_message: Option<f64>,
    /// All nodes' and fronts' CPU time.
    pub server_cpu_s: Option<f64>,
    /// The most memory that one node held.
    pub server_peak_memory_bytes: Option<u64>,
    /// The most memory that one front held.
    pub front_peak_memory_bytes: Option<u64>,
    /// Bytes on all nodes' disks.
    pub stored_bytes: Option<u64>,
    /// Bytes on the emptiest node's disk.
    pub least_stored_bytes: Option<u64>,
    /// Each phase, the warm-up too.
    pub phases: Vec<Phase>,
    /// The same, second by second.
    pub timeline: Timeline,
    /// Catch-up times, by why the device came online.
    pub catch_up: BTreeMap<Arrival, Spread>,
    /// How long light devices took to know that they were current, even if they had missed nothing.
    pub until_current: BTreeMap<Arrival, Spread>,
    /// From due until confirmed, by operation.
    pub operations: BTreeMap<Churn, Spread>,
    /// The slowest message of each of the worst few seconds.
    pub slowest: Vec<Slow>,
    /// The faults, and what each cost.
    pub faults: Vec<Cost>,
    /// The number of devices.
    pub devices: usize,
    /// Those that were light.
    pub light_devices: usize,
    /// The answers that devices got during the phases, by kind, and the entries that were pushed and fetched.
    pub answers: BTreeMap<String, u64>,
    /// The devices that were online when the first phase began.
    pub online: usize,
    /// The accounts that took no part. Their devices are not among `devices`.
    pub dormant: Census,
    /// The number of shows that were checked.
    pub shows: usize,
    /// Arrivals that had no eligible subject.
    pub skipped: u64,
    /// How far two generators' clocks may differ.
    pub clock_error_ms: f64,
    /// How long setup took.
    pub setup_s: f64,
    /// How long the drain took.
    pub drain_s: f64,
    /// Each message's delivery time, for plots.
    #[serde(skip)]
    pub deliveries: Vec<Delivery>,
}

/// One phase of a [`Report`].
#[derive(Debug, Serialize)]
pub struct Phase {
    /// Whether this is the warm-up.
    pub warm_up: bool,
    /// Its length.
    pub secs: f64,
    /// Sends that fell due in it.
    pub due: usize,
    /// Sends that were saved during it.
    pub saved: usize,
    /// Refused offers of the sends that fell due in it.
    pub refused: u64,
    /// `saved` a second.
    pub saved_per_s: f64,
    /// Messages shown during it, a second.
    pub shows_per_s: f64,
    /// Messages shown during it, for each send saved.
    pub deliveries_per_send: f64,
    /// Those of them that a device showed during the stay in which they fell due.
    pub live_deliveries_per_send: f64,
    /// Devices that came online during it, a second.
    pub connects_per_s: f64,
    /// Delivery times of the sends that fell due in it.
    #[serde(flatten)]
    pub delivery: Spread,
    /// The same for ordinary sends alone.
    pub ordinary: Spread,
    /// The same for ordinary sends from devices that had been online for 5 s, and so were no part of a storm.
    pub bystanders: Spread,
    /// The p99 delivery time in its worst 10 s.
    pub worst_window_p99_ms: f64,
    /// The same at p99.9.
    pub worst_window_p999_ms: f64,
    /// How long the light devices that came online in it took to know that they were current.
    pub until_current: Spread,
    /// Catch-up times of the devices that came online in it.
    pub catch_up: Spread,
    /// How long after its end the last of those was current, or had left.
    pub catching_up_for_s: f64,
    /// What the processes of each kind used.
    pub used: Vec<Used>,
    /// All nodes' and fronts' CPU time during it, for each message saved.
    pub server_cpu_us_per_message: Option<f64>,
    /// The generator's lag over the sends that fell due in it.
    pub generator_lag: Spread,
}

/// Figures for each second of the phases.
#[derive(Debug, Serialize)]
pub struct Timeline {
    /// Sends saved during it.
    pub saved: Vec<u32>,
    /// The p99 delivery time of the sends that fell due in it.
    pub p99_ms: Vec<f64>,
    /// The same for bystanders' sends.
    pub bystanders_p99_ms: Vec<f64>,
}

impl Timeline {
    fn of(sends: &[&Send], all: &[Delivery], bystanders: &[Delivery], until_us: Micros) -> Self {
        let count = until_us / SECOND_US;
        let mut saved = vec![0; count as usize];
        for at_us in sends.iter().filter_map(|send| send.saved_us) {
            if (0..count * SECOND_US).contains(&at_us) {
                saved[(at_us / SECOND_US) as usize] += 1;
            }
        }
        let p99s = |deliveries| {
            let p99 = |s| Spread::between(deliveries, s * SECOND_US, (s + 1) * SECOND_US).p99_ms;
            (0..count).map(p99).collect()
        };
        Self { saved, p99_ms: p99s(all), bystanders_p99_ms: p99s(bystanders) }
    }
}

fn seconds(time_us: Micros) -> f64 {
    time_us as f64 / SECOND_US as f64
}

fn spreads<K: Ord>(times: impl Iterator<Item = (K, Micros)>) -> BTreeMap<K, Spread> {
    let mut groups = BTreeMap::<K, Vec<_>>::new();
    times.for_each(|(key, time_us)| groups.entry(key).or_default().push(time_us));
    groups.into_iter().map(|(key, times)| (key, Spread::of(times))).collect()
}

/// How many messages were shown `during` a time, and how many of those were live.
fn count_shows(record: &Record, index: &Index, during: &Range<Micros>) -> (usize, usize) {
    let of_device = |device: &Device| {
        let shows = || device.shows.iter().filter(|show| during.contains(&show.at_us));
        let is_live = |show: &&Show| {
            let stay = device.stays.iter().rfind(|stay| stay.from_us <= show.at_us);
            let send = index.position(show.message).map(|it| &index.sends[it]);
            stay.zip(send).is_some_and(|(stay, send)| {
                (stay.from_us..stay.until_us.unwrap_or(NEVER)).contains(&send.due_us)
            })
        };
        (shows().count(), shows().filter(is_live).count())
    };
    record.devices.par_iter().map(of_device).reduce(|| (0, 0), |a, b| (a.0 + b.0, a.1 + b.1))
}

fn phases(
    record: &Record,
    index: &Index,
    sends: &[&Send],
    [all, ordinary, bystanders]: [&[Delivery]; 3],
    catch_ups: &[(Arrival, Micros, Micros)],
) -> Vec<Phase> {
    let ends = &record.run.phase_ends_us;
    let bounds = std::iter::once(&0).chain(ends).zip(ends).enumerate();
    let phase = |(nth, (&from_us, &until_us)): (usize, (&Micros, &Micros))| {
        let (during, secs) = (from_us..until_us, seconds(until_us - from_us));
        let due = || sends.iter().filter(|send| during.contains(&send.due_us));
        let saved = sends
            .iter()
            .filter(|send| send.saved_us.is_some_and(|at_us| during.contains(&at_us)))
            .count();
        let (shows, live) = count_shows(record, index, &during);
        let stays = record.devices.iter().flat_map(|device| &device.stays);
        let stays = stays.filter(|stay| during.contains(&stay.from_us));
        let spread = |deliveries| Spread::between(deliveries, from_us, until_us);
        let arrivals = || catch_ups.iter().filter(|(_, from_us, _)| during.contains(from_us));
        let current_us = arrivals().map(|(_, from_us, took)| from_us.saturating_add(*took));
        let usage = record.run.usage.as_ref();
        let cpu_s = usage.map(|usage| usage::servers_cpu_s(usage, nth..nth + 1));
        let worst = worst_window(between(all, from_us, until_us), from_us, until_us);
        Phase {
            warm_up: nth == 0 && ends.len() > 1,
            secs,
            due: due().count(),
            saved,
            refused: due().map(|send| u64::from(send.refusals)).sum(),
            saved_per_s: saved as f64 / secs,
            shows_per_s: shows as f64 / secs,
            deliveries_per_send: shows as f64 / saved as f64,
            live_deliveries_per_send: live as f64 / saved as f64,
            connects_per_s: stays.clone().count() as f64 / secs,
            delivery: spread(all),
            ordinary: spread(ordinary),
            bystanders: spread(bystanders),
            worst_window_p99_ms: worst.p99_ms,
            worst_window_p999_ms: worst.p999_ms,
            until_current: Spread::of(stays.filter_map(|it| Some(it.current_us? - it.from_us))),
            used: usage.map(|usage| Used::in_phase(usage, nth, secs)).unwrap_or_default(),
            catch_up: Spread::of(arrivals().map(|&(_, _, took)| took)),
            catching_up_for_s: seconds(current_us.fold(until_us, Ord::max) - until_us),
            server_cpu_us_per_message: cpu_s.map(|cpu_s| cpu_s * 1e6 / saved as f64),
            generator_lag: Spread::of(due().map(|send| send.handed_us - send.due_us)),
        }
    };
    bounds.map(phase).collect()
}

impl Report {
    /// Checks and summarises a record.
    pub fn of(record: &Record) -> Self {
        let (run, verdict, index) = (&record.run, check(record), Index::new(record));
        let Timings { deliveries, bystanders, catch_ups } = Timings::of(&index);
        let ordinary: Vec<_> =
            deliveries.iter().copied().filter(|delivery| !delivery.hot).collect();
        let sends: Vec<_> = record.sends.iter().filter(|send| !index.is_forbidden(send)).collect();
        let warm_ups = usize::from(run.phase_ends_us.len() > 1);
        let from_us = run.phase_ends_us[..warm_ups].last().copied().unwrap_or(0);
        let until_us = run.phase_ends_us.last().copied().unwrap_or(0);
        let phases =
            phases(record, &index, &sends, [&deliveries, &ordinary, &bystanders], &catch_ups);
        let lags = sends
            .iter()
            .filter(|send| send.due_us >= from_us)
            .map(|send| send.handed_us - send.due_us);
        let generator_lag = Spread::of(lags);
        let worst = worst_window(&deliveries, from_us, until_us);
        let server_cpu_s =
            run.usage.as_ref().map(|usage| usage::servers_cpu_s(usage, warm_ups..phases.len()));
        let saved: usize = phases[warm_ups..].iter().map(|phase| phase.saved).sum();
        let operations = record.operations.iter().filter(|operation| operation.due_us >= from_us);
        let first_stays = record.devices.iter().filter_map(|device| device.stays.first());
        let stays = record.devices.iter().flat_map(|device| &device.stays);
        let returns = stays.filter(|stay| stay.from_us >= from_us);
        let mut refusals = Vec::from_iter(run.refusals.clone());
        refusals.sort_by_key(|(_, count)| std::cmp::Reverse(*count));
        Self {
            violations: verdict.total(),
            violation_kinds: verdict,
            unfinished: sends.iter().filter(|send| send.saved_us.is_none()).count()
                + record
                    .operations
                    .iter()
                    .filter(|operation| operation.confirmed_us.is_none())
                    .count(),
            refusals,
            void: generator_lag.p99_ms > MAX_LAG_MS,
            generator_lag,
            worst_window_p99_ms: worst.p99_ms,
            worst_window_p999_ms: worst.p999_ms,
            worst_window_at_s: seconds(worst.from_us),
            ordinary_worst_window_p99_ms: worst_window(&ordinary, from_us, until_us).p99_ms,
            server_cpu_us_per_message: server_cpu_s.map(|cpu_s| cpu_s * 1e6 / saved as f64),
            server_cpu_s,
            server_peak_memory_bytes: run.usage.as_ref().map(|usage| usage.nodes.peak_memory_bytes),
            front_peak_memory_bytes: run
                .usage
                .as_ref()
                .and_then(|usage| Some(usage.fronts.as_ref()?.peak_memory_bytes)),
            stored_bytes: run.usage.as_ref().map(|usage| usage.stored_bytes),
            least_stored_bytes: run.usage.as_ref().map(|usage| usage.least_stored_bytes),
            phases,
            timeline: Timeline::of(&sends, &deliveries, &bystanders, until_us),
            catch_up: spreads(
                catch_ups.into_iter().filter(|c| c.1 >= from_us).map(|(why, _, took)| (why, took)),
            ),
            until_current: spreads(
                returns.filter_map(|stay| Some((stay.arrival, stay.current_us? - stay.from_us))),
            ),
            operations: spreads(
                operations
                    .map(|o| (o.kind, o.confirmed_us.map_or(NEVER, |at_us| at_us - o.due_us))),
            ),
            slowest: slow::slowest(record, &index, between(&deliveries, from_us, NEVER)),
            faults: faults::costs(record, &index, &deliveries),
            devices: record.devices.len(),
            light_devices: run.light_devices,
            answers: run.answers.clone(),
            online: first_stays.filter(|stay| stay.arrival == Arrival::Setup).count(),
            dormant: run.dormant,
            shows: record.devices.iter().map(|device| device.shows.len()).sum(),
            skipped: run.skipped,
            clock_error_ms: seconds(run.clock_error_us) * 1e3,
            setup_s: seconds(run.setup_us),
            drain_s: seconds(run.drain_us),
            deliveries,
        }
    }

    /// Whether every promise held and everything that fell due was done.
    pub fn is_clean(&self) -> bool {
        self.violations == 0 && self.unfinished == 0 && self.dormant.whole == self.dormant.sampled
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(
            f,
            "{} devices, {} light, {} online; setup {:.1} s, drain {:.1} s",
            self.devices, self.light_devices, self.online, self.setup_s, self.drain_s
        )?;
        if let Census { accounts: accounts @ 1.., devices, conversations, sampled, whole } =
            self.dormant
        {
            writeln!(
                f,
                "dormant: {accounts} accounts, {devices} devices, {conversations} conversations; \
                 {whole} of a sample of {sampled} recovered whole"
            )?;
        }
        for (nth, phase) in self.phases.iter().enumerate() {
            let Phase { due, refused, saved_per_s, shows_per_s, .. } = phase;
            let note = if phase.warm_up { " (warm-up)" } else { "" };
            write!(f, "phase {}{note}: {due} due, {refused} refused, ", nth + 1)?;
            writeln!(f, "{saved_per_s:.0} saved/s, {shows_per_s:.0} shows/s")?;
            writeln!(
                f,
                "  {:.1} live and {:.1} total deliveries a send, {:.0} connects/s",
                phase.live_deliveries_per_send, phase.deliveries_per_send, phase.connects_per_s
            )?;
            writeln!(f, "  delivery  {}", phase.delivery)?;
            writeln!(f, "  bystanders  {}", phase.bystanders)?;
            writeln!(f, "  generator lag  {}", phase.generator_lag)?;
            if phase.until_current.count > 0 {
                writeln!(f, "  until current  {}", phase.until_current)?;
            }
            phase.used.iter().try_for_each(|used| writeln!(f, "  {used}"))?;
        }
        self.faults.iter().try_for_each(|cost| writeln!(f, "{cost}"))?;
        write!(
            f,
            "worst 10 s: p99 {:.1} ms, from {:.0} s; p99.9 {:.1} ms",
            self.worst_window_p99_ms, self.worst_window_at_s, self.worst_window_p999_ms
        )?;
        writeln!(f, "; ordinary sends' p99 {:.1} ms", self.ordinary_worst_window_p99_ms)?;
        for (reason, count) in self.refusals.iter().take(MAX_REASONS) {
            writeln!(f, "refused {count} times: {reason}")?;
        }
        self.slowest.iter().try_for_each(|slow| writeln!(f, "{slow}"))?;
        self.catch_up
            .iter()
            .try_for_each(|(why, spread)| writeln!(f, "catch-up, {why:?}: {spread}"))?;
        self.until_current
            .iter()
            .try_for_each(|(why, spread)| writeln!(f, "until current, {why:?}: {spread}"))?;
        self.operations
            .iter()
            .try_for_each(|(kind, spread)| writeln!(f, "operation, {kind:?}: {spread}"))?;
        if let (Some(cpu_us), Some(memory), Some(stored)) =
            (self.server_cpu_us_per_message, self.server_peak_memory_bytes, self.stored_bytes)
        {
            let (memory, stored) = (memory >> 20, stored >> 20);
            let least = self.least_stored_bytes.unwrap_or(0) >> 20;
            writeln!(
                f,
                "servers: {cpu_us:.0} µs of CPU a message, {memory} MiB at most in one node, \
                 {stored} MiB stored, at least {least} in each"
            )?;
        }
        writeln!(
            f,
            "generator lag: {}; clock error {:.2} ms",
            self.generator_lag, self.clock_error_ms
        )?;
        if self.void {
            writeln!(
                f,
                "VOID: the generator lagged by over {MAX_LAG_MS} ms; lower the scale or add generators"
            )?;
        }
        write!(
            f,
            "{}{} violations in {} shows; {} unfinished",
            self.violation_kinds, self.violations, self.shows, self.unfinished
        )
    }
}
