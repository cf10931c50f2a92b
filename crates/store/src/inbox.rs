//! Each account's own index of what has moved, fed by its conversations' leaders.

use lanternpost_identity::AccountId;
use lanternpost_replica::Kv;
use lanternpost_wire::Head;

use crate::Outcome;
use crate::keys::{Space, decode};

pub(crate) fn touch(heads: &[(AccountId, Head)], index: u64, kv: &mut Kv) {
    for (account, head) in heads {
        Space::Inbox.of(account).and(head.chat).put(kv, &(index, head));
    }
}

pub(crate) fn moved(account: &AccountId, since: u64, index: u64, kv: &Kv) -> Outcome {
    let all = Space::Inbox.of(account).all(kv).map(|(_, value)| decode::<(u64, Head)>(&value));
    let heads = all.filter(|(at, _)| *at > since).map(|(_, head)| head).collect();
    Outcome::Moved { heads, index, more: false }
}
