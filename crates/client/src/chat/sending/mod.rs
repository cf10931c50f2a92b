//! From a command to an entry that the store has saved.
//!
//! A `job` waits in the `outbox`, and `pump` sends what it can. `compose` signs a job, with
//! `change` for a group's facts and `key_record` for a new key. A job ends in `answer`, or in
//! `settle` if no answer came. `own_ids` keeps a repeated send from being saved twice.
//! `additions` holds back the answer to an addition until its members lack nothing. A change that
//! waits for the cluster's ledger is in `unwritten`.

pub mod additions;
mod answer;
mod change;
pub mod compose;
pub mod job;
mod key_record;
mod names;
pub mod outbox;
pub mod own_ids;
mod pump;
pub mod settle;
pub mod unwritten;

use lanternpost_wire::ChatId;

use self::additions::Additions;
pub use self::answer::SavedJob;
pub use self::job::GroupRequest;
use self::outbox::Outbox;
use self::own_ids::IdSearch;
use self::settle::Unsettled;
use self::unwritten::Unwritten;
use crate::Ctx;
use crate::chat::calls;
use crate::chat::chains::Chains;
use crate::chat::common::timing::Alarm;
use crate::chat::common::tracked::Tracked;
use crate::chat::keys::Keys;
use crate::chat::log::Log;
use crate::chat::membership::MemberState;
use crate::chat::receiving::fetch::Fetch;
use crate::chat::receiving::holds::Holds;
use crate::chat::repair::Repair;
use crate::chat::shared::Shared;

/// The parts of a conversation that sending works on.
pub struct Sender<'a> {
    pub chat: ChatId,
    pub outbox: &'a mut Outbox,
    pub additions: &'a mut Additions,
    pub unsettled: &'a mut Unsettled,
    pub unwritten: &'a mut Unwritten,
    pub id_search: &'a mut Option<Box<IdSearch>>,
    pub log: &'a mut Tracked<Log>,
    pub members: &'a mut MemberState,
    pub keys: &'a mut Keys,
    pub chains: &'a mut Chains,
    pub fetch: &'a mut Fetch,
    pub holds: &'a Holds,
    /// The store has said that the log stands since any job with a lower serial was queued.
    pub checked: u64,
    pub repair: &'a Repair,
    pub shared: &'a mut Shared,
    pub alarm: &'a mut Alarm,
}

impl Sender<'_> {
    /// Ends the jobs whose time is up, and sends what can be sent.
    pub fn step(&mut self, cx: &mut Ctx) {
        if cx.online() && self.outbox.has_messages() && !self.shared.may_send {
            self.outbox.obstacle =
                cx.catch_up.obstacle().unwrap_or_else(|| cx.sender_sessions.obstacle());
        }
        self.expire(cx);
        self.settle_from_chain(cx);
        if cx.online() {
            if !self.unsettled.is_cancelling() && !self.log.checkpoints.are_doubted() {
                self.pump(cx);
                self.outbox.ahead = None;
            }
            self.cancel_attempts(cx);
        }
        calls::withdraw_copies(cx, self.chat, self.outbox.round);
        self.outbox.next_deadline_ms().into_iter().for_each(|at_ms| self.alarm.set(at_ms));
    }

    /// Whether every entry that this device has had saved here has been read back.
    fn has_read_own_chain(&self, cx: &Ctx) -> bool {
        self.shared.listing.is_complete()
            && self.log.is_caught_up()
            && !self.holds.contains_device(self.chat, cx.me().device)
    }

    /// The generation that the next key record follows. A member with no seat may not read its record.
    fn generation(&self, cx: &Ctx) -> u64 {
        let roster = &self.members.roster;
        match self.outbox.store_generation > roster.generation
            && roster.awaits_seat(&cx.me().account)
        {
            true => self.outbox.store_generation,
            false => roster.generation,
        }
    }

    /// Reads the key records after the verified one.
    fn want_records(&mut self) {
        self.fetch.want_control(self.members.roster.seq);
    }
}
