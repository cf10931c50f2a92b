//! Asks again for the secrets of facts that had come back without them (S8).

use lanternpost_identity::FactId;
use lanternpost_wire::limits::MAX_SECRETS_ASKED;
use lanternpost_wire::{Answer, Request};

use super::flow::{Env, Flow, try_call};
use super::losses::{is_bare, lacking};
use crate::signal::Signal;

type Then = Box<dyn FnOnce(&mut Env<'_>) -> Flow + Send>;

pub(super) fn after_refetching(
    env: &mut Env<'_>,
    then: impl FnOnce(&mut Env<'_>) -> Flow + Send + 'static,
) -> Flow {
    ask(env, Vec::from_iter(lacking(env.cx)), Box::new(then))
}

fn ask(env: &mut Env<'_>, mut facts: Vec<FactId>, then: Then) -> Flow {
    if facts.is_empty() || env.own.recovery.is_some() {
        return then(env);
    }
    let asked = Vec::from_iter(facts.iter().take(MAX_SECRETS_ASKED).copied());
    try_call(Request::Secrets(asked.clone()), move |env, answer| {
        let Ok(Answer::Secrets(mut secrets)) = answer else { return then(env) };
        // A long answer is cut short.
        let last = secrets.last().and_then(|(last, _)| asked.iter().position(|id| id == last));
        facts.drain(..last.map_or(asked.len(), |at| at + 1));
        secrets.retain(|(_, own)| !is_bare(own));
        if !secrets.is_empty() && env.own.recovery.is_none() {
            let account = env.cx.me().account;
            env.own.take_secrets(env.cx, account, secrets);
            env.cx.signals.push_back(Signal::Journal(account));
        }
        ask(env, facts, then)
    })
}
