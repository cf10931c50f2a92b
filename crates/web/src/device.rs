//! The running device, and the tabs' commands on it.

use std::cell::RefCell;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use js_sys::Function;
use lanternpost_app::{App, Command, Error, Outcome, Protection, ending};
use lanternpost_client::{Client, Options, PreviewKeys};
use lanternpost_platform::{spawn, timeout};
use tokio::sync::watch;
use tokio_util::sync::{CancellationToken, DropGuard};
use wasm_bindgen::prelude::*;

use crate::spool::PrivateFiles;
use crate::wakeup::{ONLY_MENTIONS, PREVIEWS, seal};

/// How long a device that is to stop waits for the changes that are under way.
const GRACE: Duration = Duration::from_secs(5);
const INTERRUPTED: &str = "the device was interrupted, so this may or may not have been done; check, and repeat it if need be";

/// A running device.
#[wasm_bindgen]
pub struct Device {
    app: App,
    client: Client,
    /// Each command that can't be repeated holds a receiver.
    changes: watch::Sender<()>,
    stopped: CancellationToken,
    last_preview_keys: RefCell<PreviewKeys>,
}

/// A command that is under way. Freeing it gives up the answer.
#[wasm_bindgen]
pub struct Running {
    _wanted: DropGuard,
}

impl Device {
    pub(crate) fn start(options: Options, protection: Protection) -> Result<Self, Error> {
        let (app, client) = App::alone(options, protection, Arc::new(PrivateFiles))?;
        let (sender, stopped) = (app.clone(), CancellationToken::new());
        let sending =
            stopped.clone().run_until_cancelled_owned(async move { sender.send_unsent().await });
        spawn(async { _ = sending.await });
        Ok(Self {
            app,
            client,
            changes: watch::Sender::default(),
            stopped,
            last_preview_keys: RefCell::default(),
        })
    }
}

#[wasm_bindgen]
impl Device {
    /// Runs a command, given as JSON. `reply` gets text, and whether that is the last. `is_repeat`
    /// says that an earlier worker had the command, and ended without its last reply.
    pub fn run(
        &self,
        command: &str,
        as_text: bool,
        is_repeat: bool,
        #[wasm_bindgen(unchecked_param_type = "(text: string, isLast: boolean) => void")]
        reply: Function,
    ) -> Running {
        let reply = move |text: &str, is_last: bool| {
            reply.call2(&JsValue::NULL, &text.into(), &is_last.into()).ok();
        };
        let (app, change, command) =
            (self.app.clone(), self.changes.subscribe(), serde_json::from_str::<Command>(command));
        let answering = async move {
            let command = match command {
                Ok(command) if command.can_be_repeated() || !is_repeat => command,
                Ok(_) => return reply(&ending(Outcome::Unconfirmed, Some(INTERRUPTED)), true),
                Err(cause) => {
                    return reply(
                        &ending(Outcome::Failed, Some(&format!("not a command: {cause}"))),
                        true,
                    );
                }
            };
            let _change = (!command.can_be_repeated()).then_some(change);
            // Any other answer goes whole, so that a repeat never follows a part of it.
            let is_live = command.runs_until_stopped() || matches!(command, Command::Link(_));
            let (mut chunks, mut whole) = (pin!(app.answer(command, as_text)), String::new());
            while let Some(chunk) = chunks.next().await {
                if is_live { reply(&chunk, false) } else { whole += &chunk }
            }
            reply(&whole, true);
        };
        let wanted = self.stopped.child_token();
        let unwanted = wanted.clone();
        spawn(async move {
            tokio::select! {
                biased;
                () = unwanted.cancelled() => {}
                () = answering => {}
            }
        });
        Running { _wanted: wanted.drop_guard() }
    }

    /// Carries out an order about a file, given as JSON. It gives nothing if the device stops first,
    /// so that the tab takes the order to the next worker.
    pub async fn exchange(&self, order: &str, bytes: Vec<u8>) -> Result<Option<Vec<u8>>, JsError> {
        let exchanging = self.app.exchange(serde_json::from_str(order)?, bytes);
        let ended = self.stopped.run_until_cancelled(exchanging).await;
        Ok(ended.filter(|_| !self.stopped.is_cancelled()).transpose()?)
    }

    /// Runs a closing tab's last commands, given as a JSON list.
    pub fn leave(&self, commands: &str) -> Result<(), JsError> {
        self.app.run_unread(serde_json::from_str(commands)?);
        Ok(())
    }

    /// What `notification` needs for previews, encrypted. Nothing if the caller `has_last` and that still holds.
    pub async fn preview_keys(&self, has_last: bool) -> Result<Option<Vec<u8>>, JsError> {
        self.seal_if_new(self.app.preview_keys().await?, PREVIEWS, has_last).await
    }

    /// As `preview_keys`, for a user who wants no previews. They only tell whom a muted group mentions.
    pub async fn mention_keys(&self, has_last: bool) -> Result<Option<Vec<u8>>, JsError> {
        self.seal_if_new(self.app.mention_keys().await?, ONLY_MENTIONS, has_last).await
    }

    async fn seal_if_new(
        &self,
        keys: PreviewKeys,
        purpose: &[u8],
        has_last: bool,
    ) -> Result<Option<Vec<u8>>, JsError> {
        if self.last_preview_keys.replace(keys.clone()) == keys && has_last {
            return Ok(None);
        }
        seal(&keys, purpose).await
    }

    /// Drops the connections, and dials at once.
    pub fn reconnect(&self) {
        self.client.set_online(false);
        self.client.set_online(true);
    }

    /// Closes the device in good order. Commands that are left get no last reply, so their tabs take
    /// them to the next worker.
    pub async fn stop(&self) {
        timeout(GRACE, self.changes.closed()).await.ok();
        self.stopped.cancel();
        self.app.close().await;
    }
}
