//! Sending the account's profile to the conversations that it has written in.
//!
//! The device that changes it sends it to them all. After that, a device sends it where it has itself
//! just written, if the members or the profile differ from when that conversation was last told. That
//! is a part of syncing, so no send pays for it, and a new member sets off nothing from those who are
//! silent. The conversations themselves record what they have been told, for all the account's devices.

use std::collections::BTreeMap;
use std::time::Duration;

use futures_util::future::join_all;
use lanternpost_client::{ChatCommand, ChatId, ChatInfo};
use lanternpost_crypto::Hash;
use lanternpost_platform::sleep;
use lanternpost_wire::ERA_SHIFT;
use serde::{Deserialize, Serialize};

use crate::device::ask_chat;
use crate::index::{Index, Row, Settings, Written};
use crate::note::{Note, ProfileNote, Setting};
use crate::people::after_acting;
use crate::turn::Turn;
use crate::{App, Error};

const ROW: &[u8] = b"profile sending";
const LOCK: &str = "profile.lock";
const TURN_POLL: Duration = Duration::from_millis(50);
const AT_ONCE: usize = 64;
/// A larger group gets only the name. Its members change often, and are mostly strangers.
const MAX_PICTURED_MEMBERS: usize = 32;

#[derive(Default, Serialize, Deserialize)]
struct Sending {
    /// This device has changed the profile, and has yet to tell every conversation.
    is_owed: bool,
    /// The `seq` of this device's last message in each conversation, when that was last seen to.
    checked: BTreeMap<ChatId, u64>,
}

fn note_for(chat: &ChatInfo, settings: &Settings, restores: u64) -> ProfileNote {
    let members = Vec::from_iter(chat.members.iter().map(|it| &it.account.0[..]));
    let picture = Some(settings.picture.1.clone());
    // Every member has the key, so no one of them can be left out.
    let is_pictured = members.len() <= MAX_PICTURED_MEMBERS
        && !chat.members.iter().any(|it| settings.blocks(&it.account));
    ProfileNote {
        name: settings.display_name.1.clone(),
        picture: picture.filter(|it| it.0.is_empty() || is_pictured),
        readers: Hash::of(
            "lanternpost profile readers",
            &[&members.concat(), &restores.to_be_bytes()],
        ),
    }
}

impl App {
    pub(crate) async fn change_profile(&self, settings: Vec<Setting>) -> Result<(), Error> {
        let _alone = self.index.sending_profile.lock().await;
        loop {
            match self.in_turn(LOCK, self.store_and_send(settings.clone())).await? {
                Turn::Done(()) => return Ok(()),
                Turn::Taken | Turn::GivenUp => sleep(TURN_POLL).await,
            }
        }
    }

    /// To be called on a device that has caught up, which knows the latest profile.
    pub(crate) async fn send_profile(&self) -> Result<(), Error> {
        if self.settings().await?.has_profile()
            && let Ok(_alone) = self.index.sending_profile.try_lock()
        {
            self.in_turn(LOCK, self.send_where_due()).await?;
        }
        Ok(())
    }

    pub(super) async fn owe_profile(&self) -> Result<(), Error> {
        let (mut row, _) = Row::read::<Sending>(&self.device, ROW).await?;
        row.replace(&self.device, &Sending { is_owed: true, ..Sending::default() }, Vec::new())
            .await
            .map(drop)
    }

    async fn store_and_send(&self, settings: Vec<Setting>) -> Result<(), Error> {
        self.owe_profile().await?;
        for setting in settings {
            self.store(setting).await?;
        }
        self.send_where_due().await.map_err(after_acting)
    }

    async fn send_where_due(&self) -> Result<(), Error> {
        let (mut row, mut state) = Row::read::<Sending>(&self.device, ROW).await?;
        let (me, index) = (self.me().await?, self.index().await?);
        let is_new = |(chat, Written { last: (seq, device), .. }): &(&ChatId, &Written)| {
            state.is_owed || *device == me.device && state.checked.get(chat) != Some(seq)
        };
        let chats = Vec::from_iter(index.profiles().written.iter().filter(is_new));
        for part in chats.chunks(AT_ONCE) {
            self.keep_from_blocked(&*self.settings().await?).await?;
            let sends = part.iter().map(|(chat, it)| self.send_if_untold(&index, **chat, it));
            join_all(Vec::from_iter(sends)).await.into_iter().collect::<Result<(), _>>()?;
        }
        if !chats.is_empty() {
            state.is_owed = false;
            state.checked.extend(chats.iter().map(|(chat, it)| (**chat, it.last.0)));
            row.replace(&self.device, &state, Vec::new()).await?;
        }
        Ok(())
    }

    /// It fails only if another try may do better.
    async fn send_if_untold(
        &self,
        index: &Index,
        chat: ChatId,
        written: &Written,
    ) -> Result<(), Error> {
        let info = match ask_chat!(self.device, ChatCommand::Info(chat.into()) => Info).await {
            Err(Error::NotFound(_)) => return Ok(()),
            info => info?,
        };
        let restores = ask_chat!(self.device, ChatCommand::Era => Era).await? >> ERA_SHIFT;
        let (me, note) = (self.me().await?.account, note_for(&info, index.settings(), restores));
        let has_reader =
            info.members.iter().any(|it| it.account != me && !index.blocks(&it.account));
        // A blank one is news too, since a member may know the former from another conversation.
        let is_news = written.profile.is_none_or(|(_, told)| told != note.digest());
        if is_news
            && has_reader
            && !info.left
            && self.submit(chat.into(), Note::Profile(note).into()).await?.is_worth_repeating()
        {
            return Err(Error::Unconfirmed);
        }
        Ok(())
    }
}
