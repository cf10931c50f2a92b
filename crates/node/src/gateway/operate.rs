//! What an operator asks of the shards about accounts and invitations.

use lanternpost_crypto::Hash;
use lanternpost_identity::AccountId;
use lanternpost_replica::ShardId;
use lanternpost_store::{
    Claim, Closure, Command, Copier, FileCommand, HistoryStep, Outcome, Query, Restriction,
};
use lanternpost_wire::{Answer, Closing, Failure};
use serde::{Deserialize, Serialize};

use crate::gateway::{
    Context,
    plan::{self, Plan, Planned, Step},
};

/// An operator's question about accounts, or change to one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Inquiry {
    /// Answered `Account`.
    Find(Claim),
    /// A shard's next few accounts after the one given. Answered `Quotas`.
    List(ShardId, Option<AccountId>),
    /// Answered `Profile`.
    Profile(AccountId),
    /// With the quota's index in a `Profile`. Answered `Done` or `Overtaken`.
    Restrict(AccountId, Restriction, u64),
    /// Makes the invitation with this id useless. Denied if an account was made with it.
    Revoke(Hash),
    /// Closes and opens accounts. Answered `BackedUp`.
    Close(Vec<Closure>),
    /// The facts of groups that an account's closing is to name. Answered `GroupFactIds`.
    LastFacts(AccountId),
    /// What follows a position in a shard's file log. Answered `FileLog`.
    FileLog(ShardId, u64),
    /// The same, from any replica, which may be behind.
    AnyFileLog(ShardId, u64),
    /// Says that a following backup has copied a shard's files up to this position.
    FilesBackedUp(ShardId, u64, bool),
    /// From version 5, says that of one follower.
    FilesCopied(ShardId, Copier),
    /// A step of a shard's old history. Answered `Done`, or `Overtaken` if it does not fit.
    OldHistory(ShardId, HistoryStep),
    /// From version 7, how many shards have yet to hear of an account's last change. Answered `Progress`.
    Progress(AccountId),
}

/// Takes the result of an [`Inquiry`].
pub(crate) type Reply = Box<dyn FnOnce(Result<Outcome, Failure>) + Send>;

impl Inquiry {
    /// A plan that passes its result to `reply`. There is none if the node knows no cluster.
    pub(super) fn plan(self, cx: &Context, reply: Reply) -> Option<Planned> {
        let step = match self {
            Inquiry::Find(claim) => Step::current(Query::Find(claim)),
            Inquiry::List(shard, after) => Step::current(Query::Quotas { shard, after }),
            Inquiry::FileLog(shard, after) => Step::current(Query::FileLog { shard, after }),
            Inquiry::AnyFileLog(shard, after) => {
                Step::Ask(Query::FileLog { shard, after }, super::router::Freshness::Any)
            }
            Inquiry::FilesBackedUp(shard, position, has_caught_up) => {
                Step::Do(Command::File(FileCommand::BackedUp { shard, position, has_caught_up }))
            }
            Inquiry::FilesCopied(shard, copier) => {
                Step::Do(Command::File(FileCommand::Copied { shard, copier }))
            }
            Inquiry::OldHistory(shard, step) => Step::Do(Command::OldHistory { shard, step }),
            Inquiry::Progress(account) => Step::current(Query::Progress { account }),
            Inquiry::Profile(account) => Step::current(Query::Profile { account }),
            Inquiry::Restrict(account, restriction, seen) => {
                Step::Do(Command::Restrict { account, restriction, seen })
            }
            Inquiry::Close(all) => {
                let shards = cx.cluster.map()?.placement.len() as u16;
                let commands = Closure::commands(&all, shards, cx.cluster.era());
                let reply = |result: Result<Answer, Failure>| reply(result.map(Outcome::Answer));
                let commands = Vec::from_iter(commands);
                let has_reviews = cx.cluster.active_version() >= lanternpost_wire::BARS_VERSION;
                let review = |it: &Closure| {
                    Ok(Step::Do(Command::ReviewWaits {
                        account: it.account,
                        times: cx.cluster.times()?,
                    }))
                };
                let reviews: Result<_, Failure> =
                    all.iter().filter(|_| has_reviews).map(review).collect();
                let planned = reviews
                    .and_then(|it| plan::all(it, move |_| close(commands.into_iter(), shards)));
                return Some(finally(planned, Box::new(reply)));
            }
            Inquiry::LastFacts(account) => {
                let shards = cx.cluster.map()?.placement.len() as u16;
                let ask = |shard| Step::current(Query::LastFacts { shard, account });
                let may_divide = cx.cluster.active_version() >= Closing::PARTS_VERSION;
                return Some(plan::each((0..shards).map(ask).collect(), move |results| {
                    let outcomes = results.into_iter().collect::<Result<_, _>>();
                    reply(outcomes.map(|it| join_facts(it, may_divide)));
                    Ok(Plan::Answer(Answer::Done))
                }));
            }
            Inquiry::Revoke(id) => {
                let reply = |result: Result<Answer, Failure>| reply(result.map(Outcome::Answer));
                return Some(finally(plan::revoke(id), Box::new(reply)));
            }
        };
        Some(step.with_result(|result| {
            reply(result);
            Ok(Plan::Answer(Answer::Done))
        }))
    }
}

fn join_facts(outcomes: Vec<Outcome>, mut may_divide: bool) -> Outcome {
    let mut facts = Vec::new();
    for outcome in outcomes {
        let Outcome::LastFacts(ids, places) = outcome else { continue };
        may_divide &= places.is_some();
        facts.extend(ids.into_iter().zip(places.into_iter().flatten().chain(std::iter::repeat(0))));
    }
    let chosen = Closure::choose(facts.into_iter()).into_iter().map(|((_, id), place)| (place, id));
    Outcome::GroupFactIds(match may_divide {
        true => Closing::divide(chosen.collect()),
        false => chosen.map(|(_, id)| id).collect(),
    })
}

fn close(commands: impl Iterator<Item = Command>, shards: u16) -> Planned {
    plan::each(commands.map(Step::Do).collect(), move |results| {
        // Only a name can be denied, if another account took it after a loss of data.
        let mut failures = results.into_iter().filter_map(Result::err);
        failures.find(|it| !matches!(it, Failure::Denied(_))).map_or(Ok(()), Err)?;
        let then = |verdict| Ok(Plan::Answer(Answer::BackedUp(verdict)));
        Ok(Plan::AskLedger([(); 2].map(|()| (0..shards).collect()), Box::new(then)))
    })
}

/// Passes the end of `planned` to `reply`.
fn finally(planned: Planned, reply: Box<dyn FnOnce(Result<Answer, Failure>) + Send>) -> Planned {
    match planned {
        Ok(Plan::Steps(steps, then)) => {
            return Ok(Plan::Steps(steps, Box::new(|results| finally(then(results), reply))));
        }
        Ok(Plan::AskLedger(shards, then)) => {
            return Ok(Plan::AskLedger(shards, Box::new(|it| finally(then(it), reply))));
        }
        Ok(
            Plan::AwaitReadIndexBatch(..)
            | Plan::AwaitBackup(..)
            | Plan::Consult(_)
            | Plan::Followers(_)
            | Plan::Charge(..)
            | Plan::Frame(_)
            | Plan::Wakeup(..)
            | Plan::File(..),
        ) => {
            unreachable!("only devices' calls need these")
        }
        Ok(Plan::Answer(answer)) => reply(Ok(answer)),
        Err(failure) => reply(Err(failure)),
    }
    Ok(Plan::Answer(Answer::Done))
}
