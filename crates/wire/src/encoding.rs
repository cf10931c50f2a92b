//! Turns frames and stored values into bytes.

use bytes::Bytes;
use minicbor::encode::Write;
use minicbor::{Encode, Encoder};
use serde::Serialize;

use crate::cbor::Written;
use crate::{VERSION, Version, cbor};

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

/// A value in the postcard format, with no version.
pub fn to_bytes<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    // Most values fit on the stack, and then take one allocation of just their size.
    match postcard::to_slice(value, &mut [0; 1024]) {
        Ok(bytes) => bytes.to_vec(),
        Err(_) => postcard::to_io(value, Vec::with_capacity(4096))
            .expect("protocol types serialise to memory"),
    }
}
