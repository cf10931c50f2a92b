//! Disks.
#![allow(dead_code)]
use bytes::Bytes;
use std::{
    collections::BTreeMap,
    ops::{Bound, Range},
    path::Path,
    sync::Arc,
};
pub(crate) type Slot = u32;
pub(crate) type Keys = BTreeMap<Bytes, Option<Bytes>>;
pub(crate) type Records = BTreeMap<(u64, u64), Bytes>;
pub(crate) trait StateStore: Send + Sync {
    fn get(&self, _: Slot, _: &[u8]) -> Result<Option<Bytes>, DiskError> {
        Ok(None)
    }
    fn scan(
        &self,
        _: Slot,
        _: Bound<&[u8]>,
        _: &mut dyn FnMut(Bytes, Bytes) -> bool,
    ) -> Result<(), DiskError> {
        Ok(())
    }
    fn records(
        &self,
        _: Slot,
        _: u64,
        _: Range<u64>,
        _: &mut dyn FnMut(u64, Bytes) -> bool,
    ) -> Result<(), DiskError> {
        Ok(())
    }
}
impl StateStore for MemoryDisk {}
/// What went wrong on a disk.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DiskError {
    /// No space is left.
    #[error("the disk is full")]
    Full,
    /// Stored bytes fail their checksum.
    #[error("stored data is damaged: {0}")]
    Damaged(String),
    /// Anything else.
    #[error("the disk failed: {0}")]
    Failed(String),
}
/// A node's log and state.
#[derive(Clone)]
pub struct Disk {
    pub(crate) state: Arc<dyn StateStore>,
}
impl Disk {
    /// Opens or creates a data folder.
    pub fn open(_dir: &Path) -> Result<Self, DiskError> {
        todo!()
    }
}
/// A disk in memory. Clones share it, and it outlives hosts.
#[derive(Clone, Default)]
pub struct MemoryDisk {}
impl MemoryDisk {
    /// An empty disk.
    pub fn new() -> Self {
        Self {}
    }
    /// The handle that a host opens.
    pub fn disk(&self) -> Disk {
        Disk { state: Arc::new(self.clone()) }
    }
    /// An independent copy, to roll back to.
    pub fn copy(&self) -> Self {
        todo!()
    }
    /// Loses all writes that were not synced.
    pub fn power_loss(&self) {
        todo!()
    }
    /// Makes every write fail this way from now on, or work again.
    pub fn set_fault(&self, _fault: Option<DiskError>) {
        todo!()
    }
}
