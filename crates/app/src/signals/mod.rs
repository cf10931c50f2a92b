//! Receipts and typing: who may be told, and the account's two switches for them.

mod receipts;
mod showing;

use std::time::Duration;

use lanternpost_client::{ChatCommand, ChatId, ChatInfo, Command, Error};

use crate::device::ask_chat;
use crate::held::despite_held;
use crate::index::Settings;
use crate::names::{KnownPeople, Purpose, Welcome};
use crate::note::{Flag, Setting};
use crate::{App, Line, Out, Outcome, Progress, Switch};

/// Word of typing that can't go within this time is no longer worth sending.
const TYPING_PATIENCE: Duration = Duration::from_secs(3);

impl App {
    pub(crate) async fn privacy(
        &self,
        receipts: Option<Switch>,
        typing: Option<Switch>,
        out: &Out,
    ) -> Result<Outcome, Error> {
        // A whole sync would send the receipts that the user may be about to forbid.
        let (deadline, mut app) = (self.deadline(), self.clone());
        if self.syncs
            && let read = self.read_settings().await?
            && !read.is_current
        {
            if !read.is_held {
                app = self.until(deadline);
            }
            let message = "using only what this device holds".into();
            out.emit(crate::Event::Warning { message }).await?;
        }
        let chat = self.own_chat_id().await?;
        for (flag, wanted) in [(Flag::NoReceipts, receipts), (Flag::NoTyping, typing)] {
            if let Some(wanted) = wanted {
                app.store(Setting::Flag { flag, chat, is_on: wanted == Switch::Off }).await?;
            }
        }
        let (receipts, typing) =
            (self.switch(Flag::NoReceipts).await?, self.switch(Flag::NoTyping).await?);
        out.finish([Line::Privacy { receipts, typing }]).await
    }

    pub(crate) async fn tell_typing(
        &self,
        chat: &str,
        is_typing: bool,
        out: &Out,
    ) -> Result<Outcome, Error> {
        if self.syncs {
            despite_held(self.catch_up(out).await)?;
        }
        let ChatInfo { chat, left: false, .. } = self.find_chat(chat, Purpose::Read).await? else {
            return Err(Error::Refused("you are no longer in that group".into()));
        };
        let app = self.within(TYPING_PATIENCE);
        app.check_settings_known().await?;
        // An end goes only after a beginning that is still shown.
        if (!is_typing || self.switch(Flag::NoTyping).await? == Switch::On)
            && self.welcomes_signals(chat).await? >= Welcome::Known
        {
            let shed =
                ask_chat!(app.device, ChatCommand::SendTyping { chat, is_typing } => Shed).await?;
            if !shed.is_empty() {
                return Err(Error::Unreachable);
            }
        }
        out.finish([Line::Change { status: Progress::Done, proposal: None }]).await
    }

    fn within(&self, limit: Duration) -> Self {
        Self { device: self.device.with_timeout(limit.min(self.device.timeout())), ..self.clone() }
    }

    async fn own_chat_id(&self) -> Result<ChatId, Error> {
        let me = self.me().await?.account;
        Ok(ChatId::direct(&me, &me))
    }

    async fn switch(&self, off: Flag) -> Result<Switch, Error> {
        let chat = self.own_chat_id().await?;
        Ok(self.settings().await?.flagged_ms(off, chat).map_or(Switch::On, |_| Switch::Off))
    }

    /// A device that is new, or has been away, must not speak before it has heard of a switch or a block.
    async fn check_settings_known(&self) -> Result<(), Error> {
        let read =
            ask_chat!(self.device, ChatCommand::ReadOwnChat { anew: false } => OwnChat).await?;
        self.settings_with(&read.early).await?;
        self.keep_from_blocked(&*self.settings().await?).await?;
        read.is_current.then_some(()).ok_or(Error::NotCurrent)
    }

    /// Tells the device who is to get no signal or picture.
    pub(crate) async fn keep_from_blocked(&self, settings: &Settings) -> Result<(), Error> {
        let blocked = settings.people.keys().copied().filter(|it| settings.blocks(it)).collect();
        self.device.call(Command::Chat(ChatCommand::KeepSignalsFrom(blocked))).await.map(drop)
    }

    /// Every member of a group has its key, so one who is blocked silences it all.
    async fn welcomes_signals(&self, chat: ChatId) -> Result<Welcome, Error> {
        let info = |chat: ChatId| ask_chat!(self.device, ChatCommand::Info(chat.into()) => Info);
        let (me, settings) = (self.me().await?.account, self.settings().await?);
        let here = match info(chat).await {
            Ok(it) if !it.members.iter().any(|it| settings.blocks(&it.account)) => it,
            Ok(_) | Err(Error::NotFound(_)) => return Ok(Welcome::Blocked),
            Err(error) => return Err(error),
        };
        let with_host = match here.added_by {
            Some(host) => info(ChatId::direct(&me, &host)).await.ok(),
            None => None,
        };
        Ok(KnownPeople::new(me, &settings, with_host.as_slice()).welcome_by_host(&here))
    }
}
