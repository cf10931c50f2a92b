//! The store's rules, S1 to S6, checked on shards that the tests drive as a gateway would.
#![expect(clippy::unwrap_used, reason = "a test fails by panicking")]

mod accounts;
mod directory;
mod files;
mod forks;
mod group_facts;
mod groups;
mod ledger;
mod limits;
mod load;
mod model;
mod people;
mod reading;
mod removal;
mod sending;
mod upgrade;
mod world;

/// Whether each world's shards have a ledger. The `recording` tests run most of these again with one.
const HAS_LEDGER: bool = false;
