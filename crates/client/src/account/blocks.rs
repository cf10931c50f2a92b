//! A block that the cluster was told of ends with the device that told it, which may be a thief.

use lanternpost_identity::AccountId;
use lanternpost_wire::{Acquaintance, Answer, Request, Stance, Taken};

use super::flow::{Env, Flow, try_call};
use crate::ctx::Kept;
use crate::signal::Signal;
use crate::storage::Table;

/// The era, and how many devices were out.
type Occasion = (u64, u64);
type Then = fn(&mut Env<'_>) -> Flow;

/// Goes through the account's stances, once after each removal or loss of data.
pub(super) fn review(env: &mut Env<'_>, then: Then) -> Flow {
    let out = env.journal().map_or(0, |journal| journal.out_devices().len() as u64);
    let occasion = (env.cx.era(), out);
    let is_needless = out == 0 || env.cx.config.keeps_stances || env.cx.session_state.out;
    if is_needless || env.cx.db.get(&Table::StancesReviewed.key()) == Some(occasion) {
        return then(env);
    }
    next_page(occasion, None, then)
}

/// A device that is denied tries again at its next sync.
fn next_page(occasion: Occasion, after: Option<AccountId>, then: Then) -> Flow {
    try_call(Request::Acquaintances { after }, move |env, answer| {
        let Ok(Answer::Acquaintances(mut page)) = answer else { return then(env) };
        let Some(last) = page.last().map(|it| it.taken.other).filter(|it| Some(*it) > after) else {
            env.cx.db.put(Table::StancesReviewed.key(), &occasion);
            return then(env);
        };
        // This device's own ending of a block may have been cut short, so that is told again.
        let me = env.cx.me().device;
        let journal = env.journal()?;
        page.retain(|Acquaintance { taken, by }| match taken.stance {
            Stance::Blocked => by.is_some_and(|device| journal.is_out(device)),
            Stance::Stranger => *by == Some(me),
            Stance::Known => false,
        });
        end_all(page, (occasion, last), then)
    })
}

/// Each goes under the block's own turn, so that it undoes no later stance.
fn end_all(
    mut blocks: Vec<Acquaintance>,
    (occasion, last): (Occasion, AccountId),
    then: Then,
) -> Flow {
    let Some(Acquaintance { taken: Taken { other: account, stance, turn }, .. }) = blocks.pop()
    else {
        return next_page(occasion, Some(last), then);
    };
    try_call(Request::SetStance { account, stance: Stance::Stranger, turn }, move |env, answer| {
        if answer.is_err() {
            return then(env);
        }
        if stance == Stance::Blocked {
            let what = format!(
                "the block of account {account} has ended, since the device that set it was removed; set it again if it was yours"
            );
            env.cx.warn(Kept::Refused(what));
        }
        env.cx.signals.push_back(Signal::Refresh);
        end_all(blocks, (occasion, last), then)
    })
}
