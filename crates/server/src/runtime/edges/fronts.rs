//! How the fronts stand, as this node hears them. It tells them of each other, so that no device has to
//! ping its own.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use lanternpost_edge::{OfFronts, is_credible};
use lanternpost_wire::FrontId;

/// How long a front is called lost after its link has ended.
const REMEMBERED: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Standing {
    Serving,
    Stopping,
    Silent,
    /// Silent, while this node is one of the few that watch over it.
    Missed,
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
    ) -> Option<OfFronts> {
        let mut has_changed =
            self.by_link.insert(link, (front, standing)) != Some((front, standing));
        self.ended.extend((standing == Standing::Gone).then_some((now + REMEMBERED, link)));
        while let Some(&(_, link)) = self.ended.first().filter(|(until, _)| *until <= now) {
            has_changed |= self.ended.pop_first().and(self.by_link.remove(&link)).is_some();
        }
        has_changed.then(|| self.beat())
    }

    /// For a link that says nothing, and so may never have named its front.
    pub fn mark(&mut self, link: u64, standing: Standing, now: Instant) -> Option<OfFronts> {
        self.hear(link, self.by_link.get(&link)?.0, standing, now)
    }

    fn beat(&self) -> OfFronts {
        let those = |wanted: &[Standing]| {
            let all = self.by_link.values().filter(|(_, standing)| wanted.contains(standing));
            BTreeSet::from_iter(all.map(|(front, _)| *front))
        };
        let heard = those(&[Standing::Serving, Standing::Stopping]);
        let mut silent = &those(&[Standing::Silent, Standing::Missed]) - &heard;
        if !is_credible(silent.len(), silent.len() + heard.len()) {
            silent.clear();
        }
        OfFronts {
            serving: those(&[Standing::Serving]).len() as u32,
            lost: Vec::from_iter(&(&those(&[Standing::Gone]) - &heard) | &silent),
            missed: Vec::from_iter(&those(&[Standing::Missed]) - &heard),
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
        let beat = |serving, lost: &[FrontId]| {
            Some(OfFronts { serving, lost: lost.into(), missed: vec![] })
        };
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

    #[test]
    fn no_front_is_called_lost_for_silence_while_most_are_silent() {
        let (mut all, now) = (Fronts::default(), Instant::now());
        (0..6).for_each(|link| drop(all.hear(link, link as FrontId, Serving, now)));
        let lost = [0, 1, 2].map(|link| all.mark(link, Silent, now).unwrap().lost);
        assert_eq!(lost, [vec![0], vec![0, 1], vec![]]);
        assert_eq!(all.mark(5, Gone, now).unwrap().lost, [5]);
    }
}
