//! In records of formats 1 and 2, the map is in the postcard format. The serde derives of
//! [`ClusterMap`](crate::ClusterMap) and its parts define that, and must keep it.

use serde::de::DeserializeOwned;

use crate::{DiskError, Version, stored};

/// The active version of a disk or backup that records none. It is the first that could be mixed
/// with another.
pub(crate) const ACTIVE_VERSION: Version = 4;

/// `None` if the record is of a later format.
pub(crate) fn decode<T: DeserializeOwned>(record: &[u8]) -> Option<Result<T, DiskError>> {
    matches!(record, [1 | 2, ..]).then(|| stored::decode(record))
}
