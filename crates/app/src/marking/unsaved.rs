//! Read marks that the cluster does not have yet. They are in the vault, and count on this device.

use std::collections::BTreeMap;

use lanternpost_client::{ChatId, Error};

use super::covering::Stretches;
use crate::device::Device;
use crate::index::{ReadMarks, Row, Seen};
use crate::note::Setting;

const SEEN: &[u8] = b"vault/seen1";
const STRETCHES: &[u8] = b"vault/stretches1";

pub(crate) struct UnsavedMarks {
    seen: BTreeMap<ChatId, Seen>,
    stretches: BTreeMap<ChatId, Stretches>,
}

impl UnsavedMarks {
    /// Read these before the settings, since a mark passes from here to there.
    pub(crate) async fn load(device: &Device) -> Result<Self, Error> {
        let (seen, stretches) =
            tokio::try_join!(Row::read(device, SEEN), Row::read(device, STRETCHES))?;
        Ok(Self { seen: seen.1, stretches: stretches.1 })
    }

    /// The saved marks of `chat`, with these.
    pub(crate) fn added_to(&self, saved: ReadMarks, chat: ChatId) -> ReadMarks {
        let stretches = self.stretches.get(&chat).into_iter().flatten();
        stretches.fold(saved.and(self.seen.get(&chat)), |all, (&(device, after), &up_to)| {
            all.and_stretch(device, after + 1..=up_to)
        })
    }

    pub(super) fn is_empty(&self) -> bool {
        self.seen.is_empty() && self.stretches.is_empty()
    }

    /// The settings that would save them.
    pub(super) fn settings(&self) -> impl Iterator<Item = Setting> {
        let seen = self.seen.iter().map(|(&chat, seen)| Setting::Seen { chat, seen: seen.clone() });
        seen.chain(self.stretches.iter().flat_map(|(&chat, all)| {
            all.iter().map(move |(&(device, after), &up_to)| Setting::SeenSince {
                chat,
                device,
                after,
                up_to,
            })
        }))
    }

    pub(super) async fn keep(
        device: &Device,
        chat: ChatId,
        seen: Option<Seen>,
        stretches: Stretches,
    ) -> Result<(), Error> {
        if let Some(seen) = seen {
            let join = |all: &mut BTreeMap<ChatId, Seen>| {
                all.entry(chat).or_default().join(&seen);
                Ok(())
            };
            Row::update(device, SEEN, join).await?;
        }
        let extend = |all: &mut BTreeMap<ChatId, Stretches>| {
            for (&start, &up_to) in &stretches {
                let end = all.entry(chat).or_default().entry(start).or_default();
                *end = up_to.max(*end);
            }
            Ok(())
        };
        if stretches.is_empty() { Ok(()) } else { Row::update(device, STRETCHES, extend).await }
    }

    /// Drops the marks that these settings have saved, unless they have grown since.
    pub(super) async fn forget(device: &Device, saved: &[Setting]) -> Result<(), Error> {
        let drop_seen = |all: &mut BTreeMap<ChatId, Seen>| {
            for setting in saved {
                if let Setting::Seen { chat, seen } = setting {
                    all.retain(|of, it| (of, &*it) != (chat, seen));
                }
            }
            Ok(())
        };
        let drop_stretches = |all: &mut BTreeMap<ChatId, Stretches>| {
            for setting in saved {
                if let &Setting::SeenSince { chat, device, after, up_to } = setting
                    && let Some(of_chat) = all.get_mut(&chat)
                {
                    of_chat.retain(|start, end| (*start, *end) != ((device, after), up_to));
                }
            }
            all.retain(|_, of_chat| !of_chat.is_empty());
            Ok(())
        };
        Row::update(device, SEEN, drop_seen).await?;
        Row::update(device, STRETCHES, drop_stretches).await
    }
}
