//! Reads the backups of earlier releases. Their other files have kept their formats.
//!
//! | Step | Written by | What |
//! |---|---|---|
//! | [`v1_manifest`] | 0.2.0 | A backup of one instant |

pub(super) mod v1_manifest;
