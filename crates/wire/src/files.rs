//! Files, as nodes know them: a list of encrypted pieces.

use lanternpost_crypto::{Hash, id_type};
use lanternpost_identity::AccountId;
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use crate::limits::{MAX_FILE_PIECES, MAX_PIECE_BYTES};
use crate::{ChatId, Denial, cbor};

id_type! {
    /// One account's file in one conversation.
    pub struct FileId([u8; 32]);
}

impl FileId {
    /// The file with these `pieces` that `sender` stores in `chat`.
    pub fn of(chat: &ChatId, sender: &AccountId, pieces: &[Piece]) -> Self {
        Self(Hash::of("lanternpost 1 file id", &[&chat.0, &sender.0, &cbor::to_vec(&pieces)]).0)
    }
}

/// A part of a file's ciphertext, which is stored and fetched whole.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct Piece {
    /// Its hash.
    #[n(0)]
    pub hash: Hash,
    /// Its size.
    #[n(1)]
    pub bytes: u32,
}

impl Piece {
    /// The piece that holds `ciphertext`.
    pub fn of(ciphertext: &[u8]) -> Self {
        let hash = Hash::of("lanternpost 1 file piece", &[ciphertext]);
        Self { hash, bytes: ciphertext.len() as u32 }
    }

    /// Refuses a list that no file may have.
    pub fn check_limits(pieces: &[Self]) -> Result<(), Denial> {
        let largest = pieces.iter().map(|piece| piece.bytes as usize).max();
        let largest = largest.ok_or_else(|| Denial::Malformed("a file has no pieces".into()))?;
        Denial::check_limit("a piece's bytes", largest, MAX_PIECE_BYTES)?;
        Denial::check_limit("the number of a file's pieces", pieces.len(), MAX_FILE_PIECES)
    }
}
