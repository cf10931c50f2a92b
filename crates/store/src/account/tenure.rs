//! How long each device has been in its account, which says what its word is worth in a resignation (G9),
//! and whether a thief has linked it.

use std::collections::BTreeMap;

use lanternpost_identity::{AccountId, DeviceId};
use lanternpost_replica::Kv;
use lanternpost_wire::cbor::Tagged;
use lanternpost_wire::limits::REMOVAL_WAIT_MS;
use minicbor::{Decode, Encode};

use crate::keys::Space;
use crate::{Caller, Say, Times};

/// How long the shares speak for the device on which they were used.
const SHARES_MS: u64 = 3_600_000;
/// How long a link's time is kept.
const LINKS_MS: u64 = 10 * REMOVAL_WAIT_MS;
/// Further links are not dated. The journal shows them to be later than these, so a flood hides none.
const MAX_LINKS: usize = 16;

/// Its times are the cluster's running time.
#[derive(Default, PartialEq, Encode, Decode)]
pub(crate) struct Tenure {
    /// When the members joined, as far as that may still matter.
    #[n(0)]
    joined_ms: BTreeMap<DeviceId, u64>,
    /// The only member when the recovery key last signed a fact, and when that was.
    #[n(1)]
    shares: Option<(DeviceId, u64)>,
    /// When devices were lately linked, whether or not they are still in.
    #[n(2)]
    linked_ms: Option<BTreeMap<DeviceId, u64>>,
}

impl Tenure {
    pub(crate) fn say(who: &Caller, times: Times, kv: &Kv) -> Say {
        let Tagged::<Self>(row) = Space::Tenure.of(who.account).get(kv).unwrap_or_default();
        let is_young = |then_ms: &u64| times.waited_ms(*then_ms) < REMOVAL_WAIT_MS;
        match row.shares {
            Some((device, then_ms))
                if device == who.device && times.now_ms.abs_diff(then_ms) < SHARES_MS =>
            {
                Say::Final
            }
            _ if row.joined_ms.get(&who.device).is_some_and(is_young) => Say::Newcomer,
            _ => Say::Settled,
        }
    }

    /// How long ago devices were linked, for the links since the last restore that are dated.
    pub(crate) fn link_ages(account: &AccountId, times: Times, kv: &Kv) -> Vec<(DeviceId, u64)> {
        let Tagged::<Self>(row) = Space::Tenure.of(account).get(kv).unwrap_or_default();
        let all = row.linked_ms.into_iter().flatten().filter(|it| it.1 >= times.restored_ms);
        all.map(|(device, then_ms)| (device, times.waited_ms(then_ms))).collect()
    }

    /// Notes facts that have made `members` of those who were holders `before`.
    pub(super) fn note(
        account: &AccountId,
        (before, members): (&[DeviceId], &[DeviceId]),
        (is_by_shares, dates_links): (bool, bool),
        times: Times,
        kv: &mut Kv,
    ) {
        let joined = Vec::from_iter(members.iter().filter(|it| !before.contains(it)));
        let vouched = members.first().filter(|_| is_by_shares && members.len() == 1);
        if joined.is_empty() && vouched.is_none() {
            return;
        }
        let key = Space::Tenure.of(account);
        let Tagged::<Self>(mut row) = key.get(kv).unwrap_or_default();
        if dates_links {
            let all = row.linked_ms.get_or_insert_default();
            all.retain(|_, ms| *ms >= times.restored_ms && times.waited_ms(*ms) < LINKS_MS);
            let room = MAX_LINKS.saturating_sub(all.len());
            all.extend(joined.iter().take(room).map(|it| (**it, times.now_ms)));
        }
        row.joined_ms.retain(|device, _| members.contains(device));
        row.joined_ms.extend(joined.into_iter().map(|it| (*it, times.now_ms)));
        row.shares = vouched.map(|it| (*it, times.now_ms)).or(row.shares);
        key.put(kv, &Tagged(row));
    }
}
