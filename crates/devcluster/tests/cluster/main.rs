//! Clusters of real node processes, with real devices.
#![allow(clippy::unwrap_used)]

mod addresses;
mod backup;
mod commands;
mod connecting;
mod failures;
mod founding;
mod growth;
mod health;
mod identity;
mod input;
mod limits;
mod neighbours;
mod raw;
mod restore;
mod slow;
mod tools;
mod world;
