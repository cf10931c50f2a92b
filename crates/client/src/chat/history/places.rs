//! Where a message is filed once the store has lost part of its conversation's log.

use lanternpost_identity::DeviceId;
use lanternpost_wire::{ChatId, ERA_SHIFT, MessageId, Position, Stored};

use super::{History, Row, Text, last_placeholder};
use crate::api::chat::{ChatEvent, Message};
use crate::chat::common::tables::Table;
use crate::chat::log::Log;
use crate::storage::{Db, Direction, Key};
use crate::{Ctx, Event};

const SHIFT: u32 = Message::RELAPSE_SHIFT;
const PAGE_ROWS: usize = 256;
/// Messages this far apart are still neighbours, as with a marker and a key record between them.
const NEIGHBOUR_SEQS: u64 = 4;

fn move_key(from: Position) -> Key {
    Table::Moves.of(from.chat).u64(from.seq)
}

/// The message that was filed at `at`, and where it is now.
pub(super) fn follow(db: &Db, mut at: Position) -> Option<(Position, Row)> {
    loop {
        match db.get(&Row::key(at)) {
            Some(row) => return Some((at, row)),
            None => at.seq = db.get(&move_key(at))?,
        }
    }
}

/// [`follow`] for each of `places`. Neighbours are read in one scan, which costs far less.
pub(super) fn follow_all(db: &Db, places: &[Position]) -> Vec<Option<(Position, Row)>> {
    let are_near = |a: &Position, b: &Position| {
        a.chat == b.chat && a.seq < b.seq && b.seq - a.seq <= NEIGHBOUR_SEQS
    };
    let mut found = Vec::with_capacity(places.len());
    for neighbours in places.chunk_by(are_near) {
        let mut rows = Vec::new();
        if let [first, .., last] = neighbours {
            let [from, to] = [first.seq, last.seq.saturating_add(1)].map(u64::to_be_bytes);
            let prefix = Table::Messages.of(first.chat);
            rows = db.range(&prefix, (&from, &to), Direction::Forward, usize::MAX);
        }
        let mut rows = rows.into_iter().peekable();
        found.extend(neighbours.iter().map(|&at| {
            let seq = at.seq.to_be_bytes();
            while rows.next_if(|(key, _)| key[..] < seq[..]).is_some() {}
            let row = rows.next_if(|(key, _)| *key == seq);
            row.map(|(_, row)| (at, row)).or_else(|| follow(db, at))
        }));
    }
    found
}

/// The last messages held below `at`, newest first, each with its `seq`.
fn below(db: &Db, at: Position, limit: usize) -> Vec<(u64, Row)> {
    let rows = db.scan_back(&Table::Messages.of(at.chat), Some(&at.seq.to_be_bytes()), limit);
    let numbered = |(key, row): (Vec<u8>, _)| Some((u64::from_be_bytes(key.try_into().ok()?), row));
    rows.into_iter().filter_map(numbered).collect()
}

fn index_key(chat: ChatId, device: DeviceId, id: MessageId) -> Key {
    Table::Places.of(chat).bytes(&device.0).bytes(&id.0)
}

/// Whether this conversation's messages are listed by id. Few ever need that.
pub(super) fn is_indexed(db: &Db, log: &Log) -> bool {
    log.rewinds > 0 && db.get::<()>(&Table::Places.of(log.chat)).is_some()
}

pub(super) fn index(db: &mut Db, at: Position, row: &Row) {
    db.put(index_key(at.chat, row.device, row.id), &at.seq);
}

pub(super) fn unindex(db: &mut Db, chat: ChatId, row: &Row) {
    db.delete(index_key(chat, row.device, row.id));
}

/// This entry's message, wherever it is held. The first search of a conversation indexes it.
fn find(db: &mut Db, log: &Log, stored: &Stored) -> Option<(Position, Row)> {
    let chat = log.chat;
    if !is_indexed(db, log) {
        let mut end = Position { chat, seq: u64::MAX };
        while let page @ [.., (seq, _)] = &below(db, end, PAGE_ROWS)[..] {
            page.iter().for_each(|(seq, row)| index(db, Position { chat, seq: *seq }, row));
            end.seq = *seq;
        }
        db.put(Table::Places.of(chat), &());
    }
    let seq = db.get(&index_key(chat, stored.entry.device, stored.entry.id))?;
    let at = Position { chat, seq };
    db.get::<Row>(&Row::key(at)).filter(|row| row.is_of(stored)).map(|row| (at, row))
}

/// This entry's message, if it is held from another era. In an earlier one it was lost. In a later
/// one it was saved again, and then a backup was restored that has its first save.
fn find_in_other_era(
    cx: &mut Ctx,
    log: &Log,
    at: Position,
    stored: &Stored,
) -> Option<(Position, Row)> {
    let (era, keeps_all) = (stored.seq >> ERA_SHIFT, cx.config.keep_messages.is_none());
    find(&mut cx.db, log, stored).filter(|(was, _)| {
        let held_era = (was.seq % (1 << SHIFT)) >> ERA_SHIFT;
        let was_skipped = was.seq % (1 << SHIFT) <= log.skipped_to && log.skipped_to < stored.seq;
        if was.seq < at.seq { held_era < era || was_skipped } else { held_era > era && keeps_all }
    })
}

