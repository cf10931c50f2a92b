//! Reads what earlier releases stored in a home. Rows of 0.3.0 have kept their layout.
//!
//! | Step | Written by | What |
//! |---|---|---|
//! | `v1_rows` | 0.2.0 | Rows that lack their last fields |
//! | `v2_pins` | 0.2.0 | Pinned names, which were in the cache |
//! | `v3_send_keys` | 0.2.0 | The ids of messages that were sent under a caller's key |
//! | `v4_subscription` | 0.4.0 | The subscription to wake-ups, which was in the cache |

pub(crate) mod v1_rows;
pub(crate) mod v2_pins;
pub(crate) mod v3_send_keys;
pub(crate) mod v4_subscription;
