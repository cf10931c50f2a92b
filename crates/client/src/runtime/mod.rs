//! Runs a [`Device`](crate::Device) on Tokio, with real sockets and a real clock.

mod driver;
mod handle;
mod link;
mod options;
mod probe;
mod shaper;

pub use handle::{Client, Pending};
pub use options::{Options, StorageOptions};
pub use probe::Probe;
pub use shaper::{Filter, Shaping};
