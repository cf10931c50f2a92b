//! Applied state, in a `fjall` LSM tree.
//!
//! The host's own recent writes are the memtable and its log is the journal, so a flush arrives
//! sorted and becomes a table directly.

use std::ops::{Bound, Range};
use std::panic::catch_unwind;
use std::path::Path;
use std::time::Duration;

use bytes::Bytes;
use fjall::config::{CompressionPolicy, PartitioningPolicy, PinningPolicy};
use fjall::{Database, Guard, Keyspace, KeyspaceCreateOptions, KvSeparationOptions};

use super::{DiskError, Piece, Slot, StateStore, StateWrite, View};

const ERASE_STEP_KEYS: usize = 200_000;
/// Writers wait for compaction while the first level has more tables than this.
const MAX_FRESH_TABLES: usize = 24;

// A key is its slot, one of these, and then its own bytes.
const CHECKPOINT: u8 = 0;
const KEY: u8 = 1;
const RECORD: u8 = 2;
const PREFIX_BYTES: usize = 5;

pub(super) struct Tree {
    keyspace: Keyspace,
    _database: Database,
}

impl From<fjall::Error> for DiskError {
    fn from(error: fjall::Error) -> Self {
        match error {
            fjall::Error::Io(error) | fjall::Error::Storage(fjall::LsmError::Io(error)) => {
                error.into()
            }
            fjall::Error::Locked => Self::Failed("another process is using the data folder".into()),
            fjall::Error::Poisoned => Self::Failed("an earlier write to the state failed".into()),
            other => Self::Damaged(other.to_string()),
        }
    }
}

fn key(slot: Slot, space: u8, rest: &[u8]) -> Vec<u8> {
    [&slot.to_be_bytes()[..], &[space], rest].concat()
}

fn record_key(slot: Slot, log: u64, pos: u64) -> Vec<u8> {
    key(slot, RECORD, &(u128::from(log) << 64 | u128::from(pos)).to_be_bytes())
}

fn piece(found: Guard) -> Result<Piece, DiskError> {
    let (key, value) = found.into_inner()?;
    let rest = Bytes::from(key.clone()).slice(PREFIX_BYTES..);
    if key[PREFIX_BYTES - 1] == KEY {
        return Ok(Piece::Key(rest, value.into()));
    }
    let at = u128::from_be_bytes(
        rest[..].try_into().map_err(|_| DiskError::Damaged("a bad key".into()))?,
    );
    Ok(Piece::Record((at >> 64) as u64, at as u64, value.into()))
}

impl Tree {
    pub(super) fn open(dir: &Path, cache_bytes: u64) -> Result<Self, DiskError> {
        let open = || {
            let database = Database::builder(dir)
                .cache_size(cache_bytes)
                .max_cached_files(Some(256))
                .worker_threads(2)
                .open()?;
            let keyspace = database.keyspace("shards", || {
                KeyspaceCreateOptions::default()
                    .with_kv_separation(Some(
                        KvSeparationOptions::default().separation_threshold(128),
                    ))
                    .data_block_compression_policy(CompressionPolicy::disabled())
                    // Below the first level, indexes and filters live in the cache, in pieces.
                    .index_block_pinning_policy(PinningPolicy::new([true, false]))
                    .index_block_partitioning_policy(PartitioningPolicy::new([false, true]))
                    .filter_block_partitioning_policy(PartitioningPolicy::new([false, true]))
            })?;
            Ok(Self { keyspace, _database: database })
        };
        catch_unwind(open).map_err(|_| DiskError::Damaged("the state can't be recovered".into()))?
    }

    fn wait_for_compaction(&self) {
        for _ in (0..500).take_while(|_| self.keyspace.l0_table_count() > MAX_FRESH_TABLES) {
            std::thread::sleep(Duration::from_millis(10));
        }
    }
}

impl StateStore for Tree {
    fn write(&self, writes: &[StateWrite]) -> Result<(), DiskError> {
        self.wait_for_compaction();
        let mut table = self.keyspace.start_ingestion()?;
        for StateWrite { slot, checkpoint, keys, records } in writes {
            if let Some(checkpoint) = checkpoint {
                table.write(key(*slot, CHECKPOINT, &[]), checkpoint.clone())?;
            }
            for (name, value) in keys.iter() {
                match value {
                    Some(value) => table.write(key(*slot, KEY, name), value.clone())?,
                    None => table.write_tombstone(key(*slot, KEY, name))?,
                }
            }
            for (&(log, pos), record) in records.iter() {
                table.write(record_key(*slot, log, pos), record.clone())?;
            }
        }
        Ok(table.finish()?)
    }

    fn slots(&self) -> Result<Vec<Slot>, DiskError> {
        let mut slots = Vec::new();
        let mut from: Slot = 0;
        while let Some(found) = self.keyspace.range(from.to_be_bytes()..).next() {
            let slot = found.key()?.first_chunk().map(|slot| Slot::from_be_bytes(*slot));
            let slot = slot.ok_or_else(|| DiskError::Damaged("a bad key".into()))?;
            slots.push(slot);
            from = slot + 1;
        }
        Ok(slots)
    }

    fn checkpoint(&self, slot: Slot) -> Result<Option<Bytes>, DiskError> {
        Ok(self.keyspace.get(key(slot, CHECKPOINT, &[]))?.map(Bytes::from))
    }

    fn get(&self, slot: Slot, name: &[u8]) -> Result<Option<Bytes>, DiskError> {
        // A copy, so that a value that a machine keeps doesn't hold its whole block in memory.
        Ok(self.keyspace.get(key(slot, KEY, name))?.map(|value| Bytes::copy_from_slice(&value)))
    }

    fn scan(
        &self,
        slot: Slot,
        from: Bound<&[u8]>,
        visit: &mut dyn FnMut(Bytes, Bytes) -> bool,
    ) -> Result<(), DiskError> {
        let keys = (from.map(|name| key(slot, KEY, name)), Bound::Excluded(key(slot, RECORD, &[])));
        for found in self.keyspace.range(keys) {
            if let Piece::Key(name, value) = piece(found)?
                && !visit(name, value)
            {
                break;
            }
        }
        Ok(())
    }

    fn records(
        &self,
        slot: Slot,
        log: u64,
        positions: Range<u64>,
        visit: &mut dyn FnMut(u64, Bytes) -> bool,
    ) -> Result<(), DiskError> {
        for found in self
            .keyspace
            .range(record_key(slot, log, positions.start)..record_key(slot, log, positions.end))
        {
            if let Piece::Record(_, pos, record) = piece(found)?
                && !visit(pos, record)
            {
                break;
            }
        }
        Ok(())
    }

    fn view(&self, slot: Slot) -> View {
        Box::new(self.keyspace.range(key(slot, KEY, &[])..key(slot + 1, 0, &[])).map(piece))
    }

    fn erase(&self, slot: Slot, from: Bytes) -> Result<Option<Bytes>, DiskError> {
        self.wait_for_compaction();
        let from = from.to_vec().max(key(slot, 0, &[]));
        let mut keys = self.keyspace.range(from..key(slot + 1, 0, &[])).map(Guard::key).peekable();
        if keys.peek().is_some() {
            let mut table = self.keyspace.start_ingestion()?;
            keys.by_ref().take(ERASE_STEP_KEYS).try_for_each(|key| table.write_tombstone(key?))?;
            table.finish()?;
        }
        Ok(keys.next().transpose()?.map(Bytes::from))
    }
}
