//! A backup on disk: one file of chunks for each shard, and a manifest, which is written last.
//!
//! A shard's file is what its node streamed: each chunk behind its length as four big-endian bytes,
//! and then a length of zero.

use std::fs::{self, File};
use std::io::{self, BufReader, Read, Write};
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use lanternpost_replica::ShardId;
use serde::{Deserialize, Serialize};

use crate::files;

pub(crate) const VERSION: u32 = 1;
const MANIFEST: &str = "backup.json";
const MAX_CHUNK_BYTES: usize = 64 << 20;

#[derive(Serialize, Deserialize)]
pub(crate) struct Manifest {
    pub version: u32,
    /// The certificate of the cluster's authority.
    pub authority: String,
    pub era: u64,
    pub taken_at_s: u64,
    pub shards: Vec<ShardFile>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct ShardFile {
    pub bytes: u64,
    blake3: String,
}

impl Manifest {
    pub fn save(&self, dir: &Path) -> Result<()> {
        files::write_json(&dir.join(MANIFEST), self)
    }

    pub fn load(dir: &Path) -> Result<Self> {
        ensure!(
            dir.join(MANIFEST).exists(),
            "{} holds no finished backup: it has no {MANIFEST}",
            dir.display()
        );
        let manifest: Self = files::read_json(&dir.join(MANIFEST))?;
        ensure!(
            manifest.version == VERSION,
            "the backup is of version {}; upgrade Lanternpost",
            manifest.version
        );
        Ok(manifest)
    }

    /// Names this backup and no other.
    pub fn id(&self) -> String {
        blake3::hash(&lanternpost_wire::to_bytes(self)).to_string()
    }

    /// Checks a shard's file against its hash.
    pub fn verify(&self, dir: &Path, shard: ShardId) -> Result<()> {
        let path = shard_path(dir, shard);
        let mut hasher = blake3::Hasher::new();
        File::open(&path)
            .and_then(|file| hasher.update_reader(file).map(drop))
            .with_context(|| format!("can't read {}", path.display()))?;
        let expected = self.shards.get(usize::from(shard)).map(|file| &file.blake3);
        ensure!(expected == Some(&hasher.finalize().to_string()), "{} is damaged", path.display());
        Ok(())
    }

    /// A shard's chunks, once its file has been verified.
    pub fn chunks(
        &self,
        dir: &Path,
        shard: ShardId,
    ) -> Result<impl Iterator<Item = io::Result<Bytes>> + use<>> {
        self.verify(dir, shard)?;
        let mut file = BufReader::new(File::open(shard_path(dir, shard))?);
        Ok(std::iter::from_fn(move || read_chunk(&mut file).transpose()))
    }
}

fn shard_path(dir: &Path, shard: ShardId) -> PathBuf {
    dir.join(format!("shard-{shard}"))
}

fn read_chunk(from: &mut impl Read) -> io::Result<Option<Bytes>> {
    let mut length = [0; 4];
    from.read_exact(&mut length)?;
    let length = u32::from_be_bytes(length) as usize;
    if length > MAX_CHUNK_BYTES {
        return Err(io::Error::other("a chunk is too long"));
    }
    let mut chunk = vec![0; length];
    from.read_exact(&mut chunk)?;
    Ok((length > 0).then(|| chunk.into()))
}

/// Saves one shard's stream durably.
pub(crate) fn write_shard(dir: &Path, shard: ShardId, from: &mut impl Read) -> Result<ShardFile> {
    fs::DirBuilder::new().recursive(true).mode(0o700).create(dir)?;
    let mut file =
        File::options().write(true).create_new(true).mode(0o600).open(shard_path(dir, shard))?;
    let mut hasher = blake3::Hasher::new();
    loop {
        let chunk = read_chunk(from)?.unwrap_or_default();
        for part in [&(chunk.len() as u32).to_be_bytes()[..], &chunk] {
            file.write_all(part)?;
            hasher.update(part);
        }
        if chunk.is_empty() {
            file.sync_all()?;
            return Ok(ShardFile { bytes: hasher.count(), blake3: hasher.finalize().to_string() });
        }
    }
}
