//! Subscribing to wake-ups, and asking a shard whom to wake.

use std::collections::{BTreeMap, BTreeSet};

use lanternpost_identity::AccountId;
use lanternpost_store::{Caller, Cause, Command, Outcome, Query, WakeupChange, WakeupQuery};
use lanternpost_wire::{ChatId, Denial, Subscription};

use super::{Plan, Planned, Step, each};
use crate::{
    gateway::router::Freshness,
    wakeup::{PushServices, WakeupMessage},
};

const POINT_BYTES: usize = 65;

pub(crate) fn subscribe(
    who: Caller,
    new: Option<Subscription>,
    services: &PushServices,
) -> Planned {
    if let Some(new) = &new {
        services.check(&new.endpoint).map_err(|why| Denial::Endpoint(why.into()))?;
        if new.p256dh.len() != POINT_BYTES {
            return Err(Denial::Endpoint("its key is no uncompressed P-256 point".into()).into());
        }
    }
    Step::Do(Command::Wakeups(who, WakeupChange::Subscribe(new))).last()
}

/// Every message in the question, with its reader.
fn causes(query: &WakeupQuery) -> impl Iterator<Item = (AccountId, &Cause)> {
    query.accounts.iter().flat_map(|(reader, causes)| causes.iter().map(|it| (*reader, it)))
}

/// Fills in who added the readers to their groups, if the question has room for that. Where a group's
/// shard does not answer, its messages are judged by their authors.
pub(super) fn whom_to_wake(mut query: WakeupQuery, number: u64) -> Planned {
    let in_groups = causes(&query).filter(|(reader, it)| {
        query.added_by.is_some() && it.chat != ChatId::direct(reader, &it.author)
    });
    let seats = BTreeSet::from_iter(in_groups.map(|(reader, it)| (reader, it.chat)));
    let ask = |&(account, chat)| Step::Ask(Query::AddedBy { chat, account }, Freshness::Any);
    each(seats.iter().map(ask).collect(), move |answers| {
        let found = BTreeMap::from_iter(seats.into_iter().zip(answers).filter_map(|it| match it {
            (seat, Ok(Outcome::AddedBy(by))) => Some((seat, by)),
            _ => None,
        }));
        for (reader, causes) in &mut query.accounts {
            for cause in causes {
                let by = found.get(&(*reader, cause.chat));
                cause.is_unanswered = by.map_or(cause.is_unanswered, Option::is_some);
            }
        }
        if let Some(added_by) = &mut query.added_by {
            added_by.extend(found.into_iter().filter_map(|(seat, by)| Some((seat, by?))));
        }
        ask_of_hosts(query, number)
    })
}

/// A group is no request if its reader has written to whoever added it, which only their own
/// conversation knows.
fn ask_of_hosts(mut query: WakeupQuery, number: u64) -> Planned {
    let unanswered = causes(&query).enumerate().filter(|(_, (_, it))| it.is_unanswered);
    let asks = unanswered.filter_map(|(place, (account, cause))| {
        let chat = ChatId::direct(&account, &query.host(account, cause));
        let step = Step::Ask(Query::IsAnswered { chat, account }, Freshness::Any);
        (chat != cause.chat).then_some((place, step))
    });
    let (places, asks): (Vec<_>, _) = asks.unzip();
    each(asks, move |answers| {
        let mut causes = Vec::from_iter(query.accounts.iter_mut().flat_map(|it| &mut it.1));
        for (place, answer) in places.into_iter().zip(answers) {
            causes[place].is_unanswered = answer != Ok(Outcome::IsAnswered(true));
        }
        let shard = query.shard;
        // A deposed leader must not wake a device that has been removed since.
        Step::current(Query::Wakeups(query)).with_result(move |result| {
            let lists = if let Ok(Outcome::Wakeups(lists)) = result { Some(lists) } else { None };
            Ok(Plan::Wakeup(shard, WakeupMessage::Lists(shard, number, lists)))
        })
    })
}
