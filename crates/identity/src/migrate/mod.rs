//! Serves what earlier releases stored. Facts and checkpoints have kept their encoding.
//!
//! | Step | Written by | What |
//! |---|---|---|
//! | `v1_admission` | 0.2.0 | Commands in a node's log, which must have the effect that they had |

pub(crate) mod v1_admission;
