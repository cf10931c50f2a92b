//! Telling the account's other devices that two groups have one title. Only a group's own shard
//! knows its title, and a device must not take the other group for the only one while that is down.

use std::collections::BTreeMap;

use lanternpost_client::{ChatId, ChatInfo, Error};

use crate::App;
use crate::names::{Circle, Welcome};
use crate::note::{Setting, Title};

impl App {
    pub(crate) async fn tell_namesakes(&self, all: &[ChatInfo]) -> Result<(), Error> {
        let settings = self.settings().await?;
        let circle = Circle::new(self.me().await?.account, &settings, all);
        let mut titles = BTreeMap::<Title, Vec<ChatId>>::new();
        for info in all.iter().filter(|it| it.group && !it.left && !it.title.is_empty()) {
            if circle.welcome_by_host(info) >= Welcome::Known {
                titles.entry(Title::of(&info.title)).or_default().push(info.chat);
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
        let told = Vec::from_iter(self.settings().await?.titled(Title::of(title)));
        let all = if told.is_empty() { Vec::new() } else { self.chat_infos().await? };
        if told.iter().all(|chat| all.iter().any(|it| it.chat == *chat && !it.title.is_empty())) {
            return Ok(());
        }
        // A device that has heard from every shard lacks only groups that are lost or muted.
        if self.device.call(lanternpost_client::Command::Sync).await.is_ok() {
            return Ok(());
        }
        Err(unread_namesakes(title, told))
    }
}

pub(crate) fn unread_namesakes(title: &str, chats: Vec<ChatId>) -> Error {
    let ids = Vec::from_iter(chats.iter().map(ChatId::to_string)).join(", ");
    Error::Unavailable(format!(
        "several groups are named {title:?}, and this device has not read them all yet; try again, or use one of their ids: {ids}"
    ))
}
