//! The bytes of what devices encrypt for each other: notes, link offers and sealed values.
//!
//! These outlive connections, so they have a version of their own.

use bytes::Bytes;
use serde::{Serialize, de::DeserializeOwned};

const VERSION: u8 = 1;

pub(super) fn encode(value: &impl Serialize) -> Bytes {
    lanternpost_wire::to_bytes(&(VERSION, value)).into()
}

/// `None` unless the bytes are one whole value of this version.
pub(super) fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    match postcard::take_from_bytes(bytes) {
        Ok(((VERSION, value), [])) => Some(value),
        _ => None,
    }
}
