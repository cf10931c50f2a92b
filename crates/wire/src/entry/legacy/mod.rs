//! The parts of an entry, as earlier releases stored them.

pub(super) mod v1_records;
pub(super) mod v2_hints;
