//! Entries as they are signed, sent and stored.
//!
//! An entry is a header, which no version changes, and a *payload*: its body as the author encoded it.
//! The signature covers the payload by its hash, so it can be checked without understanding the body.

use bytes::Bytes;
use lanternpost_crypto::{Hash, Signature};
use lanternpost_identity::{AccountId, DeviceId, EpochId};
use minicbor::bytes::ByteSlice;
use minicbor::encode::Write;
use minicbor::{Decode, Decoder, Encode, Encoder};

use crate::cbor::{self, Error, Written};
use crate::legacy::v1_entries as v1;
use crate::{Body, ChatId, ENTRY_VERSION, Entry, MessageId, Version, next};

#[derive(Encode, Decode)]
struct Envelope<P> {
    #[n(0)]
    version: u8,
    #[n(1)]
    chat: ChatId,
    #[n(2)]
    account: AccountId,
    #[n(3)]
    device: DeviceId,
    #[n(4)]
    epoch: EpochId,
    #[n(5)]
    n: u64,
    #[n(6)]
    prev: Hash,
    #[n(7)]
    id: MessageId,
    #[n(8)]
    skippable: bool,
    #[n(9)]
    payload: P,
    #[n(10)]
    signature: Signature,
}

impl Body {
    /// Whether a device that does not know this kind may carry on past it. Nothing that changes who
    /// is in a conversation, or which key or device counts there, may be skipped.
    pub fn is_skippable(&self) -> bool {
        match self {
            Self::Unknown { skippable, .. } => *skippable,
            Self::Message { .. }
            | Self::KeyRequest { .. }
            | Self::KeyRepair { .. }
            | Self::GroupKeyRequest { .. }
            | Self::GroupKeyRepair { .. } => true,
            _ => false,
        }
    }

    /// Whether a program whose newest version is `version` knows this kind.
    pub fn is_known_to(&self, version: Version) -> bool {
        !matches!(self, Self::Unknown { .. }) || self.as_message(version).is_some()
    }

    /// Its generation and its ciphertext, if such a program takes it for a message.
    pub fn as_message(&self, version: Version) -> Option<(u64, Bytes)> {
        match self {
            Self::Message { generation, ciphertext } => Some((*generation, ciphertext.clone())),
            _ => next::message(self).filter(|_| version >= next::VERSION),
        }
    }

    /// What `payload` says, and the payload itself if the body does not determine it: see
    /// [`Entry::original`].
    pub fn parse(skippable: bool, payload: &[u8]) -> Result<(Self, Option<Bytes>), Error> {
        cbor::check_nesting(payload)?;
        let mut from = Decoder::new(payload);
        let body = cbor::open::known(&mut from, &mut ())?;
        let body = body.unwrap_or_else(|payload| Self::Unknown { skippable, payload });
        if from.position() < payload.len() || body.is_skippable() != skippable {
            return Err(Error::message("an entry's payload does not fit its kind"));
        }
        let original = (!body.is_encoded_as(payload)).then(|| Bytes::copy_from_slice(payload));
        Ok((body, original))
    }

    fn is_encoded_as(&self, payload: &[u8]) -> bool {
        let mut rest = Expected(payload);
        matches!(self, Self::Unknown { .. })
            || minicbor::encode(self, &mut rest).is_ok() && rest.0.is_empty()
    }
}

/// Takes only these bytes, so that an encoding is compared without being built.
struct Expected<'a>(&'a [u8]);

impl Write for Expected<'_> {
    type Error = ();

    fn write_all(&mut self, bytes: &[u8]) -> Result<(), ()> {
        self.0.strip_prefix(bytes).map(|rest| self.0 = rest).ok_or(())
    }
}

impl Entry {
    /// The body as its author encoded it.
    pub fn payload(&self) -> Bytes {
        match (&self.original, &self.body) {
            (_, body) if self.version == v1::VERSION => v1::payload(body),
            (Some(original), _) => original.clone(),
            (None, Body::Unknown { payload, .. }) => payload.encoding().clone(),
            (None, body) => cbor::to_vec(body).into(),
        }
    }

    /// Covers everything but `prev` and the signature, so that a chain can be proved to someone
    /// who may not read its entries.
    pub fn digest(&self) -> Hash {
        if self.version == v1::VERSION {
            return v1::digest(self);
        }
        let Self { version, chat, account, device, epoch, n, id, body, .. } = self;
        let payload = self.payload();
        let kind =
            minicbor::decode(&payload).ok().map(|(kind, cbor::open::Skipped): (u32, _)| kind);
        let payload = Hash::of("lanternpost 2 entry payload", &[&payload]);
        let header =
            (version, chat, account, device, epoch, n, id, kind, body.is_skippable(), payload);
        Hash::of("lanternpost 2 entry digest", &[&cbor::to_vec(&header)])
    }

    /// The version that must be active before a node takes this entry. `None` if it has a kind or a
    /// field that no version known here has.
    pub fn since(&self) -> Option<Version> {
        if self.has_unknown_parts() {
            return next::explains(self).then_some(next::VERSION);
        }
        Some(0)
    }

    fn has_unknown_parts(&self) -> bool {
        self.original.is_some() || matches!(self.body, Body::Unknown { .. })
    }
}

/// An entry's payload as a byte string, written in place.
struct Payload<'a>(&'a Entry);

impl<C> Encode<C> for Payload<'_> {
    fn encode<W: Write>(&self, to: &mut Encoder<W>, _: &mut C) -> Written<W> {
        let Entry { version, body, .. } = self.0;
        if *version == v1::VERSION || self.0.has_unknown_parts() {
            return to.bytes(&self.0.payload())?.ok();
        }
        to.bytes_len(cbor::encoded_len(body) as u64)?.encode(body)?.ok()
    }
}

impl<C> Encode<C> for Entry {
    fn encode<W: Write>(&self, to: &mut Encoder<W>, cx: &mut C) -> Written<W> {
        let &Self { version, chat, account, device, epoch, n, prev, id, signature, .. } = self;
        let (skippable, payload) = (self.body.is_skippable(), Payload(self));
        Envelope {
            version,
            chat,
            account,
            device,
            epoch,
            n,
            prev,
            id,
            skippable,
            payload,
            signature,
        }
        .encode(to, cx)
    }
}

impl<C> Decode<'_, C> for Entry {
    fn decode(from: &mut Decoder<'_>, _: &mut C) -> Result<Self, Error> {
        let Envelope::<&ByteSlice> {
            version,
            chat,
            account,
            device,
            epoch,
            n,
            prev,
            id,
            skippable,
            payload,
            signature,
        } = from.decode()?;
        let (body, original) = match version {
            ENTRY_VERSION => Body::parse(skippable, payload)?,
            v1::VERSION => (v1::body(payload)?, None),
            _ => return Err(Error::message("no release writes entries of this version")),
        };
        Ok(Self { version, chat, account, device, epoch, n, prev, id, body, original, signature })
    }
}
