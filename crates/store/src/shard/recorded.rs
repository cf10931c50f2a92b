//! How much of its ledger a shard has applied, read from a backup without loading it.

use lanternpost_backup::{Choice, LedgerId, Place};
use lanternpost_wire::cbor::Tagged;

use super::queue::Queue;
use crate::Command;
use crate::keys::{Space, decode};
use crate::ledger::{Gate, GateStep, LedgerStep};

/// One shard's part of a ledger. It is given the rows of a copy, and then the commands since.
#[derive(Default)]
pub struct Recorded {
    gate: Gate,
    next: Option<Place>,
}

impl Recorded {
    /// Takes a row, or its deletion.
    pub fn see_row(&mut self, key: &[u8], value: Option<&[u8]>) {
        let Some(value) = value else { return };
        if key == [Space::Gate as u8] {
            self.gate = decode::<Tagged<Gate>>(value).0;
        } else if key == [Space::Ledger as u8] {
            let state = decode::<Tagged<Queue>>(value).0.state();
            self.next = state.claim.map(|claim| Place { claim, number: state.applied });
        }
    }

    /// Takes a command. A leader logs that a record is written only once it is sure to count.
    pub fn see_command(&mut self, bytes: &[u8]) {
        match Command::decode(bytes).map(|(_, command)| command) {
            Ok(Command::Gate { step: GateStep::Follow(word), .. })
                if self.gate.choice.as_ref() < Some(&word) =>
            {
                self.next.take_if(|_| word.live() != self.gate.ledger());
                self.gate.follow(word);
            }
            Ok(Command::Ledger { step: LedgerStep::Open { claim, .. }, .. }) => {
                self.next = self.next.max(Some(Place { claim, number: 0 }));
            }
            Ok(Command::Ledger { step: LedgerStep::Written { claim, number }, .. })
                if self.next == Some(Place { claim, number }) =>
            {
                self.next = Some(Place { claim, number: number + 1 });
                self.gate.closed = None;
            }
            _ => {}
        }
    }

    /// The shard's latest word on the cluster's ledger.
    pub fn word(&self) -> Option<&Choice> {
        self.gate.choice.as_ref()
    }

    /// The ledger that the shard follows, and the last record of it that the shard has applied.
    pub fn last(&self) -> Option<(LedgerId, Place)> {
        let next = match self.gate.closed {
            Some(closed) => closed.holding?.next,
            None => self.next?,
        };
        Some((self.gate.ledger()?, Place { number: next.number.checked_sub(1)?, ..next }))
    }
}
