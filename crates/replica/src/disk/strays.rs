//! Files that someone else left in the storage libraries' folders, which those take for damage.

use std::fs::{self, DirEntry};
use std::io;
use std::path::Path;

/// Moves the entries of `dir` that are strays to a folder beside it.
pub(super) fn move_out(dir: &Path, is_stray: impl Fn(&DirEntry) -> bool) -> io::Result<()> {
    if !dir.is_dir() {
        return Ok(());
    }
    for entry in fs::read_dir(dir)? {
        let entry = entry?;
        if is_stray(&entry) {
            let mut places = (0..).map(|n: u64| dir.with_file_name(format!("strays/{n}")));
            let place = places.find(|place| !place.join(entry.file_name()).exists());
            let place = place.expect("there is always another number");
            fs::create_dir_all(&place)?;
            fs::rename(entry.path(), place.join(entry.file_name()))?;
            tracing::warn!(file = ?entry.path(), to = ?place, "moved a file that is not the node's");
        }
    }
    Ok(())
}
