//! Frames as bytes.

use bytes::Bytes;
use serde::{Serialize, de::DeserializeOwned};

use crate::{Denial, limits::MAX_FRAME_BYTES};

/// The first byte of every frame.
pub const WIRE_VERSION: u8 = 2;

/// A frame's bytes: [`WIRE_VERSION`], then the value in the postcard format.
pub fn encode<T: Serialize>(frame: &T) -> Bytes {
    to_bytes(&(WIRE_VERSION, frame)).into()
}

/// Parses one whole frame.
pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Denial> {
    Denial::check_limit("a frame's size in bytes", bytes.len(), MAX_FRAME_BYTES)?;
    match bytes {
        [WIRE_VERSION, rest @ ..] => match postcard::take_from_bytes(rest) {
            Ok((frame, [])) => Ok(frame),
            Ok(_) => Err(Denial::Malformed("bytes follow the frame".into())),
            Err(error) => Err(Denial::Malformed(error.to_string())),
        },
        [version, ..] => Err(Denial::Version(*version)),
        [] => Err(Denial::Malformed("the frame is empty".into())),
    }
}

/// A value in the postcard format, with no version.
pub fn to_bytes<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    // Most values fit on the stack, and then take one allocation of just their size.
    match postcard::to_slice(value, &mut [0; 1024]) {
        Ok(bytes) => bytes.to_vec(),
        Err(_) => postcard::to_io(value, Vec::with_capacity(4096))
            .expect("protocol types serialise to memory"),
    }
}

/// Reads a last field that an earlier version did not store. For `#[serde(deserialize_with)]`.
pub fn or_default<'de, T, D>(from: D) -> Result<T, D::Error>
where
    T: Default + serde::Deserialize<'de>,
    D: serde::Deserializer<'de>,
{
    Ok(T::deserialize(from).unwrap_or_default())
}
