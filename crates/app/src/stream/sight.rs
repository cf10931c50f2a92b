//! Telling the device that someone looks, so that it soon notices a silent connection.

use std::time::Duration;

use lanternpost_client::{ChatCommand, Command, Error};
use lanternpost_platform::{sleep, timeout};

use crate::{App, Outcome};

/// How long a page's word holds. It repeats that every 3 s, and may be hidden at any moment.
const PAGE_HOLDS: Duration = Duration::from_secs(5);
/// The same for a command's. Each repeat wakes the process, so they are rare.
const COMMAND_HOLDS: Duration = Duration::from_secs(600);
const LEAST_GAP: Duration = Duration::from_secs(1);

impl App {
    pub(crate) async fn note_sight(&self) -> Result<Outcome, Error> {
        self.note_sight_for(PAGE_HOLDS).await
    }

    async fn note_sight_for(&self, span: Duration) -> Result<Outcome, Error> {
        let word = ChatCommand::InSight { for_ms: span.as_millis() as u64 };
        self.device.call(Command::Chat(word)).await.map(|_| Outcome::Done)
    }

    /// Keeps saying so during `work`.
    pub(crate) async fn in_sight<T>(&self, work: impl Future<Output = T>) -> T {
        let renewing = async {
            let mut status = self.device.device_status();
            loop {
                self.note_sight_for(COMMAND_HOLDS).await.ok();
                sleep(LEAST_GAP).await;
                // A device that another process has opened anew has forgotten it.
                timeout(COMMAND_HOLDS / 2, status.changed()).await.ok();
            }
        };
        tokio::select! {
            biased;
            done = work => done,
            never = renewing => never,
        }
    }
}
