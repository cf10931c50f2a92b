//! Where a cluster's ledger is kept, and how it is reached.

mod store;

pub use self::store::Store;
