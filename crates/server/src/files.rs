//! Small files and folders, with errors that name the path.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::Path;
use std::time::UNIX_EPOCH;

use anyhow::{Context, Result};
use rustix::fs::{Mode, OFlags, openat, renameat};
use serde::Serialize;
use serde::de::DeserializeOwned;
use walkdir::WalkDir;

/// Where files' pieces are, in a data folder or a backup.
pub const PIECES: &str = "files";

/// Leaves out the byte order mark that some editors add.
pub fn read_text(path: &Path) -> Result<String> {
    let text =
        fs::read_to_string(path).with_context(|| format!("can't read {}", path.display()))?;
    Ok(text.trim_start_matches('\u{feff}').into())
}

/// Reads a file that holds one JSON value.
pub fn read_json<T: DeserializeOwned>(path: &Path) -> Result<T> {
    serde_json::from_str(&read_text(path)?)
        .with_context(|| format!("can't understand {}", path.display()))
}

/// Writes a file that holds one JSON value.
pub fn write_json(path: &Path, value: &impl Serialize) -> Result<()> {
    write(path, &(serde_json::to_string_pretty(value)? + "\n"))
}

/// Writes a file that only its owner can read, durably and all at once. So are the folders that
/// lead to it.
pub fn write(path: &Path, text: &str) -> Result<()> {
    write_durably(path, text, File::sync_all)
}

/// As [`write()`], for a file that anyone may read.
pub fn publish(path: &Path, text: &str) -> Result<()> {
    write_durably(path, text, |file| {
        file.set_permissions(PermissionsExt::from_mode(0o644)).and_then(|()| file.sync_all())
    })
}

fn write_durably(path: &Path, text: &str, sync: fn(&File) -> std::io::Result<()>) -> Result<()> {
    put(path, text.as_bytes(), sync)?;
    lanternpost_replica::sync_path(parent(path))
        .with_context(|| format!("can't write {}", path.display()))
}

/// As [`write()`], in an open folder that has no other writer, wherever that has been moved.
pub fn write_in(folder: &File, name: &str, text: &str) -> std::io::Result<()> {
    let unfinished = format!(".tmp-{name}");
    let flags = OFlags::WRONLY | OFlags::CREATE | OFlags::TRUNC | OFlags::CLOEXEC;
    let mut file = File::from(openat(folder, &unfinished, flags, Mode::RUSR | Mode::WUSR)?);
    file.write_all(text.as_bytes())?;
    file.sync_all()?;
    renameat(folder, &unfinished, folder, name)?;
    folder.sync_all()
}

/// Writes a file that only its owner can read, so that a reader sees all of it or none.
pub fn replace(path: &Path, bytes: &[u8]) -> Result<()> {
    put(path, bytes, |_| Ok(()))
}

fn put(path: &Path, bytes: &[u8], sync: fn(&File) -> std::io::Result<()>) -> Result<()> {
    let attempt = || -> std::io::Result<()> {
        fs::create_dir_all(parent(path))?;
        let mut file = tempfile::NamedTempFile::new_in(parent(path))?;
        file.write_all(bytes)?;
        sync(file.as_file())?;
        file.persist(path)?;
        Ok(())
    };
    attempt().with_context(|| format!("can't write {}", path.display()))
}

fn parent(path: &Path) -> &Path {
    path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

/// Tells a folder from its copies. It outlasts a move within its file system, and a reboot.
pub fn identity(dir: &Path) -> Result<u64> {
    let found = dir.metadata().with_context(|| format!("can't read {}", dir.display()))?;
    let made = found.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
    Ok(u64::from(made.unwrap_or_default().subsec_nanos()) << 20 ^ found.ino())
}

/// Removes all that a folder holds.
pub fn empty_dir(dir: &Path) -> Result<()> {
    if dir.exists() {
        fs::remove_dir_all(dir).with_context(|| format!("can't empty {}", dir.display()))?;
    }
    Ok(fs::create_dir_all(dir)?)
}

/// Copies a folder with all that it holds.
pub fn copy_dir(from: &Path, to: &Path) -> Result<()> {
    for entry in WalkDir::new(from) {
        let entry = entry?;
        let target = to.join(entry.path().strip_prefix(from)?);
        if entry.file_type().is_dir() {
            fs::create_dir_all(&target)?;
        } else {
            fs::copy(entry.path(), &target)
                .with_context(|| format!("can't write {}", target.display()))?;
        }
    }
    Ok(())
}

/// The blocks in use under a folder. Files that vanish meanwhile count as empty.
pub fn bytes_under(dir: &Path) -> u64 {
    WalkDir::new(dir)
        .into_iter()
        // There can be millions of pieces.
        .filter_entry(|entry| entry.depth() != 1 || entry.file_name() != PIECES)
        .flatten()
        .flat_map(|entry| entry.metadata())
        .map(|file| file.blocks() * 512)
        .sum()
}
