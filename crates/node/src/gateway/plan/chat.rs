//! Plans that span an account and its conversations.

use lanternpost_identity::AccountId;
use lanternpost_replica::ShardId;
use lanternpost_store::{Asker, Caller, Command, Outcome, Placed, Query};
use lanternpost_wire::{Answer, ChatId, ChatState, CheckIn, Denial, Failure, Limit};

use super::{Adder, Plan, Planned, Step, all, answer, each, unexpected};
use crate::gateway::router::Freshness;

/// Makes sure that `shard` holds a device set of each account, and answers with their epochs (S3).
/// Each further shard makes an account's connects dearer, so it takes that account's leave.
pub(crate) fn register(adder: Adder, shard: ShardId, accounts: Vec<AccountId>) -> Planned {
    let published = Query::Published { shard, accounts };
    Step::Ask(published.clone(), Freshness::Any).then(move |outcome| {
        let Outcome::Unregistered(missing) = outcome else { return answer(outcome) };
        adder.ask(&missing.clone(), move |_| {
            fetch_device_sets(shard, missing, Step::current(published))
        })
    })
}

/// Gives `shard` the present device sets of `accounts`, and then takes the `last` step.
pub(super) fn fetch_device_sets(shard: ShardId, accounts: Vec<AccountId>, last: Step) -> Planned {
    let registrations =
        accounts.iter().map(|&account| Step::Do(Command::Register { account, at: shard }));
    all(registrations.collect(), move |outcomes| {
        set_device_sets(shard, accounts.into_iter().zip(outcomes))?.then(|_| last.last())
    })
}

/// Passes the outcomes of registrations on to `shard`.
pub(super) fn set_device_sets(
    shard: ShardId,
    registered: impl IntoIterator<Item = (AccountId, Outcome)>,
) -> Result<Step, Failure> {
    let (mut bars, mut sender_sessions) = (Vec::new(), Vec::new());
    let device_set = |(account, outcome)| match outcome {
        Outcome::DeviceSet(device_set, its_bars, its_runs) => {
            bars.extend(its_bars);
            sender_sessions.extend(its_runs);
            Ok((account, device_set))
        }
        _ => unexpected(),
    };
    let device_sets = registered.into_iter().map(device_set).collect::<Result<_, _>>()?;
    Ok(Step::Do(Command::SetDeviceSets { shard, device_sets, bars, sender_sessions }))
}

/// Ends a device's earlier runs at each shard of its account (D9). A shard that registers later is
/// told of the latest run then.
pub(crate) fn end_sender_sessions(caller: Caller, before: u64) -> Planned {
    Step::current(Query::Shards { account: caller.account }).then(move |outcome| {
        let Outcome::Shards(shards) = outcome else { return unexpected() };
        let end = |shard| Step::Do(Command::EndSenderSessions { shard, caller, before });
        all(shards.into_iter().map(end).collect(), |_| Ok(Plan::Answer(Answer::Done)))
    })
}

/// S10. The account's own shard is told last, since it tells sign-ins whether anything is owed.
pub(crate) fn check_in(caller: Caller, subject: CheckIn, shards: u16) -> Planned {
    let home = caller.account.shard(shards);
    let tell = move |shard| Step::Do(Command::CheckIn { shard, caller, subject, is_silent: false });
    if subject == CheckIn::Account {
        return tell(home).last();
    }
    Step::current(Query::Shards { account: caller.account }).then(move |outcome| {
        let Outcome::Shards(registered) = outcome else { return unexpected() };
        // Someone else may yet bring back a group on any shard, but only these are waited for.
        let others = Vec::from_iter((0..shards).filter(|shard| *shard != home));
        each(others.iter().copied().map(tell).collect(), move |results| {
            let mut needed = others.iter().zip(results).filter(|it| registered.contains(it.0));
            needed.try_for_each(|(_, result)| result.map(drop))?;
            tell(home).last()
        })
    })
}

/// A fence stores a row even in a conversation that doesn't exist. An account that is past a limit
/// may still fence in its own, since its chain ends wait for that.
pub(crate) fn cancel_if_joined(
    chat: ChatId,
    caller: Caller,
    cancel_attempts: Step,
    limit: Limit,
) -> Planned {
    Step::current(Query::Open { chat, caller, asker: Asker::default() }).with_result(
        move |opened| match opened {
            Err(Failure::Denied(_)) => Err(Denial::Limit(limit).into()),
            opened => opened.and_then(|_| cancel_attempts.last()),
        },
    )
}

/// Says whether a restore would keep every change that `shard` has made.
pub(crate) fn backed_up(shard: ShardId) -> Planned {
    // The device may have been told `Saved` by another gateway, so this one must see it first.
    Step::current(Query::Published { shard, accounts: Vec::new() }).then(move |_| {
        let then = |verdict| Ok(Plan::Answer(Answer::BackedUp(verdict)));
        Ok(Plan::AskLedger([vec![shard], vec![shard]], Box::new(then)))
    })
}

/// Tells a device that is out which of its last entries were saved, and nothing else. That is final
/// once its removal is confirmed, since every shard then refuses it. Until then no attempt has ended.
pub(crate) fn last_entries(chat: ChatId, caller: Caller) -> Planned {
    let tell = |attempt, tip, recent, skipped_at_ms| {
        let (head, head_hash, key, reseat) = Default::default();
        let state = ChatState { head, head_hash, tip, attempt, recent, key, reseat, skipped_at_ms };
        Ok(Plan::Answer(Answer::Chat(Box::new(state))))
    };
    Step::current(Query::Progress { account: caller.account }).then(move |outcome| {
        let Outcome::Progress(progress) = outcome else { return unexpected() };
        if progress.removing {
            return tell(0, Default::default(), Vec::new(), None);
        }
        let open = Step::current(Query::Open { chat, caller, asker: Asker::default() });
        open.with_result(move |opened| match opened {
            Ok(Outcome::Answer(Answer::Chat(state))) => {
                tell(u32::MAX, state.tip, state.recent, state.skipped_at_ms)
            }
            Err(Failure::Denied(Denial::NoSuchChat | Denial::NotInChat)) => {
                tell(u32::MAX, Default::default(), Vec::new(), None)
            }
            opened => opened.and_then(|_| unexpected()),
        })
    })
}
