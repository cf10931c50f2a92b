//! Where a home notes how far it has printed.

use std::fmt::Debug;

use crate::Error;

/// Random, so that none comes twice.
pub(crate) type Edition = Option<[u8; 8]>;

/// What the file says.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Noted {
    /// `None` unless it was written during this boot.
    pub position: Option<u64>,
    pub of_any_boot: Option<u64>,
    pub edition: Edition,
}

/// Where a home keeps its place: a file that its processes share, or memory.
pub(crate) trait Cursor: Debug + Send + Sync {
    /// Writes what `change` gives, if anything, and returns what was there, all in one step.
    fn update_any(&self, change: &dyn Fn(Noted) -> Option<(u64, Edition)>) -> Result<Noted, Error>;

    /// Makes what was written outlast a power cut, if it can.
    fn sync(&self) {}
}

impl dyn Cursor {
    /// As [`Cursor::update_any`], for the position alone.
    pub fn update(
        &self,
        change: impl Fn(Option<u64>) -> Option<u64>,
    ) -> Result<Option<u64>, Error> {
        Ok(self.update_any(&|now| Some((change(now.position)?, now.edition)))?.position)
    }
}
