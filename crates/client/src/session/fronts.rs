//! What fronts say. A standby passes through another front than the active link, and that one tells
//! of the first one's loss, so no device has to ping for it.

use lanternpost_wire::{FrontId, FrontNotice, NodeAddress, TunnelTerms};

use super::Session;
use crate::{LinkId, Output};

/// How often in a row a spare is dialled again to get another front. A balancer that picks one of two
/// at random fails that once in 256 times, and one that goes by the caller's address always does.
const TRIES_FOR_ANOTHER: u32 = 8;

/// What one link has been told.
#[derive(Default)]
pub(super) struct Passage {
    front: Option<FrontId>,
    /// Its front or its node is said to be silent, and nothing has come on it since.
    pub(super) is_blocked: bool,
}

impl<T> Session<T> {
    /// The address at which to dial a spare to `node`.
    pub(super) fn beside_active(&self, node: &NodeAddress) -> NodeAddress {
        let beside = self.active.as_ref().and_then(|link| link.passage.front);
        let takes_any = beside.is_some() && self.same_fronts >= TRIES_FOR_ANOTHER;
        let terms = TunnelTerms { beside, takes_any, ..TunnelTerms::default() };
        NodeAddress { id: node.id, addr: terms.added_to(&node.addr) }
    }

    pub(super) fn hear_front(&mut self, now_ms: u64, id: LinkId, notice: FrontNotice) {
        let spare = self.spares.iter().position(|link| link.id == id);
        let active = self.active.as_mut().filter(|link| link.id == id || spare.is_some());
        match (notice, spare, active) {
            (FrontNotice::Through(front), Some(at), active) => {
                self.spares[at].passage.front = Some(front);
                if active.is_some_and(|link| link.passage.front != Some(front)) {
                    self.same_fronts = 0;
                }
            }
            (FrontNotice::Through(front), None, Some(link)) => link.passage.front = Some(front),
            // That has cost no node anything, so the same one is dialled again at once.
            (FrontNotice::TryAnother, Some(at), _) if self.same_fronts < TRIES_FOR_ANOTHER => {
                self.same_fronts += 1;
                self.nodes.set_swept(self.spares.remove(at).node.id, false);
                self.outputs.push_back(Output::Close(id));
            }
            (FrontNotice::NodeSilent, Some(at), Some(_)) => self.fail_spare(now_ms, at),
            (FrontNotice::NodeSilent, None, Some(link)) => link.passage.is_blocked = true,
            (FrontNotice::Lost(front), Some(_), Some(link)) => {
                link.passage.is_blocked |= link.passage.front == Some(front);
            }
            _ => {}
        }
    }
}
