//! Conversations as they now read, and the account's settings: a fold of every stored message.
//!
//! The fold is done when someone looks, so sending and receiving never pay for it. It is kept in
//! pages of a few hundred messages, each one encrypted row, which makes a search a short scan and
//! leaves no word index on the disk. The newest messages are folded in memory only.

mod authors;
mod late_mentions;
mod own_chat;
mod page;
mod profiles;
mod seen;
mod settings;
mod shares;
mod table;
mod thefts;
mod version;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use lanternpost_client::{ChatCommand, ChatId, Content, Error, Message, MessageId, mentions};
use lanternpost_identity::AccountId;
use lanternpost_wire::ERA_SHIFT;
use serde::{Deserialize, Serialize};
use tokio::sync::Mutex;

pub(crate) use self::authors::Authors;
use self::own_chat::OwnChat;
pub(crate) use self::own_chat::replay;
use self::page::Said;
pub(crate) use self::page::{Page, View};
pub(crate) use self::profiles::{Profiles, Written};
use self::seen::is_former_mark;
pub(crate) use self::settings::{GAP, ReadMarks, Settings};
pub(crate) use self::shares::Shares;
pub(crate) use self::table::{Row, encode, scan};
pub(crate) use self::thefts::Thefts;
pub(crate) use self::version::{Source, Statement, statements_in};
use crate::device::{Device, ask_chat};
pub(crate) use crate::note::HeldShare;
pub(crate) use crate::note::Seen;
pub(crate) use crate::note::Version;
use crate::note::{Kept, MarkKind, Note, Origin, Target, place};
use crate::{App, Quote, Shown};

/// Begins every key. A release that folds differently changes it, and so folds everything anew.
const PREFIX: &[u8] = b"index7";
const FORMER_PREFIXES: [&[u8]; 4] = [b"index1", b"index4", b"index5", b"index6"];
pub(crate) const BATCH: usize = 1024;
/// How many messages may be folded in memory only: at rest, and while more are coming.
const UNSAVED_AT_REST: usize = 256;
const UNSAVED_AT_WORK: usize = 16 * 1024;
const MAX_PAGES_AT_ONCE: usize = 32;

/// A clone is a cheap snapshot.
#[derive(Clone)]
pub(crate) struct Index {
    device: Device,
    me: AccountId,
    own_name: Arc<str>,
    row: Row,
    head: Arc<Head>,
    settings: Arc<Settings>,
    /// Those to go by in place of the settings' own.
    blocks: Option<Arc<BTreeSet<AccountId>>>,
    unsaved: BTreeMap<(ChatId, u64), Arc<Page>>,
    /// Counts a long message as several.
    unsaved_weight: usize,
    recent: BTreeMap<(ChatId, u64), Arc<Page>>,
    later: Option<Arc<Later>>,
}

/// The first place of each id in one conversation, `from` the start of an era.
struct Later {
    chat: ChatId,
    from: u64,
    places: BTreeMap<MessageId, u64>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Head {
    cursor: u64,
    shares: Shares,
    /// In each conversation, the account's last message from when those served as read marks.
    answered: BTreeMap<ChatId, u64>,
    profiles: Arc<Profiles>,
}

/// What one process has folded so far.
#[derive(Default)]
pub(crate) struct Folded {
    index: Mutex<Option<Index>>,
    own_chat: Mutex<Option<OwnChat>>,
    /// Held while the profile is being sent, which the index shows only afterwards.
    pub sending_profile: Mutex<()>,
}

impl App {
    /// The index, with everything that the device has stored so far.
    pub(crate) async fn index(&self) -> Result<Index, Error> {
        let own_name = self.me().await?.name.as_str().into();
        let mut shared = self.index.index.lock().await;
        let mut index = match shared.take() {
            Some(index) => index,
            None => Index::load(self.device.clone(), self.me().await?.account).await?,
        };
        index.own_name = own_name;
        index.refresh().await?;
        let index = shared.insert(index).clone();
        drop(shared);
        Ok(Index { settings: self.settings().await?, ..index })
    }

    /// The settings that the device has stored so far.
    pub(crate) async fn settings(&self) -> Result<Arc<Settings>, Error> {
        self.settings_with(&[]).await
    }

