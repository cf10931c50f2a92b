//! Compares the device sets that shards hold with their accounts, after an opening. See [`Renewal`].

use std::collections::BTreeSet;

use lanternpost_identity::AccountId;
use lanternpost_replica::ShardId;
use lanternpost_store::{
    Command, DEVICE_SETS_PAGE, HeldDeviceSet, Outcome, Placed, Query, Renewal, Unchecked,
};
use lanternpost_wire::{Answer, Failure};

use super::chat::set_device_sets;
use super::{Plan, Planned, Step, StepResult, each, unexpected};

/// How many pairs of shards one comparison works on at a time. Each such round may wait for a shard that is down.
const WIDTH: usize = 64;

/// Entries wait for the first half, so its end is logged by itself.
pub(super) fn renew(shard: ShardId, shards: u16) -> Planned {
    let log = move |left| Step::Do(Command::Renew { shard, left });
    log(None).then(move |outcome| {
        let Outcome::Renewal(due) = outcome else { return unexpected() };
        let pairs = due.homes.list(shards).into_iter().map(|home| Pair { holder: shard, home });
        compare(pairs, shards, move |failed| {
            let homes = Unchecked::of(shards, failed.iter().map(|it| it.home).collect());
            let left = Renewal { homes, ..due };
            log(Some(left.clone())).then(move |_| {
                let holders = left.holders.list(shards).into_iter();
                compare(holders.map(|holder| Pair { holder, home: shard }), shards, move |failed| {
                    let holders =
                        Unchecked::of(shards, failed.iter().map(|it| it.holder).collect());
                    log(Some(Renewal { holders, ..left })).then(|_| Ok(Plan::Answer(Answer::Done)))
                })
            })
        })
    })
}

/// A shard that holds device sets, and that of their accounts.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Pair {
    pub holder: ShardId,
    pub home: ShardId,
}

type Failed = BTreeSet<Pair>;
type Held = Vec<(AccountId, HeldDeviceSet)>;

/// Sees that each holder is registered with those accounts, and has their present device sets. It goes
/// on past a shard that is down, and ends with the pairs that it could not finish.
pub(super) fn compare(
    pairs: impl Iterator<Item = Pair>,
    shards: u16,
    then: impl FnOnce(Failed) -> Planned + Send + 'static,
) -> Planned {
    let pages = pairs.map(|pair| (pair, None)).collect();
    Comparison { shards, pages, failed: Failed::new(), then: Box::new(then) }.list()
}

struct Comparison {
    shards: u16,
    /// The pages that are yet to be listed, each after an account.
    pages: Vec<(Pair, Option<AccountId>)>,
    failed: Failed,
    then: Box<dyn FnOnce(Failed) -> Planned + Send>,
}

impl Comparison {
    fn list(mut self) -> Planned {
        if self.pages.is_empty() {
            return (self.then)(self.failed);
        }
        let pages = self.pages.split_off(self.pages.len().saturating_sub(WIDTH));
        let list = |&(pair, after): &(Pair, Option<AccountId>)| {
            let after = after.or_else(|| last_account_before(pair.home, self.shards));
            let of = Some((pair.home, self.shards));
            Step::current(Query::DeviceSets { shard: pair.holder, after, of })
        };
        each(pages.iter().map(list).collect(), move |results| {
            let mut listed = self.device_sets(pages.into_iter().map(|it| it.0), results)?;
            for (pair, held) in &mut listed {
                held.retain(|(account, _)| account.shard(self.shards) == pair.home);
                let last = held.get(DEVICE_SETS_PAGE - 1);
                self.pages.extend(last.map(|(account, _)| (*pair, Some(*account))));
            }
            listed.retain(|(_, held)| !held.is_empty());
            self.sift(listed)
        })
    }

