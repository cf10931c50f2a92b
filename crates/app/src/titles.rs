//! Titles that two groups share, or that have passed from one to another.

use std::collections::{BTreeMap, BTreeSet};

use lanternpost_client::{ChatCommand, ChatId, ChatInfo, Command, Error, GroupEvent, Reply};
use lanternpost_crypto::Hash;

use crate::App;
use crate::device::{ask, ask_chat};
use crate::index::Row;
use crate::names::{KnownPeople, Welcome, unread_namesakes};
use crate::note::{Setting, Title};
use crate::unicode::fold;

impl App {
    /// Notes that `title` leads to `chat`. Unless the device `has_all` groups, it must have led there
    /// before, since another device may have taken up a namesake and been unable to tell this one.
    pub(crate) async fn pin_title(
        &self,
        title: &str,
        chat: ChatId,
        has_all: bool,
    ) -> Result<(), Error> {
        let hash = Hash::of("lanternpost used title", &[fold(title).as_bytes()]);
        let key = [&b"titled/"[..], &hash.0].concat();
        let (mut row, pinned) = Row::read::<Option<ChatId>>(&self.device, &key).await?;
        if pinned == Some(chat) {
            return Ok(());
        }
        // An account in its first epoch has never had another device.
        let is_alone =
            || ask!(self.device, Command::LocalStatus, Reply::Status(it) => it.epoch == 0);
        if !has_all && !is_alone().await? {
            return Err(Error::Unavailable(format!(
                "part of the cluster does not answer, and may have another group named {title:?}; try again, or use the id of the one that this device knows: {chat}"
            )));
        }
        row.replace(&self.device, &Some(chat), Vec::new()).await.map(drop)
    }

    /// Refuses a title that others' renaming has taken from another of the user's groups to `found`.
    pub(crate) async fn check_not_passed_on(&self, found: &ChatInfo) -> Result<(), Error> {
        let (settings, all) = (self.settings().await?, self.chat_infos().await?);
        let (known_people, title) =
            (KnownPeople::new(self.me().await?.account, &settings, &all), fold(&found.title));
        let told = BTreeSet::from_iter(settings.titled(Title::of(&found.title)));
        let had_it = |other: &&ChatInfo| {
            let present = (!found.former_titles.is_empty()).then_some(&other.title);
            other.chat != found.chat
                && (other.former_titles.iter().chain(present).any(|it| fold(it) == title)
                    || told.contains(&other.chat) && fold(&other.title) != title)
                && known_people.welcome_by_host(other) >= Welcome::Known
        };
        match all.iter().find(had_it) {
            Some(other) if !self.has_named(found).await? => Err(Error::Invalid(format!(
                "the name {:?} has passed from the group {} to {}; use the id of the one that you mean",
                found.title, other.chat, found.chat
            ))),
            _ => Ok(()),
        }
    }

    /// Whether this account gave a group its present title.
    pub(crate) async fn has_named(&self, group: &ChatInfo) -> Result<bool, Error> {
        let log =
            ask_chat!(self.device, ChatCommand::GroupLog(group.chat.into()) => GroupLog).await?;
        Ok(GroupEvent::last_to_name(&log) == Some(self.me().await?.account))
    }

    /// Only a group's own shard knows its title, and the account's other devices must not take its
    /// namesake for the only one while that is down.
    pub(crate) async fn tell_namesakes(&self, all: &[ChatInfo]) -> Result<(), Error> {
        let settings = self.settings().await?;
        let known_people = KnownPeople::new(self.me().await?.account, &settings, all);
        let mut titles = BTreeMap::<Title, BTreeSet<ChatId>>::new();
        for info in all.iter().filter(|it| it.group && !it.left && !it.title.is_empty()) {
            if known_people.welcome_by_host(info) >= Welcome::Known {
                for title in info.former_titles.iter().chain([&info.title]) {
                    titles.entry(Title::of(title)).or_default().insert(info.chat);
                }
            }
        }
        titles.retain(|_, chats| chats.len() > 1);
        let pairs =
            titles.iter().flat_map(|(title, chats)| chats.iter().map(|chat| (*title, *chat)));
        let news = Vec::from_iter(
            pairs.filter(|(title, chat)| settings.titled(*title).all(|it| it != *chat)),
        );
        if !news.is_empty() {
            self.check_settings_in_reach().await?;
        }
        let stores =
            news.into_iter().map(|(title, chat)| self.store(Setting::Namesake { title, chat }));
        futures_util::future::try_join_all(stores).await.map(drop)
    }

    /// Refuses a title that, by another device's word, also belongs to a group that this one lacks.
    pub(crate) async fn check_namesakes(&self, title: &str) -> Result<(), Error> {
        let mut told = BTreeSet::from_iter(self.settings().await?.titled(Title::of(title)));
        let (all, folded) = (self.chat_infos().await?, fold(title));
        // A program on the library alone has no settings, and leaves notes of its own.
        for info in all.iter().filter(|it| it.group && fold(&it.title) == folded) {
            told.extend(
                ask_chat!(self.device, ChatCommand::Namesakes(info.chat) => Namesakes).await?,
            );
        }
        // One that this device knows only under other titles has been renamed since.
        let has_had_it =
            |it: &ChatInfo| it.former_titles.iter().chain([&it.title]).any(|it| fold(it) == folded);
        for info in all.iter().filter(|it| told.contains(&it.chat) && !has_had_it(it)) {
            let confirm = Command::Chat(ChatCommand::ConfirmTitle(info.chat));
            if !info.title.is_empty() && self.device.call(confirm).await.is_err() {
                return Err(unread_namesakes(title, Vec::from_iter(told.clone())));
            }
        }
        if told.iter().all(|chat| all.iter().any(|it| it.chat == *chat && !it.title.is_empty())) {
            return Ok(());
        }
        // A device that has heard from every shard lacks only groups that are lost or muted.
        if self.device.call(Command::Sync).await.is_ok() {
            return Ok(());
        }
        Err(unread_namesakes(title, Vec::from_iter(told)))
    }
}
