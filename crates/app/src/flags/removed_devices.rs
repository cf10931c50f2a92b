//! Ending the mutes that a device set shortly before its removal, since a thief may have set them.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use lanternpost_client::{ChangeInfo, ChatCommand, ChatId, Command, Error, Reply, Signer};
use lanternpost_identity::DeviceId;
use lanternpost_wire::limits::REMOVAL_WAIT_MS;

use crate::App;
use crate::device::{ask, ask_chat};
use crate::index::{BATCH, Row, settings_in};
use crate::note::{Flag, Kept, Note, Setting, Version};
use crate::restore::in_parts;

const ROW: &[u8] = b"mute origins";

/// Each conversation's latest mute, with the date and the device of the first message that has it.
type Origins = BTreeMap<ChatId, (Version, Reverse<(u64, DeviceId)>)>;

impl App {
    /// Each unmuting takes the very next version, so a device that is late with it undoes no later mute.
    pub(super) async fn end_removed_devices_mutes(&self) -> Result<(), Error> {
        let settings = self.settings().await?;
        let muted = Vec::from_iter(settings.flagged(Flag::Muted).filter(|(_, (_, is_on))| *is_on));
        if muted.is_empty() {
            return Ok(());
        }
        let removals = self.removal_dates().await?;
        if removals.is_empty() {
            return Ok(());
        }
        let origins = self.mute_origins().await?;
        let ended = Vec::from_iter(muted.into_iter().filter_map(|(chat, (version, _))| {
            let (_, Reverse((at_ms, by))) = origins.get(&chat).filter(|it| it.0 == version)?;
            let is_recent = removals.get(by)?.saturating_sub(*at_ms) < REMOVAL_WAIT_MS;
            let setting = Setting::Flag { flag: Flag::Muted, chat, is_on: false };
            is_recent.then(|| Kept::Versioned { version: Version(version.0 + 1), setting })
        }));
        if !ended.is_empty() {
            self.check_settings_in_reach().await?;
            for part in in_parts(ended) {
                self.note_to_self(Note::Kept(part)).await?;
            }
        }
        Ok(())
    }

    /// A recovery removes every device, and is to bring all their settings back, so it is left out.
    async fn removal_dates(&self) -> Result<BTreeMap<DeviceId, u64>, Error> {
        let mut dates = BTreeMap::new();
        for notice in ask!(self.device, Command::Notices, Reply::Notices(all) => all).await? {
            if let (ChangeInfo::Remove(devices), Some(at_ms)) = (notice.change, notice.at_ms)
                && !notice.approved_by.contains(&Signer::Recovery)
            {
                dates.extend(devices.into_iter().map(|device| (device, at_ms)));
            }
        }
        Ok(dates)
    }

    async fn mute_origins(&self) -> Result<Origins, Error> {
        let me = self.me().await?.account;
        let (mut row, (saved, mut origins)) =
            Row::read::<(u64, Origins)>(&self.device, ROW).await?;
        let (mut after, only) = (saved, Some(ChatId::direct(&me, &me)));
        loop {
            let read = ChatCommand::Recorded { after, limit: BATCH, only };
            let batch = ask_chat!(self.device, read => Recorded).await?;
            for (cursor, message) in &batch {
                after = *cursor;
                for (version, setting) in settings_in(message) {
                    if let Setting::Flag { flag: Flag::Muted, chat, is_on: true } = setting {
                        let new = (version, Reverse((message.at_ms, message.device)));
                        origins.entry(chat).and_modify(|it| *it = new.max(*it)).or_insert(new);
                    }
                }
            }
            if batch.len() < BATCH {
                break;
            }
        }
        // A thief's flood might not fit the row, which only saves reading again.
        if after - saved >= BATCH as u64 && origins.len() <= lanternpost_wire::MAX_MUTED_CHATS {
            row.replace(&self.device, &(after, &origins), Vec::new()).await?;
        }
        Ok(origins)
    }
}
