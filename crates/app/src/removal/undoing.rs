//! Taking back the settings that a stolen device has made.
//!
//! They look like its owner's, which must outlast a removal. So she says when the theft was.

use std::collections::{BTreeMap, BTreeSet};

use lanternpost_client::{ChatCommand, ChatId, Error, Message};
use lanternpost_identity::DeviceId;

use super::thefts::Stolen;
use crate::device::ask_chat;
use crate::index::{BATCH, Settings, settings_in};
use crate::note::{Flag, Note, Setting, Version};
use crate::{App, Event, Out};

const MAX_NAMED: usize = 5;

impl App {
    /// Puts back what `removed` have changed since their theft, unless it has been changed again.
    pub(super) async fn undo_settings(&self, removed: &[DeviceId], out: &Out) -> Result<(), Error> {
        let stolen = self.end_thefts(removed).await?;
        if !self.current_settings(out).await?.1 {
            return Err(self.why_settings_lag().await?);
        }
        let (now, replay) = (self.settings().await?, self.replay(stolen, removed).await?);
        let (profile, others): (Vec<_>, _) = differences(&now, &replay.owners)
            .into_iter()
            .partition(|it| matches!(it, Setting::DisplayName(_) | Setting::Picture(_)));
        if replay.has_doubts() {
            let message = "a restore of the cluster lost which device made some settings of those hours, so they are undone too; check your blocks, contacts, mutes and profile".into();
            out.emit(Event::Warning { message }).await?;
        }
        for setting in others {
            self.store(setting).await?;
        }
        self.tell_stances().await?;
        self.tell_mutes().await?;
        match profile.is_empty() {
            true => self.send_profile().await,
            false => self.change_profile(profile).await,
        }
    }

    /// A warning of the mutes in force that `removed` have set.
    pub(super) async fn name_mutes(&self, removed: &[DeviceId]) -> Result<Option<String>, Error> {
        if self.settings().await?.flagged(Flag::Muted).next().is_none() {
            return Ok(None);
        }
        let unmuted = |setting| match setting {
            Setting::Flag { flag: Flag::Muted, chat, is_on: false } => Some(chat.to_string()),
            _ => None,
        };
        let stolen = removed.iter().map(|it| (*it, 0)).collect();
        let (now, replay) = (self.settings().await?, self.replay(stolen, removed).await?);
        let undoing = differences(&now, &replay.with_doubtful());
        let chats = Vec::from_iter(undoing.into_iter().filter_map(unmuted));
        Ok((!chats.is_empty()).then(|| {
            format!(
                "a removed device muted {} of your chats, such as {}; if a thief did that, unmute them, or run `device remove {} --undo-hours N`",
                chats.len(),
                chats[..chats.len().min(MAX_NAMED)].join(", "),
                Vec::from_iter(removed.iter().map(|it| format!("{it:.8}"))).join(" ")
            )
        }))
    }

    async fn replay(&self, stolen: Stolen, removed: &[DeviceId]) -> Result<Replay, Error> {
        let me = self.me().await?.account;
        let (own, mut replay) = (ChatId::direct(&me, &me), Replay::new(stolen, removed));
        let (mut after, mut has_more) = (0, true);
        while has_more {
            let read = ChatCommand::Recorded { after, limit: BATCH, only: Some(own) };
            let batch = ask_chat!(self.device, read => Recorded).await?;
            for (_, it) in batch.iter().filter(|(_, it)| (it.account, it.chat) == (me, own)) {
                replay.read(it);
            }
            replay.owners.trim();
            (after, has_more) = (batch.last().map_or(after, |it| it.0), batch.len() == BATCH);
        }
        Ok(replay)
    }
}

/// The account's settings, read again as if each stolen device had been silent since its theft.
#[derive(Default)]
pub(super) struct Replay {
    stolen: Stolen,
    /// When the first of the devices that are being removed was stolen.
    since_ms: u64,
    /// Those that are surely the owner's.
    pub owners: Settings,
    /// Those of the thefts' time that were given back after a restore, which names no author.
    given_back: Vec<((Version, u64), Setting)>,
    /// The versions of that time whose first messages this device has.
    originals: BTreeSet<Version>,
}

impl Replay {
    pub fn new(stolen: Stolen, removed: &[DeviceId]) -> Self {
        let since_ms = *removed.iter().filter_map(|it| stolen.get(it)).min().unwrap_or(&u64::MAX);
        Self { stolen, since_ms, ..Self::default() }
    }

    pub fn read(&mut self, message: &Message) {
        let is_thiefs = self.stolen.get(&message.device).is_some_and(|it| message.at_ms >= *it);
        let is_copy = matches!(Note::parse(&message.content), Some(Note::Kept(_)));
        for (version, setting) in settings_in(message) {
            let is_recent = version.date_ms().is_some_and(|it| it >= self.since_ms);
            if is_recent && !is_copy {
                self.originals.insert(version);
            }
            if is_recent && is_copy {
                self.given_back.push(((version, message.at_ms), setting));
            } else if !is_thiefs {
                self.owners.apply((version, message.at_ms), setting);
            }
        }
    }

    /// The owner's settings, and those whose author is unknown.
    fn with_doubtful(&self) -> Settings {
        let mut all = self.owners.clone();
        let unknown = self.given_back.iter().filter(|((it, _), _)| !self.originals.contains(it));
        unknown.for_each(|(when, setting)| all.apply(*when, setting.clone()));
        all
    }

    pub fn has_doubts(&self) -> bool {
        !differences(&self.with_doubtful(), &self.owners).is_empty()
    }
}

fn differences(now: &Settings, wanted: &Settings) -> Vec<Setting> {
    let mut all = Vec::new();
    for (&account, person) in BTreeMap::from_iter(now.people.iter().chain(&wanted.people)) {
        let (name, standing) = (person.name.clone(), wanted.standing(&account));
        let is_renamed = now.people.get(&account).is_some_and(|it| it.name != name);
        if is_renamed || now.standing(&account) != standing {
            all.push(Setting::Person { account, name, standing });
        }
    }
    for flag in [Flag::Muted, Flag::Pinned, Flag::Archived, Flag::NoReceipts, Flag::NoTyping] {
        for chat in BTreeMap::from_iter(now.flagged(flag).chain(wanted.flagged(flag))).into_keys() {
            let (now_ms, wanted_ms) = (now.flagged_ms(flag, chat), wanted.flagged_ms(flag, chat));
            // Archiving anew would hide what has come since the first time.
            let is_on = wanted_ms.is_some() && (flag != Flag::Archived || wanted_ms == now_ms);
            all.extend((is_on != now_ms.is_some()).then_some(Setting::Flag { flag, chat, is_on }));
        }
    }
    let (name, picture) = (&wanted.display_name.1, &wanted.picture.1);
    all.extend((now.display_name.1 != *name).then(|| Setting::DisplayName(name.clone())));
    all.extend((now.picture.1 != *picture).then(|| Setting::Picture(picture.clone())));
    all
}
