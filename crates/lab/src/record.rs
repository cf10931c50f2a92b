//! The record of a run: what each device sent, was told and showed. The checker and the report read only this.

use std::collections::BTreeMap;
use std::io::{BufRead, Write};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

use crate::workload::{Churn, EventKind, Tier};
use crate::{ChatNo, DeviceNo, MessageNo, Micros, NEVER, SECOND_US, User};

/// The version of the JSON lines.
const VERSION: u32 = 1;

/// All that happened in a run, or on one generator of it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Record {
    /// Facts about the whole run.
    pub run: Run,
    /// Joins and leavings of conversations.
    pub memberships: Vec<Membership>,
    /// Every message that fell due.
    pub sends: Vec<Send>,
    /// Every device.
    pub devices: Vec<Device>,
    /// Identity and membership operations.
    pub operations: Vec<Operation>,
    /// Comparisons of one user's devices.
    pub comparisons: Vec<Comparison>,
    /// Faults injected, or listed for injection from outside.
    pub faults: Vec<Fault>,
    /// The product's id for each conversation, by which to look for it in the cluster.
    pub chats: Vec<String>,
}

/// Facts about a whole run.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Run {
    /// When each phase ended.
    pub phase_ends_us: Vec<Micros>,
    /// How far two generators' clocks may differ.
    pub clock_error_us: Micros,
    /// Arrivals that had no eligible subject.
    pub skipped: u64,
    /// How long setup took.
    pub setup_us: Micros,
    /// How long the drain took.
    pub drain_us: Micros,
    /// When the whole cluster was lost, to be restored from a backup that kept up with it.
    #[serde(default)]
    pub losses_us: Vec<Micros>,
    /// How many offers by member devices were refused, for each reason.
    #[serde(default)]
    pub refusals: BTreeMap<String, u64>,
    /// The answers that devices got during the phases, by kind, and the entries that were pushed and fetched.
    #[serde(default)]
    pub answers: BTreeMap<String, u64>,
    /// How many of the devices were light.
    #[serde(default)]
    pub light_devices: usize,
    /// What the nodes used, where that could be read.
    pub usage: Option<Usage>,
    /// The accounts that took no part.
    #[serde(default)]
    pub dormant: Census,
    /// The first four bytes of this run's message ids, which its account names have too.
    #[serde(default)]
    pub nonce: u32,
}

/// How many dormant accounts there were, and how a sample of them was found after the drain.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Census {
    /// The accounts.
    pub accounts: u64,
    /// Their devices.
    pub devices: u64,
    /// Their conversations.
    pub conversations: u64,
    /// The accounts that real devices tried to recover.
    pub sampled: u64,
    /// Those that were recovered, with all their conversations.
    pub whole: u64,
}

impl Census {
    /// The sum of two generators'.
    #[must_use]
    pub fn plus(self, other: Self) -> Self {
        Self {
            accounts: self.accounts + other.accounts,
            devices: self.devices + other.devices,
            conversations: self.conversations + other.conversations,
            sampled: self.sampled + other.sampled,
            whole: self.whole + other.whole,
        }
    }
}

/// What all processes of one kind used together.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Consumption {
    /// How many there were.
    #[serde(default)]
    pub processes: usize,
    /// CPU time in each phase.
    pub phase_cpu_s: Vec<f64>,
    /// Resident memory at the end of each phase. The kernel's memory for sockets is not in it.
    #[serde(default)]
    pub phase_memory_bytes: Vec<u64>,
    /// The most memory that any one of them held.
    pub peak_memory_bytes: u64,
}

/// What a run's processes used. Only the first generator knows, so it never passes between them.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Usage {
    /// The nodes' part.
    #[serde(flatten)]
    pub nodes: Consumption,
    /// The fronts' part, if the lab started any.
    pub fronts: Option<Consumption>,
    /// The generators' part, if the lab started them.
    pub generators: Option<Consumption>,
    /// Bytes on all nodes' disks at the end.
    pub stored_bytes: u64,
    /// Bytes on the emptiest node's disk then.
    #[serde(default)]
    pub least_stored_bytes: u64,
}

