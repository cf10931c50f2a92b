//! Giving a home a new key, so that a kill at any step leaves it wholly under the old or the new.
//!
//! The home's files are copied under the new key. Then the new key file is written beside the old
//! one. From the moment that it is whole it counts as the home's key file, so it is never a draft
//! that opens a home which is said to be protected otherwise. Last, everything is renamed.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use lanternpost_client::{Error, HomeStorage};
use lanternpost_crypto::Secret;

use super::{FILE, KeyFile};
use crate::disk_error;
use crate::native::overdue::Overdue;

/// Needs the home's lock.
pub(super) fn run(home: &Path, old: &Secret, new: &Secret, file: &KeyFile) -> Result<(), Error> {
    let decided = copy(home, old, new).and_then(|()| decide(home, file));
    let settled = settle(home);
    decided.and(settled)?;
    Overdue::new(home, old).discard();
    Ok(())
}

pub(super) fn copy(home: &Path, old: &Secret, new: &Secret) -> Result<(), Error> {
    HomeStorage::open(home, old)?.copy_under(new)?;
    Overdue::new(home, old).copy_to(&Overdue::new(home, new))
}

pub(super) fn decide(home: &Path, file: &KeyFile) -> Result<(), Error> {
    let next = paths(home).1;
    let write = || {
        let mut options = File::options();
        let mut out = options.write(true).create_new(true).mode(0o600).open(&next)?;
        out.write_all(&serde_json::to_vec_pretty(file)?)
    };
    write().map_err(disk_error::<io::Error>(&next))
}

/// The new key file of a change that has been decided and not finished.
pub(super) fn decided(home: &Path) -> Result<Option<KeyFile>, Error> {
    let next = paths(home).1;
    match fs::read(&next) {
        Err(cause) if cause.kind() == ErrorKind::NotFound => Ok(None),
        read => Ok(serde_json::from_slice(&read.map_err(disk_error(&next))?).ok()),
    }
}

/// Finishes a change that has been decided, or clears away one that has not. Needs the home's lock.
pub(crate) fn settle(home: &Path) -> Result<(), Error> {
    let (place, next) = paths(home);
    let sync =
        |path: &Path| File::open(path).and_then(|it| it.sync_all()).map_err(disk_error(path));
    let folder = place.with_file_name(".");
    if decided(home)?.is_some() {
        sync(&next).and_then(|()| sync(&folder))?;
        HomeStorage::adopt_copies(home)?;
        fs::rename(&next, &place).map_err(disk_error(&place))?;
        sync(&folder)?;
    } else {
        if next.exists() {
            fs::remove_file(&next).map_err(disk_error(&next))?;
        }
        HomeStorage::discard_copies(home)?;
    }
    remove_drafts(home);
    Ok(())
}

/// A new home's key file is written under a random name first, as all were in version 0.2.0.
fn remove_drafts(home: &Path) {
    let is_key = |bytes: Vec<u8>| serde_json::from_slice::<KeyFile>(&bytes).is_ok();
    for entry in fs::read_dir(home).into_iter().flatten().flatten() {
        let is_draft = entry.file_name().as_encoded_bytes().starts_with(b".tmp");
        if is_draft && fs::read(entry.path()).is_ok_and(is_key) {
            fs::remove_file(entry.path()).ok();
        }
    }
}

/// The key file and its successor. If a link keeps the key on another disk, both are there.
fn paths(home: &Path) -> (PathBuf, PathBuf) {
    let place = home.join(FILE).canonicalize().unwrap_or_else(|_| home.join(FILE));
    let next = place.with_added_extension("next");
    (place, next)
}
