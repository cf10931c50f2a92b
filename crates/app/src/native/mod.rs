//! What needs an operating system: a home in a folder, its key, and its sharing among processes.

#![allow(clippy::disallowed_methods, reason = "none of this is compiled for a browser")]

mod absent;
mod anchor;
mod call;
mod cursor;
mod files;
mod folder;
mod folder_watch;
mod follower;
mod key;
mod link;
mod overdue;
mod owner;
pub(crate) mod picture;
mod printing;
mod protocol;
pub(crate) mod push_keys;
mod rendezvous;
mod shared;
mod spool;
mod thumbnail;
mod trying;
mod viewers;

use std::path::Path;
use std::time::Duration;

pub(crate) use self::folder::Folder;
pub use self::key::{Credentials, Prompt};
use self::shared::Shared;
use crate::{App, Error};

impl App {
    /// Opens the device in `home`, creating the folder if need be. It does not wait for the network.
    pub async fn open(home: &Path, keys: Credentials, timeout: Duration) -> Result<Self, Error> {
        Self::open_with(home, keys, timeout, true).await
    }

    /// As [`open`](Self::open). Unless some process on the home `shows_messages`, the cluster goes on
    /// waking the device.
    pub async fn open_with(
        home: &Path,
        keys: Credentials,
        timeout: Duration,
        shows_messages: bool,
    ) -> Result<Self, Error> {
        // A home that another process has open is joined without being unlocked.
        keys.check_needed(home)?;
        let folder = home.to_owned();
        let unlock = async move || {
            let unlocking = tokio::task::spawn_blocking(move || keys.unlock(&folder));
            unlocking.await.unwrap_or(Err(Error::Closed))
        };
        let device = Shared::open(home, unlock, timeout, shows_messages).await?;
        Ok(Self::new(device, Folder::of(anchor::Anchor::at(home)?)))
    }
}
