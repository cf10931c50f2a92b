//! How far into the inbox the home's `sync` and `watch` have printed, to the line.
//!
//! A row in the cache reserves messages durably, many at a time. The file `shown` says how many of
//! those were really printed. It is never synced, so it is cheap to write for every line and
//! outlives any process, but it is believed only until the computer restarts.

use std::fs::{self, File, OpenOptions};
use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};

use lanternpost_crypto::Hash;
use lanternpost_wire::to_bytes;

use crate::device::Device;
use crate::index::Row;
use crate::{Error, disk_error, try_lock};

const BOOT_ID: &str = "/proc/sys/kernel/random/boot_id";
const VERSION: u8 = 1;

/// The file: [`VERSION`], a position, and the boot during which it was written.
type Note = (u8, u64, Hash);

/// The home's place, as one reader found it.
pub(crate) struct Shown {
    /// Every message up to this position has been taken.
    pub position: u64,
    file: Arc<Place>,
    row: Row,
    reserved: u64,
}

/// The right to print one message, unless another reader takes it first.
pub(crate) struct Claim {
    file: Arc<Place>,
    position: u64,
}

struct Place {
    file: File,
    path: PathBuf,
    boot: Hash,
    /// After a failure nothing more is taken, so no message is passed over.
    failure: OnceLock<io::Error>,
}

impl Shown {
    pub async fn read(home: &Path, device: &Device) -> Result<Self, Error> {
        let file = Arc::new(Place::open(home.join("shown"))?);
        loop {
            // The row is raised before the file is, so in this order a sound file is never ahead.
            let noted = file.update(|_| None)?;
            let (row, reserved) = Row::read::<u64>(device, b"shown").await?;
            let position = noted.filter(|noted| *noted <= reserved).unwrap_or(reserved);
            if noted == Some(position)
                || file.update(|now| (now == noted).then_some(position))? == noted
            {
                return Ok(Self { position, file, row, reserved });
            }
        }
    }

    /// Makes sure that no message up to `last` is shown again after a power cut. False if another
    /// reader has moved on meanwhile.
    pub async fn reserve(&mut self, device: &Device, last: u64) -> Result<bool, Error> {
        Ok(last <= self.reserved || self.row.replace(device, &last, Vec::new()).await?)
    }

    /// For a message that has been reserved.
    pub fn claim(&self, position: u64) -> Claim {
        Claim { file: self.file.clone(), position }
    }

    /// Takes whatever is left up to `last`: messages that have no line.
    pub fn pass(&self, last: u64) -> Result<(), Error> {
        self.file.take(last).map(drop)
    }
}

/// Keeps other readers from printing `settled` lines while it lives. `None` if one is doing so.
pub(crate) fn turn_to_tell_settled(home: &Path) -> Result<Option<File>, Error> {
    try_lock(&home.join("settled.lock"))
}

impl Claim {
    /// Whether the message is this reader's to print. [`Shown::pass`] reports a failure.
    pub fn take(self) -> bool {
        self.file.take(self.position).unwrap_or(false)
    }
}

impl Place {
    fn open(path: PathBuf) -> Result<Self, Error> {
        let id = fs::read_to_string(BOOT_ID).map_err(disk_error(BOOT_ID.as_ref()))?;
        let boot = Hash::of("lanternpost boot", &[id.as_bytes()]);
        let mut options = OpenOptions::new();
        options.read(true).write(true).create(true).truncate(false).mode(0o600);
        let file = options.open(&path).map_err(disk_error(&path))?;
        Ok(Self { file, path, boot, failure: OnceLock::new() })
    }

    fn take(&self, position: u64) -> Result<bool, Error> {
        let is_free = |noted: Option<u64>| noted.is_some_and(|noted| noted < position);
        self.update(|noted| is_free(noted).then_some(position)).map(is_free)
    }

    /// Writes the position that `change` gives, if any, and returns the one that was there.
    fn update(
        &self,
        change: impl FnOnce(Option<u64>) -> Option<u64>,
    ) -> Result<Option<u64>, Error> {
        let locked = || {
            let mut bytes = [0; 64];
            let length = self.file.read_at(&mut bytes, 0)?;
            let noted = match postcard::from_bytes::<Note>(&bytes[..length]) {
                Ok((VERSION, position, boot)) if boot == self.boot => Some(position),
                _ => None,
            };
            if let Some(position) = change(noted) {
                self.file.write_all_at(&to_bytes(&(VERSION, position, self.boot)), 0)?;
            }
            Ok(noted)
        };
        if let Some(failure) = self.failure.get() {
            return Err(disk_error(&self.path)(failure));
        }
        let noted = self.file.lock().and_then(|()| locked());
        let noted = self.file.unlock().and(noted);
        noted.map_err(|cause| disk_error(&self.path)(self.failure.get_or_init(|| cause)))
    }
}
