//! A page of facts that passes from the store to a device without being parsed.
//!
//! Parsing a fact hashes its kilobytes of keys and encodes it again, and every device fetches the
//! facts of everyone who writes to it. Only the device needs them parsed.

use bytes::Bytes;
use lanternpost_crypto::Signature;
use lanternpost_identity::FactId;
use minicbor::bytes::ByteSlice;
use minicbor::encode::Write;
use minicbor::{Decode, Decoder, Encode, Encoder};
use serde::{Deserialize, Serialize};

use crate::{Answer, Facts, Failure, FromNode, Receipt, cbor, encode};

/// The store's part of a [`Facts`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct EncodedFacts {
    /// Each fact's id and encoding, parents first.
    #[cbor(n(0), encode_with = "encode_facts", decode_with = "decode_facts")]
    pub facts: Vec<(FactId, Bytes)>,
    /// As [`Facts::next`].
    #[n(1)]
    pub next: u64,
    /// As [`Facts::more`].
    #[n(2)]
    pub more: bool,
    /// What goes into the receipt for the first fact, on a page for the account itself.
    #[cbor(n(3), with = "cbor::bytes")]
    pub invitation: Bytes,
}

impl EncodedFacts {
    /// The frame that answers call `id` with these facts.
    pub fn frame(&self, id: u64, receipts: Vec<(FactId, Receipt)>, current: bool) -> Bytes {
        let Self { next, more, .. } = *self;
        let empty = Facts { facts: Vec::new(), receipts, next, more, current };
        let page_bytes = cbor::encoded_len(&empty);
        let frame = encode(&FromNode::Answer { id, result: Ok(Answer::Facts(empty)) });
        // The page ends the frame. Its first byte counts its fields, and its second is the empty list.
        let list_at = frame.len() - page_bytes + 1;
        let unpacked = self.facts.iter().map(|(_, stored)| {
            let (bytes, signature): (&[u8], Signature) = postcard::from_bytes(stored).ok()?;
            Some((<&ByteSlice>::from(bytes), signature))
        });
        let Some(facts) = unpacked.collect::<Option<Vec<_>>>() else {
            return encode(&FromNode::Answer { id, result: Err(Failure::Unknown) });
        };
        let mut whole = Vec::with_capacity(frame.len() - 1 + cbor::encoded_len(&facts));
        whole.extend(&frame[..list_at]);
        minicbor::encode(&facts, &mut whole).expect("a vector takes any bytes");
        whole.extend(&frame[list_at + 1..]);
        whole.into()
    }
}

fn encode_facts<C, W: Write>(
    facts: &[(FactId, Bytes)],
    to: &mut Encoder<W>,
    _: &mut C,
) -> cbor::Written<W> {
    to.array(facts.len() as u64)?;
    facts.iter().try_for_each(|(id, fact)| to.array(2)?.encode(id)?.bytes(fact)?.ok())
}

fn decode_facts<C>(from: &mut Decoder<'_>, _: &mut C) -> Result<Vec<(FactId, Bytes)>, cbor::Error> {
    let own = |(id, fact): (FactId, &ByteSlice)| (id, Bytes::copy_from_slice(fact));
    from.array_iter()?.map(|fact| fact.map(own)).collect()
}
