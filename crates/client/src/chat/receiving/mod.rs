//! From the store's entries to messages on the screen.
//!
//! An entry comes in a push or through `fetch`. `intake` checks its signature and offers it to its
//! sender's chain, and `accept` judges it. What must wait is parked, with the reason in `holds`,
//! and `probe` asks the store for what is missing. `cuts`, `hints` and `turns` are among those reasons.

mod accept;
pub mod check;
mod cuts;
mod disclosed;
pub mod early;
pub mod fetch;
mod hints;
pub mod holds;
mod intake;
mod newer;
mod probe;
mod turns;

use std::collections::BTreeMap;

use lanternpost_identity::DeviceId;
use lanternpost_wire::ChatId;

use self::fetch::Fetch;
use self::holds::Holds;
use crate::Ctx;
use crate::chat::chains::Chains;
use crate::chat::common::timing::Alarm;
use crate::chat::common::tracked::Tracked;
use crate::chat::keys::Keys;
use crate::chat::log::Log;
use crate::chat::membership::MemberState;
use crate::chat::membership::roster::Roster;
use crate::chat::repair::Repair;
use crate::chat::shared::Shared;
use crate::chat::wait::Wait;

/// The parts of a conversation that receiving works on.
pub struct Receiver<'a> {
    pub chat: ChatId,
    pub log: &'a mut Tracked<Log>,
    pub members: &'a mut MemberState,
    pub keys: &'a mut Keys,
    pub chains: &'a mut Chains,
    pub fetch: &'a mut Fetch,
    pub holds: &'a mut Holds,
    pub repair: &'a mut Repair,
    pub shared: &'a mut Shared,
    pub others: &'a mut dyn Others,
    pub alarm: &'a mut Alarm,
}

/// The device's other conversations, which hints lead to.
pub trait Others {
    fn look_at(&mut self, cx: &Ctx, chat: ChatId) -> Other<'_>;

    /// Whether any of them has something left to read.
    fn are_reading(&self) -> bool;

    /// Why each of them that holds back a new entry of `device` does so. This looks at all that are loaded.
    fn waits_of(&self, device: DeviceId) -> BTreeMap<ChatId, Wait>;
}

/// How far another conversation has come.
pub struct Other<'a> {
    pub log: &'a Log,
    pub roster: &'a Roster,
    pub chains: &'a mut Chains,
    pub fetch: &'a Fetch,
    pub holds: &'a Holds,
}
