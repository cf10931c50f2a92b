//! Waiting for changes to folders, so that an idle process need not wake to look at them.

use std::io;
use std::path::PathBuf;
use std::time::Duration;

use futures_util::{FutureExt, StreamExt};
use inotify::{EventStream, Inotify, WatchMask};
use tokio::time::{Instant, sleep_until};

/// The least time between two looks.
const GAP: Duration = Duration::from_secs(2);

pub(super) struct FolderWatch {
    /// It is kept between looks, since closing it can block for 20 ms.
    events: Option<EventStream<[u8; 1024]>>,
    awaits_change: bool,
    earliest: Instant,
}

impl FolderWatch {
    /// It calls for its first look whether or not anything has changed.
    pub(super) fn new() -> Self {
        Self { events: None, awaits_change: false, earliest: Instant::now() + GAP }
    }

    /// Call this before each look, so that no change is missed.
    /// If a folder can't be watched, the next look waits for no change.
    pub(super) fn watch(&mut self, folders: impl IntoIterator<Item = PathBuf>) {
        self.awaits_change = self.add(folders).is_ok();
        self.earliest = Instant::now() + GAP;
    }

    /// Has the next look wait for no change.
    pub(super) fn look_again(&mut self) {
        self.awaits_change = false;
    }

    /// Ends when it is time to look again.
    pub(super) async fn changed(&mut self) {
        if let Some(events) = self.events.as_mut().filter(|_| self.awaits_change) {
            events.next().await;
            self.look_again();
        }
        sleep_until(self.earliest).await;
    }

    fn add(&mut self, folders: impl IntoIterator<Item = PathBuf>) -> io::Result<()> {
        let events = match &mut self.events {
            Some(events) => events,
            none => none.insert(Inotify::init()?.into_event_stream([0; _])?),
        };
        while let Some(Some(Ok(_))) = events.next().now_or_never() {}
        let names = WatchMask::CREATE | WatchMask::DELETE | WatchMask::MOVE | WatchMask::MOVE_SELF;
        for folder in folders {
            events.watches().add(folder, names | WatchMask::CLOSE_WRITE)?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::timeout;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_a_new_change_or_a_folder_that_cannot_be_watched_ends_the_wait() {
        let (folder, mut folders) = (tempfile::tempdir().unwrap(), FolderWatch::new());
        folders.watch([folder.path().join("absent")]);
        assert!(timeout(2 * GAP, folders.changed()).await.is_ok());
        for round in ["first", "second"] {
            folders.watch([folder.path().into()]);
            assert!(timeout(100 * GAP, folders.changed()).await.is_err());
            std::fs::write(folder.path().join(round), "two events").unwrap();
            folders.changed().await;
        }
    }
}
