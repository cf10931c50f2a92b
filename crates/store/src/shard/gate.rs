//! Keeps a shard from serving between a possible loss and the end of its opening.

use std::sync::Arc;

use lanternpost_backup::{Holding, Place};
use lanternpost_replica::Kv;
use lanternpost_wire::{BackedUp, cbor::Tagged};

use super::{Shard, queue::Phase};
use crate::Command;
use crate::keys::Space;
use crate::ledger::{Closed, Gate, GateStep};
use crate::roll_call::Loss;

pub(super) fn load(kv: &Kv) -> Arc<Gate> {
    Arc::new(Space::Gate.key().get(kv).map(|Tagged(it)| it).unwrap_or_default())
}

impl Command {
    /// Whether a shard takes it while it is closed.
    pub(super) fn passes_gate(&self) -> bool {
        matches!(
            self,
            Self::IndexJump { .. }
                | Self::Skip { .. }
                | Self::BeginRollCall { .. }
                | Self::OldHistory { step: crate::HistoryStep::Relocate(_), .. }
        )
    }
}

impl Shard {
    /// Which ledger it follows, and whether it serves.
    pub fn gate(&self) -> &Arc<Gate> {
        &self.gate
    }

    /// Whether it is in quarantine, so that it may still lack changes which devices have seen.
    pub fn is_in_quarantine(&self) -> bool {
        self.roll_call.is_some_and(|it| it.quarantine.is_some())
    }

    pub(super) fn is_in_ledger(&self) -> BackedUp {
        match self.gate.choice {
            None => BackedUp::Unfollowed,
            Some(_) if self.queue.phase == Phase::Recording && !self.ledger().is_copying => {
                BackedUp::Yes
            }
            Some(_) => BackedUp::No,
        }
    }

    /// Closes it, if it has a ledger, since it may have lost something. Says whether it is closed.
    pub(super) fn close_for_ledger(&mut self, is_recovery: bool, kv: &mut Kv) -> bool {
        let closes = self.gate.ledger().is_some() || self.gate.closed.is_some();
        if closes {
            self.take_gate_step(GateStep::Close { is_recovery }, kv);
        }
        closes
    }

    pub(super) fn take_gate_step(&mut self, step: GateStep, kv: &mut Kv) {
        let mut gate = Gate::clone(&self.gate);
        match step {
            GateStep::Follow(choice) if gate.choice.as_ref() < Some(&choice) => gate.follow(choice),
            GateStep::Close { is_recovery } => gate.close(self.holding(), is_recovery),
            GateStep::Claim { round, claim } if round == gate.round => gate.claim = Some(claim),
            GateStep::Halt { round, halt, holding, claim }
                if (round, holding, claim) == (gate.round, self.holding(), gate.claim) =>
            {
                gate.close(holding, false);
                gate.halt = Some(halt);
            }
            GateStep::Serve { round, era, has_shard, is_whole } if round == gate.round => {
                // The quarantine has no other trigger in a shard that has had a ledger.
                if gate.closed.take().is_some_and(|it| it.is_recovery) && !is_whole {
                    self.begin_roll_call(era, Loss::Here, kv);
                }
                (gate.is_marked_whole, gate.round) = (has_shard, round + 1);
            }
            GateStep::MarkedWhole { round } if round == gate.round => gate.is_marked_whole = true,
            GateStep::Restored(ledger) => {
                let (choice, next) = ledger.unzip();
                let holding = next.map(|next| Holding { next, has_prepared_next: false });
                let closed = holding.map(|_| Closed { holding, ..Closed::default() });
                gate = Gate { choice, closed, round: gate.round + 1, ..Gate::default() };
            }
            _ => return,
        }
        Space::Gate.key().put(kv, &Tagged(&gate));
        self.gate = gate.into();
    }

    /// How much of its ledger it has applied.
    pub fn holding(&self) -> Option<Holding> {
        if let Some(closed) = self.gate.closed {
            return closed.holding;
        }
        let state = self.ledger();
        let next = Place { claim: state.claim?, number: state.applied };
        Some(Holding { next, has_prepared_next: state.has_record })
    }
}
