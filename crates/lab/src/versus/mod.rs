//! Lanternpost against NATS JetStream: one schedule, played on each in turn, on the same cores.

pub mod nats;
mod nats_servers;

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};

use anyhow::Result;
use lanternpost_client::Failover;
use rand::SeedableRng;
use serde::Serialize;

use crate::check::Verdict;
use crate::clock::Clock;
use crate::driver::{self, Crowd};
use crate::fleet::Fleet;
use crate::nodes::Local;
use crate::record::Record;
use crate::report::Report;
use crate::report::timing::{Delivery, Spread};
use crate::schedule::draw::{self, Zipf};
use crate::schedule::{ChatKind, Fault, Schedule, Start};
use crate::watch::watch;
use crate::workload::{EventKind, Target};
use crate::{DeviceNo, MessageNo, NEVER, SECOND_US, micros};

/// Devices in each conversation: a sender and four receivers.
pub const CHAT_DEVICES: u32 = 5;
const NODES: usize = 3;
const SENDER_ZIPF: f64 = 0.5;
const WARM_UP_S: f64 = 5.0;
/// Messages are prepared for this rate when going flat out.
const MOST_PER_S: f64 = 250_000.0;

/// A way to load both systems.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Case {
    /// A steady rate.
    Steady,
    /// Each send is followed by another as soon as it is saved.
    FlatOut,
    /// A steady rate, while the busiest node is killed.
    Kill,
    /// A steady rate, while the busiest node is frozen.
    Freeze,
}

/// The load that both systems get.
#[derive(Clone, Debug, clap::Args)]
pub struct Load {
    /// Connected devices; each message reaches four of them.
    #[arg(long, default_value_t = 8_000, value_parser = clap::value_parser!(u32).range(5..=1_000_000))]
    pub connections: u32,
    /// Sends a second in the steady case.
    #[arg(long, default_value_t = 10_000, value_parser = clap::value_parser!(u32).range(1..=250_000))]
    pub rate: u32,
    /// Sends a second while a node fails.
    #[arg(long, default_value_t = 1_000, value_parser = clap::value_parser!(u32).range(1..=250_000))]
    pub fault_rate: u32,
    /// Unsaved sends at any moment when flat out.
    #[arg(long, default_value_t = 4_096, value_parser = clap::value_parser!(u32).range(1..=1_000_000))]
    pub in_flight: u32,
    /// The length of each message.
    #[arg(long, default_value_t = 350, value_parser = clap::value_parser!(u32).range(0..=65_536))]
    pub bytes: u32,
    /// Sends everything to NATS on this many of the connections, as back-end services would [default: all].
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    pub nats_publishers: Option<u32>,
    /// The timed length of each run, after a 5 s warm-up.
    #[arg(long, default_value_t = 20, value_parser = clap::value_parser!(u32).range(1..=300))]
    pub secs: u32,
}

/// Adds `connections` devices in conversations of [`CHAT_DEVICES`]: device `d` is in conversation `d / 5`.
pub fn pairs(connections: u32, start: Start) -> Schedule {
    let mut schedule = Schedule::default();
    for _ in 0..connections / CHAT_DEVICES {
        let users = vec![schedule.add_user(&[start; 2]).0, schedule.add_user(&[start; 3]).0];
        schedule.add_chat(ChatKind::Contacts, users);
    }
    schedule
}

