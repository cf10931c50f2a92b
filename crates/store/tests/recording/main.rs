//! Shards that have a ledger. The store's rules must hold as they do without one.
#![expect(clippy::unwrap_used, reason = "a test fails by panicking")]
#![expect(dead_code, reason = "some helpers serve only tests that are not run again")]

#[path = "../store/accounts.rs"]
mod accounts;
#[path = "../store/directory.rs"]
mod directory;
#[path = "../store/group_facts.rs"]
mod group_facts;
#[path = "../store/ledger.rs"]
mod ledger;
#[path = "../store/limits.rs"]
mod limits;
#[path = "../store/people.rs"]
mod people;
#[path = "../store/removal.rs"]
mod removal;
#[path = "../store/world.rs"]
mod world;

mod outages;
mod recoveries;
mod steps;

const HAS_LEDGER: bool = true;
