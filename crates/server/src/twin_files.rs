//! A note that shows a data folder to be old. Damage must not make it absent, so it is kept twice.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::files;

fn twin_of(path: &Path) -> PathBuf {
    path.with_extension("twin.json")
}

/// Mends either file from the other, and fails if neither can be read. Deleting `path` gives the note up.
pub(crate) fn read<T: DeserializeOwned + Serialize + PartialEq>(path: &Path) -> Result<Option<T>> {
    if !path.try_exists()? {
        return Ok(None);
    }
    let (note, is_whole) = match (files::read_json(path), files::read_json(&twin_of(path))) {
        (Ok(note), twin) => {
            let is_whole = twin.is_ok_and(|it: T| it == note);
            (note, is_whole)
        }
        (Err(error), Ok(twin)) => {
            tracing::warn!("{error:#}; going on with its twin");
            (twin, false)
        }
        (Err(error), Err(_)) => {
            return Err(error).context(
                "a note that would show an old data folder is damaged. Copy it from another node, or \
                 delete it if this node's data folder has not been put back",
            );
        }
    };
    if !is_whole && let Err(error) = write(path, &note) {
        tracing::warn!("{error:#}; the note has only one sound copy");
    }
    Ok(Some(note))
}

/// The twin goes first, so that it is never the older one.
pub(crate) fn write(path: &Path, note: &impl Serialize) -> Result<()> {
    files::write_json(&twin_of(path), note).and(files::write_json(path, note))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_damaged_note_is_never_absent() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("note.json");
        assert_eq!(read::<u8>(&path).unwrap(), None);
        // As an earlier release has left it.
        files::write_json(&path, &7).unwrap();
        assert_eq!(read(&path).unwrap(), Some(7));
        for damaged in [path.clone(), twin_of(&path), path.clone()] {
            std::fs::write(damaged, "").unwrap();
            assert_eq!(read(&path).unwrap(), Some(7));
        }
        [&path, &twin_of(&path)].into_iter().for_each(|it| std::fs::write(it, "").unwrap());
        assert!(format!("{:#}", read::<u8>(&path).unwrap_err()).contains("note.json"));
        std::fs::remove_file(&path).unwrap();
        assert_eq!(read::<u8>(&path).unwrap(), None);
    }
}
