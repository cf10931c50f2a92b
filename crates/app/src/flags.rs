//! Muting, pinning and archiving conversations.
//!
//! Each is a setting. The cluster hears only of mutes, so that it wakes no device for them. As with
//! [stances](crate::stances), every device tells it what that device has not told it yet.

use lanternpost_client::{ChatCommand, ChatId, Command, Error, Reply};
use lanternpost_crypto::Hash;
use lanternpost_platform::timeout;
use lanternpost_wire::{MAX_MUTED_CHATS, to_bytes};

use crate::account::MUTES_WAIT;
use crate::device::{ask, ask_chat};
use crate::index::{Index, Row, Settings, View, Walk};
use crate::note::{Flag, Setting};
use crate::people::after_acting;
use crate::{App, Flags, Line, Out, Outcome, Progress, invalid};

/// A digest of what this device last told the cluster.
const TOLD: &[u8] = b"mutes told";

impl Flags {
    /// A new message brings a conversation out of the archive. If it is muted, only a mention
    /// or the user's own message does. `is_heeded` says that one has.
    pub(crate) fn of(chat: ChatId, last_at_ms: u64, is_heeded: bool, settings: &Settings) -> Self {
        let since_ms = |flag| settings.flagged_ms(flag, chat);
        let [muted, pinned] = [Flag::Muted, Flag::Pinned].map(|it| since_ms(it).is_some());
        let is_quiet = |ms| !is_heeded && (muted || last_at_ms <= ms);
        Self { muted, pinned, archived: since_ms(Flag::Archived).is_some_and(is_quiet) }
    }
}

/// Whether a message, or an edit that adds a mention, has brought an archived conversation back. Each
/// is judged as it came, so that no later edit, deletion or block puts the conversation away again.
pub(crate) async fn is_heeded(index: &Index, mut walk: Walk) -> Result<bool, Error> {
    let (settings, chat) = (index.settings(), walk.chat);
    let Some(archived_ms) = settings.flagged_ms(Flag::Archived, chat) else { return Ok(false) };
    let is_muted = settings.flagged_ms(Flag::Muted, chat).is_some();
    let was_shown = |post: View<'_>, at_ms: u64| {
        let blocked_ms = || settings.people.get(&post.author().account)?.version.date_ms();
        !index.hides(post) || blocked_ms().is_some_and(|ms| at_ms < ms)
    };
    let counts = |it: View<'_>| {
        index.is_own(it) || was_shown(it, it.at_ms()) && (!is_muted || index.came_with_mention(it))
    };
    while let Some(page) = walk.next(index).await? {
        let late = index.late_mentions(chat, &page, |edit| edit.at_ms > archived_ms).await?;
        if late.iter().any(|it| was_shown(it.post(), it.edit.at_ms)) {
            return Ok(true);
        }
        if let Some(post) = page.posts().rfind(|it| it.at_ms() <= archived_ms || counts(*it)) {
            return Ok(post.at_ms() > archived_ms);
        }
    }
    Ok(false)
}

fn muted(settings: &Settings) -> impl Iterator<Item = ChatId> {
    settings.flagged(Flag::Muted).filter(|(_, (_, is_on))| *is_on).map(|it| it.0)
}

impl App {
    pub(crate) async fn set_flag(
        &self,
        chat: &str,
        flag: Flag,
        is_on: bool,
        out: &Out,
    ) -> Result<Outcome, Error> {
        let index = self.current_index(out).await?;
        let chat = self.chat_info(chat).await?.chat;
        let others = muted(&*self.settings().await?).filter(|it| *it != chat).count();
        if flag == Flag::Muted && is_on && others >= MAX_MUTED_CHATS {
            return Err(invalid(format!("{MAX_MUTED_CHATS} chats are muted already; unmute one")));
        }
        // Under a mute, the message that has brought it out of the archive would no longer count.
        if (flag, is_on) == (Flag::Muted, true)
            && self.settings().await?.flagged_ms(Flag::Archived, chat).is_some()
            && let [listed] = &self.summaries(&index, Some(&chat.to_string()), true).await?[..]
            && !listed.flags.archived
        {
            self.store(Setting::Flag { flag: Flag::Archived, chat, is_on: false }).await?;
        }
        self.store(Setting::Flag { flag, chat, is_on }).await?;
        self.tell_mutes().await.map_err(after_acting)?;
        let line = Line::Change { status: Progress::Done, proposal: None };
        out.finish([line]).await
    }

    /// After a change that may have removed or barred a device, whose list the cluster then passes over.
    /// If this fails, the next sync tells the list.
    pub(crate) async fn tell_mutes_again(&self, outcome: Outcome) {
        let tell = async {
            Row::read::<Hash>(&self.device, TOLD).await?.0.delete(&self.device).await?;
            if matches!(outcome, Outcome::Done | Outcome::Pending) {
                self.read_settings().await?;
                self.tell_mutes().await?;
            }
            Ok::<_, Error>(())
        };
        timeout(MUTES_WAIT, Box::pin(tell)).await.ok();
    }

    /// A thief can mute with no setting to show for it, so the list is told again after each removal.
    pub(crate) async fn tell_mutes(&self) -> Result<(), Error> {
        let has_muted = self.settings().await?.unfiltered().flagged(Flag::Muted).next().is_some();
        if !has_muted && !self.is_subscribed().await? {
            return Ok(());
        }
        loop {
            let known = match self.mutes().await {
                Err(Error::Removed { .. }) => return Ok(()),
                known => known?,
            };
            let (mut row, told) = Row::read::<Hash>(&self.device, TOLD).await?;
            if told == known.0 {
                return Ok(());
            }
            let turn = self.take_turn().await?;
            // A setting that was saved after the turn was taken needs a later turn.
            if self.mutes().await? == known {
                self.device.call(Command::SetMuted { chats: known.1, turn }).await?;
                row.replace(&self.device, &known.0, Vec::new()).await?;
            }
        }
    }

    /// The muted conversations, after a digest that differs whenever they must be told again.
    async fn mutes(&self) -> Result<(Hash, Vec<ChatId>), Error> {
        let era = ask_chat!(self.device, ChatCommand::Era => Era).await?;
        let removed = ask!(self.device, Command::CountRemoved, Reply::Count(it) => it).await?;
        let settings = self.settings().await?;
        let all = to_bytes(&(era, removed, Vec::from_iter(settings.flagged(Flag::Muted))));
        Ok((
            Hash::of("lanternpost mutes", &[&all]),
            muted(&settings).take(MAX_MUTED_CHATS).collect(),
        ))
    }
}
