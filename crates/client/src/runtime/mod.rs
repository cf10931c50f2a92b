//! Runs a [`Device`](crate::Device) with real connections and a real clock.

#[cfg(feature = "testing")]
pub mod bare;
mod busy;
mod chats;
mod driver;
mod handle;
mod link;
mod options;
#[cfg(not(target_family = "wasm"))]
mod own_thread;
#[cfg(feature = "testing")]
mod probe;
#[cfg_attr(not(feature = "testing"), path = "unshaped.rs")]
mod shaper;
#[cfg(feature = "testing")]
mod shaping;
#[cfg(target_os = "linux")]
mod shutdown_marker;
mod traffic;
mod transport;

pub use handle::{Client, Pending};
pub use lanternpost_wire::Asides;
pub use options::{Options, StorageOptions};
#[cfg(feature = "testing")]
pub use probe::Probe;
#[cfg(feature = "testing")]
pub use shaper::Filter;
#[cfg(feature = "testing")]
pub use shaping::Shaping;
pub use transport::{ByteStream, Opening, Transport};
