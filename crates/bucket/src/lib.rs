//! A backup as immutable objects, which the nodes write side by side. The README has the format.
//!
//! It holds each shard as rows and records, so reading it takes no rule of the store. Nothing here has a
//! socket or a clock, and only a store that asks for them gets threads.
//!
//! | Module | Job |
//! |---|---|
//! | `objects` | The way to a store, and checked parts of its objects |
//! | `readers` | Reading a store on several threads |
//! | `read_ahead` | Following a shard's layers without a round trip for each |
//! | `draft` | Trying writes out on a store, which never sees them |
//! | `retry` | Repeating a request, and telling a damaged object from a store that is down |
//! | `format` | What each object holds, and its name |
//! | `receipts` | Noticing that an object is gone to which nothing links |
//! | `heads` | Finding how far a shard is backed up |
//! | `contents`, `bases`, `pieces` | Reading a shard; writing its base; its files |
//! | `cut` | One state of the whole cluster: finding, checking, copying and restoring it |
//! | `addresses` | Where the nodes are |
//! | `old` | Copying and checking old history |
//! | `trimming` | Deleting what no head leads to |
//! | `service` | A node's part |

mod addresses;
mod bases;
mod contents;
mod cut;
mod draft;
mod format;
#[doc(hidden)]
pub mod fuzzing;
mod heads;
mod objects;
pub mod old;
mod pieces;
mod read_ahead;
mod readers;
mod receipts;
mod retry;
mod service;
mod trimming;

use contents::Contents;
pub use cut::{Cut, Extent, Findings, Import, Scope, Share};
pub use format::CUTS;
pub use objects::{Error, Objects};
pub use readers::side_by_side;
pub use retry::{Failure, Link, SILENT, SLOW_DOWN, pause_ms, persist};
pub use service::{BucketService, BucketStatus, Config, Pace, Site, Upkeep};
pub use trimming::Hold;