    /// Makes the settings of messages that wait for their turn count from now on.
    pub(crate) async fn settings_with(&self, early: &[Message]) -> Result<Arc<Settings>, Error> {
        let mut shared = self.index.own_chat.lock().await;
        let mut own_chat = match shared.take() {
            Some(own_chat) => own_chat,
            None => OwnChat::load(&self.device, self.me().await?.account).await?,
        };
        own_chat.refresh(&self.device, early).await?;
        Ok(shared.insert(own_chat).settings.clone())
    }
}

/// A walk over one conversation's pages.
#[derive(Clone)]
pub(crate) struct Walk {
    pub chat: ChatId,
    numbers: Range<u64>,
    backward: bool,
    stride: usize,
    ready: VecDeque<Arc<Page>>,
}

impl Index {
    pub(crate) async fn load(device: Device, me: AccountId) -> Result<Self, Error> {
        let (row, head) = Row::read::<Head>(&device, PREFIX).await?;
        if head.cursor == 0 {
            for prefix in FORMER_PREFIXES {
                table::clear(&device, prefix).await?;
            }
        }
        let (own_name, settings, blocks, unsaved, recent) = Default::default();
        Ok(Self {
            device,
            me,
            own_name,
            row,
            head: Arc::new(head),
            settings,
            blocks,
            unsaved,
            unsaved_weight: 0,
            recent,
            later: None,
        })
    }

    /// Folds in what the device has stored since the last time.
    pub(crate) async fn refresh(&mut self) -> Result<(), Error> {
        let read = |device: &Device, after| ask_chat!(device, ChatCommand::Recorded { after, limit: BATCH, only: None } => Recorded);
        let mut reading = read(&self.device, self.cursor());
        loop {
            let batch = reading.await?;
            let cursor = batch.last().map_or(self.cursor(), |(cursor, _)| *cursor);
            // The device reads the next batch while this one is folded.
            let next = (batch.len() == BATCH).then(|| read(&self.device, cursor));
            for (_, message) in batch {
                self.fold(message).await?;
            }
            if cursor != self.cursor() {
                Arc::make_mut(&mut self.head).cursor = cursor;
            }
            let most = if next.is_some() { UNSAVED_AT_WORK } else { UNSAVED_AT_REST };
            if self.unsaved_weight >= most && !self.save().await? {
                let stored = Self::load(self.device.clone(), self.me).await?;
                *self = Self { own_name: self.own_name.clone(), ..stored };
                reading = read(&self.device, self.cursor());
                continue;
            }
            let Some(next) = next else { return Ok(()) };
            reading = next;
        }
    }

    /// How many messages have been folded.
    pub(crate) fn cursor(&self) -> u64 {
        self.head.cursor
    }

    pub(crate) fn settings(&self) -> &Settings {
        &self.settings
    }

    /// The `seq` up to which an answer has marked a conversation as read, as answers did up to 0.3.0.
    pub(crate) fn formerly_answered(&self, chat: ChatId) -> u64 {
        self.head.answered.get(&chat).copied().unwrap_or(0)
    }

    pub(crate) fn is_own(&self, post: View<'_>) -> bool {
        post.author().account == self.me
    }

    pub(crate) fn mentions_me(&self, post: View<'_>) -> bool {
        !self.is_own(post) && post.text().is_ok_and(|text| mentions(text, &self.own_name))
    }

    /// As [`Self::mentions_me`], for the message as it came.
    pub(crate) fn came_with_mention(&self, post: View<'_>) -> bool {
        post.first_text().is_some_and(|text| mentions(text, &self.own_name))
    }

    pub(crate) fn profiles(&self) -> &Profiles {
        &self.head.profiles
    }

    pub(crate) fn display_name(&self, account: &AccountId) -> Option<String> {
        let name = match *account == self.me {
            true => &self.settings.display_name.1,
            false => &self.profiles().received.get(account)?.display_name.1,
        };
        (!name.is_empty() && !self.blocks(account)).then(|| name.clone())
    }

    pub(crate) fn shares(&self) -> &Shares {
        &self.head.shares
    }

    pub(crate) fn hides(&self, post: View<'_>) -> bool {
        self.blocks(&post.author().account)
    }

    /// An account never blocks itself, whatever a thief has said, since no command could end that.
    pub(crate) fn blocks(&self, account: &AccountId) -> bool {
        let is_blocked = match &self.blocks {
            Some(blocks) => blocks.contains(account),
            None => self.settings.blocks(account),
        };
        *account != self.me && is_blocked
    }

    pub(crate) fn with_blocks(self, blocks: Option<Arc<BTreeSet<AccountId>>>) -> Self {
        Self { blocks, ..self }
    }

