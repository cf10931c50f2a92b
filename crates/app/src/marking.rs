//! Marking what the user has seen as read, and nothing else.
//!
//! A mark goes into the vault first, and counts on this device from then on. It leaves once the
//! cluster has it.

use std::collections::BTreeMap;
use std::time::Duration;

use futures_util::future::try_join_all;
use lanternpost_client::{ChatCommand, ChatId, ChatInfo, DeviceId, Error, Message};
use lanternpost_platform::timeout;

use crate::device::ask_chat;
use crate::hidden::{Cause, Hidden};
use crate::index::{Index, ReadMarks, Row, Seen, Walk, is_former_mark};
use crate::note::{Setting, place};
use crate::people::after_acting;
use crate::unread::unread;
use crate::{App, Event, Line, Out, Outcome, Progress};

const ROW: &[u8] = b"vault/seen1";
/// How many of a conversation's last messages a send looks at.
const WINDOW: usize = 256;
/// How long a send waits for the shard of its mark, which any later sync saves otherwise.
const SEND_PATIENCE: Duration = Duration::from_millis(500);

pub(crate) type UnsavedMarks = BTreeMap<ChatId, Seen>;

/// What `history` has last printed of a conversation: the first place, and how far from there.
pub(crate) type Printed = (u64, Seen);

impl App {
    /// `read`. It does not sync first, which would mark messages that no one has seen.
    pub(crate) async fn mark_read(
        &self,
        chat: &str,
        seq: Option<u64>,
        out: &Out,
    ) -> Result<Outcome, Error> {
        let info = self.chat_info(chat).await?;
        let seq = info.last_seq.min(seq.unwrap_or(u64::MAX));
        let seen = self.received(info.chat, seq).await?;
        self.keep_mark(&info, seq, &seen).await?;
        self.save_marks().await.map_err(after_acting)?;
        self.offer_receipts().await;
        if seen.end() < place(seq) {
            let message = "the messages that this device has yet to fetch stay unread; run `sync` to see them";
            out.emit(Event::Warning { message: message.into() }).await?;
            return Ok(Outcome::Unconfirmed);
        }
        out.finish([Line::Change { status: Progress::Done, proposal: None }]).await
    }

    /// The page has shown a conversation up to `seq`.
    pub(crate) async fn mark_seen(&self, chat: &str, seq: u64) -> Result<Outcome, Error> {
        let info = self.chat_info(chat).await?;
        let seq = seq.min(info.last_seq);
        self.keep_mark(&info, seq, &self.received(info.chat, seq).await?).await?;
        self.offer_marks().await.ok();
        Ok(Outcome::Done)
    }

