//! Frames as bytes, and what a reader makes of the parts that a newer program wrote.

use bytes::Bytes;
use minicbor::{Decode, Decoder};

use crate::cbor::{self, Error, Open, Unknown};
use crate::encoding::encode_as;
use crate::limits::MAX_FRAME_BYTES;
use crate::{Call, Denial, Notice, OLDEST_VERSION, Request, Version, next};

/// Parses one whole frame, of [`OLDEST_VERSION`] or any later one.
pub fn decode<T: for<'b> Decode<'b, ()>>(bytes: &[u8]) -> Result<T, Denial> {
    Denial::check_limit("a frame's size in bytes", bytes.len(), MAX_FRAME_BYTES)?;
    let malformed = |error: Error| Denial::Malformed(error.to_string());
    let mut from = Decoder::new(bytes);
    if let version @ ..OLDEST_VERSION = from.u16().map_err(malformed)? {
        return Err(Denial::Version(version));
    }
    let frame = &bytes[from.position()..];
    cbor::check_nesting(frame).and_then(|()| cbor::from_slice(frame)).map_err(malformed)
}

impl Call {
    /// A call that confirms no push.
    pub fn new(id: u64, request: crate::Request) -> Self {
        Self { id, request, last_push: None, is_urgent: None }
    }

    /// Its frame, from a device whose newest version is `version`.
    pub fn frame(&self, version: Version) -> Bytes {
        if version == next::VERSION { next::frame(self) } else { encode_as(version, self) }
    }
}

impl Open for Request {
    fn unknown(value: Unknown) -> Self {
        Self::Unknown(value)
    }

    fn as_unknown(&self) -> Option<&Unknown> {
        if let Self::Unknown(value) = self { Some(value) } else { None }
    }
}

impl Open for Notice {
    fn unknown(value: Unknown) -> Self {
        Self::Unknown(value)
    }

    fn as_unknown(&self) -> Option<&Unknown> {
        if let Self::Unknown(value) = self { Some(value) } else { None }
    }
}
