//! Lets the questions of arriving devices through a few hundred at a time.
//!
//! When a node fails, thousands of its devices sign in here at once and ask what moved. That is
//! little work in all, but enough to fill the room for messages, and a device that is refused
//! pauses for longer than the whole crowd takes to serve. So they wait in line instead.

use std::collections::VecDeque;

use lanternpost_store::Query;

use crate::links::Work;

/// What an arriving device asks. Earlier ones go first.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Line {
    /// A send may be waiting for it.
    SignIn,
    /// The second step of "what moved", so that work once begun is finished.
    Heads,
    /// Its first step.
    Shards,
}

impl Line {
    pub fn of(work: &Work) -> Option<Self> {
        match work {
            Work::Query(Query::SignIn { .. }, _) => Some(Self::SignIn),
            Work::Query(Query::Moved { .. }, _) => Some(Self::Heads),
            Work::Query(Query::Shards { .. }, _) => Some(Self::Shards),
            _ => None,
        }
    }

    /// A line that is slower than this takes no one new: it is overload, and no passing crowd.
    fn longest_wait_ms(self) -> u64 {
        match self {
            Self::SignIn => 2_000,
            Self::Heads | Self::Shards => 500,
        }
    }
}

#[derive(Debug)]
pub(crate) struct Turns<T> {
    /// Each with when it came.
    lines: [VecDeque<(u64, T)>; 3],
    taken: usize,
}

impl<T> Turns<T> {
    pub fn new() -> Self {
        Self { lines: Default::default(), taken: 0 }
    }

    pub fn waiting(&self) -> usize {
        self.lines.iter().map(VecDeque::len).sum()
    }

    /// Whether `line`, and those that go before it, move fast enough to be joined.
    pub fn is_moving(&self, line: Line, now_ms: u64) -> bool {
        let mut fronts = self.lines[..=line as usize].iter().filter_map(VecDeque::front);
        fronts.all(|(came_ms, _)| now_ms < came_ms + line.longest_wait_ms())
    }

    pub fn join(&mut self, line: Line, now_ms: u64, item: T) {
        self.lines[line as usize].push_back((now_ms, item));
    }

    /// Gives out a turn, unless `most` are taken.
    pub fn next(&mut self, most: usize) -> Option<T> {
        let line = self.lines.iter_mut().find(|line| self.taken < most && !line.is_empty())?;
        self.taken += 1;
        line.pop_front().map(|(_, item)| item)
    }

    pub fn give_back(&mut self) {
        self.taken -= 1;
    }

    /// Takes one that came no later than `came_ms` out of its line.
    pub fn next_overdue(&mut self, came_ms: u64) -> Option<T> {
        let overdue = |line: &mut VecDeque<_>| line.pop_front_if(|(ms, _)| *ms <= came_ms);
        self.lines.iter_mut().find_map(overdue).map(|(_, item)| item)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn turns_are_few_and_go_to_sign_ins_first() {
        let mut turns = Turns::new();
        turns.join(Line::Shards, 0, "shards");
        turns.join(Line::Heads, 1, "heads");
        turns.join(Line::SignIn, 2, "sign-in");
        assert_eq!([(); 3].map(|()| turns.next(2)), [Some("sign-in"), Some("heads"), None]);
        turns.give_back();
        assert_eq!([(); 2].map(|()| turns.next(3)), [Some("shards"), None]);
    }

    #[test]
    fn a_slow_line_closes_itself_and_those_behind_it() {
        let mut turns = Turns::new();
        turns.join(Line::Heads, 100, ());
        assert!(turns.is_moving(Line::Shards, 599) && !turns.is_moving(Line::Shards, 600));
        assert!(turns.is_moving(Line::SignIn, 9_000));
        assert_eq!([99, 100].map(|ms| turns.next_overdue(ms)), [None, Some(())]);
        assert!(turns.is_moving(Line::Shards, 9_000));
    }
}
