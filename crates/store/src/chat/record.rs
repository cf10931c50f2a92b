//! Entries as history records.

use std::sync::Arc;

use bytes::Bytes;
use lanternpost_crypto::{Hash, Signature};
use lanternpost_identity::AccountId;
use lanternpost_replica::Kv;
use lanternpost_wire::legacy::v1_entries;
use lanternpost_wire::limits::MAX_GROUP_ACCOUNTS;
use lanternpost_wire::{Body, Entry, Hint, LogHash, MessageId, Uptime};
use serde::{Deserialize, Serialize};

use super::authors::Authors;
use super::shelf::{Author, Shelf};
use super::state::Writer;
use crate::SavedEntry;
use crate::keys::encode;
use crate::legacy::v1_rows::{Fields, Row, is_default};

/// Room in the log of seals for each entry.
pub(super) const SEALS_PER_ENTRY: u64 = 1024;
const _: () = assert!(MAX_GROUP_ACCOUNTS as u64 <= SEALS_PER_ENTRY);

/// Where `account`'s seal would be beside the entry at `seq`.
pub(super) fn seal_position(seq: u64, body: &Body, account: &AccountId) -> Option<u64> {
    let seat = match body {
        Body::Key(record) => record.roster.iter().position(|seat| seat.account == *account)?,
        Body::KeyRepair { account: asker, .. } | Body::GroupKeyRepair { account: asker, .. }
            if asker == account =>
        {
            0
        }
        _ => return None,
    };
    Some(seq * SEALS_PER_ENTRY + seat as u64)
}

#[derive(Serialize)]
#[expect(clippy::large_enum_variant, reason = "nearly all are messages, and none is kept")]
pub(super) enum Record<Hints = Vec<Hint>> {
    Message(Message<Hints>),
    /// See [`Shelf::controls`].
    Control {
        /// It is here too because any record may be its log's last, as [`Kv::append`] explains.
        #[serde(skip_serializing_if = "is_default")]
        hash: LogHash,
    },
}

impl Row for Record {
    fn read(fields: &mut Fields) -> postcard::Result<Self> {
        match fields.take::<u8>()? {
            0 => fields.take().map(Self::Message),
            1 => Ok(Self::Control { hash: fields.added()? }),
            _ => Err(postcard::Error::DeserializeBadEnum),
        }
    }
}

/// A message, less what its place and its author's earlier records imply.
#[derive(Serialize)]
pub(super) struct Message<Hints = Vec<Hint>> {
    pub author: Authorship,
    /// The distance back to the author's previous entry, or to place 0.
    pub back: u64,
    pub at_ms: u64,
    pub n: u64,
    pub prev: Hash,
    pub id: MessageId,
    pub version: u8,
    /// Zero, unless the entry is of version 1.
    pub generation: u64,
    pub signature: Signature,
    pub hints: Hints,
    /// As its author encoded it. Of an entry of version 1, only the ciphertext.
    pub payload: Bytes,
    #[serde(skip_serializing_if = "is_default")]
    pub added: Added,
}

/// The fields of a message that 0.2.0 lacked.
#[derive(Default, PartialEq, Serialize)]
pub(super) struct Added {
    pub hash: LogHash,
    #[serde(skip_serializing_if = "is_default")]
    pub uptime: Option<Uptime>,
}

impl Row for Message {
    fn read(fields: &mut Fields) -> postcard::Result<Self> {
        Ok(Self {
            author: fields.take()?,
            back: fields.take()?,
            at_ms: fields.take()?,
            n: fields.take()?,
            prev: fields.take()?,
            id: fields.take()?,
            version: fields.take()?,
            generation: fields.take()?,
            signature: fields.take()?,
            hints: fields.take()?,
            payload: fields.take()?,
            added: Added { hash: fields.added()?, uptime: fields.added()? },
        })
    }
}

#[derive(Serialize, Deserialize)]
pub(super) enum Authorship {
    Named(Author),
    /// As named by the message this many places back.
    As(u64),
}

#[derive(Serialize)]
pub(super) struct Control {
    pub prev_seq: u64,
    pub at_ms: u64,
    pub entry: Arc<Entry>,
    pub hints: Vec<Hint>,
    #[serde(skip_serializing_if = "is_default")]
    pub hash: LogHash,
}

impl Row for Control {
    fn read(fields: &mut Fields) -> postcard::Result<Self> {
        Ok(Self {
            prev_seq: fields.take()?,
            at_ms: fields.take()?,
            entry: fields.take()?,
            hints: fields.take()?,
            hash: fields.added()?,
        })
    }
}

/// Adds `saved` to the history. Its seals must be in the order of their seats.
pub(super) fn write(
    kv: &mut Kv,
    authors: &Authors,
    shelf: Shelf,
    writer: &mut Writer,
    saved: &SavedEntry,
) {
    let &SavedEntry { seq, prev_seq, at_ms, hash, ref entry, .. } = saved;
    let hints = &saved.hints;
    kv.date(at_ms);
    let record = if let Body::Message { .. } = entry.body {
        let &Entry { version, account, device, epoch, n, prev, id, signature, .. } = &**entry;
        let author = Author { account, device, epoch };
        let author = match writer.named {
            Some((named, at)) if named == epoch => {
                authors.keep(shelf, at, author);
                Authorship::As(seq - at)
            }
            _ => {
                writer.named = Some((epoch, seq));
                Authorship::Named(author)
            }
        };
        let back = seq - prev_seq;
        let (generation, payload) = match &entry.body {
            Body::Message { generation, ciphertext } if version == v1_entries::VERSION => {
                (*generation, ciphertext.clone())
            }
            _ => (0, entry.payload()),
        };
        Record::Message(Message {
            author,
            back,
            at_ms,
            n,
            prev,
            id,
            version,
            generation,
            signature,
            hints,
            payload,
            added: Added { hash, uptime: saved.uptime },
        })
    } else {
        for (account, seal) in &saved.seals {
            if let Some(position) = seal_position(seq, &entry.body, account) {
                kv.append(shelf.seals(), position, encode(seal));
            }
        }
        let control = Control { prev_seq, at_ms, entry: entry.clone(), hints: hints.clone(), hash };
        kv.append(shelf.controls(), seq, encode(&control));
        Record::Control { hash }
    };
    kv.append(shelf.entries(), seq, encode(&record));
}
