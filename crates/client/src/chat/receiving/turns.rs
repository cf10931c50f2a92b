//! Showing a backlog in the order of its conversation, although its senders wait by themselves (P9).
//!
//! A chain that waits for something which is on its way *keeps its turn*, and later messages of the
//! backlog wait behind it. It gives that up as soon as there is a sign that the wait is no ordinary part of
//! catching up. A message that is newer than the backlog waits for no other sender.

use lanternpost_identity::DeviceId;
use lanternpost_wire::{ChatId, Stored, Target};

use super::Receiver;
use super::holds::{Hold, Holds};
use crate::Ctx;
use crate::calls::{ChainId, Lane};
use crate::chat::wait::{Wait, Waiter};

/// A turn is given up once catching up has got nowhere for this long, or longer on a slow line.
const STALL_MS: u64 = 500;
/// No message keeps its turn for longer.
const LONGEST_TURN_MS: u64 = 10_000;

impl Receiver<'_> {
    /// Holds back a message of the backlog while an earlier one keeps its turn.
    pub(super) fn await_turn(&self, cx: &Ctx, stored: &Stored) -> Result<(), Wait> {
        let (me, Stored { seq, entry, .. }) = (cx.me(), stored);
        let must_wait = *seq <= self.log.listed
            && self.holds.is_preceded(Waiter::Chain(ChainId::live(self.chat, entry.device)), *seq)
            && !self.log.is_old(*seq)
            && entry.device != me.device
            // Nothing is shown until the settings in this one have been read.
            && self.chat != ChatId::direct(&me.account, &me.account);
        if must_wait { Err(Wait::Turn) } else { Ok(()) }
    }

    /// The entry at `seq` has been read or accepted.
    pub(super) fn note_progress(&mut self, cx: &Ctx, lane: Lane, seq: u64) {
        if lane == Lane::Live && seq <= self.log.listed {
            self.shared.progress_ms = cx.now_ms;
        }
    }

    /// Lets others pass the chains that wait for something which is not on its way.
    pub fn review_turns(&mut self, cx: &Ctx) {
        for waiter in self.holds.keeping_others() {
            if !self.is_on_its_way(cx, waiter) {
                self.holds.give_up_turn(waiter);
                self.announce_advance();
            }
        }
    }

    fn is_on_its_way(&mut self, cx: &Ctx, waiter: Waiter) -> bool {
        let Some(&Hold { wait, seq, answers, since_ms, began_ms, .. }) = self.holds.get(waiter)
        else {
            return false;
        };
        let is_expected = match wait {
            Wait::Facts(_) => answers == 0,
            // The first try only starts the reading of key records.
            Wait::Record => answers <= 1 || are_members_coming(self.holds, self.chat),
            // The entry before it may prove to be from a time when this account was out.
            Wait::Gap { .. } => answers == 0 || are_members_coming(self.holds, self.chat),
            Wait::ChainEnd { .. } => answers == 0 || !self.log.is_read(Lane::Live),
            Wait::Hint { device, target } => self.is_target_coming(cx, (device, target), answers),
            Wait::Departure { .. } | Wait::GroupFacts | Wait::Succession => answers == 0,
            // These need more than the store can give.
            Wait::Key { .. } | Wait::Update | Wait::Turn => false,
        };
        let stalled_ms = since_ms.max(self.shared.progress_ms) + cx.session.patience_ms(STALL_MS);
        if seq <= self.holds.unordered_to {
            return false;
        }
        let is_in_vain = match is_expected {
            true => self.alarm.is_due(cx, stalled_ms.min(began_ms + LONGEST_TURN_MS)),
            false => matches!(wait, Wait::Facts(_)),
        };
        // Many senders may need the shard that is silent, and their turns would add up.
        if is_in_vain {
            self.holds.unordered_to = self.log.listed;
        }
        is_expected && !is_in_vain
    }

    fn is_target_coming(
        &mut self,
        cx: &Ctx,
        (device, target): (DeviceId, Target),
        answers: u32,
    ) -> bool {
        let other = self.others.look_at(cx, target.chat);
        match other.holds.get(Waiter::Chain(ChainId::live(target.chat, device))) {
            Some(hold) if hold.seq <= target.seq => hold.keeps_turn(),
            _ if other.log.head < target.seq => answers == 0 || self.shared.listing.is_awaited(),
            // Once it has been accepted, the hint is about to be looked at again.
            _ if other.log.has_read(target.seq) => {
                other.chains.has_accepted(&cx.db, device, target)
                    || are_members_coming(other.holds, target.chat)
                    || answers == 0 && !other.roster.could_read(&cx.me().account, target.seq)
            }
            _ => !other.fetch.is_failing(),
        }
    }
}

/// Whether the list of members is being verified, and the store has yet to answer without what that needs.
fn are_members_coming(holds: &Holds, chat: ChatId) -> bool {
    holds.get(Waiter::Roster(chat)).is_some_and(|hold| !hold.is_answered())
}
