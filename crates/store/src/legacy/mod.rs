//! Reads what earlier releases stored.
//!
//! | Step | Written by | What |
//! |---|---|---|
//! | [`v1_rows`] | 0.2.0 | Rows that lack their last fields |
//! | [`v3_commands`] | 0.2.0 and 0.3.0 | Commands in the postcard format, in logs and backups |

pub(crate) mod v1_rows;
pub(crate) mod v3_commands;
