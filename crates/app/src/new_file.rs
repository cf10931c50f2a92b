//! Giving a finished draft its name, without replacing another file.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::Path;

use tempfile::TempPath;

pub(crate) fn persist_new(draft: TempPath, target: &Path) -> io::Result<()> {
    draft.persist_noclobber(target).or_else(|failed| match failed.error.kind() {
        ErrorKind::AlreadyExists => Err(failed.error),
        _ => reserve_and_rename(failed.path, target),
    })
}

/// For a file system with neither hard links nor flags for renaming, as some shared folders are.
fn reserve_and_rename(draft: TempPath, target: &Path) -> io::Result<()> {
    File::create_new(target)?;
    Ok(draft.persist(target).inspect_err(|_| drop(fs::remove_file(target)))?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_plain_rename_replaces_no_file() -> io::Result<()> {
        let folder = tempfile::tempdir()?;
        let (draft, target) = (folder.path().join("draft"), folder.path().join("plan"));
        let save = |text| {
            fs::write(&draft, text)?;
            reserve_and_rename(TempPath::try_from_path(&draft)?, &target)
        };
        save("first")?;
        assert_eq!(save("second").unwrap_err().kind(), ErrorKind::AlreadyExists);
        assert_eq!(fs::read_to_string(&target)?, "first");
        Ok(())
    }
}
