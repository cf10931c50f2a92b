//! A backup's log. Each stretch of entries is a chunk that begins with the hash of the rest.

use std::fs::File;
use std::io::{BufRead, BufReader, BufWriter, Read, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use lanternpost_node::backup::Stretch;
use serde::{Deserialize, Serialize};

use super::chunks::{check_in_place, create, read_checked, unwritable, with_checksum, write_chunk};

/// A file is closed once it is this long.
const FILE_BYTES: u64 = if cfg!(test) { 256 } else { 64 << 20 };

/// Where the log ends.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct End {
    pub file: u64,
    bytes: u64,
}

pub(super) fn name(file: u64) -> String {
    format!("log-{file}")
}

impl End {
    pub fn bytes_from(self, dir: &Path, first: u64) -> u64 {
        let closed = (first..self.file).flat_map(|file| dir.join(name(file)).metadata());
        closed.map(|file| file.len()).sum::<u64>() + self.bytes
    }

    /// Every stretch from the start of the file `first` up to here.
    pub fn read_from(self, dir: &Path, first: u64) -> impl Iterator<Item = Result<Stretch>> {
        let files = (first..=self.file).map(move |file| {
            (dir.join(name(file)), if file == self.file { self.bytes } else { u64::MAX })
        });
        files.filter(|(_, bytes)| *bytes > 0).flat_map(|(path, bytes)| {
            let mut file = File::open(&path).map(|file| BufReader::new(file.take(bytes)));
            std::iter::from_fn(move || match &mut file {
                Ok(file) => {
                    read(file).with_context(|| format!("{} is damaged", path.display())).transpose()
                }
                Err(error) => Some(Err(anyhow::anyhow!("can't read {}: {error}", path.display()))),
            })
        })
    }
}

fn read(file: &mut impl BufRead) -> Result<Option<Stretch>> {
    if file.fill_buf()?.is_empty() {
        return Ok(None);
    }
    read_checked(file).map(Some)
}

pub(super) struct Appender {
    dir: PathBuf,
    file: BufWriter<File>,
    pub end: End,
}

impl Appender {
    /// Goes on from `end`, and drops whatever follows it in that file.
    pub fn open(dir: &Path, end: End) -> Result<Self> {
        let path = dir.join(name(end.file));
        let file = create(&path).with_context(|| unwritable(&path))?;
        ensure!(file.metadata()?.len() >= end.bytes, "{} is cut short", path.display());
        file.set_len(end.bytes)?;
        Ok(Self { dir: dir.into(), file: BufWriter::with_capacity(1 << 20, file), end })
    }

    pub fn append(&mut self, stretch: &Stretch) -> Result<()> {
        if self.end.bytes >= FILE_BYTES {
            self.sync()?;
            self.check_in_place()?;
            *self = Self::open(&self.dir, End { file: self.end.file + 1, bytes: 0 })?;
        }
        let chunk = with_checksum(stretch);
        write_chunk(&mut self.file, &chunk).with_context(|| self.unwritable())?;
        self.end.bytes += (size_of::<u32>() + chunk.len()) as u64;
        Ok(())
    }

    pub fn sync(&mut self) -> Result<()> {
        let synced = self.file.flush().and_then(|()| self.file.get_ref().sync_data());
        synced.with_context(|| self.unwritable())
    }

    pub fn check_in_place(&self) -> Result<()> {
        let (file, path) = (self.file.get_ref(), self.path());
        check_in_place(file, &path)?;
        // Copying over a file keeps its inode.
        ensure!(
            file.metadata()?.len() + self.file.buffer().len() as u64 == self.end.bytes,
            "{} was changed while the backup was being written; start the backup again",
            path.display()
        );
        Ok(())
    }

    fn path(&self) -> PathBuf {
        self.dir.join(name(self.end.file))
    }

    fn unwritable(&self) -> String {
        unwritable(&self.path())
    }
}
