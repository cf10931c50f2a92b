//! When devices were stolen, as this home has been told by `--undo-hours`.

use std::collections::BTreeMap;
use std::time::UNIX_EPOCH;

use lanternpost_client::Error;
use lanternpost_identity::DeviceId;
use lanternpost_platform::system_time;
use lanternpost_wire::limits::REMOVAL_WAIT_MS;
use serde::{Deserialize, Serialize};

use crate::App;
use crate::index::Row;

const ROW: &[u8] = b"thefts";
const HOUR_MS: u64 = 3_600_000;
/// A device that is a member this long after its removal began was spared, so its next theft is another.
const SPARED_AFTER_MS: u64 = 2 * REMOVAL_WAIT_MS;

/// The time from which each device was a thief's, in Unix milliseconds.
pub(super) type Stolen = BTreeMap<DeviceId, u64>;
type Thefts = BTreeMap<DeviceId, Theft>;

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) struct Theft {
    /// The hours count from the first command, since its removal may be pending for days.
    reported_ms: u64,
    hours: u32,
    is_out: bool,
    /// Set while the undoing waits for the removal, to when that was last seen to be asked for.
    awaited_ms: Option<u64>,
}

impl Theft {
    fn reported(earlier: Option<&Self>, hours: u32, now_ms: u64) -> Self {
        let first = Self { reported_ms: now_ms, hours, is_out: false, awaited_ms: None };
        Self { hours, ..*earlier.unwrap_or(&first) }
    }

    fn since_ms(&self) -> u64 {
        self.reported_ms.saturating_sub(HOUR_MS * u64::from(self.hours))
    }

    /// The time moves in hours, which saves writes.
    pub fn still_awaited(self) -> Self {
        Self { awaited_ms: self.awaited_ms.max(Some(now_ms() / HOUR_MS * HOUR_MS)), ..self }
    }

    pub fn not_awaited(self) -> Self {
        Self { awaited_ms: None, ..self }
    }

    /// Whether this home has been away for so long that the device may have been retired in peace.
    pub fn may_have_been_spared(&self) -> bool {
        self.awaited_ms.is_some_and(|it| now_ms().saturating_sub(it) > SPARED_AFTER_MS)
    }
}

fn now_ms() -> u64 {
    system_time().duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64
}

impl App {
    pub(super) async fn note_theft(&self, devices: &[DeviceId], hours: u32) -> Result<(), Error> {
        let now_ms = now_ms();
        let is_old = |it: &Theft| now_ms.saturating_sub(it.reported_ms) > SPARED_AFTER_MS;
        loop {
            let (mut row, mut thefts) = Row::read::<Thefts>(&self.device, ROW).await?;
            for id in devices {
                if thefts.get(id).is_some_and(is_old)
                    && self.devices().await?.iter().any(|it| it.device == *id)
                {
                    thefts.remove(id);
                }
                thefts.insert(*id, Theft::reported(thefts.get(id), hours, now_ms));
            }
            if row.replace(&self.device, &thefts, Vec::new()).await? {
                return Ok(());
            }
        }
    }

    /// Notes whether the undoing for `devices` has yet to be done.
    pub(super) async fn set_awaited(&self, devices: &[DeviceId], is_so: bool) -> Result<(), Error> {
        Row::update(&self.device, ROW, |thefts: &mut Thefts| {
            for (_, theft) in thefts.iter_mut().filter(|(id, _)| devices.contains(id)) {
                theft.awaited_ms = is_so.then(now_ms);
            }
            Ok(())
        })
        .await
    }

    pub(super) async fn awaited_thefts(&self) -> Result<Thefts, Error> {
        let (_, mut thefts) = Row::read::<Thefts>(&self.device, ROW).await?;
        thefts.retain(|_, it| it.awaited_ms.is_some());
        Ok(thefts)
    }

    /// Changes a theft, unless a command has done so since it was `seen`.
    pub(super) async fn amend_theft(
        &self,
        id: DeviceId,
        seen: Theft,
        change: fn(Theft) -> Theft,
    ) -> Result<(), Error> {
        Row::update(&self.device, ROW, |thefts: &mut Thefts| {
            // The undoing itself notes that the device is out.
            if let Some(now) =
                thefts.get_mut(&id).filter(|it| **it == Theft { is_out: it.is_out, ..seen })
            {
                *now = change(*now);
            }
            Ok(())
        })
        .await
    }

    /// Notes that `removed` are out. It returns those that went earlier too, whose settings must not come back.
    pub(super) async fn end_thefts(&self, removed: &[DeviceId]) -> Result<Stolen, Error> {
        loop {
            let (mut row, mut thefts) = Row::read::<Thefts>(&self.device, ROW).await?;
            thefts.iter_mut().for_each(|(id, it)| it.is_out |= removed.contains(id));
            if row.replace(&self.device, &thefts, Vec::new()).await? {
                let out = thefts.iter().filter(|(_, it)| it.is_out);
                return Ok(out.map(|(id, it)| (*id, it.since_ms())).collect());
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_hours_of_a_repeated_removal_count_from_the_first() {
        let first = Theft::reported(None, 2, 10 * HOUR_MS);
        let since_ms = |hours| Theft::reported(Some(&first), hours, 13 * HOUR_MS).since_ms();
        assert_eq!([since_ms(2), since_ms(1)], [8 * HOUR_MS, 9 * HOUR_MS]);
    }
}
