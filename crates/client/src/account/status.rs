//! The status of the account, as callers see it.

use super::flow::Env;
use super::own::Removals;
use crate::{Error, Status};

pub(super) fn status(env: &Env<'_>) -> Result<Status, Error> {
    let (cx, journal) = (&*env.cx, env.journal()?);
    let (me, policy) = (cx.me(), journal.policy());
    let key_check = me.keyring.key_check(&cx.db, journal);
    // A fact's secret is fetched after the fact, and may be long in coming.
    let is_current = env.own.is_current(cx) && (key_check.is_some() || env.own.has_all_secrets(cx));
    Ok(Status {
        account: me.account,
        device: me.device,
        name: me.name.clone(),
        epoch: journal.epoch_number(),
        root: journal.root(),
        members: journal.members(),
        key_check,
        grant: policy.grant,
        revoke: policy.revoke,
        // Being out is final, so there is nothing left to catch up with.
        current: is_current && cx.catch_up.has_shown_all() && !cx.catch_up.is_cut_off()
            || cx.session_state.out,
        account_current: is_current || cx.session_state.out,
        removed: cx.session_state.out,
        removed_by: env.own.removed_by(cx),
        barred_by: cx.session_state.barred_by,
        removing: (env.own.removals == Removals::Unconfirmed
            || !super::unwritten::load(cx).is_empty())
            && !cx.session_state.out,
        unwritten: Vec::from_iter(super::unwritten::load(cx)),
        closed: cx
            .session_state
            .lost
            .as_ref()
            .is_some_and(|it| !matches!(it, Error::AccountLost(_))),
        suspended: cx.catch_up.is_suspended(),
    })
}