impl Load {
    /// The schedule of a case. Flat out, it has messages but no steps.
    pub fn schedule(&self, case: Case) -> Schedule {
        let mut schedule = pairs(self.connections, Start::Online);
        let (mut rng, mut senders) = (draw::Rng::seed_from_u64(1), Zipf::new(SENDER_ZIPF));
        let (end_s, mut now_s) = (WARM_UP_S + f64::from(self.secs), 0.0);
        let per_s = match case {
            Case::Steady => self.rate.into(),
            Case::FlatOut => MOST_PER_S,
            Case::Kill | Case::Freeze => self.fault_rate.into(),
        };
        while now_s < end_s {
            let device =
                senders.pick(&mut rng, schedule.devices.len(), |_| true).unwrap_or(0) as DeviceNo;
            if case == Case::FlatOut {
                schedule.add_message(device, device / CHAT_DEVICES, self.bytes);
            } else {
                schedule.add_send(micros(now_s), device, device / CHAT_DEVICES, self.bytes);
            }
            now_s += draw::gap_s(&mut rng, per_s);
        }
        schedule.phase_ends_us = vec![micros(WARM_UP_S), micros(end_s)];
        if let Case::Kill | Case::Freeze = case {
            let kind = if case == Case::Kill { EventKind::Kill } else { EventKind::Pause };
            let from_us = micros(WARM_UP_S + f64::from(self.secs) / 4.0);
            let fault = Fault::new(kind, from_us, micros(end_s));
            schedule.faults.push(Fault { target: Target::Busiest, ..fault });
        }
        schedule
    }

    fn window(&self, case: Case) -> u32 {
        if case == Case::FlatOut { self.in_flight } else { 0 }
    }
}

