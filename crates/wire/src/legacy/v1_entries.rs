//! Entries of version 1, which 0.2.0 and 0.3.0 signed. Their payload is the body in the postcard
//! format, which the serde derives of [`Body`] and its parts define and must keep.

use bytes::Bytes;
use lanternpost_crypto::Hash;
use serde::de::{self, SeqAccess};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::cbor::{Error, Tagged};
use crate::{Body, Entry, to_bytes};

/// The [`Entry::version`] of these entries.
pub const VERSION: u8 = crate::entry::FIRST_ENTRY_VERSION;

pub(crate) fn digest(entry: &Entry) -> Hash {
    let Entry { version, chat, account, device, epoch, n, id, body, .. } = entry;
    let fields = to_bytes(&(version, chat, account, device, epoch, n, id, body));
    Hash::of("lanternpost 1 entry digest", &[&fields])
}

pub(crate) fn payload(body: &Body) -> Bytes {
    to_bytes(body).into()
}

pub(crate) fn body(payload: &[u8]) -> Result<Body, Error> {
    match postcard::take_from_bytes(payload).map_err(Error::message)? {
        (body, []) => Ok(body),
        _ => Err(Error::message("bytes follow an entry's body")),
    }
}

/// Inside a postcard record, an entry begins with its version. The fields of version 1 follow one by
/// one, and any later entry follows as it is sent.
impl Serialize for Entry {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        let Self { version, chat, account, device, epoch, n, prev, id, body, signature, .. } = self;
        match *version {
            VERSION => (version, (chat, account, device, epoch, n, prev, id, body, signature))
                .serialize(to),
            _ => (version, Tagged(self)).serialize(to),
        }
    }
}

impl<'de> Deserialize<'de> for Entry {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        from.deserialize_tuple(2, EitherVersion)
    }
}

struct EitherVersion;

impl<'de> de::Visitor<'de> for EitherVersion {
    type Value = Entry;

    fn expecting(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("an entry")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut parts: A) -> Result<Entry, A::Error> {
        let short = || de::Error::custom("an entry is cut short");
        let version = parts.next_element()?.ok_or_else(short)?;
        if version != VERSION {
            return parts.next_element()?.map(|Tagged(entry)| entry).ok_or_else(short);
        }
        let (chat, account, device, epoch, n, prev, id, body, signature) =
            parts.next_element()?.ok_or_else(short)?;
        Ok(Entry {
            version,
            chat,
            account,
            device,
            epoch,
            n,
            prev,
            id,
            body,
            original: None,
            signature,
        })
    }
}
