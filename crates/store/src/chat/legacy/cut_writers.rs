//! Up to 0.4.0, one bit said that an account had accepted a chat or that a cut device of it had written
//! there, and a block cleared it. The chat's writers still tell the two apart.

use lanternpost_identity::{AccountId, DeviceId};
use lanternpost_replica::Kv;
use lanternpost_wire::ChatId;

use crate::chat::Chats;
use crate::chat::state::{CutWriter, Status};
use crate::keys::Space;

impl Chats {
    /// Settles what a one-to-one chat's row leaves open, before a block or the end of a contact needs it.
    pub(in crate::chat) fn recall_cut_writer(
        &self,
        noted: &mut CutWriter,
        (chat, account): (&ChatId, &AccountId),
        ends_contact: bool,
        kv: &Kv,
    ) {
        if matches!(noted, CutWriter::Known | CutWriter::Never) {
            return;
        }
        // Replicas write their caches back at different times, and must come to the same result.
        let stored = Space::Writer.of(chat).all(kv).map(|(mut rest, _)| DeviceId(rest.take()));
        let cached = self.writers.ids().filter(|id| id.0 == *chat).map(|id| id.1);
        let mut writers = stored.chain(cached).filter_map(|it| self.writers.peek(&(*chat, it), kv));
        if writers.any(|it| {
            it.account == *account
                && it.named.is_some()
                && matches!(it.status, Status::ChainEnd { .. })
        }) {
            *noted = CutWriter::Known;
        } else if ends_contact {
            *noted = CutWriter::Never;
        }
    }
}
