//! Which of an account's conversations have grown since a cursor, if the cursor still means anything.
//!
//! A cursor names the account's latest entry at the shard. A shard's log is one sequence, so while
//! that entry stands, so do all the account's earlier ones. Checking it seldom costs a read.

use std::collections::{BTreeSet, VecDeque};
use std::ops::RangeInclusive;

use lanternpost_identity::AccountId;
use lanternpost_replica::Kv;
use lanternpost_wire::limits::PAGE_BYTES;
use lanternpost_wire::{ChatId, EncodedBacklog, Head, LogHash, WantedBacklog};

use super::Chats;
use super::reader::Reader;
use super::state::{Access, Listing};
use crate::cursor::{Commit, Listed, ShardCursor};
use crate::keys::Space;
use crate::{Outcome, ReadJob, Work};

/// The most heads in one shard's answer, with the muted ones.
const MAX_HEADS: usize = 2048;
/// A cursor rests on a muted conversation only to get past more than these. So few are given again
/// that those of all shards fit in one answer.
const REPEATED_MUTED: usize = 3;
/// The most conversations that one shard's backlog is taken from. More is left to reads.
const BACKLOG_CHATS: usize = 64;
/// How many of the latest entries [`Growth`] remembers.
const GROWTH_ENTRIES: usize = 2048;

/// The shard's latest entries. They only save work, and all but the last are lost at a restart.
pub(super) struct Growth(VecDeque<(Commit, ChatId)>);

impl Growth {
    pub fn open(kv: &Kv) -> Self {
        Self(Space::LastEntry.key().get(kv).into_iter().collect())
    }

    pub fn flush(&self, kv: &mut Kv) {
        self.0.back().into_iter().for_each(|last| Space::LastEntry.key().put(kv, last));
    }

    pub fn push(&mut self, commit: Commit, chat: ChatId) {
        // Without a hash, nothing tells it from another history's entry.
        if commit.hash == LogHash::default() {
            return;
        }
        // One command may add to several conversations.
        let later = self.0.iter().rev().take_while(|(it, _)| *it > commit).count();
        self.0.insert(self.0.len() - later, (commit, chat));
    }

    pub fn last_chat(&self) -> Option<ChatId> {
        self.0.back().map(|(_, chat)| *chat)
    }

    /// Forgets the oldest entries. That waits until nothing can be undone, which might need them.
    pub fn keep(&mut self) {
        self.0.drain(..self.0.len().saturating_sub(GROWTH_ENTRIES));
    }

    /// Forgets the entries after `index`.
    pub fn undo(&mut self, index: u64) {
        while self.0.pop_back_if(|(commit, _)| commit.index > index).is_some() {}
    }

    /// The conversations that grew after `commit`, with repeats, if that is among the latest.
    fn since(&self, commit: Commit) -> Option<impl ExactSizeIterator<Item = ChatId>> {
        let at = self.0.binary_search_by_key(&commit, |(commit, _)| *commit).ok()?;
        Some(self.0.range(at + 1..).map(|(_, chat)| *chat))
    }
}

impl Chats {
    pub(crate) fn last_entry(&self) -> Commit {
        self.growth.0.back().map(|(commit, _)| *commit).unwrap_or_default()
    }

