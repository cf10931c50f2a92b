//! Clusters of real node processes, with real devices.
#![allow(clippy::unwrap_used)]

mod backup;
mod commands;
mod failures;
mod growth;
mod input;
mod neighbours;
mod raw;
mod restore;
mod world;
