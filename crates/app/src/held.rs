//! Telling the user of messages that the device holds back.

use std::collections::BTreeSet;

use lanternpost_client::{ChatCommand, Error, Held};

use crate::device::ask_chat;
use crate::{App, Event, HeldLine, Out};
use lanternpost_platform::sleep;

/// Time for the messages that a quarantine does not cover.
const WITHHELD_PATIENCE: std::time::Duration = std::time::Duration::from_secs(1);

/// What one `sync` or `watch` has said is held.
#[derive(Default)]
pub(crate) struct ToldHeld(BTreeSet<Held>);

impl App {
    /// Gives up `syncing` soon if a quarantine holds it, since that can take days.
    pub(crate) async fn unless_withheld<T>(
        &self,
        syncing: impl Future<Output = Result<T, Error>>,
    ) -> Result<T, Error> {
        let mut device_status = self.device.device_status();
        let withheld = async {
            while device_status.wait_for(|it| it.is_quarantined()).await.is_ok() {
                sleep(WITHHELD_PATIENCE).await;
                if device_status.borrow().is_quarantined() {
                    return Some(Error::Quarantined);
                }
            }
            None
        };
        tokio::select! {
            biased;
            synced = syncing => synced,
            Some(why) = withheld => Err(why),
        }
    }

    pub(crate) async fn held(&self) -> Result<Vec<Held>, Error> {
        ask_chat!(self.device, ChatCommand::Held => Held).await
    }
}

impl ToldHeld {
    /// Prints what has come to be held, and the conversations that no longer hold anything.
    pub(crate) async fn update(&mut self, held: Vec<Held>, out: &Out) -> Result<(), Error> {
        let chats = |held: &BTreeSet<Held>| held.iter().map(|it| it.chat).collect::<BTreeSet<_>>();
        let before = std::mem::replace(&mut self.0, held.into_iter().collect());
        for held in self.0.difference(&before) {
            out.emit(Event::Held(held.clone().into())).await?;
        }
        for &chat in chats(&before).difference(&chats(&self.0)) {
            out.emit(Event::Released { chat }).await?;
        }
        Ok(())
    }
}

impl From<Held> for HeldLine {
    fn from(held: Held) -> Self {
        let reason = format!("waiting for {held}");
        let Held { chat, waits_for, account, name } = held;
        Self { chat, waits_for, account, name, reason }
    }
}

/// The end of a sync, for a command that held messages make no difference to.
pub(crate) fn despite_held<T>(synced: Result<T, Error>) -> Result<(), Error> {
    match synced {
        Ok(_) | Err(Error::Held) => Ok(()),
        Err(error) => Err(error),
    }
}
