//! Reads one version of a user's file, or fails.

use std::fs::File;
use std::io::{self, Read, Seek};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use lanternpost_crypto::FileKey;
use lanternpost_wire::limits::MAX_FILE_BYTES;

use super::{VideoSpan, changed, image_type, is_video, remove_video_location};
use crate::{Attachment, Error, StoredFile};

/// How long a file must have been left alone. Its time of change is coarse, and is set when a
/// write begins, so a younger file could change with no sign of it.
const QUIET: Duration = Duration::from_millis(100);

pub(super) enum Contents {
    /// As they were read, with any location.
    Whole(Vec<u8>),
    Large(OnDisk),
}

pub(super) struct OnDisk {
    file: File,
    path: PathBuf,
    /// Its length and time of change when it was opened.
    version: (u64, SystemTime),
    /// What is sent in place of a video's records, by offset.
    patches: Vec<(usize, Vec<u8>)>,
}

pub(super) fn open(path: &Path, cleans_video: bool) -> Result<Contents, Error> {
    let file = File::open(path).map_err(unreadable(path))?;
    let version = version(&file).map_err(unreadable(path))?;
    let mut disk = OnDisk { file, path: path.into(), version, patches: Vec::new() };
    Attachment::check_limits(disk.bytes(), "")?;
    // A pipe has no length, and can be read only once.
    if disk.bytes() == 0 {
        let contents = disk.read_on(MAX_FILE_BYTES + 1)?;
        let has_grown = disk.file.metadata().is_ok_and(|it| it.is_file() && it.len() > 0);
        return if has_grown { Err(changed()) } else { Ok(Contents::Whole(contents)) };
    }
    #[expect(clippy::disallowed_methods, reason = "no browser runs this")]
    std::thread::sleep(QUIET.saturating_sub(version.1.elapsed().unwrap_or_default()));
    let mut start = disk.read_on(StoredFile::PIECE_BYTES as u64)?;
    if start.len() < StoredFile::PIECE_BYTES || image_type(&start).is_some() {
        start.extend(disk.read_on(MAX_FILE_BYTES)?);
        return disk.check_holds(&start).map(|()| Contents::Whole(start));
    }
    if cleans_video && is_video(&start) {
        disk.patches = disk.cleaned_records()?;
    }
    Ok(Contents::Large(disk))
}

impl OnDisk {
    pub(super) fn bytes(&self) -> u64 {
        self.version.0
    }

    pub(super) fn read(&self, span: Range<usize>) -> Result<Vec<u8>, Error> {
        let mut piece = vec![0; span.len() + FileKey::OVERHEAD_BYTES];
        piece.truncate(span.len());
        let read = self.file.read_exact_at(&mut piece, span.start as u64);
        self.check_version()?;
        read.map_err(unreadable(&self.path))?;
        for (at, patch) in &self.patches {
            let (start, end) = (span.start.max(*at), span.end.min(at + patch.len()));
            if start < end {
                piece[start - span.start..end - span.start]
                    .copy_from_slice(&patch[start - at..end - at]);
            }
        }
        Ok(piece)
    }

    fn cleaned_records(&self) -> Result<Vec<(usize, Vec<u8>)>, Error> {
        let (mut at, end, mut patches) = (0, self.bytes() as usize, Vec::new());
        while at < end {
            let start = self.read(at..end.min(at + StoredFile::PIECE_BYTES))?;
            let span = VideoSpan::first(&start, end - at);
            if span.has_records {
                let records = self.read(at..at + span.bytes)?;
                let mut cleaned = records.clone();
                remove_video_location(&mut cleaned)?;
                patches.extend((cleaned != records).then_some((at, cleaned)));
            }
            at += span.bytes;
        }
        Ok(patches)
    }

    fn read_on(&self, max_bytes: u64) -> Result<Vec<u8>, Error> {
        let mut bytes = Vec::new();
        (&self.file).take(max_bytes).read_to_end(&mut bytes).map_err(unreadable(&self.path))?;
        Ok(bytes)
    }

    /// Reads it again, since a program that has mapped a file can write with no new time of change.
    fn check_holds(&self, contents: &[u8]) -> Result<(), Error> {
        (&self.file).rewind().map_err(unreadable(&self.path))?;
        for piece in contents.chunks(StoredFile::PIECE_BYTES) {
            if self.read_on(piece.len() as u64)? != piece {
                return Err(changed());
            }
        }
        self.check_version()
    }

    fn check_version(&self) -> Result<(), Error> {
        let now = version(&self.file).map_err(unreadable(&self.path))?;
        if now == self.version { Ok(()) } else { Err(changed()) }
    }
}

fn version(file: &File) -> io::Result<(u64, SystemTime)> {
    let metadata = file.metadata()?;
    Ok((metadata.len(), metadata.modified()?))
}

fn unreadable(path: &Path) -> impl Fn(io::Error) -> Error {
    move |cause| Error::invalid(format!("cannot read {}: {cause}", path.display()))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn large() -> (tempfile::NamedTempFile, OnDisk) {
        let original = tempfile::NamedTempFile::new().unwrap();
        original.as_file().set_len(2 << 20).unwrap();
        let Ok(Contents::Large(file)) = open(original.path(), true) else { panic!() };
        assert_eq!(file.read(0..9), Ok(vec![0; 9]));
        (original, file)
    }

    #[test]
    fn a_file_that_has_another_size_than_when_it_was_opened_is_not_sent_in_part() {
        let (original, file) = large();
        for bytes in [3 << 20, 5] {
            original.as_file().set_len(bytes).unwrap();
            assert_eq!(file.read(0..9), Err(changed()));
        }
    }

    #[test]
    fn a_file_that_is_rewritten_in_place_is_not_sent_even_if_its_time_stays() {
        let ((original, file), first_read) = (large(), vec![0; 2 << 20]);
        assert_eq!(file.check_holds(&first_read), Ok(()));
        original.as_file().write_all_at(b"new", 1 << 20).unwrap();
        assert_eq!(file.read(0..9), Err(changed()));
        original.as_file().set_modified(file.version.1).unwrap();
        assert_eq!(file.check_holds(&first_read), Err(changed()));
    }
}
