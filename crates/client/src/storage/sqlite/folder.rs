//! Creating and locking a home's folder.

use std::fs::{DirBuilder, File, TryLockError};
use std::io;
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::Path;

use super::VAULT;
use crate::Error;

pub(super) type Lock = File;

/// Creates the folder if need be, and locks it until the result is dropped.
pub(super) fn claim(dir: &Path) -> Result<Lock, Error> {
    let failed = |cause| Error::disk(dir.display(), cause);
    DirBuilder::new().recursive(true).mode(0o700).create(dir.join("cache")).map_err(failed)?;
    if !dir.join(VAULT).exists() {
        sync_path(dir).map_err(failed)?;
    }
    let lock = File::create(dir.join("vault.lock")).map_err(failed)?;
    lock.try_lock().map_err(|error| match error {
        TryLockError::WouldBlock => Error::HomeInUse(dir.display().to_string()),
        TryLockError::Error(cause) => failed(cause),
    })?;
    Ok(lock)
}

/// SQLite syncs the folder that holds its files, but not the names of the folders above, which may
/// be just as new. One that can't be opened is not this user's, and so is not new.
fn sync_path(dir: &Path) -> io::Result<()> {
    let dir = dir.canonicalize()?;
    let device = dir.metadata()?.dev();
    let folders = dir.ancestors().map_while(|folder| File::open(folder).ok());
    let mut own = folders.take_while(|folder| folder.metadata().is_ok_and(|it| it.dev() == device));
    own.try_for_each(|folder| folder.sync_all())
}
