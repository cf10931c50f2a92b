//! Reads all stored state slowly, after each start and then rarely, to find damage while the other
//! replicas can still repair it.

use super::Host;
use crate::disk::{Slot, View};
use crate::job::Work;
use crate::{DiskError, Machine, ShardId};

/// Stands in for a copy's number in the scrub's reads.
pub(super) const SCRUB: u64 = 0;
/// One chunk is read this often, which is about 10 MB/s.
const GAP_MS: u64 = 100;

#[derive(Default)]
pub(super) struct Scrub {
    /// The replica being read, or the last one that was.
    at: Option<(ShardId, Slot)>,
    view: Option<View>,
    due_ms: u64,
}

impl<M: Machine> Host<M> {
    pub(super) fn next_scrub(&mut self) -> Option<Work> {
        if self.cx.now_ms < self.scrub.due_ms {
            return None;
        }
        let Some(view) = self.scrub.view.take().or_else(|| self.next_view()) else {
            self.scrub.due_ms = self.cx.now_ms + self.cx.config.tuning.scrub_every_ms;
            return None;
        };
        Some(Work::Read { copy: SCRUB, view })
    }

    fn next_view(&mut self) -> Option<View> {
        let done = self.scrub.at.take().map(|(shard, _)| shard);
        let (&shard, group) = self.groups.iter().find(|(shard, _)| Some(**shard) > done)?;
        self.scrub.at = Some((shard, group.kv.slot()));
        Some(self.cx.disk.state.view(group.kv.slot()))
    }

    pub(super) fn scrubbed(&mut self, result: Result<Option<View>, DiskError>) {
        let Some((shard, slot)) = self.scrub.at else { return };
        match (
            result,
            self.groups.get(&shard).filter(|group| group.kv.slot() == slot && !group.limping),
        ) {
            (Ok(Some(rest)), Some(_)) => {
                (self.scrub.view, self.scrub.due_ms) = (Some(rest), self.cx.now_ms + GAP_MS)
            }
            (Err(error @ DiskError::Damaged(_)), Some(group)) => {
                tracing::error!(shard, %error, "the scrub found damage");
                group.kv.mark_lost();
            }
            _ => {}
        }
    }
}
