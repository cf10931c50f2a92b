//! How Lanternpost uses CBOR, so that programs of different versions understand each other.
//!
//! A type derives `minicbor`'s `Encode` and `Decode`, and gives each field and variant a number that
//! is never used again. A field that is added later is an `Option` or has `#[cbor(default)]`. A reader
//! skips the fields that it does not know, and a malformed field is an error.
//!
//! | Field | `with =` |
//! |---|---|
//! | A byte string, or an `Option` or `Vec` of them | [`bytes`] |
//! | An `Arc` | [`arc`] |
//! | An `Option` of anything that holds an enum, or may come to | [`option`] |
//! | An enum whose unknown variants the reader can carry on after | [`open`] |
//!
//! Don't use `flat`, `index_only` or `skip_if`. With them, the derived code misreads what follows a
//! newer value.

pub mod bytes;
mod nesting;
pub mod open;
mod tagged;

use std::convert::Infallible;

pub use minicbor::decode::Error;
use minicbor::encode::Write;
use minicbor::{Decode, Decoder, Encode, Encoder};
pub use nesting::{MAX_NESTING, check_nesting};
pub use open::{Open, Unknown};
pub use tagged::Tagged;

/// The result of encoding to a `W`.
pub type Written<W> = Result<(), minicbor::encode::Error<<W as Write>::Error>>;

/// The encoding of `value`.
pub fn to_vec<T: Encode<()> + ?Sized>(value: &T) -> Vec<u8> {
    // Most values fit on the stack, and then take one allocation of just their size.
    let mut stack = [0; 1024];
    let mut rest = &mut stack[..];
    if minicbor::encode(value, &mut rest).is_ok() {
        let unused = rest.len();
        return stack[..stack.len() - unused].to_vec();
    }
    // Counting copies nothing, where a vector that grows copies all that it has each time.
    let mut heap = Vec::with_capacity(encoded_len(value));
    minicbor::encode(value, &mut heap).expect("these types always encode to memory");
    heap
}

/// Leaves room behind a long byte string, or the few fields after it would have all of it moved.
struct Roomy<'a>(&'a mut Vec<u8>);

impl Write for Roomy<'_> {
    type Error = Infallible;

    #[inline]
    fn write_all(&mut self, bytes: &[u8]) -> Result<(), Infallible> {
        if bytes.len() > 1024 {
            self.0.reserve(bytes.len() + 1024);
        }
        self.0.write_all(bytes)
    }
}

/// The length of the encoding of `value`, found without copying any of it.
pub fn encoded_len<T: Encode<()> + ?Sized>(value: &T) -> usize {
    let mut counter = Counter(0);
    minicbor::encode(value, &mut counter).expect("these types always encode");
    counter.0
}

struct Counter(usize);

impl Write for Counter {
    type Error = Infallible;

    fn write_all(&mut self, bytes: &[u8]) -> Result<(), Infallible> {
        self.0 += bytes.len();
        Ok(())
    }
}

/// Adds the encoding of `value` to `bytes`.
pub fn append<T: Encode<()> + ?Sized>(bytes: &mut Vec<u8>, value: &T) {
    minicbor::encode(value, Roomy(bytes)).expect("these types always encode to memory");
}

/// Parses one value, which must take all of `bytes`.
pub fn from_slice<'b, T: Decode<'b, ()>>(bytes: &'b [u8]) -> Result<T, Error> {
    let mut from = Decoder::new(bytes);
    let value = from.decode()?;
    if from.position() < bytes.len() {
        return Err(Error::message("bytes follow the value").at(from.position()));
    }
    Ok(value)
}

/// Whether `error` is about a variant, at any depth, that a newer program may know.
pub fn is_unknown(error: &Error) -> bool {
    let cause = std::error::Error::source(error);
    error.is_unknown_variant() || cause.is_some_and(|cause| cause.is::<UnknownInOption>())
}

#[derive(Debug, thiserror::Error)]
#[error("an optional field holds an unknown variant")]
struct UnknownInOption;

/// For an `Option` whose value may hold an enum. Left to itself, the derived code takes an unknown
/// variant anywhere inside for `None`, and then reads the next field from the middle of this one.
pub mod option {
    use super::{Decode, Decoder, Encode, Encoder, Error, UnknownInOption, Write, Written};

    /// Writes the value, or null.
    pub fn encode<C, T: Encode<C>, W: Write>(
        value: &Option<T>,
        to: &mut Encoder<W>,
        cx: &mut C,
    ) -> Written<W> {
        value.encode(to, cx)
    }

    /// Reads the value, or null.
    pub fn decode<'b, C, T: Decode<'b, C>>(
        from: &mut Decoder<'b>,
        cx: &mut C,
    ) -> Result<Option<T>, Error> {
        from.decode_with(cx).map_err(|error| match error.is_unknown_variant() {
            true => Error::custom(UnknownInOption).with_message(error),
            false => error,
        })
    }
}

/// For a shared value.
pub mod arc {
    use std::sync::Arc;

    use super::{Decode, Decoder, Encode, Encoder, Error, Write, Written};

    /// Writes the value.
    pub fn encode<C, T: Encode<C>, W: Write>(
        value: &Arc<T>,
        to: &mut Encoder<W>,
        cx: &mut C,
    ) -> Written<W> {
        T::encode(value, to, cx)
    }

    /// Reads the value.
    pub fn decode<'b, C, T: Decode<'b, C>>(
        from: &mut Decoder<'b>,
        cx: &mut C,
    ) -> Result<Arc<T>, Error> {
        from.decode_with(cx).map(Arc::new)
    }
}
