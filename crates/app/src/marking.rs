//! Marking messages as read. A mark covers a message only if it has been shown.
//!
//! `read`, the page and a send differ only in what they take for shown. A mark goes into the vault
//! first, and counts on this device from then on. It leaves once the cluster has it.

mod covering;
mod sighted;
mod unsaved;

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use futures_util::{StreamExt, stream};
use lanternpost_client::{ChatCommand, ChatId, ChatInfo, DeviceId, Error, Received};
use lanternpost_platform::timeout;

use self::covering::{Mark, Sight};
pub(crate) use self::unsaved::UnsavedMarks;
use crate::device::ask_chat;
use crate::index::{GAP, Index, ReadMarks, Walk};
use crate::note::{Setting, place};
use crate::people::after_acting;
use crate::printed::{Listed, Unprinted};
use crate::unread::pass_over_blocked;
use crate::{App, Event, Line, Out, Outcome, Placeholder, Progress, gaps};

/// How long a send waits for the shard of its mark, which any later sync saves otherwise.
const SEND_PATIENCE: Duration = Duration::from_millis(500);
const SAVED_AT_ONCE: usize = 32;

/// Another account's message, or its edit that adds a mention, in the part of a conversation that is
/// not all read.
struct Post {
    device: DeviceId,
    seq: u64,
    /// Where the page shows it. For an edit, that is the place of its message.
    shown_at: u64,
    /// In the inbox, or zero.
    position: u64,
    is_read: bool,
    is_blocked: bool,
}

/// That part of one conversation.
struct Tail {
    chat: ChatId,
    /// In order.
    posts: Vec<Post>,
    received: Received,
    marks: ReadMarks,
}

impl Tail {
    async fn of(app: &App, info: &ChatInfo) -> Result<Self, Error> {
        let chat = info.chat;
        // First, so that a message which is released meanwhile is in one answer or the other.
        let mut received = ask_chat!(app.device, ChatCommand::Received(chat) => Received).await?;
        let unsaved = UnsavedMarks::load(&app.device).await?;
        let index = app.index().await?;
        let marks = unsaved.added_to(index.settings().read_marks(info), chat);
        let mut wider = marks.clone();
        received.held.extend(pass_over_blocked(&index, chat, &mut wider).await?);
        gaps::heed(&index, chat, &mut wider).await?;
        Ok(Self { chat, posts: posts(&index, chat, &wider).await?, received, marks })
    }

    fn unread(&self) -> impl Iterator<Item = &Post> {
        self.posts.iter().filter(|it| !it.is_read)
    }

    /// Keeps the mark that covers what `is_shown`. It reaches at least `seq`.
    async fn mark(
        &self,
        app: &App,
        seq: u64,
        is_shown: impl Fn(&Post) -> bool,
    ) -> Result<(), Error> {
        let sight = |it: &Post| match it.is_read {
            true => Sight::Read,
            false if is_shown(it) => Sight::Shown,
            false => Sight::Unseen,
        };
        let all = Vec::from_iter(self.posts.iter().map(|it| (it.device, it.seq, sight(it))));
        let Mark { seq, seen, mut stretches } = Mark::covering(&all, &self.received, seq);
        let reached = all.iter().map(|it| place(it.1).min(seen.end())).chain([seen.end()]);
        let unseen = all.iter().filter(|it| it.2 == Sight::Unseen).map(|it| place(it.1));
        let held = self.received.held.iter().map(|(_, last)| last.saturating_add(1));
        let (reached, unseen) = (Vec::from_iter(reached), Vec::from_iter(unseen.chain(held)));
        let index = app.index().await?;
        let gaps = gaps::after_mark(&index, self.chat, &self.marks, &reached, &unseen).await?;
        stretches.extend(gaps.into_iter().map(|(start, last)| ((GAP, start), last)));
        drop(index);
        app.owe_read_receipt(self.chat, seq, &seen).await?;
        let before = self.marks.lasting();
        let mut after = before.clone();
        after.join(&seen);
        UnsavedMarks::keep(&app.device, self.chat, (after != before).then_some(after), stretches)
            .await
    }

    /// For the messages that were in sight at `seqs`.
    async fn mark_span(&self, app: &App, seqs: RangeInclusive<u64>) -> Result<(), Error> {
        let is_shown = |it: &Post| seqs.contains(&it.shown_at) && !it.is_blocked;
        // A mark that this makes takes in the earlier ones.
        if !self.unread().any(is_shown) {
            self.note_sighted(app, seqs.clone()).await?;
        }
        self.mark(app, *seqs.end(), is_shown).await
    }
}

async fn posts(index: &Index, chat: ChatId, marks: &ReadMarks) -> Result<Vec<Post>, Error> {
    let (mut walk, mut all) = (Walk::newest_first(chat), Vec::new());
    'pages: while let Some(page) = walk.next(index).await? {
        let late =
            index.late_mentions(chat, &page, |it| !marks.cover_all((it.seq, it.at_ms))).await?;
        all.extend(late.iter().filter(|it| index.mentions_me(it.post())).map(|it| Post {
            device: it.edit.device,
            seq: it.edit.seq,
            shown_at: it.edit.on.seq,
            position: it.edit.position,
            is_read: marks.cover(&it.edit.device, (it.edit.seq, it.edit.at_ms)),
            is_blocked: index.hides(it.post()),
        }));
        for post in page.posts().rev() {
            let (device, at @ (seq, _)) = (post.author().device, (post.at().seq, post.at_ms()));
            if seq <= index.formerly_answered(chat) || marks.cover_all(at) {
                break 'pages;
            }
            if !index.is_own(post) && post.text() != Err(Placeholder::Deleted) {
                let (is_read, is_blocked) = (marks.cover(&device, at), index.hides(post));
                let position = post.position();
                all.push(Post { device, seq, shown_at: seq, position, is_read, is_blocked });
            }
        }
    }
    all.sort_by_key(|it| it.seq);
    Ok(all)
}

