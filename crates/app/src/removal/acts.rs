//! What a device has lately done to the account's settings and groups, and reversing the latter.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use lanternpost_client::{
    ChatCommand, ChatId, ChatInfo, Command as Ask, Error, GroupAct, GroupEvent, GroupUndoing,
};
use lanternpost_identity::DeviceId;

use super::approved::Approved;
use super::reversal::Reversal;
use crate::device::ask_chat;
use crate::index::{Statement, Thefts, replay};
use crate::note::{Flag, Setting, Subject};
use crate::{Act, App, ContactStatus, Event, Out};

/// The most acts that are listed of one device. Those that still stand in groups come first.
const MAX_LISTED: usize = 200;
const UPHELD: &str = "a later change by an admin has the same effect";
const OWN_PLACE: &str = "only an admin of the group can give you your place back";

/// The groups that an undoing has gone through, each with why it is not as it was, if it is not.
pub(super) type Mended = BTreeMap<ChatId, Option<String>>;

pub(super) struct Acts<'a> {
    pub app: &'a App,
    /// Each device, with the time from which its acts are meant.
    pub stolen: Vec<(DeviceId, u64)>,
    /// Whether the owner has said that they were stolen then.
    pub are_reported: bool,
}

impl Acts<'_> {
    /// Reverses all `thefts` in the groups that these devices have changed. One thief's removal of
    /// another's accomplice is then not taken back. Unless `are_all` is known, it only removes
    /// accomplices. It fails only if another try may do better.
    pub(super) async fn reverse_in_groups(
        &self,
        thefts: &Thefts,
        are_all: bool,
    ) -> Result<Mended, Error> {
        let (mut mended, mut failure) = (Mended::new(), Ok(()));
        let approved = Approved::in_or_out(self.app, &self.stolen, Ask::Links).await?;
        let reported =
            approved.iter().filter_map(|it| Some((it.device, thefts.since_ms(&it.device)?)));
        let stolen = Vec::from_iter(self.stolen.iter().copied().chain(reported));
        let suspects = Vec::from_iter(approved.iter().map(|it| (it.device, it.through.1)));
        for group in self.app.chat_infos().await?.iter().filter(|it| it.group) {
            if self.in_group(group.chat, stolen.clone()).await?.acts.is_empty() {
                continue;
            }
            let (app, thefts) = (self.app, thefts.all().collect());
            match (Reversal { app, group, thefts, suspects: &suspects }).run(are_all).await {
                Ok(obstacle) => _ = mended.insert(group.chat, obstacle),
                Err(error) => failure = Err(error),
            }
        }
        failure.map(|()| mended)
    }

    /// Emits one event for each device that has done anything, and for each that they approved and that is out.
    /// The groups that have been `mended` are rid of earlier thefts too, so those devices' acts there follow.
    pub(super) async fn list(
        &self,
        mended: Option<&Mended>,
        complete: bool,
        out: &Out,
    ) -> Result<(), Error> {
        let (chats, me) = (self.app.chat_infos().await?, self.app.me().await?.account);
        let named = self.stolen.iter().map(|it| (*it, None, self.are_reported));
        let (approved, settings) =
            (Approved::by(self.app, &self.stolen, Ask::Links).await?, self.app.settings().await?);
        let approved = approved.into_iter().map(|it| {
            let is_reported =
                settings.thefts.since_ms(&it.device).is_some_and(|ms| ms <= it.through.1);
            ((it.device, it.through.1), Some(it.through.0), is_reported)
        });
        let meant = Vec::from_iter(named.chain(approved));
        let is_meant = |device| meant.iter().any(|it| it.0.0 == device);
        let earlier = settings.thefts.all().filter(|it| mended.is_some() && !is_meant(it.0));
        let all = Vec::from_iter(meant.iter().copied().chain(earlier.map(|it| (it, None, true))));
        for ((device, since_ms), through, is_reported) in all {
            let mut acts = match is_meant(device) {
                true => self.settings_of((device, since_ms), &chats).await?,
                false => Vec::new(),
            };
            let is_mended = |chat| mended.is_some_and(|all| all.contains_key(chat));
            for group in chats.iter().filter(|it| it.group) {
                if !is_meant(device) && !is_mended(&group.chat) {
                    continue;
                }
                let done = self.in_group(group.chat, vec![(device, since_ms)]).await?.acts;
                acts.extend(done.into_iter().map(|(event, stands)| {
                    let otherwise = match &event.act {
                        GroupAct::Left => OWN_PLACE,
                        GroupAct::Demoted(who) if who.account == me => OWN_PLACE,
                        _ => UPHELD,
                    };
                    Act {
                        at_ms: event.at_ms,
                        chat: Some(group.chat),
                        text: format!("in {}, {event}", title(group)),
                        is_of_group: true,
                        undone: !stands,
                        obstacle: mended.filter(|_| stands && is_reported).map(|all| {
                            let why = all.get(&group.chat).and_then(Option::as_deref);
                            why.unwrap_or(otherwise).into()
                        }),
                    }
                }));
            }
            acts.sort_by_key(|it| (it.undone, !it.is_of_group, Reverse(it.at_ms)));
            let more = acts.split_off(acts.len().min(MAX_LISTED)).len();
            acts.sort_by_key(|it| it.at_ms);
            if !acts.is_empty() || !complete && through.is_none() {
                out.emit(Event::Acts {
                    device,
                    through,
                    since_ms,
                    acts,
                    more,
                    complete,
                    is_reported,
                })
                .await?;
            }
        }
        Ok(())
    }

    async fn in_group(
        &self,
        chat: ChatId,
        stolen: Vec<(DeviceId, u64)>,
    ) -> Result<GroupUndoing, Error> {
        ask_chat!(self.app.device, ChatCommand::GroupUndoing { chat, stolen } => GroupUndoing).await
    }

    /// The device's last word on each subject, and one line for all its read marks.
    async fn settings_of(
        &self,
        (device, since_ms): (DeviceId, u64),
        chats: &[ChatInfo],
    ) -> Result<Vec<Act>, Error> {
        let mut latest = BTreeMap::<Subject, (u64, Statement)>::new();
        let note = |said: Statement| {
            if let Some(by) = said.author().filter(|by| by.device == device && by.at_ms >= since_ms)
                && latest.get(&said.setting.subject()).is_none_or(|it| it.1.version < said.version)
            {
                latest.insert(said.setting.subject(), (by.at_ms, said));
            }
        };
        replay(&self.app.device, self.app.me().await?.account, note).await?;
        let (settings, titles) =
            (self.app.settings().await?, chats.iter().map(|it| (it.chat, title(it))));
        let titles = BTreeMap::from_iter(titles);
        let act = |(at_ms, said): &(u64, Statement), (chat, text)| Act {
            at_ms: *at_ms,
            chat,
            text,
            is_of_group: false,
            undone: settings.thefts.void(said),
            obstacle: None,
        };
        let read = Vec::from_iter(latest.iter().filter(|it| matches!(it.0, Subject::Read(_))));
        let marks = read.iter().map(|it| it.1).max_by_key(|it| it.0);
        let marks =
            marks.map(|it| act(it, (None, format!("marked {} of your chats as read", read.len()))));
        let others =
            latest.values().filter_map(|it| Some(act(it, describe(&it.1.setting, &titles)?)));
        Ok(others.chain(marks).collect())
    }
}