    fn sift(mut self, listed: Vec<(Pair, Held)>) -> Planned {
        let ask = |(pair, held): (Pair, Held)| {
            (pair, Step::current(Query::Astray { shard: pair.home, at: pair.holder, held }))
        };
        let (pairs, asks): (Vec<_>, _) = listed.into_iter().map(ask).unzip();
        each(asks, move |results| {
            let astray = self.device_sets(pairs.into_iter(), results)?.into_iter();
            let one_by_one =
                |(pair, held): (Pair, Held)| held.into_iter().map(move |it| (pair, it));
            self.reconcile(astray.flat_map(one_by_one).collect())
        })
    }

    fn reconcile(mut self, astray: Vec<(Pair, (AccountId, HeldDeviceSet))>) -> Planned {
        let mend = |&(pair, (account, held)): &(Pair, _)| {
            Step::Do(Command::Reconcile { account, at: pair.holder, held })
        };
        each(astray.iter().map(mend).collect(), move |results| {
            let astray = astray.into_iter().map(|(pair, (account, _))| (pair, account));
            let mended = self.answered(astray, results);
            self.fetch(mended.into_iter().map(|(pair, account, _)| (pair, account)).collect())
        })
    }

    /// The account's shard would tell the holder too, but entries can't go on until it has.
    fn fetch(mut self, mended: Vec<(Pair, AccountId)>) -> Planned {
        let register =
            |&(pair, account): &(Pair, _)| Step::Do(Command::Register { account, at: pair.holder });
        each(mended.iter().map(register).collect(), move |results| {
            let set = |(pair, account, outcome): (Pair, _, _)| {
                Ok(((pair, ()), set_device_sets(pair.holder, [(account, outcome)])?))
            };
            let sets = self.answered(mended.into_iter(), results).into_iter().map(set);
            let (pairs, steps): (Vec<_>, _) = sets.collect::<Result<_, Failure>>()?;
            each(steps, move |results| {
                self.answered(pairs.into_iter(), results);
                self.list()
            })
        })
    }

    fn device_sets(
        &mut self,
        pairs: impl Iterator<Item = Pair>,
        results: Vec<StepResult>,
    ) -> Result<Vec<(Pair, Held)>, Failure> {
        let held = |(pair, (), outcome)| match outcome {
            Outcome::DeviceSets(held) => Ok((pair, held)),
            _ => unexpected(),
        };
        self.answered(pairs.map(|pair| (pair, ())), results).into_iter().map(held).collect()
    }

    /// The steps that succeeded. A denial is of an account that is lost, and leaves nothing to do.
    fn answered<T>(
        &mut self,
        subjects: impl Iterator<Item = (Pair, T)>,
        results: Vec<StepResult>,
    ) -> Vec<(Pair, T, Outcome)> {
        let mut answered = Vec::new();
        for ((pair, subject), result) in subjects.zip(results) {
            match result {
                Ok(outcome) => answered.push((pair, subject, outcome)),
                Err(Failure::Denied(_)) => {}
                Err(_) => _ = self.failed.insert(pair),
            }
        }
        answered
    }
}

/// Each shard has one range of ids.
fn last_account_before(shard: ShardId, shards: u16) -> Option<AccountId> {
    let first_lead = (u64::from(shard) << 32).div_ceil(shards.into()) as u32;
    let mut account = AccountId([u8::MAX; _]);
    account.0[..4].copy_from_slice(&first_lead.checked_sub(1)?.to_be_bytes());
    Some(account)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_shards_accounts_begin_just_after_the_last_before_it() {
        for (shard, shards) in [(1, 2), (1, 3), (2, 3), (6, 7), (255, 256), (999, 1000)] {
            let mut account = last_account_before(shard, shards).expect("it is not the first");
            assert_eq!(account.shard(shards), shard - 1);
            let lead = u32::from_be_bytes(std::array::from_fn(|i| account.0[i]));
            account.0[..4].copy_from_slice(&(lead + 1).to_be_bytes());
            assert_eq!(account.shard(shards), shard);
        }
        assert_eq!(last_account_before(0, 3), None);
    }
}
