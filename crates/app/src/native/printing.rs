//! The folder `printing`, in which each reader notes the message whose line it is writing.
//!
//! A reader locks one of its numbered files. A position in a file that no one has locked was left by
//! a reader that never finished that line. The files are used again, and never deleted or synced.

use std::fs::{DirBuilder, File, TryLockError};
use std::io;
use std::os::unix::fs::{DirBuilderExt, FileExt, OpenOptionsExt};
use std::path::Path;

const FOLDER: &str = "printing";

/// One of the files, locked for as long as this lives.
#[derive(Debug)]
pub(super) struct Slot(File);

impl Slot {
    /// The first that is neither in use nor abandoned.
    pub(super) fn vacant(home: &Path) -> io::Result<Self> {
        match DirBuilder::new().mode(0o700).create(home.join(FOLDER)) {
            Err(cause) if cause.kind() != io::ErrorKind::AlreadyExists => return Err(cause),
            _ => {}
        }
        for number in 0..=u16::MAX {
            let slot = Self::open(home, number, true)?;
            if slot.position()?.is_none() && slot.try_lock()? && slot.position()?.is_none() {
                return Ok(slot);
            }
        }
        Err(io::Error::other("too many commands are printing"))
    }

    /// Those whose readers ended in the middle of a line, each with that line's position.
    pub(super) fn abandoned(home: &Path) -> io::Result<Vec<(u64, Self)>> {
        let mut all = Vec::new();
        for number in 0..=u16::MAX {
            let slot = match Self::open(home, number, false) {
                Err(cause) if cause.kind() == io::ErrorKind::NotFound => break,
                slot => slot?,
            };
            if slot.position()?.is_some() && slot.try_lock()? {
                all.extend(slot.position()?.map(|position| (position, slot)));
            }
        }
        Ok(all)
    }

    pub(super) fn set(&self, position: Option<u64>) -> io::Result<()> {
        self.0.write_all_at(&position.unwrap_or(0).to_le_bytes(), 0)
    }

    fn open(home: &Path, number: u16, may_create: bool) -> io::Result<Self> {
        let mut options = File::options();
        options.read(true).write(true).create(may_create).truncate(false).mode(0o600);
        options.open(home.join(FOLDER).join(number.to_string())).map(Self)
    }

    fn try_lock(&self) -> io::Result<bool> {
        match self.0.try_lock() {
            Ok(()) => Ok(true),
            Err(TryLockError::WouldBlock) => Ok(false),
            Err(TryLockError::Error(cause)) => Err(cause),
        }
    }

    fn position(&self) -> io::Result<Option<u64>> {
        let mut bytes = [0; 8];
        self.0.read_at(&mut bytes, 0)?;
        Ok(Some(u64::from_le_bytes(bytes)).filter(|position| *position > 0))
    }
}
