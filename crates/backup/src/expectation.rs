//! Answering a listing of records by asking for a few of them by name.
//!
//! A file system and some stores read a whole folder to list any of it. An asker that is up to date
//! only needs to hear that. Whatever else is found, a real listing must say what it means.

use std::ops::Range;

use crate::Extent;
use crate::names::{number_name, parse_number};

/// How many names past the expected ones are asked for. The first may be a record that is being written.
/// So a later record goes unseen only if the ledger has lost all the others.
const LOOKAHEAD: u64 = 6;
/// More than a shard writes between two listings.
const MOST_EXPECTED: u64 = 256;

/// The numbers that a listing of records is expected to give.
#[derive(Clone, Debug)]
pub struct Expectation(Range<u64>);

impl Expectation {
    /// That of an [`Op::List`](crate::Op::List), if it has one.
    pub fn of(after: &str, extent: Extent) -> Option<Self> {
        let Extent::Expected(count @ ..=MOST_EXPECTED) = extent else { return None };
        let first = if after.is_empty() { 0 } else { parse_number(after)?.checked_add(1)? };
        first.checked_add(count + LOOKAHEAD).map(|_| Self(first..first + count))
    }

    /// How many records the folder should have.
    pub fn records(&self) -> u64 {
        self.0.end
    }

    /// The names to ask for, in any order or at once.
    pub fn names(&self) -> Vec<String> {
        (self.0.start..self.0.end + LOOKAHEAD).map(number_name).collect()
    }

    /// Whether those that were `found`, in order, are the listing's answer.
    pub fn is_met_by(&self, found: &[String]) -> bool {
        let Range { start, end } = self.0;
        [end, end + 1].iter().any(|end| (start..*end).map(number_name).eq(found.iter().cloned()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_expected_records_meet_it_or_those_and_the_next() {
        let expectation = Expectation::of(&number_name(4), Extent::Expected(2)).unwrap();
        let names = expectation.names();
        let met = (0..1 << names.len()).filter(|present: &u32| {
            let found = names.iter().enumerate().filter(|(at, _)| present >> at & 1 == 1);
            expectation.is_met_by(&Vec::from_iter(found.map(|it| it.1.clone())))
        });
        assert_eq!((&names[0], Vec::from_iter(met)), (&number_name(5), vec![0b11, 0b111]));
    }
}
