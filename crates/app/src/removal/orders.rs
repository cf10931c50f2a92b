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

const ROW: &[u8] = b"vault/ordered undoings";
const HOUR_MS: u64 = 3_600_000;
/// A device that is a member this long after its removal began was spared, so its next theft is another.
const SPARED_AFTER_MS: u64 = 2 * REMOVAL_WAIT_MS;

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Orders(pub BTreeMap<DeviceId, Order>);

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Order {
    /// When the first command was given, by this device's clock.
    pub first_ms: u64,
    /// The same by the cluster's, once that is known. The hours count from it, since the removal may be
    /// pending for days.
    pub dated_ms: Option<u64>,
    pub hours: u32,
    pub stage: Stage,
    /// Whether the removal has been seen to wait. Only then does its absence show that it was called off.
    pub was_pending: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) enum Stage {
    /// The command is asking for the removal, or was cut short if that time has passed.
    Asking { until_ms: u64 },
    /// The account's other devices have yet to be told of the theft.
    Asked,
    /// They have been, and the rest waits for the removal.
    Reported,
    /// It is done. An order that is called off is deleted.
    Over,
}

impl Order {
    pub(super) fn new(first_ms: u64, hours: u32, stage: Stage) -> Self {
        Self { first_ms, dated_ms: None, hours, stage, was_pending: false }
    }

    /// Whether its command may still be asking for the removal.
    pub(super) fn is_asking(&self) -> bool {
        matches!(self.stage, Stage::Asking { until_ms } if super::now_ms() < until_ms)
    }

    /// When the theft began, by the cluster's clock.
    pub(super) fn since_ms(&self) -> Option<u64> {
        Some(self.dated_ms?.saturating_sub(HOUR_MS * u64::from(self.hours)))
    }

    /// Whether a command at `now_ms` for a device that is still in takes up this order's removal.
    pub(super) fn is_resumed_at(&self, now_ms: u64) -> bool {
        let limit_ms = if self.was_pending { SPARED_AFTER_MS } else { HOUR_MS };
        self.stage != Stage::Over && now_ms.saturating_sub(self.first_ms) <= limit_ms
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

    /// Takes over those of earlier releases. Of processes that do so together, one wins.
    async fn adopt_earlier(device: &Device) -> Result<(), Error> {
        let (thefts, undoings) = (legacy::thefts(device).await?, legacy::undoings(device).await?);
        if thefts.is_none() && undoings.is_none() {
            return Ok(());
        }
        let (mut row, mut orders) = Row::read::<Self>(device, ROW).await?;
        // After a longer absence, the device may have been spared and then retired in peace.
        let is_recent = |then_ms| super::now_ms().saturating_sub(then_ms) <= SPARED_AFTER_MS;
        let thefts = thefts.into_iter().flatten().map(|(id, it)| {
            let is_awaited = it.awaited_ms.is_some_and(is_recent);
            (id, (it.reported_ms, it.hours, if is_awaited { Stage::Asked } else { Stage::Over }))
        });
        for (id, (first_ms, hours, stage)) in undoings.into_iter().flatten().chain(thefts) {
            let order = Order { was_pending: true, ..Order::new(first_ms, hours, stage) };
            orders.0.entry(id).or_insert(order);
        }
        let old = [legacy::THEFTS_ROW, legacy::UNDOINGS_ROW].map(|it| (it.into(), None));
        row.replace(device, &orders, old.into()).await.map(drop)
    }

    pub(super) fn open(&self) -> impl Iterator<Item = (DeviceId, Order)> {
        self.0.iter().map(|(id, it)| (*id, *it)).filter(|(_, it)| it.stage != Stage::Over)
    }

    pub(super) fn place(&mut self, device: DeviceId, is_member: bool, new: Order) {
        let is_same_theft = |it: &&Order| !is_member || it.is_resumed_at(new.first_ms);
        let first = *self.0.get(&device).filter(is_same_theft).unwrap_or(&new);
        self.0.insert(device, Order { hours: new.hours, stage: new.stage, ..first });
    }

    /// Dates those that have no date, given what the two clocks say now.
    pub(super) fn date(&mut self, own_ms: u64, cluster_ms: u64) {
        for order in self.0.values_mut() {
            let ago_ms = own_ms.saturating_sub(order.first_ms);
            order.dated_ms.get_or_insert(cluster_ms.saturating_sub(ago_ms));
        }
    }

    /// Replaces or deletes an order, unless a command has changed it since it was `seen`.
    pub(super) fn advance(&mut self, device: DeviceId, seen: Order, next: Option<Order>) {
        if self.0.get(&device) == Some(&seen) {
            self.0.remove(&device);
            self.0.extend(next.map(|it| (device, it)));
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
        assert_eq!(
            open,
            [(awaited, Order { was_pending: true, ..Order::new(7, 2, Stage::Asked) })]
        );
        assert!(legacy::thefts(&device).await.unwrap().is_none());
    }

    #[tokio::test]
    async fn so_is_one_that_a_home_of_0_6_0_has_reported() {
        let device = crate::model::app("unused".as_ref(), |_| Err(Error::Unreachable)).device;
        let (mut row, ()) = Row::read(&device, b"vault/undoings").await.unwrap();
        let old = BTreeMap::from([(DeviceId([1; 32]), (7u64, 2u32, 2u8))]);
        row.replace(&device, &old, Vec::new()).await.unwrap();

        let open = Vec::from_iter(Orders::read(&device).await.unwrap().open().map(|it| it.1));
        assert_eq!(open, [Order { was_pending: true, ..Order::new(7, 2, Stage::Reported) }]);
        assert!(legacy::undoings::<Stage>(&device).await.unwrap().is_none());
    }

    #[test]
    fn the_hours_of_a_repeated_removal_count_from_the_first_unless_the_device_was_spared() {
        let since_h = |is_member, at_h, hours| {
            let (mut orders, device) = (Orders::default(), DeviceId::default());
            for (at_h, hours) in [(10, 2), (at_h, hours)] {
                let new =
                    Order { was_pending: true, ..Order::new(at_h * HOUR_MS, hours, Stage::Asked) };
                orders.place(device, is_member, new);
            }
            orders.date(at_h * HOUR_MS, at_h * HOUR_MS);
            orders.0[&device].since_ms().unwrap() / HOUR_MS
        };
        assert_eq!([since_h(true, 13, 2), since_h(true, 13, 1)], [8, 9]);
        assert_eq!([since_h(false, 200, 1), since_h(true, 200, 1)], [9, 199]);
    }
}
