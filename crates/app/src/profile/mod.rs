//! Display names and pictures. An account's own are settings, and others' come as messages.

mod sending;

use base64::prelude::{BASE64_STANDARD as BASE64, Engine};
use lanternpost_client::{ChatCommand, ChatId, remove_location};

use crate::device::ask_chat;
use crate::held::despite_held;
use crate::index::Index;
use crate::names::plain;
#[cfg(not(target_family = "wasm"))]
use crate::native::picture;
use crate::note::{Note, Picture, ProfileNote, Setting};
use crate::{
    App, ContactStatus, Error, Line, NewProfile, Out, Outcome, Profile, ProfileCommand,
    display_name, invalid,
};

impl App {
    pub(crate) async fn manage_profiles(
        &self,
        command: ProfileCommand,
        out: &Out,
    ) -> Result<Outcome, Error> {
        let line = match command {
            ProfileCommand::Set(new) => {
                let settings = settings_of(new).await?;
                let has_synced = match despite_held(self.catch_up(out).await) {
                    Err(Error::NotCurrent) if self.are_settings_soon_current().await => false,
                    synced => synced.map(|()| true)?,
                };
                self.change_profile(settings).await?;
                if !has_synced {
                    // The next sync may find more conversations that are to be told.
                    self.owe_profile().await?;
                }
                Line::Profile(self.profile(&self.index().await?, None).await?)
            }
            ProfileCommand::List => {
                let all = self.profiles(&self.current_index(out).await?).await?.into_iter();
                let set = all.filter(|it| it.display_name.is_some() || it.picture.is_some());
                return out.finish(set.map(Line::Profile)).await;
            }
            #[cfg(not(target_family = "wasm"))]
            ProfileCommand::Show { name, picture_to: Some(path) } => {
                let index = self.current_index(out).await?;
                let profile = self.profile(&index, name).await?;
                picture::write(&path, &self.picture(&index, &profile).await?)?;
                Line::Profile(profile)
            }
            ProfileCommand::Show { name, .. } => {
                Line::Profile(self.profile(&self.current_index(out).await?, name).await?)
            }
            ProfileCommand::Picture { name } => {
                let index = self.index().await?;
                let picture =
                    self.picture(&index, &self.profile(&index, Some(name)).await?).await?;
                Line::Picture { jpeg: BASE64.encode(picture.0) }
            }
        };
        out.finish([line]).await
    }

    async fn are_settings_soon_current(&self) -> bool {
        let hurried = self.device.with_timeout(self.device.timeout() / 10);
        self.read_settings_by(&hurried).await.is_ok_and(|read| read.is_current)
    }

    /// This account's comes first. A stranger's has no picture until the user has written to them.
    async fn profiles(&self, index: &Index) -> Result<Vec<Profile>, Error> {
        let (me, settings, known) = (self.me().await?, index.settings(), index.profiles());
        let is_known = |account| match settings.standing(account) {
            ContactStatus::Stranger => {
                known.written.contains_key(&ChatId::direct(&me.account, account))
            }
            standing => standing != ContactStatus::Blocked,
        };
        let others = known
            .received
            .iter()
            .map(|(account, it)| (*account, &it.name, it.picture.1.filter(|_| is_known(account))));
        let all = [(me.account, &me.name, settings.picture.1.id())].into_iter().chain(others);
        Ok(Vec::from_iter(all.map(|(account, name, picture)| Profile {
            name: index.name_of(account, name),
            account,
            display_name: index.display_name(&account),
            picture,
        })))
    }

    /// That of the account with this name, or else this account's.
    async fn profile(&self, index: &Index, name: Option<String>) -> Result<Profile, Error> {
        let name = plain(name.as_ref().unwrap_or(&self.me().await?.name));
        let mut all = self.profiles(index).await?;
        all.retain(|it| it.name == name);
        if all.len() == 1 {
            return Ok(all.remove(0));
        }
        let account = self.look_up(&name, index).await?.account;
        let blank = Profile { name, account, display_name: None, picture: None };
        Ok(all.into_iter().find(|it| it.account == account).unwrap_or(blank))
    }

    async fn picture(&self, index: &Index, of: &Profile) -> Result<Picture, Error> {
        let received = index.profiles().received.get(&of.account).map(|it| it.picture);
        let none = || {
            Error::NotFound(match received {
                Some((_, Some(_))) if of.picture.is_none() => {
                    format!("the picture of @{} is hidden until they are a contact", of.name)
                }
                _ => format!("there is no picture of @{}", of.name),
            })
        };
        of.picture.ok_or_else(none)?;
        let Some(((_, chat, seq), _)) = received else {
            return Ok(index.settings().picture.1.clone());
        };
        let read = ChatCommand::History { chat: chat.into(), after: seq - 1, limit: 1 };
        let message = ask_chat!(self.device, read => Messages).await?.pop();
        match message.and_then(|it| Note::parse(&it.content)) {
            Some(Note::Profile(ProfileNote { picture: Some(it), .. })) if it.id() == of.picture => {
                Ok(it)
            }
            _ => Err(none()),
        }
    }
}

async fn settings_of(new: NewProfile) -> Result<Vec<Setting>, Error> {
    let name = new.name.as_deref().map(display_name::tidy).transpose()?.map(Setting::DisplayName);
    let picture =
        match new {
            #[cfg(not(target_family = "wasm"))]
            NewProfile { picture: Some(path), .. } => Some(picture::read(path).await?),
            NewProfile { jpeg: Some(text), .. } => {
                let mut jpeg = BASE64.decode(text).unwrap_or_default();
                remove_location(&mut jpeg)?;
                let picture = Some(Picture(jpeg.into())).filter(|it| it.id().is_some());
                Some(picture.ok_or_else(|| {
                    invalid("a picture is a JPEG image of up to 8 KiB, in base64")
                })?)
            }
            _ => new.no_picture.then(Picture::default),
        };
    Ok(name.into_iter().chain(picture.map(Setting::Picture)).collect())
}
