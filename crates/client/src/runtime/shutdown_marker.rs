//! A note in the machine's memory of the state in which a home is at rest (D9).
//!
//! A crash leaves what a copy of a running home would. But this note is in no copy of the home or of
//! its disk, so a home that matches it is the one that the last process left.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use lanternpost_crypto::Secret;

const MEMORY: &str = "/dev/shm";

pub(super) struct ShutdownMarker {
    path: PathBuf,
    /// Locked while this process lives.
    file: File,
    noted: Option<u64>,
}

impl ShutdownMarker {
    /// Takes the place of the last process's shutdown marker, and gives that one's note. The caller has locked `home`.
    pub fn succeed(home: &Path, key: &Secret) -> Option<(Self, Option<u64>)> {
        let home = home.canonicalize().ok()?;
        let name = key.derive("lanternpost witness", &[home.as_os_str().as_encoded_bytes()]);
        let name = data_encoding::HEXLOWER.encode(&name.as_bytes()[..16]);
        let path = Path::new(MEMORY).join(format!("lanternpost-home-{name}"));
        let mut options = File::options();
        options.read(true).write(true).mode(0o600);
        let mut note = [0; 8];
        if let Ok(last) = options.open(&path) {
            last.try_lock().ok()?;
            last.read_exact_at(&mut note, 0).ok();
            fs::remove_file(&path).ok()?;
        }
        let file = options.create_new(true).open(&path).ok()?;
        file.try_lock().ok()?;
        let ended = Some(u64::from_be_bytes(note)).filter(|it| *it != 0);
        Some((Self { path, file, noted: None }, ended))
    }

    /// To be called after a commit, before anything that it lets out.
    pub fn note(&mut self, at_rest: Option<u64>) {
        if std::mem::replace(&mut self.noted, at_rest) != at_rest
            && self.file.write_all_at(&at_rest.unwrap_or(0).to_be_bytes(), 0).is_err()
        {
            fs::remove_file(&self.path).ok();
        }
    }
}

impl Drop for ShutdownMarker {
    fn drop(&mut self) {
        fs::remove_file(&self.path).ok();
    }
}
