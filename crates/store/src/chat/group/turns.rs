//! Who goes first when a group is changed faster than someone's round trip.
//!
//! A change must be on the present heads. So an admin who never paused could otherwise hold off its
//! own removal, or keep members from leaving.

use lanternpost_group::{Change, Fact};
use lanternpost_identity::AccountId;
use lanternpost_replica::Kv;
use lanternpost_wire::cbor::Tagged;
use lanternpost_wire::{Entry, StaleReason};
use minicbor::{Decode, Encode};

use super::{NewFacts, Summary};
use crate::chat::pace::{PRIORITY_MS, PRIORITY_RETRY_MS};
use crate::keys::Space;

/// Leavers who don't leave go first only once in this time.
const LEAVERS_REST_MS: u64 = 3 * PRIORITY_MS;

#[derive(Clone, Copy, Default, PartialEq, Encode, Decode)]
struct Turns {
    /// The most senior admin whose change was lately overtaken, and when.
    #[n(0)]
    admin: Option<(AccountId, u64)>,
    /// When a leaving was.
    #[n(1)]
    leaver_ms: Option<u64>,
}

/// Takes the verdict on a group's entry, which if good says whether the group only shrinks. Objects
/// if the entry must wait. The times are those of the commands, so every replica judges alike.
pub(in crate::chat) fn take_turn(
    verdict: Result<bool, &StaleReason>,
    (entry, new): (&Entry, &NewFacts),
    at_ms: u64,
    kv: &mut Kv,
) -> Result<(), StaleReason> {
    let key = Space::GroupTurns.of(entry.chat);
    let before: Turns = key.get(kv).map(|Tagged(it)| it).unwrap_or_default();
    let last = new.facts.last().and_then(|it| Fact::from_trusted(it.clone()).ok());
    let change = last.as_ref().map(Fact::change).filter(|it| !it.is_root());
    let is_leaving = change == Some(&Change::Leave);
    let is_within = |then_ms: u64, span_ms| at_ms.abs_diff(then_ms) < span_ms;
    let mut turns = Turns {
        admin: before.admin.filter(|(_, then_ms)| is_within(*then_ms, PRIORITY_MS)),
        leaver_ms: before.leaver_ms.filter(|then_ms| is_within(*then_ms, LEAVERS_REST_MS)),
    };
    // The senior one of the author and the admin who waits, if either is an admin now.
    let senior = || {
        let waiting = turns.admin.map(|(admin, _)| admin);
        let mut admins = Summary::load(&entry.chat, kv).state.admins().into_iter();
        admins.find(|admin| *admin == entry.account || Some(*admin) == waiting)
    };
    match verdict {
        Ok(_) if is_leaving => turns.leaver_ms = None,
        Ok(only_shrinks) => {
            let is_outranked =
                turns.admin.is_some() && senior().is_some_and(|it| it != entry.account);
            let has_leaver = turns.leaver_ms.is_some_and(|it| is_within(it, PRIORITY_MS));
            if is_outranked || has_leaver && change.is_some() && !only_shrinks {
                return Err(StaleReason::TooSoon { retry_ms: PRIORITY_RETRY_MS });
            }
            turns.admin.take_if(|(admin, _)| *admin == entry.account && change.is_some());
        }
        Err(StaleReason::Heads) if is_leaving => turns.leaver_ms = turns.leaver_ms.or(Some(at_ms)),
        Err(StaleReason::Heads | StaleReason::Generation)
            if change.is_some() && senior() == Some(entry.account) =>
        {
            turns.admin = Some((entry.account, at_ms));
        }
        Err(_) => {}
    }
    if turns != before {
        key.put(kv, &Tagged(turns));
    }
    Ok(())
}