    /// What to call an account. If its name is saved for another, it is shown with its id.
    pub(crate) fn name_of(&self, account: AccountId, name: &str) -> String {
        match account != self.me && self.settings().named(name).any(|saved| saved != account) {
            true => format!("{name}#{account:.16}"),
            false => name.to_owned(),
        }
    }

    /// The page that holds the place `seq`.
    pub(crate) async fn page(&mut self, chat: ChatId, seq: u64) -> Result<Arc<Page>, Error> {
        let place = (chat, Page::number(seq));
        if let Some(page) = self.unsaved.get(&place).or(self.recent.get(&place)) {
            return Ok(page.clone());
        }
        let page = self.stored(place).await?;
        if self.recent.len() >= 8 * MAX_PAGES_AT_ONCE {
            self.recent.clear();
        }
        self.recent.insert(place, page.clone());
        Ok(page)
    }

    /// Where this device holds what its message at `from_seq` refers to. The sender may have counted
    /// the cluster's relapses differently. One that has yet to come is awaited at its place at the
    /// store, since there is no telling how it will be counted.
    pub(crate) async fn locate(
        &mut self,
        chat: ChatId,
        from_seq: u64,
        target: Target,
    ) -> Result<Target, Error> {
        let (shift, now) = (Message::RELAPSE_SHIFT, from_seq >> Message::RELAPSE_SHIFT);
        let after = |rollbacks| Target {
            seq: (rollbacks << shift) | (target.seq % (1 << shift)),
            ..target
        };
        for held in (0..=now).map(after).filter(|_| now > 0) {
            if self.page(chat, held.seq).await?.post(held).is_some() {
                return Ok(held);
            }
        }
        Ok(after(if place(target.seq) < place(from_seq) { 0 } else { now }))
    }

    /// A message's line, with what it replies to.
    pub(crate) async fn show(&mut self, chat: ChatId, post: View<'_>) -> Result<Shown, Error> {
        let called = |who, name: &str| (!self.blocks(&who)).then(|| self.name_of(who, name));
        let mut shown = post.show(chat, called);
        shown.from = self.name_of(post.author().account, &shown.from);
        shown.mentions_me = self.mentions_me(post);
        shown.display_name = self.display_name(&post.author().account);
        if let Some(quote) = &mut shown.reply_to {
            let to = Target { seq: quote.seq, id: quote.id };
            let to = self.locate(chat, post.at().seq, to).await?;
            *quote = self.quote(chat, to).await?;
        }
        Ok(shown)
    }

    /// The start of a message as it now stands. It is blank if the message is not to be seen here.
    pub(crate) async fn quote(&mut self, chat: ChatId, at: Target) -> Result<Quote, Error> {
        let at = self.follow_move(chat, at).await?;
        let page = self.page(chat, at.seq).await?;
        Ok(page
            .post(at)
            .filter(|post| !self.hides(*post))
            .map_or(at.into(), |post| self.start_of(post)))
    }

    /// Where the message of `at` is, if a restore has lost that place and it has been saved again.
    /// A device that never held the old place has only the id to go by.
    async fn follow_move(&mut self, chat: ChatId, at: Target) -> Result<Target, Error> {
        if self.page(chat, at.seq).await?.post(at).is_some() {
            return Ok(at);
        }
        let next_era = ((place(at.seq) >> ERA_SHIFT) + 1) << ERA_SHIFT;
        if self.later.as_ref().is_none_or(|it| (it.chat, it.from) != (chat, next_era)) {
            let (mut walk, mut places) =
                (Walk::new(chat, next_era..u64::MAX, false), BTreeMap::new());
            while let Some(page) = walk.next(self).await? {
                for Target { seq, id } in page.posts().map(View::at) {
                    places.entry(id).or_insert(seq);
                }
            }
            self.later = Some(Arc::new(Later { chat, from: next_era, places }));
        }
        let seq = self.later.as_ref().and_then(|it| it.places.get(&at.id));
        Ok(seq.map_or(at, |&seq| Target { seq, ..at }))
    }

    pub(crate) fn start_of(&self, post: View<'_>) -> Quote {
        let quote = post.quote();
        Quote { from: self.name_of(post.author().account, &quote.from), ..quote }
    }

