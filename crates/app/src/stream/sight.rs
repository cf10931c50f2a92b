//! Telling the device that someone looks, so that it soon notices a silent connection.

use std::time::Duration;

use lanternpost_client::{ChatCommand, Command, Error};
use lanternpost_platform::sleep;

use crate::{App, Outcome};

/// Well within the time for which the device heeds it.
const RENEW_EVERY: Duration = Duration::from_secs(3);

impl App {
    pub(crate) async fn note_sight(&self) -> Result<Outcome, Error> {
        self.device.call(Command::Chat(ChatCommand::InSight)).await.map(|_| Outcome::Done)
    }

    /// Keeps saying so during `work`.
    pub(crate) async fn in_sight<T>(&self, work: impl Future<Output = T>) -> T {
        let renewing = async {
            loop {
                self.note_sight().await.ok();
                sleep(RENEW_EVERY).await;
            }
        };
        tokio::select! {
            biased;
            done = work => done,
            never = renewing => never,
        }
    }
}
