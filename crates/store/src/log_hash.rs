//! The running hash of a shard's commands, by which a backup knows that its log is the shard's.
//!
//! A term and an index can't tell: a shard whose disks were all put back uses both again.
//! It need only tell accidents apart, and every replica hashes every byte, so the hash is a fast one.

use std::collections::BTreeMap;

use lanternpost_replica::Kv;
use lanternpost_wire::LogHash;
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::Command;
use crate::keys::{Key, Space};

/// How many commands share a key of the [`LogHashIndex`].
const PAGE: u64 = 256;

/// One moment in one history of a shard.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct Moment {
    /// The index of the last command.
    #[n(0)]
    pub commands: u64,
    /// The running hash after it.
    #[n(1)]
    pub hash: LogHash,
}

/// Four bytes of the running hash after every command. The log is trimmed, and this is not, so a
/// backup can learn at any later time whether the shard has been through its last chain end.
///
/// Zeros at the end of a page are left out, so commands of version 1 store nothing.
pub(crate) struct LogHashIndex {
    /// The pages that have changed since the last flush, and the one that is being filled.
    pages: BTreeMap<u64, Vec<Step>>,
    flushed: u64,
}

type Step = [u8; 4];

/// The running hash once `command` has followed those that gave `before`.
///
/// Commands of version 1 don't count, since a replica may have applied them before it had a hash.
pub fn hash_command(before: LogHash, command: &[u8]) -> LogHash {
    match Command::version(command) > 1 {
        true => {
            let both = [before.0, xxh3_64(command).to_be_bytes()];
            LogHash(xxh3_64(both.as_flattened()).to_be_bytes())
        }
        false => before,
    }
}

impl Moment {
    /// Its page of the trail, its place there, and what stands in that place.
    fn step(self) -> (u64, usize, Step) {
        let step = std::array::from_fn(|at| self.hash.0[at]);
        (self.commands / PAGE, (self.commands % PAGE) as usize, step)
    }
}

fn page_key(page: u64) -> Key {
    Space::LogHashIndex.of(page.to_be_bytes())
}

impl LogHashIndex {
    pub fn open(applied: u64, kv: &Kv) -> Self {
        let steps = page_key(applied / PAGE).get(kv).unwrap_or_default();
        Self { pages: [(applied / PAGE, steps)].into(), flushed: applied }
    }

    pub fn push(&mut self, moment: Moment) {
        let (page, at, step) = moment.step();
        if step != Step::default() {
            let steps = self.pages.entry(page).or_default();
            steps.resize(at, Step::default());
            steps.push(step);
        }
    }

    /// Forgets the commands after the index `applied`.
    pub fn undo(&mut self, applied: u64) {
        self.pages.retain(|page, _| *page <= applied / PAGE);
        if let Some(steps) = self.pages.get_mut(&(applied / PAGE)) {
            steps.truncate((applied % PAGE) as usize + 1);
            steps.truncate(
                steps.iter().rposition(|it| *it != Step::default()).map_or(0, |at| at + 1),
            );
        }
    }

    pub fn flush(&mut self, applied: u64, kv: &mut Kv) {
        if std::mem::replace(&mut self.flushed, applied) != applied {
            for (page, steps) in self.pages.iter().filter(|(_, steps)| !steps.is_empty()) {
                page_key(*page).put(kv, steps);
            }
            self.pages.retain(|page, _| *page == applied / PAGE);
        }
    }

    /// Whether it has `moment`, which must be of a command that has been applied.
    ///
    /// A place with no step was reached by no hashed command, as at the start of a restored shard. All of
    /// the shard's histories share such a place.
    pub fn has(&self, moment: Moment, kv: &Kv) -> bool {
        [moment.step().2, Step::default()].contains(&self.step_at(moment, kv))
    }

    /// The same, but a place with no step is no proof, since a restore passes lost ones over.
    pub fn has_surely(&self, moment: Moment, kv: &Kv) -> bool {
        self.step_at(moment, kv) == moment.step().2
    }

    fn step_at(&self, moment: Moment, kv: &Kv) -> Step {
        let (page, at, _) = moment.step();
        let steps = self.pages.get(&page).cloned().or_else(|| page_key(page).get(kv));
        steps.and_then(|steps| steps.get(at).copied()).unwrap_or_default()
    }
}
