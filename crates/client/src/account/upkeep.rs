//! What any member device does for its account unasked.

use lanternpost_wire::{Answer, ChatId, ChatState, Position, Request};
use rand::RngExt;

use super::change::list_waiting;
use super::flow::{Env, Flow, done, sleep, synced, try_call};
use super::give_back::RESUBMIT_PAUSE_MS;
use super::own::Removals;
use super::submit::{Verdict, confirm_removals, submit};
use super::{describe, finishing, held_ballots, losses};
use crate::ctx::Kept;
use crate::signal::Signal;
use crate::{Error, Event, Reply, Signer};

/// Devices that all see the same crossed changes wait up to this long, so that one usually
/// settles them for all.
const SETTLE_SPREAD_MS: u64 = 150;
/// How long the device that made a removal has to finish it before the others help.
const HELP_AFTER_MS: u64 = 1_000;

/// K2: rotates if the account is unsettled, if an epoch in use does not open, or to mend links.
pub(super) fn settle(env: &mut Env<'_>) -> Flow {
    sleep(env.cx.rng.random_range(0..=SETTLE_SPREAD_MS), |_| {
        synced(|env| {
            let cx = &mut *env.cx;
            let me = cx.session_state.me.as_ref().ok_or(Error::NoAccount)?;
            let journal = cx.contacts.journal(&me.account).ok_or(Error::NotCurrent)?;
            if !me.keyring.must_rotate(&cx.db, journal) && !losses::is_unsealed(cx, journal) {
                return done(Reply::Done);
            }
            let full = me.keyring.rotate(&cx.db, journal, &mut cx.rng)?;
            let spoiled = me
                .keyring
                .spoiled_epoch(&cx.db, journal)
                .filter(|epoch| me.keyring.has_received(&cx.db, *epoch))
                // One that was proposed before this device joined owed it no seal.
                .filter(|epoch| journal.is_member_at(me.device, *epoch) == Some(true))
                .and_then(|epoch| journal.fact(&cx.db, epoch));
            let authors: Option<Vec<Signer>> =
                spoiled.map(|fact| describe::signers(journal, &fact));
            if let Some(&[author, ..]) = authors.as_deref() {
                cx.warn(Kept::SpoiledEpoch { author });
            }
            submit(env, full, Ok(Reply::Done), |_, verdict| match verdict {
                Verdict::Admitted => done(Reply::Done),
                _ => sleep(RESUBMIT_PAUSE_MS, |_| done(Reply::Done)),
            })
        })
    })
}

/// S6: sees a removal through, in case the device that made it has gone.
pub(super) fn finish_removal(env: &mut Env<'_>) -> Flow {
    let pause_ms = env.cx.rng.random_range(HELP_AFTER_MS / 2..=HELP_AFTER_MS);
    sleep(pause_ms, |env| match env.own.removals {
        Removals::Confirmed => done(Reply::Done),
        _ => confirm_removals(|_, _| done(Reply::Done)),
    })
}

/// Tells the user of proposals that this device could sign, and of those that have ended.
pub(super) fn announce_proposals(_: &mut Env<'_>) -> Flow {
    list_waiting(|env, waiting| {
        let me = env.cx.me().device;
        let before = std::mem::take(&mut env.own.announced);
        env.own.announced = waiting.iter().map(|info| info.proposal).collect();
        env.own.waiting = waiting.iter().any(|info| info.signed_by.contains(&me))
            || !held_ballots::crowded_out(env.cx).is_empty();
        env.own.due.waiting_ms = env.own.waiting.then_some(0);
        let ended = before.iter().filter(|id| !env.own.announced.contains(id));
        ended.for_each(|id| env.cx.emit(Event::ProposalEnded(*id)));
        let news = waiting
            .into_iter()
            .filter(|it| !it.signed_by.contains(&me) && !before.contains(&it.proposal));
        news.for_each(|info| env.cx.emit(Event::Proposal(info)));
        done(Reply::Done)
    })
}

/// Finishes the removals and links that have waited long enough.
pub(super) fn finish_waiting(env: &mut Env<'_>) -> Flow {
    env.own.waiting = true;
    finishing::finish_all(env, |_| done(Reply::Done))
}

/// D6, for a device that is out. Its removal does what a fence would, so it raises no attempt.
pub(super) fn settle_sends(mut chats: Vec<ChatId>) -> Flow {
    let Some(chat) = chats.pop() else { return sleep(RESUBMIT_PAUSE_MS, |_| done(Reply::Done)) };
    try_call(Request::CancelAttempts { chat, attempt: 0 }, move |env, answer| match answer {
        Ok(Answer::Chat(state)) => list_entries(env, (chat, state), 0, chats),
        _ => settle_sends(chats),
    })
}

/// Extends `state` towards the start of this device's chain, until it has settled every send. It is
/// passed on whenever it has twice the `told` entries.
fn list_entries(
    env: &mut Env<'_>,
    (chat, mut state): (ChatId, Box<ChatState>),
    mut told: usize,
    chats: Vec<ChatId>,
) -> Flow {
    let first = state.recent.first().map(|(_, it)| *it).filter(|it| it.tip.n > 1);
    if first.is_none() || state.recent.len() >= 2 * told {
        told = state.recent.len();
        env.cx.signals.push_back(Signal::LastEntries(chat, state.clone()));
    }
    let Some(first) = first.filter(|_| env.cx.uncancelled.contains(&chat)) else {
        return settle_sends(chats);
    };
    try_call(Request::EarlierEntries(Position { chat, seq: first.seq }), move |env, answer| {
        let Ok(Answer::Chat(page)) = answer else { return settle_sends(chats) };
        if page.recent.last().is_none_or(|(_, it)| it.tip.n != first.tip.n - 1) {
            return settle_sends(chats);
        }
        state.recent.splice(..0, page.recent);
        list_entries(env, (chat, state), told, chats)
    })
}
