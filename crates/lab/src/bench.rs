//! Single measurements on three nodes of one machine. Each is a small schedule, checked like any other run.

use std::collections::{BTreeMap, HashMap};
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use lanternpost_client::{Config, Failover, Options};
use serde::Serialize;

use crate::driver::{self, Crowd};
use crate::fleet::Fleet;
use crate::nodes::{Local, Servers};
use crate::record::{Arrival, Record};
use crate::report::Report;
use crate::report::timing::Spread;
use crate::schedule::{Action, Add, Backlog, ChatKind, Operation, Remove, Schedule, Start};
use crate::versus::{CHAT_DEVICES, pairs};
use crate::workload::Churn;
use crate::{ChatNo, DeviceNo, MessageNo, Micros, NEVER, SECOND_US};

const NODES: usize = 3;
const TIGHT_BUDGET_MIB: u64 = 128;
const MESSAGE_BYTES: u32 = 350;
/// How often a quick measurement is made within one run, and how far apart.
const REPEATS: usize = 5;
const GAP_US: Micros = 3 * SECOND_US;
/// How many conversations fill a first screen.
const RECENT_CHATS: usize = 10;

/// What to measure.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Row {
    /// A device with a durable store wakes to 40,000 messages over 300 epochs.
    Sleeper,
    /// A new device with a durable store loads a million messages in 200 conversations.
    History,
    /// A device that has written in 200 conversations is removed.
    Removal,
    /// The first message after a device's removal, in a group of 1,000.
    Group,
    /// The nodes' memory for each of 15,000 idle connections.
    Idle,
    /// The same with a memory budget of 128 MiB, so that filling caches hardly count.
    IdleTight,
    /// Bytes stored beyond the plaintext, over a million messages.
    Stored,
}

/// A row's figures, with units in their names.
pub type Figures = BTreeMap<&'static str, f64>;

/// Readings taken before the first phase and after the last.
#[derive(Clone, Copy)]
struct Gauges {
    node_memory_bytes: u64,
    stored_bytes: u64,
}

impl Gauges {
    fn read(nodes: &mut Local) -> Self {
        let node_memory_bytes = (0..NODES).map(|node| nodes.cluster.usage(node).memory_bytes).sum();
        Self { node_memory_bytes, stored_bytes: nodes.stored_bytes().iter().sum() }
    }
}

/// User 0 with `own` devices, and `count` contacts with one device each. Conversation `i` is with device `contacts[i]`.
fn star(own: &[Start], count: u32) -> (Schedule, Vec<DeviceNo>) {
    let mut schedule = Schedule::default();
    schedule.add_user(own);
    let contact = |_| {
        let (user, devices) = schedule.add_user(&[Start::Online]);
        schedule.add_chat(ChatKind::Contacts, vec![user, 0]);
        devices[0]
    };
    let contacts = (0..count).map(contact).collect();
    (schedule, contacts)
}

/// Has setup send these messages, while device 0 rotates `epochs` times.
fn backlog(schedule: &mut Schedule, sends: impl Iterator<Item = (ChatNo, DeviceNo)>, epochs: u32) {
    let first = schedule.messages.len() as MessageNo;
    for (chat, device) in sends {
        schedule.add_message(device, chat, MESSAGE_BYTES);
    }
    let messages = first..schedule.messages.len() as MessageNo;
    schedule.backlogs.push(Backlog { sleeper: 0, rotator: 0, messages, epochs });
}

/// User 0's devices: one that stays online, and those that the repeats use.
fn first_and(rest: Start) -> Vec<Start> {
    [Start::Online].into_iter().chain([rest; REPEATS]).collect()
}

fn repeats() -> impl Iterator<Item = (DeviceNo, Micros)> {
    (1..=REPEATS as DeviceNo).zip((0..).step_by(GAP_US as usize))
}

fn remove(target: DeviceNo) -> Action {
    Action::Operate(
        0,
        Box::new(Operation::Remove(Remove { target, by: 0, seconder: None, forbidden: None })),
    )
}

impl Row {
    /// The row's stated size: its messages, conversations, members or connections.
    fn size(self) -> u32 {
        match self {
            Self::Sleeper => 40_000,
            Self::History | Self::Stored => 1_000_000,
            Self::Removal => 200,
            Self::Group => 1_000,
            Self::Idle | Self::IdleTight => 15_000,
        }
    }