    async fn fold(&mut self, mut message: Message) -> Result<(), Error> {
        let (chat, at) = (message.chat, Target { seq: message.seq, id: message.id });
        self.later = None;
        let awaited = Target { seq: place(at.seq), ..at };
        let has_marks = awaited != at && self.page(chat, awaited.seq).await?.awaits(awaited);
        for &seq in message.former_seqs.iter().chain(has_marks.then_some(&awaited.seq)) {
            let marks = self.edit(chat, seq).await?.take_moved(Target { seq, ..at });
            self.edit(chat, at.seq).await?.put_moved(at, marks);
        }
        let content = std::mem::replace(&mut message.content, Content::Unreadable);
        self.unsaved_weight += 1 + match &content {
            Content::Text(text) => text.len() / 1024,
            Content::App { bytes, .. } => bytes.len() / 1024,
            _ => 0,
        };
        let is_own = message.account == self.me && chat == ChatId::direct(&self.me, &self.me);
        let note = Note::parse(&content);
        self.fold_profile(&message, note.as_ref());
        let said = match (note, content) {
            (_, Content::Text(text)) => Some(Said::Text { text, reply_to: None }),
            (_, Content::File(it)) => {
                let reply_to = match it.reply_to {
                    Some((seq, id)) => Some(self.locate(chat, at.seq, Target { seq, id }).await?),
                    None => None,
                };
                Some(Said::File { file: Box::new((&*it).into()), text: it.caption, reply_to })
            }
            (Some(Note::Reply { to, text }), _) => {
                Some(Said::Text { text, reply_to: Some(self.locate(chat, at.seq, to).await?) })
            }
            (Some(Note::Mark { on, kind, value }), _) => {
                let on = self.locate(chat, at.seq, on).await?;
                let mentions_me = kind == MarkKind::Edit
                    && message.account != self.me
                    && mentions(&value, &self.own_name);
                self.edit(chat, on.seq).await?.add_mark(&message, on, kind, value);
                if mentions_me {
                    self.edit(chat, on.seq).await?.note_mention(&message, on);
                    self.edit(chat, at.seq).await?.add_mentioning_edit(&message, on);
                }
                None
            }
            (Some(Note::Setting(_) | Note::Set { .. } | Note::Profile(_)), _) => None,
            (Some(Note::Share { keeper, sealed }), _) => {
                Some(self.fold_share(&message, keeper, sealed, None))
            }
            (Some(Note::Entrusted { keeper, sealed, origin }), _) => {
                Some(self.fold_share(&message, keeper, sealed, Some(origin)))
            }
            (Some(Note::Kept(all)), _) => {
                if is_own {
                    all.into_iter().for_each(|kept| self.take_back(kept));
                }
                None
            }
            (None, _) => Some(Said::Unreadable),
        };
        match said {
            Some(said) => {
                if message.account == self.me && is_former_mark(at.id, message.at_ms) {
                    let last = at.seq.max(self.formerly_answered(chat));
                    Arc::make_mut(&mut self.head).answered.insert(chat, last);
                }
                if let Some(seq) = self.edit(chat, at.seq).await?.add_post(&message, said) {
                    self.add_early_edit(chat, seq, at).await?;
                }
            }
            None if self.page(chat, at.seq).await?.post(at).is_some() => {
                self.edit(chat, at.seq).await?.remove_post(at);
            }
            None => {}
        }
        Ok(())
    }

    /// Fetches the text of the edit at `seq`, now that the message that it is `on` has come.
    async fn add_early_edit(&mut self, chat: ChatId, seq: u64, on: Target) -> Result<(), Error> {
        let read = ChatCommand::History { chat: chat.into(), after: seq - 1, limit: 1 };
        if let Some(edit) = ask_chat!(self.device, read => Messages).await?.pop()
            && let Some(Note::Mark { kind, value, .. }) = Note::parse(&edit.content)
            && edit.seq == seq
        {
            self.edit(chat, on.seq).await?.add_mark(&edit, on, kind, value);
        }
        Ok(())
    }

    fn fold_profile(&mut self, message: &Message, note: Option<&Note>) {
        fn of(head: &mut Arc<Head>) -> &mut Profiles {
            Arc::make_mut(&mut Arc::make_mut(head).profiles)
        }
        let note = match note {
            Some(Note::Profile(note)) => Some(note),
            Some(Note::Mark { kind: MarkKind::Reaction, .. }) => return,
            _ => None,
        };
        if message.account == self.me {
            of(&mut self.head).note_own(message, note);
        } else if let Some(note) = note {
            of(&mut self.head).receive(message, note);
        }
    }

    fn fold_share(
        &mut self,
        message: &Message,
        keeper: AccountId,
        sealed: Bytes,
        origin: Option<Origin>,
    ) -> Said {
        let shares = &mut Arc::make_mut(&mut self.head).shares;
        if keeper == self.me {
            shares.receive(message, sealed, origin);
        } else if message.account == self.me {
            shares.give(message, keeper, origin);
        }
        Said::Share
    }

