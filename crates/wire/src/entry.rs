//! The signed entries of a conversation's log, and what travels beside them.

mod legacy;

use std::sync::Arc;

use bytes::Bytes;
use lanternpost_cbor as cbor;
use lanternpost_crypto::{Hash, Seal, Signature, SigningKey};
use lanternpost_identity::{AccountId, DeviceId, EpochId};
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use self::legacy::v1_records::RecordFields;
use self::legacy::v2_hints::HintRest;
use crate::fork::{Checkpoint, HistoryCheckpoint};
use crate::{ChatId, GroupFactId, LogHash, MessageId, account_prefix};

/// The version of [`Entry`] that this build writes. New things to say are new kinds of [`Body`].
pub const ENTRY_VERSION: u8 = 2;
/// The version that 0.2.0 and 0.3.0 signed.
pub(crate) const FIRST_ENTRY_VERSION: u8 = 1;
/// The signing context of an entry's hash.
pub const ENTRY_CONTEXT: &str = "lanternpost 1 entry signature";

/// The bits of an era from here up count the cluster's restores. So do those of a place, so that a
/// restore uses none again.
pub const ERA_SHIFT: u32 = 32;
/// The fewest places that a log skips after a power cut, which may have been a rollback.
pub const LEAST_SKIP: u64 = 1 << 14;

/// One link of a device's hash chain in one conversation.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Entry {
    /// See [`ENTRY_VERSION`].
    pub version: u8,
    /// The conversation.
    pub chat: ChatId,
    /// The author's account.
    pub account: AccountId,
    /// The author.
    pub device: DeviceId,
    /// An epoch of `account` at which the author is a member.
    pub epoch: EpochId,
    /// The position in the author's chain here, from 1.
    pub n: u64,
    /// The hash of entry `n - 1`, or zeros.
    pub prev: Hash,
    /// The id under which the author retries.
    pub id: MessageId,
    /// What the entry says.
    pub body: Body,
    /// The payload as it came, if `body` would be encoded otherwise, as when a newer program has added
    /// a field. An author leaves it `None`.
    pub original: Option<Bytes>,
    /// The author's signature on [`Entry::hash`].
    pub signature: Signature,
}

/// What an entry says.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub enum Body {
    /// Content, encrypted under a ratchet key.
    #[n(0)]
    Message {
        /// The generation of the channel key.
        #[n(0)]
        generation: u64,
        /// Nonce, ciphertext and tag.
        #[cbor(n(1), with = "cbor::bytes")]
        ciphertext: Bytes,
    },
    /// A new generation, with any change of members.
    #[n(1)]
    Key(#[n(0)] Box<KeyRecord>),
    /// As [`LeaveAt`](Self::LeaveAt), as version 0.2.0 wrote it.
    #[n(2)]
    Leave,
    /// The last entry here of an out device of the author's account.
    #[n(3)]
    ChainEnd {
        /// The out device.
        #[n(0)]
        device: DeviceId,
        /// The end of its chain.
        #[n(1)]
        tip: Tip,
        /// The last fact that it signed as an admin of this group.
        #[serde(skip)]
        #[n(2)]
        last_fact: Option<GroupFactId>,
    },
    /// The author's account can't open a generation.
    #[n(4)]
    KeyRequest {
        /// The generation.
        #[n(0)]
        generation: u64,
        /// The account's published epoch, to which the answer is sealed.
        #[n(1)]
        epoch: EpochId,
    },
    /// Answers a key request. The seal travels beside the entry.
    #[n(5)]
    KeyRepair {
        /// The generation.
        #[n(0)]
        generation: u64,
        /// The account that asked.
        #[n(1)]
        account: AccountId,
        /// The epoch that the key is sealed to.
        #[n(2)]
        epoch: EpochId,
    },
    /// A key request about a group that one of two accounts has left, in their own conversation.
    #[n(6)]
    GroupKeyRequest {
        /// The group.
        #[n(0)]
        group: ChatId,
        /// Its generation.
        #[n(1)]
        generation: u64,
        /// The account's published epoch, to which the answer is sealed.
        #[n(2)]
        epoch: EpochId,
    },
    /// Answers that. The seal travels beside the entry.
    #[n(7)]
    GroupKeyRepair {
        /// The group.
        #[n(0)]
        group: ChatId,
        /// Its generation.
        #[n(1)]
        generation: u64,
        /// The account that asked.
        #[n(2)]
        account: AccountId,
        /// The epoch that the key is sealed to.
        #[n(3)]
        epoch: EpochId,
    },
    /// The author's account leaves the group.
    #[n(8)]
    LeaveAt {
        /// The current generation, so that this can't be offered again once the account is back.
        #[n(0)]
        generation: u64,
        /// The `seq` of its key record. Unlike a generation, that is not used again after a restore.
        #[n(1)]
        record_seq: u64,
    },
    /// Another account's leaving, which a restore has lost.
    #[n(9)]
    GivenBack {
        /// The current generation.
        #[n(0)]
        generation: u64,
        /// As its author signed it.
        #[n(1)]
        leaving: Box<SignedLeaving>,
    },
    /// Facts have been added to the group, and no key with them.
    #[serde(skip)]
    #[n(10)]
    Group {
        /// The group's heads after those facts.
        #[n(0)]
        heads: Vec<GroupFactId>,
    },
    /// A kind of a newer version.
    #[serde(skip)]
    #[n(65535)]
    Unknown {
        /// See [`Body::is_skippable`].
        #[n(0)]
        skippable: bool,
        /// Its kind and fields.
        #[n(1)]
        payload: cbor::Unknown,
    },
}

