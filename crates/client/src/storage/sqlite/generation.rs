//! Noticing a cache that was deleted, and has come back after another took its place.
//!
//! A power cut can undo a folder's deletion. The old cache would then hand out messages again that
//! its successor has shown. So each cache has a number, and the vault keeps the highest.

use super::{Database, STAMP};
use crate::Error;
use crate::storage::{Batch, Direction};

/// The key of the number in both files, which no scan shows. One without it has zero.
pub(super) const GENERATION: [u8; 1] = [169];

/// Empties `cache` if it has been superseded, and numbers an empty one.
pub(super) fn check(vault: &mut Database, cache: &mut Database) -> Result<(), Error> {
    let (highest, mut own) = (vault.generation()?, cache.generation()?);
    let all = (std::ops::Bound::Unbounded, std::ops::Bound::Unbounded);
    if own < highest || own == 0 && cache.select(all, Direction::Forward, 1)?.is_empty() {
        let emptied = cache.connection.execute("DELETE FROM kv WHERE key > ?1", [STAMP]);
        emptied.map_err(|cause| cache.failed(cause))?;
        own = highest + 1;
        cache.set_generation(own)?;
    }
    if own > highest { vault.set_generation(own) } else { Ok(()) }
}

impl Database {
    pub(super) fn generation(&self) -> Result<u64, Error> {
        let Some(sealed) = self.read(&GENERATION)? else { return Ok(0) };
        let bytes = self.decrypt(&GENERATION, &sealed)?.try_into();
        bytes.map(u64::from_be_bytes).map_err(|_| self.damaged())
    }

    pub(super) fn set_generation(&mut self, number: u64) -> Result<(), Error> {
        let row = (GENERATION.to_vec(), Some(number.to_be_bytes().to_vec()));
        self.write(Batch::from([row])).map_err(|cause| self.failed(cause))
    }
}
