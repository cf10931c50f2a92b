//! The moments of one shard's history from which this node has been fed with no gap.
//!
//! A source ends a *period* every few seconds, and tells all gateways its index and the log's running hash,
//! which no other history has. A device's cursor names one, so either home can tell whether its
//! [inbox](super::inbox) has all that came after.

use std::collections::VecDeque;

use lanternpost_replica::ShardId;
use lanternpost_store::Moment;

use super::presence::HomeSince;

#[derive(Debug)]
struct End {
    at: Moment,
    /// The version of this node's homes by which the source went from then on.
    homes: u64,
    /// The [lap](super::Common::lap) of the first delivery after it.
    next_lap: u64,
}

/// That of an end after which nothing has been delivered.
const NO_LAP: u64 = u64::MAX;

#[derive(Debug, Default)]
pub(crate) struct Periods {
    /// Oldest first.
    ends: VecDeque<End>,
    pub(super) home_since: HomeSince,
    /// How many gaps there have been.
    stretch: u64,
}

impl Periods {
    pub fn stretch(&self) -> u64 {
        self.stretch
    }

    pub(super) fn note_gap(&mut self) {
        self.ends.clear();
        self.stretch += 1;
    }

    pub(super) fn note_delivery(&mut self, lap: u64) {
        let open = self.ends.iter_mut().rev().take_while(|end| end.next_lap == NO_LAP);
        open.for_each(|end| end.next_lap = lap);
    }

    /// All up to `at` has been delivered, and nothing later. It will keep about `most_bytes`.
    pub(super) fn end(&mut self, at: Moment, homes: u64, most_bytes: usize) {
        self.ends.pop_back_if(|last| last.at.commands == at.commands);
        if self.ends.len() * size_of::<End>() * 2 > most_bytes {
            self.ends.pop_front();
        }
        self.ends.push_back(End { at, homes, next_lap: NO_LAP });
    }

    /// The last end that is no later than `index`.
    pub fn latest(&self, index: u64) -> Option<Moment> {
        self.ends.iter().rev().map(|end| end.at).find(|at| at.commands <= index)
    }

    /// If the accounts of the shard `home` have been fed ever since `period`, the first lap in which
    /// anything came.
    pub fn first_lap_after(&self, period: Moment, home: ShardId) -> Option<u64> {
        let at = self.ends.binary_search_by_key(&period.commands, |end| end.at.commands).ok()?;
        let (end, since) = (&self.ends[at], (*self.home_since.get(usize::from(home))?)?);
        (end.at == period && since <= end.homes).then_some(end.next_lap)
    }
}

#[cfg(test)]
mod tests {
    use lanternpost_wire::LogHash;

    use super::*;

    fn moment(commands: u64, history: u8) -> Moment {
        Moment { commands, hash: LogHash([history; _]) }
    }

    #[test]
    fn only_an_end_of_this_history_counts_and_only_for_those_whose_home_this_was_by_then() {
        let mut periods =
            Periods { home_since: [Some(1), Some(2), None].into(), ..Periods::default() };
        periods.end(moment(5, 1), 1, 4096);
        periods.note_delivery(7);
        periods.end(moment(9, 1), 2, 4096);
        let laps =
            |periods: &Periods, end| [0, 1, 2].map(|home| periods.first_lap_after(end, home));
        assert_eq!(laps(&periods, moment(5, 1)), [Some(7), None, None]);
        assert_eq!(laps(&periods, moment(9, 1)), [Some(NO_LAP), Some(NO_LAP), None]);
        assert_eq!([moment(7, 1), moment(9, 2)].map(|it| laps(&periods, it)), [[None; 3]; 2]);
        assert_eq!([4, 8].map(|index| periods.latest(index)), [None, Some(moment(5, 1))]);
        periods.note_gap();
        assert_eq!(laps(&periods, moment(9, 1)), [None; 3]);
    }
}
