//! The backup that follows the cluster, as a witness of what a shard has saved.
//!
//! When too few voters can vouch for their disks, a power cut looks like the loss of all that came
//! after some snapshot. Only someone who was not put back can tell the two apart. A shard that lacks
//! what the witness has is *forked*. Its replicas then count as old ones, and wait for an operator.

use super::Group;
use crate::context::Context;
use crate::stored::node_of;
use crate::{Machine, NodeId, Position};

/// How long a replica that is told of a fork gives its peers to hear of it. Until they have, they
/// would vouch for it, and it then for them.
const WORD_SPREADS_MS: u64 = 1_000;

impl<M: Machine> Group<M> {
    /// Whether the shard may go on from `best`, the best log that its voters have.
    ///
    /// They have answered since the witness spoke, so sound disks have all that it has.
    pub(super) fn satisfies_witness(&mut self, cx: &mut Context<M>, best: Position) -> bool {
        let witness = &mut cx.shared.witness;
        let since_ms = *witness.needed_since_ms.get_or_insert(cx.now_ms);
        let has_heard_all =
            cx.now_ms >= since_ms + witness.patience_ms && witness.awaited().next().is_none();
        self.compare_with_witness(cx, best) && has_heard_all
    }

    /// A replica that is known to be old waits in any case. If no voter has what the witness has,
    /// it says so, since a restore then loses less than `trust-disk`.
    pub(super) fn explain_wait(&mut self, cx: &mut Context<M>, best: Position) {
        let recovery = &self.recovery;
        if recovery.is_waiting()
            && recovery.is_old(cx.control)
            && !recovery.is_forked
            && recovery.unanswered(&self.replica).is_empty()
        {
            self.compare_with_witness(cx, best);
        }
    }

    /// Stops the replica unless `best` has all that the witness has, and says whether it has.
    fn compare_with_witness(&mut self, cx: &mut Context<M>, best: Position) -> bool {
        let saved = cx.shared.witness.saved.get(&self.replica.shard()).copied().unwrap_or_default();
        let is_whole = best.term >= saved.term && best.index >= saved.index
            || saved.may_be_given_up_by(self.recovery.latest_term(&self.replica));
        if !is_whole {
            self.stop_as_forked(cx);
        }
        is_whole
    }

    /// Takes a backup's word that `leader` lacks saved entries in `term`.
    pub(crate) fn hear_of_fork(&mut self, cx: &mut Context<M>, leader: NodeId, term: u64) {
        let followed = crate::node_of_host(node_of(self.replica.raft.raft.leader_id));
        if (followed, self.replica.term()) == (leader, term) {
            self.stop_as_forked(cx);
            self.recovery.deaf_until_ms = cx.now_ms + WORD_SPREADS_MS;
        }
    }

    fn stop_as_forked(&mut self, cx: &mut Context<M>) {
        tracing::error!(
            shard = self.replica.shard(),
            "this shard lacks entries that the backup has"
        );
        self.distrust(cx);
        self.recovery.forget_answers();
        self.recovery.is_forked = true;
        self.save_recovery(cx);
    }
}
