//! Each device's latest sender session, by which a home finds out that it is an old or a second copy.
//!
//! The account's shard has the latest sender session. Every shard of the account knows which runs have been ended.

use lanternpost_identity::{AccountId, DeviceId};
use lanternpost_replica::Kv;
use lanternpost_wire::SenderSession;

use crate::Caller;
use crate::keys::{Key, Space};

fn key(who: &Caller) -> Key {
    Space::SenderSession.of(who.account).and(who.device)
}

pub(crate) fn latest(who: &Caller, kv: &Kv) -> SenderSession {
    key(who).get(kv).unwrap_or_default()
}

/// Makes `run` the latest if `after` is, and returns the one that is the latest then.
pub(crate) fn begin(
    who: &Caller,
    after: SenderSession,
    run: SenderSession,
    kv: &mut Kv,
) -> SenderSession {
    let held = latest(who, kv);
    if held != after {
        return held;
    }
    key(who).put(kv, &run);
    run
}

/// The number of each device's latest sender session, if it has begun one.
pub(crate) fn numbers(account: AccountId, devices: &[DeviceId], kv: &Kv) -> Vec<(Caller, u64)> {
    let all = devices.iter().map(|&device| Caller { account, device });
    all.map(|who| (who, latest(&who, kv).number)).filter(|(_, number)| *number > 0).collect()
}

fn least_key(who: &Caller) -> Key {
    Space::LeastSenderSession.of(who.account).and(who.device)
}

/// The lowest number of a sender session whose messages this shard takes.
pub(crate) fn least(who: &Caller, kv: &Kv) -> u64 {
    least_key(who).get(kv).unwrap_or(0)
}

/// Takes no more messages of the sender sessions `before` that number.
pub(crate) fn end(who: &Caller, before: u64, kv: &mut Kv) {
    if least(who, kv) < before {
        least_key(who).put(kv, &before);
    }
}
