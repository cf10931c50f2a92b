//! The last entries of a new device's history, which it may not have read when the store loses some.
//!
//! A hash at the end of history shows that a log has forked, and *rungs* show where. They are entries
//! from before the device began, so they can hide no news, and they need no clock.

use lanternpost_wire::{
    ChatId, Checkpoint, End, Filter, Head, LogHash, Read, Request, Rung, Stored,
};

use crate::chat::common::tables::Table;
use crate::chat::log::Log;
use crate::storage::{Db, Key};

/// So many last entries are rungs, in so many of the conversations that were written in last. Those
/// are what a rollback loses first.
pub const RUNG_ENTRIES: usize = 256;
const RUNG_CHATS: usize = 32;
/// The most in a link's note. They are fetched and sent again while the user waits.
const NOTED_RUNGS: usize = 1_024;

/// Those of `heads` that get rungs.
pub fn pick(mut heads: Vec<Head>) -> Vec<Head> {
    heads.retain(|head| head.hash != LogHash::default());
    heads.sort_by_key(|head| std::cmp::Reverse(head.at_ms));
    heads.truncate(RUNG_CHATS);
    heads
}

/// How many rungs a link's note has room for below each of `heads`.
pub fn share(heads: &[Head]) -> usize {
    let count = |each: usize| heads.iter().map(|head| head.seq.min(each as u64)).sum::<u64>();
    (1..=RUNG_ENTRIES).rfind(|each| count(*each) <= NOTED_RUNGS as u64).unwrap_or(1)
}

/// Whether a log may have more rungs than these.
pub fn are_few(rungs: &[Rung]) -> bool {
    rungs.len() < RUNG_ENTRIES && rungs.iter().all(|rung| rung.at.seq > 1)
}

pub fn request(head: &Head, count: usize) -> Request {
    let (from, filter, limit) = (End::Newest, Filter::Rungs, count as u32);
    Request::Read(Read {
        chat: head.chat,
        after: 0,
        until: head.seq,
        from,
        filter,
        limit,
        bytes: None,
    })
}

/// Keeps `rungs`, unless they are of another log than the one whose history ends at `end`.
pub fn keep(db: &mut Db, chat: ChatId, end: Checkpoint, mut rungs: Vec<Rung>) {
    rungs.retain(|rung| rung.at.hash != LogHash::default());
    rungs.sort_unstable_by_key(|rung| rung.at);
    rungs.dedup_by_key(|rung| rung.at.seq);
    if rungs.last().is_some_and(|top| top.at == end) {
        db.put(Table::Rungs.of(chat), &rungs);
    }
}

/// Lowest first.
pub fn load(db: &Db, chat: ChatId) -> Vec<Rung> {
    db.get(&Table::Rungs.of(chat)).unwrap_or_default()
}

/// The log is the same only up to `common`, so the rungs above that are known by their names from
/// now on. Says whether they are all the history there is above it.
pub fn on_fork(db: &mut Db, chat: ChatId, common: u64) -> bool {
    let rungs = load(db, chat);
    for rung in rungs.iter().filter(|rung| rung.at.seq > common) {
        db.put(name_key(chat, rung), &());
    }
    rungs.first().is_some_and(|lowest| lowest.at.seq <= common)
}

/// Whether an entry is a rung that the store had lost, wherever it lies now.
pub fn is_lost_rung(db: &Db, log: &Log, stored: &Stored) -> bool {
    log.rewinds > 0 && db.get::<()>(&name_key(log.chat, &stored.rung())).is_some()
}

fn name_key(chat: ChatId, rung: &Rung) -> Key {
    Table::Rungs.of(chat).bytes(&rung.name)
}
