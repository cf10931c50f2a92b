//! Plans that keep strangers' and blocked accounts' conversations from crowding an account.

use std::collections::BTreeSet;

use lanternpost_identity::AccountId;
use lanternpost_store::{Caller, Command, Consent, GroupRequest, Outcome, Query, Verdict};
use lanternpost_wire::{Answer, ChatId, Denial, Failure, Limit, Outage, Taken};

use super::{Plan, Planned, Step, StepResult, all, answer, each, unexpected};
use crate::{gateway::router::Freshness, outage::unavailable};

/// Each full list takes a question for every group on it, so this bounds what a refusal costs.
const FULL_LISTS_AT_ONCE: usize = 16;

/// An account that brings others into a conversation.
#[derive(Clone, Copy)]
pub(crate) struct Adder {
    pub account: AccountId,
    pub chat: ChatId,
    pub at_ms: u64,
}

impl Adder {
    /// Takes `append`, which adds `accounts`, once the group knows which of them block the adder.
    pub fn add(self, accounts: &[AccountId], append: Step) -> Planned {
        let Self { account: from, chat, at_ms } = self;
        self.ask(accounts, move |blockers| {
            // An unblock that came before the request was recorded has not reached this group.
            let ask = |&account| {
                Step::current(Query::GroupRequest(GroupRequest { account, from, chat, at_ms }))
            };
            before(blockers.iter().map(ask).collect(), move |verdicts| {
                let tell = |(account, verdict)| match verdict {
                    Outcome::Verdict(Verdict::Blocked(it), _) => {
                        Some(tell(account, (chat, false), it))
                    }
                    _ => None,
                };
                let blocks = blockers.into_iter().zip(verdicts).filter_map(tell);
                before(blocks.collect(), |_| append.with_result(|result| answer(result?)))
            })
        })
    }

    /// Goes on once the shard of each of `accounts` has let it be added, with those that seem to
    /// block the adder. Safe to repeat.
    pub fn ask(
        self,
        accounts: &[AccountId],
        then: impl FnOnce(BTreeSet<AccountId>) -> Planned + Send + 'static,
    ) -> Planned {
        let Self { account: from, chat, at_ms } = self;
        let needs_leave =
            |other: &&AccountId| **other != from && ChatId::direct(&from, other) != chat;
        let request = |&account| GroupRequest { account, from, chat, at_ms };
        let undecided = accounts.iter().filter(needs_leave).map(request).collect();
        Asking { undecided, full: Vec::new(), blockers: BTreeSet::new(), then: Box::new(then) }
            .judge(Freshness::Any)
    }
}

/// The requests of one call, until each has been recorded or one is refused.
///
/// Only conversations know who has answered them, and they are asked only once a list is full. So a
/// full list refuses nothing by itself, whether a question or a command finds it so.
struct Asking {
    undecided: Vec<GroupRequest>,
    full: Vec<Full>,
    blockers: BTreeSet<AccountId>,
    then: Box<dyn FnOnce(BTreeSet<AccountId>) -> Planned + Send>,
}

/// A request that gets `denial` unless the account has answered one of `chats`.
struct Full {
    request: GroupRequest,
    denial: Denial,
    chats: Vec<ChatId>,
}

impl Asking {
    /// Questions come first, so that a flood of refused requests writes nothing.
    fn judge(mut self, freshness: Freshness) -> Planned {
        let requests = std::mem::take(&mut self.undecided);
        let asks = requests.iter().map(|it| Step::Ask(Query::GroupRequest(*it), freshness));
        before(asks.collect(), move |outcomes| {
            let mut with_room = Vec::new();
            for (request, outcome) in requests.into_iter().zip(outcomes) {
                let Outcome::Verdict(verdict, name) = outcome else { return unexpected() };
                match verdict {
                    Verdict::Recorded => {}
                    Verdict::Room => with_room.push(request),
                    Verdict::Blocked(_) => {
                        self.blockers.insert(request.account);
                        with_room.push(request);
                    }
                    Verdict::Full(..) if freshness == Freshness::Any => {
                        self.undecided.push(request);
                    }
                    Verdict::Full(limit, chats) => {
                        let denial = Denial::Unwelcome { name, limit };
                        self.full.push(Full { request, denial, chats });
                    }
                }
            }
            if self.undecided.is_empty() && self.full.is_empty() {
                return self.record(with_room.into_iter().map(|it| (it, Vec::new())).collect());
            }
            self.undecided.extend(with_room);
            self.go_on()
        })
    }

