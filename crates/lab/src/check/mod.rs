//! The checker: holds a record against the promises. It shares no code with the product.

pub mod index;
#[cfg(test)]
pub(crate) mod tests;

use std::collections::{BTreeMap, HashSet};
use std::fmt;

use lanternpost_sim::SendOrder;
use rayon::prelude::*;
use serde::Serialize;

use self::index::{Claim, Index};
use crate::record::{Device, Record, Send, Show};
use crate::{ChatNo, DeviceNo, Micros};

/// How many cases of each kind of violation are described.
const EXAMPLES: usize = 5;
/// How much of its evidence an example quotes. The record has it all.
const EVIDENCE_CHARS: usize = 600;

/// A way to break a promise.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Violation {
    /// A saved message is missing on a member device.
    Missing,
    /// A message was shown as a placeholder, or with the wrong bytes, sender or conversation.
    Unreadable,
    /// A message was shown twice.
    Duplicate,
    /// A message was shown out of its sender device's order.
    OutOfOrder,
    /// A removed device read a message begun after its removal was confirmed.
    RemovedRead,
    /// A send that a device began after its removal was confirmed was saved or shown.
    RemovedSent,
    /// A message was shown that was refused, or never sent.
    Unsent,
    /// A message was shown to a user who was not in its conversation.
    Outsider,
    /// One user's online devices differ in tree state or keys.
    Diverged,
}

/// The cases of one kind of violation.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Cases {
    /// How many there were.
    pub count: u64,
    /// The first few, described.
    pub examples: Vec<String>,
}

/// All violations in a record, by kind.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Verdict(pub BTreeMap<Violation, Cases>);

impl Verdict {
    /// The number of violations of all kinds.
    pub fn total(&self) -> u64 {
        self.0.values().map(|cases| cases.count).sum()
    }

    fn note(&mut self, violation: Violation, describe: impl FnOnce() -> String) {
        let cases = self.0.entry(violation).or_default();
        cases.count += 1;
        if cases.examples.len() < EXAMPLES {
            cases.examples.push(describe());
        }
    }

    fn merge(mut self, other: Self) -> Self {
        for (violation, more) in other.0 {
            let cases = self.0.entry(violation).or_default();
            cases.count += more.count;
            cases.examples.extend(more.examples);
            cases.examples.truncate(EXAMPLES);
        }
        self
    }
}

/// Each kind with its count and its examples, as whole lines.
impl fmt::Display for Verdict {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (violation, cases) in &self.0 {
            writeln!(f, "{violation:?}: {}", cases.count)?;
            cases.examples.iter().try_for_each(|example| writeln!(f, "  {example}"))?;
        }
        Ok(())
    }
}

/// Finds every violation in a record.
pub fn check(record: &Record) -> Verdict {
    let index = Index::new(record);
    let users = index.users.par_iter().map(|(user, devices)| {
        let mut verdict = Verdict::default();
        let owed = index.owed(*user, devices);
        for (nth, device) in devices.iter().enumerate() {
            check_shows(&index, device, &mut verdict);
            for &position in owed.sends.iter().filter(|_| device.removal.is_none()) {
                let send = &record.sends[position];
                if send.device != device.device && owed.shown_at(nth, position).is_none() {
                    verdict.note(Violation::Missing, || describe(device, send));
                }
            }
        }
        verdict
    });
    let mut verdict = users.reduce(Verdict::default, Verdict::merge);
    for send in
        record.sends.iter().filter(|send| send.saved_us.is_some() && index.is_forbidden(send))
    {
        verdict.note(Violation::RemovedSent, || format!("saved: {send:?}"));
    }
    for comparison in &record.comparisons {
        if !comparison.agrees() {
            verdict.note(Violation::Diverged, || format!("{comparison:?}"));
        }
    }
    verdict
}

fn describe(device: &Device, send: &Send) -> String {
    format!("on device {} of user {}: {send:?}", device.device, device.user)
}

/// What a device has shown so far, either as new or as history.
#[derive(Default)]
struct Seen {
    positions: HashSet<usize>,
    order: SendOrder<DeviceNo, ChatNo, Micros>,
}

impl Seen {
    fn admit(&mut self, position: usize, send: &Send, show: &Show) -> Option<Violation> {
        if !self.positions.insert(position) {
            return Some(Violation::Duplicate);
        }
        // History is read one conversation at a time, so only new messages have an order across conversations.
        let saved_us = send.saved_us.filter(|_| !show.history);
        let shown = self.order.show(send.device, send.chat, send.begun_us, saved_us);
        shown.is_err().then_some(Violation::OutOfOrder)
    }
}

fn check_shows(index: &Index, device: &Device, verdict: &mut Verdict) {
    let removed_us = device.removal.and_then(|removal| removal.confirmed_us);
    let mut seen = [Seen::default(), Seen::default()];
    for (place, show) in device.shows.iter().enumerate() {
        let shown = || match device.evidence.iter().find(|(of, _)| *of == place) {
            Some((_, evidence)) => format!("{show:?} {evidence:.EVIDENCE_CHARS$}"),
            None => format!("{show:?}"),
        };
        let Some(position) = index.position(show.message) else {
            verdict.note(Violation::Unsent, || format!("on device {}: {}", device.device, shown()));
            continue;
        };
        let send = &index.sends[position];
        let violation = if index.is_forbidden(send) {
            Some(Violation::RemovedSent)
        } else if show.offer != send.refusals && !index.is_of_lost_offer(device, send, show) {
            Some(Violation::Unsent)
        } else if removed_us
            .is_some_and(|at_us| send.begun_us > at_us.saturating_add(index.clock_error_us))
        {
            show.intact.then_some(Violation::RemovedRead)
        } else if index.claim(device.user, send) == Claim::None {
            Some(Violation::Outsider)
        } else if !show.intact {
            // A device that is being removed is right not to be able to read.
            let leaving = device.removal.is_some_and(|removal| removal.begun_us <= show.at_us);
            (!leaving).then_some(Violation::Unreadable)
        } else if show.offer != send.refusals {
            None
        } else {
            seen[usize::from(show.history)].admit(position, send, show)
        };
        if let Some(violation) = violation {
            verdict.note(violation, || format!("{} {}", describe(device, send), shown()));
        }
    }
}
