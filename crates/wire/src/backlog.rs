//! The entries that come with the answer to `Moved`: what a device asks for, and how they travel.

use std::collections::BTreeMap;

use bytes::Bytes;
use minicbor::{Decode, Encode, Encoder};
use serde::{Deserialize, Serialize};

use crate::limits::MAX_BACKLOG_PLACES;
use crate::{Answer, ChatId, FromNode, Moved, Position, Stored, cbor, encode};

const USUAL_ENTRY_BYTES: usize = 640;

/// Which entries of the conversations that have grown a device lacks. It only saves reads, so none
/// of it need be right.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct WantedBacklog {
    /// Those that the store took after this time, in any conversation that `places` leaves out.
    #[n(0)]
    pub after_ms: u64,
    /// Those after these places, which are in the order of their conversations' ids.
    #[n(1)]
    pub places: Vec<Position>,
    /// About the most that the answer is to bring.
    #[n(2)]
    pub bytes: u32,
}

impl WantedBacklog {
    /// All that the store took after a time, as far as that fits in an answer.
    pub fn after(after_ms: u64) -> Self {
        Self::with_places(after_ms, BTreeMap::new())
    }

    /// The same, but after its place in each conversation that has one.
    pub fn with_places(after_ms: u64, places: BTreeMap<ChatId, u64>) -> Self {
        let places = places.into_iter().map(|(chat, seq)| Position { chat, seq });
        Self { after_ms, places: places.take(MAX_BACKLOG_PLACES).collect(), bytes: u32::MAX }
    }

    /// The place that is named in `chat`.
    pub fn place_in(&self, chat: ChatId) -> Option<u64> {
        let at = self.places.binary_search_by_key(&chat, |place| place.chat).ok()?;
        Some(self.places[at].seq)
    }
}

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

    /// What it adds to a frame.
    pub fn size(&self) -> usize {
        self.bytes.len()
    }

    /// The frame that answers call `id` with `moved`, whose backlog is all of `parts`.
    pub fn frame(id: u64, moved: Moved, parts: &[Self]) -> Bytes {
        let muted_bytes = cbor::encoded_len(&moved.muted);
        let moved = Moved { backlog: Vec::new(), ..moved };
        let bare = encode(&FromNode::Answer { id, result: Ok(Answer::Moved(moved)) });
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
