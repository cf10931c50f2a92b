//! A shard's copy: a full copy, and any increments on top of it, in a file each.
//!
//! An increment's first chunk names the file before it, so the manifest need name only the last.
//! Then every file has its export's header, and the keys and records.

use std::fs::File;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use bytes::Bytes;
use lanternpost_replica::{Chunks, Inventory};
use serde::{Deserialize, Serialize};

use super::chunks::{ChunkFile, ChunkWriter, read_checked, unreadable, with_checksum};

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct Layer {
    pub file: ChunkFile,
    /// The size of the files before it. A full copy has none.
    pub earlier_bytes: u64,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct CopyFiles {
    pub(super) last: Layer,
    /// A backup of version 1 has none.
    pub(super) inventory: Option<ChunkFile>,
}

/// A copy that is to be taken.
pub(crate) struct NewCopy {
    pub(super) dir: PathBuf,
    pub(super) name: String,
    pub(super) base: Option<CopyFiles>,
}

/// Why a copy failed.
#[derive(Debug)]
pub(crate) enum CopyError {
    /// Another node may do better.
    Node(anyhow::Error),
    Folder(anyhow::Error),
}

pub(super) fn inventory_name(copy: &str) -> String {
    format!("{copy}.inventory")
}

impl CopyFiles {
    /// What a restore reads.
    pub fn bytes(&self) -> u64 {
        self.last.earlier_bytes + self.last.file.sum.bytes
    }

    /// Oldest first.
    pub(super) fn layers(&self, dir: &Path) -> Result<Vec<Layer>> {
        let mut layers = vec![self.last.clone()];
        while let Some(later) = layers.last().filter(|layer| layer.earlier_bytes > 0) {
            let path = dir.join(&later.file.name);
            let mut file =
                File::open(&path).with_context(|| format!("can't read {}", path.display()))?;
            let is_earlier = |layer: &Layer| layer.earlier_bytes < later.earlier_bytes;
            let earlier = read_checked(&mut file).ok().filter(is_earlier);
            layers.push(earlier.with_context(|| format!("{} is damaged", path.display()))?);
        }
        layers.reverse();
        Ok(layers)
    }

    pub(super) fn files(&self, dir: &Path) -> Result<Vec<ChunkFile>> {
        let layers = self.layers(dir)?.into_iter().map(|layer| layer.file);
        Ok(layers.chain(self.inventory.clone()).collect())
    }

    /// The last header, and then the keys and records of every file.
    pub(super) fn chunks(&self, dir: &Path) -> Chunks {
        let layers = match self.layers(dir) {
            Ok(layers) => layers,
            Err(error) => return Box::new(std::iter::once(Err(unreadable(error)))),
        };
        let dir = dir.to_owned();
        let read = move |layer: &Layer, skipped: usize| {
            let (chunks, first) = (layer.file.chunks(&dir), usize::from(layer.earlier_bytes > 0));
            let is_wanted = move |(nth, chunk): &(usize, Result<_, _>)| {
                *nth >= first + skipped || chunk.is_err()
            };
            chunks.enumerate().filter(is_wanted).map(|(_, chunk)| chunk)
        };
        let mut last = read(&self.last, 0);
        let (header, earlier) = (last.next(), layers.into_iter().rev().skip(1).rev());
        Box::new(header.into_iter().chain(earlier.flat_map(move |it| read(&it, 1))).chain(last))
    }
}

impl NewCopy {
    /// Takes the copy durably. `ask` puts a question to the node's export, which has `header`.
    pub fn take(
        mut self,
        header: &[u8],
        ask: &mut dyn FnMut(&[u8]) -> Result<Bytes>,
    ) -> Result<CopyFiles, CopyError> {
        let dir = &self.dir;
        let base = self.base.take().and_then(|base| {
            Some((base.bytes(), base.inventory.filter(|it| it.verify(dir).is_ok())?, base.last))
        });
        let create = |name| ChunkWriter::create(dir, name).map_err(CopyError::Folder);
        let mut files = [create(self.name.clone())?, create(inventory_name(&self.name))?];
        let (mut old, mut earlier_bytes): (Chunks, _) = (Box::new(std::iter::empty()), 0);
        if let Some((bytes, inventory, last)) = base {
            files[0].push(&with_checksum(&last)).map_err(CopyError::Folder)?;
            (old, earlier_bytes) = (inventory.chunks(dir), bytes);
        }
        files[0].push(header).map_err(CopyError::Folder)?;
        let mut inventory = Inventory::new(old);
        while let Some(question) =
            inventory.question().map_err(|it| CopyError::Folder(it.into()))?
        {
            let answer = ask(&question).and_then(|answer| Ok(inventory.take(&answer)?));
            let Some(chunks) = answer.map_err(CopyError::Node)? else {
                // With no base, it is taken in full.
                return self.take(header, ask);
            };
            for (file, chunk) in files.iter_mut().zip(chunks) {
                file.push(&chunk).map_err(CopyError::Folder)?;
            }
        }
        let [file, inventory] = files.map(|file| file.finish().map_err(CopyError::Folder));
        Ok(CopyFiles { last: Layer { file: file?, earlier_bytes }, inventory: Some(inventory?) })
    }
}
