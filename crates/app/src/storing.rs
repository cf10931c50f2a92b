//! Saving a setting, as a message from the account to itself.

use std::time::Duration;

use futures_util::TryFutureExt;
use lanternpost_client::{ChatCommand, ChatRef, Content};
use lanternpost_platform::{Instant, sleep, timeout};

use crate::device::ask_chat;
use crate::names::Purpose;
use crate::note::{Note, Setting};
use crate::reading::SETTINGS_POLL;
use crate::{App, Error, Out, Outcome, SendStatus, Sent};

/// How long a setting that no one has asked for waits for its shard to answer.
const PATIENCE: Duration = Duration::from_secs(2);
/// A step that follows a sync which has used up the command's time gets as long as so many answers take.
const LATE_ROUND_TRIPS: u32 = 10;

impl App {
    /// Syncs before the user changes a setting, and gives the home in which to go on. If the setting
    /// names a chat by its title, the device then knows which group has that.
    ///
    /// No step that gets answers is cut short, and none waits again for what the sync has lacked.
    pub(crate) async fn before_setting(
        &self,
        named: Option<(&str, Purpose)>,
        out: &Out,
    ) -> Result<Self, Error> {
        let (deadline, app) = (self.deadline(), self.clone().without_sync());
        let mut syncing = Box::pin(self.catch_up_or_warn(out));
        let failure = match timeout(self.device.timeout() / 2, &mut syncing).await {
            Ok(synced) => synced?,
            // It may be waiting for a shard that the setting does not need.
            Err(_) => {
                let (hurried, asked) = (self.until(deadline), Instant::now());
                let answering = self.await_own_shard(deadline).map_ok(|()| asked.elapsed());
                let (synced, answered, confirmed) =
                    tokio::join!(syncing, answering, hurried.confirm_title(named));
                if matches!(&synced, Ok(Some(why)) if Outcome::from(why) == Outcome::Unconfirmed) {
                    let (answer_time, ()) = (answered?, confirmed?);
                    let whole = self.device.timeout();
                    let left = (answer_time * LATE_ROUND_TRIPS).clamp(whole / 10, whole);
                    let device = app.device.with_timeout(left).without_awaiting_syncs();
                    return Ok(Self { device, ..app });
                }
                synced?
            }
        };
        if !self.syncs || failure.is_some() {
            let refusal = failure.filter(|why| Outcome::from(why) == Outcome::Refused);
            app.confirm_title(named).await.map_err(|error| refusal.unwrap_or(error))?;
        }
        Ok(app)
    }

    async fn confirm_title(&self, named: Option<(&str, Purpose)>) -> Result<(), Error> {
        let Some((typed, purpose)) = named else { return Ok(()) };
        let Ok(ChatRef::Title(title)) = typed.parse() else { return Ok(()) };
        let deadline = self.deadline();
        let unconfirmed = Error::Unavailable(format!(
            "the cluster has not confirmed which group is named {title:?} now; try again, or use the group's id"
        ));
        let chat = match self.reach_title(&title, purpose).await {
            // Any shard may have a namesake.
            Err(Error::NotCurrent) => return Err(unconfirmed),
            chat => chat?,
        };
        // One replica may have answered that, and no send follows that would show it to be behind.
        let read =
            ask_chat!(self.until(deadline).device, ChatCommand::ReadChat(chat) => OwnChat).await?;
        if (read.is_current || read.is_held) && self.find_chat(typed, purpose).await?.chat == chat {
            return Ok(());
        }
        Err(unconfirmed)
    }

    /// Waits for any answer from the shard that has the settings.
    async fn await_own_shard(&self, deadline: Instant) -> Result<(), Error> {
        loop {
            let read = self.read_settings_by(&self.until(deadline).device).await?;
            if read.is_current || read.is_held || self.are_settings_held().await? {
                return Ok(());
            }
            if self.device.now() >= deadline {
                return Err(Error::Unreachable);
            }
            sleep(SETTINGS_POLL).await;
        }
    }

    /// Comes before a setting that no one has asked for, so that an outage leaves no unconfirmed
    /// send which the user has never made.
    pub(crate) async fn check_settings_in_reach(&self) -> Result<(), Error> {
        if !self.device.device_status().borrow().state.is_connected() {
            return Err(Error::Unreachable);
        }
        let hurried = self.until(self.device.now() + PATIENCE).device;
        let read = ask_chat!(hurried, ChatCommand::ReadOwnChat { anew: true } => OwnChat).await?;
        if read.is_current || read.is_held { Ok(()) } else { Err(Error::Unreachable) }
    }

    pub(crate) async fn store(&self, setting: Setting) -> Result<(), Error> {
        self.tell_self(self.versioned(setting).await?.into()).await
    }

    pub(crate) async fn tell_self(&self, content: Content) -> Result<(), Error> {
        self.submit(self.me().await?.account.into(), content).await?.into_result()
    }

    /// The note that makes `setting` replace whatever this device knows.
    pub(crate) async fn versioned(&self, setting: Setting) -> Result<Note, Error> {
        Ok(Note::Set { replaces: self.settings().await?.to_pass(&setting), setting })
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