    fn schedule(self, size: u32) -> Schedule {
        let in_turn = |contacts: Vec<DeviceNo>| {
            (0..contacts.len() as ChatNo).zip(contacts).cycle().take(size as usize)
        };
        let mut schedule;
        match self {
            Self::Sleeper => {
                let contacts;
                (schedule, contacts) = star(&first_and(Start::Asleep), 20);
                backlog(&mut schedule, in_turn(contacts), size * 3 / 400);
                for (device, at_us) in repeats() {
                    schedule.add_step(at_us, Action::Connect(device, Arrival::Sleeper));
                    schedule.add_send(at_us, device, 0, MESSAGE_BYTES);
                }
            }
            Self::History => {
                let contacts;
                (schedule, contacts) = star(&[Start::Online, Start::Later], 200);
                backlog(&mut schedule, in_turn(contacts), 0);
                schedule.add_step(
                    0,
                    Action::Operate(0, Box::new(Operation::Add(Add { new: 1, by: vec![0] }))),
                );
            }
            Self::Removal => {
                schedule = star(&first_and(Start::Online), size).0;
                backlog(
                    &mut schedule,
                    repeats().flat_map(|(device, _)| (0..size).map(move |chat| (chat, device))),
                    0,
                );
                repeats().for_each(|(device, at_us)| schedule.add_step(at_us, remove(device)));
            }
            Self::Group => {
                schedule = Schedule::default();
                schedule.add_user(&first_and(Start::Online));
                let sender =
                    (1..size).map(|_| schedule.add_user(&[Start::Online]).1[0]).last().unwrap_or(0);
                let group = schedule.add_chat(ChatKind::Group, (0..size).collect());
                backlog(&mut schedule, [(group, sender)].into_iter(), 0);
                for (device, at_us) in repeats() {
                    schedule.add_step(at_us, remove(device));
                    schedule.add_send(at_us + SECOND_US, sender, group, MESSAGE_BYTES);
                }
            }
            Self::Idle | Self::IdleTight => {
                schedule = pairs(size, Start::Offline);
                for device in 0..schedule.devices.len() as DeviceNo {
                    schedule.add_step(
                        Micros::from(device) * 500,
                        Action::Connect(device, Arrival::Swap),
                    );
                }
            }
            Self::Stored => {
                schedule = pairs(2_000.min(size), Start::Offline);
                for (nth, device) in
                    (0..Micros::from(size)).zip((0..schedule.devices.len() as DeviceNo).cycle())
                {
                    if nth < schedule.devices.len() as Micros {
                        schedule.add_step(nth * 100, Action::Connect(device, Arrival::Swap));
                    }
                    schedule.add_send(nth * 100, device, device / CHAT_DEVICES, MESSAGE_BYTES);
                }
            }
        }
        schedule.phase_ends_us = vec![schedule.steps.last().map_or(0, |step| step.at_us) + GAP_US];
        schedule
    }

