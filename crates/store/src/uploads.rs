//! What commands and their outcomes say about files.

use lanternpost_replica::ShardId;
use lanternpost_wire::{ChatId, FileId, Piece};
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use crate::{Copier, FileCharge};

/// One reservation of a file. Its pieces are stored under its number, so deleting those of an
/// expired upload can't touch a later upload of the same bytes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct Upload {
    /// The shard's index at the reservation. Its high bits count the eras.
    #[n(0)]
    pub number: u64,
    /// In the file's order.
    #[n(1)]
    pub pieces: Vec<Piece>,
}

/// How far a file has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub enum FileStage {
    /// A majority may not hold each piece yet.
    #[n(0)]
    Reserved,
    /// It became whole at this Unix time, and a backup that is still catching up is yet to copy it.
    #[n(1)]
    AwaitsBackup(#[n(0)] u64),
    /// It is whole, and has nothing to wait for.
    #[n(2)]
    Ready,
    /// It is whole, and a backup that has caught up is yet to copy it.
    #[n(3)]
    NeedsBackup,
}

/// Why no message may carry a file that has been whole.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub enum Hold {
    /// A majority was found to lack a piece. Only [`FileCommand::Complete`] ends this.
    #[n(0)]
    Pieces,
    /// A following backup may lack it.
    #[n(1)]
    Backup,
}

/// What a gateway needs to decide whether a whole file may be sent.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct Clearance {
    /// Where the file log last said that it is whole.
    #[n(0)]
    pub position: u64,
    /// The Unix time of that.
    #[n(1)]
    pub since_ms: u64,
    /// `None` if the shard would take a message that carries it.
    #[n(2)]
    pub hold: Option<Hold>,
    /// What followers have told the shard. Some may have stopped since.
    #[n(3)]
    pub copiers: Vec<Copier>,
}

/// What has become of an upload.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub enum FileEvent {
    /// Its pieces are to be kept.
    #[n(0)]
    Whole(#[n(0)] Upload),
    /// Its pieces are to be deleted.
    #[n(1)]
    Expired(#[n(0)] Upload),
    /// It ended with its era, and its pieces are to be deleted from disks. Another history may have sent
    /// it, and may share a bucket with this one. From version 5.
    #[n(2)]
    Ended(#[n(0)] Upload),
}

/// A page of a shard's file log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct FileLog {
    /// Oldest first.
    #[n(0)]
    pub events: Vec<FileEvent>,
    /// The position that the page reaches.
    #[n(1)]
    pub until: u64,
}

/// A change to a shard's files, or to an account's allowance for them.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[expect(missing_docs, reason = "each variant describes its fields")]
pub enum FileCommand {
    /// Counts a file's `bytes` against its account, once. Denied past the account's limit.
    #[n(0)]
    Charge {
        #[n(0)]
        charge: FileCharge,
        #[n(1)]
        bytes: u64,
        #[n(2)]
        default_limit_bytes: u64,
    },
    /// Takes that back, unless the file has been charged again since.
    #[n(1)]
    Refund(#[n(0)] FileCharge),
    /// Reserves a file that has been charged. Safe to repeat.
    #[n(2)]
    Reserve {
        #[n(0)]
        chat: ChatId,
        #[n(1)]
        charge: FileCharge,
        #[n(2)]
        pieces: Vec<Piece>,
    },
    /// Says that a majority holds each piece of the upload with this `number`. Safe to repeat.
    /// Once a follower has said `Copied`, the file is then held for the backup.
    /// Answered [`Outcome::File`](crate::Outcome::File).
    #[n(3)]
    Complete {
        #[n(0)]
        chat: ChatId,
        #[n(1)]
        file: FileId,
        #[n(2)]
        number: u64,
        #[n(3)]
        at_ms: u64,
    },
    /// Ends the oldest upload that was never sent, and is then answered [`Outcome::Refund`](crate::Outcome::Refund), if it is due.
    #[n(4)]
    Expire {
        #[n(0)]
        shard: ShardId,
        #[n(1)]
        at_ms: u64,
        /// From version 5, the shard repeats its last answer until it is told of that refund.
        #[n(2)]
        refunded: Option<FileCharge>,
    },
    /// Says that a following backup has the pieces up to this `position` of the file log, and whether it
    /// has reached that log's end since it started. Safe to repeat. From version 5, `Copied` replaces it.
    #[n(5)]
    BackedUp {
        #[n(0)]
        shard: ShardId,
        #[n(1)]
        position: u64,
        #[n(2)]
        has_caught_up: bool,
    },
    /// Says how far one follower has come. Safe to repeat.
    #[n(6)]
    Copied {
        #[n(0)]
        shard: ShardId,
        #[n(1)]
        copier: Copier,
    },
    /// Holds or frees a file, unless it has been made whole again since `position`. Safe to repeat.
    /// Answered [`Outcome::File`](crate::Outcome::File).
    #[n(7)]
    Hold {
        #[n(0)]
        chat: ChatId,
        #[n(1)]
        file: FileId,
        #[n(2)]
        position: u64,
        #[n(3)]
        hold: Option<Hold>,
    },
}
