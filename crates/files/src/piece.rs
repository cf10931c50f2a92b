//! What a stored piece is called.

use lanternpost_crypto::Hash;
use lanternpost_replica::ShardId;
use lanternpost_store::Upload;
use lanternpost_wire::Piece;
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

/// A folder holds the uploads of 65,536 of a shard's commands.
const FOLDER_BITS: u32 = 16;

/// Names one piece of one upload. It holds the piece's hash, so any copy can be checked by itself.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, Encode, Decode,
)]
pub struct PieceName {
    /// The shard of the file's conversation.
    #[n(0)]
    pub shard: ShardId,
    /// See [`Upload::number`].
    #[n(1)]
    pub upload: u64,
    /// See [`Piece::hash`].
    #[n(2)]
    pub hash: Hash,
}

impl PieceName {
    /// The pieces of an upload, in order.
    pub fn all(shard: ShardId, Upload { number, pieces }: &Upload) -> Vec<Self> {
        pieces.iter().map(|piece| Self { shard, upload: *number, hash: piece.hash }).collect()
    }

    /// Whether these are its bytes.
    pub fn fits(&self, bytes: &[u8]) -> bool {
        Piece::of(bytes).hash == self.hash
    }

    /// Where it is in a folder or a bucket.
    pub fn path(&self) -> String {
        let Self { shard, upload, hash } = self;
        format!("{shard}/{:012x}/{upload:016x}-{hash}", upload >> FOLDER_BITS)
    }

    /// The piece whose [`path`](Self::path) this is.
    pub fn at(path: &str) -> Option<Self> {
        let (upload, hash) = path.rsplit('/').next()?.split_once('-')?;
        let name = Self {
            shard: path.split('/').next()?.parse().ok()?,
            upload: u64::from_str_radix(upload, 16).ok()?,
            hash: hash.parse().ok()?,
        };
        (name.path() == path).then_some(name)
    }
}
