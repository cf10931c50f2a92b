//! Taking back the settings that a stolen device has made.
//!
//! They look like its owner's, which must outlast a removal. So she says when the theft was.

use std::collections::BTreeMap;
use std::time::{Duration, UNIX_EPOCH};

use lanternpost_client::{ChatCommand, ChatId, Error};
use lanternpost_identity::DeviceId;
use lanternpost_platform::system_time;

use crate::device::ask_chat;
use crate::index::{BATCH, Settings, settings_in};
use crate::note::{Flag, Setting};
use crate::{App, Out};

const MAX_NAMED: usize = 5;

impl App {
    /// Puts back what `removed` have changed in the last `hours`, unless it has been changed since.
    pub(super) async fn undo_settings(
        &self,
        removed: &[DeviceId],
        hours: u32,
        out: &Out,
    ) -> Result<(), Error> {
        let now = system_time().duration_since(UNIX_EPOCH).unwrap_or_default();
        let since = now.saturating_sub(Duration::from_secs(3_600) * hours);
        if !self.current_settings(out).await?.1 {
            return Err(self.why_settings_lag().await?);
        }
        for setting in self.undoing(removed, since.as_millis() as u64).await? {
            self.store(setting).await?;
        }
        self.tell_stances().await?;
        self.tell_mutes().await?;
        self.send_profile().await.map(drop)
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
        let chats = Vec::from_iter(self.undoing(removed, 0).await?.into_iter().filter_map(unmuted));
        Ok((!chats.is_empty()).then(|| {
            format!(
                "a removed device muted {} of your chats, such as {}; if a thief did that, run `device remove {} --undo-hours N`",
                chats.len(),
                chats[..chats.len().min(MAX_NAMED)].join(", "),
                Vec::from_iter(removed.iter().map(|it| format!("{it:.8}"))).join(" ")
            )
        }))
    }

    /// The settings that make all as it would be if `removed` had been silent from `since_ms` on.
    async fn undoing(&self, removed: &[DeviceId], since_ms: u64) -> Result<Vec<Setting>, Error> {
        let (me, now) = (self.me().await?.account, self.settings().await?);
        let (own, mut without) = (ChatId::direct(&me, &me), Settings::default());
        let (mut after, mut has_more) = (0, true);
        while has_more {
            let read = ChatCommand::Recorded { after, limit: BATCH, only: Some(own) };
            let batch = ask_chat!(self.device, read => Recorded).await?;
            for (_, it) in batch.iter().filter(|(_, it)| (it.account, it.chat) == (me, own)) {
                if it.at_ms < since_ms || !removed.contains(&it.device) {
                    let all = settings_in(it).into_iter();
                    all.for_each(|(version, setting)| without.apply((version, it.at_ms), setting));
                }
            }
            without.trim();
            (after, has_more) = (batch.last().map_or(after, |it| it.0), batch.len() == BATCH);
        }
        Ok(differences(&now, &without))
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
    for flag in [Flag::Muted, Flag::Pinned, Flag::Archived] {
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
