//! What is stored of a conversation besides its entries.

use std::ops::RangeInclusive;
use std::sync::Arc;

use lanternpost_crypto::Hash;
use lanternpost_identity::{AccountId, DeviceId, EpochId};
use lanternpost_replica::Kv;
use lanternpost_wire::{ChatId, Checkpoint, Entry, Head, LogHash, Member, Members, MessageId, Tip};
use serde::{Deserialize, Serialize};

use super::screen::{Preferences, Screen};
use super::shelf::Shelf;
use super::skips::Skips;
use super::window::Window;
use crate::cache::Cached;
use crate::keys::{Key, Space};
use crate::legacy::v1_rows::{Fields, Row, is_default};

/// The most conversations that a [`Listing`] names.
const FEW_CHATS: usize = 32;

/// The end of a conversation's log. It changes with every entry, so it is small.
#[derive(Clone, Copy, Default)]
pub(super) struct Log {
    pub shelf: Shelf,
    pub seq: u64,
    pub at_ms: u64,
    /// The shard's index at the last entry.
    pub index: u64,
    pub generation: u64,
    pub generation_seq: u64,
    pub key: KeyState,
    /// The running hash.
    pub hash: LogHash,
    /// The start of the entry hash of the current key record, or of a later entry whose kind an
    /// earlier version may not skip. Zero if it is older than the running hash.
    pub record: LogHash,
    /// See [`Log::last_by_admin`]. Zeros stand for the current key record.
    pub by_admin: (u64, u64),
    /// The `seq` of the last entry whose kind an earlier version may not skip, or zero.
    pub must_read: u64,
    /// That of the last message.
    pub uptime: Option<lanternpost_wire::Uptime>,
}

/// A row ends with the last of its added fields that is set.
impl Serialize for Log {
    fn serialize<S: serde::Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        let &Self { shelf, seq, at_ms, index, generation, generation_seq, key, .. } = self;
        let &Self { hash, record, by_admin, must_read, uptime, .. } = self;
        let first = (shelf, seq, at_ms, index, generation, generation_seq, key);
        match () {
            () if uptime.is_some() => {
                (first, hash, record, by_admin, must_read, uptime).serialize(out)
            }
            () if must_read > 0 => (first, hash, record, by_admin, must_read).serialize(out),
            () if !is_default(&by_admin) => (first, hash, record, by_admin).serialize(out),
            () if !is_default(&record) => (first, hash, record).serialize(out),
            () if !is_default(&hash) => (first, hash).serialize(out),
            () => first.serialize(out),
        }
    }
}

impl Row for Log {
    fn read(fields: &mut Fields) -> postcard::Result<Self> {
        Ok(Self {
            shelf: fields.take()?,
            seq: fields.take()?,
            at_ms: fields.take()?,
            index: fields.take()?,
            generation: fields.take()?,
            generation_seq: fields.take()?,
            key: fields.take()?,
            hash: fields.added()?,
            record: fields.added()?,
            by_admin: fields.added()?,
            must_read: fields.added()?,
            uptime: fields.added()?,
        })
    }
}

impl Log {
    /// The generation and place of a group's key record after which no admin has written one.
    pub fn last_by_admin(&self) -> (u64, u64) {
        if self.by_admin.0 > 0 { self.by_admin } else { (self.generation, self.generation_seq) }
    }

    /// With `entry` at its end, at the shard's `index` and after so many `restores`.
    pub fn next(
        self,
        entry: &Entry,
        (index, restores): (u64, u64),
        at_ms: u64,
        skips: &Skips,
    ) -> Self {
        let shelf = self.shelved_at(index).shelf;
        let seq = skips.place_after((self.seq, self.index), restores);
        let hash = self.end().next(seq, LogHash::step(at_ms, &entry.signature)).hash;
        Self { shelf, seq, at_ms, index, hash, ..self }
    }

    /// The same, with its logs numbered by `index` unless they have a number.
    pub fn shelved_at(self, index: u64) -> Self {
        if (self.seq, self.shelf.0) == (0, 0) { Self { shelf: Shelf(index), ..self } } else { self }
    }

    pub fn end(&self) -> Checkpoint {
        Checkpoint { seq: self.seq, hash: self.hash }
    }
}

/// Whether the current key is sealed to the current members at their published epochs.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(super) enum KeyState {
    #[default]
    Current,
    Stale,
    /// Stale, and this device has been asked for the next key record.
    Asked {
        device: [u8; 8],
        at_ms: u64,
    },
}

impl Cached for Log {
    type Id = ChatId;

    fn key(chat: &ChatId) -> Key {
        Space::Log.of(chat)
    }
}

/// A conversation's members, also in the order that look-ups and delivery want.
#[derive(Clone, Serialize)]
#[serde(into = "StoredMemberList")]
pub(super) struct MemberList {
    pub members: Members,
    pub sorted: Arc<[AccountId]>,
    pub screen: Screen,
}

impl Row for MemberList {
    fn read(fields: &mut Fields) -> postcard::Result<Self> {
        StoredMemberList::read(fields).map(Self::from)
    }
}