fn title(chat: &ChatInfo) -> String {
    if chat.group { GroupEvent::quote(&chat.title) } else { chat.title.clone() }
}

/// `None` for what a device sets by itself.
fn describe(
    setting: &Setting,
    titles: &BTreeMap<ChatId, String>,
) -> Option<(Option<ChatId>, String)> {
    let about = |verb: &str, chat: &ChatId| {
        let title = titles.get(chat).cloned().unwrap_or_else(|| chat.to_string());
        Some((Some(*chat), format!("{verb} {title}")))
    };
    let text = match setting {
        Setting::Accept(chat) => return about("accepted", chat),
        Setting::Flag { flag, chat, is_on } => match (flag, is_on) {
            (Flag::Muted, true) => return about("muted", chat),
            (Flag::Muted, false) => return about("unmuted", chat),
            (Flag::Pinned, true) => return about("pinned", chat),
            (Flag::Pinned, false) => return about("unpinned", chat),
            (Flag::Archived, true) => return about("archived", chat),
            (Flag::Archived, false) => return about("unarchived", chat),
            (Flag::NoReceipts, true) => "turned receipts off".into(),
            (Flag::NoReceipts, false) => "turned receipts on".into(),
            (Flag::NoTyping, true) => "turned typing off".into(),
            (Flag::NoTyping, false) => "turned typing on".into(),
        },
        Setting::Person { name, standing, .. } => match standing {
            ContactStatus::Blocked => format!("blocked @{name}"),
            ContactStatus::Verified => format!("verified @{name}"),
            ContactStatus::Contact => format!("made @{name} a contact"),
            ContactStatus::Stranger => format!("unblocked @{name}, or removed that contact"),
        },
        Setting::DisplayName(name) => {
            format!("set your display name to {}", GroupEvent::quote(name))
        }
        Setting::Picture(_) => "changed your picture".into(),
        Setting::Theft { device, since_ms: Some(_) } => {
            format!("reported device {device:.8} as stolen, to undo its settings")
        }
        _ => return None,
    };
    Some((None, text))
}
