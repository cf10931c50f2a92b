//! What the commands that run on one home share, beside its device.

use std::collections::BTreeSet;
use std::sync::Arc;

use lanternpost_client::MessageId;

use crate::cursor::Cursor;
use crate::device::Guard;
use crate::{Error, Protection, Spool};

pub(crate) trait Home: Send + Sync {
    fn protection(&self) -> Result<Protection, Error>;

    /// `None` if another command has the lock of that name.
    fn try_lock(&self, name: &str) -> Result<Option<Guard>, Error>;

    /// Marks a keyed send that a running command will try again, so that no reader prints it as refused.
    fn mark_trying(&self, id: MessageId) -> Result<Guard, Error>;

    /// The sends that are marked.
    fn trying(&self) -> Result<BTreeSet<MessageId>, Error>;

    fn spool(&self) -> Arc<dyn Spool>;

    /// How far `sync` and `watch` have come.
    fn cursor(&self) -> Result<Arc<dyn Cursor>, Error>;

    /// The position up to which messages are known to have been printed.
    fn printed(&self) -> Result<u64, Error>;
}
