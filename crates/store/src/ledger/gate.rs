//! Which ledger a shard follows, and whether it must open that before it serves.

use lanternpost_backup::{Choice, Claim, Halt, Holding, LedgerId, Place};
use minicbor::{Decode, Encode};

/// It is in the shard's log, so that each leader goes on where the last has stopped.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Gate {
    /// The latest word on the cluster's ledger that the shard has taken.
    #[n(0)]
    pub choice: Option<Choice>,
    /// Rises whenever what a leader has begun with the ledger no longer counts.
    #[n(1)]
    pub round: u64,
    /// The latest claim that a leader has set out to make.
    #[n(2)]
    pub claim: Option<Claim>,
    /// Set while it serves no one.
    #[n(3)]
    pub closed: Option<Closed>,
    /// Why it stays closed until an operator begins a recovery.
    #[n(4)]
    pub halt: Option<Halt>,
    /// Whether the ledger says that it has all of this shard's rows.
    #[n(5)]
    pub is_marked_whole: bool,
}

/// See [`Gate`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Closed {
    /// What it had of its ledger when it closed.
    #[n(0)]
    pub holding: Option<Holding>,
    /// Whether an operator has accepted that it may be behind.
    #[n(1)]
    pub is_recovery: bool,
    /// Whether a ledger has been retired that could have shown it to be behind.
    #[n(2)]
    pub has_lost_ledger: bool,
}

/// What a leader logs about a [`Gate`]. A step of another `round` than the gate's does nothing.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[expect(missing_docs, reason = "each variant describes its fields")]
pub enum GateStep {
    /// Takes a later word on the ledger. A shard that serves must have ended its recording first.
    #[n(0)]
    Follow(#[n(0)] Choice),
    /// It may have lost something. A shard that follows a ledger needs no such step: it closes when it
    /// skips places or jumps into an era.
    #[n(1)]
    Close {
        #[n(0)]
        is_recovery: bool,
    },
    /// The leader is about to make this claim.
    #[n(2)]
    Claim {
        #[n(0)]
        round: u64,
        #[n(1)]
        claim: Claim,
    },
    /// It is behind the ledger, or has been claimed by someone else. A new leader may have yet to apply
    /// what the last has written, so this counts only if the shard still has the same `holding` and `claim`.
    #[n(3)]
    Halt {
        #[n(0)]
        round: u64,
        #[n(1)]
        halt: Halt,
        #[n(2)]
        holding: Option<Holding>,
        #[n(3)]
        claim: Option<Claim>,
    },
    /// Ends an opening in `era`, with a ledger that `has_shard`. A recovery begins a quarantine unless
    /// the ledger `is_whole`.
    #[n(4)]
    Serve {
        #[n(0)]
        round: u64,
        #[n(1)]
        era: u64,
        #[n(2)]
        has_shard: bool,
        #[n(3)]
        is_whole: bool,
    },
    /// The ledger now says that it has all of the shard's rows.
    #[n(5)]
    MarkedWhole {
        #[n(0)]
        round: u64,
    },
    /// Ends a restore. The new cluster has no ledger, or goes on with this one from this place.
    #[n(6)]
    Restored(#[n(0)] Option<(Choice, Place)>),
}

impl Gate {
    /// The ledger that it follows, unless that is retired.
    pub fn ledger(&self) -> Option<LedgerId> {
        self.choice.as_ref()?.live()
    }

    /// Whether it opens only once it has been compared with the backup that is beside its ledger.
    pub fn awaits_witness(&self) -> bool {
        self.closed.is_some_and(|it| !it.is_recovery && self.halt.is_none())
            && self.choice.as_ref().and_then(Choice::backup).is_some()
    }

    /// Whether only an operator's recovery can open it.
    pub fn awaits_recovery(&self) -> bool {
        self.closed.is_some_and(|it| self.halt.is_some() || it.has_lost_ledger && !it.is_recovery)
    }

    pub(crate) fn follow(&mut self, choice: Choice) {
        let known = self.choice.as_ref().map(|it| it.id);
        let is_loss = self.ledger().is_some() || choice.retired().map(|it| it.0) > known;
        if self.ledger().is_none() || self.ledger() != choice.live() {
            if let Some(closed) = &mut self.closed {
                (closed.holding, closed.has_lost_ledger) =
                    (None, closed.has_lost_ledger || is_loss);
            }
            (self.round, self.is_marked_whole) = (self.round + 1, false);
        }
        self.choice = Some(choice);
    }

    pub(crate) fn close(&mut self, holding: Option<Holding>, is_recovery: bool) {
        let closed = self.closed.get_or_insert(Closed { holding, ..Closed::default() });
        closed.is_recovery |= is_recovery;
        self.halt = self.halt.filter(|_| !is_recovery);
        self.round += 1;
    }
}
