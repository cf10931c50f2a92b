//! The older parts of the workers' inboxes, each in a file with no name that is written round and round.
//!
//! Nothing is synced, and a worker reads only what the system still has in memory. So the files use whatever
//! memory the machine has to spare, and no worker ever waits for a disk. The inbox has checksums, and asks
//! the shards if a chunk was dropped, overwritten or damaged.

use std::fs::File;
use std::io::{self, IoSliceMut};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, RecvTimeoutError, SyncSender, sync_channel};
use std::time::Duration;

use bytes::Bytes;
use lanternpost_node::InboxFile;
use rustix::fs::{Advice, fadvise, fstatfs, fstatvfs};
use rustix::io::{ReadWriteFlags, preadv2};

/// The files take at most this many times the node's memory budget, and one part in so many of the free space.
const MEMORIES: u64 = 8;
const FREE_PARTS: u64 = 8;
/// They are emptied while the disk has less room than this, or than twice what they may take.
const LEAST_FREE_BYTES: u64 = 2 << 30;
const LOOK_EVERY: Duration = Duration::from_secs(5);
/// Further chunks are dropped while the disk is so far behind.
const QUEUED_CHUNKS: usize = 16;
const TMPFS_MAGIC: u32 = 0x0102_1994;

struct Round {
    file: File,
    bytes: u64,
    /// A file system in memory never waits, and refuses to be asked not to.
    flags: ReadWriteFlags,
}

type Chunk = (usize, u64, Bytes);

struct WorkerFile {
    worker: usize,
    round: Arc<Round>,
    writer: SyncSender<Chunk>,
}

/// One for each of `workers`, on the disk of `folder`. Their thread ends with the last of them.
pub(super) fn open(
    folder: &Path,
    memory_bytes: u64,
    workers: usize,
) -> io::Result<Vec<Box<dyn InboxFile>>> {
    let round = |_| {
        let file = tempfile::tempfile_in(folder)?;
        fadvise(&file, 0, None, Advice::Random)?;
        let bytes = memory_bytes.saturating_mul(MEMORIES).min(free_bytes(&file)? / FREE_PARTS);
        let is_in_memory = u32::try_from(fstatfs(&file)?.f_type) == Ok(TMPFS_MAGIC);
        let flags = if is_in_memory { ReadWriteFlags::empty() } else { ReadWriteFlags::NOWAIT };
        Ok(Arc::new(Round { file, bytes: (bytes / workers as u64).max(1), flags }))
    };
    let rounds = (0..workers).map(round).collect::<io::Result<Vec<_>>>()?;
    let (writer, chunks) = sync_channel(QUEUED_CHUNKS);
    let of_worker = |(worker, round): (usize, &Arc<Round>)| {
        Box::new(WorkerFile { worker, round: round.clone(), writer: writer.clone() }) as _
    };
    let files = rounds.iter().enumerate().map(of_worker).collect();
    std::thread::Builder::new()
        .name("inboxes".into())
        .spawn(move || write_all(&rounds, &chunks))?;
    Ok(files)
}

fn free_bytes(file: &File) -> io::Result<u64> {
    let disk = fstatvfs(file)?;
    Ok(disk.f_bavail.saturating_mul(disk.f_frsize))
}

/// A failure only costs questions to shards, and the node's own writes will report a bad disk.
fn write_all(rounds: &[Arc<Round>], chunks: &Receiver<Chunk>) {
    let least_bytes = LEAST_FREE_BYTES.max(2 * rounds.iter().map(|it| it.bytes).sum::<u64>());
    loop {
        let chunk = chunks.recv_timeout(LOOK_EVERY);
        let has_room = free_bytes(&rounds[0].file).is_ok_and(|free| free >= least_bytes);
        match chunk {
            Err(RecvTimeoutError::Disconnected) => return,
            _ if !has_room => rounds.iter().for_each(|it| _ = it.file.set_len(0)),
            Ok((worker, at, chunk)) => _ = rounds[worker].write(at, &chunk),
            Err(RecvTimeoutError::Timeout) => {}
        }
    }
}

impl Round {
    /// The place in the file of `at`, and how many of so many `bytes` come before its end.
    fn place(&self, at: u64, bytes: usize) -> (u64, usize) {
        let offset = at % self.bytes;
        (offset, (self.bytes - offset).min(bytes as u64) as usize)
    }

    fn write(&self, at: u64, chunk: &[u8]) -> io::Result<()> {
        let (offset, bytes) = self.place(at, chunk.len());
        self.file.write_all_at(&chunk[..bytes], offset)?;
        self.file.write_all_at(&chunk[bytes..], 0)
    }

    fn read(&self, offset: u64, into: &mut [u8]) -> bool {
        let bytes = into.len();
        bytes == 0
            || preadv2(&self.file, &mut [IoSliceMut::new(into)], offset, self.flags) == Ok(bytes)
    }
}

impl InboxFile for WorkerFile {
    fn write(&mut self, at: u64, chunk: Bytes) {
        _ = self.writer.try_send((self.worker, at, chunk));
    }

    fn read(&self, at: u64, into: &mut [u8]) -> bool {
        let (offset, bytes) = self.round.place(at, into.len());
        let (before_end, rest) = into.split_at_mut(bytes);
        self.round.read(offset, before_end) && self.round.read(0, rest)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_chunk_that_passes_the_end_goes_on_at_the_start() {
        let file = tempfile::tempfile().unwrap();
        let round = Arc::new(Round { file, bytes: 10, flags: ReadWriteFlags::empty() });
        let worker = WorkerFile { worker: 0, round: round.clone(), writer: sync_channel(0).0 };
        let mut read = [0; 8];
        assert!(!worker.read(0, &mut read));
        round.write(0, b"abcdef").unwrap();
        round.write(6, b"ghijkl").unwrap();
        assert!(worker.read(4, &mut read) && read == *b"efghijkl");
        assert_eq!(round.file.metadata().unwrap().len(), 10);
    }
}
