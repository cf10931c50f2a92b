//! The keys that have asked to join an account, and have given that up.

use lanternpost_identity::{AccountId, Change as Asked};
use lanternpost_replica::Kv;
use lanternpost_wire::{Ballots, Denial, GiveUpLink};

use crate::keys::Space;

/// Anyone can draw a key and give it up. A note has only to outlast the calls that are on their way.
const MOST: usize = 32;

pub(super) fn keep(link: GiveUpLink, kv: &mut Kv) {
    let account = link.account;
    let mut links = load(&account, kv);
    links.retain(|it| it.device != link.device);
    links.push(link);
    Space::GivenUp.of(account).put(kv, &&links[links.len().saturating_sub(MOST)..]);
}

/// Refuses a change that would add such a key.
pub(super) fn check(account: &AccountId, change: &Asked, kv: &Kv) -> Result<(), Denial> {
    match change.device().is_some_and(|new| load(account, kv).iter().any(|it| it.device == new.id))
    {
        true => Err(Denial::Fact("that device has given up its link; run link on it again".into())),
        false => Ok(()),
    }
}

/// Those that one of `ballots` approves. Devices keep them, in case a restore lists the proposal again.
pub(super) fn approved(account: &AccountId, ballots: &Ballots, kv: &Kv) -> Vec<GiveUpLink> {
    let approvals = ballots.0.iter().flat_map(|signed| &signed.ballot.approvals);
    let mut withdrawals = load(account, kv);
    withdrawals.retain(|withdrawal| approvals.clone().any(|it| it.adds == Some(withdrawal.device)));
    withdrawals
}

fn load(account: &AccountId, kv: &Kv) -> Vec<GiveUpLink> {
    Space::GivenUp.of(account).get(kv).unwrap_or_default()
}
