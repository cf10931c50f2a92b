//! What a host needs of a disk: one shared log, and a store for applied state.

mod memory;
mod segments;
mod spares;
mod state;
mod tree;
mod wal;

use std::collections::BTreeMap;
use std::ops::{Bound, Range};
use std::path::Path;
use std::sync::Arc;
use std::{fs, io};

use bytes::Bytes;
use raft::eraftpb::Entry;
use serde::{Deserialize, Serialize};

pub use memory::MemoryDisk;

/// Names one replica's data on one disk. A copy of a shard is received into a new slot, so that
/// switching to it is one write to the log.
pub(crate) type Slot = u32;
/// Writes to a shard's keys. `None` deletes.
pub(crate) type Keys = BTreeMap<Bytes, Option<Bytes>>;
/// History records by log and position.
pub(crate) type Records = BTreeMap<(u64, u64), Bytes>;
/// All of a slot as it was at one moment. Each history log's records come in order.
pub(crate) type View = Box<dyn Iterator<Item = Result<Piece, DiskError>> + Send>;

/// Whether writes wait for the disk.
const FSYNC: bool = !cfg!(feature = "no-fsync");

/// What went wrong on a disk.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DiskError {
    /// No space is left.
    #[error("the disk is full")]
    Full,
    /// Stored bytes fail their checksum.
    #[error("stored data is damaged: {0}")]
    Damaged(String),
    /// Anything else.
    #[error("the disk failed: {0}")]
    Failed(String),
}

impl DiskError {
    /// Both storage libraries panic on some damage, but also when the system refuses them a thread.
    fn from_recovery(panic: Box<dyn std::any::Any + Send>) -> Self {
        let cause =
            panic.downcast::<String>().map_or_else(|_| "recovery failed".into(), |cause| *cause);
        if cause.contains("Os {") || cause.contains("ThreadPool") {
            Self::Failed(cause)
        } else {
            Self::Damaged(cause)
        }
    }
}

impl From<io::Error> for DiskError {
    fn from(error: io::Error) -> Self {
        use io::ErrorKind::{InvalidData, NotFound, QuotaExceeded, StorageFull, UnexpectedEof};
        match error.kind() {
            StorageFull | QuotaExceeded => Self::Full,
            InvalidData | UnexpectedEof | NotFound => Self::Damaged(error.to_string()),
            _ if error.raw_os_error() == Some(rustix::io::Errno::IO.raw_os_error()) => {
                Self::Damaged(error.to_string())
            }
            _ => Self::Failed(error.to_string()),
        }
    }
}

/// A node's log and state.
#[derive(Clone)]
pub struct Disk {
    pub(crate) log: Arc<dyn LogStore>,
    pub(crate) state: Arc<dyn StateStore>,
    /// It has set damaged data aside, so it is empty without being new.
    pub(crate) was_damaged: bool,
}

impl Disk {
    /// As [`Disk::open_with_cache`], with a cache of 32 MiB.
    pub fn open(dir: &Path) -> Result<Self, DiskError> {
        Self::open_with_cache(dir, 32 << 20)
    }

    /// Opens or creates a data folder, with a read cache of the given size.
    ///
    /// If it is too damaged to open, its contents move to `damaged/` within it and the node starts
    /// empty, to be rebuilt from the other replicas.
    pub fn open_with_cache(dir: &Path, cache_bytes: u64) -> Result<Self, DiskError> {
        match Self::open_parts(dir, cache_bytes) {
            Err(DiskError::Damaged(cause)) => {
                let aside = (0..u32::MAX)
                    .map(|n| dir.join(format!("damaged/{n}")))
                    .find(|path| !path.exists());
                let aside = aside.ok_or(DiskError::Full)?;
                tracing::error!(%cause, kept = %aside.display(), "the data is damaged; starting empty");
                fs::create_dir_all(&aside)?;
                // The log goes first: state without a log belongs to no replica.
                for part in ["log", "state"].into_iter().filter(|part| dir.join(part).exists()) {
                    fs::rename(dir.join(part), aside.join(part))?;
                }
                Self::open_parts(dir, cache_bytes)
            }
            outcome => outcome,
        }
    }

