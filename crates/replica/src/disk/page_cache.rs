//! Moving a table's blocks from the system's page cache into the tree's, without waiting for the disk.
//!
//! That takes microseconds, where a trip to a reader thread takes milliseconds on a busy machine. Any
//! failure is a miss, so only a reader thread ever judges the disk.

use std::fs::File;
use std::io;
use std::path::Path;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use lsm_tree::table::{Block, BlockHandle, GlobalTableId, IndexBlock, Table};
use lsm_tree::{CompressionType, DescriptorTable, SeqNo, TreeId};

use super::Miss;

/// A larger block is left to a reader thread, as is one that the cache could not keep.
const LARGEST_BLOCK_BYTES: u64 = 64 << 10;
/// Linux may queue a read for what it lacks, and a full queue makes even that wait. A refusal that takes
/// this long ends all tries for [`PAUSE`].
const SLOW_REFUSAL: Duration = Duration::from_millis(5);
const PAUSE: Duration = Duration::from_secs(10);

pub(super) struct PageCache {
    tree: TreeId,
    /// The tree's own open files.
    files: Arc<DescriptorTable>,
    paused_until: Mutex<Instant>,
}

impl PageCache {
    pub(super) fn new(tree: TreeId, files: Arc<DescriptorTable>) -> Self {
        Self { tree, files, paused_until: Mutex::new(Instant::now()) }
    }

    /// Caches the part of the filter that says whether `table` may have `key`.
    pub(super) fn fetch_filter(&self, table: &Table, key: &[u8]) -> Result<(), Miss> {
        let Some(top) = table.regions.filter_tli else { return Ok(()) };
        let part = seek(self.block(table, top)?, key, 1).pop();
        part.map_or(Ok(()), |part| self.block(table, part).map(drop))
    }

    /// Caches the first `count` blocks of pairs that end at `key` or later, and their parts of the index.
    pub(super) fn fetch_pairs(&self, table: &Table, key: &[u8], count: usize) -> Result<(), Miss> {
        table.regions.index.ok_or(Miss)?;
        let mut left = count;
        for part in seek(self.block(table, table.regions.tli)?, key, count) {
            for pairs in seek(self.block(table, part)?, key, left) {
                self.block(table, pairs)?;
                left -= 1;
            }
            if left == 0 {
                break;
            }
        }
        Ok(())
    }

    /// Makes every fetch miss for that long.
    pub(super) fn pause(&self, time: Duration) {
        *self.paused_until() = Instant::now() + time;
    }

    fn paused_until(&self) -> MutexGuard<'_, Instant> {
        self.paused_until.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn block(&self, table: &Table, handle: BlockHandle) -> Result<Block, Miss> {
        let id = GlobalTableId::from((self.tree, table.id()));
        if let Some(block) = table.cache.get_block(id, handle.offset()) {
            return Ok(block);
        }
        let began = Instant::now();
        let largest = LARGEST_BLOCK_BYTES.min(table.cache.capacity());
        if u64::from(handle.size()) > largest || began < *self.paused_until() {
            return Err(Miss);
        }
        let mut bytes = vec![0; handle.size() as usize];
        let read =
            self.file(id, &table.path).and_then(|it| read(&it, &mut bytes, *handle.offset()));
        if read.ok() != Some(bytes.len()) {
            if began.elapsed() > SLOW_REFUSAL {
                self.pause(PAUSE);
            }
            return Err(Miss);
        }
        // This checks the block's sums. No table of ours is compressed.
        let block = Block::from_reader(&mut &bytes[..], CompressionType::None).map_err(|_| Miss)?;
        table.cache.insert_block(id, handle.offset(), block.clone());
        Ok(block)
    }

    fn file(&self, id: GlobalTableId, path: &Path) -> io::Result<Arc<File>> {
        if let Some(file) = self.files.access_for_table(&id) {
            return Ok(file);
        }
        let file = Arc::new(open(path)?);
        self.files.insert_for_table(id, file.clone());
        Ok(file)
    }
}

/// The first `count` blocks in `index` that end at `key` or later.
fn seek(index: Block, key: &[u8], count: usize) -> Vec<BlockHandle> {
    let index = IndexBlock::new(index);
    let mut entries = index.iter();
    let count = if entries.seek(key, SeqNo::MAX) { count } else { 0 };
    entries.take(count).map(|it| BlockHandle::new(it.offset, it.size)).collect()
}

#[cfg(target_os = "linux")]
fn open(path: &Path) -> io::Result<File> {
    use rustix::fs::{CWD, Mode, OFlags, ResolveFlags, openat2};
    let flags = OFlags::RDONLY | OFlags::CLOEXEC | OFlags::NOATIME;
    Ok(openat2(CWD, path, flags, Mode::empty(), ResolveFlags::CACHED)?.into())
}

#[cfg(target_os = "linux")]
fn read(file: &File, bytes: &mut [u8], offset: u64) -> io::Result<usize> {
    use rustix::io::{ReadWriteFlags, preadv2};
    Ok(preadv2(file, &mut [io::IoSliceMut::new(bytes)], offset, ReadWriteFlags::NOWAIT)?)
}

#[cfg(not(target_os = "linux"))]
fn open(_: &Path) -> io::Result<File> {
    Err(io::ErrorKind::Unsupported.into())
}

#[cfg(not(target_os = "linux"))]
fn read(_: &File, _: &mut [u8], _: u64) -> io::Result<usize> {
    Err(io::ErrorKind::Unsupported.into())
}