    /// After a send: whoever answers has read what this home has printed.
    pub(crate) async fn mark_printed(&self, chat: ChatId) -> Result<(), Error> {
        let (me, shown) = (self.me().await?.account, self.home.printed()?);
        let (_, (from, printed)) = Row::read::<Printed>(&self.device, &printed_key(chat)).await?;
        if (shown, printed.end()) == (0, 0) {
            return Ok(());
        }
        let info = ask_chat!(self.device, ChatCommand::Info(chat.into()) => Info).await?;
        let (marks, settings) = (self.read_marks(&info).await?, self.settings().await?);
        // First, so that a message which is released meanwhile is in one answer or the other.
        let received = ask_chat!(self.device, ChatCommand::Received(chat) => Received).await?;
        let read =
            ChatCommand::HistoryBefore { chat: chat.into(), before: u64::MAX, limit: WINDOW };
        let last = ask_chat!(self.device, read => Messages).await?;

        let ends_unread = |it: &Message| {
            marks.cover_all((it.seq, it.at_ms))
                || it.account == me && is_former_mark(it.id, it.at_ms)
        };
        let recent = last.rsplit(ends_unread).next().unwrap_or_default();
        let is_unread =
            |it: &&Message| it.account != me && !marks.cover(&it.device, (it.seq, it.at_ms));
        let unread = recent.iter().filter(is_unread).filter(|it| !settings.blocks(&it.account));
        let is_synced = |it: &Message| (1..=shown).contains(&it.position);
        let is_listed = |device: &DeviceId, seq| from <= seq && printed.covers(device, seq);
        let is_printed = |it: &&Message| is_synced(it) || is_listed(&it.device, it.seq);
        // Either reader prints on from where it began, so the ends of a longer stretch speak for it.
        if recent.len() == WINDOW
            && let Some(first) = self.first_unread(chat, &marks).await?
            && first.seq < recent[0].seq
            && !(is_synced(&first) && unread.clone().next().is_some_and(is_synced))
            && !(from <= first.seq && place(recent[0].seq) <= printed.end())
        {
            return Ok(());
        }
        let mut hidden = self.hidden(chat).await?.0;
        hidden.retain(|device, it| {
            let is_shown = from <= it.first && is_listed(device, it.last.0);
            !(is_shown || marks.cover(device, it.last))
        });
        let (printed, passed): (Vec<_>, Vec<_>) = unread.partition(is_printed);
        let Some(newest) = printed.last() else { return Ok(()) };
        let mut seen = Seen::of(&received, newest.seq);
        passed.iter().for_each(|it| seen.stop_at(it.device, it.seq - 1));
        hidden.iter().for_each(|(device, it)| seen.stop_at(*device, it.first - 1));
        // No reader has noted as hidden what came to this cache as history.
        let is_unnoted = |it: &Message| settings.blocks(&it.account) && !is_printed(&it);
        if recent.len() == WINDOW || recent.iter().filter(is_unread).any(is_unnoted) {
            let blocked = blocked_and_unread(&self.index().await?, chat, &marks).await?;
            blocked.0.iter().for_each(|(device, it)| seen.stop_at(*device, it.first - 1));
        }
        self.keep_mark(&info, newest.seq, &seen).await?;
        let in_reach = timeout(SEND_PATIENCE, self.check_settings_in_reach()).await;
        in_reach.unwrap_or(Err(Error::Unreachable))?;
        let stretches = hidden.iter().filter_map(|(&device, span)| {
            let last_of =
                |all: &[&Message]| all.iter().rfind(|it| it.device == device).map(|it| it.seq);
            let (after, up_to) =
                (span.last.0.max(last_of(&passed).unwrap_or(0)), last_of(&printed)?);
            (after < up_to).then_some(Setting::SeenSince {
                chat,
                device,
                after: place(after),
                up_to: place(up_to),
            })
        });
        let stretches = try_join_all(Vec::from_iter(stretches.map(|it| self.save_stretch(it))));
        let (marks, stretches, ()) =
            tokio::join!(self.save_marks(), stretches, self.offer_receipts());
        marks.and(stretches.map(drop))
    }

    /// It is not kept if this fails, since the next send finds the same messages unread.
    async fn save_stretch(&self, stretch: Setting) -> Result<(), Error> {
        let note = self.versioned(stretch).await?.skippable();
        self.submit(self.me().await?.account.into(), note).await?.into_result()
    }

    async fn first_unread(
        &self,
        chat: ChatId,
        marks: &ReadMarks,
    ) -> Result<Option<Message>, Error> {
        let first = unread(&self.index().await?, Walk::newest_first(chat), marks).await?.first;
        let Some(first) = first else { return Ok(None) };
        let read = ChatCommand::History { chat: chat.into(), after: first - 1, limit: 1 };
        Ok(ask_chat!(self.device, read => Messages).await?.pop())
    }

    /// Notes messages that a block or a crash has kept a reader from printing.
    pub(crate) async fn note_unprinted(
        &self,
        cause: Cause,
        messages: Vec<&Message>,
    ) -> Result<(), Error> {
        let mut all = BTreeMap::<_, Hidden>::new();
        for it in messages {
            all.entry(it.chat).or_default().add(it.account, it.device, (it.seq, it.at_ms));
        }
        for (chat, hidden) in &all {
            self.note_hidden(*chat, cause, hidden).await?;
        }
        Ok(())
    }

