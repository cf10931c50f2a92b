//! For byte strings, which the derived code would write as arrays of numbers.

use bytes::Bytes;
use minicbor::data::Type;
use minicbor::encode::Write;
use minicbor::{Decode, Decoder, Encode, Encoder};

use crate::{Error, Written};

/// A byte string, or an `Option` or `Vec` of them.
pub trait ByteField: Sized {
    /// Encodes it.
    fn write<W: Write>(&self, to: &mut Encoder<W>) -> Written<W>;
    /// Decodes it.
    fn read(from: &mut Decoder<'_>) -> Result<Self, Error>;
}

/// Writes the field.
pub fn encode<C, W: Write>(value: &impl ByteField, to: &mut Encoder<W>, _: &mut C) -> Written<W> {
    value.write(to)
}

/// Reads the field.
pub fn decode<C, T: ByteField>(from: &mut Decoder<'_>, _: &mut C) -> Result<T, Error> {
    T::read(from)
}

impl ByteField for Bytes {
    fn write<W: Write>(&self, to: &mut Encoder<W>) -> Written<W> {
        to.bytes(self)?.ok()
    }

    fn read(from: &mut Decoder<'_>) -> Result<Self, Error> {
        from.bytes().map(Self::copy_from_slice)
    }
}

impl ByteField for Vec<u8> {
    fn write<W: Write>(&self, to: &mut Encoder<W>) -> Written<W> {
        to.bytes(self)?.ok()
    }

    fn read(from: &mut Decoder<'_>) -> Result<Self, Error> {
        from.bytes().map(Self::from)
    }
}

impl<const N: usize> ByteField for [u8; N] {
    fn write<W: Write>(&self, to: &mut Encoder<W>) -> Written<W> {
        to.bytes(self)?.ok()
    }

    fn read(from: &mut Decoder<'_>) -> Result<Self, Error> {
        minicbor::bytes::decode(from, &mut ())
    }
}

impl<T: ByteField> ByteField for Option<T> {
    fn write<W: Write>(&self, to: &mut Encoder<W>) -> Written<W> {
        match self {
            Some(value) => value.write(to),
            None => to.null()?.ok(),
        }
    }

    fn read(from: &mut Decoder<'_>) -> Result<Self, Error> {
        match from.datatype()? {
            Type::Null => from.null().map(|()| None),
            _ => T::read(from).map(Some),
        }
    }
}

impl<T: ByteField> ByteField for Vec<T> {
    fn write<W: Write>(&self, to: &mut Encoder<W>) -> Written<W> {
        to.array(self.len() as u64)?;
        self.iter().try_for_each(|item| item.write(to))
    }

    fn read(from: &mut Decoder<'_>) -> Result<Self, Error> {
        let mut all = Vec::with_capacity(room_for::<T>(from));
        for item in from.array_iter()? {
            all.push(item.map(|Blob(item)| item)?);
        }
        Ok(all)
    }
}

/// A byte string where no attribute can say so, as in a tuple.
#[derive(Clone, Debug)]
pub struct Blob<T = Bytes>(pub T);

impl<C, T: ByteField> Encode<C> for Blob<T> {
    fn encode<W: Write>(&self, to: &mut Encoder<W>, _: &mut C) -> Written<W> {
        self.0.write(to)
    }
}

impl<C, T: ByteField> Decode<'_, C> for Blob<T> {
    fn decode(from: &mut Decoder<'_>, _: &mut C) -> Result<Self, Error> {
        T::read(from).map(Self)
    }
}

/// How many items to make room for before reading an array. Its length is only the sender's word.
fn room_for<T>(from: &Decoder<'_>) -> usize {
    let length = from.clone().array().ok().flatten().unwrap_or(0);
    length.min((1024 / size_of::<T>().max(1)) as u64) as usize
}
