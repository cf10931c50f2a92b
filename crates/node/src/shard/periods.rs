//! A replica's side of the summary. Each keeps it, so that any can take over as a gateway's source.

use foldhash::HashSet;
use lanternpost_identity::sabotage::{Rule, broken};
use lanternpost_store::{Change, Commit};

use crate::summary::{Tag, Update};

/// The accounts that were touched in the open period, and in the one before.
#[derive(Debug, Default)]
pub(crate) struct Periods {
    /// Both hold every touch after this index.
    floor: u64,
    earlier: Vec<Tag>,
    /// The index and the time at which the open period began.
    began: (u64, u64),
    open: Vec<Tag>,
    is_in_open: HashSet<Tag>,
    /// A gateway has come with an open period of its own, which should end even if nothing happens.
    has_newcomer: bool,
}

/// What one gateway has been told.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Told {
    /// Nothing yet. Another source may have told it of all up to this entry.
    Elsewhere(Option<Commit>),
    /// So many of the open period's accounts, which are all up to `index`.
    Here { accounts: usize, index: u64 },
}

impl Told {
    /// Whether this source has told it of everything up to `index`.
    pub fn is_at(self, index: u64) -> bool {
        matches!(self, Self::Here { index: told, .. } if told == index)
    }
}

impl Periods {
    pub fn after(index: u64) -> Self {
        Self { floor: index, began: (index, 0), ..Self::default() }
    }

    pub fn note(&mut self, change: &Change) {
        let accounts = match change {
            Change::Entry { audience, .. } => audience,
            Change::Registered(account) => std::slice::from_ref(account),
            Change::Several(all) => return all.iter().for_each(|it| self.note(it)),
            Change::Closed(_)
            | Change::Account(_)
            | Change::Subscribers(_)
            | Change::Restricted(..)
            | Change::DeviceSets(_) => return,
        };
        self.open.extend(accounts.iter().map(Tag::of).filter(|tag| self.is_in_open.insert(*tag)));
    }

    pub fn is_due(&self, now_ms: u64, period_ms: u64) -> bool {
        (self.has_newcomer || !self.open.is_empty()) && now_ms >= self.began.1 + period_ms
    }

    /// Brings a gateway up to the replica's `index` and `last` entry. `has` says whether an entry is
    /// in the replica's history.
    pub fn tell(
        &mut self,
        told: &mut Told,
        (index, last): (u64, Commit),
        ends_period: bool,
        has: impl FnOnce(Commit) -> bool,
        mut say: impl FnMut(Update),
    ) {
        let accounts = match *told {
            Told::Here { accounts, .. } => self.open[accounts..].to_vec(),
            // This replica may only be behind the last source.
            Told::Elsewhere(Some(heard)) if heard.index > index => return,
            Told::Elsewhere(heard) => {
                // Its periods have ended at other places, so all must be named again when next touched.
                self.is_in_open.clear();
                self.has_newcomer = true;
                match heard {
                    Some(heard) if heard == last || broken(Rule::D11) => Vec::new(),
                    Some(heard) if heard.index >= self.floor && has(heard) => {
                        [&self.earlier[..], &self.open].concat()
                    }
                    _ => {
                        say(Update::Restart(last));
                        Vec::new()
                    }
                }
            }
        };
        say(Update::Touched { accounts, index, last, ends_period });
        *told = Told::Here { accounts: if ends_period { 0 } else { self.open.len() }, index };
    }

    /// To be called once every gateway has been told that the period ends.
    pub fn turn(&mut self, index: u64, now_ms: u64) {
        let (floor, earlier) = (self.began.0, std::mem::take(&mut self.open));
        *self = Self { floor, earlier, began: (index, now_ms), ..Self::default() };
    }
}

#[cfg(test)]
mod tests {
    use lanternpost_identity::AccountId;
    use lanternpost_wire::LogHash;

    use super::*;

    /// What a gateway that heard `index` of `history` elsewhere is told by a replica of history 1,
    /// which remembers the touches after 10, and has come to 30.
    fn told(index: u64, history: u8) -> String {
        let entry = |index, history| Commit { index, hash: LogHash([history; _]) };
        let mut periods = Periods::after(10);
        periods.note(&Change::Registered(AccountId([1; _])));
        periods.turn(20, 0);
        periods.note(&Change::Registered(AccountId([2; _])));
        let (mut told, mut said) = (Told::Elsewhere(Some(entry(index, history))), Vec::new());
        let say = |update| match update {
            Update::Restart(_) => said.push("restart".into()),
            Update::Touched { accounts, .. } => said.push(format!("{} touched", accounts.len())),
        };
        periods.tell(&mut told, (30, entry(30, 1)), false, |it| it == entry(it.index, 1), say);
        said.join(", ")
    }

    #[test]
    fn a_summary_goes_on_only_from_an_entry_of_this_history_with_no_gap_after_it() {
        assert_eq!([told(15, 1), told(30, 1), told(31, 1)], ["2 touched", "0 touched", ""]);
        assert_eq!([told(9, 1), told(15, 2), told(30, 2)], ["restart, 0 touched"; 3]);
    }
}
