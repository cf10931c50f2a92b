//! What the shards must do to answer each kind of call. Plans are pure: they name work, and say
//! what follows from its results.

mod account;
mod ballots;
mod changes;
mod chat;
pub(crate) mod files;
pub(crate) mod group;
mod renewal;
mod requests;
mod shard_tasks;
pub(crate) mod wakeups;

pub(crate) use account::{
    get_offer, give_back, give_back_together, removal, revoke, sign_up, submit, submit_as_guest,
};
pub(crate) use ballots::{cast, return_ballots};
pub(crate) use chat::{
    backed_up, cancel_if_joined, check_in, end_sender_sessions, last_entries, register,
};
pub(crate) use shard_tasks::shard_task;

pub(crate) use changes::{Records, is_cursor_in_inbox, is_in_inbox, moved, shards_of_cursor};
use lanternpost_replica::ShardId;
use lanternpost_store::{Command, HistoryStep, Outcome, Placed, Query};
use lanternpost_wire::{Answer, BackedUp, Failure};
pub(crate) use requests::{Adder, set_stance};

use super::gate::Change;
use crate::gateway::allowance::Payer;
use crate::gateway::read_index_batches::Leaders;
use crate::gateway::router::{Freshness, Task};
use crate::gateway::shard_set::ShardSet;
use crate::message::{Barrier, Urgency, Work};

/// One piece of work for a shard.
pub(crate) enum Step {
    Do(Command),
    Ask(Query, Freshness),
}

pub(crate) type StepResult = Result<Outcome, Failure>;
pub(crate) type Then = Box<dyn FnOnce(Vec<StepResult>) -> Planned + Send>;
pub(crate) type ThenBackedUp = Box<dyn FnOnce(BackedUp) -> Planned + Send>;
pub(crate) type ThenConfirmed = Box<dyn FnOnce(Leaders) -> Planned + Send>;
pub(crate) type WithRecords = Box<dyn FnOnce(Records) -> Planned + Send>;
pub(crate) type Planned = Result<Plan, Failure>;

pub(crate) enum Plan {
    Answer(Answer),
    /// Ends with a word for this node's own shards.
    Wakeup(ShardId, crate::wakeup::WakeupMessage),
    /// The same, as the frame for the call with a given id.
    Frame(Box<dyn FnOnce(u64) -> bytes::Bytes + Send>),
    /// Steps to take side by side, and what follows from their results, in the same order.
    Steps(Vec<Step>, Then),
    /// Work for the node's file service, whose answer is the one result.
    File(lanternpost_files::Task, Then),
    /// Waits until a following backup holds all that earlier steps saw of these shards.
    AwaitBackup(Vec<ShardId>, ThenBackedUp),
    /// Says whether the ledger has the changes that earlier steps saw in the first shards. Before there
    /// are ledgers, it waits for a following backup of the second.
    AskLedger([Vec<ShardId>; 2], ThenBackedUp),
    /// Goes on with the runs of the following backups that this node counts as running, and its time.
    Followers(Box<dyn FnOnce(Vec<u64>, u64) -> Planned + Send>),
    /// Waits for a ReadIndex batch, which finds how far these shards had come by now.
    AwaitReadIndexBatch(ShardSet, Urgency, ThenConfirmed),
    /// Looks at what this gateway has been fed.
    Consult(WithRecords),
    /// Goes on if the payer's rate allows the change.
    Charge(Payer, Change, Box<dyn FnOnce() -> Planned + Send>),
}

impl Step {
    pub fn current(query: Query) -> Self {
        Self::Ask(query, Freshness::Current)
    }

    pub fn task(self, shards: u16) -> Task {
        match self {
            Self::Do(command) => Task {
                shard: command.shard(shards),
                work: match command {
                    Command::Admit { times, .. }
                    | Command::Cast { times, .. }
                    | Command::ReturnBallots { times, .. }
                    | Command::Tick { times, .. } => Work::Dated(command.encode(), times),
                    Command::OldHistory { step: HistoryStep::Stored(_, _, times), .. } => {
                        Work::Dated(command.encode(), times)
                    }
                    _ => Work::Command(command.encode()),
                },
                freshness: Freshness::Current,
            },
            Self::Ask(query, freshness) => Task {
                shard: query.shard(shards),
                work: Work::Query(query, Barrier::With),
                freshness,
            },
        }
    }

    /// Goes on with this step's result.
    pub fn with_result(self, then: impl FnOnce(StepResult) -> Planned + Send + 'static) -> Planned {
        each(vec![self], |mut results| then(results.pop().unwrap_or(Err(Failure::Unknown))))
    }

    /// Goes on if this step succeeds.
    pub fn then(self, then: impl FnOnce(Outcome) -> Planned + Send + 'static) -> Planned {
        self.with_result(|result| then(result?))
    }

    /// Ends with this step's answer.
    pub fn last(self) -> Planned {
        self.then(answer)
    }
}

/// See [`Plan::AskLedger`]. With no ledger, a backup that `is_followed` may be expected to have the changes.
pub(crate) fn ask_ledger(shards: Vec<ShardId>, is_followed: bool, then: ThenBackedUp) -> Planned {
    let asks = shards.into_iter().map(|shard| Step::current(Query::IsInLedger { shard }));
    each(asks.collect(), move |outcomes| {
        let all_say = |verdict| {
            outcomes.iter().all(|it| *it == Ok(Outcome::Answer(Answer::BackedUp(verdict))))
        };
        if all_say(BackedUp::Yes) {
            then(BackedUp::Yes)
        } else if all_say(BackedUp::Unfollowed) && !is_followed {
            then(BackedUp::Unfollowed)
        } else {
            then(BackedUp::No)
        }
    })
}

/// Takes the steps, and goes on however each ends.
pub(crate) fn each(
    steps: Vec<Step>,
    then: impl FnOnce(Vec<StepResult>) -> Planned + Send + 'static,
) -> Planned {
    if steps.is_empty() { then(Vec::new()) } else { Ok(Plan::Steps(steps, Box::new(then))) }
}

/// Takes the steps, and goes on if all succeed.
pub(crate) fn all(
    steps: Vec<Step>,
    then: impl FnOnce(Vec<Outcome>) -> Planned + Send + 'static,
) -> Planned {
    each(steps, |results| then(results.into_iter().collect::<Result<_, _>>()?))
}

pub(crate) fn answer(outcome: Outcome) -> Planned {
    match outcome {
        Outcome::Answer(answer) => Ok(Plan::Answer(answer)),
        _ => unexpected(),
    }
}

/// A shard answered with the wrong kind of outcome.
pub(crate) fn unexpected<T>() -> Result<T, Failure> {
    tracing::error!("a shard's outcome does not fit the question");
    Err(Failure::Unknown)
}

impl Leaders {
    /// Asks a replica that has come as far as `index`, with no more urgency than the ReadIndex batch had.
    pub fn ask_from(&self, index: u64, query: Query) -> Step {
        Step::Ask(query, Freshness::AtLeast(index, self.urgency))
    }

    /// Asks for a current answer, if the ReadIndex batch has confirmed the shard's leader, or else as `otherwise`.
    pub fn ask(&self, query: Query, otherwise: Freshness) -> Step {
        match self.at(query.shard(self.shards())) {
            Some(confirmed) => self.ask_from(confirmed.index, query),
            None => Step::Ask(query, otherwise),
        }
    }
}