/// The time in which a change took effect.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Span {
    /// When it was first asked for.
    pub begun_us: Micros,
    /// When it was confirmed, if it was.
    pub confirmed_us: Option<Micros>,
}

impl Span {
    /// A change that took effect before anything was sent.
    pub const SETUP: Self = Self { begun_us: -NEVER, confirmed_us: Some(-NEVER) };
}

/// A user joining or leaving a conversation.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Membership {
    /// The conversation.
    pub chat: ChatNo,
    /// The user.
    pub user: User,
    /// True for a join.
    pub joins: bool,
    /// When it fell due, which orders two changes that overlap, unless either was tried again.
    pub due_us: Micros,
    /// Whether it was tried again. Any of the tries may have taken effect, or several.
    #[serde(default)]
    pub is_retried: bool,
    /// When it took effect.
    pub span: Span,
}

/// One message, from its sender's side.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Send {
    /// Its number.
    pub message: MessageNo,
    /// Its sender.
    pub device: DeviceNo,
    /// Its conversation.
    pub chat: ChatNo,
    /// Whether it went to the hot group or to user 0.
    pub hot: bool,
    /// When it fell due.
    pub due_us: Micros,
    /// When the generator handed it to the device.
    pub handed_us: Micros,
    /// When its last offer began. A device's offers have strictly rising times.
    pub begun_us: Micros,
    /// How many of its offers were refused. Offers count from 0, and each has its own message id.
    pub refusals: u16,
    /// When the device was told that offer number `refusals` was saved.
    pub saved_us: Option<Micros>,
}

impl Send {
    /// Counts a refusal, and returns how long the next offer must wait.
    pub fn refuse(&mut self) -> Micros {
        let wait_us = SECOND_US << self.refusals.min(3);
        self.refusals = self.refusals.saturating_add(1);
        wait_us
    }
}

/// One device's life.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Device {
    /// Its number.
    pub device: DeviceNo,
    /// Its owner.
    pub user: User,
    /// When it was online in the schedule, in order.
    pub stays: Vec<Stay>,
    /// Its removal.
    pub removal: Option<Span>,
    /// Each time that a light device lost its connection while it was current, until it was current again or left.
    pub outages: Vec<Span>,
    /// What it showed, in order: first its history, then new messages.
    pub shows: Vec<Show>,
    /// By place in `shows`, all that the device had of each one that was not intact.
    pub evidence: Vec<(usize, String)>,
}

impl Device {
    /// Logs a show, with what `describe` says of it unless it is intact.
    pub fn show(&mut self, show: Show, describe: impl FnOnce() -> String) {
        if !show.intact {
            self.evidence.push((self.shows.len(), describe()));
        }
        self.shows.push(show);
    }

    /// Begins a stay.
    pub fn arrive(&mut self, arrival: Arrival, at_us: Micros) {
        self.stays.push(Stay { arrival, from_us: at_us, until_us: None, current_us: None });
    }

    /// Notes that the device is current, or has stopped trying, unless that has happened before in its last stay.
    pub fn end_catch_up(&mut self, at_us: Micros) {
        if let Some(stay) = self.stays.last_mut() {
            stay.current_us.get_or_insert(at_us);
        }
        if let Some(outage) = self.outages.last_mut() {
            outage.confirmed_us.get_or_insert(at_us);
        }
    }

    /// Notes that the device has lost its connection, unless it was catching up already.
    pub fn begin_outage(&mut self, at_us: Micros) {
        let was_current = self.stays.last().is_some_and(|stay| stay.current_us.is_some())
            && self.outages.last().is_none_or(|outage| outage.confirmed_us.is_some());
        if was_current {
            self.outages.push(Span { begun_us: at_us, confirmed_us: None });
        }
    }

    /// Ends the last stay, unless it has ended.
    pub fn depart(&mut self, at_us: Micros) {
        if let Some(stay) = self.stays.last_mut() {
            stay.until_us.get_or_insert(at_us);
        }
    }
}