impl App {
    /// `read`. It does not sync first, which would mark messages that no one has seen.
    pub(crate) async fn mark_read(
        &self,
        chat: &str,
        seq: Option<u64>,
        out: &Out,
    ) -> Result<Outcome, Error> {
        let info = self.chat_info(chat).await?;
        let (seq, tail) =
            (info.last_seq.min(seq.unwrap_or(u64::MAX)), Tail::of(self, &info).await?);
        tail.mark_span(self, 0..=seq).await?;
        self.save_marks().await.map_err(after_acting)?;
        self.offer_receipts().await;
        if tail.received.up_to < place(seq) {
            let message = "the messages that this device has yet to fetch stay unread; run `sync` to see them";
            out.emit(Event::Warning { message: message.into() }).await?;
            return Ok(Outcome::Unconfirmed);
        }
        out.finish([Line::Change { status: Progress::Done, proposal: None }]).await
    }

    /// The page has had a conversation's messages at `seqs` in sight.
    pub(crate) async fn mark_seen(
        &self,
        chat: &str,
        seqs: RangeInclusive<u64>,
    ) -> Result<Outcome, Error> {
        let info = self.chat_info(chat).await?;
        let seqs = *seqs.start()..=info.last_seq.min(*seqs.end());
        Tail::of(self, &info).await?.mark_span(self, seqs).await?;
        self.offer_marks().await.ok();
        Ok(Outcome::Done)
    }

    /// After a send: whoever answers has read what this home has printed.
    pub(crate) async fn mark_printed(&self, chat: ChatId) -> Result<(), Error> {
        // Before the exceptions are read, which are noted before the place passes them.
        let (passed, listed) = (self.home.printed()?, Listed::load(&self.device, chat).await?);
        if passed == 0 && listed.is_empty() {
            return Ok(());
        }
        let info = ask_chat!(self.device, ChatCommand::Info(chat.into()) => Info).await?;
        let tail = Tail::of(self, &info).await?;
        let is_passed = |it: &Post| (1..=passed).contains(&it.position);
        let unprinted = match tail.unread().filter(|it| is_passed(it)).map(|it| it.position).min() {
            Some(first) => Unprinted(&self.device).between(chat, first, passed).await?,
            None => Default::default(),
        };
        let is_printed = |it: &Post| {
            listed.contains(it.device, it.seq) || is_passed(it) && !unprinted.contains(&it.position)
        };
        if !tail.unread().any(is_printed) {
            return Ok(());
        }
        tail.mark(self, 0, is_printed).await?;
        let in_reach = timeout(SEND_PATIENCE, self.check_settings_in_reach()).await;
        in_reach.unwrap_or(Err(Error::Unreachable))?;
        tokio::join!(self.save_marks(), self.offer_receipts()).0
    }

    /// Notes the first and last `seq` that `history` has printed of each device.
    pub(crate) async fn note_listed(
        &self,
        info: &ChatInfo,
        mut runs: BTreeMap<DeviceId, (u64, u64)>,
    ) -> Result<(), Error> {
        let tail = Tail::of(self, info).await?;
        let Some(first) = tail.unread().next() else { return Ok(()) };
        runs.retain(|_, (_, last)| *last >= first.seq);
        Listed::store(&self.device, info.chat, &runs, first.seq - 1).await
    }

    /// Saves the marks that wait, if their shard answers.
    pub(crate) async fn offer_marks(&self) -> Result<(), Error> {
        Box::pin(self.mark_sighted()).await?;
        if UnsavedMarks::load(&self.device).await?.is_empty() {
            return Ok(());
        }
        self.check_settings_in_reach().await?;
        self.save_marks().await
    }

    async fn save_marks(&self) -> Result<(), Error> {
        let all = Vec::from_iter(UnsavedMarks::load(&self.device).await?.settings());
        let mut saving = stream::iter(all).map(|it| self.save_mark(it)).buffered(SAVED_AT_ONCE);
        let (mut saved, mut ended) = (Vec::new(), Ok(()));
        while ended.is_ok()
            && let Some(next) = saving.next().await
        {
            ended = next.map(|setting| saved.push(setting));
        }
        UnsavedMarks::forget(&self.device, &saved).await.and(ended)
    }

    /// As [`App::store`], but a refusal that may pass is no final word, since the mark is kept. A limit
    /// is named, since waiting does not end it.
    async fn save_mark(&self, mark: Setting) -> Result<Setting, Error> {
        let (note, me) = (self.versioned(mark.clone()).await?, self.me().await?.account);
        let (sent, cause) = self.submit_with_cause(me.into(), note.into()).await?;
        if sent.is_worth_repeating() {
            let limit = cause.filter(|it| matches!(it, Error::Restricted(_)));
            return Err(limit.unwrap_or(Error::Unconfirmed));
        }
        sent.into_result().map(|()| mark)
    }
}
