//! Where a home keeps the encrypted pieces of files that are yet to be sent.

use futures_util::future::BoxFuture;
use lanternpost_client::{Error, MessageId};

/// Work on a [`Spool`] that is under way.
pub type Spooling<T> = BoxFuture<'static, Result<T, Error>>;

/// Where the encrypted pieces of waiting files lie.
pub trait Spool: Send + Sync {
    /// Ends once the piece would outlast a crash.
    fn write(&self, id: MessageId, index: u32, piece: Vec<u8>) -> Spooling<()>;

    /// Gives what was written, or nothing if that is gone.
    fn read(&self, id: MessageId, index: u32) -> Spooling<Vec<u8>>;

    /// Removes a message's pieces, if it has any.
    fn remove(&self, id: MessageId) -> Spooling<()>;
}
