//! What each object holds, and its name. A name has only one possible content.

use bytes::Bytes;
use lanternpost_backup::{Claim, LedgerId, Place};
use lanternpost_cbor as cbor;
use lanternpost_files::PieceName;
use lanternpost_replica::ShardId;
use lanternpost_store::Moment;
use lanternpost_wire::Version;
use minicbor::{Decode, Encode};

use crate::Error;
use crate::objects::{Span, hash};

/// The folder of the cuts that were copied to a store.
pub const CUTS: &str = "backup/cuts/";
/// That of the pieces of files.
pub(crate) const FILES: &str = "backup/files/";
/// It has a folder for each writer of packs.
const PACKS: &str = "backup/packs/";
/// It has an empty object for each writer of packs.
pub(crate) const WRITERS: &str = "backup/writers/";
/// The kinds of objects that a base has or names.
pub(crate) const PARTS: [&str; 3] = ["rows", "history", "bases"];
/// Programs before this version would overlook [`Layer::more`].
pub(crate) const SPLIT_LAYERS_VERSION: Version = 7;

/// Who writes a shard. A later claim outranks any term, since an old majority's log may be longer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
pub(crate) struct Lead {
    #[n(0)]
    pub claim: Claim,
    #[n(1)]
    pub term: u64,
}

impl Lead {
    /// A name by which the latest sorts first.
    pub fn reversed(self) -> String {
        format!("{}-{:016x}", self.claim.reversed(), !self.term)
    }

    /// How the names of the parts begin that it writes at a count of commands. The latest sorts last.
    pub fn at(self, commands: u64) -> String {
        format!("{}-{:016x}-{commands:016x}", self.claim, self.term)
    }
}

/// One state of a shard, and what a restore must know before it has loaded that.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub(crate) struct Stamp {
    #[n(0)]
    pub moment: Moment,
    /// Its ledger, and the first record there that it has not applied.
    #[n(1)]
    pub ledger: Option<(LedgerId, Place)>,
    /// The cluster's active version, unless that is from before there was one.
    #[n(2)]
    pub version: Option<Version>,
    /// The era in which the cluster was founded or restored.
    #[n(3)]
    pub era: u64,
    #[n(4)]
    pub shards: u16,
    /// A Unix time at which the shard had nothing later, or 0. It is only shown, and decides nothing.
    #[n(5)]
    pub at_ms: u64,
    #[n(6)]
    pub files: Files,
}

/// Whether the backup has the pieces of a shard's files.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(index_only)]
pub(crate) enum Files {
    /// The shard has had no file.
    #[n(0)]
    None,
    #[n(1)]
    Copied,
    /// The first copying has not ended.
    #[n(2)]
    Copying,
    /// They are in a bucket that backups are to leave out.
    #[n(3)]
    LeftOut,
}

/// All of a shard: a base, and the layers that lead from there to the stamp.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub(crate) struct Head {
    #[n(0)]
    pub lead: Lead,
    #[n(1)]
    pub stamp: Stamp,
    #[n(2)]
    pub base: BaseLink,
    /// The last [`Layer`].
    #[n(3)]
    pub tail: Option<Span>,
}

impl Head {
    /// Orders the heads of one shard.
    pub fn rank(&self) -> (Lead, u64, u64) {
        (self.lead, self.stamp.moment.commands, self.base.serial)
    }

    /// Takes a later base of the same leader, unless that is past its layers.
    pub fn catch_up(&mut self, base: &BaseLink) {
        if base.serial > self.base.serial && base.until <= self.stamp.moment.commands {
            self.base = base.clone();
        }
    }
}

/// What a shard gained in about a second. It may repeat earlier writes, so it fits any state from
/// `since` to `until`, which count the shard's commands.
#[derive(Encode, Decode)]
pub(crate) struct Layer {
    #[n(0)]
    pub since: u64,
    #[n(1)]
    pub until: u64,
    #[n(2)]
    pub writes: Span,
    /// The layer that ends at `since`.
    #[n(3)]
    pub previous: Option<Span>,
    /// The rest of the writes, if one object can't hold them. See [`SPLIT_LAYERS_VERSION`].
    #[n(4)]
    pub more: Option<Vec<Span>>,
}

/// A *copy*, which has all the rows and names all the history, or a *fold* of the layers since its parent.
#[derive(Default, Encode, Decode)]
pub(crate) struct Base {
    #[n(0)]
    pub parent: Option<Span>,
    #[n(1)]
    pub rows: Vec<Span>,
    #[n(2)]
    pub history: Vec<Segment>,
}

/// Leads to a [`Base`], and says when the next is due.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub(crate) struct BaseLink {
    #[n(0)]
    pub span: Span,
    /// The count of the shard's commands that it reflects.
    #[n(1)]
    pub until: u64,
    #[n(2)]
    pub at_ms: u64,
    /// How many folds there have been since the last copy.
    #[n(3)]
    pub folds: u32,
    /// The size of the rows in that copy, and in those folds.
    #[n(4)]
    pub row_bytes: (u64, u64),
    /// The size of the segments that it leads to.
    #[n(5)]
    pub history_bytes: u64,
    /// How much of the shard had moved off the disks before the first of those. They have none of that.
    #[n(6)]
    pub moved_bytes: u64,
    /// How many bases the shard had before it.
    #[n(7)]
    pub serial: u64,
}

/// An object of records, in the order of their logs and positions.
#[derive(Clone, Debug, Encode, Decode)]
pub(crate) struct Segment {
    /// The shard had all of them by then.
    #[n(0)]
    pub moment: Moment,
    #[n(1)]
    pub runs: Span,
    /// A [`Run`] for each, in order.
    #[n(2)]
    pub index: Span,
}

