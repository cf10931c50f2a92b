//! The last entries of a new device's history, which it may not have read when the store loses some.
//!
//! A hash at the end of history shows that a log has forked, and *history checkpoints* show where. They are entries
//! from before the device began, so they can hide no news, and they need no clock.

use lanternpost_wire::{
    ChatId, Checkpoint, End, Filter, Head, HistoryCheckpoint, LogHash, Read, Request, Stored,
};

use crate::chat::common::tables::Table;
use crate::chat::log::Log;
use crate::storage::{Db, Key};

/// So many last entries are history checkpoints, in so many of the conversations that were written in last. Those
/// are what a rollback loses first.
pub const HISTORY_CHECKPOINT_ENTRIES: usize = 256;
const HISTORY_CHECKPOINT_CHATS: usize = 32;
/// The most in a link's note. They are fetched and sent again while the user waits.
const NOTED_HISTORY_CHECKPOINTS: usize = 1_024;

/// Those of `heads` that get history checkpoints.
pub fn pick(mut heads: Vec<Head>) -> Vec<Head> {
    heads.retain(|head| head.hash != LogHash::default());
    heads.sort_by_key(|head| std::cmp::Reverse(head.at_ms));
    heads.truncate(HISTORY_CHECKPOINT_CHATS);
    heads
}

/// How many history checkpoints a link's note has room for below each of `heads`.
pub fn share(heads: &[Head]) -> usize {
    let count = |each: usize| heads.iter().map(|head| head.seq.min(each as u64)).sum::<u64>();
    (1..=HISTORY_CHECKPOINT_ENTRIES)
        .rfind(|each| count(*each) <= NOTED_HISTORY_CHECKPOINTS as u64)
        .unwrap_or(1)
}

/// Whether a log may have more history checkpoints than these.
pub fn are_few(history_checkpoints: &[HistoryCheckpoint]) -> bool {
    history_checkpoints.len() < HISTORY_CHECKPOINT_ENTRIES
        && history_checkpoints.iter().all(|history_checkpoint| history_checkpoint.at.seq > 1)
}

pub fn request(head: &Head, count: usize) -> Request {
    let (from, filter, limit) = (End::Newest, Filter::HistoryCheckpoints, count as u32);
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

/// Keeps `history_checkpoints`, unless they are of another log than the one whose history ends at `end`.
pub fn keep(
    db: &mut Db,
    chat: ChatId,
    end: Checkpoint,
    mut history_checkpoints: Vec<HistoryCheckpoint>,
) {
    history_checkpoints
        .retain(|history_checkpoint| history_checkpoint.at.hash != LogHash::default());
    history_checkpoints.sort_unstable_by_key(|history_checkpoint| history_checkpoint.at);
    history_checkpoints.dedup_by_key(|history_checkpoint| history_checkpoint.at.seq);
    if history_checkpoints.last().is_some_and(|top| top.at == end) {
        db.put(Table::HistoryCheckpoints.of(chat), &history_checkpoints);
    }
}

/// Lowest first.
pub fn load(db: &Db, chat: ChatId) -> Vec<HistoryCheckpoint> {
    db.get(&Table::HistoryCheckpoints.of(chat)).unwrap_or_default()
}

/// The log is the same only up to `common`, so the history checkpoints above that are known by their names from
/// now on. Says whether they are all the history there is above it.
pub fn on_fork(db: &mut Db, chat: ChatId, common: u64) -> bool {
    let history_checkpoints = load(db, chat);
    for history_checkpoint in
        history_checkpoints.iter().filter(|history_checkpoint| history_checkpoint.at.seq > common)
    {
        db.put(name_key(chat, history_checkpoint), &());
    }
    history_checkpoints.first().is_some_and(|lowest| lowest.at.seq <= common)
}

/// Whether an entry is a history checkpoint that the store had lost, wherever it lies now.
pub fn is_lost_history_checkpoint(db: &Db, log: &Log, stored: &Stored) -> bool {
    log.rewinds > 0 && db.get::<()>(&name_key(log.chat, &stored.history_checkpoint())).is_some()
}

fn name_key(chat: ChatId, history_checkpoint: &HistoryCheckpoint) -> Key {
    Table::HistoryCheckpoints.of(chat).bytes(&history_checkpoint.name)
}