/// Keeps `window` sends unsaved from the first phase until the last ends, taking the messages in order.
fn saturate<F>(window: u32, next: impl Fn(MessageNo) -> Option<F> + Send + Sync + 'static)
where
    F: Future<Output = ()> + Send + 'static,
{
    let shared = Arc::new((AtomicU32::new(0), next));
    for _ in 0..window {
        let shared = shared.clone();
        tokio::spawn(async move {
            while let Some(saved) = shared.1(shared.0.fetch_add(1, Ordering::Relaxed)) {
                saved.await;
            }
        });
    }
}

/// The sender of a message, unless the messages or the time have run out.
fn sender(schedule: &Schedule, clock: &Clock, message: MessageNo) -> Option<DeviceNo> {
    schedule
        .messages
        .get(message as usize)
        .filter(|_| clock.now_us() < schedule.end_us())
        .map(|planned| planned.device)
}

/// Plays a case on three fresh Lanternpost nodes that share `cpus`.
pub async fn lanternpost(
    load: &Load,
    case: Case,
    program: &Path,
    cpus: &[usize],
    failover: Failover,
) -> Result<Record> {
    let mut nodes = Local::start(program, None, NODES, |options| options.cpus = cpus.to_vec())?;
    let (mut fleet, options) = (Fleet::solo(), |_| driver::device_options(&nodes.file, failover));
    let crowd = Crowd::new(load.schedule(case), Default::default(), &mut fleet, options).await?;
    crowd.set_up(&mut fleet).await?;
    crowd.start(&mut fleet, None).await?;
    let playing = crowd.play();
    crowd.stage.clock.sleep_until(0).await;
    let shared = crowd.clone();
    saturate(load.window(case), move |message| {
        let stage = &shared.stage;
        let puppet = shared.puppet(sender(&stage.schedule, &stage.clock, message)?).clone();
        let handed = puppet.send(stage, message, stage.clock.now_us());
        Some(async move { puppet.finished(handed).await })
    });
    driver::conclude(&crowd, &mut fleet, &mut nodes, playing).await
}

/// Plays a case on three fresh NATS servers that share `cpus`.
pub async fn jetstream(load: &Load, case: Case, server: &Path, cpus: &[usize]) -> Result<Record> {
    let mut servers = nats_servers::NatsServers::start(server, NODES, cpus)?;
    let peer =
        nats::Peer::connect(load.schedule(case), servers.addrs(), load.nats_publishers).await?;
    peer.clock.start_at_age(peer.clock.age_us() + SECOND_US);
    let playing = peer.play();
    peer.clock.sleep_until(0).await;
    let shared = peer.clone();
    saturate(load.window(case), move |message| {
        sender(&shared.schedule, &shared.clock, message)
            .map(|_| shared.clone().send(message, shared.clock.now_us()))
    });
    let watched = watch(&mut servers, &peer.schedule, &peer.clock).await?;
    playing.await?;
    let mut record = peer.finish().await;
    watched.add_to(&mut record, &mut servers);
    Ok(record)
}

/// One system's figures in one case.
#[derive(Debug, Serialize)]
pub struct Outcome {
    /// Which system.
    pub system: &'static str,
    /// Which case.
    pub case: Case,
    /// Sends saved a second.
    pub saved_per_s: f64,
    /// Messages shown a second.
    pub shows_per_s: f64,
    /// From due until saved.
    pub saving: Spread,
    /// From due until the last receiver showed it.
    pub delivery: Spread,
    /// All servers' CPU time for each message that was both saved and shown in the timed phase.
    pub server_cpu_us_per_message: f64,
    /// The inverse of that.
    pub messages_per_core_s: f64,
    /// How many cores the servers kept busy.
    pub server_cores: f64,
    /// What the checker found. NATS does not promise to deliver republished messages across a reconnection.
    pub violations: u64,
    /// The violations by kind, with examples.
    pub violation_kinds: Verdict,
    /// Sends that were never saved.
    pub unfinished: usize,
    /// Whether the generator lagged too much for the times to count. Flat out, times are not the point.
    pub void: bool,
    /// Each message's time until saved, for plots.
    #[serde(skip)]
    pub savings: Vec<Delivery>,
    /// The full report.
    #[serde(skip)]
    pub report: Report,
}

impl Outcome {
    /// Checks and summarises a record.
    pub fn of(system: &'static str, case: Case, record: &Record) -> Self {
        let report = Report::of(record);
        let savings = record.sends.iter().map(|send| Delivery {
            message: send.message,
            due_us: send.due_us,
            took_us: send.saved_us.map_or(NEVER, |at_us| at_us - send.due_us),
            hot: false,
        });
        let mut savings: Vec<_> = savings.collect();
        savings.sort_by_key(|saving| saving.due_us);
        let timed = &report.phases[1];
        let done_per_s = timed.saved_per_s.min(timed.shows_per_s / f64::from(CHAT_DEVICES - 1));
        let server_cores = report.server_cpu_s.unwrap_or(f64::NAN) / timed.secs;
        Self {
            system,
            case,
            saved_per_s: timed.saved_per_s,
            shows_per_s: timed.shows_per_s,
            saving: Spread::of(
                savings.iter().filter(|s| s.due_us >= micros(WARM_UP_S)).map(|s| s.took_us),
            ),
            delivery: timed.delivery,
            server_cpu_us_per_message: server_cores * 1e6 / done_per_s,
            messages_per_core_s: done_per_s / server_cores,
            server_cores,
            violations: report.violations,
            violation_kinds: report.violation_kinds.clone(),
            unfinished: report.unfinished,
            void: report.void && case != Case::FlatOut,
            savings,
            report,
        }
    }
}

impl std::fmt::Display for Outcome {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self {
            system, case, saved_per_s, shows_per_s, server_cores, messages_per_core_s, ..
        } = self;
        let void = if self.void { "; VOID: the generator lagged" } else { "" };
        writeln!(
            f,
            "{case:?}, {system}: {saved_per_s:.0} saved/s, {shows_per_s:.0} shows/s{void}"
        )?;
        writeln!(f, "  until saved  {}\n  until shown  {}", self.saving, self.delivery)?;
        write!(f, "  servers      {:.0} µs a message, ", self.server_cpu_us_per_message)?;
        writeln!(
            f,
            "{messages_per_core_s:.0} messages a core-second, {server_cores:.1} cores busy"
        )?;
        let Self { violation_kinds, violations, unfinished, .. } = self;
        write!(
            f,
            "{violation_kinds}  checker      {violations} violations, {unfinished} unfinished"
        )
    }
}
