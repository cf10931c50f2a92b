//! Which connections have been answered `Saved`, so that they are not pushed the same entry too.

use std::collections::BTreeMap;

use lanternpost_wire::Checkpoint;

use crate::ConnId;

/// By the entry's place, which both the answer and the delivery name. Anything may come between
/// the two. A record that is missing costs only a push that the device ignores.
#[derive(Default)]
pub(crate) struct Told {
    /// Since the last sweep, and before it.
    generations: [BTreeMap<Checkpoint, ConnId>; 2],
}

impl Told {
    pub fn note(&mut self, place: Checkpoint, conn: ConnId) {
        self.generations[0].insert(place, conn);
    }

    pub fn take(&mut self, place: &Checkpoint) -> Option<ConnId> {
        self.generations.iter_mut().find_map(|told| told.remove(place))
    }

    /// Forgets the answers that no delivery has followed, such as those to repeated sends.
    pub fn sweep(&mut self) {
        self.generations = [BTreeMap::default(), std::mem::take(&mut self.generations[0])];
    }
}
