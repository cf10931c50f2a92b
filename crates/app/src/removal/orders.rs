//! The undoings that this home has been told to make. They are in the vault, since nothing else may
//! know of them: a device that is barred can tell no one.

use std::collections::BTreeMap;

use lanternpost_client::Error;
use lanternpost_identity::DeviceId;
use lanternpost_wire::limits::REMOVAL_WAIT_MS;
use serde::{Deserialize, Serialize};

use crate::device::Device;
use crate::index::Row;
use crate::legacy;

const ROW: &[u8] = b"vault/undoings";
const HOUR_MS: u64 = 3_600_000;
/// A device that is a member this long after its removal began was spared, so its next theft is another.
const SPARED_AFTER_MS: u64 = 2 * REMOVAL_WAIT_MS;

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Orders(pub BTreeMap<DeviceId, Order>);

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Order {
    /// The hours count from the first command, since its removal may be pending for days.
    pub first_ms: u64,
    pub hours: u32,
    pub stage: Stage,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) enum Stage {
    /// The command is asking for the removal, or was cut short if that time has passed.
    Asking { until_ms: u64 },
    /// The account's other devices have yet to be told of the theft.
    Asked,
    /// They have been, and the rest waits for the removal.
    Reported,
    /// It is done, or has been called off.
    Over,
}

impl Order {
    pub(super) fn since_ms(&self) -> u64 {
        self.first_ms.saturating_sub(HOUR_MS * u64::from(self.hours))
    }
}

impl Orders {
    pub(super) async fn read(device: &Device) -> Result<Self, Error> {
        Self::adopt_earlier(device).await?;
        Ok(Row::read(device, ROW).await?.1)
    }

    pub(super) async fn change(device: &Device, change: impl Fn(&mut Self)) -> Result<(), Error> {
        Self::adopt_earlier(device).await?;
        Row::update(device, ROW, |orders| {
            change(orders);
            Ok(())
        })
        .await
    }

    /// Takes over those that were kept in the cache. Of processes that do so together, one wins.
    async fn adopt_earlier(device: &Device) -> Result<(), Error> {
        let Some(thefts) = legacy::thefts(device).await? else { return Ok(()) };
        let (mut row, mut orders) = Row::read::<Self>(device, ROW).await?;
        // After a longer absence, the device may have been spared and then retired in peace.
        let is_recent = |then_ms| super::now_ms().saturating_sub(then_ms) <= SPARED_AFTER_MS;
        for (id, it) in thefts {
            let stage =
                if it.awaited_ms.is_some_and(is_recent) { Stage::Asked } else { Stage::Over };
            orders.0.entry(id).or_insert(Order {
                first_ms: it.reported_ms,
                hours: it.hours,
                stage,
            });
        }
        row.replace(device, &orders, vec![(legacy::THEFTS_ROW.into(), None)]).await.map(drop)
    }

    pub(super) fn open(&self) -> impl Iterator<Item = (DeviceId, Order)> {
        self.0.iter().map(|(id, it)| (*id, *it)).filter(|(_, it)| it.stage != Stage::Over)
    }

    pub(super) fn place(&mut self, device: DeviceId, is_member: bool, new: Order) {
        let is_same_theft =
            |it: &&Order| !is_member || new.first_ms.saturating_sub(it.first_ms) <= SPARED_AFTER_MS;
        let first_ms = self.0.get(&device).filter(is_same_theft).unwrap_or(&new).first_ms;
        self.0.insert(device, Order { first_ms, ..new });
    }

    /// Moves an order on, unless a command has changed it since it was `seen`.
    pub(super) fn advance(&mut self, device: DeviceId, seen: Order, stage: Stage) {
        if let Some(order) = self.0.get_mut(&device).filter(|it| **it == seen) {
            order.stage = stage;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn an_undoing_that_an_earlier_release_awaited_still_is() {
        let device = crate::model::app("unused".as_ref(), |_| Err(Error::Unreachable)).device;
        let [awaited, done, long_ago] = [1, 2, 3].map(|it| DeviceId([it; 32]));
        let old = [(awaited, Some(crate::removal::now_ms())), (done, None), (long_ago, Some(1))];
        let old = BTreeMap::from(old.map(|(id, awaited_ms)| (id, (7u64, 2u32, false, awaited_ms))));
        let (mut row, ()) = Row::read(&device, b"thefts").await.unwrap();
        row.replace(&device, &old, Vec::new()).await.unwrap();

        let open = Vec::from_iter(Orders::read(&device).await.unwrap().open());
        assert_eq!(open, [(awaited, Order { first_ms: 7, hours: 2, stage: Stage::Asked })]);
        assert!(legacy::thefts(&device).await.unwrap().is_none());
    }

    #[test]
    fn the_hours_of_a_repeated_removal_count_from_the_first_unless_the_device_was_spared() {
        let since_h = |is_member, at_h, hours| {
            let (mut orders, device) = (Orders::default(), DeviceId::default());
            for (at_h, hours) in [(10, 2), (at_h, hours)] {
                let new = Order { first_ms: at_h * HOUR_MS, hours, stage: Stage::Asked };
                orders.place(device, is_member, new);
            }
            orders.0[&device].since_ms() / HOUR_MS
        };
        assert_eq!([since_h(true, 13, 2), since_h(true, 13, 1)], [8, 9]);
        assert_eq!([since_h(false, 200, 1), since_h(true, 200, 1)], [9, 199]);
    }
}
