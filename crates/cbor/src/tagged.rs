//! Extensible values in tables whose rows go through serde.

use bytes::Bytes;
use minicbor::{Decode, Encode};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

/// A value that serde sees as one byte string, which holds its CBOR.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Tagged<T>(pub T);

impl<T: Encode<()>> Serialize for Tagged<T> {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        to.serialize_bytes(&crate::to_vec(&self.0))
    }
}

impl<'de, T: for<'b> Decode<'b, ()>> Deserialize<'de> for Tagged<T> {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        crate::from_slice(&Bytes::deserialize(from)?).map(Self).map_err(de::Error::custom)
    }
}
