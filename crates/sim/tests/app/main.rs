//! The app's commands on simulated devices, in virtual time.
//!
//! The app draws its ids from the system, so a seed fixes a story's faults and not every byte of it.

mod blocks;
mod deletions;
mod groups;
mod listing;
mod read_marks;
mod refusals;
mod resignations;
mod silence;
mod stage;
mod undoing;
mod undoing_stories;