    fn open_parts(dir: &Path, cache_bytes: u64) -> Result<Self, DiskError> {
        fs::create_dir_all(dir)?;
        let log = Arc::new(wal::Wal::open(&dir.join("log"))?);
        let state = Arc::new(state::State::open(&dir.join("state"), cache_bytes)?);
        state.slots()?;
        sync_folder(dir)?;
        dir.canonicalize()?.parent().map_or(Ok(()), sync_folder)?;
        Ok(Self { log, state, was_damaged: dir.join("damaged").exists() })
    }
}

fn sync_folder(dir: &Path) -> io::Result<()> {
    fs::File::open(dir)?.sync_all()
}

/// The write-ahead log that all groups share.
pub(crate) trait LogStore: Send + Sync {
    /// Makes all of `ops` durable, or none.
    fn write(&self, ops: &[LogOp]) -> Result<(), DiskError>;
    fn slots(&self) -> Vec<Slot>;
    fn get(&self, slot: Slot, key: u8) -> Option<Vec<u8>>;
    /// The indexes of the slot's entries.
    fn span(&self, slot: Slot) -> Option<Range<u64>>;
    /// At least one entry, and then as many as fit in `max_bytes`.
    fn entries(
        &self,
        slot: Slot,
        indexes: Range<u64>,
        max_bytes: usize,
    ) -> Result<Vec<Entry>, DiskError>;
    /// Gives trimmed entries' space back.
    fn purge(&self) -> Result<(), DiskError>;
    fn space(&self) -> Result<Space, DiskError>;
}

pub(crate) enum LogOp {
    /// Replaces every entry from the first of these on.
    Append(Slot, Vec<Entry>),
    Put(Slot, u8, Vec<u8>),
    /// Drops the entries up to and including this index.
    Trim(Slot, u64),
    Remove(Slot),
}

#[derive(Clone, Copy)]
pub(crate) struct Space {
    pub free_bytes: u64,
    pub log_bytes: u64,
}

/// Applied state. Visitors return whether they want more.
pub(crate) trait StateStore: Send + Sync {
    /// Makes all of `writes`, which are in slot order, durable, or none.
    fn write(&self, writes: &[StateWrite]) -> Result<(), DiskError>;
    /// Does one step of background merging, and says whether there was one to do.
    fn compact(&self) -> Result<bool, DiskError>;
    fn slots(&self) -> Result<Vec<Slot>, DiskError>;
    fn checkpoint(&self, slot: Slot) -> Result<Option<Bytes>, DiskError>;
    fn get(&self, slot: Slot, key: &[u8]) -> Result<Option<Bytes>, DiskError>;
    /// Visits the keys from `from` on that start with `prefix`.
    fn scan(
        &self,
        slot: Slot,
        prefix: &[u8],
        from: Bound<&[u8]>,
        visit: &mut dyn FnMut(Bytes, Bytes) -> bool,
    ) -> Result<(), DiskError>;
    fn records(
        &self,
        slot: Slot,
        log: u64,
        positions: Range<u64>,
        visit: &mut dyn FnMut(u64, Bytes) -> bool,
    ) -> Result<(), DiskError>;
    fn view(&self, slot: Slot) -> View;
    /// Deletes a bounded part of a slot from `from` on, and says where to go on, if anywhere.
    fn erase(&self, slot: Slot, from: Bytes) -> Result<Option<Bytes>, DiskError>;
}

#[derive(Clone)]
pub(crate) struct StateWrite {
    pub slot: Slot,
    pub checkpoint: Option<Bytes>,
    pub keys: Arc<Keys>,
    pub records: Arc<Records>,
}

/// One item of a [`View`].
#[derive(Serialize, Deserialize)]
pub(crate) enum Piece {
    Key(Bytes, Bytes),
    Record(u64, u64, Bytes),
}
