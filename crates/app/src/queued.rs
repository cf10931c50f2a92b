//! The messages that wait to be sent, as the home keeps them.

use lanternpost_client::{FileInfo, MessageId};
use lanternpost_crypto::Hash;
use serde::{Deserialize, Serialize};

use crate::{SendStatus, Sent, Target};

pub(crate) const ROW: &[u8] = b"vault/unsent2";

/// A message that the user has sent from the page.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Queued {
    pub(crate) id: MessageId,
    pub(crate) chat: String,
    pub(crate) text: String,
    pub(crate) reply_to: Option<Target>,
    /// The message whose text it replaces.
    pub(crate) edit: Option<Target>,
    pub(crate) file: Option<WaitingFile>,
}

impl Queued {
    /// Messages in one lane keep their order. A chat's files have their own, so that no text waits for one.
    pub(crate) fn lane(&self) -> (String, bool) {
        (self.chat.clone(), self.file.is_some())
    }
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Item {
    pub(crate) message: Queued,
    pub(crate) tries: Tries,
}

/// What the tries of a message have come to.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Tries {
    /// Why the last try failed.
    pub(crate) reason: Option<String>,
    /// A try is under way, or was when its process died.
    pub(crate) flying: bool,
    /// Some try may have saved it.
    pub(crate) in_doubt: bool,
    /// It is not tried again.
    pub(crate) stopped: bool,
}

impl Tries {
    /// Notes a try that has not saved it.
    pub(crate) fn note(&mut self, sent: &Sent) {
        let is_final = !sent.is_worth_repeating();
        // The conversation knows of every earlier try, and refuses only if none can have saved it.
        let is_settled = is_final && sent.chat.is_some();
        self.in_doubt = sent.status == SendStatus::Unconfirmed || self.in_doubt && !is_settled;
        (self.flying, self.stopped) = (false, is_final && !self.in_doubt);
        self.reason.clone_from(&sent.reason);
    }
}

/// A file whose pieces the page has given to the device.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct WaitingFile {
    pub(crate) info: FileInfo,
    pub(crate) bytes: u64,
    pub(crate) hashes: Vec<Hash>,
}
