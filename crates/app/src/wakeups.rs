//! Subscribing to wake-ups, and making notifications of them.

use base64::prelude::{BASE64_URL_SAFE_NO_PAD as BASE64, Engine};
use lanternpost_client::{ChatCommand, Command, Error, PreviewKeys, Reply, Secret, Subscription};
use serde::{Deserialize, Serialize};

use crate::device::{ask, ask_chat};
use crate::index::Row;
#[cfg(not(target_family = "wasm"))]
use crate::line::Notification;
use crate::names::{KnownPeople, Welcome};
#[cfg(not(target_family = "wasm"))]
use crate::native::push_keys;
use crate::note::Flag;
use crate::people::after_acting;
use crate::{App, Line, Out, Outcome, Progress, PushKeys, WakeupsCommand, invalid};

const KEPT: &[u8] = b"vault/subscription";
/// Once wake-ups have been turned off: the era in which the cluster was told, or [`UNTOLD`].
const ENDED: &[u8] = b"vault/unsubscribed";
const UNTOLD: u64 = u64::MAX;
/// Only the most recent conversations have previews.
const MAX_PREVIEWED_CHATS: usize = 200;

/// This device's subscription.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Kept {
    subscription: Subscription,
    /// Its private key, unless a browser or a UnifiedPush connector has that.
    secret: Option<Secret>,
    /// The era in which the cluster was told of it.
    era: u64,
}

impl PushKeys {
    fn subscription(&self, endpoint: String) -> Option<Subscription> {
        let decode = |text: &str| BASE64.decode(text.trim().trim_end_matches('=')).ok();
        let (p256dh, auth) = (decode(&self.p256dh)?.into(), decode(&self.auth)?.try_into().ok()?);
        Some(Subscription { endpoint, p256dh, auth })
    }
}

impl App {
    /// The keys for [`Notification::of`]. Requests have none, so that a stranger can't put words on the screen.
    pub async fn preview_keys(&self) -> Result<PreviewKeys, Error> {
        self.keys_for_wakeups(MAX_PREVIEWED_CHATS).await
    }

    /// Only those of the [preview keys](Self::preview_keys) that tell whom a muted group mentions.
    pub async fn mention_keys(&self) -> Result<PreviewKeys, Error> {
        self.keys_for_wakeups(0).await
    }

    async fn keys_for_wakeups(&self, most_unmuted: usize) -> Result<PreviewKeys, Error> {
        let (settings, infos) = (self.settings().await?, self.chat_infos().await?);
        let known_people = KnownPeople::new(self.me().await?.account, &settings, &infos);
        let welcome = infos
            .iter()
            .filter(|it| !it.left && known_people.welcome_by_host(it) > Welcome::Request);
        let (muted, heard): (Vec<_>, Vec<_>) =
            welcome.partition(|it| settings.flagged_ms(Flag::Muted, it.chat).is_some());
        let muted = muted.into_iter().filter(|it| it.group).take(MAX_PREVIEWED_CHATS);
        // The keys have room for only so many authors, and a missing preview disturbs no one.
        let chats = muted.chain(heard.into_iter().take(most_unmuted)).map(|it| it.chat).collect();
        ask_chat!(self.device, ChatCommand::PreviewKeys(chats) => PreviewKeys).await
    }

    pub(crate) async fn manage_wakeups(
        &self,
        command: WakeupsCommand,
        out: &Out,
    ) -> Result<Outcome, Error> {
        match command {
            WakeupsCommand::Key => {
                let key = ask!(self.device, Command::PushKey, Reply::Bytes(key) => key).await?;
                return out.finish([Line::PushKey { key: BASE64.encode(key) }]).await;
            }
            WakeupsCommand::Off => {
                // In this order, no other process of the home renews what has ended.
                self.keep_end(UNTOLD).await?;
                self.keep_subscription(None).await?;
                self.tell_subscription(true).await.map_err(after_acting)?;
            }
            WakeupsCommand::On { endpoint, keys: Some(keys) } => {
                let new = keys.subscription(endpoint).ok_or(invalid("its keys are malformed"))?;
                self.subscribe(new, None).await?;
            }
            #[cfg(not(target_family = "wasm"))]
            WakeupsCommand::On { endpoint, keys: None } => {
                // Wake-ups that are on their way still open.
                let secret = self.kept_subscription().await?.and_then(|it| it.secret);
                let secret = secret.unwrap_or_else(|| Secret::generate(&mut rand::rng()));
                let new = push_keys::subscription(endpoint.trim(), &secret);
                self.subscribe(new, Some(secret)).await?;
            }
            #[cfg(not(target_family = "wasm"))]
            WakeupsCommand::Open { file } => {
                let secret = self.kept_subscription().await?.and_then(|it| it.secret);
                let secret =
                    secret.ok_or(invalid("this device has no subscription; run `wakeups on`"))?;
                let plaintext = push_keys::open(&file, &secret)?;
                let notification = Notification::of(&plaintext, &self.preview_keys().await?);
                return out.finish([Line::Notification(notification)]).await;
            }
            #[cfg(target_family = "wasm")]
            _ => return Err(invalid("only the command line has this command")),
        }
        out.finish([Line::Change { status: Progress::Done, proposal: None }]).await
    }

