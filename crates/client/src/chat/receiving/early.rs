//! Reading messages that wait only for their turn (D5), without giving them that turn.
//!
//! Hints order what is shown. What a message sets holds as soon as it is saved.

use super::Receiver;
use super::accept::Fate;
use crate::Ctx;
use crate::api::chat::Message;
use crate::api::content::Content;
use crate::calls::ChainId;
use crate::chat::chains::Chain;
use crate::chat::wait::Wait;

/// How much is read at once. Each entry counts as [`ENTRY_BYTES`] more than it has.
const MAX_BYTES: usize = 16 << 20;
const ENTRY_BYTES: usize = 512;

/// What a conversation holds back besides messages that wait for a hint, from best to worst.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Rest {
    Nothing,
    /// The store has answered without what it lacks, so waiting is no use.
    Withheld,
    /// It will be readable once the cluster answers.
    Coming,
}

impl Receiver<'_> {
    /// The app's messages among those that wait for a hint. Each has passed every other check.
    pub fn read_early(&mut self, cx: &mut Ctx) -> (Vec<Message>, Rest) {
        let (mut found, mut room_bytes, mut rest) = (Vec::new(), MAX_BYTES, Rest::Nothing);
        for (id, from) in self.holds.hinted_chains() {
            let read = self.read_chain_early(cx, (id, from), &mut room_bytes, &mut found);
            rest = rest.max(read.unwrap_or(Rest::Coming));
        }
        if self.holds.unhinted().next().is_some() {
            // Any device of the account finishes its removals, and a key is waited for only briefly.
            let is_coming = |(wait, is_answered): (Wait, bool)| match wait {
                Wait::ChainEnd { of, .. } if self.chains.counting_chain_end(cx, &of).is_none() => {
                    true
                }
                Wait::Key { .. } => true,
                _ => !is_answered,
            };
            let is_coming = self.holds.causes().any(is_coming);
            rest = rest.max(if is_coming { Rest::Coming } else { Rest::Withheld });
        }
        (found, rest)
    }

    /// `None` if there is no more room.
    fn read_chain_early(
        &mut self,
        cx: &mut Ctx,
        (id, mut from): (ChainId, u64),
        room_bytes: &mut usize,
        found: &mut Vec<Message>,
    ) -> Option<Rest> {
        let mut chain = self.chains.get(&cx.db, id.device, id.lane);
        while let Some(mut signed) = id.parked(&cx.db, from, 1).pop() {
            from = signed.stored.entry.n.checked_add(1)?;
            *room_bytes = room_bytes.checked_sub(ENTRY_BYTES)?;
            signed.stored.hints.clear();
            let stored = &signed.stored;
            match self.judge(cx, id, &chain, &signed) {
                // The log has been read to its end.
                Err(Wait::Gap { .. }) => return Some(Rest::Withheld),
                Err(_) => return Some(Rest::Coming),
                Ok(Fate::Drop) => continue,
                Ok(Fate::Pass | Fate::Disclose(_)) => {}
                Ok(Fate::Show(text)) => {
                    *room_bytes = room_bytes.checked_sub(text.len())?;
                    let message = self.shared.history.preview(cx, self.log, stored, text);
                    found.extend(message.filter(|it| matches!(it.content, Content::App { .. })));
                }
            }
            let (account, tip, seq) = (stored.entry.account, signed.tip(), stored.seq);
            chain = Chain { account, tip, seq, ..chain };
        }
        Some(Rest::Nothing)
    }
}
