//! The era that an operator begins by accepting a loss. It outranks all that was given up.

use std::collections::BTreeSet;

use super::{Context, NodeControl, Trust};
use crate::disk::LogOp;
use crate::era::date_of_recovery;
use crate::stored::{self, ERA_KEY, NODE_SLOT};
use crate::{DiskError, Machine, NodeId};

/// How long an operator's word waits for the answers of the nodes that are there.
const TRUST_MS: u64 = 5_000;

impl NodeControl {
    pub fn era(&self) -> u64 {
        self.map().filter(|_| self.era == 0).map_or(self.era, |map| map.era)
    }

    pub fn begin_trust(&mut self, gone: BTreeSet<NodeId>) {
        self.trust = Some(Trust { gone, until_ms: self.now_ms + TRUST_MS });
    }

    pub(super) fn load_era(&mut self, cx: &mut Context<impl Machine>) -> Result<(), DiskError> {
        let era = cx.shared.disk.log.get(NODE_SLOT, ERA_KEY).map(|bytes| stored::decode(&bytes));
        self.era = era.transpose()?.unwrap_or(0);
        Ok(())
    }

    pub fn learn_era(&mut self, cx: &mut Context<impl Machine>, era: u64) {
        if date_of_recovery(era) > date_of_recovery(self.era) {
            (self.era, cx.shared.news) = (era, true);
            cx.shared.log.ops.push(LogOp::Put(NODE_SLOT, ERA_KEY, stored::encode(&era)));
        }
    }
}