    /// Tells the cluster of new mutes, and of a subscription that a restore may have lost.
    pub(crate) async fn tell_wakeups(&self) -> Result<(), Error> {
        self.tell_subscription(false).await?;
        self.tell_mutes().await
    }

    /// The cluster drops a subscription that a push service disowns, which may be only for a while.
    pub(crate) async fn renew_subscription(&self) -> Result<(), Error> {
        self.tell_subscription(self.is_subscribed().await?).await
    }

    /// Tells the cluster of the subscription or its end, if that `is_due` or it was told in another era.
    async fn tell_subscription(&self, mut is_due: bool) -> Result<(), Error> {
        loop {
            let (row, kept) = Row::read::<Option<Kept>>(&self.device, KEPT).await?;
            let told = match &kept {
                Some(kept) => Some(kept.era),
                // An emptied row with no such note is an end that may not have been told.
                None => Row::read::<Option<u64>>(&self.device, ENDED)
                    .await?
                    .1
                    .or(row.exists().then_some(UNTOLD)),
            };
            let era = ask_chat!(self.device, ChatCommand::Era => Era).await?;
            if !is_due && told.is_none_or(|it| it == era) {
                return Ok(());
            }
            let subscription = kept.map(|it| it.subscription);
            self.device.call(Command::Subscribe(subscription.clone())).await?;
            if subscription.is_none() {
                self.keep_end(era).await?;
            }
            let has_changed = |now: &mut Option<Kept>| {
                now.iter_mut().for_each(|it| it.era = era);
                Ok(now.as_ref().map(|it| &it.subscription) != subscription.as_ref())
            };
            is_due = Row::update(&self.device, KEPT, has_changed).await?;
        }
    }

    pub(crate) async fn is_subscribed(&self) -> Result<bool, Error> {
        Ok(self.kept_subscription().await?.is_some())
    }

    async fn subscribe(
        &self,
        subscription: Subscription,
        secret: Option<Secret>,
    ) -> Result<(), Error> {
        let era = ask_chat!(self.device, ChatCommand::Era => Era).await?;
        self.device.call(Command::Subscribe(Some(subscription.clone()))).await?;
        self.keep_subscription(Some(Kept { subscription, secret, era })).await?;
        // Another process of the home may just have renewed the earlier one.
        self.tell_subscription(true).await.map_err(after_acting)?;
        // The cluster forgets the mutes that a removed device told it.
        self.read_settings().await.map_err(after_acting)?;
        self.tell_mutes().await.map_err(after_acting)
    }

    async fn keep_end(&self, era: u64) -> Result<(), Error> {
        Row::update(&self.device, ENDED, |it: &mut Option<u64>| Ok(it.replace(era))).await.map(drop)
    }

    async fn keep_subscription(&self, new: Option<Kept>) -> Result<(), Error> {
        let keep = |kept: &mut Option<Kept>| Ok(std::mem::replace(kept, new.clone()));
        Row::update(&self.device, KEPT, keep).await.map(drop)
    }

    async fn kept_subscription(&self) -> Result<Option<Kept>, Error> {
        Ok(Row::read(&self.device, KEPT).await?.1)
    }
}

#[cfg(test)]
mod tests {
    use lanternpost_client::ChatReply;

    use super::*;

    #[tokio::test]
    async fn the_end_of_a_subscription_under_0_4_0_is_told_once_more() {
        let (home, (tell, told)) = (tempfile::tempdir().unwrap(), std::sync::mpsc::channel());
        let app = crate::model::app(home.path(), move |command| match command {
            Command::Chat(ChatCommand::Era) => Ok(Reply::Chat(ChatReply::Era(1))),
            Command::Subscribe(new) => tell.send(new).map(|()| Reply::Done).or(Err(Error::Closed)),
            _ => Err(Error::Unreachable),
        });
        app.renew_subscription().await.unwrap();
        assert_eq!(told.try_iter().count(), 0);
        let (mut row, none) = Row::read::<Option<Kept>>(&app.device, KEPT).await.unwrap();
        row.replace(&app.device, &none, Vec::new()).await.unwrap();
        for _ in 0..2 {
            app.renew_subscription().await.unwrap();
        }
        assert_eq!(Vec::from_iter(told.try_iter()), [None]);
    }
}
