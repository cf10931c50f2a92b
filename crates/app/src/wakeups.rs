//! Subscribing to wake-ups, and making notifications of them.

use base64::prelude::{BASE64_URL_SAFE_NO_PAD as BASE64, Engine};
use lanternpost_client::{
    ChatCommand, ChatId, Command, Error, Preview, PreviewKeys, Reply, Secret, Subscription, Wakeup,
};
use serde::{Deserialize, Serialize};

use crate::device::{ask, ask_chat};
use crate::index::Row;
use crate::names::{Circle, Welcome};
#[cfg(not(target_family = "wasm"))]
use crate::native::push_keys;
use crate::note::Flag;
use crate::{App, Line, Out, Outcome, Progress, PushKeys, WakeupsCommand, invalid};

const KEPT: &[u8] = b"subscription";
/// Only the most recent conversations have previews.
const MAX_PREVIEWED_CHATS: usize = 200;
const BODY_CHARS: usize = 120;
const ALERT: &str = "One of your devices was removed or barred, or your recovery shares were replaced. Open the app to check.";

/// This device's subscription.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Kept {
    subscription: Subscription,
    /// Its private key, unless a browser or a UnifiedPush connector has that.
    secret: Option<Secret>,
    /// The era in which the cluster was told of it.
    era: u64,
}

/// What to show for a wake-up.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Notification {
    /// The conversation's title, or the app's name.
    pub title: String,
    /// The start of the message, or what has happened.
    pub body: String,
    /// The conversation, if the title names it.
    pub chat: Option<ChatId>,
    /// Whether it is about the account's devices.
    pub alert: bool,
    /// Whom the message mentions, if that is why it has come through a mute.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub mentions: Option<Mentioned>,
}

/// Whom a message in a muted group mentions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Mentioned {
    /// This account.
    Me,
    /// Only others, so the user is not to be disturbed.
    Others,
    /// The device can't tell without connecting.
    Unknown,
}

impl Notification {
    /// For the plaintext of a push message. It names no conversation that `keys` lack.
    pub fn of(plaintext: &[u8], keys: &PreviewKeys) -> Self {
        let (chat, entry, is_muted, is_late) = match Wakeup::parse(plaintext) {
            Some(Wakeup::Messages { chat, entry }) => (chat, entry, false, false),
            Some(Wakeup::Mention { chat, entry, is_late }) => (chat, entry, true, is_late),
            Some(Wakeup::Alert) => {
                return Self { body: ALERT.into(), alert: true, ..Self::plain(None) };
            }
            None => return Self { body: "Something new has come.".into(), ..Self::plain(None) },
        };
        let preview = keys.open(chat, entry.as_deref());
        let plain = Self::plain(is_muted.then_some(match &preview {
            Some(Preview { mentions_me: true, .. }) => Mentioned::Me,
            Some(Preview { message: Some(_), .. }) => Mentioned::Others,
            _ => Mentioned::Unknown,
        }));
        let preview = preview.filter(|_| plain.mentions != Some(Mentioned::Others));
        let Some(Preview { title, is_group, message, .. }) = preview else { return plain };
        let body = message.filter(|_| !is_late).and_then(|(from, content)| {
            let text = String::from_iter(content.text()?.chars().take(BODY_CHARS));
            Some(if is_group { format!("{from}: {text}") } else { text })
        });
        Self { title, body: body.unwrap_or(plain.body), chat: Some(chat), ..plain }
    }

    /// The same, with no names and no text.
    #[must_use]
    pub fn without_preview(self) -> Self {
        if self.chat.is_some() { Self::plain(self.mentions) } else { self }
    }

    fn plain(mentions: Option<Mentioned>) -> Self {
        let body = match mentions {
            None => "New message",
            Some(Mentioned::Me) => "You were mentioned",
            Some(Mentioned::Others) => "New messages in a muted group",
            Some(Mentioned::Unknown) => "You may have been mentioned",
        };
        Self { title: "Lanternpost".into(), body: body.into(), chat: None, alert: false, mentions }
    }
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
        let circle = Circle::new(self.me().await?.account, &settings, &infos);
        let welcome =
            infos.iter().filter(|it| !it.left && circle.welcome_by_host(it) > Welcome::Request);
        let (muted, heard): (Vec<_>, Vec<_>) =
            welcome.partition(|it| settings.flagged_ms(Flag::Muted, it.chat).is_some());
        let muted = muted.into_iter().filter(|it| it.group).take(MAX_PREVIEWED_CHATS);
        let chats = heard.into_iter().take(most_unmuted).chain(muted).map(|it| it.chat).collect();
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
            WakeupsCommand::Off => self.subscribe(None, None).await?,
            WakeupsCommand::On { endpoint, keys: Some(keys) } => {
                let new = keys.subscription(endpoint).ok_or(invalid("its keys are malformed"))?;
                self.subscribe(Some(new), None).await?;
            }
            #[cfg(not(target_family = "wasm"))]
            WakeupsCommand::On { endpoint, keys: None } => {
                // Wake-ups that are on their way still open.
                let secret = self.kept_subscription().await?.and_then(|it| it.secret);
                let secret = secret.unwrap_or_else(|| Secret::generate(&mut rand::rng()));
                let new = push_keys::subscription(endpoint.trim(), &secret);
                self.subscribe(Some(new), Some(secret)).await?;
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
        if let Some(Kept { subscription, secret, era }) = self.kept_subscription().await?
            && era != ask_chat!(self.device, ChatCommand::Era => Era).await?
        {
            self.subscribe(Some(subscription), secret).await?;
        }
        self.tell_mutes().await
    }

    pub(crate) async fn is_subscribed(&self) -> Result<bool, Error> {
        Ok(self.kept_subscription().await?.is_some())
    }

    async fn subscribe(
        &self,
        new: Option<Subscription>,
        secret: Option<Secret>,
    ) -> Result<(), Error> {
        let era = ask_chat!(self.device, ChatCommand::Era => Era).await?;
        self.device.call(Command::Subscribe(new.clone())).await?;
        let new = new.map(|subscription| Kept { subscription, secret, era });
        let keep = |kept: &mut Option<Kept>| Ok(std::mem::replace(kept, new.clone()));
        Row::update(&self.device, KEPT, keep).await.map(drop)
    }

    async fn kept_subscription(&self) -> Result<Option<Kept>, Error> {
        Ok(Row::read(&self.device, KEPT).await?.1)
    }
}
