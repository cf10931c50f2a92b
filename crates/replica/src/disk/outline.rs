//! What the index alone says of a log.

/// Bounds on a log's records. They may cover some that have moved to a bucket.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Outline {
    /// No record is before this position.
    pub first: u64,
    /// That of the last.
    pub last: u64,
    /// Their size is no more than this.
    pub most_bytes: u64,
}

impl Outline {
    /// That of one record.
    pub(crate) fn of(pos: u64, record: &[u8]) -> Self {
        Self { first: pos, last: pos, most_bytes: record.len() as u64 }
    }

    /// That of the records of both.
    pub(crate) fn and(self, other: Self) -> Self {
        Self {
            first: self.first.min(other.first),
            last: self.last.max(other.last),
            most_bytes: self.most_bytes + other.most_bytes,
        }
    }
}
