//! Files of chunks: each chunk behind its length as four big-endian bytes, and then a length of zero.

use std::fs::File;
use std::io::{self, BufReader, Read, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use lanternpost_replica::{Chunks, DiskError};
use serde::{Deserialize, Serialize};

/// No checksum has vouched for the length of such a chunk when it is read.
const MAX_CHECKED_BYTES: u32 = 64 << 20;
const HASH_BYTES: usize = 16;

/// A finished file, which never changes.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct ChunkFile {
    pub name: String,
    pub sum: Sum,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct Sum {
    pub bytes: u64,
    blake3: String,
}

impl ChunkFile {
    pub fn verify(&self, dir: &Path) -> Result<()> {
        let path = dir.join(&self.name);
        let mut hasher = blake3::Hasher::new();
        File::open(&path)
            .and_then(|file| hasher.update_reader(file).map(drop))
            .with_context(|| format!("can't read {}", path.display()))?;
        ensure!(self.sum.blake3 == hasher.finalize().to_string(), "{} is damaged", path.display());
        Ok(())
    }

    /// The file is verified before any of it is given out.
    pub fn chunks(&self, dir: &Path) -> Chunks {
        let opened = self.verify(dir).and_then(|()| Ok(File::open(dir.join(&self.name))?));
        match opened.map(BufReader::new) {
            Ok(mut file) => Box::new(std::iter::from_fn(move || {
                read_chunk(&mut file).map_err(DiskError::from).transpose()
            })),
            Err(error) => Box::new(std::iter::once(Err(unreadable(error)))),
        }
    }
}

pub(super) struct ChunkWriter {
    name: String,
    path: PathBuf,
    file: File,
    hasher: blake3::Hasher,
}

impl ChunkWriter {
    pub fn create(dir: &Path, name: String) -> Result<Self> {
        let path = dir.join(&name);
        let file = create(&path).and_then(|file| file.set_len(0).map(|()| file));
        let file = file.with_context(|| unwritable(&path))?;
        Ok(Self { name, path, file, hasher: blake3::Hasher::new() })
    }

    /// An empty chunk is left out.
    pub fn push(&mut self, chunk: &[u8]) -> Result<()> {
        if chunk.is_empty() { Ok(()) } else { self.write(chunk) }
    }

    /// Makes the file durable.
    pub fn finish(mut self) -> Result<ChunkFile> {
        self.write(&[])?;
        self.file.sync_all().with_context(|| unwritable(&self.path))?;
        let sum = Sum { bytes: self.hasher.count(), blake3: self.hasher.finalize().to_string() };
        Ok(ChunkFile { name: self.name, sum })
    }

    fn write(&mut self, chunk: &[u8]) -> Result<()> {
        write_chunk(&mut self.hasher, chunk)?;
        write_chunk(&mut self.file, chunk).with_context(|| unwritable(&self.path))
    }
}

pub(super) fn unwritable(path: &Path) -> String {
    format!("can't write {}", path.display())
}

/// A file that has been deleted or replaced can still be written, but is no backup.
pub(super) fn check_in_place(file: &File, path: &Path) -> Result<()> {
    let (open, named) = (file.metadata()?, path.metadata().with_context(|| unwritable(path))?);
    ensure!(
        (open.dev(), open.ino()) == (named.dev(), named.ino()),
        "{} was replaced while the backup was being written; start the backup again",
        path.display()
    );
    Ok(())
}

pub(super) fn unreadable(error: anyhow::Error) -> DiskError {
    DiskError::Damaged(format!("{error:#}"))
}

/// Opens a file for its owner alone to append to, and makes it if need be.
pub(super) fn create(path: &Path) -> io::Result<File> {
    File::options().append(true).create(true).mode(0o600).open(path)
}

pub(crate) fn write_chunk(to: &mut impl Write, chunk: &[u8]) -> io::Result<()> {
    to.write_all(&u32::try_from(chunk.len()).map_err(io::Error::other)?.to_be_bytes())?;
    to.write_all(chunk)
}

/// `None` for a chunk of no length, which ends a stream. One is as long as the stored value in it.
pub(crate) fn read_chunk(from: &mut impl Read) -> io::Result<Option<Bytes>> {
    read_up_to(from, u32::MAX)
}

fn read_up_to(from: &mut impl Read, max_bytes: u32) -> io::Result<Option<Bytes>> {
    let mut length = [0; 4];
    from.read_exact(&mut length)?;
    let length = u32::from_be_bytes(length);
    if length > max_bytes {
        return Err(io::Error::other("a chunk is too long"));
    }
    // Memory is taken as the bytes arrive.
    let mut chunk = Vec::with_capacity(length.min(MAX_CHECKED_BYTES) as usize);
    if from.take(length.into()).read_to_end(&mut chunk)? < length as usize {
        return Err(io::ErrorKind::UnexpectedEof.into());
    }
    Ok((length > 0).then(|| chunk.into()))
}

/// A chunk that vouches for itself: it begins with the hash of the rest.
pub(super) fn with_checksum(value: &impl Serialize) -> Vec<u8> {
    let body = lanternpost_wire::to_bytes(value);
    [&blake3::hash(&body).as_bytes()[..HASH_BYTES], &body].concat()
}

pub(super) fn read_checked<T: serde::de::DeserializeOwned>(from: &mut impl Read) -> Result<T> {
    let chunk = read_up_to(from, MAX_CHECKED_BYTES)?.unwrap_or_default();
    let (sum, body) = chunk.split_at_checked(HASH_BYTES).context("a chunk is too short")?;
    ensure!(blake3::hash(body).as_bytes().starts_with(sum), "a chunk fails its checksum");
    Ok(postcard::from_bytes(body)?)
}
