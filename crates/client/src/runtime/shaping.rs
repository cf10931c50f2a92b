//! How a test slows or reorders a device's frames.

use std::time::Duration;

/// Network faults. The default is none.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Shaping {
    /// One-way delay on everything sent and received.
    pub delay: Duration,
    /// The chance that a frame of messages or facts is passed on again 100 ms later.
    pub duplicate_share: f64,
    /// The chance that such a frame is held while later ones pass it.
    pub reorder_share: f64,
    /// How long it is held.
    pub reorder: Duration,
}
