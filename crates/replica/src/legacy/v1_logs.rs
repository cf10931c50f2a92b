//! 0.2.0 reused the log's files without wiping them. After a crash, a user's old bytes behind the last
//! write can pass for one more. See `journal/bugs/bug-61-planted-batch.md`.

use std::path::Path;

use crate::DiskError;

/// It finished a file at this size, so a reused one is no shorter until a clean stop cuts it.
const FILE_BYTES: u64 = 8 << 20;

/// Refuses a log that only 0.2.0 has opened, if its end can't be told. It changes nothing.
/// `files` are the numbers of the first and last file, and `last` is the last one's path.
pub(crate) fn check_end(files: (u64, u64), last: &Path) -> Result<(), DiskError> {
    // No file is reused before the first has been let go of.
    if files.0 <= 1 || last.metadata()?.len() < FILE_BYTES {
        return Ok(());
    }
    Err(DiskError::Failed(format!(
        "version 0.2.0 was not stopped cleanly, so the end of {} may be a message that looks like \
         a write; if the other nodes have started, empty this data folder, and it is rebuilt from \
         them; otherwise start and stop 0.2.0 once, which takes that end as it is",
        last.display()
    )))
}
