//! A gateway's side of the summary: for one shard, the period in which each account was last touched.

use std::collections::VecDeque;

use lanternpost_store::Commit;

use crate::summary::{Tag, Update};

const FIRST_SLOTS: usize = 64;
/// The most periods that are remembered. Their numbers must not wrap within that.
const MOST_PERIODS: usize = 1 << 15;

#[derive(Debug, Default)]
pub(crate) struct Summary {
    /// The last entry of each ended period, oldest first. All are of one history.
    ends: VecDeque<Commit>,
    /// The open period's number. Numbers wrap, which can only make a touch look later than it was.
    open: u16,
    /// By tag. Accounts that share a slot have the later period of the two.
    slots: Vec<u16>,
    /// The open period when the table last grew, and how many slots have been taken since.
    grew_in: u16,
    taken: usize,
    heard: Option<Commit>,
    /// The index up to which the present source has vouched for it.
    index: Option<u64>,
}

impl Summary {
    /// The source has changed. Returns what the next must join its history to.
    pub fn interrupt(&mut self) -> Option<Commit> {
        self.index = None;
        self.heard
    }

    /// It will keep about `most_bytes`.
    pub fn update(&mut self, update: Update, most_bytes: usize) {
        match update {
            Update::Restart(last) => {
                self.ends.clear();
                self.end_period(last, most_bytes);
            }
            Update::Touched { accounts, index, last, ends_period } => {
                accounts.into_iter().for_each(|tag| self.touch(tag, most_bytes));
                (self.heard, self.index) = (Some(last), Some(index));
                if ends_period {
                    self.end_period(last, most_bytes);
                }
            }
        }
    }

    /// The index up to which it is whole, if the present source has said.
    pub fn index(&self) -> Option<u64> {
        self.index
    }

    /// The end of the latest period.
    pub fn latest(&self) -> Option<Commit> {
        self.ends.back().copied()
    }

    /// Whether `end` is in the shard's history, and nothing after it has concerned the account.
    pub fn is_quiet_since(&self, tag: Tag, end: Commit) -> bool {
        let Ok(at) = self.ends.binary_search(&end) else { return false };
        let age = |period: &u16| usize::from(self.open.wrapping_sub(*period));
        self.slots.get(self.slot(tag)).is_none_or(|period| age(period) >= self.ends.len() - at)
    }

    fn slot(&self, tag: Tag) -> usize {
        u32::from_le_bytes(tag.0) as usize & self.slots.len().wrapping_sub(1)
    }

    fn touch(&mut self, tag: Tag, most_bytes: usize) {
        if self.slots.is_empty() {
            self.slots = vec![0; FIRST_SLOTS];
        } else if self.taken > self.slots.len() / 4 && 3 * size_of_val(&*self.slots) <= most_bytes {
            // Each account keeps its period, whichever half it is now in.
            self.slots = self.slots.repeat(2);
            (self.grew_in, self.taken) = (self.open, 0);
        }
        let slot = self.slot(tag);
        let age = self.open.wrapping_sub(std::mem::replace(&mut self.slots[slot], self.open));
        self.taken += usize::from(age >= self.open.wrapping_sub(self.grew_in));
    }

    fn end_period(&mut self, last: Commit, most_bytes: usize) {
        // With no new entry to name it, it goes on.
        if self.latest().is_some_and(|latest| latest.index >= last.index) {
            return;
        }
        if self.ends.len() >= MOST_PERIODS.min(most_bytes / 4 / size_of::<Commit>()) {
            self.ends.pop_front();
        }
        self.ends.push_back(last);
        self.open = self.open.wrapping_add(1);
    }
}

#[cfg(test)]
mod tests {
    use lanternpost_wire::LogHash;
    use rand::{RngExt, SeedableRng};

    use super::*;

    fn entry(index: u64, history: u8) -> Commit {
        Commit { index, hash: LogHash([history; _]) }
    }

    fn tag(account: u32) -> Tag {
        Tag(account.wrapping_mul(0x9e37_79b9).to_le_bytes())
    }

    fn period(accounts: Vec<Tag>, index: u64) -> Update {
        Update::Touched { accounts, index, last: entry(index, 1), ends_period: true }
    }

    /// The table is small, grows, forgets, and its numbers wrap.
    #[test]
    fn no_touch_is_ever_hidden_and_most_quiet_accounts_are_passed_over() {
        const BYTES: usize = 4096;
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let (mut summary, mut touched) = (Summary::default(), [0; 2000]);
        let (mut quiet, mut passed_over) = (0, 0);
        summary.update(Update::Restart(entry(0, 1)), BYTES);
        for index in 1..70_000 {
            let accounts = [(); 3].map(|()| rng.random_range(0..2000));
            accounts.iter().for_each(|&account| touched[account as usize] = index);
            summary.update(period(accounts.map(tag).into(), index), BYTES);
            let (account, since) =
                (rng.random_range(0..2000), index.saturating_sub(rng.random_range(0..60)));
            let says_quiet = summary.is_quiet_since(tag(account), entry(since, 1));
            let is_quiet = touched[account as usize] <= since;
            assert!(is_quiet || !says_quiet, "account {account} in period {index}");
            quiet += u32::from(is_quiet);
            passed_over += u32::from(says_quiet);
        }
        assert!(passed_over > quiet / 10 * 9, "{passed_over} of {quiet}");
        assert!(size_of_val(&*summary.slots) + size_of::<Commit>() * summary.ends.len() <= BYTES);
    }

    #[test]
    fn only_the_end_of_a_period_of_this_history_counts() {
        let mut summary = Summary::default();
        summary.update(Update::Restart(entry(5, 1)), 4096);
        summary.update(period(vec![tag(1)], 9), 4096);
        let is_quiet = |summary: &Summary, end| summary.is_quiet_since(tag(2), end);
        let ends = [entry(5, 1), entry(9, 1), entry(7, 1), entry(9, 2)];
        assert_eq!(ends.map(|end| is_quiet(&summary, end)), [true, true, false, false]);
        summary.update(Update::Restart(entry(9, 2)), 4096);
        assert_eq!(ends.map(|end| is_quiet(&summary, end)), [false, false, false, true]);
    }
}
