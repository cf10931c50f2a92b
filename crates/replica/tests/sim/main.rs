//! Whole clusters of hosts under a seeded simulator.
#![allow(clippy::unwrap_used)]

mod chaos;
mod checker;
mod damage;
mod failover;
mod real_disk;
mod toy;
mod world;
