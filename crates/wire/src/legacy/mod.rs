//! Reads what earlier releases stored.
//!
//! | Step | Written by | What |
//! |---|---|---|
//! | [`v1_entries`] | 0.2.0 and 0.3.0 | Entries whose signatures cover their postcard encoding |

pub mod v1_entries;
