//! Each device's latest run, by which a home finds out that it is an old or a second copy.

use lanternpost_replica::Kv;
use lanternpost_wire::Run;

use crate::Caller;
use crate::keys::{Key, Space};

fn key(who: &Caller) -> Key {
    Space::Run.of(who.account).and(who.device)
}

pub(crate) fn latest(who: &Caller, kv: &Kv) -> Run {
    key(who).get(kv).unwrap_or_default()
}

/// Makes `run` the latest if `after` is, and returns the one that is the latest then.
pub(crate) fn begin(who: &Caller, after: Run, run: Run, kv: &mut Kv) -> Run {
    let held = latest(who, kv);
    if held != after {
        return held;
    }
    key(who).put(kv, &run);
    run
}
