//! Answers what has moved for an account, as each shard would, in one walk back through its items.

use std::collections::BTreeMap;
use std::ops::Range;

use lanternpost_identity::AccountId;
use lanternpost_replica::ShardId;
use lanternpost_store::{Commit, Outcome, ShardCursor};
use lanternpost_wire::{ChatId, EncodedBacklog, Head, WantedBacklog};

use super::{EntryItem, Inbox, Item};

/// The longest walk. A device that is further behind gets its heads more cheaply from the shards.
const MOST_ITEMS: usize = 1024;

/// A shard whose changes the inbox has been fed from a cursor's period on.
pub(crate) struct Covered {
    pub shard: ShardId,
    pub cursor: ShardCursor,
    /// The shard's index at that period's end.
    pub after: u64,
    /// Nothing that came after it is of an earlier lap.
    pub lap: u64,
}

/// What a walk has found of one shard.
#[derive(Default)]
struct Found {
    chats: BTreeMap<ChatId, Grown>,
    /// Whether the entry on which the cursor rests has been met.
    has_met_cursor: bool,
    is_in_doubt: bool,
}

struct Grown {
    commit: Commit,
    head: Head,
    /// Where the walk has put its last entries, newest first.
    entries: Vec<Range<usize>>,
    /// The `seq` that they could go on with.
    next: Option<u64>,
}

impl Inbox {
    /// For each of `shards`, which rise, its answer unless it has to be asked. Their backlogs take no more
    /// than `room_bytes` together.
    pub fn list(
        &self,
        account: &AccountId,
        shards: &[Covered],
        (wanted, room_bytes): (&WantedBacklog, usize),
    ) -> Vec<Option<Outcome>> {
        let mut all = Vec::from_iter(shards.iter().map(|_| Found::default()));
        let first_lap = shards.iter().map(|it| it.lap).min().unwrap_or(u64::MAX);
        let (mut link, mut buffer, mut backlog) = (self.last_link(account), Vec::new(), Vec::new());
        for _ in 0..MOST_ITEMS {
            let next = (link.lap >= first_lap).then(|| self.read(link, &mut buffer)).flatten();
            let Some((Item { before, shard, index, entry }, lead)) = next else { break };
            let place = std::mem::replace(&mut link, before).at;
            let Ok(at) = shards.binary_search_by_key(&shard, |it| it.shard) else { continue };
            let (Covered { cursor, after, .. }, found) = (&shards[at], &mut all[at]);
            if index <= *after || self.gaps.get(&shard).is_some_and(|gap| place < *gap) {
                continue;
            }
            let Some(entry) = entry else {
                found.is_in_doubt = true;
                continue;
            };
            let Some(grown) = found.take(index, &entry, cursor, wanted) else { continue };
            let start = backlog.len();
            let fits = start + entry.shared.1 + entry.own.len() <= room_bytes;
            if fits && self.read_entry(&entry, lead, &mut backlog).is_some() {
                grown.entries.push(start..backlog.len());
            } else {
                // The device has to read this conversation anyway.
                (grown.entries, grown.next) = (Vec::new(), None);
                backlog.truncate(start);
            }
        }
        let answer = |(found, covered): (Found, &Covered)| {
            (link.lap < covered.lap).then(|| found.into_outcome(covered, &backlog))?
        };
        all.into_iter().zip(shards).map(answer).collect()
    }
}

impl Found {
    /// Takes an entry that is older than all so far. Returns its conversation if it belongs in the backlog.
    fn take(
        &mut self,
        index: u64,
        &EntryItem { chat, seq, hash, at_ms, uptime, .. }: &EntryItem,
        cursor: &ShardCursor,
        wanted: &WantedBacklog,
    ) -> Option<&mut Grown> {
        let (commit, listed) = (Commit { index, hash }, cursor.listed());
        if let Some((at, last)) = listed.filter(|(_, last)| index <= last.index) {
            self.has_met_cursor |= (at.chat, last) == (chat, commit);
            return None;
        }
        let head = Head { chat, seq, hash, at_ms, uptime };
        let new = || Grown { commit, head, entries: Vec::new(), next: Some(seq) };
        let grown = self.chats.entry(chat).or_insert_with(new);
        grown.head.uptime = grown.head.uptime.or(uptime);
        let own_place = listed.filter(|(at, _)| at.chat == chat).map(|(at, _)| at.seq);
        let place = wanted.place_in(chat).or(own_place);
        let is_lacking = place.map_or(at_ms > wanted.after_ms, |place| seq > place);
        grown.next = grown.next.filter(|next| is_lacking && *next == seq).map(|_| seq - 1);
        grown.next.map(|_| grown)
    }

    fn into_outcome(self, covered: &Covered, backlog: &[u8]) -> Option<Outcome> {
        // A period that is in the shard's history vouches for all before it, as the shard itself would.
        let is_vouched_for = covered.cursor.listed().is_none_or(|it| it.1.index <= covered.after);
        if self.is_in_doubt || !is_vouched_for && !self.has_met_cursor {
            return None;
        }
        let last = self.chats.values().max_by_key(|it| it.commit);
        let entries = self.chats.values().flat_map(|it| it.entries.iter().rev());
        Some(Outcome::ChangesSince {
            heads: self.chats.values().map(|it| it.head).collect(),
            cursor: last.map_or(covered.cursor, |it| ShardCursor::at(&it.head, it.commit.index)),
            more: false,
            backlog: EncodedBacklog::of_encoded(entries.map(|at| &backlog[at.clone()])),
            muted: Vec::new(),
        })
    }
}
