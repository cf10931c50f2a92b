//! Blocking disk work, which a host hands to its driver.

use std::fmt;
use std::sync::Arc;

use bytes::Bytes;

use crate::disk::{Keys, LogOp, Piece, Records, Slot, Space, StateWrite, View};
use crate::{Disk, DiskError};

/// How much of a shard travels at once.
pub(crate) const CHUNK_BYTES: usize = 1 << 20;

/// Jobs of different lanes may run at once. A host has at most one job out per lane.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Lane {
    /// The commit path: one write and one fsync for all groups.
    Log,
    /// Flushes, received copies and tidying.
    State,
    /// Compaction, and reading whole shards to copy or check them.
    Bulk,
}

/// Blocking disk work.
pub struct Job {
    pub(crate) disk: Disk,
    pub(crate) work: Work,
}

/// A job's result.
pub struct Done(pub(crate) Outcome);

pub(crate) enum Work {
    Log(Vec<LogOp>),
    Flush(Vec<StateWrite>),
    /// Frees what was flushed, which takes too long for the core thread.
    Free(Vec<StateWrite>),
    Purge,
    Survey,
    Compact,
    Erase(Slot, Bytes),
    Receive {
        slot: Slot,
        pieces: Bytes,
        checkpoint: Option<Bytes>,
    },
    Read {
        copy: u64,
        view: View,
    },
}

pub(crate) enum Outcome {
    /// A failed write comes back, to be tried again.
    Log(Result<(), (DiskError, Vec<LogOp>)>),
    Flush(Vec<StateWrite>, Result<(), DiskError>),
    Space(Result<Space, DiskError>),
    Compact(Result<bool, DiskError>),
    Erase(Slot, Result<Option<Bytes>, DiskError>),
    Receive(Slot, Result<(), DiskError>),
    /// The view comes back unless it is used up.
    Read(u64, Result<(Bytes, Option<View>), DiskError>),
}

impl Job {
    /// The thread that it belongs on.
    pub fn lane(&self) -> Lane {
        match self.work {
            Work::Log(_) => Lane::Log,
            Work::Read { .. } | Work::Compact => Lane::Bulk,
            _ => Lane::State,
        }
    }

    /// Does the work.
    pub fn run(self) -> Done {
        let Disk { log, state, .. } = self.disk;
        Done(match self.work {
            Work::Log(ops) => Outcome::Log(log.write(&ops).map_err(|error| (error, ops))),
            Work::Flush(writes) => {
                let result = state.write(&writes);
                Outcome::Flush(writes, result)
            }
            Work::Purge => Outcome::Space(log.purge().and_then(|()| log.space())),
            Work::Compact => Outcome::Compact(state.compact()),
            Work::Free(_flushed) => Outcome::Space(log.space()),
            Work::Survey => Outcome::Space(log.space()),
            Work::Erase(slot, from) => Outcome::Erase(slot, state.erase(slot, from)),
            Work::Receive { slot, pieces, checkpoint } => Outcome::Receive(
                slot,
                unpack_chunk(slot, &pieces, checkpoint).and_then(|write| state.write(&[write])),
            ),
            Work::Read { copy, view } => Outcome::Read(copy, pack_chunk(view)),
        })
    }
}

/// Takes the next chunk from a view.
pub(crate) fn pack_chunk(mut view: View) -> Result<(Bytes, Option<View>), DiskError> {
    let mut pieces = Vec::new();
    while pieces.len() < CHUNK_BYTES {
        let Some(piece) = view.next() else { return Ok((pieces.into(), None)) };
        postcard::to_io(&piece?, &mut pieces).expect("pieces always serialise");
    }
    Ok((pieces.into(), Some(view)))
}

pub(crate) fn unpack_chunk(
    slot: Slot,
    mut pieces: &[u8],
    checkpoint: Option<Bytes>,
) -> Result<StateWrite, DiskError> {
    let (mut keys, mut records) = (Keys::new(), Records::new());
    while !pieces.is_empty() {
        let piece;
        (piece, pieces) = postcard::take_from_bytes(pieces)
            .map_err(|error| DiskError::Damaged(error.to_string()))?;
        match piece {
            Piece::Key(key, value) => drop(keys.insert(key, Some(value))),
            Piece::Record(log, pos, record) => drop(records.insert((log, pos), record)),
        }
    }
    Ok(StateWrite { slot, checkpoint, keys: Arc::new(keys), records: Arc::new(records) })
}

impl fmt::Debug for Job {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("Job").field(&self.lane()).finish()
    }
}

impl fmt::Debug for Done {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Done")
    }
}
