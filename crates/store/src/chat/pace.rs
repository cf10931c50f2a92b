//! How often a member may replace a conversation's key (S5).
//!
//! Each key record outdates every entry that is on its way, so a member who wrote them faster than
//! the others' round trip would be the only one ever heard.

use lanternpost_identity::AccountId;
use lanternpost_replica::Kv;
use lanternpost_wire::{Body, Entry, Members, StaleReason};

use super::state::{Access, KeyState};

/// An account may replace a key that still fits this many times at once, and then once in each
/// interval. That is several round trips of a distant device.
const BURST: u64 = 8;
const INTERVAL_MS: u64 = 2_000;
/// How long others' records stand back for an admin whose change of members was overtaken.
pub(super) const PRIORITY_MS: u64 = 2_000;
/// How soon they ask again. Its record ends their wait sooner.
pub(super) const PRIORITY_RETRY_MS: u32 = 200;

/// Takes the verdict on `entry`, and objects if it is a key record that must wait.
pub(super) fn check<T>(
    verdict: Result<T, StaleReason>,
    (entry, at_ms): (&Entry, u64),
    (members, key): (&Members, KeyState),
    kv: &mut Kv,
) -> Result<T, StaleReason> {
    let Body::Key(record) = &entry.body else { return verdict };
    let place = |account: &AccountId| Access::key(account, &entry.chat);
    let load = |account, kv: &Kv| place(account).get::<Access>(kv).unwrap_or_default();
    let admin = members.list.iter().find(|member| member.admin).map(|member| &member.account);
    let mut access = load(&entry.account, kv);
    let (before, is_admin) = (access.later.pace, admin == Some(&entry.account));
    let pace = &mut access.later.pace;
    if !record.added.is_empty() || !record.removed.is_empty() {
        match verdict {
            Ok(_) => pace.overtaken_ms = 0,
            Err(StaleReason::Generation) if is_admin => pace.overtaken_ms = at_ms,
            Err(_) => {}
        }
    } else if verdict.is_ok() {
        let overtaken_ms =
            admin.filter(|_| !is_admin).map(|it| load(it, kv).later.pace.overtaken_ms);
        if overtaken_ms.is_some_and(|it| it > 0 && at_ms.abs_diff(it) < PRIORITY_MS) {
            return Err(StaleReason::TooSoon { retry_ms: PRIORITY_RETRY_MS });
        }
        if key == KeyState::Current {
            // More than a whole allowance can be owed only if a clock was wrong.
            let owed_ms = pace.rested_ms.saturating_sub(at_ms);
            let owed_ms = if owed_ms > 2 * BURST * INTERVAL_MS { 0 } else { owed_ms } + INTERVAL_MS;
            if let Some(over_ms @ 1..) = owed_ms.checked_sub(BURST * INTERVAL_MS) {
                return Err(StaleReason::TooSoon { retry_ms: over_ms as u32 });
            }
            pace.rested_ms = at_ms.saturating_add(owed_ms);
        }
    }
    if *pace != before {
        place(&entry.account).put(kv, &access);
    }
    verdict
}