    /// Notes what `history` has printed from `start`, for [`App::mark_printed`].
    pub(crate) async fn note_printed(
        &self,
        (index, info): (&Index, &ChatInfo),
        (start, mut seen): Printed,
    ) -> Result<(), Error> {
        let (chat, marks) = (info.chat, self.read_marks(info).await?);
        let walk = Walk::newest_first(chat);
        let Some(first) = unread(index, walk, &marks).await?.first else { return Ok(()) };
        let hidden = blocked_and_unread(index, chat, &marks).await?;
        self.note_hidden(chat, Cause::Block, &hidden).await?;
        hidden.0.iter().for_each(|(device, it)| seen.stop_at(*device, it.first - 1));
        let printed = (if start <= first { 0 } else { start }, seen);
        let note = |(from, seen): &mut Printed| {
            let does_meet =
                place(printed.0) <= seen.end() + 1 && place(*from) <= printed.1.end() + 1;
            if !does_meet {
                (*from, *seen) = printed.clone();
            }
            *from = printed.0.min(*from);
            seen.join(&printed.1);
            Ok(())
        };
        Row::update(&self.device, &printed_key(chat), note).await
    }

    /// The messages up to `seq` that this device has, and so can have shown.
    async fn received(&self, chat: ChatId, seq: u64) -> Result<Seen, Error> {
        Ok(Seen::of(&ask_chat!(self.device, ChatCommand::Received(chat) => Received).await?, seq))
    }

    pub(crate) async fn read_marks(&self, info: &ChatInfo) -> Result<ReadMarks, Error> {
        let unsaved = self.unsaved_marks().await?;
        Ok(self.settings().await?.read_marks(info).and(unsaved.get(&info.chat)))
    }

    /// Read these before the settings, since a mark passes from here to there.
    pub(crate) async fn unsaved_marks(&self) -> Result<UnsavedMarks, Error> {
        Ok(Row::read(&self.device, ROW).await?.1)
    }

    async fn keep_mark(&self, info: &ChatInfo, seq: u64, seen: &Seen) -> Result<(), Error> {
        self.owe_read_receipt(info.chat, seq, seen).await?;
        let before = self.read_marks(info).await?.lasting();
        let mut after = before.clone();
        after.join(seen);
        let keep = |all: &mut UnsavedMarks| {
            all.entry(info.chat).or_default().join(&after);
            Ok(())
        };
        if after == before { Ok(()) } else { Row::update(&self.device, ROW, keep).await }
    }

    /// Saves the marks that wait, if their shard answers.
    pub(crate) async fn offer_marks(&self) -> Result<(), Error> {
        if self.unsaved_marks().await?.is_empty() {
            return Ok(());
        }
        self.check_settings_in_reach().await?;
        self.save_marks().await
    }

    async fn save_marks(&self) -> Result<(), Error> {
        for (chat, seen) in self.unsaved_marks().await? {
            self.try_to_store(Setting::Seen { chat, seen: seen.clone() }).await?;
            let forget = |all: &mut UnsavedMarks| {
                all.retain(|of, it| (of, &*it) != (&chat, &seen));
                Ok(())
            };
            Row::update(&self.device, ROW, forget).await?;
        }
        Ok(())
    }

    /// As [`App::store`], but a refusal that may pass is no final word, since the mark is kept.
    async fn try_to_store(&self, setting: Setting) -> Result<(), Error> {
        let sent = self.send_to_self(self.versioned(setting).await?).await?;
        if sent.is_worth_repeating() { Err(Error::Unconfirmed) } else { sent.into_result() }
    }
}

async fn blocked_and_unread(
    index: &Index,
    chat: ChatId,
    marks: &ReadMarks,
) -> Result<Hidden, Error> {
    let (mut walk, mut hidden) = (Walk::newest_first(chat), Hidden::default());
    while let Some(page) = walk.next(index).await? {
        for post in page.posts().rev() {
            let (author, at) = (post.author(), (post.at().seq, post.at_ms()));
            if marks.cover_all(at) {
                return Ok(hidden);
            }
            if index.blocks(&author.account) && !marks.cover(&author.device, at) {
                hidden.add(author.account, author.device, at);
            }
        }
    }
    Ok(hidden)
}

fn printed_key(chat: ChatId) -> Vec<u8> {
    [b"printed1/", chat.as_ref()].concat()
}
