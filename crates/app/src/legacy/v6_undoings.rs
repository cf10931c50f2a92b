//! The undoings that a home of 0.6.0 was told to make. It dated them by its own clock alone.

use std::collections::BTreeMap;

use lanternpost_client::{DeviceId, Error};
use serde::de::DeserializeOwned;

use crate::device::Device;
use crate::index::Row;

pub(crate) const OLD_ROW: &[u8] = b"vault/undoings";

/// Each device's first command, hours and stage. `None` once the row has been deleted.
pub(crate) async fn undoings<Stage: DeserializeOwned>(
    device: &Device,
) -> Result<Option<BTreeMap<DeviceId, (u64, u32, Stage)>>, Error> {
    let (row, orders) = Row::read(device, OLD_ROW).await?;
    Ok(row.exists().then_some(orders))
}
