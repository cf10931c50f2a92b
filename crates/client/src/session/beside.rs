//! A second session of the same device.

use super::Session;
use crate::{Failover, LinkId};

/// Its links are numbered from here, so that they never meet the first session's.
const FIRST_LINK: u64 = 1 << 63;

impl LinkId {
    pub(crate) fn is_of_second_session(self) -> bool {
        self.0 >= FIRST_LINK
    }
}

impl<T> Session<T> {
    pub(crate) fn second(seed: u64) -> Self {
        Self { last_link: FIRST_LINK, ..Self::new(Failover::Background, seed) }
    }

    /// Takes the nodes that `first` knows, and prefers the one that serves it. A way in that
    /// `first` has given up is left too.
    pub(crate) fn follow<U>(&mut self, first: &Session<U>) {
        if self.nodes.list != first.nodes.list {
            let fronts = [&self.nodes, &first.nodes].map(|it| it.list.first()?.front());
            if fronts[0] != fronts[1] {
                self.hang_up();
            }
            self.nodes.list.clone_from(&first.nodes.list);
        }
        self.versions.own = first.versions.own;
        self.nodes.home = first.active.as_ref().map(|link| link.node.id).or(first.nodes.home);
    }
}
