//! The thefts that a home of 0.5.0 was told of. It kept them in its cache, and told no other device.

use std::collections::BTreeMap;

use lanternpost_client::{DeviceId, Error};
use serde::Deserialize;

use crate::device::Device;
use crate::index::Row;

pub(crate) const OLD_ROW: &[u8] = b"thefts";

#[derive(Deserialize)]
pub(crate) struct Theft {
    pub reported_ms: u64,
    pub hours: u32,
    _is_out: bool,
    /// While the undoing waited for the removal: when that was last seen to be asked for.
    pub awaited_ms: Option<u64>,
}

/// `None` once the row has been deleted.
pub(crate) async fn thefts(device: &Device) -> Result<Option<BTreeMap<DeviceId, Theft>>, Error> {
    let (row, thefts) = Row::read(device, OLD_ROW).await?;
    Ok(row.exists().then_some(thefts))
}
