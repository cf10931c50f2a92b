//! The file `shown`, in which a home's processes note how far they have printed.

use std::fs::{self, File, OpenOptions};
use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::{Mutex, OnceLock};

use lanternpost_crypto::Hash;
use lanternpost_wire::to_bytes;

use super::printing::Slot;
use crate::cursor::{Cursor, Edition, Noted, Unfinished};
use crate::{Error, disk_error};

const BOOT_ID: &str = "/proc/sys/kernel/random/boot_id";
const FILE: &str = "shown";
const VERSION: u8 = 1;

/// Held whenever this process has the file's lock.
static LOCKING: Mutex<()> = Mutex::new(());

/// The file: [`VERSION`], a position, and the boot during which it was written. An [`Edition`] follows,
/// once there has been one.
type Note = (u8, u64, Hash);

#[derive(Debug)]
pub(super) struct CursorFile {
    file: File,
    path: PathBuf,
    home: PathBuf,
    boot: Hash,
    slot: OnceLock<io::Result<Slot>>,
    /// After a failure nothing more is taken, so no message is passed over.
    failure: OnceLock<io::Error>,
}

/// Keeps this process from locking the file during `work`. Other readers wait for that lock.
pub(super) fn while_unlocked<T>(work: impl FnOnce() -> T) -> T {
    let _locking = LOCKING.lock();
    work()
}

impl CursorFile {
    pub(super) fn open(home: &Path) -> Result<Self, Error> {
        let path = home.join(FILE);
        let id = fs::read_to_string(BOOT_ID).map_err(disk_error(BOOT_ID.as_ref()))?;
        let boot = Hash::of("lanternpost boot", &[id.as_bytes()]);
        let mut options = OpenOptions::new();
        options.read(true).write(true).create(true).truncate(false).mode(0o600);
        let file = options.open(&path).map_err(disk_error(&path))?;
        Ok(Self {
            file,
            path,
            home: home.to_owned(),
            boot,
            slot: OnceLock::new(),
            failure: OnceLock::new(),
        })
    }

    /// The position up to which messages are known to have been printed.
    pub(super) fn printed(home: &Path) -> Result<u64, Error> {
        let bytes = match fs::read(home.join(FILE)) {
            Err(cause) if cause.kind() == io::ErrorKind::NotFound => Vec::new(),
            read => read.map_err(disk_error(home))?,
        };
        let taken = postcard::take_from_bytes::<Note>(&bytes).map_or(0, |((_, at, _), _)| at);
        let unfinished = Slot::abandoned(home).map_err(disk_error(home))?;
        Ok(unfinished.iter().map(|(position, _)| position - 1).fold(taken, u64::min))
    }
}

impl Cursor for CursorFile {
    fn update_any(&self, change: &dyn Fn(Noted) -> Option<(u64, Edition)>) -> Result<Noted, Error> {
        let locked = || {
            let mut bytes = [0; 64];
            let length = self.file.read_at(&mut bytes, 0)?;
            let noted = match postcard::take_from_bytes::<Note>(&bytes[..length]) {
                Ok(((VERSION, at, boot), rest)) => Noted {
                    position: (boot == self.boot).then_some(at),
                    of_any_boot: Some(at),
                    edition: rest.first_chunk().copied(),
                },
                _ => Noted::default(),
            };
            if let Some((position, edition)) = change(noted) {
                let note = to_bytes(&(VERSION, position, self.boot));
                self.file
                    .write_all_at(&[&note[..], edition.as_slice().as_flattened()].concat(), 0)?;
            }
            Ok(noted)
        };
        if let Some(failure) = self.failure.get() {
            return Err(disk_error(&self.path)(failure));
        }
        let _locking = LOCKING.lock();
        let noted = self.file.lock().and_then(|()| locked());
        let noted = self.file.unlock().and(noted);
        noted.map_err(|cause| disk_error(&self.path)(self.failure.get_or_init(|| cause)))
    }

    fn sync(&self) {
        self.file.sync_data().ok();
    }

    fn set_printing(&self, position: Option<u64>) -> Result<(), Error> {
        let slot = self.slot.get_or_init(|| Slot::vacant(&self.home)).as_ref();
        let set = slot.map_err(|cause| cause.kind().into()).and_then(|slot| slot.set(position));
        set.map_err(|cause| disk_error(&self.home)(self.failure.get_or_init(|| cause)))
    }

    fn unfinished(&self) -> Result<Vec<Unfinished>, Error> {
        let all = Slot::abandoned(&self.home).map_err(disk_error(&self.home))?.into_iter();
        let forget = |slot: Slot| Box::new(move || drop(slot.set(None)));
        Ok(all.map(|(position, slot)| Unfinished { position, forget: forget(slot) }).collect())
    }
}
