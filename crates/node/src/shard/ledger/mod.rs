//! A node's part in the ledger.
//!
//! The hub knows which ledger the cluster has (`naming`). Each shard that the node leads has a
//! `keeper`, which opens that ledger and writes the shard's records. Both run over a `line`.

mod doubts;
mod keeper;
mod line;
mod naming;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use lanternpost_backup::Choice;
use lanternpost_replica::{Machine, ShardId, Token};
use lanternpost_store::{Command, ledger::GateStep};
pub(crate) use naming::Naming;

use self::doubts::Doubts;
use self::keeper::{Duty, Keeper};
use super::Context;
use crate::ledger::{LedgerResult, LedgerStage, ShardLedger};
use crate::message::PeerMessage;

/// How often a node whose shards are idle looks for a higher claim in one of them.
const POLL_MS: u64 = 1_000;

/// What all of a node's keepers share. A recovery claims every shard, and an outage strikes them all,
/// so one shard looks, and the others follow if it finds something.
#[derive(Debug, Default)]
pub(super) struct Lookout {
    poll_at_ms: AtomicU64,
    alarms: AtomicU64,
    doubts: Doubts,
}

impl Lookout {
    fn take_turn(&self, now_ms: u64) -> bool {
        let next = |at_ms| (now_ms >= at_ms).then_some(now_ms + POLL_MS);
        self.poll_at_ms.fetch_update(Relaxed, Relaxed, next).is_ok()
    }
}

#[derive(Debug, Default)]
pub(super) struct Keepers {
    /// The hub's.
    pub choice: Option<Choice>,
    keepers: BTreeMap<ShardId, Keeper>,
    lookout: Arc<Lookout>,
}

impl Keepers {
    pub fn new(lookout: Arc<Lookout>) -> Self {
        Self { lookout, ..Self::default() }
    }

    /// What must be logged ahead of a skip or a jump, if the shard's disks may be from before its ledger.
    pub fn closing(&self, cx: &mut Context, shard: ShardId) -> Option<Command> {
        let is_news = cx.host.read(shard, |it, _| it.gate().choice < self.choice) != Some(false);
        let step = GateStep::Close { is_recovery: false };
        (self.choice.is_some() && is_news).then_some(Command::Gate { shard, step })
    }

    /// Shows any replica to the keepers that wait to claim, if some do. See [`Doubts::see`].
    pub fn show(
        &self,
        cx: &mut Context,
        shard: ShardId,
        is_settled: impl Fn(&mut Context) -> bool,
    ) {
        if self.lookout.doubts.are_wanted(cx.now_ms)
            && let Some(gate) = cx.host.read(shard, |it, _| it.gate().clone())
        {
            self.lookout.doubts.see(&gate, is_settled(cx), cx.now_ms);
        }
    }

    /// Whatever a keeper has begun ends with its term.
    pub fn dismiss(&mut self, shard: ShardId) {
        self.keepers.remove(&shard);
    }

    /// Does what is due in a shard that this node leads, and that has logged all that follows a loss.
    pub fn tend(&mut self, cx: &mut Context, shard: ShardId, may_poll: bool) {
        let Some(gate) = cx.host.read(shard, |it, _| it.gate().clone()) else { return };
        if let Some(word) = gate.choice.as_ref().filter(|_| gate.choice > self.choice) {
            cx.links.send(cx.links.me, PeerMessage::Ledger(word.clone()));
        } else if self.choice.is_none()
            && cx.host.read(shard, |it, _| it.ledger().claim).flatten().is_none()
        {
            return;
        }
        let (choice, lookout) = (self.choice.as_ref(), &*self.lookout);
        let duty = Duty { shard, choice, lookout, may_poll };
        self.keepers.entry(shard).or_default().tend(cx, &duty);
    }

    /// Takes the end of any proposal, and says whether the shard's keeper may have work.
    pub fn settled(
        &mut self,
        cx: &mut Context,
        shard: ShardId,
        token: Option<Token>,
        is_applied: bool,
    ) -> bool {
        let Some(keeper) = self.keepers.get_mut(&shard) else { return false };
        keeper.settled(token, is_applied)
            || keeper.is_idle() && cx.host.read(shard, |it, _| it.ledger().has_record) == Some(true)
    }

    /// Whether this node's replica is to serve no one.
    pub fn is_closed(&self, cx: &mut Context, shard: ShardId) -> bool {
        cx.host.read(shard, |it, _| it.is_closed()) == Some(true)
    }

    /// Whether any shard's request has long gone unanswered.
    pub fn has_outage(&self, now_ms: u64) -> bool {
        self.keepers.values().any(|it| it.line.outage(now_ms).is_some())
    }

    pub fn witness(&mut self, shard: ShardId, round: u64) {
        self.keepers.entry(shard).and_modify(|keeper| keeper.witnessed = Some(round));
    }

    pub fn done(&mut self, cx: &Context, shard: ShardId, ticket: u64, result: LedgerResult) {
        if let Some(keeper) = self.keepers.get_mut(&shard) {
            keeper.line.done(ticket, result, cx.now_ms);
        }
    }

    pub fn status(&self, cx: &mut Context, shard: ShardId, is_due: bool) -> Option<ShardLedger> {
        let keeper = self.keepers.get(&shard);
        let (stage, is_closed, copied_records, next) = cx.host.read(shard, |machine, _| {
            let (gate, state) = (machine.gate(), machine.ledger());
            let stage = match gate.halt.or(keeper.and_then(|it| it.trouble)) {
                _ if is_due || gate.choice < self.choice => LedgerStage::Opening,
                Some(halt) => LedgerStage::Halted(halt),
                None if gate.awaits_recovery() => LedgerStage::AwaitsRecovery,
                None if gate.closed.is_some() => LedgerStage::Opening,
                None if gate.ledger().is_none() => LedgerStage::Without,
                None if state.claim.is_none() => LedgerStage::Opening,
                None if gate.is_marked_whole => LedgerStage::Whole,
                None if !state.is_copying && machine.is_in_quarantine() => {
                    LedgerStage::InQuarantine
                }
                None => LedgerStage::Copying,
            };
            let next = gate.ledger().zip(machine.holding().map(|it| it.next));
            (stage, gate.closed.is_some(), if state.is_copying { state.applied } else { 0 }, next)
        })?;
        let outage = keeper.and_then(|it| it.line.outage(cx.now_ms)).map(Into::into);
        Some(ShardLedger { stage, serves: !is_closed && !is_due, outage, copied_records, next })
    }
}
