//! How the fronts stand, as this node hears them. It tells them of each other, so that no device has to
//! ping its own.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use lanternpost_edge::NodeBeat;
use lanternpost_wire::FrontId;

/// How long a front is called lost after its link has ended.
const REMEMBERED: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Standing {
    Serving,
    Stopping,
    Silent,
    Gone,
}

/// Each change returns what the node is to say from then on, if that may differ.
#[derive(Default)]
pub(super) struct Fronts {
    by_link: BTreeMap<u64, (FrontId, Standing)>,
    /// When each of those that are gone is to be forgotten.
    ended: BTreeSet<(Instant, u64)>,
}

impl Fronts {
    pub fn hear(
        &mut self,
        link: u64,
        front: FrontId,
        standing: Standing,
        now: Instant,
    ) -> Option<NodeBeat> {
        let mut has_changed =
            self.by_link.insert(link, (front, standing)) != Some((front, standing));
        self.ended.extend((standing == Standing::Gone).then_some((now + REMEMBERED, link)));
        while let Some(&(_, link)) = self.ended.first().filter(|(until, _)| *until <= now) {
            has_changed |= self.ended.pop_first().and(self.by_link.remove(&link)).is_some();
        }
        has_changed.then(|| self.beat())
    }

    /// For a link that says nothing, and so may never have named its front.
    pub fn mark(&mut self, link: u64, standing: Standing, now: Instant) -> Option<NodeBeat> {
        self.hear(link, self.by_link.get(&link)?.0, standing, now)
    }

    fn beat(&self) -> NodeBeat {
        let those = |wanted: &[Standing]| {
            let all = self.by_link.values().filter(|(_, standing)| wanted.contains(standing));
            BTreeSet::from_iter(all.map(|(front, _)| *front))
        };
        let heard = those(&[Standing::Serving, Standing::Stopping]);
        NodeBeat {
            fronts: those(&[Standing::Serving]).len() as u32,
            lost: Vec::from_iter(&those(&[Standing::Silent, Standing::Gone]) - &heard),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::Standing::*;
    use super::*;

    #[test]
    fn a_front_is_lost_until_it_speaks_on_any_link_or_is_forgotten() {
        let (mut all, now) = (Fronts::default(), Instant::now());
        let beat = |fronts, lost: &[FrontId]| Some(NodeBeat { fronts, lost: lost.into() });
        assert_eq!(all.mark(1, Silent, now), None);
        assert_eq!(all.hear(1, 10, Serving, now), beat(1, &[]));
        assert_eq!(all.hear(2, 20, Serving, now), beat(2, &[]));
        assert_eq!(all.hear(2, 20, Serving, now), None);
        assert_eq!(all.mark(1, Silent, now), beat(1, &[10]));
        assert_eq!(all.hear(3, 10, Stopping, now), beat(1, &[]));
        all.mark(1, Gone, now);
        assert_eq!(all.mark(3, Gone, now), beat(1, &[10]));
        assert_eq!(all.hear(2, 20, Serving, now + REMEMBERED), beat(1, &[]));
        assert_eq!(all.by_link.len(), 1);
    }
}
