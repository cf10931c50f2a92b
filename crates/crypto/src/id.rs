//! Fixed-size public byte strings: raw in binary formats, hex everywhere else.

pub use minicbor;
pub use serde;
use serde::{Deserialize, Deserializer, Serializer, de, ser::SerializeTuple};

/// The text was not an id of the expected kind.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("expected {digits} hexadecimal digits")]
pub struct ParseIdError {
    digits: usize,
}

/// Declares a public byte-array newtype that is `Copy`, ordered, hashable, serialisable (as hex
/// in human-readable formats), printable and parsable.
///
/// ```
/// lanternpost_crypto::id_type! {
///     /// Names a thing.
///     pub struct ThingId([u8; 2]);
/// }
/// assert_eq!(" 00FF ".parse(), Ok(ThingId([0, 255])));
/// ```
#[macro_export]
macro_rules! id_type {
    ($(#[$meta:meta])* $vis:vis struct $name:ident([u8; $len:expr]);) => {
        $(#[$meta])*
        #[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
        $vis struct $name(pub [u8; $len]);

        impl ::std::default::Default for $name {
            fn default() -> Self {
                Self([0; $len])
            }
        }

        impl ::std::convert::AsRef<[u8]> for $name {
            fn as_ref(&self) -> &[u8] {
                &self.0
            }
        }

        impl ::std::fmt::Display for $name {
            fn fmt(&self, f: &mut ::std::fmt::Formatter<'_>) -> ::std::fmt::Result {
                f.pad(&$crate::id::to_hex(&self.0))
            }
        }

        impl ::std::fmt::Debug for $name {
            fn fmt(&self, f: &mut ::std::fmt::Formatter<'_>) -> ::std::fmt::Result {
                write!(f, "{}({:.8})", stringify!($name), self)
            }
        }

        impl ::std::str::FromStr for $name {
            type Err = $crate::ParseIdError;
            fn from_str(text: &str) -> ::std::result::Result<Self, Self::Err> {
                $crate::id::from_hex(text).map(Self)
            }
        }

        impl<C> $crate::id::minicbor::Encode<C> for $name {
            fn encode<W: $crate::id::minicbor::encode::Write>(
                &self,
                to: &mut $crate::id::minicbor::Encoder<W>,
                _: &mut C,
            ) -> ::std::result::Result<(), $crate::id::minicbor::encode::Error<W::Error>> {
                to.bytes(&self.0)?.ok()
            }
        }

        impl<C> $crate::id::minicbor::Decode<'_, C> for $name {
            fn decode(
                from: &mut $crate::id::minicbor::Decoder<'_>,
                cx: &mut C,
            ) -> ::std::result::Result<Self, $crate::id::minicbor::decode::Error> {
                $crate::id::minicbor::bytes::decode(from, cx).map(Self)
            }
        }

        impl $crate::id::serde::Serialize for $name {
            fn serialize<S: $crate::id::serde::Serializer>(
                &self,
                serializer: S,
            ) -> ::std::result::Result<S::Ok, S::Error> {
                $crate::id::serialize(&self.0, serializer)
            }
        }

        impl<'de> $crate::id::serde::Deserialize<'de> for $name {
            fn deserialize<D: $crate::id::serde::Deserializer<'de>>(
                deserializer: D,
            ) -> ::std::result::Result<Self, D::Error> {
                $crate::id::deserialize(deserializer).map(Self)
            }
        }
    };
}

pub fn to_hex(bytes: &[u8]) -> String {
    // `hex::encode` grows its string by one character at a time.
    let mut digits = vec![0; 2 * bytes.len()];
    hex::encode_to_slice(bytes, &mut digits).expect("each byte has room for two digits");
    String::from_utf8(digits).expect("digits are ASCII")
}

pub fn from_hex<const N: usize>(text: &str) -> Result<[u8; N], ParseIdError> {
    let mut bytes = [0; N];
    hex::decode_to_slice(text.trim(), &mut bytes).map_err(|_| ParseIdError { digits: 2 * N })?;
    Ok(bytes)
}

pub fn serialize<S: Serializer, const N: usize>(bytes: &[u8; N], to: S) -> Result<S::Ok, S::Error> {
    if to.is_human_readable() {
        return to.serialize_str(&to_hex(bytes));
    }
    let mut tuple = to.serialize_tuple(N)?;
    bytes.iter().try_for_each(|byte| tuple.serialize_element(byte))?;
    tuple.end()
}

pub fn deserialize<'de, D: Deserializer<'de>, const N: usize>(
    from: D,
) -> Result<[u8; N], D::Error> {
    struct Array<const N: usize>;
    impl<'de, const N: usize> de::Visitor<'de> for Array<N> {
        type Value = [u8; N];
        fn expecting(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
            write!(f, "{N} bytes")
        }
        fn visit_seq<A: de::SeqAccess<'de>>(self, mut seq: A) -> Result<[u8; N], A::Error> {
            let mut bytes = [0; N];
            for (at, byte) in bytes.iter_mut().enumerate() {
                *byte = seq.next_element()?.ok_or_else(|| de::Error::invalid_length(at, &self))?;
            }
            Ok(bytes)
        }
    }
    if from.is_human_readable() {
        return from_hex(&String::deserialize(from)?).map_err(de::Error::custom);
    }
    from.deserialize_tuple(N, Array)
}

/// Encodings of long public arrays, which are shared rather than copied and carry a length.
pub(crate) mod long {
    use std::sync::Arc;

    use minicbor::decode::{self, Decoder};
    use minicbor::encode::{self, Encoder};
    use serde::{Deserializer, Serializer};

    pub fn encode<C, W: encode::Write, const N: usize>(
        bytes: &Arc<[u8; N]>,
        to: &mut Encoder<W>,
        _: &mut C,
    ) -> Result<(), encode::Error<W::Error>> {
        to.bytes(&bytes[..])?.ok()
    }

    pub fn decode<C, const N: usize>(
        from: &mut Decoder<'_>,
        cx: &mut C,
    ) -> Result<Arc<[u8; N]>, decode::Error> {
        minicbor::bytes::decode(from, cx).map(Arc::new)
    }

    pub fn serialize<S: Serializer, const N: usize>(
        bytes: &Arc<[u8; N]>,
        to: S,
    ) -> Result<S::Ok, S::Error> {
        if to.is_human_readable() {
            super::serialize(bytes, to)
        } else {
            to.serialize_bytes(&bytes[..])
        }
    }

    pub fn deserialize<'de, D: Deserializer<'de>, const N: usize>(
        from: D,
    ) -> Result<Arc<[u8; N]>, D::Error> {
        let bytes = if from.is_human_readable() {
            super::deserialize(from)
        } else {
            serde_bytes::deserialize(from)
        };
        bytes.map(Arc::new)
    }
}
