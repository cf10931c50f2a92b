//! History's files: append-only segments, in a folder for each slot.
//!
//! The unit is a *run*: consecutive records of one log, side by side, under one checksum. The index
//! names runs, so bytes that a crash left at the end of a segment are simply never read.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use bytes::Bytes;
use rustix::io::Errno;

use super::{DiskError, EXTENT_BYTES, FSYNC, paced, read_twice, sync_folder};

const SEGMENT_BYTES: u64 = 1 << 30;

/// An entry of the index.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Extent {
    pub log: u64,
    /// Version 0.2.0 did not store it.
    pub first: Option<u64>,
    pub last: u64,
    pub segment: u32,
    pub offset: u64,
    pub length: usize,
}

/// Runs on their way to a segment.
#[derive(Default)]
pub(super) struct Batch {
    bytes: Vec<u8>,
    closed: Vec<Extent>,
    open: Option<Extent>,
}

/// The segments that a write has added to, each with its length before.
pub(super) type Appended = Vec<(PathBuf, u64)>;

/// One generation's segments, with the one last read kept open.
pub(super) struct Segments {
    dir: PathBuf,
    generation: u64,
    open: Option<(u32, File)>,
}

/// Generation 0 is what version 0.2.0 wrote, so its names have no prefix.
fn name(generation: u64, segment: u32) -> String {
    if generation == 0 { segment.to_string() } else { format!("{generation}.{segment}") }
}

/// The segments in a slot's folder, each with its generation and number.
pub(super) fn list(dir: &Path) -> io::Result<Vec<(u64, u32, PathBuf)>> {
    let parse = |found: &str| {
        let (generation, segment) = found.split_once('.').unwrap_or(("0", found));
        let (generation, segment) = (generation.parse().ok()?, segment.parse().ok()?);
        (name(generation, segment) == found).then(|| (generation, segment, dir.join(found)))
    };
    if !dir.try_exists()? {
        return Ok(Vec::new());
    }
    let segment = |entry: fs::DirEntry| parse(entry.file_name().to_str()?);
    fs::read_dir(dir)?.filter_map(|entry| entry.map(segment).transpose()).collect()
}

/// Takes back what no index names.
pub(super) fn cut_back(appended: &Appended) -> io::Result<()> {
    let cut = |(path, end): &(PathBuf, u64)| File::options().write(true).open(path)?.set_len(*end);
    appended.iter().rev().try_for_each(cut)
}

/// The checksum covers what the extent is, so a right run in the wrong place fails it too.
pub(super) fn checksum(log: u64, last: u64, extent: &[u8]) -> [u8; 4] {
    let mut hasher = crc32fast::Hasher::new();
    [&log.to_le_bytes(), &last.to_le_bytes(), extent]
        .into_iter()
        .for_each(|part| hasher.update(part));
    hasher.finalize().to_le_bytes()
}

/// An extent's records with their positions, if it is whole.
pub(super) fn parse(log: u64, last: u64, bytes: &Bytes) -> Option<Vec<(u64, Bytes)>> {
    let (mut rest, _) =
        bytes.split_last_chunk().filter(|(extent, sum)| checksum(log, last, extent) == **sum)?;
    let (mut records, mut pos) = (Vec::new(), 0_u64);
    while !rest.is_empty() {
        let ((gap, record), after) = postcard::take_from_bytes::<(u64, &[u8])>(rest).ok()?;
        (pos, rest) = (pos.checked_add(gap).filter(|_| gap > 0 || records.is_empty())?, after);
        records.push((pos, bytes.slice_ref(record)));
    }
    (records.last()?.0 == last).then_some(records)
}

