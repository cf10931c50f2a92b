//! The lab: drives real devices against real nodes, records what each saw, and checks the promises.
//!
//! A [`workload::Workload`] fixes a [`schedule::Schedule`]. Playing it yields a [`record::Record`], which
//! [`check`] judges and [`report`] summarises.

pub mod aged;
pub mod bench;
pub mod chaos;
pub mod check;
pub mod clock;
pub mod commands;
mod credulous;
pub mod dormant;
pub mod driver;
pub mod files;
pub mod fleet;
pub mod light;
pub mod nodes;
pub mod pace;
pub mod record;
pub mod remote;
pub mod report;
pub mod rig;
pub mod scenario;
pub mod schedule;
mod tally;
pub mod versus;
mod wakeups;
pub mod watch;
pub mod workload;

/// Microseconds from the start of the first phase. Setup happens at negative times.
pub type Micros = i64;

/// One second, in [`Micros`].
pub const SECOND_US: Micros = 1_000_000;

/// A time later than any in a run.
pub const NEVER: Micros = Micros::MAX;

/// A user's number.
pub type User = u32;

/// A device's number. Devices that join during a run are numbered after the first ones.
pub type DeviceNo = u32;

/// A conversation's number.
pub type ChatNo = u32;

/// A message's number.
pub type MessageNo = u32;

/// Converts seconds to [`Micros`].
pub fn micros(seconds: f64) -> Micros {
    (seconds * SECOND_US as f64).round() as Micros
}
