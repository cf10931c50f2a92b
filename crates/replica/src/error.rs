//! What can go wrong on a disk.

use std::io;
use std::ops::Range;

/// What went wrong on a disk.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DiskError {
    /// No space is left.
    #[error("the disk is full")]
    Full,
    /// Stored bytes fail their checksum.
    #[error("stored data is damaged: {0}")]
    Damaged(String),
    /// Some records fail their checksum, and the rest of the replica may be sound.
    #[error("stored history is damaged: {cause}")]
    DamagedRecords {
        /// Their log.
        log: u64,
        /// Their positions.
        positions: Range<u64>,
        /// What was found.
        cause: String,
    },
    /// The data is of a version that this program does not speak.
    #[error(
        "the cluster has been upgraded to protocol version {needed}, and this program speaks only up to \
         {own}; install the newer release on this node"
    )]
    Newer {
        /// The data's version.
        needed: crate::Version,
        /// The program's.
        own: crate::Version,
    },
    /// Anything else.
    #[error("the disk failed: {0}")]
    Failed(String),
}

impl DiskError {
    /// What goes wrong in a write says nothing against what was stored before.
    pub(crate) fn in_write(self) -> Self {
        match self {
            Self::Damaged(cause) => Self::Failed(cause),
            other => other,
        }
    }

    /// Both storage libraries panic on some damage, but also when the system refuses them a thread.
    pub(crate) fn from_recovery(panic: Box<dyn std::any::Any + Send>) -> Self {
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
            // That includes `EIO`, which is also what shared storage answers in an outage.
            _ => Self::Failed(error.to_string()),
        }
    }
}