/// A stretch of being online.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Stay {
    /// Why the device came online.
    pub arrival: Arrival,
    /// When it did.
    pub from_us: Micros,
    /// When it went offline or was removed, if it did.
    pub until_us: Option<Micros>,
    /// When a light device first knew that it lacked nothing, or else went offline.
    #[serde(default)]
    pub current_us: Option<Micros>,
}

/// Why a device came online.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Arrival {
    /// It was online when the phases began.
    Setup,
    /// It took another device's place.
    Swap,
    /// It returned from a storm.
    Storm,
    /// It woke.
    Sleeper,
    /// It was added or restored.
    NewDevice,
}

/// A device showing one message.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Show {
    /// The message.
    pub message: MessageNo,
    /// Which offer of it.
    pub offer: u16,
    /// Whether it was read from history rather than shown as new.
    pub history: bool,
    /// Whether its bytes, sender and conversation were those that were sent.
    pub intact: bool,
    /// Its place in its conversation's log, or 0 if that is not known.
    #[serde(default)]
    pub seq: u64,
    /// When.
    pub at_us: Micros,
}

/// An identity or membership operation.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Operation {
    /// Who made it.
    pub user: User,
    /// Which.
    pub kind: Churn,
    /// When it fell due.
    pub due_us: Micros,
    /// When it was confirmed, if it was.
    pub confirmed_us: Option<Micros>,
}

/// The tree state and keys of one user's online devices, at a time when they must agree.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Comparison {
    /// The user.
    pub user: User,
    /// When.
    pub at_us: Micros,
    /// Each device's root commitment and key check; none if it has no sending key.
    pub states: Vec<(DeviceNo, Option<String>)>,
    /// The devices that called their view of the account current. It tells a wrong answer from a delay.
    #[serde(default)]
    pub current: Vec<DeviceNo>,
    /// What was wrong between the devices and the store.
    #[serde(default)]
    pub amiss: Vec<String>,
}

impl Comparison {
    /// Whether all the devices have a sending key and the same state, and nothing is amiss.
    pub fn agrees(&self) -> bool {
        self.amiss.is_empty()
            && self.states.iter().all(|(_, state)| state.is_some() && *state == self.states[0].1)
    }
}

/// A fault and its time.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Fault {
    /// Which fault.
    pub kind: EventKind,
    /// Whether it hit nodes or fronts.
    #[serde(default)]
    pub on: Tier,
    /// Those that it hit; empty if it was left to be injected from outside.
    pub nodes: Vec<usize>,
    /// When it began.
    pub from_us: Micros,
    /// When it ended.
    pub until_us: Micros,
}

#[derive(Serialize, Deserialize)]
#[serde(tag = "type", rename_all = "snake_case")]
enum Line {
    Run {
        version: u32,
        #[serde(flatten)]
        run: Box<Run>,
    },
    Membership(Membership),
    Send(Send),
    Operation(Operation),
    Comparison(Comparison),
    Fault(Fault),
    Chat {
        chat: ChatNo,
        id: String,
    },
    Device {
        device: DeviceNo,
        user: User,
        stays: Vec<Stay>,
        removal: Option<Span>,
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        outages: Vec<Span>,
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        evidence: Vec<(usize, String)>,
    },
    Show {
        device: DeviceNo,
        #[serde(flatten)]
        show: Show,
    },
}

impl Record {
    /// Adds what another generator recorded.
    pub fn merge(&mut self, other: Self) {
        self.run.drain_us = self.run.drain_us.max(other.run.drain_us);
        self.run.clock_error_us = self.run.clock_error_us.max(other.run.clock_error_us);
        for (reason, count) in other.run.refusals {
            *self.run.refusals.entry(reason).or_default() += count;
        }
        for (kind, count) in other.run.answers {
            *self.run.answers.entry(kind).or_default() += count;
        }
        self.run.light_devices += other.run.light_devices;
        self.memberships.extend(other.memberships);
        self.sends.extend(other.sends);
        self.devices.extend(other.devices);
        self.operations.extend(other.operations);
        self.comparisons.extend(other.comparisons);
        self.faults.extend(other.faults);
    }

