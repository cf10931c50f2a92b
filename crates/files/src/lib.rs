//! The pieces of files, on a cluster. They stay out of the Raft log, and off its threads and links.
//!
//! A shard's pieces are kept by its *homes*, the nodes that the map names for it, or else in a bucket.
//! Each node runs one [`FileService`], which has no sockets, threads or clock but its [`Runtime`]'s.
//!
//! | Module | Job |
//! |---|---|
//! | `piece`, `call`, `runtime` | Names, what nodes ask each other, and what the service runs on |
//! | `service` | What a node knows, and its answers to peers |
//! | `holding`, `bucket_health`, `bucket_path`, `cut_links` | What a node can vouch for, and what it reaches |
//! | `transfer` | Storing, finding and fetching pieces for devices |
//! | `repair`, `hand_over` | Getting what a home lacks, and giving up what a former home has |

mod bucket_health;
mod bucket_path;
mod call;
mod cut_links;
mod hand_over;
mod holding;
mod piece;
mod repair;
mod runtime;
mod service;
mod transfer;

pub use call::{Call, LogEnds, MAX_CALL_BYTES, Reply};
pub use holding::FileStatus;
pub use piece::PieceName;
pub use runtime::{Bucket, PieceDisk, Progress, Runtime};
pub use service::{Config, FileService};
pub use transfer::Task;