/// An entry whose body is [`Body::LeaveAt`], less its version and its conversation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct SignedLeaving {
    /// The account that left.
    #[n(0)]
    pub account: AccountId,
    /// The author.
    #[n(1)]
    pub device: DeviceId,
    #[n(2)]
    epoch: EpochId,
    #[n(3)]
    n: u64,
    #[n(4)]
    prev: Hash,
    /// The entry's id.
    #[n(5)]
    pub id: MessageId,
    #[n(6)]
    generation: u64,
    /// As in [`Body::LeaveAt`].
    #[n(7)]
    pub record_seq: u64,
    #[n(8)]
    signature: Signature,
}

impl SignedLeaving {
    /// The leaving that `entry` is, or gives back.
    pub fn of(entry: &Entry) -> Option<Self> {
        let &Entry { account, device, epoch, n, prev, id, signature, .. } = entry;
        match entry.body {
            Body::LeaveAt { generation, record_seq } => Some(Self {
                account,
                device,
                epoch,
                n,
                prev,
                id,
                generation,
                record_seq,
                signature,
            }),
            Body::GivenBack { ref leaving, .. } => Some(**leaving),
            _ => None,
        }
    }

    /// The hash of its entry in `chat`, or zeros if its author did not sign it for that.
    pub fn hash(&self, chat: ChatId) -> Hash {
        self.signed_hash(chat).unwrap_or_default()
    }

    /// Whether its author signed it for `chat`.
    pub fn is_signed(&self, chat: ChatId) -> bool {
        self.signed_hash(chat).is_some()
    }

    /// Only the signature tells which version the entry had.
    fn signed_hash(&self, chat: ChatId) -> Option<Hash> {
        let &Self { account, device, epoch, n, prev, id, generation, record_seq, signature } = self;
        let hash = |version| {
            let (body, original) = (Body::LeaveAt { generation, record_seq }, None);
            Entry { version, chat, account, device, epoch, n, prev, id, body, original, signature }
                .hash()
        };
        let mut hashes = [ENTRY_VERSION, FIRST_ENTRY_VERSION].into_iter().map(hash);
        hashes.find(|hash| device.key().verify(ENTRY_CONTEXT, &hash.0, &signature))
    }

    /// Whether it was made no earlier than the key record with this generation and `seq`.
    pub fn follows(&self, (generation, seq): (u64, u64)) -> bool {
        self.generation >= generation && self.record_seq >= seq
    }
}

impl Body {
    /// The facts of its group that it names.
    pub fn heads(&self) -> &[GroupFactId] {
        match self {
            Self::Key(record) => &record.heads,
            Self::Group { heads } => heads,
            _ => &[],
        }
    }

    /// If it is a leaving, the latest generation whose roster it can take its author out of.
    pub fn leaves_by(&self) -> Option<u64> {
        match self {
            Self::Leave => Some(u64::MAX),
            Self::LeaveAt { generation, .. } | Self::GivenBack { generation, .. } => {
                Some(*generation)
            }
            _ => None,
        }
    }
}

