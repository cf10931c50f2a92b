//! Real devices and real nodes on one thread, in virtual time, with memory for disks and a seeded
//! network. The same seed gives the same run, byte for byte.
//!
//! A [`World`] is for scripted tests:
//!
//! ```
//! use lanternpost_sim::World;
//!
//! let mut world = World::new(1, 3);
//! let (ada, _shares) = world.sign_up("ada");
//! let (bob, _shares) = world.sign_up("bob");
//! world.kill_node(1);
//! world.say(ada, "@bob", "hello");
//! assert_eq!(world.texts(bob, "@ada"), ["hello"]);
//! ```
//!
//! [`run`] plays a random story in one, and checks every promise.

mod order;
mod run;
pub mod thief;
mod world;

pub use order::{Overtaken, SendOrder};
pub use run::{Marks, Mode, Passed, run};
pub use world::{
    BUCKET, Backup, BucketCopy, BucketState, Counts, Drag, Frame, HeapReading, LedgerWeather,
    Setup, SharedBucket, Straggler, Ticket, Upload, Verdict, Weather, Who, World, with_old_history,
};
