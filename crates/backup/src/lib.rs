//! The ledger, which holds each change to an account or a group before that takes effect.
//!
//! It lives outside the nodes, in a store of objects with plain PUT, GET and LIST. Each shard writes
//! numbered *records* under a *claim*, and a higher claim stops it. Whoever goes on from disks that
//! may be old, or from a backup, first *opens* the shard's part: it claims, reads, and seals what it
//! has read in a *base*.
//!
//! Nothing here has a socket, a clock or randomness. A machine gives the one [`Op`] that it waits
//! for, and takes the [`Reply`]. An operation that fails is simply asked for again.
//!
//! | Module | Job |
//! |---|---|
//! | `op`, `claim`, `choice`, `halt` | Values that the rest pass around |
//! | `names` | Where each object is, and how its content is checked |
//! | `history` | Which records count |
//! | `reading`, `writing` | Finding a shard's history; adding a record to it |
//! | `opening` | The recovery of one shard |
//! | `recovery` | That of all shards at once, for a restore |

mod choice;
mod claim;
mod expectation;
mod halt;
mod history;
mod names;
mod op;
mod opening;
mod reading;
mod recovery;
mod writing;

pub use choice::{Choice, LedgerId};
pub use claim::Claim;
pub use expectation::Expectation;
pub use halt::Halt;
pub use history::{History, Holding, Place};
pub use names::{Chain, Mark, check, is_sound, probe, record_before, with_checksum};
pub use op::{Extent, MemoryStore, Op, Reply};
pub use opening::{Intent, Opened, Opening, Progress};
pub use reading::{Found, Reading};
pub use recovery::{Recovery, Sealed, Survey};
pub use writing::Writing;

/// The first version whose clusters can have a ledger.
pub const LEDGER_VERSION: lanternpost_wire::Version = 6;
