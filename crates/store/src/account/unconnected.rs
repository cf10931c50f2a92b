//! Members that have never signed in. Such a link may have been abandoned, so it is no side's voter (S7).

use lanternpost_replica::Kv;
use lanternpost_wire::limits::REMOVAL_WAIT_MS;

use crate::keys::{Key, Space};
use crate::{Caller, Origin, Times};

/// Stands for the time of return of a link that was never lost.
const NEVER_LOST: u64 = 0;

fn key(who: &Caller) -> Key {
    Space::Unconnected.of(who.account).and(who.device)
}

pub(super) fn contains(who: &Caller, kv: &Kv) -> bool {
    key(who).get::<u64>(kv).is_some()
}

/// A sign-in may have been lost with the link, so such a device first gets the usual time to answer.
pub(super) fn seems_abandoned(who: &Caller, times: Times, kv: &Kv) -> bool {
    key(who).get(kv).is_some_and(|returned_ms: u64| {
        returned_ms == NEVER_LOST
            || times.now_ms >= returned_ms.max(times.restored_ms) + REMOVAL_WAIT_MS
    })
}

pub(super) fn insert(who: &Caller, origin: Origin, times: Times, kv: &mut Kv) {
    key(who).put(kv, &if origin == Origin::New { NEVER_LOST } else { times.now_ms });
}

pub(crate) fn remove(who: &Caller, kv: &mut Kv) {
    key(who).delete(kv);
}