    /// Corrects every time at which a device did something.
    pub fn retime(&mut self, correct: impl Fn(Micros) -> Micros) {
        let fix = |at_us: &mut Micros| *at_us = correct(*at_us);
        let fix_span = |span: &mut Span| {
            span.confirmed_us.iter_mut().chain([&mut span.begun_us]).for_each(fix)
        };
        self.memberships.iter_mut().for_each(|membership| fix_span(&mut membership.span));
        for Send { due_us, handed_us, begun_us, saved_us, .. } in &mut self.sends {
            saved_us.iter_mut().chain([due_us, handed_us, begun_us]).for_each(fix);
        }
        for Operation { due_us, confirmed_us, .. } in &mut self.operations {
            confirmed_us.iter_mut().chain([due_us]).for_each(fix);
        }
        for device in &mut self.devices {
            device.removal.iter_mut().chain(&mut device.outages).for_each(fix_span);
            for Stay { from_us, until_us, current_us, .. } in &mut device.stays {
                until_us.iter_mut().chain(current_us).chain([from_us]).for_each(fix);
            }
            device.shows.iter_mut().for_each(|show| fix(&mut show.at_us));
        }
    }

    /// Writes one JSON object a line. A device's `show` lines follow its `device` line.
    pub fn write_lines(&self, mut out: impl Write) -> Result<()> {
        let devices = self.devices.iter().flat_map(
            |&Device { device, user, ref stays, removal, ref outages, ref shows, ref evidence }| {
                let (stays, outages, evidence) = (stays.clone(), outages.clone(), evidence.clone());
                let head = Line::Device { device, user, stays, removal, outages, evidence };
                std::iter::once(head)
                    .chain(shows.iter().map(move |&show| Line::Show { device, show }))
            },
        );
        let lines = std::iter::once(Line::Run { version: VERSION, run: self.run.clone().into() })
            .chain(self.faults.iter().cloned().map(Line::Fault))
            .chain((0..).zip(self.chats.iter().cloned()).map(|(chat, id)| Line::Chat { chat, id }))
            .chain(self.memberships.iter().copied().map(Line::Membership))
            .chain(self.operations.iter().copied().map(Line::Operation))
            .chain(self.comparisons.iter().cloned().map(Line::Comparison))
            .chain(self.sends.iter().copied().map(Line::Send))
            .chain(devices);
        for line in lines {
            serde_json::to_writer(&mut out, &line)?;
            out.write_all(b"\n")?;
        }
        Ok(out.flush()?)
    }

    /// Reads what [`Self::write_lines`] wrote.
    pub fn read_lines(input: impl BufRead) -> Result<Self> {
        let mut record = Self::default();
        for (index, line) in input.lines().enumerate() {
            record
                .read_line(&line?)
                .with_context(|| format!("line {} of the record", index + 1))?;
        }
        ensure!(!record.run.phase_ends_us.is_empty(), "the record has no `run` line");
        Ok(record)
    }

    fn read_line(&mut self, line: &str) -> Result<()> {
        if line.trim().is_empty() {
            return Ok(());
        }
        match serde_json::from_str(line)? {
            Line::Run { version, run } => {
                ensure!(version == VERSION, "this lab reads version {VERSION}, not {version}");
                self.run = *run;
            }
            Line::Membership(membership) => self.memberships.push(membership),
            Line::Send(send) => self.sends.push(send),
            Line::Operation(operation) => self.operations.push(operation),
            Line::Comparison(comparison) => self.comparisons.push(comparison),
            Line::Fault(fault) => self.faults.push(fault),
            Line::Chat { id, .. } => self.chats.push(id),
            Line::Device { device, user, stays, removal, outages, evidence } => {
                let shows = Vec::new();
                self.devices.push(Device {
                    device,
                    user,
                    stays,
                    removal,
                    outages,
                    shows,
                    evidence,
                });
            }
            Line::Show { device, show } => {
                let current = self.devices.last_mut().filter(|current| current.device == device);
                current
                    .context("a `show` line must follow its own `device` line")?
                    .shows
                    .push(show);
            }
        }
        Ok(())
    }
}
