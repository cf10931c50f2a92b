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

/// Who writes a shard. A later claim outranks any term, since an old majority's log may be longer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
pub(crate) struct Lead {
    #[n(0)]
    pub claim: Claim,
    #[n(1)]
    pub term: u64,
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

/// What ends a pack: the writer's heads that are later than their pointers.
pub(crate) type PackHeads = Vec<(ShardId, Head)>;

pub(crate) fn pointers(shard: ShardId) -> String {
    format!("backup/heads/{shard:05}/")
}

pub(crate) fn packs(writer: u64) -> String {
    format!("backup/packs/{writer:016x}/")
}

/// The latest sorts first. Some stores read a whole folder to list one name, so none has over 4,096.
pub(crate) fn pack_name(writer: u64, number: u64) -> String {
    format!("{}{:013x}/{:03x}", packs(writer), !number >> 12, !number & 0xfff)
}

/// The latest sorts first.
pub(crate) fn pointer_name(shard: ShardId, pointer: &Pointer) -> String {
    let Head { lead, stamp, base, .. } = &pointer.head;
    let counts = [lead.term, stamp.moment.commands, base.until].map(|it| format!("{:016x}", !it));
    let (claim, hash) = (lead.claim.reversed(), hash(&cbor::to_vec(pointer)));
    format!("{}{claim}-{}-{hash:.16}", pointers(shard), counts.join("-"))
}

/// That of an object of rows, of history, or of a base.
pub(crate) fn part_name(kind: &str, (shard, claim): (ShardId, Claim), content: &[u8]) -> String {
    format!("backup/{kind}/{shard:05}/{claim}/{:.32}", hash(content))
}

/// Where a backup has a piece of a file.
pub(crate) fn piece_name(piece: &PieceName) -> String {
    format!("backup/files/{}", piece.path())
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

/// Ends a pack with its heads, and then with their length.
pub(crate) fn end_pack(name: &str, mut layers: Vec<u8>, heads: &PackHeads) -> Bytes {
    let heads = seal(name, heads);
    layers.extend(heads.iter().chain(&(heads.len() as u64).to_be_bytes()));
    layers.into()
}

pub(crate) fn heads_of_pack(name: &str, pack: Option<Bytes>) -> Result<PackHeads, Error> {
    let end = pack.and_then(|pack| {
        let (rest, length) = pack.split_last_chunk()?;
        let start = rest.len().checked_sub(u64::from_be_bytes(*length).try_into().ok()?)?;
        Some(pack.slice(start..rest.len()))
    });
    unseal(name, end)
}
