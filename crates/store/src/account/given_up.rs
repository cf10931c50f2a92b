//! The keys that have asked to join an account, and have given that up.

use lanternpost_identity::{AccountId, Change as Asked};
use lanternpost_replica::Kv;
use lanternpost_wire::{Answer, Ballots, Denial, GiveUpLink};

use super::Accounts;
use super::proposals::Proposals;
use crate::Change;
use crate::keys::Space;

/// Anyone can draw a key and give it up. A note has only to outlast the calls that are on their way.
const MOST: usize = 32;

impl Accounts {
    /// Either the device has been added, and the answer names its account, or it never will be.
    pub(crate) fn give_up_link(
        &mut self,
        word: GiveUpLink,
        kv: &mut Kv,
    ) -> Result<(Answer, Option<Change>), Denial> {
        let (id, device) = (word.account, word.device);
        let (mut account, journal) = self.load(&id, kv)?;
        if journal.device(device).is_some() {
            return Ok((Answer::Account(id), None));
        }
        let mut words = load(&id, kv);
        words.retain(|it| it.device != device);
        words.push(word);
        Space::GivenUp.of(id).put(kv, &&words[words.len().saturating_sub(MOST)..]);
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
    match change.device().is_some_and(|new| load(account, kv).iter().any(|it| it.device == new.id))
    {
        true => Err(Denial::Fact("that device has given up its link; run link on it again".into())),
        false => Ok(()),
    }
}

/// Those that one of `ballots` approves. Devices keep them, in case a restore lists the proposal again.
pub(super) fn approved(account: &AccountId, ballots: &Ballots, kv: &Kv) -> Vec<GiveUpLink> {
    let approvals = ballots.0.iter().flat_map(|signed| &signed.ballot.approvals);
    let mut words = load(account, kv);
    words.retain(|word| approvals.clone().any(|it| it.adds == Some(word.device)));
    words
}

fn load(account: &AccountId, kv: &Kv) -> Vec<GiveUpLink> {
    Space::GivenUp.of(account).get(kv).unwrap_or_default()
}
