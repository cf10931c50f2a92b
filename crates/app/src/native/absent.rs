//! Telling a file that does not exist from one that can't be read.

use std::path::{Path, PathBuf};
use std::{fs, io};

/// `None` for a file that does not exist. Any other failure says nothing of what is there.
pub(super) fn unless_gone<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(cause) if cause.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

/// What a folder holds, which is nothing before it is made.
pub(super) fn files_in(folder: &Path) -> io::Result<Vec<PathBuf>> {
    unless_gone(fs::read_dir(folder))?.into_iter().flatten().map(|it| Ok(it?.path())).collect()
}
