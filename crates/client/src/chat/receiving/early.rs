//! Reading messages that wait only for their turn (D5), without giving them that turn.
//!
//! Hints order what is shown. What a message sets holds as soon as it is saved.

use super::Receiver;
use super::accept::Fate;
use crate::Ctx;
use crate::chat::api::Message;
use crate::chat::chains::{Chain, ChainId};
use crate::chat::content::Content;

/// How much is read at once. Each entry counts as [`ENTRY_BYTES`] more than it has.
const MAX_BYTES: usize = 16 << 20;
const ENTRY_BYTES: usize = 512;

impl Receiver<'_> {
    /// The app's messages among those that wait for a hint, and whether that is all that such
    /// chains hide. Each has passed every other check.
    pub fn read_early(&mut self, cx: &mut Ctx) -> (Vec<Message>, bool) {
        let (mut found, mut room_bytes, mut is_all) = (Vec::new(), MAX_BYTES, true);
        for (id, from) in self.holds.hinted_chains() {
            is_all &= self.read_chain_early(cx, (id, from), &mut room_bytes, &mut found).is_some();
        }
        (found, is_all)
    }

    /// `None` if an entry waits for something else too, or there is no more room.
    fn read_chain_early(
        &mut self,
        cx: &mut Ctx,
        (id, mut from): (ChainId, u64),
        room_bytes: &mut usize,
        found: &mut Vec<Message>,
    ) -> Option<()> {
        let mut chain = self.chains.get(&cx.db, id.device, id.lane);
        while let Some(mut signed) = id.parked(&cx.db, from, 1).pop() {
            from = signed.stored.entry.n.checked_add(1)?;
            *room_bytes = room_bytes.checked_sub(ENTRY_BYTES)?;
            signed.stored.hints.clear();
            let stored = &signed.stored;
            match self.judge(cx, id, &chain, &signed).ok()? {
                Fate::Drop => continue,
                Fate::Pass => {}
                Fate::Show(text) => {
                    *room_bytes = room_bytes.checked_sub(text.len())?;
                    let message = self.shared.history.preview(cx, self.log, stored, text);
                    found.extend(message.filter(|it| matches!(it.content, Content::App { .. })));
                }
            }
            let (account, tip, seq) = (stored.entry.account, signed.tip(), stored.seq);
            chain = Chain { account, tip, seq, ..chain };
        }
        Some(())
    }
}
