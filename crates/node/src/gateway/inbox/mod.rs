//! A record of what one worker has been fed, from which a returning device is answered.
//!
//! Each entry is appended once to a ring, encoded as devices get it. An *item* follows for each reader,
//! with what is that reader's own, and a link to the account's item before. The inbox has no rules of access:
//! it holds just what would have been pushed. It is never synced, and every doubt ends in asking the shard.

mod listing;
mod ring;

use std::collections::BTreeMap;

use foldhash::HashMap;
use lanternpost_identity::AccountId;
use lanternpost_replica::ShardId;
use lanternpost_store::SavedEntry;
use lanternpost_wire::{ChatId, LogHash, Stored, Uptime, cbor};
use serde::{Deserialize, Serialize};

pub(crate) use self::listing::Covered;
use self::ring::Ring;
use crate::{InboxAnswer, InboxFile};

/// An item is read together with an entry that begins no further before it than this.
const NEAR_BYTES: u64 = 2048;
const CHECKSUM_BYTES: usize = 4;
/// A hash table that has just grown is under half full, and is held twice while it grows.
const BYTES_PER_ACCOUNT: usize = 3 * size_of::<(AccountId, Link)>();

/// Where an item is.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Link {
    at: u64,
    /// No earlier than the [lap](super::Common::lap) in which it was heard.
    lap: u64,
    /// With its checksum. Zero if the item has been forgotten, or there is none.
    bytes: u32,
    /// How far before it its entry begins, if that is near.
    lead_bytes: u16,
}

#[derive(Serialize, Deserialize)]
struct Item<'a> {
    before: Link,
    shard: ShardId,
    index: u64,
    /// Without one, the shard has news that no entry shows.
    #[serde(borrow)]
    entry: Option<EntryItem<'a>>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct EntryItem<'a> {
    chat: ChatId,
    seq: u64,
    hash: LogHash,
    at_ms: u64,
    uptime: Option<Uptime>,
    /// The place, the length and the checksum of what all its readers get.
    shared: (u64, usize, u32),
    /// What follows that for this reader.
    #[serde(borrow)]
    own: &'a [u8],
}

pub(crate) struct Inbox {
    ring: Ring,
    latest: HashMap<AccountId, Link>,
    most_accounts: usize,
    /// The accounts that are not in `latest` have had no item after this lap.
    forgotten_lap: u64,
    /// Where the ring ended at each shard's last gap. Its earlier items may be of another history.
    gaps: BTreeMap<ShardId, u64>,
    scratch: Vec<u8>,
    /// Only for tests.
    pub answers: Option<Vec<InboxAnswer>>,
}

impl Inbox {
    /// It will keep about `most_bytes` in memory.
    pub fn new(most_bytes: usize) -> Self {
        Self {
            ring: Ring::new(most_bytes / 4),
            latest: HashMap::default(),
            most_accounts: most_bytes / 4 * 3 / BYTES_PER_ACCOUNT,
            forgotten_lap: 0,
            gaps: BTreeMap::new(),
            scratch: Vec::new(),
            answers: None,
        }
    }

    pub fn set_file(&mut self, file: Box<dyn InboxFile>) {
        self.ring.file = Some(file);
    }

    pub fn note_gap(&mut self, shard: ShardId) {
        self.gaps.insert(shard, self.ring.end());
    }

