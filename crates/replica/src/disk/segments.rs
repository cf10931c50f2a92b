//! History, written once to append-only files: a folder of numbered segments per slot.
//!
//! The unit is a *run*: one log's records from one flush, side by side, under one checksum. The
//! index names runs, so bytes that a crash left at the end of a segment are simply never read.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{DiskError, FSYNC, Records, Slot, sync_folder};

const SEGMENT_BYTES: u64 = 1 << 30;
/// A run is closed at this size, which bounds what is read to get one record.
const RUN_BYTES: usize = 16 << 10;

/// Where a run is. The index keeps it under the run's log and last position.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Place {
    segment: u32,
    offset: u64,
    length: usize,
}

/// One slot's segments, with the one last read kept open.
pub(super) struct Segments {
    dir: PathBuf,
    open: Option<(u32, File)>,
}

/// The files in a folder whose names are numbers.
pub(super) fn numbered(dir: &Path) -> io::Result<Vec<u32>> {
    let names =
        fs::read_dir(dir)?.map(|entry| Ok(entry?.file_name())).collect::<io::Result<Vec<_>>>()?;
    Ok(names.iter().filter_map(|name| name.to_str()?.parse().ok()).collect())
}

/// The checksum covers what the run is, so a right run in the wrong place fails it too.
fn checksum(log: u64, last: u64, run: &[u8]) -> [u8; 4] {
    let mut hasher = crc32fast::Hasher::new();
    [&log.to_le_bytes(), &last.to_le_bytes(), run].into_iter().for_each(|part| hasher.update(part));
    hasher.finalize().to_le_bytes()
}

impl Segments {
    pub(super) fn new(root: &Path, slot: Slot) -> Self {
        Self { dir: root.join(slot.to_string()), open: None }
    }

    /// Appends and syncs `records`, and returns each run's log, last position and place, in order.
    pub(super) fn append(&self, records: &Records) -> Result<Vec<(u64, u64, Place)>, DiskError> {
        let (segment, mut file) = self.last_segment()?;
        let end = file.metadata()?.len();
        let mut bytes = Vec::with_capacity(records.values().map(|record| record.len() + 12).sum());
        let (mut runs, mut start, mut before) = (Vec::new(), 0, 0);
        let mut records = records.iter().peekable();
        while let Some((&(log, pos), record)) = records.next() {
            postcard::to_io(&(pos - before, record.len()), &mut bytes)
                .expect("numbers always serialise");
            bytes.extend_from_slice(record);
            before = pos;
            if bytes.len() - start >= RUN_BYTES
                || records.peek().is_none_or(|((next, _), _)| *next != log)
            {
                bytes.extend_from_slice(&checksum(log, pos, &bytes[start..]));
                runs.push((
                    log,
                    pos,
                    Place { segment, offset: end + start as u64, length: bytes.len() - start },
                ));
                (start, before) = (bytes.len(), 0);
            }
        }
        file.write_all(&bytes).or_else(|error| file.set_len(end).and(Err(error)))?;
        if FSYNC {
            // After a failed sync nothing is known of the file, whatever the cause.
            file.sync_data().map_err(|error| DiskError::Failed(error.to_string()))?;
        }
        Ok(runs)
    }

    fn last_segment(&self) -> io::Result<(u32, File)> {
        fs::create_dir_all(&self.dir)?;
        for segment in numbered(&self.dir)?.into_iter().max().unwrap_or(0).. {
            let file = File::options()
                .append(true)
                .create(true)
                .open(self.dir.join(segment.to_string()))?;
            match file.metadata()?.len() {
                SEGMENT_BYTES.. => continue,
                0 => self.dir.ancestors().take(2).try_for_each(sync_folder)?,
                _ => {}
            }
            return Ok((segment, file));
        }
        Err(io::ErrorKind::StorageFull.into())
    }

    /// A run's records, with their positions.
    pub(super) fn read(
        &mut self,
        log: u64,
        last: u64,
        place: Place,
    ) -> Result<Vec<(u64, Bytes)>, DiskError> {
        let file = match self.open.take().filter(|(segment, _)| *segment == place.segment) {
            Some((_, file)) => file,
            None => File::open(self.dir.join(place.segment.to_string()))?,
        };
        let mut bytes = vec![0; place.length];
        file.read_exact_at(&mut bytes, place.offset)?;
        self.open = Some((place.segment, file));
        let bytes = Bytes::from(bytes);
        let damaged =
            || DiskError::Damaged(format!("a run in {} fails its checksum", self.dir.display()));
        let (mut rest, _) = bytes
            .split_last_chunk()
            .filter(|(run, sum)| checksum(log, last, run) == **sum)
            .ok_or_else(damaged)?;
        let (mut records, mut pos) = (Vec::new(), 0);
        while !rest.is_empty() {
            let ((gap, record), after) =
                postcard::take_from_bytes::<(u64, &[u8])>(rest).map_err(|_| damaged())?;
            (pos, rest) = (pos + gap, after);
            records.push((pos, bytes.slice_ref(record)));
        }
        Ok(records)
    }

    pub(super) fn erase(&self) -> io::Result<()> {
        if self.dir.exists() { fs::remove_dir_all(&self.dir) } else { Ok(()) }
    }
}
