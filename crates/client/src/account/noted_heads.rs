//! Reads where history ends from the note of the fact that linked this device.

use lanternpost_identity::{FactId, Keyring};
use lanternpost_wire::Checkpoint;

use super::code::Note;
use crate::chat::history_checkpoints;
use crate::signal::NotedHead;
use crate::storage::Db;

/// The heads that `link` has noted for this device. Their history checkpoints go into the cache.
pub(super) fn read(db: &mut Db, keyring: &Keyring, link: FactId) -> Option<Vec<NotedHead>> {
    let (heads, noted) = Note::decode_heads(link, |fact| keyring.note(db, fact))?;
    for &NotedHead { chat, seq, hash, .. } in &heads {
        if let Some((hash, noted)) = hash.zip(noted.get(&chat)) {
            history_checkpoints::keep(db, chat, Checkpoint { seq, hash }, noted.clone());
        }
    }
    Some(heads)
}
