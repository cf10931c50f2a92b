//! Saving a setting, as a message from the account to itself.

use std::time::Duration;

use lanternpost_client::ChatCommand;
use lanternpost_platform::Instant;

use crate::device::ask_chat;
use crate::note::{Note, Setting};
use crate::{App, Error, SendStatus, Sent};

/// How long a setting that no one has asked for waits for its shard to answer.
const PATIENCE: Duration = Duration::from_secs(2);

impl App {
    /// Comes before a setting that no one has asked for, so that an outage leaves no unconfirmed
    /// send which the user has never made.
    pub(crate) async fn check_settings_in_reach(&self) -> Result<(), Error> {
        if !self.device.pulse().borrow().is_connected {
            return Err(Error::Unreachable);
        }
        let hurried = self.until(Instant::now() + PATIENCE).device;
        let read = ask_chat!(hurried, ChatCommand::ReadOwnChat { anew: true } => OwnChat).await?;
        if read.is_current || read.is_held { Ok(()) } else { Err(Error::Unreachable) }
    }

    pub(crate) async fn store(&self, setting: Setting) -> Result<(), Error> {
        self.note_to_self(self.versioned(setting).await?).await
    }

    pub(crate) async fn note_to_self(&self, note: Note) -> Result<(), Error> {
        self.send_to_self(note).await?.into_result()
    }

    /// The note that makes `setting` replace whatever this device knows.
    pub(crate) async fn versioned(&self, setting: Setting) -> Result<Note, Error> {
        Ok(Note::Set { replaces: self.settings().await?.to_pass(&setting), setting })
    }

    pub(crate) async fn send_to_self(&self, note: Note) -> Result<Sent, Error> {
        self.submit(self.me().await?.account.into(), note.into()).await
    }
}

impl Sent {
    pub(crate) fn into_result(self) -> Result<(), Error> {
        match self.status {
            SendStatus::Saved => Ok(()),
            SendStatus::Refused => Err(Error::Refused(self.reason.unwrap_or_default())),
            SendStatus::Unconfirmed => Err(Error::Unconfirmed),
        }
    }
}
