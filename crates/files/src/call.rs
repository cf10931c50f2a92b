//! What one node's file service asks of another's.

use std::collections::BTreeMap;

use bytes::Bytes;
use lanternpost_cbor as cbor;
use lanternpost_replica::ShardId;
use lanternpost_wire::limits::MAX_PIECE_BYTES;
use minicbor::{Decode, Encode};

use crate::PieceName;

/// The longest encoding of a call or a reply.
pub const MAX_CALL_BYTES: usize = MAX_PIECE_BYTES + 1024;

/// Where shards' file logs end.
pub type LogEnds = BTreeMap<ShardId, u64>;

/// A question about the pieces that a node has.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub enum Call {
    /// Answered `Done` once the piece is synced.
    #[n(0)]
    Put(#[n(0)] PieceName, #[cbor(n(1), with = "cbor::bytes")] Bytes),
    /// Answered `Piece` or `Missing`.
    #[n(1)]
    Get(#[n(0)] PieceName),
    /// Answered `Held`.
    #[n(2)]
    Has(#[n(0)] Vec<PieceName>),
    /// Whether the asker may count on this node's copy, and delete its own. Answered `Done` or
    /// `Missing` only by a node whose map has this version.
    #[n(3)]
    Keeps(#[n(0)] PieceName, #[n(1)] u64),
    /// A reader found no sound copy, so a home is to look for one until it has. Answered `Done`.
    #[n(4)]
    Seek(#[n(0)] PieceName),
    /// Whether the node has every piece up to these positions. Answered `Done` or `Missing`.
    #[n(5)]
    Holds(#[n(0)] LogEnds),
}

/// The answer to a [`Call`].
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub enum Reply {
    /// Yes.
    #[n(0)]
    Done,
    /// A sound copy.
    #[n(1)]
    Piece(#[cbor(n(0), with = "cbor::bytes")] Bytes),
    /// The node has no sound copy.
    #[n(2)]
    Missing,
    /// For each piece, whether a sound copy is synced there.
    #[n(3)]
    Held(#[n(0)] Vec<bool>),
    /// The disk is down to its reserve.
    #[n(4)]
    Full,
    /// The node can't say, or is out of reach.
    #[n(5)]
    Failed,
}
