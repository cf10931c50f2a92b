//! A late copy of the count of writes, beside a node's settings. It stays when the data folder is put back.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, mpsc};
use std::time::Duration;

use lanternpost_replica::Counter;

/// Each copy costs a sync, so the next waits this long.
const PAUSE: Duration = Duration::from_secs(1);

pub(crate) struct CountFile {
    latest: Arc<Mutex<Vec<u8>>>,
    /// Wakes a thread that ends with it.
    changed: mpsc::SyncSender<()>,
}

pub(crate) fn path(dir: &Path) -> PathBuf {
    dir.join("writes")
}

impl CountFile {
    /// Also returns what the file holds from `offset` on, where one lane's count is. One that can't be
    /// read shows nothing.
    pub fn open(dir: &Path, offset: u64) -> io::Result<(Self, Vec<u8>)> {
        let (path, (changed, changes)) = (path(dir), mpsc::sync_channel(1));
        let (found, file) = (fs::read(&path), Self { latest: Arc::default(), changed });
        let (latest, mut has_warned) = (file.latest.clone(), false);
        std::thread::Builder::new().name("count".into()).spawn(move || {
            for () in changes {
                if let Err(error) = overwrite(&path, offset, &latest.read())
                    && !std::mem::replace(&mut has_warned, true)
                {
                    let path = path.display();
                    tracing::warn!("can't write {path}: {error}; old data may go unnoticed");
                }
                std::thread::sleep(PAUSE);
            }
        })?;
        Ok((file, found.unwrap_or_default().into_iter().skip(offset as usize).collect()))
    }

    /// It does not wait for the disk.
    pub fn write(&self, count: &[u8]) -> io::Result<()> {
        self.latest.write(count)?;
        self.changed.try_send(()).ok();
        Ok(())
    }
}

/// A count fits one sector, and a full disk has room for it in the same place.
fn overwrite(path: &Path, offset: u64, count: &[u8]) -> io::Result<()> {
    let file = File::options().write(true).create(true).truncate(false).mode(0o600).open(path)?;
    file.write_all_at(count, offset)?;
    file.sync_data()
}
