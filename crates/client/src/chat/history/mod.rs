//! The messages that a device holds, in all its conversations, and the order in which they came.

mod ids;
pub mod last_sent;
pub mod own_texts;
mod places;
pub mod skipped;

use bytes::Bytes;
use lanternpost_crypto::{Hash, Secret};
use lanternpost_identity::{AccountId, DeviceId};
use lanternpost_wire::{ChatId, Entry, MessageId, Position, Stored, Version, cbor};
use serde::{Deserialize, Serialize};

use self::ids::Ids;
use self::own_texts::{OwnText, TextDigest};
use crate::api::chat::{ChatEvent, Content, Message};
use crate::api::content::Amendment;
use crate::chat::common::facts;
use crate::chat::common::tables::Table;
use crate::chat::keys::cipher::{Channel, Ratchet};
use crate::chat::log::Log;
use crate::storage::{Db, Key};
use crate::{Ctx, Event};

const FEED_BLOCK: usize = 512;

/// What a message said.
#[derive(Serialize, Deserialize)]
pub enum Text {
    Envelope(Bytes),
    /// A ciphertext that its key does not open.
    Garbled(Bytes),
    /// A ciphertext whose key no one has repaired yet, and the root that its ratchet key needs.
    Locked {
        generation: u64,
        root: Hash,
        ciphertext: Bytes,
    },
    /// An entry of a kind that the version `by` does not know, and the root at its author's epoch.
    Skipped {
        by: Version,
        root: Hash,
        payload: cbor::Unknown,
    },
}

impl Text {
    /// Whether a repaired key or an update may yet make it readable.
    fn may_open(&self) -> bool {
        matches!(self, Self::Locked { .. } | Self::Skipped { .. })
    }

    pub fn len(&self) -> usize {
        match self {
            Self::Envelope(bytes) | Self::Garbled(bytes) => bytes.len(),
            Self::Locked { ciphertext, .. } => ciphertext.len(),
            Self::Skipped { payload, .. } => payload.encoding().len(),
        }
    }
}

#[derive(Serialize, Deserialize)]
struct Row {
    id: MessageId,
    account: AccountId,
    device: DeviceId,
    n: u64,
    at_ms: u64,
    position: u64,
    text: Text,
    former_seqs: Vec<u64>,
    /// Whether the inbox has it out of its turn, as after its placeholder.
    has_moved: bool,
}

impl Row {
    fn key(at: Position) -> Key {
        Table::Messages.of(at.chat).u64(at.seq)
    }

    /// Lists it with what it waits for.
    fn list_if_placeholder(&self, db: &mut Db, at: Position) {
        match self.text {
            Text::Locked { generation, .. } => {
                db.put(Table::Locked.of(at.chat).u64(generation).u64(at.seq), &at.seq)
            }
            Text::Skipped { by, .. } => skipped::list(db, by, at),
            Text::Envelope(_) | Text::Garbled(_) => {}
        }
    }

    fn message(&self, cx: &mut Ctx, Position { chat, seq }: Position) -> Message {
        let Self { id, account, device, n, at_ms, position, .. } = *self;
        let content = match &self.text {
            Text::Envelope(envelope) => Content::decode(envelope),
            Text::Garbled(_) | Text::Locked { .. } | Text::Skipped { .. } => Content::Unreadable,
        };
        let from = facts::name(cx, account);
        let former_seqs = self.former_seqs.clone();
        let (trail, is_repair) = (0, false);
        Message {
            id,
            chat,
            seq,
            account,
            from,
            device,
            n,
            at_ms,
            content,
            position,
            former_seqs,
            trail,
            is_repair,
        }
    }

    /// The message as the inbox has it at `position`. A placeholder that was handed out stays one,
    /// and its text gets a later position, so that every reader gets that text once.
    fn hand_out(&self, cx: &mut Ctx, at: Position, (position, trail): (u64, u32)) -> Message {
        if self.text.may_open() && position > last_placeholder(&cx.db) {
            cx.db.put(Table::Readers.key(), &position);
        }
        let message = self.message(cx, at);
        match position < self.position {
            true => Message { content: Content::Unreadable, position, trail, ..message },
            false => Message { trail, is_repair: self.has_moved, ..message },
        }
    }
}

/// The last position at which the inbox has handed out a message that lacked its key.
fn last_placeholder(db: &Db) -> u64 {
    db.get(&Table::Readers.key()).unwrap_or(0)
}

/// A growing list of messages. Each block is filed under its last position.
pub struct Feed {
    table: Table,
    last: u64,
    fresh: Vec<Position>,
    /// The [trail](Message::trail) at the end of the last block that was filed.
    trail: u32,
}

