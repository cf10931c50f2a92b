//! The keys that have asked to join an account, and have given that up.

use lanternpost_identity::{AccountId, Change as Asked, DeviceId};
use lanternpost_replica::Kv;
use lanternpost_wire::{Answer, Denial};

use super::Accounts;
use super::proposals::Proposals;
use crate::keys::Space;
use crate::{Caller, Change};

/// Anyone can draw a key and give it up. A note has only to outlast the calls that are on their way.
const MOST: usize = 32;

impl Accounts {
    /// Either the device has been added, and the answer names its account, or it never will be.
    pub(crate) fn give_up_link(
        &mut self,
        Caller { account: id, device }: Caller,
        kv: &mut Kv,
    ) -> Result<(Answer, Option<Change>), Denial> {
        let (mut account, journal) = self.load(&id, kv)?;
        if journal.device(device).is_some() {
            return Ok((Answer::Account(id), None));
        }
        let mut keys = load(&id, kv);
        keys.retain(|key| *key != device);
        keys.push(device);
        Space::GivenUp.of(id).put(kv, &&keys[keys.len().saturating_sub(MOST)..]);
        let mut proposals = Proposals::load(&id, kv);
        if !proposals.drop_links(device) {
            return Ok((Answer::Done, None));
        }
        account.proposals = proposals.save(&id, kv);
        account.save(&id, kv);
        Ok((Answer::Done, Some(account.change(journal, Vec::new(), Vec::new()))))
    }
}

/// Refuses a change that would add such a key.
pub(super) fn check(account: &AccountId, change: &Asked, kv: &Kv) -> Result<(), Denial> {
    match change.device().is_some_and(|new| load(account, kv).contains(&new.id)) {
        true => Err(Denial::Fact("that device has given up its link; run link on it again".into())),
        false => Ok(()),
    }
}

fn load(account: &AccountId, kv: &Kv) -> Vec<DeviceId> {
    Space::GivenUp.of(account).get(kv).unwrap_or_default()
}
