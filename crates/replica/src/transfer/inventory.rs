//! The receiving side of a copy that is kept as files, as a backup's is.
//!
//! Such a receiver can't look anything up. So beside each copy it keeps an *inventory*: all that its
//! summaries would say, in order. The next copy is then only an increment on top of the last.

use std::collections::BTreeMap;
use std::iter::Fuse;

use bytes::Bytes;
use lanternpost_cbor as cbor;

use super::{Cursor, Held, Part, Piece, SUMMARY_KEYS, SUMMARY_LOGS, Summary, digest, unpack};
use crate::disk::Snapshot;
use crate::{DiskError, stored};

/// A file's worth of chunks.
pub type Chunks = Box<dyn Iterator<Item = Result<Bytes, DiskError>>>;

/// Turns the last copy's inventory into the next one's, a part at a time.
pub struct Inventory {
    old: Fuse<Chunks>,
    /// What has been read of the old one, and not passed yet. A log stands at its position 0.
    window: BTreeMap<Cursor, Held>,
    next: Option<Cursor>,
}

/// The sender's side.
pub(crate) fn answer(state: &dyn Snapshot, question: &[u8]) -> Result<Vec<u8>, DiskError> {
    Ok(cbor::to_vec(&cbor::from_slice::<Summary>(question).map_err(malformed)?.answer(state)?))
}

fn malformed(error: cbor::Error) -> DiskError {
    DiskError::Damaged(error.to_string())
}

impl Inventory {
    /// Begins from the chunks of the last copy's inventory, or from none for a full copy.
    pub fn new(old: Chunks) -> Self {
        Self { old: old.fuse(), window: BTreeMap::new(), next: Some(Cursor::START) }
    }

    pub(crate) fn in_memory(
        inventory: Vec<Bytes>,
        answer: impl Fn(&[u8]) -> Result<Vec<u8>, DiskError>,
    ) -> Result<Option<[Vec<Bytes>; 2]>, DiskError> {
        let mut receiver = Self::new(Box::new(inventory.into_iter().map(Ok)));
        let (mut increment, mut inventory) = (Vec::new(), Vec::new());
        while let Some(question) = receiver.question()? {
            let Some([pieces, held]) = receiver.take(&answer(&question)?)? else {
                return Ok(None);
            };
            increment.push(pieces);
            inventory.push(held);
        }
        Ok(Some([increment, inventory]))
    }

    /// What to ask of [`Export::answer`](crate::Export::answer) next. `None` once the copy is whole.
    pub fn question(&mut self) -> Result<Option<Vec<u8>>, DiskError> {
        while self.window.len() <= SUMMARY_KEYS + SUMMARY_LOGS
            && let Some(chunk) = self.old.next()
        {
            self.window.extend(stored::decode::<BTreeMap<Cursor, Held>>(&chunk?)?);
        }
        Ok(self.next.clone().map(Summary::empty).map(|mut summary| {
            self.window.iter().all(|(place, held)| summary.add(place, *held));
            cbor::to_vec(&summary)
        }))
    }

    /// Takes the answer, and gives a chunk of the increment and one of the new inventory. `None` if
    /// the last copy has records that the shard has not, so that a full copy is needed.
    pub fn take(&mut self, answer: &[u8]) -> Result<Option<[Bytes; 2]>, DiskError> {
        let Some(part) = cbor::from_slice::<Option<Part>>(answer).map_err(malformed)? else {
            return Ok(None);
        };
        let (sent, mut pieces) = (unpack(0, &part.pieces)?, Vec::from(part.pieces));
        let mut kept = part.kept.into_iter();
        self.window.retain(|place, _| {
            let is_stale =
                kept.next() == Some(false) && part.next.as_ref().is_none_or(|next| place < next);
            if let (true, Cursor::Key(name)) = (is_stale, place)
                && !sent.keys.contains_key(name)
            {
                Piece::Gone(name.clone()).write(&mut pieces);
            }
            !is_stale
        });
        self.window.extend(sent.keys.iter().filter_map(|(name, value)| {
            Some((Cursor::Key(name.clone()), (0, digest(name, value.as_ref()?))))
        }));
        let ends =
            BTreeMap::from_iter(sent.records.iter().map(|((log, pos), it)| (log, (pos, it))));
        for (log, (pos, record)) in ends {
            self.window.insert(Cursor::Record(*log, 0), (*pos, digest(&[], record)));
        }
        let rest = match &part.next {
            Some(Cursor::Record(log, _)) => self.window.split_off(&Cursor::Record(*log, 0)),
            Some(key) => self.window.split_off(key),
            None => BTreeMap::new(),
        };
        self.next = part.next;
        let passed = std::mem::replace(&mut self.window, rest);
        Ok(Some([pieces.into(), stored::encode(&passed).into()]))
    }
}
