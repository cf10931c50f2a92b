//! A page of facts that passes from the store to a device without being parsed.
//!
//! Parsing a fact hashes its kilobytes of keys and encodes it again, and every device fetches the
//! facts of everyone who writes to it. Only the device needs them parsed.

use bytes::Bytes;
use lanternpost_identity::FactId;
use serde::{Deserialize, Serialize};

use crate::{Answer, Facts, FromNode, Receipt, encode, to_bytes};

/// The store's part of a [`Facts`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct EncodedFacts {
    /// Each fact's id and encoding, parents first.
    pub facts: Vec<(FactId, Bytes)>,
    /// As [`Facts::next`].
    pub next: u64,
    /// As [`Facts::more`].
    pub more: bool,
    /// What goes into the receipt for the first fact, on a page for the account itself.
    pub invitation: Bytes,
}

impl EncodedFacts {
    /// The frame that answers call `id` with these facts.
    pub fn frame(&self, id: u64, receipts: Vec<(FactId, Receipt)>, current: bool) -> Bytes {
        let Self { next, more, .. } = *self;
        let empty = Facts { facts: Vec::new(), receipts, next, more, current };
        let page_bytes = to_bytes(&empty).len();
        let frame = encode(&FromNode::Answer { id, result: Ok(Answer::Facts(empty)) });
        // The page ends the frame, and begins with the one byte that says that it has no facts.
        let (before, page) = frame.split_at(frame.len() - page_bytes);
        let count = to_bytes(&self.facts.len());
        let facts = self.facts.iter().map(|(_, fact)| &fact[..]);
        Vec::from_iter([before, &count].into_iter().chain(facts).chain([&page[1..]]))
            .concat()
            .into()
    }
}
