//! Walking one generation's runs in order.
//!
//! A seek asks every level of the tree. Copies and the scrub visit each log in turn, and most logs are
//! short, so they go on from where they were. See `journal/measurements/full-size.md`.

use super::DiskError;
use super::segments::Extent;

/// A seek costs about as much as stepping over this many runs.
const MOST_STEPS: usize = 32;

pub(super) type Runs = Box<dyn Iterator<Item = Result<Extent, DiskError>> + Send>;

/// A place in one generation's index. The default is nowhere.
#[derive(Default)]
pub(super) struct RunCursor(Option<Place>);

struct Place {
    /// `next` is the first run that ends here or later.
    from: (u64, u64),
    next: Option<Extent>,
    later: Runs,
}

impl RunCursor {
    /// The first run that ends at `from` or later. `seek` gives all such runs, and is called unless that one is near.
    pub(super) fn first(
        &mut self,
        from: (u64, u64),
        seek: impl FnOnce() -> Runs,
    ) -> Result<Option<Extent>, DiskError> {
        let place = match self.0.take().and_then(|place| place.step_to(from)) {
            Some(place) => place,
            None => {
                let mut later = seek();
                Place { from, next: later.next().transpose()?, later }
            }
        };
        Ok(self.0.insert(place).next)
    }
}

impl Place {
    /// Damage on the way is left for a seek to pass over.
    fn step_to(mut self, from: (u64, u64)) -> Option<Self> {
        for _ in 0..MOST_STEPS {
            if self.next.is_none_or(|run| (run.log, run.last) >= from) {
                return (self.from <= from).then_some(Self { from, ..self });
            }
            self.next = self.later.next().transpose().ok()?;
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng, rngs::StdRng};

    use super::*;

    /// Checks each answer, in an index that has one run for each even log below 2,000.
    fn count_seeks(logs: impl Iterator<Item = u64>) -> usize {
        let run = |log| Extent { log, first: None, last: 0, segment: 0, offset: 0, length: 0 };
        let (mut cursor, mut seeks) = (RunCursor::default(), 0);
        for log in logs {
            let runs = (log.next_multiple_of(2)..2_000).step_by(2).map(run);
            let expected = runs.clone().next();
            let found = cursor.first((log, 0), || {
                seeks += 1;
                Box::new(runs.map(Ok))
            });
            assert_eq!(found, Ok(expected));
        }
        seeks
    }

    #[test]
    fn a_walk_in_order_seeks_once_and_any_other_is_right_too() {
        assert_eq!(count_seeks(0..2_100), 1);
        let mut rng = StdRng::seed_from_u64(1);
        assert!(count_seeks((0..2_100).map(|log| log + rng.random_range(0..99))) > 1);
    }
}