    /// Takes the entry at this index of a shard.
    pub fn add_entry<'a>(
        &mut self,
        (at, lap): ((ShardId, u64), u64),
        saved: &SavedEntry,
        readers: impl Iterator<Item = &'a AccountId>,
    ) {
        let (&SavedEntry { seq, hash, at_ms, uptime, .. }, chat) = (saved, saved.entry.chat);
        let mut shared = None;
        for reader in readers {
            let stored = saved.for_reader(reader);
            let own = own_fields(&stored);
            let shared = *shared.get_or_insert_with(|| {
                self.scratch.clear();
                cbor::append(&mut self.scratch, &stored);
                let (at, bytes) =
                    (self.ring.end(), &self.scratch[..self.scratch.len() - own.len()]);
                self.ring.append(bytes);
                (at, bytes.len(), crc32fast::hash(bytes))
            });
            let entry = EntryItem { chat, seq, hash, at_ms, uptime, shared, own: &own };
            self.add(reader, (at, lap), Some(entry));
        }
    }

    /// The account's next return is to ask this shard.
    pub fn add_doubt(&mut self, when: ((ShardId, u64), u64), account: &AccountId) {
        self.add(account, when, None);
    }

    fn add(
        &mut self,
        account: &AccountId,
        ((shard, index), lap): ((ShardId, u64), u64),
        entry: Option<EntryItem>,
    ) {
        let (at, before) = (self.ring.end(), self.last_link(account));
        let lead_bytes = entry.map(|it| at - it.shared.0).filter(|it| *it <= NEAR_BYTES);
        let mut bytes = std::mem::take(&mut self.scratch);
        bytes.clear();
        let mut bytes = postcard::to_extend(&Item { before, shard, index, entry }, bytes)
            .expect("a vector takes any bytes");
        bytes.extend(checksum(at, &bytes));
        self.ring.append(&bytes);
        let lead_bytes = lead_bytes.unwrap_or(0) as u16;
        self.latest.insert(*account, Link { at, lap, bytes: bytes.len() as u32, lead_bytes });
        self.scratch = bytes;
        if self.latest.len() > self.most_accounts {
            self.forget_older_half();
        }
    }

    fn last_link(&self, account: &AccountId) -> Link {
        let forgotten = Link { lap: self.forgotten_lap, ..Link::default() };
        self.latest.get(account).copied().unwrap_or(forgotten)
    }

    fn forget_older_half(&mut self) {
        let mut ages = Vec::from_iter(self.latest.values().map(|link| (link.at, link.lap)));
        let middle = *ages.select_nth_unstable(self.latest.len() / 2).1;
        self.latest.retain(|_, link| link.at > middle.0);
        self.forgotten_lap = middle.1;
    }

    /// The item at `link`, and the bytes before it that have been read with it.
    fn read<'a>(&self, link: Link, buffer: &'a mut Vec<u8>) -> Option<(Item<'a>, &'a [u8])> {
        let lead_bytes = usize::from(link.lead_bytes);
        buffer.resize(lead_bytes + link.bytes as usize, 0);
        self.ring.read(link.at - lead_bytes as u64, buffer)?;
        let (lead, item) = buffer.split_at(lead_bytes);
        let (item, sum) = item.split_last_chunk()?;
        let item = (checksum(link.at, item) == *sum).then(|| postcard::from_bytes(item).ok())??;
        Some((item, lead))
    }

    /// Appends the entry as its reader gets it. `lead` is as [`Self::read`] gave it.
    fn read_entry(&self, entry: &EntryItem, lead: &[u8], into: &mut Vec<u8>) -> Option<()> {
        let (start, (at, bytes, sum)) = (into.len(), entry.shared);
        match lead.get(..bytes) {
            Some(shared) => into.extend_from_slice(shared),
            None => {
                into.resize(start + bytes, 0);
                self.ring.read(at, &mut into[start..])?;
            }
        }
        (crc32fast::hash(&into[start..]) == sum).then(|| into.extend_from_slice(entry.own))
    }
}

/// The end of an encoded entry, which alone can differ between its readers.
pub(super) fn own_fields(stored: &Stored) -> Vec<u8> {
    let mut fields = match stored.uptime {
        Some(uptime) => cbor::to_vec(&(&stored.seal, &stored.hints, uptime)),
        None => cbor::to_vec(&(&stored.seal, &stored.hints)),
    };
    fields.remove(0);
    fields
}

/// It covers the place too, so that an item which a file has kept from long before does not pass.
fn checksum(at: u64, item: &[u8]) -> [u8; CHECKSUM_BYTES] {
    let mut sum = crc32fast::Hasher::new();
    sum.update(&at.to_le_bytes());
    sum.update(item);
    sum.finalize().to_le_bytes()
}
