//! What follows an operator's word that the disks will do. Every shard jumps into the new era. Its
//! leader then has the device sets that it holds, and its accounts' claims, checked, and waits for the
//! other shards to do the same. See [`IndexJump`]. A leader also tells its shard the time, if that asks.

use std::collections::{BTreeMap, BTreeSet};

use lanternpost_replica::ShardId;
use lanternpost_store::{Closure, Command, IndexJump, Placed};
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use super::{Context, ledger::Keepers};
use crate::shard_task::{ShardTask, ShardTaskId};

/// The first version whose shards renew their device sets at each opening.
const RENEWS: lanternpost_wire::Version = 6;
/// How long after an attempt at a shard the next may begin.
const PAUSE_MS: u64 = 500;
/// For how long after a `trust-disk` another is taken for its repeat.
const REPEAT_MS: u64 = 3_600_000;

/// What an operator tells every node just before it trusts the disks.
#[derive(Clone, Debug, Default, Serialize, Deserialize, Encode, Decode)]
pub struct Briefing {
    /// The era that is about to begin.
    #[n(0)]
    pub era: u64,
    /// The decisions that each shard is to apply before it serves in that era.
    #[n(1)]
    pub closures: Vec<Closure>,
    /// The shards that serve, and so lose nothing by the trust.
    #[n(2)]
    pub serving: Vec<ShardId>,
    /// The nodes that have been removed, whatever the trusted disks say.
    #[n(4)]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub removed: Option<Vec<lanternpost_wire::NodeId>>,
}

impl Briefing {
    /// Whether shards that serve may have lost something too. If none waits, the only reason to trust
    /// disks is that they were put back unnoticed, unless the command repeats that of `trusted_era`.
    pub fn doubts_all(has_waiting_shard: bool, trusted_era: Option<u64>, unix_ms: u64) -> bool {
        let is_repeated = |era| unix_ms < lanternpost_wire::restored_ms(era) + REPEAT_MS;
        !has_waiting_shard && !trusted_era.is_some_and(is_repeated)
    }
}

#[derive(Debug, Default)]
pub(super) struct Reconciling {
    /// The shards that this node may have yet to make jump, if it leads them.
    to_jump: BTreeSet<ShardId>,
    /// As in [`Command::IndexJump`], for the latest era that the node has acted on.
    recovery_id: u64,
    /// For that era.
    briefing: Briefing,
    /// The shards that may have yet to be given its closures.
    to_close: BTreeSet<ShardId>,
    /// Only in tests.
    pub reuses_places: bool,
    /// When the next attempt may begin, which is never while one is under way.
    due_ms: BTreeMap<ShardTaskId, u64>,
}

impl Reconciling {
    /// Acts on an era that an operator has begun, at this node or another. Returns its word, once.
    pub fn follow_era(&mut self, cx: &Context) -> Option<u64> {
        let (era, recovery_id) = (cx.host.era(), IndexJump::recovery_id_of(cx.host.era()));
        if self.recovery_id == recovery_id || cx.host.map().is_none_or(|map| map.era == era) {
            return None;
        }
        self.recovery_id = recovery_id;
        self.to_jump.extend(0..cx.shards());
        let briefing = minicbor::decode::<Briefing>(cx.host.briefing()).ok();
        self.briefing = briefing.filter(|it| it.era == era).unwrap_or_default();
        self.to_close.extend(0..cx.shards());
        Some(recovery_id)
    }

    /// This node has just come to lead `shard`.
    pub fn check_era_of(&mut self, cx: &mut Context, shard: ShardId, keepers: &Keepers) {
        self.to_jump.insert(shard);
        self.jump_first(cx, shard, keepers);
    }

    /// A shard that this node leads jumps, skips places and closes accounts again, before it takes any other command.
    pub fn jump_first(&mut self, cx: &mut Context, shard: ShardId, keepers: &Keepers) {
        if !self.to_jump.remove(&shard) || !cx.leads(shard) {
            return;
        }
        let (must_jump, shards) = (self.must_jump(cx, shard), cx.shards());
        let (recovery_id, Briefing { era, closures, serving, .. }) =
            (self.recovery_id, &self.briefing);
        let was_serving = serving.contains(&shard).then_some(true);
        let jump = must_jump.then_some(Command::IndexJump { shard, recovery_id, was_serving });
        // An earlier leader may have saved the jump alone, and then the shard is still in doubt.
        let must_close = self.to_close.remove(&shard)
            && cx.host.read(shard, |machine, _| machine.index_jump().is_in_doubt) != Some(false)
            || must_jump;
        let closures = Closure::commands(if must_close { closures } else { &[] }, shards, *era);
        let closures = closures.filter(|it| it.shard(shards) == shard);
        let skip = due_skip(cx, shard).filter(|_| !self.reuses_places);
        let closing = keepers.closing(cx, shard).filter(|_| must_jump || skip.is_some());
        let mut commands = closing.into_iter().chain(jump).chain(skip).chain(closures);
        // They can be lost only with the leadership, and the next leader looks again.
        if commands.any(|command| cx.host.propose(shard, command.encode()).is_err()) {
            self.to_jump.insert(shard);
            self.to_close.insert(shard);
        }
    }

    pub fn must_jump(&self, cx: &mut Context, shard: ShardId) -> bool {
        cx.leads(shard)
            && cx.host.read(shard, |machine, _| machine.index_jump().recovery_id).unwrap_or(0)
                < self.recovery_id
    }

    /// Whether a shard that this node leads has yet to apply its jump or its skip.
    pub fn is_opening(&self, cx: &mut Context, shard: ShardId) -> bool {
        self.must_jump(cx, shard) || !self.reuses_places && due_skip(cx, shard).is_some()
    }

    /// Whether this node's replica has yet to apply what comes first after a loss. Until then it would
    /// vouch that what it has lost was never saved, and a read barrier does not wait for a proposal.
    pub fn would_mislead(&self, cx: &mut Context, shard: ShardId) -> bool {
        let renews = cx.host.active_version() >= RENEWS;
        let is_due = cx.host.read(shard, |machine, _| {
            machine.index_jump().recovery_id < self.recovery_id || renews && machine.must_open()
        });
        is_due == Some(true) || !self.reuses_places && due_skip(cx, shard).is_some()
    }

    /// Whether the shard task may begin now. If so, it counts as under way.
    pub fn begin(&mut self, shard_task: &ShardTask, now_ms: u64) -> bool {
        let due_ms = self.due_ms.entry(shard_task.id()).or_default();
        let is_due = now_ms >= *due_ms;
        if is_due {
            *due_ms = u64::MAX;
        }
        is_due
    }

    pub fn ended(&mut self, shard_task: ShardTaskId, now_ms: u64) {
        self.due_ms.insert(shard_task, now_ms + PAUSE_MS);
    }
}

pub(super) fn is_renewing(cx: &mut Context, shard: ShardId) -> bool {
    cx.host.active_version() >= RENEWS
        && cx.host.read(shard, |machine, _| machine.is_renewing()) == Some(true)
}

fn due_skip(cx: &mut Context, shard: ShardId) -> Option<Command> {
    let term = cx.host.unvouched_term(shard);
    let is_due =
        term > 0 && cx.host.read(shard, |machine, _| machine.must_skip(term)) != Some(false);
    is_due.then_some(Command::Skip { shard, term, at_ms: cx.unix_ms })
}
