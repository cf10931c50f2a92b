//! Where a cluster's ledger is kept, and how it is reached.
//!
//! Nodes either write to it themselves, with an [`Access`], or send each operation over a [`link`] to
//! the follower in whose folder it is.

mod access;
pub mod knock;
pub mod link;
pub(crate) mod note;
mod place;
mod store;

pub use self::access::Access;
pub use self::place::Place;
pub use self::store::Store;
