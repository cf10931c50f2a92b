//! A home whose locks and marks are files, so that they end with the process that has them.

use std::collections::BTreeSet;
use std::fs::{File, TryLockError};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use lanternpost_client::MessageId;

use super::anchor::Anchor;
use super::cursor::CursorFile;
use super::spool::SpoolFolder;
use super::trying::Trying;
use crate::cursor::Cursor;
use crate::device::Guard;
use crate::home::Home;
use crate::{Error, Protection, Spool, disk_error};

pub(crate) struct Folder {
    path: PathBuf,
    anchor: Option<Anchor>,
}

impl Folder {
    pub(super) fn of(anchor: Anchor) -> Arc<dyn Home> {
        Arc::new(Self { path: anchor.home().to_owned(), anchor: Some(anchor) })
    }

    /// For a model of a device, which has no vault.
    #[cfg(test)]
    pub(crate) fn at(path: &Path) -> Arc<dyn Home> {
        Arc::new(Self { path: path.to_owned(), anchor: None })
    }

    fn path(&self) -> Result<&Path, Error> {
        self.anchor.iter().try_for_each(Anchor::check).map(|()| &*self.path)
    }
}

impl Home for Folder {
    fn protection(&self) -> Result<Protection, Error> {
        Ok(Protection::of(self.path()?)?.unwrap_or(Protection::None))
    }

    fn try_lock(&self, name: &str) -> Result<Option<Guard>, Error> {
        Ok(try_lock(&self.path()?.join(name))?.map(|file| Box::new(file) as Guard))
    }

    fn mark_trying(&self, id: MessageId) -> Result<Guard, Error> {
        Ok(Box::new(Trying::begin(self.path()?, id)?))
    }

    fn trying(&self) -> Result<BTreeSet<MessageId>, Error> {
        Trying::ids(&self.path)
    }

    fn spool(&self) -> Arc<dyn Spool> {
        Arc::new(SpoolFolder(self.path.join("waiting")))
    }

    fn cursor(&self) -> Result<Arc<dyn Cursor>, Error> {
        Ok(Arc::new(CursorFile::open(self.path()?)?))
    }

    fn printed(&self) -> Result<u64, Error> {
        CursorFile::printed(self.path()?)
    }
}

/// Locks a file until the result is dropped, creating it if need be. `None` if another holds it.
pub(super) fn try_lock(path: &Path) -> Result<Option<File>, Error> {
    let file = File::options().append(true).create(true).mode(0o600).open(path);
    let file = file.map_err(disk_error(path))?;
    match file.try_lock() {
        Ok(()) => Ok(Some(file)),
        Err(TryLockError::WouldBlock) => Ok(None),
        Err(TryLockError::Error(cause)) => Err(disk_error(path)(cause)),
    }
}