/// Records of one log that follow each other in a segment. They can be read and checked alone.
#[derive(Debug, PartialEq, Eq, Encode, Decode)]
pub(crate) struct Run {
    #[n(0)]
    pub log: u64,
    #[n(1)]
    pub first: u64,
    #[n(2)]
    pub last: u64,
    /// Its length. It begins where the one before it ends.
    #[n(3)]
    pub bytes: u64,
    /// The start of its hash.
    #[cbor(n(4), with = "cbor::bytes")]
    pub check: [u8; 8],
}

/// Says where a shard's head is, and whose packs may have a later one.
#[derive(Encode, Decode)]
pub(crate) struct Pointer {
    #[n(0)]
    pub head: Head,
    /// One run of one node.
    #[n(1)]
    pub writer: u64,
}

/// What ends a pack.
#[derive(Encode, Decode)]
pub(crate) struct PackEnd {
    /// The writer's heads that are later than their pointers.
    #[n(0)]
    pub heads: Vec<(ShardId, Head)>,
    /// The count of commands at which each shard's layers end, in this pack and all before it.
    #[n(1)]
    pub reach: Vec<(ShardId, u64)>,
}

/// It has an empty object for each leader that has looked for the shard's head.
pub(crate) fn leads(shard: ShardId) -> String {
    format!("backup/leads/{shard:05}/")
}

pub(crate) fn pointers(shard: ShardId) -> String {
    format!("backup/heads/{shard:05}/")
}

pub(crate) fn packs(writer: u64) -> String {
    packs_of(&writer_name(writer))
}

pub(crate) fn writer_name(writer: u64) -> String {
    format!("{writer:016x}")
}

pub(crate) fn packs_of(writer_name: &str) -> String {
    format!("{PACKS}{writer_name}/")
}

/// The latest sorts first. Some stores read a whole folder to list one name, so none has over 4,096.
pub(crate) fn pack_name(writer: u64, number: u64) -> String {
    pack_in(&packs(writer), number)
}

fn pack_in(folder: &str, number: u64) -> String {
    format!("{folder}{:013x}/{:03x}", !number >> 12, !number & 0xfff)
}

/// The names of the packs before this one, from the latest, if it is a pack.
pub(crate) fn earlier_packs(name: &str) -> Option<impl Iterator<Item = String> + use<>> {
    let (writer, number) = name.strip_prefix(PACKS)?.split_once('/')?;
    let (folder, number) = (packs_of(writer), u64::from_str_radix(&number.replace('/', ""), 16));
    Some((1..!number.ok()?).rev().map(move |it| pack_in(&folder, it)))
}

/// The latest sorts first.
pub(crate) fn pointer_name(shard: ShardId, pointer: &Pointer) -> String {
    let ((lead, commands, serial), hash) = (pointer.head.rank(), hash(&cbor::to_vec(pointer)));
    format!("{}{}-{:016x}-{:016x}-{hash:.16}", pointers(shard), lead.reversed(), !commands, !serial)
}

/// The folder of one of the [`PARTS`].
pub(crate) fn parts(kind: &str, shard: ShardId) -> String {
    format!("backup/{kind}/{shard:05}/")
}

/// No later base has a part of the same name, so a late DELETE can't take that.
pub(crate) fn part_name(
    kind: &str,
    (shard, lead): (ShardId, Lead),
    commands: u64,
    content: &[u8],
) -> String {
    format!("{}{}-{:.32}", parts(kind, shard), lead.at(commands), hash(content))
}

/// Whether a part, without its folder, is of no leader. Its cut may be yet to come.
pub(crate) fn is_imported(part: &str) -> bool {
    part.rsplit('-').nth(2).is_none_or(|term| term.bytes().all(|it| it == b'0'))
}

/// Where a backup has a piece of a file.
pub(crate) fn piece_name(piece: &PieceName) -> String {
    format!("{FILES}{}", piece.path())
}

/// An object that says that the cluster had lost the piece.
pub(crate) fn loss_name(piece: &PieceName) -> String {
    format!("backup/lost/{}", piece.path())
}

/// For what no span vouches for: the value behind a hash of it and its object's name.
pub(crate) fn seal(name: &str, value: &impl Encode<()>) -> Bytes {
    lanternpost_backup::with_checksum(name, &cbor::to_vec(value))
}

pub(crate) fn unseal<T>(name: &str, object: Option<Bytes>) -> Result<T, Error>
where
    T: for<'a> Decode<'a, ()>,
{
    let content = lanternpost_backup::check(name, object).ok();
    content.and_then(|it| cbor::from_slice(&it).ok()).ok_or_else(|| Error::Damaged(name.into()))
}

/// Adds a pack's end, and then the length of that.
pub(crate) fn end_pack(name: &str, mut layers: Vec<u8>, end: &PackEnd) -> Bytes {
    let end = seal(name, end);
    layers.reserve_exact(end.len() + 8);
    layers.extend(end.iter().chain(&(end.len() as u64).to_be_bytes()));
    layers.into()
}

pub(crate) fn end_of_pack(name: &str, pack: Option<Bytes>) -> Result<PackEnd, Error> {
    let end = pack.and_then(|pack| {
        let (rest, length) = pack.split_last_chunk()?;
        let start = rest.len().checked_sub(u64::from_be_bytes(*length).try_into().ok()?)?;
        Some(pack.slice(start..rest.len()))
    });
    unseal(name, end)
}
