//! What one lane learns of its disk's age holds for its node's other lanes.
//!
//! A lane is told that it is old only by the peers that it has links to, and those may have given that
//! lane up. So each lane stores how often the node's disk was found old, and one whose number is behind
//! another's takes its own disk for old.

use super::{Context, NodeControl};
use crate::disk::LogOp;
use crate::lane::TimesOld;
use crate::stored::{self, NODE_SLOT, TIMES_OLD_KEY};
use crate::{DiskError, Machine};

/// What shows that a disk is old.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Witness {
    /// The node's own counts. They say nothing against a lane that the counter has just vouched for.
    ThisStart,
    /// A peer, which also notices a machine that was put back together with its counter.
    Peer,
}

impl NodeControl {
    pub(super) fn load_times_old(
        &mut self,
        cx: &mut Context<impl Machine>,
    ) -> Result<(), DiskError> {
        let stored = cx.shared.disk.log.get(NODE_SLOT, TIMES_OLD_KEY);
        let own = stored.map_or(Ok(0), |bytes| stored::decode(&bytes))?;
        self.identity.times_old = own;
        let times = &mut self.lane.board().times_old;
        *times = TimesOld { all: times.all.max(own), binding: times.binding.max(own) };
        Ok(())
    }

    pub(super) fn tell_lanes_of_old_disk(
        &mut self,
        cx: &mut Context<impl Machine>,
        witness: Witness,
    ) {
        // A lane that is opened anew may hear that an operator gave up its earlier life.
        if self.lane.index != 0 && cx.shared.disk.is_vacant() {
            return;
        }
        let all = {
            let times = &mut self.lane.board().times_old;
            // If another lane has just said so, that needs no repeating.
            times.all += u64::from(times.all == self.identity.times_old);
            if witness == Witness::Peer {
                times.binding = times.all;
            }
            times.all
        };
        self.save_times_old(cx, all);
    }

    pub(super) fn hear_of_old_disk(&mut self, cx: &mut Context<impl Machine>) {
        let (TimesOld { all, binding }, own) =
            (self.lane.board().times_old, self.identity.times_old);
        if all == own {
            return;
        }
        self.save_times_old(cx, all);
        if (binding > own || !self.identity.is_vouched_for) && !cx.shared.disk.is_vacant() {
            self.call_disk_old(cx, self.incarnations.own);
            self.start_over(cx, self.incarnations.own);
        }
    }

    /// An operator's word outranks all that the lanes have found so far.
    pub(super) fn disregard_old_disks(&mut self, cx: &mut Context<impl Machine>) {
        let all = self.lane.board().times_old.all;
        self.save_times_old(cx, all);
    }

    fn save_times_old(&mut self, cx: &mut Context<impl Machine>, times: u64) {
        self.identity.times_old = times;
        cx.shared.log.ops.push(LogOp::Put(NODE_SLOT, TIMES_OLD_KEY, stored::encode(&times)));
    }
}