impl Batch {
    /// Within a log, positions must rise.
    pub(super) fn push(&mut self, log: u64, pos: u64, record: &[u8]) {
        if self.open.is_some_and(|extent| extent.log != log) {
            self.close();
        }
        let offset = self.bytes.len() as u64;
        let empty = Extent { log, first: Some(pos), last: 0, segment: 0, offset, length: 0 };
        let extent = self.open.get_or_insert(empty);
        let gap = pos - std::mem::replace(&mut extent.last, pos);
        postcard::to_io(&(gap, record.len()), &mut self.bytes).expect("numbers always serialise");
        self.bytes.extend_from_slice(record);
        if self.bytes.len() - extent.offset as usize >= EXTENT_BYTES {
            self.close();
        }
    }

    /// Ends the current run, and gives all that there are.
    pub(super) fn close(&mut self) -> &[Extent] {
        if let Some(extent) = self.open.take() {
            let start = extent.offset as usize;
            self.bytes.extend_from_slice(&checksum(extent.log, extent.last, &self.bytes[start..]));
            self.closed.push(Extent { length: self.bytes.len() - start, ..extent });
        }
        &self.closed
    }

    pub(super) fn bytes(&self) -> &[u8] {
        &self.bytes
    }
}

impl Segments {
    pub(super) fn new(dir: &Path, generation: u64) -> Self {
        Self { dir: dir.into(), generation, open: None }
    }

    /// Appends and syncs a batch, and says where its extents are.
    pub(super) fn append(
        &self,
        mut batch: Batch,
        appended: &mut Appended,
    ) -> Result<Vec<Extent>, DiskError> {
        if batch.close().is_empty() {
            return Ok(Vec::new());
        }
        let (segment, mut file) = self.last_segment()?;
        let end = file.metadata()?.len();
        appended.push((self.path(segment), end));
        for step in batch.bytes.chunks(paced::STEP_BYTES) {
            file.write_all(step)?;
            if FSYNC {
                // After a failed sync nothing is known of the file, whatever the cause.
                file.sync_data().map_err(|error| DiskError::Failed(error.to_string()))?;
            }
        }
        let placed = |extent: Extent| Extent { segment, offset: end + extent.offset, ..extent };
        Ok(batch.closed.into_iter().map(placed).collect())
    }

    fn last_segment(&self) -> io::Result<(u32, File)> {
        fs::create_dir_all(&self.dir)?;
        let own = list(&self.dir)?.into_iter().filter(|found| found.0 == self.generation);
        for segment in own.map(|found| found.1).max().unwrap_or(0)..u32::MAX {
            let file = File::options().append(true).create(true).open(self.path(segment))?;
            match file.metadata()?.len() {
                SEGMENT_BYTES.. => continue,
                0 => self.dir.ancestors().take(2).try_for_each(sync_folder)?,
                _ => {}
            }
            return Ok((segment, file));
        }
        Err(io::ErrorKind::StorageFull.into())
    }

    /// An extent's records, with their positions.
    pub(super) fn read(&mut self, extent: &Extent) -> Result<Vec<(u64, Bytes)>, DiskError> {
        read_twice(|| self.read_once(extent))
    }

    fn read_once(&mut self, extent: &Extent) -> Result<Vec<(u64, Bytes)>, DiskError> {
        let file = match self.open.take().filter(|(segment, _)| *segment == extent.segment) {
            Some((_, file)) => file,
            None => File::open(self.path(extent.segment))?,
        };
        let mut bytes = vec![0; extent.length];
        file.read_exact_at(&mut bytes, extent.offset).map_err(|error| {
            match error.raw_os_error() {
                // It may be a bad sector. If not, fetching the extent again has done no harm.
                Some(code) if code == Errno::IO.raw_os_error() => {
                    DiskError::Damaged(error.to_string())
                }
                _ => error.into(),
            }
        })?;
        self.open = Some((extent.segment, file));
        parse(extent.log, extent.last, &bytes.into()).ok_or_else(|| {
            let path = self.path(extent.segment);
            DiskError::Damaged(format!("a run in {} fails its checksum", path.display()))
        })
    }

    fn path(&self, segment: u32) -> PathBuf {
        self.dir.join(name(self.generation, segment))
    }
}
