//! The subscription of 0.4.0, which was in the cache although nothing can rebuild it.

use bytes::Bytes;
use lanternpost_client::Error;

use crate::device::Device;
use crate::index::Row;
use crate::wakeups::{KEPT, Kept};

const OLD_ROW: &[u8] = b"subscription";

/// Moves it to the vault. Of processes that do so together, one wins and the rest write nothing.
pub(crate) async fn subscription(device: &Device) -> Result<(), Error> {
    let (mut row, _) = Row::read::<Option<Kept>>(device, KEPT).await?;
    let (old, kept) = Row::read::<Option<Kept>>(device, OLD_ROW).await?;
    if old.exists() {
        row.replace(device, &kept, vec![(Bytes::from_static(OLD_ROW), None)]).await?;
    }
    Ok(())
}
