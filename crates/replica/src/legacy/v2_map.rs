//! In records of formats 1 and 2, the map is in the postcard format. The serde derives of
//! [`ClusterMap`](crate::ClusterMap) and its parts define that, and must keep it.

use crate::Version;

/// The active version of a disk or backup that records none. It is the first that could be mixed
/// with another.
pub(crate) const ACTIVE_VERSION: Version = 4;

pub(crate) fn is_untagged(record: &[u8]) -> bool {
    matches!(record, [1 | 2, ..])
}