#[derive(Serialize)]
pub(super) struct StoredMemberList {
    pub members: Members,
    #[serde(skip_serializing_if = "is_default")]
    pub screen: Screen,
}

impl Row for StoredMemberList {
    fn read(fields: &mut Fields) -> postcard::Result<Self> {
        Ok(Self { members: fields.take()?, screen: fields.added()? })
    }
}

impl MemberList {
    pub fn holds(&self, account: &AccountId) -> bool {
        self.sorted.binary_search(account).is_ok()
    }
}

impl From<StoredMemberList> for MemberList {
    fn from(StoredMemberList { members, screen }: StoredMemberList) -> Self {
        let sorted = sorted(members.list.iter().map(|member| member.account));
        Self { members, sorted, screen }
    }
}

impl From<MemberList> for StoredMemberList {
    fn from(member_list: MemberList) -> Self {
        Self { members: member_list.members, screen: member_list.screen }
    }
}

pub(super) fn sorted(accounts: impl Iterator<Item = AccountId>) -> Arc<[AccountId]> {
    let mut accounts: Vec<_> = accounts.collect();
    accounts.sort_unstable();
    accounts.dedup();
    accounts.into()
}

impl Cached for MemberList {
    type Id = ChatId;

    fn key(chat: &ChatId) -> Key {
        Space::Members.of(chat)
    }

    fn heap_bytes(&self) -> usize {
        self.sorted.len() * (size_of::<Member>() + size_of::<AccountId>())
    }
}

/// One device's chain in one conversation.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Writer {
    pub account: AccountId,
    pub tip: Tip,
    /// The place of the entry at the tip.
    pub seq: u64,
    pub attempt: u32,
    pub status: Status,
    /// The epoch of its last message, and the place of the record that spells out its author.
    pub named: Option<(EpochId, u64)>,
    window: Window,
}

/// How far a writer's removal has come.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(super) enum Status {
    #[default]
    Unbarred,
    Barred,
    ChainEnd {
        seq: u64,
    },
}

impl Writer {
    pub fn new(account: AccountId, status: Status) -> Self {
        Self { account, status, ..Self::default() }
    }

    pub fn advance(&mut self, print: [u8; 2], tip: Tip, seq: u64) {
        self.window.push(print, seq - self.seq);
        (self.tip, self.seq) = (tip, seq);
    }

    /// The places of its latest entries, newest first.
    pub fn recent(&self) -> impl Iterator<Item = u64> {
        self.window.places(self.seq)
    }

    /// The places among [`Writer::recent`] that may hold an entry whose id has this [`fingerprint`].
    pub fn candidates(&self, wanted: [u8; 2]) -> impl Iterator<Item = u64> {
        self.window.matches(self.seq, wanted)
    }
}

/// A hash, so that ids share one only by chance or by a search, whatever pattern they follow.
pub(super) fn fingerprint(id: &MessageId) -> [u8; 2] {
    let [a, b, ..] = Hash::of("lanternpost 1 id fingerprint", &[&id.0]).0;
    [a, b]
}

impl Cached for Writer {
    type Id = (ChatId, DeviceId);

    fn key((chat, device): &Self::Id) -> Key {
        Space::Writer.of(chat).and(device)
    }

    fn heap_bytes(&self) -> usize {
        self.window.heap_bytes()
    }
}

/// The members of a group that are barred, while the change that puts them out waits for the ledger.
pub(crate) fn expelled(chat: &ChatId, kv: &Kv) -> Vec<AccountId> {
    Space::Expelled.of(chat).get(kv).unwrap_or_default()
}

/// What one account may read of one conversation. It outlasts the account's leaving.
#[derive(Clone, Default, Serialize)]
pub(super) struct Access {
    past: Vec<Stay>,
    /// The place of the record by which it joined, while it is a member.
    joined: Option<u64>,
    #[serde(skip_serializing_if = "is_default")]
    pub later: LaterAccess,
}

impl Row for Access {
    fn read(fields: &mut Fields) -> postcard::Result<Self> {
        Ok(Self { past: fields.take()?, joined: fields.take()?, later: fields.added()? })
    }
}

/// The parts of an [`Access`] that version 0.2.0 did not store. They are left out together.
#[derive(Clone, Copy, Default, PartialEq, Serialize)]
pub(super) struct LaterAccess {
    /// The running hash at the end of the last stay.
    left_hash: LogHash,
    pub preferences: Preferences,
    pub pace: Pace,
    /// The generation at the end of the last stay, or 0 if that was not recorded.
    pub left_generation: u64,
    /// Recorded from version 5 on.
    #[serde(skip_serializing_if = "is_default")]
    pub cut_writer: CutWriter,
}

/// Whether a device of the account that has since been cut has a message in the conversation.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum CutWriter {
    #[default]
    NoneKnown,
    /// An acceptance has ended, and up to version 4 such a message was recorded as one.
    Possible,
    Known,
    /// It was still a request when it was accepted under version 5, and no writer has been cut since.
    Never,
}