#[derive(Serialize, Deserialize)]
struct Block {
    last: u64,
    places: Vec<Position>,
    /// The trail before its first message. Version 0.2.0 kept none, and only the inbox has one.
    trail: Option<u32>,
}

impl Block {
    /// Each message's place, with its position and its trail.
    fn entries(&self) -> impl Iterator<Item = (Position, (u64, u32))> {
        let mut trail = self.trail;
        let numbered = (self.last + 1 - self.places.len() as u64..).zip(&self.places);
        numbered.map(move |(position, at)| {
            trail = trail.map(|before| {
                let parts = [&before.to_be_bytes()[..], &at.chat.0, &at.seq.to_be_bytes()];
                let [a, b, c, d, ..] = Hash::of("lanternpost 1 inbox trail", &parts).0;
                u32::from_be_bytes([a, b, c, d])
            });
            (*at, (position, trail.unwrap_or(0)))
        })
    }

    fn end(&self) -> (u64, u32) {
        self.entries().last().map_or((self.last, 0), |(_, end)| end)
    }
}

impl Feed {
    /// An empty feed starts above `floor`.
    fn load(db: &Db, table: Table, floor: u64) -> Self {
        let block = db.scan_back::<Block>(&table.key(), None, 1).pop();
        let (last, trail) = block.map_or((floor, 0), |(_, block)| block.end());
        Self { table, last, fresh: Vec::new(), trail }
    }

    /// The position of its last message.
    pub fn last(&self) -> u64 {
        self.last
    }

    fn push(&mut self, db: &mut Db, at: Position) -> u64 {
        if self.fresh.len() == FEED_BLOCK {
            self.save(db);
        }
        self.fresh.push(at);
        self.last += 1;
        self.last
    }

    fn save(&mut self, db: &mut Db) {
        if !self.fresh.is_empty() {
            let trail = matches!(self.table, Table::Inbox).then_some(self.trail);
            let block = Block { last: self.last, places: std::mem::take(&mut self.fresh), trail };
            self.trail = block.end().1;
            db.put(self.table.key().u64(self.last), &block);
        }
    }

    /// The conversations of the messages above the position `after`, and the last position.
    pub fn chats_after(&mut self, db: &mut Db, mut after: u64) -> (Vec<ChatId>, u64) {
        self.save(db);
        let mut chats = std::collections::BTreeSet::new();
        while after < self.last
            && let Some((_, block)) =
                db.scan::<Block>(&self.table.key(), &(after + 1).to_be_bytes(), 1).pop()
        {
            let later = (after + 1..=block.last).rev().zip(block.places.iter().rev());
            chats.extend(later.map(|(_, at)| at.chat));
            after = block.last;
        }
        (Vec::from_iter(chats), self.last)
    }

    /// The first `limit` messages above the position `after`, each with its position.
    pub fn read(&mut self, cx: &mut Ctx, after: u64, limit: usize) -> Vec<(u64, Message)> {
        self.read_of(cx, None, after, limit)
    }

    /// As [`Feed::read`]. With `only`, it gives those of that conversation, and the very last.
    pub fn read_of(
        &mut self,
        cx: &mut Ctx,
        only: Option<ChatId>,
        mut after: u64,
        limit: usize,
    ) -> Vec<(u64, Message)> {
        self.save(&mut cx.db);
        let mut found = Vec::new();
        while found.len() < limit && after < self.last {
            let from = (after + 1).to_be_bytes();
            let Some((_, block)) = cx.db.scan::<Block>(&self.table.key(), &from, 1).pop() else {
                break;
            };
            let later = block.entries().filter(|&(at, (position, _))| {
                position > after && (position == self.last || only.is_none_or(|it| it == at.chat))
            });
            let (later, room) = (Vec::from_iter(later), limit - found.len());
            let wanted = Vec::from_iter(later.iter().take(room).map(|(at, _)| *at));
            let mut rows = places::follow_all(&cx.db, &wanted).into_iter();
            let kept = later.into_iter().filter_map(|(at, (position, trail))| {
                let row = rows.next().unwrap_or_else(|| places::follow(&cx.db, at));
                if row.is_none() && cx.config.keep_messages.is_none() {
                    cx.db.fail(cx.db.damaged("the cache lacks a message that it lists"));
                }
                let (at, row) = row?;
                let message = match self.table {
                    Table::Inbox => row.hand_out(cx, at, (position, trail)),
                    _ => row.message(cx, at),
                };
                Some((position, message))
            });
            found.extend(kept.take(room));
            after = block.last;
        }
        found
    }
}

/// When a message comes, compared with its sender's later ones.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Arrival {
    InTurn,
    /// They have been shown, so it is history, wherever it lies.
    Overtaken,
    /// They may have been, but it changes a message that was shown. So it is handed out as a repair.
    Late,
}