/// Starts a generation of a conversation's channel key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[serde(from = "RecordFields", into = "RecordFields")]
pub struct KeyRecord {
    /// From 1, with no gaps.
    #[n(0)]
    pub generation: u64,
    /// What the conversation's id is derived from.
    #[n(1)]
    pub origin: Origin,
    /// Every member after this record, longest-standing first.
    #[n(2)]
    pub roster: Vec<RosterEntry>,
    /// Accounts that join. In generation 1, all of them.
    #[n(3)]
    pub added: Vec<AccountId>,
    /// Accounts that an admin removes.
    #[n(4)]
    pub removed: Vec<AccountId>,
    /// Accounts that an admin's user added although they were in, or removed although they were out.
    /// That changes nothing here, but it overrides an earlier change which the store has lost.
    #[n(5)]
    pub restated: Vec<AccountId>,
    /// A one-way digest of the channel key.
    #[n(6)]
    pub commitment: Hash,
    /// The previous generation's key under this one. Absent when someone joins.
    #[cbor(n(7), with = "cbor::bytes")]
    pub previous: Option<Bytes>,
    /// The title and the like, under this generation's key.
    #[cbor(n(8), with = "cbor::bytes")]
    pub info: Bytes,
    /// The facts that give a group's members. There are none in a one-to-one conversation, or in a
    /// record of version 0.2.0 or 0.3.0, and only those records list who joins and who is removed.
    #[n(9)]
    pub heads: Vec<GroupFactId>,
}

/// What kind of conversation this is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub enum Origin {
    /// Two accounts, or one with itself. Its members never change.
    #[n(0)]
    Direct,
    /// A group.
    #[n(1)]
    Group {
        /// Its first admin.
        #[n(0)]
        creator: AccountId,
        /// Chosen by the creator.
        #[cbor(n(1), with = "cbor::bytes")]
        nonce: [u8; 16],
    },
}

/// One account's place in a roster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct RosterEntry {
    /// The account.
    #[n(0)]
    pub account: AccountId,
    /// The epoch that the key is sealed to.
    #[n(1)]
    pub epoch: EpochId,
    /// Whether it may add and remove members.
    #[n(2)]
    pub admin: bool,
}

/// The end of a device's chain. The default is that of a device that has written nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct Tip {
    /// The last entry's `n`.
    #[n(0)]
    pub n: u64,
    /// The last entry's hash.
    #[n(1)]
    pub hash: Hash,
}

/// A place in a conversation's log.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, Encode, Decode,
)]
pub struct Position {
    /// The conversation.
    #[n(0)]
    pub chat: ChatId,
    /// From 1, with no gaps but at a restore or a power cut: see [`ERA_SHIFT`] and [`LEAST_SKIP`].
    #[n(1)]
    pub seq: u64,
}

/// The entry that a hint names.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct Target {
    /// Its conversation.
    #[n(0)]
    pub chat: ChatId,
    /// Its place there.
    #[n(1)]
    pub seq: u64,
    /// The start of its hash, since a rollback can give that place to another. It is zero for a
    /// message that was sent or hinted at by version 0.2.0.
    #[n(2)]
    pub entry: LogHash,
    /// Greater for each message that its device learns to be saved, or zero from version 0.2.0. It is
    /// all that orders two messages whose hints name lost ones.
    #[n(3)]
    pub rank: u64,
}

impl Target {
    /// The entry with `hash`, at `seq` in `chat`, with no rank.
    pub fn new(chat: ChatId, seq: u64, hash: &Hash) -> Self {
        Self { chat, seq, entry: LogHash::of(hash), rank: 0 }
    }

    /// A place that no log has. A hint at it stands for all of its device's messages up to `rank`.
    pub fn all_up_to(rank: u64) -> Self {
        Self { chat: ChatId([0; 16]), seq: u64::MAX, entry: LogHash([u8::MAX; 8]), rank }
    }

    /// Whether the entry with `hash` is known not to be this one.
    pub fn differs_from(&self, hash: &Hash) -> bool {
        self.entry != LogHash::default() && self.entry != LogHash::of(hash)
    }
}

/// An earlier entry of the same device elsewhere, to be shown before this one.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize, Encode, Decode)]
#[serde(from = "(Position, HintRest)")]
pub struct Hint {
    /// The earlier entry.
    #[n(0)]
    pub target: Target,
    /// Who is told, besides the author's own account.
    #[n(1)]
    pub audience: Audience,
}

/// The members of this conversation who are also in a hint's.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub enum Audience {
    /// All of them.
    #[n(0)]
    Everyone,
    /// These, by [`account_prefix`].
    #[n(1)]
    Only(#[cbor(n(0), with = "cbor::bytes")] Vec<[u8; 8]>),
}