impl Row for LaterAccess {
    fn read(fields: &mut Fields) -> postcard::Result<Self> {
        Ok(Self {
            left_hash: fields.take()?,
            preferences: fields.take()?,
            pace: fields.added()?,
            left_generation: fields.added()?,
            cut_writer: fields.added()?,
        })
    }
}

/// A membership that has ended.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Stay {
    joined: u64,
    left: u64,
    left_index: u64,
    left_at_ms: u64,
}

impl Access {
    pub fn key(account: &AccountId, chat: &ChatId) -> Key {
        Space::Access.of(account).and(chat)
    }

    /// Changes it, and lists the conversation for an account that has never been in it.
    pub fn edit(
        account: &AccountId,
        chat: &ChatId,
        kv: &mut Kv,
        change: impl FnOnce(&mut Self, &Kv),
    ) {
        let key = Self::key(account, chat);
        let mut access = key.get::<Self>(kv).unwrap_or_default();
        if access.is_new() {
            Listing::add(account, *chat, kv);
        }
        change(&mut access, kv);
        key.put(kv, &access);
    }

    /// Whether it has been a member without a break from the entry at `seq` on.
    pub fn is_member_since(&self, seq: u64) -> bool {
        self.joined.is_some_and(|joined| joined <= seq)
    }

    pub fn joined_at(&self) -> Option<u64> {
        self.joined
    }

    pub fn is_member(&self) -> bool {
        self.joined.is_some()
    }

    /// Whether the account has never been a member. It may have had a wish all the same.
    pub fn is_new(&self) -> bool {
        self.joined.is_none() && self.past.is_empty()
    }

    /// The place of the entry that ended its last stay.
    pub fn left_at(&self) -> Option<u64> {
        self.past.last().map(|stay| stay.left)
    }

    /// Counts a membership that has ended as having moved at `index`.
    pub fn touch(&mut self, index: u64) {
        self.past.last_mut().into_iter().for_each(|stay| stay.left_index = index);
    }

    /// Starts with the log's last entry.
    pub fn join(&mut self, log: &Log) {
        self.joined = Some(log.seq);
    }

    /// Ends with the log's last entry.
    pub fn leave(&mut self, log: &Log) {
        let stay =
            |joined| Stay { joined, left: log.seq, left_index: log.index, left_at_ms: log.at_ms };
        self.past.extend(self.joined.take().map(stay));
        // A command of version 1 leaves no hash, and must store what it did under 0.2.0.
        if log.hash != LogHash::default() {
            (self.later.left_hash, self.later.left_generation) = (log.hash, log.generation);
        }
    }

    /// Takes back the end of the last stay.
    pub fn resume(&mut self) {
        self.joined = self.joined.or_else(|| Some(self.past.pop()?.joined));
    }

    /// The last place that may be read, and the shard's index there.
    pub fn head(&self, chat: ChatId, log: &Log) -> (u64, Head) {
        match self.past.last().filter(|_| !self.is_member()) {
            Some(stay) => (
                stay.left_index,
                Head {
                    chat,
                    seq: stay.left,
                    hash: self.later.left_hash,
                    at_ms: stay.left_at_ms,
                    uptime: None,
                },
            ),
            None => (
                log.index,
                Head { chat, seq: log.seq, hash: log.hash, at_ms: log.at_ms, uptime: log.uptime },
            ),
        }
    }

    /// The places that may be read, in rising order.
    pub fn ranges(&self, log: &Log) -> Vec<RangeInclusive<u64>> {
        let past = self.past.iter().map(|stay| stay.joined..=stay.left);
        past.chain(self.joined.map(|joined| joined..=log.seq)).collect()
    }
}

/// An account's conversations at this shard. Most have a few, which one read then finds: a scan of
/// the ordered store costs several times as much.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Listing {
    pub count: usize,
    first: Vec<ChatId>,
}

impl Listing {
    pub fn load(account: &AccountId, kv: &Kv) -> Self {
        Space::Listing.of(account).get(kv).unwrap_or_default()
    }

    pub fn add(account: &AccountId, chat: ChatId, kv: &mut Kv) {
        let mut listing = Self::load(account, kv);
        listing.count += 1;
        listing.first.extend((listing.count <= FEW_CHATS).then_some(chat));
        Space::Listing.of(account).put(kv, &listing);
    }

    /// Whether its conversations take a scan to find.
    pub fn is_long(&self) -> bool {
        self.count > FEW_CHATS
    }

    /// Every conversation that the account is in or has left.
    pub fn into_chats(self, account: &AccountId, kv: &Kv) -> Vec<ChatId> {
        if !self.is_long() {
            return self.first;
        }
        Space::Access.of(account).all(kv).map(|(mut rest, _)| ChatId(rest.take())).collect()
    }
}

/// One account's key records in one conversation. The times are those of the commands, so every
/// replica judges alike.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Pace {
    /// When its allowance will be whole again.
    pub(super) rested_ms: u64,
    /// When its change of members was last overtaken, or 0 once that is saved.
    pub(super) overtaken_ms: u64,
}
