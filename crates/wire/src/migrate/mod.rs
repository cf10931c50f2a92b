//! Reads what earlier releases stored.
//!
//! | Step | Written by | What |
//! |---|---|---|
//! | [`v1_entries`] | 0.2.0 and 0.3.0 | Entries whose signatures cover their postcard encoding |
//! | `v2_hints` | 0.2.0 | Hints with no hash or rank |

pub mod v1_entries;
pub(crate) mod v2_hints;