impl Row {
    fn is_of(&self, stored: &Stored) -> bool {
        (self.id, self.device) == (stored.entry.id, stored.entry.device)
    }
}

impl History {
    /// Where an entry with this `seq` and time belongs. What was saved after a rollback sorts after all that
    /// was held by then. A message that is older than one of those has outlasted the rollback, and
    /// sorts among them, unless an earlier entry has already shown the log to have forked.
    pub fn place_of(&self, cx: &Ctx, log: &Log, own_seq: u64, at_ms: u64) -> Position {
        let within = |count: u64| Position { chat: log.chat, seq: count << SHIFT | own_seq };
        let mut count = self.rollbacks + log.rollbacks;
        while count > 0
            && let Some((seq, row)) = below(&cx.db, within(count), 1).pop()
            && seq >> SHIFT < count
            && seq % (1 << SHIFT) >= own_seq
            && row.at_ms >= at_ms
        {
            count = seq >> SHIFT;
        }
        within(count)
    }

    /// Where the message of `stored` belongs.
    pub(super) fn place(&self, cx: &Ctx, log: &Log, stored: &Stored) -> Position {
        let mut at = self.place_of(cx, log, stored.seq, stored.at_ms);
        // A store that uses a `seq` again must not displace what is held, even before that is noticed.
        while (cx.era() > 0 || log.rewinds > 0 || !log.checkpoints.are_sure())
            && at.seq <= log.last_message
            && cx.db.get::<Row>(&Row::key(at)).is_some_and(|row| row.id != stored.entry.id)
        {
            at.seq = at.seq.wrapping_add(1 << SHIFT);
        }
        at
    }

    /// Takes a message that has been recorded before. If a restore lost it and it was saved again,
    /// it moves to the place that other devices give it. If it is a placeholder, the rewind has
    /// ended its wait for a key, so it opens now or waits again.
    pub(super) fn meet_again(&mut self, cx: &mut Ctx, log: &mut Log, stored: &Stored, text: Text) {
        let at = self.place(cx, log, stored);
        let held = cx.db.get::<Row>(&Row::key(at)).filter(|row| row.is_of(stored));
        let held = held.map(|row| (at, row)).or_else(|| find_in_other_era(cx, log, at, stored));
        let Some((was, mut row)) = held else { return };
        let is_locked = row.text.may_open();
        let opens = is_locked && matches!(text, Text::Envelope(_));
        if was != at {
            cx.db.delete(Row::key(was));
            cx.db.put(move_key(was), &at.seq);
            cx.db.delete(move_key(at));
            row.former_seqs.retain(|seq| *seq != at.seq);
            row.former_seqs.push(was.seq);
            log.note_message(at.seq, stored);
            cx.emit(Event::Chat(ChatEvent::Changed(at.chat)));
        } else if !is_locked {
            return;
        }
        (row.n, row.at_ms) = (stored.entry.n, stored.at_ms);
        if is_locked {
            row.text = text;
        }
        if opens && row.position > 0 && last_placeholder(&cx.db) > 0 {
            (row.position, row.has_moved) = (self.inbox.push(&mut cx.db, at), true);
        }
        self.file(&mut cx.db, log, at, &row);
        if opens {
            let message = row.message(cx, at);
            cx.emit(Event::Chat(ChatEvent::Repaired(message)));
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};

    use super::*;
    use crate::MemoryStorage;

    #[test]
    fn a_scan_finds_what_single_reads_do_among_gaps_moves_and_uncommitted_rows() {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let (mut db, mut places) = (Db::new(Box::new(MemoryStorage::default()), 0), Vec::new());
        for n in 1..2_000 {
            let at = Position { chat: ChatId([(n / 50 % 2) as u8; _]), seq: n };
            let (id, account, device, at_ms, position, former_seqs, has_moved) = Default::default();
            let text = Text::Envelope("hello".into());
            let row = Row { id, account, device, n, at_ms, position, text, former_seqs, has_moved };
            match rng.random_range(0..20) {
                0 => db.commit().unwrap(),
                1 => {
                    db.put(move_key(at), &(n << 20));
                    db.put(Row::key(Position { seq: n << 20, ..at }), &row);
                }
                _ => db.put(Row::key(at), &row),
            }
            places.extend(std::iter::repeat_n(at, rng.random_range(2..=10) / 5));
        }
        let name = |found: Option<(Position, Row)>| found.map(|(at, row)| (at, row.n));
        assert_eq!(
            Vec::from_iter(follow_all(&db, &places).into_iter().map(name)),
            Vec::from_iter(places.iter().map(|at| name(follow(&db, *at))))
        );
    }
}
