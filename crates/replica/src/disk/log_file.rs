//! One file of the log, which holds a descriptor only while it is read or written.
//!
//! `raft-engine` keeps a handle to every file, and a long log has thousands.

use std::io::{Error, ErrorKind, Read, Result, Seek, SeekFrom};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, PoisonError, Weak};

use raft_engine::env::{DefaultFileSystem, FileSystem, Handle, Permission};

type Descriptor = <DefaultFileSystem as FileSystem>::Handle;

pub(super) struct LogFile {
    path: PathBuf,
    permission: Permission,
    /// Its writer keeps this open, so a sync sees the errors of all that was written.
    open: Mutex<Weak<Descriptor>>,
    has_failed_a_read: AtomicBool,
}

pub(super) struct Reader {
    inner: <DefaultFileSystem as FileSystem>::Reader,
    file: Arc<LogFile>,
}

impl Reader {
    pub(super) fn new(file: Arc<LogFile>) -> Result<Self> {
        Ok(Self { inner: DefaultFileSystem.new_reader(file.descriptor()?)?, file })
    }

    fn noted<T>(&self, outcome: Result<T>) -> Result<T> {
        outcome.inspect_err(|_| self.file.has_failed_a_read.store(true, Ordering::Relaxed))
    }
}

impl Read for Reader {
    fn read(&mut self, into: &mut [u8]) -> Result<usize> {
        let outcome = self.inner.read(into);
        self.noted(outcome)
    }
}

impl Seek for Reader {
    fn seek(&mut self, to: SeekFrom) -> Result<u64> {
        let outcome = self.inner.seek(to);
        self.noted(outcome)
    }
}

impl LogFile {
    pub(super) fn new(path: &Path, permission: Permission) -> Self {
        let (open, has_failed_a_read) = Default::default();
        Self { path: path.into(), permission, open, has_failed_a_read }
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
        // It would cut off what it could not read, as it does a torn write.
        if self.has_failed_a_read.load(Ordering::Relaxed) {
            return Err(Error::other(format!("{} can't be read", self.path.display())));
        }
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
