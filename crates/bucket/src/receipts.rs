//! Nothing links to the newest pointer, pack or cut, so each of these is followed by a *receipt*. Without
//! that, its loss would leave an earlier state that looks whole.

use bytes::Bytes;
use lanternpost_backup::Op;

use crate::objects::{ask, first, put};
use crate::{Error, Objects};

/// The newest of something, as far as it is there.
pub(crate) struct Newest<T> {
    pub found: T,
    /// An object that was stored and is gone, and that may have led further.
    pub lost: Option<String>,
}

pub(crate) const RECEIPTS: &str = "receipts/";

/// Stores the receipt of an object that is stored.
pub(crate) fn put_receipt(name: &str) -> Op {
    Op::Put { name: format!("{RECEIPTS}{name}"), bytes: Bytes::new() }
}

pub(crate) async fn put_with_receipt(
    objects: &dyn Objects,
    name: &str,
    bytes: Bytes,
) -> Result<(), Error> {
    put(objects, name, bytes).await?;
    ask(objects, put_receipt(name)).await.map(drop)
}

/// The name that sorts first in `folder`. Receipts are listed first, since the writer may go on.
pub(crate) async fn newest(
    objects: &dyn Objects,
    folder: &str,
) -> Result<Newest<Option<String>>, Error> {
    let receipt = first(objects, &format!("{RECEIPTS}{folder}")).await?;
    let found = first(objects, folder).await?;
    let stored = receipt.map(|name| name[RECEIPTS.len()..].to_owned());
    let lost = stored.filter(|stored| found.as_ref().is_none_or(|found| stored < found));
    Ok(Newest { found, lost })
}
