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

/// A line that was taken, and may not have been printed.
pub(crate) struct Unfinished {
    pub position: u64,
    /// For when the user has been told.
    pub forget: Box<dyn FnOnce() + Send>,
}

/// Where a home keeps its place: a file that its processes share, or memory.
pub(crate) trait Cursor: Debug + Send + Sync {
    /// Writes what `change` gives, if anything, and returns what was there, all in one step.
    fn update_any(&self, change: &dyn Fn(Noted) -> Option<(u64, Edition)>) -> Result<Noted, Error>;

    /// Makes what was written outlast a power cut, if it can.
    fn sync(&self) {}

    /// Notes the position of the line that this reader is writing, for whoever outlives it.
    fn set_printing(&self, _position: Option<u64>) -> Result<(), Error> {
        Ok(())
    }

    /// The lines that readers were writing when they ended. No one else gets one while it is held.
    fn unfinished(&self) -> Result<Vec<Unfinished>, Error> {
        Ok(Vec::new())
    }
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
