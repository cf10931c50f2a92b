//! Which devices were stolen, and so whose settings no longer count.
//!
//! A report of a theft is a setting like any other, and a thief can write one too. So a report, or its
//! withdrawal, counts only if its author has outlasted the device that it is about. That judges the
//! device that went last first, and leaves no circle: the owner's report voids a thief's.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use lanternpost_identity::DeviceId;
use serde::{Deserialize, Serialize};

use super::version::{Source, Statement};
use crate::note::{Author, Kept, Setting, Version};

/// Only a thief writes more. The first and the last are kept, so a flood drops none from before it.
const MAX_REPORTS_OF_A_DEVICE: usize = 512;

/// Every report that the account's devices have written, by the device whose message brought it.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Reports(BTreeMap<DeviceId, BTreeSet<Report>>);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Report {
    brought_ms: u64,
    author: Author,
    version: Version,
    device: DeviceId,
    /// `None` withdraws all earlier reports of that device.
    since_ms: Option<u64>,
}

/// The thefts that count.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Thefts(BTreeMap<DeviceId, Theft>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Theft {
    since_ms: u64,
    reported_ms: u64,
}

impl Reports {
    pub(super) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// False unless `said` is a report that is new.
    pub(super) fn insert(&mut self, said: &Statement) -> bool {
        let (Setting::Theft { device, since_ms }, Some(author)) = (&said.setting, said.author())
        else {
            return false;
        };
        let (brought_ms, version) = (said.carrier.at_ms, said.version);
        let all = self.0.entry(said.carrier.device).or_default();
        let report = Report { brought_ms, author, version, device: *device, since_ms: *since_ms };
        let is_new = all.insert(report);
        if all.len() > MAX_REPORTS_OF_A_DEVICE {
            let middle = *all.iter().nth(MAX_REPORTS_OF_A_DEVICE / 2).expect("there are more");
            all.remove(&middle);
        }
        is_new
    }

    fn about(&self, device: DeviceId) -> impl Iterator<Item = (Author, &Report)> {
        self.0.iter().flat_map(move |(&carrier, all)| {
            let all = all.iter().filter(move |it| it.device == device);
            all.map(move |it| (Author { device: carrier, at_ms: it.brought_ms }, it))
        })
    }

    /// The version that another report of `device` has to pass.
    pub(super) fn version_of(&self, device: DeviceId) -> Version {
        self.about(device).map(|(_, it)| it.version).max().unwrap_or_default()
    }

    /// Whether anyone has ever reported `device`.
    pub(crate) fn name(&self, device: DeviceId) -> bool {
        self.about(device).next().is_some()
    }

    /// `departures` has the devices that are out, with a higher number for one that went later.
    pub(super) fn judge(&self, departures: &BTreeMap<DeviceId, u64>) -> Thefts {
        let mut out = Vec::from_iter(departures);
        out.sort_by_key(|(_, went)| Reverse(**went));
        let mut thefts = Thefts::default();
        for (&device, went) in out {
            let counts = |by: Author| {
                departures.get(&by.device).is_none_or(|it| it > went) && !thefts.cover(by)
            };
            let heard = self.about(device).filter(|(by, it)| counts(*by) && counts(it.author));
            let theft = verdict(heard.map(|(_, it)| it).collect());
            thefts.0.extend(theft.map(|it| (device, it)));
        }
        thefts
    }

    /// The reports of the thefts that count, to be given back after a restore.
    pub(crate) fn kept(&self, thefts: &Thefts) -> Vec<(Kept, Option<Author>)> {
        let all = thefts.0.keys().flat_map(|device| self.about(*device));
        let sound = all.filter(|(by, it)| !thefts.cover(*by) && !thefts.cover(it.author));
        let distinct = BTreeSet::from_iter(sound.map(|(_, it)| Report { brought_ms: 0, ..*it }));
        let kept = |Report { author, version, device, since_ms, .. }| {
            (
                Kept::Versioned { version, setting: Setting::Theft { device, since_ms } },
                Some(author),
            )
        };
        distinct.into_iter().map(kept).collect()
    }
}

/// A device can correct its own report. Another's can only make the theft longer, or withdraw them all.
fn verdict(mut reports: Vec<&Report>) -> Option<Theft> {
    reports.sort_by_key(|it| (it.version, it.since_ms));
    let standing = reports.rsplit(|it| it.since_ms.is_none()).next()?;
    let latest = BTreeMap::from_iter(standing.iter().map(|it| (it.author.device, it.since_ms)));
    let since_ms = latest.into_values().flatten().min()?;
    Some(Theft { since_ms, reported_ms: standing.iter().map(|it| it.author.at_ms).max()? })
}

impl Thefts {
    /// When a thief got `device`, in Unix milliseconds.
    pub(crate) fn since_ms(&self, device: &DeviceId) -> Option<u64> {
        self.0.get(device).map(|it| it.since_ms)
    }

    pub(crate) fn all(&self) -> impl Iterator<Item = (DeviceId, u64)> {
        self.0.iter().map(|(device, it)| (*device, it.since_ms))
    }

    fn cover(&self, author: Author) -> bool {
        self.since_ms(&author.device).is_some_and(|since_ms| author.at_ms >= since_ms)
    }

    /// Whether `said` is to be skipped. A copy that names no author is, if it is of a theft's time.
    /// Its original counts all the same.
    pub(crate) fn void(&self, said: &Statement) -> bool {
        let is_then = |it: &Theft| {
            said.version.date_ms().is_some_and(|ms| (it.since_ms..=it.reported_ms).contains(&ms))
        };
        self.cover(said.carrier)
            || match said.source {
                Source::Original => false,
                Source::Copy(Some(author)) => self.cover(author),
                Source::Copy(None) => self.0.values().any(is_then),
                Source::Restated => true,
            }
    }
}

#[cfg(test)]
mod tests;
