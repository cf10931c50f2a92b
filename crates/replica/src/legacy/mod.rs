//! Reads what earlier releases stored.
//!
//! | Step | Written by | What |
//! |---|---|---|
//! | [`v1_disks`] | 0.2.0 | Disks without an owner |
//! | [`v1_extents`] | 0.2.0 | Runs of history without a first position |
//! | [`v1_logs`] | 0.2.0 | Reused files of the log, whose end a crash leaves unknown |
//! | [`v2_map`] | 0.2.0 and 0.3.0 | Maps without tags, and clusters without an active version |

pub(crate) mod v1_disks;
pub(crate) mod v1_extents;
pub(crate) mod v1_logs;
pub(crate) mod v2_map;
