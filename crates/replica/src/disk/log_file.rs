//! One file of the log, which holds a descriptor only while it is read or written.
//!
//! `raft-engine` keeps a handle to every file, and a long log has thousands.

use std::io::{Error, ErrorKind, Result};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, PoisonError, Weak};

use raft_engine::env::{DefaultFileSystem, FileSystem, Handle, Permission};

type Descriptor = <DefaultFileSystem as FileSystem>::Handle;

pub(super) struct LogFile {
    path: PathBuf,
    permission: Permission,
    /// Its writer keeps this open, so a sync sees the errors of all that was written.
    open: Mutex<Weak<Descriptor>>,
}

impl LogFile {
    pub(super) fn new(path: &Path, permission: Permission) -> Self {
        Self { path: path.into(), permission, open: Mutex::default() }
    }

    pub(super) fn descriptor(&self) -> Result<Arc<Descriptor>> {
        let mut open = self.open.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some(descriptor) = open.upgrade() {
            return Ok(descriptor);
        }
        let descriptor = Arc::new(DefaultFileSystem.open(&self.path, self.permission)?);
        *open = Arc::downgrade(&descriptor);
        Ok(descriptor)
    }
}

impl Handle for LogFile {
    /// Only recovery calls this. It opens all but a queue's last file for reading: those were synced whole.
    fn truncate(&self, offset: usize) -> Result<()> {
        if self.permission == Permission::ReadOnly {
            let cause = format!("{} is damaged after byte {offset}", self.path.display());
            return Err(Error::new(ErrorKind::InvalidData, cause));
        }
        self.descriptor()?.truncate(offset)
    }

    fn file_size(&self) -> Result<usize> {
        self.descriptor()?.file_size()
    }

    fn sync(&self) -> Result<()> {
        self.descriptor()?.sync()
    }
}
