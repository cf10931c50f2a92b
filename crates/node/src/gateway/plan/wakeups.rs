//! Subscribing to wake-ups, and asking a shard whom to wake.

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

/// A new group is no request if its reader has written to its founder, which only their own
/// conversation knows.
fn new_groups(query: &mut WakeupQuery) -> impl Iterator<Item = (Query, &mut Cause)> {
    query.accounts.iter_mut().flat_map(|(account, causes)| {
        causes.iter_mut().filter(|it| it.is_unanswered).filter_map(|cause| {
            let chat = ChatId::direct(account, &cause.author);
            (chat != cause.chat).then_some((Query::IsAnswered { chat, account: *account }, cause))
        })
    })
}

pub(super) fn whom_to_wake(mut query: WakeupQuery, number: u64) -> Planned {
    let asks = new_groups(&mut query).map(|it| Step::Ask(it.0, Freshness::Any)).collect();
    each(asks, move |answers| {
        for ((_, cause), answer) in new_groups(&mut query).zip(answers) {
            cause.is_unanswered = answer != Ok(Outcome::IsAnswered(true));
        }
        let shard = query.shard;
        // A deposed leader must not wake a device that has been removed since.
        Step::current(Query::Wakeups(query)).with_result(move |result| {
            let lists = if let Ok(Outcome::Wakeups(lists)) = result { Some(lists) } else { None };
            Ok(Plan::Wakeup(WakeupMessage::Lists(shard, number, lists)))
        })
    })
}
