//! Frames as bytes, and what a reader makes of the parts that a newer program wrote.

use bytes::Bytes;
use minicbor::encode::Write;
use minicbor::{Decode, Decoder, Encode, Encoder};
use serde::Serialize;

use crate::cbor::{self, Error, Open, Unknown, Written, open::known};
use crate::limits::MAX_FRAME_BYTES;
use crate::{
    Answer, Call, Denial, Failure, Notice, OLDEST_VERSION, Outage, Request, VERSION, Version, next,
};

/// A frame's bytes: two CBOR values, [`VERSION`] and then `frame`.
pub fn encode<T: Encode<()>>(frame: &T) -> Bytes {
    encode_as(VERSION, frame)
}

/// As [`encode`], from a program whose newest version is `version`.
pub fn encode_as<T: Encode<()>>(version: Version, frame: &T) -> Bytes {
    cbor::to_vec(&Versioned(version, frame)).into()
}

struct Versioned<T>(Version, T);

impl<C, T: Encode<C>> Encode<C> for Versioned<T> {
    fn encode<W: Write>(&self, to: &mut Encoder<W>, cx: &mut C) -> Written<W> {
        to.u16(self.0)?.encode_with(&self.1, cx)?.ok()
    }
}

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

/// A result that can't be understood says nothing about whether the call took effect.
pub(crate) fn result<C>(
    from: &mut Decoder<'_>,
    cx: &mut C,
) -> Result<Result<Answer, Failure>, Error> {
    Ok(known(from, cx)?.unwrap_or(Err(Failure::Unknown)))
}

pub(crate) fn outage<C>(from: &mut Decoder<'_>, cx: &mut C) -> Result<Outage, Error> {
    Ok(known(from, cx)?.unwrap_or(Outage::Other))
}

/// A denial travels with its text, which a device shows if it does not know the denial.
pub(crate) mod worded {
    use super::{Decoder, Denial, Encoder, Error, Write, Written, known};

    pub fn encode<C, W: Write>(denial: &Denial, to: &mut Encoder<W>, _: &mut C) -> Written<W> {
        to.encode((denial, denial.to_string()))?.ok()
    }

    pub fn decode<C>(from: &mut Decoder<'_>, cx: &mut C) -> Result<Denial, Error> {
        if from.array()? != Some(2) {
            return Err(Error::message("expected a denial and its text"));
        }
        let (denial, text) = (known(from, cx)?, from.str()?);
        Ok(denial.unwrap_or_else(|_| Denial::Other(text.to_owned())))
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
