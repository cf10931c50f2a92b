//! History moves to the bucket within seconds, and the bucket loses what it has not synced.

use lanternpost_bucket::Pace;
use rand::seq::IndexedRandom;

use super::{Marks, Run};
use crate::{BUCKET, World};

/// The disks keep what the bucket has for this long, and the bucket syncs within half of that.
const WAIT_MS: u64 = 1_000;

/// Limits so low that every few messages make a segment.
pub(super) fn with_small_segments(world: &mut World, pace: Pace) -> Pace {
    let mut pick = |all: &[usize]| *all.choose(&mut world.rng).unwrap_or(&0);
    Pace {
        least_log_bytes: pick(&[1, 1, 500]),
        part_bytes: pick(&[2_000, pace.part_bytes]),
        ..pace
    }
}

pub(super) fn begin(world: &mut World) {
    world.move_history(true, WAIT_MS);
}

pub(super) fn count(world: &mut World, marks: &mut Marks) {
    let shards = world.old_history().into_values();
    let (dropped, stored) =
        shards.fold((0, 0), |sum, it| (sum.0 + it.state.dropped, sum.1 + it.state.stored));
    marks.insert("a segment left the disks", dropped);
    marks.insert(
        "a segment was stored in vain",
        (world.old_objects().len() as u64).saturating_sub(stored),
    );
}

impl Run {
    pub(super) fn begin_moving_history(&mut self) {
        let pace = with_small_segments(&mut self.world, Pace { pack_ms: 200, ..Pace::default() });
        self.world.back_up_to_bucket(pace);
        begin(&mut self.world);
    }

    /// The wait stands for a day, which is longer than any request is under way and any write goes unsynced.
    pub(super) fn bound_stray_puts(&mut self) {
        let late_ms = &mut self.world.ledger_weather.late_ms;
        *late_ms = (WAIT_MS / 25).min(*late_ms);
    }

    pub(super) fn bucket_fault(&mut self) {
        if self.world.chance(0.7) {
            return self.world.lose_unsynced_history_after(WAIT_MS / 2);
        }
        self.mark("the bucket was down");
        self.world.set_ledger_up(BUCKET, false);
        let lasts_ms = self.pick_of(&[100, 1_000, 4_000]);
        self.world.after(lasts_ms, |world| world.set_ledger_up(BUCKET, true));
    }
}
