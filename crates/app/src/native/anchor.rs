//! Whether a home's path still leads to the device that this process has opened.

use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use rustix::fs::{Mode, OFlags};

use crate::{Error, disk_error, invalid};

const VAULT: &str = "vault.db";

pub(super) struct Anchor {
    home: PathBuf,
    /// While it is open, no other file gets its inode's number.
    vault: File,
}

impl Anchor {
    pub(super) fn at(home: &Path) -> Result<Self, Error> {
        // Closing any other kind of descriptor would drop the locks that SQLite has on the file.
        let vault =
            rustix::fs::open(home.join(VAULT), OFlags::PATH | OFlags::CLOEXEC, Mode::empty());
        Ok(Self { home: home.to_owned(), vault: vault.map_err(disk_error(home))?.into() })
    }

    pub(super) fn home(&self) -> &Path {
        &self.home
    }

    pub(super) fn check(&self) -> Result<(), Error> {
        match (self.vault.metadata(), fs::metadata(self.home.join(VAULT))) {
            (Ok(own), Ok(found)) if (own.dev(), own.ino()) == (found.dev(), found.ino()) => Ok(()),
            _ => Err(invalid(format!(
                "the home {} was moved, deleted or replaced while this command ran; start again",
                self.home.display()
            ))),
        }
    }
}
