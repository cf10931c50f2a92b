//! Long runs of records, packed so that a long journal opens with few reads and few allocations.
//!
//! A volume repeats what its segments say. One that is missing costs only time.

use std::borrow::Cow;
use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::view::{Effect, Seat, View};
use super::{Journal, Position, Positions, Record};
use crate::kv::Table;
use crate::{Corrupt, FactId, Kv};

/// The sizes of volumes, largest first. Each starts at a multiple of its size.
const VOLUME_RECORDS: [usize; 2] = [4096, 512];

#[derive(Serialize, Deserialize)]
struct Volume<'a> {
    /// Back to back.
    #[serde(borrow, with = "serde_bytes")]
    ids: Cow<'a, [u8]>,
    records: Vec<Packed>,
}

/// A record, less what its parents' records imply.
#[derive(Serialize, Deserialize)]
struct Packed {
    /// How far back each parent is.
    parents: Positions,
    author: Seat,
    effect: Option<Box<Effect>>,
    view: PackedView,
}

#[derive(Serialize, Deserialize)]
enum PackedView {
    Own(Arc<View>),
    /// As that of the record this far back.
    As(Position),
}

fn name(positions: &Range<usize>) -> Vec<u8> {
    [positions.start, positions.end].iter().flat_map(|at| (*at as u32).to_be_bytes()).collect()
}

impl Journal {
    /// Saves the volumes that have filled since the journal had `saved_len` facts.
    pub(super) fn save_volumes(&self, kv: &mut (impl Kv + ?Sized), saved_len: usize) {
        let mut covered = 0;
        for size in VOLUME_RECORDS {
            for number in saved_len.max(covered) / size..self.len() / size {
                let positions = number * size..(number + 1) * size;
                let ids = self.records[positions.clone()].iter().flat_map(|record| record.id.0);
                let records = positions.clone().map(|at| self.pack(at as Position)).collect();
                let volume = Volume { ids: ids.collect(), records };
                Table::Volume.put(kv, self.account, &name(&positions), &volume);
            }
            covered = self.len() / size * size;
        }
    }

    /// Loads the largest volume that starts at the journal's end and stops by `end`, if any does.
    pub(super) fn load_volume(
        &mut self,
        kv: &(impl Kv + ?Sized),
        end: usize,
    ) -> Result<bool, Corrupt> {
        let start = self.len();
        let found = VOLUME_RECORDS
            .into_iter()
            .filter(|size| start.is_multiple_of(*size) && start + size <= end)
            .find_map(|size| {
                let key = Table::Volume.key(self.account, &name(&(start..start + size)));
                Some((size, kv.get(&key)?))
            });
        let Some((size, bytes)) = found else { return Ok(false) };
        let Volume { ids, records } = postcard::from_bytes(&bytes).map_err(|_| Corrupt)?;
        for (id, packed) in ids.as_chunks().0.iter().zip(records) {
            let record = self.unpack(FactId(*id), packed).ok_or(Corrupt)?;
            self.index(record);
        }
        if self.len() == start + size { Ok(true) } else { Err(Corrupt) }
    }

    fn pack(&self, at: Position) -> Packed {
        let Record { parents, author, effect, view, .. } = self.record(at);
        let twin = parents.iter().find(|parent| self.record(**parent).view.tips == view.tips);
        Packed {
            parents: parents.iter().map(|parent| at - parent).collect(),
            author: *author,
            effect: effect.clone(),
            view: twin.map_or_else(|| PackedView::Own(view.clone()), |it| PackedView::As(at - it)),
        }
    }

    /// The record that is to be the journal's next.
    fn unpack(&self, id: FactId, packed: Packed) -> Option<Record> {
        let Packed { mut parents, author, effect, view } = packed;
        let earlier = |back| self.end().checked_sub(back).filter(|_| back > 0);
        for parent in &mut parents {
            *parent = earlier(*parent)?;
        }
        let view = match view {
            PackedView::Own(view) => view,
            PackedView::As(back) => self.record(earlier(back)?).view.clone(),
        };
        Some(Record { id, depth: self.depth_after(&parents), parents, author, effect, view })
    }
}
