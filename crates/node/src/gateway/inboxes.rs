//! An inbox for each account that has visited: the entries that were pushed here, kept for its
//! devices that are away. The account stays present for as long as it has one.
//!
//! This is a trial. It lists no muted conversation. See `journal/cheap-returns.md`.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use foldhash::HashMap;
use lanternpost_identity::AccountId;
use lanternpost_replica::ShardId;
use lanternpost_store::{Commit, Outcome, ShardCursor};
use lanternpost_wire::{EncodedBacklog, Head, WantedBacklog};

/// The most entries of one shard in one inbox.
const LANE_ITEMS: usize = 128;
const INBOX_BYTES: usize = 2 << 10;

#[derive(Debug)]
pub(crate) struct Item {
    pub commit: Commit,
    pub head: Head,
    pub encoded: Bytes,
    /// Its share of the memory, since readers share the bytes.
    pub bytes: usize,
}

/// All of an account's entries at one shard after `floor`, and after each of `items`.
#[derive(Debug, Default)]
struct Lane {
    floor: Option<Commit>,
    items: VecDeque<Item>,
}

#[derive(Debug, Default)]
struct Inbox {
    lanes: BTreeMap<ShardId, Lane>,
    visit: u64,
}

#[derive(Debug, Default)]
pub(crate) struct Inboxes {
    by_account: HashMap<AccountId, Inbox>,
    by_visit: BTreeMap<u64, AccountId>,
    visits: u64,
    bytes: usize,
}

impl Inboxes {
    /// Says whether the inbox is new.
    pub fn open(&mut self, account: AccountId) -> bool {
        let inbox = self.by_account.entry(account).or_default();
        let is_new = self.by_visit.remove(&inbox.visit).is_none();
        self.visits += 1;
        inbox.visit = self.visits;
        self.by_visit.insert(inbox.visit, account);
        self.bytes += usize::from(is_new) * INBOX_BYTES;
        is_new
    }

    pub fn is_open(&self, account: &AccountId) -> bool {
        self.by_account.contains_key(account)
    }

    /// Closes the inbox that was visited longest ago, if they take too much.
    pub fn evict(&mut self, most_bytes: usize) -> Option<AccountId> {
        let (_, account) = (self.bytes > most_bytes).then(|| self.by_visit.pop_first())??;
        self.empty(&account);
        self.by_account.remove(&account);
        self.bytes -= INBOX_BYTES;
        Some(account)
    }

    pub fn empty(&mut self, account: &AccountId) {
        let Some(inbox) = self.by_account.get_mut(account) else { return };
        let items = std::mem::take(&mut inbox.lanes).into_values().flat_map(|lane| lane.items);
        self.bytes -= items.map(|item| item.bytes).sum::<usize>();
    }

    pub fn empty_all(&mut self) {
        Vec::from_iter(self.by_visit.values().copied()).iter().for_each(|it| self.empty(it));
    }

    pub fn add(&mut self, account: &AccountId, shard: ShardId, item: Item) {
        let Some(inbox) = self.by_account.get_mut(account) else { return };
        let lane = inbox.lanes.entry(shard).or_default();
        if lane.items.len() == LANE_ITEMS
            && let Some(oldest) = lane.items.pop_front()
        {
            (lane.floor, self.bytes) = (Some(oldest.commit), self.bytes - oldest.bytes);
        }
        self.bytes += item.bytes;
        lane.items.push_back(item);
    }

    /// The shard has given `cursor`, so all that follows it is pushed here.
    pub fn note_answer(&mut self, account: &AccountId, shard: ShardId, cursor: ShardCursor) {
        if let Some(inbox) = self.by_account.get_mut(account) {
            inbox.lanes.entry(shard).or_default().floor.get_or_insert(cursor.commit());
        }
    }

    /// What the shard would answer, if the inbox reaches back to `cursor`.
    pub fn answer(
        &self,
        (account, shard): (&AccountId, ShardId),
        mut cursor: ShardCursor,
        wanted: &WantedBacklog,
    ) -> Option<Outcome> {
        let (lane, since) = (self.by_account.get(account)?.lanes.get(&shard)?, cursor.commit());
        if lane.floor != Some(since) {
            lane.items.binary_search_by_key(&since, |item| item.commit).ok()?;
        }
        let first = lane.items.partition_point(|item| item.commit.index <= since.index);
        let mut news = Vec::from_iter(lane.items.range(first..));
        news.last().into_iter().for_each(|last| cursor = ShardCursor::at(last.head, last.commit));
        news.sort_by_key(|item| item.head.chat);
        let chats = news.chunk_by(|a, b| a.head.chat == b.head.chat);
        let heads = chats.filter_map(|items| Some(items.last()?.head)).collect();
        news.retain(|item| Some(item.head.seq) > wanted.place_in(item.head.chat));
        let backlog = EncodedBacklog::join(&Vec::from_iter(news.iter().map(|it| &it.encoded[..])));
        Some(Outcome::Moved { heads, cursor, more: false, backlog, muted: Vec::new() })
    }
}