    fn go_on(self) -> Planned {
        if !self.full.is_empty() {
            self.look_for_answers()
        } else if !self.undecided.is_empty() {
            self.judge(Freshness::Current)
        } else {
            (self.then)(self.blockers)
        }
    }

    fn look_for_answers(mut self) -> Planned {
        let full = self.full.split_off(self.full.len().saturating_sub(FULL_LISTS_AT_ONCE));
        let asks = full.iter().flat_map(|Full { request, chats, .. }| {
            let account = request.account;
            chats.iter().map(move |&chat| Step::current(Query::IsAnswered { chat, account }))
        });
        before(asks.collect(), move |outcomes| {
            let mut answers = outcomes.into_iter().map(|it| it == Outcome::IsAnswered(true));
            let with_answers = |Full { request, denial, mut chats }| {
                chats.retain(|_| answers.next() == Some(true));
                if chats.is_empty() { Err(denial) } else { Ok((request, chats)) }
            };
            self.record(full.into_iter().map(with_answers).collect::<Result<_, _>>()?)
        })
    }

    /// Records each request, with the conversations that its account has answered. One whose room
    /// another call has taken meanwhile is judged again.
    fn record(mut self, requests: Vec<(GroupRequest, Vec<ChatId>)>) -> Planned {
        let commands = requests.iter().cloned();
        let commands =
            commands.map(|(request, answered)| Command::GroupRequest { request, answered });
        each(commands.map(Step::Do).collect(), move |results| {
            for ((request, answered), result) in requests.into_iter().zip(results) {
                match certain(result) {
                    // Answered groups make room on a stranger's list, but not among all strangers.
                    Err(Failure::Denied(Denial::Unwelcome { limit, .. }))
                        if limit == Limit::Requests || answered.is_empty() =>
                    {
                        self.undecided.push(request);
                    }
                    result => drop(result?),
                }
            }
            self.go_on()
        })
    }
}

fn tell(account: AccountId, (chat, is_direct): (ChatId, bool), taken: Taken) -> Step {
    Step::Do(Command::Consent { chat, is_direct, account, consent: Consent::Stance(taken) })
}

/// As [`all`], for steps that only prepare a call. If one fails, the call itself was never proposed.
fn before(
    steps: Vec<Step>,
    then: impl FnOnce(Vec<Outcome>) -> Planned + Send + 'static,
) -> Planned {
    each(steps, move |results| then(results.into_iter().map(certain).collect::<Result<_, _>>()?))
}

fn certain(result: StepResult) -> StepResult {
    match result {
        Err(Failure::Unknown) => Err(unavailable(Outage::NoMajority)),
        result => result,
    }
}

/// Tells the account's shard, and then every conversation that the other has brought it into. If a
/// later stance is in force, they are told that one, whose own call may have been cut short.
pub(crate) fn set_stance(Caller { account, device }: Caller, taken: Taken) -> Planned {
    if account == taken.other {
        return Err(Denial::Malformed("an account takes no stance on itself".into()).into());
    }
    Step::Do(Command::SetStance { account, taken, by: Some(device) }).then(move |outcome| {
        let Outcome::Stance(taken, groups) = outcome else { return unexpected() };
        let direct = (ChatId::direct(&account, &taken.other), true);
        let chats = groups.into_iter().map(|chat| (chat, false)).chain([direct]);
        all(chats.map(|chat| tell(account, chat, taken)).collect(), |_| {
            Ok(Plan::Answer(Answer::Done))
        })
    })
}
