//! The entries that come with the answer to `ChangesSince`: what a device asks for, and how they travel.

use bytes::Bytes;
use minicbor::{Decode, Encode, Encoder};
use serde::{Deserialize, Serialize};

use crate::{Answer, ChangesSince, FromNode, Stored, cbor, encode};

const USUAL_ENTRY_BYTES: usize = 640;

/// Entries as a frame has them, so that they pass from a shard to a device without being parsed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct EncodedBacklog {
    #[n(0)]
    count: u64,
    #[cbor(n(1), with = "cbor::bytes")]
    bytes: Bytes,
}

impl EncodedBacklog {
    /// Each conversation's entries must be together, and rise.
    pub fn of(entries: &[Stored]) -> Self {
        let mut bytes = Vec::with_capacity(entries.len() * USUAL_ENTRY_BYTES);
        entries.iter().for_each(|stored| cbor::append(&mut bytes, stored));
        Self { count: entries.len() as u64, bytes: bytes.into() }
    }

    /// The same, of entries that are encoded already.
    pub fn of_encoded<'a>(entries: impl Iterator<Item = &'a [u8]> + Clone) -> Self {
        let mut bytes = Vec::with_capacity(entries.clone().map(<[u8]>::len).sum());
        let count = entries.map(|entry| bytes.extend_from_slice(entry)).count();
        Self { count: count as u64, bytes: bytes.into() }
    }

    /// What it adds to a frame.
    pub fn size(&self) -> usize {
        self.bytes.len()
    }

    /// The frame that answers call `id` with `moved`, whose backlog is all of `parts`.
    pub fn frame(id: u64, moved: ChangesSince, parts: &[Self]) -> Bytes {
        let muted_bytes = cbor::encoded_len(&moved.muted);
        let moved = ChangesSince { backlog: Vec::new(), ..moved };
        let bare = encode(&FromNode::Answer { id, result: Ok(Answer::ChangesSince(moved)) });
        // The muted heads end the frame, and the byte before them is the empty list.
        let (before, after) = bare.split_at(bare.len() - muted_bytes);
        let mut frame =
            Vec::with_capacity(bare.len() + 8 + parts.iter().map(Self::size).sum::<usize>());
        frame.extend(&before[..before.len() - 1]);
        let count = parts.iter().map(|part| part.count).sum();
        Encoder::new(&mut frame).array(count).expect("a vector takes any bytes");
        parts.iter().for_each(|part| frame.extend(&part.bytes));
        frame.extend(after);
        frame.into()
    }
}
