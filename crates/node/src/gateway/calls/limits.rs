//! Whether a call is taken at all, and whether its session is ready for it.

use lanternpost_identity::AccountId;
use lanternpost_wire::{Outage, Request, Role, limits::MAX_CALLS_IN_FLIGHT};

use super::{Kind, WAITING_BYTES, Waiter, kind};
use crate::{
    ConnId,
    gateway::{
        Checked, Context,
        admission::{Claimant, Class, Reserve},
        router::Router,
        sessions::{Session, Sessions, Trust},
    },
};

/// The largest call that can be urgent. A recovery's batch may be larger, and passes by its own rule.
const URGENT_BYTES: u64 = 64 << 10;
/// For this long after an urgent call, the checks on its session are urgent too.
const URGENT_MS: u64 = 1_000;

/// Takes away the call's claim to be urgent, unless its caller has a part of the reserve left.
pub(super) fn judge_urgency(
    now_ms: u64,
    reserve: &mut Reserve,
    session: &mut Session,
    call: &mut Checked,
) {
    let Some(address) = call.urgent_from else { return };
    let holder = session.user.as_ref().filter(|user| user.is_holder());
    let claimant = holder.map_or(Claimant::Address(address), |user| Claimant::Key(user.key));
    match call.bytes <= URGENT_BYTES && reserve.grants(now_ms, claimant) {
        true => session.urgent_until_ms = now_ms + URGENT_MS,
        false => call.urgent_from = None,
    }
}

/// `unrouted` calls are open too, though the router has no work of theirs yet.
pub(super) fn within_limits(
    cx: &Context,
    sessions: &mut Sessions,
    (router, unrouted): (&Router<Waiter>, usize),
    conn: ConnId,
    call: &Checked,
) -> Result<(), Outage> {
    let (limits, scheduler) = (cx.config.limits, &router.scheduler);
    let Some(Session { user, open_calls, guest_rate, waiting, .. }) = sessions.get_mut(conn) else {
        return Ok(());
    };
    if *open_calls > MAX_CALLS_IN_FLIGHT {
        return Err(Outage::RateLimited);
    }
    let waiting_bytes = waiting.iter().map(|call| call.bytes).sum::<u64>();
    if waiting_bytes >= WAITING_BYTES && kind(call) != Kind::Open {
        return Err(Outage::RateLimited);
    }
    let (now_ms, is_urgent) = (cx.now_ms, call.urgent_from.is_some());
    let signed_in = user.as_ref().filter(|user| !user.is_shut_out());
    let Some(user) = signed_in else {
        let fits = guest_rate.take(now_ms, limits.guest_calls_per_s, limits.burst_s);
        let room = scheduler.open() + unrouted + scheduler.others.open < limits.open_calls
            && scheduler.admits(Class::SignIn);
        return if !fits {
            Err(Outage::RateLimited)
        } else if room || is_urgent {
            Ok(())
        } else {
            Err(Outage::Overloaded)
        };
    };
    let fits = match &call.request {
        // A thief who uses up the account's rate must not hold up its own removal. Calls that
        // can be large pass only at the connection's own rate, which no one else can use up.
        Ok(
            Request::Submit(_)
            | Request::Resubmit(_)
            | Request::Cast(_)
            | Request::GiveBack(_)
            | Request::ReturnBallots(_),
        ) if guest_rate.take(now_ms, limits.guest_calls_per_s, limits.burst_s) => {
            return Ok(());
        }
        Ok(request) if serves_removal(request, &user.account) => return Ok(()),
        Ok(_) if is_urgent && guest_rate.take(now_ms, limits.guest_calls_per_s, limits.burst_s) => {
            return Ok(());
        }
        // These wait for their turns.
        Ok(Request::Read(_) | Request::ChangesSince { .. }) => true,
        // These are shed sooner, and in a way that makes no device hold its messages back.
        Ok(Request::Signals(_) | Request::WatchSignals(_)) => true,
        Ok(Request::Append(_)) => scheduler.admits(Class::Write),
        _ => scheduler.admits(Class::Live),
    };
    if !fits || router.command_bytes() + scheduler.others.command_bytes >= limits.open_bytes {
        return Err(Outage::Overloaded);
    }
    // Only a key that the store has vouched for spends the account's rate.
    let payer = user.role.is_some().then_some(user.account);
    let local = payer.and_then(|account| sessions.local_mut(&account));
    let fits = local
        .is_none_or(|local| local.rate.take(now_ms, limits.account_calls_per_s, limits.burst_s));
    if fits { Ok(()) } else { Err(Outage::RateLimited) }
}

/// If the session needs a check first, starts it.
pub(super) fn session_allows(
    cx: &mut Context,
    sessions: &mut Sessions,
    router: &mut Router<Waiter>,
    conn: ConnId,
    kind: Kind,
    call: &Checked,
) -> bool {
    let Some(user) = sessions.user(conn) else { return true };
    match (user.role, &call.request) {
        _ if user.is_signing_in() => false,
        (Some(Role::Out), _) => true,
        (Some(Role::Member), Ok(Request::Append(append) | Request::ChangeGroup { append, .. })) => {
            let epoch = append.entry.epoch;
            let known = user.epochs.contains(&epoch);
            if !known {
                sessions.check_epoch(cx, router, conn, epoch);
            }
            known
        }
        _ if kind != Kind::Other || user.trust == Trust::Watched => true,
        _ => {
            sessions.check_role(cx, router, conn);
            false
        }
    }
}

/// Whether this is one of the small calls that a removal in `own` needs.
fn serves_removal(request: &Request, own: &AccountId) -> bool {
    match request {
        Request::Append(append) => {
            matches!(append.entry.body, lanternpost_wire::Body::ChainEnd { .. })
                && append.hints.is_empty()
        }
        Request::Facts { account, .. } => account == own,
        Request::Ping
        | Request::SignIn(_)
        | Request::Secrets(_)
        | Request::Proposals
        | Request::Pending
        | Request::HoldFacts
        | Request::Removal => true,
        _ => false,
    }
}
