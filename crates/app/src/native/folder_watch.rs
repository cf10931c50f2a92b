//! Waiting for changes to folders, so that an idle process need not wake to look at them.

use std::io;
use std::path::PathBuf;
use std::time::Duration;

use futures_util::StreamExt;
use inotify::{EventStream, Inotify, WatchMask};
use tokio::time::{Instant, sleep_until};

/// The least time between two looks.
const GAP: Duration = Duration::from_secs(2);

pub(super) struct FolderWatch {
    events: Option<EventStream<[u8; 1024]>>,
    earliest: Instant,
}

impl FolderWatch {
    /// Make it before each look, so that no change is missed. If a folder can't be watched, it is a timer.
    pub(super) fn new(folders: impl IntoIterator<Item = PathBuf>) -> Self {
        Self { events: watch(folders).ok(), ..Self::timer() }
    }

    /// Calls for a look whether or not anything has changed.
    pub(super) fn timer() -> Self {
        Self { events: None, earliest: Instant::now() + GAP }
    }

    /// Ends when it is time to look again.
    pub(super) async fn changed(&mut self) {
        if let Some(events) = &mut self.events {
            events.next().await;
            self.events = None;
        }
        sleep_until(self.earliest).await;
    }
}

fn watch(folders: impl IntoIterator<Item = PathBuf>) -> io::Result<EventStream<[u8; 1024]>> {
    let events = Inotify::init()?;
    let names = WatchMask::CREATE | WatchMask::DELETE | WatchMask::MOVE | WatchMask::MOVE_SELF;
    for folder in folders {
        events.watches().add(folder, names | WatchMask::CLOSE_WRITE)?;
    }
    events.into_event_stream([0; _])
}

#[cfg(test)]
mod tests {
    use tokio::time::timeout;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_a_change_or_a_folder_that_cannot_be_watched_ends_the_wait() {
        let folder = tempfile::tempdir().unwrap();
        let [mut watched, mut absent] =
            ["", "new"].map(|name| FolderWatch::new([folder.path().join(name)]));
        assert!(timeout(2 * GAP, absent.changed()).await.is_ok());
        assert!(timeout(100 * GAP, watched.changed()).await.is_err());
        std::fs::create_dir(folder.path().join("new")).unwrap();
        watched.changed().await;
    }
}
