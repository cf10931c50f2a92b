//! Plans for a group's facts.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use lanternpost_crypto::Secret;
use lanternpost_group::{Change, Fact, FactId, Signer};
use lanternpost_identity::{AccountId, Fact as AccountFact};
use lanternpost_replica::ShardId;
use lanternpost_store::{
    Asker, Caller, Command, NEEDS_SECOND_DEVICE, Outcome, Query, Resigner, Times,
};
use lanternpost_wire::limits::MAX_GROUP_ACCOUNTS;
use lanternpost_wire::{
    Answer, ChatId, Denial, Entry, Failure, HeldBar, HeldFact, MAX_RESIGNATION_GROUPS, Role,
};

use super::chat::fetch_device_sets;
use super::{Plan, Planned, Step, StepResult, all, answer, each, unexpected};
use crate::{Config, gateway::receipt};

/// Parses facts that have been through the gate.
pub(crate) fn parse(encoded: &[Bytes]) -> impl Iterator<Item = Fact> {
    encoded.iter().filter_map(|bytes| Fact::from_trusted(bytes.clone()).ok())
}

/// Those whom new facts add, and who must give their leave.
pub(crate) fn added(encoded: &[Bytes]) -> Result<Vec<AccountId>, Denial> {
    let signed = parse(encoded).filter(|fact| fact.signer().is_some());
    let all: BTreeSet<_> = signed.flat_map(|fact| fact.change().joiners().to_vec()).collect();
    if all.len() > MAX_GROUP_ACCOUNTS { Err(Denial::GroupFull) } else { Ok(Vec::from_iter(all)) }
}

/// Whether new facts give up the seat or post of `account`.
pub(crate) fn resigns(encoded: &[Bytes], account: &AccountId) -> bool {
    parse(encoded).any(|fact| fact.losers().contains(account))
}

/// Makes a `change` that G9 may refuse. Only such a refusal needs a word from the account's shard, so
/// no other resignation waits for that.
pub(crate) fn resign(
    change: Command,
    (caller, shard): (Caller, ShardId),
    times: Result<Times, Failure>,
) -> Planned {
    Step::Do(change.clone()).with_result(move |result| match result {
        Err(Failure::Denied(Denial::ResignsLater { .. })) => {
            let times = times?;
            Step::current(Query::Say { caller, times }).then(move |outcome| {
                let (Outcome::Say(say), mut change) = (outcome, change) else {
                    return unexpected();
                };
                if let Command::ChangeGroup { new, .. } = &mut change {
                    new.resigner = Some(Resigner { say, times });
                }
                Step::Do(change).last()
            })
        }
        // Version 5 goes by the account's devices, and the group's shard is not told of every change.
        Err(Failure::Denied(Denial::Group(why))) if why == NEEDS_SECOND_DEVICE => {
            fetch_device_sets(shard, vec![caller.account], Step::Do(change))
        }
        result => answer(result?),
    })
}

/// Lists the requests for an account's resignation from any of `chats`.
pub(crate) fn resignations(
    (account, asker): (AccountId, Asker),
    chats: Vec<ChatId>,
    times: Times,
) -> Planned {
    Denial::check_limit("the number of groups", chats.len(), MAX_RESIGNATION_GROUPS)?;
    let ask = |chat| Step::current(Query::Resignations { account, asker, chat, times });
    all(chats.into_iter().map(ask).collect(), |outcomes| {
        let mut waiting = Vec::new();
        for outcome in outcomes {
            let Outcome::Answer(Answer::Resignations(more)) = outcome else { return unexpected() };
            waiting.extend(more);
        }
        Ok(Plan::Answer(Answer::Resignations(waiting)))
    })
}

/// Answers `query` with a page of facts, and a receipt for each.
pub(crate) fn list(query: Query, key: Secret) -> Planned {
    Step::current(query).then(move |outcome| {
        let Outcome::Answer(Answer::GroupFacts(mut page)) = outcome else { return unexpected() };
        page.facts.iter_mut().for_each(|it| it.receipt = receipt::for_group(&key, &it.bytes));
        for HeldBar { facts, seats } in page.bars.iter_mut().flatten() {
            facts.iter_mut().for_each(|it| it.receipt = receipt::for_bar(&key, &it.bytes, seats));
        }
        Ok(Plan::Answer(Answer::GroupFacts(page)))
    })
}

/// A call that gives lost facts back.
pub(crate) struct Return {
    pub chat: ChatId,
    pub shard: ShardId,
    pub era: u64,
    pub at_ms: u64,
    pub cuts: Vec<Entry>,
}

