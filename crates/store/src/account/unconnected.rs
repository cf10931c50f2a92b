//! Members that have never signed in. Such a link may have been abandoned, so it is no side's voter (S7).

use lanternpost_replica::Kv;

use crate::Caller;
use crate::keys::{Key, Space};

fn key(who: &Caller) -> Key {
    Space::Unconnected.of(who.account).and(who.device)
}

pub(super) fn contains(who: &Caller, kv: &Kv) -> bool {
    key(who).get(kv) == Some(true)
}

pub(super) fn insert(who: &Caller, kv: &mut Kv) {
    key(who).put(kv, &true);
}

pub(crate) fn remove(who: &Caller, kv: &mut Kv) {
    key(who).delete(kv);
}
