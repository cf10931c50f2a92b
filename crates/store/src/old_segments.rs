//! Which objects of old history a backup needs.

use std::collections::{BTreeMap, BTreeSet};

use lanternpost_replica::ObjectId;
use lanternpost_wire::cbor::Tagged;

use crate::Command;
use crate::keys::{Space, decode};
use crate::old_history::{HistoryStep, OldHistory, OldSegment};

/// One shard's segments, read from a backup without loading it.
#[derive(Default)]
pub struct OldSegments {
    state: OldHistory,
    segments: BTreeMap<u64, OldSegment>,
    /// What later commands have stored, and have dropped.
    later: (Vec<OldSegment>, BTreeSet<ObjectId>),
}

impl OldSegments {
    /// Takes a row, or its deletion.
    pub fn see_row(&mut self, key: &[u8], value: Option<&[u8]>) {
        let number = key.strip_prefix(Space::OldSegment.key().bytes());
        if let Some(number) = number.and_then(|it| it.try_into().ok()).map(u64::from_be_bytes) {
            self.segments.remove(&number);
            self.segments.extend(value.map(|row| (number, decode::<Tagged<OldSegment>>(row).0)));
        } else if let Some(row) = value.filter(|_| key == Space::OldHistory.key().bytes()) {
            Tagged(self.state) = decode(row);
        }
    }

    /// Takes a command that came after the rows. It counts even if the shard has refused it.
    pub fn see_command(&mut self, bytes: &[u8]) {
        let Ok((_, Command::OldHistory { step, .. })) = Command::decode(bytes) else {
            return;
        };
        match step {
            HistoryStep::Stored(_, segment, _) => self.later.0.push(segment),
            HistoryStep::Drop(it) => self.later.1.extend(it.runs.first().map(|run| run.object)),
            _ => {}
        }
    }

    /// How far the shard had come.
    pub fn state(&self) -> &OldHistory {
        &self.state
    }

    /// Those whose records the shard no longer has, so that a backup of it needs them.
    pub fn dropped(&self) -> impl Iterator<Item = &OldSegment> {
        let waiting = self.segments.range(self.state.dropped..).map(|it| it.1).chain(&self.later.0);
        let later = waiting.filter(|it| self.later.1.contains(&it.id));
        self.segments.range(..self.state.dropped).map(|it| it.1).chain(later)
    }
}