impl Return {
    /// Members wait for a signer whom neither its account's journal nor credentials show, so such a
    /// fact is left out. They don't wait for a leaver on whom an admin has built, which only the store can tell.
    /// The epoch that a fact names does not matter, since a rotation can be lost for good.
    pub fn plan(self, held: Vec<HeldFact>, config: &Config) -> Planned {
        held.iter().try_for_each(|it| receipt::check_for_group(&config.receipt_key, it))?;
        let (mut facts, mut credentials) = (Vec::new(), BTreeMap::new());
        for it in held {
            let fact = Fact::from_trusted(it.bytes).map_err(Denial::from)?;
            credentials.extend(fact.signer().zip(Some(it.credentials).filter(|it| !it.is_empty())));
            facts.push(fact);
        }
        let is_forged = |fact: &Fact| matches!(fact.change(), Change::Close(it) if !it.is_signed(&config.operator_key));
        if facts.iter().any(is_forged) {
            return Err(Denial::BadSignature.into());
        }
        let ids = facts.iter().map(Fact::id).collect();
        // Asked first, so that facts which are offered again cause no more work.
        Step::current(Query::LacksFacts { chat: self.chat, ids }).then(move |outcome| {
            let Outcome::GroupFactIds(lacking) = outcome else { return unexpected() };
            facts.retain(|fact| fact.chat() == self.chat && lacking.contains(&fact.id()));
            let signers: BTreeSet<_> = facts.iter().filter_map(Fact::signer).collect();
            let asks = signers.iter().map(|&Signer { account, device, .. }| {
                Step::current(Query::EverMember { account, device })
            });
            each(asks.collect(), move |results| {
                let shown = granted(signers.iter().copied(), results)?;
                credentials.retain(|by, it| {
                    signers.contains(by) && !shown.contains(by) && by.is_shown_by(it)
                });
                let is_shown = |it| shown.contains(&it) || credentials.contains_key(&it);
                let is_proven = |fact: &Fact| fact.signer().is_none_or(is_shown);
                facts.truncate(facts.iter().rposition(is_proven).map_or(0, |last| last + 1));
                facts.retain(|fact| is_proven(fact) || *fact.change() == Change::Leave);
                let unproven = facts.iter().filter(|it| !is_proven(it)).map(Fact::id).collect();
                self.register(facts, unproven, Vec::from_iter(credentials))
            })
        })
    }

    /// A bar comes back only while the device that asked for it could ask again.
    pub fn plan_bar(self, bar: HeldBar, config: &Config) -> Planned {
        receipt::check_bar(&config.receipt_key, &bar)?;
        let facts = Vec::from_iter(bar.facts.into_iter().map(|it| it.bytes));
        let signer = parse(&facts).last().and_then(|it| it.signer());
        let Signer { account, device, .. } = signer.ok_or(Denial::BadSignature)?;
        let (Self { chat, era, at_ms, .. }, seats) = (self, Some(bar.seats));
        let (unproven, credentials, cuts) = Default::default();
        let take =
            Command::ReturnFacts { chat, facts, era, at_ms, unproven, credentials, cuts, seats };
        Step::current(Query::SignIn { account, key: device.key(), is_check: Some(true) }).then(
            |outcome| match outcome {
                Outcome::Session(it) if it.role == Role::Member => Step::Do(take).last(),
                _ => Ok(Plan::Answer(Answer::Done)),
            },
        )
    }

    /// Those whom the facts add gave their leave then. An account that is lost is registered for when
    /// it is back.
    fn register(
        self,
        facts: Vec<Fact>,
        unproven: Vec<FactId>,
        credentials: Vec<(Signer, Vec<AccountFact>)>,
    ) -> Planned {
        if facts.is_empty() && self.cuts.is_empty() {
            return Ok(Plan::Answer(Answer::Done));
        }
        let Self { chat, shard, era, at_ms, cuts } = self;
        let joiners: BTreeSet<_> = facts.iter().flat_map(|it| it.change().joiners()).collect();
        let published =
            Query::Published { shard, accounts: joiners.into_iter().copied().collect() };
        let facts = facts.iter().map(|fact| fact.bytes().clone()).collect();
        let seats = None;
        let take = Step::Do(Command::ReturnFacts {
            chat,
            facts,
            era,
            at_ms,
            unproven,
            credentials,
            cuts,
            seats,
        });
        Step::current(published).then(move |outcome| {
            let Outcome::Unregistered(missing) = outcome else { return take.last() };
            let register = |&account| Step::Do(Command::Reregister { account, at: shard });
            all(missing.iter().map(register).collect(), move |_| {
                let exists = |&account| Step::current(Query::Shards { account });
                each(missing.iter().map(exists).collect(), move |results| {
                    fetch_device_sets(shard, granted(missing, results)?, take)
                })
            })
        })
    }
}

/// Those of `subjects` whose questions were not denied.
fn granted<T>(
    subjects: impl IntoIterator<Item = T>,
    results: Vec<StepResult>,
) -> Result<Vec<T>, Failure> {
    let all = subjects.into_iter().zip(results);
    let open = all.filter(|(_, result)| !matches!(result, Err(Failure::Denied(_))));
    open.map(|(subject, result)| result.map(|_| subject)).collect()
}
