//! Receipts and typing. A device sends them, and asks for others', only when it is told to.

pub mod hearing;
pub mod telling;

use crate::api::chat::Message;

/// The bits of a message's `seq` that are its place at the store.
const PLACE: u64 = (1 << Message::RELAPSE_SHIFT) - 1;