pub struct History {
    pub ids: Ids,
    /// New messages from other devices.
    pub inbox: Feed,
    /// All messages.
    pub recorded: Feed,
    /// The rollbacks that version 0.2.0 counted, for all conversations at once.
    rollbacks: u64,
}

impl History {
    pub fn load(cx: &Ctx, rollbacks: u64) -> Self {
        // The inbox of a rebuilt cache starts above the old one, whose positions readers may hold.
        let inbox = Feed::load(&cx.db, Table::Inbox, cx.now_ms.saturating_mul(1000));
        Self {
            ids: Ids::default(),
            inbox,
            recorded: Feed::load(&cx.db, Table::Recorded, 0),
            rollbacks,
        }
    }

    /// Stores and reports a message, unless its id has been shown before.
    pub fn record(
        &mut self,
        cx: &mut Ctx,
        log: &mut Log,
        stored: &Stored,
        text: Text,
        arrival: Arrival,
    ) {
        let entry = &stored.entry;
        let (is_own, keep) = (entry.device == cx.me().device, cx.config.keep_messages);
        if is_own {
            let digest =
                if let Text::Envelope(it) = &text { Some(TextDigest::of(it)) } else { None };
            OwnText::save(&mut cx.db, log, entry.id, digest);
        }
        if !self.ids.insert(&mut cx.db, entry.chat, entry.device, entry.id) {
            if log.rewinds > 0 && keep != Some(0) {
                self.meet_again(cx, log, stored, text);
            }
            return;
        }
        let (at, is_late) = (self.place(cx, log, stored), arrival == Arrival::Late);
        let is_history = !is_late && (arrival == Arrival::Overtaken || log.is_history(stored));
        log.note_message(at.seq, stored);
        // A reaction counts, since it does at the store.
        log.answered |= entry.account == cx.me().account;
        let (id, account, device, n) = (entry.id, entry.account, entry.device, entry.n);
        let (at_ms, former_seqs) = (stored.at_ms, Vec::new());
        let mut row = Row {
            id,
            account,
            device,
            n,
            at_ms,
            position: 0,
            text,
            former_seqs,
            has_moved: is_late,
        };
        if keep != Some(0) {
            if !is_own && !is_history {
                row.position = self.inbox.push(&mut cx.db, at);
            }
            self.file(&mut cx.db, log, at, &row);
            if let Some(oldest) = keep.and_then(|keep| log.last_message.checked_sub(keep as u64)) {
                forget_up_to(&mut cx.db, log, oldest);
            }
        }
        let event = match (is_history, is_own) {
            (true, _) if !cx.config.report_history => return,
            (true, _) => ChatEvent::History,
            (false, _) if is_late => ChatEvent::Repaired,
            (false, true) => ChatEvent::Own,
            (false, false) => ChatEvent::Message,
        };
        let message = row.message(cx, at);
        cx.emit(Event::Chat(event(message)));
    }

    /// Hands out the amendment at `at` as a repair, if it was filed as history although the message at
    /// `on` that it changes was news. Version 0.4.0 did that with all that were passed on.
    pub fn announce(&mut self, cx: &mut Ctx, at: Position, on: u64) {
        let row = |seq| cx.db.get::<Row>(&Row::key(Position { seq, ..at }));
        if let Some(mut amendment) = row(at.seq).filter(|it| it.position == 0)
            && row(on).is_some_and(|it| it.position > 0)
        {
            (amendment.position, amendment.has_moved) = (self.inbox.push(&mut cx.db, at), true);
            cx.db.put(Row::key(at), &amendment);
            let message = amendment.message(cx, at);
            cx.emit(Event::Chat(ChatEvent::Repaired(message)));
        }
    }

    /// Gives an edit its text, if the row at `at` only stands in for that. Returns whether it did.
    pub fn supply(
        &mut self,
        cx: &mut Ctx,
        at: Position,
        envelope: Bytes,
        arrival: Arrival,
    ) -> bool {
        let stands_in =
            |row: &Row| matches!(&row.text, Text::Envelope(it) if Amendment::is_unread_edit(it));
        let Some(mut row) = cx.db.get::<Row>(&Row::key(at)).filter(stands_in) else { return false };
        row.text = Text::Envelope(envelope);
        if arrival == Arrival::Late {
            (row.position, row.has_moved) = (self.inbox.push(&mut cx.db, at), true);
            let message = row.message(cx, at);
            cx.emit(Event::Chat(ChatEvent::Repaired(message)));
        }
        cx.db.put(Row::key(at), &row);
        self.recorded.push(&mut cx.db, at);
        cx.emit(Event::Chat(ChatEvent::Changed(at.chat)));
        true
    }

