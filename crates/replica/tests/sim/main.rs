//! Whole clusters of hosts under a seeded simulator.
#![allow(clippy::unwrap_used)]

mod chaos;
mod checker;
mod cold;
mod comparisons;
mod copies;
mod damage;
mod errors;
mod failover;
mod full;
mod healing;
mod health;
mod identity;
mod lost_history;
mod noise;
mod old_disks;
mod real_disk;
mod returns;
mod slow;
mod splice;
mod toy;
mod world;
