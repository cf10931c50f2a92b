//! Moving full generations of history up a tier, in steps.
//!
//! A step appends and syncs the new extents, and then changes the index and the layout in one write to
//! the tree. A crash at any moment thus leaves every record named once, in a file that has it. Files
//! are deleted later, once no snapshot can name them.

use std::fs;
use std::time::{Duration, Instant};

use super::flushed::{END, Flushed};
use super::index::Index;
use super::layout::{Layout, TOP_TIER};
use super::segments::{self, Batch, Segments};
use super::state::{Pending, State, put_layout};
use super::tree::Changes;
use super::{DiskError, Regrouped, Slot, Snapshot, Tiers};

/// A step holds up flushes, so it ends at the first of these bounds.
const STEP_EXTENTS: usize = 50_000;
const STEP_TIME: Duration = Duration::from_secs(1);
/// And at this many times the size of the lowest tier.
const STEP_GENERATIONS: u64 = 16;

struct Budget {
    bytes: u64,
    extents: usize,
    until: Instant,
}

impl Budget {
    fn is_spent(&self) -> bool {
        self.bytes == 0 || self.extents == 0 || Instant::now() >= self.until
    }
}

impl State {
    pub(super) fn regroup_step(
        &self,
        slots: &[Slot],
        tiers: Tiers,
        room_bytes: u64,
    ) -> Result<Regrouped, DiskError> {
        let (done, gone) = self.transact(|it| self.move_extents(slots, tiers, room_bytes, it))?;
        gone.into_iter().for_each(|(slot, generation)| self.pins.retire(slot, generation));
        Ok(done)
    }

    /// Also gives the generations that it has moved to their ends.
    fn move_extents(
        &self,
        slots: &[Slot],
        tiers: Tiers,
        mut room_bytes: u64,
        pending: &mut Pending,
    ) -> Result<(Regrouped, Vec<(Slot, u64)>), DiskError> {
        let (mut done, mut due) = (Regrouped::default(), Vec::new());
        for &slot in slots {
            let flushed = self.flushed(slot);
            match flushed.layout().cloned().and_then(|it| Ok((it, flushed.moved_bytes()?))) {
                Ok((mut layout, moved_bytes)) => {
                    self.delete_gone(&flushed, &layout);
                    layout.sweep(moved_bytes);
                    due.extend(layout.due(tiers).map(|at| (flushed, layout, at)));
                }
                Err(error) => done.failures.push((slot, error)),
            }
        }
        // A move takes twice its size until it ends, so one is finished before the next is begun.
        due.sort_by_key(|(_, layout, at)| {
            (layout.generations[*at].tier, !layout.generations[*at].is_half_moved())
        });
        let bytes = tiers.first_bytes.saturating_mul(STEP_GENERATIONS).min(tiers.step_bytes).max(1);
        let mut budget = Budget { bytes, extents: STEP_EXTENTS, until: Instant::now() + STEP_TIME };
        let mut gone = Vec::new();
        for (flushed, mut layout, at) in due {
            let source = layout.generations[at].clone();
            let needed_bytes = if source.is_half_moved() { bytes } else { u64::MAX };
            let Some(left_bytes) = room_bytes.checked_sub(source.bytes.min(needed_bytes)) else {
                continue;
            };
            if done.has_more && budget.is_spent() {
                break;
            }
            room_bytes = left_bytes;
            let changes = &mut pending.changes;
            let (mut batch, before) = (Batch::default(), changes.len());
            let stop = take_extents(&flushed, &mut layout, at, &mut budget, &mut batch, changes);
            let is_over = stop.unwrap_or_else(|error| {
                done.failures.push((flushed.slot, error));
                false
            });
            if !is_over && changes.len() == before {
                continue;
            }
            let to = layout.open_before(at, TOP_TIER.min(source.tier + 1));
            pending.append(&flushed, &mut layout.generations[to], batch)?;
            if is_over {
                layout.generations.remove(to + 1);
                gone.push((flushed.slot, source.number));
            }
            pending.changes.push(put_layout(flushed.slot, &layout));
            done.has_more = true;
        }
        Ok((done, gone))
    }

    /// Failing to delete loses only space, and is tried again after the next move or start.
    fn delete_gone(&self, flushed: &Flushed, layout: &Layout) {
        let Some(pinned) = self.pins.release(flushed.slot) else { return };
        for (generation, _, path) in segments::list(&flushed.dir).unwrap_or_default() {
            if layout.is_gone(generation)
                && !pinned.contains(&generation)
                && let Err(error) = fs::remove_file(&path)
            {
                tracing::warn!(?path, %error, "a segment that is no longer used can't be deleted");
            }
        }
    }
}

/// Moves the next runs of a generation into `batch`, and says whether those were its last. What it
/// has taken before an error stands.
fn take_extents(
    flushed: &Flushed,
    layout: &mut Layout,
    at: usize,
    budget: &mut Budget,
    batch: &mut Batch,
    changes: &mut Changes,
) -> Result<bool, DiskError> {
    let source = &mut layout.generations[at];
    let index = Index::of(flushed.slot, source.number);
    let mut segments = Segments::new(&flushed.dir, source.number);
    let (has_moved, mut known) = (flushed.moved_bytes()? > 0, None);
    for (nth, extent) in flushed.extents(source, (0, 0), END).enumerate() {
        let extent = extent?;
        if nth > 0 && budget.is_spent() {
            return Ok(false);
        }
        let floor = match known {
            Some((log, floor)) if log == extent.log => floor,
            _ if has_moved => known.insert((extent.log, flushed.floor(extent.log)?)).1,
            _ => 0,
        };
        if extent.last >= floor {
            let kept = flushed.read(&mut segments, &extent)?.into_iter().filter(|it| it.0 >= floor);
            kept.for_each(|(pos, record)| batch.push(extent.log, pos, &record));
            budget.bytes = budget.bytes.saturating_sub(extent.length as u64);
        }
        changes.push(index.delete(&extent));
        source.moved = Some((extent.log, extent.last.saturating_add(1)));
        budget.extents = budget.extents.saturating_sub(1);
    }
    Ok(true)
}

#[cfg(test)]
pub(super) mod tests;