    /// The message that [`History::record`] would store now, if any.
    pub fn preview(
        &mut self,
        cx: &mut Ctx,
        log: &Log,
        stored: &Stored,
        text: Text,
    ) -> Option<Message> {
        let Entry { chat, id, account, device, n, .. } = *stored.entry;
        if self.ids.contains(&cx.db, chat, device, id) {
            return None;
        }
        let (at, at_ms, former_seqs) = (self.place(cx, log, stored), stored.at_ms, Vec::new());
        Some(
            Row { id, account, device, n, at_ms, position: 0, text, former_seqs, has_moved: false }
                .message(cx, at),
        )
    }

    fn file(&mut self, db: &mut Db, log: &Log, at: Position, row: &Row) {
        self.recorded.push(db, at);
        db.put(Row::key(at), row);
        if places::is_indexed(db, log) {
            places::index(db, at, row);
        }
        row.list_if_placeholder(db, at);
    }

    /// Opens the placeholders that waited for `key`.
    pub fn unlock(&mut self, cx: &mut Ctx, channel: Channel, key: &Secret) {
        let prefix = Table::Locked.of(channel.chat).u64(channel.generation);
        let mut moves = false;
        for (_, seq) in cx.db.scan::<u64>(&prefix, &[], usize::MAX) {
            cx.db.delete(prefix.clone().u64(seq));
            let at = Position { chat: channel.chat, seq };
            if let Some(mut row) = cx.db.get::<Row>(&Row::key(at))
                && let Text::Locked { root, ciphertext, .. } = &row.text
                && let ratchet = (Ratchet { root: *root, device: row.device, n: row.n, id: row.id })
                && let Some(envelope) = channel.decrypt(key, &ratchet, ciphertext)
            {
                row.text = Text::Envelope(envelope.into());
                // Once one has moved, those after it do too, which keeps their order.
                moves |= (1..=last_placeholder(&cx.db)).contains(&row.position);
                if moves && row.position > 0 {
                    (row.position, row.has_moved) = (self.inbox.push(&mut cx.db, at), true);
                }
                cx.db.put(Row::key(at), &row);
                self.recorded.push(&mut cx.db, at);
                let message = row.message(cx, at);
                cx.emit(Event::Chat(ChatEvent::Repaired(message)));
            }
        }
    }

    pub fn save(&mut self, db: &mut Db) {
        self.ids.save(db);
        self.inbox.save(db);
        self.recorded.save(db);
    }
}

/// Deletes the latest two messages up to `seq`, which keeps pace with those that are added.
fn forget_up_to(db: &mut Db, log: &Log, seq: u64) {
    let prefix = Table::Messages.of(log.chat);
    for (suffix, ()) in db.scan_back(&prefix, Some(&seq.saturating_add(1).to_be_bytes()), 2) {
        let key = prefix.clone().bytes(&suffix);
        if places::is_indexed(db, log)
            && let Some(row) = db.get(&key)
        {
            places::unindex(db, log.chat, &row);
        }
        db.delete(key);
    }
}

pub fn after(cx: &mut Ctx, chat: ChatId, after: u64, limit: usize) -> Vec<Message> {
    let rows = cx.db.scan(&Table::Messages.of(chat), &after.saturating_add(1).to_be_bytes(), limit);
    messages(cx, chat, rows)
}

pub fn before(cx: &mut Ctx, chat: ChatId, before: u64, limit: usize) -> Vec<Message> {
    let mut rows = cx.db.scan_back(&Table::Messages.of(chat), Some(&before.to_be_bytes()), limit);
    rows.reverse();
    messages(cx, chat, rows)
}

fn messages(cx: &mut Ctx, chat: ChatId, rows: Vec<(Vec<u8>, Row)>) -> Vec<Message> {
    let message = |(suffix, row): (Vec<u8>, Row)| {
        Some(row.message(cx, Position { chat, seq: u64::from_be_bytes(suffix.try_into().ok()?) }))
    };
    rows.into_iter().filter_map(message).collect()
}

/// The date of a conversation's last message, or else of its beginning. A new key is no activity.
pub fn last_active_ms(db: &Db, log: &Log) -> u64 {
    let last = db.get::<Row>(&Row::key(Position { chat: log.chat, seq: log.last_message }));
    last.map(|row| row.at_ms).or_else(|| db.get(&Table::Begun.of(log.chat))).unwrap_or(log.at_ms)
}

pub fn reader_position(db: &Db, reader: &str) -> u64 {
    db.get(&reader_key(reader)).unwrap_or(0)
}

pub fn mark_read(db: &mut Db, reader: &str, position: u64) {
    if position > reader_position(db, reader) {
        db.put(reader_key(reader), &position);
    }
}

fn reader_key(reader: &str) -> Key {
    Table::Readers.key().bytes(&Hash::of("lanternpost 1 reader", &[reader.as_bytes()]).0)
}