    /// All that the account's devices share.
    pub(crate) async fn kept(&self) -> Result<Vec<Kept>, Error> {
        let shares = self.held_shares().await?.into_iter().map(Kept::from);
        Ok(self.settings().kept().chain(shares).collect())
    }

    fn take_back(&mut self, kept: Kept) {
        let shares = &mut Arc::make_mut(&mut self.head).shares;
        match kept {
            Kept::Setting { .. } | Kept::Versioned { .. } => {}
            Kept::Share { owner, share } => shares.hold(owner, share, None),
            Kept::Entrusted { owner, share, origin } => shares.hold(owner, share, Some(origin)),
        }
    }

    async fn edit(&mut self, chat: ChatId, seq: u64) -> Result<&mut Page, Error> {
        let place = (chat, Page::number(seq));
        if !self.unsaved.contains_key(&place) {
            self.recent.remove(&place);
            self.unsaved.insert(place, self.stored(place).await?);
        }
        Ok(Arc::make_mut(self.unsaved.entry(place).or_default()))
    }

    async fn stored(&self, (chat, number): (ChatId, u64)) -> Result<Arc<Page>, Error> {
        let bytes = table::get(&self.device, &page_key(chat, number)).await?;
        Ok(bytes.as_deref().map(table::decode).transpose()?.unwrap_or_default())
    }

    /// False if another process saved first. Then this copy must be dropped. Saving only spares the
    /// next start some folding, so what the disk does not take stays in memory.
    async fn save(&mut self) -> Result<bool, Error> {
        self.unsaved_weight = 0;
        let before = self.clone();
        let pages = std::mem::take(&mut self.unsaved).into_iter();
        let rows = pages.map(|((chat, n), page)| (page_key(chat, n), Some(table::encode(&page))));
        let rows = rows.chain(Arc::make_mut(&mut self.head).shares.take_rows());
        match self.row.replace(&self.device, &self.head, rows.collect()).await {
            Err(Error::Disk { .. }) => *self = before,
            saved => return saved,
        }
        Ok(true)
    }
}

impl Walk {
    /// Over the pages that hold the places `seqs`. The first and last may hold others too.
    pub(crate) fn new(chat: ChatId, seqs: Range<u64>, backward: bool) -> Self {
        let numbers = Page::number(seqs.start)..Page::number(seqs.end) + 1;
        Self { chat, numbers, backward, stride: 1, ready: VecDeque::new() }
    }

    pub(crate) fn newest_first(chat: ChatId) -> Self {
        Self::new(chat, 0..u64::MAX, true)
    }

    /// Reads its first page, which its clones then share.
    pub(crate) async fn begun(mut self, index: &Index) -> Result<Self, Error> {
        self.read(index).await.map(|()| self)
    }

    pub(crate) async fn next(&mut self, index: &Index) -> Result<Option<Arc<Page>>, Error> {
        if self.ready.is_empty() && !self.numbers.is_empty() {
            self.read(index).await?;
        }
        Ok(if self.backward { self.ready.pop_back() } else { self.ready.pop_front() })
    }

    async fn read(&mut self, index: &Index) -> Result<(), Error> {
        let Range { start, end } = self.numbers;
        let (from, to) = (page_key(self.chat, start), page_key(self.chat, end));
        let rows = table::scan(&index.device, from, to, self.backward, self.stride).await?;
        let number = |key: &Bytes| key.last_chunk().map_or(0, |bytes| u64::from_be_bytes(*bytes));
        let reached = rows.get(self.stride - 1).map(|(key, _)| number(key));
        let (covered, rest) = match reached {
            Some(reached) if self.backward => (reached..end, start..reached),
            Some(reached) => (start..reached + 1, reached + 1..end),
            None => (start..end, 0..0),
        };
        let mut pages = BTreeMap::new();
        for (key, value) in rows {
            pages.insert(number(&key), table::decode(&value)?);
        }
        let unsaved = index.unsaved.range((self.chat, covered.start)..(self.chat, covered.end));
        pages.extend(unsaved.map(|((_, number), page)| (*number, page.clone())));
        self.ready = pages.into_values().collect();
        self.numbers = rest;
        self.stride = MAX_PAGES_AT_ONCE.min(2 * self.stride);
        Ok(())
    }
}

fn page_key(chat: ChatId, number: u64) -> Bytes {
    [PREFIX, b"/", chat.as_ref(), &number.to_be_bytes()].concat().into()
}

#[cfg(test)]
mod tests;
