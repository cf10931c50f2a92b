//! When a backup last got anywhere.

use std::collections::BTreeSet;
use std::time::Instant;

use lanternpost_replica::NodeId;

pub(super) struct Headway {
    pub at: Instant,
    /// The nodes whose copies have failed since.
    failed: BTreeSet<NodeId>,
}

impl Headway {
    pub fn made(at: Instant) -> Self {
        Self { at, failed: BTreeSet::new() }
    }

    /// A copy may have run for hours, so the others get the full time to take it over. Each node earns
    /// that once, or copies that always fail would never end the backup.
    pub fn note_failed_copy(&mut self, node: NodeId, at: Instant) {
        if self.failed.insert(node) {
            self.at = at;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn each_nodes_first_failed_copy_renews_the_wait() {
        let start = Instant::now();
        let at = |minutes| start + Duration::from_mins(minutes);
        let mut headway = Headway::made(start);
        for (node, minute, expected) in [(1, 1, 1), (2, 2, 2), (1, 3, 2)] {
            headway.note_failed_copy(node, at(minute));
            assert_eq!(headway.at, at(expected));
        }
    }
}
