//! The two halves of a data folder, `log` and `state`, which mean nothing without each other.
//!
//! Only the log says which shard each part of the state belongs to. Beside no log, or beside another
//! one, sound state would be erased as left over, or be taken for another shard's.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;

use super::{DiskError, has_entries, sync_folder, wal};
use crate::legacy::v1_logs;

/// In each half: the same random number, with a version before it and a checksum behind.
const FILE: &str = "pair";
const VERSION: u8 = 1;

/// Refuses state that is without its own log, and a log whose end is unknown. It changes nothing.
pub(super) fn check(dir: &Path) -> Result<(), DiskError> {
    let (log, state) = (dir.join("log"), dir.join("state"));
    if !log.join(FILE).try_exists()?
        && !state.join(FILE).try_exists()?
        && let Some((files, last)) = wal::last_file(&log)?
    {
        v1_logs::check_end(files, &last)?;
    }
    if !has_entries(&state.join("history"))? && !has_entries(&state.join("tree/tables"))? {
        return Ok(());
    }
    let fault = match (read(&log)?, read(&state)?) {
        _ if !wal::has_files(&log)? => "is missing or empty",
        (Some(of_log), Some(of_state)) if of_log != of_state => "belongs to other data",
        _ => return Ok(()),
    };
    Err(DiskError::Failed(format!(
        "{} {fault}, and {} can't be used without its own log; put that back, or empty the \
         whole data folder if the other nodes are sound",
        log.display(),
        state.display()
    )))
}

/// Marks halves that have passed [`check`] as belonging together.
pub(super) fn pair(dir: &Path) -> Result<(), DiskError> {
    let halves = [dir.join("log"), dir.join("state")];
    let found = [read(&halves[0])?, read(&halves[1])?];
    let number = found[0].or(found[1]).unwrap_or_else(rand::random);
    let mut unmarked = halves.iter().zip(found).filter(|(_, found)| *found != Some(number));
    match unmarked.try_for_each(|(half, _)| write(half, number)).map_err(DiskError::from) {
        // A node on a full disk still serves reads, and a later start does this.
        Err(DiskError::Full) => Ok(()),
        outcome => outcome.map_err(DiskError::in_write),
    }
}

fn encode(number: u64) -> Vec<u8> {
    let body = [&[VERSION], &number.to_le_bytes()[..]].concat();
    [&body[..], &crc32fast::hash(&body).to_le_bytes()].concat()
}

/// `None` for a half that is new, or older than marks, or whose mark is damaged.
fn read(half: &Path) -> io::Result<Option<u64>> {
    let bytes = match fs::read(half.join(FILE)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        bytes => bytes?,
    };
    let number = bytes.get(1..).and_then(<[u8]>::first_chunk).map(|it| u64::from_le_bytes(*it));
    Ok(number.filter(|number| encode(*number) == bytes))
}

fn write(half: &Path, number: u64) -> io::Result<()> {
    let mut file = File::create(half.join(FILE))?;
    file.write_all(&encode(number))?;
    file.sync_all()?;
    sync_folder(half)
}
