//! Creating and locking a home's folder.

use std::fs::{DirBuilder, File, TryLockError};
use std::io;
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::Path;

use super::{CACHE, VAULT};
use crate::Error;

pub(super) type Lock = File;

/// Creates the folder if need be, and locks it until the result is dropped.
pub(super) fn claim(dir: &Path) -> Result<Lock, Error> {
    let failed = |cause| Error::disk(dir.display(), cause);
    DirBuilder::new().recursive(true).mode(0o700).create(dir.join("cache")).map_err(failed)?;
    if may_be_unsynced(dir) {
        sync_path(dir).map_err(failed)?;
    }
    let lock = File::create(dir.join("vault.lock")).map_err(failed)?;
    lock.try_lock().map_err(|error| match error {
        TryLockError::WouldBlock => Error::HomeInUse(dir.display().to_string()),
        TryLockError::Error(cause) => failed(cause),
    })?;
    Ok(lock)
}

/// Only a database shows that its folder was synced, since a kill may come just after the folder is made.
fn may_be_unsynced(dir: &Path) -> bool {
    [VAULT, CACHE].iter().any(|name| !dir.join(name).exists())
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_folder_of_a_rebuilt_cache_is_synced_until_it_has_its_database() {
        let home = tempfile::tempdir().unwrap();
        File::create(home.path().join(VAULT)).unwrap();
        claim(home.path()).unwrap();
        assert!(may_be_unsynced(home.path()));
        File::create(home.path().join(CACHE)).unwrap();
        assert!(!may_be_unsynced(home.path()));
    }
}
