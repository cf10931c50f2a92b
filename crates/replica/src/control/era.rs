//! The era that an operator begins by accepting a loss. It outranks all that was given up.

use std::collections::BTreeSet;

use super::{Context, NodeControl, Trust};
use crate::disk::LogOp;
use crate::era::date_of_recovery;
use crate::stored::{self, BRIEFING_KEY, ERA_KEY, NODE_SLOT};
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
        let briefing = cx.shared.disk.log.get(NODE_SLOT, BRIEFING_KEY);
        self.briefing = briefing.map(|it| stored::decode(&it)).transpose()?.unwrap_or_default();
        Ok(())
    }

    pub fn keep_briefing(&mut self, cx: &mut Context<impl Machine>, briefing: Vec<u8>) {
        cx.shared.log.ops.push(LogOp::Put(NODE_SLOT, BRIEFING_KEY, stored::encode(&briefing)));
        self.briefing = briefing;
    }

    pub fn learn_era(&mut self, cx: &mut Context<impl Machine>, era: u64) {
        if date_of_recovery(era) > date_of_recovery(self.era) {
            (self.era, cx.shared.news) = (era, true);
            cx.shared.log.ops.push(LogOp::Put(NODE_SLOT, ERA_KEY, stored::encode(&era)));
        }
    }
}
