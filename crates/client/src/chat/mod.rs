//! Conversations. Only their interface exists so far: every command is refused.

pub(crate) mod api;
mod content;
mod handle;

use lanternpost_crypto::Secret;
use lanternpost_identity::AccountId;
use lanternpost_wire::{Answer, ChatId, MissingCut, Stored};

use crate::{ChatCommand, CommandId, Ctx, Error, Lost};

pub(crate) enum Tag {}

pub(crate) struct Chats;

impl Chats {
    pub(crate) fn open(_: &mut Ctx) -> Self {
        Self
    }
    pub(crate) fn on_command(&mut self, cx: &mut Ctx, id: CommandId, _: u64, _: ChatCommand) {
        cx.reply(id, Err(Error::refused("this build has no conversations")));
    }
    pub(crate) fn on_online(&mut self, _: &mut Ctx) {}
    pub(crate) fn on_offline(&mut self, _: &mut Ctx) {}
    pub(crate) fn on_answer(&mut self, _: &mut Ctx, _: Tag, _: Result<Answer, Lost>) {}
    pub(crate) fn on_push(&mut self, _: &mut Ctx, _: Stored) {}
    pub(crate) fn on_journal(&mut self, _: &mut Ctx, _: AccountId) {}
    pub(crate) fn on_name(&mut self, _: &mut Ctx, _: &str, _: Result<AccountId, Error>) {}
    pub(crate) fn write_cuts(&mut self, _: &mut Ctx, _: Vec<MissingCut>) {}
    pub(crate) fn set_history_boundary(&mut self, _: &mut Ctx, _: Option<Vec<(ChatId, u64)>>) {}
    pub(crate) fn has_boundary(&self) -> bool {
        true
    }
    pub(crate) fn refresh(&mut self, _: &mut Ctx) {}
    pub(crate) fn is_current(&self) -> bool {
        true
    }
    pub(crate) fn tick(&mut self, _: &mut Ctx) {}
    pub(crate) fn next_wake_ms(&self) -> Option<u64> {
        None
    }
    pub(crate) fn flush(&mut self, _: &mut Ctx) {}
    pub(crate) fn secrets(&mut self, _: &mut Ctx) -> Vec<Secret> {
        Vec::new()
    }
}
