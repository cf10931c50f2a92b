//! A node's part in the ledger.

mod naming;

pub(crate) use naming::Naming;
