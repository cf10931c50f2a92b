//! For an enum that keeps a value of a newer program as it came.

use bytes::Bytes;
use minicbor::encode::Write;
use minicbor::{Decode, Decoder, Encode, Encoder};
use serde::{Deserialize, Serialize};

use crate::{Error, Written, from_slice, is_unknown, to_vec};

/// An enum with the variant `#[n(65535)] Unknown(#[n(0)] Unknown)`. That number is never sent.
pub trait Open {
    /// Makes that variant.
    fn unknown(value: Unknown) -> Self;
    /// What it holds, if it is that variant.
    fn as_unknown(&self) -> Option<&Unknown>;
}

/// The encoding of an enum's value, whose variant or some variant inside it is not known here.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unknown {
    tag: u32,
    encoding: Bytes,
}

impl Unknown {
    /// The variant `tag`, with a tuple or struct of `fields`.
    pub fn new(tag: u32, fields: impl Encode<()>) -> Self {
        Self { tag, encoding: to_vec(&(tag, fields)).into() }
    }

    /// Takes the next value, whatever its variant.
    pub fn read(from: &mut Decoder<'_>) -> Result<Self, Error> {
        let start = from.position();
        let (tag, Skipped) = from.decode()?;
        Ok(Self { tag, encoding: Bytes::copy_from_slice(&from.input()[start..from.position()]) })
    }

    /// The variant's number.
    pub fn tag(&self) -> u32 {
        self.tag
    }

    /// The whole value.
    pub fn encoding(&self) -> &Bytes {
        &self.encoding
    }

    /// Its fields, if it is the variant `tag` and they are a `T`.
    pub fn fields<'b, T: Decode<'b, ()>>(&'b self, tag: u32) -> Option<T> {
        let (found, fields): (u32, T) = from_slice(&self.encoding).ok()?;
        (found == tag).then_some(fields)
    }
}

impl<C> Encode<C> for Unknown {
    fn encode<W: Write>(&self, to: &mut Encoder<W>, _: &mut C) -> Written<W> {
        to.writer_mut().write_all(&self.encoding).map_err(minicbor::encode::Error::write)
    }
}

/// Whoever sends the reserved number has sent a variant that is unknown like any other.
impl<C> Decode<'_, C> for Unknown {
    fn decode(_: &mut Decoder<'_>, _: &mut C) -> Result<Self, Error> {
        Err(Error::unknown_variant(u16::MAX.into()))
    }
}

/// Stands for any value, and passes over it.
#[derive(Debug)]
pub struct Skipped;

impl<C> Decode<'_, C> for Skipped {
    fn decode(from: &mut Decoder<'_>, _: &mut C) -> Result<Self, Error> {
        from.skip().map(|()| Self)
    }
}

/// Writes the value.
pub fn encode<C, T: Open + Encode<C>, W: Write>(
    value: &T,
    to: &mut Encoder<W>,
    cx: &mut C,
) -> Written<W> {
    match value.as_unknown() {
        Some(unknown) => unknown.encode(to, cx),
        None => value.encode(to, cx),
    }
}

/// Reads the value.
pub fn decode<'b, C, T: Open + Decode<'b, C>>(
    from: &mut Decoder<'b>,
    cx: &mut C,
) -> Result<T, Error> {
    Ok(known(from, cx)?.unwrap_or_else(T::unknown))
}

/// Reads a value of any enum, or else its encoding if it has an unknown variant.
pub fn known<'b, C, T: Decode<'b, C>>(
    from: &mut Decoder<'b>,
    cx: &mut C,
) -> Result<Result<T, Unknown>, Error> {
    let start = from.position();
    match from.decode_with(cx) {
        Err(error) if is_unknown(&error) => {
            from.set_position(start);
            Unknown::read(from).map(Err)
        }
        value => value.map(Ok),
    }
}

/// Reads values of an enum to the end of the input, and passes over those with an unknown variant.
pub fn all_known<'b, T: Decode<'b, ()>>(from: &mut Decoder<'b>) -> Result<Vec<T>, Error> {
    let mut values = Vec::new();
    while from.position() < from.input().len() {
        values.extend(known(from, &mut ())?.ok());
    }
    Ok(values)
}
