//! Waiting files, as a folder of pieces for each message.

use std::fs::{self, DirBuilder, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use lanternpost_client::MessageId;
use lanternpost_platform::unblock;

use crate::{Spool, Spooling, disk_error};

pub(super) struct SpoolFolder(pub PathBuf);

impl SpoolFolder {
    fn in_folder<T: Send + 'static>(
        &self,
        id: MessageId,
        work: impl FnOnce(&Path) -> io::Result<T> + Send + 'static,
    ) -> Spooling<T> {
        let folder = self.0.join(id.to_string());
        Box::pin(unblock(move || work(&folder).map_err(disk_error(&folder))))
    }
}

impl Spool for SpoolFolder {
    fn write(&self, id: MessageId, index: u32, piece: Vec<u8>) -> Spooling<()> {
        self.in_folder(id, move |folder| {
            DirBuilder::new().recursive(true).mode(0o700).create(folder)?;
            let path = folder.join(index.to_string());
            let mut file =
                File::options().write(true).create(true).truncate(true).mode(0o600).open(path)?;
            file.write_all(&piece)?;
            file.sync_all()?;
            // Every file has a first piece, so that one sees to the new folders' own names.
            let changed = folder.ancestors().take(if index == 0 { 3 } else { 1 });
            changed.into_iter().try_for_each(|folder| File::open(folder)?.sync_all())
        })
    }

    fn read(&self, id: MessageId, index: u32) -> Spooling<Vec<u8>> {
        self.in_folder(id, move |folder| unless_absent(fs::read(folder.join(index.to_string()))))
    }

    fn remove(&self, id: MessageId) -> Spooling<()> {
        self.in_folder(id, |folder| unless_absent(fs::remove_dir_all(folder)))
    }
}

fn unless_absent<T: Default>(result: io::Result<T>) -> io::Result<T> {
    match result {
        Err(cause) if cause.kind() == ErrorKind::NotFound => Ok(T::default()),
        result => result,
    }
}