    /// Runs the row at `scale` times its stated size, on nodes that share `cpus`. Fails on any violation.
    pub async fn measure(self, scale: f64, program: &Path, cpus: &[usize]) -> Result<Figures> {
        ensure!(scale > 0.0 && scale <= 10.0, "--scale must be above 0 and at most 10");
        let size = ((f64::from(self.size()) * scale) as u32).max(CHAT_DEVICES);
        let (schedule, homes) =
            (self.schedule(size), tempfile::TempDir::with_prefix("lanternpost-lab-homes-")?);
        let durable: Vec<_> = schedule
            .devices
            .iter()
            .map(|d| matches!(d.start, Start::Asleep | Start::Later))
            .collect();
        let mut nodes = Local::start(program, None, NODES, |options| {
            options.cpus = cpus.to_vec();
            if self == Self::IdleTight {
                options.limits.memory_mib = TIGHT_BUDGET_MIB;
            }
        })?;
        let idle = matches!(self, Self::Idle | Self::IdleTight);
        let options = |device: DeviceNo| {
            let failover = if idle { Failover::Background } else { Failover::default() };
            let usual = driver::device_options(&nodes.file, failover);
            if !durable[device as usize] {
                return usual;
            }
            let key = lanternpost_crypto::Secret::generate(&mut rand::rng());
            let storage = Options::home(homes.path().join(device.to_string()), key).storage;
            Options {
                storage,
                config: Config { keep_messages: None, journal_pool: None, ..usual.config },
                ..usual
            }
        };
        let mut fleet = Fleet::solo();
        let crowd = Crowd::new(schedule, Default::default(), &mut fleet, options).await?;
        crowd.set_up(&mut fleet).await?;
        if idle {
            // Fresh processes, or connections would reuse memory that setup has freed, and seem to cost less.
            nodes.cluster.stop_all()?;
            nodes.cluster.restart_all()?;
            nodes.cluster.wait_ready(Duration::from_secs(60))?;
        }
        crowd.start(&mut fleet, None).await?;
        let before = Gauges::read(&mut nodes);
        let own_memory = || {
            lanternpost_server::measure(std::process::id()).map_or(0, |usage| usage.memory_bytes)
        };
        let (own_before, mut own_peak) = (own_memory(), 0);
        let work = async {
            crowd.play().await?;
            let after = Gauges::read(&mut nodes);
            crowd.drain(&mut fleet).await.map(|()| after)
        };
        let sample = async {
            loop {
                own_peak = own_memory().max(own_peak);
                tokio::time::sleep(Duration::from_millis(50)).await;
            }
        };
        let after = tokio::select! { after = work => after?, () = sample => unreachable!("sampling never ends") };
        let record = crowd.finish(&mut fleet).await?;
        let report = Report::of(&record);
        ensure!(report.is_clean(), "the run was not clean:\n{report}");

        let growth = |before: u64, after: u64| after as f64 - before as f64;
        let mut figures = self.timings(&record, &report).context("the run has nothing to time")?;
        figures.extend(match self {
            Self::History => {
                Some(("memory_growth_mib", growth(own_before, own_peak) / f64::from(1 << 20)))
            }
            Self::Idle | Self::IdleTight => {
                let bytes = growth(before.node_memory_bytes, after.node_memory_bytes);
                Some(("kib_per_connection", bytes / 1024.0 / record.devices.len() as f64))
            }
            Self::Stored => {
                let each = growth(before.stored_bytes, after.stored_bytes)
                    / f64::from(size)
                    / NODES as f64;
                Some(("bytes_per_message_and_replica", each - f64::from(MESSAGE_BYTES)))
            }
            _ => None,
        });
        figures.insert("size", size.into());
        Ok(figures)
    }

    fn timings(self, record: &Record, report: &Report) -> Option<Figures> {
        let timed = record.sends.iter().filter(|send| send.due_us >= 0);
        let saving =
            Spread::of(timed.map(|send| send.saved_us.map_or(NEVER, |at_us| at_us - send.due_us)));
        let both =
            |median, most, spread: &Spread| vec![(median, spread.p50_ms), (most, spread.max_ms)];
        let saved = both("send_saved_median_ms", "send_saved_max_ms", &saving);
        let figures = match self {
            Self::Sleeper => [
                saved,
                both(
                    "caught_up_median_ms",
                    "caught_up_max_ms",
                    report.catch_up.get(&Arrival::Sleeper)?,
                ),
            ]
            .concat(),
            Self::History => {
                let all = report.catch_up.get(&Arrival::NewDevice)?.max_ms;
                vec![
                    ("recent_chats_ms", recent_chats_us(record, 1)? as f64 / 1e3),
                    ("all_history_ms", all),
                ]
            }
            Self::Removal => both(
                "confirmed_median_ms",
                "confirmed_max_ms",
                report.operations.get(&Churn::Remove)?,
            ),
            Self::Group => [
                saved,
                both("shown_by_all_median_ms", "shown_by_all_max_ms", &report.phases[0].delivery),
            ]
            .concat(),
            Self::Idle | Self::IdleTight | Self::Stored => Vec::new(),
        };
        Some(figures.into_iter().collect())
    }
}

/// When a device had the newest message of each of the most recently active conversations.
fn recent_chats_us(record: &Record, device: DeviceNo) -> Option<Micros> {
    let mut sends: Vec<_> = record.sends.iter().collect();
    sends.sort_by_key(|send| (send.saved_us, send.begun_us));
    let newest: HashMap<_, _> = sends.into_iter().map(|send| (send.chat, send)).collect();
    let mut newest: Vec<_> = newest.into_values().collect();
    newest.sort_by_key(|send| std::cmp::Reverse(send.saved_us));
    newest.truncate(RECENT_CHATS);
    let shows = &record.devices.iter().find(|log| log.device == device)?.shows;
    shows
        .iter()
        .filter(|show| newest.iter().any(|send| send.message == show.message))
        .map(|show| show.at_us)
        .max()
}