    /// Looks at the account's conversations or at those that grew, whichever is the shorter list.
    pub(crate) fn moved(
        &self,
        account: &AccountId,
        cursor: ShardCursor,
        wanted: Option<&WantedBacklog>,
        kv: &Kv,
    ) -> Work {
        let listing = Listing::load(account, kv);
        let (is_long, count) = (listing.is_long(), listing.count);
        let grown = cursor.scanned.and_then(|commit| self.growth.since(commit));
        let mut unproved = cursor.listed.filter(|_| grown.is_none());
        let (mut history, mut unread) = (None, Vec::new());
        let chats = match grown.filter(|grown| grown.len() < listing.count) {
            Some(grown) => Vec::from_iter(BTreeSet::from_iter(grown)),
            None => listing.into_chats(account, kv),
        };
        let since = cursor.listed.map_or(0, |listed| listed.commit.index);
        let mut found = Vec::new();
        for chat in chats {
            let Some(log) = self.logs.peek(&chat, kv) else { continue };
            if log.index <= since {
                let commit = Commit { index: log.index, hash: log.hash };
                unproved.take_if(|it| (it.chat, it.commit) == (chat, commit));
            } else if let Some(access) = Access::key(account, &chat).get::<Access>(kv) {
                let (index, head) = access.head(chat, &log);
                let commit = Commit { index, hash: head.hash };
                unproved.take_if(|it| (it.chat, it.commit) == (chat, commit));
                if let Some(listed) = unproved.take_if(|it| it.chat == chat && index > since) {
                    history = Some((listed, log.shelf));
                }
                let news_index =
                    access.later.preferences.muted_at.map_or(index, |at| at.min(index));
                let is_muted = news_index <= since;
                found.extend((index > since).then_some((commit, head, is_muted)));
                if let Some(wanted) = wanted.filter(|_| !is_muted && unread.len() < BACKLOG_CHATS)
                    && let Some(readable) = access.ranges(&log).pop()
                    && let Some(lack) = Lack::of(wanted, cursor, head, readable)
                {
                    unread.push((Reader::new(kv, &self.authors, chat, log.shelf, *account), lack));
                }
            }
        }
        if unproved.is_some() {
            return Work::Ready(Ok(Outcome::Forked));
        }
        found.sort_unstable_by_key(|(commit, ..)| *commit);
        let are_all_listed = found.iter().filter(|(.., is_muted)| !is_muted).count() == count;
        // A cursor can't tell apart the conversations that one command has added to.
        let last_index = found.get(MAX_HEADS - 1).map_or(u64::MAX, |(commit, ..)| commit.index);
        let end = found.partition_point(|(commit, ..)| commit.index <= last_index);
        let more = found.len() > end;
        found.truncate(end);
        let (muted, heads): (Vec<_>, Vec<_>) = found.iter().partition(|(.., is_muted)| *is_muted);
        let last = if muted.len() > REPEATED_MUTED { found.last() } else { heads.last().copied() };
        let cursor = ShardCursor {
            listed: last
                .map(|&(commit, Head { chat, seq, .. }, _)| Listed { chat, seq, commit })
                .or(cursor.listed),
            scanned: self.growth.0.back().map(|(commit, _)| *commit).filter(|_| is_long && !more),
        };
        let [heads, muted] =
            [heads, muted].map(|all| all.iter().map(|(_, head, _)| *head).collect());
        let moved =
            move |backlog| Ok(Outcome::ChangesSince { heads, cursor, more, backlog, muted });
        // The cursor's conversation has grown, so only its history says whether the entry stands.
        // The device checks whatever is listed, so that matters only if something is not.
        let mut unproved = history.filter(|_| !are_all_listed).map(|(listed, shelf)| {
            (listed, Reader::new(kv, &self.authors, listed.chat, shelf, *account))
        });
        unproved.take_if(|(listed, reader)| {
            reader.try_in_memory(|it| it.hash(listed.seq)) == Some(Some(listed.commit.hash))
        });
        let mut room_bytes = wanted.map_or(0, |wanted| PAGE_BYTES.min(wanted.bytes as usize));
        // Waking another thread would cost more than reading what memory has.
        let mut backlog = Vec::new();
        unread.retain_mut(|(reader, Lack { places, after_ms })| {
            let mut left_bytes = room_bytes;
            let read = |it: &mut Reader| it.latest(places.clone(), *after_ms, &mut left_bytes);
            let Some(entries) = reader.try_in_memory(read) else { return true };
            room_bytes = left_bytes;
            backlog.extend(entries);
            false
        });
        if unproved.is_none() && unread.is_empty() {
            return Work::Ready(moved(EncodedBacklog::of(&backlog)));
        }
        Work::Job(ReadJob::new(move || {
            if let Some((listed, reader)) = unproved
                && reader.hash(listed.seq)? != Some(listed.commit.hash)
            {
                return Ok(Ok(Outcome::Forked));
            }
            for (mut reader, Lack { places, after_ms }) in unread {
                backlog.extend(reader.latest(places, after_ms, &mut room_bytes)?);
            }
            Ok(moved(EncodedBacklog::of(&backlog)))
        }))
    }
}

/// The entries of a conversation that a device lacks: all of `places`, or those after a time.
#[derive(Clone)]
struct Lack {
    places: RangeInclusive<u64>,
    after_ms: Option<u64>,
}

impl Lack {
    fn of(
        wanted: &WantedBacklog,
        cursor: ShardCursor,
        head: Head,
        readable: RangeInclusive<u64>,
    ) -> Option<Self> {
        let listed = cursor.listed.filter(|it| it.chat == head.chat).map(|it| it.seq);
        let place = wanted.place_in(head.chat).or(listed);
        let first = place.map_or(0, |seq| seq.saturating_add(1)).max(*readable.start());
        let after_ms = place.is_none().then_some(wanted.after_ms);
        let places = first..=*readable.end();
        (!places.is_empty() && Some(head.at_ms) > after_ms).then_some(Self { places, after_ms })
    }
}
