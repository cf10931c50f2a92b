//! The ids of messages that are sent under a caller's key.
//!
//! Only this device can compute them, so the store can't test guesses at a key.

use lanternpost_crypto::{Hash, Secret};
use lanternpost_wire::{ChatId, MessageId};

use crate::Ctx;
use crate::api::chat::SendKeys;
pub use crate::legacy::v3_send_keys::former_id;

impl SendKeys {
    pub(super) fn of(cx: &Ctx, chat: ChatId) -> Self {
        let signature = cx.me().signing.sign("lanternpost 2 send keys", &chat.0);
        Self(Secret::from_bytes(Hash::of("lanternpost 2 send keys", &[&signature.0]).0))
    }

    /// The id of a message that is sent under `key`, unless version 0.2.0 has used that key there.
    pub fn id(&self, key: &str) -> MessageId {
        let secret = self.0.derive("lanternpost 2 keyed message id", &[key.as_bytes()]);
        MessageId(std::array::from_fn(|at| secret.as_bytes()[at]))
    }
}