/// An entry as one reader gets it from the store.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct Stored {
    /// Its place in the log.
    #[n(0)]
    pub seq: u64,
    /// The place of the same device's previous entry, or 0. If the reader's account was not a
    /// member there, this entry starts that device's chain for the reader.
    #[n(1)]
    pub prev_seq: u64,
    /// When the store took it, in Unix time. For display only.
    #[n(2)]
    pub at_ms: u64,
    /// The log's running hash with it.
    #[n(3)]
    pub hash: LogHash,
    /// The entry.
    #[cbor(n(4), with = "cbor::arc")]
    pub entry: Arc<Entry>,
    /// The hints meant for the reader. They follow the seal, since a last field that is `None` is left out,
    /// and nodes count on the frames of all readers beginning alike.
    #[n(6)]
    pub hints: Vec<Target>,
    /// The seal meant for the reader's account, beside a key record or a repair.
    #[n(5)]
    pub seal: Option<Seal>,
    /// When the store took it, if it is a message and version 5 was active.
    #[n(7)]
    #[serde(skip)]
    pub uptime: Option<crate::Uptime>,
}

impl Entry {
    /// The account that this entry takes out, if it is a leaving.
    pub fn leaver(&self) -> Option<AccountId> {
        match &self.body {
            Body::GivenBack { leaving, .. } => Some(leaving.account),
            body => body.leaves_by().map(|_| self.account),
        }
    }

    /// What is signed, and what the next entry names as `prev`.
    pub fn hash(&self) -> Hash {
        chain_hash(&self.prev, &self.digest())
    }

    /// Replaces the signature with one by `key`, and returns the chain's new end.
    pub fn sign(&mut self, key: &SigningKey) -> Tip {
        let hash = self.hash();
        self.signature = key.sign(ENTRY_CONTEXT, &hash.0);
        Tip { n: self.n, hash }
    }
}

/// The hash of the entry with `digest` that follows `prev`.
pub fn chain_hash(prev: &Hash, digest: &Hash) -> Hash {
    Hash::of("lanternpost 1 entry hash", &[&prev.0, &digest.0])
}

/// The hints beside an entry of `author` that `reader` is told.
pub fn hints_for(hints: &[Hint], author: &AccountId, reader: &AccountId) -> Vec<Target> {
    let told = |hint: &&Hint| match &hint.audience {
        Audience::Everyone => true,
        Audience::Only(prefixes) => author == reader || prefixes.contains(&account_prefix(reader)),
    };
    hints.iter().filter(told).map(|hint| hint.target).collect()
}

impl Stored {
    /// Its history checkpoint.
    pub fn history_checkpoint(&self) -> HistoryCheckpoint {
        let name = Hash::of("lanternpost 1 rung", &[&self.entry.device.0, &self.entry.id.0]);
        HistoryCheckpoint { at: self.checkpoint(), name: LogHash::of(&name).0 }
    }
}

impl Stored {
    /// Its place, with the running hash there.
    pub fn checkpoint(&self) -> Checkpoint {
        Checkpoint { seq: self.seq, hash: self.hash }
    }

    /// What it adds to its log's running hash.
    pub fn step(&self) -> LogHash {
        LogHash::step(self.at_ms, &self.entry.signature)
    }
}

impl Entry {
    /// The entry by which the store tells members of facts that no entry of theirs has brought. With
    /// no `heads`, it tells them that the conversation's key is stale.
    pub fn marker(chat: ChatId, heads: Vec<GroupFactId>) -> Self {
        Self::marker_with(MessageId::default(), chat, heads)
    }

    /// A marker that brings no fact, and tells them that the list of facts has new [bars](crate::HeldBar).
    pub fn bar_marker(chat: ChatId, heads: Vec<GroupFactId>) -> Self {
        Self::marker_with(MessageId([1; _]), chat, heads)
    }

    /// Whether it is a [`bar_marker`](Self::bar_marker).
    pub fn is_bar_marker(&self) -> bool {
        self.is_marker() && self.id != MessageId::default()
    }

    fn marker_with(id: MessageId, chat: ChatId, heads: Vec<GroupFactId>) -> Self {
        let (account, device, epoch, n, prev, original, signature) = Default::default();
        let (version, body) = (ENTRY_VERSION, Body::Group { heads });
        let mut marker =
            Self { version, chat, account, device, epoch, n, prev, id, body, original, signature };
        // A log's running hash knows an entry by its signature.
        let hash = marker.hash();
        marker.signature.0[..hash.0.len()].copy_from_slice(&hash.0);
        marker
    }

    /// Whether it is such a [marker](Self::marker), which is in no chain and proves nothing.
    pub fn is_marker(&self) -> bool {
        self.n == 0 && matches!(self.body, Body::Group { .. })
    }
}
