//! A row of bytes that only grows, and of which only the end is kept.

use std::collections::VecDeque;

use bytes::Bytes;

use crate::InboxFile;

const CHUNK_BYTES: (usize, usize) = (256, 256 << 10);

pub(super) struct Ring {
    /// The latest full chunks, oldest first.
    chunks: VecDeque<Bytes>,
    open: Vec<u8>,
    /// Where that begins.
    open_at: u64,
    chunk_bytes: usize,
    most_chunks: usize,
    pub file: Option<Box<dyn InboxFile>>,
}

impl Ring {
    /// It will keep about `most_bytes` in memory.
    pub fn new(most_bytes: usize) -> Self {
        let chunk_bytes = (most_bytes / 8).clamp(CHUNK_BYTES.0, CHUNK_BYTES.1);
        let most_chunks = (most_bytes / chunk_bytes).saturating_sub(1);
        let (chunks, open, open_at, file) = Default::default();
        Self { chunks, open, open_at, chunk_bytes, most_chunks, file }
    }

    pub fn end(&self) -> u64 {
        self.open_at + self.open.len() as u64
    }

    /// Where the part in memory begins.
    fn first_at(&self) -> u64 {
        self.open_at - (self.chunks.len() * self.chunk_bytes) as u64
    }

    pub fn append(&mut self, mut bytes: &[u8]) {
        while !bytes.is_empty() {
            let room = self.chunk_bytes - self.open.len();
            let (part, rest) = bytes.split_at(room.min(bytes.len()));
            self.open.reserve_exact(room);
            self.open.extend_from_slice(part);
            bytes = rest;
            if self.open.len() == self.chunk_bytes {
                self.chunks.push_back(std::mem::take(&mut self.open).into());
                self.open_at += self.chunk_bytes as u64;
                let (first, is_full) = (self.first_at(), self.chunks.len() > self.most_chunks);
                if let Some((oldest, file)) =
                    self.chunks.pop_front_if(|_| is_full).zip(self.file.as_mut())
                {
                    file.write(first, oldest);
                }
            }
        }
    }

    /// Fills `into` with what was appended `at` that place, unless that is no longer at hand.
    pub fn read(&self, mut at: u64, into: &mut [u8]) -> Option<()> {
        let first = self.first_at();
        let older_bytes = first.saturating_sub(at).min(into.len() as u64);
        let (older, mut rest) = into.split_at_mut(older_bytes as usize);
        if !older.is_empty() && !self.file.as_ref()?.read(at, older) {
            return None;
        }
        at += older_bytes;
        while !rest.is_empty() {
            let offset = (at - first) as usize;
            let chunk = self.chunks.get(offset / self.chunk_bytes).map_or(&*self.open, |it| it);
            let from = &chunk[offset % self.chunk_bytes..];
            let part = rest.split_off_mut(..from.len().min(rest.len()))?;
            part.copy_from_slice(&from[..part.len()]);
            at += part.len() as u64;
        }
        Some(())
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};

    use super::*;

    impl InboxFile for Vec<u8> {
        fn write(&mut self, _: u64, chunk: Bytes) {
            self.extend(chunk);
        }

        fn read(&self, at: u64, into: &mut [u8]) -> bool {
            into.copy_from_slice(&self[at as usize..][..into.len()]);
            true
        }
    }

    #[test]
    fn it_gives_back_what_was_appended_or_nothing_and_keeps_to_its_memory() {
        for has_file in [false, true] {
            let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
            let (mut ring, mut all) = (Ring::new(4096), Vec::<u8>::new());
            ring.file = has_file.then(|| Box::new(Vec::new()) as _);
            for _ in 0..500 {
                let more =
                    Vec::from_iter((0..rng.random_range(1..700)).map(|_| rng.random::<u8>()));
                ring.append(&more);
                all.extend(more);
                let at = all.len() - rng.random_range(1..=all.len().min(8192));
                let mut read = vec![0; rng.random_range(1..=all.len() - at)];
                match ring.read(at as u64, &mut read) {
                    Some(()) => assert_eq!(read, all[at..][..read.len()]),
                    None => assert!(!has_file && all.len() - at > 3072),
                }
                assert!(ring.chunks.len() * ring.chunk_bytes + ring.open.capacity() <= 4096);
            }
        }
    }
}
